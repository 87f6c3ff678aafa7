//! Which replica of each shard to ask first.

use tideline_cutoff::Target;
use tideline_model::{NodeId, Ranking, ShardQuery};

/// A node's own price counts this much for a shard whose home it is.
const HOME_DISCOUNT: f32 = 0.25;
/// A coordinator knows all of its own load and little of others', so it takes its own lightly.
const OWN_DISCOUNT: f32 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Aim {
    /// For short work, where the frames to and from each node are much of the cost.
    FewNodes,
    /// For sweeps of vectors, which are cheaper the more of them meet at one replica.
    Homes,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct Standing {
    /// The gravest first. No price makes up for one.
    pub doubts: [bool; 3],
    /// Of asking the node at all.
    pub price: f32,
}

/// Who holds which of a round's targets.
pub(crate) struct Holders {
    /// Ascending.
    pub nodes: Vec<NodeId>,
    /// Each node with each of its targets, ascending.
    holdings: Vec<(NodeId, usize)>,
    /// Where each node's holdings begin, and then where the last one's end.
    starts: Vec<usize>,
}

impl Holders {
    pub fn of(targets: &[Target]) -> Self {
        let each = targets.iter().enumerate();
        let mut holdings: Vec<_> =
            each.flat_map(|(place, target)| target.replicas.iter().map(move |&node| (node, place))).collect();
        holdings.sort_unstable();
        let (mut nodes, mut starts) = (Vec::new(), vec![0]);
        for held in holdings.chunk_by(|a, b| a.0 == b.0) {
            nodes.push(held[0].0);
            starts.push(starts[starts.len() - 1] + held.len());
        }
        Self { nodes, holdings, starts }
    }

    /// Sorts each target's replicas, the choice first and then the others by their standing.
    /// `standings` are those of `nodes`. Among equals the order stays as given.
    pub fn choose(&self, targets: &mut [Target], standings: &[Standing], aim: Aim, me: NodeId) {
        let standing = |node: NodeId| standings[self.place_of(node)];
        let choices = match aim {
            Aim::FewNodes => self.cover(targets, |node| standing(node).discounted(node == me, OWN_DISCOUNT)),
            Aim::Homes => self.homes(targets, standing),
        };
        for (target, choice) in targets.iter_mut().zip(choices) {
            let rank = |&node: &NodeId| (Some(node) != choice, standing(node));
            target.replicas.sort_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("prices are numbers"));
        }
    }

    /// A weighted set cover, solved greedily: a shard goes to the node with the lowest price for
    /// each shard that it could take, and that node takes them all.
    fn cover(&self, targets: &[Target], standing: impl Fn(NodeId) -> Standing) -> Vec<Option<NodeId>> {
        let mut chosen = vec![None; targets.len()];
        for (place, target) in targets.iter().enumerate() {
            if chosen[place].is_some() {
                continue;
            }
            let open = |node| self.held_by(node).filter(|&held| chosen[held].is_none()).count();
            chosen[place] = best(target, |node| standing(node).discounted(true, 1.0 / open(node) as f32));
            // A node in doubt gets only the shards that have no better one.
            if let Some(node) = chosen[place].filter(|&node| !standing(node).doubts.contains(&true)) {
                self.held_by(node).for_each(|held| _ = chosen[held].get_or_insert(node));
            }
        }
        chosen
    }

    /// Homes are dealt out evenly, from the placement alone, so every coordinator has the same.
    fn homes(&self, targets: &[Target], standing: impl Fn(NodeId) -> Standing) -> Vec<Option<NodeId>> {
        let mut dealt = vec![0; self.nodes.len()];
        let choose = |target: &Target| {
            let home = *target.replicas.iter().min_by_key(|&&node| (dealt[self.place_of(node)], node))?;
            dealt[self.place_of(home)] += 1;
            best(target, |node| standing(node).discounted(node == home, HOME_DISCOUNT))
        };
        targets.iter().map(choose).collect()
    }

    fn place_of(&self, node: NodeId) -> usize {
        self.nodes.binary_search(&node).expect("every replica's node is listed")
    }

    fn held_by(&self, node: NodeId) -> impl Iterator<Item = usize> {
        let place = self.place_of(node);
        self.holdings[self.starts[place]..self.starts[place + 1]].iter().map(|&(_, target)| target)
    }
}

impl Aim {
    pub fn of(query: &ShardQuery) -> Self {
        let has_vector = matches!(query.ranking, Ranking::Vector(_) | Ranking::Sum { .. });
        if has_vector && query.filter.is_none() { Aim::Homes } else { Aim::FewNodes }
    }
}

impl Standing {
    fn discounted(self, applies: bool, share: f32) -> Self {
        Self { price: if applies { self.price * share } else { self.price }, ..self }
    }
}

fn best(target: &Target, bid: impl Fn(NodeId) -> Standing) -> Option<NodeId> {
    let bids = target.replicas.iter().map(|&node| (node, bid(node)));
    bids.reduce(|best, next| if next.1 < best.1 { next } else { best }).map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tideline_cutoff::Part;

    use super::*;

    const FINE: Standing = Standing { doubts: [false; 3], price: 1.0 };

    /// The nodes asked for as many shards as there are nodes, dealt out three at a time.
    fn asked(aim: Aim, nodes: u32, standing: impl Fn(u32) -> Standing) -> BTreeSet<u32> {
        let replicas = |shard: u32| (0..3).map(|replica| NodeId((3 * shard + replica) % nodes)).collect();
        let mut targets: Vec<_> =
            (0..nodes).map(|shard| Target { part: Part::default(), replicas: replicas(shard) }).collect();
        let holders = Holders::of(&targets);
        let standings = Vec::from_iter(holders.nodes.iter().map(|node| standing(node.0)));
        holders.choose(&mut targets, &standings, aim, NodeId(nodes));
        assert!(targets.iter().all(|target| BTreeSet::from_iter(&target.replicas).len() == 3));
        targets.iter().map(|target| target.replicas[0].0).collect()
    }

    #[test]
    fn a_third_of_the_nodes_cover_all_shards() {
        assert_eq!(asked(Aim::FewNodes, 3, |_| FINE).len(), 1);
        assert_eq!(asked(Aim::FewNodes, 400, |_| FINE).len(), 134);
    }

    #[test]
    fn homes_are_spread_over_the_nodes() {
        assert_eq!(asked(Aim::Homes, 399, |_| FINE).len(), 399);
        assert!(asked(Aim::Homes, 400, |_| FINE).len() >= 399);
        assert!(
            !asked(Aim::Homes, 400, |node| Standing { price: if node == 30 { 5.0 } else { 1.0 }, ..FINE })
                .contains(&30)
        );
    }

    #[test]
    fn a_dear_or_doubtful_node_is_left_out() {
        for bad in [Standing { price: 4.0, ..FINE }, Standing { doubts: [false, true, false], price: 0.0 }] {
            let asked = asked(Aim::FewNodes, 400, |node| if node == 30 { bad } else { FINE });
            assert!(!asked.contains(&30) && asked.len() <= 136, "{}", asked.len());
        }
    }
}
