# A confined key overrode a patch that was made while it could not see the document

**How it showed.** Counsel marked a document, added a note and lifted the mark. A key that the mark had kept out replaced the note with `override`.

**Found by** a model that checked the record of a run against the reference.

**Cause.** Each version was tested against the filter only as it was upserted, and after its last patch.

**Fix.** If a patch has named an attribute of the filter, the shard replays the document's history and tests every state.

**Test.** `test_a_key_that_a_patch_kept_out_for_a_while_overrides_no_patch`.
