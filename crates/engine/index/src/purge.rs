//! Purges, which erase every version of a document, and the look-ups by id that they depend on.
//!
//! From the moment that a purge is applied, views refuse to show the purged versions. Their bytes
//! leave the disk later, when their file is rewritten with only the id, number, digest and scope of
//! each. The document's patches are erased in the same way.

use std::cell::RefCell;
use std::sync::Arc;

use itertools::Itertools;
use tideline_model::{DocId, Error, ErrorCode, Result, Snapshot};

use crate::segment::{HashedId, Kind, Segment};

/// Locates one change: the number of its write, the index of its segment, and its ordinal there.
pub(crate) type ChangeRef = (Snapshot, u32, u32);

/// The id that a purge names, and the number of its write.
pub(crate) type Purge = (DocId, Snapshot);

/// In a segment with at least this many purges, it pays to find out once which of them erase nothing.
const MANY_PURGES: u32 = 256;

/// The changes of some kinds to `id` that are numbered above `after`, in no particular order.
pub(crate) fn changes_to(
    segments: &[Arc<Segment>],
    id: &str,
    kinds: &[Kind],
    after: Snapshot,
) -> Result<Vec<ChangeRef>> {
    let (id, mut changes) = (HashedId::new(id), Vec::new());
    for (place, segment) in (0..).zip(segments).filter(|(_, segment)| segment.rows.last_number > after) {
        segment.find(id, kinds, |number, ordinal| {
            changes.extend((number > after).then_some((number, place, ordinal)))
        })?;
    }
    Ok(changes)
}

/// The changes to `id` that begin or end a version, which is all of them except patches.
pub(crate) fn supersessions(segments: &[Arc<Segment>], id: &str) -> Result<Vec<ChangeRef>> {
    changes_to(segments, id, &Kind::SUPERSEDING, Snapshot(0))
}

/// Finds the write that ended the version of an id with some number. An id may have countless versions, so its changes
/// are listed only once if they are asked about in a row.
pub(crate) fn end_finder(segments: &[Arc<Segment>]) -> impl Fn(&str, Snapshot) -> Result<Option<Snapshot>> {
    let known = RefCell::new((String::new(), Vec::new()));
    move |id, number| {
        let (known_id, changes) = &mut *known.borrow_mut();
        if known_id != id {
            *changes = supersessions(segments, id)?;
            changes.sort_unstable();
            id.clone_into(known_id);
        }
        Ok(changes.get(changes.partition_point(|change| change.0 <= number)).map(|change| change.0))
    }
}

/// The version of `id` that `snapshot` shows, if no write has ended it yet. This reads no file.
pub(crate) fn live_version(segments: &[Arc<Segment>], id: &str, snapshot: Snapshot) -> Option<ChangeRef> {
    let id = HashedId::new(id);
    (0..).zip(segments).find_map(|(place, segment)| {
        let upserts = segment.resident_upserts()?;
        let ordinal =
            upserts.version_at(id, snapshot).filter(|&ordinal| segment.removals.is_live(ordinal))?;
        Some((upserts.number(ordinal), place, ordinal))
    })
}

/// Like [`live_version`] for each id, and quicker.
pub(crate) fn live_versions(
    segments: &[Arc<Segment>],
    ids: &[DocId],
    snapshot: Snapshot,
) -> Vec<Option<ChangeRef>> {
    let ids = Vec::from_iter(ids.iter().map(|id| HashedId::new(id.as_str())));
    let mut versions = vec![None; ids.len()];
    for (place, segment) in (0..).zip(segments) {
        let Some(upserts) = segment.resident_upserts() else { continue };
        for (version, ordinal) in versions.iter_mut().zip(upserts.versions_at(&ids, snapshot)) {
            let live = ordinal.filter(|&ordinal| segment.removals.is_live(ordinal));
            *version = version.or(live.map(|ordinal| (upserts.number(ordinal), place, ordinal)));
        }
    }
    versions
}

/// The version of `id` that `snapshot` shows, or showed until it was purged.
pub(crate) fn version_at(
    segments: &[Arc<Segment>],
    id: &str,
    snapshot: Snapshot,
) -> Result<Option<ChangeRef>> {
    if let Some(live) = live_version(segments, id, snapshot) {
        return Ok(Some(live));
    }
    let latest = supersessions(segments, id)?.into_iter().filter(|change| change.0 <= snapshot).max();
    Ok(latest.filter(|&(_, place, ordinal)| segments[place as usize].rows.is_version(ordinal)))
}

/// Whether a write after snapshot `number` has purged the document `id`.
pub(crate) fn is_purged_after(segments: &[Arc<Segment>], id: &str, number: Snapshot) -> Result<bool> {
    Ok(!changes_to(segments, id, &[Kind::Purge], number)?.is_empty())
}

/// Whether any write after snapshot `number` has a purge. This reads no file.
pub(crate) fn any_after(segments: &[Arc<Segment>], number: Snapshot) -> bool {
    segments.iter().filter_map(|segment| segment.rows.purges).any(|(_, last)| last > number)
}

/// Each purge that is numbered above `after`. For the newest snapshot, this reads no rows at all. Purges that
/// found nothing to erase may be left out, since nothing limits how many of those there are.
pub(crate) fn purges_after(segments: &[Arc<Segment>], after: Snapshot) -> Result<Vec<Purge>> {
    let mut purges = Vec::new();
    for segment in segments.iter().filter(|&segment| any_after(std::slice::from_ref(segment), after)) {
        purges.extend(purges_in(segments, segment)?.iter().filter(|purge| purge.1 > after).cloned());
    }
    Ok(purges)
}

/// The last of each id's purges, which covers all that the others do.
pub(crate) fn last_of_each(purges: &[Purge]) -> impl Iterator<Item = &Purge> {
    purges.iter().sorted_by(|a, b| b.cmp(a)).dedup_by(|a, b| a.0 == b.0)
}

/// Those of one of the `segments`, in the order of their ids.
pub(crate) fn purges_in(segments: &[Arc<Segment>], segment: &Segment) -> Result<Arc<Vec<Purge>>> {
    segment.purges(|| purges_that_matter(segments, segment))
}

/// The purges of one of the `segments`. If they are many, it leaves out those whose id got no content before,
/// or none since its last purge.
fn purges_that_matter(segments: &[Arc<Segment>], segment: &Segment) -> Result<Vec<Purge>> {
    const LASTING: [Kind; 5] = [Kind::Upsert, Kind::Purge, Kind::Erased, Kind::ErasedPatch, Kind::Patch];
    let are_many = segment.rows.count(Kind::Purge) >= MANY_PURGES;
    let mut purges = Vec::new();
    // The purges come in the order of their ids, so each id's changes are looked up once.
    let (mut known_id, mut changes) = (None, Vec::new());
    for purge in segment.ids_and_numbers(Kind::Purge) {
        let (id, number) = purge?;
        if are_many && known_id.as_ref() != Some(&id) {
            changes = changes_to(segments, id.as_str(), &LASTING, Snapshot(0))?;
            changes.sort_unstable();
            known_id = Some(id.clone());
        }
        let previous = changes[..changes.partition_point(|change| change.0 < number)].last();
        let has_content =
            |&(_, place, ordinal): &ChangeRef| segments[place as usize].rows.kind(ordinal) != Kind::Purge;
        purges.extend((!are_many || previous.is_some_and(has_content)).then_some((id, number)));
    }
    Ok(purges)
}

/// The ids of the erased changes of one of the `segments` that no later write purges. Only a restore can
/// bring these, and one that is complete has them only if an earlier version of the program made it.
pub(crate) fn unexplained(segments: &[Arc<Segment>], segment: &Segment) -> Result<Vec<DocId>> {
    let mut ids = Vec::new();
    for kind in [Kind::Erased, Kind::ErasedPatch].into_iter().filter(|&kind| segment.rows.count(kind) > 0) {
        // Both tables are in the order of id and number, so one pass joins them.
        let purging = segments
            .iter()
            .filter(|other| other.rows.purges.is_some_and(|it| it.1 > segment.rows.first_number));
        let mut purges = Vec::from_iter(purging.map(|other| other.ids_and_numbers(Kind::Purge).peekable()));
        for erased in segment.ids_and_numbers(kind) {
            let (erased, mut is_explained) = (erased?, false);
            for purges in &mut purges {
                while purges.next_if(|it| !it.as_ref().is_ok_and(|it| *it > erased)).transpose()?.is_some() {}
                is_explained |= matches!(purges.peek(), Some(Ok((id, _))) if *id == erased.0);
            }
            ids.extend((!is_explained).then_some(erased.0));
        }
    }
    Ok(ids)
}

/// Like [`unexplained`], as it was when this was first called for the segment.
pub(crate) fn once_unexplained<'a>(segments: &[Arc<Segment>], segment: &'a Segment) -> Result<&'a [DocId]> {
    if let Some(known) = segment.unexplained.get() {
        return Ok(known);
    }
    let ids = unexplained(segments, segment)?;
    Ok(segment.unexplained.get_or_init(|| ids.into()))
}

/// Whether a version of `id` that `snapshot` shows is erased, or one of its patches up to `snapshot` is.
pub(crate) fn is_erased(
    segments: &[Arc<Segment>],
    id: &str,
    version: ChangeRef,
    snapshot: Snapshot,
) -> Result<bool> {
    let (first, place, ordinal) = version;
    Ok(!segments[place as usize].rows.is_upsert(ordinal)
        || changes_to(segments, id, &[Kind::ErasedPatch], first)?.iter().any(|patch| patch.0 <= snapshot))
}

/// The error for a snapshot that has lost a document. It doesn't name the id, which the caller may
/// have no right to know.
pub(crate) fn refusal(snapshot: Snapshot) -> Error {
    Error::new(ErrorCode::SnapshotPurged, format!("a document of snapshot {snapshot} has been purged"))
}
