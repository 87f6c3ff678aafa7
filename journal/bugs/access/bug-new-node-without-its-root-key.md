# A new node without its root key let anyone force a recovery

**How it showed.** In a cluster with keys and without a quorum, a node with empty disks and no `root_key_hash` answered a stranger's `force-recovery` with 200.

**Found by** a model that listed the known bugs from the journal.

**Cause.** The routes that need no quorum went only by [the node's own mark](bug-d5-open-while-starting.md), which a new node lacks.

**Fix.** Such a node asks the others, which answer from their state or their marks. If one knows of a key, the route is closed.
A change needs the word of as many voters as make a majority, or for a node that knows of no voters, of any other node. No recovery goes on with fewer, so a cluster without keys loses nothing.
At first a node with a log went by that log if nobody answered. That left one open which had been down when the first key was made.

Without those answers the node shows only its status and metrics. They are of its state from before the first key, which it showed to anyone then.
It can't refuse them: its files and messages are those of a node that is cut off from a cluster without keys, whose operator needs that status.

**Test.** The two in `tests/test_node_without_root_key.py`.

**Cost.** In a cluster without keys, until a node has read the log, its status can take 0.2 s longer and a force 2 s. A force there can't be sent before most voters are up.
A node of 0.7.0 can't say, and counts as knowing of no key, or a half-upgraded cluster without keys could not be forced. So the fix is whole only after the upgrade.
