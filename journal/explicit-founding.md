# Explicit founding

Three rules replace permits, setup ids and the digest of the authority: nothing on a disk lets a seed found a cluster, a cluster of one node takes
no other, and a node takes part only in the cluster that its `cluster-id` names.

## The problem

0.8.0 had three known wrong answers with one cause. A node decided from its own disks whether it was new or alone, and a copy of those disks says the same.

1. Seeds that all went back to before their first start founded a second cluster, within an hour of `cluster init`.
2. A machine that went back to when it was the only node served alone while it was cut off.
3. A lone voter with a read-only configuration served another cluster's folders, if both came from one `cluster init`.

## Who may found

| option | verdict |
|---|---|
| A shorter life for the permit | It narrows the gap and needs a clock. |
| `cluster init` writes the first entries itself | A copy from before the first start is then the same cluster without its writes, for ever and not for an hour. |
| Only `cluster found` | Safe. But it adds a step to every trial and test on one machine, where nothing needs it. |
| `cluster init` leaves a process that sends the request | It would call hosts for an hour after the command has ended, and could found a later cluster at the same address. |
| A permit in the cluster's folder, outside the nodes' | That folder is backed up and copied whole. |
| **`cluster found`, or a request that `cluster init` leaves in shared memory** | Chosen. It is in no copy of a folder or a disk, and the first seed deletes it as it joins the cluster. |

The request is named by the seed's certificate, and counts only if the node's own user left it. On a machine that never runs the seed, an empty object stays until the next reboot.
At first the seed deleted it at its first start. One that was killed before the other seeds had answered then waited for an operator, which `test_a_node_that_restarts_early_behind_a_proxy_answers_its_peers` met on a busy machine.
The price is a moment in which the other seeds may know the cluster and the request is still there.
An image of a running machine's memory has the request, as it would have one from `cluster found`.

Instructions must not depend on where the seed runs. So `cluster found` succeeds once on the process that has founded, whichever request made it. Only drawing the id needs a request: the other seeds copy it.
The rule is in the pure `Recovery`, so the model checks it. With all of one, two or three seeds going back it finds no second cluster, and finds one as soon as the request goes back with them.

## One node stays one

A lone node must restart without an operator, and its old copy is the same restart. So either it never gets a peer, or the copy can serve beside them.

- The first plan also forbade shrinking to one node. That is needless once being alone is final: every earlier copy names a second node, and the roll call waits for it. `cluster remove` says that the step is final.
- It is the lone *node* that matters. A lone voter beside a drained node has that one on its roll.
- So nothing new is recorded, and no rule of the state changes. The lone leader refuses `AddNodes`.
- Growing on one machine only would keep `cluster up --nodes 1` growable. We left that out, since one node's folder can go back there too.
- An operator's word at the upgrade of each one-node cluster would also cover copies that 0.8.0 made. It would stop every such upgrade, so those logs keep the five seconds of listening instead, in `voter/from_version_6.rs`.
  A lone node at version 7 starts without that wait. A second look found no other witness: a copy of a whole machine of 0.8.0 holds that program, and with the new one it is byte for byte a one-node cluster
  that is being upgraded. The lone node also takes version 7 at once, so the word can't be put off until it grows.
  A third look tried the other side. The grown cluster could record in each `cluster-id` that it has peers, but a copy of the machine takes that file back too. It could change its certificates, but clients trust the authority,
  which signed the old ones. What does reach such a copy is a client's place: the new program refuses one that it lacks. A copy that still runs 0.8.0 is beyond any release.

### A word at the upgrade

It was then built (`c6929ad3`), and taken out again (`98dedf4f`). A lone voter whose log is below version 7 listened as before, and then waited for `tideline cluster found`, whose request no copy has. It took 15 lines.
The copy that was cut off served nothing once it ran the new program, and a cluster of one went on at the word. Two things spoke against it:

- The manual of 0.8.0 upgrades a node by replacing the program, restarting it, and waiting for `/readyz`. For every cluster of one node that wait never ended. `cluster up` could give the word itself only by giving it to its own copies too.
- The known issue's test starts the copy with the program that it was made with, as an image of a machine does. That is 0.8.0, which asks for no word. So the cure reached only folders that are put back under the new program, and the row would have stayed.

A mark that the upgrade has and no copy does would need no operator. But 0.8.0 leaves nothing outside its folders. The files' times can show that it ran there since the last boot, which is also true of a restored image that has booted, and false
of a rightful upgrade that includes a reboot or a move of the folders.

## Whose folders they are

`cluster-id` existed, as the third of three records. Alone it suffices if a lone voter *needs* it. The node writes it before `data/identity`, so a power cut leaves no lone voter with data and without the file.
A log below version 6 is from before the file, and is adopted. At first that was unconditional, so a new configuration served any old lone voter's folders, which 0.8.0 had refused.
Adopting nothing would stop each such upgrade. So `cluster init` leaves an empty `setup-id`, and old folders are adopted only if their copy of it is the same, or if neither side has one.
A random one made 0.8.0 doubt a new node's marks, and wait instead of ending at the cluster's version.

The tests of foreign disks all passed at once, and proved less: the file now refused every disk before the recovery saw it. They now run without the file.

## A slow read that was no regression

`busy_voters_replace_a_slow_leader_at_their_first_try` failed with 504 ms of 500 for one seed, while reading and writing `cluster-id` were steps of their own. Each simulated step draws a random number, so all
later delays had moved. The election did succeed at its first try, after 233 ms. One voter then missed a burst of thirty entries, and its log stood still for over half a second. The tests' settings compact
after sixteen entries and send pieces of 1 KiB, which is the likely cause. The file is now read and written together with `identity`, which leaves the test's draws as they were. Another change of the draws can meet that case again.

That guess was later confirmed. The new leader commits the waiting writes at once and compacts them, so a voter that missed them gets a snapshot, at 1 KiB for each round trip. These are 300 seeds with five voters:

| | seeds in which a healthy voter's log stood still for 300 ms | longest, ms | longest read, ms |
|---|---|---|---|
| The tests' settings | 18 | 730 | 458 |
| The program's pieces of 1 MiB | 0 | 135 | 458 |
| The program's 10,000 entries before a compaction | 0 | 120 | 458 |

So the program's settings have no such stall. The test is unchanged. No read took over 463 ms on 1,500 other seeds with three voters, or on 676 with five.
