# The journal

Each entry is about one decision: the problem, what was tried, the numbers, and what went wrong. An entry tells
how things stood when it was written; [ARCHITECTURE.md](../ARCHITECTURE.md) and `docs/` tell how they stand now.
Commits are named so that what lost can still be read. "The design" is the plan that came before the code. It and
its throwaway experiments are not in this repository, so their figures can't be reproduced from here.

## Searching across shards

- [What others do about thresholds](threshold-propagation.md): reading notes, and five things taken from them.
- [The search protocol](search-protocol.md): floors, probes, and a wrong answer that needed two faults.
- [Predicted cutoffs](predicted-cutoffs.md): six policies were built; a quota and the k-th best stayed.
- [What quotas and cutoffs save](cutoff-measurements.md): hits, bytes and CPU, with the cutoff on time, late and lost.
- [Sorts, samples and facets](sorts-and-facets.md): a sort spelled as rank keys, and a proof for the top of a facet.
- [`related`](related.md): families across shards, a set that the proof binds, and a hash table that lost.
- [The fixed cost of a search](fixed-cost.md): one scan for each node, and fewer changes of thread.
- [Many shards on one node](many-shards.md): views without futures, endings in batches, and cache misses that remain.
- [The CPU of the default mix](cpu-of-the-default-mix.md): a profile, too many threads, the price of HTTP/2, and why the benchmark did not rise.

## Scanning one shard

- [Scanning a shard](scanning-a-shard.md): the one place that withholds, and the first, plain scan.
- [Sharing the sweep](sharing-the-sweep.md): many searches on one pass over the codes, and vectors read late.
- [Deep vector searches](deep-searches.md): one pass that checks and scores a row, a guessed cutoff, and the ceiling.
- [Filling the sweeps](filling-the-sweeps.md): searches wait for company only while cores are short; the default mix.
- [The vector code and its bound](vector-code-and-bound.md): eight bits and an axis, and the codes that lost.
- [A faster sweep](a-faster-sweep.md): four streams, packs of queries, 16-bit sums on AVX2, and trials of four bits.
- [Principal prefixes](principal-prefixes.md): rotated codes that a sweep reads only in part, the basis, and where it gains nothing.
- [Twice the rate on a full shard](full-shard.md): long scans starved at their last turn, a faster AVX2 kernel, and the targets that are still missed.
- [Skipping text](block-max-skipping.md): block-max MaxScore in integers, measured against tantivy.
- [Keyword speed](keyword-speed.md): through the real engine, ties and ids cost more than scoring.
- [Boolean search](boolean-search.md): positions as bitsets, confirmed only for contenders, in steps that can pause.
- [What a hit costs](cost-of-a-hit.md): inline ids, a radix sort, and many small passes that added up.
- [Tokens that never move](analyzer.md): pinned Unicode, the rule for CJK, and `match` expressions.

## Storage

- [How a shard is laid out](segment-layout.md): segments that hold only changes, and where the bytes go.
- [Exact statistics at every snapshot](history-and-statistics.md): a log of removals, and three ways to count.
- [Lists, dates and texts](attribute-types.md): where a string gets its type, and adding attributes without telling the replicas.
- [Checksums](checksums.md): why a flipped bit can't change an answer, even under a memory map.
- [Loading, and what a document takes](loading-and-size.md): memory, the rate of a load, and searches beside it.

## Writes and the cluster

- [The write path](write-path.md): indexing before the commit, and one log of parts for each node.
- [Group commit](group-commit.md): small writes share their calls, and replicas index them only when they are read.
- [Parts that never get a commit](abandoned-parts.md): expiring them through the log, and purges that expire nothing.
- [Running out of things](exhaustion.md): one account of memory, reservations of disk, small files without maps, and catching up in pieces.
- [The ledger](ledger.md): state in place of events, and commands that may arrive twice.
- [The log's store](log-store.md): torn or damaged, and disks that fail or are slow.
- [Voter recovery](voter-recovery.md): Raft with voters that forget, and the tree of followers.
- [Rejoining](rejoin.md): a replica proves itself against the log, not against its peers; and keeping the link busy in a copy.
- [The transport](transport.md): two verbs that promise almost nothing, over tonic and mutual TLS.
- [Formats that can change](formats.md): tags by name, frozen types for old data, and a version for the cluster.
- [The first rolling upgrade](rolling-upgrades.md): more replicas as the new feature, and two real programs in one cluster.
- [Relays](relays.md): a grid of links that searches share, and a budget of packets.
- [Relays without timers](relays-without-timers.md): pacing, hubs and direct links against the grid, on one machine and on forty.
- [Waiting for the slowest node](the-slowest-node.md): reads of the log without pauses, backup requests, and why priorities and direct links lost.
- [Links](links.md): writes join the grid, cold links are acquitted of the stalls, voters idle more cheaply, and queues share a bound.
- [A thousand nodes](a-thousand-nodes.md): a load that was lowered and is back, and a curve that nobody chose.
- [Load](load.md): replicas by price, hedging, and three attempts at refusing early.
- [Overload](overload.md): coordinators that pool their counts, six controllers in a model, and a budget for hedges.
- [Separate machines](separate-machines.md): why they served a third of what one machine did, by phase and by thread.
- [One scheduler](one-scheduler.md): fair shares of CPU time, admission by one measured wait, and what they replaced.
- [Admission with two states](admission.md): when a queue counts as an overload, and which rules of version 0.1 came back.
- [The slow searches set the limit](slow-searches-set-the-limit.md): why answers were late just past the highest rate, and where an overload's failovers come from.
- [Beside a greedy user](greedy-user.md): what made the others slow, and how small writes are charged.
- [The door](the-door.md): why an overload made every search late, and the line that replaced guessing.
- [HTTP/2 on the public port](http2.md): one connection for all requests, and what it took to bound its streams.
- [Late leaders](late-leaders.md): an election in place of leaderless reads, fewer calls, and links that stay broken.
- [A capacity model](capacity.md): costs from the user's own machines, fifteen predictions, and why most missed.
- [Sixty million documents on 400 nodes](the-large-run.md): the rehearsals, the prediction, the two runs and the check of their answers.
- [Losing a machine](losing-a-machine.md): five causes of a slow tail under faults, chains of relief, rehearsals, shares for a starved node, and cures that lost.
- [400 machines](many-machines.md): the log, threads and packets, two large runs, what went wrong in them, and seven predictions.
- [Results on 400 machines](results-on-400-machines.md) and [on small clusters](results-on-small-clusters.md): the figures of earlier versions.

## Custody and access

- [Receipts](receipts.md): who signs, what is signed, and what it costs.
- [Receipts of a key with a filter](receipts-behind-a-filter.md): which statistics it may be told, so that they survive a purge.
- [Patches](patches.md): tags as changes of their own, columns folded in memory, and salted digests.
- [Purges](purges.md): erasing a document while hash chains and reruns still hold.
- [Archives](archives.md): backups of writes, restored under their old numbers.
- [Keys, walls and the audit log](access.md): revoking at once, filters on writes, and what leaks.

## What users touch

- [The HTTP API](http-api.md): strict reading, and a bound on memory that at first was none.
- [Import and export](import-and-export.md): imports that resume, and exports that are never short.
- [Load files and mail](load-files-and-mail.md): ids for messages, a proposed schema, and what is never guessed.
- [Search by meaning](search-by-meaning.md): a model in another program, and receipts that hold the vector.
- [File formats](file-formats.md): Parquet without Arrow, .npy, and CSV that is safe to open.
- [The console](console.md): an offline review screen that shows hostile text.
- [Productions](productions.md): withholding privileged relatives, and keeping tags out of an export.
- [First use](first-use.md): where we stumbled as newcomers, and a search term that silently found less.
- [The syntax of `match`](match-syntax.md): refusing what could be misread, and keeping what old receipts meant.
- [Scopes](scopes.md): a matter's own statistics, at the price of its filter.
- [The term report and `explain`](term-report.md): families across shards, in one round.
- [Local clusters](local-clusters.md): choosing ports, and a pause that is not immediate.
- [Walking the runbook](runbook.md): what happened when each procedure was tried.

## Finding bugs

- [Bugs found](bugs-found.md): every one, and what found it.
- [Simulating the cluster](simulation.md): real nodes on one thread, replayed from a seed.
- [Fault runs](fault-runs.md): real processes and machines, failing under load.
- [Planted pruning bugs](planted-pruning-bugs.md): other engines' bugs, put into ours to try the tests.
- [Mutation testing](mutation-testing.md): over a thousand small breakages, a majority that was only ever of three, a flood that was none, and constructors that the tool skipped.
- [Fuzzing](fuzzing.md): forged segments, hostile peers and nested `W/n`.
- [Reading the whole tree](reading-the-tree.md): small requests that took a whole node, and what to redesign.
- [Two programs, and a test of the structure](structure.md): the lab leaves the server, and import cycles stay out.
- [Old and new names](names.md): the words that we coined, and those that replaced them.

## Measuring

- [The baseline](baseline.md): the first whole version, timed beside the latest.
- [The first release against its targets](figures-of-the-first-release.md): every row of version 0.1 beside FAISS and tantivy, with the misses.
- [A benchmark that can't flatter](bench.md): open loop, and answers checked beside writes.
- [Synthetic corpora](corpus.md): what they imitate, and what they don't.
