//! The audit: what the clients do once the faults have ended. It judges nothing itself. If it gives
//! up on a step, the checker notices that the record lacks it.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tideline_api::SearchOptions;
use tideline_model::{Include, Ranking, Search};
use tokio::time::{Instant, sleep};

use crate::Load;
use crate::load::Collection;
use crate::load::drills::Drill;
use crate::record::{ApiCall, RecordEntry};
use crate::recording_client::RecordingClient;

/// The time allowed for each stage. It only ends a run that is stuck, and is not a promise of
/// speed.
const TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REPEATS_AT_ONCE: usize = 16;
const NODES_AT_ONCE: usize = 5;
/// Only a few receipts are verified, because each verification reads the whole archive.
const VERIFIED_RECEIPTS: usize = 3;

/// Waits, while the load goes on, until every node is ready, and has written to and searched every
/// collection. A replica that can catch up only when the writes stop would pass the audit itself.
pub async fn await_recovery(load: &Load) {
    let Load { caller, collections, .. } = load;
    caller.note(RecordEntry::FaultsEnded { at_us: caller.now_us() }).await;
    let stage = &Stage::begin(caller);
    let duties = |node| async move {
        stage.with_retries(node, ApiCall::Ready).await;
        for collection in collections {
            let write = collection.write(&format!("recovery-{node}"));
            collection.to_repeat.lock().push(write.clone());
            stage.with_retries(node, write).await;
            let search = collection.search(&Search::top(1, Ranking::Listing), &SearchOptions::default());
            stage.with_retries(node, search).await;
        }
    };
    join_all((0..caller.nodes()).map(duties)).await;
}

pub async fn run(load: &Load, drills: Vec<Drill<'_>>) {
    let Load { caller, collections, .. } = load;
    caller.note(RecordEntry::Healed { at_us: caller.now_us() }).await;
    let nodes = 0..caller.nodes();

    let stage = Stage::begin(caller);
    join_all(nodes.clone().map(|node| stage.with_retries(node, ApiCall::Ready))).await;

    join_all(drills.into_iter().map(|drill| drill.close(TIMEOUT))).await;

    // Repeating a write whose outcome is unknown reveals its number, whether it took effect long
    // ago or does so only now.
    let stage = Stage::begin(caller);
    let repeats: Vec<_> = collections.iter().flat_map(|each| each.to_repeat.lock().clone()).collect();
    let repeats = stream::iter(nodes.clone().cycle().zip(repeats));
    repeats.for_each_concurrent(REPEATS_AT_ONCE, |(node, write)| stage.with_retries(node, write)).await;

    let stage = &Stage::begin(caller);
    let duties = |node| async move {
        for collection in collections {
            stage.with_retries(node, collection.write(&format!("audit-{node}"))).await;
            stage.read_back(node, collection).await;
        }
    };
    stream::iter(nodes).for_each_concurrent(NODES_AT_ONCE, duties).await;
    join_all(
        collections.iter().zip(0..).map(|(each, n)| replace_from_archive(load, n % caller.nodes(), each)),
    )
    .await;
}

/// Checks that an archive which was made under faults gives the same answers, both without a
/// cluster and after a restore to a different number of shards.
async fn replace_from_archive(load: &Load, node: usize, collection: &Collection) {
    load.back_up(node, &collection.name).await;
    let reruns = collection.to_rerun.lock().clone();
    for rerun in reruns.values().take(VERIFIED_RECEIPTS) {
        if let ApiCall::Rerun { receipt, .. } = rerun {
            load.verify(receipt).await;
        }
    }
    Stage::begin(&load.caller)
        .with_retries(node, ApiCall::Drop { collection: collection.name.clone() })
        .await;
    load.restore(node, &collection.name).await;
    Stage::begin(&load.caller).read_back(node, collection).await;
}

struct Stage<'a> {
    caller: &'a RecordingClient,
    deadline: Instant,
}

impl<'a> Stage<'a> {
    fn begin(caller: &'a RecordingClient) -> Self {
        Self { caller, deadline: Instant::now() + TIMEOUT }
    }

    async fn read_back(&self, node: usize, collection: &Collection) {
        let include =
            Include { text: true, attributes: true, vector: true, highlights: false, passage: false };
        let everything = Search { count: true, include, ..Search::top(Search::MAX_K, Ranking::Listing) };
        // The timeout is long because, with the small thresholds, each document of a shard takes a
        // round trip of its own.
        let options = SearchOptions { timeout: Some(TIMEOUT), ..SearchOptions::default() };
        self.with_retries(node, collection.search(&everything, &options)).await;
        let reruns = collection.to_rerun.lock().clone();
        join_all(reruns.into_values().map(|rerun| self.with_retries(node, rerun))).await;
    }

    async fn with_retries(&self, node: usize, request: ApiCall) {
        while Instant::now() < self.deadline {
            if self.caller.call(node, request.clone()).await.is_final() {
                return;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
