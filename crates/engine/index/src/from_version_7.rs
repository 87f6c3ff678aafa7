//! Answers what a node of version 7 asks about deleted documents, for an export during a rolling upgrade.

use std::collections::BTreeMap;

use tideline_model::vocabulary::{Judge, Verdict};
use tideline_model::{DeletedQuery, DocId, Document, Pacer, Result, Snapshot, Value};

use crate::View;
use crate::last_versions::JUDGING_EFFORT;
use crate::purge::ChangeRef;

impl View {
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
}
