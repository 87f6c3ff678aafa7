# One function decides whose a backup is

A cluster adds a record to a collection's folder only if it has the right, and lacks nothing that the newest record has. One function without IO decides that from what the record
and the cluster's log say (`archive/src/ownership.rs`). Where it used to yield in silence, a backup now fails, and `--take-over` is the operator's word that the other cluster is gone.

## The problem

A model that tested 0.9.0 found eleven ways in which a backup or a follower lost a hold, a drop, a pointer or the keys, nearly all with the exit code 0. Each path guessed the owner from other signs:
a signing key, a file `.promoted`, the site in an ending, or the backup that a dropped collection had been restored from. Only the path that replaces a manifest asked whether the archive was ahead.

## The facts

| the record says | the log says |
|---|---|
| Open, closed, closed elsewhere or dropped | Whether it has that collection open, closed, as a follower or in a drill, or has dropped it |
| Which site has closed it, and which has taken it or the archive over | Whether this history has signed the record, has taken it, has lost it, or has never seen it |
| Its holds and its hash chain | Whether it has those holds, and the same writes or more |

A hold that a cluster has seen and no longer has was released. One that it has never seen would be lost, and no flag overrides that.

## Options

| option | outcome |
|---|---|
| An owner and an epoch in every record, and a write only by that owner | Every restore after a disaster would have to write to the archive, or its first backup would need a flag. A trial restore would then either lock the first site out, or teach people to give the flag. |
| The lineage as a part of the owner | A force would then shut a cluster out of all its archives, although most records are from before the lost stretch. The position of a signature, compared with the stretches given up, says the same for each record. |
| The collection's uid in the seal | A restore gives a new uid, and no older archive has one. Its first position and the keys that it honours tell the same. |
| A write only over a record that the cluster has taken exactly | The old cluster's timer renews its seals until it is stopped, so each move would be refused. For an open collection the contents decide instead. |
| **A named owner only after a promotion or the operator's word, and else the right of whoever has signed or restored it** | Chosen. Ordinary backups, restores and promotions need no new flag, and archives of 0.9.0 need no migration. |

## The model

`ownership/model.rs` has two sites, two archives and 55 actions, with rotations, a force, and closings and promotions that are killed after each step. From each of eight pasts it tries every order of five
commands, which is 540,000 states, in about six seconds. With any one of eleven facts kept from the function, a promise breaks.

It has its own small log, and so doesn't check how a node works the facts out. `tests/test_owners_of_backups.py` does that, with real clusters. It leaves out the keys and grants, and races within a step, which the records' numbers settle.
Its two first counterexamples were flaws of the promises: a force can bring back a closing that the archive knows to be over, and a hold can be released before a restore forgets that.

A later tester still found three losses here, and all were outside the model. A promotion always had a follower of the one collection, so no record ever kept an earlier owner, and no drill's copy met a promotion.
A backup also touched only one archive. The model now promotes a site for other collections' sake, and its backups go on to the separate archive.

## What is left to the operator

A restored cluster that backs an *open* collection up takes its folder, even in a trial, since nothing tells that from a disaster. The first cluster's next backup then fails and says so.
If such a cluster drops the collection and the archive has a later backup, the first may be alive. A failure would leave no safe way out, so that backup names the collection and succeeds.
