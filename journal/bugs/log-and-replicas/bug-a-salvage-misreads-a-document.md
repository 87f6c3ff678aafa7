# A: Salvage took a read error for a missing document

**How it showed.** A document was deleted, written, saved, and deleted again on a node that had saved none of this. The file with the document passed its check, read wrong for a moment, and then
read right again. `salvage` wrote the deleted document as certain. An error that lasted ended the command, as it should.

**Found by** reading the code, and then staged.

**Cause.** A part that looks like a saved delete puts its id in doubt only if the checkpoint has a document. To find that out, the document was read, and an error counted as none.

**Fix.** It asks the rows in memory, which can't fail.

**Test.** `a_document_that_is_misread_for_a_moment_hides_no_repeated_delete`.

**Cost.** None.
