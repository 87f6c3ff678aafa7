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
- [Early cutoffs](early-cutoffs.md): what the nodes have scanned predicts a cutoff for any k, and vectors are read last.
- [A keyword search in one round](one-round.md): guessed statistics, their bound, and why beginning early gains little under writes.
- [Hubs and epochs](hubs-and-epochs.md): half the packets saved only a fifth of the CPU.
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
- [Weighted sums](weighted-sums.md): the best texts first, and why a sum still costs more than 1.3 vector searches.
- [Keywords a term at a time](term-at-a-time.md): block bounds, required terms and plain phrases, beside tantivy.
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
- [The door](the-door.md): why an overload made every search late, and the line that replaced guessing.
- [HTTP/2 on the public port](http2.md): one connection for all requests, and what it took to bound its streams.
- [Why hyper's limits don't replace the listener's](the-listeners-limits.md): ours bound all connections together.
- [Late leaders](late-leaders.md): an election in place of leaderless reads, fewer calls, and links that stay broken.
- [A capacity model](capacity.md): costs from the user's own machines, fifteen predictions, and why most missed.
- [Sixty million documents on 400 nodes](the-large-run.md): the rehearsals, the prediction, the two runs and the check of their answers.
- [A quarter of a billion documents](a-quarter-billion.md): a capacity model from measured parts, and what separate machines made of it.
- [Losing a machine](losing-a-machine.md): five causes of a slow tail under faults, chains of relief, rehearsals, shares for a starved node, and cures that lost.
- [400 machines](many-machines.md): the log, threads and packets, two large runs, what went wrong in them, and seven predictions.
- [Results on 400 machines](results-on-400-machines.md) and [on small clusters](results-on-small-clusters.md): the figures of earlier versions.
- [Cluster version 5](cluster-version-5.md): the facts that the log now records, and the rules for all of them.
- [Founding with an id](founding-with-an-id.md): a random id in the first log entries, and no more comparing of logs.
- [Setup ids](setup-ids.md): a random text beside the configuration lets a node refuse both folders of another cluster.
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
- [Purges of kept data](purges-of-kept-data.md): erasing from a lost history, by the collection's uid.
- [Going on after a power cut](going-on-after-a-power-cut.md): when voters may do without some nodes, and what the model found.
- [Planning by zones and bytes](planning-by-zones-and-bytes.md): the rule of the spread, sizes in the log, and room for writes.
- [Splitting shards](splits.md): new shards are built beside the old ones, like the target of a move.
- [One verdict on the disks](one-verdict-on-the-disks.md): a recovery without IO, and why the files keep their names.

## Custody and access

- [Receipts](receipts.md): who signs, what is signed, and what it costs.
- [Receipts of a key with a filter](receipts-behind-a-filter.md): which statistics it may be told, so that they survive a purge.
- [Patches](patches.md): tags as changes of their own, columns folded in memory, and salted digests.
- [Purges](purges.md): erasing a document while hash chains and reruns still hold.
- [Archives](archives.md): backups of writes, restored under their old numbers.
- [Keys, walls and the audit log](access.md): revoking at once, filters on writes, and what leaks.
- [The exit code of `verify`](verdict-exit-codes.md): 0 only against signers that the caller gave.
- [One signature for an archive](signed-archives.md): a manifest with a version, which covers every file.
- [Which idempotency keys a restore takes](restored-idempotency-keys.md): those whose writes the archive holds.
- [A busy, slow or strict S3 store](s3-patience.md): retries, lost answers and Object Lock.
- [The binary archive format](archive-format-2.md): runs that the replicas write, restored in batches that only commit in turn.
- [Scopes' hash chains, and `disclose`](scope-chains.md): packages that prove one matter alone.
- [A linear `verify`](linear-verify.md): it joins changes by id once, and shares one pass among all receipts.
- [Trying to forge packages, exports and archives](forging-packages.md): the chains held, and what lay between the commands did not.
- [Single sign-on](single-sign-on.md): one grant for each request, and what a token costs.
- [A second snapshot for paging and reruns](second-snapshot.md): hidden ids become a filter, and four traps on the way.
- [A document's history, and the authors of writes](authors-of-writes.md): replayed from its changes; and holds on one matter.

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
- [One Python client, blocking and asynchronous](python-from-many-tasks.md): coroutines that are stepped once, and faster loads.
- [Excerpts, chosen attributes and packed vectors](smaller-hits.md): what users waited for, through each interface.

## Finding bugs

- [Bugs found](bugs-found.md): every one, and what found it.
- [Simulating the cluster](simulation.md): real nodes on one thread, replayed from a seed.
- [Fault runs](fault-runs.md): real processes and machines, failing under load.
- [The faults of recovery](faults-of-recovery.md): what the simulation finds when each cure is taken out.
- [Planted pruning bugs](planted-pruning-bugs.md): other engines' bugs, put into ours to try the tests.
- [Mutation testing](mutation-testing.md): over a thousand small breakages, a majority that was only ever of three, a flood that was none, and constructors that the tool skipped.
- [Fuzzing](fuzzing.md): forged segments, hostile peers and nested `W/n`.
- [Reading the whole tree](reading-the-tree.md): small requests that took a whole node, and what to redesign.
- [Two programs, and a test of the structure](structure.md): the lab leaves the server, and import cycles stay out.
- [Old and new names](names.md): the words that we coined, and those that replaced them.
- [Conditional writes while nodes fail](conditional-writes-under-faults.md): racing writers on real processes.
- [Quicker checks, and a smaller program](quicker-checks.md): stages side by side, and a profile that lost speed.

## Measuring

- [The baseline](baseline.md): the first whole version, timed beside the latest.
- [The first release against its targets](figures-of-the-first-release.md): every row of version 0.1 beside FAISS and tantivy, with the misses.
- [A benchmark that can't flatter](bench.md): open loop, and answers checked beside writes.
- [What the cures cost](cost-of-the-cures.md): versions 0.3, 0.4 and 0.6 beside `bcd56c1`.
- [Synthetic corpora](corpus.md): what they imitate, and what they don't.

## The bugs of version 0.3

One entry for each bug that was found at `bcd56c1`, or while those were mended. A letter names a group: A the log and the replicas,
B import and export, C archives and receipts, D access, and E memory and time.

- [A1: One loss of power destroyed acknowledged writes](bug-a1-torn-copy.md)
- [A2: Replaced seeds founded a second cluster](bug-a2-second-cluster.md)
- [A3: A disk of an earlier cluster erased a new one](bug-a3-foreign-disk.md)
- [A4: One old disk revived former voters](bug-a4-former-voters.md)
- [A5: Two old disks rolled the log back in silence](bug-a5-two-old-disks.md)
- [A6: A replaced lone voter founded an empty cluster](bug-a6-lone-voter.md)
- [A7: A log that had lost its end passed for a torn write](bug-a7-log-cut-short.md)
- [A8: A command that was refused before the log could still take effect](bug-a8-refusal-before-the-log.md)
- [A8: A refused purge or drop could still be carried out](bug-a8-refusal-is-final.md)
- [A8: A write that was refused for lack of room could take effect after the leader's restart](bug-a8-refusal-outlasts-a-restart.md)
- [A9: Writes to a lost shard were acknowledged](bug-a9-writes-to-a-lost-shard.md)
- [A10: A disk that was found after a forced recovery forked the cluster](bug-a10-found-disk.md)
- [A11: A forced recovery discarded the best log](bug-a11-distant-survivor.md)
- [A12: Removed nodes kept their votes](bug-a12-removed-voters.md)
- [A13: Nodes could not join once the seeds were gone](bug-a13-seeds-gone.md)
- [A: A cluster below version 4 took the log of a foreign disk](bug-a-a-foreign-disk-before-the-name.md)
- [A: after a lost purge, searches were told to retry for ever](bug-a-a-lost-purge-invites-retries.md)
- [A: a refused fence let a force begin a new lineage](bug-a-a-refused-fence-begins-a-lineage.md)
- [A: A later copy of an abandoned log replaced the earlier one](bug-a-abandoned-copy-is-overwritten.md)
- [A: Voters that went back whole served without later writes while the witness was away](bug-a-absent-witness.md)
- [A: One voter of an earlier program outweighed the proof that a log was foreign](bug-a-an-earlier-voter-outweighs-a-contradiction.md)
- [A: A change of members during a forced round could begin a needless lineage](bug-a-change-of-members-in-a-forced-round.md)
- [A: A foreign disk made a restarting seed stop its own cluster](bug-a-claim-on-a-starting-seed.md)
- [A: A cluster of two stopped for good when its voter's disk was lost](bug-a-cluster-of-two.md)
- [A: Garbage collection dropped a damaged part in silence](bug-a-damage-that-only-a-sweep-saw.md)
- [A: The roll of a deposed leader named a node that had been removed](bug-a-deposed-roll.md)
- [A: A disk from more than 64 starts ago kept purged content](bug-a-disk-of-many-starts-ago.md)
- [A: Documents that only the replicas still had could not be got out](bug-a-documents-only-in-replicas.md)
- [A: Voters that went back whole served without writes that a draining node had seen](bug-a-draining-witness.md)
- [A: Voters that had gone back served on after they had dropped the only witness](bug-a-dropped-witness.md)
- [A: Voters helped an earlier program to elect a foreign log, and a node ignored that its marks didn't fit](bug-a-earlier-programs-fence-for-a-foreign-log.md)
- [A: Below version 4, earlier programs and lone voters still take a foreign log](bug-a-earlier-programs-take-a-foreign-log.md)
- [A: A node whose clock showed 1970 could not rejoin](bug-a-early-clock.md)
- [A: One failed sync during an erasure deleted intact unclaimed parts](bug-a-erasure-gave-up-intact-parts.md)
- [A: A file named after a replica kept a node from registering after a force](bug-a-file-taken-for-a-replica.md)
- [A: Unclaimed parts pinned their files for minutes](bug-a-files-pinned-by-unclaimed-parts.md)
- [A: A new folder was not synced again after a failure](bug-a-folder-not-synced.md)
- [A: a force that was meant for a missing node gave up a paused voter](bug-a-force-gives-up-a-paused-voter.md)
- [A: A force excused later roll calls, although the log that it had accepted was gone](bug-a-force-outlives-its-log.md)
- [A: a force waited for a node that it never asked](bug-a-force-waits-for-a-node-it-never-asks.md)
- [A: A forced fence could lose entries without a new lineage](bug-a-forced-fence.md)
- [A: Forcing the last voter could end the others](bug-a-forced-twice.md)
- [A: A foreign log without a name was elected beside a node's first mark](bug-a-foreign-log-beside-a-first-mark.md)
- [A: A foreign log from before version 4 was taken for a node's own](bug-a-foreign-log-without-a-name.md)
- [A: A foreign log without a name was elected if no node's mark named a commit](bug-a-foreign-log-without-a-witness.md)
- [A: a force was accepted and forgotten](bug-a-forgotten-force.md)
- [A: A former leader refuses its own log during an upgrade](bug-a-former-leader-refuses-its-log.md)
- [A: A voter that went back after another's survey spared both the roll call](bug-a-gone-back-after-the-survey.md)
- [A: A power loss could hide that a log had lost its end](bug-a-held-not-synced.md)
- [A: A joining node answered searches with 404](bug-a-joining-node-says-404.md)
- [A: Deleting the kept files lost writes](bug-a-kept-parts-deleted.md)
- [A: Voters that were far behind took good logs for foreign ones](bug-a-laggards-outvote-good-logs.md)
- [A: A large unclaimed part killed a small node at every start](bug-a-large-unclaimed-part.md)
- [A: Moves of shards whose last replica lacked a write took every slot for repairs](bug-a-last-replica-lacks-a-write.md)
- [A: The parts of the last writes were deleted if the log and the marks lost nothing else](bug-a-last-second-of-the-log.md)
- [A: The last voter refused its own marks after a crash right after the last removal](bug-a-last-voter-refuses-its-marks.md)
- [A: A leader that restarted during its own removal left the cluster without a leader](bug-a-leader-removes-itself.md)
- [A: A learner hid two old disks](bug-a-learner-hides-old-disks.md)
- [A: A node that restarted while it was getting a vote never got it](bug-a-learner-never-starts.md)
- [A: A lone voter refuses its own log beside a drained voter of an earlier program](bug-a-lone-voter-beside-a-drained-one.md)
- [A: A lone voter that knew of a former node didn't listen for later ones](bug-a-lone-voter-with-former-nodes.md)
- [A: A voter behind a slow link never got commands with long descriptions of nodes](bug-a-long-descriptions-on-a-slow-link.md)
- [A: A young cluster that had lost every log named no way out](bug-a-lost-logs-name-no-way-out.md)
- [A: An upgraded voter could not start on a disk that had been enough](bug-a-mapped-journal-fills-the-disk.md)
- [A: The mark of an earlier force let a shard serve without acknowledged writes](bug-a-mark-of-an-earlier-force.md)
- [A: A move ended while the new replica had a write only in memory](bug-a-move-ends-without-a-copy.md)
- [A: After a force, the new copies of a shard that had moved were deleted](bug-a-moved-in-the-lost-stretch.md)
- [A: A node that had moved never answered the roll call](bug-a-moved-node.md)
- [A: Moves of lost shards took every slot, so nothing was repaired](bug-a-moves-of-lost-shards-take-every-slot.md)
- [A: A voter got one snapshot after another from a leader with a tight disk](bug-a-one-snapshot-after-another.md)
- [A: A replica deleted its outdated files before it had read the peer's](bug-a-outdated-files-deleted-early.md)
- [A: A disk that came back after the node had run on another lost its parts](bug-a-own-disk-after-another.md)
- [A: A part that was only in the page cache passed for stored](bug-a-part-only-in-the-page-cache.md)
- [A: A patch by filter changed a later collection of the same name](bug-a-patch-reaches-a-later-namesake.md)
- [A: Pinned seeds no longer reached their bugs](bug-a-pinned-seeds-guard-nothing.md)
- [A: A purge of other documents deleted the parts that a start had kept](bug-a-purge-deletes-unclaimed-parts.md)
- [A: A serving node stayed ready although it could not replace a damaged part](bug-a-ready-with-a-damaged-part.md)
- [A: A node with a full disk was ready without a copy of what it had fetched](bug-a-ready-without-a-copy.md)
- [A: After a force that lost a purge, replicas waited for each other for good](bug-a-rebuilds-wait-for-each-other.md)
- [A: A node deleted the parts of a start that the log had lost](bug-a-reign-without-the-registration.md)
- [A: a removed node that was started again added ten entries a second to the log](bug-a-removed-node-fills-the-log.md)
- [A: Replaced seeds served an empty cluster while the other nodes were away](bug-a-replaced-seed.md)
- [A: After a force, the last replica was of no use if it was ahead of its own log](bug-a-replica-ahead-of-its-log.md)
- [A: `cluster add` reused an id, and overwrote the folders of live nodes](bug-a-reused-node-id.md)
- [A: A roll call didn't say that the missing node had a foreign disk](bug-a-roll-call-hid-a-foreign-disk.md)
- [A: A running voter kept no copy of a log that a foreign one replaced](bug-a-running-voters-keep-no-copy.md)
- [A: Salvage took a read error for a missing document](bug-a-salvage-misreads-a-document.md)
- [A: Salvage missed a purged document that was written again exactly as it was](bug-a-salvage-misses-a-purged-document-written-again.md)
- [A: Salvage still missed some repeated writes, and listed no doubt](bug-a-salvage-misses-a-repeat-beside-an-old-copy.md)
- [A: Salvage gave an old version as certain if the repeat's node had missed the last saved write](bug-a-salvage-misses-a-repeat-on-a-node-that-missed-all.md)
- [A: Salvage missed a repeated write that only nodes with older checkpoints had](bug-a-salvage-misses-a-repeat-on-lagging-nodes.md)
- [A: Salvage wrote a purged document, and missed a later version](bug-a-salvage-misses-a-repeat.md)
- [A: Salvage took a disk from before a forced recovery for one in use](bug-a-salvage-of-a-disk-from-before-the-force.md)
- [A: Salvage let an old folder's parts undo later writes](bug-a-salvage-of-a-lagging-disk.md)
- [A: Salvage passed a new collection's documents as those of a lost one](bug-a-salvage-of-a-number-used-twice.md)
- [A: Salvage left out a lost document that a new collection had been sent, and had deleted](bug-a-salvage-of-a-write-that-was-sent-again.md)
- [A: Salvage mixed two collections if the lost one's folders showed no force](bug-a-salvage-of-disks-that-show-no-force.md)
- [A: Salvage passed a new collection's documents for those of a lost one that had no checkpoint](bug-a-salvage-of-parts-alone.md)
- [A: Salvage mixed two clusters, and left out a history in silence](bug-a-salvage-of-two-histories.md)
- [A: Salvage passed a new collection's documents beside the unclaimed parts of a lost one](bug-a-salvage-of-unclaimed-parts-of-another-collection.md)
- [A: A second recovery called no roll, although the voter had never caught up](bug-a-second-recovery.md)
- [A: A seed that went on alone aborted when the other voters reached it](bug-a-seed-that-went-on-alone.md)
- [A: A voter whose old log named no other voter elected itself](bug-a-self-election.md)
- [A: Nodes that started before the voters took half a minute to find them](bug-a-slow-to-find-the-voters.md)
- [A: The spare file got writes refused for good](bug-a-spare-file-gets-writes-refused.md)
- [A: The test of a stuck search failed now and then](bug-a-stuck-search-test.md)
- [A: Three tests moved replicas to a node that was draining](bug-a-tests-moved-to-a-draining-node.md)
- [A: The model excused a new lineage that nobody had forced](bug-a-the-model-excused-any-lineage.md)
- [A: A kept part could be left without a copy](bug-a-torn-copy-of-a-kept-part.md)
- [A: The parts that a start keeps gave way to moves, and to a purge of one of their documents](bug-a-unclaimed-parts-give-way.md)
- [A: A node deleted whatever the log didn't name](bug-a-unexplained-data.md)
- [A: An unclaimed part that couldn't be read kept purged documents on the disk](bug-a-unreadable-unclaimed-part.md)
- [A: A witness of a single lost command never objected](bug-a-witness-of-one-command.md)
- [A: A resumed copy blamed its peer for zeros on its own disk](bug-a-zeros-in-a-half-copy.md)
- [B1: a resumed import wiped tags](bug-b1-resume-wipes-tags.md)
- [B2: two custodians' copies became one document](bug-b2-custodians-merged.md)
- [B3: a mailbox was read as one message](bug-b3-mailbox-as-one-message.md)
- [B4: an unclosed quote swallowed the rest of a CSV file](bug-b4-unclosed-quote.md)
- [B5: HTML mail lost words](bug-b5-html-loses-words.md)
- [B6: the HTML part was dropped beside a plain one](bug-b6-html-part-dropped.md)
- [B7: flawed MIME was left encoded](bug-b7-mime-left-undecoded.md)
- [B8: text without a usable charset was garbled](bug-b8-charset-garbled.md)
- [B9: the column of texts was not found](bug-b9-text-column.md)
- [B10: A document that was marked and recoded was exported without a warning](bug-b10-marked-since-the-search.md)
- [B11: The console never checked a field of privilege that was added later](bug-b11-new-privilege-field.md)
- [B12: A tag typed right after `j` acted as shortcuts](bug-b12-typed-tag-goes-astray.md)
- [B13: Some conditions withheld nothing](bug-b13-misread-conditions.md)
- [B14: An omitted attribute was exported in `sort`](bug-b14-omitted-attribute-in-sort.md)
- [B15: `--ignore` kept nested attributes](bug-b15-ignore-nested.md)
- [B16: mail dates were misread](bug-b16-mail-dates.md)
- [B17: `like` took fullwidth `＊` and `？` for wildcards](bug-b17-fullwidth-wildcards.md)
- [B18: one message exhausted the memory](bug-b18-mail-exhausts-memory.md)
- [B: `--bring-back` failed for a key with a filter](bug-b-bring-back-from-a-closed-snapshot.md)
- [B: a byte order mark hid the first header](bug-b-byte-order-mark.md)
- [B: files whose lines end in CR alone were one line](bug-b-carriage-returns.md)
- [B: The console exported a family that it said it withheld](bug-b-console-exports-a-withheld-family.md)
- [B: A deleted mailbox came back if its custodian had been corrected](bug-b-corrected-custodian-hides-a-deletion.md)
- [B: a tag with countless attributes stalled the import](bug-b-countless-attributes.md)
- [B: a header with countless parameters stalled the import](bug-b-countless-parameters.md)
- [B: A marked document that was deleted during the check was exported](bug-b-deleted-during-the-check.md)
- [B: A key that is no admin's added deleted mail again](bug-b-deleted-mail-and-write-keys.md)
- [B: A mailbox that was deleted as one document comes back once it has changed](bug-b-deleted-mailbox-has-changed.md)
- [B: A removed mailbox came back if an earlier copy of it was left](bug-b-earlier-copy-hides-a-removal.md)
- [B: An envelope at the end of a line joined two messages](bug-b-envelope-within-a-line.md)
- [B: A pasted envelope cut a message's attachments off](bug-b-envelope-within-a-part.md)
- [B: The console named only the last failed save](bug-b-failed-saves.md)
- [B: A key with a filter is refused some honest resumes](bug-b-filtered-key-cannot-always-resume.md)
- [B: A resume took the next custodian's mail for the same, if no acknowledgment had been saved](bug-b-first-resume-merges-custodians.md)
- [B: After a fork, the Python client returned another process's answer](bug-b-forked-clients-swap-answers.md)
- [B: A formula after a space of no width got no apostrophe](bug-b-formula-after-a-space-of-no-width.md)
- [B: A range index, a repeated column and a repeated nested key vanished](bug-b-given-values-vanish.md)
- [B: a mailbox that had been one document, and had grown, was doubled](bug-b-grown-mailbox-doubled.md)
- [B: An export missed a mark if the document was hidden for a moment](bug-b-hidden-for-a-moment.md)
- [B: A joint of two mailboxes can read as ordinary mail](bug-b-joint-reads-as-ordinary-mail.md)
- [B: A mailbox's last line was lost if it began with `From `](bug-b-last-line-taken-for-an-envelope.md)
- [B: a body's `From ` line cut its message](bug-b-lines-and-envelopes.md)
- [B: Invitations, odd headers and flawed HTML lost words without a mark](bug-b-mail-loses-words-unmarked.md)
- [B: A mailbox that ended in a colon took in the next one's first message](bug-b-mailbox-ends-in-a-colon.md)
- [B: A mailbox that ended in a quoting mark took in the next message](bug-b-mailbox-ends-in-a-quoting-mark.md)
- [B: An export missed a mark between two deletions](bug-b-mark-between-two-deletions.md)
- [B: An export missed a mark that was made in another scope](bug-b-mark-beyond-the-scope.md)
- [B: An export missed the mark of a document that looked unchanged](bug-b-mark-on-a-version-in-between.md)
- [B: A document that was marked and then deleted was exported](bug-b-marked-and-deleted.md)
- [B: A document that was marked and moved to another scope was exported](bug-b-marked-and-moved.md)
- [B: A text that was marked and then replaced was exported](bug-b-marked-and-replaced.md)
- [B: Python's `upload` dropped a named index](bug-b-named-index.md)
- [B: A key with a filter could not import a new custodian](bug-b-new-custodian-refused.md)
- [B: a missing blank line hid the first paragraph](bug-b-no-blank-line.md)
- [B: An import of mail failed during an upgrade without saying why](bug-b-no-hint-during-an-upgrade.md)
- [B: Removed mail came back if none of it was left](bug-b-no-mail-left.md)
- [B: An export's receipts held values of an omitted attribute](bug-b-omitted-attribute-in-receipts.md)
- [B: a nested timestamp in Parquet became an integer](bug-b-parquet-nested-timestamp.md)
- [B: of two Parquet columns with one name, the last won](bug-b-parquet-repeated-column.md)
- [B: Parquet files were read unchecked](bug-b-parquet-unchecked.md)
- [B: A pasted envelope cost a plain message some words](bug-b-pasted-envelope-loses-words.md)
- [B: `tideline patch` reported a refusal for a patch that had taken effect](bug-b-patch-in-doubt-is-called-refused.md)
- [B: a private header was taken for the start of the body](bug-b-private-header.md)
- [B: A purged mailbox came back if it had changed and was given as new](bug-b-purged-mailbox-given-as-new.md)
- [B: `--rejects` truncated any file](bug-b-rejects-truncates.md)
- [B: An export produced a relative that was excluded by its id](bug-b-relative-excluded-by-its-id.md)
- [B: A key with a filter or scopes adds removed mail again](bug-b-removed-mail-and-confined-keys.md)
- [B: A mailbox that was purged as one document came back](bug-b-removed-mailbox-comes-back.md)
- [B: a repeat doubled an attachment](bug-b-renumbered-attachment.md)
- [B: a repeat brought back deleted and purged mail](bug-b-repeat-brings-mail-back.md)
- [B: a write key was refused its resume of new mail](bug-b-resume-after-a-purge.md)
- [B: A purge blocked a resume](bug-b-resume-after-a-purged-witness.md)
- [B: An import that was killed at its very end started afresh](bug-b-resume-after-a-silent-end.md)
- [B: a resume forgot the mail that had been set aside](bug-b-resume-forgets-rejects.md)
- [B: An import resumed into another cluster that had the same ids](bug-b-resume-into-a-copy.md)
- [B: A suspended import wiped tags when it woke after its resume](bug-b-resume-of-a-live-import.md)
- [B: a resume mistook which records were in](bug-b-resume-of-moved-records.md)
- [B: A resume removes the tags of what another command has imported far ahead](bug-b-resume-overwrites-far-ahead.md)
- [B: A reviewer's tag blocked a resume](bug-b-resume-refused-after-a-tag.md)
- [B: A resume wiped tags and brought purged mail back](bug-b-resume-replays-a-write.md)
- [B: A late resume skipped a write that never committed](bug-b-resume-skips-a-lost-write.md)
- [B: a resume from an older progress file, or with another key, wrote records again](bug-b-resume-without-its-keys.md)
- [B: A later message with the same boundary was taken for a part of the first](bug-b-same-boundary-joins-messages.md)
- [B: A message got words of the next sender's name](bug-b-senders-name-joins-a-message.md)
- [B: An unusual envelope after a colon was taken for text](bug-b-short-envelope-after-a-colon.md)
- [B: An import hung on a text path that named a pipe](bug-b-text-path-names-a-pipe.md)
- [B: A text full of control characters stopped an import](bug-b-text-too-long-as-json.md)
- [B: a message with an unusual envelope joined the one before it](bug-b-unusual-envelope.md)
- [B: a uuencoded file was neither read nor marked](bug-b-uuencoded-files.md)
- [B: A model's zero vector stops an import](bug-b-zero-vector-stops-an-import.md)
- [C1: a backup that could not be restored](bug-c1-run-too-long.md)
- [C2: a restore forgot idempotency keys](bug-c2-keys-after-restore.md)
- [C3: a lost snapshot was answered after a second restore](bug-c3-lost-snapshots.md)
- [C4: a restore took an erasure that no purge explains](bug-c4-unexplained-erasure.md)
- [C5: a patch of a deleted document was acknowledged after a restore](bug-c5-patch-after-restore.md)
- [C6: a restored archive's keys were trusted for every collection](bug-c6-inherited-keys.md)
- [C7: `verify` passed a saved answer whose content was forged](bug-c7-forged-content.md)
- [C8: purged text in the draft of an interrupted backup](bug-c8-drafts-in-archive.md)
- [C9: a patch that raced a purge was never erased](bug-c9-patch-races-purge.md)
- [C10: a refused backup had stored the other history](bug-c10-refused-backup.md)
- [C11: after a rotation the list had no key in use](bug-c11-keys-after-a-rotation.md)
- [C12: commands did not sync their folders](bug-c12-unsynced-folders.md)
- [C13: no backup ended while purges went on](bug-c13-backup-under-purges.md)
- [C14: a stolen key got false hits VERIFIED, even after a rotation](bug-c14-stolen-key.md)
- [C15: a search near 64 MiB got a receipt that could not be rerun](bug-c15-receipt-too-large.md)
- [C: an archive's idempotency keys could stop all writes for a day](bug-c-archive-keys-stop-writes.md)
- [C: a restored archive moved a retired key's end for every collection](bug-c-archive-revives-a-key.md)
- [C: A backup deleted signing keys from an archive](bug-c-backup-forgets-signing-keys.md)
- [C: Honest backups were refused after a restore in which 0.4.0 had a part](bug-c-backup-refused-after-an-older-restore.md)
- [C: a basis outlasted the purge of vectors that it was fitted on](bug-c-basis-after-a-purge.md)
- [C: a verdict on a condition didn't mention a purge at its head](bug-c-condition-hides-a-purge.md)
- [C: The console confirmed a saved answer whose hits were altered](bug-c-console-confirms-altered-hits.md)
- [C: backups did not notice a damaged file](bug-c-damaged-archive-file.md)
- [C: A drop at the end of a backup deleted the archive's idempotency keys](bug-c-drop-during-a-backup-deletes-keys.md)
- [C: `erasing` left out a node that was down during a drop and a restore](bug-c-erasing-after-a-drop.md)
- [C: `erasing` left out a node that had lost its replicas while it was down](bug-c-erasing-of-former-holders.md)
- [C: Purged content stays on a disk that has no room to erase it](bug-c-erasure-without-room.md)
- [C: a retired key signed for later snapshots if its rotation had been forgotten](bug-c-forgotten-rotation.md)
- [C: one seal could make all later backups unrestorable](bug-c-highest-seal.md)
- [C: an honest backup of a dropped collection was refused as if it were forged](bug-c-honest-backup-after-a-drop.md)
- [C: a second restore let an inherited key sign for writes after the first](bug-c-inherited-key-after-a-second-restore.md)
- [C: an honest receipt was called untrusted after an earlier archive had replaced its own](bug-c-inherited-key-after-an-earlier-restore.md)
- [C: a key that came with an archive could sign for later writes](bug-c-inherited-key-signs-later.md)
- [C: a key that had outlived its log gained from every later rotation](bug-c-kept-key-and-a-second-rotation.md)
- [C: a retired key signed for a collection that came after its retirement](bug-c-key-retired-before-a-restore.md)
- [C: an honest receipt was refused if its key had outlived its log](bug-c-key-that-outlived-its-log.md)
- [C: the keys of an archive could take a leader past its memory limit](bug-c-keys-of-an-archive-fill-a-leader.md)
- [C: a large patch was refused for as long as purges went on](bug-c-large-patch-beside-purges.md)
- [C: a restore of all collections failed on lost+found](bug-c-lost-and-found.md)
- [C: a merge made a file that the disk had no room to erase from](bug-c-merge-outgrows-the-room.md)
- [C: an erasure waits for ever on a disk that writes have filled (partly open)](bug-c-no-room-to-erase.md)
- [C: Purged content stayed in a part that had been expired twice](bug-c-part-that-was-expired-twice.md)
- [C: a purge was abandoned if its client hung up](bug-c-purge-hang-up.md)
- [C: A draft whose removal had failed kept purged content](bug-c-purged-content-in-a-draft.md)
- [C: a rerun had less time than its report](bug-c-rerun-timeouts.md)
- [C: a rerun after a purge got its time twice](bug-c-rerun-twice-its-time.md)
- [C: a collection could not be restored in the memory that it was loaded in](bug-c-restore-in-little-memory.md)
- [C: After a force and a restore, writes that were sent again were acknowledged and not applied](bug-c-restore-inherits-keys-of-a-forced-log.md)
- [C: a repeated restore stopped at a collection that had been backed up again](bug-c-restore-stops-at-a-restored-collection.md)
- [C: a retired key was in use again if its node joined after the restore](bug-c-retired-key-joins-after-the-restore.md)
- [C: a retired key was in use again after its rotation was lost with the log](bug-c-rotation-lost-with-the-log.md)
- [C: after a force, a rotation missed the key of a node that was down](bug-c-rotation-misses-a-lost-key.md)
- [C: a retired key signed for later snapshots in a cluster that had restored the archive](bug-c-rotations-that-a-list-lacks.md)
- [C: a backup that raced a rotation was sealed by a retired key](bug-c-seal-races-a-rotation.md)
- [C: an honest receipt from a lost log was refused after a second restore](bug-c-second-restore-forgets-a-lost-log.md)
- [C: a second rotation let a stolen key sign for more snapshots](bug-c-second-rotation.md)
- [C: a disk of 150 MB took no write](bug-c-small-disk-took-no-write.md)
- [C: a purge took the room of its own erasure](bug-c-small-erasure.md)
- [C: writes to another collection took the room that an erasure needs](bug-c-smaller-files-take-the-room.md)
- [C: a snapshot from before the creation was refused after a restore](bug-c-snapshot-before-creation.md)
- [C: While purges kept coming, no erasure ended](bug-c-stream-of-purges-ends-no-erasure.md)
- [C: purged content stayed in a resent part](bug-c-traces-of-a-purge.md)
- [C: two backups into one archive had no lock](bug-c-two-backups.md)
- [C: a later backup closed the runbook's way back from an upgrade](bug-c-way-back-overwritten.md)
- [C: forged content could still be hidden in a saved answer](bug-c-ways-round-verify.md)
- [C: a slow write was expired by its own parts](bug-c-write-expired-by-its-own-parts.md)
- [D1: Any web page could use a node without keys](bug-d1-web-pages.md)
- [D2: A key read hidden documents at an earlier snapshot](bug-d2-hidden-at-old-snapshots.md)
- [D3: a client with no key took a node past its memory limit](bug-d3-strangers-take-memory.md)
- [D4: the audit log filled the disk to the last byte](bug-d4-audit-log-fills-the-disk.md)
- [D4: the audit log still filled a small disk that held the Raft log](bug-d4-small-disk.md)
- [D5: A node without its root key was open while it started](bug-d5-open-while-starting.md)
- [D6: the root key could switch the audit log off](bug-d6-root-key-escapes-the-audit.md)
- [D7: requests went unrecorded](bug-d7-unrecorded-requests.md)
- [D8: An admin with a weight was no admin of the cluster](bug-d8-weighted-admin.md)
- [D9: strangers could fill the ordinary log](bug-d9-strangers-fill-the-log.md)
- [D: archives had the mode of the umask](bug-d-archive-mode.md)
- [D: audit files got the umask's mode](bug-d-audit-file-mode.md)
- [D: the bodies of writes that wait on HTTP/2 are not reserved](bug-d-bodies-read-ahead.md)
- [D: the read buffers of connections with a key were not reserved](bug-d-buffers-of-connections.md)
- [D: honest clients of a burst were cut off](bug-d-burst-cut-off-in-the-lobby.md)
- [D: The question about deletions told of an id's hidden past](bug-d-deletions-of-a-hidden-past.md)
- [D: Questions about deletions took a node past its memory limit](bug-d-deletions-past-the-memory-limit.md)
- [D: a flood of connections from many addresses keeps new clients out](bug-d-flood-locks-the-porch.md)
- [D: a flood of silent connections kept new clients out](bug-d-flood-of-silent-connections.md)
- [D: the HTTP/2 requests of a client with a key took a node past its memory limit](bug-d-headers-with-a-key.md)
- [D: health checks lost their HTTP/2 connection](bug-d-health-checks-cut-off.md)
- [D: Old snapshots showed hidden documents again after a restore](bug-d-hidden-after-a-restore.md)
- [D: A confined key overwrote a document that was deleted, and then written hidden](bug-d-hidden-between-two-rechecks.md)
- [D: A key reopened an old snapshot by writing the id again](bug-d-hidden-version-in-between.md)
- [D: a search that could never fit was told to try again](bug-d-hopeless-search-told-to-retry.md)
- [D: idle connections with a key made a node hang up on uploads](bug-d-idle-clients-evict-uploads.md)
- [D: idle connections took all the room that documents had left](bug-d-idle-clients-of-a-full-node.md)
- [D: a crowded node closed connections that the Python client was about to use](bug-d-idle-close-meets-the-python-client.md)
- [D: idle connections without a key delayed new clients](bug-d-idle-connections.md)
- [D: idle HTTP/2 connections kept all the room](bug-d-idle-http2-keeps-the-room.md)
- [D: one large body or answer kept small requests out of a full node](bug-d-large-answers-lock-a-full-node.md)
- [D: idle connections made a node hang up on HTTP/2 uploads](bug-d-large-frames-close-connections.md)
- [D: HTTP/2 requests with few headers were counted too low](bug-d-requests-with-few-headers.md)
- [D: single bytes of an HTTP/2 body kept whole buffers alive](bug-d-scattered-bodies.md)
- [D: A confined key reached hidden documents while its collection was made again](bug-d-scopes-of-a-dropped-namesake.md)
- [D: several full budgets passed the memory limit together](bug-d-separate-budgets.md)
- [D: connections that had sent nothing took seats in the lobby](bug-d-silent-connections-take-seats.md)
- [D: Every local user could read the texts of an exported load file](bug-d-texts-of-a-load-file-are-public.md)
- [D: a request for an unknown route went unrecorded](bug-d-unknown-route-unrecorded.md)
- [D: a large upload with a wrong key was reset](bug-d-upload-with-a-wrong-key-reset.md)
- [D: A key learned an id's hidden past by writing it](bug-d-versions-of-a-hidden-past.md)
- [E1: deletes put every node into a crash loop](bug-e1-deletes-fill-memory.md)
- [E2: the Raft log ignores the memory limit](bug-e2-log-outgrows-memory.md)
- [E3: many `text` attributes make every checkpoint run out of memory](bug-e3-text-attribute-lengths.md)
- [E4: one patch with a long keyword stops all searches](bug-e4-long-keyword-in-a-patch.md)
- [E5: small patches of long lists keep a shard from opening](bug-e5-amended-long-lists.md)
- [E6: One unreadable block was SIGBUS at every start](bug-e6-unreadable-block.md)
- [E7: a sort by keywords that are prefixes of each other overflowed the stack](bug-e7-sort-of-prefixes.md)
- [E8: searches took memory that they had not reserved](bug-e8-search-memory.md)
- [E9: one large search took several times the memory limit](bug-e9-large-filters.md)
- [E10: nested `PRE/n` under `NOT W/n` took over 640 MiB](bug-e10-not-near-lists.md)
- [E11: a patch by filter is copied for every shard before memory is reserved](bug-e11-patch-copied-for-each-shard.md)
- [E12: a backup took a node far past its memory limit](bug-e12-history-pages.md)
- [E13: one crafted word made `apply~` stop all searches](bug-e13-stem-of-a-long-word.md)
- [E14: patterns on long values, and long `in` lists, outlived their deadline](bug-e14-long-steps.md)
- [E15: four `explain` requests stopped large writes](bug-e15-explain-in-turns.md)
- [E16: A node never rejoined while purges went on](bug-e16-rejoin-under-purges.md)
- [E17: A damaged replica stayed out if the copy didn't fit beside it](bug-e17-no-room-for-a-copy.md)
- [E18: a frame that took over three seconds never arrived](bug-e18-large-frame-never-arrives.md)
- [E19: A key with a filter couldn't tag in bulk beside a load](bug-e19-bulk-tagging-beside-a-load.md)
- [E20: `timeout_ms` didn't cover the wait for the log](bug-e20-deadline-and-the-log.md)
- [E21: a hang-up went unnoticed if a byte followed the body](bug-e21-unnoticed-hang-up.md)
- [E22: a pool of clients starved its own searches](bug-e22-pool-starves-its-searches.md)
- [E23: an overload on one HTTP/2 connection was answered late](bug-e23-overload-in-one-connection.md)
- [E: a cluster whose nodes had all moved never started](bug-e-all-nodes-move.md)
- [E: the amendments of a nearly full list stay in memory](bug-e-amendments-of-a-full-list.md)
- [E: a burst of writes seemed to take a small node past its memory limit](bug-e-burst-of-writes-passes-the-limit.md)
- [E: a search waited for a dead node behind a busy relay](bug-e-busy-relay-excuses-the-dead.md)
- [E: the test of who may cancel a search failed after a slow sync](bug-e-cancellation-test-and-slow-syncs.md)
- [E: the list of signers lacks the writes of shelved patches](bug-e-chains-of-shelved-patches.md)
- [E: A list of versions had no bound](bug-e-countless-versions.md)
- [E: a deep search took a small, full node past its memory limit](bug-e-deep-search-on-a-small-full-node.md)
- [E: deep searches in a row were refused, or passed a small node's limit, now and then](bug-e-deep-searches-in-a-row.md)
- [E: a duplicate of a node took its address for good](bug-e-duplicate-takes-an-address.md)
- [E: the filter of a patch is weighed as a write](bug-e-filter-of-a-patch.md)
- [E: many large searches at once passed the memory limit](bug-e-frames-without-room.md)
- [E: a full node refuses its backup](bug-e-full-node-refuses-its-backup.md)
- [E: A healthy replica copied its whole shard after a purge](bug-e-healthy-replica-copies.md)
- [E: one user's deep searches got other users refused](bug-e-heavy-user-gets-others-refused.md)
- [E: an HTTP/2 write that had been sent whole was dropped at a hang-up or a reset](bug-e-http2-write-dropped-at-a-hang-up.md)
- [E: purges of absent ids stayed in memory](bug-e-idle-purges-fill-memory.md)
- [E: a full node stays closed if its first start after an upgrade is interrupted](bug-e-interrupted-upgrade-stays-closed.md)
- [E: A backup of one very large write of patches passes a full node's memory limit](bug-e-large-write-of-patches-is-read-whole.md)
- [E: the `like` of an access filter could not pause](bug-e-like-of-an-access-filter.md)
- [E: a limit that is lowered as a node is upgraded goes unnoticed](bug-e-limit-lowered-in-an-upgrade.md)
- [E: a load took a very small node past its memory limit](bug-e-load-on-a-very-small-node.md)
- [E: a log that was already too large was read whole](bug-e-log-already-too-large.md)
- [E: a long sort value in `after` took memory that was not reserved](bug-e-long-after.md)
- [E: four long highlightings blocked all others, and went on after a cancel](bug-e-long-highlights.md)
- [E: a start ignores a lowered memory limit](bug-e-lowered-limit.md)
- [E: a move just after a large write takes a small node past its memory limit](bug-e-move-after-a-large-write.md)
- [E: moving the parts of a file passes a lowered memory limit](bug-e-moved-parts-fill-memory.md)
- [E: building a patched column could not pause](bug-e-patched-column-cannot-pause.md)
- [E: After a read error, a replica never looked at its files again](bug-e-read-error-is-final.md)
- [E: News of a leader threw away reads that were nearly done](bug-e-reads-start-again-after-an-election.md)
- [E: a node that is refused a thread aborts](bug-e-refused-thread.md)
- [E: After a force that lost a change of voters, no removal ended](bug-e-removal-after-a-force-never-ends.md)
- [E: the replay for an old snapshot can't pause, and reserves nothing](bug-e-replay-of-old-patches.md)
- [E: a start that replays many unsaved writes passes the memory limit](bug-e-replay-passes-the-limit.md)
- [E: `tideline rerun` stayed with a node that had failed](bug-e-rerun-does-not-fail-over.md)
- [E: patches stay in memory for good](bug-e-rows-stay-in-memory.md)
- [E: a long run of combining marks took 26 times its size](bug-e-runs-of-marks.md)
- [E: a full node passed its memory limit while it read its saved patches](bug-e-saved-patches-read-whole.md)
- [E: a search that could never fit was told to try again](bug-e-search-that-can-never-be-sent.md)
- [E: each `and` that holds a `match` kept an unreserved set](bug-e-sets-of-conditions.md)
- [E: backups, erasures and lists of signers read saved patches without reserving memory](bug-e-shelves-read-without-room.md)
- [E: A node that answered no peer after an early restart, not reproduced](bug-e-silent-after-an-early-restart.md)
- [E: replicas that wait for a silent peer keep the others from serving](bug-e-silent-peer-holds-the-turn.md)
- [E: A write with a slow check is refused beside frequent purges](bug-e-slow-check-beside-purges.md)
- [E: small unsaved writes pass a lowered limit](bug-e-small-writes-under-a-lowered-limit.md)
- [E: whether a sort was `too_large` depended on the layout](bug-e-sort-too-large.md)
- [E: A voter could not start on a full disk](bug-e-start-on-a-full-disk.md)
- [E: one broken connection gets a write refused](bug-e-store-after-a-broken-connection.md)
- [E: Writes were refused for seconds after a cut had healed](bug-e-store-after-a-healed-cut.md)
- [E: a text of distinct words takes nine times its size](bug-e-text-of-distinct-words.md)
- [E: a huge text takes more memory than is reserved](bug-e-tokens-of-a-huge-text.md)
- [E: 143 writes that failed as `shard_unavailable`, not reproduced](bug-e-unexplained-shard-unavailable.md)
- [E: A file of parts that could not be read was deleted](bug-e-unreadable-file-deleted.md)
- [E: Requests for versions took a node past its memory limit](bug-e-versions-fill-memory.md)
- [E: a write that had been sent whole was dropped if its client hung up at once](bug-e-write-dropped-at-a-hang-up.md)
- [F: A cancelled move deleted the last copy of a shard](bug-f-cancelled-move-deletes-the-last-copy.md)
- [F: An older copy replaced the only files that had the writes before a purge](bug-f-copy-replaces-the-last-files-with-a-write.md)
- [F: One dead node stops a cluster whose voters have restarted together](bug-f-dead-node-stops-a-restart.md)
- [F: A search with a short deadline didn't say that its node had no quorum](bug-f-deadline-hides-no-quorum.md)
- [F: A drain outlasted the healing in one simulated run](bug-f-drain-outlasts-the-healing.md)
- [F: `erasing` left out a replica that still had the purged parts](bug-f-erasing-leaves-out-a-holder-of-parts.md)
- [F: `verify` accepted a false length of a file in a manifest](bug-f-false-length-in-a-manifest.md)
- [F: The lab could not upgrade from 0.3.0 or 0.4.0](bug-f-lab-upgrades-only-across-versions.md)
- [F: Each new leader began the wait for a dead node again](bug-f-leaders-restart-the-wait-for-the-dead.md)
- [F: A move to a full disk was never planned anew](bug-f-move-to-a-full-disk.md)
- [F: A move waited for ever for a target that lacked memory](bug-f-move-to-a-node-without-memory.md)
- [F: A move never ended once its new set had lost its majority](bug-f-move-without-a-majority.md)
- [F: A full node with a very small limit lacks the memory to erase a purge](bug-f-no-memory-to-erase.md)
- [F: The simulated operator put no logs back beside an empty learner](bug-f-operator-misreads-a-count.md)
- [F: Peers kept purged text for a replica whose disk was full](bug-f-peers-keep-purged-parts.md)
- [F: A cluster below version 4 waits for good after a power cut just after a drain](bug-f-power-cut-after-an-early-drain.md)
- [F: With two replicas, a full one kept purged text on the other](bug-f-purge-beside-a-full-fellow.md)
- [F: A purge doesn't reach the files that are kept after a force](bug-f-purges-miss-kept-files.md)
- [F: The last two nodes waited for good after a restart right after a removal](bug-f-restart-right-after-a-removal.md)
- [F: A revoked key was told to come back when the disk has room](bug-f-revoked-key-on-a-full-disk.md)
- [F: A lone seed on a copy from before its first start founds a second cluster](bug-f-seed-from-before-its-first-start.md)
- [F: the backlog of a short stall was shed](bug-f-short-stall-is-shed.md)
- [F: Targets that were too small could be tried in turn for ever](bug-f-small-targets-are-tried-in-turn.md)
- [F: A search whose key had not been checked ended as `incomplete`, with no audit line](bug-f-unchecked-key-is-incomplete.md)
- [F: `verify` accepts changes to an archive's idempotency keys](bug-f-unsigned-idempotency-keys.md)
- [F: `verify` accepted changes to the unsigned parts of a manifest](bug-f-unsigned-parts-of-a-manifest.md)
- [F: writes are refused for a moment of lag](bug-f-writes-refused-for-a-moment-of-lag.md)
- [G: A collection was planned before all nodes had joined](bug-g-collection-before-all-have-joined.md)
- [G: A restarted Raft had a snapshot ahead of its state machine](bug-g-snapshot-ahead-of-the-state-machine.md)
