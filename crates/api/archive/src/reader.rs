//! Reads one collection's backup, of whichever version, as runs of blocks.
//!
//! The runs of versions 1 and 2 are converted as they are read, so that no caller knows of them. Every error
//! names the file at fault.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::Deserialize;
use tideline_api::Seal;
use tideline_model::{Schema, Snapshot, Write};
use tokio::task::spawn_blocking;

use crate::block::{Block, ChainHead, EncodedBlocks, WriteHeads};
use crate::format::{ArchiveManifest, head_of};
use crate::manifest::{KEYS, ListedFile, MANIFEST, Manifest, SCOPE_CHAINS};
use crate::partition::Partition;
use crate::store::Archive;

/// A collection's last complete backup. Its manifest's signature has been checked, but not whose that is.
/// Cloning it is cheap.
#[derive(Clone)]
pub struct Reader {
    pub(crate) archive: Archive,
    pub(crate) contents: Arc<Contents>,
    schema: Arc<Schema>,
    runs: Arc<[RunSummary]>,
}

#[derive(PartialEq)]
pub(crate) enum Contents {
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

impl Archive {
    pub async fn reader(&self, collection: &str) -> Result<Reader> {
        let reader = self.reader_if_any(collection).await?;
        reader.with_context(|| format!("{} has no backup of {collection}", self.location))
    }

    pub(crate) async fn reader_if_any(&self, collection: &str) -> Result<Option<Reader>> {
        let Some(json) = self.get(collection, MANIFEST).await? else { return Ok(None) };
        let contents = Contents::decode(&json).with_context(|| format!("{collection}/{MANIFEST}"))?;
        ensure!(contents.seal().collection == collection, "{collection}/{MANIFEST} is of another collection");
        let (schema, runs) = (Arc::new(contents.seal().settings.clone().into_schema()), contents.runs());
        Ok(Some(Reader { archive: self.clone(), contents: Arc::new(contents), schema, runs }))
    }
}

impl Contents {
    fn decode(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        Ok(match serde_json::from_slice::<Versioned>(json)?.version {
            Manifest::VERSION => Self::Current(Manifest::decode(json)?.into()),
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
    pub fn seal(&self) -> &Seal {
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
        matches!(&*self.contents, Contents::Current(manifest) if !manifest.recipients.is_empty())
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
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(Vec::new()) };
        let (start, bytes) = match &*self.contents {
            Contents::Current(_) => {
                let (name, range) = (self.bodies_name(place), first.bodies.start..last.bodies.end);
                let bytes =
                    self.archive.get_range(&self.seal().collection, &name, range, self.is_encrypted());
                (first.bodies.start, bytes.await.with_context(|| self.path(&name))?)
            }
            Contents::Earlier(manifest) => (0, self.converted(manifest, place).await?.bodies.into()),
        };
        let own =
            |it: &Block| bytes.slice((it.bodies.start - start) as usize..(it.bodies.end - start) as usize);
        Ok(blocks.iter().map(own).collect())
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

    async fn require(&self, name: &str) -> Result<Vec<u8>> {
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

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.seal().collection)
    }
}
