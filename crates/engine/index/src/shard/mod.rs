//! The store of one replica, and the locks that let its writes, merges and searches run at the same
//! time.

mod bases;
mod divide;
mod erase;
mod memory;
mod open;
mod patch_logs;
mod pins;
mod progress;
mod regroup;
mod replay;
mod rewrite;
mod scrub;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use tideline_container::Format;
use tideline_model::{CollectionUid, Result, Schema, Snapshot};
use tideline_runtime::Disk;

use self::bases::Bases;
pub use self::divide::{Division, HistoryEnd};
pub use self::memory::RemovalBytes;
use self::open::{Reserve, load};
use self::scrub::ScrubProgress;
use crate::folder::{FileListing, Folder, Progress, SEGMENT, SegmentFile};
use crate::policy::Searches;
use crate::segment::{SavedFile, Segment, build_run, check_open, removals};
use crate::view::{KeySource, Searchable};
use crate::{CheckpointExport, CommittedWrite, PreparedWrite, Settings, View};

/// The storage of one replica of one shard. It can be shared among threads.
///
/// To avoid deadlocks, its locks are always taken in the order of the fields.
pub struct ShardStore {
    pub(crate) folder: Folder,
    pub(crate) schema: Arc<Schema>,
    pub(crate) settings: Settings,
    bases: Bases,
    searches: Searches,
    packs_patches: AtomicBool,
    /// About how many patches the next start would read.
    patches_to_replay: AtomicUsize,
    pub(crate) closed: AtomicBool,
    uid: OnceLock<CollectionUid>,
    key_source: OnceLock<KeySource>,
    /// The format of new files.
    format: Mutex<Format>,
    /// Every purge up to this number has been carried out on disk.
    pub(crate) erased_through: AtomicU64,
    /// The number up to which the current pass of the erasure goes. None is under way unless it is higher.
    pub(crate) erasing_through: AtomicU64,
    /// See [`Self::is_verified`].
    awaits_scrub: AtomicBool,
    pub(crate) scrubbing: Mutex<ScrubProgress>,
    /// Everything that writes to the folder holds this for reading, so that `close` can wait for
    /// all of it.
    pub(crate) writing: RwLock<()>,
    pub(crate) checkpointing: Mutex<()>,
    /// Held from reading the list of files until the new list is both on disk and in `state`.
    pub(crate) committing: Mutex<()>,
    /// Held to log removals or to change the list of segments. Searches never wait for it.
    pub(crate) changing: Mutex<()>,
    /// The segments that a running merge or checkpoint will replace.
    pub(crate) claimed: Mutex<Vec<Arc<Segment>>>,
    /// Held only long enough to copy or replace the state.
    pub(crate) state: Mutex<State>,
    /// Held only long enough to copy or change it.
    progress: Mutex<Progress>,
    has_unsaved_progress: AtomicBool,
}

/// The current list of segments. The files hold exactly the changes up to `durable`, and the
/// segments in memory hold those after it, up to `applied`.
#[derive(Clone)]
pub(crate) struct State {
    pub applied: Snapshot,
    pub durable: Snapshot,
    pub segments: Arc<[Arc<Segment>]>,
    /// The segment views of the newest snapshot. Every snapshot from `applied` on has the same
    /// content, so all their views share these.
    present: Arc<Searchable>,
    /// The segment views of the older snapshot that was asked for most recently. They are cached
    /// because on a busy node a write often overtakes a whole batch of searches, and all of those
    /// then ask for the same older snapshot.
    earlier: Option<(Snapshot, Arc<Searchable>)>,
}

impl State {
    pub fn new(applied: Snapshot, durable: Snapshot, segments: Arc<[Arc<Segment>]>) -> Self {
        Self { applied, durable, segments, present: Arc::default(), earlier: None }
    }

    fn searchable_at(&mut self, snapshot: Snapshot) -> Arc<Searchable> {
        if snapshot >= self.applied {
            return self.present.clone();
        }
        // An older snapshot may load history, and that must not stay in memory until the next write.
        if snapshot < self.durable {
            return Arc::default();
        }
        self.earlier.take_if(|(known, _)| *known != snapshot);
        self.earlier.get_or_insert_with(|| (snapshot, Arc::default())).1.clone()
    }

    /// Two segments may have equal vector files, which are then one.
    fn files(&self) -> impl Iterator<Item = &SavedFile> {
        self.segments.iter().flat_map(|segment| segment.files()).unique_by(|file| file.listed.digest)
    }

    pub fn listing(&self, uid: Option<CollectionUid>) -> FileListing {
        FileListing { saved_logs: self.saved_logs(), ..self.listing_to_copy(uid) }
    }

    fn listing_to_copy(&self, uid: Option<CollectionUid>) -> FileListing {
        let files = self.files().map(|file| file.listed).collect();
        FileListing { durable: self.durable, files, uid, ..FileListing::default() }
    }
}

impl ShardStore {
    /// Opens the last checkpoint in `folder`, or an empty shard if there is none. A damaged or
    /// missing file gives `corrupt_data`.
    pub fn open(disk: Arc<dyn Disk>, folder: &str, schema: Schema, settings: Settings) -> Result<Self> {
        Self::open_within(disk, folder, schema, settings, None)
    }

    /// Like [`Self::open`]. Before each step it tells `reserve` how much memory the shard will then take,
    /// and if that fails it gives up without having changed a file.
    pub fn open_within(
        disk: Arc<dyn Disk>,
        folder: &str,
        schema: Schema,
        settings: Settings,
        reserve: Option<Reserve>,
    ) -> Result<Self> {
        let folder = Folder::new(disk, folder);
        let listing = folder.listing()?;
        let (segments, replayed) = load(&folder, &listing, &schema, &settings, reserve)?;
        folder.remove_leftovers(&listing);
        Ok(Self {
            folder,
            schema: Arc::new(schema),
            settings,
            bases: Bases::default(),
            searches: Searches::default(),
            packs_patches: settings.packs_patches.into(),
            patches_to_replay: replayed.into(),
            closed: AtomicBool::new(false),
            uid: listing.uid.map_or_else(OnceLock::new, OnceLock::from),
            key_source: OnceLock::new(),
            format: Mutex::new(
                listing.files.iter().map(SegmentFile::format).fold(settings.format, Format::max),
            ),
            erased_through: AtomicU64::new(0),
            erasing_through: AtomicU64::new(0),
            awaits_scrub: AtomicBool::new(false),
            scrubbing: Mutex::default(),
            writing: RwLock::default(),
            checkpointing: Mutex::default(),
            committing: Mutex::default(),
            changing: Mutex::default(),
            claimed: Mutex::default(),
            progress: Mutex::new(listing.progress),
            has_unsaved_progress: AtomicBool::new(false),
            state: Mutex::new(State::new(listing.durable, listing.durable, segments)),
        })
    }

    /// Reads the manifest in `folder`, and no other file.
    pub fn listing_of(disk: Arc<dyn Disk>, folder: &str) -> Result<FileListing> {
        Folder::new(disk, folder).listing()
    }

    /// Removes what a copy or a rewrite that was cut short has left in `folder`. Nothing may be writing there.
    pub fn remove_unfinished_in(disk: Arc<dyn Disk>, folder: &str) -> Result<()> {
        let folder = Folder::new(disk, folder);
        folder.remove_unfinished().and_then(|()| folder.sync_removals())
    }

    /// Checks the last checkpoint in `folder` and shows all of it, without changing a file. It is for
    /// when the schema is lost, so use the view only to read documents and history.
    pub fn view_of_files(disk: Arc<dyn Disk>, folder: &str) -> Result<View> {
        Self::view_of_files_within(disk, folder, None)
    }

    /// Like [`Self::view_of_files`], with `reserve` as for [`Self::open_within`].
    pub fn view_of_files_within(disk: Arc<dyn Disk>, folder: &str, reserve: Option<Reserve>) -> Result<View> {
        Self::check_files(disk.clone(), folder)?;
        let folder = Folder::new(disk, folder);
        let listing = folder.listing()?;
        let open = |&file: &SegmentFile| Segment::open(&folder, &folder.path_of(&file.name(SEGMENT)), file);
        let dimensions = listing.segments().last().map(open).transpose()?.and_then(|it| it.rows.dimensions);
        let (schema, settings) = (Schema { dimensions, ..Schema::default() }, Settings::default());
        let (segments, _) = load(&folder, &listing, &schema, &settings, reserve)?;
        Ok(View::new(
            Arc::new(schema),
            &settings,
            listing.durable,
            segments,
            Arc::default(),
            None,
            Snapshot::default(),
        ))
    }

    /// The collection that the shard belongs to, if its manifest or [`Self::adopt_uid`] has said.
    pub fn uid(&self) -> Option<CollectionUid> {
        self.uid.get().copied()
    }

    /// Records the shard's collection in its manifest, unless it names one already. If that fails, or if the
    /// shard has no files yet, the next checkpoint records it.
    pub fn adopt_uid(&self, uid: CollectionUid) -> Result<()> {
        let _writing = self.writing.read();
        check_open(&self.closed)?;
        let _committing = self.committing.lock();
        let listing = self.manifest_of(&self.state(), Some(uid));
        if self.uid.set(uid).is_err() || listing.files.is_empty() {
            return Ok(());
        }
        self.folder.commit(&listing, &[])
    }

    /// Says where to get the keys with which purged content leaves its traces for the scopes' hash chains. They must be
    /// at least as new as the last write that the shard has applied.
    pub fn take_scope_keys_from(&self, source: KeySource) {
        _ = self.key_source.set(source);
    }

    /// Lets new files have this format from now on, and merges rewrite the older ones. Every node that might
    /// copy them must be able to read it.
    pub fn allow_format(&self, format: Format) {
        let mut own = self.format.lock();
        *own = format.max(*own);
    }

    /// The format of new files.
    pub fn format(&self) -> Format {
        *self.format.lock()
    }

    /// Makes a write visible, atomically. A write whose number is not above [`Self::applied`] is
    /// ignored.
    ///
    /// This touches no file. Now and then it also merges small recent segments, which takes
    /// milliseconds. If that were left to the background, they would pile up behind a long merge.
    /// An error comes from that merge, and the write has been applied all the same.
    pub fn apply(&self, number: Snapshot, prepared: PreparedWrite) -> Result<()> {
        self.append(number, prepared.numbered(number))
    }

    /// Moves the bulk of a write to a temporary file, where it stays until a checkpoint has saved it. If the disk
    /// doesn't allow that, the write simply stays in memory.
    pub fn spill(&self, prepared: &mut PreparedWrite) {
        let _writing = self.writing.read();
        if let Err(error) = check_open(&self.closed).and_then(|()| prepared.spill(&self.folder)) {
            tracing::warn!(%error, "a piece of a large write stays in memory");
        }
    }

    /// Indexes and applies several writes, which must be in the order of their numbers. They share
    /// segments, which costs far less than building one for each and merging those later. Only one
    /// thread at a time may apply writes to a shard.
    pub fn apply_run(&self, schema: &Schema, writes: &[CommittedWrite]) -> Result<()> {
        let mut rest = &writes[writes.partition_point(|write| write.number <= self.applied())..];
        while !rest.is_empty() {
            let (run, later) = rest.split_at(count_with_distinct_ids(rest));
            self.append(run[run.len() - 1].number, build_run(schema, run).into_iter().collect())?;
            rest = later;
        }
        Ok(())
    }

    /// Adds segments, which must hold the changes of all writes after [`Self::applied`] and up to
    /// `number`.
    fn append(&self, number: Snapshot, new: Vec<Segment>) -> Result<()> {
        let _changing = self.changing.lock();
        let State { applied, durable, mut segments, .. } = self.state();
        if number <= applied {
            return Ok(());
        }
        if !new.is_empty() {
            new.iter().for_each(|new| removals::supersede(&segments, new));
            segments = segments.iter().cloned().chain(new.into_iter().map(Arc::new)).collect();
        }
        *self.state.lock() = State::new(number, durable, segments);
        self.merge_recent()
    }

    /// The last write that views can see.
    pub fn applied(&self) -> Snapshot {
        self.state.lock().applied
    }

    /// The last write that would survive a power loss.
    pub fn durable(&self) -> Snapshot {
        self.state.lock().durable
    }

    /// About how many bytes the next checkpoint would move from memory to disk.
    pub fn unsaved_bytes(&self) -> u64 {
        self.state().segments.iter().filter(|segment| segment.file.is_none()).map(|it| it.bytes).sum()
    }

    /// The most disk that one step of an erasure needs.
    pub fn largest_file_bytes(&self) -> u64 {
        self.state().segments.iter().map(|segment| segment.bytes).max().unwrap_or(0)
    }

    /// About how much disk the shard takes, counting what the next checkpoint will write.
    pub fn stored_bytes(&self) -> u64 {
        let log_bytes = |segment: &Segment| segment.patch_log().file.get().map_or(0, |file| file.length);
        self.state().segments.iter().map(|segment| segment.bytes + log_bytes(segment)).sum()
    }

    /// About how much memory the segments take, not counting mapped files.
    pub fn heap_bytes(&self) -> u64 {
        self.state().segments.iter().map(|segment| segment.heap_bytes()).sum()
    }

    /// The shard as it was at `snapshot`. The caller must have applied every write to this shard up
    /// to that number.
    pub fn view(&self, snapshot: Snapshot) -> View {
        self.searches.count_one();
        self.uncounted_view(snapshot)
    }

    /// A view that is no reason to merge.
    fn uncounted_view(&self, snapshot: Snapshot) -> View {
        // It is read first, so that it is true of the segments.
        let erased_through = self.progress.lock().erased_through;
        let mut state = self.state.lock();
        let segments = state.segments.clone();
        let searchable = state.searchable_at(snapshot);
        drop(state);
        View::new(
            self.schema.clone(),
            &self.settings,
            snapshot,
            segments,
            searchable,
            self.key_source.get().cloned(),
            erased_through,
        )
    }

    /// Pins the last checkpoint, so that a [`CheckpointImport`](crate::CheckpointImport) on another
    /// node can copy it.
    pub fn export(&self) -> CheckpointExport {
        let state = self.state();
        let contents = state.files().map(|file| file.content.clone());
        CheckpointExport { listing: state.listing_to_copy(self.uid()), contents: contents.collect() }
    }

    /// Stops any running merge or checkpoint and waits for it to end. After this nothing writes to
    /// the folder, so it can be removed or imported into. Existing views and exports keep working.
    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
        drop(self.writing.write());
    }

    /// Frees the memory of old segments that no search has used since the last call. This crate has
    /// no clock, so checkpoints and scrubs call this as a timer would.
    pub(crate) fn release_idle_history(&self) {
        self.state().segments.iter().for_each(|segment| segment.release_if_idle());
    }

    /// Folds the patches of every attribute now, so that the next search doesn't have to.
    pub(crate) fn fold_patches(&self) -> Result<()> {
        let state = self.state();
        state.segments.iter().try_for_each(|segment| segment.fold_patches(state.applied))
    }

    pub(crate) fn state(&self) -> State {
        self.state.lock().clone()
    }
}

/// How many of the first writes can share a segment, because no two of them change the same id. A
/// new segment must not replace a version of its own, since removals are logged only in older
/// segments.
fn count_with_distinct_ids(writes: &[CommittedWrite]) -> usize {
    let mut ids = BTreeSet::new();
    let is_all_new =
        |write: &&CommittedWrite| write.changes.iter().all(|change| ids.insert(change.id().clone()));
    writes.iter().take_while(is_all_new).count().max(1)
}
