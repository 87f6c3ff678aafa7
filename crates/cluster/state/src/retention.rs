//! The rules that keep old answers provable: signing keys, legal holds and restores. `docs/guides/reruns.md`
//! describes what they promise to users.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Schema, Snapshot, Version};
use tideline_signature::PublicKey;

use crate::placement::PlacementOrder;
use crate::{ClusterState, Collection, CollectionSpec, NodeState, Origin, Outcome, Refusal, SignerRecord};

impl Collection {
    /// The nodes that have not yet reported that the purged documents are gone from their disks.
    pub fn erasing(&self) -> BTreeSet<NodeId> {
        let purged = || self.all_shards().map(|it| it.1).filter(|shard| shard.last_purge > Snapshot(0));
        let former = purged().flat_map(|shard| shard.former_holders.keys().copied());
        let owing = purged().flat_map(|shard| {
            shard.holders().filter(|it| it.may_keep_purged(shard) || shard.has_purged_parts())
        });
        owing.map(|replica| replica.node).chain(former).chain(self.holders_beyond_purges()).collect()
    }

    /// The number of the last write that purged, or 0. Of a restored purge, a shard knows only the end of its batch.
    pub fn last_purge(&self) -> Snapshot {
        let by_shards = self.shards.iter().map(|shard| shard.last_purge).max().unwrap_or_default();
        self.restored_purge.filter(|_| Some(by_shards) <= self.restored_through()).unwrap_or(by_shards)
    }

    /// Whether the collection is being restored from an earlier backup of the history that `later` describes.
    pub fn can_go_on_to(&self, later: &Origin) -> bool {
        let Some(begun) = self.origin.as_deref().filter(|_| self.is_restoring) else { return false };
        begun != later
            && begun.created == later.created
            && begun.through <= later.through
            && begun.signers.is_subset(&later.signers)
            && (begun.chain == later.chain || begun.last_write < later.last_write)
            && !later.lost.iter().any(|&(first, last)| (first..=last).contains(&begun.last_write))
    }
}

impl ClusterState {
    /// The last position at which parts that may hold purged or dropped documents stopped being needed. When
    /// this rises, nodes rewrite their files of parts without them.
    pub fn discarded_at(&self) -> Snapshot {
        self.discarded_at
    }

    /// The nodes on whose disks documents that were purged from the collection may still be. These include
    /// the nodes that keep unexplained data, until they have erased from that too.
    pub fn erasing(&self, collection: &Collection) -> BTreeSet<NodeId> {
        self.keepers_behind(collection)
            .map(|node| node.spec.id)
            .chain(collection.erasing())
            .chain(self.holders_of_remains(collection))
            .collect()
    }

    /// The nodes whose quarantines the collection's last purge has yet to reach.
    pub(crate) fn keepers_behind(&self, collection: &Collection) -> impl Iterator<Item = &NodeState> {
        let last_purge = collection.shards.iter().map(|shard| shard.last_purge).max().unwrap_or_default();
        let is_behind = move |node: &NodeState| node.kept_erased_through.unwrap_or_default() < last_purge;
        self.nodes().filter(move |node| node.keeps_unexplained && is_behind(node))
    }

    /// Whether the node may still have purged documents in a dropped collection of the same name. Before version 6
    /// the log forgot who held that, so this is true of any node that has neither started nor reported since the drop.
    pub fn may_keep_namesake(&self, collection: &Collection, node: &NodeState) -> bool {
        let Some(&dropped) = self.dropped.get(&*collection.name) else { return false };
        let replicas = self.shards().filter_map(|(_, shard)| shard.holder(node.spec.id));
        collection.shards.iter().any(|shard| shard.last_purge > Snapshot(0))
            && node.may_hold_replicas()
            && node.incarnation.is_some_and(|start| start.0 < dropped)
            && !replicas.filter_map(|it| Some(it.durable?.max(it.since))).any(|reported| reported > dropped)
    }

    pub fn signers(&self) -> impl Iterator<Item = (&PublicKey, &SignerRecord)> {
        self.signers.iter()
    }

    pub fn signer(&self, key: &PublicKey) -> Option<&SignerRecord> {
        self.signers.get(key)
    }

    /// Whether the key was registered before the last rotation. A retired key signs nothing more, but the
    /// receipts that it has signed stay valid.
    pub fn is_retired(&self, signer: &SignerRecord) -> bool {
        signer.since < self.rotated_at
    }

    /// The position of the last rotation of the signing keys, if there has been one.
    pub fn rotated_at(&self) -> Option<Snapshot> {
        Some(self.rotated_at).filter(|&at| at > Snapshot(0))
    }

    /// The first known rotation after the key was registered. If an older program has forgotten some, this is
    /// later than the true one, and so never refuses an honest receipt.
    pub fn retired_at(&self, signer: &SignerRecord) -> Option<Snapshot> {
        self.earlier_rotations.iter().copied().chain([self.rotated_at]).find(|&at| signer.since < at)
    }

    /// The nodes that have yet to register the key with which they will sign.
    pub fn nodes_without_signer(&self) -> impl Iterator<Item = &NodeState> {
        let in_use = self.signers.values().filter(|signer| !self.is_retired(signer));
        let owners: BTreeSet<&String> = in_use.map(|signer| &signer.node).collect();
        self.nodes().filter(move |node| !owners.contains(&node.spec.name))
    }

    /// Whether receipts that `key` has signed are accepted for this collection. The key may be one of this
    /// cluster's, or may have come with the collection's archive.
    pub fn honours(&self, collection: &Collection, key: &PublicKey) -> bool {
        self.signers.contains_key(key)
            || collection.origin.as_ref().is_some_and(|it| it.signers.contains(key))
    }

    /// Describes the collection as it is now, for an archive of it.
    pub fn origin_for(&self, collection: &Collection) -> Origin {
        let earlier = collection.origin.as_deref();
        let inherited = earlier.into_iter().flat_map(|origin| &origin.signers);
        // The numbers before this are those of its archive, or are from before it was made.
        let first_own = Snapshot(earlier.map_or(collection.made_at().0, |origin| origin.through.0) + 1);
        // The skips of earlier releases are left out, since each restore made one.
        let drawn = self.passed_over.iter().copied().filter(|it| it.1 >= Self::DRAWN_POSITIONS.start);
        let given_up = self
            .given_up_for(collection)
            .chain(drawn)
            .map(|(first, last)| (first.max(first_own), last.min(self.position)));
        let mut lost = self.lost_snapshots(collection);
        lost.extend(given_up.filter(|(first, last)| first <= last));
        let added_at = earlier.into_iter().flat_map(|origin| &origin.added_at).chain(&*collection.added_at);
        Origin {
            created: collection.created(),
            last_write: collection.last_write,
            through: earlier.map_or(self.position, |origin| origin.through.max(self.position)),
            chain: collection.chain,
            signers: self.signers.keys().chain(inherited).copied().collect(),
            holds: collection.holds.keys().cloned().collect(),
            hold_scopes: (*collection.hold_scopes).clone(),
            lost: if self.version >= Version::V4 { lost } else { Vec::new() },
            vague_through: collection.vague_through().filter(|_| self.version >= Version::V7),
            is_automatic: collection.is_automatic,
            added_at: added_at.map(|(name, &at)| (name.clone(), at)).collect(),
            names_changed_at: self.names_changed_at,
            neighbours: self.neighbours_of(&collection.name),
            model_sketch: collection.known_model().cloned(),
        }
    }

    /// Whether this log has made the archive, and so has passed every number that was given out since.
    pub fn has_made(&self, origin: &Origin) -> bool {
        origin.through <= self.position && origin.signers.iter().all(|key| self.signers.contains_key(key))
    }

    /// Makes every position after `at` greater than `position`, so that new writes don't reuse the numbers of
    /// restored ones.
    pub(crate) fn skip_past(&mut self, at: Snapshot, position: Snapshot) {
        self.skipped += position.0.saturating_sub(at.0);
    }

    /// Creates the collection for an archive, and skips the position past all of the archive's snapshots.
    /// Repeating the command for the same archive changes nothing. After a later backup into it, the restore goes on.
    pub(crate) fn begin_restore(
        &mut self,
        at: Snapshot,
        spec: &CollectionSpec,
        seen: Snapshot,
        origin: &Origin,
        sealed_by: Option<&PublicKey>,
        order: PlacementOrder,
    ) -> Outcome {
        if let Ok(existing) = self.any_collection(&spec.name) {
            existing.require_own()?;
            if self.version >= Version::V6 && existing.can_go_on_to(origin) {
                return self.extend_restore(at, spec, origin);
            }
            let is_earlier = |own: &&Origin| {
                own.created == origin.created
                    && own.through <= origin.through
                    && own.signers.is_subset(&origin.signers)
            };
            let cause = match existing.origin.as_deref().filter(is_earlier) {
                Some(_) => {
                    "was restored from an earlier backup of it. A restore can't add to that: drop it first"
                }
                None => "is not a restore of this archive",
            };
            let message = format!("collection {} exists, and {cause}", spec.name);
            let is_same = existing.origin.as_deref() == Some(origin);
            is_same.then_some(()).ok_or(Error::new(ErrorCode::Conflict, message))?;
            return self.create_collection(at, spec, seen, order, true);
        }
        self.create_collection(at, spec, seen, order, true)?;
        self.note_change_of_names(at);
        self.skip_past(at, origin.through);
        self.trace_lineage(CollectionId(at.0), at, origin, sealed_by);
        let archived =
            self.namesakes.get(&spec.name).and_then(|it| it.archived.get(&origin.created)).cloned();
        let collection = self.collection_mut(CollectionId(at.0));
        collection.life.archived = archived.unwrap_or_default();
        collection.replace_holds(at, &origin.holds_with_scopes());
        collection.origin = Some(Arc::new(origin.clone()));
        collection.is_restoring = true;
        collection.is_automatic |= origin.is_automatic;
        collection.last_write = origin.created;
        self.place_inherited_holds(at, CollectionId(at.0));
        self.end_intake_if_whole(at, CollectionId(at.0));
        Ok(at)
    }

    /// Makes a later backup the goal of a restore. The writes so far stay, and the next batch must continue their chain.
    fn extend_restore(&mut self, at: Snapshot, spec: &CollectionSpec, origin: &Origin) -> Outcome {
        let id = self.extend_schema(spec)?;
        self.skip_past(at, origin.through);
        self.trace_lineage(id, at, origin, None);
        let collection = self.collection_mut(id);
        collection.add_holds(at, &origin.holds_with_scopes());
        collection.origin = Some(Arc::new(origin.clone()));
        collection.scope_chains = None;
        collection.mask_key = None;
        Ok(at)
    }

    /// Gives a collection the attributes of a later backup, if its other settings are the same.
    pub(crate) fn extend_schema(&mut self, spec: &CollectionSpec) -> Result<CollectionId, Error> {
        let existing = self.any_collection(&spec.name)?;
        let (id, schema) = (existing.id, (*existing.schema).clone());
        let keeps_attributes =
            schema.attributes.iter().all(|(name, kind)| spec.schema.attributes.get(name) == Some(kind));
        let begun_with = Schema { attributes: schema.attributes, ..spec.schema.clone() };
        if !keeps_attributes || !existing.satisfies(&CollectionSpec { schema: begun_with, ..spec.clone() }) {
            let message = format!("collection {} exists with other settings", spec.name);
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.collection_mut(id).schema = Arc::new(spec.schema.clone());
        Ok(id)
    }

    pub(crate) fn add_signer(&mut self, at: Snapshot, key: PublicKey, node: NodeId) -> Outcome {
        if self.signers.contains_key(&key) {
            return Ok(self.position);
        }
        let signer = SignerRecord { node: self.known_node(node)?.spec.name.clone(), since: at };
        Arc::make_mut(&mut self.signers).insert(key, signer);
        Ok(at)
    }

    pub(crate) fn add_saved_signer(
        &mut self,
        at: Snapshot,
        key: PublicKey,
        node: NodeId,
        seen: Snapshot,
        is_retired: bool,
    ) -> Outcome {
        if self.signers.contains_key(&key) {
            return Ok(self.position);
        }
        if self.rotated_at > seen || self.collections().any(|it| it.origin.is_some() && it.id.0 > seen.0) {
            return Err(Refusal::Outdated);
        }
        let before_rotation = self.rotated_at().filter(|_| is_retired).map(|it| Snapshot(it.0 - 1));
        self.add_signer(before_rotation.unwrap_or(at), key, node).map(|_| at)
    }

    /// Refuses to begin a restore if a key that its archive has retired was registered since the sender looked.
    pub(crate) fn require_rotation_for(&self, name: &str, ends: &crate::KeyEnds) -> Result<(), Refusal> {
        let is_new = self.version >= Version::V6 && self.any_collection(name).is_err();
        if is_new && self.has_lost_a_rotation(ends) { Err(Refusal::Outdated) } else { Ok(()) }
    }

    pub(crate) fn rotate_signers(&mut self, at: Snapshot, seen: Snapshot) -> Snapshot {
        if self.rotated_at <= seen {
            // The logs of earlier versions must replay to the states that they had.
            if self.version >= Version::V4 {
                Arc::make_mut(&mut self.earlier_rotations).push(self.rotated_at);
            }
            self.rotated_at = at;
        }
        self.rotated_at
    }
}
