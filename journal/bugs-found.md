# Bugs found

We record every bug here, with the method that found it. The list shows which kinds of test earn their cost, and which
kinds of mistake we repeat. Entries are in the order in which they were found.

Every bug that a test, the simulation or a model found, and how.

- **Replacing a dead voter never ended** (a cluster test of the log). The newcomer's recovery deposed
  the leader; the next leader counted silence from zero, saw no dead voter and dropped the newcomer.
  A leader now keeps its predecessor's word on a node until it hears from that node.
- **A new node stayed empty** (the planner's test). Only a shard's fullest node was tried, and in a tie
  that could be one whose replica would have joined another on the same machine.
- **A pause ended a vote for good** (simulation, seeds 294, 619, 757, 1210). "Not seen as a member for
  3 s" came true when the clock jumped, and nothing started Raft again. It now takes advice that
  excludes the node, and every stop is followed by a survey.
- **Former voters forked the log** (rereading the argument, then a test): see
  [voter recovery](voter-recovery.md).
- **No leader, for ever** (simulation, seed 4518; 2234 and 4924 stalled alike). A learner held two uncommitted entries that no
  voter had. Its log became everyone's floor, and it could not campaign. Only voters now set the floor.
- **A lone node with a damaged log said `no_quorum` for ever** (flipping bits under a real process). Clients
  were told to retry, and operators to wait for voters that don't exist. It now says `corrupt_data`.
- **Eight legal bodies took 15 GB** (measuring hostile input): see [the HTTP API](http-api.md).
- **A paused node went on answering** (a test on two cores): see [local clusters](local-clusters.md).
- **`/openapi.json` named a schema that it didn't define** (a test that follows every reference).
- **An interrupted copy began again** (a cluster test of replication). It went on from a peer drawn at
  random, whose files were others: see [rejoining](rejoin.md).
- **An ending vouched for another run's hits** (the model check, with two faults). Hits reported early named
  no snapshot: see [the search protocol](search-protocol.md).
- **Damage could change an answer about an old snapshot** (reading our own list of gaps). A segment with
  nothing live was checked and then read through its map: see [checksums](checksums.md).
- **A cancelled search was answered** (`tideline chaos`, 5 times in seeds 8 and 9). A cancellation that came
  during the search's last step was acknowledged, and the search returned its whole answer anyway. The
  coordinator now leaves the table of running searches first, and only then looks whether it was cancelled.
- **Voters that could not find each other** (simulation, seeds 112047, 133333, 199546, of 100,000). A vote had
  moved to a node that is no seed, one voter missed that and another lost its disk. Both then asked only
  the seeds, for ever. While there is no leader, each voter now tells the members of its log about each other.
- **A founder counted before it had saved anything** (simulation, seeds 131604, 153884, 178140). Its sync
  failed after the others had heard that it held the first entry. They went on, and one more lost disk made
  two empty logs, which only an operator can get past. It now answers once the entry is on its disk.
- **A node of a newer build crashed an older one** (trying the runbook's upgrade). Peers now refuse another
  release: see [the runbook](runbook.md).
- **`status` showed dead nodes as up without a leader, and some commands didn't fail over** (the same).
- **`/openapi.json` was wrong about two fields, and gave two operations one id** (Schemathesis).
- **A node that ran through a forced recovery served the history that the log had lost** (walking through the
  runbook). A forced recovery now starts a new *lineage*, which travels with the log and with every search. A node
  that meets a newer one stops, and rejoins when it is started again; until then no search uses its replicas.
- **Under steady writes a rejoin could copy for ever** (`tideline chaos`, seed 20). It changed peers after every
  copy, and now does so only after a wrong one: see [the fault runs](fault-runs.md).
- **An erased version's digest did not prove its id** (on paper, while designing purges): see [purges](purges.md).
- **The simulation passed four planted bugs in purging** (planting them): see [purges](purges.md).
- **A secret reached the log's journal** (a test that puts secrets where they don't belong). Revoking a key by
  its secret, in place of its name, logged the command before refusing it. Names that hold a secret are now refused.
- **A forged segment, a peer's query or a deep filter could stop a node, and nested W/n could run for ever**
  (reading the code to write the fuzzers): see [fuzzing](fuzzing.md).
- **A repair of many pages failed like the attempt that it repaired** (the tampering test that holds pages back,
  once pages were made small). The search ended as `incomplete`. A repair is now one frame.
- **Topping up a copy was not enough** (a staged test whose writes never stop). Where files grew faster than they could
  be copied, the replica never served; a little slower, it served and at once had to copy again. Peers now keep their
  queue for it, within a bound. See [fault runs](fault-runs.md#a-copy-under-writes-that-never-stop).
- **One search could take all of a node's memory, in two ways, and a stranger its async threads** (reading the path
  of a request): see [reading the whole tree](reading-the-tree.md).
- **`fraud!` silently found less than a lawyer means by it, and the console called shards searchable with no leader**
  (using it as a newcomer): see [first use](first-use.md).
- **The wire fuzzer leaked each node that it replaced** (LeakSanitizer, on running the fuzzers again). A tidy-up had
  moved it to `LocalHub`, which holds the nodes that hold it. A real node lives as long as its process.
- **A purged note outlived its purge in a file that no manifest named** (simulation, seed 295992). The disk's syncs were
  failing when the shard was opened, so its leftover files were not removed, and no later commit swept them. An erasure
  now ends only once they are gone. No answer was affected.
- **A change of voters could be forgotten before it was marked** (adding such changes to the model, then a staged test). The
  founders then forked the log: see [voter recovery](voter-recovery.md#changes-of-voters-and-the-hole-that-they-showed).
- **With AVX2, scoring a stored vector took 3 µs in place of 0.3** (timing each instruction set). No answer was affected:
  see [deep searches](deep-searches.md#one-pass).
- **A detour could return for ever to the relay that had just failed** (reading the new code), if the log called the other
  relay dead. It would have cost time, or failed a search of a shard with one replica: see [relays](relays.md#wrong-guesses).
- **Highlighting one huge document outlived its search** (reading). It is now asked to stop at every token.
- **One broken link could keep a cluster from being founded, or a node from ever being ready** (400 machines, and then a
  simulation that never heals): see [late leaders](late-leaders.md#links-that-stay-broken). No answer was affected.
- **A collection created in a new cluster's first moments was refused for good** (the test that kills `serve`, which asks
  at once). The log had a leader but no node yet, so one replica was "too many". That is now a retryable `no_quorum`.
- **Searches were refused when a load began on an idle cluster** (400 machines): see
  [overload](overload.md#a-load-that-begins-on-an-idle-cluster). No answer was affected.
- **A `match` could miss the very text that it quoted** (a property test, on a case that hundreds of runs had not drawn). Thai's and
  Lao's AM begin with a mark once taken apart. Right after an ASCII separator a document kept that letter, and a `match` dropped it.
  The reference shares the parser, so it agreed. Documents' tokens and old receipts are unchanged. A test now tries every character.
- **A read that failed for want of a file descriptor could delete a stored part, or give up every replica of a shard** (reading, and
  then staged tests): see [a third reading](reading-the-tree.md#a-third-reading-what-the-simulation-has-no-model-of), also for the next three.
- **Slow highlights could stop a node's writes, and one could take 2 GB** (reading, and then trying it).
- **A node could not start as its own user on a disk with a `lost+found`** (running the unit under systemd).
- **A node that started on a full disk blamed the other voters** (filling a real one).
- **A merge of very repetitive texts had no bound on its memory, and the peer port spun when out of descriptors** (the same reading).
- **An overload could make nearly every search late** (three nodes, with the load generator apart). The first cure let stuck searches shut out all others (an
  independent check and a review, before its release): see [the door](the-door.md). No answer was affected.
- **Going back to an earlier program cut the log off** (reading the first change that added a command, and then trying it). A sound
  frame that could not be decoded counted as damage, and going forward again did not mend it. Such a log is now refused and left alone.
- **Holding back a doubted leader's entries slowed all writes where every round trip is over 100 ms** (a review, before its release).
  No election follows a poll there. On a simulated network with round trips of 120 ms, the median commit took 748 ms, not 274.
  A voter now holds them back for at most half a second in ten, and the median is 274 ms again.
- **A search could wait a second for a replica that lacked a part, while another had it** (a staged test), and **a relayed cancellation could be
  answered "not found"** (reading, before any release): see [links](links.md). No answer was affected.
- **The fault checker called a sound restore bad** (its own run on a very busy machine). Its client hung up on a slow listing: see
  [fault runs](fault-runs.md#after-relayed-writes-the-door-and-the-ring).
- **Most short searches went to a third of the nodes, one node swept two shards, and a slow leader could outlast its challenge by seconds**
  (logging the slowest rounds under faults): see [losing a machine](losing-a-machine.md). No answer was affected.
- **A simulated seed did not always replay** (the test of that). A crashed process's destructors still sent their cancellations, in an order that depended on other threads. The simulation now unplugs it first.
- **Thousands of searches could queue for the signing key, out of admission's sight** (the metrics of a collapse, then reading), and **pauses during an overload closed the door
  almost wholly** (staging what a fault run had shown): see [the door](the-door.md#a-queue-that-it-did-not-see). No answer was affected.
- **1,000 nodes on one machine answered next to nothing while they made their links** (the benchmark, whose load we had lowered instead; then a profile): see
  [a thousand nodes](a-thousand-nodes.md). **What waited for paused peers had no bound in all** (reading): see [links](links.md#what-waits-for-peers). No answer was affected.
- **A secure cluster collapsed under a burst, on TLS handshakes** (running the overload over HTTPS for the first time): see [the door](the-door.md#over-https). No answer was affected.
- **A starved node was hedged for as long as it starved, a starved leader stayed, and three slow nodes got searches sent to one that was copying** (logging each
  search under faults): see [losing a machine](losing-a-machine.md#a-starved-node). No answer was affected.
- **A collection made during a drain could silently get fewer replicas, or a final 400** (an independent fault run, and then reading). It is now refused for as long as the drain leaves too few nodes.
  A drain that began in the same moment could still slip between the check and the command, [until the command spelled the number out](rolling-upgrades.md). Collections made so earlier keep their number: `GET /v1/collections` shows it.
- **A rerun accepted `timeout_ms: 0`, which a search and a report refuse** (reading). The three routes each had their own copy of the conversion, and now share one. No answer was affected.
- **A program that was too old for its cluster would have waited for ever without saying why** (reading, before any release): see [rolling upgrades](rolling-upgrades.md#what-an-old-program-met).
- **The simulation judged readiness by the real clock** (seeds that failed on a starved machine and passed when replayed): see [the simulation](simulation.md#the-harness-read-the-real-clock). No node was at fault.
- **The audit log could lose the last second of a process** (the independent check, on separate machines). A timer synced the file, and nobody did if the process ended first, so a loss of power a minute later still dropped those lines. A node now also syncs the log when it stops and when it starts.
