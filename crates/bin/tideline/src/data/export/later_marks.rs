//! Checks that no exported document has been marked since the snapshot that the export read.
//!
//! An export reads one snapshot, so what it withholds is judged by that snapshot too. But reviewers go on working,
//! and a mark that they make afterwards is their last word.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tideline_api::{Attribute, FilterBody, HitBody, Included, SearchRequest};
use tideline_model::{Digest, DocId, ErrorCode, Snapshot};

use super::relatives::unwanted;
use crate::data::Remote;
use crate::data::condition::condition;

const PAGE_SIZE: u32 = 10_000;
const CANT_TELL: &str = "nothing was exported, because it can't be told whether documents were marked before they were \
    deleted or replaced. Export the newest snapshot, or add --ignore-later-marks to export this one as it was";

/// What an export has written.
pub struct Exported {
    /// The [`text_digest`] of each document.
    pub documents: BTreeMap<DocId, Option<Digest>>,
    pub scope: Option<Attribute>,
    pub snapshot: Snapshot,
}

/// It is `None` if the text was not asked for.
pub fn text_digest(hit: &HitBody) -> Option<Digest> {
    hit.text.as_ref().map(|text| Digest::of_fields([text.as_bytes()]))
}

/// What an exported document must have at a snapshot to be listed.
#[derive(Clone, Copy, PartialEq)]
enum Same {
    Id,
    Text,
}

/// Fails if an exported document now meets one of the `withheld` conditions or is marked as privileged, and
/// didn't at the export's snapshot. `remote` must have a fresh schema, since the field may be new too.
pub async fn check(
    remote: &Remote,
    exported: &Exported,
    mut withheld: Vec<(String, FilterBody)>,
) -> Result<()> {
    for text in unwanted(&[], &remote.schema) {
        let filter = condition(&text, &remote.schema)?;
        withheld.push((text, filter));
    }
    if withheld.is_empty() {
        return Ok(());
    }
    let listing = SearchRequest { k: Some(1), scope: exported.scope.clone(), ..Default::default() };
    let newest = remote.search(&listing).await?.snapshot;
    let mut gone = departures(remote, exported, Same::Id, newest).await.context(CANT_TELL)?;
    if exported.documents.values().any(Option::is_some) {
        gone.extend(departures(remote, exported, Same::Text, newest).await.context(CANT_TELL)?);
    }
    for (text, filter) in withheld {
        let mut now = meeting(remote, exported, &filter, Same::Id, None).await?;
        // A marked document may have been deleted while the others were looked for.
        now.extend(meeting(remote, exported, &filter, Same::Id, Some(newest)).await?);
        for (last, ids) in &gone {
            now.extend(among(remote, exported, ids, Some(&filter), Same::Id, *last).await?);
            now.extend(in_other_scopes(remote, exported, ids, &filter, newest).await?);
        }
        if now.is_empty() {
            continue;
        }
        let then = meeting(remote, exported, &filter, Same::Id, Some(exported.snapshot)).await?;
        if let Some(id) = now.difference(&then).next() {
            bail!(
                "nothing was exported, because {id} has come under {text} since snapshot {} ({} in all).\n\
                 Export the newest snapshot, or add --ignore-later-marks to export this one as it was",
                exported.snapshot,
                now.difference(&then).count()
            );
        }
    }
    Ok(())
}

/// The exported documents that are no longer the `same` at `newest`, by the last snapshot at which they were.
/// Only that snapshot shows whether they were marked before they went. It is found by halving.
async fn departures(
    remote: &Remote,
    exported: &Exported,
    same: Same,
    newest: Snapshot,
) -> Result<Vec<(Snapshot, BTreeSet<DocId>)>> {
    if newest <= exported.snapshot {
        return Ok(Vec::new());
    }
    let all = exported.documents.keys().cloned().collect();
    let left = among(remote, exported, &all, None, same, newest).await?;
    let mut spans = vec![(exported.snapshot, newest, &all - &left)];
    let mut found = Vec::new();
    while let Some((present, absent, ids)) = spans.pop() {
        let middle = Snapshot(present.0.midpoint(absent.0));
        if middle == present && !ids.is_empty() {
            found.push((present, ids));
        } else if !ids.is_empty() {
            let left = among(remote, exported, &ids, None, same, middle).await?;
            spans.extend([(present, middle, &ids - &left), (middle, absent, left)]);
        }
    }
    Ok(found)
}

/// Those of `ids` that pass `filter` in whatever scope they have at `newest`. A key that is confined to scopes
/// asks only those, since it is refused the export's snapshot once a document has left them.
async fn in_other_scopes(
    remote: &Remote,
    exported: &Exported,
    ids: &BTreeSet<DocId>,
    filter: &FilterBody,
    newest: Snapshot,
) -> Result<BTreeSet<DocId>> {
    if exported.scope.is_none() {
        return Ok(BTreeSet::new());
    }
    let key = remote.nodes.with_retries(|node| async move { node.whoami().await }).await?;
    let scopes = key.scopes.map_or(vec![None], |scopes| scopes.into_iter().map(Some).collect());
    let mut found = BTreeSet::new();
    for scope in scopes {
        let documents = ids.iter().map(|id| (id.clone(), None)).collect();
        let there = Exported { documents, scope, snapshot: exported.snapshot };
        found.extend(among(remote, &there, ids, Some(filter), Same::Id, newest).await?);
    }
    Ok(found)
}

/// Those of `ids` that are the `same` at `snapshot`, and pass `filter` if there is one.
async fn among(
    remote: &Remote,
    exported: &Exported,
    ids: &BTreeSet<DocId>,
    filter: Option<&FilterBody>,
    same: Same,
    snapshot: Snapshot,
) -> Result<BTreeSet<DocId>> {
    let mut found = BTreeSet::new();
    for ids in Vec::from_iter(ids).chunks(PAGE_SIZE as usize) {
        let named = serde_json::from_value(json!({"in": {"_id": ids}}))?;
        let both = FilterBody::And([named].into_iter().chain(filter.cloned()).collect());
        found.extend(meeting(remote, exported, &both, same, Some(snapshot)).await?);
    }
    Ok(found)
}

/// The exported documents that pass `filter` at `snapshot`, or now. The export's own conditions are left out,
/// because a document that has been marked may have been recoded too.
async fn meeting(
    remote: &Remote,
    exported: &Exported,
    filter: &FilterBody,
    same: Same,
    snapshot: Option<Snapshot>,
) -> Result<BTreeSet<DocId>> {
    let mut request = SearchRequest {
        filter: Some(filter.clone()),
        scope: exported.scope.clone(),
        snapshot,
        k: Some(PAGE_SIZE),
        include: (same == Same::Text).then_some(Included::Text).into_iter().collect(),
        ..Default::default()
    };
    let is_exported = |hit: &HitBody| {
        exported.documents.get(&hit.id).is_some_and(|text| same == Same::Id || *text == text_digest(hit))
    };
    let mut ids = BTreeSet::new();
    loop {
        let page = match remote.search(&request).await {
            Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && request.k > Some(1) => {
                request.k = request.k.map(|k| k / 2);
                continue;
            }
            outcome => outcome?,
        };
        let Some(last) = page.hits.last() else { return Ok(ids) };
        request.snapshot = Some(page.snapshot);
        request.after = Some(last.after());
        ids.extend(page.hits.into_iter().filter(is_exported).map(|hit| hit.id));
    }
}
