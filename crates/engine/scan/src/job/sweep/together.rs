//! Scores a slice's survivors exactly at once, if deep searches in one sweep want the same f32 rows.
//!
//! Reading a row costs several times what scoring it does. Searches that read theirs at their ends each pay for that, and
//! here a row is read once for all. The price is that some are scored which a later cutoff would have dropped. A scored
//! survivor has its score as both its bounds, and is not read again.

use std::ops::Range;

use tideline_vectors::BLOCK_ROWS;

use super::{SweepOutput, SweepQuery, hull};
use crate::shortlist::Survivor;

/// What it costs, in nanoseconds on a Zen 5, to read and score a row for one search at its end, to read a row here, and to
/// score it here for one search. See `journal/scoring-together.md`.
const LATE_READ_NS: f64 = 420.0;
const SHARED_READ_NS: f64 = 300.0;
const SCORE_NS: f64 = 65.0;
/// Bounding a passage, by which a search at its end finds the one or two of a document that it must read.
const BOUND_NS: f64 = 40.0;
/// A search would read about this many rows at its end, for each hit.
const READS_PER_HIT: f64 = 1.3;
/// Fewer survivors than this are seldom of the same rows.
const MIN_SURVIVORS: usize = BLOCK_ROWS as usize / 8;

/// A place among the queries, and one among that query's survivors, of which a slice has one for each document at most.
type Listing = (u16, u16);

/// For the survivors of the part that has just been swept, which had these `words` of the block's bits.
pub fn score_if_shared(queries: &[SweepQuery], outputs: &mut [SweepOutput], words: Range<usize>) {
    let passages = queries[0].passages_per_document();
    let savings =
        queries.iter().zip(&*outputs).map(|(query, output)| saving_ns(query, output, &words, passages));
    let deep = Vec::from_iter(savings.enumerate().filter(|&(_, saving)| saving > 0.0));
    if deep.iter().map(|&(place, _)| outputs[place].latest().len()).sum::<usize>() < MIN_SURVIVORS {
        return;
    }
    // One that may lie on an earlier page must keep its lower bound of minus infinity.
    let by_row = ByRow::new(deep.iter().flat_map(|&(place, _)| {
        let numbered = (outputs[place].earlier..).zip(outputs[place].latest());
        let numbered = numbered.filter(|(_, it)| it.lower > f32::NEG_INFINITY);
        numbered.map(move |(number, it)| (it.ordinal, (place as u16, number as u16)))
    }));
    let ordinals = Vec::from_iter(by_row.ordinals.clone().filter(|&ordinal| !by_row.of(ordinal).is_empty()));
    if ordinals.len() as f64 * passages * SHARED_READ_NS < deep.iter().map(|&(_, saving)| saving).sum() {
        score(queries, outputs, &by_row, &ordinals);
    }
}

/// What the query would save if others read its rows for it.
fn saving_ns(query: &SweepQuery, output: &SweepOutput, part: &Range<usize>, passages: f64) -> f64 {
    let (listed, words) = (output.latest().len() as f64, query.words());
    let share = (words.start.max(part.start)..words.end.min(part.end)).len() as f64 / words.len() as f64;
    let reads = READS_PER_HIT * share * query.job.expected_hits(query.slice);
    listed.min(reads) * (LATE_READ_NS + (passages - 1.0) * BOUND_NS) - listed * passages * SCORE_NS
}

impl SweepQuery<'_> {
    /// The mean, in the slice's bounds.
    fn passages_per_document(&self) -> f64 {
        let (codes, bounds) =
            (self.segment.codes().expect("the plan checked the dimensions"), self.slice.passing.bounds());
        (codes.entries_of(bounds.clone()).len() as f64 / bounds.len() as f64).max(1.0)
    }
}

impl SweepOutput {
    fn latest(&self) -> &[Survivor] {
        &self.shortlist.survivors()[self.earlier..]
    }
}

fn score(queries: &[SweepQuery], outputs: &mut [SweepOutput], by_row: &ByRow, ordinals: &[u32]) {
    let SweepQuery { isa, segment, .. } = queries[0];
    let all_vectors = Vec::from_iter(queries.iter().map(|query| query.job.vector()));
    let (mut vectors, mut dots) = (Vec::new(), Vec::new());
    segment.visit_cached_vectors(isa, ordinals, |ordinal, passages, later| {
        let listings = by_row.of(ordinal);
        vectors.clear();
        vectors.extend(listings.iter().map(|&(place, _)| all_vectors[usize::from(place)]));
        dots.clear();
        dots.resize(listings.len(), f64::NEG_INFINITY);
        for passage in passages.chunks_exact(all_vectors[0].len()) {
            let mut bests = dots.iter_mut();
            isa.exact_dots(passage, &vectors, later, |dot| {
                let best = bests.next().expect("each product has its listing");
                *best = if dot > *best { dot } else { *best };
            });
        }
        for (&(place, number), &dot) in listings.iter().zip(&dots) {
            let survivor = &mut outputs[usize::from(place)].shortlist.survivors_mut()[usize::from(number)];
            let score = queries[usize::from(place)].job.blend(survivor.text, dot as f32).value();
            (survivor.lower, survivor.upper) = (score, score);
        }
    });
}

/// The listings of each of some documents.
struct ByRow {
    ordinals: Range<u32>,
    starts: Vec<u32>,
    listings: Vec<Listing>,
}

impl ByRow {
    /// A counting sort.
    fn new(all: impl Iterator<Item = (u32, Listing)> + Clone) -> Self {
        let ordinals = hull(all.clone().map(|(ordinal, _)| ordinal..ordinal + 1));
        let all = all.map(|(ordinal, listing)| (ordinal - ordinals.start, listing));
        let mut starts = vec![0; ordinals.len() + 1];
        all.clone().for_each(|(row, _)| starts[row as usize] += 1);
        let mut total = 0;
        for end in &mut starts {
            total += *end;
            *end = total;
        }
        let mut listings = vec![(0, 0); total as usize];
        all.for_each(|(row, listing)| {
            starts[row as usize] -= 1;
            listings[starts[row as usize] as usize] = listing;
        });
        Self { ordinals, starts, listings }
    }

    fn of(&self, ordinal: u32) -> &[Listing] {
        let row = ordinal - self.ordinals.start;
        &self.listings[self.starts[row as usize] as usize..self.starts[row as usize + 1] as usize]
    }
}
