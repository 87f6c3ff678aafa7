//! A node's HTTP server.
//!
//! The `listener` module accepts connections, `observe` logs and measures each request, and `auth`
//! checks its API key. A handler in `routes` then turns the request's JSON into calls on the
//! [`Node`], and their results back into JSON. `body` and `responses` limit the memory that all of
//! this takes.

mod archiving;
mod audit;
mod auth;
mod body;
mod budget;
mod busiest;
mod extract;
mod filter_copies;
mod listener;
mod metrics;
mod models;
mod observe;
mod oidc;
mod reply;
mod responses;
mod routes;
mod shares;
mod shedding;
mod weighing;

use std::sync::Arc;
use std::time::Duration;

use tideline_archive::AllowedArchives;
use tideline_model::Digest;
use tideline_node::Node;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::archiving::Archiving;
pub use crate::audit::AuditLog;
pub use crate::auth::AllowedHosts;
use crate::auth::{KeyHistory, RootKeys};
use crate::body::BodyMemory;
pub use crate::listener::Listener;
use crate::metrics::Metrics;
pub use crate::models::{EmbeddingModels, ModelEndpoint};
use crate::observe::SlowLog;
pub use crate::oidc::{IdentityProvider, OidcSettings};
use crate::responses::ResponseMemory;

const DRAIN_WITHIN: Duration = Duration::from_secs(10);

/// The state that all handlers share.
struct App {
    name: String,
    node: Arc<Node>,
    archiving: Arc<Archiving>,
    state_changes: routes::StateChanges,
    passes: routes::Passes,
    models: EmbeddingModels,
    allowed_hosts: AllowedHosts,
    key_history: KeyHistory,
    root_keys: RootKeys,
    identity_provider: Option<IdentityProvider>,
    audit: Option<AuditLog>,
    metrics: Metrics,
    slow_log: SlowLog,
    /// Writes have memory of their own, so that a bulk load can't crowd searches out.
    write_bodies: BodyMemory,
    other_bodies: BodyMemory,
    responses: ResponseMemory,
    /// Each write runs as a task of its own, so that it runs to its end even if the client hangs
    /// up.
    writes: TaskTracker,
}

impl App {
    async fn follow_identity_provider(&self) -> ! {
        match &self.identity_provider {
            Some(provider) => provider.follow(&self.node).await,
            None => std::future::pending().await,
        }
    }

    /// What the console needs to sign people in, if it can.
    async fn console_sign_in(&self) -> Option<tideline_api::ProviderBody> {
        self.identity_provider.as_ref()?.for_console().await
    }
}

/// Where the server listens, and how it authenticates and logs requests.
pub struct HttpOptions {
    pub listener: Listener,
    pub allowed_hosts: AllowedHosts,
    /// If this is set, every request needs an API key.
    pub root_key_hash: Option<Digest>,
    pub monitor_key_hash: Option<Digest>,
    /// If this is set, its tokens are accepted beside API keys.
    pub identity_provider: Option<IdentityProvider>,
    pub audit: Option<AuditLog>,
    pub archives: AllowedArchives,
}

/// Serves HTTP until `stop` resolves. It then closes the listener, and gives running requests a few
/// seconds to finish.
pub async fn serve(
    options: HttpOptions,
    name: String,
    node: Arc<Node>,
    models: EmbeddingModels,
    stop: impl Future<Output = ()>,
) {
    let HttpOptions {
        listener,
        archives,
        allowed_hosts,
        root_key_hash,
        monitor_key_hash,
        identity_provider,
        audit,
    } = options;
    let tasks = TaskTracker::new();
    let stopping = CancellationToken::new();
    let env = node.env.clone();
    let scheduler = node.engine.scheduler().clone();
    let app = Arc::new(App {
        archiving: Archiving::start(node.clone(), name.clone(), archives),
        state_changes: Default::default(),
        passes: Default::default(),
        name,
        slow_log: SlowLog::new(node.searcher.admission.latency_goal()),
        key_history: KeyHistory::load(&node).await,
        root_keys: RootKeys::load(&node, root_key_hash, monitor_key_hash).await,
        node,
        models,
        allowed_hosts,
        identity_provider,
        audit,
        metrics: Metrics::new(),
        write_bodies: BodyMemory::for_writes(&env.memory, scheduler.clone()),
        other_bodies: BodyMemory::for_searches_and_settings(&env.memory, scheduler.clone()),
        responses: ResponseMemory::new(&env.memory, scheduler),
        writes: tasks.clone(),
    });
    let (router, admission) = (routes::router(app.clone()), &app.node.searcher.admission);
    tokio::select! {
        never = listener.serve(router, &tasks, &stopping, &env.failures, &env.memory, admission) => never,
        never = app.key_history.keep_up(&app.node) => never,
        never = app.root_keys.keep_up(&app.node) => never,
        never = app.follow_identity_provider() => never,
        () = stop => drop(listener),
    }
    tracing::info!("stopping once the running requests have ended");
    stopping.cancel();
    tasks.close();
    if tokio::time::timeout(DRAIN_WITHIN, tasks.wait()).await.is_err() {
        tracing::warn!("some requests did not end within {DRAIN_WITHIN:?}");
    }
    if let Some(audit) = &app.audit {
        audit.sync().await;
    }
}
