# A load read all of a document's earlier versions into memory

**How it showed.** With 400 versions of 30,000 keywords and one patch, a load of that id took a node of 256 MiB to 540. So did a fetch by a person in two groups.

**Found by.** A model that tested the guards and limits.

**Cause.** The shard sent the attributes of every earlier version, without a bound or a reservation, even to callers that needed only the last.
The names of the fields in a load's answer, up to 256 for each record, were not reserved either.

**Fix.** From version 6 on, the shard reads the versions one at a time and sends a summary (`model/src/past.rs`), and only to a load. Until then it reserves them, and may refuse.
A plan reserves its fields. A document's history and the test of a person's own patches already read one version at a time.

**Test.** `test_a_documents_earlier_versions_are_not_all_read_into_memory`, `test_a_load_reserves_the_fields_that_its_answer_names` and `a_shard_knows_the_last_change_and_the_last_version_of_every_id`.

**Cost.** A new task, `LastVersionsWith`, in version 6.
