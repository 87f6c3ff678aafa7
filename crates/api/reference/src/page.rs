//! Chooses the hits of one page from all the matches of a search: by `collapse`, then `after`, then `k`.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::Value;

/// Takes the keys of all matches, in any order. A smaller key comes first.
#[derive(Clone, Debug)]
pub(crate) struct Page<K> {
    limit: usize,
    after: Option<K>,
    /// The first `limit` of the matches that are in no group and follow `after`.
    alone: BTreeSet<K>,
    /// The first match of each group, on whichever side of `after` it is.
    firsts: BTreeMap<Value, K>,
}

impl<K: Ord> Page<K> {
    pub fn new(limit: u32, after: Option<K>) -> Self {
        Self { limit: limit as usize, after, alone: BTreeSet::new(), firsts: BTreeMap::new() }
    }

    pub fn add(&mut self, key: K, group: Option<&Value>) {
        match group {
            Some(group) if self.firsts.get(group).is_some_and(|first| *first < key) => {}
            Some(group) => _ = self.firsts.insert(group.clone(), key),
            None if self.after.as_ref().is_some_and(|after| key <= *after) => {}
            None => {
                self.alone.insert(key);
                if self.alone.len() > self.limit {
                    self.alone.pop_last();
                }
            }
        }
    }

    /// No key that comes after this one can be on the page.
    pub fn last_if_full(&self) -> Option<&K> {
        self.alone.last().filter(|_| self.alone.len() == self.limit)
    }

    pub fn merge(&mut self, other: Self) {
        self.merge_as(other, |key| key, |group| group);
    }

    /// Merges in a page whose keys and groups have other names here. Those must keep the keys' order.
    pub fn merge_as(&mut self, other: Self, key_of: impl Fn(K) -> K, group_of: impl Fn(Value) -> Value) {
        other.alone.into_iter().for_each(|key| self.add(key_of(key), None));
        other.firsts.into_iter().for_each(|(group, key)| self.add(key_of(key), Some(&group_of(group))));
    }

    pub fn finish(mut self) -> Vec<K> {
        std::mem::take(&mut self.firsts).into_values().for_each(|first| self.add(first, None));
        self.alone.into_iter().collect()
    }
}
