# Predicted cutoffs

Each node sends only its likely share of the top k, called a quota, and the coordinator asks again in the rare case that
this was too little. We also built cutoffs that are predicted from the start of a scan, and removed them, because they
failed too often on real orders of documents. For the top 10,000 from 400 shards, quotas cut the hits that are sent from
59,000 to under 20,000. Predictions came back later, with the right variance: see [Early cutoffs](early-cutoffs.md).

The first protocol streamed the k-th best so far. For the top 10,000 from 400 shards that brought 59,000
hits in against a target of 20,000, and 4 million if the cutoff came late. The design's model said that
predicting the cutoff from the part of the scan that is done would be best, and best of all if shared.
We built all of it (`98cec71`), measured it on real nodes (`0413a15`; tables in
[What quotas and cutoffs save](cutoff-measurements.md)), and removed most of it again (`12884f2`).

## Two kinds of sample

A prediction says "this part of the corpus holds at most so many of the winners". There are two kinds of part.

- **Some of the shards.** The hash makes that a random sample, whatever the documents are. The prediction
  is a quota, and its chance of failing is known.
- **The start of a scan.** Slices are visited in a spread order, but each is thousands of neighbours,
  sorted by matter. If the winners lie together, a node's first slices hold none or most of them.

The model had treated both as binomial. The first is: 2 repairs in 300 searches, against 0.56% in theory.
The second is not. Predicting alone was repaired in 85 to 100% of deep vector searches on both lopsided
corpora, and in 13 to 33% of deep keyword searches on a plain corpus of 400,000 documents a node.
Sharing pools many nodes' samples and does better, but 5 to 15% of searches for the top 10,000 were
still repaired. Its failures are dear too: fewer than k hits are then at hand, so the repair has no
cutoff and every shard sends its best k.

Nor was there much left to win. The model counts documents that pass the cutoff, but a vector scan costs
what its codes cost, and exact vectors are now read late, best first. Given the *final* cutoff with the
request, a vector search took from 12% less to 11% more CPU than with its quota alone, which is about the noise.

## The quota

One constant sets it: the chance for each node, 15 in a million. A chance for each search would have
given the same at 400 nodes. But with three nodes a smaller one costs next to nothing, and repairs then
almost never happen. It is summed from the likeliest count outwards, with no factorials or library.

## Where the streamed cutoff stays

On top of quotas it cut hits at k = 10 by half on 16 nodes and to a fourteenth on 400, with no change
in CPU that we could measure. At k = 10,000 it saved no hit, since the k-th best of half the corpus ranks
near 2k and the quotas are tighter than that. And it made keyword searches 40 to 60% dearer, probably for
keeping the leaders. So a node reports only if its quota is over twice its expected share. The limit of
262,144 rows is reasoned, not tuned: on shards of 10,000 documents the frames cost keyword searches about
10% more CPU.

Reports now hold scores and no ids. They are never part of the proof, and a repeated one counts once.
A million tied documents get past a cutoff without an id, but not past the quota.

Since scans [go by prefixes](principal-prefixes.md), the same cutoff [saves a quarter of the CPU](cutoff-measurements.md#what-it-saves-in-cpu) of a long top-10 vector
search. The protocol did not change for that. Deep searches still send none. By arithmetic on the planes, the k-th best so far would save a shard among 400 about 5% at k = 10,000,
before the cost of reading vectors early; we did not try it.

## A first cutoff for keywords

From the statistics alone one can guess a bound: if 4k documents hold a term, k of them probably score
what one occurrence scores in a text of twice the average length. That costs no message (`039a30f`).
On 8 nodes and a million documents, 200 searches each in two passes on a busy machine, it saved 5 to 7% of CPU at
k = 10 and 1 to 2% deeper, with no repair. Even the final cutoff, handed over for nothing, saved only 13 to 21% at
k = 10. It would fail wherever rare terms occur mostly in enormous documents, and it is no use under a
filter, so it was removed.

## What the tests showed

Hits used to travel early, in many frames. Without that, the tampering tests had almost no pages to hold back
or lose, so small settings now use pages of four hits. With pages of 64, a test had already failed for a real
reason: a repair's pages were as late as the first attempt's. A repair is now one frame.

When reports became conditional, the model check silently stopped seeing any honest cutoff, and its states
fell from 157,000 to 15,000. It has a third shard now, in a case that asserts that a cutoff is sent. Other new
cases scan both shards on one node, with and without statistics, and a new fault cuts a quota to one hit.
All three pass with any two faults as well (75 million states, 58 CPU minutes).
