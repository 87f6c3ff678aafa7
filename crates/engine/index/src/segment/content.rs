//! What is read for one document at a time: its f32 vector, and its record.
//!
//! A vector is little-endian f32, or no bytes at all. A record is the attributes and the text's
//! length in postcard, then the text as one zstd frame. Documents are compressed singly so that a
//! merge copies them as they are, and a fetch inflates nothing that was not asked for.
//! So records of every age lie side by side, and have no room for tags: see [`StoredValue`].

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Date, Document, Error, Result, Value};
use zstd::bulk::{Compressor, Decompressor};

use super::rows::span;
use crate::folder::verify;

const ZSTD_LEVEL: i32 = 1;
/// Twice the largest write. Room for the text is taken on the record's word.
const MAX_TEXT_BYTES: usize = 128 << 20;

thread_local! {
    /// Making one costs more than inflating a document. It keeps nothing between uses.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    /// Likewise, making one costs more than a small write's text.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("zstd has this level"));
}

/// Where each document's bytes lie in a section, and their CRC-32. These stay on the heap, apart
/// from the bytes, so a sector that was written to the wrong place fails the check too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Blobs {
    ends: Vec<usize>,
    checksums: Vec<u32>,
}

impl Blobs {
    pub fn push(&mut self, bytes: &[u8]) {
        self.ends.push(self.ends.last().unwrap_or(&0) + bytes.len());
        self.checksums.push(crc32fast::hash(bytes));
    }

    /// Whether there are `documents` of them, each of a size that `fits`.
    pub fn are_well_formed(&self, documents: usize, fits: impl Fn(usize) -> bool) -> bool {
        let is_counted = self.ends.len() == documents && self.checksums.len() == documents;
        is_counted && self.ends.is_sorted() && (0..documents).all(|place| fits(span(&self.ends, place).len()))
    }

    /// The copy is what gets checked, since a mapped page can change under its reader.
    pub fn read(&self, section: &[u8], ordinal: u32) -> Result<Vec<u8>> {
        let copy = self.unchecked(section, ordinal)?.to_vec();
        verify(&copy, self.checksums[ordinal as usize]).map(|()| copy)
    }

    pub fn read_floats(&self, section: &[u8], ordinal: u32, out: &mut Vec<f32>) -> Result<()> {
        out.clear();
        out.extend(self.unchecked(section, ordinal)?.as_chunks().0.iter().copied().map(f32::from_ne_bytes));
        verify(bytemuck::cast_slice(out), self.checksums[ordinal as usize])?;
        Document::can_score(out).then_some(()).ok_or_else(out_of_range)
    }

    pub fn has_bytes(&self, ordinal: u32) -> bool {
        self.bytes(ordinal) > 0
    }

    pub fn bytes(&self, ordinal: u32) -> usize {
        span(&self.ends, ordinal as usize).len()
    }

    pub fn total_bytes(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    pub fn checksum(&self, ordinal: u32) -> &u32 {
        &self.checksums[ordinal as usize]
    }

    /// For blobs that have `size` bytes or none. Mostly all have, and then finding one misses no cache.
    #[inline]
    pub fn unchecked_of_size<'a>(&self, section: &'a [u8], ordinal: u32, size: usize) -> Result<&'a [u8]> {
        let start = ordinal as usize * size;
        let are_full = self.ends.last() == Some(&(self.ends.len() * size));
        let bytes = section.get(start..start + size).filter(|_| are_full);
        bytes.map_or_else(|| self.unchecked(section, ordinal), Ok)
    }

    pub fn unchecked<'a>(&self, section: &'a [u8], ordinal: u32) -> Result<&'a [u8]> {
        section
            .get(span(&self.ends, ordinal as usize))
            .ok_or_else(|| Error::corrupt("a row is out of bounds"))
    }
}

pub(super) fn out_of_range() -> Error {
    Error::corrupt("a vector is out of range")
}

/// An attribute's value in a record. Postcard numbers the variants by their place, so new ones go at the end
/// and the others never change.
#[derive(Serialize, Deserialize)]
enum StoredValue<'a> {
    Keyword(Cow<'a, str>),
    Integer(i64),
    Boolean(bool),
    Keywords(Cow<'a, [String]>),
    Date(Date),
    Text(Cow<'a, str>),
}

impl<'a> From<&'a Value> for StoredValue<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Keyword(word) => Self::Keyword(word.into()),
            Value::Integer(number) => Self::Integer(*number),
            Value::Boolean(flag) => Self::Boolean(*flag),
            Value::Keywords(words) => Self::Keywords(words.into()),
            Value::Date(date) => Self::Date(*date),
            Value::Text(text) => Self::Text(text.into()),
        }
    }
}

impl From<StoredValue<'_>> for Value {
    fn from(stored: StoredValue<'_>) -> Self {
        match stored {
            StoredValue::Keyword(word) => Self::Keyword(word.into_owned()),
            StoredValue::Integer(number) => Self::Integer(number),
            StoredValue::Boolean(flag) => Self::Boolean(flag),
            StoredValue::Keywords(words) => Self::Keywords(words.into_owned()),
            StoredValue::Date(date) => Self::Date(date),
            StoredValue::Text(text) => Self::Text(text.into_owned()),
        }
    }
}

pub(crate) fn encode_record(document: &Document) -> Vec<u8> {
    let attributes: Vec<(&String, StoredValue)> =
        document.attributes.iter().map(|(name, value)| (name, value.into())).collect();
    let mut record = postcard::to_stdvec(&(attributes, document.text.len())).expect("plain data");
    if !document.text.is_empty() {
        let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(document.text.as_bytes()));
        record.extend(frame.expect("zstd compresses any bytes"));
    }
    record
}

pub(crate) fn decode_record(record: &[u8]) -> Result<(BTreeMap<String, Value>, String)> {
    let decode = || {
        let ((attributes, length), frame) =
            postcard::take_from_bytes::<(Vec<(String, StoredValue)>, usize)>(record).ok()?;
        let attributes = attributes.into_iter().map(|(name, value)| (name, value.into())).collect();
        let length = Some(length).filter(|&length| length <= MAX_TEXT_BYTES)?;
        let text = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, length)).ok()?;
        Some((attributes, String::from_utf8(text).ok()?))
    };
    decode().ok_or_else(|| Error::corrupt("a record cannot be decoded"))
}
