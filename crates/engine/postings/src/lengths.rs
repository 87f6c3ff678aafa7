//! The number of tokens in each document. Scoring reads one length for each posting, and each read
//! may miss the cache, so lengths take two bytes in memory although they take four in the file.

use std::collections::BTreeMap;

/// The number of tokens in each document. Nearly all fit in 16 bits, which halves the memory that
/// scoring reads.
pub(crate) struct Lengths {
    short: Box<[u16]>,
    /// The true lengths of the documents whose entry in `short` is `u16::MAX`, by ordinal.
    long: BTreeMap<u32, u32>,
}

impl Lengths {
    pub fn new(stored: &[[u8; 4]]) -> Self {
        let lengths = stored.iter().map(|&length| u32::from_le_bytes(length));
        Self {
            short: lengths.clone().map(|length| u16::try_from(length).unwrap_or(u16::MAX)).collect(),
            long: (0..).zip(lengths).filter(|&(_, length)| length >= u16::MAX.into()).collect(),
        }
    }

    pub fn documents(&self) -> u32 {
        self.short.len() as u32
    }

    #[inline]
    pub fn get(&self, ordinal: u32) -> u32 {
        match self.short[ordinal as usize] {
            u16::MAX => self.long(ordinal),
            short => short.into(),
        }
    }

    #[cold]
    fn long(&self, ordinal: u32) -> u32 {
        self.long[&ordinal]
    }
}

#[cfg(test)]
#[test]
fn long_lengths_are_kept_whole() {
    let all = [0, 65_534, 65_535, 65_536, u32::MAX];
    let lengths = Lengths::new(&all.map(u32::to_le_bytes));
    assert_eq!([0, 1, 2, 3, 4].map(|ordinal| lengths.get(ordinal)), all);
}
