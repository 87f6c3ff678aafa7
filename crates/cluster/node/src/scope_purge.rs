//! Purges a whole scope, by listing the ids of which it has any version and purging those.
//!
//! The writes are ordinary purges, so replicas, archives and receipts need know nothing of this. The log also records
//! the purge as a whole, before the last listing, so that no earlier write can add an id behind it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tideline_model::{
    Author, Change, Dated, DocId, Error, ErrorCode, Result, Scope, ScopeMember, Sent, Shared, Snapshot,
    Version, Write,
};
use tideline_replication::{Checked, Conditions, ScopeQuestion};
use tideline_runtime::{Charge, Purpose};
use tideline_search::Lifetimes;
use tideline_state::{ClusterState, Collection, Command, Credential, ShardRef, TakeBack};

use crate::Node;
use crate::late::addressee;
use crate::writes::as_write_error;

/// A larger scope takes several writes. Each has the replicas rewrite their files, so they should be few.
const IDS_PER_WRITE: usize = 1 << 16;
/// Bounds the size of a question to the shards.
const IDS_AT_ONCE: usize = 1 << 14;
const SHARDS_AT_ONCE: usize = 16;
/// A refusal and a preview list at most so many ids.
const MAX_LISTED_IDS: usize = 1000;

/// What the purge of a scope has done.
#[derive(Debug, PartialEq, Eq)]
pub struct PurgedScope {
    /// Its last write, or the collection's if it needed none.
    pub snapshot: Snapshot,
    pub documents: u64,
    /// How many were left because of [`Shared::Keep`].
    pub kept: u64,
}

/// A scope's documents, as of one cluster state.
struct Listing {
    scope: Scope,
    /// The ids to purge.
    ids: Vec<DocId>,
    /// Those that also have a version outside the scope, whether or not they are to be purged.
    shared: Vec<DocId>,
    /// The last write that put a version into the scope.
    last_upsert: Snapshot,
    _memory: Vec<Charge>,
}

impl Node {
    /// Purges every document that has a version in the scope, deleted ones included. It purges nothing if a legal hold
    /// covers any of them, or if one also has a version outside the scope and `shared` doesn't say what to do then.
    /// If it fails midway, another call purges the rest.
    pub async fn purge_scope(
        &self,
        by: Option<(Author, Option<Credential>)>,
        collection: impl Into<Dated<&str>>,
        scope: Scope,
        shared: Option<Shared>,
    ) -> Result<PurgedScope> {
        let (name @ Dated(_, sent), (author, credential)) = (collection.into(), by.unzip());
        let found = self.addressee(name).await?;
        found.require_writable()?;
        let scope = self.scope_to_purge(&found, scope).await?;
        require_unheld_scope(&found, &scope)?;
        // A purge that is refused must leave no record, so it is checked first.
        let mut listing = self.list_purgeable(&found, scope.clone(), shared).await?;
        let require_current = |found: &Collection, listing: &Listing, purged_before: Snapshot| {
            // A late copy of this request must not destroy a new matter of the same name.
            let last_purge = found.last_purge().max(purged_before);
            sent.require_current(Some(listing.last_upsert.min(last_purge)), false, "a purge")
        };
        require_current(&found, &listing, found.scope_purged_at(&scope.value).unwrap_or_default())?;
        for ids in listing.ids.chunks(IDS_PER_WRITE).filter(|_| sent == Sent::Undated) {
            self.require_timely(name, ids.iter().cloned().map(Change::Purge).collect()).await?;
        }
        let (listed_chain, purged_before) = (found.chain, self.record_scope_purge(name, &scope).await?);
        let found = self.log.cluster_state().collection_by_id(found.id)?.clone();
        if found.chain != listed_chain {
            drop(listing);
            listing = self.list_purgeable(&found, scope, shared).await?;
        }
        require_current(&found, &listing, purged_before)?;
        let kept = if shared == Some(Shared::Keep) { listing.shared.len() as u64 } else { 0 };
        let mut purged = PurgedScope { snapshot: found.last_write, documents: 0, kept };
        for ids in listing.ids.chunks(IDS_PER_WRITE) {
            let check = |cluster_state| {
                let checked = self.check_members(cluster_state, &found, &listing.scope, ids, shared);
                checked.map_err(as_write_error).boxed()
            };
            let write =
                Write { changes: ids.iter().cloned().map(Change::Purge).collect(), author: author.clone() };
            let conditions = &Conditions {
                check: Some(&check),
                guard: Some(self.guard(name)),
                credential: credential.as_ref().and_then(Option::as_ref),
                ..Default::default()
            };
            let written = self.replication.writer.write_if(name.0, write, None, conditions).await;
            purged.snapshot = written.map_err(|error| after_some(error, purged.documents))?;
            purged.documents += ids.len() as u64;
        }
        Ok(purged)
    }

    /// Lists the scope, and fails if its shared documents forbid the purge.
    async fn list_purgeable(
        &self,
        collection: &Collection,
        scope: Scope,
        shared: Option<Shared>,
    ) -> Result<Listing> {
        let listing = self.list_scope(collection, scope, shared).await?;
        match shared {
            None => require_unshared(&listing.shared)?,
            Some(Shared::Keep) => {}
            Some(Shared::Purge) => {
                for ids in listing.shared.chunks(IDS_AT_ONCE) {
                    self.require_unheld(self.log.read_index().await?, &collection.name, ids).await?;
                }
            }
        }
        Ok(listing)
    }

    /// Makes the writes into the scope late that are dated before now. Returns when that was last done.
    async fn record_scope_purge(&self, name: Dated<&str>, scope: &Scope) -> Result<Snapshot> {
        let before = Mutex::new(None);
        if self.log.cluster_state().version() >= Version::V8 {
            self.commit_planned(|cluster_state| {
                let (collection, seen) = (addressee(cluster_state, name)?, cluster_state.position());
                *before.lock() = collection.scope_purged_at(&scope.value);
                Ok(Command::TakeBack(collection.id, TakeBack::Scope { scope: scope.value.clone(), seen }))
            })
            .await?;
        }
        Ok(before.into_inner().unwrap_or_default())
    }

    /// What [`Self::purge_scope`] would erase, and the first ids that also have a version outside the scope.
    pub async fn preview_scope_purge(
        &self,
        collection: &str,
        scope: Scope,
        shared: Option<Shared>,
    ) -> Result<(Lifetimes, Vec<DocId>)> {
        let found = self.collection(collection).await?;
        let scope = self.scope_to_purge(&found, scope).await?;
        let mut listing = self.list_scope(&found, scope, shared).await?;
        let mut all = Lifetimes { snapshot: found.last_write, ..Lifetimes::default() };
        for ids in listing.ids.chunks(IDS_AT_ONCE) {
            all.add(self.searcher.lifetimes(collection, ids).await?);
        }
        listing.shared.truncate(MAX_LISTED_IDS);
        Ok((all, listing.shared))
    }

    async fn scope_to_purge(&self, collection: &Collection, scope: Scope) -> Result<Scope> {
        collection.require_whole()?;
        let scope = collection.schema.validate_scope(Some(scope))?.expect("a scope was given");
        self.log.require_version(Version::V7, "a purge of a scope").await?;
        Ok(scope)
    }

    async fn list_scope(
        &self,
        collection: &Collection,
        scope: Scope,
        shared: Option<Shared>,
    ) -> Result<Listing> {
        let shards = Vec::from_iter(collection.shards_with_refs().map(|(shard, _)| shard));
        let lists = stream::iter(shards).map(|shard| self.members_in(collection, shard, &scope));
        let lists: Vec<_> = lists.buffered(SHARDS_AT_ONCE).try_collect().await?;
        let (ids, shared_ids, last_upsert, _memory) = Default::default();
        let mut listing = Listing { scope, ids, shared: shared_ids, last_upsert, _memory };
        for (members, memory) in lists {
            listing._memory.extend(memory);
            for ScopeMember { id, last_upsert, is_shared } in members {
                listing.last_upsert = listing.last_upsert.max(last_upsert);
                listing.shared.extend(is_shared.then(|| id.clone()));
                listing.ids.extend((!is_shared || shared != Some(Shared::Keep)).then_some(id));
            }
        }
        listing.shared.sort_unstable();
        Ok(listing)
    }

    async fn members_in(
        &self,
        collection: &Collection,
        shard: ShardRef,
        scope: &Scope,
    ) -> Result<(Vec<ScopeMember>, Vec<Charge>)> {
        let (mut members, mut memory, mut after) = (Vec::new(), Vec::new(), None);
        loop {
            let question = ScopeQuestion::Members { scope: scope.value.clone(), after };
            let page: Vec<ScopeMember>;
            (page, after) = self
                .replication
                .history
                .ask_about_scopes(collection, (shard, collection.last_write), question)
                .await?;
            let bytes: usize = page.iter().map(|it| 2 * (size_of_val(it) + it.id.as_str().len())).sum();
            memory.push(self.env.memory.reserve(bytes as u64, Purpose::Retention)?);
            members.extend(page);
            if after.is_none() {
                return Ok((members, memory));
            }
        }
    }

    /// Checks that the listed ids may still be purged. The log refuses the purge if a hold is placed after this check,
    /// or if one of the documents is upserted.
    async fn check_members(
        &self,
        cluster_state: Arc<ClusterState>,
        listed_in: &Collection,
        scope: &Scope,
        ids: &[DocId],
        shared: Option<Shared>,
    ) -> Result<Option<Checked>> {
        let collection = cluster_state.collection_by_id(listed_in.id)?;
        require_unheld_scope(collection, scope)?;
        if shared == Some(Shared::Purge) {
            self.require_unheld(cluster_state.clone(), &collection.name, ids).await?;
        } else if collection.last_write > listed_in.last_write {
            require_unshared(&self.shared_among(collection, scope, ids).await?)?;
        }
        // No patch can change a document's scope.
        Ok(Some(Checked { at: cluster_state.position(), attributes: Some([].into()) }))
    }

    /// Those of the ids that have a version outside the scope.
    async fn shared_among(
        &self,
        collection: &Collection,
        scope: &Scope,
        ids: &[DocId],
    ) -> Result<Vec<DocId>> {
        let mut by_shard = BTreeMap::<_, Vec<DocId>>::new();
        ids.iter().for_each(|id| by_shard.entry(collection.shard_of(id)).or_default().push(id.clone()));
        let mut asks = Vec::new();
        for (shard, ids) in &by_shard {
            let shard = (ShardRef { collection: collection.id, shard: *shard }, collection.last_write);
            for ids in ids.chunks(IDS_AT_ONCE) {
                let question = ScopeQuestion::Outside { scope: scope.value.clone(), ids: ids.to_vec() };
                asks.push(
                    self.replication.history.ask_about_scopes::<Vec<DocId>>(collection, shard, question),
                );
            }
        }
        stream::iter(asks).buffered(SHARDS_AT_ONCE).try_concat().await
    }
}

fn require_unheld_scope(collection: &Collection, scope: &Scope) -> Result<()> {
    collection.require_no_whole_hold()?;
    match collection.hold_scopes.iter().find(|(_, held)| **held == scope.value) {
        Some((label, _)) => {
            Err(Error::new(ErrorCode::Conflict, format!("this scope is under the legal hold {label:?}")))
        }
        None => Ok(()),
    }
}

fn require_unshared(shared: &[DocId]) -> Result<()> {
    let Some(first) = shared.first() else { return Ok(()) };
    let message = format!(
        "{} of the scope's documents, such as {:?}, also have a version outside it, which a purge would erase too. \
         Set `shared` to \"purge\" or \"keep\"",
        shared.len(),
        first.as_str()
    );
    let ids = shared.iter().take(MAX_LISTED_IDS).cloned().collect();
    Err(Error { ids, ..Error::new(ErrorCode::Conflict, message) })
}

/// Says so if the error came after `purged` documents had been purged.
fn after_some(error: Error, purged: u64) -> Error {
    match purged {
        0 => error,
        _ => {
            let message =
                format!("{purged} of the scope's documents are purged, but not the rest: {}", error.message);
            Error { message, ..error }
        }
    }
}
