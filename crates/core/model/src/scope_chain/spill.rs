//! The recent links of the scopes whose chains have no room in the cluster state.
//!
//! A node computes those chains from the shards, and keeps them up to date with these. They only save it from reading
//! again. So they are neither stored nor sent, and two states that differ only in them are equal.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use super::ledger::Chains;
use super::{Link, ScopeId};
use crate::{Digest, Snapshot};

/// Every command copies the cluster state. A copy shares all but the last chunk. Together they take up to 4 MB.
const CHUNKS: usize = 128;
const CHUNK_LENGTH: usize = 256;

/// A write's number, the collection's hash chain after it, and one of its links if it has any.
type Entry = (Snapshot, Digest, Option<Link>);

/// The entries of the newest writes, with no gap.
#[derive(Clone, Default)]
pub(super) struct Spill(VecDeque<Arc<Vec<Entry>>>);

impl Spill {
    pub fn push(&mut self, number: Snapshot, chain: Digest, mut links: impl Iterator<Item = Link>) {
        for link in [links.next()].into_iter().chain(links.map(Some)) {
            match self.0.back_mut().filter(|chunk| chunk.len() < CHUNK_LENGTH) {
                Some(chunk) => Arc::make_mut(chunk).push((number, chain, link)),
                None => self.0.push_back(Arc::new(vec![(number, chain, link)])),
            }
        }
        self.0.drain(..self.0.len().saturating_sub(CHUNKS));
        self.0.iter_mut().filter_map(Arc::get_mut).for_each(Vec::shrink_to_fit);
    }

    /// Returns `false`, and changes nothing, if the write that led to the hash chain `from` is not here.
    pub fn advance(&self, scope: ScopeId, from: Digest, chains: &mut Chains) -> bool {
        let mut later = Vec::new();
        for (number, chain, link) in self.0.iter().flat_map(|chunk| chunk.iter()).rev() {
            if *chain == from {
                for (number, Link(_, id, events)) in later.into_iter().rev() {
                    chains.entry(id).or_default().extend(number, events);
                }
                return true;
            }
            later.extend(link.filter(|link| link.0 == scope).map(|link| (*number, link)));
        }
        false
    }
}

impl PartialEq for Spill {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Spill {}

impl Hash for Spill {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl std::fmt::Debug for Spill {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Spill")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scope_chain::ChainId;

    #[test]
    fn chains_advance_over_all_that_is_kept_and_no_further() {
        let (digest, kept) =
            (|number: u64| Digest::of(&number.to_le_bytes()), (CHUNKS * CHUNK_LENGTH) as u64);
        let (ours, other) = (ScopeId(digest(0)), ScopeId(digest(1)));
        let (mut spill, mut expected, mut found) = (Spill::default(), Chains::new(), Chains::new());
        for number in 1..=kept {
            let links = [ours, other].map(|scope| Link(scope, ChainId::DOCUMENTS, digest(number)));
            spill.push(Snapshot(number), digest(number), links.into_iter().take(number as usize % 3));
            if number > kept / 2 && number % 3 > 0 {
                expected.entry(ChainId::DOCUMENTS).or_default().extend(Snapshot(number), digest(number));
            }
        }
        assert!(!spill.advance(ours, digest(1), &mut found) && found.is_empty());
        assert!(spill.advance(ours, digest(kept / 2), &mut found));
        assert_eq!(found, expected);
    }
}
