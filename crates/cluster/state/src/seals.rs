//! Remembers at which writes a collection has been sealed, and which archives have it.
//!
//! The list of signers must confirm the backups that a retired key has sealed. With these it can do so without having
//! a digest for every write.

use std::sync::Arc;

use tideline_model::scope_chain::{ChainMask, MaskKey};
use tideline_model::{CollectionId, Snapshot, Version};

use crate::{
    ArchivedCopy, ChainLink, ClusterState, Collection, CopyStage, DroppedSeals, Origin, Outcome,
    SnapshotRange,
};

/// Enough for seven years of hourly backups. Beyond it the oldest are forgotten.
const MAX_SEALS: usize = 1 << 16;

/// So many of its newest seals outlast a collection.
const MAX_SEALS_OF_A_DROP: usize = 1 << 12;
/// The [`DroppedSeals::weight`] of all drops, which is a few megabytes. Beyond it the earliest are forgotten.
const MAX_WEIGHT_OF_DROPS: usize = 1 << 16;

impl DroppedSeals {
    pub fn chain_mask(&self) -> ChainMask {
        ChainMask::new(self.mask_key())
    }

    fn mask_key(&self) -> Option<MaskKey> {
        self.keys.as_ref().map(|keys| keys.mask_key()).or(self.mask_key)
    }

    /// About its size, in seals.
    fn weight(&self) -> usize {
        8 + self.sealed.len() + self.lost.len() + 2 * self.schema.attributes.len()
    }
}

impl Collection {
    /// Up to this number its history comes from a seal that may be from before version 4, and so may not list the
    /// snapshots that a restore has lost. Only the numbers of its own writes are surely none of those.
    pub fn vague_through(&self) -> Option<Snapshot> {
        let origin = self.origin.as_ref()?;
        let was_restored_before_version_4 = self.lost.is_none();
        if was_restored_before_version_4 { Some(origin.through) } else { origin.vague_through }
    }

    /// Its last purge, if this cluster has backed it up before that and never since.
    pub fn purge_after_last_seal(&self) -> Option<Snapshot> {
        let last_seal = self.sealed.last()?;
        Some(self.last_purge()).filter(|&purge| purge > last_seal.number)
    }

    /// The archives that may still hold purged content.
    pub fn archives_lacking_a_purge(&self) -> impl Iterator<Item = &ArchivedCopy> {
        let last_purge = self.last_purge();
        self.life.archived.iter().filter(move |it| it.erased_through < last_purge)
    }

    /// Up to this write it may have been sealed without a record, by an earlier release or in another cluster.
    pub fn unrecorded_seals_through(&self) -> Snapshot {
        self.origin
            .iter()
            .map(|origin| origin.last_write)
            .chain(self.upgraded_after)
            .max()
            .unwrap_or_default()
    }
}

impl ClusterState {
    /// The last drop comes first.
    pub fn dropped_seals(&self) -> &[DroppedSeals] {
        &self.dropped_seals
    }

    /// What is known of a collection's past up to the snapshot `through`, without asking a replica.
    pub fn seals_of(&self, collection: &Collection, through: Snapshot) -> DroppedSeals {
        let sealed = &collection.sealed;
        DroppedSeals {
            id: CollectionId(collection.made_at().0),
            name: collection.name.clone(),
            schema: collection.schema.clone(),
            keys: collection.scope_chains.as_ref().map(|chains| chains.keys.clone()),
            mask_key: collection.mask_key,
            sealed: sealed[sealed.len().saturating_sub(MAX_SEALS_OF_A_DROP)..].to_vec().into(),
            last: ChainLink { number: collection.last_write, chain: collection.chain },
            through,
            lost: self.lost_snapshots(collection),
        }
    }

    /// Keeps the seals of a collection that is being dropped, if it may have had any.
    pub(crate) fn remember_seals(&mut self, at: Snapshot, collection: &Collection) {
        let mut dropped = self.seals_of(collection, Snapshot(at.0 - 1));
        // A restored one may be a forgery that is dropped for that very reason.
        if let Some(origin) = collection.origin.as_ref().filter(|it| !self.continues_a_drop(collection, it)) {
            let Some(unconfirmed) = self.unconfirmed_in(collection, origin) else { return };
            dropped.lost.extend(unconfirmed);
        }
        if collection.sealed.is_empty() && collection.upgraded_after.is_none() {
            return;
        }
        let (all, mut weight) = (Arc::make_mut(&mut self.dropped_seals), 0);
        all.insert(0, dropped);
        all.retain(|it| {
            weight += it.weight();
            weight <= MAX_WEIGHT_OF_DROPS
        });
    }

    /// Whether a collection was restored exactly as this cluster had dropped it, and so is no forgery.
    fn continues_a_drop(&self, collection: &Collection, origin: &Origin) -> bool {
        let is_its_past = |past: &DroppedSeals| {
            (&past.name, &past.schema) == (&collection.name, &collection.schema)
                && (past.last.number, past.last.chain) == (origin.last_write, origin.chain)
                && past.mask_key().map(|it| it.key) == collection.secret().map(|it| it.key)
                && origin.through <= past.through
                && origin.lost.iter().all(|range| past.lost.contains(range))
        };
        self.version >= Version::V7 && self.dropped_seals.iter().any(is_its_past)
    }

    /// If a collection was restored from an earlier backup of one that this cluster has dropped, its writes are no forgery.
    /// This returns the snapshots of which only the seal, and so perhaps a thief, says that they showed no others.
    fn unconfirmed_in(&self, collection: &Collection, origin: &Origin) -> Option<Vec<SnapshotRange>> {
        let end = ChainLink { number: origin.last_write, chain: origin.chain };
        let mut restored = (*collection.schema).clone();
        restored.attributes.retain(|name, _| !collection.added_attributes.contains(name));
        let is_its_past = |past: &&DroppedSeals| {
            let mut schema = (*past.schema).clone();
            schema.attributes.retain(|name, _| restored.attributes.contains_key(name));
            (&past.name, &schema) == (&collection.name, &restored)
                && past.sealed.contains(&end)
                && past.mask_key().map(|it| it.key) == collection.secret().map(|it| it.key)
                && origin.through <= past.through
        };
        let past = self.dropped_seals.iter().find(is_its_past).filter(|_| self.version >= Version::V8)?;
        let after_its_writes =
            (end.number < origin.through).then(|| (Snapshot(end.number.0 + 1), origin.through));
        Some(past.lost.iter().copied().chain(after_its_writes).collect())
    }

    pub(crate) fn note_copy(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        copy: &ArchivedCopy,
        stage: CopyStage,
        moved_from: Option<&String>,
    ) -> Outcome {
        self.any_by_id(id)?;
        let all = Arc::make_mut(&mut self.collection_mut(id).life.archived);
        let moved = || all.iter().position(|it| it.id == copy.id && Some(&it.location) == moved_from);
        let may_be_unnamed =
            stage != CopyStage::New && all.iter().all(|it| it.id.is_none() || it.id != copy.id);
        let unnamed = || all.iter().position(|it| it.location.is_empty() && may_be_unnamed);
        let known = all.iter().position(|it| it.is_same_as(copy)).or_else(moved).or_else(unnamed);
        let known = known.map(|it| all.remove(it));
        let erased_through = match known {
            Some(known) if stage == CopyStage::Whole => known.erased_through.max(copy.erased_through),
            // The unnamed copy has the last seal's purges, which may have gone to another archive.
            Some(known) if known.location.is_empty() => known.erased_through.min(copy.erased_through),
            Some(known) => known.erased_through,
            None => copy.erased_through,
        };
        all.push(ArchivedCopy { erased_through, ..copy.clone() });
        if all.len() > ArchivedCopy::MOST {
            let erased_through = all.remove(0).erased_through.min(all[0].erased_through);
            all[0] =
                ArchivedCopy { id: Some(String::new()), location: "earlier archives".into(), erased_through };
        }
        Ok(at)
    }

    /// Earlier versions have not recorded where a backup went. The first archive that turns out to have one is taken for it.
    pub(crate) fn note_unnamed_copies(&mut self) {
        let copy = |it: &Collection| {
            let through =
                it.sealed.last().map(|seal| seal.number).or(it.origin.as_ref().map(|it| it.last_write));
            Some((it.id, ArchivedCopy { erased_through: through?, ..ArchivedCopy::default() }))
        };
        for (id, copy) in Vec::from_iter(self.all_collections().filter_map(|it| copy(it))) {
            self.collection_mut(id).life.archived = Arc::new(vec![copy]);
        }
    }

    pub(crate) fn note_seal(&mut self, at: Snapshot, id: CollectionId, link: ChainLink) -> Outcome {
        let Err(place) = self.collection_by_id(id)?.sealed.binary_search_by_key(&link.number, |it| it.number)
        else {
            return Ok(self.position);
        };
        let sealed = Arc::make_mut(&mut self.collection_mut(id).sealed);
        sealed.insert(place, link);
        sealed.drain(..sealed.len().saturating_sub(MAX_SEALS));
        Ok(at)
    }
}
