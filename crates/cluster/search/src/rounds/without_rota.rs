//! Says which replica to ask first for the shards of several collections, which share no rota.

use tideline_model::NodeId;
use tideline_protocol::ShardTarget;
use tokio::time::Instant;

use super::Rounds;
use crate::rota::{Work, draw_for};

impl Rounds {
    /// Like [`Self::prefer_replicas`]. Long work keeps to each target's first replica, if that is healthy. For short work
    /// all targets prefer the same nodes, so that few are asked.
    pub fn prefer_replicas_of_several(
        &self,
        targets: &mut [ShardTarget],
        work: Work,
        is_overloaded: bool,
        random: u64,
    ) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(targets.iter().flat_map(|target| &target.replicas).copied());
        nodes.sort_unstable();
        nodes.dedup();
        let (healths, to_check) =
            self.peers.healths(&nodes, |node| self.log.seems_alive(node), is_overloaded);
        let shares = self.rotas.paces.lock().shares(&nodes, Work::Short, Instant::now());
        let nearness = self.nearness(random);
        let rank = |(place, &node): (usize, &NodeId)| {
            let draw = draw_for(node, random);
            let liking = (work == Work::Short).then(|| (std::cmp::Reverse(nearness(node)), draw.to_bits()));
            (healths[place], draw >= shares[place], liking)
        };
        let ranks = Vec::from_iter(nodes.iter().enumerate().map(rank));
        for target in targets {
            target.replicas.sort_by_key(|node| nodes.binary_search(node).map(|place| ranks[place]));
        }
        self.probe(&to_check);
        to_check
    }
}
