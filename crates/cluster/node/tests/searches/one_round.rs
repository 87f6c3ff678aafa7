//! Keyword searches that guess their statistics, and begin before the log has been read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{
    AccessFilter, AttributeKind, Change, ErrorCode, Filter, Grant, NodeId, Query, Ranking, Search, TextQuery,
    Write,
};
use tideline_protocol::{Frame, NodeRequest, Order, Scoring, Task};
use tideline_reference::History;
use tideline_search::Options;
use tideline_state::CollectionSpec;
use tideline_transport::{Service, decode};

use crate::cluster::{CASES, Cluster, Delivery};

/// The place of a node that doesn't vote, and so can be left behind the log.
const FOLLOWER: usize = 4;
const FOLLOWER_ID: NodeId = NodeId(5);

type Asks = Arc<Mutex<Vec<NodeRequest>>>;

async fn start(seed: u64) -> (Cluster, Asks) {
    let cluster = Cluster::of(5, seed, 3).await;
    let asks = Asks::default();
    let seen = asks.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content() {
            seen.lock().push(ask);
        }
        packet.pass()
    });
    (cluster, asks)
}

fn text_search(cluster: &mut Cluster) -> Search {
    let mut searches = std::iter::repeat_with(|| cluster.adversary.search());
    searches.find(|search| matches!(search.query, Query::Ranked(Ranking::Text(_)))).unwrap()
}

/// A search of one round that has hits.
async fn plain_search(cluster: &mut Cluster) -> Search {
    loop {
        let search = Search { count: true, ..Search::top(5, text_search(cluster).query) };
        if !cluster.check(FOLLOWER, &search).await.hits.is_empty() {
            return search;
        }
    }
}

async fn keep_the_log_from_the_follower(cluster: &Cluster) {
    // An earlier search's rescans may have paused early starts.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.decide_calls(|call| match (call.from, call.to, call.service) {
        (FOLLOWER_ID, _, Service::Log) | (_, FOLLOWER_ID, _) => Delivery::IsLost,
        _ => Delivery::Arrives,
    });
    // A poll that is already waiting would still bring it the next command.
    tokio::time::sleep(Duration::from_millis(800)).await;
}

/// Lets the follower read the log again, once the scan of `search` has had ample time to end without it.
async fn with_a_late_log<T>(cluster: &Cluster, asks: &Asks, search: impl Future<Output = T>) -> T {
    asks.lock().clear();
    let heal = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(!asks.lock().is_empty() && asks.lock().iter().all(|ask| ask.is_early));
        cluster.decide_calls(|_| Delivery::Arrives);
    };
    tokio::join!(search, heal).0
}

#[tokio::test(start_paused = true)]
async fn good_guesses_poor_guesses_and_two_rounds_all_give_the_answer_of_the_reference() {
    let (mut cluster, asks) = start(1).await;
    let mut ways = BTreeMap::<_, u32>::new();
    for n in 0..300 {
        if n % 10 == 0 {
            cluster.write().await;
        }
        let search = text_search(&mut cluster);
        asks.lock().clear();
        assert_eq!(cluster.check(n % 5, &search).await.profile.repairs, 0);
        let way = |ask: &NodeRequest| match (&ask.scoring, decode(&ask.task).unwrap()) {
            (Some(Scoring::Guessed(_) | Scoring::Shared(_)), _) => Some("a good guess"),
            (Some(Scoring::Exact(_)), _) => Some("a poor guess"),
            (None, Task::Statistics(_)) => Some("two rounds"),
            (None, _) => None,
        };
        asks.lock()
            .iter()
            .filter_map(way)
            .next_back()
            .into_iter()
            .for_each(|way| *ways.entry(way).or_default() += 1);
    }
    assert!(ways.len() == 3 && ways.values().all(|&searches| searches >= 5), "{ways:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_coordinator_has_not_heard_of_is_visible() {
    let (mut cluster, asks) = start(2).await;
    let mut rescans = 0;
    for _ in 0..10 {
        let search = plain_search(&mut cluster).await;
        keep_the_log_from_the_follower(&cluster).await;
        cluster.write().await;
        with_a_late_log(&cluster, &asks, cluster.check(FOLLOWER, &search)).await;
        let is_for_a_write =
            |ask: &&NodeRequest| !ask.is_early && matches!(ask.scoring, Some(Scoring::Guessed(_)));
        rescans += asks.lock().iter().filter(is_for_a_write).count();
    }
    assert!(rescans > 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_the_coordinator_has_not_heard_of_neither_shows_nor_fails() {
    let (mut cluster, asks) = start(3).await;
    let search = plain_search(&mut cluster).await;
    let best = cluster.check(FOLLOWER, &search).await.hits.remove(0).key.id;
    keep_the_log_from_the_follower(&cluster).await;
    let number = cluster.nodes[0].purge(CASES, [best.clone()].into()).await.unwrap();
    cluster.history.apply(number, &Write::new(vec![Change::Purge(best)]));
    cluster.snapshots.push(number);
    with_a_late_log(&cluster, &asks, cluster.check(FOLLOWER, &search)).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_that_was_dropped_or_made_again_meanwhile_shows_nothing_of_its_past() {
    for is_made_again in [false, true] {
        let (mut cluster, asks) = start(4).await;
        let search = plain_search(&mut cluster).await;
        keep_the_log_from_the_follower(&cluster).await;
        cluster.nodes[0].drop_collection(CASES).await.unwrap();
        if is_made_again {
            let schema = cluster.adversary.schema().clone();
            let spec = CollectionSpec { name: CASES.into(), schema, shards: Some(7), replicas: Some(3) };
            cluster.snapshots.push(cluster.nodes[0].create_collection(spec).await.unwrap().last_write);
            cluster.history = History::default();
            with_a_late_log(&cluster, &asks, cluster.check(FOLLOWER, &search)).await;
        } else {
            let answer = with_a_late_log(&cluster, &asks, cluster.search(FOLLOWER, &search)).await;
            assert_eq!(answer.unwrap_err().code, ErrorCode::NotFound);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_attribute_that_the_coordinator_has_not_heard_of_can_be_searched() {
    let (mut cluster, asks) = start(5).await;
    let search = plain_search(&mut cluster).await;
    keep_the_log_from_the_follower(&cluster).await;
    cluster.nodes[0].add_attributes(CASES, [("fresh".into(), AttributeKind::Keyword)].into()).await.unwrap();
    let filtered = Search { filter: Some(Filter::Exists("fresh".into())), ..search.clone() };
    let both = async { tokio::join!(cluster.check(FOLLOWER, &search), cluster.search(FOLLOWER, &filtered)) };
    assert_eq!(with_a_late_log(&cluster, &asks, both).await.1.unwrap().count, Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_has_ended_is_not_served_while_the_log_cannot_be_read() {
    let (mut cluster, asks) = start(6).await;
    let search = plain_search(&mut cluster).await;
    keep_the_log_from_the_follower(&cluster).await;
    asks.lock().clear();
    assert_eq!(cluster.search(FOLLOWER, &search).await.unwrap_err().code, ErrorCode::NoQuorum);
    assert!(!asks.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_replica_hears_of_its_own_writes_without_asking_the_log() {
    let mut cluster = Cluster::of(5, 7, 5).await;
    keep_the_log_from_the_follower(&cluster).await;
    cluster.decide_calls(|call| if call.from == FOLLOWER_ID { Delivery::IsLost } else { Delivery::Arrives });
    for _ in 0..3 {
        cluster.write().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert!(cluster.nodes[FOLLOWER].log.cluster_state().position() >= *cluster.snapshots.last().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_does_not_begin_early_right_after_one_that_did_so_in_vain() {
    let (mut cluster, asks) = start(2).await;
    let began_early = || asks.lock().drain(..).any(|ask| ask.is_early);
    for _ in 0..300 {
        let search = Search::top(5, text_search(&mut cluster).query);
        let rescans = cluster.check(FOLLOWER, &search).await.profile.rescans;
        if began_early() && rescans > 0 {
            cluster.check(FOLLOWER, &search).await;
            return assert!(!began_early());
        }
    }
    panic!("no search needed a second scan");
}

#[tokio::test(start_paused = true)]
async fn a_key_with_a_filter_is_scored_by_what_it_sees_in_one_round_as_in_two() {
    let (mut cluster, asks) = start(6).await;
    let mut in_one_round = 0;
    for n in 0..300 {
        let Ok(access_filter) = AccessFilter::new(cluster.adversary.filter()) else { continue };
        let mut search = text_search(&mut cluster);
        let forced = access_filter.filter().clone();
        search.filter =
            Some(search.filter.map_or(forced.clone(), |own| Filter::And(vec![own, forced.clone()])));
        let grant = Some(Grant { access_filter: Some(access_filter), ..Grant::EVERYTHING });
        let text = TextQuery { among: Some(forced.into()), ..search.query.text().unwrap().clone() };
        let scored = Search { query: Ranking::Text(text).into(), ..search.clone() };
        // A search that is watched takes the round of statistics.
        let ask = async |search: &Search, is_watched| {
            let options = Options { grant: grant.clone(), is_watched, ..Options::default() };
            let answer = cluster.nodes[n % 5].searcher.search(CASES, search.clone(), options).await.unwrap();
            (answer.hits, answer.statistics.unwrap())
        };
        asks.lock().clear();
        let (hits, told) = ask(&scored, false).await;
        in_one_round += usize::from(asks.lock().iter().any(|ask| ask.scoring.is_some()));
        assert_eq!(hits, cluster.check(n % 5, &scored).await.hits);
        assert_eq!((hits, told.clone()), ask(&scored, true).await);
    }
    assert!(in_one_round >= 20, "{in_one_round}");
}
