# E: replicas that wait for a silent peer keep the others from serving

**How it showed.** A node that was three quarters full restarted, and lacked a write for eight shards whose peers didn't answer. Two other replicas had all their writes on its disk, and didn't serve. No release had this.

**Cause.** A replica held its [turn to replay](bug-e-replay-passes-the-limit.md) while it asked for a part, until the call timed out, and then got in line again. Each turn of a sound replica waited for all of those.

**What was tried.** Fetched writes took no turns at all. A node of 192 MiB that had missed most of a load then peaked at 196 MiB, and was not ready after 100 s.

**Fix.** No turn mixes writes from the disk with others. Before a turn for writes that must be fetched, the replica fetches the first without one, if that is small or has been sought in vain. So it gets in
line only while its peers answer.

**Test.** `replicas_that_wait_for_silent_peers_keep_no_others_of_a_full_node_from_serving`.

**Cost.** One more round trip for each such turn. A replica whose next part has 64 KiB or more, or whose peers fall silent while it is in line, still holds a turn until the call times out, but only once.
