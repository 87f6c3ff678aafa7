//! A hash table from a term to the places in the dictionary at which it may be.
//!
//! It uses linear probing in one array, so the first cache line of a look-up is known from the hash
//! alone and can be prefetched. A slot is either 0, or holds a place plus 1 in its low bits and part
//! of the hash in its high bits.

use bytes::Bytes;
use tideline_kernels::prefetch;

pub struct TermHashTable {
    /// Four bytes for each slot.
    pub bytes: Bytes,
    slots: usize,
    place_mask: u32,
}

impl TermHashTable {
    /// Builds the table from the hash of each term, in the order of their places. Only the first `capacity` count.
    pub fn new(capacity: u32, hashes: impl Iterator<Item = u64>) -> Self {
        let mut slots = vec![[0; 4]; capacity as usize + capacity as usize / 2 + 1];
        let place_mask = u32::MAX.unbounded_shr(capacity.leading_zeros());
        let table = Self { bytes: Bytes::new(), slots: slots.len(), place_mask };
        for (place, hash) in (0..capacity).zip(hashes) {
            let free = table.slots_for(hash).find(|&slot| slots[slot] == [0; 4]).expect("there is room");
            slots[free] = (table.tag(hash) | (place + 1)).to_ne_bytes();
        }
        Self { bytes: slots.into_flattened().into(), ..table }
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.slot(self.first_slot(hash)));
    }

    #[inline]
    fn slot(&self, slot: usize) -> &[u8; 4] {
        &self.bytes.as_chunks().0[slot]
    }

    /// The places to look at for a term with this hash. They include the term's own if it is in the
    /// dictionary, and only rarely another.
    #[inline]
    pub fn places(&self, hash: u64) -> impl Iterator<Item = usize> {
        let taken = self
            .slots_for(hash)
            .map(|slot| u32::from_ne_bytes(*self.slot(slot)))
            .take_while(|&slot| slot != 0);
        let alike = taken.filter(move |slot| slot & !self.place_mask == self.tag(hash));
        alike.map(|slot| (slot & self.place_mask) as usize - 1)
    }

    fn tag(&self, hash: u64) -> u32 {
        hash as u32 & !self.place_mask
    }

    fn first_slot(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.slots as u128) >> u64::BITS) as usize
    }

    fn slots_for(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let first = self.first_slot(hash);
        (first..self.slots).chain(0..first)
    }
}
