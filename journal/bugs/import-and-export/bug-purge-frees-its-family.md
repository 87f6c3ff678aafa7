# A purged message freed its attachments

**How it showed.** They left if no attribute could hold a mark, if the family was not named after the purged id, if only `--families` named the attribute, or, for a key with scopes, once a slip sheet had the id. A new matter with a purged one's control numbers was stopped for no reason.

**Found by** a model that played a firm through a year, a model that tested access, and a model that looked for other members of the bugs' families. The second case was a known issue.

**Cause.** A purge erased the family, so the route guessed it from the id. It took the ids from two lists, one of which was made for imports and left out what had been written again. The clients dropped purges where they saw no attribute for marks.

**Fix.** A purge keeps a hash of the family, and each shard looks the leaving families up, within the scope. A purge without that hash stops the export until `--unrelated` names it. See [the one judge](../../one-judge.md).

**Test.** `tests/test_objections.py`, and `test_a_purge_stops_its_own_family_and_no_other`.

**Cost.** 34 bytes for each erased version and 12 for each hash, which confirms a guessed family id.
