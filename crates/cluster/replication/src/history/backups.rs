//! Reads the history of some of a collection's shards, with all that a backup records beside the changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use tideline_model::{Change, Digest, DocId, Error, HistoryPage, Result, ShardId, Snapshot};
use tideline_state::{ClusterState, Collection, ShardState};

use crate::History;
use crate::history::{Place, ShardFilter};
use crate::messages::{ChainRange, Request, WantedIds};

pub struct BackupPage {
    pub page: HistoryPage,
    /// The collection's hash chain after each of the page's writes.
    pub chains: Vec<Digest>,
    /// Whether a purge after the backup's seal has erased some of its content.
    pub is_overtaken: bool,
}

impl History {
    /// `sealed` is the last write of the backup's seal. `cluster_state` must be up to date.
    pub async fn backup_page(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
        (from, through): (Place, Snapshot),
        sealed: Snapshot,
        is_wanted: ShardFilter<'_>,
    ) -> Result<BackupPage> {
        // The range may end among the snapshots that a restore has left out. They simply have no writes.
        collection.require_history()?;
        if through > cluster_state.origin_for(collection).through {
            return Err(Error::invalid(format!("snapshot {through} doesn't exist yet")));
        }
        let after = from.0;
        let page = self.history_of(collection, from, through, is_wanted).await?;
        let chains = self.chains_of(collection, &page, after, is_wanted).await?;
        let is_overtaken = self.is_overtaken(collection, &page, sealed).await?;
        Ok(BackupPage { page, chains, is_overtaken })
    }

    async fn chains_of(
        &self,
        collection: &Collection,
        page: &HistoryPage,
        after: Snapshot,
        is_wanted: ShardFilter<'_>,
    ) -> Result<Vec<Digest>> {
        let Some(&(through, _)) = page.writes.last() else { return Ok(Vec::new()) };
        let mut asks = Vec::new();
        for (shard_ref, shard) in collection.shards_with_refs() {
            if is_wanted(shard_ref.shard) && shard.last_write() > after {
                let range = ChainRange {
                    shard: shard_ref,
                    needs: shard.needed_for(through),
                    after,
                    through,
                    count: usize::MAX,
                };
                let read_here = move || self.read_chains(range, self.peers.me());
                asks.push(
                    self.peers.ask_replicas(shard_ref, shard, read_here, move || Request::Chains(range)),
                );
            }
        }
        let chains = BTreeMap::from_iter(try_join_all(asks).await?.into_iter().flatten());
        let lack = |number| Error::corrupt(format!("no shard has the hash chain after write {number}"));
        page.writes
            .iter()
            .map(|(number, _)| chains.get(number).copied().ok_or_else(|| lack(number)))
            .collect()
    }

    /// It fails if no purge at all explains an erasure, since such an archive could never be restored.
    async fn is_overtaken(
        &self,
        collection: &Collection,
        page: &HistoryPage,
        sealed: Snapshot,
    ) -> Result<bool> {
        let changes = page.writes.iter().flat_map(|(_, write)| &write.changes);
        let erased =
            changes.filter(|change| matches!(change, Change::Erased { .. } | Change::ErasedPatch { .. }));
        let erased: Vec<&DocId> = erased.map(Change::id).collect();
        if erased.is_empty() {
            return Ok(false);
        }
        // The purge may have come while the page was being read.
        let newest = self.log.read_index().await?.collection_by_id(collection.id)?.clone();
        let shards: BTreeSet<ShardId> = erased.iter().map(|id| newest.shard_of(id)).collect();
        // This reads all of a shard's erasures, so a write in many pieces asks only with its last.
        let is_due = page.through_id.is_none();
        let unexplained = |id, _: &ShardState| {
            (is_due && shards.contains(&id)).then(|| WantedIds::Unexplained { besides: Arc::default() })
        };
        if let Some(id) = self.ask_about_purges(&newest, unexplained).await?.first() {
            return Err(Error::corrupt(format!(
                "the cluster lacks the content of {id}, and no purge explains it: purge that id"
            )));
        }
        let later = |id, shard: &ShardState| {
            (shards.contains(&id) && shard.last_purge > sealed).then_some(WantedIds::PurgedAfter(sealed))
        };
        let purged = self.ask_about_purges(&newest, later).await?;
        Ok(erased.into_iter().any(|id| purged.contains(id)))
    }
}
