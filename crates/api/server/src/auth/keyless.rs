//! Decides whether a node that has no root key may let callers in without a key.
//!
//! It may only if the cluster has never had keys. A node that has just started can't tell, because its copy of
//! the cluster state is empty or old, so its callers wait until it has read the log. The routes that must work
//! without a quorum can't wait. They go by the file `had-api-keys` on the node's bootstrap disk, which is
//! written as soon as the node learns of a key. A node that lacks it may be new, so it also asks the others.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::Method;
use tideline_model::{Error, ErrorCode, Result};
use tideline_node::{HAD_API_KEYS_MARK as MARK, Node};

use super::permissions::{is_search, needs_no_quorum};

/// How long the other nodes get to say whether they know of a key, before a change and before a look at the status.
const ASK_BEFORE_CHANGE: Duration = Duration::from_secs(2);
const ASK_BEFORE_LOOK: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// What a node knows of whether its cluster has had API keys, besides its cluster state.
pub struct KeyHistory {
    /// Whether the node had the mark when it started. A mark that can't be read counts too.
    is_marked: bool,
    has_read_log: AtomicBool,
}

impl KeyHistory {
    pub async fn load(node: &Node) -> Self {
        let disk = node.bootstrap_disk.clone();
        let mark = node.env.blocking(move || disk.read(MARK)).await;
        Self { is_marked: !matches!(mark, Ok(None)), has_read_log: AtomicBool::new(false) }
    }

    /// Returns once the node's cluster state can be trusted to say whether `route` needs a key. A search need not
    /// wait, because it reads the log itself and its caller is checked again afterwards.
    pub(super) async fn catch_up_for(&self, node: &Node, method: &Method, route: &str) -> Result<()> {
        if self.has_read_log.load(Ordering::Acquire) || is_search(route) {
            return Ok(());
        }
        if needs_no_quorum(route) && !self.is_marked {
            return Box::pin(ask_others(node, !method.is_safe())).await;
        }
        self.read_log(node).await
    }

    async fn read_log(&self, node: &Node) -> Result<()> {
        node.log.read_index().await?;
        self.has_read_log.store(true, Ordering::Release);
        Ok(())
    }

    /// Reads the log once, and then writes the mark when the cluster has a key.
    pub async fn keep_up(&self, node: &Node) -> ! {
        while self.read_log(node).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        _ = node.log.changes().wait_for(|cluster_state| cluster_state.has_had_api_keys()).await;
        if !self.is_marked {
            write_mark(node).await;
        }
        std::future::pending().await
    }
}

/// Fails if another node knows of a key. A node that reaches too few others can't tell, and so changes nothing.
async fn ask_others(node: &Node, is_change: bool) -> Result<()> {
    let timeout = if is_change { ASK_BEFORE_CHANGE } else { ASK_BEFORE_LOOK };
    if is_change {
        node.log.until_opened().await;
    }
    let why = match node.log.others_know_of_api_keys(timeout).await {
        // With a quorum, the caller's key can be checked after all.
        Some(true) if node.log.read_index().await.is_err() => "the cluster has API keys",
        None if is_change => "too few other nodes answer to tell whether the cluster has API keys",
        _ => return Ok(()),
    };
    Err(Error::new(ErrorCode::NoQuorum, format!("{why}; without a quorum, start this node with a root key")))
}

async fn write_mark(node: &Node) {
    loop {
        let disk = node.bootstrap_disk.clone();
        let Err(error) = node.env.blocking(move || disk.replace(MARK, &[])).await else { return };
        node.env.failures.report("mark_api_keys", &Error::disk(MARK, &error));
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
