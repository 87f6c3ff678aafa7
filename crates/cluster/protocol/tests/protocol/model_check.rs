//! Every order of events in a search of two or three shards, with every choice of one fault, or of two.
//!
//! The proof has no switches for turning a rule off. To show that a rule is needed, each reply is instead
//! rewritten as it reaches the coordinator, so that it always passes that one rule.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use stateright::{Checker, HasDiscoveries, Model, Property};
use tideline_model::{NodeId, ShardId, Snapshot, Statistics};
use tideline_protocol::{AttemptId, Ending, Frame, Order, Pruning, Ranked, Reply, RoundId, ScoringBasis};

use crate::world::{Corpus, Packet, ROUND, SNAPSHOT, World, handed_cutoff, key};

const EXACT: &str = "what is served is exact";
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Attempt,
    Snapshot,
    Digest,
    AllHits,
    Shares,
    Floor,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver(usize),
    Scan(NodeId, usize),
    /// Time passes because nothing else can happen.
    Wait,
    SendBackups,
    Fault(Fault),
}

#[derive(Clone, Debug, PartialEq)]
enum Fault {
    Lose(usize),
    Repeat(usize),
    Forge(NodeId, f32),
    /// A last cutoff that is too high, and after which the node stops reporting.
    ForgeLast(NodeId),
    /// A request's quota is one hit, as if the hash had put all winners on that node.
    ShrinkQuota(usize),
    /// An ending from before the coordinator restarted, with the same attempt number.
    ForeignEnding,
    Restart(NodeId),
    /// Time passes while frames are in flight.
    Stall,
    /// A replica scans an older snapshot, in which its first document was another.
    OldSnapshot(NodeId),
    /// A replica scores with statistics other than those it was sent.
    OtherSums(NodeId),
    /// Like `OldSnapshot`, with a first document that beats all others. As a pilot's, it makes the cutoff too high.
    Boast(NodeId),
    /// The cutoff in a request is too high.
    ForgeHanded(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    faults_left: u32,
    may_send_backups: bool,
}

struct Protocol {
    corpus: Arc<Corpus>,
    faults: u32,
    without: Option<Rule>,
    sends_backups: bool,
    /// See [`World::of_collections`].
    shards_each: Option<u16>,
    pilot: Option<u64>,
    /// The rule is left out only where the third shard is asked again, which takes one fault. To mislead it takes another.
    trusts_only_a_retry_of_the_third: bool,
    /// The check begins once a scan's report has led to a cutoff, so no fault comes before that.
    begins_at_cutoff: bool,
}

impl Protocol {
    /// The two best tie on their score, and the second of them comes last in its scan.
    fn new(k: u32, faults: u32, without: Option<Rule>) -> Self {
        let shards = vec![vec![key(3.0, "a"), key(1.0, "d")], vec![key(2.0, "c"), key(3.0, "b")]];
        Self {
            corpus: Arc::new(Corpus {
                shards,
                nodes: 2,
                replicas: 2,
                k,
                page: 1,
                is_gathered: false,
                overestimate: None,
            }),
            faults,
            without,
            sends_backups: false,
            shards_each: None,
            pilot: None,
            trusts_only_a_retry_of_the_third: false,
            begins_at_cutoff: false,
        }
    }

    /// One node is asked for both shards, with the statistics or without.
    fn gathered(self) -> Self {
        Self { corpus: Arc::new(Corpus { is_gathered: true, ..(*self.corpus).clone() }), ..self }
    }

    /// One node gets two of the three. The other's part is then small enough for it to report.
    fn with_a_third_shard(self) -> Self {
        let shards = [&self.corpus.shards[..], &[vec![key(2.5, "e")]]].concat();
        Self { corpus: Arc::new(Corpus { shards, ..(*self.corpus).clone() }), ..self }
    }

    /// The node that has one of three shards reports, and waits for the last cutoff or gives up at any moment.
    fn with_estimates(self, too_high_by: i8) -> Self {
        let shards = vec![vec![key(3.0, "b")], vec![key(3.0, "a")], vec![]];
        let corpus = Corpus { shards, overestimate: Some(too_high_by), ..(*self.corpus).clone() };
        Self { corpus: Arc::new(corpus), ..self }
    }

    /// [`Self::with_a_third_shard`] has too many states for two faults, so each of these has only a part of it. The best
    /// document is always in the third shard, which shares its node with the first.
    fn of_three_small_shards(faults: u32) -> [Self; 4] {
        let scope = |k, first, second, overestimate, begins_at_cutoff| {
            let protocol = Self::new(k, faults, None);
            let shards = vec![first, second, vec![key(3.0, "a")]];
            let corpus = Arc::new(Corpus { shards, overestimate, ..(*protocol.corpus).clone() });
            Self { corpus, begins_at_cutoff, ..protocol }
        };
        let (b, c) = (|| key(3.0, "b"), || key(2.0, "c"));
        [
            // A scan of one document ends before it would report.
            scope(1, vec![c()], vec![b()], None, false),
            scope(2, vec![c()], vec![b()], None, false),
            // A cutoff is on its way, or else the last one is.
            scope(1, vec![], vec![c(), b()], None, true),
            scope(1, vec![], vec![b()], Some(0), true),
        ]
    }

    /// One shard's two replicas race, from any moment on. Two such shards have too many orders of events.
    fn with_backups(self) -> Self {
        let shards = vec![self.corpus.shards.concat()[1..].to_vec()];
        Self { corpus: Arc::new(Corpus { shards, ..(*self.corpus).clone() }), sends_backups: true, ..self }
    }

    fn deliver(&self, world: &mut World, (node, mut frame): Packet) {
        let sums = world.sums.clone().unwrap_or(self.corpus.sums());
        let is_retry_of_the_third = matches!(&frame, Frame::Reply(attempt, Reply::Ended(ShardId(2), ..)) if attempt.number >= self.corpus.nodes);
        let without =
            self.without.filter(|_| is_retry_of_the_third || !self.trusts_only_a_retry_of_the_third);
        if let (Some(rule), Frame::Reply(attempt, Reply::Ended(shard, _, ending))) = (without, &mut frame) {
            match rule {
                Rule::Attempt => {
                    attempt.round = ROUND;
                    ending.attempt.round = ROUND;
                }
                Rule::AllHits => ending.hits = 0,
                Rule::Shares if shard.0 == 0 => ending.share = sums.clone(),
                Rule::Shares => ending.share = Statistics::default(),
                Rule::Floor => ending.floor = None,
                Rule::Snapshot | Rule::Digest => {}
            }
        }
        if let Frame::Reply(_, Reply::Hits(.., basis) | Reply::Ended(.., Ending { basis, .. })) = &mut frame {
            match without {
                Some(Rule::Snapshot) => basis.snapshot = SNAPSHOT,
                Some(Rule::Digest) => basis.digest = ScoringBasis::new(SNAPSHOT, &sums).digest,
                _ => {}
            }
        }
        world.deliver((node, frame));
    }

    fn strike(&self, world: &mut World, fault: Fault) -> Option<()> {
        match fault {
            Fault::Lose(nth) => drop(world.in_flight.remove(nth)),
            Fault::Repeat(nth) => self.deliver(world, world.in_flight[nth].clone()),
            Fault::Forge(node, score) => {
                let attempt = world.scans(node).first()?.attempt;
                world.deliver((node, Frame::Order(attempt, Order::Cutoff(key(score, "a")))));
            }
            Fault::ForgeLast(node) => {
                let attempt = world.scans(node).first().filter(|scan| scan.end.reports())?.attempt;
                world.deliver((node, Frame::Order(attempt, Order::LastCutoff(Some(key(4.0, "a"))))));
            }
            Fault::ShrinkQuota(nth) => {
                let Frame::Order(_, Order::Ask(ask)) = &mut world.in_flight[nth].1 else { return None };
                let Pruning::Advised { shards, .. } = &mut ask.pruning else { return None };
                *shards = u32::MAX;
            }
            Fault::ForeignEnding => {
                let attempt = AttemptId { round: RoundId { boot_id: 6, ..ROUND }, number: 0 };
                let basis = ScoringBasis::new(SNAPSHOT, &world.sums.clone().unwrap_or(self.corpus.sums()));
                let count = Some(2);
                let share = Statistics { documents: 2, ..Statistics::default() };
                let ending = Ending { attempt, basis, share, hits: 1, count, ..Ending::default() };
                let reply = Reply::Ended(ShardId(0), vec![key(9.0, "z")], ending);
                self.deliver(world, (NodeId(0), Frame::Reply(attempt, reply)));
            }
            Fault::ForgeHanded(nth) => *handed_cutoff(&mut world.in_flight[nth].1)? = key(4.0, "a"),
            Fault::Boast(node) => {
                let scan = world.scans(node).into_iter().find(|scan| scan.position == 0)?;
                (scan.candidates[0].0.score, scan.basis.snapshot) = (key(9.0, "").score, Snapshot(4));
            }
            Fault::Restart(node) => world.restart(node, true),
            Fault::Stall => (0..2).for_each(|_| world.tick()),
            Fault::OldSnapshot(node) | Fault::OtherSums(node) => {
                let scan = world.scans(node).into_iter().find(|scan| scan.position == 0)?;
                scan.candidates.first_mut()?.0.score = key(0.5, "").score;
                match fault {
                    Fault::OldSnapshot(_) => scan.basis.snapshot = Snapshot(4),
                    _ => scan.basis.digest = Default::default(),
                }
            }
        }
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |sums, faults_left| State {
            world: World::begin(self.corpus.clone(), ROUND, sums, self.shards_each, self.pilot),
            faults_left,
            may_send_backups: self.sends_backups,
        };
        let one_share_twice = Statistics { documents: 6, ..Statistics::default() };
        let mut states =
            vec![start(Some(self.corpus.sums()), self.faults), start(Some(one_share_twice), self.faults - 1)];
        states.extend(self.corpus.is_gathered.then(|| start(None, self.faults)));
        if self.begins_at_cutoff {
            states.iter_mut().for_each(|it| run_to_cutoff(&mut it.world));
        }
        states
    }

    fn actions(&self, State { world, faults_left, may_send_backups }: &State, actions: &mut Vec<Action>) {
        if world.outcome.is_some() {
            return;
        }
        let frames = 0..world.in_flight.len();
        actions.extend(frames.clone().map(Action::Deliver));
        for (&node, task_table) in &world.task_tables {
            actions.extend((0..task_table.clone().jobs().count()).map(|nth| Action::Scan(node, nth)));
        }
        if actions.is_empty() {
            actions.push(Action::Wait);
        }
        actions.extend(may_send_backups.then_some(Action::SendBackups));
        if *faults_left > 0 {
            use Fault::*;
            if self.pilot.is_some() {
                actions.extend(frames.clone().map(ForgeHanded).chain(NODES.map(Boast)).map(Action::Fault));
            }
            let of_frames = frames.flat_map(|nth| [Lose(nth), Repeat(nth), ShrinkQuota(nth)]);
            let of_node = |it| {
                [
                    Forge(it, 3.0),
                    Forge(it, f32::INFINITY),
                    ForgeLast(it),
                    Restart(it),
                    OldSnapshot(it),
                    OtherSums(it),
                ]
            };
            let faults = of_frames.chain(NODES.into_iter().flat_map(of_node)).chain([ForeignEnding, Stall]);
            actions.extend(faults.map(Action::Fault));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let State { mut world, mut faults_left, mut may_send_backups } = state.clone();
        match action {
            Action::Deliver(nth) => {
                let packet = world.in_flight.remove(nth);
                self.deliver(&mut world, packet);
            }
            Action::Scan(node, nth) => world.scan(node, nth, 1),
            Action::Wait => world.tick(),
            Action::SendBackups => {
                world.send_backups();
                may_send_backups = false;
            }
            Action::Fault(fault) => {
                self.strike(&mut world, fault)?;
                faults_left -= 1;
            }
        }
        // The channel has no order, so states that differ only in it are one.
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        world.in_flight.sort_by_cached_key(|packet| hasher.hash_one(packet));
        Some(State { world, faults_left, may_send_backups })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACT, |model, state| match &state.world.outcome {
                Some(Ok(ranked @ Ranked::Proven { .. })) => *ranked == model.corpus.truth(),
                _ => true,
            }),
            Property::<Self>::eventually("the search ends", |_, state| state.world.outcome.is_some()),
            Property::<Self>::sometimes("a repaired search is served", |model, State { world, .. }| {
                world.profile().repairs > 0 && world.outcome == Some(Ok(model.corpus.truth()))
            }),
            Property::<Self>::sometimes("a pilot leads to a cutoff", |model, State { world, .. }| {
                model.pilot.is_none()
                    || world.in_flight.iter().any(|it| handed_cutoff(&mut it.1.clone()).is_some())
            }),
            Property::<Self>::sometimes("estimates lead to a last cutoff", |model, State { world, .. }| {
                let is_last = |it: &Packet| matches!(it.1, Frame::Order(_, Order::LastCutoff(Some(_))));
                model.corpus.overestimate.is_none() || world.in_flight.iter().any(is_last)
            }),
            Property::<Self>::sometimes(
                "a wrong prediction is repaired by quotas",
                |model, State { world, .. }| {
                    let is_by_quota = |it: &Pruning| {
                        matches!(it, Pruning::Advised { cutoff: None, is_streamed: false, .. })
                    };
                    let is_repair = |it: &Packet| matches!(&it.1, Frame::Order(_, Order::Ask(ask)) if is_by_quota(&ask.pruning));
                    model.corpus.overestimate <= Some(0)
                        || world.profile().repairs > 0 && world.in_flight.iter().any(is_repair)
                },
            ),
        ]
    }
}

/// Delivers the requests, and the first report of the node that has only one shard.
fn run_to_cutoff(world: &mut World) {
    std::mem::take(&mut world.in_flight).into_iter().for_each(|ask| world.deliver(ask));
    world.scan(NodeId(1), 0, 1);
    std::mem::take(&mut world.in_flight).into_iter().for_each(|report| world.deliver(report));
    assert!(matches!(
        world.in_flight[..],
        [(_, Frame::Order(_, Order::Cutoff(_) | Order::LastCutoff(_))), ..]
    ));
}

fn check(protocol: Protocol) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let checker = protocol.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_needed(rule: Rule, k: u32) {
    assert_wrong_answer(Protocol::new(k, 1, Some(rule)));
}

fn assert_wrong_answer(protocol: Protocol) {
    let checker = protocol.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.discovery(EXACT).expect("a wrong answer is served").into_actions());
}

#[test]
fn no_fault_changes_an_answer() {
    check(Protocol::new(2, 1, None));
}

#[test]
fn no_fault_changes_the_answer_of_shards_that_are_scanned_together() {
    check(Protocol::new(2, 1, None).gathered());
}

#[test]
fn no_fault_changes_an_answer_while_cutoffs_are_streamed() {
    let protocol = Protocol::new(1, 1, None).with_a_third_shard();
    let mut world = protocol.init_states().swap_remove(0).world;
    run_to_cutoff(&mut world);
    assert!(matches!(world.in_flight[..], [(_, Frame::Order(_, Order::Cutoff(_))), ..]));
    check(protocol);
}

#[test]
fn no_fault_changes_an_answer_while_a_scan_awaits_its_last_cutoff() {
    check(Protocol::new(1, 1, None).with_estimates(0));
}

#[test]
fn no_fault_changes_an_answer_whose_cutoff_was_predicted_too_high() {
    check(Protocol::new(1, 1, None).with_estimates(2));
}

#[test]
fn no_fault_changes_the_answer_of_several_collections() {
    check(Protocol { shards_each: Some(1), ..Protocol::new(2, 1, None) });
    check(Protocol { shards_each: Some(1), ..Protocol::new(1, 1, None).with_estimates(2) });
}

#[test]
fn no_fault_changes_an_answer_that_follows_a_pilot() {
    for (k, pilot) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        check(Protocol { pilot: Some(pilot), ..Protocol::new(k, 1, None) });
    }
    check(Protocol { pilot: Some(1), ..Protocol::new(1, 1, None).with_a_third_shard() });
}

#[test]
fn no_fault_changes_an_answer_while_two_replicas_race() {
    check(Protocol::new(2, 1, None).with_backups());
}

#[test]
#[ignore = "takes minutes"]
fn no_two_faults_change_an_answer() {
    check(Protocol::new(2, 2, None));
    check(Protocol::new(2, 2, None).gathered());
}

#[test]
#[ignore = "takes minutes"]
fn no_two_faults_change_the_answer_of_three_shards() {
    Protocol::of_three_small_shards(2).into_iter().for_each(check);
}

#[test]
#[ignore = "takes half a minute"]
fn only_two_faults_show_that_a_retry_of_the_third_shard_must_be_checked() {
    let trusting = |protocol| Protocol {
        without: Some(Rule::Floor),
        trusts_only_a_retry_of_the_third: true,
        ..protocol
    };
    Protocol::of_three_small_shards(2).into_iter().map(trusting).for_each(assert_wrong_answer);
    Protocol::of_three_small_shards(1).into_iter().map(trusting).for_each(check);
}

#[test]
fn no_fault_shortens_an_answer_of_fewer_than_k_hits() {
    check(Protocol::new(5, 1, None));
}

#[test]
fn the_attempt_must_be_checked() {
    assert_needed(Rule::Attempt, 2);
}

#[test]
fn the_snapshot_must_be_checked() {
    assert_needed(Rule::Snapshot, 2);
}

#[test]
fn the_digest_must_be_checked() {
    assert_needed(Rule::Digest, 2);
}

#[test]
fn the_hits_must_be_counted() {
    assert_needed(Rule::AllHits, 2);
}

#[test]
fn the_shares_must_add_up() {
    assert_needed(Rule::Shares, 2);
}

#[test]
fn the_kth_hit_must_clear_every_floor() {
    assert_needed(Rule::Floor, 2);
}

#[test]
fn with_fewer_than_k_hits_there_must_be_no_floor() {
    assert_needed(Rule::Floor, 5);
}
