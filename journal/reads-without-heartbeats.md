# Reads without heartbeats

With few clients on three nodes, the read of the log is the largest part of a small search.
We built a read that takes one round trip in place of two (`5fe5ddfe`), and took it out again (`b10d33bd`).
A slow leader is replaced only when reads are late, and with quicker reads two fault tests failed.

## The problem

Twelve clients sent keyword searches to three nodes with shards of 30,000, on a busy Zen 5. Few searches then share a read. These are rounded shares of 6,300 call stacks, at 0.94 ms of CPU for a search.

| part | % |
|---|---|
| The read of the log: its calls over gRPC and TLS, and Raft's task | 38 |
| Putting threads to sleep and waking them | 11 |
| Statistics and the scan | 20 |
| HTTP, the coordinator and the receipt | 31 |

A follower calls the leader, which calls both followers. The least that a read needs is one call. Among 1,000 clients all this is [6%](a-whole-request.md#where-the-time-goes).

## The design

A heartbeat asks a voter whether it still holds the leader's vote. A follower that reads can say so unasked, and with the leader it is a majority of three. No clock is involved.
It says so only once it has recovered and caught up. With five voters, or while the voters change, the leader sends heartbeats as before.

In simulated time a follower's read took one round trip, and the two new tests of a deposed leader passed. No real cluster was timed, and no error was planted.

## What stands in the way

A voter challenges the leader once a read has taken 40 ms, and gives up when the read ends. A leader that delays its messages by 30 ms used to make reads take 60, and now made them take 30, so it stayed.
With a delay of 114 ms, one read took 771 ms where the test allows 500, probably because each read ended before its challenge could. The tests are in `consensus/tests/cluster/delays.rs`, and were not changed.

A challenge would have to outlive its read, and begin sooner after a read of one round trip. That changes when elections happen, and needs runs under load.
