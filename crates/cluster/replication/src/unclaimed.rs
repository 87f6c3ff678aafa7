//! Lists the [`Unclaimed`] parts in the file `unclaimed`, and lets go of those that must not stay.
//!
//! The parts themselves are in the ordinary files, so an earlier program simply collects them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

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

    /// Lets go of the parts that have no room, or that a purge might miss. `cleared` are those that have been
    /// compared with the purges from before they were stored.
    pub(crate) async fn review_unclaimed(
        &self,
        cluster_state: &ClusterState,
        cleared: &mut BTreeSet<Digest>,
    ) -> Result<()> {
        let parts = self.parts().unclaimed();
        if parts.is_empty() {
            return Ok(());
        }
        for (&name, part) in &parts {
            // A purge doesn't wait for a node that has reported the shard as deleted.
            let shard = cluster_state.shard(part.shard).filter(|shard| shard.holder(self.me()).is_some());
            let must_go = match shard {
                Some(shard) if shard.last_purge == Snapshot(0) || cleared.contains(&name) => Some(false),
                Some(_) => self.may_hold_purged(name, part).await?,
                None => Some(true),
            };
            match must_go {
                Some(true) => self.parts().let_go(name),
                Some(false) => _ = cleared.insert(name),
                None => {}
            }
        }
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let beyond = beyond_budget(&self.parts().unclaimed(), free_bytes, &self.settings);
        beyond.into_iter().for_each(|name| self.parts().let_go(name));
        Ok(())
    }

    /// A client may have sent a purged write again. Returns `None` until the replica serves, and so can tell.
    async fn may_hold_purged(&self, name: Digest, part: &Unclaimed) -> Result<Option<bool>> {
        let Some(index) = self.replica(part.shard).and_then(|it| it.serving_index()) else { return Ok(None) };
        let Some(part) = self.parts().get(name).await? else { return Ok(Some(true)) };
        let _memory = self.env.memory.charge(part.size());
        let look = move || {
            let view = index.view(index.applied());
            let is_purged =
                |it: &Change| (it.document().is_some() || it.patch().is_some()) && view.was_purged(it.id());
            part.shares().map_or(true, |shares| shares.iter().flat_map(|share| &share.changes).any(is_purged))
        };
        Ok(Some(self.env.blocking(look).await))
    }
}
