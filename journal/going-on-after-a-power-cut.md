# Going on after a power cut without every node

After a power cut, the voters wait 15 s for every node, and then go on with most of them. What makes that safe is that a majority of each shard's
replicas must answer, and the best log must have every commit that they have noted. Smaller clusters still wait, and one command now ends that wait without giving up data.

## The problem

Voters that have all restarted can't tell that from having all gone back to old disks, so they [waited for every node](bugs/log-and-replicas/bug-f-dead-node-stops-a-restart.md). If a machine
returns 99.9% of the time, one of 400 is missing after every third power cut. The only way on was `force-recovery --accept-data-loss` on each voter, which
teaches operators to type the dangerous flag. Waiting for the last node guards only against exactly 399 going back, and we can't notice 400 anyway.

There was also a gap. A node compared its commit notes with the log only once there was a leader. If logs and marks had gone back, a replica without the note could
answer until another objected.

## The options

| option | why not, or why |
|---|---|
| A bare majority of voters, as in etcd | One old disk loses a write. The model shows it with two voters away and one old. |
| Four of five voters, and nothing else | Safe with one old disk. But voters are the machines likeliest to be put back together, and then the model loses a write. |
| Four of five, and the notes of a majority of each shard | Chosen. It also asks for two thirds of all nodes and five that don't vote, for the commits that leave no notes. |

The rule was written as pure functions (`state/src/roll.rs`) and checked before anything called it.

| model | states | result |
|---|---|---|
| Any nodes absent, and any one machine old or empty | 81,965 | no loss |
| Any nodes absent or empty, and any old but the replicas | 759,485 | no loss |
| Raft after three of five voters restart, one of them old, in rounds of four | 5,786,776 | no loss |
| Without the fourth voter, the majority of replicas, the notes, or with an empty disk counted as an answer | | a loss in each |

**The model found a limit that we had not stated.** If the voters go back to before a shard was placed, their log doesn't say where its notes are, so its majority may be absent unnoticed.
It is caught if any answering node has recorded the placement, which each does within about a second (621,245 states). Closing it would make every creation and move wait for
a sync on a third of all nodes. It is in `faults.md` instead.

## Details that took thought

- **Which log the notes are compared with.** A note names a position and a reign, not a Raft index, so the log must be replayed. Each recovering voter does that once, and sends the result with its roll.
  A voter that kept running sends only what it has applied, which may lack a commit that its log has. Such a roll can therefore confirm a note, but never refute one.
- **When to object.** An objection lasts until a force. With nodes absent, the missing entry may be on one of them, or the voters may be former ones. So the voters then only wait.
- **What the command may waive.** Two of three voters can't be told from one good and one old voter, so `go-on-without` refuses there, and only a force goes on. Clusters have five voters from ten nodes for this reason.

## Wrong guesses

- The first version went back to the survey whenever a voter was missing from a later round. A voter with a failing disk answers every survey and nothing else, so that would have reserved eras without a pause. We found it by reading. The roll
  is now judged in the later round itself, and the scenario `power-cut` has such a voter.
- Seed 44000003 then showed that this was half the cure. If the failing voter had the best log, the later round found a worse one, and began the roll call again for ever. A worse log is now compared with the notes
  on the spot, and only one that fails that leads to a new survey.
- That scenario first required that any acknowledged write stops an old log. Seed 44000055 failed, because its only lost write was a patch that matched no document. That touches no shard, and so has no note,
  like a hold or a key. The scenario now waits for a write that changes something. What such a loss costs is the patch's idempotency key.

## Measured

One run each, in the development profile, with all nodes as processes on at most 12 cores of a busy AMD EPYC (Zen 5). The cut is SIGKILL, and no searches ran meanwhile.

| nodes | absent | served after |
|---|---|---|
| 30 | one voter | 16.6 s |
| 400 | one voter and three others | 42 s, with all 5,000 documents |
| 400, while a build shared those cores | the same | 94 s, with all 5,000 documents |

In the run of 42 s there was a leader after 15.3 s. The rest went on 396 nodes registering, amid four more elections.
