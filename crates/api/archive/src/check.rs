//! Checks an archive's files, without a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::io;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use crate::folder;
use crate::manifest::{KEYS, ListedFile, MANIFEST};
use crate::plan::Progress;
use crate::reader::{Reader, Unchecked};
use crate::series::Overtaken;
use crate::store::Archive;

/// The error for files that are not those which the seal signs. It says what is wrong with each.
#[derive(Debug)]
pub struct Damaged(pub Vec<anyhow::Error>);

/// What a check has found sound so far. A backup that ends meanwhile keeps most files, which need no second reading.
#[derive(Default)]
struct Sound {
    /// The files' names, each with its digest.
    files: BTreeSet<(String, String)>,
    /// The runs whose documents are sound, by the paths of their heads and their bodies.
    runs: BTreeSet<[String; 2]>,
}

impl Display for Damaged {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} files are missing or damaged; `tideline backup --mend` replaces them", self.0.len())
    }
}

impl Archive {
    /// Checks every file of a collection, and every document unless it lacks a secret key for that. Returns the backup
    /// that it has found sound, which may be one that has ended meanwhile.
    pub async fn check(&self, collection: &str, progress: &Progress) -> Result<Reader> {
        let check = async {
            self.evict(collection, vec![self.newest(collection, MANIFEST).await?.file_name(MANIFEST)])
                .await?;
            let (mut reader, mut sound) = (self.reader(collection).await?, Sound::default());
            while let Err(error) = reader.check(&mut sound, progress).await {
                reader = reader.successor(error).await?;
            }
            Ok(reader)
        };
        check
            .await
            .map_err(|error| if self.is_unreachable(&error) { error.context(Unchecked) } else { error })
    }

    /// Has these files be read from the disk, since the page cache would hide its damage.
    async fn evict(&self, collection: &str, names: Vec<String>) -> Result<()> {
        let Some(folder) = self.folder_of(collection) else { return Ok(()) };
        Ok(spawn_blocking(move || names.iter().for_each(|name| folder::evict(&folder.join(name)))).await?)
    }

    /// Whether the error lies on the way to a file. Any other failure of a disk is damage.
    fn is_unreachable(&self, error: &anyhow::Error) -> bool {
        let is_forbidden = |cause: &io::Error| cause.kind() == io::ErrorKind::PermissionDenied;
        match error.downcast_ref() {
            Some(object_store::Error::NotFound { .. }) => false,
            Some(_) if self.is_object_store() => true,
            _ => error.chain().filter_map(|it| it.downcast_ref()).any(is_forbidden),
        }
    }
}

impl Reader {
    /// Puts this very backup on the disk, reads every file and every document from there, and fails unless all are sound.
    pub(crate) async fn read_back(&self, progress: &Progress) -> Result<()> {
        self.require_identity().await?;
        self.require_lasting().await?;
        if let Some(folder) = self.archive.folder_of(&self.seal().collection) {
            let names = Vec::from_iter(
                self.files().into_iter().map(|it| it.0).chain([self.record.file_name(MANIFEST)]),
            );
            spawn_blocking(move || folder::sync_all(&folder, &names)).await??;
        }
        self.check(&mut Sound::default(), progress).await
    }

    /// Fails if the bucket is going to delete the backup. A rule may go by size, so this asks about the extremes.
    pub(crate) async fn require_lasting(&self) -> Result<()> {
        let mut files = self.files();
        files.sort_by_key(|(_, file)| file.bytes);
        let extremes = [files.first(), files.last()].into_iter().flatten().map(|it| it.0.clone());
        for name in
            extremes.chain([self.record.file_name(MANIFEST)]).filter(|_| self.archive.is_object_store())
        {
            if let Some(expiry) = self.archive.expiry_of(&self.seal().collection, &name).await? {
                bail!(
                    "a lifecycle rule is going to delete {} ({expiry}): exempt the archive from it",
                    self.path(&name)
                );
            }
        }
        Ok(())
    }

    /// Fails unless the disk has this reader's record, and that is still the newest.
    pub(crate) async fn read_record_back(&self) -> Result<()> {
        let collection = &self.seal().collection;
        self.archive.evict(collection, vec![self.record.file_name(MANIFEST)]).await?;
        let found = self.archive.newest(collection, MANIFEST).await?;
        self.archive.require_root().await?;
        ensure!(found.number == self.record.number, Overtaken);
        ensure!(found.bytes == self.record.bytes, "{} doesn't read as it was written", self.record_path());
        Ok(())
    }

    /// Reads the files that have writes after this one, and fails unless they are the ones that the seal signs.
    pub(crate) async fn require_sound_after(&self, write: tideline_model::Snapshot) -> Result<()> {
        let runs = self.manifest().into_iter().flat_map(|it| &it.runs).filter(|run| run.last_write > write);
        let files = Vec::from_iter(runs.flat_map(|run| run.files()).map(|(name, it)| (name, it.clone())));
        let checks = Vec::from_iter(
            files.into_iter().map(|(name, it)| async move { self.check_file(&name, it).await }),
        );
        stream::iter(checks).buffer_unordered(self.archive.files_at_once).try_collect().await
    }

    async fn check(&self, sound: &mut Sound, progress: &Progress) -> Result<()> {
        let failures = self.check_files(sound, progress).await.into_values();
        let (mut unread, damaged): (Vec<_>, Vec<_>) =
            failures.partition(|it| self.archive.is_unreachable(it));
        if !damaged.is_empty() {
            bail!(Damaged(damaged));
        }
        unread.pop().map_or(Ok(()), Err)?;
        if self.is_encrypted() && self.archive.identities.is_empty() {
            return Ok(());
        }
        self.require_identity().await.context(Unchecked)?;
        self.check_remaining_content(sound, progress).await
    }

    /// Reads every file, and says what is wrong with each that is not the one that the seal signs. It needs no secret key.
    pub(crate) async fn damaged_files(&self) -> BTreeMap<String, anyhow::Error> {
        self.check_files(&mut Sound::default(), &Progress::default()).await
    }

    async fn check_files(&self, sound: &mut Sound, progress: &Progress) -> BTreeMap<String, anyhow::Error> {
        let (mut files, mut damaged) = (self.files(), BTreeMap::new());
        files.retain(|(name, listed)| !sound.files.contains(&(name.clone(), listed.digest.clone())));
        let count = files.len();
        let checks = Vec::from_iter(files.into_iter().map(|(name, listed)| async move {
            (self.check_file(&name, listed.clone()).await, name, listed.digest)
        }));
        let mut checks = stream::iter(checks).buffer_unordered(self.archive.files_at_once).enumerate();
        while let Some((place, (outcome, name, digest))) = checks.next().await {
            match outcome {
                Ok(()) => _ = sound.files.insert((name, digest)),
                Err(error) => _ = damaged.insert(name, error),
            }
            (progress.0)((place + 1) as f64 / count as f64, 0);
        }
        damaged
    }

    async fn check_file(&self, name: &str, listed: ListedFile) -> Result<()> {
        self.archive.evict(&self.seal().collection, vec![name.to_owned()]).await?;
        let file = self.require(name).await?;
        spawn_blocking(move || listed.check(&file)).await?.with_context(|| self.path(name))
    }

    /// Fails unless the heads lead to the seal's hash chain, and each document is the one that its head stands for.
    pub async fn check_content(&self, progress: &Progress) -> Result<()> {
        self.check_remaining_content(&mut Sound::default(), progress).await
    }

    async fn check_remaining_content(&self, sound: &mut Sound, progress: &Progress) -> Result<()> {
        self.writes().try_for_each(|_| async { Ok(()) }).await?;
        let files_of = |place| [self.heads_path(place), self.bodies_name(place)];
        let places = Vec::from_iter((0..self.runs().len()).filter(|&it| !sound.runs.contains(&files_of(it))));
        let all: u64 = places.iter().map(|&place| self.runs()[place].changes).sum();
        let runs = stream::iter(places).map(|place| self.clone().check_run(place));
        let (mut runs, mut done) = (runs.buffer_unordered(self.archive.files_at_once), 0);
        while let Some(place) = runs.try_next().await? {
            sound.runs.insert(files_of(place));
            done += self.runs()[place].changes;
            (progress.0)(done as f64 / all as f64, done);
        }
        Ok(())
    }

    async fn check_run(self, place: usize) -> Result<usize> {
        let blocks = self.blocks(place).await?;
        let bodies = self.bodies(place, &blocks).await?;
        let check = move || {
            blocks
                .iter()
                .zip(bodies)
                .try_for_each(|(block, bodies)| self.writes_in(place, block, &bodies).map(drop))?;
            Ok(place)
        };
        spawn_blocking(check).await?
    }

    pub fn changes(&self) -> u64 {
        self.runs().iter().fold(0, |sum, run| sum.saturating_add(run.changes))
    }

    /// Fails if a file other than that of the idempotency keys is missing or has the wrong length. It reads none.
    pub(crate) async fn require_files(&self) -> Result<()> {
        let lengths = self.archive.files(&self.seal().collection).await?;
        for (name, listed) in self.files().into_iter().filter(|(name, _)| !name.starts_with(KEYS)) {
            match lengths.get(&name) {
                None => bail!("{} is missing", self.path(&name)),
                Some(&bytes) if bytes != listed.bytes => {
                    bail!("{}: its length is not the one in the manifest", self.path(&name))
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}
