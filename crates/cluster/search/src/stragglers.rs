//! Times the nodes of one round against each other. Each was given work for its speed, so the time that the median
//! node took tells what the others should need, whatever the search and however busy the cluster.

use std::time::Duration;

use tideline_model::NodeId;
use tideline_protocol::Spent;
use tideline_routing::Grid;
use tokio::time::Instant;

use crate::health::GRACE;
use crate::rota::Timing;

/// A node that answers probes is a straggler once it has taken this many times as long as the median, and as long as
/// such rounds usually take. A quick scan that finds a pass held or under way takes as long as that pass.
const STRAGGLER_FACTOR: u32 = 3;
/// If more than two nodes are left, and more than one in this many, the cause is load, which a hedge would add to.
const FEW_NODES: usize = 2;
const NODES_PER_STRAGGLER: usize = 32;

pub(crate) struct Stragglers {
    began: Instant,
    /// The attempts that the round began with, in their order, and how many shards each has yet to answer.
    timings: Vec<Timing>,
    open_shards: Vec<u32>,
    /// How many of those have ended, and how long half took.
    ended: usize,
    pub median: Option<Duration>,
}

/// Which of the nodes that have yet to answer are given up. Each kind includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hedge {
    /// Those that have left a probe unanswered. A node that is merely busy still answers probes.
    Unresponsive,
    /// Those that have lost much of their speed since they were given their work.
    Fallen,
    All,
}

impl Stragglers {
    pub fn new() -> Self {
        Self { began: Instant::now(), timings: Vec::new(), open_shards: Vec::new(), ended: 0, median: None }
    }

    /// Takes the node and the number of shards of each attempt that the round begins with.
    pub fn asked(&mut self, attempts: impl Iterator<Item = (NodeId, u32)>) {
        self.timings.extend(attempts.map(|(node, shards)| Timing {
            node,
            shards,
            took: Duration::ZERO,
            spent: None,
        }));
        self.open_shards.extend(self.timings.iter().map(|it| it.shards));
    }

    fn open_attempt(&mut self, node: NodeId, number: u32) -> Option<(&mut Timing, &mut u32)> {
        let attempt = self.timings.get_mut(number as usize).zip(self.open_shards.get_mut(number as usize));
        attempt.filter(|(timing, open)| timing.node == node && **open > 0)
    }

    pub fn note_spent(&mut self, node: NodeId, number: u32, spent: Spent) {
        self.open_attempt(node, number).into_iter().for_each(|(timing, _)| timing.spent = Some(spent));
    }

    /// One shard of an attempt has answered.
    pub fn answered(&mut self, node: NodeId, number: u32) {
        let began = self.began;
        let Some((timing, open)) = self.open_attempt(node, number) else { return };
        *open -= 1;
        if *open == 0 {
            let took = began.elapsed();
            timing.took = took;
            self.ended += 1;
            self.median = self.median.or((2 * self.ended >= self.timings.len()).then_some(took));
        }
    }

    /// Whether several nodes were asked, and most have yet to answer. Then the cause is not one of them.
    pub fn awaits_most(&self) -> bool {
        self.timings.len() > 1 && self.median.is_none()
    }

    /// Whether the round asked only one node, and that has yet to answer. No median says how long it should take.
    pub fn awaits_lone_node(&self) -> bool {
        self.timings.len() == 1 && self.ended == 0
    }

    pub fn hedge(&self, grid: &Grid, usual: Duration) -> Option<Hedge> {
        let unanswered =
            self.timings.iter().zip(&self.open_shards).filter(|it| *it.1 > 0).map(|it| it.0.node);
        // A zone holds a replica of every shard, so most of a round's nodes may be cut off together.
        if self.awaits_most() && grid.are_in_one_zone(unanswered) {
            return Some(Hedge::Unresponsive);
        }
        let median = self.median?;
        let are_few =
            self.timings.len() - self.ended <= FEW_NODES.max(self.timings.len() / NODES_PER_STRAGGLER);
        match self.began.elapsed().checked_sub(GRACE)? {
            elapsed if elapsed > median.max(usual) * STRAGGLER_FACTOR && are_few => Some(Hedge::All),
            elapsed if elapsed > median => Some(Hedge::Fallen),
            _ => None,
        }
    }

    /// Ends the timing. A node that has yet to answer has taken at least until now.
    pub fn timings(&mut self) -> &[Timing] {
        let (elapsed, attempts) = (self.began.elapsed(), self.timings.iter_mut().zip(&self.open_shards));
        attempts.filter(|it| *it.1 > 0).for_each(|(timing, _)| timing.took = elapsed);
        &self.timings
    }
}
