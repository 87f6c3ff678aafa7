//! What each step of a split does to the cluster state, and when it is refused.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{CollectionId, Error, ErrorCode, NodeId, ShardId, Snapshot, Version};

use crate::{
    Backlog, ChainLink, ChildHistory, ClusterState, Collection, Outcome, PendingWrite, Refusal, ShardRef,
    ShardRole, ShardState, SplitStep,
};

impl Collection {
    /// Whether a split into so many shards would have to begin, or why it would be refused.
    pub fn would_split_into(&self, shards: u32) -> Result<bool, Error> {
        self.require_writable()?;
        let (name, count) = (&self.name, self.shard_count());
        let conflict = |message| Err(Error::new(ErrorCode::Conflict, message));
        match self.splitting_into() {
            _ if !(1..=Self::MAX_SHARDS).contains(&shards) => {
                Err(Error::invalid(format!("shards: must be from 1 to {}", Self::MAX_SHARDS)))
            }
            Some(into) if into == shards => Ok(false),
            Some(into) => Err(self.conflict_with_split(into)),
            None if shards.is_multiple_of(count) => Ok(shards > count),
            None => {
                conflict(format!("{name} has {count} shards, and can only be split into a multiple of that"))
            }
        }
    }

    fn conflict_with_split(&self, into: u32) -> Error {
        let message = format!("{} is being split into {into} shards: wait, or cancel that", self.name);
        Error::new(ErrorCode::Conflict, message)
    }

    pub(crate) fn shard_mut(&mut self, id: ShardId) -> &mut ShardState {
        Arc::make_mut(match self.serves(id) {
            true => &mut self.shards[id.index() as usize],
            false => self.splits.others.get_mut(&id).expect("the shard was looked up"),
        })
    }

    fn add_children(&mut self, at: Snapshot, placements: &[Vec<NodeId>]) {
        let into = placements.len() as u32;
        let size = Some(self.size_of_a_child(into));
        for (index, nodes) in (0..).zip(placements) {
            let id = ShardId::after_split(index, into);
            let cut = self.shards[(index % self.shard_count()) as usize].head();
            let role = ShardRole::Unchained { cut };
            let child = ShardState { role, size, ..ShardState::new(nodes.clone(), at) };
            self.splits.others.insert(id, Arc::new(child));
        }
        // A cancelled split may have had the same children, which now keep track of their former holders themselves.
        // What it left on a node that holds one again is the beginning of that child's history.
        let former = Arc::make_mut(&mut self.splits.former_holders);
        for ((node, id), lost_at) in
            Vec::from_iter(former.extract_if(.., |it, _| it.1.split_into() == Some(into)))
        {
            let child = self.shard_mut(id);
            if child.holder(node).is_none() {
                child.former_holders.insert(node, lost_at);
            }
        }
        self.splits.counts.insert(into);
        self.splits.changed_at = at;
    }

    fn switch(&mut self, at: Snapshot) {
        let parent_ids = self.shard_ids();
        let children = Vec::from_iter(self.splits.others.extract_if(.., |_, shard| shard.role.is_child()));
        let serving = children.into_iter().map(|(_, mut child)| {
            Arc::make_mut(&mut child).role = ShardRole::Serving;
            child
        });
        let parents = std::mem::replace(&mut self.shards, serving.collect());
        assert!(self.shards.len().is_multiple_of(parents.len()), "each parent has as many children");
        self.shards_at_creation.get_or_insert(parents.len() as u32);
        for (id, parent) in parent_ids.zip(parents) {
            let mut parent = ShardState { role: ShardRole::Outgoing, ..Arc::unwrap_or_clone(parent) };
            let ended = parent.moving.take();
            parent.note_former_holders(at, ended);
            parent.placed_at = at;
            self.splits.others.insert(id, Arc::new(parent));
        }
        (self.splits.changed_at, self.splits.switched_at) = (at, at);
    }
}

impl ShardState {
    /// Puts a child's history before its queue, and computes the hash chains of the queued writes.
    fn chain(&mut self, at: Snapshot, history: &ChildHistory) {
        let mut chain = history.head.chain;
        let chained = |write: &PendingWrite| {
            assert!(history.head.number < write.link.number, "a child's history precedes its queue");
            chain = chain.then(write.link.number, write.link.chain);
            PendingWrite { link: ChainLink { chain, ..write.link }, ..*write }
        };
        self.pending = self.pending.iter().map(chained).collect();
        self.trimmed = history.head;
        self.last_purge = self.last_purge.max(history.last_purge);
        let through = self.last_write();
        self.role = ShardRole::Incoming { through };
        // A node reports a replica only once it has recorded the position that gave it the shard. So if the log loses
        // this command after the parent has been deleted, the node notices, and keeps the child.
        self.replicas.iter_mut().for_each(|replica| replica.since = at);
        if let Some(moving) = &mut self.moving {
            (moving.to.since, moving.through) = (at, through);
        }
        self.placed_at = at;
    }

    /// A majority would be enough to lose no write. But the switch waits for all, so that it leaves no shard with
    /// fewer copies than it had, and makes no node unready.
    fn can_serve(&self) -> bool {
        let is_ready = |replica: &_| self.is_ready_for_switch(replica);
        self.replicas.iter().all(is_ready) && self.has_quorum(is_ready)
    }
}

impl ClusterState {
    pub(crate) fn split(&mut self, at: Snapshot, step: &SplitStep) -> Outcome {
        match *step {
            SplitStep::Begin { collection, seen, ref placements } => {
                let outcome = self.begin_split(at, collection, seen, placements);
                if outcome == Ok(at) {
                    self.collection_mut(collection).splits.is_unasked = false;
                }
                outcome
            }
            SplitStep::Grow { collection, seen, ref placements } => {
                self.grow(at, collection, seen, placements)
            }
            SplitStep::GiveUp { collection, seen } => {
                if !self.collection_by_id(collection)?.is_growing() {
                    return Err(Refusal::Outdated);
                }
                self.note_change(at, collection, seen)?;
                Ok(self.remove_shards(at, collection, ShardRole::is_child))
            }
            SplitStep::Chain { parent, cut, ref children } => self.chain_children(at, parent, cut, children),
            SplitStep::Cancel { collection, seen } => {
                let changed = self.note_change(at, collection, seen)?;
                changed.is_automatic &= changed.splitting_into().is_none();
                Ok(self.remove_shards(at, collection, ShardRole::is_child))
            }
            SplitStep::Arrange { collection, seen, is_automatic, scatters } => {
                let changed = self.note_change(at, collection, seen)?;
                changed.is_automatic = is_automatic;
                changed.scatter_asked_at = scatters.then_some(at).or(changed.scatter_asked_at);
                Ok(at)
            }
            SplitStep::Retire { collection, seen } => {
                if self.collection_by_id(collection)?.splits.switched_at > seen {
                    return Err(Refusal::Outdated);
                }
                Ok(self.remove_shards(at, collection, |role| role == ShardRole::Outgoing))
            }
        }
    }

    /// Returns the collection to change, unless another step has come since the position `seen`.
    fn note_change(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        seen: Snapshot,
    ) -> Result<&mut Collection, Refusal> {
        if self.collection_by_id(id)?.splits.changed_at > seen {
            return Err(Refusal::Outdated);
        }
        let collection = self.collection_mut(id);
        collection.splits.changed_at = at;
        Ok(collection)
    }

    fn begin_split(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        seen: Snapshot,
        placements: &[Vec<NodeId>],
    ) -> Outcome {
        let collection = self.collection_by_id(id)?;
        if !collection.would_split_into(placements.len() as u32)? {
            let is_asked_again =
                collection.splitting_into().is_some() && collection.splits.changed_at <= seen;
            if is_asked_again && self.version >= Version::V6 {
                self.collection_mut(id).splits.changed_at = at;
                return Ok(at);
            }
            return Ok(self.position);
        }
        if collection.splits.changed_at > seen
            || placements.iter().flatten().any(|&it| self.node(it).is_none())
        {
            return Err(Refusal::Outdated);
        }
        if placements.iter().any(|nodes| nodes.is_empty() || BTreeSet::from_iter(nodes).len() < nodes.len()) {
            return Err(Error::invalid("each shard needs replicas, on different nodes").into());
        }
        self.collection_mut(id).add_children(at, placements);
        self.placed_at = at;
        Ok(at)
    }

    fn grow(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        seen: Snapshot,
        placements: &[Vec<NodeId>],
    ) -> Outcome {
        let collection = self.collection_by_id(id)?;
        if !collection.is_automatic || collection.splitting_into().is_some() {
            return Err(Refusal::Outdated);
        }
        let outcome = self.begin_split(at, id, seen, placements);
        if outcome == Ok(at) {
            self.collection_mut(id).splits.is_unasked = true;
        }
        outcome
    }

    /// A closing removes the children, so it would undo a split that has been acknowledged.
    pub(crate) fn require_no_asked_split(&self, collection: &Collection) -> Result<(), Error> {
        match collection.splitting_into().filter(|_| self.version >= Version::V8 && !collection.is_growing())
        {
            Some(into) => Err(collection.conflict_with_split(into)),
            None => Ok(()),
        }
    }

    fn chain_children(
        &mut self,
        at: Snapshot,
        parent: ShardRef,
        cut: ChainLink,
        histories: &[ChildHistory],
    ) -> Outcome {
        let collection = self.collection_by_id(parent.collection)?;
        let is_awaited = |history: &ChildHistory| {
            let role = collection.shard(history.shard).map(|child| child.role);
            role == Some(ShardRole::Unchained { cut }) && history.head.number <= cut.number
        };
        let has_all = histories.iter().map(|it| it.shard).eq(collection.children_of(parent.shard));
        if histories.is_empty() || !has_all || !histories.iter().all(is_awaited) {
            return Err(Refusal::Outdated);
        }
        let collection = self.collection_mut(parent.collection);
        histories.iter().for_each(|history| collection.shard_mut(history.shard).chain(at, history));
        self.placed_at = at;
        Ok(at)
    }

    /// Follows a report about this shard. It may complete a split, or let the queues of children be trimmed.
    pub(crate) fn advance_split(&mut self, at: Snapshot, reported: ShardRef, keep: Backlog) {
        let collection = &self.collections[&reported.collection];
        if collection.splitting_into().is_none() {
            return;
        }
        if collection.children().all(|(_, child)| child.can_serve()) {
            self.collection_mut(reported.collection).switch(at);
            self.placed_at = at;
        } else {
            for shard in collection.children_of(reported.shard) {
                self.trim_child(ShardRef { shard, ..reported }, keep);
            }
        }
    }

    /// Keeps a child that is slow to catch up from filling its queue, which would refuse writes. The parent's
    /// checkpoints have what it has trimmed, and a replica of the child that lacks those writes copies one.
    pub(crate) fn trim_child(&mut self, child: ShardRef, keep: Backlog) {
        let collection = self.collection_mut(child.collection);
        let saved = collection.saved_by_parent(child.shard);
        let is_due = |child: &ShardState| {
            child.pending.backlog().exceeds(keep) && child.pending[0].link.number <= saved
        };
        while is_due(collection.shard(child.shard).expect("the split is under way")) {
            let child = collection.shard_mut(child.shard);
            child.trimmed = child.pending.pop_front().expect("it exceeds a limit").link;
        }
    }

    /// Removes the shards with some roles, whose holders then delete them, and their parts.
    fn remove_shards(&mut self, at: Snapshot, id: CollectionId, goes: fn(ShardRole) -> bool) -> Snapshot {
        let splits = &mut self.collection_mut(id).splits;
        for (id, shard) in splits.others.extract_if(.., |_, shard| goes(shard.role)) {
            let nodes = shard.holders().map(|it| it.node).chain(shard.former_holders.keys().copied());
            Arc::make_mut(&mut splits.former_holders).extend(nodes.map(|node| ((node, id), at)));
        }
        (self.placed_at, self.discarded_at) = (at, at);
        at
    }
}
