# The root and monitor keys in the log

The log records every hash that the root key and the monitor key have had, and only the last is valid. A node's marks record what its configuration said, so that a hash which an operator has changed can be told from one that an old copy brought.
A change on one node replaces the key on all, for good.

## The problem

Each node believed its own `node.toml`. A machine that was set up again from an old one accepted a replaced key. [Asking the other nodes](bugs/access/bug-added-node-revives-a-replaced-key.md) covered only
nodes from `cluster add`, and one stale word was enough: a removed node that had restarted vouched for its old key.

## Options

Only the last was built.

| option | why or why not |
|---|---|
| A new command that replaces the key | Whoever has lost the root key could not send it, nor anyone without a quorum. The guide of 0.8.0 also says to change the hash and restart, and that would silently leave the old key valid. |
| Any hash that the log has never seen replaces the key | The log knows none of the keys that were replaced before the upgrade, so one old `node.toml` would revive such a key on every node. |
| The key is the one that most nodes have | Two added nodes from an old folder outvote a small cluster. It is used only for the first hash, where nothing else is known. |
| **A hash replaces the key if this node's marks had another** | A new machine has no marks, and a machine that went back whole has marks that fit its file. So neither looks like a change. |

## What follows from it

- A node that has yet to read the log takes these keys only on the routes that need no quorum. Everything else would wait for the log anyway. A search is let in, and checked again before it is answered, as with any key.
- The marks have the whole succession. So a node gives a forced log back the replacements that it has lost, unless the key has been replaced again since, and then they count as replaced.
- A node that knows of no hash at all asks the others, and refuses its own if most of those that answer do. That also covers a rolling upgrade, in which the log has no hashes yet.
  If none answers it accepts the key, since `cluster found` needs that.
- Removing `marks/copied-keys` was a mistake: an added node that reached nobody then took a replaced key, which 0.8.0 had refused. The file is back, and only turns that silence into a refusal.
- `keyless.rs` and `had-api-keys` stay, because a node without a root key may still be open, and a cluster that has never made an API key can be opened again.

## What is left

A node that is cut off from the log asks the others whether its key has been replaced, and one that says so is enough. If it missed the replacement and reaches none of those, it takes the old key for its status.
Its disk and messages are then those of the last survivor of a cluster whose key was never replaced, whose operator needs that route. So no design refuses the one and serves the other by that key alone.
Such a node knows nothing that is newer than the replacement, and after a restart not even the names of collections.

A force used to wait for a majority, so the old key could leave one pending, which took effect beside the voters that came back. It is now refused until that many nodes answer, and none of them knows of a replacement. The runbook starts them first anyway.
If a majority has lost or missed the replacement, the force gives a log without it. A second credential, such as the machine's `node.key`, would tell those apart. It was not built, since every force would then need a file from each machine.

The test that was expected to fail here failed for another reason: it restarted one of two running voters, so the key was never replaced. Its successor uses a fourth node.

An operator who puts a hash from before the upgrade back into a node that has run makes it the cluster's key.

**Tests.** `tests/test_replaced_keys.py`.
