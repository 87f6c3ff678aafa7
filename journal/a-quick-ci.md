# A quick CI

All stages of `scripts/test` now run side by side, and the kernel's priorities decide who gives way. The tests that race a
real clock have a quarter of the cores to themselves. Only one earlier release is built, and what older ones wrote is kept in packs.

## The problem

At `626af292` a clean clone took 27 minutes on 22 cores: 643 s for the builds and lints, 791 s for Python's tests beside 466 s
for Rust's, and 208 s for the timed ones. Two old releases were built, one after the other, and every test waited for them and for the lints.

## What was tried

Each figure is one run from a clean checkout on 32 otherwise idle cores (AMD EPYC), with the setup of a fresh machine. Changes were not timed one by one.

| | first plan | chosen plan |
|---|---|---|
| Build | 282 s, 5,900 s of CPU | 357 s, 6,700 s of CPU |
| Old release, at level 0 | ready at 420 s, 875 s of CPU | ready at 343 s, 1,040 s of CPU |
| Python | 448 s on 32 workers | 290 s on 24 workers, longest first |
| Sum of Python's tests' times | 9,600 s | 5,400 s |
| Rust | 425 s | 256 s, beside 342 s of simulations and model checks |
| Timed tests | 119 s and 422 s, of which 250 s were two failures' waits | 133 s and 228 s |
| Whole run | 732 s | 707 s |

**The first plan** gave Rust's and Python's tests the same 24 cores and the same priority. The guess was that 18 tests at a time meant 18 threads.
But a model check has up to 16 threads, and a sweep of seeds one for each core. They starved the nodes of Python's tests, and the tutorial's import passed its limit of 120 s.

**The chosen plan** runs those, and the lints, in the kernel's idle class on all cores. They read no real clock, and any other task takes their core at once,
so they also fill what the timed tests leave of theirs. The slowest Python test but one fell from 189 s to 85 s. Why the build cost more in that run is not known: the code had grown a little, and the host was another.

Work stealing hands each worker a contiguous run of the list. Sorting the list by time would give all long tests to the first worker, so `conftest.py` deals them out to the runs' heads.

## What is left

The run takes 18,900 s of CPU, which is 590 s of 32 cores, so ten minutes need less work and not a better plan. A third of it is the build. Lower levels of optimisation would
shorten that, but slow the model checks and the tests that race a clock. That was not measured.
