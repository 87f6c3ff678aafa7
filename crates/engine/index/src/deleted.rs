//! Finds deleted documents whose ids the asker doesn't know.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::vocabulary::{Judge, Verdict};
use tideline_model::{DeletedQuery, DocId, Document, Filter, Result, Snapshot, Value};
use tideline_postings::{DocSetBuilder, Pacer};

use crate::View;
use crate::hidden::LOOK_UP_EFFORT;
use crate::last_versions::JUDGING_EFFORT;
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

    /// The versions that the query asks for, without their texts and vectors. Purged versions don't count.
    pub async fn deleted(&self, query: &DeletedQuery, pace: &mut Pacer) -> Result<Vec<Document>> {
        let kinds =
            query.marks_under.iter().flat_map(|schema| schema.attributes.iter().map(move |it| (it, schema)));
        let judges =
            BTreeMap::from_iter(kinds.map(|((name, &kind), schema)| (name, Judge::of(name, kind, schema))));
        let is_mark = |name: &String, value: &Value| {
            let judge = judges.get(name).filter(|judge| judge.can_give(Verdict::Privileged));
            judge.is_some_and(|judge| judge.verdicts_on(value.clone()).any(|it| it.1 == Verdict::Privileged))
        };
        let (mut found, mut bytes, mut held) = (Vec::new(), 0, pace.room.held());
        for (place, segment) in (0..).zip(self.all_segments()) {
            let ended = segment.removals.between(Snapshot(0), query.through.min(self.snapshot()))?;
            if ended.is_empty() {
                continue;
            }
            let run = self.run_of_scope(place, query)?;
            let ended = ended
                .into_iter()
                .map(|it| it.1)
                .filter(|&it| run.contains(&it) && segment.rows.is_upsert(it));
            let passing =
                self.passing_at(place, ended.collect(), self.snapshot(), &query.filter, pace).await?;
            for ordinal in passing.iter() {
                let id = DocId::from(segment.upserts()?.id(ordinal));
                if !self.was_deleted(&id, (place, ordinal), query, pace).await? {
                    continue;
                }
                let mut attributes = segment.read_attributes(ordinal)?.attributes;
                self.patches_of(place, ordinal)?.apply(&mut attributes)?;
                pace.spend(JUDGING_EFFORT * attributes.values().map(Value::bytes).sum::<usize>()).await;
                attributes.retain(|name, value| query.families.contains(name) || is_mark(name, value));
                if query.marks_under.is_none() || attributes.keys().any(|name| !query.families.contains(name))
                {
                    bytes += size_of::<Document>() + id.as_str().len();
                    bytes += attributes.iter().map(|(name, value)| name.len() + value.bytes()).sum::<usize>();
                    held.grow_to(bytes)?;
                    found.push(Document { id, attributes, ..Document::default() });
                }
            }
        }
        Ok(found)
    }

    /// The ordinals of a segment's versions that are in the query's scope.
    fn run_of_scope(&self, place: u32, query: &DeletedQuery) -> Result<std::ops::Range<u32>> {
        let segment = &self.all_segments()[place as usize];
        query.scope.as_ref().map_or(Ok(0..u32::MAX), |it| segment.run_of(&it.attribute, &it.value.key()))
    }

    /// Whether a version that has ended was neither purged nor replaced within its scope, and may be shown.
    async fn was_deleted(
        &self,
        id: &DocId,
        version: (u32, u32),
        query: &DeletedQuery,
        pace: &mut Pacer,
    ) -> Result<bool> {
        let is_version =
            |&(_, place, ordinal): &ChangeRef| self.all_segments()[place as usize].rows.is_version(ordinal);
        let changes = self.unpurged_changes(id.as_str(), pace).await?;
        let from_it = Vec::from_iter(changes.into_iter().skip_while(|it| (it.1, it.2) != version));
        let Some(next) = from_it.get(1) else { return Ok(false) };
        if is_version(next) && self.run_of_scope(next.1, query)?.contains(&next.2) {
            return Ok(false);
        }
        let Some(access) = &query.access else { return Ok(true) };
        for (_, place, ordinal) in from_it.into_iter().filter(is_version) {
            let one = [ordinal].into_iter().collect();
            if self.passing_at(place, one, self.snapshot(), access, pace).await?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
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
    async fn unpurged_changes(&self, id: &str, pace: &mut Pacer) -> Result<Vec<ChangeRef>> {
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
