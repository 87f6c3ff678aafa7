# Clusters of processes on one machine

A local cluster draws its ports from below the kernel's range for outgoing connections, and holds the UDP port of the
same number as a lock. A killed node can therefore always restart at its address, while other clusters start on the same
machine. Pausing a node waits until it has really stopped, since a test once saw a paused node answer.

A killed node must come back at the same address, while other clusters start and stop on the same machine.

Binding port 0 and keeping the number does not do that: the kernel gives outgoing connections ports from the
same range, so a dead node's port can be taken before it restarts. Ports are therefore drawn from 10,000 to
32,000, below that range. That leaves launchers to collide with each other, since the port of a node that is
down looks free. Lock files would need a folder that all users share. Instead a launcher holds the UDP port
with the same number for as long as it lives: a machine-wide lock that the kernel frees at any kind of death.
Neither alternative was built.

`cluster up --nodes 100` was ready in 2.4 s on a busy 32-core machine (one run, dev profile).

`cluster.json` is removed when the launcher starts and when it stops. A stale one would tell a script that the
nodes are ready, and give it pids that may by then be someone else's.

## SIGSTOP is not immediate

A test paused a node and expected a search that needs it to time out. Pinned to two cores, the search was
*served* in 5 runs of 30. That looks like the worst bug there could be, an answer without a shard. The cause was
`kill` returning before the node's threads had stopped. With `pause` waiting in `waitid`, the unchanged test
passed 30 of 30 (71c3d63).
