//! Scans a slice by its vectors: bounds from the codes, then exact scores for the survivors.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tideline_index::SegmentView;
use tideline_kernels::Isa;
use tideline_model::{Result, Score};
use tideline_postings::DocSet;
use tideline_vectors::{BLOCK_ROWS, Block, Bound, Probe};

use crate::collector::Collector;
use crate::plan::Slice;

/// Each may be a read from disk, so a scan looks for a new cutoff or a cancellation this often.
const RESCORES_PER_REFRESH: u32 = 256;

/// One query against the vectors of one slice.
pub struct Vectors<'a> {
    isa: Isa,
    segment: &'a SegmentView,
    query: &'a [f32],
    block: Block<'a>,
    /// The ordinal of the block's row 0.
    base: u32,
    probe: Probe,
}

/// A document that may reach the cutoff. The greatest is the most promising.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Survivor {
    pub upper: Score,
    pub ordinal: Reverse<u32>,
    /// Its exact text score, in a weighted sum.
    pub text: Score,
}

impl<'a> Vectors<'a> {
    pub fn new(isa: Isa, segment: &'a SegmentView, slice: &Slice, query: &'a [f32]) -> Self {
        let number = slice.passing.bounds().start / BLOCK_ROWS;
        let block = segment.codes().expect("the plan checked the dimensions").block(number);
        Self { isa, segment, query, block, base: number * BLOCK_ROWS, probe: block.probe(isa, query) }
    }

    /// Those of the slice's documents that have a vector.
    pub fn matching(&self, slice: &Slice) -> DocSet {
        let presence = |word: u32| self.block.presence()[(word - self.base / 64) as usize];
        DocSet::from_words(slice.passing.bounds(), |word| slice.passing.word(word) & presence(word))
    }

    pub fn bounds(&self, bound: Bound, ordinals: impl Iterator<Item = u32>) -> Vec<f32> {
        let rows: Vec<u32> = ordinals.map(|ordinal| ordinal - self.base).collect();
        let mut bounds = vec![0.0; rows.len()];
        self.block.bounds(self.isa, bound, &rows, &[&self.probe], &mut bounds);
        bounds
    }

    /// Reads the survivors' vectors, the most promising first: they raise the cutoff, and most of
    /// the others are then never read. `blend` makes a score from a text and a vector score, and
    /// never falls as the second rises.
    pub fn rescore(
        &self,
        mut survivors: Vec<Survivor>,
        blend: impl Fn(Score, Score) -> Score,
        collector: &mut Collector,
    ) -> Result<()> {
        if collector.after().is_some() {
            let lowers = self.bounds(Bound::Lower, survivors.iter().map(|survivor| survivor.ordinal.0));
            let mut lowers = lowers.into_iter().map(Score::new);
            survivors.retain(|survivor| {
                let lower = lowers.next().expect("one bound for each survivor");
                !collector.is_paged_past(survivor.ordinal.0, blend(survivor.text, lower))
            });
        }
        let (mut survivors, mut vector, mut reads) = (BinaryHeap::from(survivors), Vec::new(), 0u32);
        while let Some(Survivor { upper, ordinal: Reverse(ordinal), text }) = survivors.pop() {
            // Equal bounds come in the order of ordinals, not ids, so only a lower one ends the loop.
            if upper < collector.least_score() {
                break;
            }
            if collector.admits(ordinal, upper) {
                collector.offer(ordinal, blend(text, self.exact_score(ordinal, &mut vector)?));
                reads += 1;
                if reads.is_multiple_of(RESCORES_PER_REFRESH) {
                    collector.refresh()?;
                }
            }
        }
        Ok(())
    }

    fn exact_score(&self, ordinal: u32, vector: &mut Vec<f32>) -> Result<Score> {
        let has_vector = self.segment.vector(ordinal, vector)?;
        Ok(if has_vector { Score::new(self.isa.exact_dot(self.query, vector) as f32) } else { Score::ZERO })
    }
}

/// Returns the number of matches.
pub fn scan(vectors: &Vectors, slice: &Slice, collector: &mut Collector) -> Result<u64> {
    let ordinals: Vec<u32> = vectors.matching(slice).iter().collect();
    let uppers = vectors.bounds(Bound::Upper, ordinals.iter().copied());
    let least = collector.least_score().value();
    let survivors =
        ordinals.iter().zip(uppers).filter(|&(_, upper)| upper >= least).map(|(&ordinal, upper)| Survivor {
            upper: Score::new(upper),
            ordinal: Reverse(ordinal),
            text: Score::ZERO,
        });
    vectors.rescore(survivors.collect(), |_, vector| vector, collector)?;
    Ok(ordinals.len() as u64)
}
