//! Tells before a closing whether the collection could be opened again.
//!
//! An opening replays the whole history, so for a while it needs the memory of the most documents that the collection has ever
//! had. Closing frees only that of those which it has now.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tideline_client::{CollectionBody, Failover};
use tideline_model::{Change, Digest, ErrorCode, Snapshot};

use crate::block::{Head, WriteHeads};
use crate::plan::repeat;
use crate::reader::Reader;

/// What a document takes in a replica's memory, besides five bits for each dimension. Both are a little more than was measured.
const DOCUMENT_BYTES: u64 = 384;
/// The batches that are being indexed take an eighth of a node's limit, up to this.
const MOST_BATCH_BYTES: u64 = 256 << 20;
/// A node that lacks less than this is full, whatever the collection's past, and closing is how it makes room.
const LEAST_BYTES: u64 = 4 << 20;
/// About so many changes are replayed. They are all those of some ids.
const SAMPLE: u64 = 1 << 16;

/// Fails unless enough nodes have the room for their shares of the documents that the collection once had besides today's.
pub async fn require_room_to_open(
    nodes: &Failover,
    collection: &CollectionBody,
    reader: &Reader,
) -> Result<()> {
    let bytes = DOCUMENT_BYTES + u64::from(collection.dimensions.unwrap_or_default()) * 5 / 8;
    if reader.changes().saturating_mul(bytes) <= LEAST_BYTES {
        return Ok(());
    }
    let rooms = match repeat(nodes, |node| async move { node.usage().await }).await {
        Err(failure) if failure.code() == Some(ErrorCode::Forbidden) => Vec::new(),
        usage => {
            usage?.nodes.values().map(|it| room_of(it.memory_used_bytes, it.memory_limit_bytes)).collect()
        }
    };
    let (shards, replicas) = (u64::from(collection.shards), u64::from(collection.replicas));
    let holders = (shards * replicas).min(rooms.len() as u64).max(replicas);
    let (share_of, room) = (
        |documents: u64| documents.saturating_mul(bytes * replicas) / holders,
        least_of_best(&rooms, holders),
    );
    let fits = |documents| share_of(documents) <= room.max(LEAST_BYTES);
    if fits(reader.changes()) {
        return Ok(());
    }
    let (most, now) = count_documents(reader).await?;
    let lack = match rooms.is_empty() {
        true => "This key can't see how much they have to spare. Use one for all collections".to_owned(),
        false => format!("Too few have over {} MiB to spare. Raise their limits", room >> 20),
    };
    ensure!(
        fits(most - now),
        "{} could not be opened again on these nodes. It once had about {most} documents, and an opening replays that, which takes \
         about {} MiB more memory on a node than closing frees. {lack}, or close it with \
         `tideline collection close --without-room`",
        collection.name,
        share_of(most - now) >> 20,
    );
    Ok(())
}

/// Documents may take three quarters of a node's limit, together with the batches that bring them.
fn room_of(used_bytes: u64, limit_bytes: u64) -> u64 {
    (limit_bytes / 4 * 3).saturating_sub(used_bytes + (limit_bytes / 8).min(MOST_BATCH_BYTES))
}

/// The room that each of so many nodes has. An opening stops at the fullest of them.
fn least_of_best(rooms: &[u64], count: u64) -> u64 {
    let mut rooms = rooms.to_vec();
    rooms.sort_unstable();
    rooms.into_iter().rev().take(count as usize).min().unwrap_or_default()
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

#[cfg(test)]
mod tests {
    use super::*;

    /// On a node of 128 MiB, an opening stopped once 89.6 MB were in use.
    #[test]
    fn the_room_is_that_of_the_fullest_holder_less_its_batches() {
        let rooms = [10_000_000, 89_600_000, 50_000_000].map(|used| room_of(used, 128 << 20));
        assert_eq!([1, 2, 3].map(|holders| least_of_best(&rooms, holders)), [rooms[0], rooms[2], 0]);
    }
}
