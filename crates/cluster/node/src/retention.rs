//! The administrator's operations on a collection's history: purges, legal holds, restores, and the rotation
//! of signing keys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Change, DocId, Error, Result, Snapshot, Write};
use tideline_signature::PublicKey;
use tideline_state::{ClusterState, Collection, CollectionSpec, Command, Origin};
use tokio::time::timeout;

use crate::Node;

const NEW_KEYS_WITHIN: Duration = Duration::from_secs(5);

impl Node {
    /// Deletes the documents, and at once hides all their old versions too. Replicas erase them from their
    /// disks soon afterwards, and [`Collection::erasing`] tells which have yet to. A purge is refused under a
    /// legal hold.
    pub async fn purge(&self, collection: &str, ids: BTreeSet<DocId>) -> Result<Snapshot> {
        if ids.is_empty() {
            return Err(Error::invalid("ids: name at least one"));
        }
        // Before version 4, only a command that was never sent is refused for sure.
        self.collection(collection).await?.require_no_hold()?;
        let write = Write { changes: ids.into_iter().map(Change::Purge).collect() };
        self.replication.write(collection, write, None).await
    }

    pub async fn place_hold(&self, collection: &str, label: String) -> Result<()> {
        let collection = self.collection(collection).await?.id;
        self.commit(Command::PlaceHold { collection, label }).await.map(drop)
    }

    /// Releases a legal hold. It also succeeds if there is no such hold.
    pub async fn release_hold(&self, collection: &str, label: String) -> Result<()> {
        let collection = self.collection(collection).await?;
        let Some(&placed_at) = collection.holds.get(&label) else { return Ok(()) };
        self.commit(Command::ReleaseHold { collection: collection.id, label, placed_at }).await.map(drop)
    }

    /// Retires all signing keys. Every node makes a new one before it signs another receipt. This waits for the
    /// new keys of the nodes that are up, so that a list or a backup which is taken next has them.
    pub async fn rotate_signers(&self) -> Result<()> {
        let seen = self.log.read_index().await?.position();
        self.commit(Command::RotateSigners { seen }).await?;
        let is_complete = |cluster_state: &Arc<ClusterState>| {
            cluster_state.nodes_without_signer().all(|node| !self.log.seems_alive(node.spec.id))
        };
        _ = timeout(NEW_KEYS_WITHIN, self.log.changes().wait_for(is_complete)).await;
        Ok(())
    }

    /// Creates the collection that an archive is restored into. If a restore of the same archive was
    /// interrupted, this returns its collection.
    pub async fn begin_restore(
        &self,
        spec: CollectionSpec,
        origin: Origin,
        sealed_by: Option<PublicKey>,
    ) -> Result<Arc<Collection>> {
        spec.schema.check()?;
        let cluster_state = self.log.read_index().await?;
        let seen = cluster_state.position();
        self.commit_creation(&cluster_state, spec, |spec| Command::BeginRestore {
            spec,
            seen,
            origin: origin.clone(),
            sealed_by,
        })
        .await
    }
}
