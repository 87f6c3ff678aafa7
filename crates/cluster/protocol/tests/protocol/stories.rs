//! Particular sequences of events, each with the outcome that it must have.

use std::sync::Arc;

use tideline_model::{Error, ErrorCode, NodeId, ShardId, Snapshot};
use tideline_protocol::{
    AttemptFault, AttemptId, Frame, Order, Pruning, Reply, Round, ScoringBasis, TaskTable,
};

use crate::world::{COORDINATOR, Corpus, Packet, ROUND, Scan, World, key, one_shard_request};

/// Shards of 64 documents, whose scores are spread evenly over the shards and over the scan.
fn world(shards: u32, nodes: u32, replicas: u32, k: u32) -> World {
    let document = |shard: u32, n: u32| key((n * 37 % 64 * shards + shard) as f32, &format!("{shard}-{n}"));
    let shards = (0..shards).map(|shard| (0..64).map(|n| document(shard, n)).collect()).collect();
    let corpus =
        Arc::new(Corpus { shards, nodes, replicas, k, page: 1024, is_gathered: false, overestimate: None });
    World::new(corpus.clone(), ROUND, Some(corpus.sums()))
}

/// Delivers in order until nothing is in flight, but for what `channel` swallows.
pub fn settle(world: &mut World, channel: &mut impl FnMut(Packet) -> Option<Packet>) {
    while !world.in_flight.is_empty() {
        let packets = std::mem::take(&mut world.in_flight);
        packets.into_iter().filter_map(&mut *channel).for_each(|packet| world.deliver(packet));
    }
}

/// Every scan takes `documents` a tick. Returns the ticks that the search took.
pub fn finish(world: &mut World, documents: usize, mut channel: impl FnMut(Packet) -> Option<Packet>) -> u32 {
    for ticks in 0..10_000 {
        for node in (0..world.corpus.nodes).map(NodeId) {
            settle(world, &mut channel);
            (0..world.scans(node).len()).rev().for_each(|nth| world.scan(node, nth, documents));
        }
        settle(world, &mut channel);
        if world.outcome.is_some() {
            return ticks;
        }
        world.tick();
    }
    panic!("the search hangs");
}

fn assert_served(world: &World) {
    assert_eq!(world.outcome, Some(Ok(world.corpus.truth())));
}

fn error_when_all_refuse_with(codes: [ErrorCode; 2]) -> Error {
    let mut world = world(2, 2, 2, 3);
    finish(&mut world, 64, |(node, frame)| match frame {
        Frame::Reply(attempt, Reply::Ended(shard @ ShardId(1), ..)) => Some((
            node,
            Frame::Reply(attempt, Reply::Refused(shard, Error::new(codes[node.0 as usize], "no"))),
        )),
        frame => Some((node, frame)),
    });
    world.outcome.unwrap().unwrap_err()
}

#[test]
fn a_node_is_asked_once_however_many_shards_it_holds() {
    assert_eq!(world(64, 3, 1, 10).in_flight.len(), 3);
}

#[test]
fn a_backup_request_overtakes_a_silent_node_which_is_told_to_stop() {
    let mut world = world(4, 4, 2, 3);
    let mut is_cancelled = false;
    world.send_backups();
    let ticks = finish(&mut world, 64, |(node, frame)| {
        is_cancelled |= node == NodeId(2) && matches!(frame, Frame::Order(_, Order::Cancel));
        (node != NodeId(2)).then_some((node, frame))
    });
    assert_served(&world);
    assert_eq!((ticks, world.profile().failovers, is_cancelled), (0, 0, true));
}

#[test]
fn either_of_two_racing_attempts_may_fail_and_nobody_else_is_asked() {
    for broken in [0, 1].map(NodeId) {
        let mut world = world(1, 3, 3, 3);
        world.send_backups();
        world.send_backups();
        world.restart(broken, true);
        assert_eq!(Vec::from_iter(world.in_flight.iter().map(|(node, _)| node.0)), [0, 1]);
        assert_eq!(finish(&mut world, 64, |packet| (packet.0 != broken).then_some(packet)), 0);
        assert_served(&world);
    }
}

#[test]
fn a_hedge_gives_up_the_first_replica_but_not_its_backup() {
    let mut world = world(1, 3, 3, 3);
    world.send_backups();
    world.ranker.dispatch().hedge(|_| true, |_| false);
    assert_eq!(world.ranker.dispatch().take_faults(), [(NodeId(0), AttemptFault::Slow)]);
    assert_eq!(finish(&mut world, 64, |packet| (packet.0 == NodeId(1)).then_some(packet)), 0);
    assert_served(&world);
}

#[test]
fn a_hedge_gives_up_no_work_for_an_absent_replica() {
    let mut world = world(1, 2, 2, 3);
    world.ranker.dispatch().hedge(|_| true, |node| node == NodeId(1));
    assert_eq!(world.ranker.dispatch().take_faults(), []);
    assert_eq!(finish(&mut world, 64, |packet| (packet.0 == NodeId(0)).then_some(packet)), 0);
    assert_served(&world);
}

#[test]
fn a_node_that_replies_to_other_rounds_is_probed_later_but_a_lost_request_is_still_noticed() {
    let first_probes = [0, 3, u32::MAX].map(|replies_until| {
        let mut world = world(1, 2, 2, 3);
        world.in_flight.clear();
        let is_probed = |&tick: &u32| {
            world.ranker.dispatch().hear_elsewhere(|_| tick <= replies_until);
            world.tick();
            !world.in_flight.is_empty()
        };
        let first_probe = (1..100).find(is_probed);
        finish(&mut world, 64, Some);
        assert_served(&world);
        first_probe
    });
    assert_eq!(first_probes, [2, 4, 8].map(Some));
}

#[test]
fn the_cutoff_keeps_most_hits_at_home() {
    let mut world = world(40, 4, 1, 50);
    finish(&mut world, 4, Some);
    assert_served(&world);
    let profile = world.profile();
    assert_eq!((profile.repairs, profile.failovers), (0, 0));
    assert!(profile.hits_received < 40 * 50 / 5, "{profile:?}");
}

#[test]
fn quotas_keep_most_hits_at_home_even_if_every_cutoff_is_lost() {
    let mut world = world(400, 400, 1, 1000);
    finish(&mut world, 16, |packet| {
        Some(packet).filter(|it| !matches!(it.1, Frame::Order(_, Order::Cutoff(_) | Order::LastCutoff(_))))
    });
    assert_served(&world);
    let profile = world.profile();
    assert_eq!(
        (profile.hits_received, profile.hits_without_cutoff, profile.repairs),
        (400 * 12, Some(400 * 64), 0)
    );
}

#[test]
fn ids_that_put_every_winner_on_one_shard_cost_one_repair() {
    let mut corpus = (*world(8, 8, 1, 60).corpus).clone();
    corpus.shards[5].iter_mut().for_each(|it| *it = key(it.score.value() + 1000.0, it.id.as_str()));
    let mut world = World::new(Arc::new(corpus.clone()), ROUND, Some(corpus.sums()));
    finish(&mut world, 64, Some);
    assert_served(&world);
    assert_eq!(world.profile().repairs, 1);
}

#[test]
fn a_long_scan_is_not_silence() {
    let mut world = world(2, 2, 2, 3);
    assert!(finish(&mut world, 1, Some) > 60);
    assert_served(&world);
    assert_eq!(world.profile().failovers, 0);
}

#[test]
fn a_silent_node_is_replaced_within_half_a_second() {
    let mut world = world(2, 2, 2, 3);
    let ticks = finish(&mut world, 64, |packet| Some(packet).filter(|(node, _)| *node != NodeId(0)));
    assert_served(&world);
    assert!(tideline_protocol::TICK * ticks <= std::time::Duration::from_millis(500));
    assert_eq!(world.profile().failovers, 1);
}

#[test]
fn a_search_that_is_cut_off_names_the_shards() {
    let mut world = world(4, 2, 1, 3);
    finish(&mut world, 64, |packet| Some(packet).filter(|(node, _)| *node != NodeId(1)));
    let error = world.outcome.unwrap().unwrap_err();
    assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, vec![ShardId(1), ShardId(3)]));
    assert_eq!(error.message, "the search was cut off from every replica of shards 1, 3");
}

#[test]
fn refusals_are_passed_on_by_name() {
    use ErrorCode::*;
    for (codes, expected) in [
        ([ShardRejoining, NotFound], ShardRejoining),
        ([ShardRejoining, Overloaded], Overloaded),
        ([CorruptData, NotFound], ShardUnavailable),
        ([CorruptData, CorruptData], CorruptData),
    ] {
        let error = error_when_all_refuse_with(codes);
        assert_eq!((error.code, error.shards), (expected, vec![ShardId(1)]));
    }
    assert_eq!(error_when_all_refuse_with([Overloaded, InvalidRequest]).code, InvalidRequest);
}

#[test]
fn one_repair_is_enough_however_many_cutoffs_are_forged() {
    let mut world = world(3, 3, 1, 5);
    finish(&mut world, 8, |(node, frame)| match frame {
        Frame::Order(attempt, Order::Cutoff(_) | Order::LastCutoff(_) | Order::Probe) => {
            Some((node, Frame::Order(attempt, Order::Cutoff(key(f32::INFINITY, "")))))
        }
        frame => Some((node, frame)),
    });
    assert_served(&world);
    assert_eq!(world.profile().repairs, 3, "one for each shard");
}

/// Found by the model check with two faults.
#[test]
fn a_hit_from_a_second_run_on_another_snapshot_is_not_served() {
    let mut world = world(2, 2, 1, 3);
    let Some((node, Frame::Order(attempt, _))) = world.in_flight.first().cloned() else { unreachable!() };
    let stale = Reply::Hits(
        ShardId(0),
        vec![key(999.0, "deleted")],
        ScoringBasis::new(Snapshot(4), &world.corpus.sums()),
    );
    world.deliver((node, Frame::Reply(attempt, stale)));
    finish(&mut world, 64, Some);
    assert_served(&world);
}

#[test]
fn a_cutoff_of_nan_does_not_decode() {
    let frame = Frame::Order(AttemptId::default(), Order::Cutoff(key(f32::INFINITY, "")));
    let bytes = tideline_codec::encode(&frame);
    let with_score = |bits: u32| {
        let tail = tideline_codec::encode(&(bits, ""));
        tideline_codec::decode::<Frame>(&[&bytes[..bytes.len() - tail.len()], &tail].concat()).ok()
    };
    assert_eq!(with_score(f32::INFINITY.to_bits()), Some(frame));
    assert_eq!(with_score(f32::NAN.to_bits()), None);
}

#[test]
fn a_node_forgets_a_coordinator_that_went_quiet() {
    let mut world = world(1, 1, 1, 3);
    settle(&mut world, &mut Some);
    let task_table = world.task_tables.get_mut(&NodeId(0)).unwrap();
    assert!(!task_table.is_empty());
    (0..60).for_each(|_| task_table.tick());
    assert!(task_table.is_empty());
}

#[test]
fn a_full_task_table_refuses() {
    let ask = one_shard_request(Pruning::Proven(None));
    let replies = TaskTable::<Scan>::new(0).handle_order(
        COORDINATOR,
        AttemptId::default(),
        Order::Ask(ask),
        |_| panic!(),
    );
    assert!(matches!(&replies[..], [Reply::Refused(_, error)] if error.code == ErrorCode::Overloaded));
}
