//! Finds a few good documents before the first sweep. Their estimates give the scan its first speculative cutoff.
//!
//! How far a sweep multiplies each row depends on its cutoff, so the sooner that is near the final one, the better.
//! A sum's best texts are *seeds*: documents that were picked for being good. More than the limit of them reach their
//! cutoff, and the advisor may pool them with other nodes'. Without seeds, a few arbitrary documents give an early guess.
//! `journal/scouting.md` and `journal/seeded-cutoff.md` have the measurements.

use std::ops::Range;

use tideline_model::{Score, score};
use tideline_vectors::{BLOCK_ROWS, Block, CodedQuery};

use super::Job;
use super::best_texts::BestTexts;
use super::sweep::wanted_in;
use crate::plan::{Plan, Slice};
use crate::shortlist::{Survivor, nth_highest};
use crate::speculation::{Estimated, Scouted, early_rank};

/// A shorter scan would be over before a cutoff came back.
const MIN_REPORTING_SLICES: u32 = 4;
/// Without seeds, a vector search looks at the first planes of so many documents. It does that alone, so more cost more than they save.
const SCOUTED: u32 = 2048;
const MAX_SCOUTED_SLICES: usize = 4;
/// It estimates this many of those for each rank that it needs. If that is over one in so many, a sweep does as well.
const VECTORS_PER_RANK: usize = 2;
const MIN_SCOUTED_PER_ESTIMATE: usize = 8;
/// A sum estimates this many of its best texts for each hit, or one in so many if that is more, and at most so many in all.
const TEXTS_PER_HIT: usize = 8;
const TEXTS_PER_SEED: usize = 4;
const MAX_TEXTS: usize = 2048;

/// A document, and its text score.
struct Seed {
    segment: u32,
    ordinal: u32,
    text: Score,
}

impl Job {
    pub(super) fn scout(&self, plan: &Plan) -> Option<Scouted> {
        // Advice rests on more documents than this node has, so nothing that is found here would beat it.
        if self.advisor.cutoff().is_some() {
            return None;
        }
        let seeds = self.best_texts.get().and_then(|texts| self.seeds_among(texts));
        let seeds =
            seeds.map(|seeds| self.estimated(seeds, plan)).filter(|it| it.len() > self.query.limit as usize);
        seeds.map(Scouted::Seeds).or_else(|| self.scout_first_planes(plan))
    }

    /// Most of a sum's hits are among its very best texts.
    fn seeds_among(&self, texts: &BestTexts) -> Option<Vec<Seed>> {
        let limit = self.query.limit as usize;
        let count = (TEXTS_PER_HIT * (limit + 1))
            .max(texts.documents.len() / TEXTS_PER_SEED)
            .min(MAX_TEXTS)
            .min(texts.documents.len());
        if count <= 2 * limit {
            return None;
        }
        let mut best = texts.documents.clone();
        best.select_nth_unstable_by_key(count - 1, |it| std::cmp::Reverse(it.units));
        let best = best[..count].iter();
        Some(
            best.map(|it| Seed { segment: it.segment, ordinal: it.ordinal, text: score::text(it.units) })
                .collect(),
        )
    }

    /// In ascending order. The advisor hears of them too.
    fn estimated(&self, mut seeds: Vec<Seed>, plan: &Plan) -> Vec<Estimated> {
        seeds.sort_unstable_by_key(|it| (it.segment, it.ordinal));
        let bounded = self.bound_each(&seeds).into_iter();
        let mut seeds = Vec::from_iter(bounded.map(|it| ((it.segment, it.ordinal), self.estimate(&it))));
        seeds.sort_unstable_by_key(|&(document, _)| document);
        if plan.documents >= u64::from(MIN_REPORTING_SLICES * self.settings.slice_rows) {
            self.advisor.report_seeds(&mut seeds.iter().map(|&(_, estimate)| Score::new(estimate)));
        }
        seeds
    }

    fn scout_first_planes(&self, plan: &Plan) -> Option<Scouted> {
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
        let mut seeds = Vec::with_capacity(count + parts.len());
        for part @ &Slice { segment, documents, .. } in &parts {
            let (block, coded) = self.coded_block(segment, part.passing.bounds());
            let share = (count * documents as usize).div_ceil(scouted);
            let promising = block.most_promising(&coded, &wanted_in(&block, part), share).into_iter();
            seeds.extend(promising.map(|it| Seed { segment, ordinal: block.base() + it, text: Score::ZERO }));
        }
        let mut estimates = Vec::from_iter(self.bound_each(&seeds).iter().map(|it| self.estimate(it)));
        let estimate = (rank < estimates.len()).then(|| nth_highest(&mut estimates, rank))?;
        Some(if rank == limit {
            Scouted::Reached(estimate)
        } else {
            Scouted::Early { estimate, expected_hits }
        })
    }

    fn coded_block(&self, segment: u32, documents: Range<u32>) -> (Block<'_>, CodedQuery) {
        let codes = self.segments()[segment as usize].codes().expect("the plan checked the dimensions");
        let block = codes.block_around(documents);
        (block, block.code_query(self.settings.isa, self.vector(), &self.rotated))
    }

    /// Those that may lie on an earlier page are left out.
    fn bound_each(&self, seeds: &[Seed]) -> Vec<Survivor> {
        let block_of = |seed: &Seed| (seed.segment, seed.ordinal / BLOCK_ROWS);
        let mut bounded = Vec::with_capacity(seeds.len());
        for neighbours in seeds.chunk_by(|a, b| block_of(a) == block_of(b)) {
            let Seed { segment, ordinal, .. } = neighbours[0];
            let (block, coded) = self.coded_block(segment, ordinal..ordinal + 1);
            let unlimited =
                Vec::from_iter(neighbours.iter().map(|it| (it.ordinal % BLOCK_ROWS, f32::NEG_INFINITY)));
            block.bound_each(&coded, &unlimited, |place, bounds| {
                let Seed { segment, ordinal, text } = neighbours[place];
                let [lower, upper] = bounds.map(|it| self.blend(text, it).value());
                if self.query.after.as_ref().is_none_or(|after| upper < after.score.value()) {
                    bounded.push(Survivor { lower, upper, text, segment, ordinal });
                }
            });
        }
        bounded
    }
}
