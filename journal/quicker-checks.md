# Quicker checks, and a smaller program

CI runs its stages and its tests side by side, and keeps those that depend on timing for last. The release program aborts on a panic without code to unwind,
is compiled in fewer units, and is stripped. Optimising any of it for size lost speed, so that was left out.

## The problem

At `c7f73982` CI took 29 minutes on 32 cores, wholly in series: `cargo test` ran 33 test programs in turn, pytest ran in one process, and the test of an upgrade
built the earlier program while everything else waited. The release program had 91 MB, and took 45 minutes of CPU to build. The aims were 12 minutes, and half of each.

## CI

Timed on an AMD EPYC (Zen 5) with 32 logical cores, the work is about 70 minutes of CPU for the build, 14 for clippy, and 13 for Python's tests. So the cores were mostly idle.

| change | what it gains |
|---|---|
| nextest, which takes tests from all programs at once, longest first | All 1,376 Rust tests in 253 s, ten at a time, beside other builds |
| pytest-xdist | 706 tests in 168 s, eight at a time |
| Lints and the earlier program beside the build. Clippy has its own folder, so that it doesn't wait for cargo's lock. | Their whole time |
| Level 1 for the crates that don't work on each document, at which crates share their copies of generic functions | 76 minutes of CPU became 58, once each |

From a fresh clone `.ci/run` then took 10.5 minutes, with 163 minutes of CPU, although simulations ran beside it at a low priority. The build was 243 s of that, the other tests 233, and the timed ones 155.
It has not been run on two cores. If those are as quick as these, that much CPU takes over 80 minutes.

No test changed its limits. Those that race a real clock run after all others, four of each language at a time. With fewer than eight cores the stages run in turn.
One test did depend on running alone. It shuts a file system down and mounts it again, and a mount namespace that another process made in between kept the dead one alive. It now mounts a copy.

## The release program

Each variant was built and run in turn with the unchanged profile, on a quiet machine of the same kind. The load is `tideline bench --shape embedding --clients 96`,
on 200,000 documents, three nodes and 12 cores, from the same generator.

| profile | size | user CPU to build | searches a second | beside it, the old profile |
|---|---|---|---|---|
| The old one | 93 MB | 44 and 45 minutes | | |
| Abort, 4 units, and level `s` for the program's own crate, `consensus` and other cold ones | 61 MB, or 47 without symbols | 29 minutes | 3,339, 3,291, 3,597 | 3,648, 3,881, 3,932 |
| **Abort, 4 units, stripped** | **55 MB** | **34 minutes** | 3,994, 3,822, 3,954, 4,109 | 3,604, 3,742, 3,885, 3,963 |

The wrong guess was that the program's own crate is cold. Link-time optimisation runs when that crate is built, so its level probably reaches the kernels too. The mix lost 14%.
The three settings that stayed were not timed apart. Stripping alone takes 21 MB off the old program.

Neither aim is met: the size is at 59% and the build at 76%. The features of version 5 then added 3 MB. What is left has no large part. The 1,019 copies of one MessagePack function were 4.2 MB, and 3.0 in the first variant.
Decoding through one function that isn't generic would remove them, but puts a dynamic call on every field of every message, so it waits until the cost of messages has been profiled.
In the first variant the two link-time passes were over 40% of the build's CPU.
