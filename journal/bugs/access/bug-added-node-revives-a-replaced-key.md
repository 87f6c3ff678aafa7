# An added node revived a replaced root key

[The log now has the hashes](../../root-keys-in-the-log.md), which replaces this fix and cures what it left.

**How it showed.** The root key was replaced on all three machines. A node that was added later, from the copy of the cluster's folder, accepted the old key. That read documents, and made an admin key for all nodes.

**Found by** a model that tested the operator's tools.

**Cause.** `cluster add` copies the hashes from that folder, and a node believed its own configuration.

**Fix.** The command also lists them in the new node's `marks/copied-keys`. Such a hash counts only once another node has said that it uses it, and then leaves the file.
A node that has yet to confirm a hash gives no answer about it, so two new nodes can't vouch for each other. The monitor key had the same fault and has the same cure.

A model that tested the fix found that the node stopped asking after one denial. A new key that the others got later was then refused in an outage, so it now asks every second. It asks about both keys at once, since a denied one would otherwise hold up the other, as another model found.
The refusal also advised deleting the file, which revived the key. And a removed node that still ran vouched for its old key, so it now gives no answer.

**Tests.** `tests/test_replaced_keys.py`.

**Cost.** An added node refuses both keys with 503 until it has first reached another node. A node of 0.7.0 can't say, and counts as using the key unless an upgraded one denies it.

**What is left.** A machine that is set up again from its own old `node.toml` accepts the key in it, which `test_a_machine_that_is_set_up_again_revives_no_replaced_key` shows.
Without the file, it looks like the first node to get a new key. `cluster init` could write the file too, but then no node of a new cluster would have another to ask. That was not built.

One node's word is enough, so that no stray denial can lock a valid key out. A member that still has the old key thus vouches for it, and so would a removed node that has yet to learn of its removal.
A hash that was taken on trust beside nodes of 0.7.0 stays confirmed after their upgrade (`test_a_node_that_was_added_before_an_upgrade_keeps_no_replaced_key`). No cure for that was tried.
