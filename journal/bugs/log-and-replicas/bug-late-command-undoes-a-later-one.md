# A late release lifted a legal hold that had been placed again

**How it showed.** A release ended with `outcome_unknown`, because its node's packets were being lost. The hold was placed again through another node, with 200. When the link healed the release took effect, and a purge erased the evidence. In the same way a split began after its cancellation.

**Found by** a model that tested the core. Reading the other commands showed two more: a drop after the collection had been created again, and a group's first grant after its revocation.

**Cause.** The later request found nothing to change, so it left nothing in the state by which the late command could be told to be old.

**Fix.** From cluster version 6, each of them leaves a position that voids what was sent before it.

| late command | what voids it |
|---|---|
| A release | Placing the hold again, which gives it a new position |
| A drop | Creating or restoring the collection again, or placing a hold |
| A split | A cancellation, which is logged even if no split is under way |
| A group's first grant | Its revocation, which still answers `not_found` |

A drop or a cancellation whose client is still waiting is planned again. A late hold, cancellation, drain, pause, key or empty collection can still follow a later request, as `outcome_unknown` allows. Each of those shows in a list and can be undone.

**Test.** The four in `crates/cluster/node/tests/searches/late_commands.rs`.

**Cost.** Creating a collection that exists, and cancelling when no split is under way, each take an entry of the log, and so fail while it can't be written.
