//! The terms in byte order, each with the offset of its list. Integers are little-endian.
//!
//! ```text
//! u64 marks | the marks: the u64 offset of every 16th record | records
//! record    varint size of the term | the term | varint offset of its list
//! ```
//!
//! An `fst` is smaller, but building one was much of the cost of every write and merge:
//! see `journal/block-max-skipping.md`.

use bytes::{Buf, Bytes};
use tideline_model::{Error, Result};

use crate::packing::{put_varint, take, take_varint};

const MARK_BYTES: usize = 8;
const TERMS_PER_MARK: usize = 16;

#[derive(Default)]
pub struct DictionaryWriter {
    terms: usize,
    marks: Vec<[u8; MARK_BYTES]>,
    records: Vec<u8>,
}

impl DictionaryWriter {
    /// Terms come in ascending order.
    pub fn add(&mut self, term: &[u8], list: usize) {
        if self.terms.is_multiple_of(TERMS_PER_MARK) {
            self.marks.push((self.records.len() as u64).to_le_bytes());
        }
        self.terms += 1;
        put_varint(&mut self.records, term.len() as u64);
        self.records.extend(term);
        put_varint(&mut self.records, list as u64);
    }

    pub fn finish(self) -> Vec<u8> {
        [&(self.marks.len() as u64).to_le_bytes(), self.marks.as_flattened(), &self.records].concat()
    }
}

#[derive(Clone)]
pub struct Dictionary {
    marks: Bytes,
    records: Bytes,
}

impl Dictionary {
    pub fn open(mut bytes: Bytes) -> Result<Self> {
        let marks = bytes.try_get_u64_le().ok().filter(|&marks| marks <= (bytes.len() / MARK_BYTES) as u64);
        let marks = marks.ok_or_else(|| Error::corrupt("postings: the dictionary does not fit its bytes"))?;
        Ok(Self { marks: bytes.split_to(marks as usize * MARK_BYTES), records: bytes })
    }

    /// The offset of the term's list.
    pub fn get(&self, term: &[u8]) -> Option<usize> {
        self.starting_with(term).next().filter(|(found, _)| *found == term).map(|(_, list)| list)
    }

    /// Terms and the offsets of their lists, ascending.
    pub fn starting_with<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a [u8], usize)> {
        let marks: &[[u8; MARK_BYTES]] = self.marks.as_chunks().0;
        let at = |mark: &[u8; MARK_BYTES]| &self.records[u64::from_le_bytes(*mark) as usize..];
        let before = marks.partition_point(|mark| take_record(&mut at(mark)).0 < prefix);
        let mut bytes = marks[..before].last().map_or(&self.records[..], at);
        std::iter::from_fn(move || (!bytes.is_empty()).then(|| take_record(&mut bytes)))
            .skip_while(move |(term, _)| *term < prefix)
            .take_while(move |(term, _)| prefix.is_empty() || term.starts_with(prefix))
    }
}

#[inline]
fn take_record<'a>(bytes: &mut &'a [u8]) -> (&'a [u8], usize) {
    let size = take_varint(bytes) as usize;
    (take(bytes, size), take_varint(bytes) as usize)
}
