//! Keeps tight sets of copies out of a sweep that multiplies whole rows, and so pays for each.
//!
//! At the end of the scan the cutoff is known, and a set's centre nearly always shows that it falls short. The floor covers
//! those. The documents of any other set are swept then.

use std::sync::Arc;

use tideline_index::CopySets;
use tideline_model::{Result, Score};
use tideline_postings::{DocSet, DocSetBuilder};

use crate::filtering::Passing;
use crate::job::Job;
use crate::plan::{Plan, Slice};

/// Bounding a centre costs as much as sweeping so many rows in company, and coding the query for it so many more.
const ROWS_PER_CENTRE: usize = 4;
const ROWS_PER_SEGMENT: usize = 256;

/// Some of a segment's documents that pass the filter. All are in tight sets, and none is among a sum's best texts.
pub struct Aside {
    segment: u32,
    sets: Arc<CopySets>,
    documents: DocSet,
}

impl Aside {
    pub fn bytes(&self) -> usize {
        self.documents.bounds().len() / 8
    }
}

impl Job {
    /// Takes documents out of `passing`, which has an entry for each segment.
    pub(in crate::job) fn set_copies_aside(&self, passing: &mut [Passing]) -> Result<Vec<Aside>> {
        let mut all = Vec::new();
        for ((segment, view), Passing { documents: passing, .. }) in
            (0..).zip(self.shards.segments()?.iter()).zip(passing)
        {
            let may_pay = self.has_vector()
                && passing.bounds().len() >= ROWS_PER_SEGMENT
                && view.codes().is_some_and(|codes| codes.basis().is_none());
            let Some(sets) = may_pay.then(|| view.copy_sets()).flatten() else { continue };
            let best_texts = self.best_texts.get().map_or(&[][..], |it| &it.documents);
            let best_texts = best_texts.iter().filter(|it| it.segment == segment).map(|it| it.ordinal);
            let documents = passing.and(&sets.in_tight_sets).and_not(&best_texts.collect());
            if documents.len() as usize >= ROWS_PER_SEGMENT + ROWS_PER_CENTRE * sets.sets.len() {
                self.count_matches_in(segment, documents.len().into());
                *passing = passing.and_not(&documents);
                all.push(Aside { segment, sets, documents });
            }
        }
        Ok(all)
    }

    /// The slices of those that may reach `threshold`, a cutoff that the floor covers.
    pub(in crate::job) fn slices_that_may_reach(&self, aside: Vec<Aside>, threshold: f32) -> Vec<Slice> {
        let text = self.best_texts.get().and_then(|it| it.ordinary()).unwrap_or(Score::ZERO);
        let mut reaching = vec![Passing::default(); self.segments().len()];
        for Aside { segment, sets, documents } in aside {
            let tight = Vec::from_iter((0..sets.sets.len()).filter(|&place| sets.sets[place].is_tight));
            let outlooks = tight.iter().zip(sets.outlooks(self.settings.isa, self.vector(), &tight));
            let doubtful = outlooks.filter(|(_, it)| self.blend(text, it.upper).value() >= threshold);
            let mut members = DocSetBuilder::new(documents.bounds());
            doubtful.for_each(|(&place, _)| members.set_ascending(&sets.sets[place].ordinals));
            reaching[segment as usize].documents = members.into_subset_of(&documents);
        }
        let plan = Plan::new(&self.shards, &self.query, &self.settings, reaching, |_| false);
        plan.expect("the job's own plan has been made").slices
    }
}
