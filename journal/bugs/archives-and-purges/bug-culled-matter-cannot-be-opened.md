# A matter that had once been large closed, and could not be opened

**How it showed.** A matter of 1,000 documents that once had 40,000 ended each opening in `memory_full`.

**Found by** a model that tested the operator's tools.

**Cause.** An opening replays the history, and so needs the memory of its peak.

**Fix.** `close` replays a sample of the ids, and refuses if no node has the room for the difference. `--without-room` overrides that. Skipping the deleted versions was no option, since old snapshots show them. It is an estimate, of half a byte for each dimension and 256 for each document, and other matters may take the room later.

**Test.** `test_a_matter_that_could_not_be_opened_again_is_closed_only_with_a_flag`.

**Cost.** One request, and a reading of the heads only if all changes together would not fit.
