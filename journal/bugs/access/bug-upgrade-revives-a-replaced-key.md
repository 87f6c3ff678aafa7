# A root key that was replaced before the log had any hash came back

**Found by** a model that tested the operator's tools.

**How it showed.** A hash was changed on an upgraded node half way through an upgrade from 0.8.0. In about a third of the tries the old key was valid everywhere once the version rose, and the new one was refused for good.

**Cause.** The node offered a succession of the new hash alone. If the others' old hash reached the log first, nothing said which had replaced which.

**Fix.** The succession begins with the hash that the node's marks record.

**Test.** `test_a_key_that_is_replaced_before_the_log_has_any_hash_stays_replaced`.

**What is left.** The same model found that a hash which is changed on one node, in the very restart that leaves 0.8.0, replaces nothing. That release wrote no mark, so the node looks just like one with an outdated configuration,
whose hash must not count. Taking the odd hash for the newer would revive replaced keys, and refusing to start would stop every upgrade with such a node. To give both hashes up would be safe either way, but then an outdated configuration would lock the operator out, and it is promised to count for nothing. No cure was built.
`test_a_hash_that_is_changed_on_one_node_in_an_upgrade_from_0_8_replaces_the_key` is expected to fail.
