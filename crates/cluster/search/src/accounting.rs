//! Carries a request's context to the nodes that work for it, and their times back.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{ErrorCode, Result};
use tideline_protocol::{Requester, Spent};
use tideline_scheduler::{Account, Admission, Demand, Permit, Phase, RequestContext};
use tokio::time::Instant;

use crate::trace::Trace;

/// Runs a search that this node coordinates, once there is room for it.
pub(crate) async fn admitted<T>(
    admission: &Arc<Admission>,
    trace: &Trace,
    search: impl Future<Output = Result<T>> + Unpin,
) -> Result<T> {
    let admitted = Admitted::new(admission.admit(Demand::Read).await?, trace);
    let answer = tokio::select! {
        biased;
        answer = search => answer,
        refusal = admitted.permit.recalled() => Err(refusal),
    };
    admitted.end(answer)
}

/// A search that has been admitted. However it ends, admission learns how long it had to wait.
pub(crate) struct Admitted<'a> {
    permit: Permit,
    trace: &'a Trace,
    context: Arc<RequestContext>,
    began: Instant,
    is_served: bool,
    /// Set if another node did not admit it after all.
    was_turned_away: bool,
}

impl<'a> Admitted<'a> {
    pub fn new(permit: Permit, trace: &'a Trace) -> Self {
        let (context, began) = (RequestContext::current(), Instant::now());
        Self { permit, trace, context, began, is_served: false, was_turned_away: false }
    }

    fn end<T>(mut self, answer: Result<T>) -> Result<T> {
        answer.inspect(|_| self.is_served = true)
    }

    /// For a search that was [watched](Admission::watch).
    pub fn end_elsewhere<T>(mut self, answer: Result<T>) -> Result<T> {
        self.was_turned_away = is_refusal(&answer);
        self.end(answer)
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        // A search that failed after failovers probably waited for a lost shard. That wait says nothing
        // about the load, and must not lower the limit for other searches.
        if self.is_served || !self.was_turned_away && self.trace.profile().failovers == 0 {
            let took = self.began.elapsed().saturating_sub(*self.trace.lost_to_faults.lock());
            self.permit.report(&self.context, took, self.is_served);
        }
    }
}

pub(crate) fn is_refusal<T>(answer: &Result<T>) -> bool {
    answer.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
}

/// What a node is told with each attempt. Times are relative, so clocks need not agree.
pub(crate) fn client_of(context: &RequestContext) -> Requester {
    let Account { key, user, weight } = context.account;
    let time_left_us = context.time_left().map_or(0, |left| microseconds(left).max(1));
    let age_us = microseconds(context.arrived.elapsed());
    Requester { key, user, weight, age_us, time_left_us, is_small_write: context.is_small_write() }
}

/// The context of an attempt, on the node that works on it.
pub(crate) fn context_for(client: Requester) -> Arc<RequestContext> {
    let Requester { key, user, weight, age_us, time_left_us, is_small_write } = client;
    let context = RequestContext::aged(Account { key, user, weight }, Duration::from_micros(age_us));
    context.set_is_small_write(is_small_write);
    if time_left_us > 0 {
        context.set_timeout(Duration::from_micros(time_left_us));
    }
    context
}

pub(crate) fn spent_by(context: &RequestContext, elapsed: Duration, idle: Duration, cores: f32) -> Spent {
    let time_in = |phase| microseconds(context.time_in(phase));
    Spent {
        elapsed_us: microseconds(elapsed),
        catch_up_us: time_in(Phase::CatchUp),
        queue_us: time_in(Phase::Queue),
        work_us: time_in(Phase::Work),
        cpu_us: time_in(Phase::Cpu),
        disk_us: time_in(Phase::Disk),
        idle_us: microseconds(idle),
        disk_reads: context.disk_reads(),
        millicores: ((cores * 1e3) as u64).max(1),
        idle_percent: (context.idle_share() * 100.0) as u64,
    }
}

/// Divides a round's time into phases. It uses the times of the node that answered `last`, since that is
/// the node for which the round waited.
pub(crate) fn explain_round(context: &RequestContext, took: Duration, last: Spent) {
    context.add(Phase::Network, took.saturating_sub(Duration::from_micros(last.elapsed_us)));
    context.add(Phase::CatchUp, Duration::from_micros(last.catch_up_us));
    context.add(Phase::Queue, Duration::from_micros(last.queue_us));
    context.add(Phase::Disk, Duration::from_micros(last.disk_us));
    context.add(Phase::Work, Duration::from_micros(last.work_us));
    if last != Spent::default() {
        context.note_idle_share(last.idle_percent as f32 / 100.0);
    }
}

fn microseconds(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}
