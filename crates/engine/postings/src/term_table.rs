//! A hash table from a term to the samples of the dictionary that it may follow.
//!
//! It uses linear probing in one array, so the first cache line of a look-up is known from the hash
//! alone and can be prefetched. A slot is either 0, or holds a sample's index plus 1 in its low
//! bits and part of the hash in its high bits.

use tideline_kernels::prefetch;

pub struct TermHashTable {
    slots: Box<[u32]>,
    sample_mask: u32,
}

impl TermHashTable {
    /// Builds the table from the hash and the sample of each term. There may be at most `capacity`
    /// terms, and every sample must be below `samples`.
    pub fn new(samples: u32, capacity: usize, terms: impl Iterator<Item = (u64, u32)>) -> Self {
        let slots = vec![0; capacity + capacity / 2 + 1].into();
        let mut table = Self { slots, sample_mask: u32::MAX.unbounded_shr(samples.leading_zeros()) };
        for (hash, sample) in terms {
            let free = table.places(hash).find(|&place| table.slots[place] == 0).expect("there is room");
            table.slots[free] = table.tag(hash) | (sample + 1);
        }
        table
    }

    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.slots[self.first_place(hash)]);
    }

    /// The samples to search for a term with this hash. They include the term's own if it is in the
    /// dictionary, and only rarely another.
    #[inline]
    pub fn samples(&self, hash: u64) -> impl Iterator<Item = usize> {
        let taken = self.places(hash).map(|place| self.slots[place]).take_while(|&slot| slot != 0);
        let alike = taken.filter(move |slot| slot & !self.sample_mask == self.tag(hash));
        alike.map(|slot| (slot & self.sample_mask) as usize - 1)
    }

    fn tag(&self, hash: u64) -> u32 {
        hash as u32 & !self.sample_mask
    }

    fn first_place(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    fn places(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let first = self.first_place(hash);
        (first..self.slots.len()).chain(0..first)
    }
}
