//! Lets a new node ask whether the others still use a root or monitor key that was copied into its configuration.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tideline_model::Digest;

use crate::Log;
use crate::message::LogRequest;

impl Log {
    /// Takes the hashes in this node's configuration, each with whether it is known to be in use.
    pub fn set_configured_keys(&self, keys: BTreeMap<Digest, bool>) {
        *self.context.configured_keys.lock() = keys;
    }

    /// It is `None` if this node has no keys, or has yet to confirm that one itself.
    pub fn uses_key(&self, hash: Digest) -> Option<bool> {
        let keys = self.context.configured_keys.lock();
        match keys.get(&hash) {
            Some(is_confirmed) => is_confirmed.then_some(true),
            None => (!keys.is_empty()).then_some(false),
        }
    }

    /// A removed node doesn't answer, since nobody keeps its keys up to date.
    pub(crate) fn answer_about_key(&self, hash: Digest) -> Option<bool> {
        self.uses_key(hash).filter(|_| !self.cluster_state().has_removed(self.context.me))
    }

    /// Whether another node uses the key. It is `None` if none can say.
    pub async fn others_use_key(&self, hash: Digest, timeout: Duration) -> Option<bool> {
        let context = &self.context;
        let mut others = &context.contacts() | &context.bystanders();
        others.remove(&context.me);
        let ask = |node| context.ask::<bool>(node, LogRequest::UsesKey(hash), timeout);
        let (mut replies, mut verdict) = (FuturesUnordered::from_iter(others.into_iter().map(ask)), None);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(true) => return Some(true),
                Ok(false) => verdict = Some(false),
                Err(_) => {}
            }
        }
        verdict
    }
}
