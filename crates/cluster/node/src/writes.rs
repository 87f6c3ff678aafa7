//! Takes a client's write to `tideline-replication`.
//!
//! On the way, each patch gets a random salt, a patch by filter is turned into patches by id, and the write's
//! preconditions are attached.

use futures::{FutureExt, TryFutureExt};
use tideline_model::{
    AccessFilter, Author, Change, CollectionId, Dated, Digest, DocId, Error, ErrorCode, Grant, GroupGrant,
    LeftOut, Patch, PatchByFilter, Result, Search, Sent, Snapshot, Write,
};
use tideline_replication::{Conditions, IdempotencyKey, SenderCheck};
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::Lane;
use tideline_search::Options;
use tideline_state::{ClusterState, Credential};

use crate::Node;
use crate::preconditions::{Choice, Demands, Preconditions, require_few_ids};

/// The most documents that one patch by filter may choose.
pub const MAX_PATCHED_DOCUMENTS: u64 = 1 << 20;
/// The limit on the total size of their ids in JSON. A write is never divided, so it must fit in one file of
/// an archive.
const MAX_PATCHED_ID_BYTES: usize = 128 << 20;
/// The limit on the number of values that such a patch sets in all its documents together, since replicas
/// hold each value in memory.
const MAX_PATCHED_VALUES: u64 = 32 * MAX_PATCHED_DOCUMENTS;
/// The memory that one patch takes on the coordinator, besides its id. It is held as a change, then among its
/// shard's changes, and then in the encoded part. Its id is also kept for the preconditions.
const BYTES_PER_PATCH: usize = 384;
const COPIES_OF_AN_ID: usize = 4;
/// A write of up to this many changes is hashed on the async thread, because that takes less time than
/// handing it to another thread.
const QUICK_CHANGES: usize = 16;

/// The collection that a write goes to, and the idempotency key and access filter that it comes with.
#[derive(Clone, Copy)]
pub struct WriteTarget<'a> {
    pub collection: &'a str,
    pub sent: Sent,
    pub idempotency_key: Option<&'a str>,
    /// The person to whom that key belongs, if the caller has signed in.
    pub key_owner: Option<&'a str>,
    /// The filter that the API key forces.
    pub access_filter: Option<&'a AccessFilter>,
    /// The collection whose schema that filter was made from, if it depends on one.
    pub filter_made_for: Option<CollectionId>,
    /// Whether a patch may move a document outside that filter.
    pub may_hide: bool,
    /// The grant under which the author writes, if that is a person who has signed in.
    pub group_grant: Option<&'a GroupGrant>,
    /// For a patch by filter at an old snapshot: what has been hidden since, and is to be left out.
    pub left_out: Option<&'a LeftOut>,
    /// For a patch by filter: reserves the memory for pages of [`Search::MAX_K`] hits. If this is given, a patch of up to
    /// [`Self::FEW_DOCUMENTS`] does without those.
    pub reserve_full_pages: Option<&'a (dyn Fn() -> Result<()> + Sync)>,
    pub author: Option<&'a Author>,
    pub credential: Option<&'a Credential>,
    pub sender_check: Option<&'a SenderCheck<'a>>,
}

impl<'a> WriteTarget<'a> {
    pub const FEW_DOCUMENTS: u32 = 1000;

    /// The target of a write that has no key, filter or author, and can't be late.
    pub const fn new(collection: &'a str) -> Self {
        Self {
            collection,
            sent: Sent::Now,
            idempotency_key: None,
            key_owner: None,
            access_filter: None,
            filter_made_for: None,
            may_hide: false,
            group_grant: None,
            left_out: None,
            reserve_full_pages: None,
            author: None,
            credential: None,
            sender_check: None,
        }
    }

    /// The idempotency key, qualified by the access filter. Clients with different filters thus never
    /// collide, and a conflict can't reveal to one of them which keys another has used.
    ///
    /// A person's key is qualified by their name instead, because a retry may run under another of their grants.
    pub(crate) fn key(&self) -> Option<String> {
        let key = self.idempotency_key?;
        let owner = self.key_owner.map(|name| Digest::of_fields([&b"person"[..], name.as_bytes()]));
        let qualifier = owner.or_else(|| self.access_filter.map(AccessFilter::digest));
        Some(qualifier.map_or_else(|| key.to_owned(), |qualifier| format!("{qualifier}/{key}")))
    }
}

impl Node {
    /// Commits a write and returns its number.
    ///
    /// The whole write is refused if a document to patch doesn't exist. With an access filter it is also
    /// refused unless the filter passes each new version, and each version that is replaced or deleted.
    pub async fn write(&self, target: WriteTarget<'_>, write: Write) -> Result<Snapshot> {
        self.write_if_unchanged(target, write, None).await
    }

    /// Like [`Self::write`]. With `since`, it fails with `conflict` if a write after that snapshot has upserted,
    /// patched, deleted or purged one of its documents, and the error lists them.
    pub async fn write_if_unchanged(
        &self,
        target: WriteTarget<'_>,
        write: Write,
        since: Option<Snapshot>,
    ) -> Result<Snapshot> {
        let name = target.key();
        let has_patches_by_id = write.patches().next().is_some();
        let demands = Demands { has_patches_by_id, unchanged_since: since, ..Demands::default() };
        // The sender has seen the snapshot that its condition names.
        let sent = match (target.sent, since) {
            (Sent::After(position), Some(since)) => Sent::After(position.max(since)),
            (Sent::Now, _) | (_, Some(Snapshot(0))) => Sent::Now,
            (_, Some(since)) => Sent::After(date_of(since, &self.log.cluster_state(), target.collection)),
            (sent, None) => sent,
        };
        let target = WriteTarget { sent, ..target };
        if since.is_some() {
            require_few_ids("if_unchanged_since", write.changes.len())?;
        }
        if !has_patches_by_id && (since.is_none() || name.is_none()) {
            return self.commit_write(target, write, name.as_deref().map(IdempotencyKey::new), demands).await;
        }
        let (write, changes) = self.salted(write).await;
        let request =
            since.map_or(changes, |since| Digest::of_fields([&changes.0[..], &since.0.to_le_bytes()]));
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, request));
        self.commit_write(target, write, key, demands).await
    }

    /// Patches every document that passes a filter, as one write. Returns the write's number, and how many
    /// documents were patched.
    pub async fn patch_by_filter(
        &self,
        target: WriteTarget<'_>,
        patch: PatchByFilter,
    ) -> Result<(Snapshot, u64)> {
        let (name, request) = (target.key(), patch.request);
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, request));
        let (write, choice, _memory) = match self.resolve(target, patch).await {
            Ok(resolved) => resolved,
            Err(error) => return self.first_patch_or(error, target, request).await,
        };
        let count = write.changes.len() as u64;
        let demands = Demands { choice: Some(choice), ..Demands::default() };
        let number = self.commit_write(target, write, key, demands).await?;
        if key.is_none() { Ok((number, count)) } else { self.with_count(target, number).await }
    }

    /// The answer to an earlier try of the patch by filter whose digest is `request`, or else `error`.
    pub async fn first_patch_or(
        &self,
        error: Error,
        target: WriteTarget<'_>,
        request: Digest,
    ) -> Result<(Snapshot, u64)> {
        self.with_count(target, self.first_answer_or(error, target, request).await?).await
    }

    /// With an idempotency key, the number may be that of an earlier try, which may have chosen other documents. So
    /// the shards are asked for the count.
    async fn with_count(&self, target: WriteTarget<'_>, number: Snapshot) -> Result<(Snapshot, u64)> {
        let count = self.searcher.write_size(target.collection, number).await.map_err(|error| {
            let message = format!("the patch is write {number}, but it could not be counted: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })?;
        Ok((number, count))
    }

    /// Salts the write's patches. It also returns the digest that the write had before, which is the same for
    /// every try and so identifies a retry.
    async fn salted(&self, mut write: Write) -> (Write, Digest) {
        let is_quick = write.changes.len() <= QUICK_CHANGES && write.patches().count() == write.changes.len();
        let seed = self.replication.writer.salt();
        let salt = move || {
            let request = write.digest();
            write.salt(seed);
            (write, request)
        };
        if is_quick { salt() } else { self.env.compute_in(Lane::Long, salt).await }
    }

    /// Builds a write with a salted patch for each document that the filter chooses. It also returns where
    /// the choice was made, and the memory that was reserved for coordinating the patches.
    async fn resolve(
        &self,
        target: WriteTarget<'_>,
        patch: PatchByFilter,
    ) -> Result<(Write, Choice, Vec<Charge>)> {
        let collection = target.collection;
        if let Some(snapshot) = patch.listing.snapshot.filter(|_| target.left_out.is_none()) {
            // Otherwise the count, or the refusal of a hidden document, would tell what that document holds.
            let grant = Grant { access_filter: target.access_filter.cloned(), ..Grant::EVERYTHING };
            self.searcher.check_snapshot(collection, snapshot, &grant).await?;
        }
        let before = self.collection(collection).await?;
        before.require_writable()?;
        let after = before.last_write;
        let edit = before.schema.validate_edit(&patch.edit)?;
        let values: usize = edit.operations().map(|(_, operation)| operation.values()).sum();
        let most = MAX_PATCHED_DOCUMENTS.min(MAX_PATCHED_VALUES / values.max(1) as u64);
        let (ids, memory) = self.list(target, patch.listing, most).await?;
        let seed = self.replication.writer.salt();
        let patches = move || {
            if ids.iter().map(DocId::json_bytes).sum::<usize>() > MAX_PATCHED_ID_BYTES {
                return Err(too_large(format!("their ids take over {} MiB", MAX_PATCHED_ID_BYTES >> 20)));
            }
            let changes = ids.into_iter().map(|id| Change::Patch(Patch::new(id, patch.edit.clone())));
            let mut write = Write::new(changes.collect());
            write.salt(seed);
            Ok((write, Choice { collection: before.id, after }, memory))
        };
        self.env.compute_in(Lane::Long, patches).await
    }

    /// Pages through a listing at one snapshot and returns all its ids. It fails with `too_large` if there
    /// are more than `most`.
    async fn list(
        &self,
        target: WriteTarget<'_>,
        listing: Search,
        most: u64,
    ) -> Result<(Vec<DocId>, Vec<Charge>)> {
        let is_fresh = listing.snapshot.is_none();
        let mut reserve_full_pages = target.reserve_full_pages;
        let k = if reserve_full_pages.is_some() { WriteTarget::FEW_DOCUMENTS } else { Search::MAX_K };
        let mut page = Search { k, count: true, ..listing };
        let mut ids = Vec::new();
        let mut memory = Vec::new();
        loop {
            let options = Options { left_out: target.left_out.cloned(), ..Options::default() };
            let answer = self.searcher.search(target.collection, page.clone(), options).boxed().await;
            let answer = answer.map_err(|error| match error.code {
                ErrorCode::SnapshotPurged if is_fresh && page.snapshot.is_some() => {
                    Error { code: ErrorCode::Incomplete, ..error }
                }
                _ => error,
            })?;
            let count = answer.count.expect("the count was asked for");
            if count > most {
                return Err(too_large(format!("there are {count}, and this patch can take {most}")));
            }
            if let Some(reserve) = reserve_full_pages.take().filter(|_| count > page.k.into()) {
                reserve()?;
                page.k = Search::MAX_K;
                continue;
            }
            // The memory is reserved page by page, because a request of a hundred bytes can grow to hundreds
            // of megabytes here.
            let bytes =
                answer.hits.iter().map(|hit| BYTES_PER_PATCH + COPIES_OF_AN_ID * hit.key.id.as_str().len());
            memory.push(self.env.memory.reserve(bytes.sum::<usize>() as u64, Purpose::Growth)?);
            page.snapshot = Some(answer.snapshot);
            page.after = answer.hits.last().map(|hit| hit.key.clone());
            ids.extend(answer.hits.into_iter().map(|hit| hit.key.id));
            if ids.len() as u64 >= count || page.after.is_none() {
                return Ok((ids, memory));
            }
        }
    }

    /// Returns the number of an earlier try with the same key if there was one, and otherwise `error`.
    /// Preparing a write can fail on a retry although the first try succeeded and took effect.
    pub(crate) async fn first_answer_or(
        &self,
        error: Error,
        target: WriteTarget<'_>,
        request: Digest,
    ) -> Result<Snapshot> {
        use ErrorCode::*;
        let (error, name) = (as_write_error(error), target.key());
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, request));
        let Some(key) = key.filter(|_| !matches!(error.code, Overloaded | NoQuorum)) else {
            return Err(error);
        };
        self.replication.writer.first_answer(target.collection, key).await.unwrap_or(Err(error))
    }

    /// Commits the write, provided that it isn't late, its demands are met and the access filter allows it.
    pub(crate) async fn commit_write(
        &self,
        target: WriteTarget<'_>,
        write: Write,
        key: Option<IdempotencyKey<'_>>,
        demands: Demands,
    ) -> Result<Snapshot> {
        let WriteTarget { collection, sent, access_filter, may_hide, credential, sender_check, .. } = target;
        let guard = Some(self.guard(Dated(collection, sent)));
        let (write, demands) =
            (Write { author: target.author.cloned(), ..write }, Demands { may_hide, ..demands });
        let write = match demands.has_reserved {
            true => write,
            false => self.replication.reservations.give_way(collection, write).await,
        };
        let plain =
            Conditions { sender_check, guard, salts_upserts: true, credential, ..Conditions::default() };
        if access_filter.is_none() && demands.are_none() {
            return self.replication.writer.write_if(collection, write, key, &plain).await;
        }
        let mut presumed = Vec::from_iter(target.filter_made_for);
        let found;
        let access_filter = match access_filter {
            Some(access_filter) => {
                found = self.collection(collection).await?;
                presumed.push(found.id);
                Some(access_filter.validate(&found.schema)?)
            }
            None => None,
        };
        let preconditions = Preconditions::new(self, collection, &write, demands, access_filter, presumed)
            .await?
            .for_person(target.author.and_then(|author| author.by.as_ref()), target.group_grant);
        let check = |cluster_state| preconditions.check(cluster_state).map_err(as_write_error).boxed();
        let room = |cluster_state| preconditions.check_room(cluster_state).map_err(as_write_error).boxed();
        let last_purge =
            demands.last_purge.filter(|_| self.log.cluster_state().version() >= tideline_model::Version::V8);
        let conditions = &Conditions { check: Some(&check), room_check: Some(&room), last_purge, ..plain };
        match demands.validated_for {
            Some(_) => self.replication.writer.write_validated_if(collection, write, key, conditions).await,
            None => self.replication.writer.write_if(collection, write, key, conditions).await,
        }
    }
}

/// The date of a write whose sender has seen this snapshot. The newest one of a restored collection can be from before
/// its name's drop.
fn date_of(snapshot: Snapshot, cluster_state: &ClusterState, name: &str) -> Snapshot {
    let origin = cluster_state.collection(name).ok().and_then(|it| it.origin.as_ref());
    let has_seen_all = origin.is_some_and(|it| snapshot >= it.last_write);
    snapshot.max(cluster_state.dropped_at(name).filter(|_| has_seen_all).unwrap_or_default())
}

/// Only searches fail with `incomplete`. For a write, a look-up that was cut off is reported as a shard that
/// did not answer.
pub(crate) fn as_write_error(error: Error) -> Error {
    match error.code {
        ErrorCode::Incomplete => Error { code: ErrorCode::ShardUnavailable, ..error },
        _ => error,
    }
}

fn too_large(why: String) -> Error {
    Error::new(ErrorCode::TooLarge, format!("too many documents pass the filter: {why}. Patch them in parts"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_never_fails_as_incomplete() {
        let code = |code| as_write_error(Error::new(code, "cut off")).code;
        assert_eq!(code(ErrorCode::Incomplete), ErrorCode::ShardUnavailable);
        assert_eq!(code(ErrorCode::NoQuorum), ErrorCode::NoQuorum);
    }
}
