//! Carries purges out in the quarantine.
//!
//! Its data is of a history that the log has lost, and the collection's uid says whose it is. The node asks the
//! shard's replicas which ids have been purged, and erases their content from its kept replicas and parts. All else
//! stays as it was, hash chains included. A purge that the lost history had too spares what was written after it.
//!
//! A drop deletes the data with its collection's uid.
//!
//! No purge reaches data of a collection that the log has never had, or that names none. If it has an id that any
//! collection has purged, it may be a copy, so its node is named in `erasing` until an operator has deleted it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tideline_index::ShardStore as Index;
use tideline_model::{DocId, Error, ErrorCode, NodeId, Result, Schema, Snapshot};
use tideline_runtime::{Charge, Env, Purpose};
use tideline_scheduler::Lane;
use tideline_state::{ClusterState, Collection, ShardRef};

use super::erased;
use crate::messages::{PurgeRange, Request};
use crate::parts::{PartFiles, Purges, owner_of};
use crate::{Replicas, replica};

const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(30)];

/// The ids that any collection has purged. They are asked for only if some data is out of the purges' reach.
type PurgedAnywhere = Option<Arc<BTreeSet<DocId>>>;

/// The quarantined folders and files.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Contents {
    pub replicas: Vec<(ShardRef, String)>,
    pub files_of_parts: Vec<String>,
}

/// How far this start has got with that data.
#[derive(Default)]
pub(super) struct Erasure {
    contents: Contents,
    /// The purges up to this position have been carried out wherever they can be.
    through: Snapshot,
    has_missed_some: bool,
    /// How long to wait after the next failure. A pass may read all of the data.
    pause: Duration,
}

impl Erasure {
    /// The pause after a failure, which doubles with each.
    pub fn next_pause(&mut self) -> Duration {
        self.pause = (2 * self.pause).clamp(PAUSES[0], PAUSES[1]);
        self.pause
    }

    /// The position up to which all purges have reached all of the data.
    pub fn complete_through(&self) -> Option<Snapshot> {
        Some(self.through).filter(|through| *through > Snapshot(0) && !self.has_missed_some)
    }
}

impl Replicas {
    /// Carries out the purges that are new, or all of them if the contents have changed.
    pub(super) async fn erase_from_quarantine(
        &self,
        contents: Contents,
        erasure: &mut Erasure,
    ) -> Result<()> {
        if contents != erasure.contents {
            *erasure = Erasure { contents, ..Erasure::default() };
        }
        let (state, after) = (self.log.cluster_state(), erasure.through);
        let has_news = state.discarded_at() > after
            || state.shards().any(|(_, it)| it.last_purge > after)
            || state.collections().any(|it| unseen_after(it, after) < after);
        if has_news {
            let shards = self.shards_in(&erasure.contents, &state).await;
            let purges = Arc::new(self.purges_of(shards, &state, after).await?);
            let contents = &erasure.contents;
            if !self.erase_from(contents, &state, &purges, None).await? && !erasure.has_missed_some {
                let all = self.purges_of(state.shards().map(|it| it.0).collect(), &state, after).await?;
                let purged = Some(Arc::new(all.into_values().flat_map(BTreeMap::into_keys).collect()));
                erasure.has_missed_some = !self.erase_from(contents, &state, &purges, purged).await?;
            }
            if !erasure.has_missed_some {
                let (disk, state) = (self.env.disk.clone(), state.clone());
                // Without the record a salvage only withholds more, so a full disk must not keep the purge from ending.
                _ = self.env.blocking(move || erased::record(&*disk, &state)).await;
            }
            (erasure.through, erasure.pause) = (state.position(), Duration::ZERO);
        }
        Ok(())
    }

    /// The shards that the data is of, under the numbers that their collections have today.
    async fn shards_in(&self, contents: &Contents, state: &Arc<ClusterState>) -> BTreeSet<ShardRef> {
        let (disk, replicas, state) = (self.env.disk.clone(), contents.replicas.clone(), state.clone());
        let list = move |files: &PartFiles| {
            let today = |(shard, folder): (ShardRef, String)| {
                let uid = Index::listing_of(disk.clone(), &folder).ok().and_then(|listing| listing.uid);
                owner_of(&state, shard.collection, uid)
                    .map_or(shard, |it| ShardRef { collection: it.id, ..shard })
            };
            replicas.into_iter().map(today).chain(files.kept_shards(&state)).collect()
        };
        self.part_log.parts().with_files(list).await
    }

    /// Returns whether the purges have reached all the data, or all that has one of the `purged` ids if those are given.
    async fn erase_from(
        &self,
        contents: &Contents,
        state: &Arc<ClusterState>,
        purges: &Arc<Purges>,
        purged: PurgedAnywhere,
    ) -> Result<bool> {
        let mut has_reached_all = true;
        for (shard, folder) in &contents.replicas {
            has_reached_all &= self.erase_from_replica(*shard, folder, state, purges, purged.clone()).await?;
        }
        let (memory, state, purges) = (self.env.memory.clone(), state.clone(), purges.clone());
        let may_be_purged = move |id: &DocId| purged.as_ref().is_none_or(|ids| ids.contains(id));
        let erased = self
            .part_log
            .parts()
            .with_files(move |files| files.erase_kept(&state, &purges, may_be_purged, &memory));
        Ok(erased.await? && has_reached_all)
    }

    /// Asks the shards that now have the documents of these for their purges since the pass at the position `after`.
    async fn purges_of(
        &self,
        shards: BTreeSet<ShardRef>,
        state: &ClusterState,
        after: Snapshot,
    ) -> Result<Purges> {
        let mut purges = Purges::new();
        for kept in shards {
            let Ok(collection) = state.collection_by_id(kept.collection) else { continue };
            let (own, after) = (purges.entry(kept).or_default(), unseen_after(collection, after));
            for (shard_ref, shard) in
                collection.shards_overlapping(kept.shard).filter(|it| it.1.last_purge > after)
            {
                let range = PurgeRange { shard: shard_ref, needs: shard.last_purge, after };
                let read_here = || self.read_all_purges(range, self.peers.me());
                let mut all = self
                    .peers
                    .ask_replicas(shard_ref, shard, read_here, || Request::AllPurges(range))
                    .await?;
                own.append(&mut all);
            }
        }
        Ok(purges)
    }

    /// The last purge of each id that has been purged in the range.
    pub(crate) async fn read_all_purges(
        &self,
        PurgeRange { shard, needs, after }: PurgeRange,
        asker: NodeId,
    ) -> Result<BTreeMap<DocId, Snapshot>> {
        let view = self.view(shard, needs, needs, asker).await?;
        let read = move || {
            let mut purges = view.all_purges_after(after)?;
            purges.sort_unstable();
            Ok(BTreeMap::from_iter(purges))
        };
        self.env.compute_in(Lane::Long, read).await.inspect_err(|_| self.report_damage(shard))
    }

    /// Returns whether the folder is rid of purged content. No purge reaches one that is damaged, or of another collection.
    async fn erase_from_replica(
        &self,
        shard: ShardRef,
        folder: &str,
        state: &ClusterState,
        purges: &Purges,
        purged: PurgedAnywhere,
    ) -> Result<bool> {
        let _turn = self.quarantine.turn.lock().await;
        if folder == replica::folder(shard) && self.replica(shard).is_some() {
            return Err(Error::new(ErrorCode::Conflict, "the replica is wanted again"));
        }
        let erase = async {
            let (disk, path) = (self.env.disk.clone(), folder.to_owned());
            // No listing names the files of a copy that was cut short, and nothing can read them.
            let list = move || {
                Index::remove_unfinished_in(disk.clone(), &path).and_then(|()| Index::listing_of(disk, &path))
            };
            let listing = self.env.blocking(list).await?;
            if listing.uid.is_some_and(|uid| state.has_dropped(uid)) {
                let (disk, path) = (self.env.disk.clone(), folder.to_owned());
                let deleted = self.env.blocking(move || replica::delete_folder(&*disk, &path)).await;
                return deleted
                    .map(|()| true)
                    .map_err(|error| Error::disk("deleting a dropped replica", &error));
            }
            let collection = owner_of(state, shard.collection, listing.uid);
            let purges = collection.and_then(|it| purges.get(&ShardRef { collection: it.id, ..shard }));
            if let Some((collection, purges)) = collection.zip(purges).filter(|it| !it.1.is_empty()) {
                let (index, _memory) =
                    self.open_quarantined(folder.to_owned(), collection.schema.clone()).await?;
                self.erase_from_index(index, purges.clone()).await?;
            }
            match purged {
                _ if purges.is_some() || listing.files.is_empty() => Ok(true),
                Some(ids) => Ok(!self.has_any_of(ids, folder.to_owned()).await?),
                None => Ok(false),
            }
        };
        erase.await.or_else(|error| if error.code == ErrorCode::CorruptData { Ok(false) } else { Err(error) })
    }

    async fn has_any_of(&self, ids: Arc<BTreeSet<DocId>>, folder: String) -> Result<bool> {
        let env = self.env.clone();
        let look = move || {
            let fits = |needs| require_memory(&env, needs);
            Index::view_of_files_within(env.disk.clone(), &folder, Some(&fits))?.has_written_any(&*ids)
        };
        self.run_limited(&self.work_limits.checking, 0, look).await
    }

    async fn erase_from_index(&self, index: Index, mut purges: BTreeMap<DocId, Snapshot>) -> Result<()> {
        let space = self.space.clone();
        let erase = move || {
            let reserve = |needs| space.reserve_to_erase(needs);
            for (id, number) in index.view(index.durable()).all_purges_after(Snapshot(0))? {
                if purges.get(&id) == Some(&number) {
                    purges.remove(&id);
                }
            }
            // The replica may have been stopped before it had carried out its own purges.
            while index.erased_through() < index.durable() {
                index.erase_once_within(reserve)?;
            }
            index.erase_documents(&purges.into_keys().collect(), reserve)
        };
        self.run_limited(&self.work_limits.merges, 0, erase).await
    }

    /// Checks and opens a quarantined replica, if there is the memory for it. The caller must hold the
    /// quarantine's turn, since opening a folder deletes its drafts.
    pub(crate) async fn open_quarantined(
        &self,
        folder: String,
        schema: Arc<Schema>,
    ) -> Result<(Index, Charge)> {
        let (env, settings) = (self.env.clone(), self.index_settings());
        let open = move || {
            Index::check_files(env.disk.clone(), &folder)?;
            let fits = |needs| require_memory(&env, needs);
            let index =
                Index::open_within(env.disk.clone(), &folder, (*schema).clone(), settings, Some(&fits))?;
            let memory = env.memory.charge(index.heap_bytes());
            Ok((index, memory))
        };
        self.run_limited(&self.work_limits.checking, 0, open).await
    }
}

/// The write after which the collection may have purges that a pass at the position `after` didn't see. Nobody can be
/// asked for those of a closed collection, and they come back under their old numbers.
fn unseen_after(collection: &Collection, after: Snapshot) -> Snapshot {
    let was_opened = collection.made_at().0 != collection.id.0 && collection.life.changed_at > after;
    if was_opened { Snapshot(0) } else { after }
}

fn require_memory(env: &Env, [held, step]: [u64; 2]) -> Result<()> {
    env.memory.reserve(held + step, Purpose::Retention).map(drop)
}
