//! Finds a few good documents before the first sweep. Their estimates give the scan its first speculative cutoff.
//!
//! A sweep without a cutoff takes its first thousand rows or so through all planes, and so does each thread that begins
//! a slice before the first has ended. `journal/scouting.md` has the measurements.

use tideline_model::{Score, score};
use tideline_vectors::{BLOCK_ROWS, Block, CodedQuery};

use super::Job;
use super::best_texts::{BestText, BestTexts};
use super::sweep::wanted_in;
use crate::plan::{Plan, Slice};
use crate::shortlist::{Survivor, nth_highest};
use crate::speculation::{Scouted, early_rank};

/// A vector search looks at the first plane of so many documents. It does that alone, so more cost more than they save.
const SCOUTED: u32 = 2048;
const MAX_SCOUTED_SLICES: usize = 4;
/// It estimates this many of those for each rank that it needs. If that is over one in so many, a sweep does as well.
const VECTORS_PER_RANK: usize = 3;
const MIN_SCOUTED_PER_ESTIMATE: usize = 24;
/// A sum estimates this many of its best texts for each hit, and at most so many in all.
const TEXTS_PER_HIT: usize = 8;
const MAX_TEXTS: usize = 2048;

impl Job {
    pub(super) fn scout(&self, plan: &Plan) -> Option<Scouted> {
        let of_texts = self.best_texts.get().and_then(|texts| self.scout_best_texts(texts));
        of_texts
            .map(Scouted::Reached)
            .or_else(|| self.advisor.cutoff().is_none().then(|| self.scout_first_plane(plan))?)
    }

    fn scout_first_plane(&self, plan: &Plan) -> Option<Scouted> {
        let mut lacking = SCOUTED;
        let parts = plan.slices.iter().take(MAX_SCOUTED_SLICES).map_while(|slice| {
            let part = (lacking > 0).then(|| slice.beginning(lacking))?;
            lacking = lacking.saturating_sub(slice.documents);
            Some(part)
        });
        let parts = Vec::from_iter(parts);
        let scouted: usize = parts.iter().map(|it| it.documents as usize).sum();
        let limit = self.query.limit as usize;
        let expected_hits = (limit * scouted) as f64 / plan.documents.max(1) as f64;
        let rank = early_rank(expected_hits).min(limit);
        let count = VECTORS_PER_RANK * (rank + 1);
        if count * MIN_SCOUTED_PER_ESTIMATE > scouted {
            return None;
        }
        let mut estimates = Vec::with_capacity(count + parts.len());
        for part @ &Slice { segment, documents, .. } in &parts {
            let (block, coded) = self.coded_block((segment, part.passing.bounds().start / BLOCK_ROWS));
            let share = (count * documents as usize).div_ceil(scouted);
            let promising = block.most_promising(&coded, &wanted_in(&block, part), share);
            let promising = Vec::from_iter(promising.into_iter().map(|document| (document, Score::ZERO)));
            self.estimate_each(&block, &coded, &promising, &mut estimates);
        }
        let estimate = (rank < estimates.len()).then(|| nth_highest(&mut estimates, rank))?;
        Some(if rank == limit {
            Scouted::Reached(estimate)
        } else {
            Scouted::Early { estimate, expected_hits }
        })
    }

    /// Most of a sum's hits are among its very best texts. This is an estimate that more than the limit of those reach.
    fn scout_best_texts(&self, texts: &BestTexts) -> Option<f32> {
        let limit = self.query.limit as usize;
        let count = (TEXTS_PER_HIT * (limit + 1)).min(MAX_TEXTS).min(texts.documents.len());
        if count <= 2 * limit {
            return None;
        }
        let mut estimates = Vec::with_capacity(count);
        let mut best = texts.documents.clone();
        best.select_nth_unstable_by_key(count - 1, |it| std::cmp::Reverse(it.units));
        best.truncate(count);
        best.sort_unstable_by_key(BestText::block);
        for neighbours in best.chunk_by(|a, b| a.block() == b.block()) {
            let (block, coded) = self.coded_block(neighbours[0].block());
            let documents = neighbours.iter().map(|it| (it.ordinal % BLOCK_ROWS, score::text(it.units)));
            self.estimate_each(&block, &coded, &Vec::from_iter(documents), &mut estimates);
        }
        (limit < estimates.len()).then(|| nth_highest(&mut estimates, limit))
    }

    fn coded_block(&self, (segment, number): (u32, u32)) -> (Block<'_>, CodedQuery) {
        let block =
            self.segments()[segment as usize].codes().expect("the plan checked the dimensions").block(number);
        (block, block.code_query(self.settings.isa, self.vector(), &self.rotated))
    }

    /// Each of the block's `documents` comes with its text score. Those that may lie on an earlier page are left out.
    fn estimate_each(
        &self,
        block: &Block,
        coded: &CodedQuery,
        documents: &[(u32, Score)],
        estimates: &mut Vec<f32>,
    ) {
        let unlimited = Vec::from_iter(documents.iter().map(|&(document, _)| (document, f32::NEG_INFINITY)));
        block.bound_each(coded, &unlimited, |place, bounds| {
            let (ordinal, text) = documents[place];
            let [lower, upper] = bounds.map(|it| self.blend(text, it).value());
            if self.query.after.as_ref().is_none_or(|after| upper < after.score.value()) {
                estimates.push(self.estimate(&Survivor { lower, upper, text, segment: 0, ordinal }));
            }
        });
    }
}
