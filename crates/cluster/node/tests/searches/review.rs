//! Sorts, facets and `related` equal the reference's, or are refused, whatever happens to their frames.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{
    Counts, ErrorCode, Facet, Filter, RankKey, Ranking, Score, Search, Tally, TallySelection, TextQuery,
};
use tideline_protocol::{Frame, Order, Reply, Task};
use tideline_search::{Options, Salvage};
use tideline_transport::{decode, encode};

use crate::cluster::{CASES, Cluster, Packet};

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

fn listing_of_related() -> Search {
    let filter = Some(Filter::related("matter", Filter::Exists("family".to_owned())));
    Search { filter, ..Search::top(10, Ranking::Listing) }
}

/// A page that withholds values and names none would be asked for again for ever.
#[tokio::test(start_paused = true)]
async fn an_answer_without_its_tally_or_without_progress_is_refused() {
    for forged in [vec![], vec![Tally { counts: Counts::default(), withheld: 1 }]] {
        let cluster = Cluster::start(1, 3).await;
        cluster.tamper(move |packet: Packet| match &packet.frame {
            &Frame::Reply(attempt, Reply::Answer(shard, ref answer))
                if decode::<Vec<Tally>>(answer).is_some() =>
            {
                instead(Frame::Reply(attempt, Reply::Answer(shard, encode(&forged))))
            }
            _ => packet.pass(),
        });
        let error = cluster.search(0, &listing_of_related()).await.unwrap_err();
        assert!(error.message.contains("unreadable tally"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_shards_divide_a_page_of_values_among_them() {
    let cluster = Cluster::with_shards(2, 3, 1, 3).await;
    let limits = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = limits.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content()
            && let Some(Task::Tally(query)) = decode(&ask.task)
            && let TallySelection::After { limit, .. } = query.columns[0].selection
        {
            seen.lock().insert(limit);
        }
        packet.pass()
    });
    cluster.check(0, &listing_of_related()).await;
    assert_eq!(*limits.lock(), [tideline_search::Settings::small().tally_sizes.page / 2].into());
}

#[tokio::test(start_paused = true)]
async fn facets_are_salvaged_after_the_purge_of_a_document_that_they_did_not_count() {
    let cluster = Cluster::start(1, 3).await;
    let has_family = Filter::Exists("family".to_owned());
    let listing = |filter| Search { filter: Some(filter), ..Search::top(10, Ranking::Listing) };
    let other = cluster.check(0, &listing(Filter::Not(has_family.clone().into()))).await.hits.remove(0);
    let facets = [("matter".to_owned(), Facet::Top(3))].into();
    let search = Search { facets, snapshot: cluster.snapshots.last().copied(), ..listing(has_family) };
    let before = cluster.check(0, &search).await;

    let node = &cluster.nodes[0];
    node.purge(CASES, [other.key.id].into()).await.unwrap();
    assert_eq!(cluster.search(0, &search).await.unwrap_err().code, ErrorCode::SnapshotPurged);
    let salvaged =
        node.searcher.salvage(CASES, search, Options::default(), &Salvage { statistics: None }).await;
    assert_eq!(salvaged.unwrap().details, before.details);
}
