//! A segment's large sets of exact or near copies.
//!
//! Ordinary codes can't tell copies apart, so a search that ends among them would read the f32 vector of each. A set of exact
//! copies has one score. A set of near ones has codes of its own, of how they differ.
//!
//! The sets are in no file. They are found once searches have wasted as much as that costs, and are kept while the node has room.
//! Which documents they have affects only speed. `journal/sets-of-copies.md` has the measurements.

mod find;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_kernels::{Isa, round_up};
use tideline_model::Result;
use tideline_postings::DocSet;
use tideline_vectors::CodesAlong;

use super::Segment;

/// A set has at least so many documents, and one in so many of the segment's. Taking a smaller one out of a sweep would
/// cost about what it saves.
const LEAST_COPIES: usize = 16;
const ROWS_PER_COPY: usize = 2048;
/// Finding the sets costs about one scattered read for so many rows.
const ROWS_PER_READ: f64 = 2.0;

#[derive(Default)]
pub struct CopySets {
    /// In the order of their first documents.
    pub sets: Vec<CopySet>,
    /// The documents of the sets that are [tight](CopySet::is_tight).
    pub in_tight_sets: DocSet,
    /// The passages of each set's centre in turn, and where each set's begin.
    centres: Option<(CodesAlong, Vec<usize>)>,
    bytes: usize,
}

/// Documents with equally many passages. A plain vector counts as one.
pub struct CopySet {
    /// In ascending order.
    pub ordinals: Vec<u32>,
    /// From the first of them to the last.
    pub span: Range<u32>,
    /// Whether they are so alike that their centre's score usually rules them all out.
    pub is_tight: bool,
    /// All passages, end to end.
    centre: Vec<f32>,
    /// No passage lies further from its centre than this, less `2^-28` of that centre's length.
    radius: f64,
    likeness: Likeness,
}

enum Likeness {
    /// Each has the centre's bits.
    Exact { by_id: Vec<u32> },
    /// There are codes for each passage, with a row for each document.
    Near(Vec<CodesAlong>),
}

/// What a set's centre tells of its documents' scores.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// About the best of them.
    pub likely_best: f32,
    /// None is higher.
    pub upper: f32,
}

impl CopySets {
    /// The fewest documents in a set, among so many.
    pub fn least_size(documents: usize) -> usize {
        LEAST_COPIES.max(documents / ROWS_PER_COPY)
    }

    /// For each of the `wanted` sets, by its place.
    ///
    /// By Cauchy-Schwarz, `q·x ≤ q·c + |q||x − c|` for a passage `x` and its centre `c`. The bound on `q·c` was rounded to the nearest
    /// `f32`, so the next one is above it. The radius has far more to spare than the `f64` sums, here or in a score, can be off.
    pub fn outlooks(&self, isa: Isa, query: &[f32], wanted: &[usize]) -> Vec<Outlook> {
        /// The best of thousands lies about so many standard deviations above their mean.
        const DEVIATIONS: f64 = 4.0;
        let Some((codes, starts)) = &self.centres else { return Vec::new() };
        let rows_of =
            |(place, &set): (usize, &usize)| (starts[set]..starts[set + 1]).map(move |row| (place, row));
        let rows = Vec::from_iter(wanted.iter().enumerate().flat_map(rows_of));
        let mut best = vec![f32::NEG_INFINITY; wanted.len()];
        codes.bound_each(isa, query, rows.iter().map(|it| it.1), |number, [_, upper]| {
            best[rows[number].0] = best[rows[number].0].max(upper);
        });
        let (length, likely_share) =
            (isa.exact_dot(query, query).sqrt(), DEVIATIONS / (query.len() as f64).sqrt());
        let outlook = |(&set, centre): (&usize, f32)| {
            let (centre, reach) = (f64::from(centre.next_up()), length * self.sets[set].radius);
            Outlook {
                likely_best: (centre + likely_share.min(1.0) * reach) as f32,
                upper: round_up(centre + reach),
            }
        };
        wanted.iter().zip(best).map(outlook).collect()
    }
}

impl CopySet {
    /// If its documents are exact copies: their one score, and their ordinals in the order of their ids.
    pub fn tie(&self, isa: Isa, query: &[f32]) -> Option<(f32, &[u32])> {
        let Likeness::Exact { by_id } = &self.likeness else { return None };
        let dots = self.centre.chunks_exact(query.len()).map(|passage| isa.exact_dot(query, passage));
        Some((dots.fold(f64::NEG_INFINITY, f64::max) as f32, by_id))
    }

    /// A lower and an upper bound on the score of each document at these `places` of [`Self::ordinals`].
    pub fn bounds(&self, isa: Isa, query: &[f32], places: &[usize]) -> Vec<[f32; 2]> {
        let Likeness::Near(codes) = &self.likeness else {
            let (score, _) = self.tie(isa, query).expect("they are exact copies");
            return vec![[score; 2]; places.len()];
        };
        let mut best = vec![[f32::NEG_INFINITY; 2]; places.len()];
        for passage in codes {
            passage.bound_each(isa, query, places.iter().copied(), |place, [lower, upper]| {
                best[place] = [best[place][0].max(lower), best[place][1].max(upper)];
            });
        }
        best
    }
}

impl Segment {
    /// Whether searches have paid for looking for the sets.
    pub fn wants_copies(&self) -> bool {
        let (resident, rows) = (&self.resident, self.rows.documents() as usize);
        let is_paid = f64::from_bits(resident.needless_reads.load(Relaxed)) * ROWS_PER_READ >= rows as f64;
        is_paid && rows >= LEAST_COPIES && resident.copies.peek().is_none() && !self.removals.is_history()
    }

    /// Returns how many vectors it has read. It fails soon after `is_wanted` has turned false.
    pub fn find_copies(
        &self,
        reserve: &mut dyn FnMut(u64) -> bool,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<usize> {
        self.resident.needless_reads.store(0, Relaxed);
        let (found, reads) = find::copy_sets(self, reserve, is_wanted)?;
        if let Some(found) = found {
            self.resident.copies.get_or_load(|| Ok(found))?;
        }
        Ok(reads)
    }

    pub fn copy_set_bytes(&self) -> usize {
        self.resident.copies.peek().map_or(0, |it| it.bytes)
    }

    /// A segment that has no sets remembers that.
    pub fn release_copy_sets(&self) {
        if self.copy_set_bytes() > 0 {
            self.resident.copies.release();
            self.resident.needless_reads.store(0, Relaxed);
        }
    }

    /// `None` if there are none, or they have not been looked for.
    pub fn copy_sets(&self) -> Option<Arc<CopySets>> {
        self.resident.copies.peek().filter(|it| !it.sets.is_empty())
    }

    pub fn note_needless_reads(&self, reads: f64) {
        let add = |sum| Some((f64::from_bits(sum) + reads).to_bits());
        _ = self.resident.needless_reads.fetch_update(Relaxed, Relaxed, add);
    }
}
