//! Retries, for requests that are safe to repeat: reads, and writes that carry a key.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use crate::{Client, Failure, Result};

const RETRY_FOR: Duration = Duration::from_secs(120);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Stays with one node until it fails, and then moves on to the next.
#[derive(Debug)]
pub struct Failover {
    nodes: Vec<Client>,
    current: AtomicUsize,
    has_connected: AtomicBool,
}

impl Failover {
    pub fn new(nodes: Vec<Client>) -> Self {
        assert!(!nodes.is_empty(), "there is a node to ask");
        Self { nodes, current: 0.into(), has_connected: false.into() }
    }

    /// Repeats `send` while its failure is retryable, for up to two minutes. It gives up at once on
    /// nodes that were never there, which are more likely a wrong address than an outage.
    pub async fn insist<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (began, mut pause, mut failures) = (Instant::now(), FIRST_PAUSE, 0);
        loop {
            let node = self.current.load(Relaxed);
            let outcome = send(self.nodes[node].clone()).await;
            self.has_connected.fetch_or(!matches!(outcome, Err(Failure::NotSent(_))), Relaxed);
            if !outcome.as_ref().is_err_and(Failure::is_retryable) {
                return outcome;
            }
            self.current.store((node + 1) % self.nodes.len(), Relaxed);
            failures += 1;
            if failures % self.nodes.len() != 0 {
                continue;
            }
            if !self.has_connected.load(Relaxed) || began.elapsed() >= RETRY_FOR {
                return outcome;
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}
