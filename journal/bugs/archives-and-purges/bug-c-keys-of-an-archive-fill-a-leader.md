# C: the keys of an archive could take a leader past its memory limit

It was found in the fix of [C2](bug-c2-keys-after-restore.md).

**How it showed.** A leader that its keys had filled refused writes, but took any number of keys from an archive, and so
could pass its memory limit.

**Fix.** It now refuses those as `memory_full` too.

**Test.** `a_voter_that_its_keys_have_filled_takes_none_from_an_archive`.
