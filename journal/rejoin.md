# Rejoining

A node treats every start as a rejoin, because it can't tell whether its disk is old. Each replica proves itself against
a hash chain in the replicated state, and not against its peers, so the proof also works after all nodes have died. A
replica that fails the proof copies its shard from a peer before it serves.

**Problem.** A node can't tell that its disk is old, and after all nodes die there is no healthy peer to
compare with. Yet none may serve what it hasn't proven.

**Every start is a rejoin.** There is no fast path for a clean restart, so the path that matters is the
one that runs all the time. It reads every byte of the replica. With 534 MiB in the page cache a node was
ready 0.26 s after its restart; from a cold disk it will take as long as reading the data, which we have
not measured.

**The proof is against the log, not against peers.** The plan was to compare a digest of the content with
reachable peers. That proves nothing when none is up or all are rejoining, doesn't say who is wrong when two
differ, and makes a healthy peer hash its whole shard. Instead the ledger keeps a hash chain for each shard,
and the index computes the same chain from its rows. Replicas that equal the ledger equal each other, so
there is no message for comparing with a peer. A test gives a replica another shard's files, all with sound
checksums; only the chain can tell.

**Lost, or merely out of reach.** A peer answers "here", "absent" or "can't tell yet", and silence is the
last. Only "absent" from every holder makes a replica say `corrupt_data`. A part may be rightly absent
everywhere, when the peers have it in checkpoints only, so a copy is tried before giving up.

**A report of damage doesn't condemn a replica.** It closes it and starts a rejoin from its own disk. A
false alarm then costs a check, where otherwise it would have taken the only copy out of service.

**A wrong guess: any peer will do.** Copies first asked a peer drawn at random, to spread the load and get
past a bad one. A test that restarts a node two thirds through a copy showed that it fetched too much again:
replicas merge on their own, so another peer has other files. The order now follows from the placement,
and moves on only from a peer that gave nothing or gave damage.

**Figures.** Three processes on one busy machine (load about 35 on 32 cores), dev profile, one run each;
from starting a wiped node until all were ready:

| | |
|---|---|
| 534 MiB in 4 shards, idle | 1.25 s |
| about 1 GiB in 4 shards, during a bulk load | 2.97 s |
| 1,000 collections of 4 shards and one document | 3.83 s |

**Left open.** A copy fetched 4 MiB at a time with nothing in flight meanwhile; since bb533b3 three chunks
are on their way. If more than 4,096 writes reach a shard during its copy, the
replica copies again, reusing the files that its peer has not merged since.

## Copying under load

An empty node among 28 copied at 40 to 62% of its link, from its start until it was ready. Logging each step showed a link that was often idle, and reading showed why.

- **Each file was synced and read back only once it was whole,** with little asked for meanwhile, and then read back again when the shard was opened. Now it is done every 8 MiB, and once.
- **The writes since the checkpoint were fetched after the copy,** eight at a time. They are now fetched and indexed beside it, and the replay takes under 0.1 s.
  We did not have the source write a checkpoint in place of that: it would be slow on a busy node, and a hedge might then pick another peer, whose files differ.
- **Two of three shards came from one peer,** which copied each 4 MiB three times. A node's shards are now dealt out among their holders, in chunks of 2 MiB that are copied twice.

These were measured only together: 82 and 80 MB/s of 117 on 28 nodes. Of the first copy's 3.0 s, 2.4 were the transfer and 0.4 the opening of three shards on one core.
On nine nodes, side by side, the old code reached 73 and the new 80 and 90. Our own machine told little. There two thirds of the receiver's core went to getting fresh pages from the host, and
old and new copied at 45 to 55 MB/s.

**Giving way lost** (9150d35). A source spaced its chunks by ten times what a lap of its async tasks took. On a machine whose host was busy, p99 was no better. Seven copies reached 60 to 81 MB/s
in place of 77 to 86, and the eighth had not ended after 7.5 s. With 25 laps, seven had not. So such a copy is slowest just when the node is needed most, and we took it out.

## The model check

Six scenarios, from 28,856 to 264,759 states each, 820,897 in all.

- The first version did not finish its move scenarios in a minute, because log positions make every order
  of commands a different state. Collecting parts at once where nothing expires, forgetting a write's holders
  after its commit, and splitting moves from failures brought the whole check to about 10 s.
- Rules are taken out by having commands lie, such as a commit that quotes current incarnations whatever it
  was told. The ledger has no switches for tests.
- Letting a newcomer report a checkpoint that it didn't have gave no counterexample at first: it reports only
  once it serves, and by then it has stored the parts. Two rules overlap there, and the test takes out both.
- A move also waits for a *majority* of the new set. With three replicas the newcomer alone would do, since
  every older write is also on one of the two that stay. We keep the rule as slack, and claim no
  counterexample for it.
- It found no bug in the ledger.
