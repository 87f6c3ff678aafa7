//! Divides a shard for a split: it computes the children's hash chains, and writes a child's share of a checkpoint.
//!
//! A child has every change to its ids, old versions and purges included, so it is the shard that it would have been
//! if the collection had always had it. Its files are made by the code that merges, without indexing anything again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::{Digest, Result, ShardId, Snapshot};
use tideline_runtime::give_way;

use crate::segment::{FittedBasis, Kind, Segment, Source, Vectors};
use crate::sweep::{Batch, Sweep};
use crate::{CheckpointExport, FileListing, RewriteCost, ShardStore, View};

/// A child has more than its share of the terms, and the gaps in its lists are no shorter.
const SHARE_MARGIN: f64 = 1.5;
/// The buffers of two new files, and of the reads, are as large for any share.
const UNSHARED_BYTES: u64 = 8 << 20;

/// Where the history of a shard ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryEnd {
    pub last_write: Snapshot,
    /// See [`View::digest`].
    pub chain: Digest,
    pub last_purge: Snapshot,
}

/// One child's share of a checkpoint, while it is being written. It keeps the checkpoint's files readable.
///
/// Each new file is deleted as soon as it is complete, and stays readable only because it is open. So a division
/// leaves nothing behind, however it ends.
pub struct Division {
    shard: Arc<ShardStore>,
    child: ShardId,
    /// The inputs of each of the remaining steps.
    steps: Vec<Vec<Arc<Segment>>>,
    /// How many of the checkpoint's changes are the child's, and how many there are.
    share: (u64, u64),
    vectors: usize,
    /// The bases that have been fitted on the child's vectors. It can't have the parent's, since those depend on
    /// documents whose purges will never reach it.
    bases: Vec<FittedBasis>,
    export: CheckpointExport,
}

impl View {
    /// Where this shard's history ends at the snapshot, and that of each child which has any, after a split into
    /// `shards`. All come from one pass over the rows, so if the shard's own is right, none was missed.
    pub fn history_ends(&self, shards: u32) -> Result<(HistoryEnd, BTreeMap<ShardId, HistoryEnd>)> {
        let segments = self.all_segments();
        let mut sweep = Sweep::new(segments, &Kind::ALL, Snapshot(0), self.snapshot());
        let bytes = sweep.batch_bytes(self.settings().sweep_bytes);
        let (mut own, mut children) = (HistoryEnd::default(), BTreeMap::<ShardId, HistoryEnd>::new());
        while let Some(Batch { changes, .. }) = sweep.next_batch(bytes)? {
            let mut digests = Vec::with_capacity(changes.len());
            for of_one in changes.chunk_by(|a, b| a.1 == b.1) {
                let segment = &segments[of_one[0].1 as usize];
                let mut reader = segment.row_reader();
                for &(number, _, ordinal) in of_one {
                    give_way();
                    let child = ShardId::after_split(ShardId::index_of(reader.id(ordinal)?, shards), shards);
                    digests.push((number, child, reader.digest(ordinal)?));
                    if segment.rows.kind(ordinal) == Kind::Purge {
                        for end in [&mut own, children.entry(child).or_default()] {
                            end.last_purge = end.last_purge.max(number);
                        }
                    }
                }
            }
            digests.sort_unstable_by_key(|change| (change.0, change.1));
            digests.chunk_by(|a, b| a.0 == b.0).for_each(|write| own.extend(write));
            for write in digests.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
                children.entry(write[0].1).or_default().extend(write);
            }
        }
        Ok((own, children))
    }
}

impl HistoryEnd {
    fn extend(&mut self, write: &[(Snapshot, ShardId, Digest)]) {
        self.last_write = write[0].0;
        self.chain = self.chain.then(self.last_write, Digest::of_set(write.iter().map(|change| change.2)));
    }
}

impl ShardStore {
    /// Plans to write a child's share of the last checkpoint. This reads every id.
    pub fn divide(self: Arc<Self>, child: ShardId) -> Result<Division> {
        let steps = self.files_in_batches();
        let (mut durable, mut share, mut vectors) = (Snapshot(0), (0, 0), 0);
        for segment in steps.iter().flatten() {
            let (own, mut reader) = (sources_of(child, std::slice::from_ref(segment))?, segment.row_reader());
            for source in &own {
                durable = durable.max(reader.number(source.ordinal)?);
            }
            share = (share.0 + own.len() as u64, share.1 + u64::from(segment.rows.changes()));
            vectors += segment.vector_count() * own.len() / segment.rows.changes().max(1) as usize;
        }
        let listing = FileListing { durable, uid: self.uid(), ..FileListing::default() };
        let export = CheckpointExport { listing, contents: Vec::new() };
        Ok(Division { shard: self, child, steps, share, vectors, bases: Vec::new(), export })
    }
}

impl Division {
    pub fn is_done(&self) -> bool {
        self.steps.is_empty()
    }

    /// Writes the child's share of as many files as one merge may take. It first calls `reserve` with the cost, and
    /// keeps the result until it ends. If that fails, nothing has changed, and it can be called again.
    pub fn step<R>(&mut self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<()> {
        let Some(inputs) = self.steps.last() else { return Ok(()) };
        let share = self.share.0 as f64 / self.share.1.max(1) as f64;
        let disk_bytes = (RewriteCost::to_rewrite(inputs).disk_bytes as f64 * share) as u64;
        // What is reserved is taken from the planes of codes, without which searches read many more vectors.
        let sources = sources_of(self.child, inputs)?;
        let memory_bytes = memory_to_divide(inputs, &sources)?;
        let _reservation = reserve(RewriteCost { disk_bytes, memory_bytes })?;
        let bases = parking_lot::Mutex::new(&mut self.bases);
        let choose_basis = |shard: &ShardStore, vectors: &Vectors| {
            shard.basis_for_child(vectors, self.vectors, &mut bases.lock(), |cost| reserve(cost).ok())
        };
        let saved = self.export.listing.durable;
        let segments = self.shard.write_apart(inputs, sources, saved, choose_basis)?;
        // Two segments may have equal vector files, which are then one.
        let mut listed = BTreeSet::from_iter(self.export.listing.files.iter().map(|file| file.digest));
        for file in segments.iter().flat_map(Segment::files).filter(|file| listed.insert(file.listed.digest))
        {
            self.export.listing.files.push(file.listed);
            self.export.contents.push(file.content.clone());
        }
        self.steps.pop().into_iter().flatten().for_each(|input| input.release_if_history());
        Ok(())
    }

    /// The child's checkpoint, for a [`CheckpointImport`](crate::CheckpointImport) to copy.
    pub fn finish(self) -> CheckpointExport {
        assert!(self.is_done(), "a child's checkpoint must have all its changes");
        self.export
    }
}

/// A child may have a file's few long documents, so its share is judged by their sizes and not by their number.
fn memory_to_divide(inputs: &[Arc<Segment>], sources: &[Source]) -> Result<u64> {
    let mut bytes = 0;
    for (place, input) in inputs.iter().enumerate() {
        let (mut reader, row_map, documents) = (input.row_reader(), input.row_map()?, input.rows.documents());
        let (mut record_bytes, mut vectors) = (0, 0);
        for source in sources.iter().filter(|it| it.input == place && it.ordinal < documents) {
            record_bytes += reader.record_span(source.ordinal)?.len();
            vectors += row_map.rows_of(source.ordinal).len();
        }
        let all_bytes = documents.checked_sub(1).map_or(Ok(0..0), |last| reader.record_span(last))?.end;
        let of = |own: usize, all: usize| own as f64 / all.max(1) as f64;
        let share = of(record_bytes, all_bytes).max(of(vectors, row_map.rows() as usize));
        bytes += input.memory_to_rewrite_share((SHARE_MARGIN * share).min(1.0));
    }
    Ok((bytes + UNSHARED_BYTES).min(RewriteCost::to_rewrite(inputs).memory_bytes))
}

fn sources_of(child: ShardId, inputs: &[Arc<Segment>]) -> Result<Vec<Source>> {
    let shards = child.split_into().expect("a split made the child");
    let mut sources = Vec::new();
    for (input, segment) in inputs.iter().enumerate() {
        let mut reader = segment.row_reader();
        for ordinal in 0..segment.rows.changes() {
            give_way();
            if ShardId::index_of(reader.id(ordinal)?, shards) == child.index() {
                sources.push(Source { input, ordinal });
            }
        }
    }
    Ok(sources)
}
