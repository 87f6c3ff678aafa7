//! The record at an archive's root, which gives it an id, so that a command changes only the archive that it expects.
//!
//! A path says nothing of what is behind it: without its mount it is an empty folder on the machine's own disk. So the
//! cluster's log remembers the ids that each location has had, and any other archive there is refused until it is called new.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_client::Failover;
use tideline_model::Digest;

use crate::encryption::Recipients;
use crate::record::{Expected, Root, VERSION, require_version};
use crate::series::{Newest, Overtaken};
use crate::store::{Archive, ROOT};

pub(crate) const ARCHIVE: &str = ".archive";
/// How many rivals may change the root during one command.
const MOST_TRIES: usize = 8;

/// Asks what the cluster knows of a location. The reply is a [`KnownArchives`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveRequest {
    pub location: String,
    /// The archive that is there, for the log to remember.
    pub id: Option<String>,
    /// The digest of the recipients that the command has named for it.
    pub recipients: Option<String>,
    /// Whether to refuse instead, if a node that may use this location sees another archive there.
    pub is_for_closing: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KnownArchives {
    /// The ids that the location has had, each with the digest of its recipients if the cluster has named any.
    pub ids: Vec<(String, Option<String>)>,
    /// Whether a collection is closed into the location, as it may be since before archives had ids.
    pub has_closed: bool,
}

impl Root {
    fn decode(record: &Newest) -> Result<Option<Self>> {
        let decode = |json: &[u8]| require_version(json).and_then(|()| Ok(serde_json::from_slice(json)?));
        let advice =
            || format!("{} is damaged: delete it, and back up with --new-archive", record.file_name(ARCHIVE));
        record.bytes.as_deref().map(decode).transpose().with_context(advice)
    }

    fn new() -> Self {
        Self {
            version: VERSION,
            id: format!("{:032x}", rand::random::<u128>()),
            recipients: Recipients::default(),
        }
    }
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
        let question =
            ArchiveRequest { location: self.address()?, id: None, recipients: None, is_for_closing };
        // The log comes first, since it learns an id only after the root has it.
        let known = from_version_7::ask(nodes, &question).await?;
        let (root, record) = self.settle_root(&known, recipients).await?;
        let logged = known.ids.into_iter().find(|it| it.0 == root.id).map(|it| it.1);
        let named = digest_of(recipients);
        if is_for_closing || logged.as_ref().is_none_or(|logged| named.is_some() && *logged != named) {
            let (id, recipients) = (Some(root.id.clone()), named.clone());
            from_version_7::ask(nodes, &ArchiveRequest { id, recipients, ..question }).await?;
        }
        self.first_id.get_or_init(|| root.id.clone());
        Ok(Expected {
            is_vouched_for: named.or(logged.flatten()) == digest_of(&root.recipients),
            root,
            record,
        })
    }

    /// Makes the root, or changes its recipients, if that is needed.
    async fn settle_root(&self, known: &KnownArchives, recipients: &Recipients) -> Result<(Root, Newest)> {
        for _ in 0..MOST_TRIES {
            let record = self.newest(ROOT, ARCHIVE).await?;
            let found = Root::decode(&record)?;
            self.require_known(found.as_ref(), known).await?;
            let mut root = found.clone().unwrap_or_else(Root::new);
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

    async fn require_known(&self, found: Option<&Root>, known: &KnownArchives) -> Result<()> {
        if self.is_called_new && self.first_id.get().is_none() {
            return Ok(());
        }
        let ids = BTreeSet::from_iter(known.ids.iter().map(|it| &it.0).chain(self.first_id.get()));
        let is_expected = match found {
            _ if !ids.is_empty() => found.is_some_and(|root| ids.contains(&root.id)),
            None if known.has_closed => !self.contents_of(self.folders().await?).await?.0.is_empty(),
            _ => true,
        };
        ensure!(
            is_expected,
            "{} {} that this cluster has used there, and was left as it was. Is it mounted? If you have emptied or replaced it, \
             give --new-archive once",
            self.location,
            if found.is_some() { "holds another archive than any" } else { "lacks the archive" }
        );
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
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => Ok(KnownArchives::default()),
            known => known,
        }
    }
}
