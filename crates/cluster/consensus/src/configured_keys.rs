//! Lets a node that can't learn the root and monitor keys from the log ask the others about its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use tideline_model::{Digest, Error, ErrorCode, Result};
use tideline_state::{ConfiguredKey, Succession};

use crate::Log;
use crate::liveness::CUT_OFF_AFTER;
use crate::message::LogRequest;

type Successions = BTreeMap<ConfiguredKey, Succession>;

impl Log {
    /// Takes the hashes of the root and monitor keys that this node accepts, and all that it knows them to have had.
    pub fn set_configured_keys(&self, keys: BTreeSet<Digest>, successions: Successions) {
        *self.context.configured_keys.lock() = keys;
        *self.context.successions.lock() = successions;
    }

    pub(crate) fn has_replaced_key(&self, hash: Digest) -> bool {
        self.context.successions.lock().values().any(|it| it.replaced().contains(&hash))
    }

    /// What each other node that answers knows of the keys.
    pub async fn successions_elsewhere(&self, timeout: Duration) -> Vec<Successions> {
        self.ask_others(|| LogRequest::Successions, timeout).await
    }

    /// It is `None` if this node has no keys.
    pub(crate) fn uses_key(&self, hash: Digest) -> Option<bool> {
        let keys = self.context.configured_keys.lock();
        (!keys.is_empty()).then(|| keys.contains(&hash))
    }

    /// Whether at least half of the other nodes that answer use the key. It is `None` if none does.
    pub async fn others_use_key(&self, hash: Digest, timeout: Duration) -> Option<bool> {
        let answers: Vec<bool> = self.ask_others(|| LogRequest::UsesKey(hash), timeout).await;
        (!answers.is_empty()).then(|| 2 * answers.iter().filter(|&&it| it).count() >= answers.len())
    }

    /// Whether this node is cut off from the log, and another knows that the key has been replaced. That is for good, so
    /// one node's word is enough.
    pub async fn has_missed_replacement(&self, hash: Digest, timeout: Duration) -> bool {
        self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_none()
            && self.ask_others(|| LogRequest::HasReplacedKey(hash), timeout).await.contains(&true)
    }

    /// Fails unless as many nodes as make a majority of the voters know of no replacement of this key. A force needs
    /// that many anyway, but would wait for them, and so take effect beside a node that has come back and knows better.
    pub async fn require_unreplaced(&self, hash: Digest, timeout: Duration) -> Result<()> {
        let present = 1 + self.ask_others::<bool>(|| LogRequest::HadApiKeys, timeout).await.len();
        if 2 * present <= self.voter.get().map_or(0, |voter| voter.known_voters()) {
            let message = "this node was not forced: too few others answer to confirm the key. Start a majority of the \
                           voters, on empty disks if need be";
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        match self.has_missed_replacement(hash, timeout).await {
            true => Err(Error::new(ErrorCode::Unauthorized, "this key has been replaced")),
            false => Ok(()),
        }
    }

    async fn ask_others<T: DeserializeOwned>(
        &self,
        request: impl Fn() -> LogRequest,
        timeout: Duration,
    ) -> Vec<T> {
        let context = &self.context;
        let mut others = &context.contacts() | &context.bystanders();
        others.remove(&context.me);
        let ask = |node| context.ask::<T>(node, request(), timeout);
        join_all(others.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
