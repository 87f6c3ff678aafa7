# A matter that had once been large closed, and could not be opened

**How it showed.** A matter of 1,000 documents that once had 40,000 ended each opening in `memory_full`.

**Found by** a model that tested the operator's tools.

**Cause.** An opening replays the history, and so needs the memory of its peak.

**Fix.** `close` replays a sample of the ids, and refuses unless enough nodes have the room for the difference. `--without-room` overrides that. Skipping the deleted versions was no option, since old snapshots show them. It is an estimate, and other matters may take the room later.

The first estimate let the original case through. It counted 768 bytes for a document of 1,024 dimensions, where an opening took about 985, and nothing for the batches, which took 11 MB of a node's 128 MiB. It also looked only at the emptiest node, and passed any matter that still had half of its documents. It now counts 1,024 bytes, and an eighth of the limit for batches.

**Test.** `test_a_matter_that_could_not_be_opened_again_is_closed_only_with_a_flag`, `the_room_is_that_of_the_fullest_holder_less_its_batches`.

**Cost.** One request, and a reading of the heads only if all changes together would not fit.
