//! Whatever happens to cutoffs and candidates in flight, the answer is the reference's.

use std::time::Duration;

use bytes::Bytes;
use tideline_corpus::SeededRng;
use tideline_model::{Include, Profile, RankKey, Score, Search};
use tideline_protocol::{AttemptId, Frame, Order, Reply};
use tideline_transport::encode;

use crate::cluster::{CASES, Cluster, Packet};

const SEARCHES: usize = 40;

type Deliveries = Vec<(Duration, Bytes)>;

fn now(frame: Bytes) -> Deliveries {
    vec![(Duration::ZERO, frame)]
}

fn cutoff(attempt: AttemptId, score: f32) -> Bytes {
    encode(&Frame::Order(attempt, Order::Cutoff(RankKey { score: Score::new(score), id: "".into() })))
}

/// Checks many answers, and that the nodes' counters agree with their profiles. Returns the repairs.
async fn repairs_under(tamper: impl FnMut(Packet) -> Deliveries + Send + 'static) -> u32 {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.tamper(tamper);
    let profiles = cluster.check_many(SEARCHES).await;
    assert!(profiles.iter().any(|profile| profile.cutoffs_sent > 0), "there was nothing to tamper with");
    let repairs = profiles.iter().map(|profile: &Profile| profile.repairs).sum();
    let counted: u64 = cluster.nodes.iter().map(|node| node.searcher.counters().repairs).sum();
    assert_eq!(counted, u64::from(repairs));
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.running_scans(), 0);
    repairs
}

async fn repairs_when_cutoffs(
    mut become_: impl FnMut(AttemptId, Packet) -> Deliveries + Send + 'static,
) -> u32 {
    repairs_under(move |packet| match packet.frame {
        Frame::Order(attempt, Order::Cutoff(_) | Order::LastCutoff(Some(_))) => become_(attempt, packet),
        _ => packet.pass(),
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn an_honest_network_needs_no_repair() {
    assert_eq!(repairs_under(Packet::pass).await, 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_are_dropped() {
    assert_eq!(repairs_when_cutoffs(|_, _| Vec::new()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_are_delayed_repeated_and_reordered() {
    let mut rng = SeededRng::new(&[1]);
    let thrice = move |_, packet: Packet| {
        [2, 4, 400].into_iter().flat_map(|ms| packet.after(Duration::from_millis(rng.below(ms)))).collect()
    };
    assert_eq!(repairs_when_cutoffs(thrice).await, 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_of_other_searches_are_replayed() {
    let mut earlier = Vec::new();
    let replay = move |_, packet: Packet| {
        earlier.extend(packet.pass());
        earlier.iter().rev().take(20).cloned().collect()
    };
    assert_eq!(repairs_when_cutoffs(replay).await, 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_of_other_searches_are_passed_off_as_this_ones() {
    let mut earlier = std::collections::VecDeque::new();
    let relabel = move |attempt, packet: Packet| {
        let Frame::Order(_, order) = packet.frame else { unreachable!() };
        earlier.push_front(order);
        earlier.truncate(20);
        now(encode(&Frame::Order(attempt, earlier.back().unwrap().clone())))
    };
    assert!(repairs_when_cutoffs(relabel).await > 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_are_forged_too_high() {
    let raise = |attempt, packet: Packet| {
        let Frame::Order(_, Order::Cutoff(honest) | Order::LastCutoff(Some(honest))) = packet.frame else {
            unreachable!()
        };
        now(cutoff(attempt, honest.score.value() + honest.score.value().abs() / 2.0))
    };
    assert!(repairs_when_cutoffs(raise).await > 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_are_forged_infinite() {
    assert!(repairs_when_cutoffs(|attempt, _| now(cutoff(attempt, f32::INFINITY))).await > 0);
}

#[tokio::test(start_paused = true)]
async fn every_cutoff_is_passed_off_as_the_last() {
    let as_last = |attempt, packet: Packet| match packet.frame {
        Frame::Order(_, Order::Cutoff(key)) => {
            now(encode(&Frame::Order(attempt, Order::LastCutoff(Some(key)))))
        }
        _ => packet.pass(),
    };
    assert_eq!(repairs_when_cutoffs(as_last).await, 0);
}

#[tokio::test(start_paused = true)]
async fn reports_are_forged_too_high() {
    let raise = |mut packet: Packet| {
        if let Frame::Reply(_, Reply::Progress(_, report)) = &mut packet.frame {
            report.scores = vec![Score::new(f32::MAX); 1000];
        }
        packet.pass()
    };
    assert!(repairs_under(raise).await > 0);
}

#[tokio::test(start_paused = true)]
async fn cutoffs_are_forged_nan() {
    let nan = |attempt, packet: Packet| {
        let frame = cutoff(attempt, f32::INFINITY);
        let key = encode(&(f32::NAN.to_bits(), ""));
        let forged = [&frame[..frame.len() - key.len()], &key].concat();
        [now(forged.into()), packet.pass()].concat()
    };
    assert_eq!(repairs_when_cutoffs(nan).await, 0);
}

fn hold_back_candidates(delay: Duration) -> impl FnMut(Packet) -> Deliveries {
    move |packet| match packet.frame {
        Frame::Reply(_, Reply::Hits(..)) => packet.after(delay),
        _ => packet.pass(),
    }
}

#[tokio::test(start_paused = true)]
async fn candidates_that_are_overtaken_are_waited_for() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.tamper(hold_back_candidates(Duration::from_millis(60)));
    assert!(cluster.check_many(SEARCHES).await.iter().all(|profile| profile.repairs == 0));
}

#[tokio::test(start_paused = true)]
async fn candidates_that_are_far_too_late_are_repaired() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.tamper(hold_back_candidates(Duration::from_secs(2)));
    assert!(cluster.check_many(SEARCHES).await.iter().any(|profile| profile.repairs > 0));
}

/// Any frame of any round may be lost, late or repeated.
fn faulty_network(seed: u64) -> impl FnMut(Packet) -> Deliveries {
    let mut rng = SeededRng::new(&[seed]);
    move |packet| {
        let copies = [0, 1, 1, 1, 1, 1, 1, 1, 2, 2][rng.below(10) as usize];
        let mut delay =
            || Duration::from_millis(if rng.below(10) == 0 { rng.below(300) } else { rng.below(3) });
        (0..copies).flat_map(|_| packet.after(delay())).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn frames_of_every_kind_are_lost_late_and_repeated() {
    assert!(repairs_under(faulty_network(2)).await > 0);
}

#[tokio::test(start_paused = true)]
async fn winners_come_with_their_documents_on_a_faulty_network() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.tamper(faulty_network(3));
    let include = Include { text: true, attributes: true, vector: true, highlights: true, passage: false };
    for &snapshot in &cluster.snapshots.clone()[..] {
        let search = Search { include, snapshot: Some(snapshot), k: 1, ..cluster.adversary.search() };
        let deep = Search { include, snapshot: Some(snapshot), k: 100, ..cluster.vector_search() };
        for search in [search, deep] {
            for hit in cluster.check(0, &search).await.hits {
                let document = cluster.history.document(&hit.key.id, snapshot).unwrap();
                assert_eq!(hit.document.as_deref(), Some(document));
                assert_eq!(
                    hit.highlights,
                    tideline_model::highlights(
                        &document.text,
                        &search,
                        tideline_model::TokenRule::V1,
                        &|| false
                    )
                    .unwrap()
                );
            }
        }
        let id = cluster.adversary.id();
        let read = cluster.nodes[1].searcher.document(CASES, id.clone(), Some(snapshot)).await.unwrap();
        assert_eq!(read, (snapshot, cluster.history.document(&id, snapshot).cloned()));
    }
}
