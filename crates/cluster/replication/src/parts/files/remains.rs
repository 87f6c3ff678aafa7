//! Establishes that the files have nothing left of a lost shard or of a purge, before the node tells the log so.

use std::collections::BTreeSet;
use std::io;

use tideline_model::Snapshot;
use tideline_state::{ClusterState, ShardRef};

use super::{FOLDER, PartFiles};

impl PartFiles {
    /// Returns those of the `shards` of which no file has a part, not even one that is no longer needed.
    ///
    /// If none of a shard's parts is needed, the files that have them are rewritten. Writes wait meanwhile, so each
    /// call rewrites at most one.
    pub fn clear_of(
        &self,
        mut shards: Vec<ShardRef>,
        cluster_state: &ClusterState,
    ) -> io::Result<Vec<ShardRef>> {
        self.collect(cluster_state)?;
        let tail = &mut *self.tail.lock();
        let catalog = self.catalog.lock();
        let needed =
            BTreeSet::from_iter(catalog.entries.values().filter(|it| !it.is_note).map(|it| it.shard));
        shards.retain(|shard| !needed.contains(shard));
        let tainted = catalog.file_shards.iter().find(|(_, own)| shards.iter().any(|it| own.contains(it)));
        let tainted = tainted.map(|(&file, _)| file);
        drop(catalog);
        self.sweep(tail, tainted.as_slice())?;
        shards.retain(|shard| self.catalog.lock().file_shards.values().all(|own| !own.contains(shard)));
        self.sync_removals().map(|()| shards)
    }

    /// Returns those of the `purges` whose content no file has. `cluster_state` must have trimmed them all. A part from
    /// before a purge that is still waiting for its commit may have that content too.
    pub fn swept_of(
        &self,
        mut purges: Vec<(ShardRef, Snapshot)>,
        cluster_state: &ClusterState,
    ) -> io::Result<Vec<(ShardRef, Snapshot)>> {
        self.collect(cluster_state)?;
        let _no_collection = self.tail.lock();
        let catalog = self.catalog.lock();
        let waiting =
            BTreeSet::from_iter(catalog.entries.uncommitted().map(|it| (it.shard, it.stored_after)));
        drop(catalog);
        // A later collection may have let such a part go, and failed to erase it.
        let is_swept = !self.owes_sweep(cluster_state);
        purges.retain(|&(shard, purge)| {
            is_swept && waiting.range((shard, Snapshot(0))..(shard, purge)).next().is_none()
        });
        self.sync_removals().map(|()| purges)
    }

    /// Otherwise a loss of power could bring a file back to a node that the log takes for clean.
    fn sync_removals(&self) -> io::Result<()> {
        self.disk.sync_folder_if_present(FOLDER)
    }
}
