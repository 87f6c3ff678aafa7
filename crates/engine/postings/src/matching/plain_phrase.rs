//! Finds a short phrase of plain words, in a batch of candidates at a time, and there a word at a time.
//!
//! This is the commonest test of positions. Its candidates tend to be long documents that hold the rarest word once
//! or twice, so a [bit for each of their tokens](super::places) would cost more than the positions do. Instead the
//! rarest word gives a list of the *ends* that the phrase could have, and each further word thins that list.
//!
//! How many positions a document has, and whether an end stays, are coin tosses. So the loops over ends run across
//! the documents, and write an end in any case and count it if it stays.

mod word_positions;

use std::ops::Range;

use tideline_kernels::Isa;
use tideline_model::Result;

use self::word_positions::{Run, WordPositions};
use super::Phrase;
use super::batch::write_moved;
use crate::doc_set::{DocSetBuilder, set_bits};
use crate::packing::RunReader;
use crate::selecting::push_ones;
use crate::{DocSet, Pacer, Postings};

/// Each word keeps the positions of one block, so this limit bounds the memory.
const MOST_WORDS: usize = 16;
/// A byte can number a batch's documents. A batch is cut short once it has so many ends.
const BATCH: usize = 1 << u8::BITS;
const ENOUGH_ENDS: usize = 1 << 14;
/// Blocks are read until they have taken this effort, in the units of [`Pacer::spend`].
const EFFORT_AT_ONCE: usize = 20_000;
/// Searching a document's positions for one end costs as much as marking this many positions in a bitset.
const POSITIONS_PER_SEARCH: usize = 12;
const MOST_MARKED_BITS: u32 = 1 << 19;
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
        let (mut words, mut batch) = (Vec::with_capacity(entries.len()), Box::new(Batch::new()));
        while let Some(first) = batch.take_from(candidates) {
            for (place, &(entry, following)) in entries.iter().enumerate() {
                if place == words.len() {
                    // Every candidate needs the first two words, so their blocks are known in advance.
                    words.push(WordPositions::new(postings, entry, (place < 2).then_some(candidates))?);
                }
                if !batch.take_word(&mut words[place], place == 0, following as u32, pace).await? {
                    return Ok(first);
                }
                if batch.ordinals.is_empty() {
                    break;
                }
            }
            found.set_ascending(&batch.ordinals);
        }
        Ok(u32::MAX)
    }
}

/// Some candidates, and the positions at which the phrase may still end in them.
struct Batch {
    /// The candidates from this ordinal on belong to later batches.
    next: u32,
    /// The documents that still have an end, and where each one's ends begin, followed by their number.
    ordinals: Vec<u32>,
    first_ends: [u32; BATCH + 2],
    /// Each end, plus 1, and the place of its document. The first `kept` have passed the current word.
    ends: Vec<u32>,
    owners: Vec<u8>,
    kept: usize,
    runs: Vec<Run>,
    /// A bit for each position of a run, and for each document the bit before its first position and its last position plus 1.
    marks: Vec<u64>,
    spans: [(u32, u32); BATCH],
}

impl Batch {
    fn new() -> Self {
        let (next, ordinals, ends, owners, kept, runs, marks) = Default::default();
        Self { next, ordinals, first_ends: [0; _], ends, owners, kept, runs, marks, spans: [(0, 0); _] }
    }

    /// Moves on to the next candidates, and returns the first.
    fn take_from(&mut self, candidates: &DocSet) -> Option<u32> {
        self.ordinals.clear();
        while self.ordinals.len() < BATCH
            && let Some(next) = candidates.next_among(self.next..u32::MAX)
        {
            let index = next / u64::BITS;
            push_ones(&mut self.ordinals, candidates.word(index) >> (next % u64::BITS), next);
            self.next = (index + 1).saturating_mul(u64::BITS);
        }
        self.cut_at(BATCH);
        self.ordinals.first().copied()
    }

    /// Leaves the documents from this place on to the next batch.
    fn cut_at(&mut self, place: usize) {
        self.next = self.ordinals.get(place).copied().unwrap_or(self.next);
        self.ordinals.truncate(place);
    }

    /// The word has so many tokens `following` it in the phrase. Returns false if it occurs too often in a block.
    async fn take_word(
        &mut self,
        word: &mut WordPositions<'_>,
        is_first: bool,
        following: u32,
        pace: &mut Pacer,
    ) -> Result<bool> {
        word.plan_runs(&self.ordinals, &mut self.runs);
        self.kept = 0;
        let mut done = 0;
        while done < self.runs.len() {
            let is_plain = Isa::best().vectorize(
                #[inline(always)]
                || self.take_runs(word, is_first, following, &mut done),
            )?;
            if !is_plain {
                return Ok(false);
            }
            pace.spend(std::mem::take(&mut word.effort)).await;
        }
        if !is_first {
            self.drop_documents_without_ends();
        }
        Ok(true)
    }

    #[inline(always)]
    fn take_runs(
        &mut self,
        word: &mut WordPositions,
        is_first: bool,
        following: u32,
        done: &mut usize,
    ) -> Result<bool> {
        while word.effort < EFFORT_AT_ONCE && *done < self.runs.len() {
            let documents = self.runs[*done].documents.clone();
            if !word.enter(&self.runs[*done..], &self.ordinals) {
                return Ok(false);
            }
            if is_first {
                self.list_ends(word, documents.clone(), following)?;
            } else if !self.keep_marked(word, documents.clone(), following)? {
                self.keep_found(word, documents.clone(), following)?;
            }
            *done += 1;
            if is_first && self.kept >= ENOUGH_ENDS {
                self.cut_at(documents.end);
                self.runs.truncate(*done);
            }
        }
        Ok(true)
    }

    #[inline(always)]
    fn list_ends(&mut self, word: &mut WordPositions, documents: Range<usize>, following: u32) -> Result<()> {
        word.unpack_all_if_dense()?;
        for (place, document) in documents.enumerate() {
            let (totals, frequency) = word.read(place)?;
            write_moved(
                &mut self.ends,
                self.kept,
                &totals[1..],
                frequency,
                following.wrapping_sub(totals[0]),
            );
            if self.owners.len() < self.ends.len() {
                self.owners.resize(self.ends.len(), 0);
            }
            for written in (0..frequency).step_by(LANES) {
                self.owners[self.kept + written..][..LANES].fill(document as u8);
            }
            self.kept += frequency;
            self.first_ends[document + 1] = self.kept as u32;
        }
        Ok(())
    }

    /// Keeps the ends that the word fits, by marking all its positions from the first document to the last. Returns
    /// false, and does nothing, if there are too few ends for that to pay.
    #[inline(always)]
    fn keep_marked(
        &mut self,
        word: &mut WordPositions,
        documents: Range<usize>,
        following: u32,
    ) -> Result<bool> {
        let ends = self.first_ends[documents.start] as usize..self.first_ends[documents.end] as usize;
        if POSITIONS_PER_SEARCH * (ends.len() + documents.len()) < word.hull().len() {
            return Ok(false);
        }
        let Some((totals, parts)) = word.read_all()? else { return Ok(false) };
        let first = totals[0] - totals[0] % u64::BITS;
        let bits = totals[totals.len() - 1] - first;
        if bits >= MOST_MARKED_BITS {
            return Ok(false);
        }
        for (span, part) in self.spans[documents].iter_mut().zip(parts) {
            *span = (totals[part.start] - first, totals[part.end] - totals[part.start]);
        }
        self.marks.clear();
        self.marks.resize((bits / u64::BITS + 1) as usize, 0);
        set_bits(&mut self.marks, &totals[1..], first);
        let (all_ends, owners, mut kept) =
            (&mut self.ends[..ends.end], &mut self.owners[..ends.end], self.kept);
        for place in ends {
            let (end, owner) = (all_ends[place], owners[place]);
            let ((before, last), position) = (self.spans[usize::from(owner)], end.wrapping_sub(following));
            // The bits on either side of a document's are its neighbours'. Bit 0 is never set.
            let bit = before.wrapping_add(position) * u32::from(position.wrapping_sub(1) < last);
            (all_ends[kept], owners[kept]) = (end, owner);
            kept += (self.marks[(bit / u64::BITS) as usize] >> (bit % u64::BITS) & 1) as usize;
        }
        self.kept = kept;
        Ok(true)
    }

    /// Like [`Self::keep_marked`], by searching each document's positions.
    #[inline(always)]
    fn keep_found(
        &mut self,
        word: &mut WordPositions,
        documents: Range<usize>,
        following: u32,
    ) -> Result<()> {
        for (place, document) in documents.enumerate() {
            let (totals, frequency) = word.read(place)?;
            let (offset, totals, mut passed) = (following.wrapping_sub(totals[0]), &totals[1..], 0);
            for place in self.first_ends[document] as usize..self.first_ends[document + 1] as usize {
                let end = self.ends[place];
                while passed + LANES < frequency && totals[passed + LANES - 1].wrapping_add(offset) < end {
                    passed += LANES;
                }
                (self.ends[self.kept], self.owners[self.kept]) = (end, document as u8);
                self.kept +=
                    usize::from(is_among(end.wrapping_sub(offset), &totals[passed..], frequency - passed));
            }
        }
        Ok(())
    }

    fn drop_documents_without_ends(&mut self) {
        let (mut left, mut count, mut last) = ([0; BATCH + 1], 0, usize::MAX);
        for (place, owner) in (0..).zip(&mut self.owners[..self.kept]) {
            (left[count], self.first_ends[count]) = (*owner, place);
            count += usize::from(std::mem::replace(&mut last, usize::from(*owner)) != usize::from(*owner));
            *owner = (count - 1) as u8;
        }
        self.first_ends[count] = self.kept as u32;
        (0..count).for_each(|place| self.ordinals[place] = self.ordinals[usize::from(left[place])]);
        self.ordinals.truncate(count);
    }
}

/// Whether the value is among the first `count` totals, of which only one group is looked at.
#[inline(always)]
fn is_among(wanted: u32, totals: &[u32], count: usize) -> bool {
    let lanes: &[u32; LANES] = totals.first_chunk().expect("the reader gives spare values");
    let mut is_there = false;
    for lane in 0..LANES as u32 {
        is_there |= (lanes[lane as usize] == wanted) & (lane < count as u32);
    }
    is_there
}
