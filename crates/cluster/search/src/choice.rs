//! Which replica of each shard to ask first.

use foldhash::{HashMap, HashMapExt};
use tideline_model::{NodeId, Ranking, ShardQuery};
use tideline_protocol::ShardTarget;

/// The load score of a shard's preferred replica is multiplied by this, so only a large load moves the shard.
const PREFERRED_DISCOUNT: f32 = 0.25;
/// A coordinator's own load score is multiplied by this, since it sees all of its own load and little of others'.
const OWN_DISCOUNT: f32 = 0.25;
/// The vector scans of an unhealthy node are shared by about this many others.
const LONGEST_CHAIN: usize = 8;
/// From this size, a vector scan of a twentieth of a shard saves more by sharing a pass than its extra frames cost.
const LARGE_SHARD_ROWS: u64 = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Strategy {
    /// Ask as few nodes as possible. That suits short work, where the frames are much of the cost.
    FewNodes,
    /// Ask each shard's preferred replica. That suits vector scans, which are cheaper the more of them meet.
    PreferredReplicas,
}

/// The healthiest variant is first. A node is asked only if no healthier one will do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Healthy,
    /// It has failed and has yet to pass a health check, or its weight keeps this search from it.
    Suspect,
    /// It was late or silent and has said nothing since, or the log has not heard of it lately.
    Down,
    /// It is silent, and the log has not heard of it either. A node that is only down may have been late once in a
    /// burst, and the load score would put this one before it, since an absent node has no load.
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct NodeStatus {
    pub health: Health,
    /// Its load score: what asking the node at all is expected to cost.
    pub load: f32,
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
    pub fn of(targets: &[ShardTarget]) -> Self {
        let mut nodes = Vec::new();
        let mut places = HashMap::with_capacity(targets.len());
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

    /// Sorts each target's replicas, the choice first and then the others by their status.
    /// `statuses` are those of `nodes`. `random` is a random number, which decides among equals.
    pub fn choose(
        self,
        targets: &mut [ShardTarget],
        statuses: &[NodeStatus],
        strategy: Strategy,
        me: NodeId,
        random: u64,
    ) {
        let choice = Choice { holders: &self, statuses, random };
        let choices = match strategy {
            Strategy::FewNodes => choice.few_nodes(me),
            Strategy::PreferredReplicas => choice.preferred_replicas(),
        };
        let mut places = Vec::new();
        for (number, (target, chosen)) in targets.iter_mut().zip(choices).enumerate() {
            places.extend(choice.replicas(number));
            let rank = |&place: &usize| (Some(place) != chosen, statuses[place]);
            places.sort_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("loads are numbers"));
            target.replicas.iter_mut().zip(places.drain(..)).for_each(|(node, at)| *node = self.nodes[at]);
        }
    }
}

struct Choice<'a> {
    holders: &'a Holders,
    statuses: &'a [NodeStatus],
    random: u64,
}

impl Choice<'_> {
    /// Covers the shards as if all nodes were healthy, and then moves the shards of the unhealthy ones. If
    /// the cover avoided a lost node from the start, all searches would choose alike around it, and two of
    /// its neighbours would get half as much work again.
    fn few_nodes(&self, me: NodeId) -> Vec<Option<usize>> {
        let is_me = |place: usize| self.holders.nodes[place] == me;
        let status = |place: usize| self.statuses[place].discounted(is_me(place), OWN_DISCOUNT);
        let loads = self.statuses.iter().filter(|it| !it.is_unhealthy()).map(|it| it.load);
        let mean = loads.clone().sum::<f32>() / loads.count().max(1) as f32;
        let stand_in = NodeStatus { health: Health::Healthy, load: mean };
        let mut chosen =
            self.cover(|place| if status(place).is_unhealthy() { stand_in } else { status(place) });
        for (target, choice) in chosen.iter_mut().enumerate() {
            if choice.is_some_and(|place| status(place).is_unhealthy()) {
                *choice = best(self.replicas(target), status);
            }
        }
        chosen
    }

    /// A weighted set cover, solved greedily: a shard goes to the node with the lowest load for
    /// each shard that it could take, and that node takes them all.
    ///
    /// It begins at a random shard. From a fixed one, nearly all covers would use the same third of the nodes.
    fn cover(&self, status: impl Fn(usize) -> NodeStatus) -> Vec<Option<usize>> {
        let Holders { replicas, holdings, .. } = self.holders;
        let mut chosen = vec![None; replicas.len()];
        let first = self.draw(replicas.len());
        for target in (first..chosen.len()).chain(0..first) {
            if chosen[target].is_some() {
                continue;
            }
            let open = |place| holdings.get(place).iter().filter(|&&held| chosen[held].is_none()).count();
            let bid = |place| status(place).discounted(true, 1.0 / open(place) as f32);
            if let Some(place) = best(self.replicas(target), bid) {
                holdings.get(place).iter().for_each(|&held| _ = chosen[held].get_or_insert(place));
            }
        }
        chosen
    }

    /// Preferred replicas are dealt out evenly and from the placement alone, so all coordinators agree on them.
    fn preferred_replicas(&self) -> Vec<Option<usize>> {
        let Holders { nodes, replicas, .. } = self.holders;
        let mut dealt = vec![0; nodes.len()];
        let mut displaced = Vec::new();
        let choose = |target| {
            let preferred = *replicas.get(target).iter().min_by_key(|&&place| dealt[place])?;
            dealt[preferred] += 1;
            displaced.extend(self.statuses[preferred].is_unhealthy().then_some(target));
            best(self.replicas(target), |place| {
                self.statuses[place].discounted(place == preferred, PREFERRED_DISCOUNT)
            })
        };
        let mut chosen: Vec<_> = (0..replicas.len()).map(choose).collect();
        displaced.into_iter().for_each(|target| self.decluster(&mut chosen, target));
        chosen
    }

    /// Only two nodes can take a lost node's shard, and they have no room for it. So the one that does
    /// passes on a shard of its own, and so on, for a random number of steps. Over many searches,
    /// each node of such a chain ends up with a small part of the extra work.
    ///
    /// This is chained declustering (Hsiao and DeWitt, 1990), with randomness in place of fractions.
    fn decluster(&self, chosen: &mut [Option<usize>], displaced: usize) {
        let holdings = &self.holders.holdings;
        let mut target = displaced;
        let mut chain = Vec::new();
        for _ in 0..self.draw(LONGEST_CHAIN) {
            let Some(giver) = chosen[target] else { return };
            chain.push(giver);
            let given =
                |place| holdings.get(place).iter().filter(|&&held| chosen[held] == Some(place)).count();
            let is_full = |place| given(place) >= given(giver);
            let bid = |place: usize| self.statuses[place];
            let can_take =
                |&place: &usize| !chain.contains(&place) && !bid(place).is_unhealthy() && !is_full(place);
            let mut own =
                holdings.get(giver).iter().filter(|&&held| held != target && chosen[held] == Some(giver));
            let step = own.find_map(|&held| Some((held, best(self.replicas(held).filter(can_take), bid)?)));
            let Some((passed, taker)) = step else { return };
            target = passed;
            chosen[passed] = Some(taker);
        }
    }

    /// The places of a target's replicas, from a random one.
    fn replicas(&self, target: usize) -> impl Iterator<Item = usize> {
        let places = self.holders.replicas.get(target);
        let (before, after) = places.split_at(self.random as u32 as usize % places.len().max(1));
        after.iter().chain(before).copied()
    }

    /// A random number below `limit`, which is independent of the order of replicas.
    fn draw(&self, limit: usize) -> usize {
        (self.random >> u32::BITS) as usize % limit.max(1)
    }
}

/// The first of the places with the best status.
fn best(places: impl Iterator<Item = usize>, bid: impl Fn(usize) -> NodeStatus) -> Option<usize> {
    let bids = places.map(|place| (place, bid(place)));
    bids.reduce(|best, next| if next.1 < best.1 { next } else { best }).map(|(place, _)| place)
}

impl Strategy {
    /// `shard_rows` gives the size of a shard, if it is known. Only a large cluster has nodes that know of none.
    pub fn of(query: &ShardQuery, shard_rows: impl FnOnce() -> Option<u64>) -> Self {
        let has_vector = matches!(query.ranking, Ranking::Vector(_) | Ranking::Sum { .. });
        let is_long = || query.filter.is_none() || shard_rows().is_none_or(|rows| rows >= LARGE_SHARD_ROWS);
        if has_vector && is_long() { Strategy::PreferredReplicas } else { Strategy::FewNodes }
    }
}

impl NodeStatus {
    fn is_unhealthy(self) -> bool {
        self.health != Health::Healthy
    }

    fn discounted(self, applies: bool, share: f32) -> Self {
        Self { load: if applies { self.load * share } else { self.load }, ..self }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use tideline_protocol::ShardRequest;
    use tideline_runtime::{Env, MemoryDisk};

    use super::*;

    const FINE: NodeStatus = NodeStatus { health: Health::Healthy, load: 1.0 };

    /// The node asked for each of as many shards as there are nodes, dealt out three at a time.
    fn choices(strategy: Strategy, nodes: u32, status: impl Fn(u32) -> NodeStatus, random: u64) -> Vec<u32> {
        let replicas = |shard: u32| (0..3).map(|replica| NodeId((3 * shard + replica) % nodes)).collect();
        let mut targets: Vec<_> = (0..nodes)
            .map(|shard| ShardTarget { request: ShardRequest::default(), replicas: replicas(shard) })
            .collect();
        let holders = Holders::of(&targets);
        let statuses = Vec::from_iter(holders.nodes.iter().map(|node| status(node.0)));
        holders.choose(&mut targets, &statuses, strategy, NodeId(nodes), random);
        assert!(targets.iter().all(|target| BTreeSet::from_iter(&target.replicas).len() == 3));
        targets.iter().map(|target| target.replicas[0].0).collect()
    }

    fn asked(strategy: Strategy, nodes: u32, status: impl Fn(u32) -> NodeStatus) -> BTreeSet<u32> {
        choices(strategy, nodes, status, 0).into_iter().collect()
    }

    /// The most shards that one of a hundred nodes gets in the mean, if loads differ at random.
    fn heaviest_load(strategy: Strategy, lost: Option<u32>) -> f32 {
        let env = Env::simulated(Arc::new(MemoryDisk::default()), 1);
        let mut shards = [0; 100];
        for _ in 0..4000 {
            let status = |node| NodeStatus {
                health: if Some(node) == lost { Health::Down } else { Health::Healthy },
                load: 10.0 + (env.random() % 300) as f32 / 100.0,
            };
            choices(strategy, 100, status, env.random())
                .into_iter()
                .for_each(|node| shards[node as usize] += 1);
        }
        shards.into_iter().max().unwrap() as f32 / 4000.0
    }

    #[test]
    fn all_nodes_get_the_same_work() {
        assert_eq!(heaviest_load(Strategy::PreferredReplicas, None), 1.0);
        assert!(heaviest_load(Strategy::FewNodes, None) < 1.1);
    }

    #[test]
    fn the_work_of_a_lost_node_is_shared_by_many() {
        let loads = [Strategy::PreferredReplicas, Strategy::FewNodes]
            .map(|strategy| heaviest_load(strategy, Some(30)));
        assert!(loads[0] < 1.15 && loads[1] < 1.4, "{loads:?}");
    }

    #[test]
    fn a_third_of_the_nodes_cover_all_shards() {
        assert_eq!(asked(Strategy::FewNodes, 3, |_| FINE).len(), 1);
        assert_eq!(asked(Strategy::FewNodes, 400, |_| FINE).len(), 134);
    }

    #[test]
    fn preferred_replicas_are_spread_over_the_nodes() {
        assert_eq!(asked(Strategy::PreferredReplicas, 399, |_| FINE).len(), 399);
        assert_eq!(asked(Strategy::PreferredReplicas, 400, |_| FINE).len(), 400);
        assert!(
            !asked(Strategy::PreferredReplicas, 400, |node| NodeStatus {
                load: if node == 30 { 5.0 } else { 1.0 },
                ..FINE
            })
            .contains(&30)
        );
    }

    #[test]
    fn a_loaded_or_unhealthy_node_is_left_out() {
        for bad in [NodeStatus { load: 4.0, ..FINE }, NodeStatus { health: Health::Down, load: 0.0 }] {
            let asked = asked(Strategy::FewNodes, 400, |node| if node == 30 { bad } else { FINE });
            assert!(!asked.contains(&30) && asked.len() <= 136, "{}", asked.len());
        }
    }
}
