# Wide slices

On a crowded node with large shards, one sweep takes four stored blocks, so a search pays for a quarter as many slices. That saves 6 to 9% of a full node's CPU,
and trimming the work around the dense products makes a sweep another 12% cheaper with VNNI and 5% with AVX2. What is left of the sweep is mostly those products, which run near the processor's limit.

The commits are "scan: sweep four blocks at a time on a crowded node" (`a11b0d59`) and "kernels: leave less around the dense products, and plan once under a cutoff" (`04a14929`).

## Method

The machine was a busy Intel Xeon (Emerald Rapids, 2.7 GHz), and the same program took 1.46 to 2.45 ms from one run to the next. So variants took turns.

- **The node** is `one_of_many` with four cores, five million documents, 6,000 MiB and 512 searches in flight. It checks every answer. Two such processes shared the cores, each stopped
  for 0.25 s in turn. They were built without link-time optimisation. The cutoff `4` comes with the request, at four times k.
- **A sweep** is 65,536 rows of the shape `embedding`, for searches of the mix's depths under that cutoff. Old and new code took turns in one process, and a figure is the median of 60 or more ratios.

## The problem

A sweep empties the core's cache. So each search paid a few microseconds for each of its 300 slices: to be found waiting, to get its cutoff, to be planned, and to deliver a list that is nearly always empty.
That was about 300 µs of the mix's 2,900.

## Wide blocks

| CPU of the mix, wide over narrow | cutoff with the request | streamed | only a quota |
|---|---|---|---|
| VNNI, each round | 0.92, 0.90, 0.91 | 0.93, 0.92, 0.93, 0.91 | 0.95, 0.94, 0.94, 0.93 |

As many scans needed a repair as before. Four blocks adjoin in the planes, and a row's number just fits 16 bits, so no format changed.

| question | what we chose | what else there was |
|---|---|---|
| The blocks' other parts | They are copied when the codes are read, and count as the segment's memory. That is a bit for a document, two bytes more with duplicates, two with missing vectors, and the outliers. A segment that would need over 1/32 of its pinned planes stays narrow. | Pointing at four pieces needs no memory, but a second path in every look-up, and the queries would be loaded for the outliers four times. Not built. |
| Missing vectors | The padding after each stored block stays in the middle of the wide one, and nobody wants it. | The first trial left such segments narrow. |
| Passages | The blocks of documents and those of entries each have a width. | The same. |
| Which block a sweep takes | The narrowest that holds all its slices. So a matter pays for no wide bits, and narrow and wide slices may meet. | A mark on each slice |
| Long lists | A search that lists more than a narrow slice could hold reserves 1.3 MB. | |
| AMX | A kernel is told its packs, since any of them may now be short. | The first trial had it multiply the wrong queries. |

**Wide slices can cost.** We first gave them to every shard of 262,144 rows. But each thread begins its first slice with a poor cutoff, unless one came with the request. This is `scan_cost` with 96 searches in flight and no advice, in medians of five rounds that spread by a tenth or more:

| wide over narrow | the mix | top 10 | top 100 | top 1,000 | top 10,000 |
|---|---|---|---|---|---|
| 300,000 rows, four threads | 1.12 | 1.12 | 1.08 | 1.25 | 1.13 |
| 1.25 million, four threads | 1.05 | 1.03 | 1.12 | 1.01 | 1.05 |
| 320,000, one thread | 0.99 | 0.98 | | 1.03 | |
| The same, with a tenth of the vectors missing | 0.89 | 0.90 | | | |
| 80,000 documents of four passages, one thread | 1.02 | 1.04 | | 0.96 | |

So a search's shards must have eight wide slices for each thread. The node must also have had four searches for each thread at once within the last second, since a lone search needs many slices to end evenly on all cores.
Segments with passages or missing vectors were not timed at a size that meets this rule.

The price: searches on the two sides of either limit share almost no sweeps, and a turn for 128 searches takes up to 10 ms with AVX2. A query that streams planes from the disk keeps narrow slices. If planes are dropped during a wide scan, it may read four blocks' worth at once.

## Around the dense products

| change | a sweep, as a share of the time before |
|---|---|
| Rows are transposed a cut at a time, into the order that packing the sums undoes. Measures are widened once for all packs. A pack's words lie side by side. | For 80 searches 0.91 with VNNI, and 0.96 with AVX2 |
| VNNI multiplies six queries together, in place of four. | 0.98 |
| A pack ends where the depth changes, once it has three searches. | 0.97 with VNNI and 0.99 with AVX2. For 20 searches **1.04** and 0.97. |
| Rows are fetched from four pages of each plane at once. | For 1, 4, 16 and 96 searches 0.87, 0.92, 0.95 and 1.00 |
| AMX fetches all its lines ahead. It had fetched half. | 0.88 to 0.97, beside the row above |
| Planes that only a matter needs are fetched only there. | 0.98 to 1.00 |
| One plan under a high cutoff | 0.97 for 80 searches of which one is new, and 0.98 for 20 |
| All of them | **0.88 with VNNI and 0.95 with AVX2** for 80 searches. Alone 0.89 and 0.88; for 16, 0.97 and 0.99. With AMX 0.86 to 1.01. |

The node's figures for both commits together are beside narrow slices and the old kernel. The newer program also had a few other changes of that hour, such as sums that don't scout under a cutoff.

| CPU of the mix, each round | |
|---|---|
| VNNI, beside wide slices and the old kernel | 0.95, 0.90, 0.92 with a cutoff, and 0.93, 0.91, 0.94, 0.97 with only a quota |
| AVX2 | 0.90, 0.94, 0.91 with a cutoff, and 0.94, 0.99, 0.97, 0.94 streamed |
| AMX, with a cutoff | 0.86, 0.87, 0.86 |
| VNNI, one search at a time, with only a quota | 0.99, 0.96, 0.97, 0.96 |

**One plan.** A new search made the whole sweep plan five times, since its threshold might rise. But only survivors raise it. So a plan now lasts until a young search expects one, whatever its cutoff came from.
A forecast can be wrong, so a plan is given up when four times the pairs have passed, and as many more as a plan costs.

A search that wants under half of the planned rows shares a pack only with those that want the same. That was in both sides of the first table, and was not timed by itself.

## What gained nothing

| trial | a sweep |
|---|---|
| Fetching to the second-level cache, one to four groups ahead | 1.01 to 1.10 |
| Fetching two groups ahead; a share of the fetches while transposing; a plane after another | 0.99 to 1.03; 0.99 to 1.05; up to 1.07 |
| Windows of 2, 4 or 16 groups | 0.99 to 1.03 |
| Pricing a cut at 1.5 times | 1.00 to 1.03 |
| Letting a matter's search go deeper than the others | 0.99 to 1.03 |

The first two rows are in the commit "benchmarks: keep the trials of other ways to fetch a group's rows", and the one after it removes them. The others were switches in a scratch copy.

We had also meant to skip a slice's bookkeeping if nothing survives. With wide slices, beginning and delivering all of them is about 1% of the node's CPU, and each must still be counted and reported. So that was not built.

## What stands in the way

| ns a pair, 80 searches | dimensions | the dense kernel | its bare products at the core's peak | transposing | pairs and the rest |
|---|---|---|---|---|---|
| VNNI | 103 | 0.335 | 0.30 | 0.044 | 0.10 |
| AVX2 | 97 | 0.96 | 0.75, by arithmetic | 0.07 | 0.15 |

The test and the weights add 7% and 13% of instructions to those products. The dense kernel is 30% of the node's CPU with VNNI. Below about 30 searches, a sweep waits for memory, which gives a core 13 GB a second.

So only fewer dimensions would help much, and each cut lets about 27 times fewer rows through. These are estimates, and none was built:

- Going on with a stripe's rough sums, in place of starting a pair, would save about half a cut. That is 12% of a sweep with VNNI and 7% with AVX2, if a stripe cost 5 to 9 ns.
- Tests between the cuts, or rows sorted by their tails, would save a tenth of a cut each.
- Strassen's identity, or leaving out a query's smallest dimensions, widens the bound by as much as it saves.

## Do the tests notice?

Wide blocks are checked against the scores with outliers, duplicates, missing vectors, empty blocks and passages, on AMX, VNNI, AVX2, the portable kernel, and NEON under QEMU. NEON's speed is unknown.

We planted 22 bugs, one at a time. Six were in the order of rows or the test of VNNI, AVX2 and NEON, and two in their frame. Three were in the portable kernel and AMX, among them that of the first trial. Three were in the scan,
and eight in the numbering of wide blocks. One passed, which dropped a wide block's last row. The test now wants every row at the ends of blocks, and catches it.
