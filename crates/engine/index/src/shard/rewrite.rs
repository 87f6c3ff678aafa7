//! Checkpoints and merges, which both replace some segments by others that hold the same changes.
//!
//! Writes continue while the new segments are written, so the old ones keep getting removals and
//! patches. These are carried over in two steps: most of them before any lock is taken, and the
//! last few under the lock that swaps the segments.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tideline_container::Format;
use tideline_model::{ErrorCode, Result, Snapshot};
use tideline_postings::DocSet;

use crate::folder::{PART, SavedLog, SegmentFile};
use crate::policy::{self, Size};
use crate::segment::patched::PatchLog;
use crate::segment::{
    BYTES_PER_ROW, ErasedLives, FileSink, FittedBasis, Kind, MemorySink, Merge, Segment, Source, VectorFile,
    Vectors, check_open, moved_removals,
};
use crate::shard::{State, patch_logs, progress};
use crate::{RewriteCost, Settings, ShardStore, purge};

/// Files of history are merged only while their changes other than upserts take less memory than this, and less
/// than the size of the largest file divided by the weight.
const MAX_BARE_CHANGE_BYTES: u64 = 32 << 20;
const LEAST_BARE_CHANGE_WEIGHT: u64 = 4;

/// A new segment, and the mapping from its inputs' ordinals to its own.
struct Output {
    segment: Arc<Segment>,
    inputs: Vec<Arc<Segment>>,
    new_ordinals: Vec<Vec<u32>>,
    carried_through: Snapshot,
    /// The draft with the settled part of its log of patches.
    log_draft: Option<(String, SavedLog)>,
}

/// Reserves some segments for one rewrite, so that no other takes them. If it is dropped before its
/// commit, it removes the files that it has written.
pub(super) struct RewriteGuard<'a> {
    shard: &'a ShardStore,
    segments: Vec<Arc<Segment>>,
    pub drafts: Vec<String>,
    /// The drafts that are complete.
    arrivals: Vec<(String, SegmentFile)>,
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
            outputs.push(claim.write(inputs, state.applied, sources(inputs).collect(), Self::known_basis)?);
        }
        let (applied, files) = (state.applied, Vec::from_iter(outputs.iter().map(|it| it.segment.clone())));
        drop(state);
        self.hash_through(applied)?;
        claim.commit(outputs, applied)?;
        files.iter().try_for_each(|file| file.make_resident())?;
        self.folder.remove_where(|name| name.ends_with(PART));
        self.release_idle_history();
        let patches = files.iter().map(|file| file.rows.count(Kind::Patch) as usize).sum();
        self.patches_to_replay.fetch_add(patches, Ordering::Relaxed);
        self.settle_patch_logs()?;
        self.fold_patches()?;
        Ok(applied)
    }

    /// Does one merge of files if any is due, and returns whether it did. Versions that have been
    /// replaced or deleted go to a separate segment, which searches of the present can skip.
    /// Rewriting a file to give it a basis or the new format also counts as a merge, and so does saving logs of patches.
    /// Several calls may run at once.
    pub fn merge_once(&self) -> Result<bool> {
        self.merge_once_within(|_| Ok(()))
    }

    /// Like [`Self::merge_once`], but it first calls `reserve` with the cost, and keeps the result
    /// until the merge ends. It calls it again if it has to fit a basis, and at the end to ask whether
    /// any disk is left.
    pub fn merge_once_within<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<bool> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let mut claim = self.claim(true, |sizes| {
            let paid = self.searches.files_paid_for(sizes, &self.settings);
            paid.unwrap_or_else(|| policy::files_to_merge(sizes, &self.settings))
        });
        if claim.segments.is_empty() {
            let due =
                self.outdated_file().map_or_else(|| self.file_to_rotate(&reserve), |file| Ok(Some(file)));
            let Some(segment) = due? else {
                self.save_progress();
                return self.settle_patch_logs();
            };
            // Another merge may have taken the file by now. In that case, that merge brings it up to date.
            claim = self.claim_file(&segment);
            if claim.segments.is_empty() {
                return Ok(false);
            }
        }
        Self::merge_claimed(claim, reserve).map(|()| true)
    }

    /// A file that no merge may ever reach, but that is worth rewriting. Either it has the old format, or all its
    /// documents have been removed and a long log of that has to stay in memory.
    fn outdated_file(&self) -> Option<Arc<Segment>> {
        let (state, format) = (self.state(), self.format());
        let least = self.settings.min_dead_versions;
        let is_outdated = |segment: &&Arc<Segment>| {
            let Segment { file: Some(file), rows, removals, .. } = &***segment else { return false };
            let is_dead = rows.documents() >= least && removals.hides_all_at(state.durable);
            file.listed.format() < format || is_dead && format == Format::Two && !removals.is_complete()
        };
        state.segments.iter().find(is_outdated).cloned()
    }

    /// Whether a bulk load left files that [`Self::merge_leftovers`] would merge.
    pub fn has_leftovers(&self) -> bool {
        !self.claim(true, |sizes| policy::leftovers_to_merge(sizes, &self.settings)).segments.is_empty()
    }

    /// Merges files for which no merge is due yet. That pays once no more are expected. `reserve` is
    /// as for [`Self::merge_once_within`]. If it refuses, a merge of the usual size is tried.
    pub fn merge_leftovers<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let merge = |settings: &Settings| {
            let claim = self.claim(true, |sizes| policy::leftovers_to_merge(sizes, settings));
            (!claim.is_empty()).then(|| Self::merge_claimed(claim, &reserve))
        };
        match merge(&self.settings) {
            Some(Err(error)) if matches!(error.code, ErrorCode::MemoryFull | ErrorCode::DiskFull) => {
                merge(&Settings { max_settling_memory_bytes: 0, ..self.settings }).unwrap_or(Err(error))
            }
            outcome => outcome.unwrap_or(Ok(())),
        }
    }

    fn merge_claimed<R>(
        mut claim: RewriteGuard<'_>,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<()> {
        let reservation = reserve(RewriteCost::to_rewrite(&claim.segments))?;
        let inputs = claim.segments.clone();
        // A file records only removals that are saved, so a version whose removal isn't counts as present.
        let saved = claim.shard.durable();
        let choose_basis = |shard: &Self, vectors: &Vectors| {
            shard.bases.count_merged(vectors.len());
            // The merge goes ahead without a fit if there is no memory for one.
            shard.known_or_fitted_basis(vectors, |cost| Ok(reserve(cost).ok()))
        };
        let mut outputs = Vec::new();
        for part in present_and_past(&inputs, sources(&inputs), saved)? {
            outputs.push(claim.write(&inputs, saved, part, choose_basis)?);
        }
        // Writes leave room only for a copy of the files that exist. If they have taken the rest meanwhile,
        // the larger file could never be erased from.
        drop(reservation);
        match reserve(RewriteCost::default()) {
            Err(error) if error.code == ErrorCode::DiskFull => Err(error),
            _ => claim.commit(outputs, Snapshot::default()),
        }
    }

    /// Rewrites files without the content of some upserts and patches. It does nothing if a merge is using one of
    /// them or has replaced it, and the caller then tries again. `purged` must ascend. Each of the
    /// `pieces`, which have all of the changes between them, becomes a file.
    /// `choose_basis` must not choose one that was fitted on purged vectors.
    pub(super) fn rewrite_without(
        &self,
        inputs: &[Arc<Segment>],
        purged: &[Source],
        pieces: Vec<Vec<Source>>,
        choose_basis: impl Fn(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let mut claim = self.claim_files(inputs);
        if claim.segments.is_empty() {
            return Ok(());
        }
        let (saved, mut outputs) = (self.durable(), Vec::new());
        for mut sources in pieces {
            sources.sort_unstable();
            let purged =
                Vec::from_iter(sources.iter().copied().filter(|it| purged.binary_search(it).is_ok()));
            outputs.push(claim.write_unfolded(inputs, saved, sources, &purged, &choose_basis)?);
        }
        claim.commit(outputs, Snapshot::default())
    }

    /// The files of the last checkpoint, in groups that one merge could take.
    pub(super) fn files_in_batches(&self) -> Vec<Vec<Arc<Segment>>> {
        let State { segments, durable, .. } = self.state();
        let files = Vec::from_iter(segments.iter().filter(|it| it.file.is_some()).cloned());
        let bytes = |file: &Arc<Segment>| size(file, durable, &self.settings).bytes;
        let batches = policy::batches(&files, bytes, self.settings.max_segment_bytes);
        batches.into_iter().map(<[_]>::to_vec).collect()
    }

    /// Writes some of the inputs' changes as files that don't join this shard. They record the removals up to `saved`.
    /// They are deleted before this returns, and can be read only through the segments.
    pub(super) fn write_apart(
        &self,
        inputs: &[Arc<Segment>],
        sources: Vec<Source>,
        saved: Snapshot,
        choose_basis: impl Fn(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<Vec<Segment>> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let mut drafts = self.claim(true, |_| Vec::new());
        let write = |part| {
            let merge = Merge::new(&self.schema, inputs, part, &self.closed)?;
            let basis = choose_basis(self, &merge.vectors()?)?;
            drafts.save(&merge.rotating(basis).recording_removals(saved).adopting(Format::Two)?, Format::Two)
        };
        present_and_past(inputs, sources.into_iter(), saved)?.map(write).collect()
    }

    /// Removes files that are in no manifest. A crash, a failed commit or a failed removal can leave
    /// such files, and no rewrite would ever erase their content. It then syncs all removals so far, since
    /// a loss of power would otherwise bring back the files that an erasure has replaced.
    pub(super) fn remove_orphans(&self) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let _committing = self.committing.lock();
        self.folder.remove_unfinished()?;
        self.folder.remove_orphans(&self.state().listing(self.uid()))?;
        self.folder.sync_removals()
    }

    /// Merges small segments in memory for as long as the policy asks for it. The caller must hold
    /// the `changing` lock.
    pub(super) fn merge_recent(&self) -> Result<()> {
        while !self.closed.load(Ordering::Relaxed) {
            let claim = self.claim(false, |sizes| {
                let paid = self.searches.recent_paid_for(sizes, &self.settings);
                paid.unwrap_or_else(|| policy::recent_to_merge(sizes, &self.settings))
            });
            let inputs = &claim.segments;
            if inputs.is_empty() {
                break;
            }
            let merge = Merge::new(&self.schema, inputs, sources(inputs).collect(), &self.closed)?;
            let mut sink = MemorySink::default();
            let rows = merge.write(&mut sink)?;
            let output = Output::new(Segment::in_memory(rows, sink).with_upserts(), inputs, &merge);
            self.swap(inputs, vec![output], Snapshot::default());
        }
        Ok(())
    }

    /// Reserves the segments that `choose` picks. It is offered the unreserved ones that are on
    /// disk or, if `on_disk` is false, those in memory.
    fn claim(&self, on_disk: bool, choose: impl FnOnce(&[Size]) -> Vec<usize>) -> RewriteGuard<'_> {
        let mut claimed = self.claimed.lock();
        let State { segments: all, durable, .. } = self.state();
        let saved = if on_disk { durable } else { Snapshot(u64::MAX) };
        let free = all.iter().filter(|it| it.file.is_some() == on_disk && !is_among(it, &claimed));
        let (free, sizes): (Vec<_>, Vec<_>) =
            free.map(|segment| (segment, size(segment, saved, &self.settings))).unzip();
        let segments: Vec<_> = choose(&sizes).into_iter().map(|place| free[place].clone()).collect();
        claimed.extend_from_slice(&segments);
        RewriteGuard { shard: self, segments, drafts: Vec::new(), arrivals: Vec::new() }
    }

    /// Reserves one file. The result is empty if a merge is using the file or has replaced it.
    pub(super) fn claim_file(&self, segment: &Arc<Segment>) -> RewriteGuard<'_> {
        self.claim_files(std::slice::from_ref(segment))
    }

    /// Likewise, for all of these files or none.
    fn claim_files(&self, files: &[Arc<Segment>]) -> RewriteGuard<'_> {
        let mut claimed = self.claimed.lock();
        let is_free = |file| !is_among(file, &claimed) && is_among(file, &self.state().segments);
        let segments = if files.iter().all(is_free) { files.to_vec() } else { Vec::new() };
        claimed.extend_from_slice(&segments);
        RewriteGuard { shard: self, segments, drafts: Vec::new(), arrivals: Vec::new() }
    }

    /// Replaces the inputs by the outputs, after carrying over the last removals and patches. The
    /// caller must hold the `changing` lock.
    fn swap(&self, inputs: &[Arc<Segment>], mut outputs: Vec<Output>, durable: Snapshot) {
        let state = self.state();
        for output in &mut outputs {
            output.carry_logs(state.applied).expect("the latest removals are in memory");
        }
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
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Writes one file, which records the removals up to `saved`.
    fn write(
        &mut self,
        inputs: &[Arc<Segment>],
        saved: Snapshot,
        sources: Vec<Source>,
        choose_basis: impl FnOnce(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<Output> {
        let output = self.write_unfolded(inputs, saved, sources, &[], choose_basis)?;
        output.segment.fold_patches(output.carried_through).map(|()| output)
    }

    /// An erasure folds the new file's patches only after the old columns have gone, so it needs no room for both.
    fn write_unfolded(
        &mut self,
        inputs: &[Arc<Segment>],
        saved: Snapshot,
        sources: Vec<Source>,
        purged: &[Source],
        choose_basis: impl FnOnce(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<Output> {
        let shard = self.shard;
        for input in inputs {
            // The old format can't hold passages. They prove that the cluster's version has risen, which may have
            // happened since this replica last looked.
            if input.row_map()?.has_passages() {
                shard.allow_format(Format::Two);
            }
        }
        let tracing = shard.key_source.get().map(|source| source()).unwrap_or_default();
        let merge = Merge::new(&shard.schema, inputs, sources, &shard.closed)?.erasing(purged, &tracing)?;
        let basis = choose_basis(shard, &merge.vectors()?)?;
        let format = shard.format();
        let merge = merge.rotating(basis).recording_removals(saved).adopting(format)?;
        let mut output = Output::new(self.save(&merge, format)?, inputs, &merge);
        purge::once_unexplained(&shard.state().segments, &output.segment)?;
        output.carry_logs(shard.applied())?;
        let log = output.segment.patch_log();
        if log.lacks_file() || patch_logs::is_due(&log, &shard.settings) {
            let settled = log.settled(&output.segment, saved);
            log.resume_in(&settled, saved);
            output.log_draft = shard.draft_log(&output.segment, &settled, &mut self.drafts);
            output.segment.set_patch_log(Arc::new(settled));
        }
        drop(log);
        // The checkpoint of a huge write loads its file only once the copy in memory is gone.
        if !matches!(inputs, [only] if only.file.is_none() && only.bytes > shard.settings.max_segment_bytes) {
            output.segment.make_resident()?;
        }
        // Searches will go on using these columns, and should not have to wait for them.
        for name in inputs
            .iter()
            .flat_map(|it| it.attributes_in_use())
            .filter(|_| !output.segment.removals.is_history())
        {
            output.segment.column(name)?;
        }
        Ok(output)
    }

    /// Writes a segment's file, and one for the vectors that it copies if those are many.
    fn save(&mut self, merge: &Merge, format: Format) -> Result<Segment> {
        let ShardStore { folder, schema, settings, .. } = self.shard;
        let copied_bytes =
            merge.vector_plan.copied_rows * schema.dimensions.unwrap_or(0) as usize * size_of::<f32>();
        let are_apart = format == Format::Two && copied_bytes >= settings.min_vector_file_bytes;
        let (path, vector_path) = (folder.reserve_draft(), are_apart.then(|| folder.reserve_draft()));
        self.drafts.extend([path.clone()].into_iter().chain(vector_path.clone()));
        let create = |path| FileSink::create(&*folder.disk, path, format);
        let (mut sink, mut vector_sink) = (create(&path)?, vector_path.as_deref().map(create).transpose()?);
        let mut rows = merge.write_with_vectors_in(vector_sink.as_mut(), &mut sink)?;
        if format == Format::Two {
            let segments = self.shard.state().segments;
            ErasedLives::write(&rows, &purge::end_finder(&segments), &mut sink)?;
            if self.shard.packs_patches.load(Ordering::Relaxed) {
                rows.pack_patches();
            }
        }
        let mut vector_files = merge.vector_plan.adopted.clone();
        if let Some(apart @ FileSink { path, .. }) = vector_sink {
            let listed = SegmentFile { has_only_vectors: true, ..apart.close()? };
            vector_files.insert(0, VectorFile::open(folder, path, listed)?);
            self.arrivals.push((path.to_owned(), listed));
        }
        let segment = Segment::save(folder, rows, &vector_files, sink)?;
        self.arrivals.extend(segment.file.as_ref().map(|file| (path.clone(), file.listed)));
        Ok(segment)
    }

    fn commit(mut self, mut outputs: Vec<Output>, durable: Snapshot) -> Result<()> {
        let shard = self.shard;
        progress::require_same_changes(&self.segments, outputs.iter().map(|it| &it.segment))?;
        let _committing = shard.committing.lock();
        for output in &mut outputs {
            // The manifest says how far the logs are saved, and a checkpoint may have moved it on.
            output.carry_logs(shard.applied())?;
            output.log_draft.iter().for_each(|draft| _ = shard.name_log(&output.segment.patch_log(), draft));
        }
        let listing =
            shard.manifest_of(&shard.state().rewritten(&self.segments, &outputs, durable), shard.uid());
        shard.folder.commit(&listing, &self.arrivals)?;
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
        let logs = Vec::from_iter(inputs.iter().map(|input| input.patch_log()));
        segment.set_patch_log(Arc::new(PatchLog::moved(with_ordinals(&logs, &new_ordinals))));
        let (carried_through, log_draft) = Default::default();
        Self { segment: Arc::new(segment), inputs: inputs.to_vec(), new_ordinals, carried_through, log_draft }
    }

    /// Copies the inputs' removals and patches up to `through` to the new segment. That write must
    /// be fully applied.
    fn carry_logs(&mut self, through: Snapshot) -> Result<()> {
        let after = self.carried_through.max(self.segment.rows.removals_through);
        let carried = moved_removals(&self.inputs, &self.new_ordinals, after, through)?;
        if !carried.is_empty() {
            self.segment.removals.extend(&self.segment.live_upserts(), carried);
        }
        let logs = Vec::from_iter(self.inputs.iter().map(|input| input.patch_log()));
        self.segment.patch_log().carry(
            with_ordinals(&logs, &self.new_ordinals),
            self.carried_through,
            through,
        );
        self.segment.release_if_history();
        self.carried_through = through;
        Ok(())
    }
}

fn with_ordinals<'a>(
    logs: &'a [Arc<PatchLog>],
    new_ordinals: &'a [Vec<u32>],
) -> impl Iterator<Item = (&'a PatchLog, &'a [u32])> {
    logs.iter().zip(new_ordinals).map(|(log, new)| (&**log, &new[..]))
}

pub(super) fn sources(inputs: &[Arc<Segment>]) -> impl Iterator<Item = Source> {
    let all = inputs.iter().enumerate();
    all.flat_map(|(input, segment)| (0..segment.rows.changes()).map(move |ordinal| Source { input, ordinal }))
}

/// Separates the versions that no write up to `saved` has ended from all other changes. It leaves out an empty group.
fn present_and_past<S: Iterator<Item = Source>>(
    inputs: &[Arc<Segment>],
    sources: S,
    saved: Snapshot,
) -> Result<impl Iterator<Item = Vec<Source>> + use<S>> {
    let removed = |input: &Arc<Segment>| {
        Ok(input.removals.between(Snapshot(0), saved)?.iter().map(|it| it.1).collect())
    };
    let removed = inputs.iter().map(removed).collect::<Result<Vec<DocSet>>>()?;
    let (present, past): (Vec<_>, Vec<_>) = sources.partition(|it| {
        inputs[it.input].rows.is_upsert(it.ordinal) && !removed[it.input].contains(it.ordinal)
    });
    Ok([present, past].into_iter().filter(|group| !group.is_empty()))
}

/// A merge streams documents but holds all rows in memory. So changes that are only rows count for more than
/// their size, to keep files of them small.
fn size(segment: &Segment, saved: Snapshot, settings: &Settings) -> Size {
    let (documents, dead) = (segment.rows.documents(), segment.removals.dead_at(saved));
    let bare_bytes = u64::from(segment.rows.changes() - documents) * BYTES_PER_ROW + segment.rows.patch_bytes;
    let is_heavy = segment.file.is_some() && dead == documents && bare_bytes >= settings.smallest_tier_bytes;
    let weight = (settings.max_segment_bytes / MAX_BARE_CHANGE_BYTES).max(LEAST_BARE_CHANGE_WEIGHT);
    let is_live_file = segment.file.is_some() && segment.is_resident() && dead < documents;
    let memory_bytes =
        if is_live_file { segment.memory_to_rewrite().max(segment.token_bytes()) } else { u64::MAX };
    let least_bytes = match is_heavy {
        true => weight.saturating_mul(bare_bytes),
        // A merge in memory would bring back what has been spilled.
        false if segment.file.is_none() && segment.spilled_bytes() > 0 => settings.max_memory_merge_bytes,
        false => 0,
    };
    Size { bytes: segment.merge_bytes.max(least_bytes), memory_bytes, documents, dead }
}

fn is_among(segment: &Arc<Segment>, segments: &[Arc<Segment>]) -> bool {
    segments.iter().any(|other| Arc::ptr_eq(segment, other))
}
