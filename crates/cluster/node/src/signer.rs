//! The key with which a node signs receipts.
//!
//! The secret key never leaves the node. The public key is committed to the cluster state before it signs
//! anything, and stays there for good, so that any node can verify the receipt years later.
//!
//! The file `signing-key`, on the node's bootstrap disk, holds the 32 bytes of an Ed25519 seed. A node that
//! has lost the file, or whose key was retired, simply makes a new key.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::{Disk, Env};
use tideline_signature::{PublicKey, SecretKey};
use tideline_state::Command;

const FILE: &str = "signing-key";
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Holds this node's signing key, and replaces it when it is retired.
pub struct ReceiptSigner {
    env: Env,
    bootstrap_disk: Arc<dyn Disk>,
    log: Arc<Log>,
    me: NodeId,
    /// Every search reads this. The lock must not be an async one, whose waiters would each have to be woken
    /// in turn on a busy node.
    key: Mutex<Option<Arc<SecretKey>>>,
    /// Held while a key is loaded or made, so that concurrent searches don't each make one.
    replacing: tokio::sync::Mutex<()>,
    /// The last key that this start has made.
    made: Mutex<Option<PublicKey>>,
}

impl ReceiptSigner {
    pub(crate) fn start(env: Env, bootstrap_disk: Arc<dyn Disk>, log: Arc<Log>, me: NodeId) -> Arc<Self> {
        let signer = Arc::new(Self {
            env,
            bootstrap_disk,
            log,
            me,
            key: Default::default(),
            replacing: Default::default(),
            made: Default::default(),
        });
        tokio::spawn(signer.clone().keep_key_registered());
        signer
    }

    /// Returns the key to sign with. If the caller has just read the log, this is never a key that was
    /// retired before that read.
    pub async fn key(&self) -> Result<Arc<SecretKey>> {
        self.log.require_member()?;
        loop {
            let key = match self.held() {
                Some(key) => key,
                None => self.replace().await,
            };
            if self.log.cluster_state().signer(&key.public()).is_none() {
                self.register(&key).await?;
            }
            if !self.is_retired(&key) {
                return Ok(key);
            }
        }
    }

    async fn register(&self, secret: &SecretKey) -> Result<()> {
        let (key, node) = (secret.public(), self.me);
        // The log would refuse the key as `not_found`, which a client takes for a final answer to its search.
        if self.log.cluster_state().node(node).is_none() {
            let message = format!("node {node} is waiting for its place in the cluster");
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        let mut command = Command::AddSigner { key, node };
        if *self.made.lock() != Some(key) {
            let cluster_state = self.log.read_index().await?;
            // The log has lost the saved key, which may be older than the last rotation. If the node has registered
            // another key since that rotation, the saved one replaced it, and so is newer still.
            let is_awaited = cluster_state.nodes_without_signer().any(|it| it.spec.id == node);
            let is_retired = is_awaited && cluster_state.rotated_at().is_some();
            if self.is_retired(secret) {
                return Ok(());
            }
            command = Command::AddSavedSigner { key, node, seen: cluster_state.position(), is_retired };
        }
        self.log.commit(command).await??;
        Ok(())
    }

    fn held(&self) -> Option<Arc<SecretKey>> {
        let key = self.key.lock().clone();
        key.filter(|key| !self.is_retired(key))
    }

    fn is_retired(&self, key: &SecretKey) -> bool {
        let (cluster_state, key) = (self.log.cluster_state(), key.public());
        match cluster_state.signer(&key) {
            Some(signer) => cluster_state.is_retired(signer),
            // This node may have missed a rotation in a lost log, of which only a restored archive tells.
            None => {
                let mut ends = cluster_state.all_collections().filter_map(|it| it.key_ends.get(&key));
                ends.any(|end| end.retired_at.is_some())
            }
        }
    }

    /// Loads the saved key, or makes a new one if that is missing or retired.
    async fn replace(&self) -> Arc<SecretKey> {
        let _guard = self.replacing.lock().await;
        if let Some(key) = self.held() {
            return key;
        }
        let key = match self.load().await.filter(|key| !self.is_retired(key)) {
            Some(key) => key,
            None => self.make().await,
        };
        self.key.lock().insert(key).clone()
    }

    /// Makes a new key after each rotation, without waiting for something to sign.
    async fn keep_key_registered(self: Arc<Self>) {
        loop {
            let rotated_at = self.log.cluster_state().rotated_at();
            self.clone().register_key().await;
            _ = self.log.changes().wait_for(|cluster_state| cluster_state.rotated_at() != rotated_at).await;
        }
    }

    /// Registers the key as soon as the node has joined. That spares the first search a commit, and makes the
    /// list of keys complete before any receipt exists.
    async fn register_key(self: Arc<Self>) {
        _ = self.log.changes().wait_for(|cluster_state| cluster_state.node(self.me).is_some()).await;
        while let Err(error) = self.key().await {
            self.env.failures.report("enrol_signing_key", &error);
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn load(&self) -> Option<Arc<SecretKey>> {
        let bootstrap_disk = self.bootstrap_disk.clone();
        let read = self.env.blocking(move || read_key(&*bootstrap_disk)).await;
        read.inspect_err(|error| tracing::warn!(%error, "can't read the signing key")).ok()?.map(Arc::new)
    }

    async fn make(&self) -> Arc<SecretKey> {
        let words: [[u8; 8]; 4] = std::array::from_fn(|_| self.env.random().to_le_bytes());
        let bootstrap_disk = self.bootstrap_disk.clone();
        let seed = words.as_flattened().try_into().expect("32 bytes");
        let key = Arc::new(SecretKey::from_seed(&seed));
        *self.made.lock() = Some(key.public());
        if let Err(error) = self.env.blocking(move || bootstrap_disk.replace(FILE, &seed)).await {
            tracing::warn!(%error, "can't save the signing key, so the next start will make another");
        }
        key
    }
}

fn read_key(disk: &dyn Disk) -> io::Result<Option<SecretKey>> {
    Ok(disk.read(FILE)?.and_then(|saved| Some(SecretKey::from_seed(saved[..].try_into().ok()?))))
}
