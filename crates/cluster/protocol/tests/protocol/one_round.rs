//! A model check of a text search in one round: every order of events, every snapshot that an early request can
//! meet, every depth at which a shard can stop, and every choice of one fault. The scores are real BM25.
//!
//! As in `model_check`, a rule's absence is planted by rewriting each ending as it reaches the coordinator.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, HasDiscoveries, Model, Property};
use tideline_model::score::Bm25;
use tideline_model::{
    Error, ErrorCode, NodeId, RankKey, RankingKind, Result, Score, ShardHits, ShardId, Snapshot, Statistics,
};
use tideline_protocol::{
    AttemptId, Ending, Frame, Guess, NodeRequest, NodeScan, Order, Pruning, Ranked, Ranker, RankingGoal,
    Reply, Round, Scoring, ScoringBasis, ShardRequest, ShardTarget, TermRepeats, highest_exact_score,
    score_of,
};

use crate::world::{Packet, ROUND, SNAPSHOT, key, plan, with_pilots};

const EXACT: &str = "what is served is exact";
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
/// All that the coordinator knows of when it begins. [`SNAPSHOT`] adds a document to shard 0.
const BEFORE: Snapshot = Snapshot(SNAPSHOT.0 - 1);
/// Adds a document to shard 1, too late for the search.
const AFTER: Snapshot = Snapshot(SNAPSHOT.0 + 1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    NotTooOld,
    NotTooNew,
    ShareWithoutHits,
    DigestOfTheGuess,
    CountsGiveTheGuessedScore,
    HitsAreRescored,
    FloorIsNotJustRescored,
    FloorAllowsForWeights,
    FloorAllowsForLengths,
    FloorAllowsForUnsentTerms,
    FloorLosesItsId,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Text {
    id: String,
    shard: ShardId,
    written: Snapshot,
    /// Its length, and the frequencies of the query's two terms.
    counts: [u32; 3],
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Corpus {
    texts: Vec<Text>,
    k: u32,
}

fn repeats() -> TermRepeats {
    TermRepeats(vec![1, 1])
}

fn bm25(statistics: &Statistics) -> Bm25 {
    Bm25::new(&repeats().query(), statistics)
}

impl Corpus {
    /// The shards are so small that their guesses are poor, and the texts so alike that scores often tie.
    fn new(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut ids = Vec::from_iter('a'..='h');
        ids.shuffle(rng);
        let written = [SNAPSHOT, AFTER].into_iter().chain(std::iter::repeat(BEFORE));
        let texts =
            ids.into_iter().zip(SHARDS.into_iter().cycle()).zip(written).map(|((id, shard), written)| {
                let counts = [[8, 8, 8, 90], [0, 0, 1, 4], [0, 0, 1, 1]].map(|it| *it.choose(rng).unwrap());
                Text { id: id.into(), shard, written, counts }
            });
        Self { texts: texts.collect(), k: rng.random_range(1..=2) }
    }

    fn texts(&self, shards: &[ShardId], snapshot: Snapshot) -> impl Iterator<Item = &Text> {
        self.texts.iter().filter(move |text| shards.contains(&text.shard) && text.written <= snapshot)
    }

    fn statistics(&self, shards: &[ShardId], snapshot: Snapshot) -> Statistics {
        let mut sums = Statistics::default();
        for Text { counts: [length, frequencies @ ..], .. } in self.texts(shards, snapshot) {
            let holding = frequencies.iter().map(|&it| (it > 0).into()).collect();
            sums.add(&Statistics { documents: 1, tokens: (*length).into(), holding, related: 0 });
        }
        sums
    }

    fn ranking(&self, shards: &[ShardId], snapshot: Snapshot, statistics: &Statistics) -> Vec<RankKey> {
        let bm25 = bm25(statistics);
        let matches = self.texts(shards, snapshot).filter(|text| text.counts[1..] != [0, 0]);
        RankKey::sorted(matches.map(|text| key(score_of(&bm25, &text.counts).value(), &text.id)).collect())
    }

    fn counts_of(&self, hit: &RankKey) -> [u32; 3] {
        self.texts.iter().find(|text| text.id == hit.id.as_str()).unwrap().counts
    }

    fn truth(&self) -> Ranked {
        let sums = self.statistics(&SHARDS, SNAPSHOT);
        let mut hits = self.ranking(&SHARDS, SNAPSHOT, &sums);
        hits.truncate(self.k as usize);
        Ranked::Proven { hits, count: None, sums }
    }

    fn early_ranker(&self) -> Ranker {
        self.early_ranker_with(None)
    }

    /// Each shard has a node of its own, and then the `spare` one.
    fn early_ranker_with(&self, spare: Option<NodeId>) -> Ranker {
        let target = |shard: ShardId| ShardTarget {
            request: ShardRequest { shard, needs: BEFORE, ..ShardRequest::default() },
            replicas: [NodeId(shard.0)].into_iter().chain(spare).collect(),
        };
        let goal = RankingGoal { k: self.k, sums: None, side: RankingKind::Text };
        let mut ranker =
            Ranker::new(plan(ROUND, BEFORE, SHARDS.map(target).into()), goal).guessing(repeats());
        ranker.dispatch().begin_early();
        ranker
    }

    /// A node's whole scan of its one shard.
    fn scan(&self, attempt: AttemptId, ask: &NodeRequest, choice: Choice) -> Vec<Reply> {
        let shard = ask.shard_requests[0].shard;
        let share = self.statistics(&[shard], choice.snapshot);
        let scoring = ask.scoring.as_ref().expect("the task has no statistics");
        let stated = scoring.statistics([&share].into_iter());
        let mut used = stated.clone();
        if choice.slip == Some(Slip::OtherStatistics) {
            used.holding.fill(used.documents);
        }
        let mut hits = self.ranking(&[shard], choice.snapshot, &used);
        let floor = hits.get(choice.depth).map(|withheld| match choice.depth {
            0 => key(withheld.score.value(), ""),
            depth => hits[depth - 1].clone(),
        });
        hits.truncate(choice.depth);
        let mut counts = Vec::from_iter(hits.iter().map(|hit| self.counts_of(hit)));
        if choice.slip == Some(Slip::ReversedCounts) {
            counts.reverse();
        }
        let (result, basis) =
            (ShardHits { hits, floor, count: None }, ScoringBasis::new(choice.snapshot, &used));
        let mut replies = NodeScan::new(attempt, ask, self.k).end(shard, result, basis, share, choice.page);
        if scoring.is_guess() {
            Guess { statistics: stated, counts: counts.concat() }.attach_to(&mut replies);
        }
        replies
    }

    /// Rewrites an ending so that the coordinator treats it as if it lacked the rule.
    fn plant_absence(&self, rule: Rule, shard: ShardId, hits: &mut [RankKey], ending: &mut Ending) {
        let snapshot = ending.basis.snapshot;
        match (rule, ending.guess.clone()) {
            (Rule::NotTooOld, _) => ending.basis.snapshot = snapshot.max(SNAPSHOT),
            (Rule::NotTooNew, _) => ending.basis.snapshot = snapshot.min(SNAPSHOT),
            (Rule::ShareWithoutHits, _) if hits.is_empty() => {
                ending.share = Statistics { holding: vec![0, 0], ..Statistics::default() };
            }
            (Rule::DigestOfTheGuess, Some(guess)) => {
                ending.basis = ScoringBasis::new(snapshot, &guess.statistics)
            }
            (Rule::ShareWithoutHits, _) | (_, None) => {}
            (_, Some(guess)) => self.rescore_without(rule, shard, &guess, hits, ending),
        }
    }

    /// Does the coordinator's rescoring for it, with one step left out.
    fn rescore_without(
        &self,
        rule: Rule,
        shard: ShardId,
        guess: &Guess,
        hits: &mut [RankKey],
        ending: &mut Ending,
    ) {
        let sums = self.statistics(&SHARDS, SNAPSHOT);
        let (mut guessed, exact) = (bm25(&guess.statistics), bm25(&sums));
        let rows = || guess.counts.chunks(3);
        for (hit, counts) in hits.iter_mut().zip(rows()).filter(|_| rule != Rule::HitsAreRescored) {
            hit.score = score_of(&exact, counts);
        }
        match rule {
            Rule::FloorAllowsForWeights => guessed.weights.clone_from(&exact.weights),
            Rule::FloorAllowsForLengths => guessed.norm_per_token = exact.norm_per_token,
            _ => {}
        }
        let may_hold =
            |term: usize| rule != Rule::FloorAllowsForUnsentTerms || rows().any(|it| it[1 + term] > 0);
        let mut withheld = self.ranking(&[shard], ending.basis.snapshot, &sums);
        withheld.retain(|key| !hits.contains(key));
        ending.floor = ending.floor.take().map(|floor| match (rule, hits.last()) {
            (Rule::FloorIsNotJustRescored, Some(last)) => last.clone(),
            // No bound could be tighter, so this shows that the id is wrong by itself.
            (Rule::FloorLosesItsId, _) => RankKey { score: withheld[0].score, ..floor },
            _ => key(highest_exact_score(floor.score, &guessed, &exact, may_hold).value(), ""),
        });
        (ending.hits, ending.guess, ending.basis) =
            (0, None, ScoringBasis::new(ending.basis.snapshot, &sums));
    }
}

/// A node's mistake that the coordinator must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Slip {
    /// It scores with other statistics than it says.
    OtherStatistics,
    /// It gives each hit the counts of another.
    ReversedCounts,
}

/// What a node does with a request.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Choice {
    snapshot: Snapshot,
    /// How many hits it sends. Quotas and forged cutoffs can make that any number.
    depth: usize,
    page: usize,
    slip: Option<Slip>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// A frame arrives, and with `repeats` also stays in flight.
    Deliver {
        nth: usize,
        choice: Option<Choice>,
        repeats: bool,
    },
    Lose(usize),
    /// The read of the log returns.
    Confirm,
    Wait,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    corpus: Arc<Corpus>,
    ranker: Ranker,
    in_flight: Vec<Packet>,
    is_confirmed: bool,
    faults_left: u32,
    outcome: Option<Result<Ranked>>,
}

impl State {
    fn advanced(mut self) -> Self {
        self.outcome = self.ranker.advance();
        self.ranker.dispatch().take_faults();
        let orders = self.ranker.dispatch().take_orders().into_iter();
        self.in_flight.extend(orders.map(|(node, attempt, order)| (node, Frame::Order(attempt, order))));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        self.in_flight.sort_by_cached_key(|packet| hasher.hash_one(packet));
        self
    }
}

struct OneRound {
    corpora: u64,
    faults: u32,
    without: Option<Rule>,
    has_pilot: bool,
}

impl OneRound {
    /// What a node can do with the frame, and whether each is a fault.
    fn choices(&self, frame: &Frame, k: usize) -> Vec<(Option<Choice>, bool)> {
        let Frame::Order(_, Order::Ask(ask)) = frame else { return vec![(None, false)] };
        let page = if self.without.is_some() { usize::MAX } else { 1 };
        // A planted absence skips the checks of the rescoring, so it meets only the slip that it is about.
        let slips = match self.without {
            None => vec![None, Some(Slip::OtherStatistics), Some(Slip::ReversedCounts)],
            Some(Rule::DigestOfTheGuess) => vec![None, Some(Slip::OtherStatistics)],
            Some(Rule::CountsGiveTheGuessedScore) => vec![None, Some(Slip::ReversedCounts)],
            Some(_) => vec![None],
        };
        let mut choices = Vec::new();
        for depth in if matches!(ask.pruning, Pruning::Proven(_)) { k..=k } else { 0..=k } {
            for snapshot in [BEFORE, SNAPSHOT, AFTER] {
                let is_wrong = !ask.is_early && snapshot != ask.snapshot;
                let slips = slips.iter().filter(|slip| !is_wrong || slip.is_none());
                choices.extend(
                    slips.map(|&slip| {
                        (Some(Choice { snapshot, depth, page, slip }), is_wrong || slip.is_some())
                    }),
                );
            }
        }
        choices
    }

    fn deliver(&self, state: &mut State, (node, frame): Packet, choice: Option<Choice>) {
        let (attempt, replies) = match frame {
            Frame::Order(attempt, Order::Ask(ask)) => {
                (attempt, state.corpus.scan(attempt, &ask, choice.unwrap()))
            }
            Frame::Order(attempt, Order::Probe) => (attempt, vec![Reply::Running(Vec::new())]),
            Frame::Reply(attempt, mut reply) => {
                if let (Some(rule), Reply::Ended(shard, hits, ending)) = (self.without, &mut reply) {
                    state.corpus.plant_absence(rule, *shard, hits, ending);
                }
                return state.ranker.receive(node, attempt, reply);
            }
            _ => return,
        };
        state.in_flight.extend(replies.into_iter().map(|reply| (node, Frame::Reply(attempt, reply))));
    }
}

impl Model for OneRound {
    type State = State;
    /// With the number of faults that it takes.
    type Action = (Action, u32);

    fn init_states(&self) -> Vec<State> {
        let start = |seed| {
            let corpus = Arc::new(Corpus::new(seed));
            let ranker = with_pilots(corpus.early_ranker(), self.has_pilot.then_some(seed));
            let faults_left = self.faults;
            State { corpus, ranker, in_flight: Vec::new(), is_confirmed: false, faults_left, outcome: None }
                .advanced()
        };
        (0..self.corpora).map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<(Action, u32)>) {
        if state.outcome.is_some() {
            return;
        }
        for (nth, (_, frame)) in state.in_flight.iter().enumerate() {
            for (choice, is_fault) in self.choices(frame, state.corpus.k as usize) {
                let deliver = |repeats| {
                    (Action::Deliver { nth, choice, repeats }, u32::from(is_fault) + u32::from(repeats))
                };
                actions.extend([false, true].map(deliver));
            }
            actions.push((Action::Lose(nth), 1));
        }
        actions.retain(|&(_, faults)| faults <= state.faults_left);
        actions.extend((!state.is_confirmed).then_some((Action::Confirm, 0)));
        if actions.is_empty() {
            actions.push((Action::Wait, 0));
        }
    }

    fn next_state(&self, state: &State, (action, faults): (Action, u32)) -> Option<State> {
        let mut state = State { faults_left: state.faults_left - faults, ..state.clone() };
        match action {
            Action::Deliver { nth, choice, repeats } => {
                let packet = if repeats { state.in_flight[nth].clone() } else { state.in_flight.remove(nth) };
                self.deliver(&mut state, packet, choice);
            }
            Action::Lose(nth) => drop(state.in_flight.remove(nth)),
            Action::Confirm => {
                state.ranker.dispatch().confirm(SNAPSHOT, |shard| [SNAPSHOT, BEFORE][shard.0 as usize]);
                state.is_confirmed = true;
            }
            Action::Wait => state.ranker.tick(),
        }
        Some(state.advanced())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACT, |_, state| match &state.outcome {
                Some(Ok(ranked @ Ranked::Proven { .. })) => hits_of(ranked) == hits_of(&state.corpus.truth()),
                _ => true,
            }),
            Property::<Self>::always("only a fault keeps it from being served", |model, state| {
                let is_excused = state.faults_left < model.faults || model.without.is_some();
                is_excused || state.outcome.as_ref().is_none_or(|it| *it == Ok(state.corpus.truth()))
            }),
            Property::<Self>::eventually("the search ends", |_, state| state.outcome.is_some()),
            Property::<Self>::sometimes("the pilot's guess is shared", |model, state| {
                let is_shared = |ask: &NodeRequest| matches!(ask.scoring, Some(Scoring::Shared(_)));
                let shares =
                    |it: &Packet| matches!(&it.1, Frame::Order(_, Order::Ask(ask)) if is_shared(ask));
                !model.has_pilot || state.in_flight.iter().any(shares)
            }),
            Property::<Self>::sometimes("one round is enough", |_, state| {
                state.ranker.rescans() == 0 && state.outcome == Some(Ok(state.corpus.truth()))
            }),
            Property::<Self>::sometimes("a write and a guess both need a second scan", |_, state| {
                state.ranker.rescans() > 2 && state.outcome == Some(Ok(state.corpus.truth()))
            }),
        ]
    }
}

fn hits_of(ranked: &Ranked) -> Vec<(Score, &str)> {
    let Ranked::Proven { hits, .. } = ranked else { return Vec::new() };
    hits.iter().map(|hit| (hit.score, hit.id.as_str())).collect()
}

fn check(model: OneRound) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_guess_and_no_late_write_changes_an_answer() {
    check(OneRound { corpora: 100, faults: 0, without: None, has_pilot: false });
}

#[test]
fn no_fault_changes_the_answer_of_one_round() {
    check(OneRound { corpora: 4, faults: 1, without: None, has_pilot: false });
}

#[test]
fn no_pilots_guess_changes_an_answer_with_or_without_a_fault() {
    check(OneRound { corpora: 100, faults: 0, without: None, has_pilot: true });
    check(OneRound { corpora: 4, faults: 1, without: None, has_pilot: true });
}

#[test]
fn each_rule_of_one_round_is_needed() {
    use Rule::*;
    let against_slips = [DigestOfTheGuess, CountsGiveTheGuessedScore].map(|rule| (rule, 1, 4));
    let of_endings = [NotTooOld, NotTooNew, ShareWithoutHits, HitsAreRescored, FloorIsNotJustRescored];
    let of_floors =
        [FloorAllowsForWeights, FloorAllowsForLengths, FloorAllowsForUnsentTerms, FloorLosesItsId];
    let others = of_endings.into_iter().chain(of_floors).map(|rule| (rule, 0, 1000));
    for (rule, faults, corpora) in against_slips.into_iter().chain(others) {
        let checker = OneRound { corpora, faults, without: Some(rule), has_pilot: false }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{rule:?}: {} states", checker.unique_state_count());
        assert!(checker.discovery(EXACT).is_some(), "no wrong answer is served without {rule:?}");
    }
}

/// A replica that is behind may apply a purge between the arrival of an early request and its scan.
#[test]
fn a_purge_that_the_snapshot_includes_fails_no_search_however_late_the_refusal_comes() {
    let mut ranker = Corpus::new(0).early_ranker();
    let first_order = |ranker: &mut Ranker| {
        assert!(ranker.advance().is_none());
        let (node, attempt, Order::Ask(ask)) = ranker.dispatch().take_orders().remove(0) else { panic!() };
        (node, attempt, ask.snapshot)
    };
    let refusal = Reply::Refused(SHARDS[0], Error::new(ErrorCode::SnapshotPurged, "purged"));
    let (node, early, _) = first_order(&mut ranker);
    ranker.dispatch().confirm(SNAPSHOT, |_| SNAPSHOT);
    ranker.receive(node, early, refusal.clone());
    let (node, second, snapshot) = first_order(&mut ranker);
    assert_eq!(snapshot, SNAPSHOT);
    ranker.receive(node, second, refusal);
    assert_eq!(ranker.advance().unwrap().unwrap_err().code, ErrorCode::SnapshotPurged, "that one is final");
}

#[test]
fn a_second_scan_is_hedged_only_once_it_has_had_time_of_its_own() {
    let (corpus, spare) = (Corpus::new(0), NodeId(9));
    let mut ranker = corpus.early_ranker_with(Some(spare));
    let asks = |ranker: &mut Ranker| {
        assert!(ranker.advance().is_none());
        Vec::from_iter(ranker.dispatch().take_orders().into_iter().filter_map(|(node, attempt, order)| {
            if let Order::Ask(ask) = order { Some((node, attempt, ask)) } else { None }
        }))
    };
    for (node, attempt, ask) in asks(&mut ranker) {
        let choice = Choice { snapshot: BEFORE, depth: usize::MAX, page: 100, slip: None };
        corpus.scan(attempt, &ask, choice).into_iter().for_each(|reply| ranker.receive(node, attempt, reply));
    }
    ranker.dispatch().confirm(SNAPSHOT, |shard| if shard == SHARDS[0] { SNAPSHOT } else { BEFORE });
    let (node, second, _) = asks(&mut ranker).remove(0);
    let is_hedged = |_: &u32| {
        ranker.tick();
        ranker.receive(node, second, Reply::Running(vec![SHARDS[0]]));
        ranker.dispatch().hedge(|_| true, |_| false);
        asks(&mut ranker).iter().any(|(node, ..)| *node == spare)
    };
    assert_eq!((1..100).find(is_hedged), Some(8));
}
