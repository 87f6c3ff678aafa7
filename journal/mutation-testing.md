# Mutation testing

Passing tests say little about what they would miss. `scripts/mutants` has cargo-mutants 27.1 break the proof,
the bounds, the rank key and the commit rules in one small way after another, and runs that crate's quick tests
on each. [.cargo/mutants.toml](../.cargo/mutants.toml) lists the files and the excused mutants, each with its reason.

**61 of 468 mutants survived. 50 now fail a test, and 11 have a reason. None showed a bug in the code.**

| code | mutants | caught | missed | timed out | unviable | after: caught | missed | excused |
|---|---|---|---|---|---|---|---|---|
| the proof, and a scan's ending | 45 | 18 | 6 | 15 | 6 | 27 | 0 | 1 |
| a scan's top and collector | 50 | 33 | 7 | 1 | 9 | 37 | 0 | 3 |
| the vector bound | 86 | 81 | 1 | 0 | 4 | 82 | 0 | 0 |
| frontiers and `least_units` | 40 | 29 | 6 | 4 | 1 | 34 | 0 | 1 |
| the rank key | 63 | 40 | 13 | 2 | 8 | 47 | 0 | 6 |
| the ledger's rules, shards and idempotency keys | 154 | 106 | 24 | 0 | 24 | 130 | 0 | 0 |
| leases and the tally | 30 | 19 | 4 | 2 | 5 | 23 | 0 | 0 |
| all | 468 | 326 | 61 | 24 | 57 | 380 | 0 | 11 |

The first run was at 397ed19 for the rank key and the ledger, and at 42ebec7 for the rest; the second at 801758b.
For the proof, the rank key, the ledger and the vector bound the second run was whole. Elsewhere it took only the
survivors, and "after" adds them to those caught before. 20 still time out. An unviable mutant doesn't compile.

The machine was very busy, so a timeout might have hidden a survivor. We checked the first 24: in 17 a test had already
failed, and in 7 the mutated line makes a loop endless.

## What the survivors showed

No mutant of `proof.rs` survived. These did, and would have mattered:

- **A majority was only ever of three.** `count > replicas / 2` could become `count > replicas % 2`, since
  3 / 2 = 3 % 2. With five replicas, two copies would have committed a write. Now one to five are tried.
- **No commit in the ledger's tests had two parts**, so the check that they name each shard once was free to
  change. The check for overtaken writes had no test there either; one landed while the run went on.
- **Nothing told parts from before a purge from later ones**, which decides whether a node sweeps its files again.
- **Sorting by integers could take an id's leading zero bytes for a prefix that all share**, which gives a wrong
  order. The property test does draw such ids, but too seldom.
- **A scan could stop trimming**, and give right answers from memory without bound.
- **The proof hides mistakes in a scan's ending.** A floor that is too high or a wrong count only causes a repair,
  and the answer is right. So the ending's frames are now tested on their own.

Most of the rest were limits that are off by one, or bounds that got looser. Of the 11 excused, 7 are equivalent
and 4 change only speed.

## What went wrong

- All of the model's tests took 31 s unoptimised, and all of the scan's 19, for each mutant. The script now
  picks the tests and the optimisation for each crate, and takes about 20 minutes with three jobs.
- `keys.rs` was renamed between the runs, and its mutants dropped out without a word. We saw it only because 20
  survivors were tried again, not 24. The script now fails on a missing file.

## MaxScore, later

The scorer and its sums were first mutated at about 10675a2: **131 mutants, 104 caught, 4 endless loops and 23 missed.
None showed a bug.** 11 of the 23 were in `good_window`, which no test of that crate called, and which now has one. The
others have a reason: 2 are equivalent, and 10 choose another of the ways that all give the same candidates.

Two runs beside it were stopped, since the machine was too busy for them to end. Of the rank key and its sort, 70 of 134
mutants ran and 17 were missed; 2 got a test, and the rest are equivalent or change only speed. Of the scan's top and
collector, 23 of 64 ran and 4 were missed, which change only speed. So these two have not had a whole run since
[they were rewritten](cost-of-a-hit.md), and the script may find survivors there that are yet to be judged.

## What was not run

- Only a crate's own tests ran, and of those not the replication model check, the scan's three largest corpora, or
  any of the model's and the postings' that are about something else. So "missed" doesn't mean that the simulation
  or the cluster tests would have missed it too.
- The vectors' `split` and sweep, the kernels, the scan's rescoring, and the ledger's custody,
  access and repair rules were not mutated.
- cargo-mutants changes operators and return values. It doesn't swap `min` for `max`, drop a `next_down` or remove
  a statement; [planted bugs](planted-pruning-bugs.md) are the check by hand.
- A mutant that a frozen format catches counts as caught, though that says only that the bytes changed.
