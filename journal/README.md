# The journal

Each entry is about one decision: the problem, what was tried, the numbers, and what went wrong. An entry tells
how things stood when it was written; [ARCHITECTURE.md](../ARCHITECTURE.md) and `docs/` tell how they stand now.
Commits are named so that what lost can still be read. "The design" is the plan that came before the code. It and
its throwaway experiments are not in this repository, so their figures can't be reproduced from here.

This page lists the design decisions. Bugs have [an index of their own](bugs/README.md), which begins with a page for each family.

## Searching across shards

- [What others do about thresholds](threshold-propagation.md): reading notes, and five things taken from them.
- [The search protocol](search-protocol.md): floors, probes, and a wrong answer that needed two faults.
- [Predicted cutoffs](predicted-cutoffs.md): six policies were built; a quota and the k-th best stayed.
- [What quotas and cutoffs save](cutoff-measurements.md): hits, bytes and CPU, with the cutoff on time, late and lost.
- [Sorts, samples and facets](sorts-and-facets.md): a sort spelled as rank keys, and a proof for the top of a facet.
- [`related`](related.md): families across shards, a set that the proof binds, and a hash table that lost.
- [The fixed cost of a search](fixed-cost.md): one scan for each node, and fewer changes of thread.
- [Many shards on one node](many-shards.md): views without futures, endings in batches, and cache misses that remain.
- [One search of many matters](searching-many-matters.md): shards asked in groups, and a target for its cost that was missed.
- [Many matters, a stage at a time](many-matters-by-stages.md): the profile, tallies in runs, a sieve, and the figures of closing and a second site.
- [The CPU of the default mix](cpu-of-the-default-mix.md): a profile, too many threads, the price of HTTP/2, and why the benchmark did not rise.
- [Early cutoffs](early-cutoffs.md): what the nodes have scanned predicts a cutoff for any k, and vectors are read last.
- [Pilots](pilots.md): a few nodes scan first, one guess for all, and why the second wait keeps them off.
- [Speed beside 0.9.0](speed-beside-0-9.md): copies, bursts and the mix on a quiet machine, and the targets that were missed.
- [A keyword search in one round](one-round.md): guessed statistics, their bound, and why beginning early gains little under writes.
- [Hubs and epochs](hubs-and-epochs.md): half the packets saved only a fifth of the CPU.
- [Nodes that lag](nodes-that-lag.md): why a sudden fall made searches late, hedges in an overload, and two cures that lost.
- [Serving on 200 machines](serving-on-200-machines.md): what a coordinator costs, when more are added, and a sudden fall that is not solved.
- [The rota](rota.md): shards dealt by measured speed, a hedge for a node that has just slowed down, and late searches that make way.
- [Ticks](ticks.md): a few coordinators that send in shared packets, in place of hubs.
- [Zones on the grid](zones-on-the-grid.md): columns within a zone, so that losing one cuts no other route.
- [Large fetches](large-fetches.md): they leave the async threads.
- [Collapse and batches](collapse.md): groups from pages of the ordinary ranking, with no new proof.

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
- [Planar codes](planar-codes.md): a step for each dimension, planned depths, and the kernels' roofline.
- [Fuller passes](fuller-passes.md): a busy node spends a quarter of the latency goal on gathering searches.
- [Deep searches score together](scoring-together.md): shared reads of f32 rows, beside FAISS.
- [A full shard, measured again](full-shard-measured-again.md): the new codes and format beside 0.6.0, and the targets that they miss.
- [Scouting](scouting.md): a cutoff before the first sweep, and the profile of a full shard.
- [The seeded cutoff](seeded-cutoff.md): cells, and why their seeds did not pay.
- [Weighted cuts](weighted-cuts.md): finer integers for AVX2, a basis for small shards, and reading fewer passages.
- [Flat deep searches](flat-deep-searches.md): sweeps in parts, the flat part, and the first run with AMX.
- [Deep searches in convoy](deep-searches-in-convoy.md): what counters showed that profiles had not, and a full shard beside 0.8.0.
- [Bursts of deep searches](bursts-of-deep-searches.md): thin passes on shared cores, credit that lost, and AMX for whole rows.
- [Wide slices](wide-slices.md): four blocks in one sweep, when that costs, and how near the dense kernels are to their limits.
- [Columns by ordinal](columns-by-ordinal.md): a matter pays only for its own values and purges.
- [Patterns in a matter](patterns-in-a-matter.md): zones, signatures and literals for patterns without a prefix.
- [Remembered matches](remembered-matches.md): a page evaluates its filter once, later pages name their families, and shards cut the excerpts.
- [Dealing out families](dealing-out-families.md): each shard gets only the values of `related` that it may hold, and what is left of a page.
- [Review beside the last release](review-beside-the-last-release.md): each target and cost on a quiet machine, and a mean that only seemed twice the median.
- [Excerpts of term lists](excerpts-of-term-lists.md): filing phrases by their last word, and finding the passage of a proximity.
- [Searches that had become dearer](none-dearer.md): huge pages for small planes, sparse filters, and each kind of search beside 0.6.0.
- [One core and 1.25 million documents](a-quarter-node.md): the limits of that case, larger files, planes that follow the scans, and what stands in the way.
- [What a full shard has left](what-a-full-shard-has-left.md): its last measurement, the profiles of the missed targets, and trials that gained nothing.
- [What a node pays once for each search](what-a-search-pays-once.md): fewer best texts under a cutoff, why shards share no basis, and a write's reads of the log.
- [Weighted sums](weighted-sums.md): the best texts first, and why a sum still costs more than 1.3 vector searches.
- [Keywords a term at a time](term-at-a-time.md): block bounds, required terms and plain phrases, beside tantivy.
- [What a segment costs a word](what-a-segment-costs-a-word.md): term counts from the scan, linear sums for long queries, and a fair comparison with tantivy.
- [Sets of copies](sets-of-copies.md): one score for exact copies, a second code for near ones, and a gain that was partly a compiler's.
- [Passages](passages.md): hidden inside the block of codes, so that no floor can count them.
- [The filters `similar` and `_written`](similar.md): proven bounds in the index, and a vector search as the short cut.

## Storage

- [How a shard is laid out](segment-layout.md): segments that hold only changes, and where the bytes go.
- [Exact statistics at every snapshot](history-and-statistics.md): a log of removals, and three ways to count.
- [Lists, dates and texts](attribute-types.md): where a string gets its type, and adding attributes without telling the replicas.
- [Checksums](checksums.md): why a flipped bit can't change an answer, even under a memory map.
- [Loading, and what a document takes](loading-and-size.md): memory, the rate of a load, and searches beside it.
- [Segment format 2](segment-format-2.md): named sections with checked pages halve the heap, and old versions take none.
- [Vector files](vector-files.md): merges adopt files of f32 vectors, and what else loading costs.
- [Reads off the scan threads](reads-off-the-scan-threads.md): parking, handing a core over, and reading vectors past the cache.
- [Work in bounded pieces](work-in-bounded-pieces.md): parts, history and erasures in pieces, and pools of memory.
- [Quick starts](quick-starts.md): a replica serves after reading what it pins, and hashes the rest before it reports.

## Writes and the cluster

- [The write path](write-path.md): indexing before the commit, and one log of parts for each node.
- [Group commit](group-commit.md): small writes share their calls, and replicas index them only when they are read.
- [Parts that never get a commit](abandoned-parts.md): expiring them through the log, and purges that expire nothing.
- [Running out of things](exhaustion.md): one account of memory, reservations of disk, small files without maps, and catching up in pieces.
- [The ledger](ledger.md): state in place of events, and commands that may arrive twice.
- [The log's store](log-store.md): torn or damaged, and disks that fail or are slow.
- [Voter recovery](voter-recovery.md): Raft with voters that forget, and the tree of followers.
- [Rejoining](rejoin.md): a replica proves itself against the log, not against its peers; and keeping the link busy in a copy.
- [A load at the pace of its slowest replica](a-load-at-the-pace-of-its-slowest-replica.md): who waits for a laggard, and when it is given up.
- [A replica that is behind](a-replica-that-is-behind.md): four ways in which it indexed or fetched a part twice.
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
- [Cheap searches](cheap-searches.md): refusing until the async threads have caught up, and where the fixed cost of a search goes.
- [Small collections beside the last release](small-collections.md): the huge pages that the allocator had turned off, and what small writes now cost.
- [Around the scan](around-the-scan.md): recycled blocks, merges that searches pay for, phrases by the batch, and a weak basis that lost.
- [Profile-guided builds](profile-guided-builds.md): what they gain, their recipe and their price.
- [Reads without heartbeats](reads-without-heartbeats.md): one round trip in place of two, and why it was taken out.
- [Long queries](long-queries.md): a closer bound for the keyword scorer, and a seeded threshold that gained too little.
- [A whole request](a-whole-request.md): where its time goes on three nodes, scans that stay on one node, huge pages, and a profile-guided build.
- [Admission at the coordinator](admission-at-the-coordinator.md): a few nodes that see many searches, in place of many that see few.
- [Late answers in a slight overload](slight-overloads.md): why shedding swung, and four rules that refuse too much.
- [One user's flood](floods.md): a limit of its own, and one bound for all batches.
- [A reserve for small writes](reserve-for-small-writes.md): an eighth of the turns, whatever their user's share.
- [Refusals on idle cores](refusals-on-idle-cores.md): a wait that no limit shortens, and why only the wait for turns counts as one.
- [The door](the-door.md): why an overload made every search late, and the line that replaced guessing.
- [HTTP/2 on the public port](http2.md): one connection for all requests, and what it took to bound its streams.
- [Why hyper's limits don't replace the listener's](the-listeners-limits.md): ours bound all connections together.
- [Late leaders](late-leaders.md): an election in place of leaderless reads, fewer calls, and links that stay broken.
- [A capacity model](capacity.md): costs from the user's own machines, fifteen predictions, and why most missed.
- [Sixty million documents on 400 nodes](the-large-run.md): the rehearsals, the prediction, the two runs and the check of their answers.
- [A quarter of a billion documents](a-quarter-billion.md): a capacity model from measured parts, and what separate machines made of it.
- [A million documents a core](a-million-documents-a-core.md): the target's density on separate machines, and the rate of 99 larger ones.
- [Where the time goes](where-the-time-goes.md): a load and its searches on 99 machines, beside the hardware's limits.
- [Where a full node's time goes](where-a-full-nodes-time-goes.md): four cores and 5 million documents, by cause and beside the limit.
- [Pilots on 48 machines](pilots-on-48-machines.md): the new program and 0.9.0 in turn on the same files, and machines that fail.
- [Limits on 33 machines](limits-on-33-machines.md): a split, a load, a dead node, floods and faults at 70% of the highest rate, on files beyond memory.
- [A day of review on thirty machines](a-day-on-thirty-machines.md): one collection, and one for each matter.
- [Losing a machine](losing-a-machine.md): five causes of a slow tail under faults, chains of relief, rehearsals, shares for a starved node, and cures that lost.
- [400 machines](many-machines.md): the log, threads and packets, two large runs, what went wrong in them, and seven predictions.
- [Results on 400 machines](results-on-400-machines.md) and [on small clusters](results-on-small-clusters.md): the figures of earlier versions.
- [Cluster version 5](cluster-version-5.md): the facts that the log now records, and the rules for all of them.
- [Cluster version 7](cluster-version-7.md): one version for the log, segments, archives and receipts of 0.9.0.
- [Cluster version 8](cluster-version-8.md): the same for 0.10.0.
- [Late requests](late-requests.md): a request is dated or it isn't, and what counts as a protection.
- [A number names its history](a-number-names-its-history.md): a client as the witness of a rollback, skips without a clock, and old seals.
- [Explicit founding](explicit-founding.md): why no file lets a seed found a cluster, and why one node stays one. It replaces setup ids.
- [A command that is too large for a link](a-command-too-large-for-a-link.md): a follower falls back on the state in pieces.
- [A load's first answer](a-loads-first-answer.md): the voters keep it with the idempotency key.
- [Records that name no scope](records-without-a-scope.md): they change no document that has one.
- [Founding with an id](founding-with-an-id.md): a random id in the first log entries, and no more comparing of logs.
- [Setup ids](setup-ids.md): a random text beside the configuration lets a node refuse both folders of another cluster.
- [Unproven marks](unproven-marks.md): a lone voter waits unless its configuration, another node or an operator vouches for its folders.
- [A lone voter and a foreign seed](lone-voter-and-a-foreign-seed.md): the only voter doesn't count its own answer against a seed that contradicts it.
- [Changes of voters that a force has undone](lost-changes-of-voters.md): Raft takes past sets of members for committed, so such a log is set aside.
- [A commit that no log holds](commit-that-no-log-holds.md): a new leader passed on a commit of a lost history, and why requests name their receiver's process.
- [The migration to version 4](migration.md): a snapshot of the best log, which a crash only makes you run again.
- [Commit notes](commit-notes.md): a majority of replicas note each commit, so that a salvage need not guess.
- [Long runs of notes](long-runs-of-notes.md): a burst of writes passed the memory limit, so each run waits for its turn.
- [Salvage of parts from before the notes](salvage-of-earlier-parts.md): an old resend undid later writes, and a second purge was missed.
- [Conditional writes](conditional-writes.md): hashes of ids that judge every check before a commit.
- [Loading without overwriting](loads.md): the server compares, skips and replaces, so that no client has to.
- [Erasure by a move](erasure-by-a-move.md): a replica that has no room to erase a purge leaves its node.
- [Erasure by emptying](erasure-by-emptying.md): if no node can take it, the log lets it delete its files and copy a peer later.
- [Purges of kept data](purges-of-kept-data.md): erasing from a lost history, by the collection's uid.
- [Going on after a power cut](going-on-after-a-power-cut.md): when voters may do without some nodes, and what the model found.
- [Planning by zones and bytes](planning-by-zones-and-bytes.md): the rule of the spread, sizes in the log, and room for writes.
- [Bands](bands.md): why a short search asked half of a cluster without zones, and now asks a third.
- [Scattered shards](scattered-shards.md): how many peers a node needs, and collections that size themselves.
- [Detours, and a cold node](detours.md): one way round a broken link for all requests, and a hash that warms the cache.
- [Splitting shards](splits.md): new shards are built beside the old ones, like the target of a move.
- [A split that pays for its time](a-split-that-pays-for-its-time.md): why copies made searches collapse, and how they are paced.
- [A split in spare time](a-split-in-spare-time.md): why a split was slow, and why writes waited near the highest rate.
- [Hedges to a lost zone](hedges-to-a-lost-zone.md): the misses that lack of CPU did not explain.
- [One verdict on the disks](one-verdict-on-the-disks.md): a recovery without IO, and why the files keep their names.

## Custody and access

- [Receipts](receipts.md): who signs, what is signed, and what it costs.
- [Receipts of a key with a filter](receipts-behind-a-filter.md): which statistics it may be told, so that they survive a purge.
- [Patches](patches.md): tags as changes of their own, columns folded in memory, and salted digests.
- [Saved logs of patches](saved-patch-logs.md): a start replays only the latest patches, and an old snapshot only what it reads.
- [Purges](purges.md): erasing a document while hash chains and reruns still hold.
- [Purges in one matter](purges-in-a-matter.md): what they spoil is recorded by scope, a whole scope is one request, and a purge sorts the matters apart for the next.
- [Archives](archives.md): backups of writes, restored under their old numbers.
- [Keys, walls and the audit log](access.md): revoking at once, filters on writes, and what leaks.
- [The exit code of `verify`](verdict-exit-codes.md): 0 only against signers that the caller gave.
- [One signature for an archive](signed-archives.md): a manifest with a version, which covers every file.
- [Which idempotency keys a restore takes](restored-idempotency-keys.md): those whose writes the archive holds.
- [A busy, slow or strict S3 store](s3-patience.md): retries, lost answers and Object Lock.
- [The binary archive format](archive-format-2.md): runs that the replicas write, restored in batches that only commit in turn.
- [A backup's runs are jobs with a lease](runs-as-jobs.md): a slow store stalls nothing, and a killed backup brings no purged content back.
- [Scopes' hash chains, and `disclose`](scope-chains.md): packages that prove one matter alone.
- [A linear `verify`](linear-verify.md): it joins changes by id once, and shares one pass among all receipts.
- [Masking the hash chain](masked-chains.md): lists of signers and scoped receipts confirm no guess.
- [Unsorted bulk loads](unsorted-loads.md): large writes queue before their look-ups, and not at the log.
- [Trying to forge packages, exports and archives](forging-packages.md): the chains held, and what lay between the commands did not.
- [Single sign-on](single-sign-on.md): one grant for each request, and what a token costs.
- [The root and monitor keys in the log](root-keys-in-the-log.md): a changed hash replaces the key everywhere, and an old one counts for nothing.
- [Text statistics of only what a key sees](statistics-of-the-visible.md): a trial, and a design that is not built yet.
- [Two grants across two requests](self-admission.md): the second step is refused, by the document's history.
- [A second snapshot for paging and reruns](second-snapshot.md): hidden ids become a filter, and four traps on the way.
- [A document's history, and the authors of writes](authors-of-writes.md): replayed from its changes; and holds on one matter.
- [Room for scopes' hash chains](room-for-chains.md): a higher limit, a refusal, and mending the scopes that were given up.
- [Drops in archives](dropped-in-archives.md): a signed file beside the manifest.
- [Closing a matter](closing-a-matter.md): a drop that keeps its record, and a new id on opening.
- [Backups of many collections](backups-of-many.md): renewed seals in one file.
- [A second site](a-second-site.md): a restore that never ends, and two ways to keep the first site out.
- [Marks reach families](marks-reach-families.md): a marked relative stops an export, and receipts that tell of withheld documents.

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
- [An import only inserts](import-only-inserts.md): repeated ids, the progress file, and the cost of reading twice.
- [The node embeds what a load writes](embedding-in-the-load.md): refusals, pauses and headers, and a trial against Ollama.
- [Overlooked addresses](overlooked-addresses.md): every address that is written in a header is in its attribute.
- [Encodings](encodings.md): the library guesses, and only one guess is believed.
- [Kinds of columns](kinds-of-columns.md): most values decide, and the rest stop the import.
- [Forms of tables](forms-of-tables.md): the header shows a table's marks.
- [What an export may hand over unasked](safe-exports.md): any value but no is a mark of privilege.
- [Conditions that can't hold](conditions-that-cannot-hold.md): values are compared with the documents' before a command runs.
- [Term lists from letters and spreadsheets](term-lists.md): layout is taken off, and a doubtful line is refused.
- [Rank fusion's window](fusion-window.md): it is not all matches, and no longer passes for them.
- [A token rule that folds accents](second-token-rule.md): it folds the first rule's tokens.
- [A load cuts long texts into passages](splitting-at-import.md): estimated tokens, and never only some of a text.
- [Threads from subjects](threads-from-subjects.md): why an import reads all headers first.
- [Mail depends on itself](mail-depends-on-itself.md): ids with a stem, and conversations found at search time. It replaces threads from subjects.
- [A third token rule](third-token-rule.md): one frozen table from Unicode's foldings.
- [Requests that mean what was written](requests-as-written.md): null bounds, unknown connectors, and names behind a proxy.
- [The console keeps its word](console-keeps-its-word.md): unsaved changes, number keys, and a form that describes its hits.
- [One Python client, blocking and asynchronous](python-from-many-tasks.md): coroutines that are stepped once, and faster loads.
- [Excerpts, chosen attributes and packed vectors](smaller-hits.md): what users waited for, through each interface.

## The rules of 0.10.0

- [A backup is taken whole, by one path](a-backup-is-taken-whole.md)
- [A collection knows its model by one sentence](a-changed-model.md)
- [A pattern at a snapshot](a-pattern-at-a-snapshot.md)
- [A request keeps its date](a-request-keeps-its-date.md)
- [A room and a turn](a-room-and-a-turn.md)
- [One budget for all backlogs](one-budget-for-backlogs.md)
- [One judge of what may leave](one-judge.md)
- [A salvage goes by the uid and the hash chain](salvage-by-uid-and-chain.md)
- [The load keeps purged mail out](the-load-keeps-purged-mail-out.md)
- [The forms of a message](forms-of-a-message.md)
- [Salts that a purge erases](own-salts.md)
- [One function decides whose a backup is](whose-backup-it-is.md)
- [An archive has an id, and only write-once records](write-once-records.md)

## Finding bugs

- [Bugs found](bugs-found.md): the early ones, and what found each.
- [Simulating the cluster](simulation.md): real nodes on one thread, replayed from a seed.
- [Fault runs](fault-runs.md): real processes and machines, failing under load.
- [Checks of the promises](checks-of-the-promises.md): the runs behind each verdict, with their seeds.
- [The fixed list of promises](the-fixed-list-of-promises.md): the numbered promises that each release is checked against, and their latest verdicts.
- [How recovery and the write path are checked](checks-of-recovery.md): the models and scenarios, and what they leave out.
- [The faults of recovery](faults-of-recovery.md): what the simulation finds when each cure is taken out.
- [Planted pruning bugs](planted-pruning-bugs.md): other engines' bugs, put into ours to try the tests.
- [Mutation testing](mutation-testing.md): over a thousand small breakages, a majority that was only ever of three, a flood that was none, and constructors that the tool skipped.
- [Fuzzing](fuzzing.md): forged segments, hostile peers and nested `W/n`.
- [Reading the whole tree](reading-the-tree.md): small requests that took a whole node, and what to redesign.
- [Two programs, and a test of the structure](structure.md): the lab leaves the server, and import cycles stay out.
- [Old and new names](names.md): the words that we coined, and those that replaced them.
- [Conditional writes while nodes fail](conditional-writes-under-faults.md): racing writers on real processes.
- [Quicker checks, and a smaller program](quicker-checks.md): stages side by side, and a profile that lost speed.
- [A quick CI](a-quick-ci.md): all stages side by side, and the timed tests on cores of their own.
- [Checks of the first cures for 0.10.0](checks-of-the-first-cures-for-0-10.md): what testers found and left, and tests that became weaker.
- [Checks of the speed work, and of the cures that followed](checks-of-the-cures-for-limits.md): what held, what the cures bred, and which checks are still short.
- [Checks of release 0.10.0](checks-of-the-release-0-10.md): the last testers, the last whole check, and what CI found.

## Measuring

- [The baseline](baseline.md): the first whole version, timed beside the latest.
- [The first release against its targets](figures-of-the-first-release.md): every row of version 0.1 beside FAISS and tantivy, with the misses.
- [Figures from before the manual was shortened](figures-before-the-short-manual.md): all the tables of the page on speed.
- [A benchmark that can't flatter](bench.md): open loop, and answers checked beside writes.
- [A day of review](a-day-of-review.md): the benchmark's second mix.
- [What the cures cost](cost-of-the-cures.md): versions 0.3, 0.4 and 0.6 beside `bcd56c1`.
- [Synthetic corpora](corpus.md): what they imitate, and what they don't.
