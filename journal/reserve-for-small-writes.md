# A reserve for small writes

[One account's small writes starved](bugs/memory-and-time/bug-small-writes-starve-in-an-overload.md) in an overload of searches. The fair queue did what it was made for.
But a heavy user's searches are refused, whereas an admitted write can only wait.

## Options

Only the last was built.

| | |
|---|---|
| Let any turn go first once it is old | A flood of deep searches would gain as much as the writes, and many such users would crowd them out again. |
| Don't charge small writes, or give them a key of their own | A flood of them would get all of a node, or half. |
| A reserve | Short work of admitted small writes goes first, for up to an eighth of the time. It is still charged to its user, and writers share the reserve fairly. |

An eighth of four cores is 500 ms a second, and the writes on the 33 machines cost a few milliseconds each, on all nodes together.
The mark travels with each round. A node of 0.9.0 ignores it.

## Result

Three simulated nodes, 6,000 searching users, and one account's 30 writes a second for 8 s:

| searches, as a share of the capacity | writes' median and p99 without the reserve | with it | searches in time, without and with |
|---|---|---|---|
| 1.1 | 3,120 and 8,225 ms | 115 and 180 ms | 1.07 and 1.08 of the capacity |
| 1.5 | 3,880 and 8,015 ms | 115 and 185 ms | 1.10 and 1.08 |

It has not been run on separate machines.

The first test passed without the cure. Its writes had a condition that the log could check alone, so they took no turn. They now have an access filter.
