//! Builds one scope's chains from the events of its whole history, which may come in any order.

use std::collections::BTreeMap;

use super::{BaseSum, Chain, ChainId, Event};
use crate::Snapshot;

/// The events of one scope so far. Each must be added once.
#[derive(Default)]
pub struct Replay {
    bases: BTreeMap<ChainId, BaseSum>,
    later: Vec<(ChainId, Snapshot, Event)>,
}

impl Replay {
    /// Adds an event of the write `number`. The chains began after the write `since`.
    pub fn add(&mut self, since: Snapshot, number: Snapshot, chain: ChainId, event: Event) {
        match number <= since {
            true => self.bases.entry(chain).or_default().add(number, &event),
            false => self.later.push((chain, number, event)),
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.bases.iter().for_each(|(&chain, sum)| self.bases.entry(chain).or_default().merge(sum));
        self.later.extend(other.later);
    }

    /// The memory of the events that are in no base, and so are held one by one.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.later[..])
    }

    pub fn into_chains(mut self) -> Vec<(ChainId, Chain)> {
        let based =
            self.bases.iter().map(|(&id, sum)| (id, Chain { base: sum.digest(), ..Chain::default() }));
        let mut chains = BTreeMap::from_iter(based);
        self.later.sort_unstable();
        for write in self.later.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let (id, number, _) = write[0];
            chains.entry(id).or_default().extend(number, Event::digest_of_all(write.iter().map(|it| &it.2)));
        }
        chains.into_iter().collect()
    }
}
