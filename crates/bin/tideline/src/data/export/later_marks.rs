//! Checks that no exported document has been marked since the snapshot that the export read.
//!
//! An export reads one snapshot, so what it withholds is judged by that snapshot too. But reviewers go on working,
//! and a mark that they make afterwards is their last word.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tideline_api::{Attribute, FilterBody, Included, SearchRequest};
use tideline_model::{DocId, ErrorCode, Snapshot};

use super::privilege::{Mark, Marks};
use crate::data::Remote;
use crate::data::vocabulary::Verdict;

const PAGE_SIZE: u32 = 10_000;
const CANT_TELL: &str = "nothing was exported, because it can't be told whether documents were marked before they were \
    deleted or replaced. Export the newest snapshot, or add --ignore-later-marks to export this one as it was";

pub const HIDDEN_SINCE: &str = "nothing was exported, because some of the matches have been hidden from this key meanwhile. Export again";

/// What an export has written.
pub struct Exported {
    pub documents: BTreeSet<DocId>,
    pub scope: Option<Attribute>,
    pub snapshot: Snapshot,
}

/// Some exported documents, and a snapshot and scope that show them.
struct Sighting {
    ids: BTreeSet<DocId>,
    scope: Option<Attribute>,
    /// `None` stands for the newest.
    snapshot: Option<Snapshot>,
}

/// Something that a document can come under.
enum Test<'a> {
    /// A flag that withholds, as it was written.
    Flag(String),
    Marks(&'a Marks),
}

/// Documents that come under a test. For [`Test::Marks`], each is there once for each of its marks.
type Caught = BTreeSet<(Option<Mark>, DocId)>;

/// Fails if an exported document meets one of the `withheld` conditions or is marked as privileged, now or just
/// before it was deleted or replaced, and didn't at the export's snapshot. `marks` must be those of a fresh
/// schema, since the field may be new too.
pub async fn check(
    remote: &Remote,
    exported: &Exported,
    withheld: Vec<(String, FilterBody)>,
    marks: &Marks,
) -> Result<()> {
    let withheld = withheld.into_iter().map(|(flag, filter)| (Test::Flag(flag), filter));
    let tests = Vec::from_iter(withheld.chain(
        marks.candidates_for(&[Verdict::Privileged, Verdict::Unknown]).map(|it| (Test::Marks(marks), it)),
    ));
    if tests.is_empty() {
        return Ok(());
    }
    let listing = SearchRequest { k: Some(1), scope: exported.scope.clone(), ..Default::default() };
    let newest = remote.search(&listing).await?.snapshot;
    if newest <= exported.snapshot {
        return Ok(());
    }
    let sightings = last_sightings(remote, exported, newest).await.context(CANT_TELL)?;
    let whole =
        |snapshot| Sighting { ids: exported.documents.clone(), scope: exported.scope.clone(), snapshot };
    for (test, filter) in tests {
        let marks = if let Test::Marks(marks) = test { Some(marks) } else { None };
        let mut now = among(remote, &whole(None), Some(&filter), marks).await?;
        // A marked document may have been deleted while the others were looked for.
        now.extend(among(remote, &whole(Some(newest)), Some(&filter), marks).await?);
        for sighting in &sightings {
            now.extend(among(remote, sighting, Some(&filter), marks).await.context(CANT_TELL)?);
        }
        if !now.is_empty() {
            let then = among(remote, &whole(Some(exported.snapshot)), Some(&filter), marks).await?;
            refuse(&now - &then, &test, exported.snapshot)?;
        }
    }
    Ok(())
}

fn refuse(caught: Caught, test: &Test, snapshot: Snapshot) -> Result<()> {
    let Some((mark, id)) = caught.first().cloned() else { return Ok(()) };
    let label = match (test, mark) {
        (Test::Flag(flag), _) => flag.clone(),
        (_, Some(mark)) if mark.verdict == Verdict::Unknown => {
            format!("{mark}, which may be a mark of privilege,")
        }
        _ => "a mark of privilege".to_owned(),
    };
    bail!(
        "nothing was exported, because {id} has come under {label} since snapshot {snapshot} ({} in all).\n\
         Export the newest snapshot, or add --ignore-later-marks to export this one as it was",
        ids_of(caught).len()
    )
}

fn ids_of(caught: Caught) -> BTreeSet<DocId> {
    caught.into_iter().map(|(_, id)| id).collect()
}

/// Each version of the exported documents that have been deleted or replaced, at the last snapshot that has it.
/// Only that snapshot shows whether it was marked before it went. It fails unless the key can see them all.
async fn last_sightings(remote: &Remote, exported: &Exported, newest: Snapshot) -> Result<Vec<Sighting>> {
    let ids = Vec::from_iter(exported.documents.iter().cloned());
    let lists = remote.lists_of_versions(&ids, exported.snapshot).await?;
    let lists = lists.context("the node's program is too old to list the versions of documents")?;
    let key = remote.key().await?;
    // The node doesn't list a hidden or purged version.
    exported.require_still_shown(remote).await?;
    // A document may have moved to another scope. A key that is confined to scopes can ask only those.
    let other_scopes = key.scopes.map_or(vec![None], |scopes| scopes.into_iter().map(Some).collect());
    let scopes = [vec![exported.scope.clone()], other_scopes].concat();

    // The node lists no versions of a document that has been hidden from the key, if only for that moment.
    for (ids, list) in &lists {
        let unchanged = ids.iter().filter(|&id| !list.versions.contains_key(id)).cloned().collect();
        locate(remote, unchanged, &scopes[..1], list.snapshot).await?;
    }
    let mut by_snapshot = BTreeMap::<Snapshot, BTreeSet<DocId>>::new();
    for (id, ranges) in lists.into_iter().flat_map(|(_, list)| list.versions) {
        for range in ranges.iter().filter(|range| range.first <= newest) {
            by_snapshot.entry(range.last.unwrap_or(newest).min(newest)).or_default().insert(id.clone());
        }
    }
    let mut sightings = Vec::new();
    for (snapshot, ids) in by_snapshot {
        sightings.extend(locate(remote, ids, &scopes, snapshot).await?);
    }
    Ok(sightings)
}

/// Finds each of `ids` in one of `scopes`, or fails.
async fn locate(
    remote: &Remote,
    mut ids: BTreeSet<DocId>,
    scopes: &[Option<Attribute>],
    snapshot: Snapshot,
) -> Result<Vec<Sighting>> {
    let mut sightings = Vec::new();
    for scope in scopes {
        let sought = Sighting { ids, scope: scope.clone(), snapshot: Some(snapshot) };
        let found = ids_of(among(remote, &sought, None, None).await?);
        ids = &sought.ids - &found;
        sightings.push(Sighting { ids: found, ..sought });
    }
    match ids.first() {
        Some(id) => bail!("snapshot {snapshot} doesn't show {id} to this key"),
        None => Ok(sightings),
    }
}

impl Exported {
    /// Fails if one of the documents has been hidden from the key, or purged, since its page was read. [`check`] can't
    /// see the mark that hid it, so this must come last.
    pub async fn require_still_shown(&self, remote: &Remote) -> Result<()> {
        let key = remote.key().await?;
        // What is described of a person may be the grant for another collection.
        let is_person = key.name.is_some_and(|name| name.starts_with("sso:"));
        if !is_person && key.filter.is_none() && key.scopes.is_none() {
            return Ok(());
        }
        let probe = SearchRequest {
            k: Some(1),
            scope: self.scope.clone(),
            snapshot: Some(self.snapshot),
            ..Default::default()
        };
        if remote.search(&probe).await?.receipt.hidden.is_none() {
            return Ok(());
        }
        let scopes = std::slice::from_ref(&self.scope);
        locate(remote, self.documents.clone(), scopes, self.snapshot).await.map(drop).context(HIDDEN_SINCE)
    }

    /// Those of `ids` that pass `filter` at the export's snapshot.
    pub async fn passing(
        &self,
        remote: &Remote,
        ids: BTreeSet<DocId>,
        filter: &FilterBody,
    ) -> Result<BTreeSet<DocId>> {
        let sighting = Sighting { ids, scope: self.scope.clone(), snapshot: Some(self.snapshot) };
        among(remote, &sighting, Some(filter), None).await.map(ids_of)
    }
}

/// Those documents of a sighting that are there, and pass `filter` if there is one.
async fn among(
    remote: &Remote,
    sighting: &Sighting,
    filter: Option<&FilterBody>,
    marks: Option<&Marks>,
) -> Result<Caught> {
    let mut found = BTreeSet::new();
    for ids in Vec::from_iter(&sighting.ids).chunks(PAGE_SIZE as usize) {
        let both = FilterBody::And([named(ids)?].into_iter().chain(filter.cloned()).collect());
        found.extend(meeting(remote, &both, marks, &sighting.scope, sighting.snapshot, PAGE_SIZE).await?);
    }
    Ok(found)
}

fn named(ids: &[&DocId]) -> Result<FilterBody> {
    Ok(serde_json::from_value(json!({"in": {"_id": ids}}))?)
}

/// The documents that pass `filter` at `snapshot`, or now. The export's own conditions are left out, because a
/// document that has been marked may have been recoded too.
async fn meeting(
    remote: &Remote,
    filter: &FilterBody,
    marks: Option<&Marks>,
    scope: &Option<Attribute>,
    snapshot: Option<Snapshot>,
    page_size: u32,
) -> Result<Caught> {
    let mut request = SearchRequest {
        filter: Some(filter.clone()),
        scope: scope.clone(),
        snapshot,
        k: Some(page_size),
        include: Vec::from_iter(marks.map(|_| Included::Attributes)),
        ..Default::default()
    };
    let mut caught = Caught::new();
    loop {
        let page = match remote.search(&request).await {
            Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && request.k > Some(1) => {
                request.k = request.k.map(|k| k / 2);
                continue;
            }
            outcome => outcome?,
        };
        let is_last = Some(page.hits.len() as u32) < request.k;
        request.snapshot = Some(page.snapshot);
        request.after = page.hits.last().map(|last| last.after());
        for hit in page.hits {
            let found = marks.map_or(vec![None], |marks| marks.on(&hit).into_iter().map(Some).collect());
            caught.extend(found.into_iter().map(|mark| (mark, hit.id.clone())));
        }
        if is_last {
            return Ok(caught);
        }
    }
}
