//! Checkpoints and merges, which both replace some segments by others that hold the same changes.
//!
//! Writes continue while the new segments are written, so the old ones keep getting removals and
//! patches. These are carried over in two steps: most of them before any lock is taken, and the
//! last few under the lock that swaps the segments.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tideline_model::{ErrorCode, Result, Snapshot};
use tideline_postings::{DROPPED, DocSet};

use crate::folder::PART;
use crate::policy::{self, Size};
use crate::segment::{FileSink, FittedBasis, MemorySink, Merge, Segment, Source, Vectors, check_open};
use crate::shard::State;
use crate::{RewriteCost, Settings, ShardStore};

/// Files of history are merged only while their shelved patches stay below this size, and below that of the
/// largest file divided by the weight.
const MAX_SHELF_BYTES: u64 = 32 << 20;
const LEAST_SHELF_WEIGHT: u64 = 4;

/// A new segment, and the mapping from its inputs' ordinals to its own.
struct Output {
    segment: Arc<Segment>,
    inputs: Vec<Arc<Segment>>,
    new_ordinals: Vec<Vec<u32>>,
    carried_through: Snapshot,
}

/// Reserves some segments for one rewrite, so that no other takes them. If it is dropped before its
/// commit, it removes the files that it has written.
struct RewriteGuard<'a> {
    shard: &'a ShardStore,
    segments: Vec<Arc<Segment>>,
    drafts: Vec<String>,
}

impl ShardStore {
    /// Saves all applied writes to disk, and returns the new [`Self::durable`]. If it fails with
    /// `disk_full`, nothing is lost and it can be called again.
    pub fn checkpoint(&self) -> Result<Snapshot> {
        let _writing = self.writing.read();
        let _checkpointing = self.checkpointing.lock();
        check_open(&self.closed)?;
        let (state, mut claim) = {
            let _changing = self.changing.lock();
            (self.state(), self.claim(false, |sizes| (0..sizes.len()).collect()))
        };
        if state.applied == state.durable {
            return Ok(state.durable);
        }
        let mut outputs = Vec::new();
        for inputs in
            policy::batches(&claim.segments.clone(), |it| it.merge_bytes, self.settings.max_segment_bytes)
        {
            outputs.push(claim.write(inputs, inputs, sources(inputs).collect(), &[], Self::known_basis)?);
        }
        let (applied, files) = (state.applied, Vec::from_iter(outputs.iter().map(|it| it.segment.clone())));
        drop(state);
        claim.commit(outputs, applied)?;
        files
            .iter()
            .filter(|file| !file.removals.is_history())
            .try_for_each(|file| file.readers().map(drop))?;
        self.folder.remove_where(|name| name.ends_with(PART));
        self.release_idle_history();
        self.thin_patch_logs();
        self.fold_patches()?;
        Ok(applied)
    }

    /// Makes the files' logs forget old patches that later ones have replaced. A file that is being merged is
    /// left to the merge, which is copying its log.
    fn thin_patch_logs(&self) {
        let is_due = |it: &&Arc<Segment>| {
            it.file.is_some() && !it.patch_log().next_floors(it, &self.settings).is_empty()
        };
        for segment in self.state().segments.iter().filter(is_due) {
            let claim = self.claim_file(segment);
            if claim.segments.is_empty() {
                continue;
            }
            let log = segment.patch_log();
            let thinned = log.thinned_up_to_floors(segment, &self.settings);
            let _changing = self.changing.lock();
            segment.set_patch_log(log.resumed(thinned).into());
            // The state's cached views would keep the old log alive.
            self.swap(&[], Vec::new(), Snapshot::default());
        }
    }

    /// Does one merge of files if any is due, and returns whether it did. Versions that have been
    /// replaced or deleted go to a separate segment, which searches of the present can skip.
    /// Rewriting a file to give it a basis also counts as a merge. Several calls may run at once.
    pub fn merge_once(&self) -> Result<bool> {
        self.merge_once_within(|_| Ok(()))
    }

    /// Like [`Self::merge_once`], but it first calls `reserve` with the cost, and keeps the result
    /// until the merge ends. It calls it again if it has to fit a basis, and at the end to ask whether
    /// any disk is left.
    pub fn merge_once_within<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<bool> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let mut claim = self.claim(true, |sizes| policy::files_to_merge(sizes, &self.settings));
        if claim.segments.is_empty() {
            let Some(segment) = self.file_to_rotate(&reserve)? else { return Ok(false) };
            // Another merge may have taken the file by now. In that case, that merge gives it a
            // basis.
            claim = self.claim_file(&segment);
            if claim.segments.is_empty() {
                return Ok(false);
            }
        }
        Self::merge_claimed(claim, reserve).map(|()| true)
    }

    /// Whether a bulk load left files that [`Self::merge_leftovers`] would merge.
    pub fn has_leftovers(&self) -> bool {
        !self.claim(true, |sizes| policy::leftovers_to_merge(sizes, &self.settings)).segments.is_empty()
    }

    /// Merges files for which no merge is due yet. That pays once no more are expected. `reserve` is
    /// as for [`Self::merge_once_within`].
    pub fn merge_leftovers<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let claim = self.claim(true, |sizes| policy::leftovers_to_merge(sizes, &self.settings));
        if claim.segments.is_empty() {
            return Ok(());
        }
        Self::merge_claimed(claim, reserve)
    }

    fn merge_claimed<R>(
        mut claim: RewriteGuard<'_>,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<()> {
        let reservation = reserve(RewriteCost::to_rewrite(&claim.segments))?;
        let inputs = claim.segments.clone();
        let live: Vec<DocSet> = inputs.iter().map(|input| input.removals.live()).collect();
        let whole = claim.with_all_rows()?;
        let (present, past) = sources(&whole).partition(|source| live[source.input].contains(source.ordinal));
        let choose_basis = |shard: &Self, vectors: &Vectors| {
            shard.bases.count_merged(vectors.len());
            // The merge goes ahead without a fit if there is no memory for one.
            shard.known_or_fitted_basis(vectors, |cost| Ok(reserve(cost).ok()))
        };
        let mut outputs = Vec::new();
        for part in [present, past].into_iter().filter(|part: &Vec<Source>| !part.is_empty()) {
            outputs.push(claim.write(&inputs, &whole, part, &[], choose_basis)?);
        }
        // Writes leave room only for a copy of the files that exist. If they have taken the rest meanwhile,
        // the larger file could never be erased from.
        drop(reservation);
        match reserve(RewriteCost::default()) {
            Err(error) if error.code == ErrorCode::DiskFull => Err(error),
            _ => claim.commit(outputs, Snapshot::default()),
        }
    }

    /// Rewrites a file without the content of some upserts and patches. It does nothing if a merge is using the
    /// file or has replaced it, and the caller then tries again. `purged` are ordinals in the file, and
    /// `choose_basis` must not choose one that was fitted on purged vectors.
    pub(super) fn rewrite_without(
        &self,
        segment: &Arc<Segment>,
        purged: &[u32],
        choose_basis: impl FnOnce(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let inputs = vec![segment.clone()];
        let mut claim = self.claim_file(segment);
        if claim.segments.is_empty() {
            return Ok(());
        }
        let purged: Vec<Source> = purged.iter().map(|&ordinal| Source { input: 0, ordinal }).collect();
        let whole = claim.with_all_rows()?;
        let output = claim.write(&inputs, &whole, sources(&whole).collect(), &purged, choose_basis)?;
        claim.commit(vec![output], Snapshot::default())
    }

    /// Removes files that are in no manifest. A crash, a failed commit or a failed removal can leave
    /// such files, and no rewrite would ever erase their content.
    pub(super) fn remove_orphans(&self) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let _committing = self.committing.lock();
        self.folder.remove_unfinished()?;
        self.folder.remove_orphans(&self.state().listing(self.uid()))
    }

    /// Merges small segments in memory for as long as the policy asks for it. The caller must hold
    /// the `changing` lock.
    pub(super) fn merge_recent(&self) -> Result<()> {
        while !self.closed.load(Ordering::Relaxed) {
            let claim = self.claim(false, |sizes| policy::recent_to_merge(sizes, &self.settings));
            let inputs = &claim.segments;
            if inputs.is_empty() {
                break;
            }
            let merge = Merge::new(&self.schema, inputs, sources(inputs).collect(), &self.closed);
            let output = Output::new(merge.write(MemorySink::default())?, inputs, &merge);
            self.swap(inputs, vec![output], Snapshot::default());
        }
        Ok(())
    }

    /// Reserves the segments that `choose` picks. It is offered the unreserved ones that are on
    /// disk or, if `on_disk` is false, those in memory.
    fn claim(&self, on_disk: bool, choose: impl FnOnce(&[Size]) -> Vec<usize>) -> RewriteGuard<'_> {
        let mut claimed = self.claimed.lock();
        let all = self.state().segments;
        let free = all.iter().filter(|it| it.file.is_some() == on_disk && !is_among(it, &claimed));
        let (free, sizes): (Vec<_>, Vec<_>) =
            free.map(|segment| (segment, size(segment, &self.settings))).unzip();
        let segments: Vec<_> = choose(&sizes).into_iter().map(|place| free[place].clone()).collect();
        claimed.extend_from_slice(&segments);
        RewriteGuard { shard: self, segments, drafts: Vec::new() }
    }

    /// Reserves one file. The result is empty if a merge is using the file or has replaced it.
    fn claim_file(&self, segment: &Arc<Segment>) -> RewriteGuard<'_> {
        let mut claimed = self.claimed.lock();
        let is_free = !is_among(segment, &claimed) && is_among(segment, &self.state().segments);
        let segments = Vec::from_iter(is_free.then(|| segment.clone()));
        claimed.extend_from_slice(&segments);
        RewriteGuard { shard: self, segments, drafts: Vec::new() }
    }

    /// Replaces the inputs by the outputs, after carrying over the last removals and patches. The
    /// caller must hold the `changing` lock.
    fn swap(&self, inputs: &[Arc<Segment>], mut outputs: Vec<Output>, durable: Snapshot) {
        let state = self.state();
        outputs.iter_mut().for_each(|output| output.carry_logs(state.applied));
        *self.state.lock() = state.rewritten(inputs, &outputs, durable);
    }
}

impl State {
    /// The state after a rewrite. `durable` never decreases, so a merge, which saves no new writes,
    /// passes 0.
    fn rewritten(&self, inputs: &[Arc<Segment>], outputs: &[Output], durable: Snapshot) -> Self {
        let kept = self.segments.iter().filter(|segment| !is_among(segment, inputs));
        let segments = kept.chain(outputs.iter().map(|output| &output.segment)).cloned().collect();
        Self::new(self.applied, self.durable.max(durable), segments)
    }
}

impl RewriteGuard<'_> {
    fn with_all_rows(&self) -> Result<Vec<Arc<Segment>>> {
        self.segments.iter().map(|segment| segment.with_all_rows(&self.shard.folder)).collect()
    }

    /// Writes one file. Its changes come from `whole`, which are the `inputs` with all their rows.
    fn write(
        &mut self,
        inputs: &[Arc<Segment>],
        whole: &[Arc<Segment>],
        sources: Vec<Source>,
        purged: &[Source],
        choose_basis: impl FnOnce(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<Output> {
        let shard = self.shard;
        let path = shard.folder.reserve_draft(shard.drafts.fetch_add(1, Ordering::Relaxed));
        self.drafts.push(path.clone());
        let merge = Merge::new(&shard.schema, whole, sources, &shard.closed).erasing(purged)?;
        let basis = choose_basis(shard, &merge.vectors())?;
        let merge = merge.rotating(basis);
        let written = merge.write(FileSink::create(&shard.folder, &path)?)?;
        let written =
            written.shelved(&shard.settings).without_idle_deletes(&shard.state().segments, &shard.settings);
        let mut output = Output::new(written, inputs, &merge);
        output.carry_logs(shard.applied());
        output
            .segment
            .set_patch_log(output.segment.patch_log().thinned(&output.segment, &shard.settings).into());
        output.segment.fold_patches(output.carried_through)?;
        // The checkpoint of a huge write loads its file only once the copy in memory is gone.
        if !matches!(inputs, [only] if only.file.is_none() && only.bytes > shard.settings.max_segment_bytes) {
            output.segment.make_resident(&*shard.folder.disk, &path)?;
        }
        Ok(output)
    }

    fn commit(mut self, outputs: Vec<Output>, durable: Snapshot) -> Result<()> {
        let shard = self.shard;
        let _committing = shard.committing.lock();
        let listing = shard.state().rewritten(&self.segments, &outputs, durable).listing(shard.uid());
        let files = outputs.iter().filter_map(|output| Some(output.segment.file.as_ref()?.listed));
        shard.folder.commit(&listing, &self.drafts.iter().cloned().zip(files).collect::<Vec<_>>())?;
        shard.folder.release_drafts(&std::mem::take(&mut self.drafts));
        let _changing = shard.changing.lock();
        shard.swap(&self.segments, outputs, durable);
        Ok(())
    }
}

impl Drop for RewriteGuard<'_> {
    fn drop(&mut self) {
        self.shard.folder.release_drafts(&self.drafts);
        self.drafts.iter().for_each(|draft| self.shard.folder.discard(draft));
        self.shard.claimed.lock().retain(|segment| !is_among(segment, &self.segments));
    }
}

impl Output {
    fn new(segment: Segment, inputs: &[Arc<Segment>], merge: &Merge) -> Self {
        let new_ordinals = merge.new_ordinals();
        let carried_through = Snapshot::default();
        Self { segment: Arc::new(segment), inputs: inputs.to_vec(), new_ordinals, carried_through }
    }

    /// Copies the inputs' removals and patches up to `through` to the new segment. That write must
    /// be fully applied.
    fn carry_logs(&mut self, through: Snapshot) {
        let mut carried = Vec::new();
        for (input, new_ordinals) in self.inputs.iter().zip(&self.new_ordinals) {
            let removals = input.removals.between(self.carried_through, through).into_iter();
            let moved = removals.map(|(number, ordinal)| (number, new_ordinals[ordinal as usize]));
            carried.extend(moved.filter(|removal| removal.1 != DROPPED));
        }
        self.segment.removals.extend(&self.segment.rows, carried);
        let logs = Vec::from_iter(self.inputs.iter().map(|input| input.patch_log()));
        let logs = logs.iter().zip(&self.new_ordinals).map(|(log, new)| (&**log, &new[..]));
        self.segment.patch_log().carry(logs, self.carried_through, through);
        self.segment.release_if_history();
        self.carried_through = through;
    }
}

fn sources(inputs: &[Arc<Segment>]) -> impl Iterator<Item = Source> {
    let all = inputs.iter().enumerate();
    all.flat_map(|(input, segment)| (0..segment.rows.changes()).map(move |ordinal| Source { input, ordinal }))
}

/// A file's shelved patches are read all at once, so they count for more than their size, to keep such files small.
fn size(segment: &Segment, settings: &Settings) -> Size {
    let shelf = segment.shelf.as_ref().filter(|_| segment.removals.is_history());
    let weight = (settings.max_segment_bytes / MAX_SHELF_BYTES).max(LEAST_SHELF_WEIGHT);
    let bytes = segment.merge_bytes.max(shelf.map_or(0, |shelf| weight * shelf.bytes));
    Size { bytes, documents: segment.rows.documents(), dead: segment.removals.dead() }
}

fn is_among(segment: &Arc<Segment>, segments: &[Arc<Segment>]) -> bool {
    segments.iter().any(|other| Arc::ptr_eq(segment, other))
}
