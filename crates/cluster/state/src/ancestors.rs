//! What a restored collection has in common with those that had its name before: which of their
//! snapshots it still has, and which of their idempotency keys still count.
//!
//! A restore now takes keys only from its archive, whose history confirms them. Up to release 0.6.0 it could
//! also inherit those of a dropped collection, its *ancestor*. A collection that is opened again is its own ancestor.

use std::collections::BTreeSet;
use std::iter::once;
use std::sync::Arc;

use tideline_model::{CollectionId, Digest, Snapshot, Version};
use tideline_signature::PublicKey;

use crate::collection::{Namesakes, PurgedIds};
use crate::idempotency::{TICKS_IN_GENERATION, TICKS_KEPT};
use crate::origin::is_among;
use crate::{
    Ancestor, ClusterState, Collection, Commit, DroppedRestore, IdHashes, IdempotencyHash, Origin, Outcome,
    Promotion, SnapshotRange,
};

/// A key outlasts this many restores within its day.
const MAX_SALTS: usize = 64;
/// How many hashes of purged ids are kept for one collection, and how many of its purges are told apart.
const PURGED_IDS: usize = 1 << 18;
const PURGES: usize = 4096;
/// So many archives can each have a repeat of their own.
const REPEATS: usize = 16;

impl ClusterState {
    /// The snapshots that must be refused, because they may have shown writes which the collection lacks.
    pub fn lost_snapshots(&self, collection: &Collection) -> Vec<SnapshotRange> {
        if let Some(lost) = &collection.lost {
            return lost.to_vec();
        }
        let made = collection.made_at();
        match &collection.origin {
            _ if !self.dropped.contains_key(&*collection.name) => Vec::new(),
            Some(origin) => outside(origin, Snapshot(0), made).collect(),
            None => range(Snapshot(0), made).into_iter().collect(),
        }
    }

    /// The hashes that a client's key had in the collection's ancestors. Each counts only for writes up to
    /// the number beside it, since the later ones were not restored.
    ///
    /// The hashes that it may have in the collection's archive follow. An id of another cluster may also be
    /// that of an unrelated collection here, so they get the number 0, and count only among the keys that are
    /// known to be this collection's.
    pub fn inherited_keys(&self, collection: &Collection, key: &str) -> Vec<(IdempotencyHash, Snapshot)> {
        let recent = collection.ancestors.iter().filter(|it| self.ticks < it.keys_end_at_tick);
        let restored = self.restored_salts(collection).map(|salt| (salt, Snapshot(0)));
        let salts = recent.map(|it| (it.id, it.through)).chain(restored);
        salts.map(|(salt, through)| (IdempotencyHash::chosen(salt, key), through)).collect()
    }

    /// The ids of the collections of this name that have been dropped after the position, while the voters have their keys.
    pub fn namesakes_dropped_after(&self, name: &str, position: Snapshot) -> BTreeSet<CollectionId> {
        let recent = self.namesakes.get(name).into_iter().flat_map(|it| &it.recent);
        let lives = recent.flat_map(|(dropped, ancestors)| once(dropped).chain(ancestors));
        lives.filter(|it| it.through > position).map(|it| it.id).collect()
    }

    /// The ids with which the keys of the collection's recent writes may have been hashed, newest first.
    pub fn key_salts(&self, collection: &Collection) -> Vec<CollectionId> {
        let ancestors = collection.ancestors.iter().rev().map(|it| it.id);
        let mut seen = BTreeSet::new();
        let salts = once(collection.id).chain(ancestors).chain(self.restored_salts(collection));
        salts.filter(|&salt| seen.insert(salt)).take(MAX_SALTS).collect()
    }

    fn restored_salts(&self, collection: &Collection) -> impl Iterator<Item = CollectionId> {
        collection.restored_salts.iter().filter(|(_, end)| self.ticks < *end).map(|(salt, _)| *salt)
    }

    /// Changes nothing once the collection is open, since its own writes may have keys by then.
    pub(crate) fn restore_salts(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        salts: &[CollectionId],
    ) -> Outcome {
        let collection = self.collection_by_id(id)?;
        // A follower's newer backup may have other keys and no other write.
        let is_follower = self.version >= Version::V8 && collection.life.follows.is_some();
        if collection.awaited_end().is_none() && !is_follower {
            return Ok(self.position);
        }
        let end = self.ticks + TICKS_KEPT + TICKS_IN_GENERATION;
        self.collection_mut(id).restored_salts = salts.iter().take(MAX_SALTS).map(|&it| (it, end)).collect();
        Ok(at)
    }

    /// A purge of the dropped collection that had this name and was `created` then, or else of any with the name, which an
    /// archive lacks. That has the purges up to `through`, except for the `lost` ones.
    pub fn purge_missing_from(
        &self,
        name: &str,
        created: Option<Snapshot>,
        through: Snapshot,
        lost: &[SnapshotRange],
    ) -> Option<Snapshot> {
        let namesakes = self.namesakes.get(name)?;
        let purges = &namesakes.last_purges;
        let last = *created.map_or_else(|| purges.values().max(), |created| purges.get(&created))?;
        let has = |number| number <= through && !is_among(number, lost);
        let is_told_by_ids =
            created.is_some_and(|created| namesakes.purges(created).any(|it| it.number == last));
        if has(last) || is_told_by_ids { namesakes.lacked(created?, has) } else { Some(last) }
    }

    /// The names that a dropped collection has had. Some may be in use again.
    pub fn dropped_names(&self) -> impl Iterator<Item = &String> {
        self.dropped.keys()
    }

    /// For the dropped collection of this name that was first created at `created`. A follower's or a drill's drop leaves none.
    pub fn dropped_restore(&self, name: &str, created: Snapshot) -> Option<&DroppedRestore> {
        self.namesakes.get(name)?.restores.get(&created)
    }

    /// The archives that a dropped collection was backed up into.
    pub fn dropped_copies(&self, name: &str, created: Snapshot) -> Option<&Arc<Vec<crate::ArchivedCopy>>> {
        self.namesakes.get(name)?.archived.get(&created)
    }

    /// Version 7 kept only the newest snapshot and the hash chain of that one's backup.
    pub fn dropped_restore_of_version_7(&self, name: &str, created: Snapshot) -> Option<(Snapshot, Digest)> {
        self.namesakes.get(name)?.restored_from.get(&created).copied()
    }

    /// A purge of this cluster that the collection's archive lacked, and that has not been repeated since its restore.
    pub fn undone_purge(&self, collection: &Collection) -> Option<Snapshot> {
        let lost = self.lost_snapshots(collection);
        self.namesakes.get(&*collection.name)?.lacked(collection.created(), |number| !is_among(number, &lost))
    }

    /// Remembers a purge's ids, to tell whether it has been repeated, if a restore should undo it.
    pub(crate) fn remember_purge(&mut self, at: Snapshot, commit: &Commit) {
        if self.version < Version::V6 {
            return;
        }
        let collection = self.collections[&commit.collection].clone();
        let lost = self.lost_snapshots(&collection);
        let purges = self.namesakes_of(&collection).purges_mut(&collection);
        let (mut rest, mut repeated) = (commit.ids.clone(), Vec::new());
        for PurgedIds { number, ids, repeats } in purges.iter_mut() {
            let Some((ids, rest)) = ids.as_mut().zip(rest.as_mut()).filter(|it| it.0.overlaps(it.1)) else {
                continue;
            };
            let earlier = once(*number).chain(repeats.iter().copied());
            let repeats = Vec::from_iter(earlier.filter(|&it| is_among(it, &lost)).take(REPEATS));
            let left = ids.without(rest);
            if !repeats.is_empty() {
                repeated.push(PurgedIds { number: at, ids: Some(ids.without(&left)), repeats });
                *rest = rest.without(ids);
            }
            *ids = left;
        }
        purges.extend(repeated.into_iter().chain([PurgedIds::new(at, rest)]));
        purges.retain(|it| it.ids.as_ref().is_none_or(|ids| ids.count() > 0));
        // Those that a restore has undone stay until they have been repeated.
        let mut standing = Vec::from_iter(purges.extract_if(.., |it| !is_among(it.number, &lost)));
        // A purge that was undone and stands again is out of its place.
        standing.sort_by_key(|it| it.number);
        shorten(&mut standing);
        purges.append(&mut standing);
        self.forget_purged_ids_besides(&collection);
    }

    /// Gives all other collections, dropped ones too, the room of one. The largest forget their largest purges first.
    fn forget_purged_ids_besides(&mut self, spared: &Collection) {
        let mut sizes = Vec::new();
        for (name, namesakes) in self.namesakes.iter() {
            for (&made, purges) in &namesakes.purged_ids {
                let size: usize = purges.iter().flat_map(|it| &it.ids).map(IdHashes::count).sum();
                if size > 0 && (name.as_str(), made) != (&*spared.name, spared.created()) {
                    sizes.push((size, name.clone(), made));
                }
            }
        }
        sizes.sort_unstable();
        let mut total = 0;
        for (size, name, made) in sizes {
            total += size;
            if total > PURGED_IDS {
                let namesakes = Arc::make_mut(&mut self.namesakes).get_mut(&name);
                let purges = namesakes.and_then(|it| it.purged_ids.get_mut(&made)).expect("they were listed");
                let mut known = Vec::from_iter(Arc::make_mut(purges).iter_mut().map(|it| &mut it.ids));
                known.sort_by_key(|ids| std::cmp::Reverse(ids.as_ref().map(IdHashes::count)));
                for ids in known {
                    total -= ids.take_if(|_| total > PURGED_IDS).map_or(0, |it| it.count());
                }
            }
        }
    }

    fn namesakes_of(&mut self, collection: &Collection) -> &mut Namesakes {
        let name = collection.name.to_string();
        // Nothing is known of the collections that were dropped under an earlier version.
        let first_created = if self.dropped.contains_key(&name) { Snapshot(0) } else { collection.created() };
        Arc::make_mut(&mut self.namesakes)
            .entry(name)
            .or_insert(Namesakes { first_created, ..Namesakes::default() })
    }

    /// Remembers a collection that is being dropped, before its name is marked as dropped.
    pub(crate) fn remember_namesake(&mut self, at: Snapshot, collection: &Collection) {
        if self.version < Version::V4 {
            return;
        }
        let (created, ticks, version) = (collection.created(), self.ticks, self.version);
        let is_recent = |ancestor: &Ancestor| ticks < ancestor.keys_end_at_tick;
        // The drop of such a copy says nothing of the collection.
        let is_first_sites =
            collection.life.follows.is_some() || collection.life.promotion == Some(Promotion::Drill);
        let holds_through = self.holds_known_through(collection);
        let namesakes = self.namesakes_of(collection);
        if version >= Version::V6 && collection.last_purge() > Snapshot(0) {
            namesakes.purges_mut(collection);
            let last_purge = namesakes.last_purges.entry(created).or_default();
            *last_purge = collection.last_purge().max(*last_purge);
        }
        match collection.origin.clone().filter(|_| !collection.is_restoring) {
            Some(origin) if version >= Version::V8 && !is_first_sites => {
                namesakes.restores.insert(created, DroppedRestore { origin, holds_through });
            }
            Some(origin) if version == Version::V7 => {
                namesakes.restored_from.insert(created, (origin.through, origin.chain));
            }
            _ => {}
        }
        if !is_first_sites && !collection.life.archived.is_empty() {
            namesakes.archived.insert(created, collection.life.archived.clone());
        }
        namesakes.first_created = namesakes.first_created.min(created);
        namesakes.recent.retain(|(dropped, _)| is_recent(dropped));
        let dropped = Ancestor { id: collection.id, through: at, keys_end_at_tick: ticks + TICKS_KEPT };
        namesakes.recent.push((dropped, collection.ancestors.iter().copied().filter(is_recent).collect()));
    }

    /// Records the lost snapshots and the ancestors of the collection whose restore takes this origin at `at`.
    pub(crate) fn trace_lineage(
        &mut self,
        id: CollectionId,
        at: Snapshot,
        origin: &Origin,
        sealed_by: Option<&PublicKey>,
    ) {
        if self.version < Version::V4 {
            return;
        }
        let name = &*self.collections.get(&id).unwrap_or_else(|| &self.closed[&id]).name;
        let namesakes = self.namesakes.get(name);
        let unknown = if self.dropped.contains_key(name) { Snapshot(0) } else { origin.created };
        let first_created = namesakes.map_or(unknown, |it| it.first_created);
        let mut lost: Vec<_> = outside(origin, first_created, at).chain(origin.lost.clone()).collect();
        lost.sort_unstable();
        lost.dedup();
        // The numbers in another cluster's seal say nothing about the writes of this one.
        let is_from_here = sealed_by.is_some_and(|key| self.signers.contains_key(key));
        let ancestors = namesakes.filter(|_| is_from_here).and_then(|it| it.as_of(origin.through));
        let has_version_8 = self.version >= Version::V8;
        let collection = self.collection_mut(id);
        collection.lost = Some(Arc::new(lost));
        // A follower that was opened again has its older keys under its earlier ids, and no later backup sends them again.
        if collection.is_restoring || collection.life.first_id.is_none() || !has_version_8 {
            collection.ancestors = ancestors.unwrap_or_default();
        }
    }
}

/// Lets one purge stand for the oldest of a history. That hides none, since an archive that lacks one lacks all later ones.
fn shorten(purges: &mut Vec<PurgedIds>) {
    let mut count = 0;
    let is_beyond_room = |PurgedIds { ids, .. }: &PurgedIds| {
        count += ids.as_ref().map_or(PURGED_IDS + 1, IdHashes::count);
        count > PURGED_IDS
    };
    let forgotten = purges.iter().rposition(is_beyond_room);
    if let Some(last) = forgotten {
        purges.splice(..=last, [PurgedIds::new(purges[last].number, None)]);
    }
    if purges.len() > PURGES {
        let oldest = usize::from(forgotten.is_some())..=PURGES / 2;
        let ids = IdHashes::union(purges[oldest.clone()].iter().flat_map(|it| &it.ids));
        purges.splice(oldest, [PurgedIds::new(purges[PURGES / 2].number, Some(ids))]);
    }
}

impl PurgedIds {
    fn new(number: Snapshot, ids: Option<IdHashes>) -> Self {
        Self { number, ids, repeats: Vec::new() }
    }
}

impl Namesakes {
    fn purges(&self, created: Snapshot) -> impl Iterator<Item = &PurgedIds> {
        self.purged_ids.get(&created).into_iter().flat_map(|purges| purges.iter())
    }

    /// A new record begins with the collection's last purge. That came before version 6 or in another cluster, so its
    /// ids are unknown.
    fn purges_mut(&mut self, collection: &Collection) -> &mut Vec<PurgedIds> {
        let earlier = || {
            let last = Some(collection.last_purge()).filter(|&number| number > Snapshot(0));
            Arc::new(Vec::from_iter(last.map(|number| PurgedIds::new(number, None))))
        };
        Arc::make_mut(self.purged_ids.entry(collection.created()).or_insert_with(earlier))
    }

    /// A purge that a history lacks. It `has` the writes with some numbers.
    fn lacked(&self, created: Snapshot, has: impl Fn(Snapshot) -> bool) -> Option<Snapshot> {
        let is_lacked = |it: &&PurgedIds| !has(it.number) && !it.repeats.iter().copied().any(&has);
        self.purges(created).find(is_lacked).map(|it| it.number)
    }

    /// The collection that had the name at the position `through`, and its ancestors.
    fn as_of(&self, through: Snapshot) -> Option<Vec<Ancestor>> {
        let existed = |dropped: &Ancestor| (Snapshot(dropped.id.0)..dropped.through).contains(&through);
        let (dropped, ancestors) = self.recent.iter().find(|(dropped, _)| existed(dropped))?;
        Some([ancestors, &[Ancestor { through, ..*dropped }][..]].concat())
    }
}

/// The snapshots below `end` that come after the archive, or come before it and not before `first`.
fn outside(origin: &Origin, first: Snapshot, end: Snapshot) -> impl Iterator<Item = SnapshotRange> {
    range(first, origin.created.min(end)).into_iter().chain(range(Snapshot(origin.through.0 + 1), end))
}

fn range(first: Snapshot, end: Snapshot) -> Option<SnapshotRange> {
    (first < end).then(|| (first, Snapshot(end.0 - 1)))
}
