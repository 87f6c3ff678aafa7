# The fixed list of promises, and its latest verdicts

P1 to P94 are the promises that the project made at `bcd56c1`, and P101 to P117 came with 0.7.0. The list is fixed: changing a document takes no promise off it.
P1 to P14 hold in full, whatever other pages exclude.

The verdicts are those of [the check of 0.7.0](checks-of-the-promises.md#the-check-of-070), by someone who had written none of the code before it. That page names the commit of each run. They are corrected for the known issues of 0.8.0.
[The check of 0.9.0](checks-of-the-promises.md#the-check-of-090) says which of them held in its records, and adds that release's promises.

- **The record** is every request and reply of those runs. Each node was a process with a network of its own, with TLS
  and keys, and faults overlapped. All were on one machine. The checker shares no code with the project, and is not in this repository.
- **Held** means that the record has evidence, and no breach that is still open.
- **Tests only** means that the record has no evidence. The project's own tests check it, without faults or load beyond their own.
- **Broken** means that a run broke the promise, or that a [known issue](../README.md#known-issues) or
  [a known gap](../docs/explanation/safety/voters.md#what-is-not-promised) does. A cluster that serves
  an earlier state, or an empty one, also breaks whatever rests on the later writes, such as P9, P15, P30, P56 and P65. It is marked only where it begins.

### The foundations

| | promise | verdict | check |
|---|---|---|---|
| P1 | A served result equals one machine's at its snapshot: documents, order, score bits and tie-break, also for the top 10,000. | Held | The record |
| P2 | A request that can't be served exactly fails with an error that names the cause. | Held | The record |
| P3 | An acknowledged write survives any minority of replicas crashing. | Held | The record |
| P4 | It is visible to every search that starts after the acknowledgement. | **Broken** by a whole cluster that goes back | The record |
| P5 | Lost, late, repeated, reordered or forged cutoffs may slow a search, never change it. | Held | The record, for lost and late ones. `cutoffs_are_delayed_repeated_and_reordered`, `cutoffs_are_forged_too_high` |
| P6 | A rejoining node serves only after a verified copy and a full replay. Until then, searches that need it are refused, never partial. | Held | The record, by the node's answers |
| P7 | A cancelled search is reported as incomplete. | Held | The record |
| P8 | A search that is cut off, or runs out of time, is never returned short. | Held | The record |
| P9 | A rerun matches bit for bit, on any node, whatever happened since. | Held | The record |
| P10 | Killing, pausing, cutting off or restarting a node may cost time, never a right answer. | Held | The record |
| P11 | A node that comes back with an old or empty disk catches up before it votes or answers. | **Broken** by a whole cluster that goes back | The record, by its effects |
| P12 | Data that was confirmed as saved is never lost. | **Broken** by a whole cluster that goes back | The record |
| P13 | Data that can't be replaced is never lost: a last copy, history, an archive, audit lines, a user's files. | Held | The record, for history and archives |
| P14 | It is built for 2 billion documents on 400 shards, at 1,500 searches a second. | **Not checked** | Nothing in this check. [A measurement](../docs/explanation/scale.md) reached that rate with 123 million documents |

### Writes

| | promise | verdict | check |
|---|---|---|---|
| P15 | Each write has its own number, above every number acknowledged before it began. | Held | The record |
| P16 | A write is atomic across shards, and stores exactly what was sent. | Held | The record |
| P17 | Sent again with its key, to any node, a write or patch takes effect once and gets its first answer, for 24 hours. | Held | The record, for minutes |
| P18 | The same key with another body is a `conflict`. Keys belong to their collection. | Held | The record |
| P19 | A refused write never shows. Only `outcome_unknown`, or no answer, leaves one in doubt. | Held | The record, also with holds that are released beside purges and drops. `a_refusal_before_the_log_outlasts_a_restart_of_the_leader` |
| P20 | A write that is sent once takes effect at most once, and nothing appears that nobody sent. | Held | The record |
| P21 | A patch changes only what it names, in the version that is current at its number, so racing patches all last. | Held | The record |
| P22 | A patch by id is `not_found` if a document is missing, and only then. | Held | The record, also beside purges |
| P23 | A patch by filter changes and counts exactly what passed at its snapshot, or is refused whole. | Held | The record |
| P24 | A write whose body has arrived runs to its end, even if its client hangs up. | Tests only | `a_write_goes_on_to_its_end_when_its_client_hangs_up`, `test_a_write_that_was_sent_whole_lands_although_its_client_hangs_up_at_once`, `test_an_http2_write_that_was_sent_whole_lands_although_its_client_hangs_up` |
| P25 | Requests are read strictly. A bad one changes nothing, and the error names the field. | Held | The record, in part. `every_bad_request_is_refused_by_name_and_changes_nothing` |
| P26 | A created or dropped collection shows on every node at once, and a new one of the same name starts empty. | Held | The record |
| P27 | An added attribute can be used on every node at once, and stays. | Held | The record |

### Reads

| | promise | verdict | check |
|---|---|---|---|
| P28 | Old snapshots stay searchable, with the same bits. | Held | The record |
| P29 | A future snapshot is `invalid_request`, and one from before a drop `snapshot_purged`. | Held | The record |
| P30 | Reads are linearizable: none goes back behind what an earlier one showed. | Held | The record |
| P31 | No answer depends on shards, replica, segments, threads or instruction set. | Held | The record, on one kind of CPU |
| P32 | Filters and `match` mean what is documented. A wildcard is expanded in full or refused. | Held | The record, in ASCII |
| P33 | `count` and facets are exact, whatever `k` and `after` are. | Held | The record |
| P34 | Sorts and samples have the documented order, and anyone can draw a sample again. | Held | The record |
| P35 | `related` brings in exactly the families, or is `too_large`. | Held | The record |
| P36 | A scope answers as a collection of its own would. | Held | The record |
| P37 | The pages of one snapshot hold each match once. | Held | The record |
| P38 | Fetched documents, included fields and highlights are whole, and of the right version. | Held | The record |
| P39 | Term reports and `explain` count exactly, at one snapshot. | Held | The record |
| P40 | An expression that could be misread is refused, with its position. dtSearch is translated faithfully or refused. | Tests only | `what_could_be_misread_is_refused_with_a_position_and_a_way_to_write_it`, `what_dtsearch_has_and_we_lack_is_refused` |
| P41 | Tokens, stems, scores and digests never change, in any script or later version. | Tests only | `score_bits`, `tokens_of_every_character`, `stems_are_pinned`, `digests` |
| P42 | A search by meaning reruns without its model, and a broken model gives an error. | Tests only | `test_a_receipt_holds_the_vector_and_needs_no_model`, `test_a_broken_endpoint_is_named_and_gives_no_answer` |
| P43 | An error has one shape and no hits. Its status, `retryable` and `Retry-After` fit its code. | Held | The record |
| P44 | A search ends by its deadline, and no request hangs. | Held | The record |
| P45 | A cancellation, a deadline or a hang-up stops the work on every shard. | Tests only | `a_cancellation_sent_to_any_node_stops_every_scan`, `a_deadline_stops_every_scan`, `a_client_that_hangs_up_stops_every_scan` |

### Receipts, backups, purges and holds

| | promise | verdict | check |
|---|---|---|---|
| P46 | Every answer has a signed receipt for its own request, snapshot and hits. | Held | The record |
| P47 | An altered or foreign receipt is refused. | Held | The record, for altered ones. `an_altered_or_foreign_receipt_is_refused` |
| P48 | `verify` confirms a true receipt from an archive alone. | **Broken** by a list of signers from after a restored collection's drop | The record |
| P49 | `verify` fails on any change to an archive, and on any bad receipt in a file. | Tests only | `test_a_change_to_any_part_of_a_manifest_is_not_verified`, `test_a_change_to_the_idempotency_keys_of_an_archive_is_not_verified`, `a_key_keeps_its_end_from_one_restore_to_the_next_and_back_home`, `a_retired_key_gets_no_more_snapshots_to_sign_for_in_a_cluster_that_restores_the_archive`, `a_second_rotation_gives_a_retired_key_no_more_snapshots_to_sign_for`, `a_retired_key_vouches_for_no_invented_backup_that_claims_to_be_old`, `an_archive_with_anything_changed_added_or_missing_fails`, `every_receipt_of_a_file_gets_a_verdict` |
| P50 | A backup of a live cluster restores on any shards, with its numbers, holds and receipts. | Held | The record |
| P51 | An interrupted backup leaves the last whole one, the next mends the archive, and two histories are never mixed. | Held | The record, for backups that are killed |
| P52 | A restore overwrites nothing, is closed until it ends, and can be resumed. | Tests only | `a_restore_that_is_cut_short_stays_closed_and_can_be_resumed` |
| P53 | From a purge's acknowledgement on, no node serves the content. | Held | The record, `late_requests_undo_nothing`, `test_a_dated_write_undoes_no_purge_behind_a_million_changes` |
| P54 | Purged content leaves every disk, old ones too, and the archive at the next backup. | **Broken** while [an emptying waits](../docs/reference/limits.md#disk), or a node keeps quarantined files that no purge reaches. `erasing` then names the node. It omits one that all others have forgotten after a force | The record, `no_disk_has_the_content_at_the_moment_when_erasing_is_empty`, `a_purge_ends_on_a_disk_that_has_no_room_to_copy_the_parts_that_stay` |
| P55 | A purge spares other documents, snapshots and scopes, and reruns that didn't depend on it. | Held | The record |
| P56 | Under a legal hold, no purge or drop succeeds. A hold stays until it is released. | Held | The record |
| P57 | A purge's preview, or the command without `--yes`, changes nothing. | Held | The record, for previews. `the_purge_command_needs_yes_and_names_the_snapshots_that_it_takes` |
| P58 | A dropped collection leaves every disk. | Tests only | `a_dropped_collection_leaves_nothing_even_on_a_node_that_was_down` |
| P59 | Data folders, archives and receipts of earlier versions keep working. | **Broken** for a backup of 0.6.0 with some later scoped receipts | `old_data_folders_open_and_rerun`, `old_archives_verify_restore_and_rerun` |

### Keys and the audit log

| | promise | verdict | check |
|---|---|---|---|
| P60 | Without a valid key nothing can be read or changed. | Held | The record, for some routes. `every_route_answers_every_kind_of_key_as_the_table_says` |
| P61 | A key can do only what its role and collections allow, and can't cancel another's search. | Held | The record, for some routes. `every_route_answers_every_kind_of_key_as_the_table_says` |
| P62 | A key with a filter or scopes can't read, count, replace, patch or delete beyond them, even in a race. | Held | The record, also at old snapshots |
| P63 | Such a key can infer only what is listed, and nothing from outside a scope. | Held | Known leaks only: `test_an_old_position_tells_a_confined_writer_of_no_purge`, `a_search_must_name_one_of_the_scopes_and_then_tells_nothing_of_the_others`, `fetching_does_not_tell_which_id_was_purged_from_another_scope` |
| P64 | A new key works on every node at once. | Held | The record |
| P65 | A revoked key fails everywhere at once and for good, also on a node that is cut off. | **Broken** for a replaced root or monitor key, on a node that has yet to hear of it, by the routes that need no quorum | The record. `test_a_machine_that_is_set_up_again_revives_no_replaced_key` |
| P66 | The root and monitor keys, and `/v1/cluster`, work without a quorum. | Held | The record |
| P67 | Every answered request with a valid key has its audit line, and every change a `begun` line. What can't be recorded is refused. | Held | The record |
| P68 | No key's secret reaches a log or a data file. | Held | The record |
| P69 | Only the cluster's own nodes can use the peer port. | Tests only | `the_certificate_of_a_removed_node_gets_no_vote_while_there_is_no_leader`, `a_process_without_the_clusters_certificate_is_heard_by_no_node` |
| P70 | A node listens beyond loopback only with keys or when told to, and a restart without its root key doesn't open it. | Tests only | `a_node_listens_beyond_loopback_only_with_keys_or_when_told_to`, `a_node_without_its_root_key_is_closed_even_before_it_has_heard_from_the_log` |
| P71 | No body, expression, frame or file causes a panic, a hang or an unbounded allocation. Connections, bodies and answers are bounded. | Tests only | Known inputs: `no_seed_causes_a_panic`, `test_strangers_keep_a_node_within_its_memory_limit`, `test_the_budgets_for_clients_share_what_a_node_has_left`, `test_the_bodies_of_waiting_http2_writes_keep_a_node_within_its_memory_limit` |

### Nodes and their faults

| | promise | verdict | check |
|---|---|---|---|
| P72 | When the nodes are back, even after all died at once, the cluster recovers with no operator. | Held | The record |
| P73 | No node ends by itself. One that is short of something refuses that work by name, and goes on. | Held | The record. `a_seed_that_went_on_alone_refuses_once_the_other_voters_reach_it` |
| P74 | With a majority of voters and of each shard's replicas up and connected, requests are served. A broken link is gone round. | **Broken** by a dead node when the voters restart together | The record, with one failure at a time, and with a node that stays away after a power cut |
| P75 | Damage gives `corrupt_data`, never another answer, and only if no intact copy is left. A peer repairs it. | Held | The record |
| P76 | A full or failing disk refuses writes by name and loses nothing, and the node recovers when there is room. | Held | The record |
| P77 | A loss of power, of any number of machines, loses no acknowledged write. | Held | The record, on ext4 |
| P78 | No promise depends on a clock. | Held | The record. `test_two_restores_at_the_same_time_by_their_clocks_share_no_number` |
| P79 | Nodes can be added, drained and removed under load and faults. One that holds a replica can't be removed. | Held | The record |
| P80 | A collection can gain replicas without losing a write, and a dead node's replicas are rebuilt. | Held | The record, in part |
| P81 | `/readyz` is 200 only once every replica on the node serves, and it votes if it is a voter. | Tests only | `a_node_is_not_ready_while_one_replica_has_nobody_to_copy_from`. Nothing here shows that a ready voter votes |
| P82 | Emptied voters found no second cluster, and only an operator forces a recovery. | Tests only | `seeds_that_all_go_back_to_before_their_first_start_found_no_second_cluster`, `wiped_voters_found_no_second_cluster_and_wait_for_the_operator`, `seeds_that_were_replaced_as_followers_found_no_second_cluster`, `only_an_operators_word_brings_back_a_cluster_that_lost_most_of_its_logs` |
| P83 | An overload is refused by name, and a burst is absorbed, also on one HTTP/2 connection with up to 4,096 requests. | Held, but for its first seconds | The record, for bursts over HTTP/2. `an_overload_of_the_async_threads_is_refused_from_its_start`, `an_overload_is_served_at_capacity_refused_promptly_and_leaves_no_trace` |
| P84 | Time is shared fairly among keys and users. | Tests only | In the simulation only: `a_greedy_user_harms_no_other_and_gets_what_they_leave`, `keys_share_by_weight_however_many_users_they_have` |
| P85 | Past its memory or descriptors, a node refuses new documents, and still searches, deletes, drops and restarts. | Tests only | `a_full_node_reads_one_large_write_of_patches_within_its_limit`, `test_a_move_just_after_a_large_write_keeps_a_small_node_within_its_limit`, `a_full_node_reads_its_saved_patches_within_its_limit`, `a_start_replays_the_unsaved_writes_of_many_shards_within_its_limit`, `past_its_memory_a_node_refuses_only_new_documents`, `a_full_node_that_restarts_with_the_same_limit_opens_everything`, `a_shortage_of_descriptors_is_not_taken_for_damage` |
| P86 | SIGTERM lets running requests finish, and the node exits with status 0. | Held | The record, for the status. `sigterm_closes_the_port_and_lets_a_running_request_finish` |
| P87 | Two consecutive versions serve together, and a node can go back until a new feature is used. | Held | Chaos runs that upgrade from 0.6.0. `test_an_upgrade_and_a_rollback_one_node_at_a_time_fail_no_request` |

### Files and clients

| | promise | verdict | check |
|---|---|---|---|
| P88 | An import accounts for every record, resumes, doubles nothing, and never guesses a date's order. | Tests only | `test_bad_records_are_set_aside_and_the_totals_add_up`, `test_no_tag_is_lost_and_nothing_comes_back`, `test_the_order_of_day_and_month_is_never_guessed` |
| P89 | A load file or a folder of mail can't pull in other files. | Tests only | `test_bad_records_are_set_aside_and_the_totals_add_up`, `test_what_is_not_mail_is_named` |
| P90 | An export is whole, of one snapshot, private and never short, and imports as the same documents. | Held | The record, for JSONL. `test_an_export_is_the_whole_ranking`, `test_an_export_that_fails_or_comes_short_leaves_no_file`, `test_an_exported_load_file_imports_as_the_same_documents` |
| P91 | An export has no privileged relative unasked, no omitted attribute, and no cell that is a formula. | Held | The record, for marks and omitted attributes. `test_an_export_stops_at_a_document_that_was_marked_between_two_deletions`, `test_a_privileged_relative_is_exported_only_on_purpose`, `test_an_export_can_leave_attributes_out`, `test_no_cell_of_a_csv_is_a_formula` |
| P92 | The Python client's writes take effect once, doubt is reported, and no ranking is short. | Tests only | `test_a_write_whose_answers_are_lost_takes_effect_once`, `test_a_write_once_in_doubt_stays_in_doubt`, `test_a_ranking_that_comes_short_raises` |
| P93 | The console shows the API's hits or the cause, tags exactly what was shown, and runs no document's content. | Tests only | `test_a_refused_search_says_why_and_shows_no_hits`, `test_tagging_a_result_tags_what_was_shown_and_nothing_newer`, `test_hostile_text_runs_neither_as_markup_nor_as_a_formula` |
| P94 | The examples, the tutorial, the runbook's steps and `/openapi.json` are true. | Tests only | `test_the_shell_examples_run`, `test_the_tutorial_runs_and_prints_what_it_shows`, `test_the_api_does_what_its_description_says`, `tests/test_runbook.py` |

### Splits, packages, reviewers and sign-on

| | promise | verdict | check |
|---|---|---|---|
| P101 | An acknowledged split or cancellation holds, and the number of shards never goes back. | Held | The record |
| P102 | A split ends once the faults have, and the old or cancelled shards leave every disk. | Held | The record |
| P103 | A scoped receipt goes into a package that verifies with no cluster, after faults, splits and a restore. | Held | The record. `test_a_matter_keeps_its_root_however_many_attributes_are_patched_and_through_a_restore` |
| P104 | A package holds every document of its scope. It has no text of another scope or of an old or purged version, and no privileged text unasked. | Held | The record |
| P105 | Whatever becomes of a backup, `check-archive` finds the archive whole. | Held | The record |
| P106 | A reviewer patches only her own attributes. She can mark a document out of her sight, but not back. | Held | The record |
| P107 | An old snapshot shows nothing that is hidden now. `skip_hidden` and reruns are refused only for the stated causes. | Held | The record, for searches and reruns |
| P108 | A hold on one scope keeps every document that was ever in it, also in a race. | Held | The record |
| P109 | A document's history has each change and its author, also after a split and a restore. | Held | The record, for keys that see everything |
| P110 | After a backup, the archive has every version that was not purged, and no purged text. | Held | The record |
| P111 | A split makes no request fail. One that lacks room is refused with a node's name, or waits. | **Broken** by [a heavy load](../docs/explanation/performance.md#splitting-shards), under which some searches are refused | The record, under a light load |
| P112 | A lost shard is restored alone, and serves only with all its writes. | Held | The record |
| P113 | An encrypted archive shows no content. A node uses only its configured archives, and a restore only a trusted signer's. | Held | The record, in part. `test_nodes_use_an_archive_themselves_only_where_they_are_allowed_to` |
| P114 | Only a valid token is accepted, grants never combine, a changed one binds at once, and an expired key gets 401. | Held | The record, with a stand-in for the provider |
| P115 | The loss of a zone cuts no route between the others. | Held | The record |
| P116 | `verify` notices a document that was changed or left out in an export or a package. | Held | The record, with one change to each |
| P117 | No answer changes if a node's files don't fit in its memory. | Held | The record, with over 800 MiB of files in 640 MiB of memory |

## Where the project's own checks are thin

- The tests only simulate clock jumps, power loss, partitions and fair shares. The journal has [runs on machines](fault-runs.md).
- Only the engine's tests stage wrong guesses of a cutoff, and memory limits are tried at small values.
- No test kills a node during a load, or during a conditional write by a confined key or beside a purge. The independent checks do.
- No test asserts a speed, shows that a panic ends the process, or fails a page of the console's export.
- `tideline chaos` has no keys with scopes, reads no audit log, and trusts the program's own highlighter.
