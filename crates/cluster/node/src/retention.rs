//! An administrator's calls on a collection's history.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{Change, DocId, Error, Result, Snapshot, Write};
use tideline_state::{Collection, CollectionSpec, Command, Origin};

use crate::Node;

impl Node {
    /// Deletes the documents and withholds all their versions at once. Replicas erase them from their
    /// disks soon after: see [`Collection::erasing`]. Refused under a legal hold.
    pub async fn purge(&self, collection: &str, ids: BTreeSet<DocId>) -> Result<Snapshot> {
        if ids.is_empty() {
            return Err(Error::invalid("ids: name at least one"));
        }
        let write = Write { changes: ids.into_iter().map(Change::Purge).collect() };
        self.replication.write(collection, write, None).await
    }

    pub async fn place_hold(&self, collection: &str, label: String) -> Result<()> {
        let collection = self.collection(collection).await?.id;
        self.commit(Command::PlaceHold { collection, label }).await.map(drop)
    }

    /// Fine if there is no such hold.
    pub async fn release_hold(&self, collection: &str, label: String) -> Result<()> {
        let collection = self.collection(collection).await?;
        let Some(&placed_at) = collection.holds.get(&label) else { return Ok(()) };
        self.commit(Command::ReleaseHold { collection: collection.id, label, placed_at }).await.map(drop)
    }

    /// Every node makes a new key before it signs again.
    pub async fn rotate_signers(&self) -> Result<()> {
        let seen = self.log.read_index().await?.position();
        self.commit(Command::RotateSigners { seen }).await.map(drop)
    }

    /// Makes the collection that an archive is restored into, or finds the one that was begun.
    pub async fn begin_restore(&self, spec: CollectionSpec, origin: Origin) -> Result<Arc<Collection>> {
        spec.schema.check()?;
        let cluster_state = self.log.read_index().await?;
        let seen = cluster_state.position();
        self.commit_creation(&cluster_state, spec, |spec| Command::BeginRestore {
            spec,
            seen,
            origin: origin.clone(),
        })
        .await
    }
}
