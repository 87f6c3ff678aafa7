//! A client's writes. Patches get their salts here, and a patch by filter becomes patches by id.

use futures::{FutureExt, TryFutureExt};
use tideline_model::{
    AccessFilter, Change, Digest, DocId, Error, ErrorCode, Patch, PatchByFilter, Result, Search, Snapshot,
    Write,
};
use tideline_replication::IdempotencyKey;
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::Lane;
use tideline_search::Options;

use crate::Node;
use crate::preconditions::Preconditions;

/// The most documents that one patch by filter may choose.
pub const MAX_PATCHED_DOCUMENTS: u64 = 1 << 20;
/// The most that their ids may take in JSON. A write is never divided, so it must fit in one file of an archive.
const MAX_PATCHED_ID_BYTES: usize = 128 << 20;
/// The most values that it may give them in all, since replicas hold each one in memory.
const MAX_PATCHED_VALUES: u64 = 32 * MAX_PATCHED_DOCUMENTS;
/// What a patch takes on its coordinator, beside its id: as a change, and again in its shard's share and part.
const BYTES_PER_PATCH: usize = 384;
const COPIES_OF_AN_ID: usize = 3;
/// Hashing a write of no more changes than this takes less time than a change of threads.
const QUICK_CHANGES: usize = 16;

/// Where a write goes, and under whose keys.
#[derive(Clone, Copy)]
pub struct WriteTarget<'a> {
    pub collection: &'a str,
    pub idempotency_key: Option<&'a str>,
    /// The filter that the API key forces.
    pub access_filter: Option<&'a AccessFilter>,
}

impl WriteTarget<'_> {
    /// Behind another wall the same key is another key, or a conflict would tell of its use.
    fn key(&self) -> Option<String> {
        let key = self.idempotency_key?;
        Some(
            self.access_filter
                .map_or_else(|| key.to_owned(), |access_filter| format!("{}/{key}", access_filter.digest())),
        )
    }
}

impl Node {
    /// Refused whole if a document to patch doesn't exist. Behind a wall it is also refused unless the wall
    /// admits each new version, and each that is replaced or deleted.
    pub async fn write(&self, target: WriteTarget<'_>, write: Write) -> Result<Snapshot> {
        let name = target.key();
        let required: Vec<DocId> = write.patches().map(|patch| patch.id.clone()).collect();
        if required.is_empty() {
            return self
                .commit_write(target, write, name.as_deref().map(IdempotencyKey::new), required)
                .await;
        }
        let (write, request) = self.salted(write).await;
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, request));
        self.commit_write(target, write, key, required).await
    }

    /// Returns the write's number, and how many documents the filter chose.
    pub async fn patch_by_filter(
        &self,
        target: WriteTarget<'_>,
        patch: PatchByFilter,
    ) -> Result<(Snapshot, u64)> {
        let name = target.key();
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, patch.request));
        let number = match self.resolve(target.collection, patch).await {
            Ok((write, _memory)) => {
                let count = write.changes.len() as u64;
                let number = self.commit_write(target, write, key, Vec::new()).await?;
                if key.is_none() {
                    return Ok((number, count));
                }
                number
            }
            Err(error) => self.first_answer_or(error, target, key).await?,
        };
        // The number may be that of an earlier try, which chose other documents.
        let count = self.searcher.write_size(target.collection, number).await.map_err(|error| {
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
        if is_quick { salt() } else { self.env.compute_in(Lane::Long, salt).await }
    }

    /// The salted patches of the documents that the filter chooses, and the memory for coordinating them.
    async fn resolve(&self, collection: &str, patch: PatchByFilter) -> Result<(Write, Vec<Charge>)> {
        let edit = self.collection(collection).await?.schema.validate_edit(&patch.edit)?;
        let values: usize = edit.operations().map(|(_, operation)| operation.values()).sum();
        let most = MAX_PATCHED_DOCUMENTS.min(MAX_PATCHED_VALUES / values.max(1) as u64);
        let (ids, memory) = self.list(collection, patch.listing, most).await?;
        let seed = self.replication.salt();
        let patches = move || {
            if ids.iter().map(DocId::json_bytes).sum::<usize>() > MAX_PATCHED_ID_BYTES {
                return Err(too_large(format!("their ids take over {} MiB", MAX_PATCHED_ID_BYTES >> 20)));
            }
            let changes = ids.into_iter().map(|id| Change::Patch(Patch::new(id, patch.edit.clone())));
            let mut write = Write { changes: changes.collect() };
            write.salt(seed);
            Ok((write, memory))
        };
        self.env.compute_in(Lane::Long, patches).await
    }

    /// All ids of a listing, from one snapshot, unless there are more than `most`.
    async fn list(&self, collection: &str, listing: Search, most: u64) -> Result<(Vec<DocId>, Vec<Charge>)> {
        let is_fresh = listing.snapshot.is_none();
        let mut page = Search { k: Search::MAX_K, count: true, ..listing };
        let mut ids = Vec::new();
        let mut memory = Vec::new();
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
            // A request of a hundred bytes can grow to hundreds of megabytes here.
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

    /// Choosing the documents can fail on a retry although it passed on the first try, which then took effect.
    async fn first_answer_or(
        &self,
        error: Error,
        target: WriteTarget<'_>,
        key: Option<IdempotencyKey<'_>>,
    ) -> Result<Snapshot> {
        use ErrorCode::*;
        let error = as_write_error(error);
        let Some(key) = key.filter(|_| !matches!(error.code, InvalidRequest | Overloaded | NoQuorum)) else {
            return Err(error);
        };
        self.replication.first_answer(target.collection, key).await.unwrap_or(Err(error))
    }

    /// The documents in `required` must exist.
    async fn commit_write(
        &self,
        target: WriteTarget<'_>,
        write: Write,
        key: Option<IdempotencyKey<'_>>,
        required: Vec<DocId>,
    ) -> Result<Snapshot> {
        let WriteTarget { collection, access_filter, .. } = target;
        if access_filter.is_none() && required.is_empty() {
            return self.replication.write_if(collection, write, key, None).await;
        }
        let schema;
        let access_filter = match access_filter {
            Some(access_filter) => {
                schema = self.collection(collection).await?.schema.clone();
                Some(access_filter.validate(&schema)?)
            }
            None => None,
        };
        let preconditions = Preconditions::new(self, collection, &write, required, access_filter)?;
        let check = |cluster_state| preconditions.check(cluster_state).map_err(as_write_error).boxed();
        self.replication.write_if(collection, write, key, Some(&check)).await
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
