# C: an archive's idempotency keys could stop all writes for a day

**How it showed.** By reading. A leader took an archive's keys until 90% of its memory was used, but documents are refused from 75% on, and
not even a drop frees keys. An archive with too many, whose file of keys is unsigned, could so stop its own restore and every other write.

**Fix.** Once keys take a quarter of the limit, those of an archive are refused if more than half of the limit is in use.

**Test.** `a_voter_that_its_keys_have_filled_takes_none_from_an_archive`.

**Cost.** A restore with very many keys is `memory_full` sooner. As for writes, only the leader's memory is looked at.
