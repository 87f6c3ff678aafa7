//! A map that forgets what has not been asked for lately.

use std::hash::Hash;
use std::mem::take;

use foldhash::HashMap;

/// It keeps two generations. When the young one has half of the budget, the old one is dropped. So what it forgets
/// depends on no clock and no hash.
pub struct Recent<K, V> {
    /// Each value comes with its size.
    young: HashMap<K, (V, usize)>,
    old: HashMap<K, (V, usize)>,
    young_bytes: usize,
    old_bytes: usize,
    budget_bytes: usize,
}

impl<K: Hash + Eq, V: Clone> Recent<K, V> {
    /// A table may be over half empty.
    const ENTRY_BYTES: usize = 2 * size_of::<(K, (V, usize))>();

    pub fn new(budget_bytes: usize) -> Self {
        let (young, old) = Default::default();
        Self { young, old, young_bytes: 0, old_bytes: 0, budget_bytes }
    }

    pub fn get(&mut self, key: K) -> Option<V> {
        if let Some((value, _)) = self.young.get(&key) {
            return Some(value.clone());
        }
        let (value, heap_bytes) = self.old.get(&key)?.clone();
        self.insert(key, value.clone(), heap_bytes);
        Some(value)
    }

    /// `heap_bytes` is what the value keeps on the heap.
    pub fn insert(&mut self, key: K, value: V, heap_bytes: usize) {
        let bytes = Self::ENTRY_BYTES + heap_bytes;
        if self.young_bytes + bytes > self.budget_bytes / 2 {
            self.age();
        }
        self.young_bytes += bytes;
        self.young.insert(key, (value, heap_bytes));
    }

    /// Forgets all that has not been asked for since the last call.
    pub fn age(&mut self) {
        self.old = take(&mut self.young);
        self.old_bytes = take(&mut self.young_bytes);
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.budget_bytes);
    }

    pub fn heap_bytes(&self) -> usize {
        self.young_bytes + self.old_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_to_its_budget_and_to_what_is_asked_for() {
        let mut recent = Recent::new(10_000);
        for key in 0..1000 {
            recent.insert(key, key + 1, 100);
            assert_eq!((recent.get(0), recent.get(key / 2 * 2)), (Some(1), Some(key / 2 * 2 + 1)));
            assert!(recent.heap_bytes() <= 10_000);
        }
        assert_eq!(recent.get(500), None);
        recent.clear();
        assert_eq!((recent.get(0), recent.heap_bytes()), (None, 0));
    }
}
