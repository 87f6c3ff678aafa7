//! Tells before a closing whether the collection could be opened again.
//!
//! An opening replays the whole history, so for a while it needs the memory of the most documents that the collection has ever
//! had. Closing frees only that of those which it has now.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tideline_client::{CollectionBody, Failover};
use tideline_model::{Change, Digest, Snapshot};

use crate::block::{Head, WriteHeads};
use crate::plan::repeat;
use crate::reader::Reader;

/// What a document takes in a replica's memory, besides half a byte for each dimension.
const DOCUMENT_BYTES: u64 = 256;
/// A node that lacks less than this is full, whatever the collection's past, and closing is how it makes room.
const LEAST_BYTES: u64 = 16 << 20;
/// About so many changes are replayed. They are all those of some ids.
const SAMPLE: u64 = 1 << 16;

/// Fails if no node has the room for its share of the documents that the collection once had besides today's.
pub async fn require_room_to_open(
    nodes: &Failover,
    collection: &CollectionBody,
    reader: &Reader,
) -> Result<()> {
    let bytes = DOCUMENT_BYTES + u64::from(collection.dimensions.unwrap_or_default()) / 2;
    if reader.changes().saturating_mul(bytes) <= LEAST_BYTES {
        return Ok(());
    }
    let usage = repeat(nodes, |node| async move { node.usage().await }).await?.nodes;
    // Documents may take three quarters of a node's limit.
    let room =
        usage.values().map(|it| (it.memory_limit_bytes / 4 * 3).saturating_sub(it.memory_used_bytes)).max();
    let (room, replicas) = (room.unwrap_or_default(), u64::from(collection.replicas));
    let holders = (u64::from(collection.shards) * replicas).min(usage.len() as u64).max(replicas);
    let share_of = |documents: u64| documents.saturating_mul(bytes * replicas) / holders;
    let fits = |documents| share_of(documents) <= room.max(LEAST_BYTES);
    if fits(reader.changes()) {
        return Ok(());
    }
    let (most, now) = count_documents(reader).await?;
    ensure!(
        fits(most - now) || most < 2 * now,
        "{} could not be opened again on these nodes. It once had about {most} documents, and an opening replays that, which takes \
         about {} MiB more memory on a node than closing frees. None has over {} MiB to spare. Raise their limits, or \
         close it with `tideline collection close --without-room`",
        collection.name,
        share_of(most - now) >> 20,
        room >> 20
    );
    Ok(())
}

/// Estimates how many documents the collection has had at most, and how many it has now.
async fn count_documents(reader: &Reader) -> Result<(u64, u64)> {
    let (one_in, mut changes) = (reader.changes().div_ceil(SAMPLE), Vec::new());
    for place in 0..reader.runs().len() {
        let (reader, blocks) = (reader.clone(), reader.blocks(place).await?);
        let sample = move || {
            let mut sampled = Vec::new();
            for block in &blocks {
                sampled
                    .extend(reader.heads_in(place, block)?.iter().flat_map(|write| sample_of(write, one_in)));
            }
            anyhow::Ok(sampled)
        };
        changes.extend(tokio::task::spawn_blocking(sample).await??);
    }
    changes.sort_unstable();
    let (mut live, mut most) = (BTreeSet::new(), 0);
    for (_, is_added, id) in changes {
        _ = if is_added { live.insert(id) } else { live.remove(&id) };
        most = most.max(live.len());
    }
    Ok((most as u64 * one_in, live.len() as u64 * one_in))
}

/// The write's number, whether the change adds a document, and the hash of its id.
fn sample_of(write: &WriteHeads, one_in: u64) -> impl Iterator<Item = (Snapshot, bool, u64)> {
    write.heads.iter().filter_map(move |Head { change, has_body }| {
        let id = u64::from_le_bytes(*Digest::of_fields([change.id().as_str().as_bytes()]).0.first_chunk()?);
        let counts = *has_body || matches!(change, Change::Delete(_) | Change::Purge(_));
        (counts && id.is_multiple_of(one_in)).then_some((write.at.number, *has_body, id))
    })
}
