//! Slows a shard's writes for a replica whose copies keep being out of date when they end.
//!
//! A copy is of use only if the log still has the writes since it began, and the log keeps only
//! the shard's share of them (`backlogs`). Usually each further copy is much shorter
//! than the one before, and nothing is slowed. Once one is not, the replica has the shard's holders pause between
//! writes, so that what the log keeps lasts twice as long as all its copies so far. That time grows with each copy that
//! is still too slow, so one of them is fast enough. The pauses end by themselves if the replica dies.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Error, ErrorCode, Result};
use tideline_state::Backlog;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Replica;
use crate::Replicas;
use crate::messages::Request;

/// A longer pause is asked for in pieces.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// The copies that a replica has made since it was last up to date.
#[derive(Default)]
pub(super) struct CopyRounds {
    /// When the last one that succeeded began, unless it has been counted.
    began: Option<Instant>,
    last: Option<Duration>,
    total: Duration,
    is_losing: bool,
}

impl CopyRounds {
    pub fn note_copy(&mut self, began: Instant) {
        self.began = Some(began);
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some() || self.last.is_some()
    }

    /// Notes that the log has trimmed writes which the replica's files lack.
    pub fn note_outdated(&mut self) {
        let Some(took) = self.began.take().map(|began| began.elapsed()) else { return };
        self.is_losing |= self.last.replace(took).is_some_and(|before| took > before / 2);
        self.total += took;
    }

    /// How long the writes that the log keeps must last, if they have to be slowed.
    pub fn span(&self) -> Option<Duration> {
        self.is_losing.then_some(2 * self.total)
    }
}

impl Replicas {
    /// Follows each write to the replica's shard with a pause, which is the write's share of `span`.
    pub(super) async fn pace_writes(self: Arc<Self>, replica: Arc<Replica>, span: Duration) -> Infallible {
        let (shard_ref, mut goals) = (replica.shard_ref, replica.goal.subscribe());
        let (mut counted, mut resume_at) = (None, Instant::now());
        loop {
            let goal = goals.borrow_and_update().clone();
            // A repair is urgent, but a split is not.
            let Some(shard) = goal.map(|it| it.shard).filter(|it| !it.role.is_child()) else { break };
            let new =
                counted.replace(shard.last_write()).map(|it| shard.backlog_after(it)).unwrap_or_default();
            let now = Instant::now();
            resume_at = resume_at.max(now) + span.mul_f64(share(new, self.kept_for_copies()));
            let pause = (resume_at - now).min(LONGEST_PAUSE);
            if pause.is_zero() {
                _ = goals.changed().await;
                continue;
            }
            replica.pause_writes(pause);
            let peers = shard.holders().map(|holder| holder.node).filter(|&node| node != self.peers.me());
            let asking =
                join_all(peers.map(|it| self.peers.ask::<()>(it, Request::PauseWrites(shard_ref, pause), 0)));
            _ = timeout_at(now + LONGEST_PAUSE / 2, asking).await;
            sleep_until(now + pause.min(LONGEST_PAUSE / 2)).await;
        }
        std::future::pending().await
    }
}

fn share(part: Backlog, whole: Backlog) -> f64 {
    let of = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
    of(part.writes, whole.writes).max(of(part.bytes, whole.bytes))
}

impl Replica {
    pub fn pause_writes(&self, pause: Duration) {
        let mut until = self.paused_until.lock();
        *until = (*until).max(Some(Instant::now() + pause.min(LONGEST_PAUSE)));
    }

    /// Waits for the end of the pause, if there is one. Fails at once if that is after the deadline.
    pub async fn await_end_of_pause(&self, deadline: Instant) -> Result<()> {
        let Some(until) = self.paused_until.lock().filter(|&it| it > Instant::now()) else { return Ok(()) };
        if until > deadline {
            let message = format!("writes to {} are slowed until a replica has caught up", self.shard_ref);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        sleep_until(until).await;
        Ok(())
    }
}
