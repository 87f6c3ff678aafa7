# A promotion lost the hold of a matter that was closed into a separate archive

**How it showed.** The separate archive was out of reach when the hold was placed, so only the regular one had it. After a promotion and a restore the matter could be dropped.

**Found by** a model that tested the operator's tools.

**Cause.** Only a restore inherited the holds of a record that points elsewhere.

**Fix.** Followers and promotions do so too, and also take their release.

**Test.** `test_a_promoted_site_has_the_holds_that_only_the_regular_archive_got`.

**Cost.** One entry of the second site's log for each such change.
