//! Records two requests that take a late write back without leaving a trace in its documents: the purge of a scope, which
//! can't name the ids that are yet to come, and a load that finds its protections in place. A revocation takes back
//! the changes of its key or grant. It all needs version 8.

use std::sync::Arc;

use tideline_model::{CollectionId, Error, ErrorCode, Snapshot, Value};

use crate::recent_ids::RecentIds;
use crate::{
    ClusterState, Collection, Commit, Concern, ConfiguredKey, Credential, IdHashes, Outcome, Refusal,
    TakeBack,
};

impl Collection {
    /// The position at which the last purge of this scope began.
    pub fn scope_purged_at(&self, scope: &Value) -> Option<Snapshot> {
        self.take_backs.scope_purges.get(scope).copied()
    }

    /// Unlike its id, this outlasts a closing.
    fn lasting_id(&self) -> CollectionId {
        CollectionId(self.made_at().0)
    }
}

impl ClusterState {
    /// Whether the protections of one of `ids` may have been affirmed after the position `since`. `None` stands for all ids.
    pub fn may_have_affirmed(
        &self,
        collection: &Collection,
        ids: Option<&IdHashes>,
        since: Snapshot,
    ) -> bool {
        let may_name = |window: &Arc<RecentIds>| {
            !window.has_all_after(since)
                || window.may_name(collection.lasting_id(), ids, (Concern::Everything, &|_| true), since)
        };
        collection.take_backs.last_affirmation > since && self.affirmed_ids.as_ref().is_some_and(may_name)
    }

    pub(crate) fn take_back(&mut self, at: Snapshot, id: CollectionId, what: &TakeBack) -> Outcome {
        let collection = self.collection_by_id(id)?;
        collection.require_writable()?;
        match what {
            TakeBack::Scope { scope, seen } => {
                if collection.scope_purged_at(scope) > Some(*seen) {
                    return Err(Refusal::Outdated);
                }
                let record = &mut self.collection_mut(id).take_backs;
                Arc::make_mut(&mut record.scope_purges).insert(scope.clone(), at);
                record.last_scope_purge = at;
            }
            TakeBack::Affirm(ids) => {
                let named = Commit {
                    collection: collection.lasting_id(),
                    ids: Some(ids.clone()),
                    ..Commit::default()
                };
                let window = self.affirmed_ids.get_or_insert_with(|| RecentIds::new(Snapshot(0)).into());
                Arc::make_mut(window).remember(at, &named, self.nodes.len());
                self.collection_mut(id).take_backs.last_affirmation = at;
            }
        }
        // It counts as an empty write, since only a later snapshot dates a conditional write behind it.
        self.collection_mut(id).last_write = at;
        Ok(at)
    }

    pub(crate) fn require_unrevoked(&self, credential: &Credential) -> Result<(), Error> {
        match credential {
            Credential::Key(hash) if self.api_key(*hash).is_none() => {
                Err(Error::new(ErrorCode::Unauthorized, "this API key has been revoked during the request"))
            }
            Credential::Root(hash) if self.succession(ConfiguredKey::Root).replaced().contains(hash) => {
                Err(Error::new(ErrorCode::Unauthorized, "the root key has been replaced during the request"))
            }
            Credential::Grant(group, seen) if self.grant_changed_at(group) > Some(*seen) => Err(Error::new(
                ErrorCode::Overloaded,
                "your group's grant changed during the request; send it again",
            )),
            _ => Ok(()),
        }
    }

    /// Sends a commit back to its guard if it may have been taken back since that looked.
    pub(crate) fn check_guard(&self, collection: &Collection, commit: &Commit) -> Result<(), Refusal> {
        commit.credential.iter().try_for_each(|it| self.require_unrevoked(it))?;
        let Some((since, part)) = commit.guarded_at.zip(commit.parts.first()) else { return Ok(()) };
        let is_overtaken = collection.take_backs.last_scope_purge > since
            || self.may_have_affirmed(collection, commit.ids.as_ref(), since);
        if is_overtaken { Err(Refusal::Overtaken(part.shard)) } else { Ok(()) }
    }
}
