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

impl IdHashes {
    /// A write with more ids has no hashes, and counts as naming every document of its collection.
    pub const MAX_IDS: usize = 1 << 20;

    /// Returns `None` if there are more than [`Self::MAX_IDS`].
    pub fn of<'a>(ids: impl ExactSizeIterator<Item = &'a DocId>) -> Option<Self> {
        // The first bytes of this digest choose the id's shard.
        let hash = |id: &DocId| *Digest::of(id.as_str().as_bytes()).0.last_chunk().expect("it has 32 bytes");
        (ids.len() <= Self::MAX_IDS).then(|| {
            let mut hashes: Vec<[u8; HASH_BYTES]> = ids.map(hash).collect();
            hashes.sort_unstable();
            Self(hashes.as_flattened().into())
        })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn count(&self) -> usize {
        self.hashes().len()
    }

    fn hashes(&self) -> &[[u8; HASH_BYTES]] {
        self.0.as_chunks().0
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        let (few, many) = if self.bytes() <= other.bytes() { (self, other) } else { (other, self) };
        let (few, many) = (few.hashes(), many.hashes());
        let number = |&[a, b, c, d, e]: &[u8; HASH_BYTES]| u64::from_be_bytes([0, 0, 0, a, b, c, d, e]);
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
