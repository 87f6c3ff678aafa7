//! A condition that a request sets on the cluster states from which its commands are made.
//!
//! A command names what it acts on by a position, such as a collection's id, so the log refuses it if it is late. But
//! the request may be late already when that position is read.

use std::sync::Arc;

use tideline_model::{Result, Snapshot};
use tideline_state::{ClusterState, IdHashes};

pub trait ChangeCondition: Send + Sync {
    fn check(&self, cluster_state: &ClusterState) -> Result<()>;

    /// The position after which a purge of one of the request's documents must stop it. `ids` are those, if known.
    fn unpurged_at(&self, cluster_state: &ClusterState, ids: Option<&IdHashes>) -> Option<Snapshot>;

    /// The same for a request that has yet to choose its documents. Only its wait in this node counts.
    fn waits_since(&self, cluster_state: &ClusterState) -> Option<Snapshot>;
}

#[derive(Clone, Default)]
pub struct ChangeGuard(Option<Arc<dyn ChangeCondition>>);

tokio::task_local! {
    static CURRENT: ChangeGuard;
}

impl ChangeGuard {
    pub fn new(condition: Arc<dyn ChangeCondition>) -> Self {
        Self(Some(condition))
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
        Self::current().0.map_or(Ok(()), |condition| condition.check(cluster_state))
    }

    /// The current guard's [`ChangeCondition::waits_since`].
    pub fn waits_since(cluster_state: &ClusterState) -> Option<Snapshot> {
        Self::current().0?.waits_since(cluster_state)
    }

    /// The current guard's [`ChangeCondition::unpurged_at`]. A commit carries it, so that the log decides.
    pub fn unpurged_at(cluster_state: &ClusterState, ids: Option<&IdHashes>) -> Option<Snapshot> {
        Self::current().0?.unpurged_at(cluster_state, ids)
    }
}
