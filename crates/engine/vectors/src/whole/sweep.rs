//! Bounds a block's rows for many queries at once, each with its own choice of rows.
//!
//! Fetching a row from memory costs about as much as multiplying it with eight queries. So in each
//! window, the queries that want many of its rows are multiplied with all rows that any of them
//! wants. A query that wants few saves them up, and goes through them alone every few windows.

use tideline_kernels::{Isa, LINE_BYTES, Multiplier, prefetch};

use super::bound::{CodedQuery, Columns};
use super::{Measures, Rows};

const WORD_ROWS: usize = u64::BITS as usize;
/// Rows bounded at a time: few enough that their sums and measures stay in cache.
const WINDOW_ROWS: usize = 256;
const WINDOW_WORDS: usize = WINDOW_ROWS / WORD_ROWS;
/// A query that wants fewer rows of a window does not share it.
const MIN_SHARED_ROWS: u32 = WINDOW_ROWS as u32 / 8;
/// Saved rows are multiplied once in so many words, while those that others fetched are still in cache.
const SAVED_WORDS: usize = 16 * WINDOW_WORDS;

pub struct Request<'a> {
    /// It must have been coded by the block that is swept.
    pub coded: &'a CodedQuery,
    /// Row `r` is wanted if bit `r % 64` of word `r / 64` is set. Missing words are 0.
    pub wanted: &'a [u64],
}

/// Rough upper bounds on one request's scores for some rows, which ascend. The request need not want them all.
pub struct UpperBounds<'a> {
    isa: Isa,
    block: &'a Rows<'a>,
    wanted: &'a [u64],
    rows: &'a [u32],
    coded: &'a CodedQuery,
    sums: &'a [i32],
    columns: &'a Columns<WINDOW_ROWS>,
}

/// Rows, and the requests that are multiplied with them.
#[derive(Default)]
struct Batch {
    rows: Vec<u32>,
    requests: Vec<usize>,
}

impl Rows<'_> {
    /// Calls `visit` with a request's place and bounds, until each has seen each row that it wants,
    /// once.
    pub fn sweep(&self, isa: Isa, requests: &[Request], mut visit: impl FnMut(usize, UpperBounds)) {
        let batches = isa.vectorize(
            #[inline(always)]
            || batches(requests),
        );
        let mut multiplier = Multiplier::new(isa);
        let mut loaded = &[][..];
        let mut columns = Columns::<WINDOW_ROWS>::new();
        for (number, Batch { rows, requests: places }) in batches.iter().enumerate() {
            if places != loaded {
                let queries: Vec<_> = places.iter().map(|&place| &requests[place].coded.integers).collect();
                multiplier.load(&queries);
                loaded = places;
            }
            let next = batches.get(number + 1).map_or(&[][..], |next| &next.rows);
            let run = self.measures_of_run(rows);
            match run {
                Some(run) => run.iter().step_by(LINE_BYTES / size_of::<Measures>()).for_each(prefetch),
                None => rows.iter().for_each(|&row| prefetch(&self.measures[row as usize])),
            }
            multiplier.multiply(self.codes, rows, next);
            isa.vectorize(
                #[inline(always)]
                || match run {
                    Some(run) => columns.gather(run.iter()),
                    None => columns.gather(rows.iter().map(|&row| &self.measures[row as usize])),
                },
            );
            for (query, &place) in places.iter().enumerate() {
                let Request { coded, wanted } = &requests[place];
                let sums = multiplier.sums(query);
                visit(place, UpperBounds { isa, block: self, wanted, rows, coded, sums, columns: &columns });
            }
        }
    }

    /// The measures of these ascending rows as one slice, if the rows have no gaps.
    fn measures_of_run(&self, rows: &[u32]) -> Option<&[Measures]> {
        let run = &self.measures[*rows.first()? as usize..=*rows.last()? as usize];
        (run.len() == rows.len()).then_some(run)
    }
}

impl UpperBounds<'_> {
    /// Calls `visit` with each wanted row whose bound is at least `threshold`, and the bound.
    #[inline]
    pub fn reaching(&self, threshold: f32, mut visit: impl FnMut(u32, f32)) {
        let Self { isa, wanted, rows, coded, sums, columns, .. } = *self;
        isa.vectorize(
            #[inline(always)]
            || {
                if !coded.may_reach(sums, columns, threshold) {
                    return;
                }
                let uppers = &mut [0.0; WINDOW_ROWS][..rows.len()];
                coded.rough_uppers(sums, columns, uppers);
                isa.reaching(uppers, threshold, |place| {
                    let row = rows[place];
                    if word(wanted, row as usize / WORD_ROWS) >> (row as usize % WORD_ROWS) & 1 == 1 {
                        visit(row, uppers[place]);
                    }
                });
            },
        );
    }

    /// Like [`Self::reaching`], with the close bounds. `visit` returns the threshold from then on.
    #[inline]
    pub fn closely_following(&self, mut threshold: f32, mut visit: impl FnMut(u32, [f32; 2]) -> f32) {
        self.reaching(threshold, |row, rough| {
            let bounds = (rough >= threshold).then(|| self.block.close_bounds(self.coded, row as usize));
            if let Some(bounds) = bounds.filter(|&[_, upper]| upper >= threshold) {
                threshold = visit(row, bounds);
            }
        });
    }
}

#[inline(always)]
fn batches(requests: &[Request]) -> Vec<Batch> {
    let words = requests.iter().map(|request| request.wanted.len()).max().unwrap_or(0);
    let mut batches = Vec::new();
    let mut saved = vec![Vec::new(); requests.len()];
    for first in (0..words).step_by(WINDOW_WORDS) {
        let mut shared = Batch::default();
        let mut union = [0; WINDOW_WORDS];
        for (place, request) in requests.iter().enumerate() {
            let wanted: [u64; WINDOW_WORDS] = std::array::from_fn(|i| word(request.wanted, first + i));
            if wanted.iter().map(|word| word.count_ones()).sum::<u32>() >= MIN_SHARED_ROWS {
                union = std::array::from_fn(|i| union[i] | wanted[i]);
                shared.requests.push(place);
            } else {
                push_rows(wanted, first, &mut saved[place]);
            }
        }
        if !shared.requests.is_empty() {
            shared.rows.reserve(WINDOW_ROWS);
            push_rows(union, first, &mut shared.rows);
            batches.push(shared);
        }
        if (first + WINDOW_WORDS).is_multiple_of(SAVED_WORDS) || first + WINDOW_WORDS >= words {
            for (place, rows) in saved.iter_mut().enumerate() {
                batches.extend(
                    rows.chunks(WINDOW_ROWS).map(|rows| Batch { rows: rows.to_vec(), requests: vec![place] }),
                );
                rows.clear();
            }
        }
    }
    batches
}

#[inline(always)]
fn push_rows(words: [u64; WINDOW_WORDS], first_word: usize, rows: &mut Vec<u32>) {
    for (number, mut word) in (first_word..).zip(words) {
        let base = (number * WORD_ROWS) as u32;
        if word == u64::MAX {
            rows.extend(base..base + u64::BITS);
            continue;
        }
        while word != 0 {
            rows.push(base + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

#[inline]
fn word(words: &[u64], number: usize) -> u64 {
    words.get(number).copied().unwrap_or(0)
}
