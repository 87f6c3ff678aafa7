//! Remembers which documents the latest writes named, so that a check before a commit can't be overtaken unseen.
//!
//! A write's preconditions are checked at some snapshot, and the write is committed a little later. The commit is
//! sent back for another check if a write in between may have named one of its documents. That is decided by
//! hashes, so it can cost a needless check, but never refuses a write by itself.
//!
//! One window of a bounded size serves the whole cluster. It doesn't depend on the shards' queues, which are trimmed
//! within moments of a purge. `journal/conditional-writes.md` has the other designs.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Snapshot};

use crate::id_hashes::HashFilter;
use crate::{AttributeBits, Commit, IdHashes};

/// The window of a small cluster holds this many ids, and so takes up to 9 MiB.
const WINDOW_IDS: usize = IdHashes::MAX_IDS;
/// A large cluster has more writes under way, so it gets that much for each so many nodes, up to a limit.
const NODES_PER_WINDOW: usize = 50;
const MOST_WINDOWS: usize = 4;
/// What one unit of a write's weight takes in memory, with its share of a filter.
const BYTES_PER_ID: usize = 9;
/// Each write counts as this many more ids, which leaves room for about 16,000 small ones.
const IDS_PER_WRITE: usize = 64;
/// Every command copies the cluster state. A copy shares all blocks of writes but the newest.
const WRITES_PER_BLOCK: usize = 64;
/// A block is also full at this weight, because the newest has no filter, and its writes are compared one by one.
const WEIGHT_PER_BLOCK: usize = 1 << 15;

/// How many ids the window of a cluster with so many nodes holds.
pub(crate) fn window_ids(nodes: usize) -> usize {
    WINDOW_IDS * (nodes / NODES_PER_WINDOW).clamp(1, MOST_WINDOWS)
}

/// Which writes to a document can make a check of it out of date.
#[derive(Clone, Copy)]
pub enum Concern<'a> {
    Everything,
    /// Every write but those that only patch other attributes.
    Attributes(&'a BTreeSet<String>),
    Purges,
    /// The upserts that put it into a first or another scope.
    Homes,
    /// The writes that take any document out of its scope by an upsert.
    Moves,
}

/// The ids that a write has reserved. See the module `reservations`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservation {
    /// The position that made it.
    pub number: Snapshot,
    pub collection: CollectionId,
    pub(crate) ids: IdHashes,
    pub(crate) tick: u64,
}

/// The latest writes of all collections.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RecentIds {
    /// Every write after this position is in `blocks`.
    after: Snapshot,
    /// The writes, oldest first. No block is empty.
    blocks: VecDeque<Arc<Block>>,
    /// The sum of their [`RecentWrite::weight`]s.
    weight: usize,
    /// The position of the last tick.
    ticked_at: Snapshot,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Block {
    writes: VecDeque<RecentWrite>,
    /// It has the ids of all these writes, so one pass rules them all out. It is made when it is first needed, and
    /// changes no outcome.
    #[serde(skip)]
    filter: OnceLock<HashFilter>,
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.writes == other.writes
    }
}

impl Eq for Block {}

impl Hash for Block {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.writes.hash(state);
    }
}

impl Block {
    fn has_room(&self) -> bool {
        self.writes.len() < WRITES_PER_BLOCK
            && self.writes.iter().map(RecentWrite::weight).sum::<usize>() < WEIGHT_PER_BLOCK
    }

    /// Those of `ids` that one of its writes may have.
    fn candidates(&self, ids: &IdHashes) -> IdHashes {
        // A write with too many ids may still name those that it has rehomed.
        let named = self.writes.iter().filter_map(|write| write.ids.as_ref().or(write.rehomed.as_ref()));
        self.filter.get_or_init(|| HashFilter::of(named)).passing(ids)
    }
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
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    moves: bool,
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
            (Concern::Moves, _) => self.moves,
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

    /// About the last write that is in the older half of a full window. Blocks weigh about alike under a bulk load.
    pub fn middle(&self, nodes: usize) -> Snapshot {
        let newer = self.blocks.len() * (window_ids(nodes) / 2) / self.weight.max(1);
        let block = self.blocks.iter().nth_back(newer);
        block.and_then(|block| block.writes.back()).map_or(self.after, |write| write.number)
    }

    /// Whether a write in the window, of this concern and after the snapshot `since`, may have named one of `ids`.
    /// `None` stands for all ids. `counts` chooses among those writes by their numbers.
    pub fn may_name(
        &self,
        collection: CollectionId,
        ids: Option<&IdHashes>,
        (concern, counts): (Concern<'_>, &dyn Fn(Snapshot) -> bool),
        since: Snapshot,
    ) -> bool {
        let is_rival = |write: &&RecentWrite| {
            write.number > since
                && write.collection == collection
                && write.is_of(concern)
                && counts(write.number)
        };
        let is_later = |block: &&Arc<Block>| block.writes.back().is_some_and(|write| write.number > since);
        self.blocks.iter().rev().take_while(is_later).enumerate().any(|(age, block)| {
            let rivals = block.writes.iter().filter(is_rival).map(|rival| rival.ids_of(concern));
            let Some(rivals) = rivals.collect::<Option<Vec<_>>>() else {
                return ids.is_none_or(|it| it.count() > 0);
            };
            let count: usize = rivals.iter().map(|theirs| theirs.count()).sum();
            let Some(ids) = ids else { return count > 0 };
            let candidates = (age > 0 && ids.count() < count).then(|| block.candidates(ids));
            rivals.iter().any(|theirs| theirs.overlaps(candidates.as_ref().unwrap_or(ids)))
        })
    }

    pub fn remember(&mut self, number: Snapshot, commit: &Commit, nodes: usize) {
        let &Commit { collection, patched, purges, .. } = commit;
        let (rehomed, moves) =
            commit.scopes.as_ref().map_or((None, false), |it| (it.rehomed.clone(), it.moves));
        let ids = commit.ids.clone();
        self.push(
            RecentWrite { number, collection, ids, patched, purges, rehomed, moves },
            window_ids(nodes),
        );
    }

    /// Forgets the writes from before the previous tick, so that the state of a quiet cluster stays small.
    pub fn age(&mut self, tick_at: Snapshot) {
        self.forget_while(|window, oldest| oldest.number < window.ticked_at);
        self.ticked_at = tick_at;
    }

    fn push(&mut self, write: RecentWrite, most: usize) {
        // A write that fills the window by itself stays until the next one comes.
        self.forget_while(|window, _| window.weight + write.weight() > most);
        self.weight += write.weight();
        let newest = self.blocks.pop_back_if(|block| block.has_room()).unwrap_or_default();
        let mut writes = Arc::unwrap_or_clone(newest).writes;
        writes.push_back(write);
        self.blocks.push_back(Arc::new(Block { writes, filter: OnceLock::new() }));
    }

    fn forget_while(&mut self, is_due: impl Fn(&Self, &RecentWrite) -> bool) {
        while self.blocks.front().is_some_and(|block| is_due(self, &block.writes[0])) {
            let oldest = Arc::make_mut(&mut self.blocks[0]).writes.pop_front().expect("no block is empty");
            self.blocks.pop_front_if(|block| block.writes.is_empty());
            self.weight -= oldest.weight();
            self.after = oldest.number;
        }
    }
}
