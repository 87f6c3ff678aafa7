//! What clients do once the faults have ended. It judges nothing: if it gives up, the checker
//! finds that the record lacks something.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tideline_api::SearchOptions;
use tideline_model::{Include, Ranking, Search};
use tokio::time::{Instant, sleep};

use crate::Load;
use crate::caller::Caller;
use crate::record::{Entry, Request};

/// For each stage. It only ends a run that is stuck, and is no promise of speed.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REPEATS_AT_ONCE: usize = 16;

pub async fn run(Load { caller, collections, .. }: &Load) {
    caller.note(Entry::Healed { at_us: caller.now_us() }).await;
    let nodes = 0..caller.nodes();

    let stage = Stage::begin(caller);
    join_all(nodes.clone().map(|node| stage.insist(node, Request::Ready))).await;

    // A write in doubt learns its number now, whether it took effect long ago or does so at last.
    let stage = Stage::begin(caller);
    let repeats: Vec<_> = collections.iter().flat_map(|each| each.to_repeat.lock().clone()).collect();
    let repeats = stream::iter(nodes.clone().cycle().zip(repeats));
    repeats.for_each_concurrent(REPEATS_AT_ONCE, |(node, write)| stage.insist(node, write)).await;

    let include = Include { text: true, attributes: true, vector: true, highlights: false };
    let everything = Search { count: true, include, ..Search::top(Search::MAX_K, Ranking::Listing) };
    let stage = Stage::begin(caller);
    for node in nodes {
        for collection in collections {
            stage.insist(node, collection.write(&format!("audit-{node}"))).await;
            stage.insist(node, collection.search(&everything, &SearchOptions::default())).await;
            let reruns = collection.to_rerun.lock().clone();
            join_all(reruns.into_values().map(|rerun| stage.insist(node, rerun))).await;
        }
    }
}

struct Stage<'a> {
    caller: &'a Caller,
    deadline: Instant,
}

impl<'a> Stage<'a> {
    fn begin(caller: &'a Caller) -> Self {
        Self { caller, deadline: Instant::now() + PATIENCE }
    }

    async fn insist(&self, node: usize, request: Request) {
        while Instant::now() < self.deadline {
            let reply = self.caller.call(node, request.clone()).await;
            if reply.is_success() || reply.refusal().is_some_and(|code| !code.is_retryable()) {
                return;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
