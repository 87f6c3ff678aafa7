//! The hashes of the root and monitor keys, present and past, so that an old configuration can't revive one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};

/// The two keys whose hashes are in a node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ConfiguredKey {
    Root,
    Monitor,
}

/// Every hash that one such key has had. Only the last is valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Succession(Vec<Digest>);

impl Succession {
    pub fn current(&self) -> Option<Digest> {
        self.0.last().copied()
    }

    pub fn replaced(&self) -> &[Digest] {
        self.0.split_last().map_or(&[], |(_, earlier)| earlier)
    }

    pub fn has_had(&self, hash: Digest) -> bool {
        self.0.contains(&hash)
    }

    /// Makes `hash` the valid one, unless the key has had it before.
    pub fn replace_by(&mut self, hash: Digest) {
        if !self.has_had(hash) {
            self.0.push(hash);
        }
    }

    /// Adds the hashes of `other`. Its valid one takes over only if it has replaced this one's, which is not so for an older
    /// copy, or for one from a log that a force has lost.
    pub fn merge(&mut self, other: &Self) {
        let is_newer = self.current().is_none_or(|it| other.has_had(it))
            && other.current().is_some_and(|it| !self.has_had(it));
        let lacking = Vec::from_iter(other.0.iter().copied().filter(|&it| !self.has_had(it)));
        let place = if is_newer { self.0.len() } else { 0 };
        self.0.splice(place..place, lacking);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SuccessionStep {
    /// Tells what a node's configuration has. The first hash is the one that most of the nodes have.
    Offer(NodeId, Digest),
    /// See [`Succession::merge`].
    Merge(Succession),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SuccessionRecord {
    pub succession: Succession,
    pub offers: BTreeMap<NodeId, Digest>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn succession(hashes: &str) -> Succession {
        Succession(hashes.bytes().map(|it| Digest::of(&[it])).collect())
    }

    #[test]
    fn no_merge_revives_a_replaced_hash() {
        let cases = [
            ("", "ab", "ab"),
            ("a", "abc", "abc"),
            ("abc", "ab", "abc"),
            ("ac", "ab", "bac"),
            ("ab", "ba", "ab"),
            ("ac", "bacd", "acbd"),
        ];
        for (ours, theirs, expected) in cases {
            let mut merged = succession(ours);
            merged.merge(&succession(theirs));
            merged.replace_by(Digest::of(b"a"));
            assert_eq!(merged, succession(expected), "{ours} with {theirs}");
        }
    }
}
