//! The node's signing key. The secret never leaves the node; the public half is in the cluster state for
//! good before it signs anything.
//!
//! `signing-key`, beside the node's marks, is the 32 bytes of an Ed25519 seed. A node that has lost
//! the file, or whose key was retired, simply makes another.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{NodeId, Result};
use tideline_runtime::{Disk, Env};
use tideline_signature::SecretKey;
use tideline_state::Command;

const FILE: &str = "signing-key";
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct ReceiptSigner {
    env: Env,
    bootstrap_disk: Arc<dyn Disk>,
    log: Arc<Log>,
    me: NodeId,
    /// Every search reads it, so its lock must not be an async one: see `journal/the-door.md`.
    key: Mutex<Option<Arc<SecretKey>>>,
    replacing: tokio::sync::Mutex<()>,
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
        });
        tokio::spawn(signer.clone().register_key());
        signer
    }

    /// The key to sign with. After a fresh read of the log, it is none that was retired before that.
    pub async fn key(&self) -> Result<Arc<SecretKey>> {
        let key = match self.held() {
            Some(key) => key,
            None => self.replace().await,
        };
        if self.log.cluster_state().signer(&key.public()).is_none() {
            self.log.commit(Command::AddSigner { key: key.public(), node: self.me }).await??;
        }
        Ok(key)
    }

    fn held(&self) -> Option<Arc<SecretKey>> {
        let key = self.key.lock().clone();
        key.filter(|key| !self.is_retired(key))
    }

    fn is_retired(&self, key: &SecretKey) -> bool {
        let cluster_state = self.log.cluster_state();
        cluster_state.signer(&key.public()).is_some_and(|signer| cluster_state.is_retired(signer))
    }

    /// Takes the saved key, or a new one if that is lost or retired.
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

    /// Spares the first search a commit, and lets the list of keys be complete before any receipt.
    async fn register_key(self: Arc<Self>) {
        _ = self.log.changes().wait_for(|cluster_state| cluster_state.node(self.me).is_some()).await;
        while let Err(error) = self.key().await {
            self.env.failures.report("enrol_signing_key", &error);
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn load(&self) -> Option<Arc<SecretKey>> {
        let bootstrap_disk = self.bootstrap_disk.clone();
        let read = self.env.blocking(move || bootstrap_disk.read(FILE)).await;
        let saved = read.inspect_err(|error| tracing::warn!(%error, "can't read the signing key")).ok()??;
        let seed = saved[..].try_into().ok()?;
        Some(Arc::new(SecretKey::from_seed(&seed)))
    }

    async fn make(&self) -> Arc<SecretKey> {
        let words: [[u8; 8]; 4] = std::array::from_fn(|_| self.env.random().to_le_bytes());
        let bootstrap_disk = self.bootstrap_disk.clone();
        let seed = words.as_flattened().try_into().expect("32 bytes");
        let key = Arc::new(SecretKey::from_seed(&seed));
        if let Err(error) = self.env.blocking(move || bootstrap_disk.replace(FILE, &seed)).await {
            tracing::warn!(%error, "can't save the signing key, so the next start will make another");
        }
        key
    }
}
