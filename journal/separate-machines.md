# Why separate machines served a third

Most of the factor of three was older code on slower processors: with the same program and the same kind of processor,
separate machines serve about what one machine does. What separation does cost is a fifth of each machine for the
virtual network, and waits that double a search's time. So the cures are fewer packets and fuller sweeps, and
not a new protocol for searches.

## The problem

Ten nodes of two cores, with 100,000 documents each, served 3,460 searches a second of the default mix on one
machine, beside 200 writes a second. Ten two-core virtual machines [had served 1,100](many-machines.md#the-second-time-on-400-machines).
The two figures were from different programs and processors, and no request recorded where its time went.

We first made each request record [its time in every phase](../docs/explanation/load.md#where-a-requests-time-goes), and changed
nothing else (e14f58a has those timings; the program that ran was 005fbfd with them). Then we ran that one program on virtual machines
that all had the same kind of processor, a Zen 5 with VNNI. Their traffic goes through a tunnel that uses their own cores.
Each figure is one run.

## The same nodes, together and apart

Each node has two cores and 100,000 documents of its own. The load is the default mix with 200 writes a second, from another machine.

| | best step of 10 s that passed | the next, which failed | median at 1,900 a second | cores in our processes at 1,900 |
|---|---|---|---|---|
| four nodes on one machine of eight cores | 2,230 | 2,385 | 71 ms | 6.7 of 8 |
| four machines | 2,230 | 2,550 | 130 ms | 5.6 of 8 |
| ten machines | 2,720 | 2,900 | 144 ms | 12.7 of 20 |

Ten machines served 2,720 and not 1,100, which is 79% of the figure for one machine. Four machines served what four nodes on
one machine did. We could not run ten nodes on one such machine, since the largest has eight cores.

## Where the cores went

One of the ten machines, at 1,900 searches a second:

| | of its two cores |
|---|---|
| scan threads | 0.82 |
| of that, multiplying codes | 0.43 |
| async threads, with their system calls | 0.47 |
| the tunnel, and the kernel's workers for it and the disk | 0.36 |
| taken by the host | 0.07 |
| idle | 0.23 |

It sent 17,000 TCP segments a second, and switched threads 32,000 times. The leader had 0.14 of a core idle.

Multiplying took about 9 ns for each pair of a query and a row, where a full sweep takes 2. So sweeps were thin, as
[designed](filling-the-sweeps.md): they used whatever core was free.

## Where the time went

Mean milliseconds of a search at 1,900 a second:

| phase | four on one machine | four machines | ten machines |
|---|---|---|---|
| waiting for admission | 4 | 11 | 16 |
| reading the log for a snapshot | 45 | 68 | 108 |
| the round of statistics | 12 | 36 | 21 |
| the scan | 43 | 71 | 49 |
| of both rounds, in links and on async threads | 18 | 41 | 38 |
| of both rounds, waiting for a replica to catch up | 6 | 24 | 5 |

**The longest phase was the one that does no work.** A read of the log goes to a voter, on to the leader, and out to a
majority, and at each of them it first waits for the read before it to end. That is about a dozen hops. Each one needs the
tunnel's process and an async thread to get a core, on machines whose cores are full of thin sweeps. We had expected the
scan to be the longest phase, and the log to be a few milliseconds.

## What follows

- A hop costs so much because no core is free. Sweeps should not take the free cores: [the scheduler](one-scheduler.md) holds them back.
- Packets are a fifth of the machine, and a read of the log and a small write each take many.
- Admission must count waits wherever they are. A scheduler's own queue would have shown less than half of this.
