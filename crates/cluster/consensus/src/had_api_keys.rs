//! Finds out, without a quorum, whether the cluster has ever had API keys.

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

    /// Whether another node knows of a key. It is `None` if there are others, and none of them answers.
    pub async fn others_know_of_api_keys(&self, timeout: Duration) -> Option<bool> {
        let context = &self.context;
        let others =
            context.contacts().into_iter().chain(context.bystanders()).filter(|&it| it != context.me);
        let ask = |node| context.ask::<bool>(node, LogRequest::HadApiKeys, timeout);
        let mut replies = FuturesUnordered::from_iter(others.map(ask));
        let mut verdict = replies.is_empty().then_some(false);
        while verdict != Some(true)
            && let Some(reply) = replies.next().await
        {
            verdict = verdict.max(reply.ok());
        }
        verdict
    }

    /// Whether this node has no entry of the log, as when it is new.
    pub async fn is_blank(&self) -> bool {
        self.until_opened().await;
        self.last_entry().is_none()
    }
}
