//! Reads and writes an archive's files, in a local folder or on S3.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tideline_model::Write;

use crate::folder;
use crate::format::{ArchiveManifest, ChainHead, MANIFEST, Run, head_of};

/// How many runs are fetched and checked ahead of the one being used.
const READ_AHEAD: usize = 8;

/// The backup of one collection, in a local folder or in an object store.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The archive's folder, unless it is in an object store.
    folder: Option<PathBuf>,
    pub(crate) location: String,
}

/// A backup's claim on one collection of an archive.
pub(crate) struct Claim {
    /// The manifest that the backup will replace.
    pub manifest: Option<ArchiveManifest>,
    /// What keeps other backups out. An object store has no locks.
    pub lock: Option<File>,
    /// Makes an object store refuse the new manifest if another backup has replaced the old one.
    condition: PutMode,
}

impl Archive {
    /// Opens an archive. `location` is a folder, or `s3://bucket/prefix` with the usual `AWS_*`
    /// environment variables.
    pub fn open(location: &str) -> Result<Self> {
        let store: Arc<dyn ObjectStore> = match location.strip_prefix("s3://") {
            Some(rest) => {
                #[allow(
                    deprecated,
                    reason = "ring is the program's one provider, and needs only a C compiler"
                )]
                let provider = rustls::crypto::ring::default_provider();
                // This fails only if a provider is already installed, which is fine.
                _ = provider.install_default();
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Arc::new(PrefixStore::new(
                    AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
                    prefix,
                ))
            }
            None => {
                let folder = LocalFileSystem::new_with_prefix(location);
                Arc::new(folder.with_context(|| format!("there is no archive at {location}"))?)
            }
        };
        let folder = (!location.starts_with("s3://")).then(|| location.into());
        Ok(Self { store, folder, location: location.to_owned() })
    }

    /// Like [`Self::open`], but creates the folder if it doesn't exist.
    pub fn create(location: &str) -> Result<Self> {
        if !location.starts_with("s3://") {
            ensure!(!location.contains("://"), "{location} is neither a folder nor s3://bucket/prefix");
            folder::create(location.as_ref()).with_context(|| format!("can't make {location}"))?;
        }
        Self::open(location)
    }

    /// The collections of which the archive holds a complete backup.
    pub async fn collections(&self) -> Result<Vec<String>> {
        let folders = match &self.folder {
            Some(folder) => folder::folders(folder)?,
            None => {
                let listing = self.store.list_with_delimiter(None).await?;
                listing.common_prefixes.iter().map(Path::to_string).collect()
            }
        };
        let mut names = Vec::new();
        for name in folders.into_iter().filter(|name| may_name_a_collection(name)) {
            names.extend(self.get(&name, MANIFEST).await?.map(|_| name));
        }
        names.sort();
        Ok(names)
    }

    /// Reads a collection's manifest and verifies its seal. It is `None` until the first backup has
    /// completed.
    pub(crate) async fn manifest(&self, collection: &str) -> Result<Option<ArchiveManifest>> {
        let Some(json) = self.get(collection, MANIFEST).await? else { return Ok(None) };
        let manifest = ArchiveManifest::decode(&json).with_context(|| format!("{collection}/{MANIFEST}"))?;
        ensure!(manifest.seal.collection == collection, "{collection}/{MANIFEST} is of another collection");
        Ok(Some(manifest))
    }

    pub(crate) async fn require_manifest(&self, collection: &str) -> Result<ArchiveManifest> {
        self.manifest(collection)
            .await?
            .with_context(|| format!("{} has no backup of {collection}", self.location))
    }

    /// Reads the runs with these indexes in the manifest. A run is verified every time that it is
    /// read.
    pub(crate) fn runs(
        &self,
        manifest: &ArchiveManifest,
        places: impl Iterator<Item = usize>,
    ) -> impl Stream<Item = Result<Vec<(ChainHead, Write)>>> {
        let read = move |place: usize| async move {
            let collection = &manifest.seal.collection;
            let run = manifest.runs[place].clone();
            let name = run.file_name();
            let head = head_of(&manifest.runs[..place])?;
            let schema = manifest.schema();
            let file = self
                .get(collection, &name)
                .await?
                .with_context(|| format!("{collection}/{name} is missing"))?;
            let writes = tokio::task::spawn_blocking(move || run.decode(&file, head, &schema)).await?;
            writes.with_context(|| format!("{collection}/{name}"))
        };
        stream::iter(places).map(read).buffered(READ_AHEAD)
    }

    /// For each run, whether its file can be read and has the right checksum.
    pub(crate) async fn check_runs(&self, collection: &str, runs: &[Run]) -> Vec<bool> {
        let check = |run| self.is_sound(collection, run);
        let checks: Vec<_> = runs.iter().map(check).collect();
        stream::iter(checks).buffered(READ_AHEAD).collect().await
    }

    async fn is_sound(&self, collection: &str, run: &Run) -> bool {
        matches!(self.get(collection, &run.file_name()).await, Ok(Some(file)) if run.is_in(&file))
    }

    /// Begins a backup of the collection. It fails if another is known to be under way.
    pub(crate) async fn claim(&self, collection: &str) -> Result<Claim> {
        ensure!(may_name_a_collection(collection), "{collection:?} is not the name of a collection");
        let mut lock = None;
        if let Some(folder) = self.folder_of(collection) {
            folder::create(&folder).with_context(|| format!("can't make {}", folder.display()))?;
            lock = folder::lock(&folder)?;
        }
        let condition = match self.store.head(&path(collection, MANIFEST)).await {
            Err(object_store::Error::NotFound { .. }) => PutMode::Create,
            found => {
                found.map(|it| PutMode::Update(UpdateVersion { e_tag: it.e_tag, version: it.version }))?
            }
        };
        Ok(Claim { manifest: self.manifest(collection).await?, lock, condition })
    }

    pub(crate) async fn put_run(&self, collection: &str, (run, file): (Run, Vec<u8>)) -> Result<Run> {
        self.put(collection, &run.file_name(), file).await?;
        Ok(run)
    }

    pub(crate) async fn put_manifest(&self, manifest: &ArchiveManifest, claim: &Claim) -> Result<()> {
        use object_store::Error::{AlreadyExists, NotImplemented, Precondition};
        let collection = &manifest.seal.collection;
        let json = serde_json::to_vec_pretty(manifest)?;
        if self.folder.is_none() {
            let options = claim.condition.clone().into();
            match self.store.put_opts(&path(collection, MANIFEST), json.clone().into(), options).await {
                Err(AlreadyExists { .. } | Precondition { .. }) => {
                    bail!("another backup is writing to this archive")
                }
                // The user has turned conditions off, for a store that doesn't know them.
                Err(NotImplemented { .. }) => {}
                put => return Ok(put.map(drop)?),
            }
        }
        self.put(collection, MANIFEST, json).await
    }

    /// The name and length of each of a collection's files.
    pub(crate) async fn files(&self, collection: &str) -> Result<BTreeMap<String, u64>> {
        if let Some(folder) = self.folder_of(collection) {
            return Ok(folder::files(&folder)?);
        }
        let files = self.store.list(Some(&Path::from(collection)));
        let named = files.map_ok(|file| (file.location.filename().unwrap_or_default().to_owned(), file.size));
        Ok(named.try_collect().await?)
    }

    pub(crate) async fn delete(&self, collection: &str, name: &str) -> Result<()> {
        match self.folder_of(collection) {
            Some(folder) => folder::delete(&folder.join(name))
                .with_context(|| format!("can't delete {collection}/{name}")),
            None => Ok(self.store.delete(&path(collection, name)).await?),
        }
    }

    pub(crate) async fn put(&self, collection: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        let Some(file) = self.folder_of(collection).map(|folder| folder.join(name)) else {
            return Ok(self.store.put(&path(collection, name), bytes.into()).await.map(drop)?);
        };
        let put = tokio::task::spawn_blocking(move || folder::put(&file, &bytes)).await?;
        put.with_context(|| format!("can't write {collection}/{name}"))
    }

    fn folder_of(&self, collection: &str) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(collection))
    }

    pub(crate) async fn get(&self, collection: &str, name: &str) -> Result<Option<Vec<u8>>> {
        match self.store.get(&path(collection, name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?.into())),
        }
    }
}

fn path(collection: &str, name: &str) -> Path {
    Path::from_iter([collection, name])
}

/// An archive may share its folder with others, such as the `lost+found` of a volume.
fn may_name_a_collection(name: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    name.bytes().all(is_plain) && !name.starts_with('.')
}
