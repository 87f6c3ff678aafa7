# D: a flood of silent connections kept new clients out

**How it showed.** While strangers opened 12,000 connections a second and sent nothing, new clients of a node of 128 MiB waited up to 11 s, and 3 of 36 were reset.

**The cause.** [A full porch](bug-d-flood-locks-the-porch.md) gave each its second, so the kernel's backlog filled up. The resets came from [another bug](bug-d-silent-connections-take-seats.md).

**The fix.** Once a quarter as many silent connections as are waiting have stayed silent through their second, the oldest make way at once, for as long as the porch stays full.
A burst of slow clients never gets there. In the same flood, the clients of its first second waited up to 1 s, and the later ones under 0.2 s.

**The test.** `a_flood_of_silent_connections_keeps_no_client_out`, which was expected to fail and is otherwise unchanged.

**The cost.** During a flood, a client must send its first byte before the porch has turned over: 170 ms in that run, and up to four times as long on a larger node.
