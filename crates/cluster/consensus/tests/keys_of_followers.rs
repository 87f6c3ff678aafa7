//! Every voter holds the idempotency keys, so they must fit in the memory of each.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tideline_consensus::{Config, Log, Settings};
use tideline_model::{CollectionId, ErrorCode, NodeId, Snapshot};
use tideline_runtime::{Charge, Env, MemoryDisk};
use tideline_state::{CollectionSpec, Command, Commit, IdempotencyHash, NodeSpec};
use tideline_transport::{Handler, LocalHub, Service};
use tokio::time::sleep;

/// Keys last for 156 ticks, each of which takes this and a round of the controller.
const TICK_INTERVAL: Duration = Duration::from_secs(2);

struct Voter {
    log: Arc<Log>,
    env: Env,
}

#[async_trait::async_trait]
impl Handler for Voter {
    async fn call(self: Arc<Self>, from: NodeId, _: Service, request: Bytes) -> Option<Bytes> {
        self.log.handle(from, request).await
    }

    fn frame(&self, _: NodeId, _: Bytes) {}

    fn link_lost(&self, _: NodeId) {}
}

fn start(hub: &LocalHub, id: NodeId) -> Arc<Voter> {
    let env = Env::simulated(Arc::new(MemoryDisk::default()), id.0.into());
    let config = Config {
        me: NodeSpec { id, name: format!("n{id}"), address: format!("n{id}"), ..NodeSpec::default() },
        seeds: (1..=3).map(|id| (NodeId(id), format!("n{id}"))).collect(),
        peers: [].into(),
        is_asked_to_found: true,
        cluster_record: None,
        voters: 3,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        settings: Settings { tick_interval: TICK_INTERVAL, ..Settings::default() },
    };
    let network = hub.join(id);
    let voter = Arc::new(Voter { log: Log::start(env.clone(), network.clone(), config), env });
    network.serve(voter.clone());
    voter
}

#[tokio::test(start_paused = true)]
async fn the_leader_takes_no_keys_while_they_have_filled_another_voter() {
    fill_a_voter_and_go_on_after(async |full| {
        drop(full);
        sleep(Duration::from_secs(6)).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keys_that_have_stopped_all_writes_expire_although_the_log_stands_still() {
    fill_a_voter_and_go_on_after(async |full| {
        sleep(TICK_INTERVAL * 260).await;
        full
    })
    .await;
}

async fn fill_a_voter_and_go_on_after<T>(relief: impl AsyncFnOnce(Charge) -> T) {
    const LIMIT_BYTES: u64 = 40_000;
    let hub = LocalHub::default();
    let voters = [1, 2, 3].map(|id| start(&hub, NodeId(id)));
    while !voters.iter().all(|it| it.log.is_ready()) {
        sleep(Duration::from_millis(20)).await;
    }
    let log = &voters[0].log;
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    let created = log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await.unwrap().unwrap();
    let commit = |key, expires| {
        let (collection, key) = (CollectionId(created.0), IdempotencyHash::drawn(key));
        log.commit(Command::commit(Commit {
            collection,
            key,
            expires: Snapshot(expires),
            ..Commit::default()
        }))
    };
    let follower = log.status().leader.unwrap().0 as usize % 3;
    let memory = &voters[follower].env.memory;
    memory.set_limit(LIMIT_BYTES);
    let full = memory.charge(LIMIT_BYTES);
    let first = commit(0, 10_000).await.unwrap().unwrap();
    for key in 1..=100 {
        commit(key, 10_000).await.unwrap().unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(2)).await;
    let refusal = commit(101, 10_000).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::MemoryFull);
    assert!(refusal.message.contains(&format!("node n{} holds the keys", follower + 1)), "{refusal}");
    assert_eq!(commit(0, 0).await.unwrap().unwrap(), first);
    let _kept = relief(full).await;
    commit(101, log.cluster_state().expiry_after(10_000).0).await.unwrap().unwrap();
}
