//! Keeps the latest links of the scopes that have been given up, so that one can be mended while it is written to. It needs version 8.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::Snapshot;
use tideline_model::scope_chain::{Chain, ChainId, Link, ScopeId};

/// They take about 4 MB.
const MOST_LINKS: usize = 1 << 16;
/// Each write counts as this many more, since every commit copies the list of writes.
const LINKS_PER_WRITE: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MissedLinks {
    /// Those of every write after this position are here.
    after: Snapshot,
    writes: VecDeque<(Snapshot, Arc<[Link]>)>,
    weight: usize,
}

impl MissedLinks {
    pub fn beginning_at(number: Snapshot) -> Self {
        Self { after: Snapshot(number.0 - 1), writes: VecDeque::new(), weight: 0 }
    }

    pub fn push(&mut self, number: Snapshot, links: Arc<[Link]>) {
        self.weight += LINKS_PER_WRITE + links.len();
        self.writes.push_back((number, links));
        while let Some((number, links)) = self.writes.pop_front_if(|_| self.weight > MOST_LINKS) {
            (self.after, self.weight) = (number, self.weight - LINKS_PER_WRITE - links.len());
        }
    }

    /// Brings a scope's chains from a snapshot up to date, unless some links since then are forgotten.
    pub fn catch_up(
        &self,
        scope: ScopeId,
        as_of: Snapshot,
        chains: &[(ChainId, Chain)],
    ) -> Option<Vec<(ChainId, Chain)>> {
        (self.after <= as_of).then_some(())?;
        let mut chains = BTreeMap::from_iter(chains.iter().copied());
        for (number, links) in self.writes.iter().filter(|it| it.0 > as_of) {
            for &Link(_, id, events) in links.iter().filter(|it| it.0 == scope) {
                chains.entry(id).or_default().extend(*number, events);
            }
        }
        Some(chains.into_iter().collect())
    }
}
