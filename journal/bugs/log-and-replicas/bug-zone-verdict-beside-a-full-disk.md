# `status` said that any zone can be lost beside a full disk

**How it showed.** One zone's disk had stored nothing for 30 s. Planned work in another then stopped all writes.

**Found by** a model that tested the operator's tools.

**Cause.** Every replica counted whose node wasn't silent.

**Fix.** Each node checks its disk and memory once a second. That it is full travels with the signs of life, and the announcement lists it. It is advice, so it waits for no cluster version.

**Test.** `test_only_its_own_zone_can_be_lost_while_a_node_is_full`.

**Cost.** A node asks for its disk's free space once a second.
