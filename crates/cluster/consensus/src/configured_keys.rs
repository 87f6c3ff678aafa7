//! Lets a node that has yet to learn the root and monitor keys from the log ask the others about its own.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::Digest;

use crate::Log;
use crate::message::LogRequest;

impl Log {
    /// Takes the hashes of the root and monitor keys that this node accepts.
    pub fn set_configured_keys(&self, keys: BTreeSet<Digest>) {
        *self.context.configured_keys.lock() = keys;
    }

    /// It is `None` if this node has no keys.
    pub(crate) fn uses_key(&self, hash: Digest) -> Option<bool> {
        let keys = self.context.configured_keys.lock();
        (!keys.is_empty()).then(|| keys.contains(&hash))
    }

    /// Whether at least half of the other nodes that answer use the key. It is `None` if none does.
    pub async fn others_use_key(&self, hash: Digest, timeout: Duration) -> Option<bool> {
        let context = &self.context;
        let mut others = &context.contacts() | &context.bystanders();
        others.remove(&context.me);
        let ask = |node| context.ask::<bool>(node, LogRequest::UsesKey(hash), timeout);
        let answers = Vec::from_iter(join_all(others.into_iter().map(ask)).await.into_iter().flatten());
        (!answers.is_empty()).then(|| 2 * answers.iter().filter(|&&it| it).count() >= answers.len())
    }
}
