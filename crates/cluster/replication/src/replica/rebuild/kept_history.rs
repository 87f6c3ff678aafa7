//! Reads a shard's history from kept files: its own, or those of all the children that a lost split made of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_index::{CommittedWrite, ShardStore as Index, View};
use tideline_model::{Change, Digest, Error, Result, Snapshot};
use tideline_state::ChainLink;

/// How much of the history is held at once while its hash chain is computed.
const CHAIN_PAGE_BYTES: u64 = 1 << 20;

/// The writes up to `through` of files that have each of the shard's documents once.
#[derive(Clone)]
pub(super) struct KeptHistory {
    pub files: Vec<Arc<Index>>,
    pub through: Snapshot,
}

impl KeptHistory {
    /// The last of these consecutive links that the history leads through.
    pub fn last_of(&self, links: &[ChainLink]) -> Result<Option<Snapshot>> {
        let [index] = &self.files[..] else { return self.last_of_merged(links) };
        let links = &links[..links.partition_point(|link| link.number <= index.applied())];
        let mut read = Ok(());
        let mut is_common = |link: &ChainLink| {
            index.view(link.number).digest().map_err(|error| read = Err(error)) == Ok(link.chain)
        };
        let common = if links.last().is_some_and(&mut is_common) {
            links.len()
        } else {
            links.partition_point(is_common)
        };
        read.map(|()| Some(links[..common].last()?.number))
    }

    /// No child has its parent's hash chain, so that is computed from the changes.
    fn last_of_merged(&self, links: &[ChainLink]) -> Result<Option<Snapshot>> {
        let (wanted, mut link) = (BTreeSet::from_iter(links), ChainLink::default());
        let mut last = wanted.contains(&link).then_some(link.number);
        loop {
            let writes = self.writes_after(link.number, CHAIN_PAGE_BYTES)?;
            if writes.is_empty() {
                return Ok(last);
            }
            for CommittedWrite { number, changes, .. } in writes {
                let chain = link.chain.then(number, Digest::of_set(changes.iter().map(Change::digest)));
                link = ChainLink { number, chain };
                last = last.max(wanted.contains(&link).then_some(number));
            }
        }
    }

    /// About `bytes` of the next writes, each of them whole. There are none only at the end.
    pub fn writes_after(&self, after: Snapshot, bytes: u64) -> Result<Vec<CommittedWrite>> {
        let (mut merged, mut whole_through) = (BTreeMap::<Snapshot, CommittedWrite>::new(), self.through);
        for view in self.views().filter(|view| after < view.snapshot()) {
            let (writes, through) = page_of(&view, after, bytes as usize / self.files.len())?;
            if through < view.snapshot() {
                whole_through = whole_through.min(through);
            }
            for mut write in writes {
                if let Some(share) = merged.remove(&write.number) {
                    write.changes.extend(share.changes);
                    write.part.take_if(|part| share.part != Some(*part));
                }
                merged.insert(write.number, write);
            }
        }
        let mut writes = Vec::from_iter(merged.into_values().filter(|write| write.number <= whole_through));
        writes.iter_mut().for_each(|write| write.changes.sort_by(|a, b| a.id().cmp(b.id())));
        Ok(writes)
    }

    /// Whether a purge after `through` has erased some of the content.
    pub fn was_purged_later(&self) -> Result<bool> {
        for view in self.views() {
            if !view.purged_after(view.snapshot())?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.iter().map(|index| index.stored_bytes()).sum()
    }

    fn views(&self) -> impl Iterator<Item = View> {
        self.files.iter().map(|index| index.view(self.through.min(index.applied())))
    }
}

/// Returns some writes, and the snapshot up to which there are no others.
fn page_of(view: &View, after: Snapshot, bytes: usize) -> Result<(Vec<CommittedWrite>, Snapshot)> {
    let page = view.history(after, bytes)?;
    let chains = view.chains(after, page.writes.len())?;
    if !page.writes.iter().map(|write| write.0).eq(chains.iter().map(|link| link.0)) {
        return Err(Error::corrupt("the kept files lack a write's hash chain"));
    }
    let parts = view.part_names(after..=page.through)?;
    let committed = page.writes.into_iter().zip(chains).map(|((number, write), (_, chain))| CommittedWrite {
        number,
        chain,
        part: parts.get(&number).copied(),
        author: write.author,
        changes: write.changes,
    });
    Ok((committed.collect(), page.through))
}
