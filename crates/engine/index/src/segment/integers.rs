//! Arrays of integers and of byte strings, stored so that any one member can be read alone.
//!
//! All integers of an array are little-endian and take as many bytes as the largest needs. That width is the
//! section's length divided by their count, so an array of zeros takes no bytes at all. Strings are stored end
//! to end, with an array of where each ends. That is left out if all have one length.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use tideline_container::{Cursor, Section, Sections};
use tideline_model::Result;

pub(super) fn pack(values: impl Iterator<Item = u64> + Clone) -> Vec<u8> {
    let mut packer = Packer::new(values.size_hint().0, values.clone().max().unwrap_or(0));
    values.for_each(|value| packer.push(value));
    packer.bytes
}

/// Packs values whose highest is known beforehand.
pub(super) struct Packer {
    bytes: Vec<u8>,
    width: usize,
}

impl Packer {
    pub fn new(count: usize, highest: u64) -> Self {
        let width = (u64::BITS - highest.leading_zeros()).div_ceil(8) as usize;
        Self { bytes: Vec::with_capacity(width * count), width }
    }

    #[inline]
    pub fn push(&mut self, value: u64) {
        self.bytes.extend_from_slice(&value.to_le_bytes()[..self.width]);
    }

    pub fn finish(self) -> Integers {
        Integers { bytes: self.bytes.into(), width: self.width }
    }
}

/// The ends of strings that have these lengths.
pub(super) fn pack_ends(lengths: impl Iterator<Item = usize> + Clone) -> Vec<u8> {
    if lengths.clone().all_equal() {
        return Vec::new();
    }
    pack(lengths.scan(0, |end, length| {
        *end += length as u64;
        Some(*end)
    }))
}

fn width(section_bytes: usize, count: u32) -> usize {
    section_bytes.checked_div(count as usize).unwrap_or(0).min(size_of::<u64>())
}

#[inline]
fn unpack(bytes: &[u8]) -> u64 {
    match *bytes {
        [a] => a.into(),
        [a, b] => u16::from_le_bytes([a, b]).into(),
        [a, b, c] => u32::from_le_bytes([a, b, c, 0]).into(),
        _ => bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)),
    }
}

/// An array in memory.
#[derive(Default)]
pub(crate) struct Integers {
    bytes: Bytes,
    width: usize,
}

impl Integers {
    pub fn of(values: &[u32]) -> Self {
        Self::packed(values.iter().map(|&value| value.into()))
    }

    pub fn packed(values: impl ExactSizeIterator<Item = u64> + Clone) -> Self {
        let count = values.len() as u32;
        Self::from_bytes(pack(values).into(), count)
    }

    pub fn from_bytes(bytes: Bytes, count: u32) -> Self {
        Self { width: width(bytes.len(), count), bytes }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn read(sections: &Sections, name: &str, count: u32) -> Result<Self> {
        sections.read(name).map(|bytes| Self::from_bytes(bytes, count))
    }

    #[inline]
    pub fn is_absent(&self) -> bool {
        self.width == 0
    }

    #[inline]
    pub fn stored(&self, place: u32) -> &[u8] {
        &self.bytes[place as usize * self.width..][..self.width]
    }

    #[inline]
    pub fn get(&self, place: u32) -> u64 {
        unpack(self.stored(place))
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// An array that is read on demand.
pub(crate) struct IntegerCursor<'a> {
    bytes: Cursor<'a>,
    width: usize,
}

impl<'a> IntegerCursor<'a> {
    pub fn new(sections: &'a Sections, name: &str, count: u32) -> Self {
        let section = sections.get(name);
        Self { bytes: Cursor::new(section), width: width(section.map_or(0, Section::len), count) }
    }

    pub fn is_absent(&self) -> bool {
        self.width == 0
    }

    #[inline]
    pub fn get(&mut self, place: u32) -> Result<u64> {
        let start = place as usize * self.width;
        self.bytes.read(start..start + self.width).map(unpack)
    }
}

/// Strings that are read on demand.
pub(super) struct StringCursor<'a> {
    bytes: Cursor<'a>,
    ends: IntegerCursor<'a>,
    /// The length of each, if there are no ends.
    length: usize,
}

impl<'a> StringCursor<'a> {
    pub fn new(sections: &'a Sections, [bytes, ends]: [&str; 2], count: u32) -> Self {
        let section = sections.get(bytes);
        let length = section.map_or(0, Section::len).checked_div(count as usize).unwrap_or(0);
        Self { bytes: Cursor::new(section), ends: IntegerCursor::new(sections, ends, count), length }
    }

    #[inline]
    pub fn span(&mut self, place: u32) -> Result<Range<usize>> {
        if self.ends.is_absent() {
            return Ok(place as usize * self.length..(place as usize + 1) * self.length);
        }
        let start = place.checked_sub(1).map_or(Ok(0), |before| self.ends.get(before))?;
        Ok(start as usize..self.ends.get(place)? as usize)
    }

    #[inline]
    pub fn get(&mut self, place: u32) -> Result<&[u8]> {
        let span = self.span(place)?;
        self.bytes.read(span)
    }
}

#[cfg(test)]
#[test]
fn integers_of_every_width_read_back() {
    for bits in 0..=u64::BITS {
        let largest = u64::MAX.checked_shr(u64::BITS - bits).unwrap_or(0);
        let values = [largest / 3, 0, largest];
        let mut sections = Sections::default();
        sections.insert("a", Section::in_memory(pack(values.into_iter()).into()));
        assert_eq!(sections.bytes("a"), 3 * u64::from(bits.div_ceil(8)));
        let (pinned, mut cursor) =
            (Integers::read(&sections, "a", 3).unwrap(), IntegerCursor::new(&sections, "a", 3));
        assert_eq!([0, 1, 2].map(|place| pinned.get(place)), values);
        assert_eq!([0, 1, 2].map(|place| cursor.get(place).unwrap()), values);
    }
}
