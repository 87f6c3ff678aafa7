# E: a limit that is lowered as a node is upgraded goes unnoticed

**How it showed.** A node of 0.3.0 that was upgraded, and given half its memory in the same restart, loaded all that it had. Under a hard limit it would never have come up.

**Cause.** Programs before 0.4.0 left no `data/memory-limit`, and [without it a limit counted as unchanged](bug-e-lowered-limit.md).

**What was tried.** Letting such a start reserve up to all of the limit was not enough. A node that was full of deletes under the very same limit stayed closed, since the estimate for
reading its last file no longer fitted.

**Fix.** A node with data and no record opens its replicas one at a time. What they keep may fill the limit. The estimate for reading one file counts only beyond a third of
the limit, which is the most for a file that was written under it. A replayed write counts as at most three times its part besides its decoded changes, as it did when it was accepted, and may fill 90%.

Such a start records its limit only when all replicas serve. If it is killed after all, the next start keeps to the strict rules of a lowered limit, [for a while](bug-e-interrupted-upgrade-stays-closed.md).

**Tests.** `a_node_keeps_to_a_limit_that_is_lowered_as_it_is_upgraded`, `a_node_that_has_saved_nothing_yet_keeps_to_a_limit_that_is_lowered_as_it_is_upgraded` and
`a_first_start_after_an_upgrade_that_opens_too_little_leaves_the_limit_lowered`. That it refuses
no node wrongly is shown by `a_full_node_that_is_upgraded_with_the_same_limit_opens_everything` and `an_upgraded_node_replays_a_write_that_only_an_earlier_program_would_have_taken`.

Nodes that had been killed amid a load under 256 MiB or 1 GiB, and were started without the file under 128 and 96 MiB, peaked at up to 113 and 90.

**Cost.** The first start after such an upgrade is slower.
