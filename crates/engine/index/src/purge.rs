//! Purges. Views withhold a purged version from the moment that the purge is applied; its bytes
//! leave the files later, by a rewrite that keeps only its id, number, digest and scope. So do its patches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tideline_model::{Error, ErrorCode, Result, Scope, Snapshot};

use crate::segment::{Rows, Segment, Tombstone};
use crate::{RewriteCost, ShardStore};

/// A change's number, the place of its segment, and its ordinal.
pub(crate) type ChangeRef = (Snapshot, u32, u32);

/// Every change to `id`, in no order.
pub(crate) fn changes_to(segments: &[Arc<Segment>], id: &str) -> impl Iterator<Item = ChangeRef> {
    changes_among(segments, id, |_| true)
}

/// Asking a segment about an id misses the cache, so those that can't matter are passed over.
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

/// Those that begin or end a version, which is all but patches.
pub(crate) fn supersessions(segments: &[Arc<Segment>], id: &str) -> impl Iterator<Item = ChangeRef> {
    let changes = changes_among(segments, id, |rows| rows.patches.count() < rows.changes());
    changes.filter(|&(_, place, ordinal)| segments[place as usize].rows.supersedes(ordinal))
}

/// The version of `id` that `snapshot` shows, or did until a purge.
pub(crate) fn version_at(segments: &[Arc<Segment>], id: &str, snapshot: Snapshot) -> Option<ChangeRef> {
    let latest = supersessions(segments, id).filter(|change| change.0 <= snapshot).max();
    latest.filter(|&(_, place, ordinal)| segments[place as usize].rows.is_version(ordinal))
}

pub(crate) fn is_purged_after(segments: &[Arc<Segment>], id: &str, number: Snapshot) -> bool {
    let may_purge = |rows: &Rows| rows.last_number > number && !rows.tombstones.is_empty();
    changes_among(segments, id, may_purge).any(|(later, place, ordinal)| {
        later > number && segments[place as usize].rows.tombstones.get(&ordinal) == Some(&Tombstone::Purge)
    })
}

/// The id and the number of each purge above `after`. For the newest snapshot it reads no row.
fn purges_after(segments: &[Arc<Segment>], after: Snapshot) -> impl Iterator<Item = (&str, Snapshot)> {
    let later = segments.iter().map(|segment| &segment.rows).filter(move |rows| rows.last_number > after);
    let purges = later.flat_map(|rows| {
        let ordinals = rows.tombstones.iter().filter(|(_, tombstone)| **tombstone == Tombstone::Purge);
        ordinals.map(|(&ordinal, _)| (rows.id(ordinal), rows.number(ordinal)))
    });
    purges.filter(move |purge| purge.1 > after)
}

/// The versions that `snapshot` showed, within `scope` if there is one, until they were purged.
pub(crate) fn missing_at(
    segments: &[Arc<Segment>],
    snapshot: Snapshot,
    scope: Option<&Scope>,
) -> Result<Vec<ChangeRef>> {
    let mut missing = Vec::new();
    let purged = purges_after(segments, snapshot).filter_map(|(id, _)| version_at(segments, id, snapshot));
    for version @ (_, place, ordinal) in purged {
        if scope.map_or(Ok(true), |scope| segments[place as usize].rows.may_be_in(ordinal, scope))? {
            missing.push(version);
        }
    }
    missing.sort_unstable();
    missing.dedup();
    Ok(missing)
}

/// It names no id, which the asker may have no right to know.
pub(crate) fn refusal(snapshot: Snapshot) -> Error {
    Error::new(ErrorCode::SnapshotPurged, format!("a document of snapshot {snapshot} has been purged"))
}

impl ShardStore {
    /// The last write up to which the shard is saved, and its files hold nothing that was purged.
    pub fn erased_through(&self) -> Snapshot {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let unerased = purges_after(&state.segments, erased).map(|(_, number)| Snapshot(number.0 - 1));
        unerased.fold(state.durable, Snapshot::min)
    }

    /// One step towards [`Self::erased_through`] being [`Self::durable`]: it rewrites one file, or
    /// finds none that needs it. A purge counts only once it is saved, so no copy of the files can
    /// lack a version's content without saying why.
    pub fn erase_once(&self) -> Result<()> {
        self.erase_once_within(|_| Ok(()))
    }

    /// Likewise, but a rewrite first asks `reserve` for what it needs, and holds the reservation until it ends.
    pub fn erase_once_within<R>(&self, reserve: impl FnOnce(RewriteCost) -> Result<R>) -> Result<()> {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let mut purged = BTreeMap::<u32, Vec<u32>>::new();
        for (id, purge) in purges_after(&state.segments, erased).filter(|purge| purge.1 <= state.durable) {
            for (_, place, ordinal) in changes_to(&state.segments, id).filter(|change| change.0 < purge) {
                if state.segments[place as usize].rows.has_content(ordinal) {
                    purged.entry(place).or_default().push(ordinal);
                }
            }
        }
        if let Some((place, mut ordinals)) = purged.pop_first() {
            ordinals.sort_unstable();
            ordinals.dedup();
            let segment = &state.segments[place as usize];
            let _reservation = reserve(RewriteCost::to_rewrite([segment]))?;
            return self.rewrite_without(segment, &ordinals);
        }
        self.remove_orphans()?;
        self.erased_through.fetch_max(state.durable.0, Ordering::Relaxed);
        Ok(())
    }
}
