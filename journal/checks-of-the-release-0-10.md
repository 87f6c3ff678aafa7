# Checks of release 0.10.0

Nine models tested the last changes in three rounds, and found 57 bugs, but no lost write. Over twenty of them were made by the cures of the round before, above all those for imports and for archives.
Most are cured, one cure was undone, and [the README](../README.md#known-issues) has the rest.

No tester has seen the last three cures for archives and lists: those for a retired key's ending, a take-over after a rehearsal, and long lists of recipients. The testers themselves wrote the first two, and those for packages and `ParentID`.

## The last check

It ran on `b371eb04`. The later commits change the command line, packages, archives, the readings of HTML mail and a load's summary of earlier versions, but not the log, the replicas or searches.

| part | |
|---|---|
| The recorded check, by a model that wrote no cure | 17 runs, with 275,515 requests and 989 faults of 43 kinds. They had four rolling upgrades from 0.9.0 and three kinds of promotion. Fifteen had no breach, one had a documented refusal that the checker lacked, and one had no verdict for a fault of the harness. All 80 planted lies were caught. The checker's six last changes have no second reader. |
| The model checks | Those of the search protocol and of the write path passed with their long scopes. The others run in CI. |
| The simulation | 20,000 new seeds from 820,000,000 on all passed. |
| The scripts of earlier bugs | 284 of 297 held, and two more with [their changed staging](checks-of-the-first-cures-for-0-10.md#outside-scripts-whose-staging-changed). The other eleven are [the same as before](checks-of-the-cures-for-limits.md#the-scripts-of-earlier-bugs). Those for peak traffic and the console's steps of 0.9.0 were not run. |
| Conformance, on `14518295` | `cargo install --git` built the programs outside the checkout, and the wheel installed. The checks of exactness, faults, review, growth, several collections and closing passed with them. |
| A firm's cluster of 0.9.0, on `356685be` and in part later | Killed or upgraded a node at a time under load, it opened whole, and its receipts reran and verified. |

## What CI found

Two simulated tests failed once other changes had moved their random draws. One had been [lucky](floods.md#more-seeds), and the other's staging [needed a certain leader](bugs/log-and-replicas/bug-f-restart-right-after-a-removal.md).
Two timed tests failed by their own staging: [slow highlights](bugs/memory-and-time/bug-test-of-slow-highlights-was-quick.md) and [a fault run's set-up](bugs/log-and-replicas/bug-chaos-run-gives-up-at-its-first-refusal.md). No second reader has seen the latter.

`test_old_snapshots_keep_a_node_within_its_limit` reaches 62 of its 64 MiB, so it may fail by chance.

## Leads

- An export's `--withhold-families` may withhold strangers that share a word such as `Loose` in `ParentID`.
- An affirmation probably does not outlast a promotion.
- Writes that wait for a reservation or a lagging replica keep their places in admission.
- At 256 MiB with 512 shards, batches got other users' searches and tags refused, as they did in 0.9.0.
