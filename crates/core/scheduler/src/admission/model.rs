//! Admission in virtual time, on up to 400 coordinators, before a cluster that shares its cores among all searches.
//! It gets more done with a queue, as sweeps do, and less once the queue is over a second long.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

use tideline_corpus::SeededRng;
use tokio::time::Instant;

use super::REVIEW_INTERVAL;
use super::base_wait::Wait;
use super::policy::{Decision, Demand, Policy, Request};
use crate::Account;
use crate::fair_queue::Place;

const GOAL: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(2);
const COORDINATORS: [usize; 4] = [1, 10, 100, 400];
/// How much of a search's cost is left to chance, and what it takes besides the cluster's cores. The less
/// chance, the more searches are late at once.
const CLUSTERS: [(f64, f64); 4] = [(0.1, 0.04), (0.5, 0.04), (0.5, 0.3), (0.5, 0.45)];
const CAPACITY: f64 = 1500.0;
const STUCK_FOR: f64 = 8.0;
const LEAD_IN: f64 = 10.0;

#[derive(Clone, Copy, Debug)]
struct Run {
    seed: u64,
    coordinators: usize,
    spread: f64,
    /// The rate at which one search in a hundred is late, if none is refused.
    highest: f64,
    /// Times that rate.
    load: f64,
    /// The same, until the second from which searches are counted.
    lead_in: f64,
    /// Nothing is offered for this long, at the end of the lead-in.
    quiet: f64,
    may_refuse: bool,
    /// Nothing is done for this long, from the sixth second on.
    stall: f64,
    delay: f64,
    /// The delay is the search's own work, as the shards report it, and not time in the network.
    is_delay_work: bool,
    /// The delay is this much less during the lead-in.
    slowdown: f64,
    seconds: f64,
    /// After the lead-in, this share of the searches waits for a shard that is down, and fails.
    stuck: f64,
    /// This share of the searches needs no cores, as keyword searches pass the queue of shared scans.
    cheap: f64,
    /// The others first wait this long for company in a pass, however idle the cores are.
    hold: f64,
    /// They spend that time in the network instead.
    is_hold_in_network: bool,
}

/// Its times are in microseconds, and its cost in millionths of a mean search.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Search {
    came: u64,
    began: u64,
    cost: u64,
    coordinator: usize,
    number: u64,
}

impl Search {
    fn is_among(self, share: f64) -> bool {
        ((self.cost % 100) as f64) < 100.0 * share
    }

    fn request(self) -> Request {
        Request { account: Account::default(), demand: Demand::Read, number: self.number }
    }
}

struct World {
    run: Run,
    start: Instant,
    rng: SeededRng,
    policies: Vec<Policy<Search>>,
    /// The work that each search has been given so far, in millionths of a mean search.
    given: f64,
    /// By when each looks again.
    waiting: BinaryHeap<Reverse<(Instant, Search, Place)>>,
    unadmitted: BTreeSet<Search>,
    /// By the work given at which each ends.
    scanning: BinaryHeap<Reverse<(u64, Search)>>,
    held: VecDeque<(f64, Search)>,
    ending: VecDeque<(f64, Search)>,
    stuck: VecDeque<(f64, Search)>,
    offered: usize,
    refused: usize,
    /// Of those, the ones that had waited.
    refused_late: usize,
    in_time: usize,
    counted: usize,
}

impl World {
    fn new(run: Run) -> Self {
        let start = Instant::now();
        let policy = |_| {
            let mut policy = Policy::new(GOAL, start);
            policy.coordinators = run.coordinators;
            policy
        };
        Self {
            run,
            start,
            rng: SeededRng::new(&[run.seed]),
            policies: (0..run.coordinators).map(policy).collect(),
            unadmitted: BTreeSet::new(),
            given: 0.0,
            waiting: BinaryHeap::new(),
            scanning: BinaryHeap::new(),
            held: VecDeque::new(),
            ending: VecDeque::new(),
            stuck: VecDeque::new(),
            offered: 0,
            refused: 0,
            refused_late: 0,
            in_time: 0,
            counted: 0,
        }
    }

    /// One second in five is a burst.
    fn rate(&self, second: f64) -> f64 {
        let burst = if (second % 5.0).floor() == 2.0 { 1.5 } else { 0.875 };
        self.run.highest * burst * if second < LEAD_IN { self.run.lead_in } else { self.run.load }
    }

    fn offer(&mut self, second: f64, now: Instant) {
        let coordinator = self.offered % self.policies.len();
        let spread = self.run.spread;
        let cost = 1e6 * (1.0 - spread + spread * self.rng.exponential());
        self.offered += 1;
        self.counted += usize::from(second >= LEAD_IN);
        let search = Search {
            came: micros(second),
            began: micros(second),
            cost: cost as u64,
            coordinator,
            number: self.offered as u64,
        };
        if !self.run.may_refuse {
            return self.begin(search, second);
        }
        self.review(coordinator, second, now);
        let policy = &mut self.policies[coordinator];
        match policy.decide(search.request(), now) {
            Decision::Run => {
                policy.begin(search.request(), now);
                self.begin(search, second);
            }
            Decision::Wait => {
                self.waiting.push(Reverse((
                    now + REVIEW_INTERVAL,
                    search,
                    policy.enqueue(search.request(), search, now),
                )));
                self.unadmitted.insert(search);
            }
            Decision::Refuse => self.refuse(search, now),
        }
    }

    fn begin(&mut self, search: Search, second: f64) {
        let search = Search { began: micros(second), ..search };
        if second >= LEAD_IN && search.is_among(self.run.stuck) {
            self.stuck.push_back((second + STUCK_FOR, search));
        } else if search.is_among(self.run.cheap) {
            self.ending.push_back((second + self.run.delay, search));
        } else if self.run.hold > 0.0 {
            self.held.push_back((second + self.run.hold, search));
        } else {
            self.scanning.push(Reverse((self.given as u64 + search.cost, search)));
        }
    }

    fn review(&mut self, coordinator: usize, second: f64, now: Instant) {
        while let Some(search) = self.policies[coordinator].admit_next(now) {
            self.unadmitted.remove(&search);
            self.begin(search, second);
        }
    }

    fn refuse(&mut self, search: Search, now: Instant) {
        self.policies[search.coordinator].note_refused(Account::default(), now);
        self.refused += usize::from(search.came >= micros(LEAD_IN) || self.run.lead_in <= 1.0);
    }

    fn let_in(&mut self, second: f64, now: Instant) {
        while self.waiting.peek().is_some_and(|first| first.0.0 <= now) {
            let Reverse((_, search, place)) = self.waiting.pop().unwrap();
            self.review(search.coordinator, second, now);
            if !self.unadmitted.contains(&search) {
                continue;
            }
            let policy = &mut self.policies[search.coordinator];
            if now - place.since < policy.queue_timeout(search.request(), now) {
                self.waiting.push(Reverse((now + REVIEW_INTERVAL, search, place)));
            } else {
                policy.dequeue(search.request(), place);
                self.refuse(search, now);
                self.refused_late += usize::from(search.came >= micros(LEAD_IN));
            }
        }
    }

    fn work(&mut self, second: f64, now: Instant) {
        while let Some((_, search)) = self.held.pop_front_if(|(end, _)| *end <= second) {
            self.scanning.push(Reverse((self.given as u64 + search.cost, search)));
        }
        let queue = self.scanning.len() as f64 / CAPACITY;
        let busy_share = 0.3 + 0.9 * queue / (queue + 0.15);
        let idle_share = 1.0 - busy_share as f32;
        if queue > 0.0 && !(0.0..self.run.stall).contains(&(second - LEAD_IN - 6.0)) {
            let pace = busy_share / (1.0 + (queue - 1.0).max(0.0) / 2.0);
            self.given += 1e6 * STEP.as_secs_f64() * pace / queue;
        }
        while self.scanning.peek().is_some_and(|first| first.0.0 as f64 <= self.given) {
            let Reverse((_, search)) = self.scanning.pop().unwrap();
            let delay = self.run.delay - if second < LEAD_IN { self.run.slowdown } else { 0.0 };
            self.ending.push_back((second + delay, search));
        }
        while let Some((_, search)) = self.stuck.pop_front_if(|(end, _)| *end <= second) {
            self.policies[search.coordinator].end(search.number);
        }
        while let Some((_, search @ Search { came, began, coordinator, number, .. })) =
            self.ending.pop_front_if(|(end, _)| *end <= second)
        {
            let since = |then| Duration::from_micros(micros(second) - then);
            if self.run.may_refuse {
                let own_work =
                    Duration::from_secs_f64(if self.run.is_delay_work { self.run.delay } else { 0.0 });
                let policy = &mut self.policies[coordinator];
                let is_held = !search.is_among(self.run.cheap) && !self.run.is_hold_in_network;
                let for_turns = Duration::from_secs_f64(if is_held { self.run.hold } else { 0.0 });
                let wait = Wait::new(since(began).saturating_sub(own_work), for_turns, idle_share);
                policy.note_wait(Account::default(), wait, now);
                let for_room = Duration::from_micros(began - came);
                policy.note_served(Account::default(), for_room, since(began).saturating_sub(own_work), now);
                policy.end(number);
                self.review(coordinator, second, now);
            }
            self.in_time += usize::from(since(came) <= GOAL && came >= micros(LEAD_IN));
        }
    }
}

fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

fn play(run: Run) -> World {
    let mut world = World::new(run);
    let end = LEAD_IN + run.seconds;
    let mut arrival = 0.0;
    for time in (0..).map(|step| STEP * step).take_while(|time| time.as_secs_f64() < end + 1.0) {
        let second = time.as_secs_f64();
        let now = world.start + time;
        while arrival <= second.min(end) {
            world.offer(second, now);
            arrival += world.rng.exponential() / world.rate(arrival);
            if (LEAD_IN - run.quiet..LEAD_IN).contains(&arrival) {
                arrival = LEAD_IN;
            }
        }
        world.let_in(second, now);
        world.work(second, now);
    }
    world
}

fn unloaded((spread, delay): (f64, f64), cheap: f64, seed: u64) -> Run {
    Run {
        seed,
        coordinators: 1,
        spread,
        highest: 0.0,
        load: 1.0,
        lead_in: 0.7,
        quiet: 0.0,
        may_refuse: false,
        stall: 0.0,
        slowdown: 0.0,
        seconds: 30.0,
        stuck: 0.0,
        cheap,
        hold: 0.0,
        is_hold_in_network: false,
        delay,
        is_delay_work: false,
    }
}

fn at_highest_rate(cluster: (f64, f64), cheap: f64, seed: u64) -> Run {
    let run = unloaded(cluster, cheap, seed);
    let holds = |&rate: &u32| {
        let world = play(Run { highest: rate.into(), ..run });
        world.in_time * 100 >= world.counted * 99
    };
    let rates = Vec::from_iter((500..(2000.0 / (1.0 - cheap)) as u32).step_by(10));
    Run { highest: rates[rates.partition_point(holds) - 1].into(), may_refuse: true, ..run }
}

/// The most that any run refuses, in percent, and the least that any serves in time, in percent of
/// the highest rate.
fn worst(change: impl Fn(Run) -> Run) -> (f64, f64) {
    static AT_HIGHEST_RATE: LazyLock<[Run; 4]> =
        LazyLock::new(|| CLUSTERS.map(|cluster| at_highest_rate(cluster, 0.0, 1)));
    worst_of(AT_HIGHEST_RATE.map(change))
}

/// The same for a load of which half is cheap. The other half then waits twice as long as the mean search.
fn worst_when_mixed(change: impl Fn(Run) -> Run) -> (f64, f64) {
    static AT_HIGHEST_RATE: LazyLock<[Run; 4]> =
        LazyLock::new(|| CLUSTERS.map(|cluster| at_highest_rate(cluster, 0.5, 1)));
    worst_of(AT_HIGHEST_RATE.map(change))
}

fn worst_of(runs: [Run; 4]) -> (f64, f64) {
    let mut worst = (0.0, f64::MAX);
    for run in runs {
        for coordinators in COORDINATORS {
            let World { refused, refused_late, counted, in_time, .. } = play(Run { coordinators, ..run });
            let refused = 100.0 * refused as f64 / counted as f64;
            let served = 100.0 * in_time as f64 / (run.highest * run.seconds);
            let late = 100.0 * refused_late as f64 / counted as f64;
            println!(
                "{coordinators} coordinators, spread {}, delay {}: {refused:.2}% refused ({late:.1}% after a wait), {served:.0}% served",
                run.spread, run.delay
            );
            worst = (refused.max(worst.0), served.min(worst.1));
        }
    }
    worst
}

#[test]
fn twice_the_highest_rate_leaves_nine_tenths_of_it_served() {
    for (lead_in, quiet) in [(0.1, 0.0), (0.7, 0.0), (0.7, 3.0), (0.7, LEAD_IN)] {
        assert!(worst(|run| Run { load: 2.0, lead_in, quiet, ..run }).1 >= 90.0);
    }
}

#[test]
fn a_little_too_much_is_no_collapse() {
    for load in [1.1, 1.2, 1.4] {
        assert!(worst(|run| Run { load, ..run }).1 >= 80.0);
    }
}

#[test]
fn a_mix_of_cheap_and_costly_searches_is_served_just_past_the_highest_rate_and_far_past_it() {
    for load in [1.05, 1.1, 1.2, 1.3, 2.0, 5.0] {
        assert!(worst_when_mixed(|run| Run { load, ..run }).1 >= 95.0, "at {load} times the rate");
    }
}

#[test]
fn the_highest_rate_with_its_bursts_is_admitted() {
    for lead_in in [0.1, 0.7] {
        assert_eq!(worst(|run| Run { lead_in, ..run }).0, 0.0);
    }
}

#[test]
fn a_load_that_begins_on_an_idle_cluster_is_admitted() {
    for (lead_in, quiet) in [(0.7, LEAD_IN), (2.0, 3.0)] {
        assert_eq!(
            worst(|run| Run { load: 0.9, lead_in, quiet, ..run }).0,
            0.0,
            "after {lead_in} times the rate"
        );
    }
}

#[test]
fn the_backlog_of_a_stall_is_served() {
    for stall in [0.5, 1.5] {
        assert_eq!(worst(|run| Run { load: 0.7, stall, ..run }).0, 0.0);
    }
}

/// The stall takes half of the run, so that at most half of the highest rate can be served.
#[test]
fn an_overload_is_served_again_soon_after_a_long_stall() {
    assert!(worst(|run| Run { load: 3.0, lead_in: 3.0, stall: 15.0, ..run }).1 >= 35.0);
}

#[test]
fn slow_searches_on_an_idle_cluster_are_admitted() {
    for is_delay_work in [false, true] {
        assert_eq!(worst(|run| Run { highest: 2.0, delay: 3.0, is_delay_work, ..run }).0, 0.0);
        assert_eq!(worst(|run| Run { highest: 300.0, delay: 0.6, is_delay_work, ..run }).0, 0.0);
    }
}

#[test]
fn a_sudden_five_times_the_rate_is_no_collapse() {
    assert!(worst(|run| Run { load: 5.0, ..run }).1 >= 60.0);
}

#[test]
fn a_long_overload_is_served_as_well_as_a_short_one() {
    assert!(worst(|run| Run { load: 2.0, seconds: 90.0, ..run }).1 >= 90.0);
}

#[test]
fn a_network_that_turns_slow_is_no_overload() {
    assert_eq!(worst(|run| Run { load: 0.7, delay: run.delay + 0.2, slowdown: 0.2, ..run }).0, 0.0);
}

/// Half of the searches wait for company, as on nodes that make their passes rarer. All of them can still be in time.
#[test]
fn a_wait_on_idle_cores_gets_no_search_refused() {
    for (seed, (hold, delay)) in (1..).zip([(0.25, 0.5), (0.5, 0.3), (0.75, 0.04)]) {
        for highest in [300.0, 1000.0] {
            for coordinators in [1, 3, 12, 24] {
                let cluster = unloaded((0.5, delay), 0.5, seed);
                let run = Run { highest, hold, coordinators, may_refuse: true, seconds: 15.0, ..cluster };
                let World { refused, in_time, counted, .. } = play(run);
                assert!(refused == 0 && in_time * 100 >= counted * 99, "{refused} refused in {run:?}");
            }
        }
    }
}

/// Half of the searches have more rounds than the others, on a slow network.
#[test]
#[should_panic = "a known issue"]
fn a_slow_network_gets_no_search_refused_if_some_have_more_rounds() {
    let cluster = unloaded((0.5, 0.3), 0.5, 1);
    let run = Run { highest: 300.0, hold: 0.5, is_hold_in_network: true, may_refuse: true, ..cluster };
    assert_eq!(play(run).refused, 0, "a known issue: see README.md");
}

#[test]
fn refusals_end_with_the_overload() {
    assert!(worst(|run| Run { load: 0.7, lead_in: 2.0, ..run }).0 <= 1.0);
}

#[test]
fn searches_that_wait_for_a_lost_shard_are_in_nobodys_way() {
    for stuck in [0.05, 0.5] {
        assert_eq!(worst(|run| Run { load: 0.5, stuck, ..run }).0, 0.0);
    }
}

#[test]
fn no_coordinator_refuses_searches_by_chance_below_the_highest_rate() {
    for seed in [3, 5, 7] {
        let run = Run { coordinators: 100, load: 0.9, ..at_highest_rate(CLUSTERS[3], 0.0, seed) };
        for (lead_in, quiet) in [(0.7, LEAD_IN), (2.0, 3.0)] {
            assert_eq!(play(Run { lead_in, quiet, ..run }).refused, 0, "seed {seed}");
        }
    }
}

#[test]
fn a_hundred_coordinators_that_have_just_started_refuse_nothing_below_the_highest_rate() {
    let refused = [27, 30, 43].map(|seed| {
        play(Run { coordinators: 100, load: 0.9, quiet: LEAD_IN, ..at_highest_rate(CLUSTERS[3], 0.0, seed) })
            .refused
    });
    assert_eq!(refused, [0; 3]);
}

#[test]
fn a_slight_overload_gets_refusals_and_not_late_answers() {
    let World { counted, refused, in_time, .. } =
        play(Run { load: 1.1, ..at_highest_rate(CLUSTERS[0], 0.5, 5) });
    assert!(
        (in_time + refused) * 100 >= counted * 95,
        "{in_time} in time and {refused} refused of {counted}"
    );
}

#[test]
#[should_panic = "a known issue"]
fn under_one_search_in_a_hundred_is_late_in_a_slight_overload() {
    for (cluster, seed) in CLUSTERS.into_iter().flat_map(|it| [(it, 1), (it, 5)]) {
        let World { counted, refused, in_time, .. } =
            play(Run { load: 1.1, ..at_highest_rate(cluster, 0.5, seed) });
        assert!((in_time + refused) * 100 >= counted * 99, "a known issue: see README.md");
    }
}

/// A split stores each write twice, and leaves more shards to ask. This takes that to cost a fifth of the
/// capacity, so that nine tenths of the highest rate are too much.
#[test]
#[should_panic = "a known issue"]
fn a_split_near_the_highest_rate_gets_no_search_refused() {
    let run = Run { lead_in: 0.9, load: 0.9 / 0.8, ..at_highest_rate(CLUSTERS[0], 0.0, 1) };
    assert_eq!(play(run).refused, 0, "a known issue: see README.md");
}

/// During a measured split at half of the highest rate, a coordinator got 50 writes a second, and syncs took up to 0.4 s.
#[test]
fn small_writes_that_a_split_has_slowed_are_not_refused() {
    let (start, gap, write_time) = (Instant::now(), Duration::from_millis(20), Duration::from_millis(400));
    let (mut policy, mut running, mut waiting) = (Policy::new(GOAL, start), VecDeque::new(), VecDeque::new());
    for number in 0..2000 {
        let now = start + gap * number;
        let wait = Duration::from_millis(if number == 0 { 0 } else { 175 });
        policy.note_wait(Account::default(), Wait::new(wait, Duration::ZERO, 0.0), now);
        while let Some((_, ended)) = running.pop_front_if(|(end, _)| *end <= now) {
            policy.end(ended);
        }
        let write = Request {
            account: Account::default(),
            demand: Demand::Write { bytes: 1000 },
            number: number.into(),
        };
        // Twenty searches are always running, so their waits are taken for queueing.
        policy.begin(Request { demand: Demand::Read, number: u64::MAX - write.number, ..write }, now);
        policy.end(u64::MAX - write.number.saturating_sub(20));
        policy.small_writes.note_split(now);
        policy.enqueue(write, write.number, now);
        waiting.push_back(now);
        while let Some(admitted) = policy.admit_next(now) {
            waiting.pop_front();
            running.push_back((now + write_time, admitted));
        }
        let is_in_time = |&since: &Instant| now - since < policy.queue_timeout(write, now);
        assert!(waiting.front().is_none_or(is_in_time));
        assert!(waiting.front().is_none_or(|&since| now - since < 3 * GOAL));
    }
}
