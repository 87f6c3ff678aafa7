# An archive confirmed a guess at a purged document, despite its salt

**How it showed.** With the archive alone, a script found a purged letter's figure among a million.

**Found by** a model that tested access.

**Cause.** An erased upsert keeps its digest for the scope's hash chain. That was salted by the collection's secret and the upsert's digest, and the archive has both.

**Fix.** The fields' salts also depend on the upsert's own, which a purge erases. [The decision](../../own-salts.md) says from which write on. What 0.9.0 has written stays open, since receipts have signed it.

**Test.** `tests/test_guesses_at_purged_documents.py`.

**Cost.** The first write to an older collection is hashed twice.
