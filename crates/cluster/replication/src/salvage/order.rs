//! Puts the parts of several nodes in one order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tideline_model::{Digest, Snapshot};

/// The order in which one node has stored its parts.
pub(super) struct Order {
    /// The last write in the node's checkpoint.
    own: Snapshot,
    /// Each part's name, after the earliest saved write that it is, or that was stored after it.
    parts: VecDeque<(Snapshot, Digest)>,
    left: BTreeSet<Digest>,
}

impl Order {
    pub fn new(own: Snapshot, names: Vec<Digest>, saved: &BTreeMap<Digest, Snapshot>) -> Self {
        let mut parts = VecDeque::new();
        let mut earliest = Snapshot(u64::MAX);
        for &name in names.iter().rev() {
            earliest = saved.get(&name).map_or(earliest, |&number| earliest.min(number));
            parts.push_front((earliest, name));
        }
        Self { own, parts, left: names.into_iter().collect() }
    }

    fn has_parts_before(&self, name: &Digest) -> bool {
        self.left.contains(name) && self.parts.front().is_some_and(|(_, first)| first != name)
    }

    fn remove(&mut self, name: Digest) {
        self.left.remove(&name);
        while self.parts.pop_front_if(|(_, name)| !self.left.contains(name)).is_some() {}
    }
}

/// Merges the orders in which several nodes stored their parts. Each may have missed some, and one that stopped early
/// may have none in common with the others. Where the orders don't say or disagree, what leads to the earliest saved
/// write comes first, and then what is on the node that has saved least.
pub(super) fn merged(mut orders: Vec<Order>) -> Vec<Digest> {
    let mut all = Vec::new();
    loop {
        let waits = |name: &Digest| orders.iter().any(|order| order.has_parts_before(name));
        let heads = orders.iter().filter_map(|order| Some((order.parts.front()?, order.own)));
        let next = heads.min_by_key(|&((saved, name), own)| (waits(name), saved, own));
        let Some((&(_, next), _)) = next else { return all };
        all.push(next);
        orders.iter_mut().for_each(|order| order.remove(next));
    }
}
