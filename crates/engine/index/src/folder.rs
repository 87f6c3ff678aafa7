//! A shard's folder on disk, and the atomic commit that is the only way to change what it holds.
//!
//! ```text
//! manifest           "TLMF", version (u32), a stored `FileListing`, CRC-32 of all that; little-endian
//! <digest>.segment   a segment or a file of its vectors, named by the BLAKE3 hash of its bytes
//! <digest>.patched   the settled part of one segment's log of patches, named in the same way
//! <count>.draft      a file that is being written
//! <digest>.part      a segment that is being copied from a peer
//! ```

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::{self, Stored};
use tideline_codec::v1;
use tideline_container::Format;
pub(crate) use tideline_container::unreadable;
use tideline_model::{CollectionUid, Digest, Error, Result, Snapshot};
use tideline_runtime::Disk;

const MAGIC: &[u8] = b"TLMF";
/// The version of the manifest's layout. The listing inside it is versioned separately.
const VERSION: u32 = 1;
/// The file in a replica's folder that lists the others, and names their collection.
pub const MANIFEST: &str = "manifest";
const NEXT_MANIFEST: &str = "manifest.draft";
pub(crate) const SEGMENT: &str = ".segment";
const SAVED_LOG: &str = ".patched";
pub(crate) const DRAFT: &str = ".draft";
pub(crate) const PART: &str = ".part";

/// The contents of a manifest: the files that together hold exactly the changes numbered up to
/// `durable`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileListing {
    pub durable: Snapshot,
    pub files: Vec<SegmentFile>,
    /// The collection that the files belong to. Files from before cluster version 5 don't say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uid: Option<CollectionUid>,
    /// Only the replica's own manifest has these. They are not copied.
    #[serde(default, skip_serializing_if = "SavedLogs::say_nothing")]
    pub saved_logs: SavedLogs,
    /// Nor is this.
    #[serde(default, skip_serializing_if = "Progress::says_nothing")]
    pub progress: Progress,
}

/// How far the replica has itself gone through the history that its files hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// A write, and the shard's hash chain after it, as it was computed from the rows.
    pub(crate) hashed: Option<(Snapshot, Digest)>,
    /// The listed files have nothing that a purge up to this write covers.
    pub(crate) erased_through: Snapshot,
}

impl Progress {
    fn says_nothing(&self) -> bool {
        *self == Self::default()
    }
}

/// What a start need not replay. Release 0.8.0 drops this when it writes the manifest, and all is replayed then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLogs {
    /// The files have what every patch up to this write has done. A segment without one had no such patch.
    pub complete_through: Snapshot,
    pub files: Vec<SavedLog>,
}

/// The file with the settled part of a segment's log of patches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLog {
    pub segment: Digest,
    pub digest: Digest,
    pub length: u64,
}

impl SavedLogs {
    fn say_nothing(&self) -> bool {
        *self == Self::default()
    }
}

impl SavedLog {
    pub fn name(&self) -> String {
        format!("{}{SAVED_LOG}", self.digest)
    }
}

/// Identifies a segment's file by its content.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct SegmentFile {
    pub digest: Digest,
    pub length: u64,
    /// The hash of the file's directory, by which a start can trust it without hashing the whole file. Only
    /// format 2 has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<Digest>,
    /// Whether the file holds only f32 vectors, for a segment that names it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_vectors: bool,
    /// The XXH3 of its bytes, which finds accidental damage several times as fast as the digest does. Release 0.8.0
    /// neither records nor keeps it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u64>,
}

/// A file is the same with and without its checksum.
impl PartialEq for SegmentFile {
    fn eq(&self, other: &Self) -> bool {
        let identity = |it: &Self| (it.digest, it.length, it.directory, it.has_only_vectors);
        identity(self) == identity(other)
    }
}

impl SegmentFile {
    pub fn format(&self) -> Format {
        if self.directory.is_some() { Format::Two } else { Format::One }
    }

    pub(crate) fn name(&self, suffix: &str) -> String {
        format!("{}{suffix}", self.digest)
    }
}

impl Stored for FileListing {
    type V1 = v1::data::Listing;
}

impl FileListing {
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.length).sum()
    }

    /// The files that are segments themselves.
    pub fn segments(&self) -> impl Iterator<Item = &SegmentFile> {
        self.files.iter().filter(|file| !file.has_only_vectors)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &VERSION.to_le_bytes(), &stored::encode(self)].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Decodes a stored value. Bytes that can't be decoded count as corruption.
    fn decode(bytes: &[u8]) -> Result<Self> {
        let (content, sum) = bytes.split_last_chunk().ok_or_else(|| Error::corrupt("cut short"))?;
        if crc32fast::hash(content) != u32::from_le_bytes(*sum) {
            return Err(Error::corrupt("checksum mismatch"));
        }
        let body = content.strip_prefix(MAGIC).and_then(|rest| rest.strip_prefix(&VERSION.to_le_bytes()));
        decode(body.ok_or_else(|| Error::corrupt("not a manifest of a known version"))?)
    }

    pub(crate) fn names(&self, name: &str, suffix: &str) -> bool {
        self.files.iter().any(|file| file.name(suffix) == name)
    }

    /// Whether `name` is that of a segment or a saved log, and the listing lacks it.
    fn omits(&self, name: &str) -> bool {
        name.ends_with(SEGMENT) && !self.names(name, SEGMENT)
            || name.ends_with(SAVED_LOG) && self.saved_logs.files.iter().all(|file| file.name() != name)
    }
}

/// The folder that holds one replica's files.
pub(crate) struct Folder {
    pub disk: Arc<dyn Disk>,
    path: String,
    /// The paths of the drafts that a rewrite still needs.
    drafts_in_use: Mutex<Vec<String>>,
    drafts_so_far: AtomicU64,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, path: &str) -> Self {
        Self {
            disk,
            path: path.to_owned(),
            drafts_in_use: Mutex::default(),
            drafts_so_far: AtomicU64::new(0),
        }
    }

    pub fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    /// Returns the path for a new draft, which [`Self::remove_unfinished`] spares until it is released.
    pub fn reserve_draft(&self) -> String {
        let count = self.drafts_so_far.fetch_add(1, Relaxed);
        let path = self.path_of(&format!("{count}{DRAFT}"));
        self.drafts_in_use.lock().push(path.clone());
        path
    }

    pub fn release_drafts(&self, paths: &[String]) {
        self.drafts_in_use.lock().retain(|path| !paths.contains(path));
    }

    /// Reads the manifest. A folder without one is an empty shard, unless it has segments, which
    /// means that the manifest has been lost.
    pub fn listing(&self) -> Result<FileListing> {
        let path = self.path_of(MANIFEST);
        if let Some(bytes) = self.disk.read(&path).map_err(unreadable(&path))? {
            return FileListing::decode(&bytes).map_err(|error| error.within(path));
        }
        let names = self.disk.list(&self.path).map_err(unreadable(&self.path))?;
        match names.iter().any(|name| name.ends_with(SEGMENT)) {
            true => Err(Error::corrupt("missing").within(path)),
            false => Ok(FileListing::default()),
        }
    }

    /// Commits a new set of files. It renames each file in `arrivals`, which must be synced, to its
    /// name as a segment, makes `listing` the manifest, and removes the files that `listing`
    /// omits. Calls must not overlap.
    ///
    /// After a failure or a crash, the folder has either the old manifest or the new one, with all
    /// of its files.
    pub fn commit(&self, listing: &FileListing, arrivals: &[(String, SegmentFile)]) -> Result<()> {
        self.replace_manifest(listing, arrivals).map_err(unwritable(&self.path))?;
        self.remove_where(|name| listing.omits(name));
        Ok(())
    }

    fn replace_manifest(&self, listing: &FileListing, arrivals: &[(String, SegmentFile)]) -> io::Result<()> {
        let manifest = self.path_of(MANIFEST);
        let next = self.path_of(NEXT_MANIFEST);
        if self.disk.length(&manifest).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            // Write an empty manifest first. Otherwise a crash below could leave segments without
            // a manifest, which looks like damage.
            self.disk.replace(&manifest, &FileListing::default().encode())?;
        }
        // The step that needs disk space comes first. If the disk is full, the new files have not
        // been renamed yet and are easy to remove.
        let mut file = self.disk.create(&next)?;
        file.append(&listing.encode())?;
        file.sync()?;
        for (path, arrival) in arrivals {
            self.disk.rename(path, &self.path_of(&arrival.name(SEGMENT)))?;
        }
        self.disk.sync_folder(&self.path)?;
        self.disk.rename(&next, &manifest)?;
        self.disk.sync_folder(&self.path)
    }

    /// Removes the files that a crash left behind. Partial copies are kept, so that an import can
    /// resume.
    pub fn remove_leftovers(&self, listing: &FileListing) {
        self.remove_where(|name| name.ends_with(DRAFT));
        // If this fails, the files only waste space until a commit or an erasure removes them.
        if let Err(error) = self.remove_orphans(listing) {
            tracing::warn!(%error, "cannot remove segments that are no longer needed");
        }
    }

    /// Removes the files that are neither in the manifest nor in `in_use`. No commit may run at
    /// the same time.
    pub fn remove_orphans(&self, in_use: &FileListing) -> Result<()> {
        let saved = self.listing()?;
        let mut names = self.disk.list(&self.path).map_err(unwritable(&self.path))?;
        names.retain(|name| saved.omits(name) && in_use.omits(name));
        if names.is_empty() {
            return Ok(());
        }
        // After a failed commit, the manifest that was just read may not be durable yet. Sync it
        // before deleting files that the older one needs.
        self.disk.sync_folder(&self.path).map_err(unwritable(&self.path))?;
        names
            .iter()
            .try_for_each(|name| self.disk.remove(&self.path_of(name)))
            .map_err(unwritable(&self.path))
    }

    pub fn sync_removals(&self) -> Result<()> {
        self.disk.sync_folder_if_present(&self.path).map_err(unwritable(&self.path))
    }

    /// Removes partial copies, and the drafts that no rewrite needs. No import may run at the same time.
    pub fn remove_unfinished(&self) -> Result<()> {
        let is_draft = |name: &str| name.strip_suffix(DRAFT).is_some_and(|it| it.parse::<u64>().is_ok());
        let names = self.disk.list(&self.path).map_err(unwritable(&self.path))?;
        // The lock is held throughout, since a new draft may get the name of one from before the open.
        let in_use = self.drafts_in_use.lock();
        let unfinished = names.iter().filter(|name| is_draft(name) || name.ends_with(PART));
        let mut paths = unfinished.map(|name| self.path_of(name)).filter(|path| !in_use.contains(path));
        paths.try_for_each(|path| self.disk.remove(&path)).map_err(unwritable(&self.path))
    }

    /// Removes the files whose names pass a test. Failures are only logged, since such a file
    /// merely wastes space until the next attempt.
    pub fn remove_where(&self, is_waste: impl Fn(&str) -> bool) {
        match self.disk.list(&self.path) {
            Ok(names) => {
                names.iter().filter(|name| is_waste(name)).for_each(|name| self.discard(&self.path_of(name)))
            }
            Err(error) => {
                tracing::warn!(self.path, %error, "cannot look for files that are no longer needed")
            }
        }
    }

    pub fn discard(&self, path: &str) {
        if let Err(error) = self.disk.remove(path) {
            tracing::warn!(path, %error, "cannot remove a file that is no longer needed");
        }
    }
}

pub(crate) fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    stored::decode(bytes).map_err(|error| Error::corrupt(error.to_string()))
}

/// Makes the error for a failed write to `path`, for use with `map_err`.
pub(crate) fn unwritable(path: &str) -> impl Fn(io::Error) -> Error {
    move |error| Error::disk(format_args!("writing {path}"), &error)
}
