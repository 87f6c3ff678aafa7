# Checks of the speed work, and of the cures that followed

Four models tested `f98c6ccd` and found 37 bugs, but no wrong hit of a search by words or by a given vector, and no lost write. Three more read the cures, and found 18 further bugs within half an hour, most of them made by those cures.
The cures for imports and for archives bred the most, as they did [the first time](checks-of-the-first-cures-for-0-10.md). [The README](../README.md#known-issues) has what is open.

[Later testers](checks-of-the-release-0-10.md) saw the cures of those 18, and those for floods and the memory of batches.

## What held on `f98c6ccd`

| part | |
|---|---|
| The search path | About 216,000 answers equalled a brute force, with copies, ties, wide slices, evicted caches, and 6 to 34 nodes under faults. 49,000 came from clusters that were mixed with 0.9.0. AMX and confined keys were not tried. |
| The recorded check | 21 runs, with 254,022 requests and 1,052 faults, four second sites and seven upgrades with confined writers. Each of 79 planted lies was caught on some record. The checker was taught five refusals of this release. |
| Clients | 2,121 exports of 303 random histories were held against 0.9.0. An import with three kills and 45 purges lost and doubled nothing. |
| The operator's tools | Five upgrades under load with a second site, 17 salvages, and 25 of 30 random stories. The other five ended in loud refusals. |
| The simulation | 6,000 new seeds from 710,000,000 on. The other 14,000 that we meant to run gave way to the builds. |

## What the cures cost

`201bc767` and `9137ded3`, which has all but the last few, ran in turn on three nodes of a quiet AMD EPYC of 32 cores, with the profile `quick`. The runs were `three_nodes.py --seconds 5 --clients 256`,
which checked about 45 answers for each size first, and `small_writes.py --rate 1000 --seconds 5`. The machine waited 50 s for its host in the first run of the older program.

| | before | after |
|---|---|---|
| Shards of 30,000: the mix, searches a second | 11,840; 12,329; 12,162; 12,428 | 12,322; 12,494; 12,532; 12,302 |
| The same in one matter | 16,538; 19,419; 18,965; 18,864 | 19,052; 19,127; 18,878; 18,640 |
| Shards of 300,000: the mix | 4,643; 5,141; 5,180; 5,351 | 4,919; 5,125; 4,960; 5,102 |
| The same in one matter | 9,094; 10,678; 10,608; 11,331 | 11,004; 10,707; 11,042; 10,550 |
| A small write, ms of CPU | 2.14; 1.83; 1.90; 2.02 | 1.96; 2.01; 1.93; 1.98 |

The mix on the larger shards may have lost 3%. [A bulk load lost more](limits-on-33-machines.md), since it now waits for its slowest node.

## The scripts of earlier bugs

282 of 297 held on `f98c6ccd`. Those for peak traffic and the console's steps of 0.9.0 were not in this run.

- One showed its bug: a matter closed, and could not be opened for want of memory. That has been cured since.
- Two need [their changed staging](checks-of-the-first-cures-for-0-10.md#outside-scripts-whose-staging-changed), and two meet an intended refusal: a drop before the backup of a purge, and a load over an emptied text.
- `amended_lists_stall_restart` no longer ends in time, since [each patch now reads a full list](bugs/log-and-replicas/bug-patch-adds-to-a-full-list.md).
- `two_old_disks --empty` once waited 120 s for a node to be ready. Its log was lost, and 24 more runs passed.
- Seven had stopped staging their cases in 0.9.0, one of them in two forms. These tests stand for them:

| script | test |
|---|---|
| `lone_voter_wipes_the_replicas` | `a_replaced_lone_seed_founds_no_second_cluster`, `a_former_lone_voter_that_goes_back_whole_waits_for_the_nodes_of_its_configuration` |
| `lost_snapshot_answers_after_second_restore` | `test_a_lost_snapshot_stays_lost_through_further_restores_on_any_cluster` |
| `bad_sector_crash_loop` | `test_a_node_with_a_bad_sector_rejoins_at_its_first_start` |
| `slow_s3_download_is_not_repeated` | `a_download_that_breaks_off_goes_on_from_there`, with the library's retries off in place of a wait of two minutes |
| `resent_load_of_a_filtered_key_undoes_a_purge` | `test_a_confined_keys_resend_asks_for_no_record_that_has_been_purged_and_redacted` |
| `resent_load_calls_a_live_document_purged` | The resend of every list in `tests/test_resends.py` |
| `rewritten_unmarked_document_stays_withheld` | `test_a_document_that_was_deleted_with_a_mark_and_written_again_is_disclosed`. Such a document now needs `--released`, like any that ended with a mark. |

## Second readings

| change | as strict as before? |
|---|---|
| `more_documents_behind_filters` lets the node settle before each batch | Yes. Without the reservations for filters, four of its kinds fail. |
| The sweep spared each search of a batch 80 KiB in place of 48 | No. It passed without the reservation for shards, and hid [a bug](bugs/memory-and-time/bug-unproven-slices-are-in-no-room.md). It is 48 again. |
| The two tests of a split in a busy cluster | Yes, for the new rule, which gives a split a tenth of all cores. They caught six planted mistakes. One failed under `cargo test`, beside a test that leaves pressure behind, since a job that owed nothing counted microseconds as a pause. It no longer does. |
| In the model of ownership, a site's own claim of the archive doesn't outrank its claim of a record | Yes, and it is the program's rule. But no promise covered the refusal that came with it, for an owner whose force has lost a pointer. One does now. |

## Checks that are still short

- The model check has two faults and a third shard only [in small scopes](search-protocol.md#two-faults-and-a-third-shard).
- `busy_voters_replace_a_slow_leader_at_their_first_try` has [little to spare](explicit-founding.md#a-slow-read-that-was-no-regression): the worst of 2,176 other seeds took 463 ms of its 500.
- The merge that follows a load can fall into one of the eleven batches of `more_documents_behind_filters`, and its reservation then hides whatever that one leaves unreserved.
- Second readers found three tests of loads narrower since `override` is needed for an earlier text: the resend from 0.8.0, the random loads of `test_import_keeps_tags.py`, and an upload in `test_sign_on.py`. Each has its first case again, beside the one with the flag. Two of those now end in `different`, and assert that the text stays: a record that could undo a redaction is left out before the older refusal is reached.

## Leads

- A request that began at cluster version 7 may outlast a revocation at version 8.
- One address's waiting connections closed another's idle ones, although places were free.
- A whole restore needs `--signer` for an old drop whose key no collection brings.
- A node of a mixed cluster once exited after a restart, and its log was lost.
