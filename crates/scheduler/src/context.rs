//! What travels with a request on each node: who pays for it, its deadline, and its times so far.
//!
//! It is a task-local value, so code in between need not pass it on.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tideline_model::Digest;
use tokio::time::Instant;

use crate::Phase;

tokio::task_local! {
    static CURRENT: Arc<RequestContext>;
}

/// Who is charged for a request. Only hashes of the names travel between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Account {
    pub key: u64,
    pub user: u64,
    /// The key's.
    pub weight: u32,
}

impl Account {
    pub fn new(key: &str, user: &str, weight: u32) -> Self {
        Self { key: hash(key), user: hash(user), weight }
    }
}

impl Default for Account {
    /// For work that no client has asked for.
    fn default() -> Self {
        Self { key: 0, user: 0, weight: 1 }
    }
}

fn hash(name: &str) -> u64 {
    let digest = Digest::of(name.as_bytes());
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has more than eight bytes"))
}

#[derive(Debug)]
pub struct RequestContext {
    pub account: Account,
    /// When the request reached its coordinator, by this node's clock.
    pub arrived: Instant,
    deadline: OnceLock<Instant>,
    nanoseconds: [AtomicU64; Phase::ALL.len()],
}

impl RequestContext {
    pub fn new(account: Account) -> Arc<Self> {
        Self::aged(account, Duration::ZERO)
    }

    /// For a request that reached another node `age` ago.
    pub fn aged(account: Account, age: Duration) -> Arc<Self> {
        let now = Instant::now();
        let arrived = now.checked_sub(age).unwrap_or(now);
        Arc::new(Self { account, arrived, deadline: OnceLock::new(), nanoseconds: Default::default() })
    }

    /// That of the running task. Outside any request, it is a new one of the default account.
    pub fn current() -> Arc<Self> {
        CURRENT.try_with(Arc::clone).unwrap_or_else(|_| Self::new(Account::default()))
    }

    /// Makes this the current context of `work`.
    pub fn scope<F: Future>(self: Arc<Self>, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    /// The first call counts.
    pub fn set_timeout(&self, timeout: Duration) {
        if let Some(deadline) = Instant::now().checked_add(timeout) {
            _ = self.deadline.set(deadline);
        }
    }

    pub fn time_left(&self) -> Option<Duration> {
        self.deadline.get().map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }

    pub fn has_expired(&self) -> bool {
        self.time_left() == Some(Duration::ZERO)
    }

    pub fn add(&self, phase: Phase, time: Duration) {
        self.nanoseconds[phase as usize].fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn time_in(&self, phase: Phase) -> Duration {
        Duration::from_nanos(self.nanoseconds[phase as usize].load(Relaxed))
    }

    /// The phases that the request has spent any time in.
    pub fn phases(&self) -> impl Iterator<Item = (Phase, Duration)> {
        let all = Phase::ALL.into_iter().map(|(phase, _)| (phase, self.time_in(phase)));
        all.filter(|(_, time)| !time.is_zero())
    }
}

/// Carries the current context into a future that is to be spawned.
pub fn inherit<F: Future>(work: F) -> impl Future<Output = F::Output> {
    RequestContext::current().scope(work)
}

/// Adds the time that `work` takes to a phase of the current request, also if it is dropped halfway.
pub async fn timed<F: Future>(phase: Phase, work: F) -> F::Output {
    let _timer = Timer { context: RequestContext::current(), phase, began: Instant::now() };
    work.await
}

struct Timer {
    context: Arc<RequestContext>,
    phase: Phase,
    began: Instant,
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.context.add(self.phase, self.began.elapsed());
    }
}
