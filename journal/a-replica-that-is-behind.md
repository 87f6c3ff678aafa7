# A replica that is behind does each part once

A replica that fell behind in a bulk load indexed parts twice and received them up to three times, so it needed more work for a write than its peers and never caught up.
It now indexes each part once, and fetches it from one peer. Four causes were found by counting work, and each has a test that counts it.

## The problem

On [30 machines](a-million-documents-a-core.md#loading), such a replica used all of its core and applied a third of what its peers did. On 99, five machines fell up to 4 GB behind.

## The causes

The counts are from `replication/tests/cluster/lagging.rs`, where each test stages one cause.

| cause | cure | parts | before | after |
|---|---|---|---|---|
| A slow node got a part only after its commit. The replay had fetched and indexed it by then, and the store indexed it again. | A large part that is already committed is only stored. | 10 | 20 indexed | 10 |
| A part that was indexed on arrival left the cache after 30 s, before the replay reached it. | Each applied batch renews its shard's pending parts. A replica that is stuck renews nothing, and so still gives the memory back. | 66 | 76 indexed | 66 |
| A fetch went to the second peer too after 200 ms, which on a busy node is every large one. | A peer also gets 0.5 s for each MB. One that has supplied a part is asked first for the next, so a silent one costs that wait once. | 4 | 8 fetched | 4 |
| A part that was refused its memory ended the attempt, and the seven behind it were thrown away. | The replica then fetches one at a time, until it has reached its goal. | 32 | 54 fetched | 44 |

**A wrong guess.** The read-ahead was the first suspect. It was the smallest cause in the tests, and no run of real processes had such a refusal.

## Real processes

Three nodes loaded 250,000 documents in six shards, on a very busy Zen 5. The third had one core, was stopped for 5 s, and then ran for only a part of the time. Each row is one run, and the figures are that node's for each byte that it applied.

| it ran for | | received | indexed | CPU s |
|---|---|---|---|---|
| Half of the time | Before | 1.49 | 1.17 | 29.9 |
| | After | 1.33 | 1.00 | 29.7 |
| Under a third | Before | 1.64 | 1.13 | 33.2 |
| | After | 1.24 | 1.00 | 31.9 |

**The factor of three was not reproduced.** These loads ended within a minute, and their network was the loopback, which costs little. So the CPU hardly changed, and the cure has not been seen on separate machines.

## Not built

| option | against it |
|---|---|
| Index nothing on arrival while the replica is behind | A load is held back by its own indexing. A healthy replica that passed the threshold for a moment would lose that brake. |
| Keep a part that is refused for lag, in place of fetching it later | A part from the node's own disk is never refused its memory. And when most replicas lag, each retry of a write would leave another part. |
| Ask a replica whether it lags before sending it a part | It needs a new message. Without it, a part that is late or refused is still received twice. |

A replica that is no faster than its peers now keeps its distance. It gains on them only with the time that they leave idle.
