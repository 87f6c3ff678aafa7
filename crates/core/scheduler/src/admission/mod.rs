//! The admission queue of a coordinator. It keeps no more requests running than can end in time.
//! The others wait here, or are refused before they have cost any shard anything.
//!
//! A search is admitted by the node that coordinates it. In a large cluster those are few, and so each sees enough
//! searches to tell an overload from chance. A node that hands a search over only [watches](Admission::watch) it.

mod base_wait;
mod batches;
#[cfg(test)]
mod clients;
mod fading;
mod floods;
mod lateness;
mod load;
#[cfg(test)]
mod model;
mod occupancy;
mod policy;
mod small_writes;
mod threads;
mod usage;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tideline_model::{Error, ErrorCode, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use base_wait::Wait;
pub use fading::FadingMean;
pub use policy::Demand;
use policy::{Decision, Policy, Request};

use crate::busy_cluster::note_busy_cluster;
use crate::fair_queue::Place;
use crate::{Phase, RequestContext, timed};

/// A limit can rise without any request ending, as old waits are forgotten. So waiting requests also ask this often.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Refusals are sent at once while there are at most this many for each search that is served. Beyond that,
/// each is delayed by [`REFUSAL_PAUSE`] for every step by which the ratio is higher.
const PROMPT_REFUSAL_RATIO: f64 = 10.0;
const REFUSAL_PAUSE: Duration = Duration::from_millis(2);

pub struct Admission {
    goal: Duration,
    requests: AtomicU64,
    policy: Mutex<Policy<oneshot::Sender<()>>>,
}

/// One request's place among those that wait or run, until it is dropped.
pub struct Permit {
    admission: Arc<Admission>,
    request: Request,
    waits_at: Option<Place>,
}

/// The place of a search that runs beside others of its batch, until it is dropped.
pub struct PlaceInBatch(Arc<Admission>);

impl Admission {
    pub fn new(latency_goal: Duration) -> Arc<Self> {
        Arc::new(Self {
            goal: latency_goal,
            requests: AtomicU64::new(0),
            policy: Mutex::new(Policy::new(latency_goal, Instant::now())),
        })
    }

    /// The time within which searches are meant to be answered.
    pub fn latency_goal(&self) -> Duration {
        self.goal
    }

    /// Says how many nodes coordinate searches, and whether this one hands its own over to them.
    pub fn set_coordinators(&self, count: usize, is_cluster_large: bool, hands_over: bool) {
        let mut policy = self.policy.lock();
        (policy.nodes, policy.coordinators) = (count, if is_cluster_large { count.max(1) } else { 1 });
        policy.hands_over = hands_over;
    }

    /// Call for each write that finds others waiting while a split is under way.
    pub fn note_split(&self) {
        self.policy.lock().small_writes.note_split(Instant::now());
    }

    /// Call for each connection that a client opens.
    pub fn note_connection(&self) {
        self.policy.lock().threads.note_connection();
    }

    /// Fails with `overloaded` if [`Self::admit`] would at once. Call it before reading a search's body. Any
    /// time that the search has spent in [`Phase::Admission`] by then is its wait for an async thread.
    pub fn shed(&self) -> Result<()> {
        let context = RequestContext::current();
        let request = Request { account: context.account, demand: Demand::Read, number: 0 };
        let mut policy = self.lock_and_review();
        let decision = policy.decide_on_arrival(request, context.time_in(Phase::Admission), Instant::now());
        drop(policy);
        match decision {
            Decision::Run | Decision::Wait => Ok(()),
            Decision::Refuse => Err(self.refuse(request)),
        }
    }

    /// Waits until there is room for the current request, or fails with `overloaded`.
    pub async fn admit(self: &Arc<Self>, demand: Demand) -> Result<Permit> {
        let context = RequestContext::current();
        let request =
            Request { account: context.account, demand, number: self.requests.fetch_add(1, Relaxed) };
        // A request that has been admitted as a write needs no second place for what it does on the way.
        if context.is_write.fetch_or(demand != Demand::Read, Relaxed) {
            return Ok(self.begin(request));
        }
        let (waker, mut admitted) = oneshot::channel();
        let mut permit = self.enter(request, waker).ok_or_else(|| self.refuse(request))?;
        if let Some(place) = permit.waits_at {
            let wait = async {
                while timeout(REVIEW_INTERVAL, &mut admitted).await.is_err() {
                    let queue_timeout = self.lock_and_review().queue_timeout(request, Instant::now());
                    if admitted.is_empty() && place.since.elapsed() >= queue_timeout {
                        return Err(self.refuse(request));
                    }
                }
                Ok(())
            };
            timed(Phase::Admission, wait).await?;
            permit.waits_at = None;
        }
        context.set_is_small_write(request.is_small_write());
        Ok(permit)
    }

    /// A permit for a search that another node will admit. This node's writes and long work still give way to it.
    pub fn watch(self: &Arc<Self>) -> Permit {
        let (account, number) = (RequestContext::current().account, self.requests.fetch_add(1, Relaxed));
        self.begin(Request { account, demand: Demand::Read, number })
    }

    /// Whether a batch may run one more search beside its first, in a cluster of so many nodes.
    pub fn has_room_in_batch(&self, nodes: usize) -> bool {
        !self.is_overloaded() && self.policy.lock().batches.has_room(nodes, Instant::now())
    }

    pub fn begin_in_batch(self: &Arc<Self>) -> PlaceInBatch {
        self.policy.lock().batches.running += 1;
        PlaceInBatch(self.clone())
    }

    /// Call if the current search was [watched](Self::watch), and was refused elsewhere.
    pub fn note_refused(&self) {
        self.policy.lock().note_refused(RequestContext::current().account, Instant::now());
    }

    /// Whether searches such as the current one have been refused lately.
    pub fn is_shedding(&self) -> bool {
        self.policy.lock().is_shedding(RequestContext::current().account, Instant::now())
    }

    /// How long to hold a refusal back, if at all. A client that sends again as soon as it is refused
    /// would otherwise spend all the cores on refusals.
    pub fn refusal_pause(&self) -> Option<Duration> {
        let excess = self.policy.lock().load.refusal_ratio(Instant::now()) - PROMPT_REFUSAL_RATIO;
        (excess > 0.0).then(|| REFUSAL_PAUSE.mul_f64(excess).min(self.goal))
    }

    /// Whether searches wait so long that a node which is late is more likely busy than broken.
    pub fn is_overloaded(&self) -> bool {
        self.mean_wait() > self.goal / 5
    }

    pub fn waiting(&self, demand: Demand) -> usize {
        self.policy.lock().waiting(demand)
    }

    /// The mean wait of the searches that have ended lately.
    pub fn mean_wait(&self) -> Duration {
        self.policy.lock().load.mean_wait(Instant::now())
    }

    fn begin(self: &Arc<Self>, request: Request) -> Permit {
        self.policy.lock().begin(request, Instant::now());
        Permit { admission: self.clone(), request, waits_at: None }
    }

    fn enter(self: &Arc<Self>, request: Request, waker: oneshot::Sender<()>) -> Option<Permit> {
        let mut policy = self.lock_and_review();
        let now = Instant::now();
        let waits_at = match policy.decide(request, now) {
            Decision::Run => {
                policy.begin(request, now);
                None
            }
            Decision::Wait => Some(policy.enqueue(request, waker, now)),
            Decision::Refuse => return None,
        };
        Some(Permit { admission: self.clone(), request, waits_at })
    }

    /// Admits the waiting requests for which there is room, so that no new request overtakes them.
    fn lock_and_review(&self) -> MutexGuard<'_, Policy<oneshot::Sender<()>>> {
        let mut policy = self.policy.lock();
        while let Some(waker) = policy.admit_next(Instant::now()) {
            _ = waker.send(());
        }
        policy
    }

    fn refuse(&self, request: Request) -> Error {
        if request.is_small_write() {
            self.policy.lock().small_writes.note_refused(Instant::now());
        }
        if request.demand != Demand::Read {
            return Error::new(ErrorCode::Overloaded, "too many writes are waiting on this node");
        }
        let mut policy = self.policy.lock();
        policy.note_refused(request.account, Instant::now());
        if policy.is_overload_stalled(Instant::now()) {
            let message = "too many searches are waiting on this node, and none has been answered lately. \
                           `tideline status` shows whether a shard or the log is out of reach";
            return Error::new(ErrorCode::Overloaded, message);
        }
        drop(policy);
        let message = format!("the cluster is too busy to answer one more search within {:?}", self.goal);
        Error::new(ErrorCode::Overloaded, message)
    }
}

impl Permit {
    /// Ends with a refusal if the running search is late, and has to make way for those that can still be in time.
    /// One that has outlasted its lease is long by nature, or waits for something else than room.
    pub fn recalled(&self) -> impl Future<Output = Error> + use<> {
        let (admission, request) = (self.admission.clone(), self.request);
        async move {
            let lease_end = Instant::now() + admission.goal * policy::LEASE_GOALS;
            sleep(admission.goal).await;
            while Instant::now() < lease_end && !RequestContext::current().is_write.load(Relaxed) {
                if admission.policy.lock().has_admitted_too_many(Instant::now()) {
                    return admission.refuse(request);
                }
                sleep(REVIEW_INTERVAL).await;
            }
            std::future::pending().await
        }
    }

    /// Tells admission how a search fared. `took` is its time since it was admitted.
    ///
    /// All of that but its own work counts as waiting.
    pub fn report(&self, context: &RequestContext, took: Duration, is_served: bool) {
        let mut policy = self.admission.policy.lock();
        let now = Instant::now();
        let wait = took.saturating_sub(context.time_in(Phase::Work));
        policy.note_wait(
            context.account,
            Wait::new(wait, context.time_in(Phase::Queue), context.idle_share()),
            now,
        );
        policy.usage.note_search(context.account, context.time_in(Phase::Cpu), wait, now);
        if is_served {
            policy.note_served(context.account, context.time_in(Phase::Admission), wait, now);
        }
        if policy.is_busy(now) {
            note_busy_cluster();
        }
    }
}

impl PlaceInBatch {
    pub fn note_served(&self) {
        self.0.policy.lock().batches.note_served(Instant::now());
    }
}

impl Drop for PlaceInBatch {
    fn drop(&mut self) {
        self.0.policy.lock().batches.running -= 1;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut policy = self.admission.policy.lock();
        if self.waits_at.and_then(|place| policy.dequeue(self.request, place)).is_none() {
            let ended = policy.end(self.request.number).filter(|it| it.demand == Demand::Read);
            ended.inspect(|it| policy.floods.note_ended(it.account, Instant::now()));
        }
        drop(policy);
        drop(self.admission.lock_and_review());
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::{advance, sleep_until};

    use super::*;
    use crate::Account;

    const GOAL: Duration = Duration::from_secs(1);

    /// An admission queue whose searches have been waiting for the whole goal.
    async fn congested() -> Arc<Admission> {
        let admission = Admission::new(GOAL);
        for took in [Duration::ZERO].into_iter().chain([GOAL; 20]) {
            admission.admit(Demand::Read).await.unwrap().report(&RequestContext::current(), took, true);
        }
        admission
    }

    async fn is_admitted_at_once(admission: &Arc<Admission>, user: &str, demand: Demand) -> Option<Permit> {
        let admit = RequestContext::new(Account::new("key", user, 1)).scope(admission.admit(demand));
        timeout(Duration::ZERO, admit).await.ok()?.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_write_waits_only_while_searches_do_and_holds_up_no_other_user() {
        let large = Demand::Write { bytes: 8 << 20 };
        let admission = congested().await;
        let _first = is_admitted_at_once(&admission, "loader", large).await.unwrap();
        assert!(is_admitted_at_once(&admission, "loader", large).await.is_none());
        assert!(is_admitted_at_once(&admission, "lawyer", Demand::Write { bytes: 100 }).await.is_some());
        advance(10 * GOAL).await;
        assert!(is_admitted_at_once(&admission, "loader", large).await.is_some());
        assert_eq!(admission.waiting(large), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_users_small_writes_wait_for_none_of_its_large_ones() {
        let (admission, large) = (congested().await, Demand::Write { bytes: 8 << 20 });
        let _running = admission.admit(large).await.unwrap();
        let mut waiting = std::pin::pin!(admission.admit(large));
        assert!(timeout(Duration::ZERO, &mut waiting).await.is_err());
        assert!(timeout(Duration::ZERO, admission.admit(SMALL)).await.is_ok_and(|it| it.is_ok()));
        assert_eq!(admission.waiting(SMALL), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connections_worth_of_small_writes_waits_and_is_not_refused() {
        let (admission, mut writes) = (Admission::new(GOAL), JoinSet::new());
        for _ in 0..4096 {
            let admission = admission.clone();
            writes.spawn(async move {
                let permit = admission.admit(SMALL).await;
                tokio::time::sleep(Duration::from_millis(10)).await;
                permit.is_ok()
            });
        }
        assert_eq!(writes.join_all().await.into_iter().filter(|&is_admitted| is_admitted).count(), 4096);
    }

    /// How many searches are let in during a stall of 20 s, if more keep coming.
    async fn backlog_of_a_stall(admission: &Arc<Admission>) -> usize {
        let mut stuck = JoinSet::new();
        for _ in 0..20_000 {
            let admission = admission.clone();
            stuck.spawn(async move { admission.admit(Demand::Read).await });
            tokio::time::sleep(GOAL / 1000).await;
        }
        let outcomes = Vec::from_iter(std::iter::from_fn(|| stuck.try_join_next()));
        outcomes.iter().flatten().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn searches_that_all_wait_for_a_silent_shard_keep_no_other_out_of_an_idle_cluster() {
        let (admission, mut stuck) = (Admission::new(GOAL), Vec::new());
        for _ in 0..4000 {
            stuck.push(is_admitted_at_once(&admission, "ada", Demand::Read).await.unwrap());
            advance(GOAL / 200).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_in_an_overload_leaves_a_small_backlog() {
        let admission = congested().await;
        admission.policy.lock().note_refused(Account::default(), Instant::now());
        let in_an_overload = backlog_of_a_stall(&admission).await;
        assert!(in_an_overload < 200, "{in_an_overload}");
    }

    /// How long each request takes in a cluster that is nearly full.
    const SLOW: Duration = Duration::from_millis(400);
    const SMALL: Demand = Demand::Write { bytes: 100 };

    /// Sends requests for 40 s, whatever becomes of them, and none ends during the `stall`, which is in seconds.
    /// Returns how long each waited, and whether it was admitted.
    async fn offer(
        admission: &Arc<Admission>,
        demand: Demand,
        per_second: u32,
        stall: [u32; 2],
    ) -> Vec<(Duration, bool)> {
        let (start, mut requests) = (Instant::now(), JoinSet::new());
        for number in 0..40 * per_second {
            let (admission, [from, to]) = (admission.clone(), stall.map(|it| start + GOAL * it));
            requests.spawn(RequestContext::new(Account::default()).scope(async move {
                let due = start + GOAL * number / per_second;
                sleep_until(due).await;
                let Ok(permit) = admission.admit(demand).await else { return (due.elapsed(), false) };
                let (waited, took) = (due.elapsed(), if number == 0 { Duration::ZERO } else { SLOW });
                let end = Instant::now() + took;
                sleep_until(if (from..to).contains(&end) { to } else { end }).await;
                if demand == Demand::Read {
                    permit.report(&RequestContext::current(), took, true);
                }
                (waited, true)
            }));
        }
        requests.join_all().await
    }

    async fn writes_beside_searches(
        demand: Demand,
        [writes, searches]: [u32; 2],
        stall: [u32; 2],
    ) -> Vec<(Duration, bool)> {
        let admission = Admission::new(GOAL);
        tokio::join!(biased; offer(&admission, demand, writes, stall), offer(&admission, Demand::Read, searches, [0, 0])).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_small_writes_keep_their_rate_beside_many_slow_searches() {
        let writes = writes_beside_searches(SMALL, [50, 500], [0, 0]).await;
        assert!(writes.iter().all(|&(waited, is_admitted)| is_admitted && waited < 2 * GOAL));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_excess_of_small_writes_is_refused_promptly_and_the_rest_are_served() {
        let writes = writes_beside_searches(SMALL, [80, 50], [0, 0]).await;
        assert!(writes.iter().all(|&(waited, _)| waited < 6 * GOAL));
        let later = &writes[writes.len() / 3..];
        assert!(later.iter().all(|&(waited, _)| waited < GOAL / 2));
        // Sixteen at a time are 40 a second, which is half of them.
        assert!(later.iter().filter(|it| it.1).count() > later.len() * 45 / 100);
    }

    #[tokio::test(start_paused = true)]
    async fn the_small_writes_that_a_stall_has_left_are_all_served() {
        let writes = writes_beside_searches(SMALL, [12, 50], [10, 18]).await;
        assert!(writes.iter().all(|it| it.1) && writes.iter().any(|it| it.0 > 5 * GOAL));
    }

    #[tokio::test(start_paused = true)]
    async fn large_writes_wait_in_a_queue_that_stays() {
        let writes = writes_beside_searches(Demand::Write { bytes: 8 << 20 }, [3, 50], [0, 0]).await;
        assert!(writes.iter().all(|it| it.1) && writes.iter().any(|it| it.0 > 5 * GOAL));
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_are_held_back_only_if_they_far_outnumber_the_answers() {
        let admission = congested().await;
        let refuse = || admission.policy.lock().note_refused(Account::default(), Instant::now());
        (0..300).for_each(|_| refuse());
        assert_eq!(admission.refusal_pause(), None);
        (0..3000).for_each(|_| refuse());
        assert!(admission.refusal_pause().is_some());
    }
}
