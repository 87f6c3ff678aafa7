//! Searches of 400 nodes, of which 20 are asked first.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tideline_model::{NodeId, Profile, RankKey};
use tideline_protocol::{Frame, Order, Pruning, Reply, Round};

use crate::predictions::{NODES, dealt};
use crate::stories::{finish, settle};
use crate::world::{Corpus, MOST_PILOT_TICKS, Packet, ROUND, World, handed_cutoff, key};

const PILOTS: usize = 20;

fn shards(seed: u64) -> Vec<Vec<RankKey>> {
    dealt(1 << 24, &mut ChaCha8Rng::seed_from_u64(seed))
}

fn begin(shards: Vec<Vec<RankKey>>, k: u32, first_pilot: u64) -> World {
    let overestimate = Some(0);
    let corpus =
        Corpus { shards, nodes: NODES, replicas: 2, k, page: 1024, is_gathered: false, overestimate };
    let sums = Some(corpus.sums());
    World::begin(Arc::new(corpus), ROUND, sums, None, Some(first_pilot))
}

fn asked(world: &World) -> Vec<NodeId> {
    world
        .in_flight
        .iter()
        .filter(|it| matches!(it.1, Frame::Order(_, Order::Ask(_))))
        .map(|it| it.0)
        .collect()
}

/// Checks the answer. Returns the profile, and how many reports and streamed cutoffs there were.
fn served(mut world: World) -> (Profile, usize) {
    let mut streamed = 0;
    finish(&mut world, 64, |packet| {
        let is_cutoff = matches!(packet.1, Frame::Order(_, Order::Cutoff(_) | Order::LastCutoff(_)));
        streamed += usize::from(is_cutoff || matches!(packet.1, Frame::Reply(_, Reply::Progress(..))));
        Some(packet)
    });
    assert!(world.outcome == Some(Ok(world.corpus.truth())));
    (world.profile(), streamed)
}

/// Lets the first so many pilots scan, and keeps the others' frames from them if they `are_dead`. Returns the ticks
/// until the other nodes are asked, and their requests.
fn wait_for(working: usize, are_dead: bool) -> (u32, Vec<Packet>) {
    let mut world = begin(shards(1), 100, 0);
    let pilots = asked(&world);
    assert_eq!(pilots.len(), PILOTS);
    let mut requests = Vec::new();
    for ticks in 0..=MOST_PILOT_TICKS {
        for _ in 0..2 {
            settle(&mut world, &mut |packet| match pilots.iter().position(|&it| it == packet.0) {
                Some(place) => Some(packet).filter(|_| place < working || !are_dead),
                None => {
                    requests.push(packet);
                    None
                }
            });
            pilots[..working].iter().for_each(|&node| world.scan(node, 0, 1000));
        }
        if requests.len() >= NODES as usize - PILOTS {
            return (ticks, requests);
        }
        world.tick();
    }
    panic!("the other nodes are never asked");
}

#[test]
fn the_other_nodes_get_a_cutoff_with_their_request_and_nothing_is_streamed() {
    // Quotas alone would let 400, 1,200, 4,800 and 19,600 hits through.
    for (k, most_hits) in [(1, 150), (10, 360), (1000, 2400), (10_000, 14_500)] {
        for seed in 0..2 {
            let (profile, streamed) = served(begin(shards(seed), k, seed));
            assert_eq!((profile.repairs, streamed), (0, 0));
            assert!(profile.hits_received <= most_hits, "{k}: {profile:?}");
        }
    }
}

#[test]
fn ties_and_too_few_matches_need_no_repair() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut few = vec![Vec::new(); NODES as usize];
    (few[0], few[7]) = (vec![key(1.0, "a")], vec![key(2.0, "b")]);
    for shards in [dealt(1, rng), dealt(60, rng), few] {
        assert_eq!(served(begin(shards, 1000, 0)).0.repairs, 0);
    }
}

#[test]
fn ids_that_give_the_pilots_the_best_hits_cost_one_repair_by_quotas() {
    let mut shards = shards(3);
    for pilot in asked(&begin(shards.clone(), 1000, 0)) {
        let lift = |it: &mut RankKey| *it = key(it.score.value() + 2e7, it.id.as_str());
        shards[pilot.0 as usize][..8].iter_mut().for_each(lift);
    }
    let (profile, _) = served(begin(shards, 1000, 0));
    assert!(
        (1..=NODES).contains(&profile.repairs) && profile.hits_received < 14 * u64::from(NODES),
        "{profile:?}"
    );
}

#[test]
fn a_fifth_of_the_pilots_is_not_waited_for_and_half_only_briefly() {
    for (working, are_dead, expected_ticks) in [(16, true, 0), (16, false, 0), (10, false, 1), (9, true, 4)] {
        let (ticks, mut requests) = wait_for(working, are_dead);
        assert_eq!(ticks, expected_ticks);
        assert!(requests.iter_mut().all(|it| handed_cutoff(&mut it.1).is_some()));
    }
}

#[test]
fn if_no_pilot_ends_the_others_are_asked_as_if_there_had_been_none() {
    for (are_dead, expected_ticks) in [(true, 4), (false, MOST_PILOT_TICKS)] {
        let (ticks, requests) = wait_for(0, are_dead);
        let streamed = Pruning::Advised { cutoff: None, shards: NODES, is_streamed: true };
        assert_eq!(ticks, expected_ticks);
        assert!(
            requests
                .iter()
                .all(|it| matches!(&it.1, Frame::Order(_, Order::Ask(ask)) if ask.pruning == streamed))
        );
    }
}

#[test]
fn a_node_that_fails_while_the_pilots_scan_is_not_asked() {
    let (mut world, failed) = (begin(shards(1), 10, 0), NodeId(7));
    world.ranker.dispatch().avoid(|node| node == failed);
    let mut nodes = BTreeSet::new();
    finish(&mut world, 64, |packet| {
        nodes.insert(packet.0);
        Some(packet)
    });
    assert!(world.outcome == Some(Ok(world.corpus.truth())) && !nodes.contains(&failed));
}

#[test]
fn several_collections_have_no_pilots() {
    let corpus = begin(shards(1), 10, 0).corpus;
    let world = World::begin(corpus.clone(), ROUND, Some(corpus.sums()), Some(4), Some(0));
    assert_eq!(asked(&world).len(), NODES as usize);
}
