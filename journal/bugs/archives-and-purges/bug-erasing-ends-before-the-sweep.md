# `erasing` was empty before the nodes had cleared their parts, or a dropped collection

**How it showed.** `tideline purge` ended a few seconds before the text left `data/parts`. A node that died in between kept it, and was not named. Nor was a node that had missed the drop
of an earlier collection of the same name, until it counted as silent.

**Found by** a model that read the journal, and one that tested the core.

**Cause.** The log knew when a purge's parts could go, but not when they had gone. It also forgot who had held a dropped collection. And the removal of the segments that an erasure
had replaced was not synced, so a loss of power could bring them back until the next start.

**Fix.** From cluster version 6 on, each holder sends `ReportSwept` once its files have neither those parts nor an uncommitted one from before the purge. A drop records its holders, and each stays until it has
reported the deletion. `erasing` waits for both, and an erasure ends with a sync of its folder.

**Tests.** `no_disk_has_the_content_at_the_moment_when_erasing_is_empty` and the three after it.

**Cost.** A purge ends about a second later, and takes one more entry in the log for each holder.
