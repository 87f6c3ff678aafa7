//! Times the nodes of one round against each other. Shards are alike, so the time that the median
//! node took tells what the others should need, whatever the search and however busy the cluster.

use std::time::Duration;

use tideline_model::NodeId;
use tideline_protocol::Hedge;
use tideline_routing::Grid;
use tokio::time::Instant;

use crate::health::{GRACE, Peers};

/// A node that answers probes is a straggler once it has taken this many times as long as the median.
const STRAGGLER_FACTOR: u32 = 3;

/// Dropping it tells [`Peers`] how each node did.
pub(crate) struct Stragglers<'a> {
    peers: &'a Peers,
    began: Instant,
    attempts: Vec<Attempt>,
    /// How many attempts the round began with, how many of those have ended, and how long half took.
    first: usize,
    ended: usize,
    median: Option<Duration>,
}

struct Attempt {
    node: NodeId,
    open_shards: i32,
    took: Option<Duration>,
}

impl<'a> Stragglers<'a> {
    pub fn new(peers: &'a Peers) -> Self {
        Self { peers, began: Instant::now(), attempts: Vec::new(), first: 0, ended: 0, median: None }
    }

    /// Takes each new attempt's node and number of shards, in the order of the attempts.
    pub fn asked(&mut self, attempts: impl Iterator<Item = (NodeId, i32)>) {
        let known = self.attempts.len();
        self.attempts.extend(attempts.map(|(node, open_shards)| Attempt { node, open_shards, took: None }));
        self.peers.count_in_flight(self.attempts[known..].iter().map(|it| (it.node, it.open_shards)));
        if known == 0 {
            self.first = self.attempts.len();
        }
    }

    /// One shard of an attempt has answered.
    pub fn answered(&mut self, node: NodeId, number: u32) {
        let attempt = self.attempts.get_mut(number as usize);
        let Some(attempt) = attempt.filter(|it| it.node == node && it.open_shards > 0) else { return };
        attempt.open_shards -= 1;
        self.peers.count_in_flight([(node, -1)]);
        if attempt.open_shards == 0 && (number as usize) < self.first {
            attempt.took = Some(self.began.elapsed());
            self.ended += 1;
            if self.median.is_some() {
                self.peers.count_overdue([node], -1);
            } else if 2 * self.ended >= self.first {
                self.median = attempt.took;
                self.peers.count_overdue(self.unanswered(), 1);
            }
        }
    }

    /// The nodes of the attempts that the round began with, and that are still open.
    fn unanswered(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.attempts[..self.first].iter().filter(|it| it.took.is_none()).map(|it| it.node)
    }

    /// Whether several nodes were asked, and most have yet to answer. Then the cause is not one of them.
    pub fn awaits_most(&self) -> bool {
        self.first > 1 && self.median.is_none()
    }

    /// Whether the round asked only one node, and that has yet to answer. No median says how long it should take.
    pub fn awaits_lone_node(&self) -> bool {
        self.first == 1 && self.ended == 0
    }

    /// Whether only the last few nodes have yet to answer: at most one in `one_in`.
    pub fn awaits_few(&self, one_in: usize) -> bool {
        (1..=self.first / one_in).contains(&(self.first - self.ended))
    }

    /// Which of the nodes that have yet to answer are late enough to be given up.
    pub fn hedge(&self, grid: &Grid) -> Option<Hedge> {
        // A zone holds a replica of every shard, so most of a round's nodes may be cut off together.
        if self.awaits_most() && grid.are_in_one_zone(self.unanswered()) {
            return Some(Hedge::Unresponsive);
        }
        let median = self.median?;
        match self.began.elapsed().checked_sub(GRACE)? {
            elapsed if elapsed > median * STRAGGLER_FACTOR => Some(Hedge::All),
            elapsed if elapsed > median => Some(Hedge::Unresponsive),
            _ => None,
        }
    }

    fn times(&self) -> impl Iterator<Item = (NodeId, Duration)> + Clone {
        let elapsed = self.began.elapsed();
        self.attempts[..self.first].iter().map(move |attempt| (attempt.node, attempt.took.unwrap_or(elapsed)))
    }
}

impl Drop for Stragglers<'_> {
    fn drop(&mut self) {
        let open = self.attempts.iter().filter(|attempt| attempt.open_shards > 0);
        self.peers.count_in_flight(open.map(|attempt| (attempt.node, -attempt.open_shards)));
        if let Some(median) = self.median {
            self.peers.count_overdue(self.unanswered(), -1);
            // A node that was asked alone has no others to be compared with.
            self.peers.note_round(median, self.times().filter(|_| self.first > 1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::choice::Health;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_being_late_is_left_out_of_most_searches_even_in_an_overload() {
        let peers = Peers::default();
        let nodes = [0, 1, 2].map(NodeId);
        for _ in 0..5 {
            let mut round = Stragglers::new(&peers);
            round.asked(nodes.iter().map(|&node| (node, 1)));
            (0..2).for_each(|attempt| round.answered(NodeId(attempt), attempt));
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        let uses = |place: usize| {
            let statuses = (0..256).map(|random| peers.statuses(&nodes, |_| true, true, random << 24).0);
            statuses.filter(|statuses| statuses[place].health == Health::Healthy).count()
        };
        assert_eq!([0, 1].map(uses), [256, 256]);
        assert!((1..32).contains(&uses(2)), "{}", uses(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_counts_as_loaded_for_lagging_behind_the_others_and_not_for_the_round_trip() {
        let peers = Peers::default();
        let nodes = [0, 1, 2, 3].map(NodeId);
        let loads =
            || Vec::from_iter(peers.statuses(&nodes, |_| true, false, 0).0.iter().map(|it| it.load.round()));
        let mut round = Stragglers::new(&peers);
        round.asked(nodes[..3].iter().map(|&node| (node, 1)));
        tokio::time::advance(Duration::from_millis(80)).await;
        assert_eq!(loads(), [11.0, 11.0, 11.0, 10.0]);
        (0..2).for_each(|attempt| round.answered(NodeId(attempt), attempt));
        tokio::time::advance(Duration::from_millis(40)).await;
        assert_eq!(loads(), [10.0, 10.0, 51.0, 10.0]);
        drop(round);
        assert_eq!(loads(), [10.0, 10.0, 20.0, 10.0]);
    }
}
