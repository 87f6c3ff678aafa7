# Going back to the first site left out its closed matters

**How it showed.** Neither following nor promoting mentioned them, and the next backup recorded them as dropped, without their holds.

**Found by** a model that tested the operator's tools.

**Cause.** A seal by one of the site's own keys counted as its promotion, but a closed matter is never sealed again. Emptying the site counted as the matters' drop.

**Fix.** The record names its owner, and [one decision](../../whose-backup-it-is.md) reads that. An archive's owner has a position, up to which its drops were only those of outdated copies.

**Test.** `test_going_back_brings_the_closed_matters_too`.
