# A rebuilt site refused the holds that a lost site had recorded

**How it showed.** `promote --all` failed for a held matter that the lost site had closed into a separate archive.

**Found by** a model that tested the archives.

**Cause.** The second site never had the matter, so it never signed that record again.

**Fix.** The first holds that a site learns of such a matter may be signed by a key that a trusted cluster has inherited. They only add to what is held. Any later record needs a key in use, as before.

**Test.** `test_a_rebuilt_site_is_promoted_beside_a_held_matter_that_stayed_apart`.

**Cost.** Whoever has stolen such a key and can write to the archive can add holds, as in a whole restore.
