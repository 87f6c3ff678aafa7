//! Times the nodes of one round against each other. Each was given work for its speed, so the time that the median
//! node took tells what the others should need, whatever the search and however busy the cluster.

use std::time::Duration;

use tideline_model::NodeId;
use tideline_protocol::Spent;
use tideline_routing::Grid;
use tokio::time::Instant;

use crate::health::GRACE;
use crate::rota::Timing;

/// A node that answers probes is late once it has taken this many times as long as the median, and as long as such
/// rounds usually take. A quick scan that finds a pass held or under way takes as long as that pass.
const STRAGGLER_FACTOR: u32 = 3;
/// On a busy cluster that would be after the latency goal. So it is also late once it is behind by this share of the goal,
/// which is more than a pass is held for.
const MOST_LAG_GOALS: f32 = 0.3;
/// A median beyond this share of the goal leaves no time for a hedge, and no other node has room. Hedges would then
/// feed each other, so the lag that is allowed grows twice as fast as the median.
const FULL_GOALS: f32 = 0.45;
/// A longer goal doesn't make passes wait longer.
const LONGEST_GOAL: Duration = Duration::from_secs(1);
/// If more than two nodes are left, and more than one in this many, the cause is load, which a hedge would add to.
const FEW_NODES: usize = 2;
const NODES_PER_STRAGGLER: usize = 32;

pub(crate) struct Stragglers {
    began: Instant,
    /// The attempts that the round began with, in their order, and how many shards each has yet to answer. Pilots
    /// are not among them, since they begin earlier and have more work.
    first_number: u32,
    timings: Vec<Timing>,
    open_shards: Vec<u32>,
    /// How many of those have ended, and how long half took.
    ended: usize,
    pub median: Option<Duration>,
    /// How much of the median's time was that node's own work, which a hedge would have to repeat.
    median_work: Duration,
}

/// Which of the nodes that have yet to answer are given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hedge {
    /// Those that have left a probe unanswered. A node that is merely busy still answers probes.
    Unresponsive,
    All,
}

impl Stragglers {
    pub fn new() -> Self {
        let (timings, open_shards) = (Vec::new(), Vec::new());
        Self {
            began: Instant::now(),
            first_number: 0,
            timings,
            open_shards,
            ended: 0,
            median: None,
            median_work: Duration::ZERO,
        }
    }

    /// Takes the node, the number and the count of shards of each attempt that the round begins with.
    pub fn asked(&mut self, attempts: impl Iterator<Item = (NodeId, u32, u32)>) {
        let mut attempts = attempts.peekable();
        (self.began, self.first_number) = (Instant::now(), attempts.peek().map_or(0, |it| it.1));
        self.timings.extend(attempts.map(|(node, _, shards)| Timing {
            node,
            shards,
            took: Duration::ZERO,
            spent: None,
        }));
        self.open_shards.extend(self.timings.iter().map(|it| it.shards));
    }

    fn open_attempt(&mut self, node: NodeId, number: u32) -> Option<(&mut Timing, &mut u32)> {
        let place = number.checked_sub(self.first_number)? as usize;
        let attempt = self.timings.get_mut(place).zip(self.open_shards.get_mut(place));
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
            timing.took = began.elapsed();
            let (took, spent) = (timing.took, timing.spent.unwrap_or_default());
            self.ended += 1;
            if self.median.is_none() && 2 * self.ended >= self.timings.len() {
                self.median = Some(took);
                self.median_work =
                    Duration::from_micros(spent.work_us.saturating_add(spent.disk_us)).min(took);
            }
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

    /// The nodes of the first attempts that have yet to answer.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.timings.iter().zip(&self.open_shards).filter(|it| *it.1 > 0).map(|it| it.0.node)
    }

    /// How far those are behind, where 1 is as far as they may be. A round that is long by nature says nothing of them.
    pub fn lag(&self, usual: Duration, goal: Duration) -> f32 {
        let Some(median) = self.median.filter(|&median| median < goal) else { return 0.0 };
        let (goal, due) = (goal.min(LONGEST_GOAL), median.max(usual));
        let most = goal.mul_f32(MOST_LAG_GOALS) + 2 * due.saturating_sub(goal.mul_f32(FULL_GOALS));
        let least = (STRAGGLER_FACTOR - 1) * self.median_work.max(GRACE);
        self.began.elapsed().saturating_sub(due).div_duration_f32(most.max(least))
    }

    /// If `expects_delays`, only a node's [lag](Self::lag) can make it late.
    pub fn hedge(&self, grid: &Grid, usual: Duration, lag: f32, expects_delays: bool) -> Option<Hedge> {
        // A zone holds a replica of every shard, so most of a round's nodes may be cut off together.
        if self.awaits_most() && grid.are_in_one_zone(self.awaited()) {
            return Some(Hedge::Unresponsive);
        }
        let (median, elapsed) = (self.median?, self.began.elapsed().checked_sub(GRACE)?);
        let are_few =
            self.timings.len() - self.ended <= FEW_NODES.max(self.timings.len() / NODES_PER_STRAGGLER);
        let is_late = lag >= 1.0 || !expects_delays && elapsed > median.max(usual) * STRAGGLER_FACTOR;
        (elapsed > median).then_some(if is_late && are_few { Hedge::All } else { Hedge::Unresponsive })
    }

    /// Ends the timing. A node that has yet to answer has taken at least until now.
    pub fn timings(&mut self) -> &[Timing] {
        let (elapsed, attempts) = (self.began.elapsed(), self.timings.iter_mut().zip(&self.open_shards));
        attempts.filter(|it| *it.1 > 0).for_each(|(timing, _)| timing.took = elapsed);
        &self.timings
    }
}
