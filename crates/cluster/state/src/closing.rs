//! Closes a collection into an archive, and opens it again. `docs/explanation/safety/closing.md` argues why that loses nothing.
//!
//! ```text
//! Open --BeginClosing--> Closing --Close--> Closed --Open--> Opening --the last batch--> Open
//!   ^---------Open----------'                  ^-----Close------'
//! ```
//!
//! To its replicas a closing is a drop, and an opening is the restore of a new collection. So a closed collection is kept apart
//! from the others, and gets a new id when it is opened. No file from before the closing can then pass for one of its own.

use std::sync::Arc;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, Snapshot, Version};

use crate::idempotency::{TICKS_IN_GENERATION, TICKS_KEPT};
use crate::placement::Placer;
use crate::{
    Ancestor, ChainLink, ClusterState, Collection, DatedHolds, LifeStep, NodeState, Outcome, Promotion,
    Refusal, ShardState, Stage,
};

impl Collection {
    /// The position that made it in this cluster. Its id is that too, until it has been opened again.
    pub fn made_at(&self) -> Snapshot {
        Snapshot(self.life.first_id.unwrap_or(self.id).0)
    }

    /// Whether its replicas have every write that it has had.
    pub fn has_whole_history(&self) -> bool {
        !self.is_restoring && matches!(self.life.stage, Stage::Open | Stage::Closing)
    }

    /// Fails unless [`Self::has_whole_history`].
    pub fn require_history(&self) -> Result<(), Error> {
        if self.has_whole_history() { Ok(()) } else { self.require_whole() }
    }

    /// Fails unless the collection can be searched.
    pub fn require_whole(&self) -> Result<(), Error> {
        let (code, state) = match self.life.stage {
            _ if self.is_restoring && self.life.follows.is_some() => (
                ErrorCode::Conflict,
                "is only partly restored: it serves once it has a whole backup of the site that it follows",
            ),
            _ if self.is_restoring => {
                (ErrorCode::Conflict, "is only partly restored: finish the restore, or drop it")
            }
            Stage::Open => return Ok(()),
            Stage::Closing => (ErrorCode::Closed, "is being closed"),
            Stage::Closed => (ErrorCode::Closed, "is closed: open it first"),
            Stage::Opening => (ErrorCode::Closed, "is being opened"),
        };
        Err(Error::new(code, format!("{} {state}", self.name)))
    }

    /// Fails unless the collection can be changed.
    pub fn require_writable(&self) -> Result<(), Error> {
        self.require_whole().and_then(|()| self.require_own())
    }

    /// Fails with `conflict` unless an archive with this hash chain has exactly the collection's writes.
    pub fn require_archived_chain(&self, chain: Digest) -> Result<(), Error> {
        if self.awaited_end().map_or(self.chain, |end| end.chain) == chain {
            return Ok(());
        }
        let message = format!("the archive doesn't have exactly the writes of {}", self.name);
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// The newest snapshot of another cluster of which an archive has told it.
    pub fn known_through(&self) -> Snapshot {
        self.origin.iter().map(|it| it.through).fold(self.life.holds_through, Snapshot::max)
    }

    /// Whether all its writes come from an archive, and it can get no others. It then needs no `BeginClosing`.
    fn is_only_a_copy(&self) -> bool {
        self.is_restoring || self.life.follows.is_some()
    }

    /// Gives it shards without writes, on these nodes.
    fn replace_shards(&mut self, at: Snapshot, placements: Vec<Vec<tideline_model::NodeId>>) {
        self.shards = placements.into_iter().map(|nodes| Arc::new(ShardState::new(nodes, at))).collect();
        (self.splits.others, self.splits.former_holders) = Default::default();
    }
}

impl ClusterState {
    /// Looks a collection up by name, even a closed one. That has no replicas.
    pub fn any_collection(&self, name: &str) -> Result<&Arc<Collection>, Error> {
        let absent = || Error::new(ErrorCode::NotFound, format!("there is no collection named {name}"));
        self.names.get(name).and_then(|&id| self.any_by_id(id).ok()).ok_or_else(absent)
    }

    /// The collections, closed ones too, in the order of their names.
    pub fn all_collections(&self) -> impl Iterator<Item = &Arc<Collection>> {
        self.names.values().map(|id| self.collections.get(id).unwrap_or_else(|| &self.closed[id]))
    }

    /// Those of [`Self::all_collections`] whose names begin so.
    pub fn collections_beginning<'a>(&'a self, beginning: &str) -> impl Iterator<Item = &'a Arc<Collection>> {
        starting_with(&self.names, beginning)
            .map(|(_, id)| self.collections.get(id).unwrap_or_else(|| &self.closed[id]))
    }

    /// The holds that closed collections of these names had in other clusters.
    pub fn all_inherited_holds(&self) -> impl Iterator<Item = (&String, &DatedHolds)> {
        self.inherited_holds.iter()
    }

    /// It is `Outdated` if the collection has been given another id, so that the sender looks again.
    pub(crate) fn any_by_id(&self, id: CollectionId) -> Result<&Arc<Collection>, Refusal> {
        match self.closed.get(&id) {
            Some(closed) => Ok(closed),
            None if self.closed_ids.contains(&id) => Err(Refusal::Outdated),
            None => Ok(self.collection_by_id(id)?),
        }
    }

    pub(crate) fn take_life_step(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        seen: Snapshot,
        step: &LifeStep,
    ) -> Outcome {
        let collection = self.any_by_id(id)?.clone();
        if collection.life.changed_at > seen {
            return Err(Refusal::Outdated);
        }
        match (step, collection.life.stage) {
            (LifeStep::BeginClosing, Stage::Open) => {
                collection.require_writable()?;
                self.require_no_asked_split(&collection)?;
                self.require_erased_quarantines(&collection)?;
                Ok(self.set_stage(at, id, Stage::Closing))
            }
            (LifeStep::Close { archive, id: archive_id, chain, backup, holds }, _) => {
                self.close(at, &collection, archive, *chain)?;
                let closed = self.collection_mut(id);
                (closed.life.closed_backup, closed.life.closed_into_id) = (*backup, archive_id.clone());
                let is_news = |it: &&DatedHolds| {
                    collection.is_only_a_copy() && it.through >= collection.known_through()
                };
                if let Some(DatedHolds { through, holds, .. }) = holds.as_ref().filter(is_news) {
                    closed.replace_holds(at, holds);
                    closed.life.holds_through = *through;
                    self.place_inherited_holds(at, id);
                }
                Ok(at)
            }
            (&LifeStep::NoteHoldsArchived(through), _) => {
                self.collection_mut(id).life.unarchived_holds_at.take_if(|changed| *changed <= through);
                Ok(at)
            }
            (LifeStep::Open, Stage::Closing) => Ok(self.set_stage(at, id, Stage::Open)),
            (LifeStep::Open, Stage::Closed) => {
                collection.require_own()?;
                self.begin_opening(at, collection)
            }
            (LifeStep::OpenFollower, Stage::Closed) if collection.life.follows.is_some() => {
                self.begin_opening(at, collection)
            }
            (LifeStep::OpenFollower, _) => Ok(self.position),
            (LifeStep::TakeHolds(dated), _) => Ok(self.take_holds(at, id, dated)),
            (LifeStep::BeginClosing | LifeStep::Open, _) => {
                Ok(collection.require_own().map(|()| self.position)?)
            }
            (&LifeStep::CutShort { reached, end }, _) => self.cut_short(at, &collection, reached, end),
            (LifeStep::Promote, _) => self.promote(at, &collection, Promotion::WithArchive),
            (LifeStep::PromoteForDrill, _) => self.promote(at, &collection, Promotion::Drill),
            (LifeStep::DropFollower, _) => self.drop_follower(at, collection),
        }
    }

    pub(crate) fn set_stage(&mut self, at: Snapshot, id: CollectionId, stage: Stage) -> Snapshot {
        let life = &mut self.collection_mut(id).life;
        (life.stage, life.changed_at) = (stage, at);
        life.unarchived_holds_at.take_if(|_| stage == Stage::Open);
        self.note_change_of_names(at);
        at
    }

    /// Only the replicas can tell a node which ids have been purged, and a closed collection has none.
    fn require_erased_quarantines(&self, collection: &Collection) -> Result<(), Error> {
        let Some(node) = self.keepers_behind(collection).next().filter(|_| self.version >= Version::V8)
        else {
            return Ok(());
        };
        let message = format!(
            "a purge of {} has yet to reach the quarantined files of node {}, and couldn't after a closing: \
             wait until `erasing` no longer names that node, or remove it",
            collection.name, node.spec.name
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    fn close(&mut self, at: Snapshot, old: &Collection, archive: &Arc<str>, chain: Digest) -> Outcome {
        if old.life.stage == Stage::Open && !old.is_only_a_copy() {
            let message = format!("{} has been opened meanwhile", old.name);
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        old.require_archived_chain(chain)?;
        if old.life.stage == Stage::Open && !old.is_restoring {
            self.require_erased_quarantines(old)?;
        }
        let id = old.id;
        if old.life.stage != Stage::Closed {
            self.remember_remains(at, old);
            self.end_intake(at, id);
            let closed = self.collections.remove(&id).expect("the collection was looked up");
            Arc::make_mut(&mut self.closed).insert(id, closed);
            Arc::make_mut(&mut self.closed_ids).insert(id);
            (self.placed_at, self.discarded_at) = (at, at);
        }
        let collection = self.collection_mut(id);
        collection.restored_purge = Some(old.last_purge());
        collection.replace_shards(at, vec![Vec::new(); collection.shards.len()]);
        collection.life.closed_after = collection.last_write;
        collection.life.closed_into = Some(archive.clone());
        Ok(self.set_stage(at, id, Stage::Closed))
    }

    /// A cluster that has shrunk meanwhile gives each shard as many replicas as it can. A drain takes none away, as it takes
    /// none from a collection that stayed open.
    fn begin_opening(&mut self, at: Snapshot, closed: Arc<Collection>) -> Outcome {
        let replicas = closed.replicas.min(self.count_nodes(NodeState::may_hold_replicas));
        if replicas == 0 {
            return Err(Error::new(ErrorCode::NoQuorum, "no node may hold replicas").into());
        }
        let placer = Placer::with_enough_nodes(self, self.placement_order(closed.uid), replicas);
        let mut opened = (*closed).clone();
        opened.replace_shards(at, placer.place_shards(closed.shard_count(), replicas));
        opened.id = CollectionId(at.0);
        opened.life.first_id.get_or_insert(closed.id);
        opened.life.reached = Some(ChainLink::default());
        // The voters still have its idempotency keys, under the id that it had.
        let keys_end_at_tick = self.ticks + TICKS_KEPT + TICKS_IN_GENERATION;
        opened.ancestors.retain(|it| self.ticks < it.keys_end_at_tick);
        opened.ancestors.push(Ancestor { id: closed.id, through: at, keys_end_at_tick });
        let id = opened.id;
        Arc::make_mut(&mut self.closed).remove(&closed.id);
        Arc::make_mut(&mut self.names).insert(opened.name.to_string(), id);
        self.collections.insert(id, Arc::new(opened));
        self.placed_at = at;
        self.set_stage(at, id, Stage::Opening);
        self.end_intake_if_whole(at, id);
        Ok(at)
    }
}

pub(crate) fn starting_with<'a, T>(
    by_name: &'a std::collections::BTreeMap<String, T>,
    beginning: &str,
) -> impl Iterator<Item = (&'a String, &'a T)> {
    by_name.range(beginning.to_owned()..).take_while(move |(name, _)| name.starts_with(beginning))
}
