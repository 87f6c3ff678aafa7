//! More searches than the cluster can do, through every node.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Answer, Error, ErrorCode, NodeId, Query, Ranking, Rrf, Search};
use tideline_protocol::{Frame, NodeRequest, Order, Reply};
use tideline_search::{BatchedSearch, Options, Searcher, Settings};
use tokio::time::{Instant, sleep};

use crate::cluster::{CASES, Cluster, Packet};

const NODES: usize = 12;
/// The last three nodes coordinate, and so searches wait there.
const A_COORDINATOR: usize = NODES - 1;
/// All orders share one simulated link, and each search occupies it for this long.
const SERVICE: Duration = Duration::from_millis(20);
const GOAL: Duration = Duration::from_secs(1);

async fn narrow_cluster() -> Cluster {
    let cluster = Cluster::of(NODES as u32, 1, 3).await;
    narrow(&cluster, |_| false);
    cluster
}

fn narrow(cluster: &Cluster, is_lost: impl Fn(&Packet) -> bool + Send + 'static) {
    let mut free_at = Instant::now();
    let (mut charged, mut delegations) = (Vec::new(), Vec::new());
    cluster.tamper(move |packet| {
        if is_lost(&packet) {
            return Vec::new();
        }
        let Frame::Order(attempt, order) = packet.content() else { return packet.pass() };
        // A search crosses the narrow link once, between its coordinator and the shards.
        delegations.extend(packet.is_delegation().then_some(attempt.round));
        if delegations.contains(&attempt.round) {
            return packet.pass();
        }
        if matches!(order, Order::Ask(_)) && !charged.contains(&attempt.round) {
            charged.push(attempt.round);
            free_at = free_at.max(Instant::now()) + SERVICE;
        }
        packet.after(free_at - Instant::now())
    });
}

/// Sends searches at three times the rate that the link can carry. Returns how long each took, and its error
/// if it failed.
async fn flood(cluster: &Cluster, search: &Search, searches: u32) -> Vec<(Duration, Option<ErrorCode>)> {
    let expected = &cluster.check(0, search).await.hits;
    let one = async |number: u32| {
        sleep(SERVICE * number / 3).await;
        let began = Instant::now();
        let answer = cluster.search(number as usize % NODES, search).await;
        let failure = answer.map(|answer| assert_eq!(&answer.hits, expected)).err();
        (began.elapsed(), failure.map(|error| error.code))
    };
    join_all((0..searches).map(one)).await
}

async fn await_queue(searcher: &Searcher) {
    while searcher.counters().waiting_searches == 0 {
        sleep(SERVICE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_cluster_serves_what_it_can_in_time_and_refuses_the_rest() {
    let mut cluster = narrow_cluster().await;
    let search = cluster.vector_search();
    let outcomes = flood(&cluster, &search, 3000).await;
    assert!(outcomes.iter().all(|(_, failure)| matches!(failure, None | Some(ErrorCode::Overloaded))));
    let in_time = outcomes.iter().filter(|(took, failure)| failure.is_none() && *took < GOAL).count();
    let at_once = outcomes.iter().filter(|(took, failure)| failure.is_some() && took.is_zero()).count();
    println!("{in_time} served in time, {at_once} refused at once");
    assert!(in_time >= 800 && at_once >= 1600, "{in_time} served in time, {at_once} refused at once");
    sleep(3 * GOAL).await;
    for node in 0..NODES {
        assert_eq!(cluster.nodes[node].searcher.counters().waiting_searches, 0);
        cluster.check(node, &search).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_falls_silent_in_an_overload_holds_up_few_searches() {
    let mut cluster = Cluster::of(NODES as u32, 1, 3).await;
    let search = cluster.vector_search();
    let began = Instant::now();
    // Every 2 s another node answers nobody for a second.
    narrow(&cluster, move |packet| {
        let second = began.elapsed().as_secs();
        let is_mute = second % 2 == 1 && u64::from(packet.from.0) == second / 2;
        is_mute && matches!(packet.content(), Frame::Reply(..))
    });
    let outcomes = flood(&cluster, &search, 3000).await;
    let in_time = outcomes.iter().filter(|(took, failure)| failure.is_none() && *took < GOAL).count();
    println!("{in_time} served in time");
    assert!(in_time >= 800, "{in_time} served in time");
}

#[tokio::test(start_paused = true)]
async fn a_search_that_waits_for_room_can_be_cancelled() {
    let mut cluster = narrow_cluster().await;
    let search = cluster.vector_search();
    let searcher = &cluster.nodes[A_COORDINATOR].searcher;
    let waiting = || searcher.counters().waiting_searches;
    let cancelled = async {
        await_queue(searcher).await;
        let before = waiting();
        let options = Options { request_id: Some("r".into()), ..Options::default() };
        let cancel = async {
            assert_eq!(waiting(), before + 1);
            assert!(searcher.cancel("r").await);
        };
        futures::join!(searcher.search(CASES, search.clone(), options), cancel).0
    };
    let (_, cancelled) =
        futures::join!(flood(&cluster, &search, 600), tokio::time::timeout(4 * GOAL, cancelled));
    assert_eq!(cancelled.unwrap().unwrap_err().code, ErrorCode::Incomplete);
    assert_eq!(waiting(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_deadline_runs_while_a_search_waits_for_room() {
    let mut cluster = narrow_cluster().await;
    let search = cluster.vector_search();
    let searcher = &cluster.nodes[A_COORDINATOR].searcher;
    let waiting = || searcher.counters().waiting_searches;
    let hasty = async {
        await_queue(searcher).await;
        let before = waiting();
        let began = Instant::now();
        let timeout = Duration::from_millis(1);
        let answer = searcher.search(CASES, search.clone(), Options { timeout, ..Options::default() });
        let (answer, ()) = futures::join!(answer, async { assert_eq!(waiting(), before + 1) });
        assert_eq!((answer.unwrap_err().code, began.elapsed()), (ErrorCode::Incomplete, timeout));
    };
    futures::join!(flood(&cluster, &search, 600), tokio::time::timeout(4 * GOAL, hasty)).1.unwrap();
}

/// The link from one coordinator to the shards carries four searches a second, of the seventeen that are its share.
#[tokio::test(start_paused = true)]
async fn one_slow_coordinator_gets_no_search_refused() {
    let mut cluster = Cluster::of(NODES as u32, 1, 3).await;
    let (search, slow) = (cluster.vector_search(), NodeId(NODES as u32));
    let expected = &cluster.check(0, &search).await.hits;
    let (mut free_at, mut charged) = (Instant::now(), Vec::new());
    cluster.tamper(move |packet| {
        let Frame::Order(attempt, order) = packet.content() else { return packet.pass() };
        if packet.from != slow {
            return packet.pass();
        }
        if matches!(order, Order::Ask(_)) && !charged.contains(&attempt.round) {
            charged.push(attempt.round);
            free_at = free_at.max(Instant::now()) + GOAL / 4;
        }
        packet.after(free_at - Instant::now())
    });
    let one = async |number: u32| {
        sleep(SERVICE * number).await;
        let began = Instant::now();
        assert_eq!(&cluster.search(number as usize % (NODES - 3), &search).await.unwrap().hits, expected);
        began.elapsed()
    };
    let late = join_all((0..1000).map(one)).await.into_iter().filter(|&took| took > GOAL).count();
    println!("{late} late");
    assert!(late < 100, "{late} of 1,000 were late");
}

/// It is asked of one node, waits on a second, and is cancelled through a third.
#[tokio::test(start_paused = true)]
async fn a_search_that_waits_for_room_at_its_coordinator_can_be_cancelled() {
    let mut cluster = Cluster::of(NODES as u32, 1, 3).await;
    let (search, timeout) = (cluster.vector_search(), 1000 * GOAL);
    narrow(&cluster, move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content() {
            let is_cancelled = Duration::from_micros(ask.client.time_left_us) > timeout / 2;
            assert!(!is_cancelled || packet.is_delegation(), "a shard was asked");
        }
        false
    });
    let waiting = || cluster.nodes[NODES - 3..].iter().map(|node| node.searcher.counters().waiting_searches);
    // The clock stands still meanwhile, so no other search comes or goes.
    let waiting_once_settled = async || {
        for _ in 0..1000 {
            tokio::task::yield_now().await;
        }
        waiting().sum::<usize>()
    };
    let cancelled = async {
        while waiting().any(|searches| searches == 0) {
            sleep(SERVICE).await;
        }
        let before = waiting_once_settled().await;
        let options = Options { request_id: Some("r".into()), timeout, ..Options::default() };
        let cancel = async {
            assert_eq!(waiting_once_settled().await, before + 1);
            assert!(cluster.nodes[1].searcher.cancel("r").await);
            assert_eq!(waiting_once_settled().await, before);
        };
        futures::join!(cluster.nodes[0].searcher.search(CASES, search.clone(), options), cancel).0
    };
    let (_, cancelled) =
        futures::join!(flood(&cluster, &search, 600), tokio::time::timeout(4 * GOAL, cancelled));
    let error = cancelled.unwrap().unwrap_err();
    assert!(error.code == ErrorCode::Incomplete && error.message.contains("cancelled"), "{error}");
}

async fn with_many_places(nodes: usize, latency_goal: Duration) -> Cluster {
    let settings = Settings {
        max_searches: 4096,
        max_attempts: 4096,
        page_hits: 1024,
        latency_goal,
        longest_tick: latency_goal / 100,
        ..Settings::small()
    };
    Cluster::with_settings(settings, |_| "", 3, nodes as u32, 1, 3).await
}

/// Every other search waits for seven tenths of the goal, which its nodes report as a wait for company in a pass.
#[tokio::test(start_paused = true)]
async fn no_search_is_refused_for_a_wait_on_idle_cores() {
    const HOLD: Duration = Duration::from_millis(280);
    const OF_HELD: Duration = Duration::from_secs(1000);
    for nodes in [3, NODES] {
        let mut cluster = with_many_places(nodes, HOLD * 10 / 7).await;
        cluster.nodes.iter().for_each(|node| node.env.make_threads_prompt());
        let (search, mut held) = (cluster.vector_search(), BTreeSet::new());
        cluster.tamper(move |mut packet| {
            let is_delegation = packet.is_delegation();
            match &mut packet.frame {
                Frame::Order(attempt, order) => {
                    let is_to_wait =
                        |ask: &NodeRequest| Duration::from_micros(ask.client.time_left_us) > OF_HELD / 2;
                    if !is_delegation && matches!(order, Order::Ask(ask) if is_to_wait(ask)) {
                        held.insert(attempt.round);
                    }
                    if held.contains(&attempt.round) {
                        return packet.after(HOLD);
                    }
                }
                Frame::Reply(attempt, Reply::Spent(spent)) if held.contains(&attempt.round) => {
                    spent.queue_us += HOLD.as_micros() as u64
                }
                _ => {}
            }
            packet.pass()
        });
        let one = async |number: u32| {
            sleep(GOAL * number / 400).await;
            // The nodes have measured their idle time before any search is held.
            let timeout = if number.is_multiple_of(2) && number > 200 { OF_HELD } else { 10 * GOAL };
            let options = Options { timeout, ..Options::default() };
            cluster.nodes[number as usize % nodes].searcher.search(CASES, search.clone(), options).await.err()
        };
        let errors = Vec::from_iter(join_all((0..2000).map(one)).await.into_iter().flatten());
        assert!(errors.is_empty(), "{} failed on {nodes} nodes: {}", errors.len(), errors[0]);
    }
}

/// A fusion takes memory for its windows, whatever its `k`.
#[tokio::test(start_paused = true)]
async fn a_batch_is_answered_although_only_a_few_of_its_searches_fit_at_once() {
    let mut cluster = with_many_places(3, GOAL).await;
    let fused = std::iter::repeat_with(|| cluster.adversary.search()).find_map(|it| match it.query {
        Query::Rrf(rrf) => Some(Query::Rrf(Rrf { window: 20_000, ..rrf })),
        Query::Ranked(_) => None,
    });
    let search = Search { query: fused.unwrap(), ..Search::top(10, Ranking::Listing) };
    let node = &cluster.nodes[0];
    node.env.memory.set_limit(1 << 30);
    let _taken = node
        .env
        .memory
        .room_for_searches()
        .hold(node.env.memory.most_for_searches() as usize - (2 << 20))
        .unwrap();
    let (expected, mut answered) = (cluster.check(0, &search).await.hits, BTreeSet::new());
    let searches = vec![BatchedSearch { search, options: Options::default() }; 100];
    let take = |place, answer: Answer, _: &_| {
        assert!(answer.hits == expected && answered.insert(place));
        Ok(())
    };
    node.searcher.search_all(CASES, None, searches, Options::default(), take).await.unwrap();
    assert_eq!(answered.len(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_answered_although_its_searches_leave_no_room_for_an_answer() {
    let mut cluster = with_many_places(3, GOAL).await;
    let search = cluster.adversary.search();
    let expected = cluster.check(0, &search).await.hits;
    let searches = vec![BatchedSearch { search, options: Options::default() }; 100];
    let searcher = &cluster.nodes[0].searcher;
    let (mut tries, mut answered) = (0, BTreeSet::new());
    let take = |place, answer: Answer, _: &_| {
        tries += 1;
        if tries % 30 == 1 && answered.len() < 40 {
            return Err(Error::new(ErrorCode::Overloaded, "no room for the answer"));
        }
        assert!(answer.hits == expected && answered.insert(place));
        Ok(())
    };
    searcher.search_all(CASES, None, searches.clone(), Options::default(), take).await.unwrap();
    assert_eq!(answered.len(), 100);

    let refuse = |_, _, _: &_| Err(Error::new(ErrorCode::Overloaded, "no room at all"));
    let refusal = searcher.search_all(CASES, None, searches, Options::default(), refuse).await.unwrap_err();
    assert_eq!(refusal.message, "no room at all");
}
