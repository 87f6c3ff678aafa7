//! The set of hits that has arrived from one shard.

use tideline_model::RankKey;

/// Distinct rank keys, best first.
///
/// They arrive in sorted pages that nearly always follow one another, so a plain list can take them with one
/// comparison each. It is sorted again only if a page is late or repeated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeySet(Vec<RankKey>);

impl KeySet {
    pub fn keys(&self) -> &[RankKey] {
        &self.0
    }

    /// Empties the set.
    pub fn take(&mut self) -> Vec<RankKey> {
        std::mem::take(&mut self.0)
    }

    /// Adds a page of keys, which may be in any order and may repeat earlier ones.
    pub fn add(&mut self, mut page: Vec<RankKey>) {
        let last = self.0.len().saturating_sub(1);
        if self.0.is_empty() {
            self.0 = page
        } else {
            self.0.append(&mut page)
        }
        if !self.0[last..].is_sorted_by(|a, b| a < b) {
            self.0.sort();
            self.0.dedup();
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::Score;

    use super::*;

    #[test]
    fn pages_may_be_late_repeated_or_shuffled() {
        let keys = |ids: &str| {
            Vec::from_iter(ids.split(' ').map(|id| RankKey { score: Score::ZERO, id: id.into() }))
        };
        let late = [["c d", "a b"], ["b c d", "a"]];
        let repeated = [["a b", "b c d"], ["a b", "c c d"]];
        for pages in [[["a b", "c d"], ["b a", "c d"]], late, repeated].concat() {
            let mut set = KeySet::default();
            pages.into_iter().for_each(|page| set.add(keys(page)));
            assert_eq!(set.keys(), keys("a b c d"), "{pages:?}");
        }
    }
}
