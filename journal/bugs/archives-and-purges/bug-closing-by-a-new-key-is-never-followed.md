# A follower never took a closing by a new signing key

**How it showed.** It went on serving purged documents, and couldn't be promoted from its archive.

**Found by** a model that tested the operator's tools.

**Cause.** The step that closes knew only the keys of the backup before.

**Fix.** It also honours those of the backup that is being taken.

**Test.** `test_a_follower_takes_closings_and_drops_across_a_rotation`.
