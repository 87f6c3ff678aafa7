//! Finds a short phrase of plain words, one candidate at a time.
//!
//! This is the commonest test of positions. Its candidates tend to be long documents that hold the rarest word once
//! or twice, so a [bit for each of their tokens](super::places) would cost more than the positions do.

use tideline_kernels::Isa;
use tideline_model::Result;

use super::Phrase;
use super::batch::{BlocksAhead, write_moved};
use crate::dictionary::TermEntry;
use crate::doc_set::DocSetBuilder;
use crate::list::{BLOCK, DecodedBlock};
use crate::packing::{RunReader, positive_totals};
use crate::pages::PageBuffer;
use crate::{DocSet, Pacer, Postings};

/// Each word keeps the positions of one block, so these two limits bound the memory.
const MOST_WORDS: usize = 16;
const MOST_BLOCK_POSITIONS: usize = 1 << 16;
/// Candidates are tested until they have taken this effort, in the units of [`Pacer::spend`]. A position takes 1.
const EFFORT_AT_ONCE: usize = 20_000;
const POSTING_EFFORT: usize = 30;
const LANES: usize = RunReader::SPARE;

impl Phrase {
    /// Adds the candidates that have the phrase to `found`. Returns the ordinal from which they are still untested,
    /// since the phrase is not a plain one, or a word occurs too often.
    pub async fn find_plainly(
        &self,
        postings: &Postings,
        candidates: &DocSet,
        found: &mut DocSetBuilder,
        pace: &mut Pacer,
    ) -> Result<u32> {
        let entries =
            self.words.iter().map(|(word, following)| Some((word.as_ref()?.only_term()?, *following)));
        let Some(entries) = entries.collect::<Option<Vec<_>>>().filter(|it| it.len() <= MOST_WORDS) else {
            return Ok(0);
        };
        let (words, ends) = (Vec::with_capacity(entries.len()), Vec::new());
        let mut search = Search { postings, candidates, entries, words, ends, next: 0, effort: 0 };
        loop {
            let is_over = Isa::best().vectorize(
                #[inline(always)]
                || search.test_some(found),
            )?;
            pace.spend(std::mem::take(&mut search.effort)).await;
            if is_over {
                return Ok(search.next);
            }
        }
    }
}

struct Search<'a> {
    postings: &'a Postings,
    candidates: &'a DocSet,
    /// The words, rarest first, each with the number of tokens that follow it in the phrase.
    entries: Vec<(&'a TermEntry, usize)>,
    /// Those of them that some candidate has needed.
    words: Vec<WordPositions<'a>>,
    /// The positions at which the phrase may still end in the current candidate, each plus 1.
    ends: Vec<u32>,
    /// The candidates from this ordinal on are untested.
    next: u32,
    effort: usize,
}

impl Search<'_> {
    /// Returns whether the search is over.
    #[inline(always)]
    fn test_some(&mut self, found: &mut DocSetBuilder) -> Result<bool> {
        while self.effort < EFFORT_AT_ONCE {
            let Some(ordinal) = self.candidates.next_among(self.next..u32::MAX) else {
                self.next = u32::MAX;
                return Ok(true);
            };
            match self.test(ordinal)? {
                None => return Ok(true),
                Some(true) => found.set_all(&[ordinal]),
                Some(false) => {}
            }
            self.next = ordinal + 1;
        }
        Ok(false)
    }

    /// Whether the document has the phrase. `None` if a word occurs too often in its block.
    #[inline(always)]
    fn test(&mut self, ordinal: u32) -> Result<Option<bool>> {
        let mut count = 0;
        for (place, &(entry, following)) in self.entries.iter().enumerate() {
            if place == self.words.len() {
                // Every candidate needs the first two words, so their blocks are known in advance.
                self.words.push(WordPositions::new(
                    self.postings,
                    entry,
                    (place < 2).then_some(self.candidates),
                )?);
            }
            let Some((totals, frequency)) = self.words[place].read(self.postings, ordinal)? else {
                return Ok(None);
            };
            self.effort += POSTING_EFFORT + frequency;
            let offset = (following as u32).wrapping_sub(totals[0]);
            if place == 0 {
                write_moved(&mut self.ends, 0, &totals[1..], frequency, offset);
                count = frequency;
            } else {
                count = keep_ends(&mut self.ends[..count], &totals[1..], frequency, offset);
            }
            if count == 0 {
                break;
            }
        }
        Ok(Some(count > 0))
    }
}

/// Moves to the front those ends that equal one of the first `count` totals plus `offset`. Returns how many they are.
#[inline(always)]
fn keep_ends(ends: &mut [u32], totals: &[u32], count: usize, offset: u32) -> usize {
    let (mut kept, mut passed) = (0, 0);
    for place in 0..ends.len() {
        let end = ends[place];
        while passed + LANES < count && totals[passed + LANES - 1].wrapping_add(offset) < end {
            passed += LANES;
        }
        let lanes: &[u32; LANES] = totals[passed..].first_chunk().expect("the reader gives spare values");
        let (wanted, left) = (end.wrapping_sub(offset), (count - passed) as u32);
        let mut is_there = false;
        for lane in 0..LANES as u32 {
            is_there |= (lanes[lane as usize] == wanted) & (lane < left);
        }
        ends[kept] = end;
        kept += usize::from(is_there);
    }
    kept
}

/// Reads one word's positions in some documents that hold it, in ascending order.
struct WordPositions<'a> {
    block: DecodedBlock<'a>,
    /// A common word's documents. They give a posting's place in its block, so that no ordinal needs to be decoded.
    holders: Option<&'a DocSet>,
    /// The documents that will be asked for, if those are known.
    ahead: Option<(&'a DocSet, BlocksAhead)>,
    /// The current block, the ordinal at which it ends, and an ordinal with the number of its postings before that.
    index: usize,
    end: u32,
    counted: (u32, usize),
    /// For each posting of the block, how many of the block's positions come before its own.
    starts: [usize; BLOCK + 1],
    pages: PageBuffer,
    run: RunReader,
}

impl<'a> WordPositions<'a> {
    fn new(postings: &'a Postings, entry: &TermEntry, asked: Option<&'a DocSet>) -> Result<Self> {
        Ok(Self {
            block: DecodedBlock::new(postings.list_of(entry)?),
            holders: postings.common_holders(entry)?,
            ahead: asked.map(|asked| (asked, BlocksAhead::default())),
            index: 0,
            end: 0,
            counted: (0, 0),
            starts: [0; _],
            pages: PageBuffer::default(),
            run: RunReader::default(),
        })
    }

    /// What [`RunReader::read`] gives for the document, and the word's frequency in it. `None` if the word occurs
    /// too often in its block.
    #[inline(always)]
    fn read(&mut self, postings: &Postings, ordinal: u32) -> Result<Option<(&[u32], usize)>> {
        if ordinal >= self.end && !self.enter_block(postings, ordinal) {
            return Ok(None);
        }
        let place = match self.holders {
            Some(holders) => self.counted.1 + holders.count_in(self.counted.0..ordinal),
            None => self.block.rank(ordinal),
        };
        self.counted = (ordinal, place);
        let part = self.starts[place]..self.starts[place + 1];
        if self.run.lacks(&part) {
            let wanted = self.ahead.as_ref().map(|(asked, _)| *asked);
            let positions = postings.positions_in((&self.block, self.index), wanted, &mut self.pages)?;
            self.run.unpack(self.block.list.isa, positions, &part);
        }
        Ok(Some((self.run.read(part.start), part.len())))
    }

    #[inline(always)]
    fn enter_block(&mut self, postings: &Postings, ordinal: u32) -> bool {
        let list = &self.block.list;
        self.index = match &mut self.ahead {
            Some((asked, ahead)) => ahead.next(postings, list, asked).expect("a candidate holds the word"),
            None => list.find_block(ordinal, self.index),
        };
        let (span, size) = (list.span_of(self.index), list.block_size(self.index));
        (self.end, self.counted) = (span.end, (span.start, 0));
        positive_totals(list.isa, list.packed_frequencies(self.index), &mut self.starts[1..=size]);
        self.run.begin(self.starts[size]);
        if self.holders.is_some() {
            self.block.skip_to(self.index)
        } else {
            self.block.load(self.index)
        }
        self.starts[size] <= MOST_BLOCK_POSITIONS
    }
}
