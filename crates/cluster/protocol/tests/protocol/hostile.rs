//! Random searches over a seeded channel that loses, repeats, reorders and forges frames. Each must give the
//! exact answer or a named error.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_model::{ErrorCode, NodeId, RankKey};
use tideline_protocol::{Frame, Order, RoundId};

use crate::world::{Corpus, Packet, ROUND, World, handed_cutoff, key};

const SEEDS: u64 = 1500;
const MAX_STEPS: u32 = 1_000_000;

/// The probability of each kind of fault, for each frame.
#[derive(Clone, Copy, Default)]
struct FaultRates {
    loss: f64,
    repeat: f64,
    forgery: f64,
    foreign: f64,
    restart: f64,
    /// Not a fault, but it may happen at any moment too.
    backups: Option<f64>,
    /// See [`Corpus::overestimate`].
    overestimate: Option<i8>,
    has_pilots: bool,
}

/// Makes a random corpus. It often has few distinct scores, so that ties are common, and half of the time all
/// its winners are on one shard.
fn corpus(rng: &mut ChaCha8Rng) -> Corpus {
    let scores = *[1, 3, 1000].choose(rng).unwrap();
    let size = if rng.random_ratio(1, 40) { 3000 } else { 40 };
    let lift = if rng.random() { 0.0 } else { 5000.0 };
    let shards = (0..rng.random_range(1..=7)).map(|shard| {
        let lift = if shard == 0 { lift } else { 0.0 };
        let id = |rng: &mut ChaCha8Rng, n| format!("{:x}-{shard}-{n}", rng.random::<u8>());
        let documents = 0..rng.random_range(0..size);
        documents.map(|n| key(rng.random_range(0..scores) as f32 - 1.0 + lift, &id(rng, n))).collect()
    });
    let shards = shards.collect();
    let nodes = rng.random_range(1..=4);
    let k = *[1, 2, 10, size, 10 * size].choose(rng).unwrap();
    Corpus {
        shards,
        nodes,
        replicas: rng.random_range(1..=nodes.min(3)),
        k,
        page: size as usize / 3,
        is_gathered: rng.random_ratio(1, 4),
        overestimate: None,
    }
}

fn forged(corpus: &Corpus, rng: &mut ChaCha8Rng) -> RankKey {
    let real = corpus.shards.choose(rng).and_then(|shard| shard.choose(rng)).cloned();
    let absurd = *[f32::INFINITY, f32::NEG_INFINITY, f32::MAX, 1.0, 0.0].choose(rng).unwrap();
    real.filter(|_| rng.random()).unwrap_or(key(absurd, ""))
}

/// Frames leave the channel in any order. Returns the world at the end, and all frames delivered.
fn run(
    mut world: World,
    rates: FaultRates,
    foreign_frames: &[Packet],
    rng: &mut ChaCha8Rng,
) -> (World, Vec<Packet>) {
    let mut delivered = Vec::new();
    let stride = 1 + world.corpus.shards.concat().len() / 30;
    for _ in 0..MAX_STEPS {
        let node = NodeId(rng.random_range(0..world.corpus.nodes));
        match rng.random_range(0..100) {
            // Even if a `Cancel` is lost, no scan outlives its search for long.
            _ if world.outcome.is_some()
                && world.task_tables.values().all(|task_table| task_table.is_empty()) =>
            {
                return (world, delivered);
            }
            0 => world.tick(),
            1..30 if world.outcome.is_none() => world.scan(node, rng.random_range(0..3), stride),
            _ if world.in_flight.is_empty() => {}
            _ => {
                let mut packet = world.in_flight.swap_remove(rng.random_range(0..world.in_flight.len()));
                if rates.has_pilots
                    && let Some(cutoff) = handed_cutoff(&mut packet.1)
                    && rng.random_bool(rates.forgery)
                {
                    *cutoff = forged(&world.corpus, rng);
                }
                if rng.random_bool(rates.repeat) {
                    world.in_flight.push(packet.clone());
                }
                if let (to, Frame::Order(attempt, _)) = packet
                    && rng.random_bool(rates.forgery)
                {
                    let cutoff = Order::Cutoff(forged(&world.corpus, rng));
                    world.in_flight.push((to, Frame::Order(attempt, cutoff)));
                }
                if rng.random_bool(rates.foreign) {
                    world.in_flight.extend(foreign_frames.choose(rng).cloned());
                }
                if rng.random_bool(rates.restart) {
                    world.restart(node, rng.random());
                }
                if rates.backups.is_some_and(|rate| rng.random_bool(rate)) {
                    world.send_backups();
                }
                if !rng.random_bool(rates.loss) {
                    delivered.push(packet.clone());
                    world.deliver(packet);
                }
            }
        }
    }
    panic!("the search hangs");
}

/// Returns the frames of another search on the same nodes: either the previous search, or one from before the
/// coordinator restarted.
fn foreign_frames(like: &Corpus, rng: &mut ChaCha8Rng) -> Vec<Packet> {
    let other = Arc::new(Corpus { nodes: like.nodes, replicas: like.replicas, ..corpus(rng) });
    let round = if rng.random() { RoundId { boot_id: 6, ..ROUND } } else { RoundId { number: 2, ..ROUND } };
    let (_, mut frames) =
        run(World::new(other.clone(), round, Some(other.sums())), FaultRates::default(), &[], rng);
    frames.retain(|(_, frame)| !matches!(frame, Frame::Order(_, Order::Ask(_))));
    frames
}

/// Returns how many searches were served, and how many repairs they took.
fn search_under(rates: FaultRates) -> (u64, u32) {
    let mut served = 0;
    let mut repairs = 0;
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let corpus = Arc::new(Corpus { overestimate: rates.overestimate, ..corpus(rng) });
        let foreign_frames = foreign_frames(&corpus, rng);
        let world =
            World::begin(corpus.clone(), ROUND, Some(corpus.sums()), None, rates.has_pilots.then_some(seed));
        let (world, _) = run(world, rates, &foreign_frames, rng);
        repairs += world.profile().repairs;
        match world.outcome.unwrap() {
            Ok(ranked) => {
                assert_eq!(ranked, corpus.truth(), "seed {seed}");
                served += 1;
            }
            Err(error) => {
                assert!(
                    matches!(error.code, ErrorCode::Incomplete | ErrorCode::ShardUnavailable),
                    "seed {seed}"
                );
                assert!(!error.shards.is_empty(), "seed {seed}");
            }
        }
    }
    (served, repairs)
}

#[test]
fn late_repeated_and_foreign_frames_change_nothing() {
    assert_eq!(search_under(FaultRates { repeat: 0.2, foreign: 0.3, ..FaultRates::default() }).0, SEEDS);
}

#[test]
fn forged_cutoffs_are_repaired() {
    let (served, repairs) = search_under(FaultRates { forgery: 0.4, ..FaultRates::default() });
    assert_eq!(served, SEEDS);
    assert!(repairs > 0);
}

const EVERY_FAULT: FaultRates = FaultRates {
    loss: 0.1,
    repeat: 0.2,
    forgery: 0.2,
    foreign: 0.2,
    restart: 0.01,
    backups: None,
    overestimate: None,
    has_pilots: false,
};

#[test]
fn every_fault_at_once_gives_the_right_answer_or_a_named_error() {
    assert!(search_under(EVERY_FAULT).0 > SEEDS * 9 / 10);
}

#[test]
fn estimates_change_nothing_however_wrong_they_are() {
    for overestimate in [-1, 0, 1, 100].map(Some) {
        assert_eq!(search_under(FaultRates { overestimate, ..FaultRates::default() }).0, SEEDS);
        assert!(search_under(FaultRates { overestimate, ..EVERY_FAULT }).0 > SEEDS * 9 / 10);
    }
}

#[test]
fn backup_requests_change_nothing_with_or_without_faults() {
    let backups = Some(0.2);
    assert_eq!(search_under(FaultRates { backups, ..FaultRates::default() }).0, SEEDS);
    assert!(search_under(FaultRates { backups, ..EVERY_FAULT }).0 > SEEDS * 9 / 10);
}

#[test]
fn pilots_change_nothing_with_or_without_faults() {
    let without_loss = FaultRates { has_pilots: true, loss: 0.0, restart: 0.0, ..EVERY_FAULT };
    assert_eq!(search_under(without_loss).0, SEEDS);
    for (backups, overestimate) in [(None, None), (Some(0.2), Some(1))] {
        let rates = FaultRates { has_pilots: true, backups, overestimate, ..EVERY_FAULT };
        assert!(search_under(rates).0 > SEEDS * 9 / 10);
    }
    assert!(search_under(FaultRates { has_pilots: true, loss: 0.8, ..FaultRates::default() }).0 < SEEDS);
}

#[test]
fn a_channel_that_loses_nearly_everything_never_hangs_a_search() {
    assert!(search_under(FaultRates { loss: 0.8, ..FaultRates::default() }).0 < SEEDS);
}
