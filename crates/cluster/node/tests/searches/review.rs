//! Sorts, facets and `related` equal the reference's, or are refused, whatever happens to their frames.

use std::time::Duration;

use tideline_model::{Counts, ErrorCode, Filter, RankKey, Ranking, Score, Search, Tally, TextQuery};
use tideline_protocol::{Frame, Order, Reply};
use tideline_transport::{decode, encode};

use crate::cluster::{Cluster, Packet};

/// Checks two pages of each search, and returns the repairs that they took.
async fn check_review_searches(cluster: &mut Cluster, searches: usize) -> u32 {
    let mut repairs = 0;
    for n in 0..searches {
        let snapshot = (n % 3 == 0).then(|| cluster.snapshots[n % cluster.snapshots.len()]);
        let search = Search { snapshot, ..cluster.adversary.review_search() };
        let first = cluster.check(n % 3, &search).await;
        let next = search.after_hit(&first, first.hits.len() / 2);
        repairs += first.profile.repairs + cluster.check(n % 3, &next).await.profile.repairs;
    }
    repairs
}

fn instead(frame: Frame) -> Vec<(Duration, bytes::Bytes)> {
    vec![(Duration::ZERO, encode(&frame))]
}

#[tokio::test(start_paused = true)]
async fn they_equal_the_reference() {
    for seed in 0..3 {
        check_review_searches(&mut Cluster::start(seed, 3).await, 150).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sorted_listing_that_a_forged_cutoff_cut_short_is_repaired() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.tamper(|packet: Packet| match &packet.frame {
        &Frame::Order(attempt, Order::Ask(_)) => {
            let before_all = Order::Cutoff(RankKey { score: Score::ZERO, id: "0".into() });
            [packet.pass(), instead(Frame::Order(attempt, before_all))].concat()
        }
        _ => packet.pass(),
    });
    assert!(check_review_searches(&mut cluster, 40).await > 0);
}

/// The round that collects the values of `related` proves nothing by itself, so the proof of the ranking has
/// to notice a forgery.
#[tokio::test(start_paused = true)]
async fn related_is_not_served_with_a_value_missing_or_added() {
    let forgeries: [fn(&Counts) -> Counts; 2] = [
        |counts| counts.iter().skip(1).collect(),
        |counts| counts.iter().chain([(&b"k\xf4\x8f"[..], 1)]).collect(),
    ];
    for forge in forgeries {
        let cluster = Cluster::start(1, 3).await;
        cluster.tamper(move |packet: Packet| match &packet.frame {
            &Frame::Reply(attempt, Reply::Answer(shard, ref answer))
                if let Some([Tally { counts, withheld: 0 }]) = decode::<Vec<Tally>>(answer).as_deref() =>
            {
                let forged = vec![Tally { counts: forge(counts), withheld: 0 }];
                instead(Frame::Reply(attempt, Reply::Answer(shard, encode(&forged))))
            }
            _ => packet.pass(),
        });
        for ranking in [Ranking::Listing, Ranking::Text(TextQuery::new("bid"))] {
            let filter = Some(Filter::related("matter", Filter::Exists("family".to_owned())));
            let outcome = cluster.search(0, &Search { filter, ..Search::top(10, ranking) }).await;
            assert_eq!(outcome.unwrap_err().code, ErrorCode::Incomplete);
        }
    }
}
