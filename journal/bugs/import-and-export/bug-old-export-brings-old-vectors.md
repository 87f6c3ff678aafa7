# An old export brings the vectors of an old model back

**Found by** a model that tested the clients. It is open.

**How it shows.** An export with vectors is made, the collection takes a new model, and the file is imported with `--bring-back deleted` or `--replace`. A document then scores 0.13 for its own text.

**Cause.** A vector in a record is the caller's own, and says nothing of its model.

**Options.** None was built. Comparing it with the id's earlier vectors misses an export of another collection, and the digests of earlier versions don't say whether they are from before the change. Refusing all vectors after a change would stop those who embed for themselves, which a document without a text needs. An export that names its model would do, but is a new format.

**Test.** `test_an_export_from_before_a_new_model_brings_no_old_vector_back`, which is expected to fail.
