# Purges in one matter

A file records which snapshots showed its erased versions, by scope, so a purge costs other matters' searches nothing. One request purges a whole scope, as ordinary purges of its ids.
A purge rewrites every file that has one of its documents, and sorts the matters of large files apart as it does, so that later purges find few.

## Old snapshots

A search at an old snapshot must know whether a purge has taken a version from it. It looked up every later purge: 2.5 s after one of 264,000.
[Sorting each file's purges by scope](columns-by-ordinal.md) spared the repeats. But the first search after each purge, merge or idle minute still paid, and so did every rerun without a scope.

The question is really about the erased versions, which keep their scope. So the section `erased/lives` lists, for each scope, the first and last write of their lives, with a count.
A search reads one entry of it, and a rerun without a scope sums them all. Versions that were loaded and purged together share an entry. Release 0.8.0 ignores the section,
and a file without it is worked out once and kept in memory.

Until a purge has been erased there is no such record. A search in a scope then looks up that scope's removed documents, and one without a scope the pending purges.
The manifest says how far erasure has got, so a start doesn't look all purges up again either.

## A whole scope

| option | |
|---|---|
| A new kind of change, which names the scope | It would be atomic and small. But shards, archives, restores, hash chains, packages and `verify` all find purges by id. |
| **The coordinator lists the ids, and purges those** | Chosen. Beyond 65,536 it takes several writes, and a repeat purges the rest. |

A purge erases every version of an id, and a document can move between scopes. Purging such a one destroys part of another matter, and sparing it leaves part of this one.
Neither can be a default, so the request is refused until it says which. The commit's check asks again, so a document that moves meanwhile is not lost.

## Rewriting less

A matter of 20 documents rewrote 3,225 MB of a shard's 3,316, since every large file has a slice of every matter. These figures are estimates.

| option | what it would gain | what it would cost |
|---|---|---|
| Merges cut their output into eight ranges of scopes | An eighth is rewritten | Eight times the segments for each search without a scope, as the default mix has. Joining pieces of one range takes another merge of all data. |
| Only an erasure cuts its file so | The same, from the second purge on | The first purge takes several times as long, and copies every vector. |
| Records in files of their own, as vectors are | About half | A new segment format, and the postings are still rewritten. |
| Overwriting in place | Nearly all | Files are named by their hashes, copied and scrubbed by them, and read without locks. A posting's block can grow when it loses a document. |
| Letting purges gather | Nothing for one | Purges end later. Those that come during a pass already share the next. |

What was built is a variant of the second. A purge that must rewrite two files of the largest size writes them as their lower and their upper half, in the order of `cluster_by`.
There are as many files as before and no more is written, so searches without a scope and loads pay nothing. It is one step of a merge sort, taken only where purges go.

With eight files and 500 interleaved matters, successive purges wrote 101, 51, 51, 25, 25, 25 and 26% of the shard, and each of the next 17 wrote 12 or 13%.

That counts bytes. Each half reads the postings of both files, so such a purge takes more CPU than before. [One purge of 264,000](review-beside-the-last-release.md) took half as long again.

- **The first purge is no smaller,** and a shard with one large file gains nothing. `the_purge_of_a_small_matter_leaves_most_of_the_shard_as_it_is` has one file, and still fails.
- A file is left out if the purge would pass most of its vectors on uncopied, since regrouping would copy them all. So is a pair for which there is no room.
- Files of patches are in the order of ids, and are rewritten as before.

### A second design: ranges from the start

Only files that are apart already can make the first purge smaller. So the first option was built too: a merge writes files of up to 256 MB, each with a range of the matters, and those are not merged again.
It is `8d4d7038`, and `6badaafc` takes it out. Each design loaded a million documents of real text in 851 interleaved matters once, on a busy Zen 5.

| | whole files | ranges |
|---|---|---|
| Large files | 1 | 10 |
| The first purge of 20 documents: MB written | 1,499 of 1,502 | 496 of 1,556 |
| Its CPU, s | 6.6 | 2.6 |
| Loading, CPU s | 111 | 113 |
| Memory, MiB | 230 | 269 |
| Three words in all matters, top 10, CPU ms | 0.43 | 0.58 |
| A prefix in all matters, counted | 1.0 | 1.9 |
| Facets in all matters | 4.3 | 10.1 |
| A review page in one matter | 1.9 | 3.2 |

Every search would pay a third or more, so that a rare purge saves four seconds. The ranges lost.

**What stands in the way** is that one inverted index mixes all its documents, and a file is never changed in place. The purge of the whole file spends 45% in the kernel, here on a disk in memory, 32% on postings and 7% on hashes.
So records in files of their own could save no more than about half.

A collection for each matter has none of this, and is dropped at once.
