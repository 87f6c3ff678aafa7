//! The summary of a write's ids that its commit carries.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use tideline_model::{Digest, DocId};

/// With 40 bits, a write of a million ids and a rival of a thousand collide once in a thousand times.
const HASH_BYTES: usize = 5;
/// A binary search costs about as much as this many steps of a walk through two sets at once.
const STEPS_PER_SEARCH: usize = 12;

/// A short hash of each id of a write, in ascending order. Two sets that have no hash in common have no id in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdHashes(#[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")] Arc<[u8]>);

fn write_bytes<S: Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(bytes)
}

fn read_bytes<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<[u8]>, D::Error> {
    Ok(ByteBuf::deserialize(input)?.into_vec().into())
}

fn number(&[a, b, c, d, e]: &[u8; HASH_BYTES]) -> u64 {
    u64::from(u32::from_be_bytes([a, b, c, d])) << 8 | u64::from(e)
}

/// A Bloom filter of the hashes of many writes. It takes 4 bytes for each, and passes about one other hash in a thousand.
///
/// A hash sets four bits of one word. Its first bytes choose that word, so ascending hashes read the filter in order.
#[derive(Clone, Debug)]
pub(crate) struct HashFilter(Arc<[u64]>);

impl HashFilter {
    pub fn of<'a>(sets: impl Iterator<Item = &'a IdHashes> + Clone) -> Self {
        let mut words = vec![0; sets.clone().map(IdHashes::count).sum::<usize>() / 2 + 1];
        for hash in sets.flat_map(IdHashes::hashes) {
            let (word, bits) = Self::place(hash, words.len());
            words[word] |= bits;
        }
        Self(words.into())
    }

    /// Those of `ids` that one of its sets may have.
    pub fn passing(&self, ids: &IdHashes) -> IdHashes {
        let passes = |hash: &&[u8; HASH_BYTES]| {
            let (word, bits) = Self::place(hash, self.0.len());
            self.0[word] & bits == bits
        };
        IdHashes(Vec::from_iter(ids.hashes().iter().filter(passes).copied()).as_flattened().into())
    }

    fn place(hash: &[u8; HASH_BYTES], words: usize) -> (usize, u64) {
        let hash = number(hash);
        let bits = (0..4).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        (((hash * words as u64) >> (8 * HASH_BYTES)) as usize, bits)
    }
}

impl IdHashes {
    /// A write with more ids has no hashes, and counts as naming every document of its collection.
    pub const MAX_IDS: usize = 1 << 20;

    /// Returns `None` if there are more than [`Self::MAX_IDS`].
    pub fn of<'a>(ids: impl ExactSizeIterator<Item = &'a DocId>) -> Option<Self> {
        (ids.len() <= Self::MAX_IDS).then(|| Self::of_all(ids))
    }

    /// Like [`Self::of`], for hashes that stay on this node.
    pub fn of_all<'a>(ids: impl Iterator<Item = &'a DocId>) -> Self {
        // The first bytes of this digest choose the id's shard.
        let hash = |id: &DocId| *Digest::of(id.as_str().as_bytes()).0.last_chunk().expect("it has 32 bytes");
        Self::sorted(ids.map(hash).collect())
    }

    fn sorted(mut hashes: Vec<[u8; HASH_BYTES]>) -> Self {
        hashes.sort_unstable_by_key(number);
        Self(hashes.as_flattened().into())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn count(&self) -> usize {
        self.hashes().len()
    }

    fn hashes(&self) -> &[[u8; HASH_BYTES]] {
        self.0.as_chunks().0
    }

    pub(crate) fn union<'a>(sets: impl Iterator<Item = &'a Self>) -> Self {
        Self::sorted(sets.flat_map(Self::hashes).copied().collect())
    }

    pub(crate) fn without(&self, other: &Self) -> Self {
        let stays = |hash: &[u8; HASH_BYTES]| other.hashes().binary_search(hash).is_err();
        Self(Vec::from_iter(self.hashes().iter().copied().filter(stays)).as_flattened().into())
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        let (few, many) = if self.bytes() <= other.bytes() { (self, other) } else { (other, self) };
        let (few, many) = (few.hashes(), many.hashes());
        if few.len() * STEPS_PER_SEARCH < many.len() {
            return few.iter().any(|hash| many.binary_search_by_key(&number(hash), number).is_ok());
        }
        let (mut own, mut theirs) = (0, 0);
        while let Some((left, right)) = few.get(own).map(number).zip(many.get(theirs).map(number)) {
            if left == right {
                return true;
            }
            own += usize::from(left < right);
            theirs += usize::from(right < left);
        }
        false
    }
}
