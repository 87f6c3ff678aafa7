//! Joins each upsert of an archive with its patches and its end, in time that is linear in the archive's size.
//!
//! One reading of the heads sorts all changes into buckets by their ids' hashes. Each bucket then shows what became of
//! its versions, and that is filed under the run which holds the version. After that, runs can be read in any order.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tideline_model::{Change, Digest, DocId, Edit, Snapshot};
use tideline_verify::{Source, Version};
use tokio::runtime::Handle;

use crate::block::Block;
use crate::reader::Reader;
use crate::spill::SpillingLists;

/// With 4 billion changes, a bucket takes 32 MB.
const BUCKETS: usize = 4096;

/// One change. Ordering them groups each id's changes, oldest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Entry {
    id: u128,
    number: u64,
    /// The place of its run.
    run: u32,
    /// The index of a patch's edit, or one of the constants below.
    what: u32,
}

const UPSERT: u32 = u32::MAX;
const REMOVAL: u32 = UPSERT - 1;
const ERASED_PATCH: u32 = UPSERT - 2;

fn hash(id: &DocId) -> u128 {
    u128::from_le_bytes(Digest::of(id.as_str().as_bytes()).0.as_chunks().0[0])
}

#[derive(Default)]
struct Edits {
    all: Vec<Arc<Edit>>,
    indexes: HashMap<Digest, u32>,
}

impl Edits {
    fn index_of(&mut self, edit: &Arc<Edit>) -> u32 {
        *self.indexes.entry(edit.digest()).or_insert_with(|| {
            self.all.push(edit.clone());
            self.all.len() as u32 - 1
        })
    }
}

/// An archive's versions. All its methods block, and must run on a thread that knows tokio's runtime.
pub(crate) struct Versions<'a> {
    reader: &'a Reader,
    runtime: Handle,
    edits: Vec<Arc<Edit>>,
    /// For each run, the later changes that patch or end its versions.
    fates: SpillingLists<Entry>,
}

impl<'a> Versions<'a> {
    /// Changes after the snapshot `through` are left out of account.
    pub fn new(reader: &'a Reader, through: Snapshot, ids_in_memory: NonZero<u64>) -> Result<Self> {
        let most = (ids_in_memory.get() / 2) as usize;
        let fates = SpillingLists::new(reader.runs().len(), most);
        let versions = Self { reader, runtime: Handle::current(), edits: Vec::new(), fates };
        let (buckets, edits) = (SpillingLists::new(BUCKETS, most), Mutex::new(Edits::default()));
        versions.for_each_run(|run, blocks| {
            for block in blocks.iter().take_while(|block| block.first_write <= through) {
                for write in reader.heads_in(run, block)? {
                    for change in write.heads.iter().map(|head| &head.change) {
                        let what = match change {
                            Change::Upsert(_) | Change::Erased { .. } => UPSERT,
                            Change::Delete(_) | Change::Purge(_) => REMOVAL,
                            Change::ErasedPatch { .. } => ERASED_PATCH,
                            Change::Patch(patch) => edits.lock().index_of(&patch.edit),
                        };
                        let entry =
                            Entry { id: hash(change.id()), number: write.at.number.0, run: run as u32, what };
                        buckets.push(entry.id as usize % BUCKETS, entry)?;
                    }
                }
            }
            Ok(())
        })?;
        (0..BUCKETS).into_par_iter().try_for_each(|bucket| versions.file_fates(buckets.read(bucket)?))?;
        Ok(Self { edits: edits.into_inner().all, ..versions })
    }

    /// Files each change that follows an upsert, up to the end of that version, under the upsert's run.
    fn file_fates(&self, mut bucket: Vec<Entry>) -> Result<()> {
        bucket.sort_unstable();
        let mut live: Option<Entry> = None;
        for entry in bucket {
            if let Some(upsert) = live.filter(|upsert| upsert.id == entry.id) {
                self.fates.push(upsert.run as usize, entry)?;
            }
            if entry.what >= REMOVAL {
                live = (entry.what == UPSERT).then_some(entry);
            }
        }
        Ok(())
    }

    /// Works on one run for each core at a time, which bounds the memory that their files take.
    fn for_each_run(&self, work: impl Fn(usize, Vec<Block>) -> Result<()> + Sync) -> Result<()> {
        for runs in Vec::from_iter(0..self.reader.runs().len()).chunks(rayon::current_num_threads()) {
            runs.par_iter()
                .try_for_each(|&run| work(run, self.runtime.block_on(self.reader.blocks(run))?))?;
        }
        Ok(())
    }

    /// `fates` are those of the upsert's run, sorted.
    fn version(&self, written: Snapshot, upsert: Change, fates: &[Entry]) -> Version {
        let id = if fates.is_empty() { 0 } else { hash(upsert.id()) };
        let later = &fates[fates.partition_point(|entry| (entry.id, entry.number) <= (id, written.0))..];
        let mut version = Version { written, ended: None, upsert, patches: Vec::new() };
        for entry in later.iter().take_while(|entry| entry.id == id) {
            if entry.what >= REMOVAL {
                return Version { ended: Some(Snapshot(entry.number)), ..version };
            }
            version.patches.push((Snapshot(entry.number), self.edits.get(entry.what as usize).cloned()));
        }
        version
    }
}

impl Source for Versions<'_> {
    fn read(&self, visit: &(dyn Fn(Vec<Version>) + Sync)) -> Result<()> {
        self.for_each_run(|run, blocks| {
            let mut fates = self.fates.read(run)?;
            fates.sort_unstable();
            let bodies = self.runtime.block_on(self.reader.bodies(run, &blocks))?;
            blocks.par_iter().zip(bodies).try_for_each(|(block, bodies)| {
                let mut versions = Vec::new();
                for (at, write) in self.reader.writes_in(run, block, &bodies)? {
                    let upserts = write.changes.into_iter();
                    let upserts =
                        upserts.filter(|it| matches!(it, Change::Upsert(_) | Change::Erased { .. }));
                    versions.extend(upserts.map(|upsert| self.version(at.number, upsert, &fates)));
                }
                visit(versions);
                Ok(())
            })
        })
    }
}
