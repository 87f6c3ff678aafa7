# A sample took in a document that the reviewer never saw

**How it showed.** Once a document of a sample was hidden from her, **Tag all** and the export had another in its place.

**Found by** a model that tested the clients.

**Cause.** Each drew the first `k` again, and skipped hidden documents.

**Fix.** The console draws a sample once, as a set of ids. Paging and tagging keep to those, and an export fails if one is hidden. `tideline export --limit` had the same fault between two pages, and now fails too.

**Test.** `test_no_document_moves_up_into_a_sample_when_one_of_it_is_hidden`, `test_a_sample_is_not_exported_if_one_of_it_is_hidden_between_two_pages`.

**Cost.** One more search when a sample is drawn.
