//! Makes the codes of passages look like those of documents.
//!
//! Codes are stored as a list of *entries*, each with at most one vector. A document has one entry for each of its
//! vectors, or one empty entry. So where no document has several, entries and documents are the same, and nothing
//! here is used. Otherwise a block of documents is made up from the blocks of their entries.
//!
//! A search must never see a passage. If it counted two of one document as two candidates, or took a lesser one for
//! the score, its floor would be false, and no proof could notice. So a sweep shows a document at most once, with
//! bounds that hold for its best passage:
//!
//! - If a passage surely scores above the threshold, its document may raise that. It is shown at once, with the largest
//!   bounds of all its passages but those that score below this one's lower bound, none of which can be the best.
//! - Other survivors wait until every passage has been swept. Those that were ruled out then score below the threshold,
//!   which never falls here. So if a survivor's upper bound still reaches the threshold, it covers them too.
//! - A document that is never shown has all its passages below the threshold.

use std::cell::OnceCell;
use std::ops::Range;

use tideline_kernels::Isa;

use crate::{BLOCK_ROWS, Block, Request, RotatedQueries, RowMap};
use crate::{block, has_bit};

/// Further survivors are shown at once. Otherwise a query for which all passages tie would list them all.
const MAX_WAITING: usize = 4096;

/// The codes of a segment's entries.
pub(crate) trait Entries: Sync {
    /// The block that starts at entry `number * BLOCK_ROWS`.
    fn block_of_entries(&self, number: u32) -> Block<'_>;

    /// The block that starts at entry `number * rows`. It is a wide one if `rows` is more than `BLOCK_ROWS`.
    fn entries_by(&self, rows: u32, number: u32) -> Block<'_>;

    fn has_basis(&self) -> bool;
}

/// Which entries each of a segment's documents has.
pub(crate) struct Passages {
    /// Each document's first entry, and then the number of all entries.
    starts: Box<[u32]>,
    /// These two are as in a [`Block`], for all blocks of documents in turn.
    presence: Box<[u64]>,
    firsts: Box<[u16]>,
}

/// One block of documents.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    codes: &'a dyn Entries,
    /// Each document's first entry, and then the end of the last one's.
    starts: &'a [u32],
    /// How many entries each of their blocks has.
    block_entries: u32,
}

/// A query, for each block of entries that a block of documents reaches into. A sweep seldom needs more
/// than two of those, and there may be thousands.
pub struct CodedQuery {
    isa: Isa,
    /// It is coded when a block first needs that, unless a basis has made that cheap.
    query: Vec<f32>,
    by_block: Vec<OnceCell<block::CodedQuery>>,
}

/// One request's part in a sweep.
struct Progress {
    threshold: f32,
    /// A bit for each document that it wants and has not been shown.
    unseen: Vec<u64>,
    /// The documents and close bounds of surviving passages.
    waiting: Vec<(u32, [f32; 2])>,
}

impl RowMap {
    /// The number of entries that the codes of these documents have.
    pub fn entries(&self) -> u32 {
        if self.has_passages() { self.entry_ends().last().unwrap_or(0) } else { self.documents() }
    }

    fn entry_ends(&self) -> impl Iterator<Item = u32> {
        (0..self.documents()).scan(0u32, |end, document| {
            *end = end.saturating_add(self.rows_of(document).len().max(1) as u32);
            Some(*end)
        })
    }
}

impl Passages {
    pub fn new(map: &RowMap, codes: &dyn Entries) -> Self {
        let mut presence = vec![0; map.documents().div_ceil(64) as usize];
        for document in (0..map.documents()).filter(|&document| !map.rows_of(document).is_empty()) {
            set_bits(&mut presence, document..document + 1);
        }
        let starts = [0].into_iter().chain(map.entry_ends()).collect();
        let passages = Self { starts, presence: presence.into(), firsts: Box::default() };
        let bases = (0..map.documents()).step_by(BLOCK_ROWS as usize);
        let blocks = bases.map(|base| passages.rows(codes, base..base + BLOCK_ROWS, BLOCK_ROWS));
        Self { firsts: blocks.flat_map(|rows| rows.first_duplicates()).collect(), ..passages }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.presence) + size_of_val(&*self.firsts)
    }

    pub fn documents(&self) -> u32 {
        self.firsts.len() as u32
    }

    pub fn first_entry(&self, document: u32) -> u32 {
        self.starts[document as usize]
    }

    /// The block that starts at document `number * documents`, made up from blocks of so many `entries`.
    pub fn block<'a>(
        &'a self,
        codes: &'a dyn Entries,
        number: u32,
        documents: u32,
        entries: u32,
    ) -> Block<'a> {
        let base = number * documents;
        let rows = self.rows(codes, base..base + documents, entries);
        let (first, count) = (base as usize, rows.documents() as usize);
        let (presence, firsts) =
            (&self.presence[first / 64..][..count.div_ceil(64)], &self.firsts[first..][..count]);
        Block { base, rows: block::Rows::Passages(rows), presence, firsts, documents: None }
    }

    fn rows<'a>(&'a self, codes: &'a dyn Entries, documents: Range<u32>, block_entries: u32) -> Rows<'a> {
        let starts = &self.starts[documents.start as usize..];
        Rows { codes, starts: &starts[..starts.len().min(documents.len() + 1)], block_entries }
    }
}

impl Rows<'_> {
    pub fn code_query(&self, isa: Isa, query: &[f32], rotated: &RotatedQueries) -> CodedQuery {
        let blocks = self.blocks_of(self.entries(0..self.documents()));
        if !self.codes.has_basis() {
            return CodedQuery {
                isa,
                query: query.to_vec(),
                by_block: blocks.map(|_| OnceCell::new()).collect(),
            };
        }
        let coded = blocks.map(|number| self.block(number).code_query(isa, query, rotated).into());
        CodedQuery { isa, query: Vec::new(), by_block: coded.collect() }
    }

    /// Like [`Block::sweep`]. `visit` gets a request's place, a document, and its close bounds.
    pub fn sweep(&self, isa: Isa, requests: &[Request], visit: &mut dyn FnMut(usize, u32, [f32; 2]) -> f32) {
        let (sets, places) = block::distinct_sets(requests);
        let Some(documents) = self.hull(sets.iter().copied()) else { return };
        let mut all = Vec::from_iter(requests.iter().map(Progress::new));
        for number in self.blocks_of(self.entries(documents)) {
            let wanted = Vec::from_iter(sets.iter().map(|set| self.widened(set, number)));
            let wanted = places.iter().map(|&place| &wanted[place]);
            let of_entries = requests.iter().zip(wanted).zip(&all).map(|((request, wanted), progress)| {
                let coded = self.coded_for(request.coded.passages(), number);
                Request { coded, wanted, threshold: progress.threshold }
            });
            self.block(number).sweep(isa, &Vec::from_iter(of_entries), |place, uppers| {
                let progress = &mut all[place];
                uppers.closely_following(progress.threshold, |entry, bounds| {
                    let entry = number * self.block_entries + entry;
                    let document = self.owner(entry);
                    if bounds[0] <= progress.threshold && progress.waiting.len() < MAX_WAITING {
                        progress.waiting.push((document, bounds));
                    } else if progress.take_unseen(document) {
                        let bounds =
                            self.with_siblings(requests[place].coded.passages(), document, entry, bounds);
                        progress.raise(visit(place, document, bounds));
                    }
                    progress.threshold
                });
                progress.threshold
            });
        }
        for (place, progress) in all.into_iter().enumerate() {
            progress.show_waiting(|document, bounds| visit(place, document, bounds));
        }
    }

    /// The largest lower bound and the largest upper bound of its passages, between which the largest score lies.
    pub fn close_bounds(&self, coded: &CodedQuery, document: u32) -> [f32; 2] {
        let entries = self.entries(document..document + 1);
        let mut largest = [f32::NEG_INFINITY; 2];
        for number in self.blocks_of(entries.clone()) {
            let (block, coded) = (self.block(number), self.coded_for(coded, number));
            let each =
                self.within_block(entries.clone(), number).map(|entry| block.close_bounds(coded, entry));
            largest = each.fold(largest, larger);
        }
        largest
    }

    /// Bounds on a document's score, given the close `bounds` of one of its entries.
    fn with_siblings(&self, coded: &CodedQuery, document: u32, known: u32, mut bounds: [f32; 2]) -> [f32; 2] {
        let entries = self.entries(document..document + 1);
        for number in self.blocks_of(entries.clone()) {
            let siblings = self
                .within_block(entries.clone(), number)
                .filter(|it| number * self.block_entries + it != known);
            let siblings = Vec::from_iter(siblings.map(|entry| (entry, bounds[0])));
            let (block, coded) = (self.block(number), self.coded_for(coded, number));
            block.bound_each(coded, &siblings, |_, sibling| bounds = larger(bounds, sibling));
        }
        bounds
    }

    pub fn most_promising(&self, coded: &CodedQuery, wanted: &[u64], count: usize) -> Vec<u32> {
        let Some(hull) = self.hull([wanted].into_iter()).filter(|_| self.codes.has_basis()) else {
            return Vec::new();
        };
        let numbers = self.blocks_of(self.entries(hull));
        let each = count.div_ceil(numbers.len().max(1));
        let mut documents = Vec::from_iter(numbers.take(count).flat_map(|number| {
            let (block, coded) = (self.block(number), self.coded_for(coded, number));
            let entries = block.most_promising(coded, &self.widened(wanted, number), each);
            entries.into_iter().map(move |entry| self.owner(number * self.block_entries + entry))
        }));
        documents.sort_unstable();
        documents.dedup();
        documents.truncate(count);
        documents
    }

    fn documents(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    fn entries(&self, documents: Range<u32>) -> Range<u32> {
        self.starts[documents.start as usize]..self.starts[documents.end as usize]
    }

    fn block(&self, number: u32) -> Block<'_> {
        self.codes.entries_by(self.block_entries, number)
    }

    /// The numbers of the blocks that hold these entries.
    fn blocks_of(&self, entries: Range<u32>) -> Range<u32> {
        entries.start / self.block_entries..entries.end.div_ceil(self.block_entries)
    }

    /// Those of the entries that lie in a block, by their places there.
    fn within_block(&self, entries: Range<u32>, number: u32) -> Range<u32> {
        let [start, end] = [entries.start, entries.end]
            .map(|it| it.saturating_sub(number * self.block_entries).min(self.block_entries));
        start..end
    }

    /// The document of an entry. One before or after all of this block's counts as its first or its last document's.
    fn owner(&self, entry: u32) -> u32 {
        self.starts[1..self.documents() as usize].partition_point(|&start| start <= entry) as u32
    }

    fn coded_for<'c>(&self, coded: &'c CodedQuery, number: u32) -> &'c block::CodedQuery {
        coded.by_block[(number - self.starts[0] / self.block_entries) as usize].get_or_init(|| {
            self.block(number).code_query(coded.isa, &coded.query, &RotatedQueries::default())
        })
    }

    /// A range that holds every document of these sets.
    fn hull<'s>(&self, sets: impl Iterator<Item = &'s [u64]> + Clone) -> Option<Range<u32>> {
        let first = sets.clone().filter_map(|it| it.iter().position(|&word| word != 0)).min()?;
        let last = sets.filter_map(|it| it.iter().rposition(|&word| word != 0)).max()?;
        let [start, end] = [first, last + 1].map(|word| self.documents().min(64 * word as u32));
        Some(start..end)
    }

    /// A bit for each entry of one block of entries, given a bit for each document.
    fn widened(&self, documents: &[u64], number: u32) -> Vec<u64> {
        let [first, last] =
            [0, self.block_entries - 1].map(|entry| self.owner(number * self.block_entries + entry) / 64);
        let (mut entries, mut end) = (vec![0; self.block_entries as usize / 64], 0);
        for (base, mut word) in (first..=last).filter_map(|it| Some((64 * it, *documents.get(it as usize)?)))
        {
            while word != 0 {
                let start = word.trailing_zeros();
                let stop = start + (word >> start).trailing_ones();
                let [from, to] = [start, stop].map(|bit| self.documents().min(base + bit));
                let run = self.within_block(self.entries(from..to), number);
                end = run.end;
                set_bits(&mut entries, run);
                word &= u64::MAX.unbounded_shl(stop);
            }
        }
        entries.truncate(end.div_ceil(64) as usize);
        entries
    }

    /// For each document, an earlier one whose passages are all the same as its own, or else itself. Equal first
    /// passages only name a candidate.
    fn first_duplicates(&self) -> Vec<u16> {
        let numbers = self.blocks_of(self.entries(0..self.documents()));
        let blocks = Vec::from_iter(numbers.clone().map(|number| self.block(number)));
        let original = |entry: u32| {
            let (number, place) = (entry / self.block_entries, entry % self.block_entries);
            number * self.block_entries + blocks[(number - numbers.start) as usize].first_duplicate(place)
        };
        let originals = |document: u32| self.entries(document..document + 1).map(original);
        let first_duplicate = |document: u32| {
            let candidate = self.owner(original(self.starts[document as usize]));
            (if candidate < document && originals(candidate).eq(originals(document)) {
                candidate
            } else {
                document
            }) as u16
        };
        (0..self.documents()).map(first_duplicate).collect()
    }
}

impl Progress {
    fn new(request: &Request) -> Self {
        Self { threshold: request.threshold, unseen: request.wanted.to_vec(), waiting: Vec::new() }
    }

    fn raise(&mut self, threshold: f32) {
        self.threshold = self.threshold.max(threshold);
    }

    /// Returns whether the document was yet to be shown.
    fn take_unseen(&mut self, document: u32) -> bool {
        let was_unseen = has_bit(&self.unseen, document as usize);
        self.unseen[document as usize / 64] &= !(1 << (document % 64));
        was_unseen
    }

    fn show_waiting(mut self, mut visit: impl FnMut(u32, [f32; 2]) -> f32) {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&(_, [_, upper])| upper >= self.threshold);
        waiting.sort_unstable_by_key(|&(document, _)| document);
        for survivors in waiting.chunk_by(|a, b| a.0 == b.0) {
            let (document, first) = survivors[0];
            let bounds = survivors.iter().map(|&(_, bounds)| bounds).fold(first, larger);
            if bounds[1] >= self.threshold && self.take_unseen(document) {
                self.raise(visit(document, bounds));
            }
        }
    }
}

/// Bounds on the larger of two scores.
fn larger(a: [f32; 2], b: [f32; 2]) -> [f32; 2] {
    [a[0].max(b[0]), a[1].max(b[1])]
}

fn set_bits(words: &mut [u64], Range { mut start, end }: Range<u32>) {
    while start < end {
        let count = (end - start).min(64 - start % 64);
        words[start as usize / 64] |= u64::MAX >> (64 - count) << (start % 64);
        start += count;
    }
}
