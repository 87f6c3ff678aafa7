//! Finds out, without a quorum, whether the cluster has ever had API keys.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Log;
use crate::message::LogRequest;

/// An empty file on the bootstrap disk of a node that has learnt of a key.
pub const HAD_API_KEYS_MARK: &str = "had-api-keys";

impl Log {
    /// It is `None` if the mark can't be read.
    pub(crate) async fn knows_of_api_keys(&self) -> Option<bool> {
        if self.cluster_state().has_had_api_keys() {
            return Some(true);
        }
        let disk = self.context.config.bootstrap_disk.clone();
        Some(self.context.env.blocking(move || disk.read(HAD_API_KEYS_MARK)).await.ok()?.is_some())
    }

    /// Whether another node knows of a key. It is `None` if too few answer to rule that out.
    pub async fn others_know_of_api_keys(&self, timeout: Duration) -> Option<bool> {
        let (context, contacts) = (&self.context, self.context.contacts());
        let others = contacts.iter().copied().chain(context.bystanders()).filter(|&it| it != context.me);
        let ask = async |node| (node, context.ask::<bool>(node, LogRequest::HadApiKeys, timeout).await.ok());
        let mut replies = FuturesUnordered::from_iter(others.map(ask));
        let (is_alone, mut unaware) = (replies.is_empty(), BTreeSet::from([context.me]));
        while let Some((node, reply)) = replies.next().await {
            match reply {
                Some(true) => return Some(true),
                Some(false) => _ = unaware.insert(node),
                None => {}
            }
        }
        // A majority of the voters may have made a key without the rest. No recovery goes on with fewer, either.
        let are_enough = match self.voter.get().map_or(0, |voter| voter.known_voters()) {
            0 => is_alone || unaware.len() > 1,
            voters => 2 * unaware.intersection(&contacts).count() > voters,
        };
        are_enough.then_some(false)
    }
}
