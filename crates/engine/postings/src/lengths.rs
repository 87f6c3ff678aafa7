//! The number of tokens in each document. Scoring reads one length for each posting, and each read
//! may miss the cache, so lengths take two bytes in memory although they take four in the file.
//!
//! An attribute that few documents have lists only those. Otherwise each `text` attribute would take
//! room for every document of the segment.

use bytes::Bytes;

/// Lengths are *sparse* if fewer than one document in this many has a token.
const DOCUMENTS_PER_SPARSE_LENGTH: usize = 16;

/// The number of tokens in each document. Nearly all fit in 16 bits, which halves the memory that
/// scoring reads.
pub(crate) struct Lengths {
    documents: u32,
    /// Two bytes for each document, or none if the lengths are sparse.
    pub short: Bytes,
    /// The ordinal and the length of each document whose entry in `short` is `u16::MAX`, in ascending
    /// order. If the lengths are sparse, it has all that are not 0.
    listed: Box<[(u32, u32)]>,
}

/// The ordinal and the length of each document that has a token, if the lengths are sparse.
pub(crate) fn sparse(stored: &[[u8; 4]]) -> Option<Box<[(u32, u32)]>> {
    let all = (0..).zip(stored.iter().map(|&length| u32::from_le_bytes(length)));
    let having = all.filter(|&(_, length)| length > 0);
    (having.clone().count() * DOCUMENTS_PER_SPARSE_LENGTH < stored.len()).then(|| having.collect())
}

impl Lengths {
    pub fn new(stored: &[[u8; 4]]) -> Self {
        let lengths = stored.iter().map(|&length| u32::from_le_bytes(length));
        let narrow = |length| u16::try_from(length).unwrap_or(u16::MAX).to_ne_bytes();
        Self {
            documents: stored.len() as u32,
            short: Vec::from_iter(lengths.clone().map(narrow)).into_flattened().into(),
            listed: (0..).zip(lengths).filter(|&(_, length)| length >= u16::MAX.into()).collect(),
        }
    }

    /// Like [`Self::new`], but sparse lengths take less memory, and longer to read.
    pub fn of_attribute(stored: &[[u8; 4]]) -> Self {
        let documents = stored.len() as u32;
        sparse(stored)
            .map_or_else(|| Self::new(stored), |listed| Self { documents, short: Bytes::new(), listed })
    }

    /// Reads pairs of an ordinal and a length. Returns `None` if they are out of order or of range.
    pub fn from_pairs(stored: &[[u8; 4]], documents: u32) -> Option<Self> {
        let (pairs, rest) = stored.as_chunks::<2>();
        let listed: Box<[(u32, u32)]> =
            pairs.iter().map(|pair| pair.map(u32::from_le_bytes).into()).collect();
        let ordinals = listed.iter().map(|pair| pair.0).chain([documents]);
        let is_well_formed = rest.is_empty() && ordinals.is_sorted_by(|a, b| a < b);
        is_well_formed.then(|| Self { documents, short: Bytes::new(), listed })
    }

    pub fn documents(&self) -> u32 {
        self.documents
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.short) + size_of_val(&*self.listed)
    }

    /// Every length, in no particular order. Those that are 0 may be left out.
    pub fn values(&self) -> impl Iterator<Item = u32> + Clone {
        let short = self.short.as_chunks().0.iter().map(|&length| u16::from_ne_bytes(length));
        let short = short.filter(|&length| length != u16::MAX).map(u32::from);
        short.chain(self.listed.iter().map(|pair| pair.1))
    }

    #[inline]
    pub fn get(&self, ordinal: u32) -> u32 {
        match self.short.as_chunks().0.get(ordinal as usize).map(|&length| u16::from_ne_bytes(length)) {
            None | Some(u16::MAX) => self.look_up(ordinal),
            Some(short) => short.into(),
        }
    }

    /// The lengths from an ordinal on, in sequence. Those above 65,535 are given as that, and sparse ones not at all.
    #[inline(always)]
    pub fn at_least_from(&self, ordinal: u32) -> impl Iterator<Item = u16> {
        let rest = self.short.as_chunks().0.get(ordinal as usize..).unwrap_or_default();
        rest.iter().map(|&length| u16::from_ne_bytes(length))
    }

    #[cold]
    fn look_up(&self, ordinal: u32) -> u32 {
        self.listed.binary_search_by_key(&ordinal, |pair| pair.0).map_or(0, |place| self.listed[place].1)
    }
}

#[cfg(test)]
#[test]
fn long_lengths_are_kept_whole() {
    let all = [0, 65_534, 65_535, 65_536, u32::MAX];
    let lengths = Lengths::new(&all.map(u32::to_le_bytes));
    assert_eq!([0, 1, 2, 3, 4].map(|ordinal| lengths.get(ordinal)), all);
}
