//! Retries, for requests that are safe to repeat: reads, and writes that carry a key.

use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use crate::{Client, Failure, Result};

const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const RETRY_FOR: Duration = Duration::from_secs(120);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const WORTH_A_WARNING: Duration = FIRST_PAUSE.saturating_mul(16);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

impl Client {
    /// Whether the node's port takes a connection. It blocks, for a few seconds at most.
    pub fn is_listening(&self) -> bool {
        let mut addresses = self.node.socket_addrs(|| None).into_iter().flatten();
        addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_WITHIN).is_ok())
    }
}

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
        // A live node's reason says more than a dead one's closed port.
        let mut reason = None;
        loop {
            let node = self.current.load(Relaxed);
            let outcome = send(self.nodes[node].clone()).await;
            self.has_connected.fetch_or(!matches!(outcome, Err(Failure::NotSent(_))), Relaxed);
            let failure = match outcome {
                Err(failure @ Failure::NotSent(_)) => reason.take().unwrap_or(failure),
                Err(failure) if failure.is_retryable() => failure,
                outcome => return outcome,
            };
            self.current.store((node + 1) % self.nodes.len(), Relaxed);
            failures += 1;
            if failures % self.nodes.len() == 0 {
                if !self.has_connected.load(Relaxed) || began.elapsed() >= RETRY_FOR {
                    return Err(failure);
                }
                if pause == WORTH_A_WARNING {
                    tracing::warn!("{failure}; trying again for up to {RETRY_FOR:?}");
                }
                tokio::time::sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
            reason = Some(failure);
        }
    }
}
