//! The node's signing key. The secret never leaves the node; the public half is in the ledger for
//! good before it signs anything.
//!
//! `signing-key`, beside the node's marks, is the 32 bytes of an Ed25519 seed. A node that has lost
//! the file, or whose key was retired, simply makes another.

use std::sync::Arc;
use std::time::Duration;

use tideline_consensus::Log;
use tideline_host::{Disk, Host};
use tideline_ledger::Command;
use tideline_model::{NodeId, Result};
use tideline_signature::SecretKey;
use tokio::sync::Mutex;

const FILE: &str = "signing-key";
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Notary {
    host: Host,
    marks: Arc<dyn Disk>,
    log: Arc<Log>,
    me: NodeId,
    key: Mutex<Option<Arc<SecretKey>>>,
}

impl Notary {
    pub(crate) fn start(host: Host, marks: Arc<dyn Disk>, log: Arc<Log>, me: NodeId) -> Arc<Self> {
        let notary = Arc::new(Self { host, marks, log, me, key: Mutex::default() });
        tokio::spawn(notary.clone().enrol());
        notary
    }

    /// The key to sign with. After a fresh read of the log, it is none that was retired before that.
    pub async fn key(&self) -> Result<Arc<SecretKey>> {
        let mut held = self.key.lock().await;
        let mut key = match held.clone() {
            Some(key) => key,
            None => held.insert(self.load().await).clone(),
        };
        let ledger = self.log.ledger();
        if ledger.signer(&key.public()).is_some_and(|signer| ledger.is_retired(signer)) {
            key = held.insert(self.make().await).clone();
        }
        drop(held);
        if ledger.signer(&key.public()).is_none() {
            self.log.commit(Command::AddSigner { key: key.public(), node: self.me }).await??;
        }
        Ok(key)
    }

    /// Spares the first search a commit, and lets the list of keys be complete before any receipt.
    async fn enrol(self: Arc<Self>) {
        _ = self.log.changes().wait_for(|ledger| ledger.node(self.me).is_some()).await;
        while self.key().await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn load(&self) -> Arc<SecretKey> {
        let marks = self.marks.clone();
        let seed = self.host.blocking(move || marks.read(FILE).ok()??[..].try_into().ok()).await;
        match seed {
            Some(seed) => Arc::new(SecretKey::from_seed(&seed)),
            None => self.make().await,
        }
    }

    async fn make(&self) -> Arc<SecretKey> {
        let words: [[u8; 8]; 4] = std::array::from_fn(|_| self.host.random().to_le_bytes());
        let (marks, seed) = (self.marks.clone(), words.as_flattened().try_into().expect("32 bytes"));
        let key = Arc::new(SecretKey::from_seed(&seed));
        if let Err(error) = self.host.blocking(move || marks.replace(FILE, &seed)).await {
            tracing::warn!(%error, "can't save the signing key, so the next start will make another");
        }
        key
    }
}
