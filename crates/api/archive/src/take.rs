//! The one path by which a cluster takes a backup. A restore, an opening, a follower and a promotion differ only in their first
//! step, so none can leave out the holds or the idempotency keys.

use anyhow::{Context, Result, bail};
use tideline_api::{BeginRestore, CollectionState, Ending};
use tideline_client::{CollectionBody, Failover, Failure};
use tideline_model::{Error, ErrorCode};

use crate::fill::{Filled, fill};
use crate::keys::{self, KeyCheck};
use crate::plan::{Progress, take_step};
use crate::reader::{BadKeys, Reader};
use crate::trust::Trust;
use crate::wire::Step;

#[derive(Clone, Default)]
pub struct RestoreOptions {
    /// The default is the archive's.
    pub shards: Option<u32>,
    /// The default is that of a new collection.
    pub replicas: Option<u32>,
    /// Leaves out the archive's idempotency keys, so that a write which is sent again takes effect again.
    pub without_idempotency_keys: bool,
    /// Restores a collection whose last writes are elsewhere, or whose ending is damaged. Likewise for keys and grants that are
    /// newer than the documents.
    pub allows_outdated: bool,
    pub trust: Trust,
    pub progress: Progress,
}

pub(crate) struct Taking<'a> {
    pub nodes: &'a Failover,
    pub reader: &'a Reader,
    /// The backup's ending, unless the cluster has its holds already.
    pub ending: Option<&'a Ending>,
    /// Whether the documents stay in the archive.
    pub stays_closed: bool,
    pub options: &'a RestoreOptions,
}

impl Taking<'_> {
    /// `begin` makes the backup the collection's goal, and describes the collection. Any step may be repeated.
    pub async fn run(&self, begin: impl Future<Output = Result<CollectionBody>>) -> Result<Filled> {
        let Self { nodes, reader, options, .. } = self;
        let (name, keys) = (&reader.seal().collection, self.keys().await?);
        reader.require_files().await?;
        if !reader.archive.note_reading(nodes).await? && self.closing().is_some() {
            let message = "it was closed, and nodes of release 0.9.0 can't take that from this command. Upgrade them first, or \
                           use that release's command";
            bail!(Failure::Refused(Error::new(ErrorCode::Conflict, message)));
        }
        let mut begun = begin.await?;
        self.take_holds(begun.follows.is_some()).await?;
        if self.stays_closed {
            return self.close(&begun).await.map(|()| Filled::default());
        }
        if begun.follows.is_some() && begun.state == CollectionState::Closed {
            begun = take_step(nodes, name, &Step::OpenFollower).await?;
        }
        let unfinished = match begun.state {
            _ if begun.follows.is_some() => format!("{name} has not taken its newest backup"),
            CollectionState::Opening => {
                format!("the opening of {name} has not ended: repeat it, or close {name} again")
            }
            _ if begun.restoring => {
                format!("{name} is only partly restored, and stays closed until a restore finishes")
            }
            _ => return Ok(Filled::default()),
        };
        fill(nodes, reader, keys, options.progress.clone()).await.context(unfinished)
    }

    fn closing(&self) -> Option<&Ending> {
        self.ending.filter(|it| it.closure.is_some())
    }

    /// They are read first, so that a lack of them leaves the cluster as it is.
    async fn keys(&self) -> Result<Option<KeyCheck>> {
        let Self { reader, options, .. } = self;
        if self.stays_closed {
            return Ok(None);
        }
        reader.require_identity().await?;
        if options.without_idempotency_keys || keys::have_ended(reader.stored_seal()) {
            return Ok(None);
        }
        let file = reader.idempotency_keys().await;
        let check =
            file.and_then(|file| file.map(|file| KeyCheck::new(file, reader.signs_files())).transpose());
        check.context(BadKeys).context("only --without-idempotency-keys restores this archive")
    }

    /// They come before the documents, which are thus never without them.
    pub async fn take_holds(&self, is_follower: bool) -> Result<()> {
        let Some(ending) = self.closing() else { return Ok(()) };
        let is_trusted = self.options.trust.is_in_use(self.nodes, &ending.signer, &ending.signature);
        let only_adds = !is_follower && !is_trusted.await?;
        let (seal, ending) = (self.reader.seal().clone().into(), ending.clone().into());
        let step = Step::TakeHolds { seal, ending, only_adds };
        take_step(self.nodes, &self.reader.seal().collection, &step).await.map(drop)
    }

    async fn close(&self, begun: &CollectionBody) -> Result<()> {
        let (nodes, seal) = (self.nodes, self.reader.seal());
        // A collection without writes is whole as soon as it exists.
        if begun.state == CollectionState::Open && !begun.restoring {
            take_step(nodes, &seal.collection, &Step::BeginClosing).await?;
        }
        let close = Step::Close {
            seal: seal.clone().into(),
            archive: self.reader.archive.address()?,
            id: None,
            ending: None,
        };
        take_step(nodes, &seal.collection, &close).await.map(drop)
    }

    /// What a cluster needs to make the collection.
    pub async fn beginning(&self) -> Result<BeginRestore> {
        let mut seal = self.reader.seal().clone();
        if let Some(file) = self.reader.scope_chains().await? {
            seal.scope_chains = Some(String::from_utf8(file)?);
        }
        Ok(BeginRestore { seal, shards: self.options.shards, replicas: self.options.replicas })
    }
}
