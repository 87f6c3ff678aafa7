//! Computes a scope's chains from its events, which may come in any order.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use tideline_model::Snapshot;
use tideline_model::scope_chain::{BaseSum, Chain, ChainId, Event};

pub(super) type Chains = BTreeMap<ChainId, Chain>;

pub(super) struct Ledger {
    /// Events up to this write count in the chains' bases.
    since: Snapshot,
    bases: BTreeMap<ChainId, BaseSum>,
    later: Vec<(Snapshot, ChainId, Event)>,
}

impl Ledger {
    pub fn new(since: Snapshot) -> Self {
        Self { since, bases: BTreeMap::new(), later: Vec::new() }
    }

    pub fn add(&mut self, number: Snapshot, chain: ChainId, event: Event) {
        match number <= self.since {
            true => self.bases.entry(chain).or_default().add(number, &event),
            false => self.later.push((number, chain, event)),
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.bases.iter().for_each(|(&chain, sum)| self.bases.entry(chain).or_default().merge(sum));
        self.later.extend(other.later);
    }

    /// For each of these snapshots, the chains that had any event by then.
    pub fn chains_as_of(mut self, snapshots: BTreeSet<Snapshot>) -> BTreeMap<Snapshot, Chains> {
        self.later
            .par_sort_unstable_by(|a, b| (a.0, a.1).cmp(&(b.0, b.1)).then_with(|| a.2.quick_order(&b.2)));
        let based = |(&id, sum): (&ChainId, &BaseSum)| (id, Chain { base: sum.digest(), ..Chain::default() });
        let mut chains: Chains = self.bases.iter().map(based).collect();
        let mut writes = self.later.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).peekable();
        let advance = |as_of| {
            while let Some(write) = writes.next_if(|write| write[0].0 <= as_of) {
                let (number, chain, _) = write[0];
                chains
                    .entry(chain)
                    .or_default()
                    .extend(number, Event::digest_of_all(write.iter().map(|it| &it.2)));
            }
            (as_of, chains.clone())
        };
        snapshots.into_iter().map(advance).collect()
    }
}
