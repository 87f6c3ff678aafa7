# The log's store

Raft's log is stored in our own journal of checksummed, numbered frames, with a snapshot file beside it. Three existing
stores lost entries or returned damaged data without an error when we zeroed a block. Ours tells a torn last write from
damage, and waits for a failing disk to recover in place of stopping.

**Problem.** Earlier experiments zeroed a block in mid-log: fjall and raft-engine opened without an
error and with half the entries gone, and redb returned the damaged data. The store must also run on
the simulated disk. So it is our own: everything in memory, a journal with one checksummed and
numbered frame for each sync, and a snapshot file. No other store was measured for speed.

## Torn or damaged?

Calling damage a torn write loses entries silently. Calling a torn write damage is as bad the other
way: after a power loss everywhere, every voter would count as empty and wait for an operator.

A frame is synced before the next is begun, so only the last can be torn. A bad frame is torn only
if no other frame's header follows it and it is cut short or has zeros where a lost sector would
leave them. Frames end in `0xff` so that a zero at the end means something. The tests flip a bit in
every byte, and zero or cut out a block at nearly every offset, of a journal of 100 frames.

What this can't see is a tail that was lost or zeroed after it was synced. That looks exactly like an
old disk, which [recovery](voter-recovery.md) makes up for, except on a lone voter.

A damaged store keeps the entries before the damage but counts as empty, and its files are copied
aside, since on a lone voter they may be all there is.

## A disk that fails

The plan was to hand the error to openraft, which stops for good, and to restart it through recovery
once the disk worked. We dropped that before building it: a lone node with a full disk could serve
no search, and a flapping disk would depose the leader each time. Nothing has been forgotten, since
memory has it all. So the store never reports an error. Writers wait, and every 500 ms the whole
journal is written anew from memory, which also avoids trusting a file after a failed fsync.

Meanwhile the node answers heartbeats but no entries or votes, and refuses commits with `disk_full`.
A leader hands over if the others have committed what it could not save. The commit that first meets
the failure gets `outcome_unknown`, because it is in the log in memory and will be saved later.

The price: resuming needs room for a second copy of the journal, and a voter that *starts* with a
full disk can't recover, so a lone node then serves nothing until there is room.

## Slow disks

openraft gives an append the heartbeat interval as its deadline; we ignore it, and allow twice the
last call's time, from 250 ms to 4 s. A voter holds back its pre-votes for four times as long as its
last vote took to sync. With a sleep in every sync of all three voters, in real time on a busy machine:

| sync | commit | reads stop, when the leader is lost |
|---|---|---|
| 0.5 s | 0.51 s | 4.9 to 6.5 s (5 runs); 8.1 s once |
| 1 s | 1.02 s | 6.3 s (1 run) |

Without openraft's `quorum_loss_probe_interval`, all five runs at 0.5 s took 4.8 to 4.9 s; we think
that it silences a new leader whose first acknowledgement is still being synced. We kept it, because
without it a leader that can send but not hear would never be replaced.

## Snapshots

A day's idempotency keys at the target rate are 17 million, so a snapshot every 10,000 entries would
be most of the disk's work. The next is put off until it costs at most 1 KiB for each entry that it
replaces. That size has not been run. The journal and the last snapshot's bytes both stay in memory.
