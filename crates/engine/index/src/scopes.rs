//! Answers what scopes' hash chains need to know: which scope an id is in, and the histories of a scope's ids.
//! It also lists the ids that the purge of a scope must name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use tideline_model::scope_chain::{Homes, ScopeId, ScopePage};
use tideline_model::{Change, DocId, Result, ScopeMember, Snapshot, Value, partition_point};

use crate::history::rough_bytes;
use crate::purge::ChangeRef;
use crate::segment::{HashedId, Kind, Segment, Tombstone};
use crate::{View, purge};

/// A page has at most this many ids.
const IDS_PER_PAGE: usize = 2048;

impl View {
    /// For each id, the scope of its last version up to the snapshot, even if that has been removed since.
    pub fn homes(&self, ids: &[DocId]) -> Result<Homes> {
        let (mut homes, mut known) = (Homes::new(self.snapshot()), BTreeMap::new());
        let mut columns = vec![None; self.all_segments().len()];
        for version in self.last_versions(ids)? {
            let Some((_, place, ordinal)) = version else {
                homes.push(None);
                continue;
            };
            let segment = &self.all_segments()[place];
            if !segment.rows.is_upsert(ordinal) {
                let scope = erased_scope(segment.row_reader().tombstone(ordinal)?);
                let home = scope.map(|value| homes.add_scope(ScopeId::of(&value)));
                homes.push(home);
                continue;
            }
            if columns[place].is_none() {
                columns[place] = segment.column(self.cluster_by())?;
            }
            let home = columns[place].as_ref().and_then(|column| {
                let key = column.place_in_sorted(ordinal)?;
                let add = || Some(homes.add_scope(ScopeId::of(&column.value(key)?)));
                *known.entry((place, key)).or_insert_with(add)
            });
            homes.push(home);
        }
        Ok(homes)
    }

    /// For each id, the number, the segment and the ordinal of its last version up to the snapshot.
    fn last_versions(&self, ids: &[DocId]) -> Result<Vec<Option<(Snapshot, usize, u32)>>> {
        // Those of a patch by filter do.
        let ascend = ids.len() > 1 && ids.is_sorted();
        let ids = Vec::from_iter(ids.iter().map(|id| HashedId::new(id.as_str())));
        let mut last = vec![None; ids.len()];
        for (place, segment) in self.all_segments().iter().enumerate() {
            let (upserts, mut reader, mut from) = (segment.resident_upserts(), segment.row_reader(), 0);
            let has_erased = segment.rows.count(Kind::Erased) > 0;
            for (&id, last) in ids.iter().zip(&mut last) {
                let mut take = |number, ordinal| {
                    *last = Some((number, place, ordinal)).filter(|_| number <= self.snapshot()).max(*last);
                };
                match &upserts {
                    Some(upserts) if ascend => {
                        upserts.next_versions_of(id, &mut from).for_each(|it| take(upserts.number(it), it))
                    }
                    Some(upserts) => upserts.versions_of(id).for_each(|it| take(upserts.number(it), it)),
                    None => reader.find(Kind::Upsert, id, &mut take)?,
                }
                if has_erased {
                    reader.find(Kind::Erased, id, &mut take)?;
                }
            }
        }
        Ok(last)
    }

    /// Whether [`Self::homes`] can answer without reading a file.
    pub fn are_homes_in_memory(&self, ids: &[DocId]) -> bool {
        let is_in_memory = |segment: &Arc<Segment>| match segment.resident_upserts() {
            _ if segment.file.is_none() => true,
            _ if segment.rows.count(Kind::Erased) > 0 => false,
            None => segment.rows.documents() == 0,
            Some(upserts) => {
                ids.iter().all(|id| upserts.versions_of(HashedId::new(id.as_str())).next().is_none())
                    || segment.attributes_in_use().any(|name| name == self.cluster_by())
            }
        };
        self.all_segments().iter().all(is_in_memory)
    }

    /// The first `count` of the scopes above `after` in which any version ever was.
    pub fn scopes(&self, after: Option<&Value>, count: usize) -> Result<BTreeSet<Value>> {
        let (mut scopes, after_key) = (BTreeSet::new(), after.map(Value::key));
        for segment in self.all_segments() {
            if let Some(column) = segment.column_in_passing(self.cluster_by())? {
                let first = column.keys_while(|key| Some(key) <= after_key.as_deref());
                scopes.extend(column.places().skip(first).take(count).filter_map(|it| column.value(it)));
            }
            let mut reader = segment.row_reader();
            for ordinal in segment.rows.ordinals(Kind::Erased) {
                scopes.extend(erased_scope(reader.tombstone(ordinal)?).filter(|it| Some(it) > after));
            }
        }
        Ok(scopes.into_iter().take(count).collect())
    }

    /// About `bytes` of the histories of the ids above `after` that ever had a version in the scope. Each has all
    /// changes up to the snapshot, those in other scopes too, as `reduce` leaves them.
    pub fn scope_page(
        &self,
        scope: &Value,
        after: Option<&DocId>,
        bytes: usize,
        mut reduce: impl FnMut(Snapshot, Change) -> Result<Change>,
    ) -> Result<ScopePage> {
        let (segments, ids) = (self.all_segments(), self.ids_in(scope, after)?);
        let mut readers = Vec::from_iter(segments.iter().map(|segment| segment.row_reader()));
        let (mut page, mut size) = (ScopePage::default(), 0);
        for (id, count) in ids.into_iter().zip(1..) {
            let mut changes = purge::changes_to(segments, id.as_str(), &Kind::ALL, Snapshot(0))?;
            changes.sort_unstable();
            let mut history = Vec::with_capacity(changes.len());
            for (number, place, ordinal) in changes.into_iter().take_while(|it| it.0 <= self.snapshot()) {
                let change = segments[place as usize].change(&mut readers[place as usize], ordinal)?;
                size += rough_bytes(&change);
                history.push((number, reduce(number, self.erased_if_purged(change, number)?)?));
            }
            page.histories.extend((!history.is_empty()).then_some(history));
            if size >= bytes || count == IDS_PER_PAGE {
                return Ok(ScopePage { through_id: Some(id), ..page });
            }
        }
        Ok(page)
    }

    /// A page of the scope's members above `after`, and the id after which the next page begins, if there is one.
    pub fn members(&self, scope: &Value, after: Option<&DocId>) -> Result<(Vec<ScopeMember>, Option<DocId>)> {
        let ids = Vec::from_iter(self.upserted_ids_in(scope, after)?.into_iter().take(IDS_PER_PAGE));
        let (runs, last) = (self.runs_of(scope)?, ids.get(IDS_PER_PAGE - 1).cloned());
        let mut members = Vec::new();
        for id in ids {
            let (last_upsert, is_shared) = self.membership(&id, &runs)?;
            members.extend(last_upsert.map(|last_upsert| ScopeMember { id, last_upsert, is_shared }));
        }
        Ok((members, last))
    }

    /// Those of the ids that have a version outside the scope, which no purge has erased.
    pub fn outside(&self, scope: &Value, ids: Vec<DocId>) -> Result<Vec<DocId>> {
        let runs = self.runs_of(scope)?;
        let judged = ids.into_iter().map(|id| Ok(self.membership(&id, &runs)?.1.then_some(id)));
        judged.flatten_ok().collect()
    }

    /// Of the id's versions since its last purge: the number of the last that is in the `runs`, and whether any is not.
    fn membership(&self, id: &DocId, runs: &[Range<u32>]) -> Result<(Option<Snapshot>, bool)> {
        let segments = self.all_segments();
        let mut changes =
            purge::changes_to(segments, id.as_str(), &[Kind::Upsert, Kind::Purge], Snapshot(0))?;
        changes.retain(|change| change.0 <= self.snapshot());
        changes.sort_unstable();
        let versions = changes.iter().rev().take_while(|it| segments[it.1 as usize].rows.is_upsert(it.2));
        let (inside, outside): (Vec<&ChangeRef>, Vec<_>) =
            versions.partition(|it| runs[it.1 as usize].contains(&it.2));
        Ok((inside.first().map(|version| version.0), !outside.is_empty()))
    }

    /// The scope's ordinals in each segment.
    fn runs_of(&self, scope: &Value) -> Result<Vec<Range<u32>>> {
        self.all_segments().iter().map(|segment| segment.run_of(self.cluster_by(), &scope.key())).collect()
    }

    /// The ids above `after` that ever had a version in the scope: all of them, or at least the first page's worth.
    fn ids_in(&self, scope: &Value, after: Option<&DocId>) -> Result<BTreeSet<DocId>> {
        let (mut ids, after) = (self.upserted_ids_in(scope, after)?, after.map(DocId::as_str));
        for segment in self.all_segments() {
            let mut reader = segment.row_reader();
            for ordinal in segment.rows.ordinals(Kind::Erased) {
                if Some(reader.id(ordinal)?) > after
                    && erased_scope(reader.tombstone(ordinal)?).as_ref() == Some(scope)
                {
                    ids.insert(reader.id(ordinal)?.into());
                }
            }
        }
        Ok(ids)
    }

    /// Like [`Self::ids_in`], without the versions that have been erased.
    fn upserted_ids_in(&self, scope: &Value, after: Option<&DocId>) -> Result<BTreeSet<DocId>> {
        let (mut ids, after) = (BTreeSet::new(), after.map(DocId::as_str));
        for segment in self.all_segments() {
            let run = segment.run_of(self.cluster_by(), &scope.key())?;
            if !run.is_empty() {
                let (upserts, run) = (segment.upserts()?, run.start as usize..run.end as usize);
                let first = partition_point(run.clone(), |it| Some(upserts.id(it as u32)) <= after);
                // An id has a row for each of its versions.
                let distinct = (first..run.end).map(|it| upserts.id(it as u32)).dedup();
                ids.extend(distinct.take(IDS_PER_PAGE).map(DocId::from));
            }
        }
        Ok(ids)
    }

    fn cluster_by(&self) -> &str {
        self.schema().cluster_by.as_deref().unwrap_or_default()
    }
}

fn erased_scope(tombstone: Option<Tombstone>) -> Option<Value> {
    tombstone?.scope().into_value()
}
