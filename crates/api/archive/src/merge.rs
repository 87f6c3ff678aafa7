//! Merges the heads of all partitions into whole writes, and checks their hash chain. It reads no bodies.
//!
//! Runs are read and hashed side by side, and each is kept only as its digests. One thread then sorts and hashes
//! those of each write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tideline_model::{Change, Digest, DocId, Snapshot};

use crate::block::{Block, ChainHead, Head, WriteHeads};
use crate::reader::Reader;

/// How many runs are read ahead of those that are being merged.
const READ_AHEAD: usize = 16;
/// A shorter edit takes little, however many blocks repeat it.
const LONG_EDIT_BYTES: usize = 1024;

/// A write whose changes lead from the hash chain before it to its own.
#[derive(Clone)]
pub struct CheckedWrite {
    pub at: ChainHead,
    pub digest: Digest,
    pub changes: u64,
    pub has_patches: bool,
    /// The size of the long edits that its blocks hold besides the first copy of each.
    pub repeated_bytes: u64,
    /// The blocks that hold its changes, each with the place of its run.
    pub blocks: Vec<(usize, Arc<Block>)>,
}

/// What one block has of one write.
struct Share {
    at: ChainHead,
    block: (usize, Arc<Block>),
    digests: Vec<Digest>,
    has_patches: bool,
    /// The digest and the size of each.
    long_edits: BTreeMap<Digest, u64>,
    erased: Vec<DocId>,
    purged: Vec<DocId>,
}

struct Merge {
    reader: Reader,
    /// Each run's first write and its shares, in the order of the first.
    runs: BoxStream<'static, Result<(Snapshot, Vec<Share>)>>,
    /// No run that is still to come has a write before this one.
    complete_below: Snapshot,
    shares: BTreeMap<Snapshot, Vec<Share>>,
    head: ChainHead,
    /// The writes up to this one are left out.
    after: Option<Snapshot>,
    /// The ids whose content is erased, and whose purge has not come yet.
    unexplained: BTreeSet<DocId>,
}

impl Reader {
    /// All writes, oldest first. The stream ends with an error unless they lead to the seal's hash chain, and a
    /// purge explains each erasure. So nothing is proved until it has ended.
    pub fn writes(&self) -> impl Stream<Item = Result<CheckedWrite>> + use<> {
        self.writes_after(ChainHead::default())
    }

    /// Like [`Self::writes`], from one of them on.
    pub(crate) fn writes_after(&self, head: ChainHead) -> impl Stream<Item = Result<CheckedWrite>> + use<> {
        let mut places = Vec::from_iter(self.runs().iter().map(|run| run.first_write).zip(0..));
        places.retain(|&(_, place)| {
            head == ChainHead::default() || self.runs()[place].last_write > head.number
        });
        places.sort_unstable();
        let reader = self.clone();
        let read = move |(first_write, place)| {
            let shares = tokio::spawn(shares_of_run(reader.clone(), place));
            async move { Ok((first_write, shares.await??)) }
        };
        let runs = stream::iter(places).map(read).buffered(READ_AHEAD).boxed();
        let (complete_below, shares, unexplained) = Default::default();
        let after = (head != ChainHead::default()).then_some(head.number);
        let merge = Merge { reader: self.clone(), runs, complete_below, shares, head, after, unexplained };
        stream::try_unfold(merge, |mut merge| async { Ok(merge.next().await?.map(|write| (write, merge))) })
    }
}

async fn shares_of_run(reader: Reader, place: usize) -> Result<Vec<Share>> {
    let blocks = reader.blocks(place).await?;
    let summarize = move || {
        let mut shares = Vec::new();
        for block in blocks.into_iter().map(Arc::new) {
            let writes = reader.heads_in(place, &block)?;
            shares.extend(writes.into_iter().map(|write| Share::new(write, (place, block.clone()))));
        }
        Ok(shares)
    };
    tokio::task::spawn_blocking(summarize).await?
}

impl Share {
    fn new(WriteHeads { at, heads, .. }: WriteHeads, block: (usize, Arc<Block>)) -> Self {
        let digests = heads.iter().map(|head| head.change.digest()).collect();
        let edits = heads.iter().filter_map(|head| Some(&head.change.patch()?.edit));
        let long_edits = edits
            .filter(|it| it.bytes() >= LONG_EDIT_BYTES)
            .map(|it| (it.digest(), it.bytes() as u64))
            .collect();
        let mut share = Self {
            at,
            block,
            digests,
            has_patches: false,
            long_edits,
            erased: Vec::new(),
            purged: Vec::new(),
        };
        for Head { change, has_body } in heads {
            share.has_patches |= matches!(change, Change::Patch(_) | Change::ErasedPatch { .. });
            match change {
                Change::Erased { id, .. } | Change::ErasedPatch { id, .. } if !has_body => {
                    share.erased.push(id)
                }
                Change::Purge(id) => share.purged.push(id),
                _ => {}
            }
        }
        share
    }
}

impl Merge {
    async fn next(&mut self) -> Result<Option<CheckedWrite>> {
        while self.shares.keys().next().is_none_or(|&first| first >= self.complete_below) {
            let Some((first_write, shares)) = self.runs.try_next().await? else { break };
            self.complete_below = first_write;
            let is_new = |share: &Share| self.after.is_none_or(|after| share.at.number > after);
            for share in Vec::from_iter(shares.into_iter().filter(is_new)) {
                self.shares.entry(share.at.number).or_default().push(share);
            }
        }
        if let Some((number, shares)) = self.shares.pop_first() {
            return self.join(number, shares).map(Some);
        }
        let is_complete = self.head.chain.to_string() == self.reader.seal().chain;
        ensure!(is_complete, "the archive's runs do not end with the hash chain in its seal");
        match self.unexplained.first() {
            Some(id) => bail!("the content of {id} is missing from the archive, and no purge explains it"),
            None => Ok(None),
        }
    }

    fn join(&mut self, number: Snapshot, shares: Vec<Share>) -> Result<CheckedWrite> {
        let digest = Digest::of_set(shares.iter().flat_map(|share| &share.digests).copied());
        self.head = ChainHead { number, chain: self.head.chain.then(number, digest) };
        let mut write = CheckedWrite {
            at: self.head,
            digest,
            changes: 0,
            has_patches: false,
            repeated_bytes: 0,
            blocks: Vec::new(),
        };
        let mut edits = BTreeSet::new();
        for share in shares {
            ensure!(
                share.at == self.head,
                "write {number} breaks the hash chain that {} states: something was changed, added or removed",
                self.reader.heads_path(share.block.0)
            );
            share.purged.iter().for_each(|id| _ = self.unexplained.remove(id));
            self.unexplained.extend(share.erased);
            write.changes += share.digests.len() as u64;
            write.has_patches |= share.has_patches;
            let repeated = share.long_edits.into_iter().filter(|(digest, _)| !edits.insert(*digest));
            write.repeated_bytes += repeated.map(|(_, bytes)| bytes).sum::<u64>();
            write.blocks.push(share.block);
        }
        Ok(write)
    }
}
