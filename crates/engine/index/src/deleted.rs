//! Finds deleted documents whose ids the asker doesn't know.

use std::collections::BTreeSet;

use tideline_model::{DocId, Filter, Result, Snapshot};
use tideline_postings::{DocSetBuilder, Pacer};

use crate::View;
use crate::hidden::LOOK_UP_EFFORT;
use crate::purge::{self, ChangeRef};
use crate::segment::Kind;

/// The most memory that one deletion takes while it is judged.
const DELETION_BYTES: usize = 64;

impl View {
    /// An upper bound on the memory for [`Self::may_have_deleted`].
    pub fn bytes_to_judge_deletions(&self) -> usize {
        let rows = self.all_segments().iter().map(|segment| &segment.rows);
        let deletes: usize = rows.clone().map(|rows| rows.count(Kind::Delete) as usize).sum();
        DELETION_BYTES * deletes.min(rows.map(|rows| rows.documents() as usize).sum())
    }

    /// Whether a version has been deleted that passed `access` in the end, and both filters then or as it was
    /// written. It is also true, whatever is sought, if a document that `access` showed has since been both hidden
    /// and deleted. So the answer says nothing of what a hidden document holds. Both filters test only attributes,
    /// and purged versions don't count.
    pub async fn may_have_deleted(&self, sought: &Filter, access: &Filter, pace: &mut Pacer) -> Result<bool> {
        let segments = self.all_segments();
        let ids = self.deleted_ids(pace).await?;
        // An id can have countless versions, so each takes only a bit.
        let mut ordinals =
            Vec::from_iter(segments.iter().map(|it| DocSetBuilder::new(0..it.rows.documents())));
        for id in &ids {
            for (_, place, ordinal) in self.unpurged_changes(id.as_str(), pace).await? {
                // The range leaves out every change but an upsert.
                ordinals[place as usize].set_all(&[ordinal]);
            }
        }
        let mut verdicts = Vec::new();
        for (place, ordinals) in (0..).zip(ordinals) {
            let versions = ordinals.into_set();
            let at_first = self.passing_at(place, versions.clone(), Snapshot(0), access, pace).await?;
            let at_last = self.passing_at(place, versions.clone(), self.snapshot(), access, pace).await?;
            let (shown, hidden) = (at_first.or(&at_last), versions.and_not(&at_last));
            // A patch may since have corrected the very attribute by which it is sought.
            let as_written =
                self.passing_at(place, at_first.and(&at_last), Snapshot(0), sought, pace).await?;
            let found = self.passing_at(place, at_last, self.snapshot(), sought, pace).await?.or(&as_written);
            verdicts.push((shown, hidden, found));
        }
        for id in &ids {
            // Nothing counts from before the id was first shown, or a key could probe its past by writing it.
            // That also leaves out the deletes that found no document.
            let (mut was_shown, mut was_hidden, mut was_deleted, mut was_found) =
                (false, false, false, false);
            for (_, place, ordinal) in self.unpurged_changes(id.as_str(), pace).await? {
                let (shown, hidden, found) = &verdicts[place as usize];
                let is_deletion = !segments[place as usize].rows.is_version(ordinal);
                was_shown |= shown.contains(ordinal);
                was_hidden |= was_shown && hidden.contains(ordinal);
                was_deleted |= was_shown && is_deletion;
                if (was_hidden && was_deleted) || (was_found && is_deletion) {
                    return Ok(true);
                }
                was_found = found.contains(ordinal);
            }
        }
        Ok(false)
    }

    /// The ids that a write up to the snapshot has deleted, without those that were never upserted.
    async fn deleted_ids(&self, pace: &mut Pacer) -> Result<BTreeSet<DocId>> {
        let (segments, mut ids) = (self.all_segments(), BTreeSet::new());
        for segment in segments {
            for delete in segment.ids_and_numbers(Kind::Delete) {
                let (id, number) = delete?;
                pace.spend(LOOK_UP_EFFORT * segments.len()).await;
                let is_new = number <= self.snapshot() && !ids.contains(&id);
                if is_new
                    && !purge::changes_to(segments, id.as_str(), &[Kind::Upsert], Snapshot(0))?.is_empty()
                {
                    ids.insert(id);
                }
            }
        }
        Ok(ids)
    }

    /// The changes that have begun or ended a version of `id` since its last purge, oldest first.
    pub(crate) async fn unpurged_changes(&self, id: &str, pace: &mut Pacer) -> Result<Vec<ChangeRef>> {
        let segments = self.all_segments();
        let mut changes = purge::supersessions(segments, id)?;
        pace.spend(LOOK_UP_EFFORT * (segments.len() + changes.len())).await;
        let is_purged = |&&(_, place, ordinal): &&ChangeRef| {
            matches!(segments[place as usize].rows.kind(ordinal), Kind::Purge | Kind::Erased)
        };
        let purged_through = changes.iter().filter(is_purged).map(|change| change.0).max();
        changes.retain(|change| Some(change.0) > purged_through && change.0 <= self.snapshot());
        changes.sort_unstable();
        Ok(changes)
    }
}
