//! What a search does with a block, whichever kind of code it has.

pub(crate) mod passages;

use std::borrow::Cow;

use tideline_kernels::{GROUP_ROWS, Isa};

use crate::{BLOCK_ROWS, Probe, RotatedQueries, has_bit, planar, whole};

/// Up to [`BLOCK_ROWS`] documents, or [`crate::WIDE_ROWS`] if it is wide, numbered from 0.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub(crate) base: u32,
    pub(crate) rows: Rows<'a>,
    pub(crate) presence: &'a [u64],
    /// Each counts from the multiple of [`BLOCK_ROWS`] before it. A document that has none has no duplicate.
    pub(crate) firsts: &'a [u16],
    /// Each row's document, unless every document has a row.
    pub(crate) documents: Option<&'a [u16]>,
}

#[derive(Clone, Copy)]
pub enum Rows<'a> {
    None,
    Whole(whole::Rows<'a>),
    Planar(planar::Rows<'a>),
    Passages(passages::Rows<'a>),
}

/// A query, coded for one block.
pub struct CodedQuery(Coded);

enum Coded {
    None,
    Whole(Box<whole::CodedQuery>),
    Planar(planar::CodedQuery),
    Passages(Box<passages::CodedQuery>),
}

pub struct Request<'a> {
    /// It must have been coded by the block that is swept.
    pub coded: &'a CodedQuery,
    /// Document `d` is wanted if bit `d % 64` of word `d / 64` is set. Missing words are 0.
    pub wanted: &'a [u64],
    /// A document that scores below this may be left out.
    pub threshold: f32,
}

/// Upper bounds on one request's scores for some of the documents that it wants.
pub struct UpperBounds<'a> {
    bounds: Bounds<'a>,
    documents: Option<&'a [u16]>,
}

enum Bounds<'a> {
    Whole(whole::UpperBounds<'a>),
    /// One row, and its close bounds.
    Close(u32, [f32; 2]),
}

impl<'a> Block<'a> {
    /// The number that its document 0 has in the segment.
    #[inline]
    pub fn base(&self) -> u32 {
        self.base
    }

    #[inline]
    pub fn has_vector(&self, document: u32) -> bool {
        has_bit(self.presence, document as usize)
    }

    /// Bit `d % 64` of word `d / 64` is set if document `d` has a vector.
    pub fn presence(&self) -> &'a [u64] {
        self.presence
    }

    /// The first document of the same stored block whose vector has the same bits as this one's, and so the same scores.
    #[inline]
    pub fn first_duplicate(&self, document: u32) -> u32 {
        let first = self.firsts.get(document as usize);
        first.map_or(document, |&first| document - document % BLOCK_ROWS + u32::from(first))
    }

    /// `rotated` must always be used with the same query and instruction set.
    pub fn code_query(&self, isa: Isa, query: &[f32], rotated: &RotatedQueries) -> CodedQuery {
        CodedQuery(match self.rows {
            Rows::None => Coded::None,
            Rows::Passages(rows) => Coded::Passages(Box::new(rows.code_query(isa, query, rotated))),
            Rows::Whole(rows) => Coded::Whole(Box::new(rows.code_query(isa, query))),
            Rows::Planar(rows) => Coded::Planar(rows.code_query(isa, query, rotated)),
        })
    }

    /// Calls `visit` with a request's place and bounds. It returns the threshold for that request from then on.
    ///
    /// Each request sees each document that it wants and that has a vector once, unless the document's
    /// score is below a threshold that the request has had.
    pub fn sweep(&self, isa: Isa, requests: &[Request], mut visit: impl FnMut(usize, UpperBounds) -> f32) {
        let (sets, places) = distinct_sets(requests);
        let sets = Vec::from_iter(sets.into_iter().map(|wanted| self.rows_of(wanted)));
        let wanted = places.into_iter().map(|place| &*sets[place]);
        let (of_documents, requests) = (requests, requests.iter().zip(wanted));
        let documents = self.documents;
        match self.rows {
            Rows::None => {}
            Rows::Passages(rows) => rows.sweep(isa, of_documents, &mut |place, document, bounds| {
                visit(place, UpperBounds { bounds: Bounds::Close(document, bounds), documents })
            }),
            Rows::Whole(rows) => {
                let requests =
                    requests.map(|(it, wanted)| whole::Request { coded: it.coded.whole(), wanted });
                rows.sweep(isa, &Vec::from_iter(requests), |place, uppers| {
                    visit(place, UpperBounds { bounds: Bounds::Whole(uppers), documents });
                });
            }
            Rows::Planar(rows) => {
                let requests = requests.map(|(it, wanted)| planar::Request {
                    coded: it.coded.planar(),
                    wanted,
                    threshold: it.threshold,
                });
                rows.sweep(isa, Vec::from_iter(requests), |place, row, bounds| {
                    visit(place, UpperBounds { bounds: Bounds::Close(row, bounds), documents })
                });
            }
        }
    }

    /// A lower and an upper bound on a document's score, with the best estimate midway. That costs as much as
    /// sweeping a few rows whole, if this one is still in cache. Without a vector the score is 0.
    #[inline]
    pub fn close_bounds(&self, coded: &CodedQuery, document: u32) -> [f32; 2] {
        match (self.rows, self.row_of(document)) {
            (Rows::Whole(rows), Some(row)) => rows.close_bounds(coded.whole(), row),
            (Rows::Planar(rows), Some(row)) => rows.close_bounds(coded.planar(), row),
            (Rows::Passages(rows), _) => rows.close_bounds(coded.passages(), document),
            _ => [0.0; 2],
        }
    }

    /// Like [`Self::close_bounds`] for some scattered documents, each with its own threshold, but quicker. It calls `visit`
    /// once with each one's place among them, in no particular order, unless its score is below its threshold.
    pub fn bound_each(
        &self,
        coded: &CodedQuery,
        documents: &[(u32, f32)],
        mut visit: impl FnMut(usize, [f32; 2]),
    ) {
        let mut probes = Vec::with_capacity(documents.len());
        for (place, &(document, threshold)) in documents.iter().enumerate() {
            match self.row_of(document).filter(|_| self.has_vector(document)) {
                Some(row) => probes.push(Probe { place, row, threshold }),
                None => visit(place, [0.0; 2]),
            }
        }
        match self.rows {
            Rows::None => {}
            Rows::Whole(rows) => rows.bound_each(coded.whole(), &probes, visit),
            Rows::Planar(rows) => rows.bound_each(coded.planar(), &probes, visit),
            Rows::Passages(rows) => probes
                .iter()
                .for_each(|it| visit(it.place, rows.close_bounds(coded.passages(), it.row as u32))),
        }
    }

    /// A quick guess at up to `count` of the best among the `wanted` documents. Codes without a basis allow none.
    pub fn most_promising(&self, coded: &CodedQuery, wanted: &[u64], count: usize) -> Vec<u32> {
        match self.rows {
            Rows::None | Rows::Whole(_) => Vec::new(),
            Rows::Passages(rows) => rows.most_promising(coded.passages(), wanted, count),
            Rows::Planar(rows) => {
                let rows = rows.most_promising(coded.planar(), &self.rows_of(wanted), count).into_iter();
                rows.map(|row| self.document_of(row)).collect()
            }
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let present = (0..self.firsts.len()).filter(|&document| has_bit(self.presence, document));
        let are_rows_sane = match self.rows {
            Rows::None | Rows::Passages(_) => true,
            Rows::Whole(rows) => rows.are_well_formed(),
            Rows::Planar(rows) => rows.are_well_formed(),
        };
        are_rows_sane
            && self.documents.is_none_or(|documents| documents.iter().map(|&it| usize::from(it)).eq(present))
            && self.firsts.iter().enumerate().all(|(document, &first)| usize::from(first) <= document)
    }

    #[inline]
    pub(crate) fn row_of(&self, document: u32) -> Option<usize> {
        match self.documents {
            None => Some(document as usize),
            Some(documents) => {
                let row = documents.partition_point(|&it| u32::from(it) < document);
                documents.get(row).is_some_and(|&it| u32::from(it) == document).then_some(row)
            }
        }
    }

    #[inline]
    pub(crate) fn document_of(&self, row: u32) -> u32 {
        self.documents.map_or(row, |documents| documents[row as usize].into())
    }

    /// A bit for each row, given one for each document.
    fn rows_of<'b>(&self, wanted: &'b [u64]) -> Cow<'b, [u64]> {
        if self.documents.is_none() {
            return Cow::Borrowed(wanted);
        }
        let mut rows = vec![0; wanted.len() + 1];
        let mut first = 0usize;
        for (word, (&wanted, &present)) in wanted.iter().zip(self.presence).enumerate() {
            if word.is_multiple_of(BLOCK_ROWS as usize / 64) {
                first = first.next_multiple_of(GROUP_ROWS);
            }
            let bits = u128::from(extract_bits(wanted, present)) << (first % 64);
            rows[first / 64] |= bits as u64;
            rows[first / 64 + 1] |= (bits >> 64) as u64;
            first += present.count_ones() as usize;
        }
        Cow::Owned(rows)
    }
}

impl CodedQuery {
    pub(crate) fn passages(&self) -> &passages::CodedQuery {
        let Coded::Passages(coded) = &self.0 else {
            panic!("a coded query is used with the block that made it")
        };
        coded
    }

    fn whole(&self) -> &whole::CodedQuery {
        let Coded::Whole(coded) = &self.0 else {
            panic!("a coded query is used with the block that made it")
        };
        coded
    }

    fn planar(&self) -> &planar::CodedQuery {
        let Coded::Planar(coded) = &self.0 else {
            panic!("a coded query is used with the block that made it")
        };
        coded
    }
}

impl UpperBounds<'_> {
    /// Calls `visit` with each document whose bound is at least `threshold`, and the bound.
    #[inline]
    pub fn reaching(&self, threshold: f32, mut visit: impl FnMut(u32, f32)) {
        match &self.bounds {
            Bounds::Whole(uppers) => {
                uppers.reaching(threshold, |row, upper| visit(self.document(row), upper))
            }
            &Bounds::Close(row, [_, upper]) if upper >= threshold => visit(self.document(row), upper),
            Bounds::Close(..) => {}
        }
    }

    /// Like [`Self::reaching`], with the [close bounds](Block::close_bounds). A sweep with a basis has those already.
    #[inline]
    pub fn closely_reaching(&self, threshold: f32, mut visit: impl FnMut(u32, [f32; 2])) {
        self.closely_following(threshold, |document, bounds| {
            visit(document, bounds);
            threshold
        });
    }

    /// The same, but `visit` returns the threshold from then on. That spares most close bounds in a scan's first rows.
    #[inline]
    pub fn closely_following(&self, threshold: f32, mut visit: impl FnMut(u32, [f32; 2]) -> f32) {
        match &self.bounds {
            Bounds::Whole(uppers) => {
                uppers.closely_following(threshold, |row, bounds| visit(self.document(row), bounds))
            }
            &Bounds::Close(row, bounds) if bounds[1] >= threshold => _ = visit(self.document(row), bounds),
            Bounds::Close(..) => {}
        }
    }

    #[inline]
    fn document(&self, row: u32) -> u32 {
        self.documents.map_or(row, |documents| documents[row as usize].into())
    }
}

/// The sets that the requests want, and the place of each request's among those. Unfiltered searches all have the same.
fn distinct_sets<'a>(requests: &[Request<'a>]) -> (Vec<&'a [u64]>, Vec<usize>) {
    let mut sets = Vec::<&[u64]>::new();
    let place_of = |request: &Request<'a>| {
        sets.iter().position(|&set| std::ptr::eq(set, request.wanted)).unwrap_or_else(|| {
            sets.push(request.wanted);
            sets.len() - 1
        })
    };
    let places = requests.iter().map(place_of).collect();
    (sets, places)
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
