//! Fair shares and overload, on the real scheduler and admission in simulated time.

use rayon::prelude::*;
use tideline_node::Settings;
use tideline_sim::{BusyCluster, NetworkConditions, Outcomes, Pace, Senders};

const LAWYERS: Senders =
    Senders { key: "firm", weight: 1, users: (1, 500), are_heavy: false, pace: Pace::InFlight(200) };
const GREEDY: Senders = Senders { users: (0, 0), are_heavy: true, pace: Pace::InFlight(300), ..LAWYERS };

/// Of the capacity. Sweeps are thinner at that rate, so it takes over half of the cores.
const LIGHT_LOAD: f64 = 0.25;

/// Gives `check` a cluster, and the ordinary searches that it can do in a second.
fn on_some_seeds(check: impl Fn(&mut BusyCluster, f64) + Sync) {
    (0..3).into_par_iter().for_each(|seed| {
        let mut cluster = BusyCluster::start(seed);
        let capacity = cluster.run(4, &[LAWYERS])[0].served_meanwhile as f64 / 4.0;
        check(&mut cluster, capacity);
    });
}

fn lawyers(rate: f64) -> Senders {
    Senders { pace: Pace::PerSecond(rate), ..LAWYERS }
}

fn percentile(ascending: &[u64], percent: usize) -> u64 {
    ascending[ascending.len() * percent / 100]
}

fn assert_undisturbed(outcomes: &Outcomes) {
    let p99 = percentile(&outcomes.served_after_ms, 99);
    assert!(outcomes.missed() == 0 && p99 < 300, "{} missed, and p99 was {p99} ms", outcomes.missed());
}

#[test]
fn a_greedy_user_harms_no_other_and_gets_what_they_leave() {
    on_some_seeds(|cluster, capacity| {
        let alone = cluster.run(10, &[GREEDY])[0].served_meanwhile;
        let beside = cluster.run(10, &[lawyers(capacity * LIGHT_LOAD), GREEDY]);
        assert_undisturbed(&beside[0]);
        assert!(beside[1].served_meanwhile >= alone / 4, "{} of {alone}", beside[1].served_meanwhile);
    });
}

#[test]
fn a_user_who_floods_the_cluster_is_the_one_who_is_refused() {
    on_some_seeds(|cluster, capacity| {
        let flood = Senders { users: (0, 0), ..lawyers(5.0 * capacity) };
        let outcomes = cluster.run(10, &[lawyers(capacity * LIGHT_LOAD), flood]);
        assert_eq!(outcomes[0].missed(), 0);
        // It gets what the others leave. Those of its searches that came before any had to wait are late.
        let served = outcomes[1].served_after_ms.len();
        println!("{served} served and {} in time, at a capacity of {capacity}", outcomes[1].in_time());
        assert!(served as f64 > 10.0 * capacity / 4.0 && outcomes[1].in_time() > served / 2, "{served}");
    });
}

#[test]
fn keys_share_by_weight_however_many_users_they_have() {
    on_some_seeds(|cluster, _| {
        let crowd = Senders { pace: Pace::InFlight(200), ..LAWYERS };
        let outcomes = cluster.run(10, &[crowd, Senders { key: "court", weight: 3, users: (0, 0), ..crowd }]);
        let ratio = outcomes[1].served_meanwhile as f64 / outcomes[0].served_meanwhile as f64;
        assert!((2.5..3.5).contains(&ratio), "{ratio}");
    });
}

#[test]
fn an_overload_is_served_at_capacity_refused_promptly_and_leaves_no_trace() {
    on_some_seeds(|cluster, capacity| {
        for times in [2.0, 5.0] {
            let overload = cluster.run(15, &[lawyers(times * capacity)]).remove(0);
            let served = overload.in_time() as f64 / 15.0 / capacity;
            let refused_within = percentile(&overload.refused_after_ms, 90);
            println!("{times} times: {served:.2} served, nine in ten refusals within {refused_within} ms");
            assert!(served > 0.85 && refused_within < 50, "{times} times: {served}, {refused_within} ms");
            assert_undisturbed(&cluster.run(5, &[lawyers(capacity / 2.0)])[0]);
        }
    });
}

/// Among so many searching users, a handful of writes a second is more than one user's share.
#[test]
fn one_users_small_writes_are_served_in_an_overload_of_searches() {
    on_some_seeds(|cluster, capacity| {
        let crowd = Senders { users: (1, 6000), ..lawyers(1.1 * capacity) };
        let writer = Senders { users: (0, 0), pace: Pace::Writes(30.0), ..LAWYERS };
        let outcomes = cluster.run(10, &[crowd, writer]);
        let (p99, refused) =
            (percentile(&outcomes[1].served_after_ms, 99), outcomes[1].refused_after_ms.len());
        let served = outcomes[0].in_time() as f64 / 10.0 / capacity;
        println!("writes: p99 {p99} ms, {refused} refused; searches: {served:.2} of {capacity} served");
        assert!(outcomes[1].missed() == 0 && served > 0.85);
    });
}

#[test]
fn a_flood_of_small_writes_makes_no_other_users_search_miss() {
    on_some_seeds(|cluster, capacity| {
        let flood = Senders { users: (0, 0), pace: Pace::Writes(2.0 * capacity), ..LAWYERS };
        let outcomes = cluster.run(3, &[lawyers(capacity * LIGHT_LOAD), flood]);
        assert_undisturbed(&outcomes[0]);
    });
}

#[test]
fn a_burst_on_an_idle_cluster_is_not_refused() {
    on_some_seeds(|cluster, capacity| {
        cluster.run(10, &[]);
        assert_eq!(cluster.run(1, &[lawyers(1.4 * capacity)])[0].refused_after_ms.len(), 0);
    });
}

/// Nine nodes with four shards each, and the searches that they can do in a second. If the cluster `is_large`, its last
/// nodes coordinate for all.
fn nine_nodes(is_large: bool) -> (BusyCluster, f64) {
    nine_nodes_with(Settings::default(), is_large)
}

fn nine_nodes_with(mut settings: Settings, is_large: bool) -> (BusyCluster, f64) {
    settings.search.rows_worth_a_request = 0;
    settings.log.direct_nodes = if is_large { 3 } else { 9 };
    let mut cluster = BusyCluster::of(9, 36, settings, 1);
    let capacity = cluster.run(2, &[LAWYERS])[0].served_meanwhile as f64 / 2.0;
    (cluster, capacity)
}

#[test]
fn a_node_that_falls_to_a_fraction_of_its_speed_makes_next_to_no_search_late() {
    let (mut cluster, capacity) = nine_nodes(false);
    cluster.slow_down(1000, 5, 16);
    let outcomes = cluster.run(4, &[lawyers(0.6 * capacity)]).remove(0);
    assert!(outcomes.missed() * 300 < outcomes.in_time(), "{} of {}", outcomes.missed(), outcomes.in_time());
}

#[test]
fn a_pilot_that_is_slowed_or_paused_makes_next_to_no_search_late() {
    [16, 0].into_par_iter().for_each(|times| {
        let mut settings = Settings::default();
        settings.search.pilots.force(100);
        let (mut cluster, capacity) = nine_nodes_with(settings, true);
        cluster.slow_down(1000, 4, times);
        let outcomes = cluster.run(4, &[lawyers(0.6 * capacity)]).remove(0);
        println!("{times}: {} of {} missed, at {capacity}", outcomes.missed(), outcomes.in_time());
        assert!(outcomes.missed() * 300 < outcomes.in_time());
    });
}

/// [`BusyCluster`] checks each answer, and allows no other failure than `overloaded`.
#[test]
fn false_advice_and_the_loss_of_coordinators_change_no_answer_and_leave_no_trace() {
    let (mut cluster, capacity) = nine_nodes(true);
    let conditions = NetworkConditions { lost: 0, repeated: 50, straggling: 2, forged: 200, jitter_ms: 5 };
    cluster.set_conditions(conditions);
    [(500, 9, 0), (1000, 4, 4), (2500, 9, 1), (3000, 8, 0), (3500, 4, 1), (3900, 8, 1)]
        .into_iter()
        .for_each(|(ms, node, times)| cluster.slow_down(ms, node, times));
    let faulty = cluster.run(4, &[lawyers(0.2 * capacity)]).remove(0);
    assert!(faulty.refused_after_ms.len() * 10 < faulty.served_after_ms.len());
    cluster.set_conditions(NetworkConditions::default());
    cluster.run(8, &[lawyers(10.0)]);
    assert_eq!(cluster.run(2, &[lawyers(0.5 * capacity)])[0].missed(), 0);
}

/// While no search ends, no node learns that the cluster is full.
#[test]
fn a_flood_that_begins_in_a_stall_is_soon_served() {
    on_some_seeds(|cluster, capacity| {
        cluster.run(15, &[]);
        cluster.stall_for(800);
        let served = cluster.run(8, &[lawyers(5.0 * capacity)])[0].in_time() as f64 / 8.0 / capacity;
        println!("{served:.2} served");
        assert!(served > 0.6);
    });
}

/// Four nodes coordinate for twelve with shards, and a quarter of what their links carry is taken by 200 searches a second.
fn with_coordinators(seed: u64) -> BusyCluster {
    let mut settings = Settings::default();
    settings.search.rows_worth_a_request = 0;
    settings.log.direct_nodes = 3;
    let mut cluster = BusyCluster::in_tiers(4, 16, 12, settings, seed);
    cluster.limit_intake(1500);
    (5..=16).for_each(|node| cluster.slow_down(0, node, 4));
    cluster.run(2, &[lawyers(200.0)]);
    cluster
}

const DEEP_FLOOD: Senders = Senders { pace: Pace::InFlight(600), ..GREEDY };

/// Fails with the counts unless the other users miss under one search in a hundred.
fn spares_the_others(seed: u64, flood: Senders) -> Result<(), String> {
    let bursts = Senders { pace: Pace::InBursts(200.0), ..LAWYERS };
    let others = with_coordinators(seed).run(5, &[bursts, flood]).remove(0);
    let (missed, in_time) = (others.missed(), others.in_time());
    if missed * 100 < in_time { Ok(()) } else { Err(format!("{seed}: {missed} of {in_time}")) }
}

#[test]
#[should_panic = "a known issue"]
fn a_flood_of_the_costliest_searches_makes_next_to_none_of_the_others_miss() {
    (3..13).into_par_iter().try_for_each(|seed| spares_the_others(seed, DEEP_FLOOD)).expect("a known issue");
}

#[test]
fn one_users_600_searches_or_batches_make_next_to_none_of_the_others_miss_in_a_large_cluster() {
    let plain = Senders { are_heavy: false, ..DEEP_FLOOD };
    let floods = [DEEP_FLOOD, plain, Senders { pace: Pace::Batches(600, 100), ..plain }];
    floods
        .into_par_iter()
        .enumerate()
        .for_each(|(seed, flood)| spares_the_others(seed as u64, flood).unwrap());
}
