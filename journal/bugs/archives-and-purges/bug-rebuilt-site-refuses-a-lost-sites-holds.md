# A rebuilt site refused the holds that a lost site had recorded

**How it showed.** `promote --all` failed for a held matter that the lost site had closed into a separate archive.

**Found by** a model that tested the archives.

**Cause.** The second site never had the matter, so it never signed that record again.

**Fix.** None: it is open, and `--signer` with the lost site's key gets past it.

**What failed.** The first holds that a site learnt of such a matter could be signed by any key that a trusted cluster had inherited, on the guess that they only add to what is held. They don't: the log has one entry for each name, and [a retired key displaced a hold](bug-retired-key-displaces-a-hold.md). That was worse than the refusal, so it was undone.

**Test.** `test_a_rebuilt_site_is_promoted_beside_a_held_matter_that_stayed_apart`.

**Cost.** None.
