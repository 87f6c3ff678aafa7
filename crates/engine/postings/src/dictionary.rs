//! The term dictionary: the terms in byte order, each with the location of its posting list. Every
//! 16th record is a *sample*, at which a search can start reading. Integers are little-endian.
//!
//! ```text
//! u64 samples | for each sample its head | for each sample its offsets | records
//! head      the first 8 bytes of the sample's term, filled up with zeros
//! offsets   as u64: of that record, of its list, and of its positions
//! record    the term's size | the term | its postings | its list's size | its positions' size; varints
//! ```
//!
//! An `fst` would be smaller, but building one was much of the cost of every write and merge. See
//! `journal/block-max-skipping.md`.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::{Buf, Bytes};
use foldhash::quality::RandomState;
use memchr::memmem::Finder;
use tideline_kernels::{LINE_BYTES, prefetch};
use tideline_model::{Error, Result, partition_point};

use crate::packing::{put_varint, take, take_varint};
use crate::term_table::TermHashTable;

pub const HEAD_BYTES: usize = 8;
const OFFSETS_BYTES: usize = 24;
const TERMS_PER_SAMPLE: usize = 16;
/// The records from one sample to the next usually fit in this many cache lines.
const PREFETCHED_LINES: usize = 4;

/// Where a term's postings are, within the sections of lists and of positions.
#[derive(Clone, Default)]
pub struct TermEntry {
    pub postings: usize,
    pub list: Range<usize>,
    pub positions: Range<usize>,
}

/// A key that sorts in the same order as its term, and whose first eight bytes, compared as a
/// number, usually decide. Padding with zeros is safe because no token contains a zero byte.
pub type TermKey<'a> = (u64, Option<&'a [u8]>);

/// Splits a term into a number that holds its first bytes, and the rest. Most comparisons then need
/// only the number.
#[inline]
pub fn term_key(term: &[u8]) -> TermKey<'_> {
    match term.split_first_chunk::<HEAD_BYTES>() {
        Some((head, rest)) => (u64::from_be_bytes(*head), Some(rest)),
        None => (term.iter().rev().fold(0, |head, &byte| head >> 8 | u64::from(byte) << 56), None),
    }
}

/// Builds a [`Dictionary`] from terms that arrive in ascending order.
#[derive(Default)]
pub struct DictionaryWriter {
    terms: usize,
    heads: Vec<u8>,
    offsets: Vec<u8>,
    records: Vec<u8>,
    /// How many bytes of records, of lists and of positions have been taken out of their buffers.
    pub taken_bytes: [usize; 3],
}

impl DictionaryWriter {
    /// Adds a term. Terms must come in ascending order, and each one's list and positions must
    /// directly follow the previous one's.
    pub fn add(&mut self, term: &[u8], entry: &TermEntry) {
        if self.terms.is_multiple_of(TERMS_PER_SAMPLE) {
            self.heads.extend(term_key(term).0.to_be_bytes());
            let offsets = [self.records.len(), entry.list.start, entry.positions.start];
            for (offset, taken) in offsets.into_iter().zip(self.taken_bytes) {
                self.offsets.extend(((taken + offset) as u64).to_le_bytes());
            }
        }
        self.terms += 1;
        put_varint(&mut self.records, term.len() as u64);
        self.records.extend(term);
        for size in [entry.postings, entry.list.len(), entry.positions.len()] {
            put_varint(&mut self.records, size as u64);
        }
    }

    /// The heads, the offsets and the records.
    pub fn buffers(&mut self) -> [&mut Vec<u8>; 3] {
        [&mut self.heads, &mut self.offsets, &mut self.records]
    }

    pub fn finish(mut self) -> Vec<u8> {
        let samples = self.terms.div_ceil(TERMS_PER_SAMPLE) as u64;
        // The records are by far the largest part, so they stay in their buffer.
        self.records.splice(..0, [&samples.to_le_bytes()[..], &self.heads, &self.offsets].concat());
        self.records
    }
}

/// The sorted terms of an index, each with the location of its posting list.
pub struct Dictionary {
    heads: Bytes,
    offsets: Bytes,
    records: Bytes,
    /// Maps a term's hash to its place. A binary search of the heads would miss
    /// the cache a dozen times, for every term of a query in every segment. The table is built on
    /// first use, because most new segments are merged before anyone searches them.
    table: OnceLock<TermHashTable>,
    hasher: RandomState,
}

impl Dictionary {
    pub fn open(mut bytes: Bytes) -> Result<Self> {
        let samples = bytes.try_get_u64_le().ok();
        let samples =
            samples.filter(|&samples| samples <= (bytes.len() / (HEAD_BYTES + OFFSETS_BYTES)) as u64);
        let samples =
            samples.ok_or_else(|| Error::corrupt("postings: the dictionary does not fit its bytes"))?;
        let [heads, offsets] =
            [HEAD_BYTES, OFFSETS_BYTES].map(|size| bytes.split_to(samples as usize * size));
        Ok(Self { heads, offsets, records: bytes, table: OnceLock::new(), hasher: RandomState::default() })
    }

    pub fn records(&self) -> &[u8] {
        &self.records
    }

    /// Whether this dictionary is, byte for byte, what `writer` has written.
    pub fn is(&self, writer: &DictionaryWriter) -> bool {
        self.heads == writer.heads && self.offsets == writer.offsets && self.records == writer.records
    }

    pub fn get(&self, term: &str) -> Option<TermEntry> {
        self.begin(term).probed().finish()
    }

    /// Starts a look-up, and prefetches the first thing that it will read.
    pub fn begin<'a>(&'a self, term: &'a str) -> LookUp<'a> {
        let table = self.table();
        let hash = self.hasher.hash_one(term.as_bytes());
        table.prefetch(hash);
        LookUp { dictionary: self, table, term: term.as_bytes(), hash, likeliest: None }
    }

    /// The hash table of the terms. The first call builds it, which reads every term.
    pub fn table(&self) -> &TermHashTable {
        self.table.get_or_init(|| {
            TermHashTable::new(self.places().end, self.all().map(|(term, _)| self.hasher.hash_one(term)))
        })
    }

    /// All its memory, so that the owner can move it. This builds the table.
    pub fn memory(&mut self) -> [&mut Bytes; 4] {
        self.table();
        let table = self.table.get_mut().expect("it has been built");
        [&mut table.bytes, &mut self.offsets, &mut self.records, &mut self.heads]
    }

    /// The terms that begin with `prefix`, in ascending order.
    pub fn starting_with<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a [u8], TermEntry)> {
        let rest = self.records_before(prefix).skip_while(move |(term, _)| *term < prefix);
        rest.take_while(move |(term, _)| term.starts_with(prefix))
    }

    /// All terms, in ascending order.
    pub fn all(&self) -> Records<'_> {
        Records { bytes: &self.records, list: 0, positions: 0 }
    }

    /// The terms' places in their order. The last few may have no term.
    pub fn places(&self) -> Range<u32> {
        0..(self.heads.len() / HEAD_BYTES * TERMS_PER_SAMPLE) as u32
    }

    /// Places that begin at a sample, and include those of all terms with this prefix.
    pub fn places_around(&self, prefix: &[u8]) -> Range<u32> {
        let heads = self.heads.as_chunks().0;
        let least = term_key(prefix).0;
        let most = least | u64::MAX.unbounded_shr(8 * prefix.len().min(HEAD_BYTES) as u32);
        let first = heads.partition_point(|&head| u64::from_be_bytes(head) < least).saturating_sub(1);
        let end = heads.partition_point(|&head| u64::from_be_bytes(head) <= most);
        (first * TERMS_PER_SAMPLE) as u32..(end * TERMS_PER_SAMPLE) as u32
    }

    pub fn reader(&self) -> PlaceReader<'_> {
        PlaceReader { dictionary: self, records: self.all(), next: 0 }
    }

    /// Prefetches what a [`PlaceReader`] needs for these places.
    pub fn prefetch_places(&self, places: &[u32]) {
        let samples = places.iter().map(|&it| &self.offsets.as_chunks().0[it as usize / TERMS_PER_SAMPLE]);
        samples.clone().for_each(prefetch);
        for sample in samples {
            self.records_at(sample)
                .bytes
                .iter()
                .step_by(LINE_BYTES)
                .take(PREFETCHED_LINES)
                .for_each(prefetch);
        }
    }

    /// Visits those of `places` whose terms contain the finder's bytes. The range must begin and end
    /// at samples. Returns how many bytes were searched.
    pub fn find_bytes(&self, places: Range<u32>, finder: &Finder, mut visit: impl FnMut(u32)) -> usize {
        let samples = self.offsets.as_chunks().0;
        let start_of = |sample: usize| {
            self.records.len() - samples.get(sample).map_or(0, |it| self.records_at(it).bytes.len())
        };
        let [mut sample, end] = [places.start, places.end].map(|it| it as usize / TERMS_PER_SAMPLE);
        let (bytes, first_byte) = (&self.records[..start_of(end)], start_of(sample));
        while sample < end
            && let Some(found) = finder.find(&bytes[start_of(sample)..])
        {
            let found = start_of(sample) + found;
            sample = partition_point(sample + 1..end, |next| start_of(next) <= found) - 1;
            let records = self.records_at(&samples[sample]).take(TERMS_PER_SAMPLE);
            for ((term, _), place) in records.zip(sample * TERMS_PER_SAMPLE..) {
                if finder.find(term).is_some() {
                    visit(place as u32);
                }
            }
            sample += 1;
        }
        bytes.len() - first_byte
    }

    /// The records from the last sample whose term is less than `term` to the end of the
    /// dictionary.
    fn records_before(&self, term: &[u8]) -> Records<'_> {
        let heads = self.heads.as_chunks().0;
        let wanted = term_key(term).0;
        let mut low = heads.partition_point(|&head| u64::from_be_bytes(head) < wanted);
        if heads.get(low) == Some(&wanted.to_be_bytes()) {
            let alike = heads[low..].partition_point(|&head| u64::from_be_bytes(head) == wanted);
            let is_less =
                |offsets: &_| self.records_at(offsets).next().is_some_and(|(found, _)| found < term);
            low += self.offsets.as_chunks().0[low..low + alike].partition_point(is_less);
        }
        self.offsets.as_chunks().0[..low].last().map_or(self.all(), |offsets| self.records_at(offsets))
    }

    fn records_at(&self, offsets: &[u8; OFFSETS_BYTES]) -> Records<'_> {
        let mut offsets = &offsets[..];
        let [record, list, positions] = std::array::from_fn(|_| offsets.get_u64_le() as usize);
        Records { bytes: &self.records[record..], list, positions }
    }
}

/// A look-up of one term, in steps. Each prefetches what the next will read, so that many look-ups can overlap their
/// cache misses. Only [`Self::prefetch_records`] may be left out.
#[derive(Clone, Copy)]
pub struct LookUp<'a> {
    dictionary: &'a Dictionary,
    table: &'a TermHashTable,
    term: &'a [u8],
    hash: u64,
    /// The first of the table's places.
    likeliest: Option<usize>,
}

impl LookUp<'_> {
    #[inline]
    pub fn probed(self) -> Self {
        let likeliest = self.table.places(self.hash).next().inspect(|&place| prefetch(self.sample_of(place)));
        Self { likeliest, ..self }
    }

    #[inline]
    pub fn prefetch_records(&self) {
        let Some(place) = self.likeliest else { return };
        let lines = 1 + (place % TERMS_PER_SAMPLE * PREFETCHED_LINES).div_ceil(TERMS_PER_SAMPLE);
        self.dictionary
            .records_at(self.sample_of(place))
            .bytes
            .iter()
            .step_by(LINE_BYTES)
            .take(lines)
            .for_each(prefetch);
    }

    #[inline]
    pub fn finish(&self) -> Option<TermEntry> {
        let others = || self.table.places(self.hash).skip(1).find_map(|place| self.entry_at(place));
        self.entry_at(self.likeliest?).or_else(others)
    }

    fn entry_at(&self, place: usize) -> Option<TermEntry> {
        let mut records = self.dictionary.records_at(self.sample_of(place));
        records.skip_records(place % TERMS_PER_SAMPLE);
        records.next().filter(|(found, _)| *found == self.term).map(|(_, entry)| entry)
    }

    fn sample_of(&self, place: usize) -> &[u8; OFFSETS_BYTES] {
        &self.dictionary.offsets.as_chunks().0[place / TERMS_PER_SAMPLE]
    }
}

/// Reads the records at some ascending places.
pub struct PlaceReader<'a> {
    dictionary: &'a Dictionary,
    records: Records<'a>,
    next: usize,
}

impl<'a> PlaceReader<'a> {
    #[inline]
    pub fn advance_to(&mut self, place: u32) -> Option<(&'a [u8], TermEntry)> {
        let (place, sample) = (place as usize, place as usize / TERMS_PER_SAMPLE);
        if self.next < sample * TERMS_PER_SAMPLE {
            self.records = self.dictionary.records_at(&self.dictionary.offsets.as_chunks().0[sample]);
            self.next = sample * TERMS_PER_SAMPLE;
        }
        self.records.skip_records(place - std::mem::replace(&mut self.next, place + 1));
        self.records.next()
    }
}

/// Reads the dictionary's records one after another.
pub struct Records<'a> {
    bytes: &'a [u8],
    list: usize,
    positions: usize,
}

impl Records<'_> {
    /// All numbers in a rare term's record have one byte, so it is passed over without a loop.
    #[inline]
    fn skip_records(&mut self, count: usize) {
        for _ in 0..count {
            if let [size @ 0..0x80, rest @ ..] = self.bytes
                && let Some([0..0x80, list @ 0..0x80, positions @ 0..0x80, rest @ ..]) =
                    rest.get(usize::from(*size)..)
            {
                self.bytes = rest;
                self.list += usize::from(*list);
                self.positions += usize::from(*positions);
            } else {
                self.next();
            }
        }
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = (&'a [u8], TermEntry);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.bytes.is_empty() {
            return None;
        }
        let size = take_varint(&mut self.bytes) as usize;
        let term = take(&mut self.bytes, size);
        let postings = take_varint(&mut self.bytes) as usize;
        let list = self.list;
        let positions = self.positions;
        self.list += take_varint(&mut self.bytes) as usize;
        self.positions += take_varint(&mut self.bytes) as usize;
        Some((term, TermEntry { postings, list: list..self.list, positions: positions..self.positions }))
    }
}

/// Among so many terms, dozens have another's part of the hash in a slot before their own.
#[cfg(test)]
#[test]
fn each_of_very_many_terms_is_found_and_no_other() {
    let (mut writer, numbers) = (DictionaryWriter::default(), 0..600_000);
    for number in numbers.clone() {
        writer
            .add(format!("{number:06}").as_bytes(), &TermEntry { postings: number, ..TermEntry::default() });
    }
    let dictionary = Dictionary::open(writer.finish().into()).unwrap();
    for number in numbers {
        assert_eq!(dictionary.get(&format!("{number:06}")).map(|entry| entry.postings), Some(number));
        assert!(dictionary.get(&format!("{number:06}x")).is_none());
    }
}
