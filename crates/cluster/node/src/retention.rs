//! The administrator's operations on a collection's history: purges, restores, and the rotation
//! of signing keys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use tideline_consensus::position_beyond;
use tideline_model::scope_chain::{MaskKey, ScopeChains};
use tideline_model::{Author, Change, CollectionId, Dated, DocId, Error, Result, Snapshot, Version, Write};
use tideline_replication::Conditions;
use tideline_signature::SecretKey;
use tideline_state::{
    ChainLink, ClusterState, Collection, CollectionSpec, Command, Credential, IdempotencyHash, KeptKey,
    KeyEnds, Origin, ScopeCommand,
};
use tokio::time::timeout;

use crate::Node;
use crate::late::require_undropped;
use crate::writes::as_write_error;

const NOTE_SEAL_WITHIN: Duration = Duration::from_secs(3);
const NEW_KEYS_WITHIN: Duration = Duration::from_secs(5);

impl Node {
    /// Deletes the documents, and at once hides all their old versions too. Replicas erase them from their
    /// disks soon afterwards, and [`Collection::erasing`] tells which have yet to. A purge is refused if a
    /// legal hold covers any of the versions.
    pub async fn purge(&self, collection: &str, ids: BTreeSet<DocId>) -> Result<Snapshot> {
        self.purge_by(None, collection, ids).await
    }

    /// Like [`Self::purge`], and records who asked for it.
    pub async fn purge_by(
        &self,
        by: Option<(Author, Option<Credential>)>,
        collection: impl Into<Dated<&str>>,
        ids: BTreeSet<DocId>,
    ) -> Result<Snapshot> {
        if ids.is_empty() {
            return Err(Error::invalid("ids: name at least one"));
        }
        let (name @ Dated(collection, _), (author, credential)) = (collection.into(), by.unzip());
        // The log would refuse it too, but only after its parts had been stored.
        let found = self.addressee(name).await?;
        found.require_writable()?;
        found.require_no_whole_hold()?;
        let ids = Vec::from_iter(ids);
        let check = |cluster_state| {
            self.require_unheld(cluster_state, collection, &ids).map_err(as_write_error).boxed()
        };
        let write = Write { changes: ids.iter().cloned().map(Change::Purge).collect(), author };
        let conditions = &Conditions {
            check: Some(&check),
            guard: Some(self.guard(name)),
            credential: credential.as_ref().and_then(Option::as_ref),
            ..Default::default()
        };
        self.replication.writer.write_if(collection, write, None, conditions).await
    }

    /// Returns [`ClusterState::key_salts`], and the next page of the collection's idempotency keys.
    pub async fn idempotency_keys(
        &self,
        collection: &str,
        after: Option<IdempotencyHash>,
    ) -> Result<(Vec<CollectionId>, Vec<KeptKey>)> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(collection)?;
        collection.require_history()?;
        Ok((cluster_state.key_salts(collection), self.log.keys(collection.id, after).await?))
    }

    /// Gives a collection that is being restored those of the keys whose writes are in its archive.
    pub async fn restore_idempotency_keys(
        &self,
        collection: impl Into<Dated<&str>>,
        salts: Vec<CollectionId>,
        mut keys: Vec<KeptKey>,
    ) -> Result<()> {
        let collection = self.addressee(collection.into()).await?;
        keys.retain(|key| key.ticks_left > 0 && Some(key.number) <= collection.restored_through());
        if keys.is_empty() {
            return Ok(());
        }
        let keys = self.log.new_keys_among(collection.id, keys).await?;
        self.commit(Command::RestoreKeys { collection: collection.id, salts, keys }).await.map(drop)
    }

    /// Records that the collection is being sealed as it is. A cluster that can't commit must still be backed up, so a
    /// failure only leaves that backup undecided once its key has been retired.
    pub async fn note_seal(&self, collection: &Collection) {
        let link = ChainLink { number: collection.last_write, chain: collection.chain };
        if collection.uid.is_some() && collection.sealed.last() != Some(&link) {
            let noted = timeout(NOTE_SEAL_WITHIN, self.commit(Command::NoteSeal(collection.id, link))).await;
            if !matches!(noted, Ok(Ok(_))) {
                tracing::warn!(collection = %collection.name, "a seal could not be recorded for the list of signers");
            }
        }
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

    /// Returns this node's signing key, and a current cluster state in which it is not retired.
    pub async fn key_in_use(&self) -> Result<(Arc<SecretKey>, Arc<ClusterState>)> {
        self.log.read_index().await?;
        // A rotation may come while the key is being registered.
        loop {
            let key = self.signer.key().await?;
            let cluster_state = self.log.cluster_state();
            if !cluster_state.signer(&key.public()).is_some_and(|signer| cluster_state.is_retired(signer)) {
                return Ok((key, cluster_state));
            }
        }
    }

    /// Has the log go on at numbers that the archive's cluster can't have given out, even since its backup. A restore then
    /// counts all that lie between as lost.
    pub(crate) async fn skip_apart_from(&self, origin: &Origin) -> Result<()> {
        let cluster_state = self.log.cluster_state();
        let is_apart = cluster_state.has_drawn() && cluster_state.position() > origin.through;
        // A draw beyond the room could pass the limit on restored numbers.
        let can_draw = origin.through < ClusterState::DRAWN_POSITIONS.end;
        if can_draw && !is_apart && !cluster_state.has_made(origin) {
            let unused = position_beyond(origin.through.max(cluster_state.position()), 1, self.env.random());
            self.commit(Command::SkipPast(unused)).await?;
        }
        Ok(())
    }

    /// Creates the collection that an archive is restored into. If a restore of the same archive was
    /// interrupted, this returns its collection, even if the archive has had a backup since.
    pub async fn begin_restore(
        &self,
        spec: impl Into<Dated<CollectionSpec>>,
        origin: Origin,
        key_ends: Arc<KeyEnds>,
        scope_chains: Option<ScopeChains>,
    ) -> Result<Arc<Collection>> {
        let Dated(spec, sent) = spec.into();
        spec.schema.check()?;
        let has_scopes = spec.schema.scoped_by().is_some();
        if origin.vague_through.is_some() {
            self.log.require_version(Version::V7, "an archive that goes back to release 0.6.0").await?;
        }
        self.keep_collection(Dated(&*spec.name, sent)).await?;
        let mut cluster_state = self.log.read_index().await?;
        let existing = cluster_state.any_collection(&spec.name).ok().cloned();
        let extended = existing.as_ref().filter(|it| it.can_go_on_to(&origin));
        let is_new = existing.is_none() || extended.is_some();
        // The key may have been retired because it was stolen, and must not sign for the archive's snapshots.
        if is_new && cluster_state.has_lost_a_rotation(&key_ends) {
            self.rotate_signers().await?;
            cluster_state = self.log.read_index().await?;
        }
        require_undropped(&cluster_state, Dated(&spec.name, sent))?;
        if is_new {
            self.skip_apart_from(&origin).await?;
        }
        let seen = cluster_state.position();
        let begin = |spec| Command::BeginRestore {
            spec,
            seen,
            origin: origin.clone(),
            sealed_by: None,
            key_ends: key_ends.clone(),
        };
        let collection = match extended {
            Some(extended) => {
                self.commit(begin(spec)).await?;
                self.log.cluster_state().collection_by_id(extended.id)?.clone()
            }
            None => self.commit_creation(spec, begin).await?,
        };
        if self.log.cluster_state().lacks_mask_key(&collection) {
            // An older archive has none. A new one is then in place before the first write.
            let new = || MaskKey { key: self.scope_chainer.new_secret(), since: origin.through };
            let key = scope_chains.map_or_else(new, |chains| chains.keys.mask_key());
            let command = ScopeCommand::RestoreMask { chain: origin.chain, key };
            self.commit(Command::ScopeChains(collection.id, command)).await?;
        } else if let Some(chains) =
            scope_chains.map(Arc::new).filter(|_| has_scopes && collection.scope_chains.is_none())
        {
            self.commit(Command::ScopeChains(
                collection.id,
                ScopeCommand::Restore { chain: origin.chain, chains },
            ))
            .await?;
        }
        self.replication.writer.note_restored(collection.id).await?;
        Ok(collection)
    }
}
