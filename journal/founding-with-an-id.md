# Founding with an id

A cluster's seeds write its random id and its version into the log's first entries, before any election. A lone seed does so only while
an operator's request is waiting. Since no log is without an id any more, everything that guessed which cluster a log belongs to is deleted.

## The problem

At `c7f73982` even a new cluster began at version 1, without a name. It got one from its first leader's first command after all nodes had
registered and raised the version, and wrote it beside the log up to a second later. Until then the voters told foreign disks from their own
by comparing samples of their logs. That took `kinship.rs` and `voter/compare.rs` (417 lines), about 230 lines of hooks, and five flags.
It had been mended about fifteen times, and still left five of the README's known issues:

- three that need a cluster below version 4 beside earlier programs ([one](bugs/log-and-replicas/bug-a-earlier-programs-take-a-foreign-log.md), [two](bugs/log-and-replicas/bug-a-former-leader-refuses-its-log.md), [three](bugs/log-and-replicas/bug-a-lone-voter-beside-a-drained-one.md)),
- [a new cluster that hung for good](bugs/log-and-replicas/bug-f-power-cut-after-an-early-drain.md) after a power cut in its first second,
- and [a lone seed that founded a second cluster](bugs/log-and-replicas/bug-f-seed-from-before-its-first-start.md) from a copy of its first folder.

## Where the id goes

| option | verdict |
|---|---|
| In entry 0, beside the members | Raft's first entry has a fixed type, and position 0 means "nothing yet" to every follower. It would have changed a stored type and the tail. |
| A new command `Found` | It works, but each reader of reigns would need a second case, and 0.6.0 couldn't read it. |
| The first leader draws it, as before but at once | An uncommitted id can be overwritten. A folder with such a log and no `identity` would again need a guess: is it ours and stale, or foreign? |
| In the configuration | `cluster init` would draw it, so a copy from before the first start would found a second cluster *with the same id*. That is worse than none. |
| **Entries 1 and 2 in term 0: `RaiseVersion`, `BeginReign`** | Chosen. Both commands exist, the rules need no change, and one journal frame holds all three entries. A log of 0.6.0 has the same two commands, only later. |

The version comes first, so that any cluster state with an id is at version 4 or later. A node needs to check only one thing.

## How the seeds agree

Before, every seed wrote the same entry 0 without talking, which is why the entry could hold nothing random. Now the lowest seed draws, and the others copy from its answer to their surveys.
It needs no new message: the report has two more fields.

Our first design let a seed write `identity` as soon as it had the id. Working through a lost disk showed that this can wedge a new cluster: seed 2 has read id X and not yet written it, seed 1 loses its disk,
sees no X anywhere and draws Y, and then seed 2 writes X. Pushing the id instead of pulling it has the same race, since a late message does what the slow seed did. Making seed 2 drop its survey whenever
it has answered seed 1 in between closes the race, but never ends on links that are slower than the pause between surveys.

So the id is provisional until a seed has seen it on all seeds, and the first seed's id overwrites any other until then. The model in `consensus/tests/model/founding.rs` runs the production rules
for two and three seeds with two losses each (118,000 states in all). It finds one id in every state, and does reach the overwrite. We also wrote a variant without the wait, expecting a counterexample, and it had none:
a seed that has joined reports that, and this stops the founding by itself. That variant proved nothing and was dropped.

## The lone seed

We had written that no fix is possible, because a command line is copied with its machine. A request from outside is not. `POST /v1/cluster/found` holds only while it is waiting, for at most 15 s,
and is never stored. So a seed whose peers were away doesn't found an hour later.

- **The permission file stays,** and is needed as well. A script that repeats the request on a replaced machine is then still refused, unless the copy has `marks`.
- **A repeat is a `conflict`,** as with `cockroach init`. Success would be more convenient, but would invite putting the command into whatever sets a machine up, which is the one way to undo the cure.
- **Several seeds need no request.** All of them would have to return from first copies, with every peer. The review proposed a request for all clusters, which would have added a step to every installation for that case.
- `serve` needs none, since its cluster can't grow. `cluster up` sends it, since it starts every node of the folder itself.

## What was deleted

The comparison of logs and its request `Outline`; the copies that a running voter kept before a doubtful leader overwrote it; a sync before a lone voter's snapshot, which only served the comparison;
commits without tickets, with the guess whether a late copy might overturn a refusal; the leader's naming of a nameless cluster; frames that may not be split; and the rule that a lone voter stays alone below version 4.

Two rules became stricter on the way:

- A lone voter without marks now waits for most of its seeds even if its folder has an id. Before, any id vouched for it, also a foreign one.
- A replica that doesn't answer whether it is serving no longer counts as serving when the leader lets go of a move's target. That default was there for 0.4.0.

The crate's source shrank by about 400 of its 7,700 lines, although founding added 200. The rest of its size is the recovery itself.

## Two faults in the first version of this change

Reading it again found both, and a test of each failed before its fix.

- The node's id became a value that is set once, by its folders or by the first cluster state. But a peer's search can make a node pull commands while it is still reading a long log. It then had the peers' id, and
  took a foreign log for its own. Before, the marks had simply taken precedence. Now a node accepts nothing until it has read its folders (`a_node_joins_no_cluster_before_it_has_read_whose_its_folders_are`).
- A new machine that first heard only a foreign disk remembered how far that cluster had got, and later waited for good for its own cluster to get as far. A recovery now starts afresh when the cluster that
  answers changes (`a_new_machine_forgets_what_a_foreign_disk_has_told_it`).

## What is left

- All seeds, and all their peers, return from copies made before their first start. Or a lone seed does, and the request is repeated.
- A node gets both folders of another cluster's only voter, and no other seed answers. `both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster` still failed as expected. Only something outside both folders could tell, and [now does](unproven-marks.md).
  We considered the certificate authority, but a cluster whose certificates are made anew would then be refused, and one that is rebuilt with the old ones would not.
  [Setup ids](setup-ids.md) have since ended this for new configurations.
- Raft's own requests carry no id, since 0.6.0 couldn't read one. A foreign voter starts Raft only with a recovery quorum of its own cluster, so this matters only if an operator forces a majority of foreign disks.
