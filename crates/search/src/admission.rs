//! Refuses searches that could only be answered late, before they cost any shard anything.
//!
//! By Little's law, the searches at work over those that end each second is how long a new one
//! will take, wherever in the cluster the queue is. Nothing is refused until that passes the goal
//! and a search really has taken that long. From then on the queue is held short, until demand falls.

use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tokio::time::Instant;

/// This many may always be at work, however slow they are.
const ALWAYS_ADMITTED: usize = 16;
/// Shares of the goal: the expected latency at which shedding begins, and the one that it keeps.
/// The dearest searches take several times the mean.
const SHED_FROM: f64 = 1.0;
const SHED_TO: f64 = 0.4;
/// These count in goals. Shedding ends after this long without a refusal.
const CALM_AFTER: u32 = 1;
/// What piled up during an election is no sign that demand is too high.
const ELECTION_GRACE: u32 = 4;

pub(crate) struct Admission {
    goal: Duration,
    state: Mutex<State>,
}

struct State {
    working: usize,
    /// Searches that have ended, fading so that it holds about one goal's worth, and as of when.
    ended: (f64, Instant),
    /// Whether the last to end was late. While the log has no leader, none ends.
    was_late: bool,
    refused_at: Option<Instant>,
    leader: Option<NodeId>,
    elected_at: Option<Instant>,
}

/// Counts one search as at work until it is dropped.
pub(crate) struct Working<'a> {
    admission: &'a Admission,
    began: Instant,
}

impl Admission {
    pub fn new(goal: Duration) -> Self {
        let ended = (0.0, Instant::now());
        let state =
            State { working: 0, ended, was_late: false, refused_at: None, leader: None, elected_at: None };
        Self { goal, state: Mutex::new(state) }
    }

    /// Fails with `overloaded`. `leader` is the log's, as far as this node knows.
    pub fn admit(&self, leader: Option<NodeId>) -> Result<Working<'_>> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if std::mem::replace(&mut state.leader, leader).is_some_and(|before| Some(before) != leader) {
            state.elected_at = Some(now);
        }
        let is_within = |goals, at: Option<Instant>| at.is_some_and(|at| now < at + self.goal * goals);
        let exceeds = |share| state.working as f64 >= share * self.ended(&state, now);
        let is_full = match is_within(CALM_AFTER, state.refused_at) {
            true => exceeds(SHED_TO),
            false => exceeds(SHED_FROM) && state.was_late,
        };
        if is_full && state.working >= ALWAYS_ADMITTED && !is_within(ELECTION_GRACE, state.elected_at) {
            state.refused_at = Some(now);
            let message = format!("the cluster is too busy to answer one more search within {:?}", self.goal);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        state.working += 1;
        Ok(Working { admission: self, began: now })
    }

    fn ended(&self, state: &State, now: Instant) -> f64 {
        let (count, at) = state.ended;
        count * (-(now - at).div_duration_f64(self.goal)).exp()
    }
}

impl Drop for Working<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.admission.state.lock(), Instant::now());
        state.working -= 1;
        state.ended = (self.admission.ended(&state, now) + 1.0, now);
        state.was_late = now - self.began > self.admission.goal.mul_f64(SHED_FROM);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const GOAL: Duration = Duration::from_secs(1);

    /// Offers searches to a cluster that ends one a millisecond. Returns how many were refused, and
    /// how many are left waiting.
    async fn offer(admission: &Admission, load: &[(u32, u32)], leader: u32) -> (usize, usize) {
        let (mut queue, mut refused) = (VecDeque::new(), 0);
        for &(milliseconds, each_millisecond) in load {
            for _ in 0..milliseconds {
                for _ in 0..each_millisecond {
                    match admission.admit(Some(NodeId(leader))) {
                        Ok(working) => queue.push_back(working),
                        Err(_) => refused += 1,
                    }
                }
                tokio::time::advance(Duration::from_millis(1)).await;
                queue.pop_front();
            }
        }
        (refused, queue.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_but_lasting_overload_is_refused() {
        let admission = Admission::new(GOAL);
        assert_eq!(offer(&admission, &[(1, 500), (1000, 0), (3000, 1), (400, 2), (500, 0)], 1).await, (0, 0));
        let (refused, waiting) = offer(&admission, &[(10_000, 2)], 1).await;
        assert_eq!(refused + waiting, 10_000, "the cluster was never idle");
        assert!(waiting < 450, "{waiting}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_an_election_is_served() {
        let admission = Admission::new(GOAL);
        offer(&admission, &[(1000, 1)], 1).await;
        assert_eq!(offer(&admission, &[(1, 1500), (1000, 1), (1500, 0)], 2).await, (0, 0));
    }
}
