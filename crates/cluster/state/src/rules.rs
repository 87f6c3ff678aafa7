//! What each command does to the cluster state, and when it is refused.
//!
//! Old logs must replay exactly as they first ran, so an existing rule can never change.
//! `docs/explanation/formats.md` says what to do instead.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{AttributeKind, CollectionId, Digest, Error, ErrorCode, NodeId, Snapshot, Version};

use crate::placement::{PlacementOrder, Placer};
use crate::replica_count::DEFAULT_REPLICAS;
use crate::{
    Backlog, CheckpointProgress, ClusterState, Collection, CollectionSpec, Command, Commit, Concern,
    Incarnation, Move, NodeSpec, NodeState, Outcome, PartCopies, Refusal, ReplicaAssignment, ShardRef,
    ShardState,
};

impl ClusterState {
    /// Applies the command at position `at`. If the command changes nothing, the state's position stays as it was.
    ///
    /// This doesn't look at idempotency keys. Voters call [`crate::IdempotencyTable::apply`], which does.
    #[expect(clippy::too_many_lines, reason = "it has one arm for each command, and nothing else")]
    pub fn apply(&mut self, at: Snapshot, command: &Command) -> Outcome {
        assert!(at > self.position, "command {at} comes after position {}", self.position);
        let effective = match command {
            Command::Once { ticket, command, .. } => {
                self.apply(at, command).inspect(|_| self.extend_trail(at, ticket))
            }
            Command::Intend(_) => Ok(self.position),
            Command::AddNodes(specs) => self.add_nodes(at, specs),
            Command::DrainNode { node, draining } => self.drain_node(at, *node, *draining),
            Command::RemoveNode(node) => self.remove_node(at, *node),
            Command::Register { node, replaces, nonce, supports } => {
                self.register(at, *node, *replaces, *nonce, *supports)
            }
            Command::NoteUnexplained { node, incarnation, keeps, erased_through } => {
                self.note_unexplained(at, *node, *incarnation, *keeps, *erased_through)
            }
            Command::RaiseVersion(version) => self.raise_version(at, *version),
            Command::CreateCollection { spec, seen } => {
                self.create_collection(at, spec, *seen, self.order_for(at, spec), false)
            }
            Command::CreateInGroups { spec, seen } => {
                self.create_collection(at, spec, *seen, PlacementOrder::Groups, false)
            }
            Command::DropCollection(id) => self.drop_collection(at, *id),
            Command::DropUnlessKept { collection, seen } => self.drop_unless_kept(at, *collection, *seen),
            Command::KeepCollection(id) => self.keep_collection(at, *id),
            Command::Commit(commit) if commit.purges => self.purge_and_skip(at, commit),
            Command::Commit(commit) | Command::Purge(commit) => self.commit(at, commit),
            Command::TakeBack(collection, what) => self.take_back(at, *collection, what),
            Command::ReserveIds(collection, ids) => Ok(self.reserve_ids(at, *collection, ids.clone())),
            Command::ReleaseIds(number) => Ok(self.release_ids(at, *number)),
            Command::NoteModel { collection, sketch, replaces } => {
                self.note_model(at, *collection, sketch, replaces.as_ref())
            }
            Command::Split(step) => self.split(at, step),
            Command::Expire(through) => Ok(self.expire(at, *through)),
            Command::AddAttributes { collection, attributes } => {
                self.add_attributes(at, *collection, attributes)
            }
            Command::RaiseReplicas { collection, replicas } => {
                self.raise_replicas(at, *collection, *replicas)
            }
            Command::Report { node, incarnation, progress, keep } => {
                self.report(at, *node, *incarnation, progress, *keep)
            }
            Command::ReportDeleted { node, seen, shards } => Ok(self.forget_holder(at, *node, *seen, shards)),
            Command::ReportSwept { node, incarnation, shards } => {
                self.note_swept(at, *node, *incarnation, shards)
            }
            Command::TrimPurged(shards) => Ok(self.trim_purged(at, shards)),
            Command::Trim(shards) => Ok(self.trim_through(at, shards)),
            Command::NoteMemoryLimit { node, incarnation, bytes } => {
                self.note_memory_limit(at, *node, *incarnation, *bytes)
            }
            Command::EmptyReplica { replica, through } => self.empty_replica(at, *replica, *through),
            Command::ReportEmptied { replica, through } => self.note_emptied(at, *replica, *through),
            Command::MoveReplica { shard, placed_at, from, to } => {
                self.start_move(at, *shard, *placed_at, *from, *to)
            }
            Command::AddReplica { shard, placed_at, to } => self.add_replica(at, *shard, *placed_at, *to),
            Command::CancelMove { shard, placed_at } => {
                self.placed_shard(*shard, *placed_at)?;
                Ok(self.set_move(at, *shard, None))
            }
            Command::BeginLeaderEpoch(leader_epoch) => Ok(self.begin_leader_epoch(at, *leader_epoch)),
            Command::PauseRepairs { seconds, replaces } => self.pause_repairs(at, *seconds, *replaces),
            Command::Tick(count) => self.tick(at, *count),
            Command::BeginRestore { spec, seen, origin, sealed_by, key_ends } => {
                self.require_rotation_for(&spec.name, key_ends)?;
                let outcome =
                    self.begin_restore(at, spec, *seen, origin, sealed_by.as_ref(), self.order_for(at, spec));
                if outcome == Ok(at) {
                    self.collection_mut(self.collection(&spec.name)?.id).key_ends = key_ends.clone();
                }
                outcome
            }
            Command::BeginRestoreInGroups { spec, seen, origin } => {
                self.begin_restore(at, spec, *seen, origin, None, PlacementOrder::Groups)
            }
            Command::ScopeChains(collection, command) => self.change_scope_chains(at, *collection, command),
            Command::NoteArchive(archive) => {
                archive.note_in(Arc::make_mut(&mut self.archives));
                Ok(at)
            }
            Command::NoteCopy(collection, copy, stage, moved_from) => {
                self.note_copy(at, *collection, copy, *stage, moved_from.as_ref())
            }
            Command::NoteSeal(collection, link) => self.note_seal(at, *collection, *link),
            Command::SkipPast(position) => Ok(self.pass_over(at, *position)),
            Command::Restore(restore) => self.restore(at, restore),
            Command::RestoreKeys { collection, salts, .. } => self.restore_salts(at, *collection, salts),
            Command::PlaceHold { collection, label } => self.place_hold(at, *collection, label, None),
            Command::PlaceHoldOnScope { collection, label, scope } => {
                self.place_hold(at, *collection, label, Some(scope))
            }
            Command::PlaceDatedHold { collection, label, scope, date } => {
                if self.any_by_id(*collection)?.released_placing(label) > Some(*date) {
                    return Err(Refusal::Outdated);
                }
                self.place_hold(at, *collection, label, scope.as_ref())
            }
            Command::ReleaseHold { collection, label, placed_at } => {
                self.release_hold(at, *collection, label, *placed_at)
            }
            Command::AddSigner { key, node } => self.add_signer(at, *key, *node),
            Command::AddSavedSigner { key, node, seen, is_retired } => {
                self.add_saved_signer(at, *key, *node, *seen, *is_retired)
            }
            Command::BeginLineage(leader_epoch, lineage) => {
                Ok(self.begin_lineage(at, *leader_epoch, *lineage))
            }
            Command::Confirm(safeguard, lineage) => Ok(self.confirm(at, *safeguard, *lineage)),
            Command::NoteForgotten(nodes) => Ok(self.note_forgotten(at, nodes)),
            Command::RotateSigners { seen } => Ok(self.rotate_signers(at, *seen)),
            Command::CreateKey(key) => self.create_api_key(at, key),
            Command::SetGrant { group, grant, seen } => self.set_grant(at, group, grant, *seen),
            Command::Life { collection, seen, step } => self.take_life_step(at, *collection, *seen, step),
            Command::Follow { spec, seen, archive, backup } => {
                self.follow(at, (spec, *seen), archive, backup)
            }
            Command::FollowFurther(news) => Ok(self.follow_further(at, news, None)),
            Command::FollowFurtherAfter(news, changed) => Ok(self.follow_further(at, news, Some(*changed))),
            Command::InheritHolds(name, dated) => Ok(self.inherit_holds(at, name, dated)),
            Command::CopyAccess(site, through, step) => self.copy_access(at, site, *through, step),
            Command::Succession(key, step) => self.step_succession(at, *key, step),
            Command::RevokeKey(name) => self.revoke_api_key(at, name),
        }?;
        self.position = self.position.max(effective);
        Ok(effective)
    }

    fn add_nodes(&mut self, at: Snapshot, specs: &[NodeSpec]) -> Outcome {
        let mut effective = self.position;
        for spec in specs {
            let known = self.node(spec.id);
            if self.removed_nodes.contains(&spec.id) || known.is_some_and(|node| node.spec == *spec) {
                continue;
            }
            let node = match known {
                Some(known) => NodeState { spec: spec.clone(), ..known.clone() },
                None => NodeState {
                    spec: spec.clone(),
                    incarnation: None,
                    draining: false,
                    nonce: 0,
                    supports: Version::V1,
                    earlier_nonces: Vec::new(),
                    // It may have joined before, in a stretch that a force has lost.
                    keeps_unexplained: self.first_forced_at().is_some() && spec.may_hold_replicas(),
                    kept_erased_through: None,
                    memory_limit_bytes: None,
                },
            };
            Arc::make_mut(&mut self.nodes).insert(spec.id, Arc::new(node));
            effective = at;
        }
        Ok(effective)
    }

    fn drain_node(&mut self, at: Snapshot, node: NodeId, draining: bool) -> Outcome {
        if self.known_node(node)?.draining == draining {
            return Ok(self.position);
        }
        self.node_mut(node).draining = draining;
        Ok(at)
    }

    fn remove_node(&mut self, at: Snapshot, node: NodeId) -> Outcome {
        if self.removed_nodes.contains(&node) {
            return Ok(self.position);
        }
        // An unknown node may have joined in a stretch that a force has lost.
        if self.node(node).is_some() || self.first_forced_at().is_none() {
            self.require_removable(node)?;
        }
        Arc::make_mut(&mut self.nodes).remove(&node);
        Arc::make_mut(&mut self.removed_nodes).insert(node);
        self.forget_holder(at, node, at, &self.shards_lost_by(node, at));
        Ok(at)
    }

    /// Fails with `conflict` if [`Command::RemoveNode`] would.
    pub fn require_removable(&self, node: NodeId) -> Result<(), Error> {
        let name = &self.known_node(node)?.spec.name;
        if let held @ 1.. = self.shards_on(node).count() {
            let message = format!("node {name} still holds {held} replicas: drain it first");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        if self.version >= Version::V4 && self.nodes.len() == 1 {
            return Err(Error::new(ErrorCode::Conflict, format!("node {name} is the last one")));
        }
        Ok(())
    }

    /// Gives a node a new incarnation. A duplicate of its latest registration gets the same incarnation again.
    fn register(
        &mut self,
        at: Snapshot,
        id: NodeId,
        replaces: Option<Incarnation>,
        nonce: u64,
        supports: Version,
    ) -> Outcome {
        let node = self.known_node(id)?;
        if node.incarnation != replaces {
            let repeated = node.incarnation.filter(|_| node.nonce == nonce);
            return repeated.map(|incarnation| incarnation.0).ok_or(Refusal::Outdated);
        }
        if self.version >= Version::V4 {
            self.node_mut(id).remember_nonce();
        }
        let node = self.node_mut(id);
        node.incarnation = Some(Incarnation(at));
        node.nonce = nonce;
        node.supports = supports;
        node.kept_erased_through = None;
        // The node may have lost its disk, so what it reported about its checkpoints no longer counts.
        let held: Vec<ShardRef> = self.shards_on(id).map(|(shard_ref, _)| shard_ref).collect();
        for shard_ref in held {
            let replica = self.shard_mut(shard_ref).holder_mut(id).expect("the node holds this shard");
            *replica = ReplicaAssignment::new(id, replica.since);
        }
        Ok(at)
    }

    fn note_memory_limit(
        &mut self,
        at: Snapshot,
        id: NodeId,
        incarnation: Incarnation,
        bytes: u64,
    ) -> Outcome {
        if self.incarnation(id) != Some(incarnation) {
            return Err(Refusal::Outdated);
        }
        self.node_mut(id).memory_limit_bytes = Some(bytes);
        Ok(at)
    }

    fn note_unexplained(
        &mut self,
        at: Snapshot,
        id: NodeId,
        incarnation: Incarnation,
        keeps: bool,
        erased_through: Option<Snapshot>,
    ) -> Outcome {
        if self.incarnation(id) != Some(incarnation) {
            return Err(Refusal::Outdated);
        }
        let node = self.node_mut(id);
        (node.keeps_unexplained, node.kept_erased_through) = (keeps, erased_through);
        Ok(at)
    }

    fn order_for(&self, at: Snapshot, spec: &CollectionSpec) -> PlacementOrder {
        self.placement_order(self.uid_for(CollectionId(at.0), &spec.name))
    }

    pub(crate) fn create_collection(
        &mut self,
        at: Snapshot,
        spec: &CollectionSpec,
        seen: Snapshot,
        order: PlacementOrder,
        is_restored: bool,
    ) -> Outcome {
        if let Ok(existing) = self.any_collection(&spec.name) {
            let message = format!("collection {} exists with other settings", spec.name);
            let conflict = Error::new(ErrorCode::Conflict, message).into();
            return existing.satisfies(spec).then_some(Snapshot(existing.id.0)).ok_or(conflict);
        }
        if self.dropped.get(&spec.name).is_some_and(|&dropped| dropped > seen) {
            return Err(Refusal::Outdated);
        }
        let (shards, replicas) = self.layout_for(spec, is_restored)?;
        let placements = Placer::new(self, order).place_shards(shards, replicas);
        let collection = Collection {
            id: CollectionId(at.0),
            uid: self.uid_for(CollectionId(at.0), &spec.name),
            name: spec.name.as_str().into(),
            schema: Arc::new(spec.schema.clone()),
            added_attributes: Arc::default(),
            added_at: Arc::default(),
            replicas,
            replicas_at_creation: None,
            shards_at_creation: None,
            splits: Default::default(),
            is_automatic: spec.shards.is_none() && self.version >= Version::V7,
            scatter_asked_at: None,
            last_write: at,
            chain: Digest::default(),
            shards: placements.into_iter().map(|nodes| Arc::new(ShardState::new(nodes, at))).collect(),
            holds: Arc::default(),
            hold_scopes: Arc::default(),
            earlier_holds: Arc::default(),
            origin: None,
            is_restoring: false,
            lost: None,
            ancestors: Vec::new(),
            restored_salts: Vec::new(),
            key_ends: Arc::default(),
            scope_chains: None,
            missed_links: None,
            mask_key: None,
            sealed: Arc::default(),
            upgraded_after: None,
            kept_at: None,
            model_sketch: None,
            take_backs: Default::default(),
            list_growth: 0,
            restored_purge: None,
            life: Default::default(),
        };
        Arc::make_mut(&mut self.names).insert(spec.name.clone(), collection.id);
        self.collections.insert(collection.id, Arc::new(collection));
        self.placed_at = at;
        Ok(at)
    }

    /// It changes nothing unless the collection's sketch is still the one that it `replaces`.
    fn note_model(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        sketch: &crate::ModelSketch,
        replaces: Option<&crate::ModelSketch>,
    ) -> Outcome {
        if self.collection_by_id(id)?.model_sketch.as_ref() != replaces {
            return Ok(self.position);
        }
        let collection = self.collection_mut(id);
        let is_change = collection.known_model().is_some();
        collection.model_sketch = Some(if is_change { sketch.taken_at(at) } else { sketch.clone() });
        Ok(at)
    }

    fn add_attributes(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        attributes: &BTreeMap<String, AttributeKind>,
    ) -> Outcome {
        let collection = self.collection_by_id(id)?;
        collection.require_writable()?;
        let old = collection.schema.clone();
        let new = collection.schema.with_attributes(attributes)?;
        if *old == new {
            return Ok(self.position);
        }
        let version = self.version;
        let collection = self.collection_mut(id);
        let added = attributes.keys().filter(|&name| !old.attributes.contains_key(name));
        if version >= Version::V8 {
            Arc::make_mut(&mut collection.added_at).extend(added.clone().map(|name| (name.clone(), at)));
        }
        Arc::make_mut(&mut collection.added_attributes).extend(added.cloned());
        collection
            .scope_chains
            .iter_mut()
            .for_each(|chains| Arc::make_mut(chains).add_attributes(at, &new, version));
        collection.schema = Arc::new(new);
        Ok(at)
    }

    /// Returns the numbers of shards and of replicas for a new collection.
    fn layout_for(&self, spec: &CollectionSpec, is_restored: bool) -> Result<(u32, u32), Error> {
        let nodes = self.count_nodes(NodeState::takes_replicas);
        let shards = spec.shards.unwrap_or_else(|| self.default_shards(is_restored));
        let replicas = spec.replicas.unwrap_or(nodes.min(DEFAULT_REPLICAS));
        if !(1..=Collection::MAX_SHARDS).contains(&shards) {
            return Err(Error::invalid(format!("shards: must be from 1 to {}", Collection::MAX_SHARDS)));
        }
        if !(1..=nodes).contains(&replicas) {
            return Err(Error::invalid(format!("replicas: must be from 1 to {nodes}, the number of nodes")));
        }
        Ok((shards, replicas))
    }

    pub(crate) fn keep_collection(&mut self, at: Snapshot, id: CollectionId) -> Outcome {
        self.any_by_id(id)?;
        self.collection_mut(id).kept_at = (self.version >= Version::V6).then_some(at);
        Ok(at)
    }

    fn drop_unless_kept(&mut self, at: Snapshot, id: CollectionId, seen: Snapshot) -> Outcome {
        let has_had_purge = |it: &Collection| self.version >= Version::V8 && it.last_purge() > seen;
        if self.any_by_id(id).is_ok_and(|it| it.kept_at > Some(seen) || has_had_purge(it)) {
            return Err(Refusal::Outdated);
        }
        self.drop_collection(at, id)
    }

    fn drop_collection(&mut self, at: Snapshot, id: CollectionId) -> Outcome {
        let collection = match self.any_by_id(id) {
            Err(Refusal::Other(_)) => return Ok(self.position),
            found => found?.clone(),
        };
        collection.require_own()?;
        collection.require_no_hold()?;
        Ok(self.remove_collection(at, &collection))
    }

    pub(crate) fn remove_collection(&mut self, at: Snapshot, collection: &Collection) -> Snapshot {
        self.remember_namesake(at, collection);
        self.remember_drop(at, collection);
        self.note_change_of_names(at);
        if self.collections.remove(&collection.id).is_none() {
            Arc::make_mut(&mut self.closed).remove(&collection.id);
        }
        Arc::make_mut(&mut self.names).remove(&*collection.name);
        Arc::make_mut(&mut self.dropped).insert(collection.name.to_string(), at);
        self.placed_at = at;
        self.discarded_at = at;
        at
    }

    /// Applies a purge in the form that old logs have. It also skips the position past the expiry of every
    /// write in flight, and the later positions in those logs depend on that.
    fn purge_and_skip(&mut self, at: Snapshot, commit: &Commit) -> Outcome {
        self.commit(at, commit)?;
        self.skip_past(at, commit.expires);
        Ok(at)
    }

    /// The last number stays open, since it is the one before the next write's.
    fn pass_over(&mut self, at: Snapshot, last: Snapshot) -> Snapshot {
        self.skip_past(at, last);
        if at.0 + 1 < last.0 {
            Arc::make_mut(&mut self.passed_over).push((Snapshot(at.0 + 1), Snapshot(last.0 - 1)));
        }
        at
    }

    fn expire(&mut self, at: Snapshot, through: Snapshot) -> Snapshot {
        if self.has_expired(through) {
            return self.position;
        }
        self.expired_through = through;
        at
    }

    /// Gives the write the number `at`, extends the hash chains, and adds each part to its shard's queue.
    fn commit(&mut self, at: Snapshot, commit: &Commit) -> Outcome {
        let collection = self.collection_by_id(commit.collection)?;
        collection.require_writable()?;
        self.check_commit(commit)?;
        if commit.purges {
            collection.allows_purge(commit.checked_at)?;
            self.remember_purge(at, commit);
        }
        if let Some(crate::Credential::Grant(group, _)) = &commit.credential {
            self.note_use_of_grant(group);
        }
        let version = self.version;
        let collection = self.collection_mut(commit.collection);
        collection.last_write = at;
        if version >= Version::V8 {
            collection.note_list_growth(commit);
        }
        if !commit.parts.is_empty() {
            collection.chain = collection.chain.then(at, commit.digest);
            collection.extend_scope_chains(at, commit, version);
        }
        for part in &commit.parts {
            if collection.writes_to(part.shard) {
                let (chain, shard) = (collection.chain, collection.shard_mut(part.shard));
                shard.append(shard.next_link(at, part.changes), chain, part, commit, None);
            }
        }
        if self.version >= Version::V5 {
            self.remember_ids(at, commit);
        }
        Ok(at)
    }

    /// Checks that the write has not expired, that each of its shards can accept it, and that no other write has
    /// invalidated its preconditions.
    pub(crate) fn check_commit(&self, commit: &Commit) -> Result<(), Refusal> {
        let collection = self.collection_by_id(commit.collection)?;
        if self.has_expired(commit.expires) {
            return Err(Refusal::Expired);
        }
        if !commit.parts.is_sorted_by(|a, b| a.shard < b.shard) {
            return Err(Error::invalid("a commit's parts must be in the order of their shards").into());
        }
        if !collection.splits.are_none() && !collection.is_reached_by(commit.parts.iter().map(|it| it.shard))
        {
            return Err(Refusal::Outdated);
        }
        if let Some((seen, part)) = commit.last_purge.zip(commit.parts.first())
            && collection.last_purge() > seen
        {
            return Err(Refusal::Overtaken(part.shard));
        }
        self.check_guard(collection, commit)?;
        // A check still stands if the hashes of the writes since say so. Only otherwise are the shards' queues read.
        let is_in_doubt = |since, concern| {
            !commit.ids.as_ref().is_some_and(|ids| self.has_spared(collection, ids, concern, since))
        };
        let concern = commit.checked_attributes.as_ref().map_or(Concern::Everything, Concern::Attributes);
        let checked_at = commit.checked_at.filter(|&since| is_in_doubt(since, concern));
        let unpurged_at = commit.unpurged_at.filter(|_| self.version >= Version::V4);
        let unpurged_at = unpurged_at.filter(|&since| is_in_doubt(since, Concern::Purges));
        let room = collection.doubtful_room(commit);
        let room = room.filter(|room| is_in_doubt(room.checked_at, Concern::Attributes(&room.names)));
        // A split may have been switched or cancelled since the write was cut, so that some parts are not needed.
        let is_needed = |it: &&PartCopies| collection.writes_to(it.shard) || !collection.has_had(it.shard);
        commit.parts.iter().filter(is_needed).try_for_each(|part| {
            let shard = self.check_part(collection, part, commit)?;
            if shard.role.is_child() {
                return Ok(());
            }
            let attributes = commit.checked_attributes.as_ref();
            let is_overtaken = checked_at
                .is_some_and(|since| shard.may_have_changed(part.ids, attributes, since))
                || room.is_some_and(|it| shard.may_have_changed(part.ids, Some(&it.names), it.checked_at))
                || unpurged_at.is_some_and(|since| shard.may_have_purged(part.ids, since));
            if is_overtaken { Err(Refusal::Overtaken(part.shard)) } else { Ok(()) }
        })
    }

    /// A shard accepts a part if a majority of its replicas have confirmed it in their current incarnations,
    /// and its queue has room. Returns the shard.
    fn check_part<'a>(
        &self,
        collection: &'a Collection,
        part: &PartCopies,
        commit: &Commit,
    ) -> Result<&'a ShardState, Refusal> {
        let shard = collection.shard(part.shard).ok_or_else(|| Error::invalid("no such shard"))?;
        let has_copy = |replica: &ReplicaAssignment| {
            self.incarnation(replica.node).is_some_and(|now| part.holders.contains(&(replica.node, now)))
        };
        if !shard.has_quorum(has_copy) {
            return Err(Refusal::TooFewCopies(part.shard));
        }
        if shard.pending.len() >= commit.max_pending.unwrap_or(ShardState::MAX_PENDING) {
            let message = format!("the replicas of shard {} of {} lag", part.shard, collection.name);
            return Err(Error::new(ErrorCode::Overloaded, message).at([part.shard]).into());
        }
        Ok(shard)
    }

    /// Returns the node's progress in the form that the cluster's version takes, unless it would change nothing.
    pub fn news_in(&self, node: NodeId, progress: CheckpointProgress) -> Option<CheckpointProgress> {
        let (shard, size) =
            (self.shard(progress.shard)?, progress.size.filter(|_| self.version >= Version::V5));
        let replica = shard.holder(node).filter(|replica| replica.since == progress.since)?;
        let is_news = replica.durable < Some(progress.durable) || shard.size.is_none() && size.is_some();
        is_news.then_some(CheckpointProgress { size, ..progress })
    }

    /// Records how far a node's checkpoints go. That may end moves, and lets writes be trimmed.
    fn report(
        &mut self,
        at: Snapshot,
        node: NodeId,
        incarnation: Incarnation,
        progress: &[CheckpointProgress],
        keep: Backlog,
    ) -> Outcome {
        if self.incarnation(node) != Some(incarnation) {
            return Err(Refusal::Outdated);
        }
        let mut effective = self.position;
        let has_version_4 = self.version >= Version::V4;
        for &progress in progress {
            let Some(CheckpointProgress { shard: shard_ref, durable, size, .. }) =
                self.news_in(node, progress)
            else {
                continue;
            };
            let shard = self.shard_mut(shard_ref);
            shard.size = size.or(shard.size);
            let replica = shard.holder_mut(node).expect("the node holds this shard");
            replica.durable = replica.durable.max(Some(durable));
            let moving = shard.moving;
            shard.try_to_end_move(at);
            if has_version_4 && shard.moving != moving {
                shard.note_former_holders(at, moving);
            }
            // If each purge were trimmed at once, a copy that takes longer would always be out of date.
            let hurries_purges = !has_version_4 || shard.stragglers().next().is_none();
            if shard.placed_at == at {
                self.placed_at = at;
            }
            self.trim(at, shard_ref, keep, hurries_purges);
            self.advance_split(at, shard_ref, keep);
            effective = at;
        }
        Ok(effective)
    }

    /// Takes the node off the former holders of those of `shards` that it had lost by the position `seen`.
    fn forget_holder(&mut self, at: Snapshot, node: NodeId, seen: Snapshot, shards: &[ShardRef]) -> Snapshot {
        let mut effective = self.position;
        for &shard_ref in shards {
            if self.shard(shard_ref).is_some_and(|shard| shard.was_lost_by(node, seen)) {
                self.shard_mut(shard_ref).former_holders.remove(&node);
                effective = at;
            }
            if self.forget_remains(node, seen, shard_ref) {
                effective = at;
            }
            let (id, key) = (shard_ref.collection, (node, shard_ref.shard));
            let lost_at = self.collections.get(&id).and_then(|it| it.splits.former_holders.get(&key));
            if lost_at.is_some_and(|&lost_at| lost_at <= seen) {
                Arc::make_mut(&mut self.collection_mut(id).splits.former_holders).remove(&key);
                effective = at;
            }
        }
        effective
    }

    fn trim_purged(&mut self, at: Snapshot, shards: &[ShardRef]) -> Snapshot {
        let mut effective = self.position;
        for &shard_ref in shards {
            if self.shard(shard_ref).is_some_and(|shard| shard.keeps_purged_parts()) {
                self.trim(at, shard_ref, Backlog { writes: u64::MAX, bytes: u64::MAX }, true);
                effective = at;
            }
        }
        effective
    }

    /// How far the shard's queue could be trimmed without losing a write.
    pub fn trimmable_through(&self, shard_ref: ShardRef) -> Snapshot {
        let Some(shard) = self.shard(shard_ref) else { return Snapshot(0) };
        let by_parent = self.collections[&shard_ref.collection].saved_by_parent(shard_ref.shard);
        shard.saved_by_majority().max(by_parent)
    }

    fn trim_through(&mut self, at: Snapshot, shards: &[(ShardRef, Snapshot)]) -> Snapshot {
        let mut effective = self.position;
        for &(shard_ref, through) in shards {
            let through = through.min(self.trimmable_through(shard_ref));
            let has_any =
                |shard: &&Arc<ShardState>| shard.pending.front().is_some_and(|it| it.link.number <= through);
            let Some(shard) = self.shard(shard_ref).filter(has_any) else { continue };
            let (keep, is_child) = (shard.backlog_after(through), shard.role.is_child());
            self.trim(at, shard_ref, keep, false);
            if is_child {
                self.trim_child(shard_ref, keep);
            }
            effective = at;
        }
        effective
    }

    fn trim(&mut self, at: Snapshot, shard_ref: ShardRef, keep: Backlog, hurries_purges: bool) {
        let shard = self.shard_mut(shard_ref);
        let was_trimmed = shard.trimmed.number;
        shard.trim(keep, hurries_purges);
        if was_trimmed < shard.last_purge && shard.last_purge <= shard.trimmed.number {
            self.discarded_at = at;
        }
    }

    fn start_move(
        &mut self,
        at: Snapshot,
        shard_ref: ShardRef,
        placed_at: Snapshot,
        from: NodeId,
        to: NodeId,
    ) -> Outcome {
        let shard = self.placed_shard(shard_ref, placed_at)?;
        self.known_node(to)?;
        let is_replica = |node| shard.replicas.iter().any(|replica| replica.node == node);
        if !is_replica(from) || is_replica(to) {
            return Err(
                Error::invalid(format!("{shard_ref} can't move from node {from} to node {to}")).into()
            );
        }
        let to = ReplicaAssignment::new(to, at);
        Ok(self.set_move(at, shard_ref, Some(Move { from: Some(from), to, through: shard.last_write() })))
    }

    pub(crate) fn set_move(&mut self, at: Snapshot, shard_ref: ShardRef, moving: Option<Move>) -> Snapshot {
        let notes_former_holders = self.version >= Version::V4;
        let shard = self.shard_mut(shard_ref);
        let ended = std::mem::replace(&mut shard.moving, moving);
        if notes_former_holders {
            shard.note_former_holders(at, ended);
        }
        shard.placed_at = at;
        self.placed_at = at;
        at
    }

    fn tick(&mut self, at: Snapshot, count: u64) -> Outcome {
        if count != self.ticks + 1 {
            return Err(Refusal::Outdated);
        }
        self.ticks = count;
        self.age_ids(at);
        self.age_reservations();
        Ok(at)
    }

    /// Returns the shard, unless its placement has changed since the sender of a command saw it.
    pub(crate) fn placed_shard(
        &self,
        shard_ref: ShardRef,
        placed_at: Snapshot,
    ) -> Result<&Arc<ShardState>, Refusal> {
        self.shard(shard_ref).filter(|shard| shard.placed_at == placed_at).ok_or(Refusal::Outdated)
    }

    pub(crate) fn known_node(&self, id: NodeId) -> Result<&NodeState, Error> {
        self.node(id).ok_or_else(|| Error::new(ErrorCode::NotFound, format!("there is no node {id}")))
    }

    fn node_mut(&mut self, id: NodeId) -> &mut NodeState {
        Arc::make_mut(Arc::make_mut(&mut self.nodes).get_mut(&id).expect("the node was looked up"))
    }

    pub(crate) fn collection_mut(&mut self, id: CollectionId) -> &mut Collection {
        let found = self.collections.get_mut(&id).or_else(|| Arc::make_mut(&mut self.closed).get_mut(&id));
        Arc::make_mut(found.expect("the collection was looked up"))
    }

    pub(crate) fn shard_mut(&mut self, shard_ref: ShardRef) -> &mut ShardState {
        self.collection_mut(shard_ref.collection).shard_mut(shard_ref.shard)
    }
}
