//! Scans of several collections, among which the winners are not dealt evenly.

use std::sync::Arc;

use tideline_model::{NodeId, Profile, RankKey};

use crate::stories::settle;
use crate::world::{Corpus, ROUND, World, key};

const NODES: u32 = 40;
const DOCUMENTS_A_SHARD: u32 = 256;
const K: u32 = 100;

/// Scans all shards in step, in collections of so many each, and checks the answer.
fn search(shards: impl Fn(u32) -> Vec<RankKey>, shards_each: u16) -> Profile {
    let shards = (0..NODES).map(shards).collect();
    let corpus = Corpus {
        shards,
        nodes: NODES,
        replicas: 1,
        k: K,
        page: 1024,
        is_gathered: false,
        overestimate: Some(0),
    };
    let sums = Some(corpus.sums());
    let mut world = World::of_collections(Arc::new(corpus), ROUND, sums, Some(shards_each));
    for _ in 0..DOCUMENTS_A_SHARD {
        settle(&mut world, &mut Some);
        for node in (0..NODES).map(NodeId) {
            if world.scans(node).first().is_some_and(|scan| !scan.is_waiting()) {
                world.scan(node, 0, 4);
            }
        }
    }
    assert!(world.outcome == Some(Ok(world.corpus.truth())), "the answer is wrong, or hangs");
    world.profile()
}

/// The first `lucky` shards have all the winners, evenly and at their starts.
fn led_by(lucky: u32) -> impl Fn(u32) -> Vec<RankKey> {
    move |shard| {
        let score = |n: u32| (if shard < lucky { 1e6 } else { 1e5 }) - (n * NODES + shard) as f32;
        (0..DOCUMENTS_A_SHARD).map(|n| key(score(n), &format!("{shard}-{n}"))).collect()
    }
}

#[test]
fn one_collection_may_have_every_winner_and_the_others_are_cut_off_without_a_repair() {
    for shards_each in [1, 10] {
        let profile = search(led_by(shards_each.into()), shards_each);
        assert!(profile.repairs == 0 && profile.hits_received <= u64::from(2 * K), "{profile:?}");
    }
}

#[test]
fn a_quota_still_applies_within_a_collection() {
    assert_eq!(search(led_by(1), 10).repairs, 1);
}
