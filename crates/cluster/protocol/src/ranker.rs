//! The coordinator's end of a scan. It collects the shards' hits, sends cutoffs while they scan, and asks
//! shards again until the proof holds.

use std::collections::BTreeMap;

use tideline_model::{
    CutoffChange, NodeId, Profile, RankKey, RankingKind, Result, Score, ShardId, Statistics,
};

use crate::cutoff_estimator::CutoffEstimator;
use crate::guess::Rescorer;
use crate::pilots::{Pilots, cutoff_of, guessed_cutoff_of};
use crate::{
    AttemptId, Dispatch, Ending, ProofFailure, Pruning, Reply, Round, RoundPlan, Scoring, ScoringBasis,
    ShardResult, TermRepeats, prove,
};

/// If an ending arrives before some of its hits, those are waited for this long before the shard is asked again.
const OVERTAKEN_TICKS: u32 = 2;

/// What a [`Ranker`] is to find.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RankingGoal {
    pub k: u32,
    /// The corpus statistics that the shards are told to score with. It is `None` if a single node scans
    /// every shard and sums them itself, or if the nodes [guess](Ranker::guessing) them.
    pub sums: Option<Statistics>,
    pub side: RankingKind,
}

/// How a scan ends, unless it fails with an error.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Ranked {
    /// The exact hits. There is a `count` if every shard counted its matches.
    Proven { hits: Vec<RankKey>, count: Option<u64>, sums: Statistics },
    /// Asking shards again can't help. The search must start over with a new round of statistics.
    WrongStatistics,
}

/// The round that finds the exact best k hits of one ranking.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ranker {
    dispatch: Dispatch,
    goal: RankingGoal,
    /// Present while the results are in guessed scores.
    guessing: Option<TermRepeats>,
    results: BTreeMap<ShardId, ShardResult>,
    cutoff_estimator: CutoffEstimator,
    /// Present until the other nodes are asked.
    pilots: Option<Pilots>,
    risen_to: Option<Score>,
    /// How many ticks have passed since the last shard ended.
    waited_ticks: u32,
    hits_received: u64,
    repairs: u32,
}

impl Ranker {
    pub fn new(plan: RoundPlan, goal: RankingGoal) -> Self {
        let shards = plan.targets.len() as u32;
        let are_groups = plan.targets.first().is_some_and(|it| !it.request.group.is_empty());
        Self {
            cutoff_estimator: CutoffEstimator::new(shards).of_unlike_shards(are_groups),
            guessing: None,
            pilots: None,
            results: plan.targets.iter().map(|it| (it.request.shard, ShardResult::default())).collect(),
            dispatch: Dispatch::new(plan, Pruning::Advised { cutoff: None, shards, is_streamed: false }),
            goal,
            risen_to: None,
            waited_ticks: 0,
            hits_received: 0,
            repairs: 0,
        }
    }

    /// Has long scans report their progress, and sends them cutoffs. It needs version 5.
    pub fn streaming_cutoffs(mut self) -> Self {
        assert!(self.guessing.is_none(), "the guessed scores of two nodes can't be compared");
        self.dispatch.stream_cutoffs();
        self
    }

    /// Has each node score a text ranking with its own guess at the statistics.
    pub fn guessing(mut self, repeats: TermRepeats) -> Self {
        assert!(self.goal.sums.is_none(), "known statistics are not guessed");
        self.dispatch.set_scoring(Scoring::Guessed(self.dispatch.shard_count()));
        Self { guessing: Some(repeats), ..self }
    }

    /// Asks a few `random` nodes first, if `least_nodes` or more are to be asked. The others wait for at most so many
    /// ticks. It needs version 8.
    pub fn with_pilots(mut self, least_nodes: usize, random: u64, most_ticks: u32) -> Self {
        let nodes = self.dispatch.first_replicas();
        if nodes.len() >= least_nodes.max(2) && self.cutoff_estimator.has_fair_samples() {
            let (pilots, picked) = Pilots::draw(&nodes, random, most_ticks);
            self.dispatch.hold_back_all_but(&picked);
            self.pilots = Some(pilots);
        }
        self
    }

    /// Asks the other nodes. If the pilots have found no cutoff, the round goes on as if it had had none.
    fn follow_pilots(&mut self) {
        let ended = Vec::from_iter(self.results.values().filter(|result| result.ending.is_some()));
        let (k, shards) = (self.goal.k, self.dispatch.shard_count());
        let cutoff = match &self.guessing {
            None => cutoff_of(&ended, k, shards),
            Some(repeats) => guessed_cutoff_of(&ended, k, shards, &repeats.query()).map(|(cutoff, guess)| {
                self.dispatch.set_scoring(Scoring::Shared(guess.into()));
                cutoff
            }),
        };
        if cutoff.is_some() {
            self.cutoff_estimator.end_with(cutoff);
            self.risen_to = cutoff.filter(|_| self.guessing.is_none());
        }
        self.dispatch.release(cutoff.map(RankKey::just_below));
    }

    /// Gives guessed results their exact scores, and has any later request use `sums`. Returns whether there were any.
    fn stop_guessing(&mut self, sums: &Statistics) -> bool {
        let Some(text) = self.guessing.take().map(|repeats| repeats.query()) else { return false };
        let mut rescorer = Rescorer::new(&text, sums);
        self.results.values_mut().for_each(|result| _ = rescorer.rescore(result));
        self.dispatch.set_scoring(Scoring::Exact(sums.clone().into()));
        self.goal.sums = Some(sums.clone());
        true
    }

    /// Adds hits to a shard's result. Whatever an earlier attempt had sent is dropped first.
    fn record(
        &mut self,
        shard: ShardId,
        attempt: AttemptId,
        hits: Vec<RankKey>,
        basis: ScoringBasis,
    ) -> &mut ShardResult {
        let result = self.results.get_mut(&shard).expect("only targets are listened to");
        if result.attempt != attempt {
            *result = ShardResult { attempt, ..ShardResult::default() };
        }
        if let Err(place) = result.bases.binary_search(&basis) {
            result.bases.insert(place, basis);
        }
        self.hits_received += hits.len() as u64;
        result.hits.add(hits);
        result
    }

    /// How many shards scanned again because of a late write or a poor guess.
    pub fn rescans(&self) -> u32 {
        self.dispatch.rescans()
    }

    fn endings(&self) -> impl Iterator<Item = Option<&Ending>> {
        self.results.values().map(|result| result.ending.as_ref())
    }

    /// The statistics that every score must have been computed with. If none were sent, they are the sum of
    /// the shares that the shards reported.
    fn sums(&self) -> Statistics {
        self.goal.sums.clone().unwrap_or_else(|| {
            let mut sums = Statistics::default();
            self.endings().flatten().for_each(|ending| sums.add(&ending.share));
            sums
        })
    }

    /// Moves the proven hits out, since those of a deep search are too large to be held twice.
    fn take_hits(&mut self, places: &[usize]) -> Vec<RankKey> {
        let mut all = Vec::with_capacity(self.results.values().map(|result| result.hits.keys().len()).sum());
        self.results.values_mut().for_each(|result| all.extend(result.hits.take()));
        let take = |key: &mut RankKey| RankKey { score: key.score, id: std::mem::take(&mut key.id) };
        places.iter().map(|&place| take(&mut all[place])).collect()
    }

    /// A cutoff that was too high leaves fewer than k hits, and so no `proven` one. The next safest is the quota.
    fn pruning_of_repair(&mut self, proven: Option<RankKey>) -> Pruning {
        if self.cutoff_estimator.withdraw() && proven.is_none() {
            Pruning::Advised { cutoff: None, shards: self.dispatch.shard_count(), is_streamed: false }
        } else {
            Pruning::Proven(proven)
        }
    }

    fn advise(&mut self) {
        let ended = self.results.values().filter(|result| result.ending.is_some());
        let scores = ended.flat_map(|result| result.hits.keys()).map(|hit| hit.score);
        let is_running = |attempt| self.dispatch.is_running(attempt);
        if let Some(advice) = self.cutoff_estimator.next_advice(self.goal.k, is_running, scores) {
            self.risen_to = advice.risen_to;
            self.dispatch.advise(advice.risen_to.map(RankKey::just_below), advice.is_last);
        }
    }

    /// Tries the proof, once every shard has ended. Returns `None` if the round has to go on.
    fn conclude(&mut self) -> Option<Ranked> {
        if self.waited_ticks < OVERTAKEN_TICKS && self.results.values().any(ShardResult::lacks_hits) {
            return None;
        }
        let k = self.goal.k as usize;
        let sums = self.sums();
        let was_guessed = self.stop_guessing(&sums);
        match prove(k, |shard| self.dispatch.snapshots_of(shard), &sums, &self.results) {
            Ok(places) => {
                let hits = self.take_hits(&places);
                self.risen_to = hits.last().filter(|_| hits.len() == k).map(|kth| kth.score);
                let count = self.endings().map(|ending| ending?.count).sum();
                Some(Ranked::Proven { hits, count, sums })
            }
            Err(ProofFailure::Shards { shards, cutoff }) if was_guessed => {
                self.waited_ticks = 0;
                let pruning = self.pruning_of_repair(cutoff);
                self.dispatch.rescan(&shards, pruning);
                None
            }
            Err(ProofFailure::Shards { shards, cutoff }) if self.goal.sums.is_some() => {
                self.repairs += shards.len() as u32;
                self.waited_ticks = 0;
                let pruning = self.pruning_of_repair(cutoff);
                self.dispatch.repair(&shards, pruning);
                None
            }
            // If no statistics were sent, a repair is impossible, because a node that is asked for only some
            // shards could not sum them.
            Err(ProofFailure::Statistics | ProofFailure::Shards { .. }) => Some(Ranked::WrongStatistics),
        }
    }
}

impl Round for Ranker {
    type Output = Ranked;

    fn dispatch(&mut self) -> &mut Dispatch {
        &mut self.dispatch
    }

    fn receive(&mut self, from: NodeId, attempt: AttemptId, reply: Reply) {
        match self.dispatch.receive(from, attempt, reply) {
            Some(Reply::Progress(_, report)) => self.cutoff_estimator.hear(attempt.number, report),
            Some(Reply::Hits(shard, hits, basis)) => {
                self.record(shard, attempt, hits, basis);
            }
            Some(Reply::Ended(shard, hits, ending)) => {
                if let first @ None = &mut self.record(shard, attempt, hits, ending.basis).ending {
                    *first = Some(ending);
                    self.cutoff_estimator.hear_ending(attempt.number);
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self) {
        self.waited_ticks += u32::from(self.dispatch.is_answered());
        self.pilots.iter_mut().for_each(Pilots::tick);
        self.dispatch.tick();
    }

    fn advance(&mut self) -> Option<Result<Ranked>> {
        if self.pilots.take_if(|it| it.is_over(self.dispatch.at_work_among_first(it.count))).is_some() {
            self.follow_pilots();
        }
        if !self.dispatch.is_answered() {
            self.advise();
        } else if let Some(ranked) = self.conclude() {
            return Some(Ok(ranked));
        }
        self.dispatch.ask().err().map(Err)
    }

    fn add_costs_to(&self, profile: &mut Profile) {
        let unaided = self.endings().map(|ending| Some(ending?.count?.min(self.goal.k.into())));
        if let Some(unaided) = unaided.sum::<Option<u64>>() {
            *profile.hits_without_cutoff.get_or_insert(0) += unaided;
        }
        profile.hits_received += self.hits_received;
        profile.repairs += self.repairs;
        profile.rescans += self.rescans();
        profile.failovers += self.dispatch.failovers();
    }

    fn take_rise(&mut self) -> Option<CutoffChange> {
        // JSON has no infinity.
        let score = self.risen_to.take().map(Score::value).filter(|score| score.is_finite())?;
        Some(CutoffChange { ms: 0.0, score, hits_received: self.hits_received, side: self.goal.side })
    }
}
