//! A node's table of the attempts that it is working on, for all coordinators.
//!
//! Each attempt has a lease, which every order from its coordinator renews.

use std::collections::BTreeMap;

use tideline_model::{Error, ErrorCode, NodeId, RankKey, ShardId};

use crate::dispatch::RENEWAL_TICKS;
use crate::{AttemptId, NodeRequest, Order, Reply};

/// An attempt is dropped if its coordinator says nothing for this long. That stops the work when the
/// coordinator has died, or when its `Cancel` was lost or arrived before its `Ask`.
const LEASE_TICKS: u32 = 3 * RENEWAL_TICKS;

/// The work of one attempt. Dropping it must stop the work.
pub trait RunningTask {
    /// Passes a new cutoff to the work.
    fn advise(&mut self, cutoff: &RankKey);

    /// Tells the work that no further cutoff will come.
    fn end_advice(&mut self);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Lease<J> {
    job: J,
    shards: Vec<ShardId>,
    quiet_ticks: u32,
}

/// Nothing is remembered of an attempt that is over. If its request is delivered again after that, it simply
/// runs again, which the proof allows for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TaskTable<J> {
    leases: BTreeMap<(NodeId, AttemptId), Lease<J>>,
    max_attempts: usize,
}

impl<J: RunningTask> TaskTable<J> {
    pub fn new(max_attempts: usize) -> Self {
        Self { leases: BTreeMap::new(), max_attempts }
    }

    pub fn set_max_attempts(&mut self, max_attempts: usize) {
        self.max_attempts = max_attempts;
    }

    /// Carries out an order, and returns the replies to send. `start` is called to begin the work of a new request.
    pub fn handle_order(
        &mut self,
        from: NodeId,
        attempt: AttemptId,
        order: Order,
        start: impl FnOnce(NodeRequest) -> Option<J>,
    ) -> Vec<Reply> {
        let is_full = self.leases.len() >= self.max_attempts;
        let mut lease = self.leases.get_mut(&(from, attempt));
        lease.iter_mut().for_each(|lease| lease.quiet_ticks = 0);
        match (order, lease) {
            (Order::Ask(ask), None) if is_full => {
                let error = Error::new(ErrorCode::Overloaded, "too many searches are running on the node");
                return ask
                    .shard_requests
                    .iter()
                    .map(|request| Reply::Refused(request.shard, error.clone()))
                    .collect();
            }
            (Order::Ask(ask), None) => {
                let shards = ask.shard_requests.iter().map(|request| request.shard).collect();
                self.leases
                    .extend(start(ask).map(|job| ((from, attempt), Lease { job, shards, quiet_ticks: 0 })));
            }
            (Order::Cutoff(cutoff), Some(lease)) => lease.job.advise(&cutoff),
            (Order::LastCutoff(cutoff), Some(lease)) => {
                cutoff.iter().for_each(|cutoff| lease.job.advise(cutoff));
                lease.job.end_advice();
            }
            (Order::Probe, lease) => {
                return vec![Reply::Running(lease.map(|it| it.shards.clone()).unwrap_or_default())];
            }
            (Order::Cancel, _) => drop(self.leases.remove(&(from, attempt))),
            (Order::Ask(_), Some(_)) | (Order::Cutoff(_) | Order::LastCutoff(_), None) => {}
        }
        Vec::new()
    }

    /// Removes an attempt that has ended. Call it only after the attempt's last frame was sent, or the reply
    /// to a probe could report that frame as lost.
    pub fn finish(&mut self, from: NodeId, attempt: AttemptId) {
        self.leases.remove(&(from, attempt));
    }

    /// Ages the leases, and drops the attempts whose leases have run out.
    pub fn tick(&mut self) {
        self.leases.retain(|_, lease| {
            lease.quiet_ticks += 1;
            lease.quiet_ticks < LEASE_TICKS
        });
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    /// The running tasks, for a test that drives them itself, step by step.
    pub fn jobs(&mut self) -> impl Iterator<Item = &mut J> {
        self.leases.values_mut().map(|lease| &mut lease.job)
    }
}
