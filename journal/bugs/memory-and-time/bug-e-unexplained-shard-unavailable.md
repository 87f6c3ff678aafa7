# E: 143 writes that failed as `shard_unavailable`, not reproduced

**How it showed.** In [one run on forty machines](../../one-scheduler.md#results), with one fault at a time, each for 6 s in every 10. Its logs were not kept.

**What the code allows.** A plain write gets that code only in these ways:

- A majority of one shard's replicas gave no reply, or had started and not yet registered. A node checks its parts and needs the log before it registers.
- Four rounds in a row were overtaken by a restart or a move.
- The coordinator was stopping.

A relay's failure is not enough, since a call then takes the other relay and at last a direct connection. A patch, or a write by a key with a filter, also gets the code if its look-up is cut off.

**What we tried.** Five nodes took 40 writes a second through two of them. The other three, which share shards, were killed, paused and cut off in turn, twelve times for 6 s, with gaps of 4 s and of 0.5 s.
None of 6,936 writes failed with `bcd56c1`, and none of 6,965 with 0.3.0. These nodes held little data, had no searches to serve and used no relays.
[An earlier try with relays](../../admission.md#writes-during-faults) failed too.

**What is likely.** Two nodes that share shards hold about a twentieth of them in common, or less. At 200 writes a second, both being out for one or two faults would give about that many failures. The faults were
only 4 s apart, and a node stays out for longer than its fault: it has to register, to work off a backlog, or to wait for [a stuck connection](bug-e-store-after-a-healed-cut.md). That last cause is real and is
mended. That any of them was the cause here is not shown.

**A later try.** Seven nodes with 28 shards took single writes, while two of them were killed for 3 s each, twice. With 4 s between the faults, none of 1,207 writes failed. When the faults overlapped by a second,
47 of 785 got `shard_unavailable`. So a few seconds of overlap would explain the 143, and such a refusal is right. That the faults did overlap is still not shown.

**With relays.** Three more runs had 24 faults of 6 s each, half of them or more to the leader, beside about 40 writes a second of four documents, and a few searches. No write failed:

| nodes | faults | gap | writes |
|---|---|---|---|
| 33, with relays | kills and pauses | 4 s | 10,094 |
| 9, with small thresholds, and so with relays | also cuts | 4 s | 6,946 |
| 9, without relays | also cuts | none | 5,386 |

In the last two, the previous node often failed `/readyz` when the next was struck. That does no harm, since a call waits a second for a node to register, and is then made once more.
A start must therefore outlast the gap by two seconds to fail a write. These nodes held little data, while those of the first run had 100,000 documents on two busy cores. That remains the likely cause, and is not shown.

**Test.** `test_no_write_finds_its_shard_unavailable_while_its_replicas_fail_in_turn` stages kills and pauses in turn on five nodes, without relays. It passes.
