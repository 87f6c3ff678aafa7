//! A client's writes, with what must be looked up before them: that the documents to patch exist,
//! which ones a patch by filter chooses, and that a key with a filter stays within it.

use std::collections::BTreeMap;

use futures::FutureExt;
use tideline_model::{
    AdmittedWall, Change, Digest, DocId, Error, ErrorCode, Patch, PatchByFilter, Presence, Result, Search,
    Snapshot, Wall, Write,
};
use tideline_replication::{Checked, IdempotencyKey};
use tideline_search::Options;

use crate::Node;

/// The most documents that one patch by filter may choose.
pub const MAX_PATCHED_DOCUMENTS: u64 = 1 << 20;
/// The most that their ids may take in JSON. A write is never divided, so it must fit in one file of an archive.
const MAX_PATCHED_ID_BYTES: usize = 128 << 20;
/// The most values that it may give them in all, since replicas hold each one in memory.
const MAX_PATCHED_VALUES: u64 = 32 * MAX_PATCHED_DOCUMENTS;
/// Hashing a write of no more changes than this takes less time than a change of threads.
const QUICK_CHANGES: usize = 16;

/// Where a write goes, and under whose keys.
#[derive(Clone, Copy)]
pub struct Writer<'a> {
    pub collection: &'a str,
    pub idempotency_key: Option<&'a str>,
    /// The filter that the API key forces.
    pub wall: Option<&'a Wall>,
}

impl Writer<'_> {
    /// Behind another wall the same key is another key, or a conflict would tell of its use.
    fn key(&self) -> Option<String> {
        let key = self.idempotency_key?;
        Some(self.wall.map_or_else(|| key.to_owned(), |wall| format!("{}/{key}", wall.digest())))
    }
}

impl Node {
    /// Refused whole if a document to patch doesn't exist. Behind a wall it is also refused unless the wall
    /// admits each new version, and each that is replaced or deleted.
    pub async fn write(&self, writer: Writer<'_>, write: Write) -> Result<Snapshot> {
        let name = writer.key();
        if write.patches().next().is_none() {
            return self.commit_write(writer, write, name.as_deref().map(IdempotencyKey::new)).await;
        }
        let (write, request) = self.salted(write).await;
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, request));
        match self.require_patched_documents(writer, &write).await {
            Ok(()) => self.commit_write(writer, write, key).await,
            Err(error) => self.first_answer_or(error, writer, key).await,
        }
    }

    /// Returns the write's number, and how many documents the filter chose.
    pub async fn patch_by_filter(&self, writer: Writer<'_>, patch: PatchByFilter) -> Result<(Snapshot, u64)> {
        let name = writer.key();
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, patch.request));
        let number = match self.resolve(writer.collection, patch).await {
            Ok(write) => {
                let count = write.changes.len() as u64;
                let number = self.commit_write(writer, write, key).await?;
                if key.is_none() {
                    return Ok((number, count));
                }
                number
            }
            Err(error) => self.first_answer_or(error, writer, key).await?,
        };
        // The number may be that of an earlier try, which chose other documents.
        let count = self.searcher.write_size(writer.collection, number).await.map_err(|error| {
            let message = format!("the patch is write {number}, but it could not be counted: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })?;
        Ok((number, count))
    }

    /// The write with salts in its patches, and its digest without them, which is the same for every try.
    async fn salted(&self, mut write: Write) -> (Write, Digest) {
        let is_quick = write.changes.len() <= QUICK_CHANGES && write.patches().count() == write.changes.len();
        let seed = self.replication.salt();
        let salt = move || {
            let request = write.digest();
            write.salt(seed);
            (write, request)
        };
        if is_quick { salt() } else { self.host.blocking(salt).await }
    }

    /// A document beyond the wall is absent, in the same words as one that is.
    async fn require_patched_documents(&self, writer: Writer<'_>, write: &Write) -> Result<()> {
        let ids: Vec<DocId> = write.patches().map(|patch| patch.id.clone()).collect();
        let filter = match writer.wall {
            Some(wall) => {
                Some(wall.under(&self.collection(writer.collection).await?.schema)?.filter().clone())
            }
            None => None,
        };
        let (_, presence) = self.searcher.presence(writer.collection, &ids, filter.as_ref()).await?;
        let Some(place) = presence.iter().position(|&presence| presence != Presence::Passes) else {
            return Ok(());
        };
        // If the write is malformed as well, that is the more useful thing to be told.
        let (schema, write) = (self.collection(writer.collection).await?.schema.clone(), write.clone());
        self.host.blocking(move || schema.admit_write(write)).await?;
        let message =
            format!("patch[{place}]: {} has no document {:?}", writer.collection, ids[place].as_str());
        Err(Error::new(ErrorCode::NotFound, message))
    }

    /// The salted patches of the documents that the filter chooses.
    async fn resolve(&self, collection: &str, patch: PatchByFilter) -> Result<Write> {
        let edit = self.collection(collection).await?.schema.admit_edit(&patch.edit)?;
        let values: usize = edit.operations().map(|(_, operation)| operation.values()).sum();
        let most = MAX_PATCHED_DOCUMENTS.min(MAX_PATCHED_VALUES / values.max(1) as u64);
        let ids = self.list(collection, patch.listing, most).await?;
        let seed = self.replication.salt();
        let patches = move || {
            if ids.iter().map(DocId::json_bytes).sum::<usize>() > MAX_PATCHED_ID_BYTES {
                return Err(too_large(format!("their ids take over {} MiB", MAX_PATCHED_ID_BYTES >> 20)));
            }
            let changes = ids.into_iter().map(|id| Change::Patch(Patch::new(id, patch.edit.clone())));
            let mut write = Write { changes: changes.collect() };
            write.salt(seed);
            Ok(write)
        };
        self.host.blocking(patches).await
    }

    /// All ids of a listing, from one snapshot, unless there are more than `most`.
    async fn list(&self, collection: &str, listing: Search, most: u64) -> Result<Vec<DocId>> {
        let is_fresh = listing.snapshot.is_none();
        let mut page = Search { k: Search::MAX_K, count: true, ..listing };
        let mut ids = Vec::new();
        loop {
            let answer = self.searcher.search(collection, page.clone(), Options::default()).await;
            let answer = answer.map_err(|error| match error.code {
                ErrorCode::SnapshotPurged if is_fresh => Error { code: ErrorCode::Incomplete, ..error },
                _ => error,
            })?;
            let count = answer.count.expect("the count was asked for");
            if count > most {
                return Err(too_large(format!("there are {count}, and this patch can take {most}")));
            }
            page.snapshot = Some(answer.snapshot);
            page.after = answer.hits.last().map(|hit| hit.key.clone());
            ids.extend(answer.hits.into_iter().map(|hit| hit.key.id));
            if ids.len() as u64 >= count || page.after.is_none() {
                return Ok(ids);
            }
        }
    }

    /// A look-up can fail on a retry although it passed on the first try, which then took effect.
    async fn first_answer_or(
        &self,
        error: Error,
        writer: Writer<'_>,
        key: Option<IdempotencyKey<'_>>,
    ) -> Result<Snapshot> {
        use ErrorCode::*;
        let error = as_write_error(error);
        let Some(key) = key.filter(|_| !matches!(error.code, InvalidRequest | Overloaded | NoQuorum)) else {
            return Err(error);
        };
        self.replication.first_answer(writer.collection, key).await.unwrap_or(Err(error))
    }

    async fn commit_write(
        &self,
        writer: Writer<'_>,
        write: Write,
        key: Option<IdempotencyKey<'_>>,
    ) -> Result<Snapshot> {
        let Some(wall) = writer.wall else {
            return self.replication.write_if(writer.collection, write, key, None).await;
        };
        let schema = self.collection(writer.collection).await?.schema.clone();
        let wall = wall.under(&schema)?;
        let is_outside = |change: &&Change| matches!(change, Change::Upsert(new) if !wall.admits(new));
        if let Some(change) = write.changes.iter().find(is_outside) {
            return Err(outside("the new version of", change.id()));
        }
        let guard = WallGuard::new(self, writer.collection, wall, &write);
        let check = || guard.check().map(|checked| checked.map_err(as_write_error)).boxed();
        self.replication.write_if(writer.collection, write, key, Some(&check)).await
    }
}

/// What has to hold, at the moment of its commit, for a write by a key with a filter.
struct WallGuard<'a> {
    node: &'a Node,
    collection: &'a str,
    wall: AdmittedWall<'a>,
    ids: Vec<DocId>,
    /// The patches that name an attribute which the wall tests, and so may move a document across it.
    moving: BTreeMap<DocId, Patch>,
}

impl<'a> WallGuard<'a> {
    fn new(node: &'a Node, collection: &'a str, wall: AdmittedWall<'a>, write: &Write) -> Self {
        let tested = wall.attributes();
        let may_move = |patch: &&Patch| patch.edit.operations().any(|(name, _)| tested.contains(name));
        let moving =
            write.patches().filter(may_move).map(|patch| (patch.id.clone(), patch.clone())).collect();
        let ids = write.changes.iter().map(|change| change.id().clone()).collect();
        Self { node, collection, wall, ids, moving }
    }

    async fn check(&self) -> Result<Checked> {
        let searcher = &self.node.searcher;
        let (at, presence) = searcher.presence(self.collection, &self.ids, Some(self.wall.filter())).await?;
        if let Some(place) = presence.iter().position(|&presence| presence == Presence::Fails) {
            return Err(outside("the current version of", &self.ids[place]));
        }
        // This reads a snapshot no older than `at`. If it differs in what matters, the commit is refused.
        if !self.moving.is_empty() {
            let ids: Vec<DocId> = self.moving.keys().cloned().collect();
            for mut document in searcher.attributes(self.collection, &ids).await?.1 {
                self.moving[&document.id].edit.apply(&mut document.attributes);
                if !self.wall.admits(&document) {
                    return Err(outside("the patched version of", &document.id));
                }
            }
        }
        Ok(Checked { at, attributes: self.wall.attributes() })
    }
}

/// `incomplete` is for searches. To a writer, a look-up that was cut off is a shard that did not answer.
fn as_write_error(error: Error) -> Error {
    match error.code {
        ErrorCode::Incomplete => Error { code: ErrorCode::ShardUnavailable, ..error },
        _ => error,
    }
}

fn too_large(why: String) -> Error {
    Error::new(ErrorCode::TooLarge, format!("too many documents pass the filter: {why}. Patch them in parts"))
}

fn outside(which: &str, id: &DocId) -> Error {
    let id: String = id.as_str().chars().take(DocId::MAX_BYTES).collect();
    Error::new(ErrorCode::Forbidden, format!("{which} {id:?} is outside this key's filter"))
}
