# What others do about thresholds

A threshold that is shared between shards is only advice, and each shard's answer is checked at the end. We took that
from engines that guess a threshold and run again if it was too high, and took quotas from engines that ask each shard
for less than k. This entry is the reading behind those choices.

The question: can 400 shards stop working on documents that will never be served, without the answer
depending on when a message arrives? This is a digest of reading notes on source code, issue threads
and abstracts. The papers were not read in full, and none of these systems was run for it.

**Inside one process it is routine.** Lucene's search threads share one number that packs a score with
a document id, and take the maximum. The id matters: without it, a thread can't tell whether a
document that ties with the threshold is in or out. Lance shares a floor between partitions and reports
about nine tenths fewer comparisons. Both have had bugs of the kind that we fear most: a threshold that
could go down (LUCENE-10208), and a floor that compared scores made from different statistics (Lance
#7467). Lucene took a shared queue out of its graph search again because results depended on timing.

**Between machines it is rare.** Elasticsearch hands the bottom value of finished shards to shards that
haven't started, for field sorts only. Proposals to share a floor across shards for Lucene's graph search
accept a change in recall. We found no released engine that sends a score threshold to a scan that is
already running on another machine.

**What engines do instead is ask each shard for less than k.** Vespa asks for k/n plus a margin, and is
right with a probability that the user sets. Qdrant does the like for large limits and doesn't ask
again. That is the right amount of traffic and the wrong guarantee for us.

**The classic algorithms solve another problem.** Fagin's threshold algorithm and TPUT add up one
object's score from many nodes. Our documents live on one shard each. What carries over is the rule for
stopping: k things in hand beat the best that anything unseen could be.

**Guess, check, redo.** Petri, Moffat and others start a query from a predicted threshold and run it
again if the guess was too high; PISA has that check. This is the most useful idea of the lot, because
it takes the threshold out of the argument for correctness.

## What we took from it

1. A threshold is a (score, id) key in the one rank order. A million tied copies of an email then cost
   no more than k.
2. A shard's own k-th best is nearly worthless. With 400 shards and k = 10,000 it lies near global rank
   4 million. Only the coordinator can know better, so candidates must flow up while the scan runs.
3. The threshold is advice. Each shard says where its withholding began, and the coordinator checks
   that at the end ([search-protocol.md](search-protocol.md)). Forged and stale thresholds are then the
   same case as a bad prediction, and quotas like Vespa's become exact by adding a retry.
4. A threshold means something only under one set of statistics, so the check covers those too.
5. The k-th best so far is worth little once a round trip is as long as the scan, which for keyword
   searches it often is. Predicting the threshold from the binomial spread of winners over shards needs
   no round trip. It needs no change to the proof, and became the [quota](predicted-cutoffs.md).
