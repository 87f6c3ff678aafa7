//! Retries and failover. Reads and writes with an idempotency key are repeated on one node after another. Any other
//! change goes to a node that answers, and is never repeated once it may have taken effect.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use tideline_model::{Error, ErrorCode, Place, Snapshot};
use tokio::time::{sleep, timeout};

use crate::request::{BARRED, Dates};
use crate::witness::Witness;
use crate::{Client, Failure, Result};

/// A node is sent a change that can't be repeated only if it has just answered within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// While a request is open, its node is asked so often whether it lives.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// A node that answers none of those for so long has stopped, however long the request itself may take.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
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
        if failure.is_barred() || !should_retry(failures, &failure) {
            return Err(failure);
        }
        tracing::debug!(%failure, "trying again");
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        reason = Some(failure);
    }
}

impl Failure {
    /// Chooses which failure to report. An earlier error from a live node is more informative than
    /// a failure to connect to a dead one.
    fn after(self, earlier: Option<Failure>) -> Failure {
        earlier
            .filter(|_| matches!(self, Failure::NotSent(_)) || self.lacks_route() || self.is_barred())
            .unwrap_or(self)
    }

    /// Whether a gateway has refused it for good. That of another node may not.
    fn is_barred(&self) -> bool {
        matches!(self, Failure::NotSent(cause) | Failure::NoAnswer(cause) if cause.ends_with(BARRED))
    }

    fn into_doubt(self) -> Failure {
        if self.is_late() {
            return self;
        }
        let message = format!("it may have taken effect; the last try said: {self}");
        Failure::Refused(Error::new(ErrorCode::OutcomeUnknown, message))
    }

    /// Whether the node has no such route or field, and so did nothing. One that has been upgraded may have it.
    pub(crate) fn lacks_route(&self) -> bool {
        let Failure::Refused(Error { code, message, .. }) = self else { return false };
        match code {
            ErrorCode::NotFound => message.starts_with("there is no route "),
            ErrorCode::InvalidRequest => message.contains("unknown field"),
            _ => false,
        }
    }

    fn leaves_doubt(&self) -> bool {
        matches!(self, Failure::NoAnswer(_)) || self.code() == Some(ErrorCode::OutcomeUnknown)
    }
}

impl Client {
    /// Whether the node says anything in time. One that is paused accepts connections, and doesn't.
    async fn answers_within(&self, time: Duration) -> bool {
        let ask = async {
            while let Err(Failure::NotSent(_) | Failure::NoAnswer(_)) = self.live().await {
                sleep(LONGEST_PAUSE).await;
            }
        };
        timeout(time, ask).await.is_ok()
    }

    /// Fails with [`Failure::NotSent`] unless the node answers at once.
    async fn probe(&self) -> Result<()> {
        match self.clone().with_timeout(PROBE_TIMEOUT).live().await {
            Ok(()) | Err(Failure::Refused(_)) => Ok(()),
            Err(Failure::NotSent(cause) | Failure::NoAnswer(cause)) => Err(Failure::NotSent(cause)),
        }
    }

    /// Ends only when the node has stopped answering.
    async fn silence(&self) -> Failure {
        loop {
            sleep(PROBE_EVERY).await;
            if !self.answers_within(LONGEST_SILENCE).await {
                let node = self.node.origin().ascii_serialization();
                return Failure::NoAnswer(format!("{node} has said nothing for {LONGEST_SILENCE:?}"));
            }
        }
    }
}

/// A client of several nodes. It keeps using one node until that fails, and then moves on to the
/// next. Its clones move on together.
#[derive(Clone, Debug)]
pub struct Failover {
    nodes: Arc<[Client]>,
    current: Arc<AtomicUsize>,
    has_connected: Arc<AtomicBool>,
    /// Without these, each call has its own.
    dates: Option<Arc<Dates>>,
}

impl Failover {
    pub fn new(nodes: Vec<Client>) -> Self {
        assert!(!nodes.is_empty(), "there is a node to ask");
        let witness = nodes[0].witness.clone();
        let nodes = nodes.into_iter().map(|node| Client { witness: witness.clone(), ..node }).collect();
        Self { nodes, current: Arc::default(), has_connected: Arc::default(), dates: None }
    }

    /// Keeps in `folder` how far it has seen the log come, and goes on from what it finds there for these nodes.
    pub fn remembering_in(self, folder: &Path) -> Self {
        let witness = Arc::new(Witness::saved_in(folder, self.nodes.iter().map(|it| &it.node)));
        let nodes =
            self.nodes.iter().map(|node| Client { witness: witness.clone(), ..node.clone() }).collect();
        Self { nodes, ..self }
    }

    /// Its requests are refused once the collection with this uid has been dropped, even if another has its name.
    pub fn keeping_to(&self, uid: Option<&str>) -> Self {
        self.with_header(tideline_api::CollectionBody::UID_HEADER, uid)
    }

    /// Gives all its requests this header, if there is a value.
    pub fn with_header(&self, name: &'static str, value: Option<&str>) -> Self {
        let mut nodes = self.nodes.to_vec();
        nodes.iter_mut().for_each(|node| node.headers.extend(value.map(|it| (name, it.to_owned()))));
        Self { nodes: nodes.into(), ..self.clone() }
    }

    /// Takes all its calls for tries of one request, which keeps its date.
    pub fn for_one_request(&self) -> Self {
        Self { dates: Some(self.dates.clone().unwrap_or_default()), ..self.clone() }
    }

    /// The same, for a request that has this date already.
    pub fn dated_at(self, position: Snapshot) -> Self {
        let learnt = Place::bare(position).into();
        Self { dates: Some(Dates { learnt, ..Dates::default() }.into()), ..self }
    }

    /// Repeats `send` for up to two minutes while its failure is retryable. It gives up at once if
    /// no node has ever been reached, because that is more likely a wrong address than an outage.
    pub async fn with_retries<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let nodes = self.for_one_request();
        self.repeat_while(|| nodes.ask_each(&send), |_| true).await
    }

    /// Like [`Self::once`], but it outlasts refusals as [`Self::with_retries`] does.
    pub async fn once_accepted<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let nodes = self.for_one_request();
        self.repeat_while(|| nodes.once(&send), |failure| !failure.leaves_doubt()).await
    }

    async fn repeat_while<T, F>(&self, round: impl Fn() -> F, is_safe: fn(&Failure) -> bool) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began = Instant::now();
        let should_retry = |rounds, failure: &Failure| {
            let may = is_safe(failure) && self.has_connected.load(Relaxed) && began.elapsed() < RETRY_FOR;
            if may && rounds == ROUNDS_BEFORE_WARNING {
                tracing::warn!("{failure}; trying again for up to {RETRY_FOR:?}");
            }
            may
        };
        retry(|_| round(), should_retry).await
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
        outcome.map_err(|last| if is_in_doubt.load(Relaxed) { last.into_doubt() } else { last })
    }

    /// Sends a change that must not take effect twice. It goes on to the next node only while the change can't have
    /// had any effect. If that is unknown, the failure is `outcome_unknown`.
    pub async fn once<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let send = |node: Client| async {
            if self.nodes.len() > 1 {
                node.probe().await?;
            }
            send(node).await
        };
        let outcome = self.ask_while(send, |failure| failure.is_retryable() && !failure.leaves_doubt()).await;
        outcome.map_err(
            |failure| if matches!(failure, Failure::NoAnswer(_)) { failure.into_doubt() } else { failure },
        )
    }

    /// The first node that answers, for requests that are about the very node which gets them.
    pub async fn first_live(&self) -> Result<Client> {
        self.once(|node| async { Ok(node) }).await
    }

    /// Tries a request that is safe to repeat on one node after another, but on each only once.
    pub async fn ask_each<T, F>(&self, send: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.ask_while(send, Failure::is_retryable).await
    }

    async fn ask_while<T, F>(
        &self,
        send: impl Fn(Client) -> F,
        may_go_on: impl Fn(&Failure) -> bool,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (first, mut reason) = (self.current.load(Relaxed), None);
        let dates = self.dates.clone().unwrap_or_default();
        for place in (first..self.nodes.len()).chain(0..first) {
            let sent = self.nodes[place].witness.place();
            let dated = |node| send(Client { dates: Some(dates.clone()), ..node });
            let outcome = self.ask_at(place, dated).await;
            if outcome.as_ref().is_err_and(Failure::leaves_doubt) {
                _ = dates.in_doubt_since.set(sent);
            }
            match outcome {
                Err(failure) if may_go_on(&failure) || failure.lacks_route() => {
                    reason = Some(failure.after(reason))
                }
                outcome => return outcome,
            }
        }
        Err(reason.expect("there is a node"))
    }

    /// Tries a request on one node. If that fails in a way that another may not, later requests go to the next.
    pub async fn ask_one<T, F>(&self, send: impl FnOnce(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.ask_at(self.current.load(Relaxed), send).await
    }

    async fn ask_at<T, F>(&self, place: usize, send: impl FnOnce(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let node = &self.nodes[place];
        let outcome = tokio::select! {
            biased;
            outcome = send(node.clone()) => outcome,
            failure = node.silence(), if self.nodes.len() > 1 => Err(failure),
        };
        self.has_connected.fetch_or(!matches!(outcome, Err(Failure::NotSent(_))), Relaxed);
        if outcome.as_ref().is_err_and(Failure::is_retryable) {
            // Another request may have moved on already.
            _ = self.current.compare_exchange(place, (place + 1) % self.nodes.len(), Relaxed, Relaxed);
        }
        outcome
    }
}
