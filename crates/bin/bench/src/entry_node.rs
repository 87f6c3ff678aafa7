//! A node that takes the benchmark's requests, with the health checks that a load balancer would make.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tideline_client::{Client, Failure};
use tokio::time::{sleep, timeout};

/// How often a node that is down is asked whether it is ready, and how long it has to answer.
const READY_CHECK: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct EntryNode {
    pub client: Client,
    is_down: AtomicBool,
    /// How many requests it has answered. A node that answers some needs no health check.
    answers: AtomicU64,
}

impl EntryNode {
    pub fn new(client: Client) -> Arc<Self> {
        Arc::new(Self { client, is_down: false.into(), answers: 0.into() })
    }

    pub fn is_up(&self) -> bool {
        !self.is_down.load(Relaxed)
    }

    /// Waits for a request to this node for as long as the node shows signs of life. A slow search is
    /// thus never sent twice, which would add to an overload. A node that has failed counts as down
    /// until it says that it is ready.
    pub async fn watch<T>(
        self: &Arc<Self>,
        patience: Duration,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let outcome = tokio::select! {
            outcome = request => outcome,
            () = self.silence(patience) => Err(Failure::NoAnswer("the node failed a health check".to_owned())),
        };
        match outcome {
            Err(Failure::NotSent(_) | Failure::NoAnswer(_)) => self.mark_down(),
            _ => _ = self.answers.fetch_add(1, Relaxed),
        }
        outcome
    }

    /// Returns once the node has answered nothing for `patience`, and then no health check for as long.
    async fn silence(&self, patience: Duration) {
        loop {
            let answers = self.answers.load(Relaxed);
            sleep(patience).await;
            let is_quiet = self.answers.load(Relaxed) == answers;
            if is_quiet && !matches!(timeout(patience, self.client.live()).await, Ok(Ok(()))) {
                return;
            }
        }
    }

    fn mark_down(self: &Arc<Self>) {
        if self.is_down.swap(true, Relaxed) {
            return;
        }
        let node = self.clone();
        tokio::spawn(async move {
            while !matches!(timeout(READY_CHECK, node.client.ready()).await, Ok(Ok(()))) {
                sleep(READY_CHECK).await;
            }
            node.is_down.store(false, Relaxed);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_node_that_accepts_connections_and_answers_nothing_is_given_up() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = EntryNode::new(Client::new(&format!("http://{}", silent.local_addr().unwrap())).unwrap());
        let patience = Duration::from_millis(10);
        node.watch(patience, async { Ok(()) }).await.unwrap();
        assert!(node.is_up());
        let outcome = node.watch(patience, node.client.cluster()).await;
        assert!(matches!(outcome, Err(Failure::NoAnswer(why)) if why.contains("health check")));
        assert!(!node.is_up());
    }
}
