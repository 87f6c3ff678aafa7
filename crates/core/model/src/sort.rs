//! Listings that are sorted by an attribute or drawn as a sample, and how their order is encoded as
//! rank keys.
//!
//! The search protocol and its proof know only one order, that of [`RankKey`]. So a sorted search
//! gives each document a key with a score of 0 and, in place of the id, a string that sorts in the
//! wanted order:
//!
//! ```text
//! ascending    the value's bytes in hex                  a space   the id
//! descending   the same with every bit inverted          `g`       the id
//! no value                                               `z`       the id
//! ```
//!
//! A space sorts before every hex digit, and `g` after every one. A value that is a prefix of
//! another therefore comes first when ascending and last when descending. These keys exist only
//! between nodes. Clients, receipts and the reference see the value and the id separately.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{DocId, Error, RankKey, Result, Score, Value};

pub(crate) const SAMPLE_BYTES: usize = 32;

/// The order of a listing, if it is not by id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sort {
    /// By the value of an attribute. Documents without a value come last in either direction, and
    /// ties are broken by ascending id.
    By { attribute: String, descending: bool },
    /// In a repeatable random order: by ascending [`Sort::sample_digest`] with this seed.
    Sample(String),
}

/// What decides a document's position in a sort. `value` is a [`Value::key`], a sample's digest, or
/// `None` if the document has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortKey<'a> {
    pub value: Option<&'a [u8]>,
    pub id: &'a str,
}

impl Sort {
    /// The limit on a seed's length, which matters because the seed is hashed once for each
    /// document.
    pub const MAX_SEED_BYTES: usize = 1024;

    /// The hash that orders a sample. It must never change, so that anyone can draw the same sample
    /// again.
    pub fn sample_digest(seed: &str, id: &str) -> [u8; SAMPLE_BYTES] {
        Sha256::new().chain_update(seed).chain_update([0]).chain_update(id).finalize().into()
    }

    /// Returns `Less` if `a` comes first. This is the same order as that of their
    /// [`Self::rank_key`]s.
    #[inline]
    pub fn compare(&self, a: SortKey, b: SortKey) -> Ordering {
        let by_value = match (a.value, b.value) {
            (Some(a), Some(b)) if self.is_descending() => b.cmp(a),
            (Some(a), Some(b)) => a.cmp(b),
            (a, b) => a.is_none().cmp(&b.is_none()),
        };
        by_value.then_with(|| a.id.cmp(b.id))
    }

    pub fn rank_key(&self, key: SortKey) -> RankKey {
        let mut spelled = hex::encode(self.directed(key.value.unwrap_or_default()));
        spelled.push(match key.value {
            None => 'z',
            Some(_) if self.is_descending() => 'g',
            Some(_) => ' ',
        });
        spelled.push_str(key.id);
        RankKey { score: Score::ZERO, id: spelled.into() }
    }

    /// The inverse of [`Self::rank_key`]: returns the value's bytes and the id.
    pub fn parse(&self, key: &RankKey) -> Result<(Option<Vec<u8>>, DocId)> {
        let spelled = key.id.as_str();
        let end = spelled.find([' ', 'g', 'z']).ok_or_else(malformed)?;
        let bytes = hex::decode(&spelled[..end]).map_err(|_| malformed())?;
        let has_value = !spelled[end..].starts_with('z');
        Ok((has_value.then(|| self.directed(&bytes)), spelled[end + 1..].into()))
    }

    /// The length of the value's bytes in a [`Self::rank_key`].
    pub fn value_bytes(&self, key: &RankKey) -> usize {
        key.id.as_str().bytes().take_while(u8::is_ascii_hexdigit).count() / 2
    }

    /// The rank key of a hit, from its validated `sort` value and its id.
    pub fn rank_key_of_hit(&self, value: Option<&Value>, id: &DocId) -> RankKey {
        let bytes = value.map(|value| match (self, value) {
            (Sort::Sample(_), Value::Keyword(digest)) => hex::decode(digest).unwrap_or_default(),
            _ => value.key(),
        });
        self.rank_key(SortKey { value: bytes.as_deref(), id: id.as_str() })
    }

    /// Turns a [`Self::rank_key`] into the hit that clients see, and its `sort` value.
    pub fn hit_of(&self, key: &RankKey) -> Result<(RankKey, Option<Value>)> {
        let (bytes, id) = self.parse(key)?;
        let value = bytes.map(|bytes| match self {
            Sort::Sample(_) => Ok(Value::Keyword(hex::encode(bytes))),
            Sort::By { .. } => Value::of_key(&bytes).map(|value| value.as_returned()).ok_or_else(malformed),
        });
        Ok((RankKey { score: Score::ZERO, id }, value.transpose()?))
    }

    fn is_descending(&self) -> bool {
        matches!(self, Sort::By { descending: true, .. })
    }

    fn directed(&self, bytes: &[u8]) -> Vec<u8> {
        let mask = if self.is_descending() { u8::MAX } else { 0 };
        bytes.iter().map(|byte| byte ^ mask).collect()
    }
}

fn malformed() -> Error {
    Error::new(crate::ErrorCode::Incomplete, "a node sent a malformed key of a sorted search")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = (Option<Vec<u8>>, String)> {
        let byte = prop_oneof![Just(0u8), Just(1), Just(0xf0), Just(u8::MAX)];
        (proptest::option::of(proptest::collection::vec(byte, 0..3)), "[ gz0é]{1,2}")
    }

    proptest! {
        #[test]
        fn rank_keys_sort_as_their_documents_do_and_lose_nothing(a in key(), b in key(), descending: bool) {
            let sort = Sort::By { attribute: "any".into(), descending };
            let [first, second] = [&a, &b].map(|(value, id)| SortKey { value: value.as_deref(), id });
            prop_assert_eq!(sort.rank_key(first).cmp(&sort.rank_key(second)), sort.compare(first, second));
            prop_assert_eq!(sort.parse(&sort.rank_key(first)), Ok((a.0.clone(), a.1.as_str().into())));
        }
    }

    /// The expected value is the output of `printf 'any seed\0ABC-001' | sha256sum`.
    #[test]
    fn a_sample_can_be_drawn_with_any_sha_256() {
        assert_eq!(
            hex::encode(Sort::sample_digest("any seed", "ABC-001")),
            "6bae02b1d35f2be97adb77c51654db1a3ed0d3f02bef52b29a57eb62baaeadcf"
        );
    }
}
