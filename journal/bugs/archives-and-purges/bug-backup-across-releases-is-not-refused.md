# The `backup` of 0.7.0 was not refused by an upgraded node

**How it showed.** It succeeded against a cluster of version 6, with all its faults, and so deleted a user's file. The guide says that each program refuses a node of the other.

**Found by** a model that tested the operator's tools.

**Cause.** The refusal came only from 0.6.0 not knowing a field of the seal.

**Fix.** The request for a plan names the command's release. A node refuses one without that, and a node of 0.7.0 refuses the field. A restore that has made its collection goes on in both directions.

**Test.** `test_a_backup_is_refused_unchanged_by_a_node_of_the_other_release` and `test_a_node_of_0_7_refuses_this_programs_backup_and_takes_its_restore`.

**Cost.** A scheduled backup fails until its program is upgraded too.
