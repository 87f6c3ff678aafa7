//! The coordinator's end of a scan: it holds the only ranked list, tells the shards its k-th best
//! so far, and asks again until the proof holds.

use std::collections::BTreeMap;

use tideline_model::{NodeId, Profile, RankKey, Result, ShardId, Snapshot, Statistics};

use crate::proof::best;
use crate::{AttemptId, Basis, Dispatch, Doubt, Plan, Pruning, Reply, Round, Testimony, prove};

/// How long hits that their ending overtook are waited for before their shard is asked again.
const OVERTAKEN_TICKS: u32 = 2;
/// A cutoff costs a frame for each node, so it waits for one new hit for every few nodes.
const NODES_A_NEW_HIT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Goal {
    pub k: u32,
    /// What the shards are told to score with.
    pub sums: Statistics,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Ranked {
    /// `count` is there if every shard counted.
    Proven { hits: Vec<RankKey>, count: Option<u64> },
    /// No repair can help: the search must sum its statistics anew.
    WrongStatistics,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ranker {
    dispatch: Dispatch,
    goal: Goal,
    snapshot: Snapshot,
    testimonies: BTreeMap<ShardId, Testimony>,
    cutoff: Option<RankKey>,
    /// Hits that beat the cutoff since it was set.
    new_hits: usize,
    /// Since the last shard ended.
    waited_ticks: u32,
    hits_received: u64,
    repairs: u32,
}

impl Ranker {
    pub fn new(plan: Plan, goal: Goal) -> Self {
        let pruning = match plan.targets.len() as u32 {
            // A lone shard's own k-th best is all that there is to know.
            0 | 1 => Pruning::Proven(None),
            // Ids are hashed to shards, so the k-th best is nearly always among this many of each.
            shards => Pruning::Advised { cutoff: None, reports: goal.k.div_ceil(shards) * 3 / 2 + 1 },
        };
        Self {
            goal,
            snapshot: plan.snapshot,
            testimonies: plan.targets.iter().map(|it| (it.part.shard, Testimony::default())).collect(),
            dispatch: Dispatch::new(plan, pruning),
            cutoff: None,
            new_hits: 0,
            waited_ticks: 0,
            hits_received: 0,
            repairs: 0,
        }
    }

    fn record(
        &mut self,
        shard: ShardId,
        attempt: AttemptId,
        hits: Vec<RankKey>,
        basis: Basis,
    ) -> &mut Testimony {
        let testimony = self.testimonies.get_mut(&shard).expect("only targets are listened to");
        if testimony.attempt != attempt {
            *testimony = Testimony { attempt, ..Testimony::default() };
        }
        testimony.bases.insert(basis);
        self.hits_received += hits.len() as u64;
        for hit in hits {
            let beats_cutoff = self.cutoff.as_ref().is_none_or(|cutoff| hit < *cutoff);
            self.new_hits += usize::from(testimony.hits.insert(hit) && beats_cutoff);
        }
        testimony
    }

    /// Each cutoff stands on half as many hits again as the last, so there are few of them.
    fn advise(&mut self) {
        let k = self.goal.k as usize;
        if self.new_hits <= (k / 2).max(self.dispatch.open_attempts() / NODES_A_NEW_HIT) {
            return;
        }
        if self.cutoff.is_none() && self.new_hits < k {
            return;
        }
        let hits = self.testimonies.values().flat_map(|it| it.hits_through(self.cutoff.as_ref()));
        let top = best(k, hits);
        self.new_hits = 0;
        if let Some(&kth) = top.iter().max().filter(|_| top.len() == k) {
            self.cutoff = Some(kth.clone());
            self.dispatch.advise(kth.clone());
        }
    }

    fn conclude(&mut self) -> Option<Ranked> {
        if self.waited_ticks < OVERTAKEN_TICKS && self.testimonies.values().any(Testimony::lacks_hits) {
            return None;
        }
        match prove(self.goal.k as usize, self.snapshot, &self.goal.sums, &self.testimonies) {
            Ok(hits) => Some(Ranked::Proven {
                hits: hits.into_iter().cloned().collect(),
                count: self.testimonies.values().map(|it| it.ending.as_ref()?.count).sum(),
            }),
            Err(Doubt::Statistics) => Some(Ranked::WrongStatistics),
            Err(Doubt::Shards { shards, cutoff }) => {
                self.repairs += shards.len() as u32;
                self.waited_ticks = 0;
                self.dispatch.repair(&shards, cutoff);
                None
            }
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
            Some(Reply::Hits(shard, hits, basis)) => {
                self.record(shard, attempt, hits, basis);
            }
            Some(Reply::Ended(shard, hits, ending)) => {
                self.record(shard, attempt, hits, ending.basis).ending.get_or_insert(ending);
            }
            _ => {}
        }
    }

    fn tick(&mut self) {
        self.waited_ticks += u32::from(self.dispatch.is_answered());
        self.dispatch.tick();
    }

    fn advance(&mut self) -> Option<Result<Ranked>> {
        if !self.dispatch.is_answered() {
            self.advise();
        } else if let Some(ranked) = self.conclude() {
            return Some(Ok(ranked));
        }
        self.dispatch.ask().err().map(Err)
    }

    fn add_costs_to(&self, profile: &mut Profile) {
        let endings = self.testimonies.values().filter_map(|testimony| testimony.ending.as_ref());
        profile.hits_without_cutoff += endings.map(|it| u64::from(it.hits_without_cutoff)).sum::<u64>();
        profile.hits_received += self.hits_received;
        profile.repairs += self.repairs;
        profile.failovers += self.dispatch.failovers;
    }
}
