//! A node's HTTP port. The `gate` lets a request in, and a handler turns its JSON into calls on the
//! [`Node`] and back.

mod answers;
mod audit;
mod body;
mod extract;
mod gate;
mod metrics;
mod models;
mod observe;
mod port;
mod reply;
mod routes;
mod shedding;

use std::sync::Arc;
use std::time::Duration;

use tideline_model::Digest;
use tideline_node::Node;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::answers::Answers;
pub use crate::audit::Audit;
use crate::body::Budget;
use crate::metrics::Metrics;
pub use crate::models::{Endpoint, Models};
use crate::observe::SlowLog;
pub use crate::port::Port;

const DRAIN_WITHIN: Duration = Duration::from_secs(10);

/// What all handlers share.
struct App {
    name: String,
    node: Arc<Node>,
    models: Models,
    root_key_hash: Option<Digest>,
    monitor_key_hash: Option<Digest>,
    audit: Option<Audit>,
    metrics: Metrics,
    slow_log: SlowLog,
    /// Apart from the others, so that a bulk load can't crowd searches out.
    write_bodies: Budget,
    other_bodies: Budget,
    answers: Answers,
    /// Writes run as tasks of their own, to their end even if the client hangs up.
    writes: TaskTracker,
}

/// The HTTP port, and who may come in.
pub struct Door {
    pub port: Port,
    /// With it, every request needs a key.
    pub root_key_hash: Option<Digest>,
    pub monitor_key_hash: Option<Digest>,
    pub audit: Option<Audit>,
}

/// Answers until `stop` ends. Then it closes the port and lets running requests finish, for a while.
pub async fn serve(
    door: Door,
    name: String,
    node: Arc<Node>,
    models: Models,
    stop: impl Future<Output = ()>,
) {
    let Door { port, root_key_hash, monitor_key_hash, audit } = door;
    let (tasks, stopping) = (TaskTracker::new(), CancellationToken::new());
    let env = node.env.clone();
    let scheduler = node.engine.scheduler().clone();
    let app = App {
        name,
        slow_log: SlowLog::new(node.searcher.admission.latency_goal()),
        node,
        models,
        root_key_hash,
        monitor_key_hash,
        audit,
        metrics: Metrics::new(),
        write_bodies: Budget::for_writes(&env.memory, scheduler.clone()),
        other_bodies: Budget::for_searches_and_settings(&env.memory, scheduler.clone()),
        answers: Answers::new(&env.memory, scheduler),
        writes: tasks.clone(),
    };
    tokio::select! {
        never = port.serve(routes::router(Arc::new(app)), &tasks, &stopping, &env.failures) => never,
        () = stop => drop(port),
    }
    tracing::info!("stopping once the running requests have ended");
    stopping.cancel();
    tasks.close();
    if tokio::time::timeout(DRAIN_WITHIN, tasks.wait()).await.is_err() {
        tracing::warn!("some requests did not end within {DRAIN_WITHIN:?}");
    }
}
