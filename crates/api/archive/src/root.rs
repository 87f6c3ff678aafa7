//! The record at an archive's root, which gives it an id, so that a command changes only the archive that it expects.
//!
//! A path says nothing of what is behind it: without its mount it is an empty folder on the machine's own disk. So the
//! cluster's log remembers the ids that each location has had, and any other archive there is refused until it is called new.
//! A mount point without its mount is a folder with a few stray files at most. One of those is refused too if an archive has been beneath it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_client::Failover;
use tideline_model::Digest;

use crate::encryption::Recipients;
use crate::folder;
use crate::manifest::MANIFEST;
use crate::record::{Expected, Root, VERSION, require_version};
use crate::series::{Newest, Overtaken};
use crate::store::{Archive, ROOT};

pub(crate) const ARCHIVE: &str = ".archive";
/// How many rivals may change the root during one command.
const MOST_TRIES: usize = 8;
/// A folder with more files, such as markers and the logs of jobs that missed their mount, is taken to be in use.
const MOST_STRAYS: usize = 256;

/// Asks what the cluster knows of a location. The reply is a [`KnownArchives`].
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveRequest {
    pub location: String,
    /// Its path without links, if that is another.
    pub real: Option<String>,
    /// The highest folder around it that has only stray files, and so may be a mount point without its mount.
    pub bare_folder: Option<String>,
    /// Whether the command takes a backup from there, for the log to remember.
    pub is_read: bool,
    /// The archive that is there, for the log to remember.
    pub id: Option<String>,
    /// The digest of the recipients that the command has named for it.
    pub recipients: Option<String>,
    /// Whether to refuse instead, if a node that may use this location sees another archive there.
    pub is_for_closing: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KnownArchives {
    /// The ids that each spelling of the location has had, each with the digest of its recipients if the cluster has named any.
    pub ids: Vec<Vec<(String, Option<String>)>>,
    /// Whether the cluster has written, read or closed into an archive there, or anywhere in the bare folder.
    pub is_used: bool,
    /// Whether it may have done so before it recorded that, and the doubt is reason enough to refuse a bare folder.
    pub may_be_used: bool,
    /// For a closing, the nearest folder around it that has had an archive beneath it.
    #[serde(default)]
    pub used_folder: Option<String>,
    /// The collections that are closed into one of those ids, each with that.
    #[serde(default)]
    pub homes: BTreeMap<String, String>,
    /// For each id there, the collections whose drops wait for that archive. There is no such list before cluster version 8.
    #[serde(default)]
    pub copies: Option<BTreeMap<String, BTreeSet<String>>>,
    /// Whether the node has not answered, since it lacks the route.
    #[serde(skip)]
    pub is_of_0_9: bool,
}

impl KnownArchives {
    fn only_id(&self) -> Option<&String> {
        let ids = BTreeSet::from_iter(self.ids.iter().flatten().map(|it| &it.0));
        ids.first().copied().filter(|_| ids.len() == 1)
    }
}

impl ArchiveRequest {
    pub fn spellings(&self) -> impl Iterator<Item = &String> {
        [&self.location].into_iter().chain(&self.real)
    }
}

impl Root {
    fn decode(record: &Newest) -> Result<Option<Self>> {
        let decode = |json: &[u8]| require_version(json).and_then(|()| Ok(serde_json::from_slice(json)?));
        let advice =
            || format!("{} is damaged: delete it, and back up with --new-archive", record.file_name(ARCHIVE));
        record.bytes.as_deref().map(decode).transpose().with_context(advice)
    }

    /// An archive that has lost only its root gets its id back, since drops would else wait for one that no backup reaches.
    fn new(lost_id: Option<&String>) -> Self {
        Self {
            version: VERSION,
            id: lost_id.cloned().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>())),
            recipients: Recipients::default(),
            other_disks: None,
        }
    }
}

/// This may read a whole tree, which is worth it only before a new archive gets an only copy.
fn has_lost_its_archives(folder: &str) -> bool {
    folder::is_bare(Path::new(folder), &mut { usize::MAX }, &[ARCHIVE, MANIFEST])
}

fn digest_of(recipients: &Recipients) -> Option<String> {
    (!recipients.is_empty())
        .then(|| Digest::of(&serde_json::to_vec(recipients).expect("plain data")).to_string())
}

impl Archive {
    /// An archive that only releases up to 0.9.0 have written has none.
    pub async fn root(&self) -> Result<Option<Root>> {
        Root::decode(&self.newest(ROOT, ARCHIVE).await?)
    }

    pub(crate) async fn id(&self) -> Result<Option<String>> {
        match self.expected.get() {
            Some(expected) => Ok(Some(expected.root.id.clone())),
            // A damaged root stops no restore.
            None => Ok(self.root().await.ok().flatten().map(|it| it.id)),
        }
    }

    /// Fails unless this is an archive that the cluster expects here, or the first. It must come before any change, and looks
    /// once until [`Self::afresh`]. Any `recipients` are those of the whole archive from now on.
    pub async fn expect(
        &self,
        nodes: &Failover,
        recipients: &Recipients,
        is_for_closing: bool,
    ) -> Result<()> {
        self.expected.get_or_try_init(|| self.look_at_root(nodes, recipients, is_for_closing)).await.map(drop)
    }

    async fn look_at_root(
        &self,
        nodes: &Failover,
        recipients: &Recipients,
        is_for_closing: bool,
    ) -> Result<Expected> {
        let question = ArchiveRequest { is_for_closing, ..self.question()? };
        // The log comes first, since it learns an id only after the root has it.
        let mut known = from_version_7::ask(nodes, &question).await?;
        let (root, record) = self.settle_root(&question, &known, recipients).await?;
        if let Some(folder) = self.folder_of(ROOT) {
            folder::unmark_as_made(&folder);
        }
        let of_root = |ids: &Vec<(String, Option<String>)>| {
            ids.iter().find(|it| it.0 == root.id).map(|it| it.1.clone())
        };
        let (logged, named) = (Vec::from_iter(known.ids.iter().map(of_root)), digest_of(recipients));
        let is_news = |it: &Option<_>| it.as_ref().is_none_or(|logged| named.is_some() && *logged != named);
        if is_for_closing || logged.iter().any(is_news) {
            let (id, recipients) = (Some(root.id.clone()), named.clone());
            known = from_version_7::ask(nodes, &ArchiveRequest { id, recipients, ..question }).await?;
        }
        self.first_id.get_or_init(|| root.id.clone());
        let earlier = known.ids.iter().flat_map(|ids| ids.iter().take_while(|it| it.0 != root.id));
        Ok(Expected {
            earlier_ids: earlier.map(|it| it.0.clone()).collect(),
            is_vouched_for: named.or(logged.into_iter().flatten().flatten().next())
                == digest_of(&root.recipients),
            logged_ids: known.ids.into_iter().flatten().map(|it| it.0).collect(),
            homes: known.homes,
            noted: known.copies.map(|mut it| it.remove(&root.id).unwrap_or_default()),
            root,
            record,
        })
    }

    /// The id of the expected archive, if the cluster's log has that.
    pub(crate) fn logged_id(&self) -> Option<String> {
        self.expected.get().and_then(|it| it.logged_ids.get(&it.root.id)).cloned()
    }

    /// Whether the log has yet to learn that this archive has some of the collection.
    pub(crate) fn is_unnoted_for(&self, name: &str) -> bool {
        self.expected.get().and_then(|it| it.noted.as_ref()).is_some_and(|it| !it.contains(name))
    }

    /// Has the cluster remember that there is an archive here, before it has written to that. Returns `false` if its nodes
    /// are of release 0.9.0.
    pub(crate) async fn note_reading(&self, nodes: &Failover) -> Result<bool> {
        if !self.is_noted_as_read.initialized() {
            let request = ArchiveRequest { is_read: true, ..self.question()? };
            // That is not remembered, since they may be upgraded while a follower runs.
            if from_version_7::ask(nodes, &request).await?.is_of_0_9 {
                return Ok(false);
            }
            _ = self.is_noted_as_read.set(());
        }
        Ok(true)
    }

    fn question(&self) -> Result<ArchiveRequest> {
        let (location, spell) = (self.address()?, |it: &Path| it.display().to_string());
        let real = self.folder_of(ROOT).and_then(|it| it.canonicalize().ok());
        Ok(ArchiveRequest {
            bare_folder: real
                .as_deref()
                .and_then(|it| folder::bare_around(it, MOST_STRAYS, &[ARCHIVE, MANIFEST]))
                .map(spell),
            real: real.as_deref().map(spell).filter(|it| *it != location),
            location,
            ..ArchiveRequest::default()
        })
    }

    /// Makes the root, or changes its recipients, if that is needed.
    async fn settle_root(
        &self,
        question: &ArchiveRequest,
        known: &KnownArchives,
        recipients: &Recipients,
    ) -> Result<(Root, Newest)> {
        for _ in 0..MOST_TRIES {
            let record = self.newest(ROOT, ARCHIVE).await?;
            let found = Root::decode(&record)?;
            self.require_known(found.as_ref(), question, known).await?;
            let mut root =
                found.clone().unwrap_or_else(|| Root::new(known.only_id().filter(|_| record.is_lost)));
            if !recipients.is_empty() {
                root.recipients = recipients.clone();
            }
            if found.as_ref() == Some(&root) && record.is_settled() {
                return Ok((root, record));
            }
            match self.append(ROOT, ARCHIVE, &record, serde_json::to_vec_pretty(&root)?).await {
                Err(error) if error.is::<Overtaken>() => {}
                appended => return Ok((root, appended?)),
            }
        }
        bail!(Overtaken)
    }

    async fn require_known(
        &self,
        found: Option<&Root>,
        question: &ArchiveRequest,
        known: &KnownArchives,
    ) -> Result<()> {
        if self.is_called_new && self.first_id.get().is_none() {
            return Ok(());
        }
        let ids = BTreeSet::from_iter(known.ids.iter().flatten().map(|it| &it.0).chain(self.first_id.get()));
        let is_expected = match found {
            _ if !ids.is_empty() => found.is_some_and(|root| ids.contains(&root.id)),
            None if known.is_used || known.used_folder.as_deref().is_some_and(has_lost_its_archives) => {
                !self.contents_of(self.folders().await?).await?.0.is_empty()
            }
            _ => true,
        };
        ensure!(
            is_expected,
            "{} {} that this cluster has used there, and was left as it was. Is it mounted? If you have emptied or replaced it, \
             give --new-archive once",
            self.location,
            if found.is_some() { "holds another archive than any" } else { "lacks the archive" }
        );
        // A folder that a command has made was no mount point.
        let in_doubt = question.bare_folder.as_ref().filter(|_| known.may_be_used);
        if let Some(bare) = in_doubt.filter(|it| !folder::is_marked_as_made(Path::new(it))) {
            bail!(
                "{bare} is empty or nearly so, as it would be without its mount, and nothing has recorded where this cluster's backups \
                 went before its upgrade. Is it mounted? If this is to be a new archive, give --new-archive once"
            );
        }
        Ok(())
    }

    /// Fails if the expected archive has gone since, as it does with its mount. A bucket has none.
    pub(crate) async fn require_root(&self) -> Result<()> {
        let Some((Expected { root, record, .. }, folder)) = self.expected.get().zip(self.folder_of(ROOT))
        else {
            return Ok(());
        };
        // To list the root for each of its collections would take quadratic time. This follows the path as writes do, whereas
        // `get` goes on reading where a link led at first.
        let file = folder.join(record.file_name(ARCHIVE));
        let found = tokio::task::spawn_blocking(|| std::fs::read(file)).await?;
        let is_there = found.is_ok_and(|it| record.bytes.as_deref() == Some(&it[..]))
            || self.root().await?.is_some_and(|now| now.id == root.id);
        ensure!(
            is_there,
            "{} no longer has the archive that this command began with. Is it mounted?",
            self.location
        );
        Ok(())
    }

    /// Makes something new in the archive's folder, and undoes that unless the root is still there. A look beforehand would
    /// not do, since the mount may go just after it. Whatever else is done under this path fails once the mount has gone.
    pub(crate) async fn make_within_root<T: Send + 'static>(
        &self,
        path: PathBuf,
        make: fn(&Path) -> io::Result<T>,
        undo: fn(&Path) -> io::Result<()>,
    ) -> Result<T> {
        let (made, path) = tokio::task::spawn_blocking(move || (make(&path), path)).await?;
        self.require_root().await.inspect_err(|_| _ = undo(&path))?;
        Ok(made?)
    }

    /// The root's recipients, unless the cluster has named others, or none.
    pub(crate) fn vouched_recipients(&self) -> Option<Recipients> {
        let Some(expected) = self.expected.get() else { return Some(Recipients::default()) };
        expected.is_vouched_for.then(|| expected.root.recipients.clone())
    }
}

mod from_version_7 {
    use tideline_model::ErrorCode;

    use super::{ArchiveRequest, Failover, KnownArchives};

    /// A node of release 0.9.0 lacks the route, and its cluster remembers nothing.
    pub async fn ask(nodes: &Failover, request: &ArchiveRequest) -> tideline_client::Result<KnownArchives> {
        match crate::plan::ask_cluster(nodes, ["backup", "archive"], request).await {
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => {
                Ok(KnownArchives { is_of_0_9: true, ..KnownArchives::default() })
            }
            known => known,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_kind_of_write_leaves_anything_beneath_a_mount_that_has_gone() {
        let machine = tempfile::tempdir().unwrap();
        let mount = machine.path().join("mount");
        let archive = Archive::create(mount.to_str().unwrap()).unwrap();
        let (question, known, recipients) = Default::default();
        let (root, record) = archive.settle_root(&question, &known, &recipients).await.unwrap();
        let (logged_ids, earlier_ids, homes) = Default::default();
        _ = archive.expected.set(Expected {
            root,
            record,
            is_vouched_for: true,
            earlier_ids,
            noted: None,
            logged_ids,
            homes,
        });
        std::fs::rename(&mount, machine.path().join("share")).unwrap();
        std::fs::create_dir(&mount).unwrap();

        let outcomes = [
            archive.put(ROOT, ".renewals", b"{}".to_vec()).await,
            archive.append(ROOT, ".access", &Newest::default(), b"keys".to_vec()).await.map(drop),
            archive.prepare("cases").await.map(drop),
        ];
        for outcome in outcomes {
            assert!(format!("{:#}", outcome.unwrap_err()).contains("Is it mounted?"));
        }
        assert_eq!(std::fs::read_dir(&mount).unwrap().count(), 0);
    }
}
