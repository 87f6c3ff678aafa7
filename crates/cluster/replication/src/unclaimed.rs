//! Lists the [`Unclaimed`] parts in the file `unclaimed`, and lets go of those that must not stay.
//!
//! The parts themselves are in the ordinary files, so an earlier program simply collects them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_index::ShardStore as Index;
use tideline_model::{Change, Digest, Result, Snapshot};
use tideline_runtime::Disk;
use tideline_state::ClusterState;

use crate::parts::{Unclaimed, beyond_budget};
use crate::space::free_bytes;
use crate::{Replication, sealed};

const FILE: &str = "unclaimed";

pub(crate) fn read(disk: &dyn Disk) -> io::Result<BTreeMap<Digest, Unclaimed>> {
    Ok(sealed::read(disk, FILE)?.unwrap_or_default())
}

impl Replication {
    /// Brings the file up to date, and returns whether it has all the parts. `listed` is how many it has, which
    /// is enough to know, since none is added after the start.
    pub(crate) async fn list_unclaimed(&self, listed: &mut Option<usize>) -> bool {
        let (disk, parts) = (self.env.disk.clone(), self.parts().unclaimed());
        let count = parts.len();
        if *listed != Some(count) {
            let write =
                move || if count == 0 { disk.remove(FILE) } else { sealed::write(&*disk, FILE, &parts) };
            match self.env.blocking(write).await {
                Ok(()) if count > 0 && listed.is_none() => {
                    tracing::info!(
                        count,
                        "keeping parts that were stored just before a stop, and have no commit"
                    );
                    *listed = Some(count);
                }
                Ok(()) => *listed = Some(count),
                Err(error) => tracing::debug!(%error, "can't list the unclaimed parts"),
            }
        }
        listed.is_some()
    }

    /// Lets go of the parts that have no room, that hold a purged document, or that a purge might miss. `cleared` says
    /// up to which write each has been compared with the purges. Returns whether some wait for their replica to apply one.
    pub(crate) async fn review_unclaimed(
        &self,
        cluster_state: &ClusterState,
        cleared: &mut BTreeMap<Digest, Snapshot>,
    ) -> Result<bool> {
        let parts = self.parts().unclaimed();
        if parts.is_empty() {
            return Ok(false);
        }
        let mut is_waiting = false;
        for (&name, part) in &parts {
            // A purge doesn't wait for a node that has reported the shard as deleted.
            let Some(shard) = cluster_state.shard(part.shard).filter(|it| it.holder(self.me()).is_some())
            else {
                self.parts().let_go(name);
                continue;
            };
            let cleared = cleared.entry(name).or_default();
            // Until the replica serves it can't tell, but it reports no erasure either.
            let index = self.replica(part.shard).and_then(|it| it.serving_index());
            if let Some(index) = index.filter(|it| *cleared < shard.last_purge.min(it.applied())) {
                let applied = index.applied();
                if self.may_hold_purged(name, part, index).await? {
                    self.parts().let_go(name);
                    continue;
                }
                *cleared = applied;
            }
            is_waiting |= *cleared < shard.last_purge;
        }
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let beyond = beyond_budget(&self.parts().unclaimed(), free_bytes, &self.settings);
        beyond.into_iter().for_each(|name| self.parts().let_go(name));
        Ok(is_waiting)
    }

    /// Earlier purges count too, since a client may have sent a purged write again.
    async fn may_hold_purged(&self, name: Digest, part: &Unclaimed, index: Arc<Index>) -> Result<bool> {
        let stored_after = part.stored_after;
        let Some(part) = self.parts().get(name).await? else { return Ok(true) };
        let _memory = self.env.memory.charge(part.size());
        let look = move || {
            let Ok(shares) = part.shares() else { return true };
            let changes = shares.iter().flat_map(|share| &share.changes);
            let with_content = changes.filter(|it| it.document().is_some() || it.patch().is_some());
            let ids = BTreeSet::from_iter(with_content.map(Change::id));
            let view = index.view(index.applied());
            ids.iter().any(|id| view.was_purged(id)) || view.may_have_purged_idly(&ids, stored_after)
        };
        Ok(self.env.blocking(look).await)
    }
}
