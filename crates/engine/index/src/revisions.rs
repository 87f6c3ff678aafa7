//! Reads all that has happened to one id: its history, and the scopes that its versions were in.

use std::collections::BTreeSet;

use tideline_model::{
    Change, DocId, Document, Pacer, Result, RevisionCollector, RevisionQuery, Revisions, SelfAdmission,
    SelfAdmissionQuery, Snapshot, ValidatedAccessFilter, Value,
};

use crate::View;
use crate::purge::{self, ChangeRef};
use crate::segment::Kind;

/// The effort of finding one id's patches, or one write's author, in the units of [`Pacer::spend`].
const LOOK_UP_EFFORT: usize = 2000;

impl View {
    /// A page of a document's history up to the snapshot. It begins with the last purge, and fails if that is beyond.
    pub async fn revisions(
        &self,
        id: &DocId,
        query: &RevisionQuery,
        pace: &mut Pacer,
    ) -> Result<Option<Revisions>> {
        let changes = self.changes_from_last_purge(id, &Kind::ALL)?;
        // A caller with a filter is told of no purge, and must not learn from a failure that there was a document.
        if changes.is_empty() && query.access_filter.is_none() && self.has_had_document(id)? {
            return Err(purge::refusal(self.snapshot()));
        }
        let _held = pace.room.hold(size_of_val(&changes[..]))?;
        let mut collector = RevisionCollector::new(query)?;
        for found @ (number, ..) in changes {
            let change = self.paced_change(found, pace).await?;
            collector.add(number, self.author_of(found)?, change, pace).await?;
        }
        collector.finish(pace).await
    }

    fn has_had_document(&self, id: &DocId) -> Result<bool> {
        let kinds = [Kind::Upsert, Kind::Erased];
        let versions = purge::changes_to(self.all_segments(), id.as_str(), &kinds, Snapshot(0))?;
        Ok(versions.iter().any(|version| version.0 <= self.snapshot()))
    }

    /// For each id, whether its document is in a grant's filter only by the person's own patches.
    pub async fn self_admitted(
        &self,
        ids: &[DocId],
        query: &SelfAdmissionQuery,
        pace: &mut Pacer,
    ) -> Result<Vec<bool>> {
        let (mut rule, mut answers) = (SelfAdmission::new(query)?, Vec::new());
        let tested = query.tested_attributes();
        for id in ids {
            if self.has_patched(query, &tested, id, pace).await? {
                let changes = self.changes_from_last_purge(id, &Kind::ALL)?;
                let _held = pace.room.hold(size_of_val(&changes[..]))?;
                for found in changes {
                    let change = self.paced_change(found, pace).await?;
                    rule.add(self.author_of(found)?.as_ref(), change, pace).await?;
                }
            }
            answers.push(rule.finish(pace).await?);
        }
        Ok(answers)
    }

    /// Whether the document has failed the filter after one of its patches, even if only until the next.
    pub(crate) async fn was_patched_out_of(
        &self,
        filter: &ValidatedAccessFilter<'_>,
        id: &DocId,
        pace: &mut Pacer,
    ) -> Result<bool> {
        let changes = self.changes_from_last_purge(id, &Kind::ALL)?;
        let _held = pace.room.hold(size_of_val(&changes[..]))?;
        let (tested, mut current) = (filter.attributes(), None::<Document>);
        for found in changes {
            match (self.paced_change(found, pace).await?, &mut current) {
                (Change::Upsert(new), _) => current = Some(new),
                (Change::Patch(patch), Some(document)) => {
                    patch.edit.apply(&mut document.attributes);
                    if patch.edit.operations().any(|(name, _)| tested.contains(name))
                        && !filter.allows(document, pace).await?
                    {
                        return Ok(true);
                    }
                }
                _ => current = None,
            }
        }
        Ok(false)
    }

    /// Whether the person has ever patched one of these attributes of the id. This reads no document.
    async fn has_patched(
        &self,
        query: &SelfAdmissionQuery,
        attributes: &BTreeSet<String>,
        id: &DocId,
        pace: &mut Pacer,
    ) -> Result<bool> {
        pace.spend(LOOK_UP_EFFORT).await;
        for found @ (_, place, ordinal) in
            purge::changes_to(self.all_segments(), id.as_str(), &[Kind::Patch], Snapshot(0))?
        {
            pace.spend(LOOK_UP_EFFORT).await;
            let (edit, _) = self.all_segments()[place as usize].row_reader().patch(ordinal)?;
            if edit.operations().any(|(name, _)| attributes.contains(name))
                && query.is_author(self.author_of(found)?.as_ref())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn paced_change(&self, (_, place, ordinal): ChangeRef, pace: &mut Pacer) -> Result<Change> {
        let segment = &self.all_segments()[place as usize];
        let change = segment.change(&mut segment.row_reader(), ordinal)?;
        pace.spend(change.document().map_or(0, |document| document.content_bytes())).await;
        Ok(change)
    }

    /// The values of `cluster_by` in those versions of `id` that a purge would erase.
    pub fn scopes_to_erase(&self, id: &DocId) -> Result<BTreeSet<Value>> {
        let mut scopes = BTreeSet::new();
        for (_, place, ordinal) in self.changes_from_last_purge(id, &Kind::SUPERSEDING)? {
            let segment = &self.all_segments()[place as usize];
            if let Some(name) = self.schema().cluster_by.as_ref().filter(|_| segment.rows.is_upsert(ordinal))
            {
                scopes.extend(segment.read_attributes(ordinal)?.attributes.remove(name));
            }
        }
        Ok(scopes)
    }

    /// The changes up to the snapshot, oldest first. There are none if the id has never had a document.
    fn changes_from_last_purge(&self, id: &DocId, kinds: &[Kind]) -> Result<Vec<ChangeRef>> {
        let segments = self.all_segments();
        let kind = |&(_, place, ordinal): &ChangeRef| segments[place as usize].rows.kind(ordinal);
        let mut changes = purge::changes_to(segments, id.as_str(), kinds, Snapshot(0))?;
        changes.sort_unstable();
        let first_version = changes.iter().position(|it| matches!(kind(it), Kind::Upsert | Kind::Erased));
        let last_purge = changes.iter().rposition(|it| kind(it) == Kind::Purge);
        changes.drain(..first_version.unwrap_or(changes.len()).max(last_purge.unwrap_or(0)));
        changes.retain(|change| change.0 <= self.snapshot());
        Ok(changes)
    }
}
