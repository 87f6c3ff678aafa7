//! Lists the [`Unclaimed`] parts in the file `unclaimed`, takes purged documents out of them, and lets go of
//! those that must not stay.
//!
//! The parts themselves are in the ordinary files, so an earlier program simply collects them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_index::ShardStore as Index;
use tideline_model::{Change, Digest, Error, Result, Snapshot};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, ShardRef};

use crate::parts::{Part, Unclaimed, beyond_budget};
use crate::space::free_bytes;
use crate::{Replication, sealed};

const FILE: &str = "unclaimed";
const BATCH_BYTES: u64 = 1 << 20;

pub(crate) fn read(disk: &dyn Disk) -> io::Result<BTreeMap<Digest, Unclaimed>> {
    Ok(sealed::read(disk, FILE)?.unwrap_or_default())
}

impl Replication {
    /// Brings the file up to date, and returns whether it has all the parts. It is enough to count them, since
    /// a part that is added after the start is listed first.
    pub(crate) async fn list_unclaimed(&self) -> bool {
        let mut listed = self.listed_unclaimed.lock().await;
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

    /// Lets go of the parts that have no room, or that a purge might miss, and takes purged documents out of the others.
    /// `cleared` says up to which write each has been compared with the purges.
    /// Returns whether some wait for their replica to apply one.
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
        // The parts that must go once the rests of their shard are stored.
        let mut outdated = BTreeMap::<ShardRef, (Arc<Index>, Vec<Digest>)>::new();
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
                if !part.fits_memory(&self.settings) && shard.last_purge > part.stored_after {
                    self.parts().let_go(name);
                    continue;
                }
                let applied = index.applied();
                let rest = match self.parts().get(name).await? {
                    Some(stored) => self.rest_of(stored, *part, index.clone()).await,
                    None => None,
                };
                match rest {
                    Some(rest) if rest.name == name => *cleared = applied,
                    Some(_) => outdated.entry(part.shard).or_insert((index, Vec::new())).1.push(name),
                    None => {
                        self.parts().let_go(name);
                        continue;
                    }
                }
            }
            is_waiting |= *cleared < shard.last_purge;
        }
        for (shard, (index, names)) in outdated {
            if let Err(error) = self.store_rests(shard, &index).await {
                self.env.failures.report("collect_parts", &error);
            }
            // The erasure doesn't wait for a disk that fails or is full.
            names.into_iter().for_each(|name| self.parts().let_go(name));
        }
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let beyond = beyond_budget(&self.parts().unclaimed(), free_bytes, &self.settings);
        beyond.into_iter().for_each(|name| self.parts().let_go(name));
        Ok(is_waiting)
    }

    /// Stores what is left of a shard's unclaimed parts without the purged documents. All are stored anew, since their
    /// order is all that tells a salvage which came later.
    async fn store_rests(&self, shard: ShardRef, index: &Arc<Index>) -> Result<()> {
        let mut batch = Batch::default();
        for (name, about) in self.parts().unclaimed_of(shard) {
            if let Some(part) = self.parts().get(name).await?
                && let Some(rest) = self.rest_of(part, about, index.clone()).await
            {
                batch.add(self, rest, about).await?;
            }
        }
        batch.store(self).await
    }

    /// The part without the content of purged documents, or `None` if nothing is left of it, or it is too large
    /// to rewrite. Earlier purges count too, since a client may have sent a purged write again.
    pub(crate) async fn rest_of(&self, part: Part, about: Unclaimed, index: Arc<Index>) -> Option<Part> {
        let _memory = self.env.memory.charge(2 * part.size());
        let can_rewrite = about.fits_memory(&self.settings);
        let look = move || {
            let shares = part.shares().ok()?;
            let changes = shares.iter().flat_map(|share| &share.changes);
            let with_content = changes.filter(|it| it.document().is_some() || it.patch().is_some());
            let view = index.view(index.applied());
            let (mut purged, others): (Vec<_>, Vec<_>) =
                with_content.map(Change::id).partition(|id| view.was_purged(id));
            // Each question goes through all idle purges, so it is asked of halves, and not of each id.
            let mut groups = vec![&others[..]];
            while let Some(ids) = groups.pop() {
                match ids {
                    _ if !view.may_have_purged_idly(&ids.iter().copied().collect(), about.stored_after) => {}
                    [] | [_] => purged.extend(ids),
                    _ => groups.extend(<[_; 2]>::from(ids.split_at(ids.len() / 2))),
                }
            }
            let purged = BTreeSet::from_iter(purged.into_iter().cloned());
            drop(shares);
            if purged.is_empty() { Some(part) } else { can_rewrite.then(|| part.without(&purged))? }
        };
        self.env.blocking(look).await
    }
}

/// Unclaimed parts that are about to be stored with one sync.
#[derive(Default)]
pub(crate) struct Batch {
    parts: Vec<(Part, Unclaimed)>,
    bytes: u64,
}

impl Batch {
    pub async fn add(&mut self, node: &Replication, part: Part, mut about: Unclaimed) -> Result<()> {
        about.bytes = part.size();
        self.bytes += part.size();
        self.parts.push((part, about));
        if self.bytes < BATCH_BYTES { Ok(()) } else { std::mem::take(self).store(node).await }
    }

    /// The list comes first. A start forgets a listed part that it doesn't find, but would take one that isn't
    /// listed for garbage, or for newer than it is.
    pub async fn store(mut self, node: &Replication) -> Result<()> {
        // No purge would wait for a node whose move has been cancelled meanwhile.
        let cluster_state = node.log.cluster_state();
        let is_held = |shard| cluster_state.shard(shard).is_some_and(|it| it.holder(node.me()).is_some());
        self.parts.retain(|(part, _)| is_held(part.shard));
        if self.parts.is_empty() {
            return Ok(());
        }
        let _memory = node.env.memory.charge(2 * self.bytes);
        let mut listed = node.listed_unclaimed.lock().await;
        let (disk, mut all) = (node.env.disk.clone(), node.parts().unclaimed());
        self.parts.iter().for_each(|(part, about)| _ = all.entry(part.name).or_insert(*about));
        let failure = |error| Error::disk("storing unclaimed parts", &error);
        let count = all.len();
        node.env.blocking(move || sealed::write(&*disk, FILE, &all)).await.map_err(failure)?;
        *listed = Some(count);
        node.parts().append_unclaimed(self.parts).await.map_err(failure)
    }
}
