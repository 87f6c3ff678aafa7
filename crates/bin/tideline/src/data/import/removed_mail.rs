//! Finds the mail that was deleted or purged from a collection, which an import must not add again unasked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tideline_api::{FilterBody, SnapshotRange, VersionsRequest};
use tideline_model::{DocId, ErrorCode, Snapshot};
use tokio::sync::OnceCell;

use crate::data::Remote;

const NOT_TOLD: &str = "can't find out whether this mail was deleted, which a node of 0.3.0 or earlier doesn't answer; \
                        finish any upgrade and try again, or give --bring-back deleted to add it in any case";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Removal {
    Deleted,
    Purged,
}

/// What is known of whether the collection has had the mail before.
#[derive(Clone, Copy, PartialEq)]
pub enum Novelty {
    /// The flags allow only mail that the collection lacks. A resume of such an import is as new as its first run was.
    GivenAsNew,
    /// It has a custodian, and none of it has been found so far.
    Unknown,
    /// The user has said that it is the same mail again, or some of it has been found.
    Repeat,
}

/// For each id that has had a document, ranges of the snapshots that showed it.
type Lifetimes = BTreeMap<DocId, Vec<SnapshotRange>>;

/// Those of the ids that had a document once, and have none now, unless they are to be brought back. It fails if
/// the key may not be told of them all, and there is reason to think that there are some.
pub async fn removed(
    remote: &Remote,
    ids: BTreeSet<DocId>,
    brings_back: &[Removal],
    novelty: Novelty,
    has_hidden_deletions: &OnceCell<bool>,
) -> Result<BTreeSet<DocId>> {
    let ids = Vec::from_iter(ids);
    let lifetimes = match remote.versions(&ids, Snapshot(0)).await? {
        None => previewed(remote, &ids).await?,
        versions => versions,
    };
    let may_be_untold = match lifetimes {
        _ if ids.is_empty() => false,
        None if novelty != Novelty::GivenAsNew => true,
        _ => is_confined(remote).await?,
    };
    if may_be_untold {
        refuse_in_doubt(remote, brings_back, novelty, has_hidden_deletions).await?;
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

/// Whether a document that passed the filter may have been deleted. A node of 0.3.0 can't tell.
pub async fn may_have_deleted(remote: &Remote, filter: FilterBody) -> Result<bool> {
    let request = &VersionsRequest { ids: Vec::new(), since: Snapshot(0), deleted: Some(filter) };
    match remote.nodes.with_retries(|node| async move { node.versions(&remote.name, request).await }).await {
        Err(failure) if failure.code() == Some(ErrorCode::NotFound) => Ok(false),
        answer => Ok(answer.context(NOT_TOLD)?.deleted == Some(true)),
    }
}

/// A key that had to give `--bring-back deleted` for every new custodian would also bring back what it is told of.
async fn refuse_in_doubt(
    remote: &Remote,
    brings_back: &[Removal],
    novelty: Novelty,
    has_hidden_deletions: &OnceCell<bool>,
) -> Result<()> {
    // No document passes an empty `or`, so this asks only whether one was hidden from the key and deleted.
    let ask = || may_have_deleted(remote, FilterBody::Or(Vec::new()));
    let may_be_deleted = brings_back.contains(&Removal::Deleted)
        || novelty == Novelty::Repeat
        || *has_hidden_deletions.get_or_try_init(ask).await?;
    let doubts = [
        (Removal::Deleted, "deleted", may_be_deleted),
        (Removal::Purged, "purged", has_purges(remote).await?),
    ];
    let doubts = Vec::from_iter(doubts.into_iter().filter(|(.., is_likely)| *is_likely));
    ensure!(
        doubts.iter().all(|(removal, ..)| brings_back.contains(removal)),
        "this key can't tell whether mail that {} lacks was removed from it; \
         use an admin key, or give --bring-back {} to add it in any case",
        remote.name,
        Vec::from_iter(doubts.iter().map(|(_, name, _)| *name)).join(",")
    );
    Ok(())
}

/// How a document went that the snapshot had.
async fn removal(remote: &Remote, id: &DocId, snapshot: Snapshot) -> Result<Removal> {
    match remote.document(id, Some(snapshot)).await {
        Err(failure) if failure.code() == Some(ErrorCode::SnapshotPurged) => Ok(Removal::Purged),
        // The snapshot may be closed to a key with a filter or scopes, which is never told of purged mail.
        Err(failure) if failure.code() == Some(ErrorCode::Forbidden) => Ok(Removal::Deleted),
        found => Ok(found.map(|_| Removal::Deleted)?),
    }
}
