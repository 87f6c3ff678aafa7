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
fn a_zone_can_be_lost_after_another_has_returned() {
    pass_first_seeds(Scenario::LostZones);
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

/// Any change to what a node draws or sends makes another run of each seed. So these need not reach their old bugs, and
/// guard no cure: see `journal/bugs/log-and-replicas/bug-a-pinned-seeds-guard-nothing.md`.
#[test]
fn the_seeds_that_once_failed_pass() {
    let seeds: [(Scenario, &[u64]); 11] = [
        (Scenario::Passages, &[1030, 1037]),
        (Scenario::Splits, &[962_000_069, 170_021_086, 170_097_071]),
        (Scenario::PowerCut, &[44_000_003]),
        (
            Scenario::LostLog,
            &[7_700_127, 160_094_077, 160_113_112, 170_113_133, 180_075_192, 91_000_377, 91_001_430],
        ),
        (Scenario::SplitsAndLostLog, &[160_269_020]),
        (
            Scenario::Ordinary,
            &[
                294, 619, 757, 1210, 2234, 4518, 4924, 112_047, 133_333, 199_546, 131_604, 153_884, 178_140,
                295_992,
            ],
        ),
        (Scenario::FoundDisks, &[8_080_621]),
        (Scenario::RefusedDrops, &[8_030_922]),
        (Scenario::LostDisks, &[10_120_415]),
        (Scenario::Shrinking, &[11_370_497]),
        (Scenario::Closings, &[270_130_073]),
    ];
    let runs =
        seeds.par_iter().flat_map(|&(scenario, seeds)| seeds.par_iter().map(move |&seed| (seed, scenario)));
    let failures: Vec<String> = runs.filter_map(|(seed, scenario)| run(seed, scenario).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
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

/// Any change to the messages may take this seed elsewhere.
#[test]
fn a_salvage_prefers_a_whole_history_to_one_with_a_gap() {
    run(4_400_004_439, Scenario::SplitsAndLostLog).unwrap();
}
