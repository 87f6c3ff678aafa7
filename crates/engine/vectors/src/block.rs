//! What a search does with a block, whichever kind of code it has.

use std::borrow::Cow;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_kernels::{Isa, STRIPE_ROWS, Survivors};

use crate::{prefix, whole};

/// Up to [`crate::BLOCK_ROWS`] documents, numbered from 0.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub(crate) rows: Rows<'a>,
    pub(crate) presence: &'a [u64],
    pub(crate) firsts: &'a [u16],
    /// Each row's document, unless every document has a row.
    pub(crate) documents: Option<&'a [u16]>,
}

#[derive(Clone, Copy)]
pub enum Rows<'a> {
    None,
    Whole(whole::Rows<'a>),
    Prefix(prefix::Rows<'a>),
}

/// A query, coded for one block.
pub struct CodedQuery(Coded);

enum Coded {
    None,
    Whole(Box<whole::CodedQuery>),
    Prefix(Arc<prefix::CodedQuery>),
}

/// One query, as rotated by each basis that it has met. A rotation costs as much as sweeping a few blocks in company.
#[derive(Default)]
pub struct RotatedQueries(Mutex<Vec<Arc<prefix::CodedQuery>>>);

pub struct Request<'a> {
    /// It must have been coded by the block that is swept.
    pub coded: &'a CodedQuery,
    /// Document `d` is wanted if bit `d % 64` of word `d / 64` is set. Missing words are 0.
    pub wanted: &'a [u64],
    /// A document that scores below this may be left out.
    pub threshold: f32,
}

/// Rough upper bounds on one request's scores for some of the documents that it wants.
pub struct UpperBounds<'a> {
    bounds: Bounds<'a>,
    documents: Option<&'a [u16]>,
}

enum Bounds<'a> {
    Whole(whole::UpperBounds<'a>),
    Prefix(Survivors<'a>),
}

impl<'a> Block<'a> {
    #[inline]
    pub fn has_vector(&self, document: u32) -> bool {
        has_bit(self.presence, document as usize)
    }

    /// Bit `d % 64` of word `d / 64` is set if document `d` has a vector.
    pub fn presence(&self) -> &'a [u64] {
        self.presence
    }

    /// The first document whose vector has the same bits as this one's, and so the same scores.
    #[inline]
    pub fn first_duplicate(&self, document: u32) -> u32 {
        self.firsts[document as usize].into()
    }

    /// Whether a sweep makes use of a request's threshold. If not, it shows every wanted document.
    pub fn is_pruned(&self) -> bool {
        matches!(self.rows, Rows::Prefix(_))
    }

    /// `rotated` must always be used with the same query and instruction set.
    pub fn code_query(&self, isa: Isa, query: &[f32], rotated: &RotatedQueries) -> CodedQuery {
        CodedQuery(match self.rows {
            Rows::None => Coded::None,
            Rows::Whole(rows) => Coded::Whole(Box::new(rows.code_query(isa, query))),
            Rows::Prefix(rows) => {
                let mut known = rotated.0.lock();
                if !known.iter().any(|coded| rows.suits(coded)) {
                    known.push(Arc::new(rows.code_query(isa, query)));
                }
                Coded::Prefix(known.iter().find(|coded| rows.suits(coded)).expect("it was added").clone())
            }
        })
    }

    /// Calls `visit` with a request's place and bounds. It returns the threshold for that request from then on.
    ///
    /// Each request sees each document that it wants and that has a vector once, unless the document's
    /// score is below a threshold that the request has had.
    pub fn sweep(&self, isa: Isa, requests: &[Request], mut visit: impl FnMut(usize, UpperBounds) -> f32) {
        let wanted: Vec<_> = requests.iter().map(|request| self.rows_of(request.wanted)).collect();
        let requests = requests.iter().zip(&wanted);
        let documents = self.documents;
        match self.rows {
            Rows::None => {}
            Rows::Whole(rows) => {
                let requests =
                    requests.map(|(it, wanted)| whole::Request { coded: it.coded.whole(), wanted });
                rows.sweep(isa, &Vec::from_iter(requests), |place, uppers| {
                    visit(place, UpperBounds { bounds: Bounds::Whole(uppers), documents });
                });
            }
            Rows::Prefix(rows) => {
                let requests = requests.map(|(it, wanted)| it.coded.prefix().request(wanted, it.threshold));
                isa.scan_planes(rows.planes, &Vec::from_iter(requests), &mut |survivors| {
                    visit(survivors.request, UpperBounds { bounds: Bounds::Prefix(survivors), documents })
                });
            }
        }
    }

    /// A lower and an upper bound on a document's score, closer than a sweep's. That costs as much as
    /// sweeping a few rows whole, if this one is still in cache. Without a vector the score is 0.
    #[inline]
    pub fn close_bounds(&self, coded: &CodedQuery, document: u32) -> [f32; 2] {
        match (self.rows, self.row_of(document)) {
            (Rows::Whole(rows), Some(row)) => rows.close_bounds(coded.whole(), row),
            (Rows::Prefix(rows), Some(row)) => rows.close_bounds(coded.prefix(), row),
            _ => [0.0; 2],
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let present = (0..self.firsts.len()).filter(|&document| has_bit(self.presence, document));
        let are_rows_sane = match self.rows {
            Rows::None => true,
            Rows::Whole(rows) => rows.are_well_formed(),
            Rows::Prefix(rows) => rows.are_well_formed(),
        };
        are_rows_sane
            && self.documents.is_none_or(|documents| documents.iter().map(|&it| usize::from(it)).eq(present))
            && self.firsts.iter().enumerate().all(|(document, &first)| usize::from(first) <= document)
    }

    #[inline]
    pub(crate) fn row_of(&self, document: u32) -> Option<usize> {
        match self.documents {
            None => Some(document as usize),
            Some(documents) => documents.binary_search(&(document as u16)).ok(),
        }
    }

    /// A bit for each row, given one for each document.
    fn rows_of<'b>(&self, wanted: &'b [u64]) -> Cow<'b, [u64]> {
        if self.documents.is_none() {
            return Cow::Borrowed(wanted);
        }
        let mut rows = vec![0; wanted.len() + 1];
        let mut first = 0;
        for (&wanted, &present) in wanted.iter().zip(self.presence) {
            let bits = u128::from(extract_bits(wanted, present)) << (first % 64);
            rows[first / 64] |= bits as u64;
            rows[first / 64 + 1] |= (bits >> 64) as u64;
            first += present.count_ones() as usize;
        }
        Cow::Owned(rows)
    }
}

impl CodedQuery {
    fn whole(&self) -> &whole::CodedQuery {
        let Coded::Whole(coded) = &self.0 else {
            panic!("a coded query is used with the block that made it")
        };
        coded
    }

    fn prefix(&self) -> &prefix::CodedQuery {
        let Coded::Prefix(coded) = &self.0 else {
            panic!("a coded query is used with the block that made it")
        };
        coded
    }
}

impl UpperBounds<'_> {
    /// Calls `visit` with each document whose bound is at least `threshold`, and the bound.
    #[inline]
    pub fn reaching(&self, threshold: f32, mut visit: impl FnMut(u32, f32)) {
        let mut visit =
            |row: u32, upper| visit(self.documents.map_or(row, |it| it[row as usize].into()), upper);
        match &self.bounds {
            Bounds::Whole(uppers) => uppers.reaching(threshold, visit),
            Bounds::Prefix(survivors) => {
                survivors
                    .iter()
                    .filter(|&(_, upper)| upper >= threshold)
                    .for_each(|(row, upper)| visit(row, upper));
            }
        }
    }

    /// Puts each document's bound in `out[document - first]`. It makes room by adding minus infinities.
    pub fn copy_to(&self, out: &mut Vec<f32>, first: u32) {
        let mut put = |document: u32, uppers: &[f32]| {
            let places = (document - first) as usize..(document - first) as usize + uppers.len();
            out.resize(out.len().max(places.end), f32::NEG_INFINITY);
            out[places].copy_from_slice(uppers);
        };
        match (&self.bounds, self.documents) {
            (Bounds::Whole(uppers), None) => uppers.copy_to(out, first),
            (Bounds::Prefix(it), None) if it.rows == u16::MAX => {
                put((it.stripe * STRIPE_ROWS) as u32, it.bounds)
            }
            _ => self.reaching(f32::NEG_INFINITY, |document, upper| put(document, &[upper])),
        }
    }
}

#[inline]
fn has_bit(words: &[u64], place: usize) -> bool {
    words[place / 64] >> (place % 64) & 1 == 1
}

/// The bits of `word` where `mask` has one, moved down so that they adjoin.
fn extract_bits(word: u64, mask: u64) -> u64 {
    if word & mask == mask {
        return u64::MAX.unbounded_shr(mask.count_zeros());
    }
    let mut extracted = word & mask;
    let mut gaps = !mask;
    // From the top down, so that closing a gap moves none that is still open.
    while gaps != 0 && extracted != 0 {
        let below = (1 << gaps.ilog2()) - 1;
        extracted = extracted & below | extracted >> 1 & !below;
        gaps &= below;
    }
    extracted
}
