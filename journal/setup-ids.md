# Setup ids

Each node's configuration gets a line of random text, in the file `setup-id`, and the node copies it into its marks at its first start.
A node refuses to start on marks that have another, so it can tell even if both of its folders are another cluster's.
A node writes the file itself if its configuration has none, and marks without it pass as before.

## The problem

`data` and `marks` both name the cluster, so either one exposes a foreign other. Both together are consistent. If they come from a cluster's only voter, that node needs
nobody's answer, and serves the other cluster's documents at this cluster's address. `both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster` stages it.
The evidence has to lie outside both folders, which leaves the configuration.

## Options

| what is compared | verdict |
|---|---|
| The list of seeds with the log's founders | A cluster that is made again on the same hosts has the same list, and that is where old disks turn up. Nodes may also move to other addresses. |
| The certificate authority | New certificates would lock a cluster out of its own data. |
| The cluster's id, drawn by `cluster init` | A second founding from a first copy would have the same id: see [founding](founding-with-an-id.md). |
| The cluster's id, written beside `node.toml` by the node | The configuration may be read-only, and is replaced from the operator's copy, which would lack it. |
| A random key in `node.toml` | 0.6.0 refuses unknown keys, so a node that is added during an upgrade couldn't go back. |
| **A random text in a file of its own, for each node** | Chosen. It means nothing else, so nothing else can change it. `cluster add` needs no value from the other nodes. |

Only `marks` gets the copy. A foreign `data` beside the node's own marks is already refused by the cluster's id.

We considered refusing used marks that have no copy, since a configuration with the file makes one before anything else. But a full disk, a start with
0.6.0, and an operator who adds the file to an old node all lead there honestly. So only two texts that differ count.

Our first version copied the bare text. One flipped bit in `marks` would then have kept a node from starting, although all other marks heal.
The copy now has a digest, and a damaged one is written again.

Two honest setups were still locked out. With `marks = "."` the copy overwrote the original, and the second start failed. And where `uuidgen` is missing, the shell leaves
an empty file, whose copy then contradicted the real id. Neither gets a copy now.

An upgraded cluster was at first protected only if its operator added the files. The node now does that. Drawing a new text each time would lock it out whenever
the operator's copy of the configuration came back without the file, so it takes the marks' text if they have one.

## What is left

We took four cases to have no cure: the other cluster never ran this release, a read-only configuration lacks the file, the file is lost
in the same start in which the folders are swapped, or both clusters were founded from one folder of `cluster init`.
That was wrong for the first three: see [unproven marks](unproven-marks.md). `tests/test_founding.py` tests the refusal on real processes.
