# The HTTP API: strict reading, and memory that is really bounded

The API refuses unknown fields and repeated keys, since a misspelt filter must not silently widen a search. A request
body is charged against a memory budget by what it will take once parsed, and not by its size. The first budget counted
bytes, and eight legal bodies took 15 GB.

All figures are from the optimised dev profile on a 32-core machine with a load average of 35 to 50.

## A typo must not change a search

`{"fitler": ...}` read leniently is a search of every matter. So unknown fields are refused, and so are two
things that serde allows by default: a key that appears twice in a map (parsers disagree on which one counts),
and an array in place of an object, which it reads as the fields in order.

An error has to say where it is. `serde_path_to_error` knows, but pays for every key of every good request.
`cargo run -p tideline-api --example json_cost`, best of 7, 64 MiB of 768-d documents:

| vectors as | documents | plain | tracking the path |
|---|---|---|---|
| arrays | 3,857 | 140 ms | 183 ms |
| base64 | 12,529 | 73 ms | 81 ms |

So a body is read plainly, and again with tracking only if it fails. A document costs 6 times as much with an
array as with base64, which is what the Rust client sends. Writing 10,000 hits takes 1.8 ms. Anything above
32 KiB goes to a blocking thread; that threshold was not tuned.

Scores and vectors are written as the f64 that equals the f32, not as the f32's shortest decimal. The API
reads numbers through f64, and a short decimal rounded twice need not come back as the same bits.

## The first bound on memory was not one

The first version (489458a) counted bytes of JSON: 512 MiB for writes, 128 MiB for the rest. That assumed that a
parsed body is about the size of its text. Peak resident memory of a fresh node, 40 MB before, after one body:

| body of 54 to 63 MiB | peak |
|---|---|
| `delete` of 16 million one-letter ids | 2.0 GB |
| `delete` of 6.5 million distinct ids (accepted) | 1.9 GB |
| upserts with one attribute each | 1.8 GB |
| `in` with 33 million values | 1.7 GB |
| `and` of long `match` expressions | 2.5 GB |
| `text` of 9 million distinct tokens | 1.1 GB |

A limit on the number of changes would have been simplest, but the API promises to take any body up to 64 MiB. So
each chunk is now weighed as it arrives: a write by its quotes and braces, a search at 40 times its size. One
body is charged at most three quarters of its 1 GiB budget, so that the heaviest legal body still gets in,
alone among its kind. Eight of the first row at once: 15.0 GB before; 2.3 GB and seven 429s after (d587d8c).

Still open: the heaviest body overdraws its share threefold. Connections (d3ec4a6) and all answers together
(1655076) were bounded later; [SECURITY.md](../SECURITY.md) has the limits.

## Smaller choices

- A refused body is still read and thrown away, for up to 10 s. A client that sends everything before it reads
  would otherwise see a broken pipe, not the 413 or 429.
- A wrong method is 404 `not_found` with an `Allow` header. 405 would be the one status with no error code.
- Admission was first planned in the handlers. But a collection can be dropped and made again, with other
  dimensions, between that check and the work, and an unfit vector would panic a scan and abort the node. It
  now happens inside search and replication, against the very collection that they use.
- A write runs as a task of its own, so a hang-up can't stop it between storing and committing. A search is
  the handler's own future, so a hang-up drops it, and that cancels it on every shard.
