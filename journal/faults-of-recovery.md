# Does each fault of recovery find its bug?

The model had old and empty disks, replaced machines and former voters. The simulation had the first two, and late copies of refused
commands. Neither had another cluster's disk, shrinking, a forced recovery, or voters that go back whole while a witness is away.

Such incidents take several steps in order, so they became [scripts](../testing/sim/src/incidents), with the ordinary faults in between.
They are new scenarios, and the earlier ones draw the same random numbers as before.

## The simulation

Each cure was taken out of the program for a moment, and seeds 0 to 19 were run, all of which CI runs too. Any change to the program's
timing shifts which seeds fail.

| scenario | what was taken out | seeds that failed | how |
|---|---|---|---|
| `lost-disks` | `has_gone_back` finds nothing | 0, 2, 13, 14, 15 | A wrong hash chain, or two histories |
| `foreign-disks` | The comparisons of names in `mismatch`, `is_foreign` and `round` | all | Nodes abort, or none names the disk |
| `former-voters` | The permission to found | 7, 19 | The collection is gone |
| `former-voters` | The marks of nodes without a vote, and the roll call | 2, 16, 17, 18 | Acknowledged changes are gone |
| `shrinking` | `without_a_leaver` | all but 9, 13, 18 and 19 | A removed node keeps its vote |
| `shrinking` | That one of two voters may be empty | 6, 7, 8, 10, 14, 16, 19 | The cluster never recovers |
| `shrinking` | `keep_introducing` | 6, 16, 18 | A new machine never finds its cluster |
| `found-disks` | Setting an overruled log aside, and giving a state the lineage of its last entry | all | Two histories |
| `absent-witness` | The roll call | all but 8 and 17 | Mostly, acknowledged changes are gone |
| `late-witness` | Objections | all | The cluster goes on |
| `refused-drops` | Tickets, in the log and at the leader | 1, 8, 9, 12, 16, 18, 19 | A refused drop takes effect |

Three cuts went unnoticed. The roll call makes up for the marks of nodes without a vote (20 seeds). Forgetting refusals in the log
alone did nothing while the leader still had its tickets (30 seeds). And no seed of `found-disks` needed a forced round to
[wait for a distant voter](bugs/log-and-replicas/bug-a11-distant-survivor.md) (60 seeds), so that rests on its own test.

## The model

Its tests take the rules out themselves, so CI repeats this.

| fault | test |
|---|---|
| Replaced machines, and several old and empty disks | `a_voter_must_note_where_its_log_ends`, `every_doubtful_voter_must_be_counted` |
| A foreign disk | `a_disk_must_name_its_cluster` |
| Former voters | `a_change_must_be_recorded_before_the_next_is_acknowledged` |
| Shrinking | `a_removed_node_must_lose_its_vote` |
| A disk that is found after a force | `a_disk_that_is_found_after_a_force_must_give_up_its_snapshot` |
| An absent witness | `voters_that_restart_together_must_call_the_roll` |
| Late copies | `a_refusal_is_final_only_with_a_ticket` |

## What they found

All three came from `foreign-disks`:

- [A foreign log was elected beside a node's first mark](bugs/log-and-replicas/bug-a-foreign-log-beside-a-first-mark.md).
- [A foreign disk made a restarting seed stop its own cluster](bugs/log-and-replicas/bug-a-claim-on-a-starting-seed.md).
- [A roll call didn't name a foreign disk](bugs/log-and-replicas/bug-a-roll-call-hid-a-foreign-disk.md).

With those fixed, 1,400 seeds of `foreign-disks` and 800 of each of the other five new scenarios passed.
