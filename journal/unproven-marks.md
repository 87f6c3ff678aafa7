# A lone voter waits unless something vouches for its folders

A node's marks now record the digest of its certificate authority, beside its setup id. If neither matches the configuration, a log with one voter doesn't go on by itself.
It waits until another node answers that has some of the same cluster's history, or until an operator forces it, and the node then records both.

## The problem

[Setup ids](setup-ids.md) refuse foreign folders only if both sides have one and they differ. In every other case the node assumed the best, and even copied the foreign
id into its own configuration. `both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster` failed as expected, and we had written that no cure exists.

## Options

| option | verdict |
|---|---|
| Wait if the configuration names seeds that the log has never known | A log that was founded alone already does. The test's foreign cluster was founded by the same three seeds at the same addresses, and then shrunk, so this doesn't cure it. |
| Wait whenever no setup id vouches | A lone voter with a read-only configuration would wait at every start, and every one would wait at its upgrade from 0.6.0. |
| Refuse marks of another authority | New certificates would lock a cluster out of its own data. That is why the authority was rejected before. |
| Put the authority into the mark `seen` | It changes a file that 0.6.0 reads and rewrites, and puts half of one check into another crate. |
| **Let the id or the authority vouch, and otherwise wait** | Chosen. |

Our mistake was to look only for evidence that could *refuse*. The authority can't, since an operator may replace it. But every configuration has one, `cluster init` draws it
at random, and a match is therefore proof. Between proof and refusal there is now a third outcome, in which only a lone voter waits. Any other node needs an answer from a
peer anyway, and mutual TLS lets only the configured authority's nodes give one.

| the configuration | the marks | before | now |
|---|---|---|---|
| has an id | have the same | serves | serves, also with a new authority |
| has an id | have another | exits | exits |
| has an id | have none | served | serves if the authority matches, and otherwise waits |
| has none | have an id or an authority | served, and took the id | serves if the authority matches, and otherwise waits |
| has none | have neither | served | serves, and records both: this is the upgrade |

Three details matter. The node writes nothing until it is vouched for, or a restart would pass. It writes the authority before it gives the configuration an id, or a
crash during an upgrade would leave the third row. And an empty seed that answers vouches for nothing, since it would agree with any cluster.

The operator's word is `force-recovery`, as for a lone voter that has lost its marks. `go-on-without` needs nodes to name, and a cluster of one has none.
A force that no quorum needs begins no new lineage, so nothing is quarantined.

## What is left

Two cases are bit for bit an honest start, in the folders and in the configuration:

- The last row, with foreign folders. Release 0.6.0 recorded nothing of its configuration that a second cluster on the same hosts would lack. Waiting would add a step to the upgrade of every lone voter.
  The gap closes at a node's first start with this release, unless its configuration is read-only and has no id.
- Both clusters were founded from one folder of `cluster init`, so that they have the same id and the same authority.

The simulator has no configurations, so its nodes always vouch. The log's tests stand in for the authority with a file that their harness writes.
`tests/test_founding.py` goes through the table on real processes.
