# Fuzzing

Fuzzers feed hostile bytes to the HTTP API, the `match` parser, the messages between nodes and the segment files. A
segment that the process did not write is validated once when it is opened, so that the inner loops need no checks. This
entry lists the holes that we closed and each run of the fuzzers.

We knew of two holes beforehand, and read the code for more while writing the targets. Those were closed before
the first run, so the fuzzers confirm the fixes and did not find them.

## A forged segment

The readers trusted whatever passed its checksum, and index and add without looking. Making each read fallible
would tax the inner loop of every search. Instead a file that this process didn't write is walked once, when its
shard opens or when an old snapshot first needs it. Checkpoints and merges skip the walk.

It isn't free. For 10 million tokens, opening the postings went from 10 ms to about 120 ms, on a busy machine. That
would be some 11 s more for the restart of a shard with a billion tokens. If that hurts, walk only the files that
came from a peer: whoever can write to the local disk is trusted anyway.

Random bytes never pass a checksum, so the input is a list of edits to a true file, whose footer is then made
again. Rows have checksums of their own, inside another section. An edit that is a multiple of the CRC's
polynomial leaves those valid without knowing where they are.

## Nested W/n

`a W/n b` tries both orders, so each level of nesting reads its words twice, and 31 levels were allowed. Listing
spans instead would be quadratic in a document's length for the everyday case. We refuse what would take more
than 65,536 readings: a chain of 14 passes. The slowest input found had 12 levels and wildcards. With the sanitizer
it took 10 s while the machine was busiest, and 1.5 s when run again.

## Messages from peers

A filter nested deep enough would overflow the stack while it was decoded; a vector with a NaN, or a part with one
id twice, broke what the scan and the index assume. All are refused now. The log's messages are only decoded:
a peer with a certificate can forge a vote, and no check could tell.

## Runs

Each ran for 10 minutes on one core of a very busy machine, with no panic, hang or large allocation.

| target | inputs |
|---|---|
| `http` | 198,894 |
| `expression` | 372,954 |
| `wire` | 65,564 |
| `segment` | 7,766 |
| `segment`, without the sanitizer | 82,086 |

The sanitizer makes `segment` ten times slower, hence its second run. These are short runs, and `wire` and `segment`
were still finding new paths when they ended.

They ran again for 10 minutes each on the last code (`83b37dc`, and `a6d72ec` for `wire`), all with the sanitizer, on
258,069, 290,106, 177,577 and 15,931 inputs. The only finding was [a leak in the `wire` harness](bugs-found.md), before
its fix.

## After relays and the new kernels

All four ran for five minutes at `73a33ab`, on a busy machine, and found nothing: 179,204 inputs for `http`, 84,788 for `expression`,
52,116 for `wire` and 6,303 for `segment`.

## After parcels and the ring

All four ran at `977c70a`, on a busy machine, and found nothing: `wire` for five minutes on 44,703 inputs, and for half as long `http` on 103,083,
`expression` on 67,412 and `segment` on 2,578.

## After sorts, facets, patches and tagged messages

All four ran for 20 minutes at `e255842`, with the sanitizer, on a busy machine, and found nothing: 280,527 inputs for `http`, 723,920 for `expression`,
141,469 for `wire` and 11,716 for `segment`. The slowest input took 17 s of the 20 that are allowed. The one slow input that was kept is the known chain of 14 `W/n`.

## The formats of cluster version 5

Five more targets cover archives, packages, signed lists and the records on a node's disks. A forger can sign with a key of their own, so the targets sign each input again.
Otherwise nearly every input would end at the signature. `segment` now also has a directory, authors, passages and a basis to forge.

Each ran for 150 s without the sanitizer, on a very busy machine, and found nothing: 230,837 inputs for `blocks`, 119,085 for `archive`, 24,536 for `package`,
2,111,354 for `production`, 10,049 for `disk`, 96,746 for `wire` and 50,332 for `http`. `segment` got through only 388, which shows little.
