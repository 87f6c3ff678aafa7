//! Cutoffs that are predicted from the start of many scans, on corpora that are laid out to mislead them.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_model::{NodeId, Profile, RankKey};

use crate::stories::settle;
use crate::world::{Corpus, ROUND, World, key};

pub const NODES: u32 = 400;
const DOCUMENTS_A_SHARD: u32 = 128;

/// Deals documents to shards at random, as the hash does. Each shard has its best ones side by side, at its start.
pub fn dealt(distinct_scores: u32, rng: &mut ChaCha8Rng) -> Vec<Vec<RankKey>> {
    let mut shards = vec![Vec::new(); NODES as usize];
    for number in 0..NODES * DOCUMENTS_A_SHARD {
        let document = key(rng.random_range(0..distinct_scores) as f32, &number.to_string());
        shards[rng.random_range(0..NODES) as usize].push(document);
    }
    shards.iter_mut().for_each(|shard| shard.sort());
    shards
}

/// Has each scan begin at a random place, as real ones do.
fn rotated(mut shards: Vec<Vec<RankKey>>, rng: &mut ChaCha8Rng) -> Vec<Vec<RankKey>> {
    for shard in &mut shards {
        let first = rng.random_range(0..shard.len());
        shard.rotate_left(first);
    }
    shards
}

/// Scans all shards in step, and checks the answer. No scan gives up its wait for the last cutoff.
fn search(shards: Vec<Vec<RankKey>>, k: u32) -> Profile {
    let corpus = Corpus {
        shards,
        nodes: NODES,
        replicas: 1,
        k,
        page: 1024,
        is_gathered: false,
        overestimate: Some(0),
    };
    let sums = Some(corpus.sums());
    let mut world = World::new(Arc::new(corpus), ROUND, sums);
    for _ in 0..4 * DOCUMENTS_A_SHARD {
        settle(&mut world, &mut Some);
        for node in (0..NODES).map(NodeId) {
            if world.scans(node).first().is_some_and(|scan| !scan.is_waiting()) {
                world.scan(node, 0, 2);
            }
        }
    }
    assert!(world.outcome == Some(Ok(world.corpus.truth())), "the top {k} is wrong, or hangs");
    world.profile()
}

#[test]
fn few_more_hits_than_k_are_sent_although_each_shards_winners_lie_together() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for (k, most_hits) in [(10, 20), (1000, 1300), (10_000, 13_000)] {
        let profile = search(rotated(dealt(1 << 24, rng), rng), k);
        assert!(profile.repairs == 0 && profile.hits_received <= most_hits, "{profile:?}");
    }
}

#[test]
fn winners_that_come_last_or_are_tied_need_no_repair() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for k in [10, 1000] {
        let mut winners_last = dealt(1 << 24, rng);
        winners_last.iter_mut().for_each(|shard| shard.reverse());
        for shards in [winners_last, rotated(dealt(1, rng), rng), rotated(dealt(60, rng), rng)] {
            assert_eq!(search(shards, k).repairs, 0);
        }
    }
}

#[test]
fn a_prediction_that_every_scan_misleads_costs_one_repair_by_quotas() {
    let profile = search(dealt(1 << 24, &mut ChaCha8Rng::seed_from_u64(3)), 1000);
    assert_eq!(profile.repairs, NODES);
    assert!(profile.hits_received < 1000 + 12 * u64::from(NODES), "{profile:?}");
}

#[test]
fn ids_that_put_every_winner_at_the_start_of_a_few_shards_cost_two_repairs() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let mut shards = rotated(dealt(1 << 20, rng), rng);
    for (shard, lift) in shards.iter_mut().zip([2e6, 4e6]) {
        shard[..5].iter_mut().for_each(|it| *it = key(it.score.value() + lift, it.id.as_str()));
    }
    assert_eq!(search(shards, 10).repairs, NODES + 2);
}
