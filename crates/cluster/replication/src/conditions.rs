//! Commits a write only if a check of its documents passes, and no other write overtakes that check.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tideline_model::{Result, Snapshot};
use tideline_state::{ClusterState, Command, Commit, Outcome, Refusal};

use crate::Replication;
use crate::group::Group;

/// How often a write's preconditions are checked at most. They have to be checked again if another write to one
/// of its documents came in between.
const MAX_CHECKS: u64 = 16;

/// Checks a write's preconditions against a cluster state that is no older than the request. If they must
/// still hold at the commit, it returns what it looked at. It is repeated in any case if one of the write's
/// documents may have been purged since that state.
pub type Check<'a> = dyn Fn(Arc<ClusterState>) -> BoxFuture<'a, Result<Option<Checked>>> + Sync + 'a;

/// What a [`Check`] looked at: the write's documents, at this snapshot. The commit is refused if another write
/// may have changed them since.
pub struct Checked {
    pub at: Snapshot,
    /// If these are given, patches of other attributes don't count.
    pub attributes: Option<BTreeSet<String>>,
}

impl Replication {
    /// Checks the preconditions and commits, and does both again if another write overtakes this one. The
    /// parts are already stored, so the time in which that can happen is short.
    pub(crate) async fn commit_if(
        &self,
        commit: Commit,
        command: impl Fn(Commit) -> Command,
        check: Option<&Check<'_>>,
        group: &mut Group,
    ) -> Result<Outcome> {
        let Some(check) = check else { return group.commit(&self.log, command(commit)).await };
        let mut checks = 1;
        loop {
            // The write began with a read of the log, so the first check needs no other. A later one must see
            // the write that overtook it.
            let cluster_state =
                if checks == 1 { self.log.cluster_state() } else { self.log.read_index().await? };
            let unpurged_at = Some(cluster_state.collection_by_id(commit.collection)?.last_write);
            let (checked_at, checked_attributes) =
                check(cluster_state).await?.map_or((None, None), |it| (Some(it.at), it.attributes));
            let checked = Commit { checked_at, checked_attributes, unpurged_at, ..commit.clone() };
            match group.commit(&self.log, command(checked)).await? {
                Err(Refusal::Overtaken(_)) if checks < MAX_CHECKS => checks += 1,
                outcome => return Ok(outcome),
            }
            tokio::time::sleep(Duration::from_millis(self.env.random() % (checks * checks))).await;
        }
    }
}
