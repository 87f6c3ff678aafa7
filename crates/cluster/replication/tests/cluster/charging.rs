//! Replicas charge each small write to the user who sent it, although they store and apply many together.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tideline_model::{Change, Document, Write};
use tideline_replication::Settings;
use tideline_scheduler::{Account, Lane, RequestContext, Scheduler};

use crate::harness::{Cluster, SPARE};

/// A turn outlasts all the writes of a test, so they happen while the scheduler is fully occupied.
const TURN: Duration = Duration::from_secs(60);

fn request_of(user: &str) -> Arc<RequestContext> {
    RequestContext::new(Account::new("firm", user, 1))
}

/// Queues a turn for each request, and returns their names in the order in which they ran.
async fn order_of_turns<'a>(
    scheduler: &Scheduler,
    requests: [(&'a str, Arc<RequestContext>); 3],
) -> Vec<&'a str> {
    let order = Mutex::new(Vec::new());
    let take_turn = async |(name, request): (_, Arc<RequestContext>)| {
        request.scope(scheduler.run(Lane::Short, || ())).await;
        order.lock().push(name);
    };
    join_all(requests.map(take_turn)).await;
    order.into_inner()
}

#[tokio::test(start_paused = true)]
async fn a_busy_replica_applies_small_writes_at_once_and_then_serves_their_senders_last() {
    let scheduler = Scheduler::simulated(1, TURN);
    // These are the oldest requests, so they go first unless their users are over their share.
    let oldest = ["many", "few", "none"].map(|user| (user, request_of(user)));
    let mut cluster = Cluster::with(Settings::default(), 3).await;
    cluster.scheduler = Some(scheduler.clone());
    cluster.replace_disk(1, Default::default()).await;
    // Nobody is over their share unless others are waiting.
    for user in 0..100 {
        scheduler.spawn(request_of(&user.to_string()), Lane::Short, |_| ());
    }

    let coordinator = cluster.node(SPARE).replication.clone();
    let write = async |number: u32| {
        let document = Document { id: number.to_string().as_str().into(), ..Document::default() };
        let write = Write::new(vec![Change::Upsert(document)]);
        let request = request_of(if number < 2 { "few" } else { "many" });
        (request.scope(coordinator.writer.write("cases", write.clone(), None)).await.unwrap(), write)
    };
    cluster.history.extend(join_all((0..40).map(write)).await);
    cluster.check().await;
    assert_eq!(scheduler.waiting_turns(), 99);

    assert_eq!(order_of_turns(&scheduler, oldest).await, ["none", "few", "many"]);
}
