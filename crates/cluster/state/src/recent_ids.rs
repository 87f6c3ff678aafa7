//! Remembers which documents the latest writes named, so that a check before a commit can't be overtaken unseen.
//!
//! A write's preconditions are checked at some snapshot, and the write is committed a little later. The commit is
//! sent back for another check if a write in between may have named one of its documents. That is decided by
//! hashes, so it can cost a needless check, but never refuses a write by itself.
//!
//! One window of a bounded size serves the whole cluster. It doesn't depend on the shards' queues, which are trimmed
//! within moments of a purge. `journal/conditional-writes.md` has the other designs.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Snapshot};

use crate::{AttributeBits, Commit, IdHashes};

/// The window of a small cluster holds this many ids, and so takes about 5 MiB.
const WINDOW_IDS: usize = IdHashes::MAX_IDS;
/// A large cluster has more writes under way, so it gets that much for each so many nodes, up to a limit.
const NODES_PER_WINDOW: usize = 50;
const MOST_WINDOWS: usize = 4;
/// What one unit of a write's weight takes in memory.
const BYTES_PER_ID: usize = 5;
/// Each write counts as this many more ids, which leaves room for about 16,000 small ones.
const IDS_PER_WRITE: usize = 64;
/// Every command copies the cluster state. A copy shares all blocks of writes but the newest.
const WRITES_PER_BLOCK: usize = 64;

/// Which writes to a document can make a check of it out of date.
#[derive(Clone, Copy)]
pub enum Concern<'a> {
    Everything,
    /// Every write but those that only patch other attributes.
    Attributes(&'a BTreeSet<String>),
    Purges,
    /// The upserts that put it into a first or another scope.
    Homes,
}

/// The latest writes of all collections.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RecentIds {
    /// Every write after this position is in `blocks`.
    after: Snapshot,
    /// The writes, oldest first. No block is empty.
    blocks: VecDeque<Arc<VecDeque<RecentWrite>>>,
    /// The sum of their [`RecentWrite::weight`]s.
    weight: usize,
    /// The position of the last tick.
    ticked_at: Snapshot,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct RecentWrite {
    number: Snapshot,
    collection: CollectionId,
    ids: Option<IdHashes>,
    patched: Option<AttributeBits>,
    purges: bool,
    /// See [`crate::ScopeLinks::rehomed`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rehomed: Option<IdHashes>,
}

impl RecentWrite {
    fn weight(&self) -> usize {
        IDS_PER_WRITE + self.ids.iter().chain(&self.rehomed).map(IdHashes::count).sum::<usize>()
    }

    /// Those of its ids that matter to this concern, or `None` if they are unknown.
    fn ids_of(&self, concern: Concern<'_>) -> Option<&IdHashes> {
        self.rehomed.as_ref().filter(|_| matches!(concern, Concern::Homes)).or(self.ids.as_ref())
    }

    fn is_of(&self, concern: Concern<'_>) -> bool {
        match (concern, self.patched) {
            (Concern::Purges, _) => self.purges,
            (Concern::Attributes(names), Some(patched)) => names.iter().any(|name| patched.may_hold(name)),
            (Concern::Everything | Concern::Attributes(_) | Concern::Homes, _) => true,
        }
    }
}

impl RecentIds {
    /// An empty window, for the writes after this position.
    pub fn new(after: Snapshot) -> Self {
        Self { after, blocks: VecDeque::new(), weight: 0, ticked_at: after }
    }

    pub fn heap_bytes(&self) -> u64 {
        (self.weight * BYTES_PER_ID) as u64
    }

    pub fn has_all_after(&self, since: Snapshot) -> bool {
        self.after <= since
    }

    /// Whether a write in the window, of this concern and after the snapshot `since`, may have named one of `ids`.
    /// `counts` chooses among those writes by their numbers.
    pub fn may_name(
        &self,
        collection: CollectionId,
        ids: &IdHashes,
        (concern, counts): (Concern<'_>, &dyn Fn(Snapshot) -> bool),
        since: Snapshot,
    ) -> bool {
        let later = self.newest_first().take_while(|write| write.number > since);
        let mut rivals = later
            .filter(|write| write.collection == collection && write.is_of(concern) && counts(write.number));
        rivals.any(|rival| rival.ids_of(concern).is_none_or(|theirs| theirs.overlaps(ids)))
    }

    pub fn remember(&mut self, number: Snapshot, commit: &Commit, nodes: usize) {
        let &Commit { collection, patched, purges, .. } = commit;
        let rehomed = commit.scopes.as_ref().and_then(|scopes| scopes.rehomed.clone());
        self.push(
            RecentWrite { number, collection, ids: commit.ids.clone(), patched, purges, rehomed },
            nodes,
        );
    }

    /// Forgets the writes from before the previous tick, so that the state of a quiet cluster stays small.
    pub fn age(&mut self, tick_at: Snapshot) {
        self.forget_while(|window, oldest| oldest.number < window.ticked_at);
        self.ticked_at = tick_at;
    }

    fn push(&mut self, write: RecentWrite, nodes: usize) {
        let most = WINDOW_IDS * (nodes / NODES_PER_WINDOW).clamp(1, MOST_WINDOWS);
        // A write that fills the window by itself stays until the next one comes.
        self.forget_while(|window, _| window.weight + write.weight() > most);
        self.weight += write.weight();
        match self.blocks.back_mut().filter(|block| block.len() < WRITES_PER_BLOCK) {
            Some(block) => Arc::make_mut(block).push_back(write),
            None => self.blocks.push_back(Arc::new([write].into())),
        }
    }

    fn forget_while(&mut self, is_due: impl Fn(&Self, &RecentWrite) -> bool) {
        while self.blocks.front().is_some_and(|block| is_due(self, &block[0])) {
            let oldest = Arc::make_mut(&mut self.blocks[0]).pop_front().expect("no block is empty");
            self.blocks.pop_front_if(|block| block.is_empty());
            self.weight -= oldest.weight();
            self.after = oldest.number;
        }
    }

    fn newest_first(&self) -> impl Iterator<Item = &RecentWrite> {
        self.blocks.iter().rev().flat_map(|block| block.iter().rev())
    }
}
