//! The digest of what a scope held when its chains began.
//!
//! It is a sum, so that any number of shards can contribute in any order, with no sorting and in constant memory.
//! The construction is LtHash with 1,024 lanes of 16 bits: Lewi, Kim, Maykov and Weis, "Securing Update Propagation
//! with Homomorphic Hashing" (2019).

use super::event::Event;
use super::sha256;
use crate::{Digest, Snapshot};

const LANES: usize = 1024;

/// A sum of distinct events. The caller must rule out repeats, since 65,536 copies of an event add up to nothing.
#[derive(Clone, Debug, Default)]
pub struct BaseSum(Vec<u16>);

impl BaseSum {
    pub fn add(&mut self, number: Snapshot, event: &Event) {
        let mut lanes = [[0; 2]; LANES];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&number.0.to_le_bytes()).update(&event.bytes());
        hasher.finalize_xof().fill(lanes.as_flattened_mut());
        self.add_lanes(&lanes.map(u16::from_le_bytes));
    }

    pub fn merge(&mut self, other: &Self) {
        self.add_lanes(&other.0);
    }

    fn add_lanes(&mut self, lanes: &[u16]) {
        self.0.resize(self.0.len().max(lanes.len()), 0);
        self.0.iter_mut().zip(lanes).for_each(|(sum, &lane)| *sum = sum.wrapping_add(lane));
    }

    /// It is zero if nothing has been added.
    pub fn digest(&self) -> Digest {
        let bytes = Vec::from_iter(self.0.iter().flat_map(|lane| lane.to_le_bytes()));
        if bytes.is_empty() { Digest::default() } else { sha256([&bytes[..]]) }
    }
}
