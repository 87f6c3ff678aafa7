//! Reads and writes an archive's files, in a local folder or on S3.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tideline_model::Write;

use crate::format::{ArchiveManifest, ChainHead, MANIFEST, Run, head_of};

/// How many runs are fetched and checked ahead of the one being used.
const READ_AHEAD: usize = 8;

/// The backup of one collection, in a local folder or in an object store.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    pub(crate) location: String,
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
                Arc::new(
                    folder.with_context(|| format!("there is no archive at {location}"))?.with_fsync(true),
                )
            }
        };
        Ok(Self { store, location: location.to_owned() })
    }

    /// Like [`Self::open`], but creates the folder if it doesn't exist.
    pub fn create(location: &str) -> Result<Self> {
        if !location.starts_with("s3://") {
            ensure!(!location.contains("://"), "{location} is neither a folder nor s3://bucket/prefix");
            std::fs::create_dir_all(location).with_context(|| format!("can't make {location}"))?;
        }
        Self::open(location)
    }

    /// The collections of which the archive holds a complete backup.
    pub async fn collections(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for folder in self.store.list_with_delimiter(None).await?.common_prefixes {
            let name = folder.to_string();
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

    pub(crate) async fn put_run(&self, collection: &str, (run, file): (Run, Vec<u8>)) -> Result<Run> {
        self.store.put(&path(collection, &run.file_name()), file.into()).await?;
        Ok(run)
    }

    pub(crate) async fn put_manifest(&self, manifest: &ArchiveManifest) -> Result<()> {
        let json = serde_json::to_vec_pretty(manifest)?;
        self.store.put(&path(&manifest.seal.collection, MANIFEST), json.into()).await?;
        Ok(())
    }

    /// The name and length of each of a collection's files.
    pub(crate) async fn files(&self, collection: &str) -> Result<BTreeMap<String, u64>> {
        let files = self.store.list(Some(&Path::from(collection)));
        let named = files.map_ok(|file| (file.location.filename().unwrap_or_default().to_owned(), file.size));
        Ok(named.try_collect().await?)
    }

    pub(crate) async fn delete(&self, collection: &str, name: &str) -> Result<()> {
        Ok(self.store.delete(&path(collection, name)).await?)
    }

    async fn get(&self, collection: &str, name: &str) -> Result<Option<Vec<u8>>> {
        match self.store.get(&path(collection, name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?.into())),
        }
    }
}

fn path(collection: &str, name: &str) -> Path {
    Path::from_iter([collection, name])
}
