# A nearly full node never reran an old receipt

**How it showed.** Documents took 70% of a node's 256 MiB, and a receipt's 220,000 documents had been replaced since. Every rerun was `overloaded`, although 0.7.0 answered at 236 MiB.

**Found by.** A model that tested the fix for [old snapshots that outgrew the limit](bug-old-snapshots-outgrow-memory.md). No release had this bug.

**Cause.** That fix reserved files of history below the ceiling of merges, 90%. It also counted their ids twice, because they were copied once as they were read.
For a confined key, a file was reserved again while its first reservation was still held and its ids were already in memory.

**Fix.** Files of history may take the node to 95%, as a large search may. Ids are read straight into their place, and count once, or not at all if they are in memory.
A confined key's look-up gives up its first reservation before it takes the second.

**Test.** `test_a_nearly_full_node_reruns_an_old_receipt`. The confined key's case has no test of its own.

**Cost.** While such files hold a node above 90%, merges wait. A snapshot that needs more than 95% is still refused.
The estimate for the file that is being read still counts its whole postings and codes.
