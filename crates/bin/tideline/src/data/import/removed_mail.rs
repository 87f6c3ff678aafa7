//! Finds the mail that was deleted or purged from a collection, which an import must not add again unasked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tideline_api::SnapshotRange;
use tideline_model::{DocId, ErrorCode, Snapshot};

use crate::data::Remote;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Removal {
    Deleted,
    Purged,
}

/// For each id that has had a document, ranges of the snapshots that showed it.
type Lifetimes = BTreeMap<DocId, Vec<SnapshotRange>>;

/// Those of the ids that had a document once, and have none now, unless they are to be brought back. It fails if
/// the key may not be told of them all, unless the mail is given as new.
pub async fn removed(
    remote: &Remote,
    ids: BTreeSet<DocId>,
    brings_back: &[Removal],
    is_given_as_new: bool,
) -> Result<BTreeSet<DocId>> {
    let ids = Vec::from_iter(ids);
    let lifetimes = match remote.versions(&ids, Snapshot(0)).await? {
        None => previewed(remote, &ids).await?,
        versions => versions,
    };
    if !ids.is_empty() && !is_given_as_new && (lifetimes.is_none() || is_confined(remote).await?) {
        refuse_in_doubt(remote, brings_back).await?;
    }
    let mut removed = BTreeSet::new();
    for (id, ranges) in lifetimes.unwrap_or_default() {
        if let Some(last) = ranges.last().and_then(|range| range.last)
            && (brings_back.is_empty() || !brings_back.contains(&removal(remote, &id, last).await?))
        {
            removed.insert(id);
        }
    }
    Ok(removed)
}

/// Asks a node that is too old to list versions. It is `None` unless the key is an admin's.
async fn previewed(remote: &Remote, ids: &[DocId]) -> Result<Option<Lifetimes>> {
    let mut lifetimes = Lifetimes::new();
    let mut groups = vec![ids];
    while let Some(group) = groups.pop() {
        let ask =
            |node: tideline_client::Client| async move { node.preview_purge(&remote.name, group).await };
        let preview = match remote.nodes.with_retries(ask).await {
            Err(failure) if failure.code() == Some(ErrorCode::Forbidden) => return Ok(None),
            preview => preview?,
        };
        match group {
            _ if preview.documents == 0 => {}
            [id] => _ = lifetimes.insert(id.clone(), preview.unsearchable),
            _ => groups.extend(group.chunks(group.len().div_ceil(2))),
        }
    }
    Ok(Some(lifetimes))
}

/// Such a key is not told of mail that was hidden from it before it was deleted, nor of any that was purged.
async fn is_confined(remote: &Remote) -> Result<bool> {
    let key = remote.key().await?;
    Ok(key.filter.is_some() || key.scopes.is_some())
}

pub async fn has_purges(remote: &Remote) -> Result<bool> {
    let collection = remote.nodes.with_retries(|node| async move { node.collection(&remote.name).await });
    Ok(collection.await?.last_purge.0 > 0)
}

async fn refuse_in_doubt(remote: &Remote, brings_back: &[Removal]) -> Result<()> {
    let has_purges = has_purges(remote).await?;
    ensure!(
        brings_back.contains(&Removal::Deleted) && (!has_purges || brings_back.contains(&Removal::Purged)),
        "this key can't tell whether mail that {} lacks was removed from it; \
         use an admin key, or give --bring-back {} to add it in any case",
        remote.name,
        if has_purges { "deleted,purged" } else { "deleted" }
    );
    Ok(())
}

/// How a document went that the snapshot had.
async fn removal(remote: &Remote, id: &DocId, snapshot: Snapshot) -> Result<Removal> {
    match remote.document(id, Some(snapshot)).await {
        Err(failure) if failure.code() == Some(ErrorCode::SnapshotPurged) => Ok(Removal::Purged),
        found => Ok(found.map(|_| Removal::Deleted)?),
    }
}
