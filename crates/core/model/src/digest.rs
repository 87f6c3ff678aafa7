//! The hashes from which receipts and a collection's hash chain are built.

use std::fmt;

use serde::{Deserialize, Serialize};

const USUAL_FIELDS_BYTES: usize = 8 << 10;
const LARGE_FIELD_BYTES: usize = 1 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The digest of all that `write` appends for the items. It is hashed in pieces that are long enough
    /// for BLAKE3 to be fast, so that a long list is never copied whole.
    pub fn of_each<T>(items: impl Iterator<Item = T>, write: impl Fn(T, &mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(USUAL_FIELDS_BYTES);
        let mut hasher = blake3::Hasher::new();
        for item in items {
            write(item, &mut bytes);
            if bytes.len() >= PIECE_BYTES {
                hasher.update(&bytes[..PIECE_BYTES]);
                bytes.drain(..PIECE_BYTES);
            }
        }
        Self(hasher.update(&bytes).finalize().into())
    }

    /// Hashes a list of fields. Each is preceded by its length, so two different lists never give
    /// the same bytes.
    pub fn of_fields<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> Self {
        // The fields are copied into one buffer, because BLAKE3 uses SIMD across chunks only if it
        // gets them in one call. A large field has enough chunks of its own, and is not copied.
        let mut bytes = Vec::with_capacity(USUAL_FIELDS_BYTES);
        let mut hasher = None;
        for field in fields {
            bytes.extend((field.len() as u64).to_le_bytes());
            if field.len() < LARGE_FIELD_BYTES {
                bytes.extend(field);
            } else {
                hasher.get_or_insert_with(blake3::Hasher::new).update(&bytes).update(field);
                bytes.clear();
            }
        }
        hasher
            .as_mut()
            .map_or_else(|| Self::of(&bytes), |hasher| Self(hasher.update(&bytes).finalize().into()))
    }

    /// The digest of a set of changes. It ignores their order, and therefore how they were divided
    /// among shards.
    pub fn of_set(members: impl IntoIterator<Item = Digest>) -> Self {
        let mut members: Vec<Digest> = members.into_iter().collect();
        members.sort_unstable();
        Self::of_fields(members.iter().map(|member| &member.0[..]))
    }

    /// Extends a hash chain: `self` is the chain so far, and `write` is the digest of the write
    /// with this number.
    pub fn then(self, number: crate::Snapshot, write: Digest) -> Self {
        Self::of_fields([&self.0[..], &number.0.to_le_bytes(), &write.0])
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(f)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..12])
    }
}

impl std::str::FromStr for Digest {
    type Err = crate::Error;

    fn from_str(hex: &str) -> crate::Result<Self> {
        let hash =
            blake3::Hash::from_hex(hex).map_err(|_| crate::Error::invalid("a digest is 64 hex digits"))?;
        Ok(Self(hash.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_is_hashed_in_pieces_has_the_digest_of_the_whole() {
        for (count, length) in [(0, 0), (3, 10), (128, 1024), (2000, 109), (3, 3 * PIECE_BYTES)] {
            let items = Vec::from_iter((0..count).map(|number| vec![number as u8; length]));
            let in_pieces = Digest::of_each(items.iter(), |item, bytes| bytes.extend(item));
            assert_eq!(in_pieces, Digest::of(&items.concat()));
        }
    }

    #[test]
    fn large_fields_are_hashed_like_any_others() {
        let large = vec![7; LARGE_FIELD_BYTES];
        let fields = [&b"first"[..], &large, &large, b"last"];
        let joined = fields.map(|field| [&(field.len() as u64).to_le_bytes(), field].concat()).concat();
        assert_eq!(Digest::of_fields(fields), Digest::of(&joined));
    }
}
