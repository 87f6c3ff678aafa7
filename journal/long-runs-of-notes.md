# Long runs of notes wait for their turn

A write whose replica lacks earlier [notes](commit-notes.md) sends a longer run of them, and that run is now made only when the replica has room for it.
The room is an eighth of the memory for writes, for each replica's node, and what is in it is charged to the memory account.
Before, one gap made hundreds of writes build such runs at once, which took a small node past its limit.

## The problem

`test_a_burst_of_thousands_of_writes_keeps_a_small_node_within_its_memory_limit` failed once on an overloaded machine, with a peak of 143 MiB against 128.
Sampling the process every 3 ms showed spikes of 15 to 25 MiB that lasted about 300 ms or less, above a level that had not changed since 0.6.0.
A profile of the page faults, in steps of 50 ms, put them in `NoteRun::of`: up to 12 MiB in one step, and nearly as much again beside it.

Groups of writes can reach a replica out of order, even on a single node. The later group is then refused as a whole. Each of its writes asked again by itself,
with 64 notes, then with 1,024, and each call keeps a copy in case it must be repeated. So the memory grew with the square of the number of writes, and none of it was charged.

These are the peaks in MiB of that test's burst, on a busy AMD EPYC (Zen 5). Syncs were delayed by a preloaded library. 0.6.0 is a release build.

| | 0.6.0 | with notes | with turns |
|---|---|---|---|
| as it is, 10 bursts | 101 to 106 | 102 to 109 | |
| on one core, 10 or 12 bursts | 99 to 103 | 101 to 113 | 99 to 104 |
| syncs 2 and 5 ms slower, 24 bursts | 89 to 107 | 94 to 120 | 97 to 105 |
| the same at twice the machine's load, 10 bursts | | 101 to 125 | |
| syncs 3 ms slower, 12 bursts | | 94 to 117 | 100 to 105 |
| indexing threads starved, 12 bursts | | 99 to 107 | 96 to 108 |

No run of ours reached 143. The cause has no bound but the number of writes in progress, and the spikes went with it.

The last column includes a second change, which we did not measure alone: the buffer for a group's records is now allocated at its size. It used to grow by doubling.

## The options

- **Charge the runs and no more.** A committed write can't be refused, so the memory would be taken all the same.
- **Let one write close the gap, and the others repeat their short runs.** Those repeats travel alone, and each fails until the one before it is synced. So a round would free about four writes. Not built.
- **Close the gap once for a whole group.** That would also end the square in CPU time and traffic, but changes what a replica is sent. It is the next step if a profile shows these runs. Not built.
- **Turns, which we chose.** The messages and their meaning stay as they are. Each node has turns of its own, so a silent one holds up no other.

## The window of recent ids

The cluster state keeps [up to 5 MiB of hashes](conditional-writes.md). Measuring the process already counted them against writes, but the room for clients is computed from charges alone.
The program now charges the window at its size. We first did that in replication, whose tests then showed that it is the wrong place:
they require that replication's charges end with its collections, and the window outlasts those.

## Wrong guesses

- Slow disks. With syncs of 300 ms the peak was only 50 MiB, because writes are shed. The spikes need a node that is fast enough to have several groups under way.
- Merges. They make over half of the page faults, but evenly, in buffers that are freed at once.
