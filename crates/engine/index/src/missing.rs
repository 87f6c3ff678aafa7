//! Finds the versions that a snapshot used to show, and that purges have taken from it.
//!
//! Those that are erased are counted from their segments' `erased_lives`. Only a purge that is still being carried out
//! has to be looked up, and a search in a scope looks up only that scope's removed documents.

use std::ops::Range;
use std::sync::Arc;

use tideline_model::{DocId, Result, Scope, Snapshot};

use crate::purge::{self, ChangeRef};
use crate::segment::{Kind, Segment};

/// A shard at one snapshot, perhaps within a scope.
#[derive(Clone, Copy)]
pub(crate) struct Missing<'a> {
    pub segments: &'a [Arc<Segment>],
    pub snapshot: Snapshot,
    pub scope: Option<&'a Scope>,
    /// The segments have no content that a purge up to this write covers.
    pub erased_through: Snapshot,
}

impl Missing<'_> {
    /// Fails with `snapshot_purged` if any version is missing.
    pub fn require_none(&self) -> Result<()> {
        let is_whole = self.erased()? == 0 && self.unerased(1)?.is_empty();
        if is_whole { Ok(()) } else { Err(purge::refusal(self.snapshot)) }
    }

    /// How many versions are missing, and those of them that are still upserts, which views must withhold.
    pub fn all(&self) -> Result<(u64, Vec<ChangeRef>)> {
        let mut unerased = self.unerased(usize::MAX)?;
        unerased.sort_unstable();
        unerased.dedup();
        Ok((self.erased()? + unerased.len() as u64, unerased))
    }

    fn erased(&self) -> Result<u64> {
        // A later purge explains each erased version that the snapshot showed, unless none does at all.
        let may_be_spoiled = purge::any_after(self.segments, self.snapshot);
        let end_of = purge::end_finder(self.segments);
        let mut count = 0;
        for segment in self.segments.iter().filter(|it| it.rows.count(Kind::Erased) > 0) {
            if segment.rows.first_number <= self.snapshot
                && (may_be_spoiled || !purge::once_unexplained(self.segments, segment)?.is_empty())
            {
                let lives = segment.erased_lives(&end_of)?;
                count += lives.shown_at(&end_of, self.snapshot, self.scope)?;
            }
        }
        Ok(count)
    }

    /// The missing versions that are still upserts, with repeats and in no order. It may stop once it has `enough`.
    fn unerased(&self, enough: usize) -> Result<Vec<ChangeRef>> {
        let after = self.snapshot.max(self.erased_through);
        let mut found = match self.scope {
            _ if !purge::any_after(self.segments, after) => Vec::new(),
            Some(_) => self.among_removed(after, enough)?,
            None => self.among_purges(after, enough)?,
        };
        for segment in self.segments {
            for id in purge::once_unexplained(self.segments, segment)?.iter().map(DocId::as_str) {
                let Some(version) = self.upsert_of(id)? else { continue };
                let is_missing = self.run_in(&self.segments[version.1 as usize])?.contains(&version.2)
                    && purge::is_erased(self.segments, id, version, self.snapshot)?;
                found.extend(is_missing.then_some(version));
            }
        }
        Ok(found)
    }

    fn among_purges(&self, after: Snapshot, enough: usize) -> Result<Vec<ChangeRef>> {
        let purges = purge::purges_after(self.segments, after)?;
        purge::last_of_each(&purges)
            .filter_map(|(id, _)| self.upsert_of(id.as_str()).transpose())
            .take(enough)
            .collect()
    }

    /// A purged version has been removed, by its purge or earlier.
    fn among_removed(&self, after: Snapshot, enough: usize) -> Result<Vec<ChangeRef>> {
        let mut found = Vec::new();
        let in_time = (0..).zip(self.segments).filter(|(_, it)| it.rows.first_number <= self.snapshot);
        for (place, segment) in in_time.filter(|(_, it)| !it.removals.hides_all_at(self.snapshot)) {
            let (run, mut reader) = (self.run_in(segment)?, segment.row_reader());
            if run.is_empty() {
                continue;
            }
            let removed = segment.removals.between(self.snapshot, Snapshot(u64::MAX))?;
            for (_, ordinal) in removed.into_iter().filter(|it| run.contains(&it.1)) {
                let number = reader.number(ordinal)?;
                if number <= self.snapshot
                    && purge::is_purged_after(self.segments, reader.id(ordinal)?, after)?
                {
                    found.push((number, place, ordinal));
                }
                if found.len() >= enough {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }

    /// The version of `id` that the snapshot shows, unless it has been erased.
    fn upsert_of(&self, id: &str) -> Result<Option<ChangeRef>> {
        let version = purge::version_at(self.segments, id, self.snapshot)?;
        Ok(version.filter(|&(_, place, ordinal)| self.segments[place as usize].rows.is_upsert(ordinal)))
    }

    fn run_in(&self, segment: &Segment) -> Result<Range<u32>> {
        self.scope.map_or(Ok(0..u32::MAX), |scope| segment.run_of(&scope.attribute, &scope.value.key()))
    }
}
