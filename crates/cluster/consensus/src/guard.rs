//! A condition that a request sets on the cluster states from which its commands are made.
//!
//! A command names what it acts on by a position, such as a collection's id, so the log refuses it if it is late. But
//! the request may be late already when that position is read.

use std::sync::Arc;

use tideline_model::Result;
use tideline_state::ClusterState;

type Condition = dyn Fn(&ClusterState) -> Result<()> + Send + Sync;

#[derive(Clone, Default)]
pub struct ChangeGuard(Option<Arc<Condition>>);

tokio::task_local! {
    static CURRENT: ChangeGuard;
}

impl ChangeGuard {
    pub fn new(condition: impl Fn(&ClusterState) -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(condition)))
    }

    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes this the current guard while `work` runs.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    /// Applies the current guard to the state from which a command is made, or to a later one.
    pub fn check(cluster_state: &ClusterState) -> Result<()> {
        Self::current().0.map_or(Ok(()), |condition| condition(cluster_state))
    }
}
