//! Finds out whether the leader is far slower to answer than the other voters, as when it is short of cores.
//!
//! Such a leader may answer every single call of a challenge in time. But a read needs several of its answers
//! in a row, and every search waits for a read.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::NodeId;
use tokio::time::{Instant, sleep};

use super::Voter;
use super::challenge::CALL_TIMEOUT;
use crate::liveness::Leader;
use crate::message::{LogRequest, RaftRequest};

/// Each voter is called this many times and the median counts, so that a single stall is ignored.
const CALLS: usize = 3;
/// The leader is sluggish if it takes longer than this many times the slowest other voter, plus the margin.
const SLUGGISH_FACTOR: u32 = 2;
const SLUGGISH_MARGIN: Duration = Duration::from_millis(10);
const REST: Duration = Duration::from_millis(100);
const VERDICT_LASTS: Duration = Duration::from_millis(500);
/// It may be the work of leading that makes a node slow. So after one leader was found sluggish, its
/// successor is left alone for this long.
const SUCCESSOR_GRACE: Duration = Duration::from_secs(15);

/// A leader that was found sluggish, and when.
#[derive(Clone, Copy)]
pub(super) struct SlowLeader {
    sluggish: Leader,
    at: Instant,
}

impl Voter {
    /// Times the leader whenever some read is late, and otherwise does nothing.
    pub(super) async fn keep_timing_leader(&self) {
        loop {
            self.read_is_late.notified().await;
            let recent = self.state.lock().slow_leader.filter(|it| it.at.elapsed() < SUCCESSOR_GRACE);
            if let Some(leader) = self.context.liveness.leader()
                && recent.is_none_or(|it| it.sluggish == leader)
                && let Some(is_sluggish) = self.is_far_slower(leader.node).await
            {
                let slow_leader = SlowLeader { sluggish: leader, at: Instant::now() };
                self.state.lock().slow_leader = is_sluggish.then_some(slow_leader);
            }
            sleep(REST).await;
        }
    }

    pub(super) fn has_found_sluggish(&self, leader: Leader) -> bool {
        self.state
            .lock()
            .slow_leader
            .is_some_and(|it| it.sluggish == leader && it.at.elapsed() < VERDICT_LASTS)
    }

    /// Compares the leader with the other voters. Returns `None` if none of them answered, or if the leader
    /// missed a call, which the challenge itself will notice.
    async fn is_far_slower(&self, leader: NodeId) -> Option<bool> {
        let voters: Vec<NodeId> = self.context.liveness.announcement()?.membership.voter_ids().collect();
        let others = voters.into_iter().filter(|&voter| voter != leader && voter != self.context.me);
        let others = join_all(others.map(|voter| self.time_calls(voter)));
        let (took, others) = tokio::join!(self.time_calls(leader), others);
        Some(took? > others.into_iter().flatten().max()? * SLUGGISH_FACTOR + SLUGGISH_MARGIN)
    }

    async fn time_calls(&self, voter: NodeId) -> Option<Duration> {
        let mut times = [Duration::ZERO; CALLS];
        for time in &mut times {
            let began = Instant::now();
            self.context.ask::<bool>(voter, LogRequest::Raft(RaftRequest::Leads), CALL_TIMEOUT).await.ok()?;
            *time = began.elapsed();
        }
        times.sort();
        Some(times[CALLS / 2])
    }
}
