//! The rules for scopes' hash chains: how they begin, and how a commit extends them.
//!
//! Which chains a write extends depends on its ids' homes, which its coordinator has asked the shards for. So the
//! commit is sent back if another write may have given one of them a new home since.
//!
//! A write that needs a chain for which there is no room is refused. Below version 7 its scope was given up instead, and
//! the leader mends such a scope from its history.

use std::sync::Arc;

use tideline_model::scope_chain::{ChainMask, MaskKey, ScopeChains};
use tideline_model::{CollectionId, Digest, Error, ShardId, Snapshot, Version};

use crate::missed_links::MissedLinks;
use crate::recent_ids::RecentIds;
use crate::{ClusterState, Collection, Commit, Concern, IdHashes, Outcome, Refusal, ScopeCommand};

impl ClusterState {
    /// Whether the collection should have chains for its scopes, and these lack their beginning or their bases.
    pub fn lacks_scope_chains(&self, collection: &Collection) -> bool {
        self.version >= Version::V5
            && collection.require_writable().is_ok()
            && collection.scope_chains.as_ref().is_none_or(|chains| !chains.has_bases)
            && collection.schema.scoped_by().is_some()
    }

    /// Whether some of the collection's scopes have been given up, and can be mended.
    pub fn has_scopes_to_mend(&self, collection: &Collection) -> bool {
        self.version >= Version::V7
            && collection.require_writable().is_ok()
            && collection
                .scope_chains
                .as_ref()
                .is_some_and(|chains| chains.has_bases && chains.has_overflowed)
    }

    /// Whether the collection has no scopes, and should be given the secret that their chains would have brought.
    pub fn lacks_mask_key(&self, collection: &Collection) -> bool {
        self.version >= Version::V6
            && collection.secret().is_none()
            && collection.schema.scoped_by().is_none()
    }

    /// The collection with the keys by which its next write is to be hashed.
    pub fn with_next_salts(&self, id: CollectionId) -> Result<Arc<Collection>, Error> {
        let mut collection = self.collection_by_id(id)?.clone();
        let is_due = |it: &Arc<ScopeChains>| self.version >= Version::V8 && it.keys.own_salts_from.is_none();
        if collection.scope_chains.as_ref().is_some_and(is_due) {
            let chains = Arc::make_mut(&mut collection).scope_chains.iter_mut();
            chains.for_each(|it| Arc::make_mut(it).begin_own_salts(Snapshot(u64::MAX)));
        }
        Ok(collection)
    }

    /// Every such command may be repeated, and then changes nothing.
    pub(crate) fn change_scope_chains(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        command: &ScopeCommand,
    ) -> Outcome {
        let collection = self.collection_by_id(id)?;
        let chains = match (command, &collection.scope_chains) {
            (ScopeCommand::Begin { secret }, None) => {
                collection.require_writable()?;
                let mut chains =
                    ScopeChains::new(*secret, collection.last_write, &collection.schema, self.version);
                chains.has_bases = collection.chain == Digest::default();
                chains
            }
            (ScopeCommand::SetBases { since, bases, is_last }, Some(old))
                if !old.has_bases && old.keys.since == *since =>
            {
                let mut chains = (**old).clone();
                chains.set_bases(bases, self.version);
                chains.has_bases = *is_last;
                chains
            }
            (ScopeCommand::Restore { chain, chains }, None)
                if collection.is_as_archived(*chain)
                    && chains.keys.attribute_count() == collection.schema.attributes.len() =>
            {
                (**chains).clone()
            }
            (ScopeCommand::Mend { scope, as_of, chains: mended }, Some(old)) if !old.covers(*scope) => {
                let mut chains = (**old).clone();
                let caught_up =
                    collection.missed_links.as_ref().and_then(|it| it.catch_up(*scope, *as_of, mended));
                let (as_of, mended) = caught_up.as_ref().map_or((*as_of, mended), |it| (at, it));
                chains.mend(*scope, as_of, mended)?.then_some(chains).ok_or(Refusal::Outdated)?
            }
            (ScopeCommand::FinishMending, Some(old)) if old.has_overflowed => {
                let mut chains = (**old).clone();
                chains.finish_mending().then_some(chains).ok_or(Refusal::Outdated)?
            }
            (&ScopeCommand::BeginMask { key }, None) => {
                collection.require_writable()?;
                return Ok(self.give_mask_key(at, id, MaskKey { key, since: Snapshot(at.0 - 1) }));
            }
            (&ScopeCommand::RestoreMask { chain, key }, None) if collection.is_as_archived(chain) => {
                return Ok(self.give_mask_key(at, id, key));
            }
            _ => return Ok(self.position),
        };
        let collection = self.collection_mut(id);
        collection.missed_links.take_if(|_| !chains.has_overflowed);
        collection.scope_chains = Some(Arc::new(chains));
        Ok(at)
    }

    /// The first key stays, since receipts may have been masked with it.
    fn give_mask_key(&mut self, at: Snapshot, id: CollectionId, key: MaskKey) -> Snapshot {
        if !self.collection_by_id(id).is_ok_and(|it| self.lacks_mask_key(it)) {
            return self.position;
        }
        self.collection_mut(id).mask_key = Some(key);
        at
    }

    /// Whether it is certain that no write of this concern has named one of `ids` after `since`. They are all in `shards`,
    /// and `None` stands for any ids. Writes to other shards cost nothing here, even if the window has forgotten them.
    pub fn has_spared_in(
        &self,
        collection: &Collection,
        shards: impl Iterator<Item = ShardId>,
        (ids, concern): (Option<&IdHashes>, Concern<'_>),
        since: Snapshot,
    ) -> bool {
        let (mut rivals, mut trimmed) = (Vec::new(), since);
        for shard in shards.map(|id| collection.shard(id)) {
            let Some(shard) = shard else { return false };
            rivals.extend(
                shard
                    .pending
                    .iter()
                    .rev()
                    .map(|write| write.link.number)
                    .take_while(|&number| number > since),
            );
            trimmed = trimmed.max(shard.trimmed.number);
        }
        rivals.sort_unstable();
        // Any write up to `trimmed` may have gone to one of the shards.
        let from = match rivals.first() {
            _ if trimmed > since => since,
            Some(first) => Snapshot(first.0 - 1),
            None => return true,
        };
        let is_rival = |number| number <= trimmed || rivals.binary_search(&number).is_ok();
        let is_spared =
            |window: &Arc<RecentIds>| !window.may_name(collection.id, ids, (concern, &is_rival), from);
        self.knows_writes_after(collection, from) && self.recent_ids.as_ref().is_some_and(is_spared)
    }

    /// Whether the homes of `ids`, which were looked up in `shards` at `since`, surely still hold. A parent that a split has
    /// replaced meanwhile knows nothing of the later writes.
    pub fn has_spared_homes(
        &self,
        collection: &Collection,
        shards: impl Iterator<Item = ShardId> + Clone,
        ids: &IdHashes,
        since: Snapshot,
    ) -> bool {
        shards.clone().all(|shard| collection.serves(shard))
            && self.has_spared_in(collection, shards, (Some(ids), Concern::Homes), since)
    }

    /// Whether the commit has links, and they are certain to be up to date. `ids` are all those of its write, if known.
    pub fn links_stand(&self, commit: &Commit, ids: Option<&IdHashes>) -> bool {
        let Ok(collection) = self.collection_by_id(commit.collection) else { return false };
        let Some((chains, scopes)) = collection.scope_chains.as_ref().zip(commit.scopes.as_ref()) else {
            return false;
        };
        let spares = |ids| {
            self.has_spared_in(collection, commit.parts.iter().map(|it| it.shard), ids, scopes.homes_at)
        };
        scopes.attributes == chains.keys.attribute_count()
            && (scopes.has_own_salts || chains.keys.own_salts_from.is_none())
            && (scopes.has_all_scopes || self.version < Version::V7)
            && spares((ids.or(scopes.homeless.as_ref()), Concern::Homes))
            && (ids.is_some() || spares((None, Concern::Moves)))
    }

    /// Refuses a commit whose links may be out of date, or find no room.
    ///
    /// Only voters ask this, since the other nodes get only the commands that took effect. With many loads at once it
    /// compares many ids, which is then not repeated on hundreds of nodes.
    pub(crate) fn check_scope_links(&self, commit: &Commit) -> Result<(), Refusal> {
        let Ok(collection) = self.collection_by_id(commit.collection) else { return Ok(()) };
        match commit.parts.first() {
            Some(part)
                if collection.scope_chains.is_some() && !self.links_stand(commit, commit.ids.as_ref()) =>
            {
                self.check_commit(commit).and(Err(Refusal::Rehomed(part.shard)))
            }
            _ => match collection.scope_chains.as_ref().zip(commit.scopes.as_ref()) {
                Some((chains, scopes)) if self.version >= Version::V7 && !commit.purges => {
                    Ok(chains.require_room(&scopes.links)?)
                }
                _ => Ok(()),
            },
        }
    }
}

impl Collection {
    pub fn chain_mask(&self) -> ChainMask {
        ChainMask::new(self.secret())
    }

    pub(crate) fn secret(&self) -> Option<MaskKey> {
        self.scope_chains.as_ref().map(|chains| chains.keys.mask_key()).or(self.mask_key)
    }

    /// Without scopes these are empty, and only carry the secret to where every verifier looks for it.
    pub fn chains_to_seal(&self) -> Option<Arc<ScopeChains>> {
        let empty =
            |MaskKey { key, since }| Arc::new(ScopeChains::new(key, since, &self.schema, Version::V6));
        self.scope_chains.clone().or_else(|| self.mask_key.map(empty))
    }

    /// Whether it comes from the archive with this hash chain, and has had no write of its own.
    fn is_as_archived(&self, chain: Digest) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.chain == chain)
            && (self.is_restoring || self.chain == chain)
    }

    pub(crate) fn extend_scope_chains(&mut self, at: Snapshot, commit: &Commit, version: Version) {
        if let Some((chains, scopes)) = self.scope_chains.as_mut().zip(commit.scopes.as_ref()) {
            let chains = Arc::make_mut(chains);
            if scopes.has_own_salts {
                chains.begin_own_salts(at);
            }
            let missed = scopes.links.iter().filter(|it| version >= Version::V8 && !chains.covers(it.0));
            let missed = Vec::from_iter(missed.copied());
            if !missed.is_empty() {
                let all = self.missed_links.get_or_insert_with(|| MissedLinks::beginning_at(at).into());
                Arc::make_mut(all).push(at, missed.into());
            }
            chains.extend(at, &scopes.links, version);
        }
    }
}
