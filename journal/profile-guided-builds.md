# Profile-guided builds

A plain `cargo build --release` now follows a recorded profile of a cluster at work, which is kept in the repository.
On three nodes with small shards it takes a seventh off the CPU of the default mix, and a fifth off a search in one matter.
The price is a release build of about three times the CPU, and the gain has only been measured on a busy machine.

## The problem

[A whole request](a-whole-request.md) has no large part. In 7,300 new call stacks of searches in one matter, the vector work was about 30% and the signature 4%.
The callers of allocation had 5% in all and those of copying 4%, and none of them over 0.4%. By hand we saw about 8% to gain, in a dozen places.

## What it gains

`80a529ca` was built with and without a profile. Both clusters had three nodes and shards of 30,000 documents, and ran **at the same time on the same eight cores of a busy Zen 5.**
These are ms of the nodes' CPU for a search, with 256 clients and five writes a second.

| | without | with | ratio of medians |
|---|---|---|---|
| All in one matter | 0.68, 0.64, 0.64 | 0.53, 0.52, 0.52 | 1.23 |
| The default mix | 0.99, 0.93, 0.94 | 0.85, 0.81, 0.79 | 1.16 |

A load took 41 s of CPU in place of 43. `benchmarks/request_kinds.py` then sent both clusters the same 12,600 searches from 12 clients, on a corpus with another seed, and all hits and counts agreed.
That was a single run, with the plain program first in each kind. **The profile was recorded on the same kinds of search,** though on other corpora.

| ms of CPU | without | with |
|---|---|---|
| Three words; with the hits' contents | 1.18; 1.71 | 0.80; 1.23 |
| An AND; a phrase | 0.96; 1.25 | 0.65; 0.81 |
| 70 words | 2.43 | 1.96 |
| A vector; in a matter | 3.10; 1.31 | 2.34; 0.91 |
| Rank fusion | 5.68 | 4.68 |
| A sum; with 70 words | 3.35; 7.73 | 3.00; **8.01** |

One unit of code for each crate is part of the change, and was not timed apart. The committed profile is a later one, recorded in the same way, and was not timed.

## Beside 0.8.0

**The target of 1.5 times its rate is not shown, and probably missed.** A quiet machine [gave 1.08 for the mix and 1.13 in one matter](around-the-scan.md#without-the-weak-basis) on shards of 30,000.
Multiplying those by the later gains suggests about 1.3 and 1.45, and less where the load generator shares the cores. Two attempts to time it there failed: one lacked `tideline-lab`, and the other ran out of time while building and loading.
So shards of 300,000 and the comparison with tantivy were not timed again either.

The two earlier losses have gone. On the busy machine, `80a529ca` loaded 50,000 embeddings in 9.3 s of CPU against 10.4, and started in 0.38 to 0.50 against 0.43 to 0.46, with its files in memory.

## The recipe

    scripts/make-profile --llvm-profdata PROGRAM

It builds programs that count their branches, runs three nodes under several workloads, and writes `.cargo/counts.profdata` (4 MB) and `.cargo/counts.origin`.
`PROGRAM` must be of the LLVM that `rustc -vV` names; ours came from conda-forge's `llvm-tools`. Functions that are seldom run and the SIMD kernels are left out.

- `scripts/rustc-with-profile` passes a build on unchanged if the compiler, the target or the file's checksum differs from the origin. So other compilers get no gain.
- It leaves Cargo's hashes out of the symbols, so a function keeps its counts until it changes itself.
- Our first wrapper was for `sh`. Dash drops variables with a hyphen in their names, such as `CARGO_BIN_EXE_tideline-lab`, so it needs bash.

## The price

Building `tideline` alone took 58 minutes of CPU and 19 of wall time on the busy machine, half of the CPU in the final link. Its code grew from 97 MB to 114.
`CARGO_PROFILE_RELEASE_CODEGEN_UNITS=4` or `--profile inspect` gives a build without the profile. A higher bar for hot code might shorten the build, and was not tried.
On a quiet Zen 3 of 32 cores, the guided build took 1,022 s beside one of 0.8.0 that took 342 s.

## The release beside 0.8.0

`7857552e` and `626af292` ran in turn on that machine, each under its own `tideline bench --shape embedding --shards 3 --clients 96 --seconds 6` with three local nodes. The gain is that of the whole release, and not of the profile alone.

| searches a second | 0.8.0 | 0.9.0 | times | target |
|---|---|---|---|---|
| 90,000 documents, the mix | 5,316; 6,389; 6,412 | 8,858; 8,932; 9,613 | 1.40 | 1.5 |
| The same in one matter | 10,369; 10,734; 11,366 | 14,965; 14,985; 16,006 | 1.40 | 1.5 |
| 900,000, the mix | 3,282; 3,339; 3,614 | 4,007; 4,023; 4,764 | 1.20 | 1.5 |
| The same in one matter | 5,080; 4,946; 5,132 | 6,036; 5,859; 6,549 | 1.19 | 1.5 |
| 90,000, one client | 280; 247; 279 | 333; 341; 385 | 1.22 | no worse |

Answers were checked only in one further run of each, and all 83 were right. The one load of 900,000 was slower, with 26,700 documents a second against 33,300, and we have not looked into that.

## A quick build for the first try

The README's first command had become a quarter of an hour of waiting. It now uses the profile `quick`, which has 16 units for each crate, no optimisation across crates and no recorded profile.
We left `--release` as the tuned build, and did not give that a new name, so that packages, the image, the benchmarks and anyone who types the usual command get the fastest program.

Both were built from `f98c6ccd` on a quiet AMD EPYC of 32 cores, once each, and ran `three_nodes.py --shard-documents 30000 --seconds 5 --clients 256` in turn. Each had 42 answers checked first.
The recorded profile was still that of 0.9.0. The machine waited 7 s for its host in the first run of the release.

| | `--release` | `--profile quick` |
|---|---|---|
| The build, seconds | 902 | 280 |
| The mix, searches a second | 12,003; 14,443; 14,596 | 12,221; 12,591; 12,594 |
| In one matter | 21,951; 22,768; 22,653 | 19,271; 19,035; 19,495 |

## The profile of 0.10.0

Release builds of `356685be`, with the profile of 0.9.0, and of `fb0597c9`, with a new one and that day's cures, ran `three_nodes.py --seconds 5 --clients 256` in turn on a quiet AMD EPYC of 32 cores.
Each had over 40 answers checked for each size first. The builds took 910 and 826 s, and the machine waited at most 7 s for its host in a run.

| searches a second | the old profile | the new one |
|---|---|---|
| Shards of 30,000: the mix | 14,652; 14,819; 14,460; 14,581 | 15,581; 15,503; 15,064; 15,056 |
| The same in one matter | 23,936; 24,210; 23,128; 23,529 | 25,110; 25,449; 24,487; 23,584 |
| Shards of 300,000: the mix | 5,340; 5,216; 5,432; 5,366 | 5,738; 5,655; 5,488; 5,484 |
| The same in one matter | 12,045; 11,875; 11,671; 11,213 | 13,098; 13,119; 13,733; 12,279 |

That is 4 to 11% more.
