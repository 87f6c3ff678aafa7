//! Which rows of vectors each of a segment's documents has.
//!
//! Rows are numbered in the order of the documents. A document has no row if it has no vector, and one for
//! each passage if it has passages. The stored form is little-endian, and its length tells the three kinds apart:
//!
//! ```text
//! every document has one row    no bytes
//! none has more than one        a bit for each document, in words of 8 bytes
//! otherwise                     for each document the u32 at which its rows end, and then one zero byte
//! ```

use std::ops::Range;
use std::sync::Arc;

use tideline_model::{Error, Passage, Result};

/// A map from documents to their rows. Cloning it is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowMap {
    documents: u32,
    kind: Kind,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    OneEach,
    /// For each 64 documents, how many rows precede them, and a bit for each of them that has one.
    AtMostOne(Arc<[(u32, u64)]>),
    /// Where each document's rows end.
    Passages(Arc<[u32]>),
}

impl RowMap {
    /// `counts` has the number of each document's rows.
    pub fn from_counts(counts: impl IntoIterator<Item = u32>) -> Self {
        let counts = Vec::from_iter(counts);
        let kind = if counts.iter().all(|&count| count == 1) {
            Kind::OneEach
        } else if counts.iter().all(|&count| count <= 1) {
            let word = |counts: &[u32]| counts.iter().rfold(0, |word, &count| word << 1 | u64::from(count));
            Kind::at_most_one(counts.chunks(64).map(word))
        } else {
            let mut end = 0u32;
            let ends = counts.iter().map(|&count| {
                end = end.checked_add(count).expect("a segment has fewer than 2^32 rows");
                end
            });
            Kind::Passages(ends.collect())
        };
        Self { documents: counts.len() as u32, kind }
    }

    /// Reads and checks what [`Self::to_bytes`] gave for so many documents.
    pub fn read(bytes: &[u8], documents: u32) -> Result<Self> {
        let count = documents as usize;
        let kind = if bytes.is_empty() {
            Some(Kind::OneEach)
        } else if bytes.len() == count.div_ceil(64) * size_of::<u64>() {
            let words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
            let spare_bits = documents.wrapping_neg() % 64;
            let is_padded = words.clone().next_back().is_some_and(|last| last.leading_zeros() >= spare_bits);
            is_padded.then(|| Kind::at_most_one(words))
        } else {
            let ends: Arc<[u32]> = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
            let fits = |(start, end): (&u32, &u32)| {
                end.checked_sub(*start).is_some_and(|rows| rows as usize <= Passage::MAX_PER_DOCUMENT)
            };
            let is_whole = bytes.len() == count * size_of::<u32>() + 1;
            (is_whole && [0].iter().chain(&*ends).zip(&*ends).all(fits)).then_some(Kind::Passages(ends))
        };
        Ok(Self { documents, kind: kind.ok_or_else(|| Error::corrupt("the row map is malformed"))? })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.kind {
            Kind::OneEach => Vec::new(),
            Kind::AtMostOne(words) => words.iter().flat_map(|(_, word)| word.to_le_bytes()).collect(),
            Kind::Passages(ends) => ends.iter().flat_map(|end| end.to_le_bytes()).chain([0]).collect(),
        }
    }

    pub fn documents(&self) -> u32 {
        self.documents
    }

    /// The number of all documents' rows.
    pub fn rows(&self) -> u32 {
        self.documents.checked_sub(1).map_or(0, |last| self.rows_of(last).end)
    }

    /// Whether any document has more than one row.
    pub fn has_passages(&self) -> bool {
        matches!(self.kind, Kind::Passages(_))
    }

    #[inline]
    pub fn rows_of(&self, document: u32) -> Range<u32> {
        debug_assert!(document < self.documents);
        let place = document as usize;
        match &self.kind {
            Kind::OneEach => document..document + 1,
            Kind::AtMostOne(words) => {
                let ((before, word), bit) = (words[place / 64], 1 << (place % 64));
                let start = before + (word & (bit - 1)).count_ones();
                start..start + u32::from(word & bit != 0)
            }
            Kind::Passages(ends) => place.checked_sub(1).map_or(0, |before| ends[before])..ends[place],
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.kind {
            Kind::OneEach => 0,
            Kind::AtMostOne(words) => size_of_val(&**words),
            Kind::Passages(ends) => size_of_val(&**ends),
        }
    }
}

impl Kind {
    fn at_most_one(words: impl Iterator<Item = u64>) -> Self {
        let mut rows = 0;
        let counted = words.map(|word| {
            let before = rows;
            rows += word.count_ones();
            (before, word)
        });
        Self::AtMostOne(counted.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_document_gets_its_own_consecutive_rows_also_after_storing() {
        for pattern in [&[1][..], &[0], &[1, 0, 0, 1, 1], &[0, 4096, 1, 2]] {
            for documents in [0, 1, 2, 63, 64, 65, 200] {
                let counts = pattern.iter().copied().cycle().take(documents);
                let map = RowMap::from_counts(counts.clone());
                let mut start = 0;
                for (document, count) in (0..).zip(counts.clone()) {
                    assert_eq!(map.rows_of(document), start..start + count);
                    start += count;
                }
                assert_eq!((map.rows(), map.has_passages()), (start, counts.max() > Some(1)));
                assert_eq!(RowMap::read(&map.to_bytes(), documents as u32), Ok(map));
            }
        }
    }

    #[test]
    fn a_malformed_map_is_refused() {
        let ends = |ends: [u32; 2]| [ends.map(u32::to_le_bytes).as_flattened(), &[0]].concat();
        assert!(RowMap::read(&ends([2, 4098]), 2).is_ok());
        for bytes in [ends([2, 1]), ends([2, 4099]), vec![0; 5], 4u64.to_le_bytes().to_vec()] {
            assert!(RowMap::read(&bytes, 2).is_err());
        }
    }
}
