//! From a term's hash to the few marks of the dictionary that it may follow.
//!
//! Linear probing in one array, so that a look-up's first cache line is known from the hash alone and
//! can be fetched ahead. A slot is 0, or holds a mark + 1 in its low bits and some of the hash above.

use tideline_kernels::prefetch;

pub struct TermHashTable {
    slots: Box<[u32]>,
    sample_mask: u32,
}

impl TermHashTable {
    /// `terms` has a hash and a mark for each of at most `capacity` terms. Marks are below `samples`.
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

    /// The term's own mark if it has one, and seldom another.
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
