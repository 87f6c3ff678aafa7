# Mutation testing

We let cargo-mutants break the proof, the bounds and the commit rules in small ways, and require a test to fail for
each. A mutant that survives gets a new test or a written reason. The first run showed, among other gaps, that no test
had a majority of anything but three replicas.

Passing tests say little about what they would miss. `scripts/mutants` has cargo-mutants 27.1 break the proof,
the bounds, the rank key, the commit rules and purging in one small way after another, and runs that crate's quick
tests on each. [.cargo/mutants.toml](../.cargo/mutants.toml) lists the files and the excused mutants, each with its reason.

**At first 61 of 468 mutants survived. 50 now fail a test, and 11 have a reason. None showed a bug in the code.**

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
  picks the tests and the optimisation for each crate, and took about 20 minutes with three jobs.
- `keys.rs` was renamed between the runs, and its mutants dropped out without a word. We saw it only because 20
  survivors were tried again, not 24. The script now fails on a missing file.

## MaxScore, later

The scorer and its sums were first mutated at about 10675a2: **131 mutants, 104 caught, 4 endless loops and 23 missed.
None showed a bug.** 11 of the 23 were in `good_window`, which no test of that crate called, and which now has one. The
others have a reason: 2 are equivalent, and 10 choose another of the ways that all give the same candidates.

## After the speed work

The proof, the rank key and the scan [were rewritten](cost-of-a-hit.md), and deep searches began to guess their cutoff.
Two runs over them were stopped halfway, on a machine too busy for them to end. This one, at 366604e, was whole.

**All 519 mutants ran, and 85 survived. 35 now fail a test, and 50 have a reason. None showed a bug in the code.**

| code | mutants | caught | missed | timed out | unviable | missed, now caught | excused |
|---|---|---|---|---|---|---|---|
| the rank key and its sort | 134 | 107 | 18 | 1 | 8 | 0 | 18 |
| the proof and `KeySet` | 31 | 27 | 1 | 0 | 3 | 1 | 0 |
| top and collector | 67 | 46 | 13 | 0 | 8 | 0 | 13 |
| the guess and the shortlist | 129 | 122 | 2 | 0 | 5 | 0 | 2 |
| sum and sweep | 55 | 41 | 8 | 3 | 3 | 7 | 1 |
| rescoring | 103 | 54 | 43 | 5 | 1 | 27 | 16 |
| all | 519 | 397 | 85 | 9 | 28 | 35 | 50 |

Of the 50 excused, 8 are equivalent and 42 change only speed. Each of the 9 that time out makes a loop or a job endless,
by our reading of it. Only the survivors were run a second time. The guess and the shortlist had no tests of their own, and
7 of the first 9 mutants of the guess survived. So we stopped and wrote ten, and their row counts only the unit tests.

No mutant of `proof.rs` survived. These did, and would have mattered:

- **The flood of near duplicates was no flood.** Its test is there for a backlog that overfills, but the bounds tell most
  of its vectors apart: about 13,000 waited, and the limit is 16,464. `is_overfull` could be `false`, so nothing tested
  the bound on a search's memory. The vectors now carry noise, and the test asserts that reading began early.
- **No quick test summed or counted a second block of codes**, where ordinals and rows first differ. Nor did one read the
  best of two blocks together.
- **A page of hits in reverse order** could be taken for sorted. The test had one, but its next page set it right.
- **The check that a job ends with no work left** could be `true`, and the share reported as done could be always 0 or 1.

### Bugs planted in the guess

cargo-mutants removes no statement, so we planted 12 by hand, such as a doubt that is not noted, a guess that passes for
a proof, and a second sweep whose catch is dropped. The engine's quick tests caught 5, and with the new unit tests 10.

One that only a unit test caught made a first slice's guess a proof: no search had a first slice rich enough to lose a hit
by it. One that none caught lifted a doubt when the cutoff came within 0.1 of the guess. Searches for such a slice, with
tiny scores, now catch both. **The twelfth still survives.** It sweeps again when only half the slices are done. We think
that it loses a hit only if another thread resumes guessing just then.

`fair_hits` is excused, since any speculative cutoff is safe. But if it were 0, nothing would be guessed and no test would say so.

### Beside the table

One line of the commit rules had changed, in `layout_for`, whose 6 mutants were caught. Of 17 in a scan's ending, only the
one already excused survived. A stray mutant showed that `Spread` could lose its parts unnoticed by its crate's tests. It
has a test now, which catches all 6 of its mutants that compile. The rest of the ledger, the leases, the tally, the
frontiers, MaxScore and [the vector bound](a-faster-sweep.md) were not run again.

## The whole list in one run

At 0203abe the script ran from end to end for the first time: 69 minutes with three jobs, on a busy machine.
**None of its 902 mutants survived.** The excused ones are not among them.

| crate | mutants | caught | timed out | unviable |
|---|---|---|---|---|
| `model` | 116 | 107 | 1 | 8 |
| `ledger` | 153 | 129 | 0 | 24 |
| `cutoff` | 47 | 30 | 11 | 6 |
| `postings` | 143 | 138 | 4 | 1 |
| `vectors` | 91 | 91 | 0 | 0 |
| `scan` | 322 | 286 | 19 | 17 |
| `replication` | 30 | 25 | 0 | 5 |
| all | 902 | 806 | 35 | 61 |

In 24 of the timeouts a test had already failed. The other 11 make a loop or a job endless, by our reading.

That code had been through this before. So we also tried code that never had, and **63 of 228 mutants survived. 47 now fail
a test, and 16 have a reason. None showed a bug in the code.**

| code | mutants | caught | missed | timed out | unviable | missed, now caught | excused |
|---|---|---|---|---|---|---|---|
| the ledger's custody, access and commands | 123 | 61 | 37 | 0 | 25 | 36 | 1 |
| the index's history and purges | 105 | 69 | 26 | 6 | 4 | 11 | 15 |

- **`erase_once` could erase nothing, or the version after a purge**, and the index's own tests passed. They compared
  answers, which are the same either way. One now looks at the bytes on the disk.
- **The runs of a restore, the signers and the API keys** were hardly touched by the ledger's own tests.

The list now has these files too, and 1,101 mutants. Those of the ledger and the index ran again, whole, at f25d42c:
293 of 352 were caught, 49 unviable and 8 timed out. The 2 survivors got tests, and were then caught. No listed file of
the other crates changed between 0203abe and dfa8338.

## The log

`consensus` had never been mutated. The first 29 mutants showed that **a floor which admits every log passed all tests of real voters**. Only the model
check, which has voters of its own, was left to notice. So we stopped and wrote 15 unit tests. The runs after that, at 977c70a, had neither the model check nor the tests of delays.
**None showed a bug in the code.**

| code | mutants | survived | now caught | with a reason |
|---|---|---|---|---|
| recovery, the store, the feed, the state machine, shared reads and incoming requests | 286 | 31 | 8 | 23 |
| a leader's commits, errands, the voter's ends of a recovery, and Raft's settings | 61 | 23 | 6 | 17 |

These would have mattered:

- **A sound snapshot could vouch for a damaged journal**, so that the voter no longer counted as having forgotten.
- **No snapshot had to be taken at all**, not even in the test that is named for compaction.
- **Either of the two places that write the founding mark could go.**

A restarted leader could also have campaigned at once, which only a second check, on its requests for votes, holds to the floor.
The first row is now on the script's list. Its 23 change only when something is done, or how a node is reached; four of them failed a test only in a run that we had disturbed, and count as survivors.
The second row was chosen by hand and is not on the list. Of its 17, two write a reservation again and are equivalent. Four change when a stalled recovery starts over, and four
move the limit on uncommitted entries, **which no test reaches**. Seven drop one of Raft's settings that bear on its name, its timing, its memory or whether it keeps running, not on what is committed.

## Sorts, facets, `related`, patches and the prefix bound

A first run over these rules was stopped early, because it showed that most of them were tested only through a whole node. Even the test of `Counts::finder`
passed when `last_key` returned nothing, since it then asked for no key. So we first wrote tests in the crates that hold the rules, and then ran each file against those.

**Of 972 mutants, 114 survived. 37 got a test, and 68 a reason. The other 9 got a test [later](#limits-tallies-and-constructors). None showed a bug in the code.**

| code | mutants | caught | timed out | unviable | survived | now with a test | with a reason |
|---|---|---|---|---|---|---|---|
| `model`: sorts, facets, counts, `related`, patches | 266 | 210 | 5 | 39 | 12 | 2 | 10 |
| `protocol`: the proof | 24 | 22 | 0 | 2 | 0 | | |
| `protocol`: a facet's top | 41 | 26 | 2 | 11 | 2 | 2 | 0 |
| `vectors`: the prefix bound | 84 | 73 | 0 | 1 | 10 | 10 | 0 |
| `index`: patched columns, sorted pages, tallies | 181 | 126 | 2 | 14 | 39 | 8 | 31 |
| `scan`: sorted listings | 31 | 13 | 0 | 5 | 13 | 12 | 1 |
| `state`: rules, commands, replicas, versions | 227 | 190 | 0 | 33 | 4 | 0 | 4 |
| `replication`: group commit, applying in batches | 57 | 32 | 3 | 8 | 14 | 0 | 14 |
| `node`: preconditions, patches by filter | 61 | 33 | 0 | 8 | 20 | 3 | 8 |

The survivors that got a test were run again and caught, the three of `node` only in the next section's run. These would have mattered:

- **The prefix bound's margins for rounding could shrink or change their sign.** They have so much to spare that no vector in the tests needs them. Each is
  now checked against the argument at the top of its file.
- **A sorted scan could keep every candidate,** and give the right answer from memory without bound.
- **The log of patches could count as no memory at all.**

The row of `replication` is not on the script's list. The 14 of `replication` change only when a group or a batch begins, or how large it is, and one of them lets
a group exceed its 256 writes. Eight of `node` choose another thread, a needless look-up or another size of page. **Its other nine were real gaps.** Seven
move the exact limits of a patch by filter or the memory that it reserves, and two change the error when a purge lands between two pages of its listing.
Most need over 100,000 documents to show.

Many excused mutants had been named by their line, and those lines had moved. They are now named by function and column. The older files of the list were not run again,
though some of the scan and `Removals::holding` have been rewritten since.
A run over the coordinator's rounds for tallies was stopped after 27 of its 49 mutants, and is not in the table. Five survived:
three change the memory that `related` reserves, and two the limit on the bytes of a facet's values.

## Limits, tallies and constructors

That left 14 survivors with neither a test nor a reason. **All 14 now fail a test, and none showed a bug in the code.** We
could have moved each limit into a small function and tested that, or made it a setting. Instead
[the tests](../crates/cluster/node/tests/searches/limits.rs) use real nodes and collections of the real size, which also
shows that the limit is applied. One has 100,001 documents and lands a purge between two pages of a patch's listing.
Together they take about five seconds.

The three files that were left are now on the script's list, and so are the preconditions. All ran whole at 3b5b829:

| code | mutants | caught | timed out | unviable | excused | survived at first, now with a test |
|---|---|---|---|---|---|---|
| `vectors`: a basis's distortion | 58 | 55 | 0 | 3 | 0 | 3 |
| `search`: the rounds for tallies | 49 | 38 | 0 | 10 | 1 | 10 |
| `node`: preconditions, patches by filter | 69 | 51 | 1 | 9 | 8 | 9 |

The nine excused change only speed. The one that times out lists the documents one to a page. The half of the tallies that
had never run showed three more gaps:

- **A rerun after a purge could forget to salvage its facets,** and would then have been refused.
- **The check of a shard's answer could let one through that lacks its tally, or that makes no progress.**
- **The shards could each send a whole page of values,** and not their share of one.

### cargo-mutants skips `new`

The distortion had only 31 mutants, and none in its formula. cargo-mutants passes over every function that is named `new`,
without a word, and that is where we work out the distortion and a query's margins. **So no earlier run on this page touched
a constructor.** The script now mutates a copy of the tree in which they are spelled `r#new`. That adds 106 mutants to the
list, of which 13 are in a function that was already out of scope.

Of the other 93, 7 survived. Five change only speed. Two divide a rounding error by a matrix's growth and don't multiply it,
which makes a bound too tight. Another 14 mutants of the distortion, such as one that subtracts an error, failed only the test
that the format is frozen, and **no test that a bound holds**. The distortion now has tests of its own, which catch all 55 that
compile. The four that timed out in the scan had already failed a test.

### What went wrong

- The disk filled up during two runs. A mutant that can't be built for want of room is reported as unviable, which looks
  harmless. We ran both again, and the script now fails if a log speaks of a full disk.
- With `--test-package`, cargo-mutants still runs its baseline on the mutated crate, where the node's tests don't exist. The
  script names the second package to Cargo instead.
- The bounds' tests took 36 s at optimisation level 1, and take 15 to 20 s at level 2.

## What was not run

- The whole list, now about 2,400 mutants, has not run from end to end since it had 902.
- Only a crate's own tests ran, or for `search` the node's. Of those we left out the replication model check, the scan's three largest corpora, and
  those of the model's and the postings' that are about something else. So "missed" doesn't mean that the simulation
  or the cluster tests would have missed it too.
- The vectors' `split` and sweep, the kernels, the scan's jobs, plans and threads, the ledger's placement and
  repair rules, most of the index, the log's followers, parcels and challenges, and the searches' admission were not mutated.
- cargo-mutants changes operators and return values. It doesn't swap `min` for `max`, drop a `next_down` or remove
  a statement; [planted bugs](planted-pruning-bugs.md) are the check by hand.
- A mutant that a frozen format catches counts as caught, though that says only that the bytes changed.
