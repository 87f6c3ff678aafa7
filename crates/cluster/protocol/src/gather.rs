//! The simple kind of round: ask every shard, and collect one answer from each.

use std::collections::BTreeMap;

use bytes::Bytes;
use tideline_model::{NodeId, Profile, Result, ShardId};

use crate::{AttemptId, Dispatch, Pruning, Reply, Round, RoundPlan};

/// A round in which each shard answers with a single frame, such as its statistics or some documents.
#[derive(Clone, Debug)]
pub struct Gather {
    dispatch: Dispatch,
    /// The answers are kept by shard, so one that arrives twice counts once.
    answers: BTreeMap<ShardId, Bytes>,
}

impl Gather {
    pub fn new(plan: RoundPlan) -> Self {
        Self { dispatch: Dispatch::new(plan, Pruning::Proven(None)), answers: BTreeMap::new() }
    }
}

impl Round for Gather {
    type Output = BTreeMap<ShardId, Bytes>;

    fn dispatch(&mut self) -> &mut Dispatch {
        &mut self.dispatch
    }

    fn receive(&mut self, from: NodeId, attempt: AttemptId, reply: Reply) {
        if let Some(Reply::Answer(shard, answer)) = self.dispatch.receive(from, attempt, reply) {
            self.answers.insert(shard, answer);
        }
    }

    fn advance(&mut self) -> Option<Result<Self::Output>> {
        if let Err(error) = self.dispatch.ask() {
            return Some(Err(error));
        }
        self.dispatch.is_answered().then(|| Ok(std::mem::take(&mut self.answers)))
    }

    fn add_costs_to(&self, profile: &mut Profile) {
        profile.failovers += self.dispatch.failovers();
    }
}
