# Results on 400 machines, with version 0.1

An early version held 1,500 searches a second on 20 million documents and 400 machines, but not on 40 million. It lost
seconds of answers in an overload, and a killed machine more than doubled p99. Admission, the choice of replicas and the
path of writes were all changed as a result, and [the run was made again](the-large-run.md).

**All figures here are of commit 513e2f3,** unless another is named, and each was measured once.

| | target | measured | |
|---|---|---|---|
| 400 shards x 3 on 400 machines, 200 writes a second | 1,500 searches a second for 5 minutes, p99 under 1 s | p99 551 ms on **20 million documents**; of 450,152, 17 were late and none failed. 40 million held only 1,020 a second | met |
| From 10 to 100 to 400 machines, 20,000 documents each | 80% of the rate kept | 2,719, 3,200 and 3,200 a second. But other machines did 5,875 as forty, and 3,200 is 54% of that | met, [with doubts](#growth) |
| From 10 to 400, 100,000 documents each | the same | 1,100 and 1,020: 93% | the same |
| Coordinator CPU at 400 nodes, k = 10 | 10 ms | text 6.6 ms, vector 5.8 ms | met |
| The same, k = 10,000 | 30 ms | text 14.5 ms, vector 13.0 ms | met |
| Eight faults at 70% of the highest rate | no search fails; searches go on within 2 s of the leader's loss | none of 258,287 failed, and no second was without answers | met |
| A machine paused, cut off or slow; the leader killed, cut off or slow | p99 at most doubles | from 534 ms to at most 913 | met |
| A machine killed; the leader paused | the same | 1,250 ms; 1,468 ms | missed |
| Twice the highest rate, 400 coordinators | 90% still served, the rest 429 at once | 75%; 91% after the first 5 s; 5% of all timed out | missed |
| The same, 40 machines (2ad7a83) | the same | 114%; refusals after 5 ms (median), but 8% of all were late | mostly met |
| 1,000 nodes form a cluster | 2 minutes | 5 s | met |
| They idle | under 1% of a core each | 0.26% for a node with replicas; up to 3.5% for the six without | met, but for those six |
| 50 of them are killed and rejoin | exact answers | all 3,572 searches answered, from cold | met |
| An empty node copies under load | half of the network's limit, p99 at most doubles | 93 MB/s with p99 from 534 to 883 ms. The limit was not measured; older code filled 85% of a 400 Mbit/s link | p99 met |

In the 5-minute run a top 10,000 over the whole corpus brought 15,700 (text) or 19,500 (vector) hits to its coordinator, and all
searches together made 822 repairs.

## The machines

Virtual machines of 2 cores and 8 GiB (AMD EPYC) on shared hosts. Every cluster also had five voters of 4 cores (2 in the
run on forty) and one more node of 2 cores (1), all in the zone `no-replicas`: so "400 machines" are 822 cores. Their
network is a tunnel that runs on their own cores, with a round trip of 1 to 3 ms, so packets cost far more than on real
hardware. **One set of machines can be much slower than the next.** The same program passed 3,400 searches a second on one
ten, and failed 2,700 on another. Eight of the 400 had more than 30% of their time stolen by their hosts.

There were no API keys; nodes talk over TLS. The code had a
[fault of admission](overload.md#a-load-that-begins-on-an-idle-cluster) that was fixed later.

The load is [`tideline bench`](../docs/guides/bench.md#from-many-machines) from one more machine: the default mix, with its bursts, and
200 writes a second, spread over all nodes that hold replicas. A highest rate is the best step of 10 s that passed, and
[short steps flatter](bench.md).

Sampled answers were checked against the reference afterwards, and all were right: 52 of the 5 minutes on 20 million
documents, 33 of the faults and the overload on 400 machines, 32 on 100 machines, 162 on 10 and 62 on 1,000 nodes. None was checked on
40 million documents, where the check did not finish, nor on forty machines, nor from most steps that looked for a rate on 400.

## Five minutes, and faults

![Searches and latency by the second, on 400 machines](plots/400-machines.png)

In the 5 minutes the mean node used 1.05 cores (1.43 with the kernel and the tunnel), 1.1 GB of heap for three collections
of 68 million documents in all, and 15 threads. The median search took 210 ms, much of it in [relays](relays.md)
that then waited for packets to fill, and [no longer do](relays-without-timers.md). The leader used 0.7 of a core. Threads [don't grow with a node's shards](many-machines.md#threads-c537459),
but connections [then grew](links.md) with the nodes that it wrote to. The run followed a step of 10 s at the same rate that failed, mostly by that
fault of admission. No corpus between 20 and 40 million was tried.

The faults came at 2,240 searches a second on 8 million documents. Each lasted about 10 s, and the four machines with
replicas that suffered them took no client's requests.

| at second | fault | p99 ms over 10 s |
|---|---|---|
| 3 | none | 534 |
| 16 | killed | **1,250** |
| 26 | back with an empty disk: 2.8 GB copied in 30 s | 927 |
| 33 | paused, during that copy | 913 |
| 43 | cut off, during that copy; the cut took 9 s to reach all machines | 759 |
| 58 | all that it sends is 200 ms late | 614 |
| 68 | the same for the leader | 780 |
| 79 | the leader is paused for 8 s | **1,468**, mostly as it woke, in a burst |
| 90 | the leader is killed; only 7 s were left | 530 |
| a second run | all that the leader sends is lost | 738, from 492 |

Coordinator CPU is that of a whole process that holds no shard: HTTP, TLS, the receipt and its system calls, but not what
relays do for it. It took 120 searches a second (40 at k = 10,000) for 6.5 s, which kept about half of its machine busy, on
an otherwise idle cluster.

## Growth

![The highest rate against the number of machines](plots/growth.png)

With one program the rate did not fall from 10 machines to 400. Three things flatter that.

- **Ten machines pay far more for writes.** The 200 a second took about a quarter of their rate, and take nothing to speak
  of from 400. At equal writes for each machine, 400 would keep about 88% and 70%, by arithmetic.
- **The ten were another, slow set.** The hundred were a quarter of the 400. A later ten, with newer code, passed 5,625 with
  40,000 documents each and 2,955 with 140,000.
- **The hundred's figure is from a run that went wrong.** Its first step, at 5,000 a second, collapsed, and the second was
  refused in part, probably by the fault of admission. An older program passed 4,500 on other machines.

At 400 the limit is the tail, not the cores: at 3,700 a second, which failed, the mean machine still had a fifth idle.
[The journal](many-machines.md#the-second-time-on-400-machines) has what is known of that.

## Overload

![Searches in time, late, refused and failed under overload](plots/overload.png)

Coordinators then [pooled their counts](overload.md). On 400 machines a jump
from 70% to twice the highest rate still lost nearly all of four seconds, and two more later. 6,658 of 127,510 searches got no
answer in 3 s, and 61,965 were refused, after 6 ms at the median.

## 1,000 nodes

![Searches and latency by the second, on 1,000 nodes](plots/1000-nodes.png)

Two or three to a machine, with 994 shards of 500 documents, and 100 searches and 200 writes a second through 100 nodes.
The run began with the cluster's first ranked search. Ten searches took over a second. At second 21 every twentieth node was killed for
10 s, and half of those lost their disks; p99 over those 10 s was 311 ms. All 50 were ready within 1.6 s of starting. No search
and no write failed.
