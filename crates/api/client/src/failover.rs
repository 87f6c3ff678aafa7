//! Retries and failover, for requests that are safe to repeat: reads, and writes with an
//! idempotency key.

use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use tideline_model::{Error, ErrorCode};

use crate::{Client, Failure, Result};

const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const RETRY_FOR: Duration = Duration::from_secs(120);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const ROUNDS_BEFORE_WARNING: usize = 5;

/// Calls `send` until it succeeds, with exponential backoff. It stops at a failure that is not
/// retryable, or when `should_retry` returns false. Both functions are given the number of failures
/// so far.
pub async fn retry<T, F>(
    send: impl Fn(usize) -> F,
    should_retry: impl Fn(usize, &Failure) -> bool,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let mut pause = FIRST_PAUSE;
    let mut failures = 0;
    let mut reason = None;
    loop {
        let failure = match send(failures).await {
            Err(failure) if failure.is_retryable() => failure.after(reason),
            outcome => return outcome,
        };
        failures += 1;
        if !should_retry(failures, &failure) {
            return Err(failure);
        }
        tracing::debug!(%failure, "trying again");
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        reason = Some(failure);
    }
}

impl Failure {
    /// Chooses which failure to report. An earlier error from a live node is more informative than
    /// a failure to connect to a dead one.
    fn after(self, earlier: Option<Failure>) -> Failure {
        earlier.filter(|_| matches!(self, Failure::NotSent(_))).unwrap_or(self)
    }

    fn leaves_doubt(&self) -> bool {
        matches!(self, Failure::NoAnswer(_)) || self.code() == Some(ErrorCode::OutcomeUnknown)
    }
}

impl Client {
    /// Whether the node accepts a TCP connection. This blocks the thread, for a few seconds at
    /// most.
    pub fn is_listening(&self) -> bool {
        let mut addresses = self.node.socket_addrs(|| None).into_iter().flatten();
        addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_WITHIN).is_ok())
    }
}

/// A client of several nodes. It keeps using one node until that fails, and then moves on to the
/// next.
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

    /// Repeats `send` for up to two minutes while its failure is retryable. It gives up at once if
    /// no node has ever been reached, because that is more likely a wrong address than an outage.
    pub async fn with_retries<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began = Instant::now();
        let should_retry = |rounds, failure: &Failure| {
            let may = self.has_connected.load(Relaxed) && began.elapsed() < RETRY_FOR;
            if may && rounds == ROUNDS_BEFORE_WARNING {
                tracing::warn!("{failure}; trying again for up to {RETRY_FOR:?}");
            }
            may
        };
        retry(|_| self.ask_each(&send), should_retry).await
    }

    /// Like [`Self::with_retries`], for a request that changes something. If all tries fail and any of them may
    /// have taken effect, the failure is `outcome_unknown`, whatever the last one was told.
    pub async fn change<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let is_in_doubt = AtomicBool::new(false);
        let note = |failure: &Failure| _ = is_in_doubt.fetch_or(failure.leaves_doubt(), Relaxed);
        let outcome = self.with_retries(|node| send(node).inspect_err(note)).await;
        outcome.map_err(|last| match is_in_doubt.load(Relaxed) {
            true => {
                let message = format!("it may have taken effect; the last try said: {last}");
                Failure::Refused(Error::new(ErrorCode::OutcomeUnknown, message))
            }
            false => last,
        })
    }

    async fn ask_each<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut reason = None;
        for _ in &self.nodes {
            let node = self.current.load(Relaxed);
            let outcome = send(self.nodes[node].clone()).await;
            self.has_connected.fetch_or(!matches!(outcome, Err(Failure::NotSent(_))), Relaxed);
            match outcome {
                Err(failure) if failure.is_retryable() => reason = Some(failure.after(reason)),
                outcome => return outcome,
            }
            self.current.store((node + 1) % self.nodes.len(), Relaxed);
        }
        Err(reason.expect("there is a node"))
    }
}
