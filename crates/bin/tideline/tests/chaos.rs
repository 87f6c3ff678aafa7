//! Short runs of `tideline chaos` on real processes.
//! They need `tideline-lab`, which `cargo build` and `cargo test` make, but `-p tideline` does not.

use std::process::Command;

fn survives(nodes: &str, seed: &str, small_thresholds: bool) {
    survives_with(nodes, seed, small_thresholds, &[]);
}

/// Returns what the run printed.
fn survives_with(nodes: &str, seed: &str, small_thresholds: bool, extras: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_tideline"))
        .args(["chaos", "run", "--nodes", nodes, "--seed", seed, "--seconds", "20", "--rate", "60"])
        .args(extras)
        .env("TIDELINE_SMALL_THRESHOLDS", small_thresholds.to_string())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{said}");
    said
}

#[test]
fn three_nodes_keep_the_promises() {
    survives("3", "1", false);
}

#[test]
fn five_nodes_that_compact_and_merge_all_the_time_keep_the_promises() {
    survives("5", "2", true);
}

#[test]
fn keys_holds_and_purges_outlast_two_lost_disks_and_the_cluster_recovers_under_load() {
    survives_with("5", "4", false, &["--drills", "--overlap-disk-losses", "--recover-under-load"]);
}

#[test]
fn collections_that_are_split_while_nodes_fail_keep_the_promises() {
    let said = survives_with("4", "6", false, &["--splits", "--drills"]);
    assert!(said.contains("shards went from"), "{said}");
}

#[test]
fn racing_conditional_writes_keep_their_conditions_while_nodes_fail() {
    let said = survives_with("3", "5", false, &["--races"]);
    let outcomes = said.lines().find(|line| line.starts_with("conditional write")).unwrap_or_default();
    assert!(outcomes.contains(" Ok") && outcomes.contains(" Conflict"), "no race was decided: {said}");
}
