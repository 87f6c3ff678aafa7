//! A share of all ids, chosen by their hashes as a shard's is.

use serde::{Deserialize, Serialize};
use tideline_model::DocId;

/// The ids whose hash leaves `residue` when it is divided by `modulus`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32)", into = "(u32, u32)")]
pub struct Partition {
    pub modulus: u32,
    pub residue: u32,
}

impl Partition {
    pub const WHOLE: Self = Self { modulus: 1, residue: 0 };

    /// The partitions of a collection with this many shards.
    pub fn all(modulus: u32) -> impl Iterator<Item = Self> {
        (0..modulus).map(move |residue| Self { modulus, residue })
    }

    pub fn contains(self, id: &DocId) -> bool {
        self.modulus == 1 || id.shard(self.modulus).0 == self.residue
    }

    /// Whether an id can be in both, by the Chinese remainder theorem.
    pub fn overlaps(self, other: Self) -> bool {
        let (mut divisor, mut rest) = (self.modulus, other.modulus);
        while rest > 0 {
            (divisor, rest) = (rest, divisor % rest);
        }
        self.residue % divisor == other.residue % divisor
    }
}

impl TryFrom<(u32, u32)> for Partition {
    type Error = &'static str;

    fn try_from((modulus, residue): (u32, u32)) -> Result<Self, Self::Error> {
        (residue < modulus).then_some(Self { modulus, residue }).ok_or("a residue must be below its modulus")
    }
}

impl From<Partition> for (u32, u32) {
    fn from(partition: Partition) -> Self {
        (partition.modulus, partition.residue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_partitions_overlap_exactly_if_an_id_is_in_both() {
        let ids = Vec::from_iter((0..2000).map(|number| DocId::from(number.to_string())));
        let all = Vec::from_iter([1, 4, 6, 7, 12].into_iter().flat_map(Partition::all));
        for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (*a, *b))) {
            assert_eq!(a.overlaps(b), ids.iter().any(|id| a.contains(id) && b.contains(id)), "{a:?} {b:?}");
        }
    }
}
