//! Who is waited for, and for how long.

use std::time::Duration;

use super::properties::zoned;
use super::*;

const ZONES: [u8; 7] = [0, 1, 2, 0, 1, 2, 3];

#[test]
fn a_zone_is_waited_for_longer_than_a_node_even_while_it_returns() {
    let state = zoned(&ZONES, &[]);
    let mut judge = AbsenceJudge::new(Duration::from_secs(10), Duration::from_secs(1800));
    let mut absence_of_first = |nodes: &[u32], seconds, may_be_starting| {
        let health = if seconds > 300 { Health::Dead } else { Health::Silent };
        let silence = Silence { health, length: Duration::from_secs(seconds), may_be_starting };
        judge.judge(&state, &nodes.iter().map(|&node| (NodeId(node), silence)).collect())[&NodeId(nodes[0])]
    };
    assert_eq!(absence_of_first(&[1], 9, false), Absence::Brief);
    assert_eq!(absence_of_first(&[1], 60, true), Absence::Brief);
    assert_eq!(absence_of_first(&[1], 10, false), Absence::Lasting);
    assert_eq!(absence_of_first(&[1, 4], 600, false), Absence::Lasting);
    assert_eq!(absence_of_first(&[1], 601, false), Absence::Lasting);
    assert_eq!(absence_of_first(&[1], 1800, false), Absence::Final);
    assert_eq!(absence_of_first(&[7], 301, false), Absence::Final, "one node is no zone");
    assert_eq!(absence_of_first(&[1], 301, false), Absence::Final);
}

#[test]
fn only_a_shard_without_a_majority_is_repaired_early_or_during_a_pause() {
    for (absence, seconds) in [(Absence::Lasting, 0), (Absence::Final, 60)] {
        let mut state = zoned(&ZONES, &[(14, 1)]);
        apply(&mut state, Command::PauseRepairs { seconds, replaces: None });
        let conditions =
            Conditions { absent: [1, 2].map(|node| (NodeId(node), absence)).into(), ..Conditions::default() };
        let with_absent = |state: &ClusterState, count| {
            state.shards().filter(|it| it.1.holders().filter(|it| it.node.0 <= 2).count() == count).count()
        };
        let (one, both) = (with_absent(&state, 1), with_absent(&state, 2));
        assert!(one > 0 && both > 0);
        for _ in 0..5 {
            let commands = plan_moves(&state, &conditions, at_most(8));
            carry_out(&mut state, &conditions, commands);
        }
        assert_eq!((with_absent(&state, 1), with_absent(&state, 2)), (one + both, 0));
    }
}

#[test]
fn a_drain_whose_target_dies_during_a_pause_goes_to_another_node() {
    let mut state = zoned(&[0, 1, 2, 3, 4], &[(1, 1)]);
    let shard = |state: &ClusterState| (*state.shards().next().unwrap().1).clone();
    let node = shard(&state).replicas[0].node;
    apply(&mut state, Command::PauseRepairs { seconds: 60, replaces: None });
    apply(&mut state, Command::DrainNode { node, draining: true });
    for command in plan_moves(&state, &Conditions::default(), at_most(8)) {
        apply(&mut state, command);
    }
    let target = shard(&state).moving.unwrap().to.node;
    let conditions = Conditions { absent: [(target, Absence::Final)].into(), ..Conditions::default() };
    let cancel = plan_moves(&state, &conditions, at_most(8));
    assert!(matches!(cancel[..], [Command::CancelMove { .. }]), "{cancel:?}");
    apply(&mut state, cancel[0].clone());
    let commands = plan_moves(&state, &conditions, at_most(8));
    carry_out(&mut state, &conditions, commands);
    assert!(shard(&state).holders().all(|replica| ![node, target].contains(&replica.node)));
}

#[test]
fn a_pause_is_counted_down_and_a_late_count_undoes_no_newer_one() {
    let mut state = ClusterState::default();
    apply(&mut state, Command::PauseRepairs { seconds: 13, replaces: None });
    let after = |state: &ClusterState, seconds| {
        state.repair_pause().unwrap().count_down(Duration::from_secs(seconds))
    };
    assert_eq!(after(&state, 9), None);
    let count = after(&state, 10).unwrap();
    apply(&mut state, count.clone());
    let last = after(&state, 3).unwrap();
    apply(&mut state, last);
    assert!(state.apply(Snapshot(9), &count).is_err());
    assert_eq!(state.repair_pause(), None);
}

#[test]
fn a_zone_cannot_be_lost_while_a_node_of_another_is_down() {
    let state = zoned(&ZONES[..6], &[(6, 1)]);
    let tolerated = |voters: &[u32], silent: &[u32]| {
        let [voters, silent] = [voters, silent].map(|ids| ids.iter().copied().map(NodeId).collect());
        Vec::from_iter(zone_losses(&state, &voters, &silent, &[].into()).iter().map(ZoneLoss::is_tolerated))
    };
    assert_eq!(tolerated(&[1, 2, 3], &[]), [true; 3]);
    assert_eq!(tolerated(&[1, 2, 4], &[]), [false, true, true]);
    assert_eq!(tolerated(&[1, 2, 3], &[4]), [true, false, false]);
}

#[test]
fn a_fourth_vote_is_given_up_only_if_that_makes_each_zone_dispensable() {
    let planned = |zones: &[u8]| {
        let voters = (1..=4).map(NodeId).collect();
        let planned = plan_voters(&zoned(zones, &[]), |_| Health::Alive, &voters, 5);
        Vec::from_iter(planned.into_iter().map(|node| node.0))
    };
    assert_eq!(planned(&[0, 1, 2, 0]), [1, 2, 3]);
    assert_eq!(planned(&[0, 0, 1, 2]), [1, 3, 4]);
    for zones in [[0, 1, 2, 3], [0, 0, 1, 1], [0; 4]] {
        assert_eq!(planned(&zones), [1, 2, 3, 4]);
    }
}

#[test]
fn no_one_of_three_zones_keeps_most_of_the_votes() {
    let settled = |zones: &[u8], count: u32| {
        let state = zoned(zones, &[]);
        let next = |voters: &_| plan_voters(&state, |_| Health::Alive, voters, 5);
        let voters = (0..9).fold((1..=count).map(|it| NodeId(it as _)).collect(), |voters, _| next(&voters));
        assert_eq!(next(&voters), voters);
        Vec::from_iter(voters.into_iter().map(|node| zones[node.0 as usize - 1]))
    };
    assert_eq!(settled(&[1, 2, 0, 0, 0], 5), [1, 2, 0]);
    assert_eq!(settled(&[0, 0, 0, 0, 0, 0, 0, 1, 2], 5), [0, 1, 2]);
    assert_eq!(settled(&[0, 0, 0, 0, 0, 0, 0, 0, 1, 2], 5), [0, 1, 2]);
    assert_eq!(settled(&[0, 0, 0, 0, 0, 0, 0, 1, 1, 2], 3), [0, 0, 1, 1, 2]);
    assert_eq!(settled(&[1, 2, 0, 0, 0, 1], 3), [1, 2, 0, 0, 1]);
    assert_eq!(settled(&[1, 1, 0, 0, 0], 5), [1, 1, 0, 0, 0]);
}
