//! Admission in virtual time, before one core, with clients whose searches depend on their answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tideline_corpus::SeededRng;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, advance, sleep, sleep_until};

use super::{Admission, Demand};
use crate::{Account, Phase, RequestContext};

const GOAL: Duration = Duration::from_secs(1);
const USERS: u64 = 500;

/// Users take turns at the core, and each user's searches run in order.
struct Node {
    admission: Arc<Admission>,
    turns: Vec<Mutex<()>>,
    core: Mutex<()>,
}

impl Node {
    fn new() -> Arc<Self> {
        let turns = (0..USERS).map(|_| Mutex::new(())).collect();
        Arc::new(Self { admission: Admission::new(GOAL), turns, core: Mutex::new(()) })
    }

    /// Returns how long the search took, unless it was refused.
    async fn search(&self, user: u64, cost: Duration) -> Option<Duration> {
        let context = RequestContext::new(Account { key: 1, user, weight: 1 });
        let came = Instant::now();
        let permit = context.clone().scope(self.admission.admit(Demand::Read)).await.ok()?;
        let began = Instant::now();
        let _turn = self.turns[user as usize].lock().await;
        let _core = self.core.lock().await;
        sleep(cost).await;
        [Phase::Work, Phase::Cpu].into_iter().for_each(|phase| context.add(phase, cost));
        permit.report(&context, began.elapsed(), true);
        Some(came.elapsed())
    }
}

/// How long each search of a crowd took, at `load` times the core's rate and with a burst in every fifth second.
/// One search in `costly_every` has an extra cost, which makes up half of the load.
async fn crowd(node: &Arc<Node>, load: f64, goals: f64, costly_every: u32) -> Vec<Option<Duration>> {
    let (mut rng, start, mut searches) = (SeededRng::new(&[1]), Instant::now(), JoinSet::new());
    let mut second: f64 = 0.0;
    while second < goals {
        let burst = if (second % 5.0).floor() == 2.0 { 1.5 } else { 0.875 };
        second += rng.exponential() / (500.0 * load * burst);
        sleep_until(start + GOAL.mul_f64(second)).await;
        let (node, user) = (node.clone(), 1 + rng.below(USERS - 1));
        let is_costly = costly_every == 1 || rng.below(costly_every.into()) == 0;
        let cost = GOAL / 1000 * if is_costly { 1 + costly_every } else { 1 };
        searches.spawn(async move { node.search(user, cost).await });
    }
    searches.join_all().await
}

#[tokio::test(start_paused = true)]
async fn a_user_with_300_deep_searches_in_flight_gets_nobody_else_refused() {
    for (load, costly_every) in [(0.5, 1), (0.7, 1), (0.8, 1), (0.9, 1), (0.7, 50), (0.8, 50)] {
        let node = Node::new();
        let _greedy = JoinSet::from_iter((0..300).map(|_| {
            let node = node.clone();
            async move {
                loop {
                    node.search(0, GOAL / 50).await;
                    sleep(GOAL / 10).await;
                }
            }
        }));
        let others = crowd(&node, load, 30.0, costly_every).await;
        let refused = others.iter().filter(|took| took.is_none()).count();
        let late = others.iter().flatten().filter(|&&took| took > GOAL).count();
        assert!(refused == 0 && 100 * late < others.len(), "{refused} refused and {late} late at {load}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pool_of_clients_starves_none_of_its_searches() {
    for clients in [70, 80, 90, 95, 100] {
        let node = Node::new();
        let end = Instant::now() + 30 * GOAL;
        let pool = JoinSet::from_iter((0..clients).map(|client| {
            let node = node.clone();
            async move {
                sleep(GOAL * client / clients).await;
                while Instant::now() < end {
                    let took = node.search(0, GOAL / 100).await;
                    // The pool is in time once admission has seen that passing searches is no use.
                    let is_settled = Instant::now() + 20 * GOAL > end && clients < 100;
                    let limit = if is_settled { GOAL } else { 3 * GOAL };
                    assert!(took.is_some_and(|took| took <= limit), "{took:?} among {clients}");
                }
            }
        }));
        pool.join_all().await;
    }
}

#[tokio::test(start_paused = true)]
async fn searches_are_refused_once_they_keep_waiting_for_an_async_thread() {
    for (wait, goals, is_overload) in [(GOAL / 3, 3, true), (GOAL / 3, 1, false), (GOAL / 100, 3, false)] {
        let admission = Admission::new(GOAL);
        let mut running = VecDeque::new();
        let mut refused = 0;
        // A thousand come in each goal, and each runs for a third of it, so admission sees no queue.
        for _ in 0..1000 * goals {
            advance(GOAL / 1000).await;
            let context = RequestContext::new(Account::default());
            context.add(Phase::Admission, wait);
            match context.clone().scope(async { admission.shed() }).await {
                Ok(()) => running.push_back((Instant::now(), admission.admit(Demand::Read).await.unwrap())),
                Err(_) => refused += 1,
            }
            while let Some((_, permit)) = running.pop_front_if(|(began, _)| began.elapsed() >= GOAL / 3) {
                permit.report(&context, Duration::ZERO, true);
            }
        }
        assert_eq!(refused > 0, is_overload, "{wait:?} for {goals} goals");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_stopped_sooner_if_each_of_its_searches_opens_a_connection() {
    for (opens_connections, expected) in [(false, 4096..4200), (true, 512..600)] {
        let (admission, mut running) = (Admission::new(GOAL), Vec::new());
        for _ in 0..20_000 {
            let permit = admission.admit(Demand::Read).await.unwrap();
            permit.report(&RequestContext::current(), Duration::ZERO, true);
        }
        let context = RequestContext::new(Account::default());
        context.add(Phase::Admission, GOAL / 10);
        while context.clone().sync_scope(|| admission.shed()).is_ok() {
            running.push(admission.admit(Demand::Read).await.unwrap());
            if opens_connections {
                admission.note_connection();
            }
        }
        assert!(expected.contains(&running.len()), "{}", running.len());
    }
}

/// Each search needs the one async thread ten times, and a refusal three times. The clock counts whole
/// milliseconds, so the goal is long.
#[tokio::test(start_paused = true)]
async fn an_overload_of_the_async_threads_is_refused_from_its_start() {
    const TURN: Duration = Duration::from_millis(3);
    let goal = 30_000 * TURN;
    let (admission, thread) = (Admission::new(goal), Arc::new(Mutex::new(())));
    let mut searches = JoinSet::new();
    // For three goals the thread has half as much as it can do, and then twice as much.
    for gap in [vec![20 * TURN; 4500], vec![5 * TURN; 90_000]].concat() {
        sleep(gap).await;
        let (admission, thread, came) = (admission.clone(), thread.clone(), Instant::now());
        let context = RequestContext::new(Account::default());
        searches.spawn(context.clone().scope(async move {
            let take_turn = async || {
                let _held = thread.lock().await;
                sleep(TURN).await;
            };
            take_turn().await;
            context.add(Phase::Admission, came.elapsed());
            if admission.shed().is_err() {
                for _ in 0..2 {
                    take_turn().await;
                }
                return None;
            }
            let permit = admission.admit(Demand::Read).await.ok()?;
            let began = Instant::now();
            for _ in 1..10 {
                take_turn().await;
            }
            permit.report(&context, began.elapsed(), true);
            Some(came.elapsed())
        }));
    }
    let answered = Vec::from_iter(searches.join_all().await.into_iter().flatten());
    let is_in_time = |some: &[Duration]| 100 * some.iter().filter(|&&took| took > goal).count() < some.len();
    assert!(is_in_time(&answered[answered.len() / 2..]), "it never recovered");
    assert!(is_in_time(&answered), "the first searches were answered late");
}
