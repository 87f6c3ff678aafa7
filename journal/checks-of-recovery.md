# How recovery and the write path are checked

The safety arguments for [voters](../docs/explanation/safety/voters.md) and [writes](../docs/explanation/safety/writes.md) rest on three kinds of test: exhaustive models,
staged cases and random simulations. This page says what each covers and what it leaves out.

## Voters

[`consensus/tests/model`](../crates/cluster/consensus/tests/model) checks the production rules exhaustively, over a
simplified Raft. It covers three voters, five voters, one of three being replaced, three growing to five or shrinking to two, two
voters that forget at once, all going back whole, a foreign disk, and a disk that is found after a force. With any one of sixteen rules
taken out, it finds a counterexample. It calls the program's own check of the cluster's id, its roll call, and its verdict on a log.
Two replacements in a row, alarms and the verdict on replicas are not in the model. [A table](../crates/cluster/consensus/src/disks/verdict/tests.rs) covers each verdict. A second model checks that two or three seeds
agree on one id while their folders are lost, and found no second cluster when all go back. A third takes twelve nodes through a power cut, after which each is absent, intact, old or empty, and runs their survey through the program's whole [procedure](../crates/cluster/consensus/src/recovery/procedure.rs). It finds
no loss while any node knows of the write, unless an operator goes on after several machines have gone back, or one of two rules is taken out.

The simulation runs whole nodes, with clients and its ordinary faults. Each of these scenarios
[fails if its cure is taken out](faults-of-recovery.md):

| `--scenario` | what happens |
|---|---|
| `lost-disks` | Machines are replaced, disks are mixed up, and two logs go back at once. |
| `founding` | Seeds lose power and folders while they found the cluster. Later one or all return from before their first start, while all others are away. |
| `foreign-disks` | One or two nodes get the folders of an earlier cluster, with or without their `identity`. |
| `former-voters` | The seeds lose their votes. After a power cut they start first, on old disks or new machines. |
| `shrinking` | Nodes are removed until three or two are left, which then lose power and disks. |
| `found-disks` | Most voters lose their disks, a recovery is forced, and the disks are put back. |
| `absent-witness` | All nodes but one go back whole, while that one is away. |
| `late-witness` | The same, but the voters are forced on. The witness must stop them when it returns. |
| `witnessing-client` | Every machine goes back whole. No node may accept the place of a client that saw the lost writes, or refuse one that the log has. |
| `lost-log` | All logs and marks go back, and the replicas' [commit notes](../docs/explanation/safety/writes.md#the-evidence) must stop the cluster. |
| `power-cut` | A voter and perhaps another node stay down, and a third goes back. Later all logs and marks go back, and no node may have a leader even for a moment. |
| `lost-zones` | A zone is away and returns. Votes and replicas must spread again, so that another can be lost. |
| `refused-drops` | Copies of a refused drop arrive after the hold has been released. |
| `matters` | A purge of a scope, a promotion, and a restore of holds or keys each race with a rival through another node. |
| `late-requests` | A write, a purge, a drop or a release is held up while its client takes it back through another node. |

While an operator forces a recovery, the simulation only delays messages. [`rollbacks.rs`](../crates/cluster/consensus/tests/cluster/rollbacks.rs)
stages single cases.

## Writes

- [`replication/tests/model_check`](../crates/cluster/replication/tests/model_check) explores every order of these
  steps for one shard. It uses the real cluster state, idempotency keys and rule for deleting parts, but simplified
  replicas. With any one of 23 rules taken out, it finds a counterexample. Its bounds are small: two writes, two failures or
  two moves, but not all at once.
- [`replication/tests/cluster`](../crates/cluster/replication/tests/cluster) takes real replicas through each of these
  dangers, one at a time.
- [`node/tests/searches/conditions.rs`](../crates/cluster/node/tests/searches/conditions.rs) races conditional writes, loads, patches and
  purges while messages and answers are lost, and checks each outcome against the order of the writes that succeeded.
- [`testing/sim`](../testing/sim) runs whole nodes under random faults. Half of its nodes write through relays. Its scenario
  `lost-log` puts the logs and marks back, and requires that a salvage returns every acknowledged write and no purged content.
- [`node/tests/searches/calls.rs`](../crates/cluster/node/tests/searches/calls.rs) has relays that go silent, repeat
  calls or change bytes.

## The long checks before 0.9.0

These are the checks that CI leaves out. They ran unoptimised on a busy AMD Zen 5, at `80a529ca`, and found no counterexample.

| check | result |
|---|---|
| `wider_moves_are_safe` | It passed, with 3.2 million states in eight scenarios. |
| `writes_stay_evident_beside_each_other_and_through_a_move` | It passed, with 2.2 million states. |
| `no_two_faults_change_an_answer` | Two of its three scopes passed, with 5.3 million states. The one with a third shard was stopped unfinished after 80 minutes of CPU. [Smaller ones](search-protocol.md#two-faults-and-a-third-shard) have replaced it. |
