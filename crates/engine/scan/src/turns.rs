//! Runs jobs as turns of the node's scheduler. The thread that drops the last reference to a job finishes it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_kernels::prefetch_to_write;
use tideline_scheduler::{Lane, RequestContext, Scheduler, Turn};
use tokio::time::{Instant, sleep_until};

use crate::job::{Job, Next, Sweep, Swept};
use crate::settings::Settings;
use crate::shared_scans::{Joined, MemberId, SharedScans, SharedSweep};

/// A job that has used a whole turn, and has more that could run at once, wakes this many idle threads.
/// Each of them does the same. So a lone search soon uses every core, and a busy node wakes none.
const HELPERS_A_TURN: usize = 4;
/// A loop over the jobs of a sweep fetches each of them this many steps early.
const JOBS_AHEAD: usize = 2;

pub struct Turns {
    pub scheduler: Scheduler,
    shared_scans: Mutex<SharedScans>,
}

impl Turns {
    pub fn new(scheduler: Scheduler, settings: &Settings) -> Arc<Self> {
        Arc::new(Self { scheduler, shared_scans: Mutex::new(SharedScans::new(settings, Instant::now())) })
    }

    pub fn is_crowded(&self) -> bool {
        self.shared_scans.lock().is_crowded(Instant::now())
    }

    pub fn submit(self: &Arc<Self>, job: Arc<Job>) {
        let turns = self.clone();
        self.scheduler.spawn(job.context.clone(), job.lane(), move |turn| turns.work(job, turn));
    }

    fn work(self: Arc<Self>, job: Arc<Job>, turn: &mut Turn) {
        loop {
            let next = guard(&job, || job.take_turn());
            self.park(&job);
            match next {
                None | Some(Next::Turns(0)) => return release_job(job, turn),
                Some(Next::SharedScan) => return self.join(job, turn),
                Some(Next::Turns(at_once)) if turn.is_over() => {
                    (0..self.helpers(job.lane(), at_once)).for_each(|_| self.submit(job.clone()));
                    return turn.continue_with(job.lane(), move |turn| self.work(job, turn));
                }
                Some(Next::Turns(_)) => {}
            }
        }
    }

    /// Hands the job's new waits to the scheduler. Each keeps a reference, and so keeps the job from finishing.
    fn park(self: &Arc<Self>, job: &Arc<Job>) {
        for wait in job.parking.take_new() {
            let (turns, job) = (self.clone(), job.clone());
            self.scheduler.park(job.context.clone(), job.lane(), job.runtime.clone(), wait, |then, turn| {
                guard(&job, || job.resume(then));
                turns.work(job, turn);
            });
        }
    }

    fn helpers(&self, lane: Lane, turns_at_once: usize) -> usize {
        match (turns_at_once - 1).min(HELPERS_A_TURN) {
            0 => 0,
            wanted => wanted.min(self.scheduler.idle_threads(lane)),
        }
    }

    fn join(self: Arc<Self>, job: Arc<Job>, turn: &mut Turn) {
        let context = job.context.clone();
        let runtime = job.runtime.clone();
        let cores = self.scheduler.cores();
        let (member, joined) = self.shared_scans.lock().join(job, cores, Instant::now());
        match joined {
            Joined::Leads(released) => {
                released.into_iter().for_each(|(member, context)| self.submit_lead(member, context));
                turn.continue_with(Lane::Batch, move |turn| self.lead(member, context, turn));
            }
            Joined::IsHeld(None) => {}
            Joined::IsHeld(Some(until)) => _ = runtime.spawn(self.release_at(until)),
        }
    }

    async fn release_at(self: Arc<Self>, time: Instant) {
        sleep_until(time).await;
        let released = self.shared_scans.lock().release(Instant::now());
        released.into_iter().for_each(|(member, context)| self.submit_lead(member, context));
    }

    fn submit_lead(self: &Arc<Self>, member: MemberId, context: Arc<RequestContext>) {
        let turns = self.clone();
        self.scheduler.spawn(context.clone(), Lane::Batch, move |turn| turns.lead(member, context, turn));
    }

    /// Moves the pass on until `member` lacks no slice. Each sweep serves all who wait there.
    fn lead(self: Arc<Self>, member: MemberId, context: Arc<RequestContext>, turn: &mut Turn) {
        while let Some(mut sweep) = self.next_sweep(member, &context, turn) {
            let unfinished = loop {
                match self.sweep_part(sweep, turn) {
                    Some(rest) if !turn.is_over() => sweep = rest,
                    rest => break rest,
                }
            };
            let mut shared_scans = self.shared_scans.lock();
            unfinished.into_iter().for_each(|sweep| shared_scans.pause(&context, sweep));
            let turns = shared_scans.sweeps_to_lead(member, &context);
            drop(shared_scans);
            if turns > 0 && turn.is_over() {
                (0..self.helpers(Lane::Batch, turns)).for_each(|_| self.submit_lead(member, context.clone()));
                return turn.continue_with(Lane::Batch, move |turn| self.lead(member, context, turn));
            }
        }
    }

    fn next_sweep(&self, member: MemberId, context: &RequestContext, turn: &mut Turn) -> Option<SharedSweep> {
        let unwanted = self.shared_scans.lock().leave_if_unwanted(member);
        unwanted.into_iter().for_each(|job| release_job(job, turn));
        let mut shared_scans = self.shared_scans.lock();
        if let Some(paused) = shared_scans.resume(context) {
            return Some(paused);
        }
        let mut participants = shared_scans.next_sweep(member)?;
        drop(shared_scans);
        for (number, (job, place)) in participants.iter().enumerate() {
            participants.get(number + JOBS_AHEAD).into_iter().for_each(|(later, _)| later.prefetch());
            job.prefetch_parts(&job.plan().slices[*place]);
        }
        let unwanted = participants.extract_if(.., |(job, _)| job.or_fail(job.check_wanted()).is_none());
        unwanted.for_each(|(job, _)| release_job(job, turn));
        Some(SharedSweep { participants, sweep: Sweep::default() })
    }

    /// Returns the sweep if it has more parts.
    fn sweep_part(self: &Arc<Self>, shared: SharedSweep, turn: &mut Turn) -> Option<SharedSweep> {
        let (began, SharedSweep { participants, sweep }) = (Instant::now(), shared);
        let slices: Vec<_> =
            participants.iter().map(|(job, place)| (&**job, &job.plan().slices[*place])).collect();
        let (mut need_turns, mut rest) = (Vec::new(), None);
        match catch_unwind(AssertUnwindSafe(|| sweep.advance(&slices))) {
            Ok(Swept::Partly(sweep)) => rest = Some(sweep),
            Err(_) => participants.iter().for_each(|(job, _)| job.abandon()),
            Ok(Swept::Wholly(queries)) => {
                for (number, ((job, _), (query, output))) in participants.iter().zip(queries).enumerate() {
                    participants.get(number + JOBS_AHEAD).into_iter().for_each(|(later, _)| later.prefetch());
                    prefetch_to_write(&*job.context);
                    if guard(job, || job.or_fail(query.deliver(output))) == Some(Some(true)) {
                        need_turns.push(job.clone());
                    }
                    self.park(job);
                }
            }
        }
        turn.share_among(participants.iter().map(|(job, _)| &*job.context));
        self.shared_scans.lock().note_sweep(participants.len(), began, Instant::now());
        if let Some(sweep) = rest {
            return Some(SharedSweep { participants, sweep });
        }
        participants.into_iter().for_each(|(job, _)| release_job(job, turn));
        need_turns.into_iter().for_each(|job| self.submit(job));
        None
    }
}

/// Fails the job if `work` panics, since its other threads must not answer without this part.
fn guard<T>(job: &Job, work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| job.abandon()).ok()
}

fn release_job(job: Arc<Job>, turn: &mut Turn) {
    if let Some(job) = Arc::into_inner(job) {
        turn.count_time();
        _ = catch_unwind(AssertUnwindSafe(|| job.finish()));
    }
}
