//! Checks that no exported document has been marked since the snapshot that the export read.
//!
//! An export reads one snapshot, so what it withholds is judged by that snapshot too. But reviewers go on working,
//! and a mark that they make afterwards is their last word.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde_json::json;
use tideline_api::{Attribute, FilterBody, SearchRequest};
use tideline_model::{DocId, ErrorCode, Snapshot};

use super::relatives::unwanted;
use crate::data::Remote;
use crate::data::condition::condition;

const PAGE_SIZE: u32 = 10_000;

/// What an export has written.
pub struct Exported {
    pub ids: BTreeSet<DocId>,
    pub scope: Option<Attribute>,
    pub snapshot: Snapshot,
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
    let deleted = if withheld.is_empty() { Vec::new() } else { deletions(remote, exported).await? };
    for (text, filter) in withheld {
        let mut now = meeting(remote, exported, &filter, None).await?;
        for (last, ids) in &deleted {
            now.extend(among(remote, exported, ids, Some(&filter), *last).await?);
        }
        if now.is_empty() {
            continue;
        }
        let then = meeting(remote, exported, &filter, Some(exported.snapshot)).await?;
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

/// The exported documents that have been deleted since, by the last snapshot that had them. Only that snapshot
/// shows whether they were marked before they went. It is found by halving.
async fn deletions(remote: &Remote, exported: &Exported) -> Result<Vec<(Snapshot, BTreeSet<DocId>)>> {
    let listing = SearchRequest { k: Some(1), scope: exported.scope.clone(), ..Default::default() };
    let newest = remote.search(&listing).await?.snapshot;
    if newest <= exported.snapshot {
        return Ok(Vec::new());
    }
    let left = among(remote, exported, &exported.ids, None, newest).await?;
    let mut spans = vec![(exported.snapshot, newest, &exported.ids - &left)];
    let mut found = Vec::new();
    while let Some((present, absent, ids)) = spans.pop() {
        let middle = Snapshot(present.0.midpoint(absent.0));
        if middle == present && !ids.is_empty() {
            found.push((present, ids));
        } else if !ids.is_empty() {
            let left = among(remote, exported, &ids, None, middle).await?;
            spans.extend([(present, middle, &ids - &left), (middle, absent, left)]);
        }
    }
    Ok(found)
}

/// Those of `ids` that exist at `snapshot`, and pass `filter` if there is one.
async fn among(
    remote: &Remote,
    exported: &Exported,
    ids: &BTreeSet<DocId>,
    filter: Option<&FilterBody>,
    snapshot: Snapshot,
) -> Result<BTreeSet<DocId>> {
    let mut found = BTreeSet::new();
    for ids in Vec::from_iter(ids).chunks(PAGE_SIZE as usize) {
        let named = serde_json::from_value(json!({"in": {"_id": ids}}))?;
        let both = FilterBody::And([named].into_iter().chain(filter.cloned()).collect());
        found.extend(meeting(remote, exported, &both, Some(snapshot)).await?);
    }
    Ok(found)
}

/// The exported documents that pass `filter` at `snapshot`, or now. The export's own conditions are left out,
/// because a document that has been marked may have been recoded too.
async fn meeting(
    remote: &Remote,
    exported: &Exported,
    filter: &FilterBody,
    snapshot: Option<Snapshot>,
) -> Result<BTreeSet<DocId>> {
    let mut request = SearchRequest {
        filter: Some(filter.clone()),
        scope: exported.scope.clone(),
        snapshot,
        k: Some(PAGE_SIZE),
        ..Default::default()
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
        ids.extend(page.hits.into_iter().map(|hit| hit.id).filter(|id| exported.ids.contains(id)));
    }
}
