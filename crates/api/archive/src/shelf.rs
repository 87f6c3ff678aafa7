//! Keeps a [series](crate::series) of records in an archive's folder or bucket.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::PutMode;
use tokio::task::spawn_blocking;

use crate::manifest::MANIFEST;
use crate::reader::Reader;
use crate::series::{self, Newest, Overtaken, STUB, Shelf};
use crate::store::{Archive, path};
use crate::{folder, s3};

struct Series<'a> {
    archive: &'a Archive,
    folder: &'a str,
    name: &'a str,
    /// Whether record 0 stays where its stub would be.
    keeps_first: bool,
}

impl Archive {
    /// The newest record of the series with this name, in a collection's folder or in the root.
    pub(crate) async fn newest(&self, folder: &str, name: &str) -> Result<Newest> {
        let found = series::newest(&Series { archive: self, folder, name, keeps_first: false }).await;
        found.with_context(|| format!("can't read {}", path(folder, name)))
    }

    /// See [`series::append`].
    pub(crate) async fn append(
        &self,
        folder: &str,
        name: &str,
        base: &Newest,
        bytes: Vec<u8>,
    ) -> Result<Newest> {
        series::append(&Series { archive: self, folder, name, keeps_first: false }, base, bytes.into()).await
    }

    /// Adds a collection's record, and leaves an earlier release's manifest in its place.
    pub(crate) async fn append_beside_first(
        &self,
        folder: &str,
        base: &Newest,
        bytes: Vec<u8>,
    ) -> Result<Newest> {
        series::append(
            &Series { archive: self, folder, name: MANIFEST, keeps_first: true },
            base,
            bytes.into(),
        )
        .await
    }
}

impl Series<'_> {
    fn file(&self, suffix: &str) -> String {
        format!("{}{suffix}", self.name)
    }

    /// The file's path, if the archive is in a local folder.
    fn local(&self, suffix: &str) -> Option<PathBuf> {
        Some(self.archive.folder_of(self.folder)?.join(self.file(suffix)))
    }

    /// Returns `false` if there is such a file already.
    async fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool> {
        use object_store::Error::{AlreadyExists, Precondition};
        if let Some(folder) = self.archive.folder_of(self.folder) {
            return match self
                .archive
                .put_in_folder(folder.join(name), bytes.into(), folder::publish_new)
                .await
            {
                Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::AlreadyExists) => {
                    Ok(false)
                }
                put => put.map(|()| true),
            };
        }
        let (store, file) = (self.archive.store().await?, path(self.folder, name));
        match self.archive.uploads.put_in_mode(store, &file, bytes.clone().into(), PutMode::Create).await {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            Err(error) if s3::is_not_implemented(&error) => {
                self.archive.put(self.folder, name, bytes).await.map(|()| true)
            }
            put => Ok(put.map(|_| true)?),
        }
    }
}

impl Shelf for Series<'_> {
    async fn list(&self) -> Result<BTreeMap<String, u64>> {
        let Some(folder) = self.archive.folder_of(self.folder) else {
            let lister = self.archive.place().await?.lister.as_ref().expect("a bucket has one");
            return Ok(lister.after(&path(self.folder, self.name)).await?);
        };
        let name = self.name.to_owned();
        let list = move || {
            // The folder may be made at any moment, so its absence is looked for first.
            if folder::is_absent(&folder) { Ok(BTreeMap::new()) } else { folder::files(&folder, &name) }
        };
        Ok(spawn_blocking(list).await??)
    }

    async fn get(&self, suffix: &str) -> Result<Option<Vec<u8>>> {
        self.archive.get(self.folder, &self.file(suffix)).await
    }

    async fn mark(&self, suffix: &str) -> Result<()> {
        let Some(file) = self.local(suffix) else {
            return self.archive.put(self.folder, &self.file(suffix), Bytes::new()).await;
        };
        let marked = self.archive.make_within_root(file.clone(), folder::mark, folder::remove).await;
        marked.with_context(|| format!("can't write {}", file.display()))
    }

    async fn create(&self, suffix: &str, bytes: Bytes) -> Result<()> {
        let name = &self.file(suffix);
        let is_new = self.put_new(name, bytes.clone()).await;
        // The store may have taken a try whose answer was lost. The next try then fails its own condition.
        if !is_new.with_context(|| format!("can't write {}", path(self.folder, name)))? {
            ensure!(self.get(suffix).await?.is_some_and(|found| found == bytes), Overtaken);
        }
        Ok(())
    }

    async fn put_stub(&self) -> Result<()> {
        if self.keeps_first {
            return Ok(());
        }
        self.archive.put(self.folder, self.name, Bytes::from_static(STUB)).await
    }

    fn is_later(&self, unnumbered: &Newest, numbered: &Newest) -> bool {
        let age = |record| {
            let reader = Reader::decode(self.archive, self.folder, record).ok()??;
            Some((reader.stored_seal().last_write, reader.stored_seal().through))
        };
        self.name == MANIFEST && age(unnumbered).zip(age(numbered)).is_some_and(|(one, other)| one > other)
    }

    async fn delete(&self, suffix: &str) -> Result<()> {
        match self.local(suffix) {
            Some(file) => Ok(spawn_blocking(move || folder::remove(&file)).await??),
            None => self.archive.delete(self.folder, &self.file(suffix)).await,
        }
    }
}
