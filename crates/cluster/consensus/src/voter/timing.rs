//! Finds out whether the leader is far slower to answer than the other voters, as when it is short of cores.
//!
//! Such a leader may answer every single call of a challenge in time. But a read needs several of its answers
//! in a row, and every search waits for a read.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::challenge::CALL_TIMEOUT;
use crate::context::Context;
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

#[derive(Default)]
pub(super) struct LeaderTiming {
    /// Signalled when some voter's read is late.
    pub read_is_late: Notify,
    /// A leader that was found sluggish, and when.
    sluggish: Mutex<Option<(Leader, Instant)>>,
}

impl LeaderTiming {
    /// Times the leader whenever some read is late, and otherwise does nothing.
    pub async fn keep_timing(&self, context: &Context) {
        loop {
            self.read_is_late.notified().await;
            let recent = self.sluggish.lock().filter(|(_, at)| at.elapsed() < SUCCESSOR_GRACE);
            if let Some(leader) = context.liveness.leader()
                && recent.is_none_or(|(sluggish, _)| sluggish == leader)
                && let Some(is_sluggish) = is_far_slower(context, leader.node).await
            {
                *self.sluggish.lock() = is_sluggish.then(|| (leader, Instant::now()));
            }
            sleep(REST).await;
        }
    }

    pub fn has_found_sluggish(&self, leader: Leader) -> bool {
        self.sluggish.lock().is_some_and(|(sluggish, at)| sluggish == leader && at.elapsed() < VERDICT_LASTS)
    }
}

/// Compares the leader with the other voters. Returns `None` if none of them answered, or if the leader
/// missed a call, which the challenge itself will notice.
async fn is_far_slower(context: &Context, leader: NodeId) -> Option<bool> {
    let voters: Vec<NodeId> = context.liveness.announcement()?.membership.voter_ids().collect();
    let others = voters.into_iter().filter(|&voter| voter != leader && voter != context.me);
    let others = join_all(others.map(|voter| time_calls(context, voter)));
    let (took, others) = tokio::join!(time_calls(context, leader), others);
    Some(took? > others.into_iter().flatten().max()? * SLUGGISH_FACTOR + SLUGGISH_MARGIN)
}

async fn time_calls(context: &Context, voter: NodeId) -> Option<Duration> {
    let mut times = [Duration::ZERO; CALLS];
    for time in &mut times {
        let began = Instant::now();
        context.ask::<bool>(voter, LogRequest::Raft(RaftRequest::Leads), CALL_TIMEOUT).await.ok()?;
        *time = began.elapsed();
    }
    times.sort();
    Some(times[CALLS / 2])
}
