# `status` said that any zone can be lost beside a failing disk

**How it showed.** Every write to one voter's disk had failed for 15 s. A planned restart in another zone then stopped the cluster.

**Found by** a model that tested the operator's tools.

**Cause.** The node still gave signs of life, and reported only a lack of room.

**Fix.** A node also reports when its log or its parts have waited five seconds for a write to succeed. The verdict then counts neither its vote nor its replicas.
A model that tested the fix paused a FUSE volume, and the loop that reports hung in its own question about free space. That wait now counts too.

**Test.** `test_only_its_own_zone_can_be_lost_while_a_disk_fails`, `test_only_its_own_zone_can_be_lost_while_a_volume_hangs`.

**Cost.** Only a write shows how a disk is. So an idle node is judged by its last one, for better or worse.
