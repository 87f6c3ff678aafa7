//! Finds the documents that only a person's own patches keep in their sight. See [`SelfKeeping`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{
    DocId, Filter, Held, Pacer, Result, SelfAdmissionQuery, SelfKeeping, SelfKeptQuery, Snapshot, Value,
};

use crate::hidden::LOOK_UP_EFFORT;
use crate::segment::{AuthorReader, Kind};
use crate::{View, purge};

/// The memory that an id takes beside its text, until it has been judged.
const ID_BYTES: usize = 96;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SelfKept {
    pub id: DocId,
    /// Whether it has become self-kept only after the earlier snapshot.
    pub is_new: bool,
    /// The scopes that any of its versions was in.
    pub scopes: BTreeSet<Value>,
}

impl View {
    /// The documents that had been written by the snapshot `earlier`, and are self-kept at that or at this view's.
    /// It looks only at `ids`, unless there are none.
    pub async fn self_kept(
        &self,
        ids: Vec<DocId>,
        earlier: Snapshot,
        query: &SelfKeptQuery,
        pace: &mut Pacer,
    ) -> Result<Vec<SelfKept>> {
        let (ids, _held) = match ids.is_empty() {
            true => self.patched_by(&query.admission, pace).await?,
            false => (ids.into_iter().collect(), Held::default()),
        };
        let (filter, mut candidates) = (query.candidates()?, BTreeSet::new());
        for snapshot in BTreeSet::from([earlier, self.snapshot()]) {
            candidates.extend(self.last_versions_passing(&ids, snapshot, &filter, pace).await?);
        }
        let replays = query.replays();
        let (mut rule, mut found) = (SelfKeeping::new(&replays)?, Vec::new());
        for id in candidates {
            let changes = self.changes_from_last_purge(id, &Kind::ALL)?;
            let _held = pace.room.hold(size_of_val(&changes[..]))?;
            let (old, new) = changes.split_at(changes.partition_point(|it| it.0 <= earlier));
            let mut verdicts = Vec::new();
            rule.clear();
            for stretch in [old, new] {
                for &each in stretch {
                    let change = self.paced_change(each, pace).await?;
                    rule.add(self.author_of(each)?.as_ref(), change, pace).await?;
                }
                verdicts.push(rule.is_self_kept(pace).await?);
            }
            if !old.is_empty() && verdicts.contains(&true) {
                found.push(SelfKept {
                    id: id.clone(),
                    is_new: !verdicts[0],
                    scopes: self.scopes_to_erase(id)?,
                });
            }
        }
        Ok(found)
    }

    /// The ids of which the person has ever patched an attribute that the filter tests.
    async fn patched_by(
        &self,
        query: &SelfAdmissionQuery,
        pace: &mut Pacer,
    ) -> Result<(BTreeSet<DocId>, Held)> {
        let (tested, mut ids, mut held) = (query.tested_attributes(), BTreeSet::new(), pace.room.held());
        for segment in self.all_segments().iter().filter(|it| it.rows.count(Kind::Patch) > 0) {
            let (mut authors, mut own_writes) = (AuthorReader::new(&segment.sections), BTreeSet::new());
            for place in 0..authors.count() {
                pace.spend(LOOK_UP_EFFORT).await;
                let (number, author) = authors.write(place)?;
                own_writes.extend(query.is_author(Some(&author)).then_some(number));
            }
            if own_writes.is_empty() {
                continue;
            }
            let mut rows = segment.row_reader();
            for ordinal in segment.rows.ordinals(Kind::Patch) {
                pace.spend(LOOK_UP_EFFORT).await;
                if own_writes.contains(&rows.number(ordinal)?)
                    && rows.patch(ordinal)?.0.operations().any(|(name, _)| tested.contains(name))
                {
                    let id = rows.id(ordinal)?;
                    if ids.insert(id.into()) {
                        held.add(ID_BYTES + id.len())?;
                    }
                }
            }
        }
        Ok((ids, held))
    }

    /// Those of `ids` whose last version up to `snapshot` passes the filter there, even if it has been deleted.
    async fn last_versions_passing<'a>(
        &self,
        ids: &'a BTreeSet<DocId>,
        snapshot: Snapshot,
        filter: &Filter,
        pace: &mut Pacer,
    ) -> Result<Vec<&'a DocId>> {
        let (segments, mut by_segment) = (self.all_segments(), BTreeMap::<u32, BTreeMap<u32, &DocId>>::new());
        for id in ids {
            pace.spend(LOOK_UP_EFFORT * segments.len()).await;
            let versions = purge::changes_to(segments, id.as_str(), &[Kind::Upsert], Snapshot(0))?;
            if let Some((_, place, ordinal)) = versions.into_iter().filter(|it| it.0 <= snapshot).max() {
                by_segment.entry(place).or_default().insert(ordinal, id);
            }
        }
        let mut all = Vec::new();
        for (place, ids) in by_segment {
            let passing =
                self.passing_at(place, ids.keys().copied().collect(), snapshot, filter, pace).await?;
            all.extend(passing.iter().map(|ordinal| ids[&ordinal]));
        }
        Ok(all)
    }
}
