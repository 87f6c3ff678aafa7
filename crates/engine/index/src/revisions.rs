//! Reads all that has happened to one id: its history, and the scopes that its versions were in.

use std::collections::BTreeSet;

use tideline_model::{DocId, Pacer, Result, RevisionCollector, RevisionQuery, Revisions, Snapshot, Value};

use crate::View;
use crate::purge::{self, ChangeRef};
use crate::segment::Kind;

impl View {
    /// A page of a document's history up to the snapshot. It begins with the last purge, even if that is beyond.
    pub async fn revisions(
        &self,
        id: &DocId,
        query: &RevisionQuery,
        pace: &mut Pacer,
    ) -> Result<Option<Revisions>> {
        let changes = self.changes_from_last_purge(id, &Kind::ALL)?;
        let _held = pace.room.hold(size_of_val(&changes[..]))?;
        let mut collector = RevisionCollector::new(query)?;
        for found @ (number, place, ordinal) in changes {
            let segment = &self.all_segments()[place as usize];
            let change = segment.change(&mut segment.row_reader(), ordinal)?;
            pace.spend(change.document().map_or(0, |document| document.content_bytes())).await;
            collector.add(number, self.author_of(found)?, change, pace).await?;
        }
        Ok(collector.finish())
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
