# Walking the runbook

We tried each procedure of the runbook on a local cluster before we wrote it down, and turned most into tests. That
showed that a forced recovery could leave a running node with a different history, so such a recovery now starts a new
lineage that old nodes can't join. It also showed that two builds of that time could not serve together, which led to
[formats that can change](formats.md).

Each procedure was tried on local clusters before it was written down. Most are now in `tests/test_runbook.py`; the
two with four nodes and the two with different builds were run by hand, once each.

## Force-recovery

| what was lost | what happened |
|---|---|
| Two of three disks; the survivor was current | Forced: all documents there, receipts rerun. |
| The same; the survivor had missed a write | The write was gone, and its number was used again. Its receipt was refused: "another history". A revoked key was listed again. |
| Two of three nodes, not started again | Force does nothing. It needs a majority of processes. |
| All three disks | Force does nothing. |
| Two of four disks; the surviving voter had missed 40 writes; the follower was stopped first | Three shards went back. The fourth, on the two lost disks and the follower, was `lost`: the follower's checkpoint was ahead of the log. |
| The same, with the follower left running | The follower kept its newer ledger and its replicas went on serving. After one more write, a shard that was not even on it was `corrupt_data` through every node. |

The command used to say to restart the other nodes *afterwards*. The last row shows that this is too late: such a
node has other writes under the same numbers, so it could also give a wrong answer, though we saw none. Telling the
operator to stop them first was a stopgap. Since 12d5123 a forced recovery starts a new *lineage*: no search uses a
node of the old one, and such a node ends itself when it meets the new log.

We did not add a way to skip a lost write. Every later snapshot's hash chain covers it, so the collection would
answer under a history that it doesn't have. Dropping and restoring goes back to a state that is known to be true.

## Upgrades

We assumed that restarting one node at a time was safe, and tried it with two builds a few commits apart. The first
new node made an old one abort within a second, and the cluster stopped. Messages between nodes had changed, and
they carry no version. Stopping all three and starting the new build worked.

Nodes now send their major and minor version with every call, and refuse any other. That would not have told those
two builds apart, so the runbook says to stop all nodes between unreleased builds. Rolling upgrades across minor
versions would need messages that can evolve, and are not possible yet.

## Smaller things

- Without a leader, `tideline status` showed dead nodes as `up`, just when it is needed most: only a leader keeps
  that list. It now also asks each node.
- No metric told a replica that is catching up from one that never will. `tideline_replicas_lost` does.
- A counter with labels begins at its first error, so `increase()` misses a lone `disk_full`. The alert also fires
  on a series that is new.

## Schemathesis

Its first run made 2,610 requests and reported 25 failures. None was a crash or a 500. Two were faults of the
description: `timeout_ms` was declared as a signed 32-bit integer, and a key's `collections` as free of repeats.
Reading the description for it also showed two operations with one id. The other 23 are by design, and
`tests/schemathesis.toml` gives the reasons: 11 requests that fit the schema but not the collection or its rules, 11
wrong methods answered with 404, and one 504 for a deadline of 1 ms.

## The unit and the image

The unit was tried once, by hand, under systemd 252 in a container: the node served as its own user, came back after
an abort, and stopped with status 0. No test runs it.

The image has never been built or run. We tried with Podman 4.3 and crun, on a machine that refused to start any container.
What has been checked is that podman-compose reads the Compose file in a dry run, and that the program accepts the commands
and the environment that the two files give it.
