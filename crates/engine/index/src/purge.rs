//! Purges, which erase every version of a document.
//!
//! From the moment that a purge is applied, views refuse to show the purged versions. Their bytes
//! leave the disk later, when their file is rewritten with only the id, number, digest and scope of
//! each. The document's patches are erased in the same way.

use std::sync::Arc;

use tideline_model::{Error, ErrorCode, Result, Scope, Snapshot};

use crate::segment::{Rows, Segment, Tombstone};

/// Locates one change: the number of its write, the index of its segment, and its ordinal there.
pub(crate) type ChangeRef = (Snapshot, u32, u32);

/// Every change to `id` except shelved patches, in no particular order.
pub(crate) fn changes_to(segments: &[Arc<Segment>], id: &str) -> impl Iterator<Item = ChangeRef> {
    changes_among(segments, id, |_| true)
}

/// The changes to `id` in the segments that pass `may_matter`. Looking an id up costs a cache miss
/// for each segment, so it pays to skip some.
fn changes_among(
    segments: &[Arc<Segment>],
    id: &str,
    may_matter: impl Fn(&Rows) -> bool,
) -> impl Iterator<Item = ChangeRef> {
    let chosen = (0..).zip(segments).filter(move |(_, segment)| may_matter(&segment.rows));
    chosen.flat_map(move |(place, segment)| {
        segment.versions_of(id).map(move |ordinal| (segment.rows.number(ordinal), place, ordinal))
    })
}

/// The changes to `id` that begin or end a version, which is all of them except patches.
pub(crate) fn supersessions(segments: &[Arc<Segment>], id: &str) -> impl Iterator<Item = ChangeRef> {
    let changes = changes_among(segments, id, |rows| rows.patches.count() < rows.changes());
    changes.filter(|&(_, place, ordinal)| segments[place as usize].rows.supersedes(ordinal))
}

/// The version of `id` that `snapshot` shows, or showed until it was purged.
pub(crate) fn version_at(segments: &[Arc<Segment>], id: &str, snapshot: Snapshot) -> Option<ChangeRef> {
    let latest = supersessions(segments, id).filter(|change| change.0 <= snapshot).max();
    latest.filter(|&(_, place, ordinal)| segments[place as usize].rows.is_version(ordinal))
}

/// Whether a write after snapshot `number` has purged the document `id`.
pub(crate) fn is_purged_after(segments: &[Arc<Segment>], id: &str, number: Snapshot) -> bool {
    let may_purge = |rows: &Rows| rows.last_number > number && !rows.tombstones.is_empty();
    changes_among(segments, id, may_purge).any(|(later, place, ordinal)| {
        later > number && segments[place as usize].rows.tombstones.get(&ordinal) == Some(&Tombstone::Purge)
    })
}

/// The id and the number of each purge that is numbered above `after`. For the newest snapshot,
/// this reads no rows at all. Purges that found nothing to erase may be left out.
pub(crate) fn purges_after(
    segments: &[Arc<Segment>],
    after: Snapshot,
) -> impl Iterator<Item = (&str, Snapshot)> {
    let later = segments.iter().map(|segment| &segment.rows).filter(move |rows| rows.last_number > after);
    let purges = later.flat_map(|rows| {
        let ordinals = rows.tombstones.iter().filter(|(_, tombstone)| **tombstone == Tombstone::Purge);
        ordinals.map(|(&ordinal, _)| (rows.id(ordinal), rows.number(ordinal)))
    });
    purges.filter(move |purge| purge.1 > after)
}

/// The ordinals of the erased changes in `rows` that no later write purges. Only a restore can
/// bring these, and one that is complete has them only if an earlier version of the program made it.
pub(crate) fn unexplained<'a>(segments: &'a [Arc<Segment>], rows: &'a Rows) -> impl Iterator<Item = u32> {
    let erased = rows.tombstones.iter().filter(|(_, tombstone)| **tombstone != Tombstone::Purge);
    let ordinals = erased.map(|(&ordinal, _)| ordinal);
    ordinals.filter(|&ordinal| !is_purged_after(segments, rows.id(ordinal), rows.number(ordinal)))
}

/// Whether the version of `id` that began with the write `first` is erased, or one of its patches
/// up to `snapshot` is.
pub(crate) fn is_erased(segments: &[Arc<Segment>], id: &str, first: Snapshot, snapshot: Snapshot) -> bool {
    let may_be_erased = |rows: &Rows| rows.last_number >= first && !rows.tombstones.is_empty();
    changes_among(segments, id, may_be_erased).any(|(number, place, ordinal)| {
        (first..=snapshot).contains(&number)
            && segments[place as usize].rows.tombstones.contains_key(&ordinal)
    })
}

/// The versions that `snapshot` shows, and that lack content although no purge explains that.
fn unexplained_at(segments: &[Arc<Segment>], snapshot: Snapshot) -> impl Iterator<Item = ChangeRef> {
    let ids = segments.iter().flat_map(|segment| {
        let ordinals = segment.unexplained.get_or_init(|| unexplained(segments, &segment.rows).collect());
        ordinals.iter().map(|&ordinal| segment.rows.id(ordinal))
    });
    ids.filter_map(move |id| {
        version_at(segments, id, snapshot).filter(|it| is_erased(segments, id, it.0, snapshot))
    })
}

/// The versions that `snapshot` used to show and that have been purged or erased since. With a
/// `scope`, only those that may have been in it.
pub(crate) fn missing_at(
    segments: &[Arc<Segment>],
    snapshot: Snapshot,
    scope: Option<&Scope>,
) -> Result<Vec<ChangeRef>> {
    let mut missing = Vec::new();
    let purged = purges_after(segments, snapshot).filter_map(|(id, _)| version_at(segments, id, snapshot));
    for version @ (_, place, ordinal) in purged.chain(unexplained_at(segments, snapshot)) {
        if scope.map_or(Ok(true), |scope| segments[place as usize].rows.may_be_in(ordinal, scope))? {
            missing.push(version);
        }
    }
    missing.sort_unstable();
    missing.dedup();
    Ok(missing)
}

/// The error for a snapshot that has lost a document. It doesn't name the id, which the caller may
/// have no right to know.
pub(crate) fn refusal(snapshot: Snapshot) -> Error {
    Error::new(ErrorCode::SnapshotPurged, format!("a document of snapshot {snapshot} has been purged"))
}
