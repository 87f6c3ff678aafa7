//! Which replica of each shard to ask first.

use foldhash::{HashMap, HashMapExt};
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

/// Who holds which of a round's targets. A node is known by its place in `nodes`.
pub(crate) struct Holders {
    pub nodes: Vec<NodeId>,
    /// The places of each target's replicas.
    replicas: Lists,
    /// The targets of each place.
    holdings: Lists,
}

/// Lists of numbers, one after another in one allocation.
struct Lists {
    numbers: Vec<usize>,
    /// Where each list begins, and then where the last one ends.
    starts: Vec<usize>,
}

impl Lists {
    fn get(&self, list: usize) -> &[usize] {
        &self.numbers[self.starts[list]..self.starts[list + 1]]
    }

    fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// For each number below `limit`, the lists that it is in.
    fn inverted(&self, limit: usize) -> Lists {
        let mut starts = vec![0; limit + 1];
        self.numbers.iter().for_each(|&number| starts[number] += 1);
        (1..=limit).for_each(|number| starts[number] += starts[number - 1]);
        // Each is now its list's end, and moves back to its start as the list fills.
        let mut numbers = vec![0; self.numbers.len()];
        for list in (0..self.len()).rev() {
            for &number in self.get(list) {
                starts[number] -= 1;
                numbers[starts[number]] = list;
            }
        }
        Lists { numbers, starts }
    }
}

impl Holders {
    pub fn of(targets: &[Target]) -> Self {
        let (mut nodes, mut places) = (Vec::new(), HashMap::with_capacity(targets.len()));
        let mut replicas = Lists { numbers: Vec::new(), starts: vec![0] };
        for target in targets {
            for &node in &target.replicas {
                let place = *places.entry(node).or_insert(nodes.len());
                nodes.extend((place == nodes.len()).then_some(node));
                replicas.numbers.push(place);
            }
            replicas.starts.push(replicas.numbers.len());
        }
        Self { holdings: replicas.inverted(nodes.len()), nodes, replicas }
    }

    /// Sorts each target's replicas, the choice first and then the others by their standing.
    /// `standings` are those of `nodes`. Among equals the order stays as given.
    pub fn choose(mut self, targets: &mut [Target], standings: &[Standing], aim: Aim, me: NodeId) {
        let choices = match aim {
            Aim::FewNodes => {
                self.cover(|place| standings[place].discounted(self.nodes[place] == me, OWN_DISCOUNT))
            }
            Aim::Homes => self.homes(standings),
        };
        let Lists { numbers, starts } = &mut self.replicas;
        for ((target, choice), ends) in targets.iter_mut().zip(choices).zip(starts.windows(2)) {
            let places = &mut numbers[ends[0]..ends[1]];
            let rank = |&place: &usize| (Some(place) != choice, standings[place]);
            places.sort_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("prices are numbers"));
            target.replicas.iter_mut().zip(places).for_each(|(node, place)| *node = self.nodes[*place]);
        }
    }

    /// A weighted set cover, solved greedily: a shard goes to the node with the lowest price for
    /// each shard that it could take, and that node takes them all.
    fn cover(&self, standing: impl Fn(usize) -> Standing) -> Vec<Option<usize>> {
        let mut chosen = vec![None; self.replicas.len()];
        for target in 0..chosen.len() {
            if chosen[target].is_some() {
                continue;
            }
            let open =
                |place| self.holdings.get(place).iter().filter(|&&held| chosen[held].is_none()).count();
            chosen[target] =
                self.best(target, |place| standing(place).discounted(true, 1.0 / open(place) as f32));
            // A node in doubt gets only the shards that have no better one.
            if let Some(place) = chosen[target].filter(|&place| !standing(place).doubts.contains(&true)) {
                self.holdings.get(place).iter().for_each(|&held| _ = chosen[held].get_or_insert(place));
            }
        }
        chosen
    }

    /// Homes are dealt out evenly, from the placement alone, so every coordinator has the same.
    fn homes(&self, standings: &[Standing]) -> Vec<Option<usize>> {
        let mut dealt = vec![0; self.nodes.len()];
        let choose = |target| {
            let home =
                *self.replicas.get(target).iter().min_by_key(|&&place| (dealt[place], self.nodes[place]))?;
            dealt[home] += 1;
            self.best(target, |place| standings[place].discounted(place == home, HOME_DISCOUNT))
        };
        (0..self.replicas.len()).map(choose).collect()
    }

    fn best(&self, target: usize, bid: impl Fn(usize) -> Standing) -> Option<usize> {
        let bids = self.replicas.get(target).iter().map(|&place| (place, bid(place)));
        bids.reduce(|best, next| if next.1 < best.1 { next } else { best }).map(|(place, _)| place)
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
