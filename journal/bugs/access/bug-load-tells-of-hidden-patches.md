# A load told whether a hidden version had been patched

**How it showed.** Two documents each had a hidden earlier version. A confined key's dry run called the one whose hidden version was tagged `different`, and the other `replaced`.

**Found by.** A model that checked a record of requests against the promises.

**Cause.** The shard left the earlier versions out if none had been patched, so the load found nothing hidden.

**Fix.** For a confined key the shard tests every earlier version against the filter, patched or not. This takes effect with version 6.

**Test.** `test_a_load_does_not_tell_whether_a_hidden_version_was_patched`.

**Cost.** A confined key's load reads the earlier versions of all its documents.
