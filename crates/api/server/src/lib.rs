//! A node's HTTP port. The `auth` lets a request in, and a handler turns its JSON into calls on the
//! [`Node`] and back.

mod audit;
mod auth;
mod body;
mod extract;
mod listener;
mod metrics;
mod models;
mod observe;
mod reply;
mod responses;
mod routes;
mod shedding;

use std::sync::Arc;
use std::time::Duration;

use tideline_model::Digest;
use tideline_node::Node;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use crate::audit::AuditLog;
use crate::body::BodyMemory;
pub use crate::listener::Listener;
use crate::metrics::Metrics;
pub use crate::models::{EmbeddingModels, ModelEndpoint};
use crate::observe::SlowLog;
use crate::responses::ResponseMemory;

const DRAIN_WITHIN: Duration = Duration::from_secs(10);

/// What all handlers share.
struct App {
    name: String,
    node: Arc<Node>,
    models: EmbeddingModels,
    root_key_hash: Option<Digest>,
    monitor_key_hash: Option<Digest>,
    audit: Option<AuditLog>,
    metrics: Metrics,
    slow_log: SlowLog,
    /// Apart from the others, so that a bulk load can't crowd searches out.
    write_bodies: BodyMemory,
    other_bodies: BodyMemory,
    responses: ResponseMemory,
    /// Writes run as tasks of their own, to their end even if the client hangs up.
    writes: TaskTracker,
}

/// The HTTP port, and who may come in.
pub struct HttpOptions {
    pub listener: Listener,
    /// With it, every request needs a key.
    pub root_key_hash: Option<Digest>,
    pub monitor_key_hash: Option<Digest>,
    pub audit: Option<AuditLog>,
}

/// Answers until `stop` ends. Then it closes the port and lets running requests finish, for a while.
pub async fn serve(
    options: HttpOptions,
    name: String,
    node: Arc<Node>,
    models: EmbeddingModels,
    stop: impl Future<Output = ()>,
) {
    let HttpOptions { listener, root_key_hash, monitor_key_hash, audit } = options;
    let tasks = TaskTracker::new();
    let stopping = CancellationToken::new();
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
        write_bodies: BodyMemory::for_writes(&env.memory, scheduler.clone()),
        other_bodies: BodyMemory::for_searches_and_settings(&env.memory, scheduler.clone()),
        responses: ResponseMemory::new(&env.memory, scheduler),
        writes: tasks.clone(),
    };
    tokio::select! {
        never = listener.serve(routes::router(Arc::new(app)), &tasks, &stopping, &env.failures) => never,
        () = stop => drop(listener),
    }
    tracing::info!("stopping once the running requests have ended");
    stopping.cancel();
    tasks.close();
    if tokio::time::timeout(DRAIN_WITHIN, tasks.wait()).await.is_err() {
        tracing::warn!("some requests did not end within {DRAIN_WITHIN:?}");
    }
}
