//! What a salvage learns from one replica's files.

use std::collections::{BTreeMap, BTreeSet};

use tideline_index::View;
use tideline_model::{Change, Digest, DocId, Lineage, Result, Snapshot};
use tideline_state::ChainLink;

const PAGE_BYTES: usize = 64 << 20;

/// Of two histories the one with the greater rank is taken for the later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// That of the log which its node followed when it last wrote it.
    pub lineage: Lineage,
    /// Whether its node was following it, and had not set it aside.
    pub is_in_use: bool,
}

/// The first writes of one history of a shard, from files that have passed their checks.
pub(super) struct Checkpoint {
    pub path: String,
    pub rank: Rank,
    pub has_uid: bool,
    pub view: View,
    /// The shard's hash chain after each write.
    chains: BTreeMap<Snapshot, Digest>,
    /// The numbers of the writes that changed each id, in ascending order.
    pub writes_to: BTreeMap<DocId, Vec<Snapshot>>,
    pub purges: Vec<(DocId, ChainLink)>,
    /// The digests of the changes whose content has been purged.
    pub erased: BTreeSet<Digest>,
    /// The names of the parts that brought its writes.
    pub parts: BTreeSet<Digest>,
    part_of_write: BTreeMap<Snapshot, Digest>,
}

impl Checkpoint {
    pub fn read(view: View, path: String, rank: Rank, has_uid: bool) -> Result<Self> {
        Self::read_ids(view, path, rank, has_uid, |_| true)
    }

    /// The checkpoint that a shard with only some of these ids would have had.
    pub fn share(&self, is_own: impl Fn(&DocId) -> bool) -> Result<Self> {
        Self::read_ids(self.view.clone(), self.path.clone(), self.rank, self.has_uid, is_own)
    }

    fn read_ids(
        view: View,
        path: String,
        rank: Rank,
        has_uid: bool,
        is_own: impl Fn(&DocId) -> bool,
    ) -> Result<Self> {
        let part_of_write = view.part_names(Snapshot(0)..=view.snapshot())?;
        let parts = part_of_write.values().copied().collect();
        let (chains, writes_to, purges, erased) = Default::default();
        let mut checkpoint =
            Self { path, rank, has_uid, view, chains, writes_to, purges, erased, parts, part_of_write };
        for_each_write(&checkpoint.view.clone(), |number, mut changes| {
            changes.retain(|change| is_own(change.id()));
            if !changes.is_empty() {
                checkpoint.add(number, &changes);
            }
        })?;
        Ok(checkpoint)
    }

    fn add(&mut self, number: Snapshot, changes: &[Change]) {
        let link = extended(self.last(), number, changes);
        self.chains.insert(number, link.chain);
        for change in changes {
            self.writes_to.entry(change.id().clone()).or_default().push(number);
            match change {
                Change::Purge(id) => self.purges.push((id.clone(), link)),
                Change::Erased { .. } | Change::ErasedPatch { .. } => _ = self.erased.insert(change.digest()),
                Change::Upsert(_) | Change::Delete(_) | Change::Patch(_) => {}
            }
        }
    }

    pub fn first(&self) -> ChainLink {
        self.chains.keys().next().map_or_else(ChainLink::default, |&number| self.link(number))
    }

    pub fn last(&self) -> ChainLink {
        self.last_through(Snapshot(u64::MAX))
    }

    pub fn last_through(&self, through: Snapshot) -> ChainLink {
        self.chains.range(..=through).next_back().map_or_else(ChainLink::default, |(&it, _)| self.link(it))
    }

    pub fn links(&self) -> impl Iterator<Item = ChainLink> {
        self.chains.keys().map(|&number| self.link(number))
    }

    pub fn has(&self, link: ChainLink) -> bool {
        self.chains.get(&link.number) == Some(&link.chain)
    }

    /// The last write to the id, up to the write `through`.
    pub fn last_write_to(&self, id: &DocId, through: Snapshot) -> Option<ChainLink> {
        self.writes_to.get(id)?.iter().rfind(|&&number| number <= through).map(|&number| self.link(number))
    }

    /// The writes to the id up to the write `through`, each with its part's name. Before version 5, the chain stands
    /// for that.
    pub fn named_writes_to(&self, id: &DocId, through: Snapshot) -> Vec<(Snapshot, Digest)> {
        let numbers = self.writes_to.get(id).into_iter().flatten().filter(|&&number| number <= through);
        numbers.map(|it| (*it, *self.part_of_write.get(it).unwrap_or(&self.chains[it]))).collect()
    }

    /// What the write `number` did to the id.
    pub fn change_to(&self, id: &DocId, number: Snapshot) -> Result<Option<Change>> {
        let writes = self.view.earlier(number).history(Snapshot(number.0 - 1), PAGE_BYTES)?.writes;
        Ok(writes.into_iter().flat_map(|(_, write)| write.changes).find(|change| change.id() == id))
    }

    fn link(&self, number: Snapshot) -> ChainLink {
        ChainLink { number, chain: self.chains[&number] }
    }
}

/// Gives `take` the number and the changes of each of the view's writes, oldest first.
pub(super) fn for_each_write(view: &View, mut take: impl FnMut(Snapshot, Vec<Change>)) -> Result<()> {
    let mut after = Snapshot(0);
    while after < view.snapshot() {
        let page = view.history(after, PAGE_BYTES)?;
        page.writes.into_iter().for_each(|(number, write)| take(number, write.changes));
        after = page.through;
    }
    Ok(())
}

/// The link of a write that follows `before`.
pub(super) fn extended(before: ChainLink, number: Snapshot, changes: &[Change]) -> ChainLink {
    ChainLink { number, chain: before.chain.then(number, Digest::of_set(changes.iter().map(Change::digest))) }
}

pub(super) fn is_erased(change: &Change) -> bool {
    matches!(change, Change::Erased { .. } | Change::ErasedPatch { .. })
}
