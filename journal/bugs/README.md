# The bugs

Each entry is about one bug that was found at `bcd56c1` or later: its cause, and its cure or the reason why it has none.
[Bugs found](../bugs-found.md) has the earlier ones. The letter in a file's name is that of the group in which the bug was mended.

## The families

Begin here. Each page has a family's invariant, the attempts to keep it, and what is open.

- [Disks that go back](families/disks-that-go-back.md)
- [Numbers that two histories share](families/numbers-of-two-histories.md)
- [The last copy of a write](families/the-last-copy.md)
- [Late and resent requests](families/late-and-resent-requests.md)
- [Loads that overwrite](families/loads-that-overwrite.md)
- [Where a message ends, and which it is](families/mail.md)
- [What a key or a production must not show](families/what-is-withheld.md)
- [Purges that miss a copy](families/purges-that-miss-a-copy.md)
- [Keys and signers that come back](families/keys-and-signers.md)
- [Memory and overload](families/memory-and-overload.md)

## The log and the replicas

- [A1: One loss of power destroyed acknowledged writes](log-and-replicas/bug-a1-torn-copy.md)
- [A2: Replaced seeds founded a second cluster](log-and-replicas/bug-a2-second-cluster.md)
- [A3: A disk of an earlier cluster erased a new one](log-and-replicas/bug-a3-foreign-disk.md)
- [A4: One old disk revived former voters](log-and-replicas/bug-a4-former-voters.md)
- [A5: Two old disks rolled the log back in silence](log-and-replicas/bug-a5-two-old-disks.md)
- [A6: A replaced lone voter founded an empty cluster](log-and-replicas/bug-a6-lone-voter.md)
- [A7: A log that had lost its end passed for a torn write](log-and-replicas/bug-a7-log-cut-short.md)
- [A8: A command that was refused before the log could still take effect](log-and-replicas/bug-a8-refusal-before-the-log.md)
- [A8: A refused purge or drop could still be carried out](log-and-replicas/bug-a8-refusal-is-final.md)
- [A8: A write that was refused for lack of room could take effect after the leader's restart](log-and-replicas/bug-a8-refusal-outlasts-a-restart.md)
- [A9: Writes to a lost shard were acknowledged](log-and-replicas/bug-a9-writes-to-a-lost-shard.md)
- [A10: A disk that was found after a forced recovery forked the cluster](log-and-replicas/bug-a10-found-disk.md)
- [A11: A forced recovery discarded the best log](log-and-replicas/bug-a11-distant-survivor.md)
- [A12: Removed nodes kept their votes](log-and-replicas/bug-a12-removed-voters.md)
- [A13: Nodes could not join once the seeds were gone](log-and-replicas/bug-a13-seeds-gone.md)
- [A fault run gave up before its first fault](log-and-replicas/bug-chaos-run-gives-up-at-its-first-refusal.md)
- [A client whose last answer was over 1,024 elections old was refused](log-and-replicas/bug-client-of-many-elections-ago.md)
- [A cluster below version 4 took the log of a foreign disk](log-and-replicas/bug-a-a-foreign-disk-before-the-name.md)
- [After a lost purge, searches were told to retry for ever](log-and-replicas/bug-a-a-lost-purge-invites-retries.md)
- [A refused fence let a force begin a new lineage](log-and-replicas/bug-a-a-refused-fence-begins-a-lineage.md)
- [A later copy of an abandoned log replaced the earlier one](log-and-replicas/bug-a-abandoned-copy-is-overwritten.md)
- [Voters that went back whole served without later writes while the witness was away](log-and-replicas/bug-a-absent-witness.md)
- [One voter of an earlier program outweighed the proof that a log was foreign](log-and-replicas/bug-a-an-earlier-voter-outweighs-a-contradiction.md)
- [A change of members during a forced round could begin a needless lineage](log-and-replicas/bug-a-change-of-members-in-a-forced-round.md)
- [A foreign disk made a restarting seed stop its own cluster](log-and-replicas/bug-a-claim-on-a-starting-seed.md)
- [A cluster of two stopped for good when its voter's disk was lost](log-and-replicas/bug-a-cluster-of-two.md)
- [Garbage collection dropped a damaged part in silence](log-and-replicas/bug-a-damage-that-only-a-sweep-saw.md)
- [The roll of a deposed leader named a node that had been removed](log-and-replicas/bug-a-deposed-roll.md)
- [A disk from more than 64 starts ago kept purged content](log-and-replicas/bug-a-disk-of-many-starts-ago.md)
- [Documents that only the replicas still had could not be got out](log-and-replicas/bug-a-documents-only-in-replicas.md)
- [Voters that went back whole served without writes that a draining node had seen](log-and-replicas/bug-a-draining-witness.md)
- [Voters that had gone back served on after they had dropped the only witness](log-and-replicas/bug-a-dropped-witness.md)
- [Voters helped an earlier program to elect a foreign log, and a node ignored that its marks didn't fit](log-and-replicas/bug-a-earlier-programs-fence-for-a-foreign-log.md)
- [Below version 4, earlier programs and lone voters still take a foreign log](log-and-replicas/bug-a-earlier-programs-take-a-foreign-log.md)
- [A node whose clock showed 1970 could not rejoin](log-and-replicas/bug-a-early-clock.md)
- [One failed sync during an erasure deleted intact unclaimed parts](log-and-replicas/bug-a-erasure-gave-up-intact-parts.md)
- [A file named after a replica kept a node from registering after a force](log-and-replicas/bug-a-file-taken-for-a-replica.md)
- [Unclaimed parts pinned their files for minutes](log-and-replicas/bug-a-files-pinned-by-unclaimed-parts.md)
- [A new folder was not synced again after a failure](log-and-replicas/bug-a-folder-not-synced.md)
- [A force that was meant for a missing node gave up a paused voter](log-and-replicas/bug-a-force-gives-up-a-paused-voter.md)
- [A force excused later roll calls, although the log that it had accepted was gone](log-and-replicas/bug-a-force-outlives-its-log.md)
- [A force waited for a node that it never asked](log-and-replicas/bug-a-force-waits-for-a-node-it-never-asks.md)
- [A forced fence could lose entries without a new lineage](log-and-replicas/bug-a-forced-fence.md)
- [Forcing the last voter could end the others](log-and-replicas/bug-a-forced-twice.md)
- [A foreign log without a name was elected beside a node's first mark](log-and-replicas/bug-a-foreign-log-beside-a-first-mark.md)
- [A foreign log from before version 4 was taken for a node's own](log-and-replicas/bug-a-foreign-log-without-a-name.md)
- [A foreign log without a name was elected if no node's mark named a commit](log-and-replicas/bug-a-foreign-log-without-a-witness.md)
- [A force was accepted and forgotten](log-and-replicas/bug-a-forgotten-force.md)
- [A former leader refuses its own log during an upgrade](log-and-replicas/bug-a-former-leader-refuses-its-log.md)
- [A voter that went back after another's survey spared both the roll call](log-and-replicas/bug-a-gone-back-after-the-survey.md)
- [A power loss could hide that a log had lost its end](log-and-replicas/bug-a-held-not-synced.md)
- [A joining node answered searches with 404](log-and-replicas/bug-a-joining-node-says-404.md)
- [Deleting the kept files lost writes](log-and-replicas/bug-a-kept-parts-deleted.md)
- [Voters that were far behind took good logs for foreign ones](log-and-replicas/bug-a-laggards-outvote-good-logs.md)
- [A large unclaimed part killed a small node at every start](log-and-replicas/bug-a-large-unclaimed-part.md)
- [Moves of shards whose last replica lacked a write took every slot for repairs](log-and-replicas/bug-a-last-replica-lacks-a-write.md)
- [The parts of the last writes were deleted if the log and the marks lost nothing else](log-and-replicas/bug-a-last-second-of-the-log.md)
- [The last voter refused its own marks after a crash right after the last removal](log-and-replicas/bug-a-last-voter-refuses-its-marks.md)
- [A leader that restarted during its own removal left the cluster without a leader](log-and-replicas/bug-a-leader-removes-itself.md)
- [A learner hid two old disks](log-and-replicas/bug-a-learner-hides-old-disks.md)
- [A node that restarted while it was getting a vote never got it](log-and-replicas/bug-a-learner-never-starts.md)
- [A lone voter refuses its own log beside a drained voter of an earlier program](log-and-replicas/bug-a-lone-voter-beside-a-drained-one.md)
- [A lone voter that knew of a former node didn't listen for later ones](log-and-replicas/bug-a-lone-voter-with-former-nodes.md)
- [A voter behind a slow link never got commands with long descriptions of nodes](log-and-replicas/bug-a-long-descriptions-on-a-slow-link.md)
- [A young cluster that had lost every log named no way out](log-and-replicas/bug-a-lost-logs-name-no-way-out.md)
- [An upgraded voter could not start on a disk that had been enough](log-and-replicas/bug-a-mapped-journal-fills-the-disk.md)
- [The mark of an earlier force let a shard serve without acknowledged writes](log-and-replicas/bug-a-mark-of-an-earlier-force.md)
- [A move ended while the new replica had a write only in memory](log-and-replicas/bug-a-move-ends-without-a-copy.md)
- [After a force, the new copies of a shard that had moved were deleted](log-and-replicas/bug-a-moved-in-the-lost-stretch.md)
- [A node that had moved never answered the roll call](log-and-replicas/bug-a-moved-node.md)
- [Moves of lost shards took every slot, so nothing was repaired](log-and-replicas/bug-a-moves-of-lost-shards-take-every-slot.md)
- [A voter got one snapshot after another from a leader with a tight disk](log-and-replicas/bug-a-one-snapshot-after-another.md)
- [A replica deleted its outdated files before it had read the peer's](log-and-replicas/bug-a-outdated-files-deleted-early.md)
- [A disk that came back after the node had run on another lost its parts](log-and-replicas/bug-a-own-disk-after-another.md)
- [A part that was only in the page cache passed for stored](log-and-replicas/bug-a-part-only-in-the-page-cache.md)
- [A patch by filter changed a later collection of the same name](log-and-replicas/bug-a-patch-reaches-a-later-namesake.md)
- [Pinned seeds no longer reached their bugs](log-and-replicas/bug-a-pinned-seeds-guard-nothing.md)
- [A purge of other documents deleted the parts that a start had kept](log-and-replicas/bug-a-purge-deletes-unclaimed-parts.md)
- [A serving node stayed ready although it could not replace a damaged part](log-and-replicas/bug-a-ready-with-a-damaged-part.md)
- [A node with a full disk was ready without a copy of what it had fetched](log-and-replicas/bug-a-ready-without-a-copy.md)
- [After a force that lost a purge, replicas waited for each other for good](log-and-replicas/bug-a-rebuilds-wait-for-each-other.md)
- [A node deleted the parts of a start that the log had lost](log-and-replicas/bug-a-reign-without-the-registration.md)
- [A removed node that was started again added ten entries a second to the log](log-and-replicas/bug-a-removed-node-fills-the-log.md)
- [Replaced seeds served an empty cluster while the other nodes were away](log-and-replicas/bug-a-replaced-seed.md)
- [After a force, the last replica was of no use if it was ahead of its own log](log-and-replicas/bug-a-replica-ahead-of-its-log.md)
- [`cluster add` reused an id, and overwrote the folders of live nodes](log-and-replicas/bug-a-reused-node-id.md)
- [A roll call didn't say that the missing node had a foreign disk](log-and-replicas/bug-a-roll-call-hid-a-foreign-disk.md)
- [A running voter kept no copy of a log that a foreign one replaced](log-and-replicas/bug-a-running-voters-keep-no-copy.md)
- [Salvage took a read error for a missing document](log-and-replicas/bug-a-salvage-misreads-a-document.md)
- [Salvage missed a purged document that was written again exactly as it was](log-and-replicas/bug-a-salvage-misses-a-purged-document-written-again.md)
- [Salvage still missed some repeated writes, and listed no doubt](log-and-replicas/bug-a-salvage-misses-a-repeat-beside-an-old-copy.md)
- [Salvage gave an old version as certain if the repeat's node had missed the last saved write](log-and-replicas/bug-a-salvage-misses-a-repeat-on-a-node-that-missed-all.md)
- [Salvage missed a repeated write that only nodes with older checkpoints had](log-and-replicas/bug-a-salvage-misses-a-repeat-on-lagging-nodes.md)
- [Salvage wrote a purged document, and missed a later version](log-and-replicas/bug-a-salvage-misses-a-repeat.md)
- [Salvage took a disk from before a forced recovery for one in use](log-and-replicas/bug-a-salvage-of-a-disk-from-before-the-force.md)
- [Salvage let an old folder's parts undo later writes](log-and-replicas/bug-a-salvage-of-a-lagging-disk.md)
- [Salvage passed a new collection's documents as those of a lost one](log-and-replicas/bug-a-salvage-of-a-number-used-twice.md)
- [Salvage left out a lost document that a new collection had been sent, and had deleted](log-and-replicas/bug-a-salvage-of-a-write-that-was-sent-again.md)
- [Salvage mixed two collections if the lost one's folders showed no force](log-and-replicas/bug-a-salvage-of-disks-that-show-no-force.md)
- [Salvage passed a new collection's documents for those of a lost one that had no checkpoint](log-and-replicas/bug-a-salvage-of-parts-alone.md)
- [Salvage mixed two clusters, and left out a history in silence](log-and-replicas/bug-a-salvage-of-two-histories.md)
- [Salvage passed a new collection's documents beside the unclaimed parts of a lost one](log-and-replicas/bug-a-salvage-of-unclaimed-parts-of-another-collection.md)
- [A second recovery called no roll, although the voter had never caught up](log-and-replicas/bug-a-second-recovery.md)
- [A seed that went on alone aborted when the other voters reached it](log-and-replicas/bug-a-seed-that-went-on-alone.md)
- [A voter whose old log named no other voter elected itself](log-and-replicas/bug-a-self-election.md)
- [Nodes that started before the voters took half a minute to find them](log-and-replicas/bug-a-slow-to-find-the-voters.md)
- [The spare file got writes refused for good](log-and-replicas/bug-a-spare-file-gets-writes-refused.md)
- [The test of a stuck search failed now and then](log-and-replicas/bug-a-stuck-search-test.md)
- [Three tests moved replicas to a node that was draining](log-and-replicas/bug-a-tests-moved-to-a-draining-node.md)
- [The model excused a new lineage that nobody had forced](log-and-replicas/bug-a-the-model-excused-any-lineage.md)
- [A kept part could be left without a copy](log-and-replicas/bug-a-torn-copy-of-a-kept-part.md)
- [The parts that a start keeps gave way to moves, and to a purge of one of their documents](log-and-replicas/bug-a-unclaimed-parts-give-way.md)
- [A node deleted whatever the log didn't name](log-and-replicas/bug-a-unexplained-data.md)
- [An unclaimed part that couldn't be read kept purged documents on the disk](log-and-replicas/bug-a-unreadable-unclaimed-part.md)
- [A witness of a single lost command never objected](log-and-replicas/bug-a-witness-of-one-command.md)
- [A resumed copy blamed its peer for zeros on its own disk](log-and-replicas/bug-a-zeros-in-a-half-copy.md)
- [A write that only its condition dated refilled a purged scope](log-and-replicas/bug-condition-is-no-date.md)
- [A late conditional write lifted a mark that had been loaded again](log-and-replicas/bug-condition-turns-the-guard-off.md)
- [A late upsert uncovered a text whose mark had been loaded again before its redaction](log-and-replicas/bug-confirmed-mark-before-a-redaction.md)
- [A cancelled move deleted the last copy of a shard](log-and-replicas/bug-f-cancelled-move-deletes-the-last-copy.md)
- [An older copy replaced the only files that had the writes before a purge](log-and-replicas/bug-f-copy-replaces-the-last-files-with-a-write.md)
- [One dead node stops a cluster whose voters have restarted together](log-and-replicas/bug-f-dead-node-stops-a-restart.md)
- [A drain outlasted the healing in one simulated run](log-and-replicas/bug-f-drain-outlasts-the-healing.md)
- [The lab could not upgrade from 0.3.0 or 0.4.0](log-and-replicas/bug-f-lab-upgrades-only-across-versions.md)
- [Each new leader began the wait for a dead node again](log-and-replicas/bug-f-leaders-restart-the-wait-for-the-dead.md)
- [A move to a full disk was never planned anew](log-and-replicas/bug-f-move-to-a-full-disk.md)
- [A move waited for ever for a target that lacked memory](log-and-replicas/bug-f-move-to-a-node-without-memory.md)
- [A move never ended once its new set had lost its majority](log-and-replicas/bug-f-move-without-a-majority.md)
- [The simulated operator put no logs back beside an empty learner](log-and-replicas/bug-f-operator-misreads-a-count.md)
- [A cluster below version 4 waits for good after a power cut just after a drain](log-and-replicas/bug-f-power-cut-after-an-early-drain.md)
- [The last two nodes waited for good after a restart right after a removal](log-and-replicas/bug-f-restart-right-after-a-removal.md)
- [A lone seed on a copy from before its first start founds a second cluster](log-and-replicas/bug-f-seed-from-before-its-first-start.md)
- [Targets that were too small could be tried in turn for ever](log-and-replicas/bug-f-small-targets-are-tried-in-turn.md)
- [A failed condition was refused as late, and not as a conflict](log-and-replicas/bug-failed-condition-is-late.md)
- [A write that was conditional on a fresh read was late for good](log-and-replicas/bug-fresh-condition-is-late-for-good.md)
- [A collection was planned before all nodes had joined](log-and-replicas/bug-g-collection-before-all-have-joined.md)
- [A restarted Raft had a snapshot ahead of its state machine](log-and-replicas/bug-g-snapshot-ahead-of-the-state-machine.md)
- [A cancelled split made the writes in flight fail](log-and-replicas/bug-cancelled-split-fails-writes.md)
- [A refused purge and a resent load made other writes late](log-and-replicas/bug-request-without-effect-makes-writes-late.md)
- [A salvage took one write with two numbers for a fork](log-and-replicas/bug-salvage-revived-write.md)
- [A salvage read the wrong one of two partly erased copies](log-and-replicas/bug-salvage-tied-copies.md)
- [A salvage gave purged content from behind a gap](log-and-replicas/bug-salvage-purge-before-a-gap.md)
- [A write across a split extended the wrong scope's chain](log-and-replicas/bug-homes-across-a-split.md)
- [After a force, revoked keys worked and held documents could be purged](log-and-replicas/bug-a-force-fails-open.md)
- [A force that lost a finished split lost the whole collection](log-and-replicas/bug-a-force-loses-a-split.md)
- [After a force, a lost snapshot's number showed other documents](log-and-replicas/bug-a-force-reuses-snapshot-numbers.md)
- [An added node's configuration named files of the operator's machine](log-and-replicas/bug-added-node-names-the-operators-files.md)
- [`cluster up` failed once a node had been removed](log-and-replicas/bug-cluster-up-fails-after-a-removal.md)
- [`cluster up` overwrote a cluster whose secrets had been put away](log-and-replicas/bug-cluster-up-overwrites-keys.md)
- [A drain whose target died waited out a pause of repairs](log-and-replicas/bug-drain-waits-out-a-pause.md)
- [The false alarm of a lost log, staged](log-and-replicas/bug-false-alarm-staged.md)
- [A force waited for a voter that had answered once and died](log-and-replicas/bug-force-waits-for-a-dead-voter.md)
- [A former lone voter that went back whole served alone](log-and-replicas/bug-former-lone-voter-serves-alone.md)
- [A founding of 32 nodes that did not end](log-and-replicas/bug-founding-that-never-ended.md)
- [Four voters in three zones stopped with one zone](log-and-replicas/bug-four-voters-in-three-zones.md)
- [A cluster that went on by itself after a power cut could serve without an acknowledged write](log-and-replicas/bug-going-on-by-itself-loses-a-write.md)
- [A large commit never landed on a slow link](log-and-replicas/bug-large-commit-on-a-slow-link.md)
- [A late release lifted a legal hold that had been placed again](log-and-replicas/bug-late-command-undoes-a-later-one.md)
- [What no node can notice when machines go back, and what that costs](log-and-replicas/bug-machines-that-all-go-back.md)
- [The migration let foreign data pass, which the node then replaced](log-and-replicas/bug-migration-passes-foreign-data.md)
- [Without direct IO, a part that a failed sync had dropped passed for stored](log-and-replicas/bug-page-cache-trusted-without-direct-io.md)
- [A half-upgraded cluster signed receipts that the old release refused](log-and-replicas/bug-receipt-of-a-half-upgraded-cluster.md)
- [Voters that kept restarting put off every repair](log-and-replicas/bug-restarts-put-off-repairs.md)
- [Importing a salvage changed the last bits of vectors](log-and-replicas/bug-salvage-changes-vector-bits.md)
- [A salvage withheld a document that was purged, written again and patched](log-and-replicas/bug-salvage-joins-copies-by-place.md)
- [A salvage took a resent write for a fork](log-and-replicas/bug-salvage-takes-a-resend-for-a-fork.md)
- [A returning voter overwrote the last copy of a log](log-and-replicas/bug-short-log-overwritten-after-a-force.md)
- [A slow copy of a hold's placing revived it after its release](log-and-replicas/bug-stalled-placing.md)
- [A slow request for automatic splits undid a later cancellation](log-and-replicas/bug-stalled-request-for-automatic-splits.md)
- [The published formula of a weighted sum omitted a rounding](log-and-replicas/bug-sum-formula-omits-rounding.md)
- [A collection got too few replicas because nodes had yet to join](log-and-replicas/bug-too-few-replicas-before-nodes-join.md)
- [A node served another cluster that was founded from the same configuration](log-and-replicas/bug-two-clusters-of-one-configuration.md)
- [A replica could not be set aside twice at one position of the log](log-and-replicas/bug-two-replicas-set-aside-under-one-name.md)
- [Writes to a lost shard were acknowledged until its replicas had found it lost](log-and-replicas/bug-writes-before-a-lost-shard-is-known.md)
- [A rejoining replica never caught up under load](log-and-replicas/bug-writes-outrun-a-rejoining-replica.md)
- [`status` said that any zone can be lost beside a full disk](log-and-replicas/bug-zone-verdict-beside-a-full-disk.md)
- [`status` said that any zone can be lost during an outage](log-and-replicas/bug-zone-verdict-during-an-outage.md)
- [The first backup after a force erased a hold that only the archive had](log-and-replicas/bug-backup-after-a-force-erases-a-hold.md)
- [A snapshot that a force had lost showed other documents after a restore](log-and-replicas/bug-restore-answers-a-snapshot-that-a-force-lost.md)
- [Two lone nodes with their configurations in one folder shared `cluster-id`](log-and-replicas/bug-configurations-share-a-cluster-id.md)
- [Open bugs that trials of the fixes found](log-and-replicas/open-bugs-of-the-fixes.md)
- [An added node had no audit log](log-and-replicas/bug-added-node-has-no-audit-log.md)
- [Cancellations that were sent together got `overloaded`](log-and-replicas/bug-cancellations-refuse-each-other.md)
- [A lone voter without marks served another cluster's data](log-and-replicas/bug-empty-marks-vouch-for-foreign-data.md)
- [A request that had waited in a paused node undid what came after it](log-and-replicas/bug-late-request-undoes-a-later-one.md)
- [A new leader ended the wait for the rest of a zone](log-and-replicas/bug-new-leader-ends-the-zone-wait.md)
- [Seeds on copies from before their first start founded a second cluster](log-and-replicas/bug-seeds-found-a-second-cluster.md)
- [Five hosts in three zones stopped when the zone with three of them was lost](log-and-replicas/bug-three-of-five-votes-in-one-zone.md)
- [Checks that no longer ran, and showed no bug once they did](log-and-replicas/checks-that-showed-no-bug.md)
- [An interrupted salvage left a cut file under its final name](log-and-replicas/bug-cut-salvage-looks-whole.md)
- [A client's first request could undo a later change](log-and-replicas/bug-first-request-is-undated.md)
- [A force carried out a drop or a purge that only the surviving voter had](log-and-replicas/bug-force-commits-a-lone-drop.md)
- [A late cancellation ended a split that had been asked for again](log-and-replicas/bug-late-cancellation-ends-a-repeated-split.md)
- [A damaged voter asked for a migration](log-and-replicas/bug-log-cut-off-before-its-id.md)
- [A request that waited inside a node undid what came after it](log-and-replicas/bug-request-waits-inside-a-node.md)
- [A client applied a write again, to a new collection of the same name](log-and-replicas/bug-retry-reaches-a-namesake.md)
- [A damaged replica that was behind kept a lost shard from being restored](log-and-replicas/bug-unchecked-replica-hides-a-loss.md)
- [`status` said that any zone can be lost beside a failing disk](log-and-replicas/bug-zone-verdict-beside-a-failing-disk.md)
- [A write that had waited through a stall undid a purge just after it](log-and-replicas/bug-purge-just-after-a-stall.md)
- [A dated request that waited in the network undid a purge](log-and-replicas/bug-dated-request-undoes-a-purge.md)
- [A late patch by filter undid a purge](log-and-replicas/bug-late-patch-undoes-a-purge.md)
- [The runbook's order after a force kept a lost purge from being repeated](log-and-replicas/bug-runbook-places-holds-before-purges.md)
- [`status` showed a node with a frozen disk as merely `up`](log-and-replicas/bug-status-gives-no-reason-for-a-zone.md)
- [An undated write just after a purge was refused needlessly](log-and-replicas/bug-write-after-a-purge-is-refused.md)
- [A collection that was opened during drains had one replica](log-and-replicas/bug-opened-with-one-replica.md)
- [A recovering voter refused on another's alarm, and didn't record it](log-and-replicas/bug-recovering-voter-marks-no-alarm.md)
- [A lone voter without marks took its own call for another node's](log-and-replicas/bug-lone-voter-heeds-its-own-call.md)
- [`go-on-without` failed, and never named the voter that it lacked](log-and-replicas/bug-failing-voter-is-never-named.md)
- [A salvage prefers a history with a gap](log-and-replicas/bug-salvage-prefers-a-history-with-a-gap.md)
- [A force reported success, and no leader came](log-and-replicas/bug-force-without-a-candidate.md)
- [A link that lost only large packets was never gone round](log-and-replicas/bug-link-loses-large-packets.md)
- [A shard stayed lost after a force, because a child of its split had no writes](log-and-replicas/bug-lost-split-with-an-empty-child.md)
- [After a drop, a pattern had two answers at one snapshot](log-and-replicas/bug-pattern-after-a-drop.md)
- [A salvage left out documents after a cancelled split](log-and-replicas/bug-salvage-after-a-cancelled-split.md)
- [After two forces a salvage gave an older version, or none](log-and-replicas/bug-salvage-after-two-forces.md)
- [A search that raced a drop blamed dead replicas](log-and-replicas/bug-search-that-races-a-drop.md)
- [A patch that added to a full list was acknowledged, and added nothing](log-and-replicas/bug-patch-adds-to-a-full-list.md)
- [A force back to a log from before version 6 suspended nothing](log-and-replicas/bug-force-to-an-old-log.md)

## Import and export

- [B1: a resumed import wiped tags](import-and-export/bug-b1-resume-wipes-tags.md)
- [B2: two custodians' copies became one document](import-and-export/bug-b2-custodians-merged.md)
- [B3: a mailbox was read as one message](import-and-export/bug-b3-mailbox-as-one-message.md)
- [B4: an unclosed quote swallowed the rest of a CSV file](import-and-export/bug-b4-unclosed-quote.md)
- [B5: HTML mail lost words](import-and-export/bug-b5-html-loses-words.md)
- [B6: the HTML part was dropped beside a plain one](import-and-export/bug-b6-html-part-dropped.md)
- [B7: flawed MIME was left encoded](import-and-export/bug-b7-mime-left-undecoded.md)
- [B8: text without a usable charset was garbled](import-and-export/bug-b8-charset-garbled.md)
- [B9: the column of texts was not found](import-and-export/bug-b9-text-column.md)
- [B10: A document that was marked and recoded was exported without a warning](import-and-export/bug-b10-marked-since-the-search.md)
- [B11: The console never checked a field of privilege that was added later](import-and-export/bug-b11-new-privilege-field.md)
- [B12: A tag typed right after `j` acted as shortcuts](import-and-export/bug-b12-typed-tag-goes-astray.md)
- [B13: Some conditions withheld nothing](import-and-export/bug-b13-misread-conditions.md)
- [B14: An omitted attribute was exported in `sort`](import-and-export/bug-b14-omitted-attribute-in-sort.md)
- [B15: `--ignore` kept nested attributes](import-and-export/bug-b15-ignore-nested.md)
- [B16: mail dates were misread](import-and-export/bug-b16-mail-dates.md)
- [B17: `like` took fullwidth `＊` and `？` for wildcards](import-and-export/bug-b17-fullwidth-wildcards.md)
- [B18: one message exhausted the memory](import-and-export/bug-b18-mail-exhausts-memory.md)
- [`--bring-back` failed for a key with a filter](import-and-export/bug-b-bring-back-from-a-closed-snapshot.md)
- [A byte order mark hid the first header](import-and-export/bug-b-byte-order-mark.md)
- [Files whose lines end in CR alone were one line](import-and-export/bug-b-carriage-returns.md)
- [The console exported a family that it said it withheld](import-and-export/bug-b-console-exports-a-withheld-family.md)
- [A deleted mailbox came back if its custodian had been corrected](import-and-export/bug-b-corrected-custodian-hides-a-deletion.md)
- [A tag with countless attributes stalled the import](import-and-export/bug-b-countless-attributes.md)
- [A header with countless parameters stalled the import](import-and-export/bug-b-countless-parameters.md)
- [A marked document that was deleted during the check was exported](import-and-export/bug-b-deleted-during-the-check.md)
- [A key that is no admin's added deleted mail again](import-and-export/bug-b-deleted-mail-and-write-keys.md)
- [A mailbox that was deleted as one document comes back once it has changed](import-and-export/bug-b-deleted-mailbox-has-changed.md)
- [A removed mailbox came back if an earlier copy of it was left](import-and-export/bug-b-earlier-copy-hides-a-removal.md)
- [An envelope at the end of a line joined two messages](import-and-export/bug-b-envelope-within-a-line.md)
- [A pasted envelope cut a message's attachments off](import-and-export/bug-b-envelope-within-a-part.md)
- [The console named only the last failed save](import-and-export/bug-b-failed-saves.md)
- [B: A key with a filter is refused some honest resumes](import-and-export/bug-b-filtered-key-cannot-always-resume.md)
- [A resume took the next custodian's mail for the same, if no acknowledgment had been saved](import-and-export/bug-b-first-resume-merges-custodians.md)
- [After a fork, the Python client returned another process's answer](import-and-export/bug-b-forked-clients-swap-answers.md)
- [A formula after a space of no width got no apostrophe](import-and-export/bug-b-formula-after-a-space-of-no-width.md)
- [A range index, a repeated column and a repeated nested key vanished](import-and-export/bug-b-given-values-vanish.md)
- [A mailbox that had been one document, and had grown, was doubled](import-and-export/bug-b-grown-mailbox-doubled.md)
- [An export missed a mark if the document was hidden for a moment](import-and-export/bug-b-hidden-for-a-moment.md)
- [A joint of two mailboxes can read as ordinary mail](import-and-export/bug-b-joint-reads-as-ordinary-mail.md)
- [A mailbox's last line was lost if it began with `From `](import-and-export/bug-b-last-line-taken-for-an-envelope.md)
- [A body's `From ` line cut its message](import-and-export/bug-b-lines-and-envelopes.md)
- [Invitations, odd headers and flawed HTML lost words without a mark](import-and-export/bug-b-mail-loses-words-unmarked.md)
- [A mailbox that ended in a colon took in the next one's first message](import-and-export/bug-b-mailbox-ends-in-a-colon.md)
- [A mailbox that ended in a quoting mark took in the next message](import-and-export/bug-b-mailbox-ends-in-a-quoting-mark.md)
- [An export missed a mark between two deletions](import-and-export/bug-b-mark-between-two-deletions.md)
- [An export missed a mark that was made in another scope](import-and-export/bug-b-mark-beyond-the-scope.md)
- [An export missed the mark of a document that looked unchanged](import-and-export/bug-b-mark-on-a-version-in-between.md)
- [A document that was marked and then deleted was exported](import-and-export/bug-b-marked-and-deleted.md)
- [A document that was marked and moved to another scope was exported](import-and-export/bug-b-marked-and-moved.md)
- [A text that was marked and then replaced was exported](import-and-export/bug-b-marked-and-replaced.md)
- [Python's `upload` dropped a named index](import-and-export/bug-b-named-index.md)
- [A key with a filter could not import a new custodian](import-and-export/bug-b-new-custodian-refused.md)
- [A missing blank line hid the first paragraph](import-and-export/bug-b-no-blank-line.md)
- [An import of mail failed during an upgrade without saying why](import-and-export/bug-b-no-hint-during-an-upgrade.md)
- [Removed mail came back if none of it was left](import-and-export/bug-b-no-mail-left.md)
- [An export's receipts held values of an omitted attribute](import-and-export/bug-b-omitted-attribute-in-receipts.md)
- [A nested timestamp in Parquet became an integer](import-and-export/bug-b-parquet-nested-timestamp.md)
- [Of two Parquet columns with one name, the last won](import-and-export/bug-b-parquet-repeated-column.md)
- [Parquet files were read unchecked](import-and-export/bug-b-parquet-unchecked.md)
- [A pasted envelope cost a plain message some words](import-and-export/bug-b-pasted-envelope-loses-words.md)
- [`tideline patch` reported a refusal for a patch that had taken effect](import-and-export/bug-b-patch-in-doubt-is-called-refused.md)
- [A private header was taken for the start of the body](import-and-export/bug-b-private-header.md)
- [A purged mailbox came back if it had changed and was given as new](import-and-export/bug-b-purged-mailbox-given-as-new.md)
- [`--rejects` truncated any file](import-and-export/bug-b-rejects-truncates.md)
- [An export produced a relative that was excluded by its id](import-and-export/bug-b-relative-excluded-by-its-id.md)
- [A key with a filter or scopes adds removed mail again](import-and-export/bug-b-removed-mail-and-confined-keys.md)
- [A mailbox that was purged as one document came back](import-and-export/bug-b-removed-mailbox-comes-back.md)
- [A repeat doubled an attachment](import-and-export/bug-b-renumbered-attachment.md)
- [A repeat brought back deleted and purged mail](import-and-export/bug-b-repeat-brings-mail-back.md)
- [A write key was refused its resume of new mail](import-and-export/bug-b-resume-after-a-purge.md)
- [A purge blocked a resume](import-and-export/bug-b-resume-after-a-purged-witness.md)
- [An import that was killed at its very end started afresh](import-and-export/bug-b-resume-after-a-silent-end.md)
- [A resume forgot the mail that had been set aside](import-and-export/bug-b-resume-forgets-rejects.md)
- [An import resumed into another cluster that had the same ids](import-and-export/bug-b-resume-into-a-copy.md)
- [A suspended import wiped tags when it woke after its resume](import-and-export/bug-b-resume-of-a-live-import.md)
- [A resume mistook which records were in](import-and-export/bug-b-resume-of-moved-records.md)
- [B: A resume removes the tags of what another command has imported far ahead](import-and-export/bug-b-resume-overwrites-far-ahead.md)
- [A reviewer's tag blocked a resume](import-and-export/bug-b-resume-refused-after-a-tag.md)
- [A resume wiped tags and brought purged mail back](import-and-export/bug-b-resume-replays-a-write.md)
- [A late resume skipped a write that never committed](import-and-export/bug-b-resume-skips-a-lost-write.md)
- [A resume from an older progress file, or with another key, wrote records again](import-and-export/bug-b-resume-without-its-keys.md)
- [A later message with the same boundary was taken for a part of the first](import-and-export/bug-b-same-boundary-joins-messages.md)
- [A message got words of the next sender's name](import-and-export/bug-b-senders-name-joins-a-message.md)
- [An unusual envelope after a colon was taken for text](import-and-export/bug-b-short-envelope-after-a-colon.md)
- [An import hung on a text path that named a pipe](import-and-export/bug-b-text-path-names-a-pipe.md)
- [A text full of control characters stopped an import](import-and-export/bug-b-text-too-long-as-json.md)
- [A message with an unusual envelope joined the one before it](import-and-export/bug-b-unusual-envelope.md)
- [A uuencoded file was neither read nor marked](import-and-export/bug-b-uuencoded-files.md)
- [A model's zero vector stops an import](import-and-export/bug-b-zero-vector-stops-an-import.md)
- [The asynchronous client sent a drop twice](import-and-export/bug-async-client-sends-a-drop-twice.md)
- [The messages of a chat were never embedded](import-and-export/bug-chat-is-not-embedded.md)
- [A chat's line passed for a list of recipients](import-and-export/bug-chat-line-passes-for-recipients.md)
- [Mail from Asia and the Pacific had no date](import-and-export/bug-date-with-an-unknown-zone.md)
- [A document was stored with another document's vector](import-and-export/bug-document-gets-anothers-vector.md)
- [Text was garbled by a guess at its encoding](import-and-export/bug-encoding-guessed.md)
- [An export imported as other documents](import-and-export/bug-export-imports-as-other-documents.md)
- [The first cures for changed and split mailboxes lost other mail](import-and-export/bug-first-cures-of-mailboxes-overreached.md)
- [A first record without a text emptied all documents](import-and-export/bug-first-record-without-text.md)
- [Flaws that leave valid HTML or a valid invitation lost words unmarked](import-and-export/bug-flaws-that-leave-valid-mail.md)
- [A CSV export could run a formula in a spreadsheet that splits at semicolons](import-and-export/bug-formula-after-a-semicolon.md)
- [A gateway's error made a stored write look refused](import-and-export/bug-gateways-error-passes-for-a-refusal.md)
- [Subjects and file names were garbled without a mark](import-and-export/bug-headers-garbled-unmarked.md)
- [A reviewer's key exported the families that it was told to withhold](import-and-export/bug-hidden-member-does-not-withhold-its-family.md)
- [The console exported a withheld family, and Tag all skipped relatives](import-and-export/bug-hiding-changes-a-results-families.md)
- [An upload over HTTP/2 stood still for 40 s](import-and-export/bug-http2-upload-stalls.md)
- [A changed mailbox brought back purged mail, and unmarked copies](import-and-export/bug-id-depends-on-neighbours.md)
- [A key with a line feed was printed in an error](import-and-export/bug-key-with-a-line-feed-is-printed.md)
- [A load file changed values unasked](import-and-export/bug-load-file-changes-values.md)
- [One long text aborted node after node](import-and-export/bug-long-text-aborts-nodes.md)
- [A tracked change of over 500 bytes lost its phrase](import-and-export/bug-long-tracked-change-loses-its-phrase.md)
- [An MMDF mailbox became one document](import-and-export/bug-mailbox-with-an-odd-beginning.md)
- [A mark in other words did not stop an export](import-and-export/bug-marks-in-other-words.md)
- [A sentence amid Finnish reached no vector](import-and-export/bug-model-never-reads-part-of-a-passage.md)
- [A number key removed a colleague's tag](import-and-export/bug-number-key-removes-a-colleagues-tag.md)
- [A long number was rounded into a keyword](import-and-export/bug-number-rounded-into-a-keyword.md)
- [NumPy's `NaT` stopped an upload](import-and-export/bug-numpy-nat-stops-an-upload.md)
- [A pause that had long ended stopped a later import](import-and-export/bug-old-pause-stops-an-import.md)
- [Asking for one mark exported documents with every other](import-and-export/bug-one-mark-waives-all.md)
- [A package gave away parts and relatives of withheld documents](import-and-export/bug-package-has-parts-of-withheld-documents.md)
- [A package did not list what its confirming receipt reveals](import-and-export/bug-package-hides-its-confirmation.md)
- [A package was refused once its matter had a new document](import-and-export/bug-package-is-refused-after-a-later-volume.md)
- [A package had the documents that an export had kept back](import-and-export/bug-package-shows-what-was-kept-back.md)
- [A path with an @ was cut as an address](import-and-export/bug-path-cut-as-an-address.md)
- [A lone search by meaning tripped its endpoint's limit on calls](import-and-export/bug-probe-trips-a-limit.md)
- [A purge made a package hand over what it had kept back](import-and-export/bug-purge-lifts-a-packages-guards.md)
- [An unrelated purge stopped a package](import-and-export/bug-purge-stops-a-package.md)
- [The Python client misread five kinds of argument](import-and-export/bug-python-misreads-arguments.md)
- [A Python ranking followed later changes to its filter](import-and-export/bug-ranking-follows-a-changed-filter.md)
- [An upload left the text of a repeated id half embedded](import-and-export/bug-repeated-id-is-half-embedded.md)
- [`import --replace` overwrote a reviewer's mark](import-and-export/bug-replace-overwrites-a-mark.md)
- [A reply that named only its parent began a new thread](import-and-export/bug-replies-that-name-only-a-parent.md)
- [A resent load listed an id twice](import-and-export/bug-resent-load-lists-an-id-twice.md)
- [A resent load that had taken effect got a final 403](import-and-export/bug-resent-load-reads-as-refused.md)
- [After a lost answer, `upload` erased a mark](import-and-export/bug-resent-upload-erases-a-mark.md)
- [A row was taken for a header](import-and-export/bug-row-taken-for-a-header.md)
- [Importing a salvage moved a date](import-and-export/bug-salvage-import-moves-a-date.md)
- [A sample took in a document that the reviewer never saw](import-and-export/bug-sample-takes-in-an-unseen-document.md)
- [The passages that are repeated for tracked changes have seams](import-and-export/bug-seams-of-readings.md)
- [`search_all` blamed the wrong search](import-and-export/bug-search-all-blames-another-search.md)
- [Senders and redirections were in no document](import-and-export/bug-sender-and-resent-vanish.md)
- [A message was split inside its attachment](import-and-export/bug-split-inside-an-attachment.md)
- [Two stray quotes swallowed the rows between them](import-and-export/bug-stray-quotes-swallow-rows.md)
- [Tables in a folder were skipped without a word](import-and-export/bug-table-skipped-unnamed.md)
- [A term list lost its area codes](import-and-export/bug-term-loses-its-area-code.md)
- [With a model, `upload` refused the third record of an id](import-and-export/bug-third-record-of-an-id-is-refused.md)
- [After a purge, an upload of numbered families sends nothing until its input ends](import-and-export/bug-upload-holds-numbered-families.md)
- [A word for "no parent" made one family of a whole collection](import-and-export/bug-word-for-no-parent-takes-the-collection.md)
- [A zone in a column's name was overlooked](import-and-export/bug-zone-in-a-column-name.md)
- [An export without texts overwrote them with an attribute](import-and-export/bug-attribute-overwrites-texts.md)
- [Some authors were not reduced to their addresses](import-and-export/bug-author-keeps-a-name.md)
- [An address that was added to an exported load file was not withheld](import-and-export/bug-edited-load-file-is-read-raw.md)
- [The same JSONL file again emptied a text](import-and-export/bug-repeat-empties-a-text.md)
- [A load file or mail with an underscore was skipped unnamed](import-and-export/bug-underscore-hides-a-load-file.md)
- [A date took the wrong zone, or lost its time](import-and-export/bug-zone-of-an-unused-time.md)
- [A bulk tag reached a family that was to be withheld](import-and-export/bug-bulk-tag-misses-a-hidden-member.md)
- [Tag all sent its patch after Cancel](import-and-export/bug-cancel-does-not-stop-tag-all.md)
- [The console's load file was tidied on import](import-and-export/bug-consoles-load-file-is-tidied.md)
- [Two custodians' copies of a message got different threads](import-and-export/bug-copies-get-different-threads.md)
- [A message was split within its Content-Length](import-and-export/bug-envelope-within-a-lone-length.md)
- [Records that shared a list all got its last values](import-and-export/bug-generator-reuses-a-list.md)
- [Mail without an extension beside a table was skipped unnamed](import-and-export/bug-hidden-mail-beside-a-table.md)
- [An upload wrote long after Ctrl-C](import-and-export/bug-interrupted-upload-writes-later.md)
- [A late copy of a load that had written nothing overwrote a later write](import-and-export/bug-late-copy-of-an-idle-load.md)
- [A load file's encoding garbled its text files](import-and-export/bug-load-files-encoding-garbles-its-texts.md)
- [A mark within metadata did not stop an export](import-and-export/bug-marks-within-metadata.md)
- [More ended an export without a word](import-and-export/bug-more-ends-an-export.md)
- [A CSV export of 0.7.0 lost an apostrophe on import](import-and-export/bug-older-csv-loses-an-apostrophe.md)
- [Mail that is pasted with its envelope splits a plain message](import-and-export/bug-pasted-envelope-splits-a-message.md)
- [Purged mail of 0.7.0 came back with other flags](import-and-export/bug-purged-mail-with-other-flags.md)
- [The export of a rerun had a family that was marked since](import-and-export/bug-rerun-exports-a-withheld-family.md)
- [The rerun of a sample exported the whole population](import-and-export/bug-rerun-of-a-sample-exports-all.md)
- [A phone's messages were not embedded](import-and-export/bug-sent-and-received-are-not-embedded.md)
- [A spreadsheet's term with a comma ran as a phrase](import-and-export/bug-term-with-a-comma-runs-as-a-phrase.md)
- [The export of a reviewer's rerun search had a family that was marked since](import-and-export/bug-rerun-of-a-filtered-receipt-exports-a-family.md)
- [A chat's message of numbers was not embedded](import-and-export/bug-three-numbers-pass-for-a-time.md)
- [`AsyncClient` failed in a fork](import-and-export/bug-async-client-in-another-loop.md)
- [The Python client kept a dead connection of HTTP/2](import-and-export/bug-http2-keeps-a-dead-connection.md)
- [JavaScript that paged by a huge integer ended short](import-and-export/bug-javascript-rounds-a-pages-end.md)
- [Mail with a malformed date silently got none](import-and-export/bug-malformed-date-is-dropped-silently.md)
- [A renamed mailbox brought purged mail back](import-and-export/bug-renamed-mailbox-brings-purged-mail-back.md)
- [An upload stopped when the main thread ended](import-and-export/bug-upload-after-the-main-thread.md)
- [What was added to an export was read as if it had been exported](import-and-export/bug-columns-added-to-an-export.md)
- [An edit of an export changed its untouched cells](import-and-export/bug-edits-hide-an-export.md)
- [Importing an unedited export erased the names of recipients](import-and-export/bug-export-erases-names.md)
- [Ctrl-C in `disclose` left documents beside the output](import-and-export/bug-interrupted-disclosure-leaves-documents.md)
- [A link to a search showed the hits of a rerun](import-and-export/bug-link-shows-a-reruns-hits.md)
- [A valid text was refused although its encoding was named](import-and-export/bug-named-encoding-is-doubted.md)
- [Python took a DataFrame's column for a whole table](import-and-export/bug-series-taken-for-a-table.md)
- [A first message stays out of the thread of its subject (open in part)](import-and-export/bug-subjects-thread-is-split.md)
- [The console exported a document with a value that its user had withheld](import-and-export/bug-withheld-value-is-added-later.md)
- [“Withhold them” brought other documents and fields into an export](import-and-export/bug-withholding-replaces-the-result.md)
- [An export that was saved anew overwrote texts](import-and-export/bug-export-saved-anew-overwrites-texts.md)
- [Tag all left the page at a sample's snapshot](import-and-export/bug-tag-all-stays-at-a-samples-snapshot.md)
- [Another `--set` brought purged mail back](import-and-export/bug-another-set-undoes-a-purge.md)
- [A day that was a number lost its time](import-and-export/bug-counted-day-loses-its-time.md)
- [A denial anywhere in a value cleared a mark of privilege](import-and-export/bug-denial-anywhere-clears-a-mark.md)
- [An empty text file hid the text in another column](import-and-export/bug-empty-text-file-hides-another.md)
- [The console's export of a rerun had documents with a withheld value](import-and-export/bug-export-of-a-rerun-forgets-withheld-values.md)
- [Importing mail again emptied a text that another tool had extracted](import-and-export/bug-mail-again-empties-an-extracted-text.md)
- [`--omit bcc` left the addresses in another column](import-and-export/bug-omit-leaves-addresses-as-written.md)
- [An overlay with `--no-text` overwrote texts](import-and-export/bug-overlay-overwrites-texts.md)
- [A package had the family of a message that was purged before the search](import-and-export/bug-package-has-the-family-of-an-earlier-purge.md)
- [After “More like this”, the receipts held a withheld document's text](import-and-export/bug-receipts-hold-a-withheld-example.md)
- [A resent load listed records as pending that its first try had skipped](import-and-export/bug-resent-load-asks-for-skipped-records.md)
- [Sorting a page's hits made a ranking skip matches](import-and-export/bug-sorted-page-moves-the-cursor.md)
- [A `!=` on a boolean hid a later mark from an export](import-and-export/bug-unequal-hides-a-later-mark.md)
- [“Withhold them” let another document move up into the export](import-and-export/bug-withholding-lets-the-next-move-up.md)
- [An address or a placeholder became a thread](import-and-export/bug-address-becomes-a-thread.md)
- [Another column's zone moved the dates](import-and-export/bug-another-column-gives-the-zone.md)
- [An arrow key saved "yes" on the way to "no"](import-and-export/bug-arrow-saves-a-choice-on-its-way.md)
- [Embedding one document again took a changed model for all](import-and-export/bug-one-document-takes-a-new-model.md)
- [Vectors of a changed model were mixed with the old ones](import-and-export/bug-changed-model-is-mixed-in.md)
- [The console's smaller dead ends](import-and-export/bug-consoles-small-dead-ends.md)
- [`--conversation` missed replies](import-and-export/bug-conversation-misses-replies.md)
- [A mailbox that was converted again came in twice](import-and-export/bug-converted-mailbox-comes-in-twice.md)
- [`disclose` kept quiet about a package that would not verify](import-and-export/bug-disclose-drops-its-verdict.md)
- [A marked message that was replaced or moved freed its attachments](import-and-export/bug-ended-version-frees-its-family.md)
- [An exported keyword was split in a new collection](import-and-export/bug-exported-keyword-is-split.md)
- [Families were sought in the wrong attribute](import-and-export/bug-families-in-another-attribute.md)
- [A key's filter hid the relative that should have stopped an export](import-and-export/bug-filter-hides-the-marked-relative.md)
- [Purged mail returned once it was flagged](import-and-export/bug-flags-within-a-stem.md)
- [A hit of All matters opened another document](import-and-export/bug-hit-of-all-matters-opens-another.md)
- [The hour that comes twice was guessed](import-and-export/bug-hour-that-comes-twice.md)
- [A later volume's list became one keyword](import-and-export/bug-later-volumes-list.md)
- [A load file changed carriage returns unasked](import-and-export/bug-load-file-changes-carriage-returns.md)
- [An import of mail failed half way through an upgrade](import-and-export/bug-mail-import-in-a-mixed-cluster.md)
- [Another `--from-lines` brought purged words back](import-and-export/bug-mail-is-cut-up-in-another-way.md)
- [Words in forms and in other markup were lost unmarked](import-and-export/bug-markup-loses-words.md)
- [`--move` copied mail without its marks](import-and-export/bug-moved-mail-is-copied.md)
- [Any negation passed for the decision to let a family go](import-and-export/bug-negation-passes-for-a-waiver.md)
- [New mail in an old collection lost its links](import-and-export/bug-new-mail-loses-its-links.md)
- [An upgraded firm could not search its old and new matters together](import-and-export/bug-old-and-new-token-rules.md)
- [A running import undid a purge](import-and-export/bug-purge-during-an-import.md)
- [A moved or renumbered family forgot its purged message](import-and-export/bug-moved-family-forgets-its-purged-message.md)
- [A mark missed the families of some load files](import-and-export/bug-parent-with-an-empty-family-cell.md)
- [A purged message freed its attachments](import-and-export/bug-purge-frees-its-family.md)
- [A key or a person with scopes imported purged mail](import-and-export/bug-purged-mail-and-keys-with-scopes.md)
- [A search ran with two thirds of its sentence](import-and-export/bug-query-is-cut-by-a-flaky-model.md)
- [Receipts lay beside an export, or went where they did harm](import-and-export/bug-receipts-lie-beside-an-export.md)
- [Tracked changes and footnotes glued words together](import-and-export/bug-redlines-glue-words.md)
- [Importing mail again undid a redaction, and kept garbled texts](import-and-export/bug-replacing-mail-undoes-a-redaction.md)
- [A resumed import skipped the mail that a flag had let in](import-and-export/bug-resume-skips-mail-that-a-flag-lets-in.md)
- [What a salvage wrote could not be imported](import-and-export/bug-salvage-cannot-be-imported.md)
- [A slip sheet or a move let purged mail back in](import-and-export/bug-slip-sheet-or-move-frees-purged-mail.md)
- [On imported mail the console saved tags among the thread's links](import-and-export/bug-tags-go-into-thread-links.md)
- [Tags on several lines became one tag](import-and-export/bug-tags-on-several-lines.md)
- ["Try again" undid a later mark](import-and-export/bug-try-again-undoes-a-later-mark.md)
- [A load file with two senders in a cell closed its collection to mail](import-and-export/bug-two-senders-stop-mail.md)
- [`Last Updated Date` lost its time](import-and-export/bug-updated-date-loses-its-time.md)
- [An upload went on in a new collection of the same name](import-and-export/bug-upload-goes-on-in-a-namesake.md)
- [UTF-8 under an older label was garbled unmarked](import-and-export/bug-utf-8-under-an-older-label.md)
- [One vector of NaN stopped an import for good](import-and-export/bug-vector-of-nulls-stops-an-import.md)
- [Bringing deleted mail back undid its redaction](import-and-export/bug-bringing-back-undoes-a-redaction.md)
- [A waiver handed over a text that was only flagged for redaction](import-and-export/bug-flagged-before-it-was-redacted.md)
- [A forward brought parts of a purged message back](import-and-export/bug-forward-brings-purged-parts-back.md)
- [`--withhold-families` was refused in a matter of loose files](import-and-export/bug-loose-files-need-a-family.md)
- [One write that marked a message and took it away freed its family](import-and-export/bug-marked-and-moved-at-once.md)
- [A purged Message-ID didn't count between load files and mailboxes](import-and-export/bug-message-id-of-a-load-file.md)
- [A purged document's number was taken for its family's](import-and-export/bug-number-taken-for-a-family.md)
- [A cleared mark kept a family back, if its document had no text](import-and-export/bug-overlay-keeps-a-cleared-mark.md)
- [A purge freed a thread that its mark had withheld](import-and-export/bug-purge-frees-a-thread.md)
- [A purged attachment came back under another number](import-and-export/bug-purged-attachment-under-another-number.md)
- [A replacing load wrote purged mail over its slip sheet](import-and-export/bug-replacing-load-refills-a-slip-sheet.md)
- [Replacing mail restored a redacted source](import-and-export/bug-replacing-mail-restores-a-source.md)
- [A tag with a digit in `thread_links` stopped no export](import-and-export/bug-tag-with-a-digit-in-thread-links.md)
- [`w5` and `within 5` in a term list were searched as phrases](import-and-export/bug-loose-distance-is-a-phrase.md)
- [A purged attachment came back in a forward, or after its message had changed](import-and-export/bug-purged-attachment-in-another-form.md)
- [Purged mail without a Message-ID came back in other bytes](import-and-export/bug-purged-mail-without-a-message-id.md)
- [A key with a filter loaded a purged message from a load file](import-and-export/bug-filtered-key-loads-a-purged-message.md)
- [`--withhold-families` exported an attachment because other documents shared a value](import-and-export/bug-large-group-frees-a-family.md)
- [A purged attachment came back through the import of an export](import-and-export/bug-export-brings-a-purged-attachment-back.md)
- [A purged draft kept unrelated mail out](import-and-export/bug-purged-draft-keeps-others-out.md)
- [Importing a volume again undid a clawback and a redaction](import-and-export/bug-replacing-a-volume-undoes-a-clawback.md)
- [A family in two batches lost a redaction, or got a purged attachment back](import-and-export/bug-clients-judge-families-across-batches.md)
- [An attached memo was taken for purged mail](import-and-export/bug-memo-is-taken-for-purged-mail.md)
- [A deleted document brought the old model's vector back](import-and-export/bug-deleted-document-brings-an-old-vector-back.md)
- [A volume undid a clawback under other names of its columns](import-and-export/bug-clawback-is-undone-under-other-columns.md)
- [An export followed a chain of parents only one step](import-and-export/bug-export-follows-parents-one-step.md)
- [After a change of model, a sentence met an old snapshot's vectors](import-and-export/bug-sentence-meets-an-old-snapshots-vectors.md)
- [A purged attachment came back apart from its message](import-and-export/bug-purged-attachment-returns-apart-from-its-message.md)
- [A chain of parents broke in five ways](import-and-export/bug-chains-of-parents-break.md)
- [The cures for chains of parents tied too much, and let two purged attachments in](import-and-export/bug-cures-for-parents-go-too-far.md)
- [Readings of a whole page made false phrases, copies of files and texts too large to store](import-and-export/bug-whole-readings-reach-too-far.md)
- [`--families` missed parents with an empty cell](import-and-export/bug-families-adds-only-equal-values.md)
- [A `0` made one family of all loose files](import-and-export/bug-zero-joins-loose-files.md)
- [A redacted recipient came back in another order or case](import-and-export/bug-redacted-recipient-returns-in-another-order.md)
- [An old export brings the vectors of an old model back](import-and-export/bug-old-export-brings-old-vectors.md)
- [A request over HTTP/2 waited out its timeout behind a proxy](import-and-export/bug-http2-request-misses-a-goaway.md)
- [A tracked letter took a word out of its phrase](import-and-export/bug-tracked-letter-breaks-a-phrase.md)
- [A load file brought a purged attachment back](import-and-export/bug-load-file-brings-a-purged-attachment-back.md)
- [Purged mail came back under other names of its columns](import-and-export/bug-purged-mail-returns-under-other-columns.md)
- [A plain forward, and a saved message in an export, brought a purged attachment back](import-and-export/bug-forward-brings-a-purged-attachment-back.md)
- [`w10 year` and `within twelve words of` were searched as phrases](import-and-export/bug-more-loose-distances.md)

## Archives, receipts and purges

- [C1: a backup that could not be restored](archives-and-purges/bug-c1-run-too-long.md)
- [C2: a restore forgot idempotency keys](archives-and-purges/bug-c2-keys-after-restore.md)
- [C3: a lost snapshot was answered after a second restore](archives-and-purges/bug-c3-lost-snapshots.md)
- [C4: a restore took an erasure that no purge explains](archives-and-purges/bug-c4-unexplained-erasure.md)
- [C5: a patch of a deleted document was acknowledged after a restore](archives-and-purges/bug-c5-patch-after-restore.md)
- [C6: a restored archive's keys were trusted for every collection](archives-and-purges/bug-c6-inherited-keys.md)
- [C7: `verify` passed a saved answer whose content was forged](archives-and-purges/bug-c7-forged-content.md)
- [C8: purged text in the draft of an interrupted backup](archives-and-purges/bug-c8-drafts-in-archive.md)
- [C9: a patch that raced a purge was never erased](archives-and-purges/bug-c9-patch-races-purge.md)
- [C10: a refused backup had stored the other history](archives-and-purges/bug-c10-refused-backup.md)
- [C11: after a rotation the list had no key in use](archives-and-purges/bug-c11-keys-after-a-rotation.md)
- [C12: commands did not sync their folders](archives-and-purges/bug-c12-unsynced-folders.md)
- [C13: no backup ended while purges went on](archives-and-purges/bug-c13-backup-under-purges.md)
- [C14: a stolen key got false hits VERIFIED, even after a rotation](archives-and-purges/bug-c14-stolen-key.md)
- [C15: a search near 64 MiB got a receipt that could not be rerun](archives-and-purges/bug-c15-receipt-too-large.md)
- [An archive's idempotency keys could stop all writes for a day](archives-and-purges/bug-c-archive-keys-stop-writes.md)
- [A restored archive moved a retired key's end for every collection](archives-and-purges/bug-c-archive-revives-a-key.md)
- [A backup deleted signing keys from an archive](archives-and-purges/bug-c-backup-forgets-signing-keys.md)
- [Honest backups were refused after a restore in which 0.4.0 had a part](archives-and-purges/bug-c-backup-refused-after-an-older-restore.md)
- [A basis outlasted the purge of vectors that it was fitted on](archives-and-purges/bug-c-basis-after-a-purge.md)
- [A verdict on a condition didn't mention a purge at its head](archives-and-purges/bug-c-condition-hides-a-purge.md)
- [The console confirmed a saved answer whose hits were altered](archives-and-purges/bug-c-console-confirms-altered-hits.md)
- [Backups did not notice a damaged file](archives-and-purges/bug-c-damaged-archive-file.md)
- [A drop at the end of a backup deleted the archive's idempotency keys](archives-and-purges/bug-c-drop-during-a-backup-deletes-keys.md)
- [`erasing` left out a node that was down during a drop and a restore](archives-and-purges/bug-c-erasing-after-a-drop.md)
- [`erasing` left out a node that had lost its replicas while it was down](archives-and-purges/bug-c-erasing-of-former-holders.md)
- [Purged content stays on a disk that has no room to erase it](archives-and-purges/bug-c-erasure-without-room.md)
- [A retired key signed for later snapshots if its rotation had been forgotten](archives-and-purges/bug-c-forgotten-rotation.md)
- [One seal could make all later backups unrestorable](archives-and-purges/bug-c-highest-seal.md)
- [An honest backup of a dropped collection was refused as if it were forged](archives-and-purges/bug-c-honest-backup-after-a-drop.md)
- [A second restore let an inherited key sign for writes after the first](archives-and-purges/bug-c-inherited-key-after-a-second-restore.md)
- [An honest receipt was called untrusted after an earlier archive had replaced its own](archives-and-purges/bug-c-inherited-key-after-an-earlier-restore.md)
- [A key that came with an archive could sign for later writes](archives-and-purges/bug-c-inherited-key-signs-later.md)
- [A key that had outlived its log gained from every later rotation](archives-and-purges/bug-c-kept-key-and-a-second-rotation.md)
- [A retired key signed for a collection that came after its retirement](archives-and-purges/bug-c-key-retired-before-a-restore.md)
- [An honest receipt was refused if its key had outlived its log](archives-and-purges/bug-c-key-that-outlived-its-log.md)
- [The keys of an archive could take a leader past its memory limit](archives-and-purges/bug-c-keys-of-an-archive-fill-a-leader.md)
- [A large patch was refused for as long as purges went on](archives-and-purges/bug-c-large-patch-beside-purges.md)
- [A restore of all collections failed on lost+found](archives-and-purges/bug-c-lost-and-found.md)
- [A merge made a file that the disk had no room to erase from](archives-and-purges/bug-c-merge-outgrows-the-room.md)
- [An erasure waits for ever on a disk that writes have filled (partly open)](archives-and-purges/bug-c-no-room-to-erase.md)
- [Purged content stayed in a part that had been expired twice](archives-and-purges/bug-c-part-that-was-expired-twice.md)
- [A purge was abandoned if its client hung up](archives-and-purges/bug-c-purge-hang-up.md)
- [A draft whose removal had failed kept purged content](archives-and-purges/bug-c-purged-content-in-a-draft.md)
- [A rerun had less time than its report](archives-and-purges/bug-c-rerun-timeouts.md)
- [A rerun after a purge got its time twice](archives-and-purges/bug-c-rerun-twice-its-time.md)
- [A collection could not be restored in the memory that it was loaded in](archives-and-purges/bug-c-restore-in-little-memory.md)
- [After a force and a restore, writes that were sent again were acknowledged and not applied](archives-and-purges/bug-c-restore-inherits-keys-of-a-forced-log.md)
- [A repeated restore stopped at a collection that had been backed up again](archives-and-purges/bug-c-restore-stops-at-a-restored-collection.md)
- [A retired key was in use again if its node joined after the restore](archives-and-purges/bug-c-retired-key-joins-after-the-restore.md)
- [A retired key was in use again after its rotation was lost with the log](archives-and-purges/bug-c-rotation-lost-with-the-log.md)
- [After a force, a rotation missed the key of a node that was down](archives-and-purges/bug-c-rotation-misses-a-lost-key.md)
- [A retired key signed for later snapshots in a cluster that had restored the archive](archives-and-purges/bug-c-rotations-that-a-list-lacks.md)
- [A backup that raced a rotation was sealed by a retired key](archives-and-purges/bug-c-seal-races-a-rotation.md)
- [An honest receipt from a lost log was refused after a second restore](archives-and-purges/bug-c-second-restore-forgets-a-lost-log.md)
- [A second rotation let a stolen key sign for more snapshots](archives-and-purges/bug-c-second-rotation.md)
- [A disk of 150 MB took no write](archives-and-purges/bug-c-small-disk-took-no-write.md)
- [A purge took the room of its own erasure](archives-and-purges/bug-c-small-erasure.md)
- [Writes to another collection took the room that an erasure needs](archives-and-purges/bug-c-smaller-files-take-the-room.md)
- [A snapshot from before the creation was refused after a restore](archives-and-purges/bug-c-snapshot-before-creation.md)
- [While purges kept coming, no erasure ended](archives-and-purges/bug-c-stream-of-purges-ends-no-erasure.md)
- [Purged content stayed in a resent part](archives-and-purges/bug-c-traces-of-a-purge.md)
- [Two backups into one archive had no lock](archives-and-purges/bug-c-two-backups.md)
- [A later backup closed the runbook's way back from an upgrade](archives-and-purges/bug-c-way-back-overwritten.md)
- [Forged content could still be hidden in a saved answer](archives-and-purges/bug-c-ways-round-verify.md)
- [A slow write was expired by its own parts](archives-and-purges/bug-c-write-expired-by-its-own-parts.md)
- [A drop that raced a purge left the purged text in the archive](archives-and-purges/bug-drop-races-a-purge.md)
- [`erasing` left out a replica that still had the purged parts](archives-and-purges/bug-f-erasing-leaves-out-a-holder-of-parts.md)
- [`verify` accepted a false length of a file in a manifest](archives-and-purges/bug-f-false-length-in-a-manifest.md)
- [A full node with a very small limit lacks the memory to erase a purge](archives-and-purges/bug-f-no-memory-to-erase.md)
- [Peers kept purged text for a replica whose disk was full](archives-and-purges/bug-f-peers-keep-purged-parts.md)
- [With two replicas, a full one kept purged text on the other](archives-and-purges/bug-f-purge-beside-a-full-fellow.md)
- [F: A purge doesn't reach the files that are kept after a force](archives-and-purges/bug-f-purges-miss-kept-files.md)
- [`verify` accepts changes to an archive's idempotency keys](archives-and-purges/bug-f-unsigned-idempotency-keys.md)
- [`verify` accepted changes to the unsigned parts of a manifest](archives-and-purges/bug-f-unsigned-parts-of-a-manifest.md)
- [`open_only` gave two answers at one snapshot after a restore](archives-and-purges/bug-open-only-forgets-a-closing.md)
- [A refused purge of a scope made writes late](archives-and-purges/bug-refused-purge-makes-writes-late.md)
- [A rerun blamed a purge for a hidden document](archives-and-purges/bug-rerun-blames-a-purge.md)
- [A purge that raced with a hold on one scope was called an overload](archives-and-purges/bug-purge-races-a-hold-on-a-scope.md)
- [A filter hid the moves of a very large write](archives-and-purges/bug-filter-hides-a-move.md)
- [A backup's late deletion broke the next one](archives-and-purges/bug-a-late-deletion.md)
- [A write that a node had accepted didn't restore under the same limit](archives-and-purges/bug-accepted-write-does-not-restore.md)
- [After a restore on other shards, the archive refused every backup](archives-and-purges/bug-archive-refuses-its-restored-collection.md)
- [A backup deleted the user's own files](archives-and-purges/bug-backup-deletes-a-users-files.md)
- [Any backup stranded an interrupted restore](archives-and-purges/bug-backup-strands-a-restore.md)
- [A backup could lack the idempotency keys of its own writes](archives-and-purges/bug-backup-takes-keys-of-another-history.md)
- [`check-archive` called a sound archive damaged](archives-and-purges/bug-check-beside-a-backup.md)
- [Many commands didn't fail over](archives-and-purges/bug-commands-do-not-fail-over.md)
- [A drop never reached quarantined files](archives-and-purges/bug-drop-misses-kept-files.md)
- [`backup --recipient` left dropped collections readable](archives-and-purges/bug-encryption-passes-over-dropped-collections.md)
- [`erasing` was empty before the nodes had cleared their parts, or a dropped collection](archives-and-purges/bug-erasing-ends-before-the-sweep.md)
- [`erasing` was empty for a moment when a cancelled split began again](archives-and-purges/bug-erasing-forgets-a-cancelled-split.md)
- [`erasing` left out a node that had given a shard away and still had its parts](archives-and-purges/bug-former-holder-keeps-parts.md)
- [`key root FILE` destroyed `FILE.new`](archives-and-purges/bug-key-root-overwrites-a-file.md)
- [Later purges kept a full replica from being emptied](archives-and-purges/bug-later-purges-put-off-an-emptying.md)
- [On a store without deletion, one killed backup failed all later ones](archives-and-purges/bug-leftover-fails-every-backup.md)
- [A signing key that a force had lost could return to use, or vanish from the list](archives-and-purges/bug-lost-signing-key-returns.md)
- [A restore into a new cluster used the numbers of lost snapshots again](archives-and-purges/bug-new-cluster-reuses-lost-snapshots.md)
- [A purge never ended on a nearly full disk](archives-and-purges/bug-no-room-to-sweep.md)
- [A purge just before a drop never reached the archive](archives-and-purges/bug-purge-before-a-drop.md)
- [A purge never reached an archive, although backups succeeded](archives-and-purges/bug-purge-under-a-reused-number.md)
- [A restore misstated the last purge](archives-and-purges/bug-restore-misstates-the-last-purge.md)
- [After `restore --lost-shard`, no purge of any collection ended](archives-and-purges/bug-restored-shard-stops-all-purges.md)
- [A resumed backup didn't say that a bucket keeps purged text](archives-and-purges/bug-resumed-backup-omits-a-warning.md)
- [A retired key's ending dropped a held follower](archives-and-purges/bug-retired-key-ends-a-follower.md)
- [A salvage gave purged text from a closed matter's quarantine](archives-and-purges/bug-salvage-trusts-a-closing-for-its-quarantine.md)
- [A slow download from S3 was not repeated](archives-and-purges/bug-slow-download-is-not-repeated.md)
- [Uploads starved each other on a slow link](archives-and-purges/bug-uploads-starve-each-other.md)
- [A user's `manifest.json` stopped backups and restores](archives-and-purges/bug-users-manifest-stops-backups.md)
- [`verify` rejected true answers of a half-upgraded cluster](archives-and-purges/bug-verify-rejects-answers-of-an-upgrade.md)
- [After a rehearsal, a replaced site could release holds](archives-and-purges/bug-word-after-a-rehearsal-unfences-a-site.md)
- [Bugs of archives and receipts that stay open](archives-and-purges/open-bugs-of-archives.md)
- [The `backup` of 0.7.0 was not refused by an upgraded node](archives-and-purges/bug-backup-across-releases-is-not-refused.md)
- [After a restore, a backup erased a hold that only its archive had](archives-and-purges/bug-backup-erases-a-hold-after-a-restore.md)
- [A repeated encryption succeeded although the plain files were still there](archives-and-purges/bug-encryption-forgets-plain-files.md)
- [After a force, a purge ended although a stopped node had the text](archives-and-purges/bug-erasing-omits-a-node-after-a-force.md)
- [A killed backup's upload brought purged text back](archives-and-purges/bug-late-upload-brings-purged-text-back.md)
- [The kept files of a lost collection kept every purge from ending](archives-and-purges/bug-lost-collection-stops-all-purges.md)
- [For a shard that served, `restore --lost-shard` said to drop the collection](archives-and-purges/bug-lost-shard-advises-a-drop.md)
- [A restore that went on with a fork's archive swallowed a write](archives-and-purges/bug-restore-goes-on-with-a-fork.md)
- [A purge from before the upgrade was forgotten once a restore had undone it](archives-and-purges/bug-earlier-purge-is-not-owed.md)
- [A purge didn't reach the files that a force had kept before cluster version 5](archives-and-purges/bug-purge-misses-old-kept-replicas.md)
- [With two archives, repeating a purge for one made the other's backups fail](archives-and-purges/bug-two-archives-owe-each-others-purge.md)
- [An undone purge counted as repeated although some of its documents were back](archives-and-purges/bug-undone-purge-is-sampled.md)
- [An honest backup was called untrusted after a restore elsewhere and a drop](archives-and-purges/bug-dropped-restore-is-untrusted.md)
- [After a force, only some nodes knew that a purge had not ended](archives-and-purges/bug-erasing-depends-on-who-answers.md)
- [A history that a purge overtook said that there had been no document](archives-and-purges/bug-history-denies-a-document-beside-a-purge.md)
- [A late write put purged text back on the disks](archives-and-purges/bug-late-write-stores-purged-text.md)
- [`tideline purge` gave up while a backup held purges back](archives-and-purges/bug-purge-command-gives-up-beside-a-backup.md)
- [A copy that didn't fit in memory kept a purge from ending](archives-and-purges/bug-unfitting-copy-holds-up-a-purge.md)
- [Notes of uploads pile up where nothing may be deleted](archives-and-purges/bug-upload-notes-pile-up.md)
- [The test of a purge looked for the content before every disk had it](archives-and-purges/bug-purge-test-raced-the-third-disk.md)
- [A new attribute spoiled the receipts of a search of several matters](archives-and-purges/bug-added-attribute-spoils-a-receipt.md)
- [A backup advised deleting another matter's manifest](archives-and-purges/bug-advice-deletes-a-namesake.md)
- [After a force, a backup overwrote what the log had lost](archives-and-purges/bug-backup-after-a-force-ends-a-matter.md)
- [A backup on another machine deleted a closed matter](archives-and-purges/bug-backup-deletes-a-closed-matter.md)
- [`check-archive` passed damaged keys and grants](archives-and-purges/bug-check-passes-damaged-keys.md)
- [A closing between two pages lost hits of a ranking](archives-and-purges/bug-closing-between-pages.md)
- [A follower never took a closing by a new signing key](archives-and-purges/bug-closing-by-a-new-key-is-never-followed.md)
- [A closing forgot an acknowledged split](archives-and-purges/bug-closing-forgets-a-split.md)
- [Closing a matter ended the warnings of an undone purge](archives-and-purges/bug-closing-silences-an-undone-purge.md)
- [A closing trusted files that were never synced](archives-and-purges/bug-closing-trusts-unsynced-files.md)
- [A matter that had once been large closed, and could not be opened](archives-and-purges/bug-culled-matter-cannot-be-opened.md)
- [A restore by name took a damaged ending for none](archives-and-purges/bug-damaged-ending-loses-a-hold.md)
- [Documents went to a remote store without TLS](archives-and-purges/bug-documents-go-to-a-plain-store.md)
- [A drill took the archive from the first site](archives-and-purges/bug-drill-takes-the-archive.md)
- [A restored cluster recorded its drop only in the archive that it came from](archives-and-purges/bug-drop-misses-another-archive.md)
- [A drop left a purged document in the archive for good](archives-and-purges/bug-drop-strands-a-purge.md)
- [An archive without a collection forgot its recipients](archives-and-purges/bug-empty-archive-forgets-its-recipients.md)
- [The first site overwrote a promotion in a network folder](archives-and-purges/bug-first-site-overwrites-a-promotion.md)
- [A follower forgot the key of a load that wrote nothing](archives-and-purges/bug-follower-forgets-a-loads-key.md)
- [No archive verified a follower's receipt](archives-and-purges/bug-followers-receipt-cannot-be-verified.md)
- [Going back to the first site left out its closed matters](archives-and-purges/bug-going-back-loses-closed-matters.md)
- [A hold on a mistyped scope was confirmed, and protected nothing](archives-and-purges/bug-hold-on-a-mistyped-scope.md)
- [After an opening, purges missed the quarantine, and a salvage gave purged text](archives-and-purges/bug-kept-data-after-an-opening.md)
- [A late load refilled a purged matter](archives-and-purges/bug-late-load-refills-a-scope.md)
- [A late put of the manifest ruined a closed matter](archives-and-purges/bug-late-manifest-ruins-a-closed-matter.md)
- [A lifecycle rule could expire a closed matter](archives-and-purges/bug-lifecycle-rule-expires-the-only-copy.md)
- [A restore by name hid that the last writes were elsewhere](archives-and-purges/bug-named-restore-hides-the-last-writes.md)
- [A node without its mount closed a matter onto its own disk](archives-and-purges/bug-node-closes-onto-its-own-disk.md)
- [A matter that was opened at another cluster applied a resent write again](archives-and-purges/bug-opening-forgets-idempotency-keys.md)
- [A restore changed a pattern's answer at an old snapshot](archives-and-purges/bug-pattern-after-a-restore.md)
- [A paused node closed a matter after its opening](archives-and-purges/bug-paused-node-closes-again.md)
- [A promoted site recorded a held matter as dropped](archives-and-purges/bug-promoted-site-records-a-false-drop.md)
- [A promotion left an attribute out of the scopes' hash chains](archives-and-purges/bug-promotion-leaves-an-attribute-out.md)
- [A purge missed an unfinished copy in the quarantine](archives-and-purges/bug-purge-misses-an-unfinished-copy.md)
- [A closing read back from the page cache](archives-and-purges/bug-read-back-from-the-page-cache.md)
- [After a restore, a receipt that listed a later matter was refused](archives-and-purges/bug-receipt-with-a-later-matter.md)
- [One 403 let a revoked key through a promotion](archives-and-purges/bug-refused-read-counts-as-absence.md)
- [A removed node kept its quarantined files](archives-and-purges/bug-removed-node-keeps-its-quarantine.md)
- [A follower was dropped and made again when its first site opened it](archives-and-purges/bug-reopened-follower-is-dropped.md)
- [A drop that a gateway repeated destroyed the next collection](archives-and-purges/bug-repeated-drop.md)
- [A repeated promotion skipped what the first try had left](archives-and-purges/bug-repeated-promotion-skips-a-matter.md)
- [A drop and a restore doubled the kept idempotency keys](archives-and-purges/bug-restore-doubles-the-keys.md)
- [A restore narrowed a hold that was widened while its matter was closed](archives-and-purges/bug-restore-narrows-a-hold.md)
- [A restored cluster recorded no hold or drop of a closed matter](archives-and-purges/bug-restored-cluster-records-no-ending.md)
- [A rotation kept a drop from the second site](archives-and-purges/bug-rotation-keeps-a-drop-from-a-follower.md)
- [A second site searched several matters at an older snapshot than each alone](archives-and-purges/bug-second-site-goes-back-for-several.md)
- [A slash after the archive silenced a lost matter, and a drop](archives-and-purges/bug-slash-silences-a-lost-matter.md)
- [A timer backed up in plain when its mount went](archives-and-purges/bug-timer-backs-up-in-plain.md)
- [An unreadable folder was left out in silence](archives-and-purges/bug-unreadable-folder-is-left-out.md)
- [Each backup warned about notes that it could not delete](archives-and-purges/bug-warning-about-notes.md)
- [A path with `..` hid a missing mount](archives-and-purges/bug-dots-hide-a-missing-mount.md)
- [Holds that had once been released refused each other](archives-and-purges/bug-holds-refuse-each-other.md)
- [A backup wrote beneath its mount point when that went during a round](archives-and-purges/bug-mount-goes-during-a-round.md)
- [An opening ignored a hold that its archive had](archives-and-purges/bug-opening-ignores-a-hold.md)
- [A follower that was opened again forgot its older idempotency keys](archives-and-purges/bug-reopened-follower-forgets-keys.md)
- [A second site stopped saving its own keys](archives-and-purges/bug-second-site-stops-saving-keys.md)
- [A stale record hid a later manifest of 0.9.0](archives-and-purges/bug-stale-record-hides-a-manifest.md)
- [A missing mount passed for a new archive after an upgrade or a restore](archives-and-purges/bug-missing-mount-after-a-restore.md)
- [A mount could go between a backup's check and its write](archives-and-purges/bug-mount-goes-after-the-check.md)
- [A late copy of a hold's placing revived it](archives-and-purges/bug-copy-revives-a-hold.md)
- [The last release could not restore a closed matter whose holds had changed](archives-and-purges/bug-way-back-lacks-closed-matters.md)
- [A second site's pattern left out a matter that had not arrived](archives-and-purges/bug-pattern-lacks-a-matter.md)
- [An archive confirmed a guess at a purged document, despite its salt](archives-and-purges/bug-trace-confirms-a-guess.md)
- [A node that was down was removed with its quarantined files](archives-and-purges/bug-silent-node-is-removed-with-its-quarantine.md)
- [A drop passed although an archive still had purged text](archives-and-purges/bug-drop-passes-an-archive-with-purged-text.md)
- [A scope without its hash chains was not mended while it was written to](archives-and-purges/bug-busy-scope-is-never-mended.md)
- [A stray file hid a missing mount](archives-and-purges/bug-stray-file-hides-a-missing-mount.md)
- [After an opening, a filter took a bound of another history](archives-and-purges/bug-opening-lets-a-lost-bound-in.md)
- [After going back, the replaced site recorded a held matter as dropped](archives-and-purges/bug-replaced-site-records-a-drop.md)
- [Disks that took turns could not record a closing](archives-and-purges/bug-disks-in-turn-cannot-record-a-closing.md)
- [A hold that 0.9.0 recorded after a way back was ignored](archives-and-purges/bug-hold-after-a-way-back-is-ignored.md)
- [A promotion passed over a drill's copy, and then let it into the archive](archives-and-purges/bug-promotion-passes-over-a-drill.md)
- [A replaced site released a hold in a separate archive](archives-and-purges/bug-replaced-site-releases-a-hold-apart.md)
- [A promotion lost the hold of a matter that was closed into a separate archive](archives-and-purges/bug-promotion-loses-a-hold-of-a-matter-closed-apart.md)
- [A salvage gave purged text of a closed matter](archives-and-purges/bug-salvage-of-a-closed-matter-has-purged-text.md)
- [After a rotation, one matter that was closed apart stopped restores and promotions](archives-and-purges/bug-rotation-stops-a-matter-closed-apart.md)
- [New matters were not backed up into a restored, encrypted archive](archives-and-purges/bug-restored-archive-refuses-new-matters.md)
- [Backups never went on after a force that had lost only a hold](archives-and-purges/bug-backups-never-go-on-after-a-lost-hold.md)
- [A promoted site's backup hid that the last writes were elsewhere](archives-and-purges/bug-promoted-site-overwrites-a-pointer-after-a-force.md)
- [A drop between two promotions was never recorded](archives-and-purges/bug-drop-between-two-promotions-is-not-recorded.md)
- [Backups no longer missed a closed matter's only copy](archives-and-purges/bug-lost-only-copy-is-not-reported.md)
- [A drop did not wait for the archive of an idle or closed matter](archives-and-purges/bug-drop-misses-an-idle-matters-archive.md)
- [An archive with a mended root counted as another](archives-and-purges/bug-mended-root-is-another-archive.md)
- [A force that lost a hold stopped the backups of a matter that was closed apart](archives-and-purges/bug-lost-hold-stops-a-matter-closed-apart.md)
- [A drill under 0.9.0 was no drill after the upgrade](archives-and-purges/bug-drill-of-0-9-is-no-drill.md)
- [A rebuilt site refused the holds that a lost site had recorded](archives-and-purges/bug-rebuilt-site-refuses-a-lost-sites-holds.md)
- [A retired key displaced a legal hold](archives-and-purges/bug-retired-key-displaces-a-hold.md)
- [A drop passed although an archive lacked a purge from before the upgrade](archives-and-purges/bug-unnamed-copy-hides-a-missing-purge.md)
- [A follower refused closings after its nodes' upgrade](archives-and-purges/bug-follower-remembers-old-nodes.md)
- [The release of a hold waited for archives that the backup hadn't named](archives-and-purges/bug-release-waits-for-another-archive.md)
- [Two refusals gave wrong advice](archives-and-purges/bug-advice-on-drills-and-disks.md)
- [Three restores failed without need, or halfway](archives-and-purges/bug-restore-fails-for-what-it-need-not-do.md)
- [A separate archive is left with the wrong site](archives-and-purges/bug-separate-archive-has-the-wrong-owner.md)
- [A salvage withheld the only copy of lost writes](archives-and-purges/bug-salvage-withholds-a-closed-matters-quarantine.md)
- [A promotion advised dropping the only sound copy](archives-and-purges/bug-promotion-advises-to-drop-the-only-copy.md)
- [A first closing after an upgrade could not be repeated](archives-and-purges/bug-first-closing-after-an-upgrade-cannot-be-repeated.md)
- [The last release restored hash chains that it could not explain](archives-and-purges/bug-old-timer-breaks-scope-chains.md)
- [A second site's refusal told of a hidden matter](archives-and-purges/bug-pattern-tells-of-a-hidden-matter.md)
- [A drop passed although a copied or forgotten archive had purged text](archives-and-purges/bug-drop-misses-a-copied-archive.md)

## Access and connections

- [D1: Any web page could use a node without keys](access/bug-d1-web-pages.md)
- [D2: A key read hidden documents at an earlier snapshot](access/bug-d2-hidden-at-old-snapshots.md)
- [D3: a client with no key took a node past its memory limit](access/bug-d3-strangers-take-memory.md)
- [D4: the audit log filled the disk to the last byte](access/bug-d4-audit-log-fills-the-disk.md)
- [D4: the audit log still filled a small disk that held the Raft log](access/bug-d4-small-disk.md)
- [D5: A node without its root key was open while it started](access/bug-d5-open-while-starting.md)
- [D6: the root key could switch the audit log off](access/bug-d6-root-key-escapes-the-audit.md)
- [D7: requests went unrecorded](access/bug-d7-unrecorded-requests.md)
- [D8: An admin with a weight was no admin of the cluster](access/bug-d8-weighted-admin.md)
- [D9: strangers could fill the ordinary log](access/bug-d9-strangers-fill-the-log.md)
- [Archives had the mode of the umask](access/bug-d-archive-mode.md)
- [Audit files got the umask's mode](access/bug-d-audit-file-mode.md)
- [The bodies of writes that wait on HTTP/2 are not reserved](access/bug-d-bodies-read-ahead.md)
- [The read buffers of connections with a key were not reserved](access/bug-d-buffers-of-connections.md)
- [Honest clients of a burst were cut off](access/bug-d-burst-cut-off-in-the-lobby.md)
- [The question about deletions told of an id's hidden past](access/bug-d-deletions-of-a-hidden-past.md)
- [Questions about deletions took a node past its memory limit](access/bug-d-deletions-past-the-memory-limit.md)
- [A flood of connections from many addresses keeps new clients out](access/bug-d-flood-locks-the-porch.md)
- [One client could take all of a node's connections, or all its room for bodies](access/bug-one-client-takes-all-connections.md)
- [A flood of silent connections kept new clients out](access/bug-d-flood-of-silent-connections.md)
- [The HTTP/2 requests of a client with a key took a node past its memory limit](access/bug-d-headers-with-a-key.md)
- [Health checks lost their HTTP/2 connection](access/bug-d-health-checks-cut-off.md)
- [Old snapshots showed hidden documents again after a restore](access/bug-d-hidden-after-a-restore.md)
- [A confined key overwrote a document that was deleted, and then written hidden](access/bug-d-hidden-between-two-rechecks.md)
- [A key reopened an old snapshot by writing the id again](access/bug-d-hidden-version-in-between.md)
- [A search that could never fit was told to try again](access/bug-d-hopeless-search-told-to-retry.md)
- [Idle connections with a key made a node hang up on uploads](access/bug-d-idle-clients-evict-uploads.md)
- [Idle connections took all the room that documents had left](access/bug-d-idle-clients-of-a-full-node.md)
- [A crowded node closed connections that the Python client was about to use](access/bug-d-idle-close-meets-the-python-client.md)
- [Idle connections without a key delayed new clients](access/bug-d-idle-connections.md)
- [Idle HTTP/2 connections kept all the room](access/bug-d-idle-http2-keeps-the-room.md)
- [One large body or answer kept small requests out of a full node](access/bug-d-large-answers-lock-a-full-node.md)
- [Idle connections made a node hang up on HTTP/2 uploads](access/bug-d-large-frames-close-connections.md)
- [HTTP/2 requests with few headers were counted too low](access/bug-d-requests-with-few-headers.md)
- [Single bytes of an HTTP/2 body kept whole buffers alive](access/bug-d-scattered-bodies.md)
- [A confined key reached hidden documents while its collection was made again](access/bug-d-scopes-of-a-dropped-namesake.md)
- [Several full budgets passed the memory limit together](access/bug-d-separate-budgets.md)
- [Connections that had sent nothing took seats in the lobby](access/bug-d-silent-connections-take-seats.md)
- [Every local user could read the texts of an exported load file](access/bug-d-texts-of-a-load-file-are-public.md)
- [A request for an unknown route went unrecorded](access/bug-d-unknown-route-unrecorded.md)
- [A large upload with a wrong key was reset](access/bug-d-upload-with-a-wrong-key-reset.md)
- [A key learned an id's hidden past by writing it](access/bug-d-versions-of-a-hidden-past.md)
- [A revoked key was told to come back when the disk has room](access/bug-f-revoked-key-on-a-full-disk.md)
- [A search whose key had not been checked ended as `incomplete`, with no audit line](access/bug-f-unchecked-key-is-incomplete.md)
- [The guide named only two of the four status routes that aren't audited](access/bug-audit-guide-omits-two-routes.md)
- [Bringing a document back vouched for a person's own tag](access/bug-bringing-back-vouches-for-a-tag.md)
- [A confined key saw when other matters were purged](access/bug-confined-key-sees-purges.md)
- [The console sent an expired token while it renewed it](access/bug-console-sends-an-expired-token.md)
- [A hung fetch kept the provider's new key out](access/bug-hung-fetch-keeps-a-new-key-out.md)
- [A token whose issuer was a list was accepted](access/bug-issuer-as-a-list.md)
- [A load told whether a hidden version had been patched](access/bug-load-tells-of-hidden-patches.md)
- [A model's error page showed its host and key](access/bug-models-error-shows-its-address.md)
- [A new node without its root key let anyone force a recovery](access/bug-new-node-without-its-root-key.md)
- [A person's own tag keeps a privileged document readable](access/bug-own-tag-keeps-a-document-readable.md)
- [A power cut could drop the audit lines of answered reads](access/bug-power-cut-drops-audit-lines.md)
- [A purge locked out a key with a filter on ids](access/bug-purge-locks-out-a-filter-on-ids.md)
- [A resent mark of over 100,000 documents got a final 403](access/bug-resent-mark-reads-as-refused.md)
- [A revoked key's load overwrote a later write](access/bug-revoked-key-finishes-a-load.md)
- [A revoked key finished a read whose body it had held back](access/bug-revoked-key-finishes-a-read.md)
- [The command line used connections that a crowded node was closing](access/bug-rust-client-keeps-idle-connections.md)
- [A secret was stored as a hold's label or a group](access/bug-secret-in-a-label.md)
- [Tokens without a grant could fill the audit log](access/bug-tokens-without-a-grant-fill-the-audit-log.md)
- [Two grants that were set at once hid a hand-over](access/bug-two-grants-at-once.md)
- [`versions` forgot a person's second group](access/bug-versions-forgets-a-group.md)
- [Leaks that were weighed and left](access/leaks-that-were-weighed.md)
- [A search overran its deadline while its audit line was synced](access/bug-audit-sync-overruns-a-deadline.md)
- [A mark on any document ended a confined key's paging](access/bug-mark-ends-paging.md)
- [A provider's new key under an old id was refused for a minute](access/bug-new-key-under-an-old-id.md)
- [A confined key overrode a patch that was made while it could not see the document](access/bug-override-after-a-lifted-mark.md)
- [A repeated change could undo a colleague's](access/bug-repeated-change-undoes-a-colleagues.md)
- [Restarts on a full disk use up the root key's room in the audit log](access/bug-restarts-shrink-the-audit-reserve.md)
- [A search that was refused early waited past its deadline for the audit log](access/bug-early-refusal-waits-for-the-audit-disk.md)
- [A removed node could still read and write documents](access/bug-removed-node-reads-documents.md)
- [An added node revived a replaced root key](access/bug-added-node-revives-a-replaced-key.md)
- [Without `cluster_by`, a receipt confirmed a guess at a hidden write](access/bug-receipt-confirms-a-hidden-write.md)
- [A removed node's certificate gets a vote while there is no leader](access/bug-removed-node-gets-a-vote.md)
- [A promotion or a restore gave revoked grants back](access/bug-copy-gives-a-revoked-grant-back.md)
- [A new cluster's backup overwrote the archive's keys and grants](access/bug-empty-cluster-overwrites-archived-keys.md)
- [An admin who was also a reader backed up no drop and no hold](access/bug-first-grant-taken-for-all.md)
- [A forked process hung on the lock of the position](access/bug-fork-hangs-on-the-position.md)
- [With a full audit disk, the root key could revoke a key but not a grant](access/bug-full-audit-disk-keeps-a-grant.md)
- [Clients retried a gateway's refusal for two minutes](access/bug-gateway-refusal-is-retried.md)
- [With HTTP/2, Python lost the answer of a drop behind a proxy](access/bug-http2-loses-the-answer-of-a-drop.md)
- [A late overlay lifted a mark that had been loaded again](access/bug-late-overlay-lifts-a-mark.md)
- [A late write uncovered a redacted privileged text](access/bug-late-write-over-a-slip-sheet.md)
- [At a second site, a new key read what was marked before it was made](access/bug-new-key-reads-before-the-marks.md)
- [After a lost majority, neither the replaced root key nor the valid one could force](access/bug-replaced-key-blocks-the-force.md)
- [A replaced root key worked through a node that had stalled](access/bug-replaced-key-through-a-stalled-node.md)
- [A restored cluster gave a revoked key's name away](access/bug-restore-frees-a-revoked-keys-name.md)
- [A revocation or a drop waited for the slowest collection's backup](access/bug-revocation-waits-for-a-backup.md)
- [An archive confirms a guess at a purged document of a scope, despite its salt](access/bug-traces-confirm-a-guess.md)
- [A root key that was replaced before the log had any hash came back](access/bug-upgrade-revives-a-replaced-key.md)
- [A token of the provider's new key got a final 401 while the provider was down or slow](access/bug-valid-token-refused-for-good.md)
- [A write in a paused node outlasted its key's revocation](access/bug-write-outlasts-its-revocation.md)
- [A change in a paused node outlasted its key's revocation](access/bug-change-outlasts-its-revocation.md)
- [A tag from a grant that had ended kept a privileged document readable](access/bug-tag-from-an-ended-grant.md)
- [A tag from a group's own earlier grant kept a privileged document readable](access/bug-hand-over-within-a-group.md)
- [The console gave a late write a new date](access/bug-console-dates-a-late-write-anew.md)

## Memory and time

- [A lone batch overloaded its own idle node](memory-and-time/bug-batch-leaves-its-answers-no-room.md)
- [A load was refused for a document with many long lists of recipients](memory-and-time/bug-digests-of-every-recipient-fill-a-shard.md)
- [E1: deletes put every node into a crash loop](memory-and-time/bug-e1-deletes-fill-memory.md)
- [E2: the Raft log ignores the memory limit](memory-and-time/bug-e2-log-outgrows-memory.md)
- [E3: many `text` attributes make every checkpoint run out of memory](memory-and-time/bug-e3-text-attribute-lengths.md)
- [E4: one patch with a long keyword stops all searches](memory-and-time/bug-e4-long-keyword-in-a-patch.md)
- [E5: small patches of long lists keep a shard from opening](memory-and-time/bug-e5-amended-long-lists.md)
- [E6: One unreadable block was SIGBUS at every start](memory-and-time/bug-e6-unreadable-block.md)
- [E7: a sort by keywords that are prefixes of each other overflowed the stack](memory-and-time/bug-e7-sort-of-prefixes.md)
- [E8: searches took memory that they had not reserved](memory-and-time/bug-e8-search-memory.md)
- [E9: one large search took several times the memory limit](memory-and-time/bug-e9-large-filters.md)
- [E10: nested `PRE/n` under `NOT W/n` took over 640 MiB](memory-and-time/bug-e10-not-near-lists.md)
- [E11: a patch by filter is copied for every shard before memory is reserved](memory-and-time/bug-e11-patch-copied-for-each-shard.md)
- [E12: a backup took a node far past its memory limit](memory-and-time/bug-e12-history-pages.md)
- [E13: one crafted word made `apply~` stop all searches](memory-and-time/bug-e13-stem-of-a-long-word.md)
- [E14: patterns on long values, and long `in` lists, outlived their deadline](memory-and-time/bug-e14-long-steps.md)
- [E15: four `explain` requests stopped large writes](memory-and-time/bug-e15-explain-in-turns.md)
- [E16: A node never rejoined while purges went on](memory-and-time/bug-e16-rejoin-under-purges.md)
- [E17: A damaged replica stayed out if the copy didn't fit beside it](memory-and-time/bug-e17-no-room-for-a-copy.md)
- [E18: a frame that took over three seconds never arrived](memory-and-time/bug-e18-large-frame-never-arrives.md)
- [E19: A key with a filter couldn't tag in bulk beside a load](memory-and-time/bug-e19-bulk-tagging-beside-a-load.md)
- [E20: `timeout_ms` didn't cover the wait for the log](memory-and-time/bug-e20-deadline-and-the-log.md)
- [E21: a hang-up went unnoticed if a byte followed the body](memory-and-time/bug-e21-unnoticed-hang-up.md)
- [E22: a pool of clients starved its own searches](memory-and-time/bug-e22-pool-starves-its-searches.md)
- [E23: an overload on one HTTP/2 connection was answered late](memory-and-time/bug-e23-overload-in-one-connection.md)
- [A cluster whose nodes had all moved never started](memory-and-time/bug-e-all-nodes-move.md)
- [The amendments of a nearly full list stay in memory](memory-and-time/bug-e-amendments-of-a-full-list.md)
- [A burst of writes seemed to take a small node past its memory limit](memory-and-time/bug-e-burst-of-writes-passes-the-limit.md)
- [A search waited for a dead node behind a busy relay](memory-and-time/bug-e-busy-relay-excuses-the-dead.md)
- [The test of who may cancel a search failed after a slow sync](memory-and-time/bug-e-cancellation-test-and-slow-syncs.md)
- [The list of signers lacks the writes of shelved patches](memory-and-time/bug-e-chains-of-shelved-patches.md)
- [A list of versions had no bound](memory-and-time/bug-e-countless-versions.md)
- [A deep search took a small, full node past its memory limit](memory-and-time/bug-e-deep-search-on-a-small-full-node.md)
- [Deep searches in a row were refused, or passed a small node's limit, now and then](memory-and-time/bug-e-deep-searches-in-a-row.md)
- [A duplicate of a node took its address for good](memory-and-time/bug-e-duplicate-takes-an-address.md)
- [The filter of a patch is weighed as a write](memory-and-time/bug-e-filter-of-a-patch.md)
- [Many large searches at once passed the memory limit](memory-and-time/bug-e-frames-without-room.md)
- [A full node refuses its backup](memory-and-time/bug-e-full-node-refuses-its-backup.md)
- [A healthy replica copied its whole shard after a purge](memory-and-time/bug-e-healthy-replica-copies.md)
- [One user's deep searches got other users refused](memory-and-time/bug-e-heavy-user-gets-others-refused.md)
- [An HTTP/2 write that had been sent whole was dropped at a hang-up or a reset](memory-and-time/bug-e-http2-write-dropped-at-a-hang-up.md)
- [Purges of absent ids stayed in memory](memory-and-time/bug-e-idle-purges-fill-memory.md)
- [A full node stays closed if its first start after an upgrade is interrupted](memory-and-time/bug-e-interrupted-upgrade-stays-closed.md)
- [A backup of one very large write of patches passes a full node's memory limit](memory-and-time/bug-e-large-write-of-patches-is-read-whole.md)
- [The `like` of an access filter could not pause](memory-and-time/bug-e-like-of-an-access-filter.md)
- [A limit that is lowered as a node is upgraded goes unnoticed](memory-and-time/bug-e-limit-lowered-in-an-upgrade.md)
- [A load took a very small node past its memory limit](memory-and-time/bug-e-load-on-a-very-small-node.md)
- [A log that was already too large was read whole](memory-and-time/bug-e-log-already-too-large.md)
- [A long sort value in `after` took memory that was not reserved](memory-and-time/bug-e-long-after.md)
- [Four long highlightings blocked all others, and went on after a cancel](memory-and-time/bug-e-long-highlights.md)
- [A start ignores a lowered memory limit](memory-and-time/bug-e-lowered-limit.md)
- [A move just after a large write takes a small node past its memory limit](memory-and-time/bug-e-move-after-a-large-write.md)
- [Moving the parts of a file passes a lowered memory limit](memory-and-time/bug-e-moved-parts-fill-memory.md)
- [Building a patched column could not pause](memory-and-time/bug-e-patched-column-cannot-pause.md)
- [After a read error, a replica never looked at its files again](memory-and-time/bug-e-read-error-is-final.md)
- [News of a leader threw away reads that were nearly done](memory-and-time/bug-e-reads-start-again-after-an-election.md)
- [A node that is refused a thread aborts](memory-and-time/bug-e-refused-thread.md)
- [After a force that lost a change of voters, no removal ended](memory-and-time/bug-e-removal-after-a-force-never-ends.md)
- [The replay for an old snapshot can't pause, and reserves nothing](memory-and-time/bug-e-replay-of-old-patches.md)
- [A start that replays many unsaved writes passes the memory limit](memory-and-time/bug-e-replay-passes-the-limit.md)
- [`tideline rerun` stayed with a node that had failed](memory-and-time/bug-e-rerun-does-not-fail-over.md)
- [Patches stay in memory for good](memory-and-time/bug-e-rows-stay-in-memory.md)
- [A long run of combining marks took 26 times its size](memory-and-time/bug-e-runs-of-marks.md)
- [A full node passed its memory limit while it read its saved patches](memory-and-time/bug-e-saved-patches-read-whole.md)
- [A search that could never fit was told to try again](memory-and-time/bug-e-search-that-can-never-be-sent.md)
- [Each `and` that holds a `match` kept an unreserved set](memory-and-time/bug-e-sets-of-conditions.md)
- [Backups, erasures and lists of signers read saved patches without reserving memory](memory-and-time/bug-e-shelves-read-without-room.md)
- [A node that answered no peer after an early restart, not reproduced](memory-and-time/bug-e-silent-after-an-early-restart.md)
- [Replicas that wait for a silent peer keep the others from serving](memory-and-time/bug-e-silent-peer-holds-the-turn.md)
- [A write with a slow check is refused beside frequent purges](memory-and-time/bug-e-slow-check-beside-purges.md)
- [Small unsaved writes pass a lowered limit](memory-and-time/bug-e-small-writes-under-a-lowered-limit.md)
- [Whether a sort was `too_large` depended on the layout](memory-and-time/bug-e-sort-too-large.md)
- [A voter could not start on a full disk](memory-and-time/bug-e-start-on-a-full-disk.md)
- [One broken connection gets a write refused](memory-and-time/bug-e-store-after-a-broken-connection.md)
- [Writes were refused for seconds after a cut had healed](memory-and-time/bug-e-store-after-a-healed-cut.md)
- [A text of distinct words takes nine times its size](memory-and-time/bug-e-text-of-distinct-words.md)
- [A huge text takes more memory than is reserved](memory-and-time/bug-e-tokens-of-a-huge-text.md)
- [143 writes that failed as `shard_unavailable`, not reproduced](memory-and-time/bug-e-unexplained-shard-unavailable.md)
- [A file of parts that could not be read was deleted](memory-and-time/bug-e-unreadable-file-deleted.md)
- [Requests for versions took a node past its memory limit](memory-and-time/bug-e-versions-fill-memory.md)
- [A write that had been sent whole was dropped if its client hung up at once](memory-and-time/bug-e-write-dropped-at-a-hang-up.md)
- [A search with a short deadline didn't say that its node had no quorum](memory-and-time/bug-f-deadline-hides-no-quorum.md)
- [The backlog of a short stall was shed](memory-and-time/bug-f-short-stall-is-shed.md)
- [Writes are refused for a moment of lag](memory-and-time/bug-f-writes-refused-for-a-moment-of-lag.md)
- [The test of slow highlights failed now and then, since they were quick](memory-and-time/bug-test-of-slow-highlights-was-quick.md)
- [Threads that shared a Python client closed each other's connections](memory-and-time/bug-threads-share-a-pool.md)
- [With about 100 coordinators, searches can be refused by chance](memory-and-time/bug-admission-depends-on-chance.md)
- [Searches were refused while the cores idled (partly open)](memory-and-time/bug-refusals-on-idle-cores.md)
- [One user's 600 searches or batches got the others refused](memory-and-time/bug-a-flood-gets-others-refused.md)
- [A batch of fused searches overloaded its own idle node](memory-and-time/bug-batch-of-fusions-is-refused.md)
- [A bulk load kept its own user's small writes waiting](memory-and-time/bug-small-writes-wait-behind-a-load.md)
- [Small writes starved in an overload of searches](memory-and-time/bug-small-writes-starve-in-an-overload.md)
- [A batch overloaded its own idle node](memory-and-time/bug-batch-overloads-its-idle-node.md)
- [The copies of a key's filter took a node past its memory limit](memory-and-time/bug-copies-of-a-keys-filter.md)
- [A load read all of a document's earlier versions into memory](memory-and-time/bug-earlier-versions.md)
- [A read error under a live memory map killed the node](memory-and-time/bug-fault-under-a-live-map.md)
- [A full disk stopped revocations, and with one restart the whole cluster](memory-and-time/bug-full-disk-stops-the-log.md)
- [A hedge gave up live work for an absent replica](memory-and-time/bug-hedge-to-an-absent-replica.md)
- [A key's long filter stalled its node](memory-and-time/bug-keys-filter-stalls-a-node.md)
- [A hung disk took its node past the memory limit](memory-and-time/bug-notes-pile-up-behind-a-hung-disk.md)
- [Searches of old snapshots took a node past its memory limit](memory-and-time/bug-old-snapshots-outgrow-memory.md)
- [The spare file kept no room on a file system that compresses](memory-and-time/bug-spare-file-compresses.md)
- [A replica that was slower than a load never caught up](memory-and-time/bug-a-load-outruns-a-replica.md)
- [Each garbage collection searched a queue once for every part under way](memory-and-time/bug-parts-under-way-search-the-queue.md)
- [A copy's sender read the disk on an async thread](memory-and-time/bug-chunks-read-on-an-async-thread.md)
- [A split under load got writes refused, and can get searches refused (partly open)](memory-and-time/bug-split-fails-requests.md)
- [Three tests passed by trying again](memory-and-time/bug-tests-that-tried-again.md)
- [Most routes didn't count their unread answers](memory-and-time/bug-unread-answers.md)
- [A nearly full node never reran an old receipt](memory-and-time/bug-full-node-refuses-old-receipts.md)
- [The test of backup requests depended on its random draws](memory-and-time/bug-backup-test-depends-on-its-draws.md)
- [The shares that clients are assured of took a full node past its memory limit](memory-and-time/bug-answers-pass-a-full-nodes-limit.md)
- [A checked write starved beside a document that keeps changing](memory-and-time/bug-checked-write-starves.md)
- [Ctrl-C could hang the blocking client for ever](memory-and-time/bug-ctrl-c-hangs-the-client.md)
- [Searches of old snapshots stopped all writes to a node](memory-and-time/bug-history-stops-writes.md)
- [Over HTTP/2, a search waited for another request's timeout](memory-and-time/bug-http2-ignores-the-timeout.md)
- [Idempotency keys took a voter that didn't lead past its memory limit](memory-and-time/bug-keys-outgrow-a-follower.md)
- [A large frame on a slow link got other requests refused with `no_quorum`](memory-and-time/bug-large-frame-holds-up-the-log.md)
- [A large write never got through a link of 10 Mbit/s](memory-and-time/bug-large-write-on-a-slow-link.md)
- [Just above the highest rate, searches are late instead of refused](memory-and-time/bug-late-instead-of-refused.md)
- [The tests of the memory limit were changed after they had failed (no bug)](memory-and-time/bug-memory-tests-were-loosened.md)
- [A search failed if its node was paused across a split's switch](memory-and-time/bug-search-paused-across-a-split.md)
- [Tests gave up a port before their server had bound it](memory-and-time/bug-tests-gave-up-their-ports.md)
- [The columns that searches had read got writes refused](memory-and-time/bug-columns-stop-writes.md)
- [A node that copied a shard passed its memory limit, and again at each start](memory-and-time/bug-copy-passes-the-limit.md)
- [Idempotency keys that had filled a voter never expired](memory-and-time/bug-keys-stop-writes-for-good.md)
- [A small cluster's node doesn't reach a replica behind a broken link (open)](memory-and-time/bug-no-relay-round-a-broken-link.md)
- [An overload during faults left very little served](memory-and-time/bug-overload-outlasts-a-fault.md)
- [A heavy user's rounds steered other users' searches](memory-and-time/bug-heavy-users-rounds-steer-others.md)
- [A burst of small writes on one connection was refused](memory-and-time/bug-burst-of-small-writes-is-refused.md)
- [Small patches by filter took all the room for large answers](memory-and-time/bug-small-patches-take-the-room-for-answers.md)
- [A split that began by itself stopped all writes for good](memory-and-time/bug-automatic-split-fills-the-disk.md)
- [The dashboard showed no tagging](memory-and-time/bug-dashboard-shows-no-tagging.md)
- [A dated patch of many marks stopped a node](memory-and-time/bug-dated-patch-of-many-marks.md)
- [One dead node filled its peers' memory, and during a split took their processors](memory-and-time/bug-dead-node-fills-its-peers.md)
- [A search that other nodes answer is `too_large` (partly open)](memory-and-time/bug-equal-nodes-disagree-on-too-large.md)
- [Erasing a document takes time by the square of its versions](memory-and-time/bug-erasure-of-many-versions.md)
- [The excerpt for `a NOT W/2 b` shows the occurrence that the search rules out](memory-and-time/bug-excerpt-shows-an-excluded-occurrence.md)
- [One export paid for the whole collection's past](memory-and-time/bug-export-pays-for-the-collections-past.md)
- [The history of a much tagged document takes time by the square of its tags](memory-and-time/bug-history-of-a-much-tagged-document.md)
- [A returning voter was sent more keys than its memory held](memory-and-time/bug-returning-voter-gets-too-many-keys.md)
- [One search for many names or words takes a node past its limit](memory-and-time/bug-search-for-many-names.md)
- [A slow replica filled its memory with parts that waited to be indexed](memory-and-time/bug-slow-replica-decodes-all-its-parts.md)
- [A few searches silence a node](memory-and-time/bug-squares-in-validation.md)
- [After many tags a node can't start within its limit](memory-and-time/bug-tags-keep-a-node-from-starting.md)
- [A load that fits is refused, for as long as it keeps trying](memory-and-time/bug-threads-keep-freed-memory.md)
- [Six kinds of read took more memory than they reserved](memory-and-time/bug-unreserved-in-the-sweep.md)
- [The first batch after a write to many shards passes the memory limit, and finds no live replica](memory-and-time/bug-batch-after-a-write-to-many-shards.md)
- [A batch among copies passes the memory limit](memory-and-time/bug-survivors-of-a-batch-are-in-no-room.md)
- [A batch among many copies still passed its reservations](memory-and-time/bug-unproven-slices-are-in-no-room.md)
- [A test took evicted files for a node's own memory](memory-and-time/bug-evicted-files-pass-for-heap.md)
- [Filtered batches pass the memory limit](memory-and-time/bug-filters-of-a-batch-are-in-no-room.md)
- [The excerpt for `NOT W/n` is `too_large`, or shows what a nested proximity rules out](memory-and-time/bug-excerpt-of-an-exclusion-is-too-large.md)
- [The look for copies read a segment hundreds of times](memory-and-time/bug-look-for-copies-runs-away.md)
