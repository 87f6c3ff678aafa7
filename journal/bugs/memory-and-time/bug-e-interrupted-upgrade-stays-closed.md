# E: a full node stays closed if its first start after an upgrade is interrupted

**How it showed.** A full node without `data/memory-limit` was stopped half a second into its start. Every later start left replicas closed, under the limit that it had always had. No release had this.

**Cause.** [That first start](bug-e-limit-lowered-in-an-upgrade.md) recorded the highest limit there is, so all later ones took theirs for lowered. Any restart before all replicas served did it, also an
orderly one, and 0.4.0 would have read the file in the same way.

**Fix.** The file says `unknown 1` instead, which 0.4.0 takes for no record. Nothing tells a kill for memory from another, so the next start is still strict, but only for 30 seconds. Then it counts
one more try, and opens replicas as the first start did. The wait doubles with each try, up to half an hour.

**Test.** `a_full_node_whose_first_starts_after_an_upgrade_are_interrupted_opens_everything`.

**Cost.** Such a node opens its last replicas that much later. One whose limit was really lowered, and that a hard limit killed in its first start, may be killed again at each try until it gets more memory.
Between the tries it serves what fits.
