//! Keeps a node from `cluster add` from reviving a root or monitor key that the others have replaced.
//!
//! That command copies the hashes from a folder that may be out of date, and lists them in a file among the node's
//! marks. Such a hash counts only once another node has said that it uses it too. It then leaves the file.

use std::collections::BTreeSet;
use std::time::Duration;

use tideline_model::{Digest, Error, ErrorCode, Result};
use tideline_node::Node;
use tideline_state::COPIED_KEYS_MARK as MARK;
use tokio::sync::Mutex;

const ASK_WITHIN: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A denied key may be a new one that the others have yet to get.
const RETRY_AFTER_DENIAL: Duration = Duration::from_secs(1);

pub struct CopiedKeys {
    configured: BTreeSet<Digest>,
    unconfirmed: Mutex<BTreeSet<Digest>>,
}

impl CopiedKeys {
    /// If the file can't be read, the keys count, since an operator needs them most on a node that is failing.
    pub async fn load(node: &Node, configured: [Option<Digest>; 2]) -> Self {
        let disk = node.bootstrap_disk.clone();
        let file = node.env.blocking(move || disk.read(MARK)).await.ok().flatten().unwrap_or_default();
        let listed = String::from_utf8_lossy(&file).lines().flat_map(str::parse).collect();
        let keys =
            Self { configured: configured.into_iter().flatten().collect(), unconfirmed: Mutex::new(listed) };
        keys.publish(node, &*keys.unconfirmed.lock().await);
        keys
    }

    fn publish(&self, node: &Node, unconfirmed: &BTreeSet<Digest>) {
        node.log.set_configured_keys(
            self.configured.iter().map(|&it| (it, !unconfirmed.contains(&it))).collect(),
        );
    }

    /// Fails unless this hash of the configuration is known to be in use.
    pub(super) async fn require_in_use(&self, node: &Node, hash: Digest) -> Result<()> {
        if node.log.uses_key(hash) == Some(true) { Ok(()) } else { Box::pin(self.confirm(node, hash)).await }
    }

    async fn confirm(&self, node: &Node, hash: Digest) -> Result<()> {
        let refusal = |code, why: &str| {
            Err(Error::new(code, format!("`cluster add` copied this key to this node, but {why}")))
        };
        match node.log.others_use_key(hash, ASK_WITHIN).await {
            Some(true) => {}
            Some(false) => {
                let why = "the other nodes don't use it: give this node their hash, and restart it";
                return refusal(ErrorCode::Unauthorized, why);
            }
            None => {
                let remedy = format!("only if it was never replaced, delete marks/{MARK} and restart");
                return refusal(
                    ErrorCode::NoQuorum,
                    &format!("no other node answers to confirm it: {remedy}"),
                );
            }
        }
        let mut unconfirmed = self.unconfirmed.lock().await;
        unconfirmed.remove(&hash);
        let (disk, text) =
            (node.bootstrap_disk.clone(), String::from_iter(unconfirmed.iter().map(|it| format!("{it}\n"))));
        // After a failure the node only asks again at its next start.
        if let Err(error) = node.env.blocking(move || disk.replace(MARK, text.as_bytes())).await {
            node.env.failures.report("mark_api_keys", &Error::disk(MARK, &error));
        }
        self.publish(node, &unconfirmed);
        Ok(())
    }

    /// Asks without waiting for a request, so that the keys work if the node is cut off later.
    pub async fn confirm_all(&self, node: &Node) -> ! {
        let keep_asking = |hash| async move {
            let mut pause = RETRY_AFTER;
            while let Err(error) = self.require_in_use(node, hash).await {
                if error.code == ErrorCode::Unauthorized && pause != RETRY_AFTER_DENIAL {
                    tracing::warn!(%error, "this node refuses its root or monitor key");
                    pause = RETRY_AFTER_DENIAL;
                }
                tokio::time::sleep(pause).await;
            }
        };
        futures::future::join_all(self.configured.iter().copied().map(keep_asking)).await;
        std::future::pending().await
    }
}
