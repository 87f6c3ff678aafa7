//! Reads and writes an archive's files, in a local folder or on S3.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload};
use tideline_api::Renewal;
use tokio::sync::OnceCell;

use crate::draft::DRAFT;
use crate::encryption::{Identities, MAX_HEADER_BYTES, stretch_for};
use crate::folder;
use crate::manifest::MANIFEST;
use crate::multipart;
use crate::names::{FileKind, RENEWALS, add_uploads, kind_of, may_be_a_manifest, note_of};
use crate::record::{Expected, Record};
use crate::s3::{self, Place, Prefix, Uploads};
use crate::series::{Newest, Overtaken};

/// How many collections a command copies at once, and of how many it reads the manifest.
pub const COLLECTIONS_AT_ONCE: usize = 16;
pub(crate) const READS_AT_ONCE: usize = 64;
/// Stands in for a collection's name, for the files that all share.
pub(crate) const ROOT: &str = "";
const FILES_AT_ONCE: usize = 16;
const FORBIDDEN: u16 = 403;
const WITHOUT_RENEWALS: &str = "TIDELINE_WITHOUT_RENEWALS";

/// The backup of one collection, in a local folder or in an object store.
#[derive(Clone)]
pub struct Archive {
    prefix: Prefix,
    /// Which of the prefix's two spellings is in use, once that has been looked up.
    store: Arc<OnceCell<Place>>,
    /// The archive's folder, unless it is in an object store.
    folder: Option<PathBuf>,
    pub(crate) uploads: Arc<Uploads>,
    needs_multipart: Arc<OnceCell<bool>>,
    /// They are read once, until [`Self::afresh`].
    renewals: Arc<OnceCell<BTreeMap<String, Renewal>>>,
    pub(crate) expected: Arc<OnceCell<Expected>>,
    /// The id that the command has found first, for a cluster that remembers none.
    pub(crate) first_id: Arc<OnceLock<String>>,
    pub(crate) is_called_new: bool,
    pub(crate) is_noted_as_read: Arc<OnceCell<()>>,
    /// How many files a check holds.
    pub(crate) files_at_once: usize,
    pub(crate) location: String,
    pub(crate) identities: Identities,
}

impl Archive {
    /// Opens an archive. `location` is a folder, or `s3://bucket/prefix` with the usual `AWS_*`
    /// environment variables.
    pub fn open(location: &str) -> Result<Self> {
        let (prefix, folder) = match location.strip_prefix("s3://") {
            Some(rest) => (s3::open(rest)?, None),
            None => {
                let files = LocalFileSystem::new_with_prefix(location);
                let files = files.with_context(|| format!("there is no archive at {location}"))?;
                (
                    Prefix {
                        store: Place { files: Arc::new(files), bucket: None, lister: None },
                        escaped: None,
                    },
                    Some(location.into()),
                )
            }
        };
        let (store, uploads, needs_multipart, renewals, expected, first_id, identities) = Default::default();
        Ok(Self {
            prefix,
            store,
            folder,
            uploads,
            needs_multipart,
            renewals,
            expected,
            first_id,
            is_called_new: false,
            is_noted_as_read: Arc::default(),
            files_at_once: FILES_AT_ONCE,
            location: location.to_owned(),
            identities,
        })
    }

    /// Gives the secret keys for an archive that is encrypted.
    pub fn with_identities(self, identities: Identities) -> Self {
        Self { identities, ..self }
    }

    /// Lets the command begin an archive here, or take the one that it finds, although the cluster has used another.
    pub fn called_new(self, is_called_new: bool) -> Self {
        Self { is_called_new, ..self }
    }

    /// The same archive, for a command that looks at it again.
    pub fn afresh(&self) -> Self {
        Self { renewals: Arc::default(), expected: Arc::default(), ..self.clone() }
    }

    pub(crate) async fn renewal_of(&self, collection: &str) -> Result<Option<&Renewal>> {
        Ok(self.renewals.get_or_try_init(|| self.read_renewals()).await?.get(collection))
    }

    /// A damaged file has none, and the next backup replaces it.
    pub(crate) async fn read_renewals(&self) -> Result<BTreeMap<String, Renewal>> {
        self.check_renewals().await.or_else(|error| match error.is::<serde_json::Error>() {
            true => Ok(BTreeMap::new()),
            false => Err(error),
        })
    }

    /// The same, but fails if the file is damaged.
    pub async fn check_renewals(&self) -> Result<BTreeMap<String, Renewal>> {
        // Gains: a reader whose access policy allows only one collection's folder can verify and restore that; there is nothing
        // to measure. Off because its backup then covers fewer snapshots. See journal/write-once-records.md.
        if std::env::var_os(WITHOUT_RENEWALS).is_some_and(|it| it == "true") {
            return Ok(BTreeMap::new());
        }
        let advice = || {
            format!(
                "can't read {RENEWALS}, without which a backup covers fewer snapshots. {WITHOUT_RENEWALS}=true accepts that"
            )
        };
        let json = self.get(ROOT, RENEWALS).await.with_context(advice)?;
        json.map_or_else(|| Ok(BTreeMap::new()), |json| serde_json::from_slice(&json).context(RENEWALS))
    }

    pub(crate) async fn store(&self) -> Result<&dyn ObjectStore> {
        Ok(&*self.place().await?.files)
    }

    /// An archive that an earlier program began under the escaped prefix stays there. Otherwise it
    /// would seem lost, and no purge would reach it.
    pub(crate) async fn place(&self) -> Result<&Place> {
        let choose = async || {
            let Prefix { store, escaped } = &self.prefix;
            let Some(escaped) = escaped else { return Ok(store.clone()) };
            if has_manifests(&*store.files).await? {
                return Ok(store.clone());
            }
            match has_manifests(&*escaped.files).await {
                Ok(is_used) => Ok(if is_used { escaped } else { store }.clone()),
                // An access policy may allow only the prefix as it is written.
                Err(error) if error.downcast_ref().and_then(s3::status) == Some(FORBIDDEN) => {
                    Ok(store.clone())
                }
                Err(error) => Err(error),
            }
        };
        self.store.get_or_try_init(choose).await
    }

    /// Like [`Self::open`], but creates the folder if it doesn't exist.
    pub fn create(location: &str) -> Result<Self> {
        if !location.starts_with("s3://") {
            ensure!(!location.contains("://"), "{location} is neither a folder nor s3://bucket/prefix");
            folder::create_marked(location.as_ref()).with_context(|| format!("can't make {location}"))?;
        }
        Self::open(location)
    }

    /// Like [`Self::create`], for the only copy of a collection. It fails if that would go with a node's data.
    pub fn create_lasting(location: &str, collection: &str) -> Result<Self> {
        if !location.starts_with("s3://")
            && let Some(data) = folder::data_folder_around(&std::path::Path::new(location).join(collection))?
        {
            bail!("{location} lies in a node's data folder, {}, and would be lost with that", data.display());
        }
        Self::create(location)
    }

    /// The names of the folders that may be a collection's, in order.
    pub async fn folders(&self) -> Result<Vec<String>> {
        folders_in(self.store().await?, self.folder.as_deref()).await
    }

    /// Those of the `folders` that have a complete backup, and those that have none, but runs or the sign of a lost record. Each
    /// of the latter comes with the name of one such file, if possible not an empty one. Either its record is lost, or its first
    /// backup has not ended.
    pub async fn contents_of(&self, folders: Vec<String>) -> Result<(Vec<String>, BTreeMap<String, String>)> {
        let look = |name: String| async move {
            let is_lost = match self.newest(&name, MANIFEST).await {
                Ok(newest) if !self.is_a_backup(&name, &newest).await.unwrap_or(true) => newest.is_lost,
                // Whoever goes on to read a folder that can't be read reports that.
                _ => return anyhow::Ok((Some(name), None)),
            };
            let mut files = self.files(&name).await?;
            add_uploads(&mut files, std::iter::empty());
            let runs = files.into_iter().filter(|(name, _)| kind_of(name) == Some(FileKind::Run));
            let file = runs.min_by_key(|it| it.1 == 0).map(|it| it.0).or(is_lost.then(|| MANIFEST.into()));
            Ok((None, file.map(|file| (name, file))))
        };
        let (complete, incomplete): (Vec<_>, Vec<_>) =
            stream::iter(folders).map(look).buffered(READS_AT_ONCE).try_collect().await?;
        Ok((complete.into_iter().flatten().collect(), incomplete.into_iter().flatten().collect()))
    }

    /// Whether the folder has a backup, however damaged.
    pub(crate) async fn has_backup(&self, folder: &str) -> Result<bool> {
        self.is_a_backup(folder, &self.newest(folder, MANIFEST).await?).await
    }

    /// A `manifest.json` may be a user's own file.
    async fn is_a_backup(&self, folder: &str, newest: &Newest) -> Result<bool> {
        match &newest.bytes {
            Some(file) if newest.number == 0 => Ok(may_be_a_manifest(file)
                || self.files(folder).await?.keys().any(|name| kind_of(name).is_some())),
            _ => Ok(!Record::decode(newest).is_ok_and(|record| record.manifest.is_none())),
        }
    }

    /// The location as another process would name it.
    pub fn address(&self) -> Result<String> {
        let folder = self.folder.as_deref().map(folder::absolute).transpose()?;
        Ok(normalized(&folder.map_or_else(|| self.location.clone(), |it| it.display().to_string())))
    }

    /// Whether a location that a cluster has recorded is this archive's, however it is spelt.
    pub fn is_at(&self, location: &str) -> bool {
        let is_same_folder = |own: &PathBuf| folder::are_one(own, location.as_ref());
        self.address().is_ok_and(|it| it == normalized(location))
            || self.folder.as_ref().is_some_and(is_same_folder)
    }

    pub(crate) async fn has(&self, collection: &str, name: &str) -> Result<bool> {
        match self.store().await?.head(&path(collection, name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }

    /// Makes the collection's folder, and fails if another backup is known to be under way. That only saves work, and nothing
    /// may rest on it: an object store has no locks, and a network folder keeps them on one machine.
    pub(crate) async fn prepare(&self, collection: &str) -> Result<Option<File>> {
        ensure!(may_name_a_collection(collection), "{collection:?} is not the name of a collection");
        let Some(folder) = self.folder_of(collection) else { return Ok(None) };
        let made = self.make_within_root(folder.clone(), folder::create, |it| std::fs::remove_dir(it)).await;
        made.with_context(|| format!("can't make {}", folder.display()))?;
        folder::lock(&folder)
    }

    pub(crate) fn is_object_store(&self) -> bool {
        self.folder.is_none()
    }

    /// Whether the file is in a bucket that keeps old versions of what is deleted.
    pub(crate) async fn keeps_old_versions(&self, collection: &str, name: &str) -> Result<bool> {
        match self.store().await?.head(&path(collection, name)).await {
            // A later record has succeeded this one.
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => Ok(found?.version.is_some_and(|version| version != "null")),
        }
    }

    /// What the bucket says if a lifecycle rule is going to delete the file.
    pub(crate) async fn expiry_of(&self, collection: &str, name: &str) -> Result<Option<String>> {
        let head = GetOptions::new().with_head(true);
        match self.store().await?.get_opts(&path(collection, name), head).await {
            // Reading reports that.
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(found?.extensions.get::<s3::Expiry>().map(|it| it.0.clone())),
        }
    }

    /// The name and length of each of a collection's files.
    pub(crate) async fn files(&self, collection: &str) -> Result<BTreeMap<String, u64>> {
        if let Some(folder) = self.folder_of(collection) {
            return folder::files(&folder, "").with_context(|| format!("can't list {}", folder.display()));
        }
        let files = self.store().await?.list_with_delimiter(Some(&Path::from(collection))).await?.objects;
        Ok(files.iter().map(|it| (it.location.filename().unwrap_or_default().to_owned(), it.size)).collect())
    }

    /// Deletes a file that no manifest lists. That cancels a conditional upload to it, and one that `is_noted` is aborted first.
    pub(crate) async fn delete_leftover(&self, collection: &str, name: &str, is_noted: bool) -> Result<()> {
        let is_there = match &self.place().await?.bucket {
            _ if !is_noted => true,
            Some(bucket) => multipart::cancel(bucket, &path(collection, name))
                .await
                .with_context(|| format!("can't abort the multipart upload of {collection}/{name}"))?,
            // The folder is a copy of a bucket.
            None => self.delete(collection, &note_of(name)).await.and(self.has(collection, name).await)?,
        };
        if is_there { self.delete(collection, name).await } else { Ok(()) }
    }

    pub(crate) async fn delete(&self, collection: &str, name: &str) -> Result<()> {
        let deleted: Result<()> = match self.folder_of(collection) {
            Some(folder) => folder::delete(&folder.join(name)).map_err(Into::into),
            None => match self.store().await?.delete(&path(collection, name)).await {
                // A try whose answer was lost has deleted it.
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => deleted.map_err(Into::into),
            },
        };
        deleted.with_context(|| format!("can't delete {collection}/{name}"))
    }

    pub(crate) async fn put(&self, collection: &str, name: &str, bytes: impl Into<PutPayload>) -> Result<()> {
        let bytes: PutPayload = bytes.into();
        let put = match self.folder_of(collection).map(|folder| folder.join(name)) {
            Some(file) => self.put_in_folder(file, bytes, folder::publish).await,
            None => self
                .uploads
                .put(self.store().await?, &path(collection, name), bytes)
                .await
                .map_err(Into::into),
        };
        put.with_context(|| format!("can't write {collection}/{name}"))
    }

    /// Publishing is a step of its own, so that a put which is given up during a slow write leaves no file.
    pub(crate) async fn put_in_folder(
        &self,
        file: PathBuf,
        bytes: PutPayload,
        publish: fn(tempfile::TempPath, &std::path::Path) -> std::io::Result<()>,
    ) -> Result<()> {
        // A draft deletes itself.
        let draft = self.make_within_root(file.clone(), folder::draft, |_| Ok(())).await?;
        let draft = tokio::task::spawn_blocking(move || folder::fill(draft, bytes.as_ref())).await??;
        Ok(tokio::task::spawn_blocking(move || publish(draft, &file)).await??)
    }

    /// Stores a file with documents, so that it can't appear after another backup has cleared the folder. In a local
    /// folder, the file's draft sees to that.
    pub(crate) async fn put_run_file(&self, collection: &str, name: &str, bytes: PutPayload) -> Result<()> {
        let Some(bucket) = self.place().await?.bucket.as_deref() else {
            return self.put(collection, name, bytes).await;
        };
        // It has the form of a draft's name, so a backup deletes it.
        let probe = path(collection, &format!("{DRAFT}-{:016x}", rand::random::<u64>()));
        let (uploads, file) = (&*self.uploads, &path(collection, name));
        let is_stored = async {
            match self
                .needs_multipart
                .get_or_try_init(|| multipart::is_needed(bucket, uploads, &probe))
                .await?
            {
                true => multipart::put(bucket, uploads, file, bytes).await,
                false => uploads.put_cancellably(bucket, file, bytes).await,
            }
        };
        ensure!(is_stored.await.with_context(|| format!("can't write {collection}/{name}"))?, Overtaken);
        Ok(())
    }

    /// A file in a folder is read in one piece.
    async fn read(&self, file: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        let store = self.store().await?;
        Ok(match self.is_object_store() {
            true => s3::download(store, file, range).await?,
            false => store.get_opts(file, GetOptions::new().with_range(range)).await?.bytes().await?,
        })
    }

    pub(crate) fn folder_of(&self, collection: &str) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(collection))
    }

    /// Reads a range of a file. If that is encrypted, the range is of its plain bytes.
    pub(crate) async fn get_range(
        &self,
        collection: &str,
        name: &str,
        range: Range<u64>,
        is_encrypted: bool,
    ) -> Result<Bytes> {
        let file = path(collection, name);
        let length = range.end - range.start;
        let bytes = if range.is_empty() {
            Bytes::new()
        } else if is_encrypted {
            let [start, stretch] =
                [0..MAX_HEADER_BYTES, stretch_for(&range)].map(|it| self.read(&file, Some(it)));
            let ((start, stretch), identities) = (tokio::try_join!(start, stretch)?, self.identities.clone());
            tokio::task::spawn_blocking(move || identities.decrypt_range(&start, &stretch, range))
                .await??
                .into()
        } else {
            self.read(&file, Some(range)).await?
        };
        ensure!(bytes.len() as u64 == length, "it ends too early");
        Ok(bytes)
    }

    pub(crate) async fn get(&self, collection: &str, name: &str) -> Result<Option<Vec<u8>>> {
        match self.read(&path(collection, name), None).await {
            Err(error) if matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. })) => {
                Ok(None)
            }
            found => Ok(Some(found?.into())),
        }
    }
}

/// A location without the slashes and dots that make no difference.
pub fn normalized(location: &str) -> String {
    match location.strip_prefix("s3://") {
        Some(rest) => {
            format!("s3://{}", Vec::from_iter(rest.split('/').filter(|it| !it.is_empty())).join("/"))
        }
        None => PathBuf::from_iter(std::path::Path::new(location).components()).display().to_string(),
    }
}

/// Whether an operation has failed because the archive's store did.
pub fn is_of_store(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| cause.is::<object_store::Error>())
}

/// The folders that may be a collection's.
async fn folders_in(store: &dyn ObjectStore, folder: Option<&std::path::Path>) -> Result<Vec<String>> {
    let mut names: Vec<String> = match folder {
        Some(folder) => folder::folders(folder)?,
        None => store.list_with_delimiter(None).await?.common_prefixes.iter().map(Path::to_string).collect(),
    };
    names.retain(|name| may_name_a_collection(name));
    names.sort();
    Ok(names)
}

async fn has_manifests(store: &dyn ObjectStore) -> Result<bool> {
    for name in folders_in(store, None).await? {
        match store.head(&path(&name, MANIFEST)).await {
            Err(object_store::Error::NotFound { .. }) => {}
            found => return Ok(found.map(|_| true)?),
        }
    }
    Ok(false)
}

pub(crate) fn path(collection: &str, name: &str) -> Path {
    Path::from_iter([collection, name])
}

/// An archive may share its folder with others, such as the `lost+found` of a volume.
fn may_name_a_collection(name: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    name.bytes().all(is_plain) && !name.starts_with('.')
}
