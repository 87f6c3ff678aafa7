//! Finds a few good documents before the first sweep. Their estimates give the scan its first speculative cutoff.
//!
//! How far a sweep multiplies each row depends on its cutoff, so the sooner that is near the final one, the better.
//! *Seeds* are documents that were picked for being good: those in the cells nearest to the query, or a sum's best texts.
//! More than the limit of them reach their cutoff, and the advisor may pool them with other nodes'. Where there are no
//! cells to use, a few arbitrary documents give an early guess. `journal/seeded-cutoff.md` has the measurements.

use tideline_model::{Score, score};
use tideline_vectors::{BLOCK_ROWS, Block, CodedQuery, Effort};

use super::Job;
use super::best_texts::BestTexts;
use super::sweep::wanted_in;
use crate::plan::{Plan, Slice};
use crate::shortlist::{Survivor, nth_highest};
use crate::speculation::{Estimated, Scouted, early_rank};

/// Of `n` documents, a search reads from cells this share, so many times `sqrt(n)`, and so many more for each hit. That
/// takes about a twentieth of the sweep's time.
const READ_SHARE: f64 = 0.002;
const READ_FACTOR: f64 = 1.5;
const READ_PER_HIT: f64 = 12.0;
/// The best of those are estimated: so many for each hit, and so many more.
const SEEDS_PER_HIT: usize = 2;
const SPARE_SEEDS: usize = 12;
/// A segment offers up to this many times its share of the seeds.
const OFFERED_EXCESS: f64 = 4.0;
/// With fewer documents for each hit, a sample of the first slice gives a better cutoff for less.
const MIN_DOCUMENTS_PER_HIT: u64 = 2048;
/// If a smaller share of a segment passes the filter, finding those in its cells costs more than it saves.
const MIN_PASSING_SHARE: f64 = 0.06;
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
        let is_advised = self.advisor.cutoff().is_some();
        let seeds = self.best_texts.get().and_then(|texts| self.seeds_among(texts));
        let seeds = seeds.or_else(|| (!is_advised).then(|| self.seeds_from_cells(plan))?);
        let seeds =
            seeds.map(|seeds| self.estimated(seeds, plan)).filter(|it| it.len() > self.query.limit as usize);
        seeds.map(Scouted::Seeds).or_else(|| (!is_advised).then(|| self.scout_first_planes(plan))?)
    }

    /// There are none unless most of the documents are in cells that are worth a look.
    fn seeds_from_cells(&self, plan: &Plan) -> Option<Vec<Seed>> {
        let (limit, documents) = (self.query.limit, plan.documents as f64);
        if plan.documents < MIN_DOCUMENTS_PER_HIT * u64::from(limit.max(1)) {
            return None;
        }
        let share =
            READ_SHARE + (READ_FACTOR * documents.sqrt() + READ_PER_HIT * f64::from(limit)) / documents;
        let count = SEEDS_PER_HIT * limit as usize + SPARE_SEEDS;
        let mut in_segments = vec![0.0; plan.passing.len()];
        plan.slices.iter().for_each(|it| in_segments[it.segment as usize] += f64::from(it.documents));
        let with_cells = (0..).zip(in_segments).filter_map(|(segment, wanted)| {
            let view = &self.segments()[segment as usize];
            let is_worth = wanted >= MIN_PASSING_SHARE * f64::from(view.rows()) && share * wanted >= 1.0;
            let codes = view.codes().filter(|codes| is_worth && codes.basis().is_some())?;
            let members = (share * codes.entries_of(0..view.rows()).len() as f64) as usize;
            let seeds = count.min((OFFERED_EXCESS * wanted / documents * count as f64).ceil() as usize);
            Some((segment, codes, Effort { members, seeds }, wanted))
        });
        let with_cells = Vec::from_iter(with_cells);
        if 2.0 * with_cells.iter().map(|&(.., wanted)| wanted).sum::<f64>() < documents {
            return None;
        }
        let mut guesses = Vec::new();
        for (segment, codes, effort, _) in with_cells {
            let is_wanted = |ordinal| plan.passing[segment as usize].contains(ordinal);
            let seeds =
                codes.seeds(self.settings.isa, self.vector(), &self.rotated, effort, is_wanted).into_iter();
            guesses
                .extend(seeds.map(|(guess, ordinal)| (guess, Seed { segment, ordinal, text: Score::ZERO })));
        }
        if guesses.len() > count {
            guesses.select_nth_unstable_by(count, |a, b| b.0.total_cmp(&a.0));
        }
        Some(guesses.into_iter().take(count).map(|(_, seed)| seed).collect())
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

    /// Each document once, in ascending order. The advisor hears of them too.
    fn estimated(&self, mut seeds: Vec<Seed>, plan: &Plan) -> Vec<Estimated> {
        seeds.sort_unstable_by_key(|it| (it.segment, it.ordinal));
        seeds.dedup_by_key(|it| (it.segment, it.ordinal));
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
            let number = part.passing.bounds().start / BLOCK_ROWS;
            let (block, coded) = self.coded_block((segment, number));
            let share = (count * documents as usize).div_ceil(scouted);
            let promising = block.most_promising(&coded, &wanted_in(&block, part), share).into_iter();
            seeds.extend(promising.map(|it| Seed {
                segment,
                ordinal: number * BLOCK_ROWS + it,
                text: Score::ZERO,
            }));
        }
        let mut estimates = Vec::from_iter(self.bound_each(&seeds).iter().map(|it| self.estimate(it)));
        let estimate = (rank < estimates.len()).then(|| nth_highest(&mut estimates, rank))?;
        Some(if rank == limit {
            Scouted::Reached(estimate)
        } else {
            Scouted::Early { estimate, expected_hits }
        })
    }

    fn coded_block(&self, (segment, number): (u32, u32)) -> (Block<'_>, CodedQuery) {
        let block =
            self.segments()[segment as usize].codes().expect("the plan checked the dimensions").block(number);
        (block, block.code_query(self.settings.isa, self.vector(), &self.rotated))
    }

    /// Those that may lie on an earlier page are left out.
    fn bound_each(&self, seeds: &[Seed]) -> Vec<Survivor> {
        let block_of = |seed: &Seed| (seed.segment, seed.ordinal / BLOCK_ROWS);
        let mut bounded = Vec::with_capacity(seeds.len());
        for neighbours in seeds.chunk_by(|a, b| block_of(a) == block_of(b)) {
            let (block, coded) = self.coded_block(block_of(&neighbours[0]));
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
