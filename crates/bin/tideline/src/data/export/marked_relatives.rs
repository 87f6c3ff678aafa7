//! The rule by which a mark of privilege reaches a document's family, for `export` and `disclose`.
//!
//! An attachment is as privileged as its message may be, whether or not a search finds the message. So a document stays back
//! if a relative is marked, until the user has withheld that relative, alone or with its family, or has waived the mark.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tideline_api::{Attribute, FilterBody, RelatedBody};
use tideline_model::{DocId, Search, Snapshot};

use super::later_marks::{PAGE_SIZE, meeting, named};
use super::privilege::{Marks, flags_for};
use crate::data::Remote;
use crate::data::vocabulary::Verdict;

/// Documents that are about to be handed over, and what the user has decided.
pub struct Leaving<'a> {
    pub documents: &'a BTreeSet<DocId>,
    pub scope: &'a Option<Attribute>,
    /// The attributes whose values make a family.
    pub families: Vec<String>,
    /// Filters for the documents that the user has withheld.
    pub withheld: Vec<FilterBody>,
}

impl Leaving<'_> {
    /// Fails if a relative has an undecided mark at `snapshot`, or now. `outcome` says what was not done.
    pub async fn refuse_marked_relatives(
        &self,
        remote: &Remote,
        marks: &Marks,
        snapshot: Option<Snapshot>,
        outcome: &str,
    ) -> Result<()> {
        let Some(candidates) = marks.candidates_for(&[Verdict::Privileged]) else { return Ok(()) };
        let undecided = self.withheld.iter().map(|filter| FilterBody::Not(Box::new(filter.clone())));
        let mut found = BTreeSet::new();
        for ids in Vec::from_iter(self.documents).chunks(PAGE_SIZE as usize) {
            for by in self.families.iter().cloned() {
                let relatives = FilterBody::Related(RelatedBody { by, to: Box::new(named(ids)?) });
                let parts = [relatives, FilterBody::Not(Box::new(named(ids)?)), candidates.clone()];
                let filter = FilterBody::And(parts.into_iter().chain(undecided.clone()).collect());
                // A colleague's mark could end a second page of relatives.
                found.extend(
                    meeting(remote, &filter, Some(marks), self.scope, snapshot, Search::MAX_K).await?,
                );
            }
        }
        found.retain(|(mark, id)| {
            mark.as_ref().is_some_and(|it| it.verdict == Verdict::Privileged) && !self.documents.contains(id)
        });
        let ids = BTreeSet::from_iter(found.iter().map(|it| &it.1));
        let Some(example) = ids.first() else { return Ok(()) };
        let marks = found.iter().filter_map(|it| it.0.as_ref()).collect();
        bail!(
            "{outcome}, because some of the documents have relatives that are marked as privileged ({} in all, such as \
             {example}).\nChoose one:\n  {} leaves their whole families out of an export\n  {} lets the rest of their families go",
            ids.len(),
            flags_for("--withhold-families", &marks),
            flags_for("--withhold", &marks)
        )
    }
}
