# One verdict on the disks, and a recovery without IO

Each of a node's two disks has one record, and one function without IO maps those records to serve, recover, quarantine or refuse.
A whole recovery is a state machine without IO too, and the model checks call both instead of restating their rules.
The files on disk keep their names, because a node must be able to go back to 0.6.0 for as long as its cluster is at version 4.

## The problem

Five functions in two crates decided what a disk was worth, each in the middle of its own IO: `read_marks`, `abandon_other_history`, `check_confirmed`,
`state_with_noted_commits` and `compare_disk_with_log`. Nobody could read the rule in one place, and no test could call it without a cluster.
The roll call and the check of the cluster's id were methods of `Voter`, so the model check had its own copies of them. `Voter` kept 18 unrelated fields behind
one lock, and `Witness` nine more.

## What it is now

| before | after |
|---|---|
| Five deciding functions, and refusals as strings | `disks::judge`, and the enum `Refusal` |
| `BootstrapState`, `Held`, and free functions for `seen` | `MarksRecord`, and one handle that writes it |
| A loop with the roll call, strangers and messages mixed in | `recovery::Procedure` decides, `voter/recover.rs` drives it, and `voter/waiting.rs` has the words |
| 18 fields behind one lock | Three, of which `Standing` has named transitions. Leading, challenges and founding keep their own. |
| `Witness` | `DiskCheck`, with four fields |
| `unexplained`, `kept_purges`, `unconfirmed`, and three fields of `Replication` | The module and the type `Quarantine` |
| `supervisor.rs`, with four jobs | `start`, `table`, `reporter` and `part_collector` |

## Options for the files

| option | verdict |
|---|---|
| One file in two copies for each disk, and a folder `quarantine/` | Not built. At version 4 a node must write what 0.6.0 reads. Without `founded`, that program could found a second cluster. It would not see `quarantine/`, and would report a purge as erased while the content was still there. So this release would write both layouts and convert between them on a running node: more code, and a new order of syncs. |
| Merging only `founded` and `seen` | The same, and they fail apart on purpose: a damaged `seen` counts as absent, while `founded` counts even when it is damaged. |
| **One record in the code, over the present files** | Chosen. Once no supported release reads the old names, the layout can change behind `disks` and `quarantine`. |

## How we knew that behaviour stayed

The simulation is deterministic, so a pure refactoring gives the same run for the same seed. We compared the totals of faults, writes, searches and refusals
of the programs before and after the change to `consensus`, for 124 seeds in each of 12 scenarios, from 120,000,000 and 120,001,000. All were equal.
The new start makes two blocking reads fewer, and each draws a random delay, so the compared program had two idle reads in their place.

Without those two draws every seed runs differently, and two old tests then failed. Both showed something real:

- A voter that was behind a node didn't count that node's polls, and so took the address of a duplicate. It now counts them.
- With five voters and a slow leader, one read took 512 ms against a limit of 500. It waited for one read of the old leader, and its own then went there too,
  although its node had just voted for the successor. A voter now asks the candidate first, and that case takes 366 ms. The tail is hardly better: over 400
  new seeds, the longest read had a mean of 357 ms before and 353 after, and 3 and then 2 runs passed 500 ms, in simulated time. A node makes one read at a time,
  so a caller can wait for two slow ones. Letting two overlap is untried.

## Wrong guesses

- We expected the code to shrink, and it grew. Almost nothing was duplicated. Each condition that we traced belongs to a staged fault, and naming them takes more lines than
  packing them did. The crates will get smaller only by dropping a promise: version 4, with its unconfirmed parts, or lone voters without a `setup-id`.
- The review expected one call that sees everything. But the log must be judged before Raft starts, and the replicas only once a leader has answered. So `judge` takes what has been heard so far.
- The model of a power cut had checked only the rule for going on without some nodes. The whole procedure also goes on when all nodes answer, however many are empty, so
  it needed a second property: a write is then lost only if no disk has it.
- A second search for code to delete, at 21,301 lines, found eight. No logic stands twice in runs of four lines or more, and no public function lacks a caller. What still names a
  release before 0.6.0 reads its stored data, which must stay. The growth since 0.6.0 is features: commit notes, large parts in pieces, splits, scope chains, parallel backups and restores, and purges in the quarantine.
