//! Reads a collection's idempotency keys for a backup. Only voters hold them.

use std::time::Duration;

use tideline_model::{CollectionId, Result};
use tideline_state::{IdempotencyHash, KeptKey};

use crate::Log;
use crate::message::{KeysWanted, LogRequest};

const TIMEOUT: Duration = Duration::from_secs(5);

impl Log {
    /// The next page of keys after the hash `after`, which is empty at the end. It is no older than this
    /// node's cluster state.
    pub async fn keys(
        &self,
        collection: CollectionId,
        after: Option<IdempotencyHash>,
    ) -> Result<Vec<KeptKey>> {
        let wanted = KeysWanted { position: self.cluster_state().position(), collection, after };
        let mut voters = Vec::from_iter(self.status().voters);
        voters.sort_by_key(|&node| (node != self.context.me, !self.seems_alive(node)));
        for node in voters {
            let page = match node == self.context.me {
                true => self.own_keys(wanted).await,
                false => self.context.ask(node, LogRequest::Keys(wanted), TIMEOUT).await.ok().flatten(),
            };
            if let Some(page) = page {
                return Ok(page);
            }
        }
        Err(self.no_quorum())
    }

    pub(crate) async fn own_keys(&self, wanted: KeysWanted) -> Option<Vec<KeptKey>> {
        self.voter.get()?.keys(wanted).await
    }
}
