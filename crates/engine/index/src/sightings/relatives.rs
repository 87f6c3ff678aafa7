//! Finds the members of some families by their columns and ids, in every version. No other id's history is read.

use std::collections::BTreeSet;

use tideline_model::objections::{Relatives, Sightings, SightingsQuery};
use tideline_model::vocabulary::may_head_family;
use tideline_model::{DocId, Filter, Pacer, Result, Snapshot, Tie, Value};
use tideline_postings::DocSet;

use super::purged::Purges;
use super::{CHANGE_BYTES, Walk};
use crate::hidden::LOOK_UP_EFFORT;
use crate::segment::Kind;
use crate::{View, purge};

impl View {
    pub async fn relatives(&self, query: &SightingsQuery, pace: &mut Pacer) -> Result<Relatives> {
        let (mut walk, mut purges) = (Walk::new(self, query, pace)?, Purges::new(self, query, pace)?);
        let any_family =
            Filter::Or(query.sought.iter().flatten().flat_map(|(by, all)| members_of(by, all)).collect());
        let parents = query.sought.iter().flatten().filter(|it| Tie::names_parent(it.0));
        let links = Vec::from_iter(parents.map(|(by, all)| links_of(by, all)));
        let any_link = (!links.is_empty()).then_some(Filter::Or(links));
        let mut ids = BTreeSet::new();
        for (place, segment) in (0..).zip(self.all_segments()) {
            let candidates = walk.candidates(place, &any_family, any_link.as_ref(), pace).await?;
            let mut reader = segment.row_reader();
            for ordinal in candidates.iter() {
                pace.spend(LOOK_UP_EFFORT * self.all_segments().len()).await;
                let id = DocId::from(reader.id(ordinal)?);
                if purge::is_purged_after(self.all_segments(), id.as_str(), reader.number(ordinal)?)? {
                    purges.add_unerased(&id, (place, ordinal), pace).await?;
                } else if !ids.contains(&id) {
                    walk.held.add(CHANGE_BYTES + id.as_str().len())?;
                    ids.insert(id);
                }
            }
        }
        for id in &ids {
            walk.add(id, pace).await?;
        }
        let mut members = walk.finish(pace).await?;
        members.retain(|it| can_object(it) || it.links().next().is_some());
        let mut found = Relatives { members, ..purges.finish(pace).await? };
        for (_, id) in &found.purged {
            pace.spend(LOOK_UP_EFFORT * self.all_segments().len()).await;
            let all = purge::changes_to(self.all_segments(), id.as_str(), &[Kind::Purge], Snapshot(0))?;
            found.purges.extend(all.iter().map(|it| it.0).min().map(|first| (id.clone(), first)));
        }
        Ok(found)
    }
}

/// Filters for the documents that have one of these values, or after which one is named.
fn members_of(by: &str, families: &BTreeSet<String>) -> [Filter; 3] {
    let among = |attribute: &str, is_wanted: &dyn Fn(&str) -> bool| Filter::In {
        attribute: attribute.to_owned(),
        values: families.iter().filter(|it| is_wanted(it)).cloned().map(Value::Keyword).collect(),
    };
    let is_blank = Filter::Not(Filter::Exists(by.to_owned()).into());
    [
        among(by, &|_| true),
        Filter::And(vec![is_blank, among(Filter::ID, &|id| may_head_family(id, by, false))]),
        among(Filter::ID, &|id| may_head_family(id, by, true)),
    ]
}

/// A filter for the members that have a parent, and so may lead to another family.
fn links_of(by: &str, families: &BTreeSet<String>) -> Filter {
    let families = families.iter().filter(|it| !Tie::is_placeholder(by, it)).cloned().collect();
    Filter::And(vec![Filter::Exists(by.to_owned()), Filter::Or(members_of(by, &families).into())])
}

fn can_object(member: &Sightings) -> bool {
    member.is_hidden_since
        || member.all.iter().any(|it| it.has_left_sight || !it.marks.is_empty() || !it.passed.is_empty())
}

impl Walk<'_> {
    /// A segment's versions that may have been in one of the families, less the current ones that have been clean since the
    /// first snapshot and are no link of a chain.
    async fn candidates(
        &self,
        place: u32,
        any_family: &Filter,
        any_link: Option<&Filter>,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        let Self { view, query, .. } = *self;
        let segment = &view.all_segments()[place as usize];
        let run = match &query.scope {
            Some(scope) => segment.run_of(&scope.attribute, &scope.value.key())?,
            None => 0..segment.rows.documents(),
        };
        let (first, through) = (query.snapshots[0], query.through.min(view.snapshot()));
        if run.is_empty() || segment.rows.first_number > through {
            return Ok(DocSet::default());
        }
        let patched = |names: BTreeSet<String>| {
            segment.patch_log().patched_between(&names, run.clone(), first, through)
        };
        let (versions, live) = (DocSet::range(run.clone()), segment.removals.live());
        let mut members = view.passing_at(place, versions.clone(), through, any_family, pace).await?;
        members = members.or(&patched(query.families.keys().cloned().collect()));
        if view.may_have_unerased() {
            members = members
                .or(&view.passing_at(place, versions.and_not(&live), Snapshot(0), any_family, pace).await?);
        }
        let unchanged =
            members.and(&live).and_not(&patched(query.schema.attributes.keys().cloned().collect()));
        let claiming = self.judges.keys().map(|&name| Filter::Exists(name.clone()));
        let suspect = Filter::Or(claiming.chain(query.tests.iter().chain(any_link).cloned()).collect());
        let suspects = view.passing_at(place, unchanged.clone(), through, &suspect, pace).await?;
        Ok(members.and_not(&unchanged).or(&suspects))
    }
}
