use rayon::prelude::*;
use tideline_sim::{Scenario, run, run_with_broken_links};

#[test]
fn every_promise_holds_on_300_seeds() {
    let failures: Vec<String> =
        (0..300).into_par_iter().filter_map(|seed| run(seed, Scenario::Ordinary).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_seeds_take_keyword_searches_through_one_round_and_through_two() {
    let runs: Vec<_> = (0..20).into_par_iter().map(|seed| run(seed, Scenario::Ordinary).unwrap()).collect();
    assert!(runs.iter().any(|summary| summary.rescans > 0 && summary.unguessed > 0));
}

#[test]
fn nodes_that_run_out_of_things_keep_every_promise_and_recover() {
    let failures: Vec<String> =
        (0..150).into_par_iter().filter_map(|seed| run(seed, Scenario::Shortages).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_collection_that_gains_replicas_keeps_every_promise() {
    let failures: Vec<String> =
        (0..100).into_par_iter().filter_map(|seed| run(seed, Scenario::MoreReplicas).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn late_copies_of_refused_drops_take_no_effect() {
    let failures: Vec<String> =
        (0..30).into_par_iter().filter_map(|seed| run(seed, Scenario::RefusedDrops).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_collection_that_follows_closes_and_opens_amid_faults_loses_nothing() {
    let runs: Vec<_> = (0..40).into_par_iter().map(|seed| run(seed, Scenario::Closings).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.closings > 0).count() > 20);
}

#[test]
fn purges_of_scopes_and_what_is_taken_from_archives_outlast_their_rivals() {
    let runs: Vec<_> = (0..20).into_par_iter().map(|seed| run(seed, Scenario::Matters).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.races == 6).count() > 10);
}

#[test]
fn matters_that_are_searched_as_one_amid_faults_and_splits_give_exact_answers() {
    let runs: Vec<_> = (0..20).into_par_iter().map(|seed| run(seed, Scenario::Several).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.served_together > 10).count() > 10);
}

#[test]
fn late_requests_undo_nothing() {
    let failures: Vec<String> =
        (0..20).into_par_iter().filter_map(|seed| run(seed, Scenario::LateRequests).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn replaced_machines_and_several_old_logs_break_no_promise() {
    let failures: Vec<String> =
        (0..100).into_par_iter().filter_map(|seed| run(seed, Scenario::LostDisks).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn passages_groups_and_batches_keep_every_promise() {
    pass_first_seeds(Scenario::Passages);
}

#[test]
fn pages_of_families_and_their_excerpts_keep_every_promise() {
    let runs: Vec<_> = (0..30).into_par_iter().map(|seed| run(seed, Scenario::Review).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.excerpts > 0 && summary.later_pages > 0).count() > 15);
}

#[test]
fn a_node_that_has_just_started_asks_for_no_upgrade_of_one_that_never_has() {
    [1030, 1037].into_par_iter().for_each(|seed| _ = run(seed, Scenario::Passages).unwrap());
}

#[test]
fn a_commit_of_many_parts_strands_no_follower() {
    run(962_000_069, Scenario::Splits).unwrap();
}

#[test]
fn collections_that_are_split_amid_faults_keep_every_promise() {
    let runs: Vec<_> = (0..40).into_par_iter().map(|seed| run(seed, Scenario::Splits).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.split > 0).count() > 20);
}

#[test]
fn collections_that_split_and_move_by_themselves_keep_every_promise() {
    let runs: Vec<_> = (0..20).into_par_iter().map(|seed| run(seed, Scenario::Growth).unwrap()).collect();
    assert!(runs.iter().filter(|summary| summary.split > 0).count() > 10);
}

#[test]
fn a_split_outlasts_power_cuts_and_lost_zones() {
    (0..6)
        .into_par_iter()
        .for_each(|seed| assert_eq!(run(seed, Scenario::SplitsAndOutages).unwrap().split, 1));
}

/// In the last seed, a lost write's note followed a checkpoint that a later split deleted.
#[test]
fn a_salvage_reads_several_generations_of_shards() {
    let seeds = (0..15).into_par_iter().chain([130_000_022]);
    seeds.for_each(|seed| _ = run(seed, Scenario::SplitsAndLostLog).unwrap());
}

fn pass_first_seeds(scenario: Scenario) {
    let failures: Vec<String> =
        (0..20).into_par_iter().filter_map(|seed| run(seed, scenario).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn seeds_found_one_cluster_and_never_a_second() {
    pass_first_seeds(Scenario::Founding);
}

#[test]
fn foreign_disks_are_named_and_do_no_harm() {
    pass_first_seeds(Scenario::ForeignDisks);
}

#[test]
fn former_voters_that_forget_neither_found_nor_revive_a_cluster() {
    pass_first_seeds(Scenario::FormerVoters);
}

#[test]
fn a_shrunk_cluster_outlasts_power_cuts_and_lost_disks() {
    pass_first_seeds(Scenario::Shrinking);
}

#[test]
fn disks_that_are_found_after_a_force_fork_nothing() {
    pass_first_seeds(Scenario::FoundDisks);
}

#[test]
fn voters_that_go_back_whole_serve_nothing_while_the_witness_is_away() {
    pass_first_seeds(Scenario::AbsentWitness);
}

#[test]
fn machines_that_all_go_back_serve_no_client_that_has_seen_more() {
    pass_first_seeds(Scenario::WitnessingClient);
}

#[test]
fn a_late_witness_stops_the_cluster_until_it_is_forced() {
    pass_first_seeds(Scenario::LateWitness);
}

#[test]
fn a_salvage_returns_every_acknowledged_write_that_the_log_has_lost_and_no_purged_content() {
    pass_first_seeds(Scenario::LostLog);
}

#[test]
fn after_a_power_cut_the_cluster_goes_on_without_a_few_nodes_but_never_without_a_write() {
    pass_first_seeds(Scenario::PowerCut);
}

#[test]
fn a_voter_with_the_best_log_and_a_failing_disk_holds_up_no_roll_call() {
    run(44_000_003, Scenario::PowerCut).unwrap();
}

#[test]
fn a_zone_can_be_lost_after_another_has_returned() {
    pass_first_seeds(Scenario::LostZones);
}

#[test]
fn a_copy_of_a_part_that_was_erased_for_want_of_its_note_hides_no_intact_one() {
    run(7_700_127, Scenario::LostLog).unwrap();
}

#[test]
fn a_salvage_joins_copies_of_a_part_in_which_different_changes_are_erased() {
    run(160_094_077, Scenario::LostLog).unwrap();
}

#[test]
fn a_write_that_a_rollback_has_given_another_number_hides_no_later_one_from_a_salvage() {
    run(160_113_112, Scenario::LostLog).unwrap();
}

#[test]
fn a_resent_write_whose_first_try_a_rollback_has_revived_is_no_fork() {
    run(170_113_133, Scenario::LostLog).unwrap();
}

#[test]
fn a_salvage_gives_a_document_that_was_purged_written_again_and_patched() {
    run(180_075_192, Scenario::LostLog).unwrap();
}

#[test]
fn a_salvage_gives_no_purged_content_from_behind_a_gap() {
    run(160_269_020, Scenario::SplitsAndLostLog).unwrap();
}

#[test]
fn a_write_whose_homes_were_looked_up_before_a_split_extends_the_right_scopes() {
    for seed in [170_021_086, 170_097_071] {
        run(seed, Scenario::Splits).unwrap();
    }
}

#[test]
fn a_seed_replays_exactly() {
    (0..12).into_par_iter().for_each(|seed| {
        assert_eq!(run(seed, Scenario::Ordinary), run(seed, Scenario::Ordinary), "seed {seed}")
    });
}

#[test]
fn nodes_get_on_although_some_links_never_work() {
    let failure = |seed| run_with_broken_links(seed).err().map(|why| format!("seed {seed}: {why}"));
    let failures: Vec<String> = (0..40).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn pass(seeds: &[u64]) {
    seeds
        .par_iter()
        .for_each(|&seed| _ = run(seed, Scenario::Ordinary).unwrap_or_else(|failure| panic!("{failure}")));
}

#[test]
fn a_paused_voter_keeps_its_vote() {
    pass(&[294, 619, 757, 1210]);
}

#[test]
fn a_learner_with_the_longest_log_blocks_no_election() {
    pass(&[2234, 4518, 4924]);
}

#[test]
fn a_voter_that_is_no_seed_is_found() {
    pass(&[112_047, 133_333, 199_546]);
}

#[test]
fn a_founder_whose_disk_fails_is_not_left_empty() {
    pass(&[131_604, 153_884, 178_140]);
}

#[test]
fn a_file_that_a_crash_left_does_not_keep_what_was_purged() {
    pass(&[295_992]);
}

#[test]
fn a_replica_that_is_ahead_of_its_own_log_serves_again_after_a_force() {
    run(8_080_621, Scenario::FoundDisks).unwrap();
}

/// Both requests to end a drain fail in this run: see
/// `journal/bugs/log-and-replicas/bug-f-drain-outlasts-the-healing.md`.
#[test]
fn a_dropped_collection_is_made_again_after_a_drain() {
    run(8_030_922, Scenario::RefusedDrops).unwrap();
}

/// See `journal/bugs/log-and-replicas/bug-f-operator-misreads-a-count.md`.
#[test]
fn two_emptied_voters_beside_a_new_learner_serve_once_their_logs_are_back() {
    run(10_120_415, Scenario::LostDisks).unwrap();
}

/// See `journal/bugs/log-and-replicas/bug-f-restart-right-after-a-removal.md`.
#[test]
fn the_last_two_nodes_restart_right_after_a_voter_is_removed() {
    run(11_370_497, Scenario::Shrinking).unwrap();
}

/// See `journal/commit-that-no-log-holds.md`.
#[test]
fn a_new_leader_passes_on_no_commit_that_every_log_has_lost() {
    for seed in [91_000_377, 91_001_430] {
        run(seed, Scenario::LostLog).unwrap();
    }
}

/// A panic in openraft aborts, so the run has a process of its own.
#[test]
fn a_request_that_outlives_a_rollback_of_all_logs_does_no_harm() {
    let mut simulation = std::process::Command::new(env!("CARGO_BIN_EXE_tideline-sim"));
    let run = simulation.args(["91001062", "--scenario", "lost-log"]).output().unwrap();
    assert!(run.status.success(), "a request from before the rollback was taken");
}

#[test]
fn a_voter_that_runs_short_of_things_keeps_its_snapshot_behind_what_it_has_applied() {
    let mut simulation = std::process::Command::new(env!("CARGO_BIN_EXE_tideline-sim"));
    let run = simulation.args(["102001077", "--scenario", "shortages"]).output().unwrap();
    assert!(run.status.success(), "a voter's snapshot was ahead of what it had applied");
}

/// See `journal/bugs/log-and-replicas/bug-opened-with-one-replica.md`.
#[test]
fn a_collection_that_was_opened_again_keeps_an_intact_replica() {
    run(270_130_073, Scenario::Closings).unwrap();
}
