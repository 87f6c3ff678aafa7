# A: Below version 4, earlier programs and lone voters still take a foreign log (open)

This is what [the comparison of logs](bug-a-a-foreign-disk-before-the-name.md) leaves. In each case the cluster may serve the other one's collections, and lose its log.

1. **The other voters run an earlier program, and have restarted too.** They have no cluster state until there is a leader, and say only where their logs end and which era they are in. A foreign log of no
   later era, which begins before theirs end, gives the very messages of a voter that led until a power cut. To wait would stop every cluster that loses power during its upgrade.
   To hide the log would lose committed entries if one of the others had an old disk.
2. **The node with the disk runs an earlier program.** It compares nothing, and shows no entries. To a running voter, its fence and its campaign are those of a voter that
   went on while this one was cut off. Running voters could compare notes before they answer a fence, and so catch a log of a later era. That was not built.
3. **The foreign log has a single voter, and no voter answers its node.** It then goes on alone, as it rightly did in its own cluster, and the others follow it when they return.
   That is caught if it was founded alone and the configuration has several seeds, but not if its cluster shrank to one, or this one grew from one. Likewise nothing is compared if this cluster has a single voter.

In the first case a later era doesn't stop the foreign log either, since the others fence themselves beyond it. In the other two, a running voter of this program
[usually keeps a copy](bug-a-running-voters-keep-no-copy.md) of its log.

**Test.** `restarted_voters_of_an_earlier_program_take_no_foreign_log` shows the first case, and is expected to fail. The other two were only read.
