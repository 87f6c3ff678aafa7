//! A Bloom filter of a table's ids. Every write and every fetch looks its ids up in every segment, and most
//! segments don't have them. The filter says so from one cache line, where a binary search would take dozens.
//!
//! An id's hash picks a block of 64 bytes, and one bit in each of the block's eight words (Putze, Sanders and
//! Singler, "Cache-, Hash- and Space-Efficient Bloom Filters"). The hash is not secret. Ids that were chosen to
//! collide cost a binary search each, and no more.

use std::ops::Range;

use twox_hash::XxHash3_64;

const BLOCK_BYTES: usize = 64;
/// About one absent id in 200 then passes.
const BITS_PER_ID: usize = 12;
/// So few ids are searched as quickly without a filter.
const MOST_IDS_WITHOUT_A_FILTER: usize = 2;

/// An id with its hash, which is computed once for all segments.
#[derive(Clone, Copy)]
pub(crate) struct HashedId<'a> {
    pub id: &'a str,
    hash: u64,
}

impl<'a> HashedId<'a> {
    #[inline]
    pub fn new(id: &'a str) -> Self {
        Self { id, hash: XxHash3_64::oneshot(id.as_bytes()) }
    }

    /// Where this id's block is in a filter of so many bytes. It is empty if there is no filter.
    #[inline]
    pub(super) fn block(self, filter_bytes: usize) -> Range<usize> {
        let blocks = filter_bytes / BLOCK_BYTES;
        let start = ((u128::from(self.hash) * blocks as u128) >> u64::BITS) as usize * BLOCK_BYTES;
        start..start + BLOCK_BYTES * blocks.min(1)
    }

    /// The id's bits in its block, each as a byte's index and a mask.
    #[inline]
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        // The high bits of the hash chose the block, so the low ones are spread over the word first.
        let mixed = self.hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..8).map(move |word| {
            let bit = (mixed >> (16 + 6 * word)) as usize % 64;
            (8 * word + bit / 8, 1 << (bit % 8))
        })
    }

    /// Whether the table may have this id, given its [`Self::block`].
    #[inline]
    pub(super) fn may_be_in(self, block: &[u8]) -> bool {
        let has_all =
            |block: &[u8; BLOCK_BYTES]| self.bits().fold(0, |lacks, (at, bit)| lacks | bit & !block[at]) == 0;
        block.first_chunk().is_none_or(has_all)
    }
}

pub(super) fn build<'a>(ids: impl ExactSizeIterator<Item = &'a str>) -> Vec<u8> {
    if ids.len() <= MOST_IDS_WITHOUT_A_FILTER {
        return Vec::new();
    }
    let mut filter = vec![0; (ids.len() * BITS_PER_ID).div_ceil(8).next_multiple_of(BLOCK_BYTES)];
    for id in ids.map(HashedId::new) {
        let start = id.block(filter.len()).start;
        id.bits().for_each(|(at, bit)| filter[start + at] |= bit);
    }
    filter
}

#[cfg(test)]
#[test]
fn it_passes_every_id_that_it_has_and_few_others() {
    let ids = Vec::from_iter((0..40_000).map(|number| format!("ACME-{number:08}")));
    let (present, absent) = ids.split_at(20_000);
    let filter = build(present.iter().map(String::as_str));
    let passes = |id: &&String| HashedId::new(id).may_be_in(&filter[HashedId::new(id).block(filter.len())]);
    assert_eq!(present.iter().filter(passes).count(), present.len());
    assert!(absent.iter().filter(passes).count() < absent.len() / 150);
    // Filters are stored, so neither the hash nor the choice of bits may ever change.
    assert_eq!(crc32fast::hash(&filter), 1_394_585_833);
}
