//! Reads one collection's backup, of whichever version, as runs of blocks.
//!
//! The runs of versions 1 and 2 are converted as they are read, so that no caller knows of them. Every error
//! names the file at fault.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use tideline_api::{Renewal, Seal};
use tideline_client::Failure;
use tideline_model::{Schema, Snapshot, Write};
use tokio::task::spawn_blocking;

use crate::block::{Block, ChainHead, EncodedBlocks, WriteHeads};
use crate::earlier::{ArchiveManifest, head_of};
use crate::encryption::Recipients;
use crate::manifest::{KEYS, ListedFile, MANIFEST, Manifest, SCOPE_CHAINS};
use crate::partition::Partition;
use crate::record::{Record, Standing, version_of};
use crate::series::Newest;
use crate::store::Archive;

/// How many backups may end while one command reads, and delete files that it has yet to read.
const MOST_REPLACEMENTS: usize = 64;

/// A collection's last complete backup. Its manifest's signature has been checked, but not whose that is.
/// Cloning it is cheap.
#[derive(Clone)]
pub struct Reader {
    pub(crate) archive: Archive,
    contents: Arc<Contents>,
    /// The record that has the manifest, and what else that says.
    pub(crate) record: Newest,
    pub(crate) standing: Arc<Standing>,
    /// The seal, if that has been renewed since the manifest was written.
    renewed: Option<Arc<Seal>>,
    schema: Arc<Schema>,
    runs: Arc<[RunSummary]>,
    /// How many earlier manifests have been given up for this one.
    replacements: usize,
}

#[derive(PartialEq)]
enum Contents {
    Current(Box<Manifest>),
    Earlier(Box<ArchiveManifest>),
}

/// What a run holds: all the changes of its partition from its first write to its last. The runs of one archive
/// may have different moduli.
#[derive(Clone, Copy, Debug)]
pub struct RunSummary {
    pub partition: Partition,
    /// In an archive of version 1 or 2 this is only a lower bound.
    pub first_write: Snapshot,
    pub last_write: Snapshot,
    pub changes: u64,
}

/// The error for a file of idempotency keys that is missing or damaged, in an archive that may be sound otherwise.
#[derive(Debug)]
pub(crate) struct BadKeys;

impl std::fmt::Display for BadKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the idempotency keys can't be read")
    }
}

/// The context of an error that says nothing about the archive's soundness.
#[derive(Debug)]
pub struct Unchecked;

impl std::fmt::Display for Unchecked {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the archive could not be read")
    }
}

impl Archive {
    /// Reads only the newest record, which needs no secret key.
    pub async fn reader(&self, collection: &str) -> Result<Reader> {
        let reader = Reader::decode(self, collection, &self.newest(collection, MANIFEST).await?)?;
        reader
            .with_context(|| format!("{} has no backup of {collection}", self.location))?
            .with_renewal()
            .await
    }
}

/// The error for a sound backup in another collection's folder.
#[derive(Debug)]
pub(crate) struct Misplaced(String);

impl std::fmt::Display for Misplaced {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "it is of another collection, {}, and may be its only copy. If the store ignores the case of names, use another archive",
            self.0
        )
    }
}

impl Contents {
    fn decode(json: &[u8]) -> Result<Self> {
        Ok(match version_of(json)? {
            Manifest::UNSALTED | Manifest::VERSION => Self::Current(Manifest::decode(json)?.into()),
            _ => Self::Earlier(ArchiveManifest::decode(json)?.into()),
        })
    }

    fn seal(&self) -> &Seal {
        match self {
            Self::Current(manifest) => &manifest.seal,
            Self::Earlier(manifest) => &manifest.seal,
        }
    }

    fn runs(&self) -> Arc<[RunSummary]> {
        let summary = |partition, first_write, last_write, changes| RunSummary {
            partition,
            first_write,
            last_write,
            changes,
        };
        match self {
            Self::Current(manifest) => manifest
                .runs
                .iter()
                .map(|it| summary(it.partition, it.first_write, it.last_write, it.changes))
                .collect(),
            Self::Earlier(manifest) => {
                let ends = [0].into_iter().chain(manifest.runs.iter().map(|run| run.last_write.0));
                let runs = manifest.runs.iter().zip(ends.map(|end| Snapshot(end.saturating_add(1))));
                runs.map(|(run, first)| summary(Partition::WHOLE, first, run.last_write, run.changes))
                    .collect()
            }
        }
    }
}

impl Reader {
    /// There is none unless the record has a backup.
    pub(crate) fn decode(archive: &Archive, collection: &str, newest: &Newest) -> Result<Option<Self>> {
        let decode = || {
            let Record { manifest: Some(json), standing, .. } = Record::decode(newest)? else {
                return Ok(None);
            };
            let contents = Contents::decode(json.get().as_bytes())?;
            ensure!(contents.seal().collection == collection, Misplaced(contents.seal().collection.clone()));
            Ok(Some(Self::new(archive, contents).with_record(newest.clone(), standing)))
        };
        decode().with_context(|| format!("{collection}/{}", newest.file_name(MANIFEST)))
    }

    pub(crate) fn with_record(self, record: Newest, standing: Standing) -> Self {
        Self { record, standing: Arc::new(standing), ..self }
    }

    pub(crate) async fn with_renewal(self) -> Result<Self> {
        let renewal = self.archive.renewal_of(&self.seal().collection).await?;
        Ok(Self { renewed: renewal.and_then(|it| self.seal_renewed_by(it)).map(Arc::new), ..self })
    }

    /// The seal that the renewal stands for, unless that is of another backup or by a key that this one doesn't vouch for.
    pub(crate) fn seal_renewed_by(&self, renewal: &Renewal) -> Option<Seal> {
        let stored = self.stored_seal();
        let is_fit = stored.through <= renewal.through && stored.has_in_use(&renewal.signer);
        is_fit.then(|| stored.renewed(renewal.clone())).filter(|seal| seal.check().is_ok())
    }

    /// A reader of a backup whose manifest is not yet stored.
    pub(crate) fn of(archive: &Archive, manifest: Manifest) -> Self {
        Self::new(archive, Contents::Current(manifest.into()))
    }

    fn new(archive: &Archive, contents: Contents) -> Self {
        let (schema, runs) = (Arc::new(contents.seal().settings.clone().into_schema()), contents.runs());
        Self {
            archive: archive.clone(),
            contents: Arc::new(contents),
            record: Newest::default(),
            standing: Arc::default(),
            renewed: None,
            schema,
            runs,
            replacements: 0,
        }
    }

    /// Takes the error with which a reading has failed. If a backup has ended meanwhile, that may have deleted the file,
    /// so this returns the reader with which to try again. Otherwise it fails with the error.
    pub(crate) async fn successor(&self, error: anyhow::Error) -> Result<Self> {
        if error.is::<Failure>() {
            return Err(error);
        }
        match self.archive.reader(&self.seal().collection).await {
            Ok(newer) if newer.contents != self.contents => {
                if self.replacements == MOST_REPLACEMENTS {
                    return Err(anyhow!("backups kept replacing the files").context(Unchecked));
                }
                Ok(Self { replacements: self.replacements + 1, ..newer })
            }
            _ => Err(error),
        }
    }

    /// The manifest, unless it is of an earlier version.
    pub(crate) fn manifest(&self) -> Option<&Manifest> {
        if let Contents::Current(manifest) = &*self.contents { Some(manifest) } else { None }
    }

    /// Every file that the manifest lists, with its name.
    pub(crate) fn files(&self) -> Vec<(String, ListedFile)> {
        match &*self.contents {
            Contents::Current(manifest) => {
                manifest.files().map(|(name, file)| (name, file.clone())).collect()
            }
            Contents::Earlier(manifest) => manifest.files().collect(),
        }
    }

    /// Fails if the archive is encrypted, and none of the secret keys fits.
    pub(crate) async fn require_identity(&self) -> Result<()> {
        let files = self.manifest().filter(|_| self.is_encrypted()).into_iter().flat_map(Manifest::files);
        let Some(first) = Vec::from_iter(files.take(1)).pop() else { return Ok(()) };
        self.file(first).await.map(drop)
    }

    pub fn seal(&self) -> &Seal {
        self.renewed.as_deref().unwrap_or(self.contents.seal())
    }

    /// The seal as the manifest has it, without any renewal.
    pub fn stored_seal(&self) -> &Seal {
        self.contents.seal()
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    pub fn location(&self) -> &str {
        &self.archive.location
    }

    /// The other methods name a run by its place in this list.
    pub fn runs(&self) -> &[RunSummary] {
        &self.runs
    }

    /// Whether the seal's signature covers every file, and not only the writes.
    pub fn signs_files(&self) -> bool {
        self.seal().files.is_some()
    }

    pub fn is_encrypted(&self) -> bool {
        self.manifest().is_some_and(|manifest| !manifest.recipients.is_empty())
    }

    /// The keys for which the files are encrypted.
    pub fn recipients(&self) -> Recipients {
        self.manifest().map(|it| it.recipients.clone()).unwrap_or_default()
    }

    /// Reads a run's heads.
    pub async fn blocks(&self, place: usize) -> Result<Vec<Block>> {
        let heads = match &*self.contents {
            Contents::Current(manifest) => self.file(manifest.runs[place].heads_file()).await?,
            Contents::Earlier(manifest) => self.converted(manifest, place).await?.heads,
        };
        let blocks = Block::list(&heads.into()).with_context(|| self.heads_path(place))?;
        let RunSummary { first_write, last_write, changes, .. } = self.runs[place];
        let is_as_listed = blocks.iter().map(|block| block.changes).sum::<u64>() == changes
            && blocks.first().is_some_and(|block| block.first_write >= first_write)
            && blocks.last().is_some_and(|block| block.last_write == last_write);
        ensure!(is_as_listed, "{}: its writes are not those in the manifest", self.heads_path(place));
        Ok(blocks)
    }

    /// Reads the bodies of some of a run's blocks, which must be in order, with all that lies between them.
    pub async fn bodies(&self, place: usize, blocks: &[Block]) -> Result<Vec<Bytes>> {
        let (bytes, start) =
            (self.joined_bodies(place, blocks).await?, blocks.first().map_or(0, |it| it.bodies.start));
        let own =
            |it: &Block| bytes.slice((it.bodies.start - start) as usize..(it.bodies.end - start) as usize);
        Ok(blocks.iter().map(own).collect())
    }

    pub(crate) async fn joined_bodies(&self, place: usize, blocks: &[Block]) -> Result<Bytes> {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(Bytes::new()) };
        let (name, range) = (self.bodies_name(place), first.bodies.start..last.bodies.end);
        if let Contents::Earlier(manifest) = &*self.contents {
            let all = Bytes::from(self.converted(manifest, place).await?.bodies);
            return Ok(all.slice(range.start as usize..range.end as usize));
        }
        let bytes = self.archive.get_range(&self.seal().collection, &name, range, self.is_encrypted());
        bytes.await.with_context(|| self.path(&name))
    }

    /// Decodes the heads of one of the run's blocks.
    pub fn heads_in(&self, place: usize, block: &Block) -> Result<Vec<WriteHeads>> {
        let decode = || {
            let writes = block.heads(&self.schema)?;
            let mut ids = writes.iter().flat_map(|write| &write.heads).map(|head| head.change.id());
            ensure!(
                ids.all(|id| self.runs[place].partition.contains(id)),
                "it has an id of another partition"
            );
            Ok(writes)
        };
        decode().with_context(|| self.heads_path(place))
    }

    /// Decodes one of the run's blocks with its content, and checks each document against its head.
    pub fn writes_in(&self, place: usize, block: &Block, bodies: &[u8]) -> Result<Vec<(ChainHead, Write)>> {
        block.writes(bodies, &self.schema).with_context(|| self.path(&self.bodies_name(place)))
    }

    /// The file of idempotency keys, which is checked if it is signed.
    pub async fn idempotency_keys(&self) -> Result<Option<Vec<u8>>> {
        match &*self.contents {
            _ if !self.signs_files() => self.archive.get(&self.seal().collection, KEYS).await,
            Contents::Current(manifest) => self.side_file(KEYS, &manifest.idempotency_keys).await,
            Contents::Earlier(manifest) => self.side_file(KEYS, &manifest.idempotency_keys).await,
        }
    }

    pub async fn scope_chains(&self) -> Result<Option<Vec<u8>>> {
        let Contents::Current(manifest) = &*self.contents else { return Ok(None) };
        self.side_file(SCOPE_CHAINS, &manifest.scope_chains).await
    }

    async fn side_file(&self, prefix: &str, listed: &Option<ListedFile>) -> Result<Option<Vec<u8>>> {
        let Some(listed) = listed else { return Ok(None) };
        self.file((listed.name(prefix, ""), listed)).await.map(Some)
    }

    /// Reads a whole file, checks it and decrypts it.
    async fn file(&self, (name, listed): (String, &ListedFile)) -> Result<Vec<u8>> {
        let (file, listed) = (self.require(&name).await?, listed.clone());
        let identities = self.is_encrypted().then(|| self.archive.identities.clone());
        let open = move || match (listed.check(&file)?, identities) {
            ((), Some(identities)) => identities.decrypt(&file),
            ((), None) => Ok(file),
        };
        spawn_blocking(open).await?.with_context(|| self.path(&name))
    }

    async fn converted(&self, manifest: &ArchiveManifest, place: usize) -> Result<EncodedBlocks> {
        let (run, schema) = (manifest.runs[place].clone(), self.schema.clone());
        let (file, head) = (self.require(&run.file_name()).await?, head_of(&manifest.runs[..place])?);
        let convert = move || {
            run.decode(&file, head, &schema)
                .map(|writes| EncodedBlocks::of(writes, schema.cluster_by.as_deref()))
        };
        spawn_blocking(convert).await?.with_context(|| self.heads_path(place))
    }

    pub(crate) async fn require(&self, name: &str) -> Result<Vec<u8>> {
        let file = self.archive.get(&self.seal().collection, name).await.with_context(|| self.path(name))?;
        file.with_context(|| format!("{} is missing", self.path(name)))
    }

    pub(crate) fn heads_path(&self, place: usize) -> String {
        self.path(&match &*self.contents {
            Contents::Current(manifest) => manifest.runs[place].heads_file().0,
            Contents::Earlier(manifest) => manifest.runs[place].file_name(),
        })
    }

    /// The name of the file that has the run's content, or else its heads.
    pub(crate) fn bodies_name(&self, place: usize) -> String {
        match &*self.contents {
            Contents::Current(manifest) => {
                let run = &manifest.runs[place];
                run.bodies_file().unwrap_or_else(|| run.heads_file()).0
            }
            Contents::Earlier(manifest) => manifest.runs[place].file_name(),
        }
    }

    pub(crate) fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.seal().collection)
    }
}
