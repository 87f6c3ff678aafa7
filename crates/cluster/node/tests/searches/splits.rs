//! Splits of a collection that is being written and searched. The simulation adds the faults.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Answer, ErrorCode, NodeId, Report, Search};
use tideline_search::{BatchedSearch, Options};
use tideline_transport::Service;
use tokio::time::{sleep, timeout};

use crate::cluster::{CASES, Cluster, Delivery, Packet};

impl Cluster {
    async fn shards(&self) -> u32 {
        self.nodes[0].collection(CASES).await.unwrap().shard_count()
    }

    /// Writes and checks searches until the collection has so many shards. No request may fail.
    async fn work_until(&mut self, shards: u32) {
        for _ in 0..200 {
            if self.shards().await == shards {
                return;
            }
            self.write().await;
            self.check_many(1).await;
            sleep(Duration::from_millis(200)).await;
        }
        panic!("the split into {shards} has not ended");
    }

    fn replicas(&self) -> usize {
        self.nodes.iter().map(|node| node.replication.replicas.status().replicas.len()).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn two_splits_change_no_answer_and_no_history_and_leave_only_the_new_shards() {
    let mut cluster = Cluster::with_shards(2, 4, 1, 3).await;
    let (node, through) = (cluster.nodes[1].clone(), *cluster.snapshots.last().unwrap());
    let history =
        async || node.replication.history.page(CASES, Default::default(), through).await.unwrap().writes;
    let before = history().await;
    for shards in [4, 12] {
        node.split(CASES, shards).await.unwrap();
        node.split(CASES, shards).await.unwrap();
        assert_eq!(node.split(CASES, 2 * shards).await.unwrap_err().code, ErrorCode::Conflict);
        cluster.work_until(shards).await;
    }
    cluster.check_many(30).await;
    let after = history().await;
    assert!(!after.is_empty() && before.starts_with(&after));
    assert_eq!(node.split(CASES, 18).await.unwrap_err().code, ErrorCode::Conflict);
    sleep(Duration::from_secs(100)).await;
    assert_eq!(cluster.replicas(), 12 * 3);
}

#[tokio::test(start_paused = true)]
async fn the_old_shards_last_as_long_as_requests_from_before_the_switch_read_them() {
    let mut cluster = Cluster::with_shards(3, 3, 2, 1).await;
    cluster.nodes[0].split(CASES, 6).await.unwrap();
    let before = cluster.nodes[0].log.cluster_state();
    cluster.work_until(6).await;
    let last_write = before.collection(CASES).unwrap().last_write;
    let ids = Vec::from_iter((0..50).map(|number| number.to_string().into()));
    let ask = || cluster.nodes[0].searcher.presence(&before, CASES, &ids, None);
    for _ in 0..10 {
        assert_eq!(ask().await.unwrap().0, last_write);
        sleep(Duration::from_secs(20)).await;
    }
    sleep(Duration::from_secs(60)).await;
    assert_eq!(ask().await.unwrap_err().code, ErrorCode::ShardUnavailable);
}

/// Lets `request` ask the shards, and polls it again only once a split has retired them, as if its coordinator had
/// been paused. Other writes follow the one that was the newest when it began.
async fn paused_across_a_switch<T>(cluster: &mut Cluster, request: impl Future<Output = T>) -> T {
    let mut paused = Box::pin(request);
    cluster.tamper(|_| Vec::new());
    assert!(timeout(Duration::from_millis(200), &mut paused).await.is_err());
    cluster.tamper(Packet::pass);
    cluster.nodes[0].split(CASES, 6).await.unwrap();
    cluster.work_until(6).await;
    sleep(Duration::from_secs(100)).await;
    paused.await
}

fn patient() -> Options {
    Options { timeout: Duration::from_secs(600), ..Options::default() }
}

fn without_profile(answer: Answer) -> Answer {
    Answer { profile: Default::default(), ..answer }
}

/// Searches of all kinds, some at an old snapshot, and the answers that they get now.
async fn searches_and_answers(cluster: &mut Cluster) -> (Vec<Search>, Vec<Answer>) {
    let (mut searches, mut answers) = (Vec::new(), Vec::new());
    for number in 0..4 {
        let snapshot = (number % 3 == 0).then(|| cluster.snapshots[cluster.snapshots.len() / 2]);
        searches.push(Search { snapshot, ..cluster.adversary.search() });
        answers.push(without_profile(cluster.check(0, &searches[number]).await));
    }
    (searches, answers)
}

#[tokio::test(start_paused = true)]
async fn a_search_that_was_paused_across_a_switch_is_answered_by_the_new_shards() {
    for seed in 2..10 {
        let mut cluster = Cluster::with_shards(3, 3, seed, 1).await;
        let (node, (searches, expected)) =
            (cluster.nodes[0].clone(), searches_and_answers(&mut cluster).await);
        let all = join_all(searches.into_iter().map(|search| node.searcher.search(CASES, search, patient())));
        let answers = paused_across_a_switch(&mut cluster, all).await;
        assert_eq!(Vec::from_iter(answers.into_iter().map(|it| without_profile(it.unwrap()))), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_that_was_paused_while_a_lone_replica_moved_is_answered_by_its_new_node() {
    let mut cluster = Cluster::with_shards(3, 3, 2, 1).await;
    let (node, (searches, expected)) = (cluster.nodes[0].clone(), searches_and_answers(&mut cluster).await);
    let mut paused =
        Box::pin(join_all(searches.into_iter().map(|it| node.searcher.search(CASES, it, patient()))));
    cluster.tamper(|_| Vec::new());
    assert!(timeout(Duration::from_millis(200), &mut paused).await.is_err());
    cluster.tamper(Packet::pass);
    assert_eq!(node.log.cluster_state().shards_on(NodeId(2)).count(), 1);
    node.drain_node("n2", true).await.unwrap();
    sleep(Duration::from_secs(100)).await;
    assert_eq!(node.log.cluster_state().shards_on(NodeId(2)).count(), 0);
    assert_eq!(Vec::from_iter(paused.await.into_iter().map(|it| without_profile(it.unwrap()))), expected);
}

#[tokio::test(start_paused = true)]
async fn batches_and_reports_that_were_paused_across_a_switch_are_answered_by_the_new_shards() {
    let mut cluster = Cluster::with_shards(3, 3, 2, 1).await;
    let (node, search, report) =
        (cluster.nodes[0].clone(), cluster.vector_search(), cluster.adversary.report());
    let batch = async |snapshot| {
        let searches =
            (0..20).map(|_| BatchedSearch { search: search.clone(), options: patient() }).collect();
        let mut answers = Vec::new();
        let take = |_, answer, _: &_| {
            answers.push(without_profile(answer));
            Ok(())
        };
        node.searcher.search_all(CASES, snapshot, searches, patient(), take).await.unwrap();
        answers
    };
    let old = Some(cluster.snapshots[0]);
    let report =
        async || node.searcher.report(CASES, Report { snapshot: old, ..report.clone() }, patient()).await;
    let all = async || tokio::join!(biased; batch(None), batch(old), report());
    let expected = all().await;
    assert!(expected.2.is_ok());
    assert_eq!(paused_across_a_switch(&mut cluster, all()).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_split_that_cannot_end_leaves_the_nodes_ready_and_can_be_cancelled() {
    let mut cluster = Cluster::with_shards(2, 3, 3, 3).await;
    cluster.decide_calls(|call| match call.service == Service::Copy && call.from == NodeId(3) {
        true => Delivery::IsLost,
        false => Delivery::Arrives,
    });
    cluster.nodes[0].split(CASES, 8).await.unwrap();
    for _ in 0..5 {
        cluster.write().await;
        sleep(Duration::from_millis(500)).await;
        assert!(cluster.nodes.iter().all(|node| node.is_ready()));
    }
    assert_eq!((cluster.shards().await, cluster.replicas()), (2, (2 + 8) * 3));
    assert_eq!(cluster.nodes[1].cancel_split(CASES).await.unwrap().splitting_into(), None);
    cluster.decide_calls(|_| Delivery::Arrives);
    sleep(Duration::from_secs(60)).await;
    assert_eq!((cluster.shards().await, cluster.replicas()), (2, 2 * 3));
    cluster.nodes[2].split(CASES, 6).await.unwrap();
    cluster.work_until(6).await;
    cluster.check_many(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_split_for_which_a_node_has_no_room_is_refused_with_its_name_and_runs_once_there_is_some() {
    const LIMIT_BYTES: u64 = 1 << 30;
    let mut cluster = Cluster::with_shards(2, 3, 4, 3).await;
    let full = cluster.nodes[2].clone();
    full.env.memory.set_limit(LIMIT_BYTES);
    let documents = full.env.memory.charge(LIMIT_BYTES / 10 * 7);

    let refusal = cluster.nodes[0].split(CASES, 4).await.unwrap_err();
    let name = full.log.cluster_state().node(NodeId(3)).unwrap().spec.name.clone();
    assert_eq!(refusal.code, ErrorCode::MemoryFull);
    assert!(refusal.to_string().contains(&format!("on node {name},")), "{refusal}");
    cluster.write().await;
    assert_eq!(cluster.replicas(), 2 * 3);

    drop(documents);
    cluster.nodes[0].split(CASES, 4).await.unwrap();
    cluster.work_until(4).await;
}
