//! Decides which nodes get the replicas of a shard.

use tideline_model::{CollectionUid, Digest, NodeId, Version};

use crate::peers::{Peers, SHARDS_PER_NODE};
use crate::{ClusterState, NodeSpec, NodeState};

/// Chooses nodes for replicas. It first keeps a shard's replicas on different machines, then in different
/// zones, and after that spreads the load evenly.
pub(crate) struct Placer<'a> {
    order: PlacementOrder,
    candidates: Vec<Candidate<'a>>,
    peers: Peers,
}

/// The order in which a new collection's replicas are handed to the nodes. A *lap* gives every node one replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlacementOrder {
    /// Each lap after the first is shuffled anew, so that the work of a slow or failed node goes to many others, in small
    /// parts. Small collections thus keep to a few groups of nodes, and few pairs of failures stop any of them. Shards
    /// beyond [`SHARDS_PER_NODE`] for each node lie where the first ones do.
    ///
    /// From version 8 it `has_bands`: see [`Placer::bands`].
    Scattered { seed: u64, has_bands: bool },
    /// Each lap begins one node later than the last, so a node shares shards with four neighbours. This is the order
    /// below version 7.
    Ring,
    /// Each lap begins at the first node. With three replicas, nine nodes then form three groups that can't
    /// take over each other's work. Only old logs use this order.
    Groups,
}

impl ClusterState {
    /// The order for the shards of the collection with this uid.
    pub(crate) fn placement_order(&self, uid: Option<CollectionUid>) -> PlacementOrder {
        match uid.filter(|_| self.version >= Version::V7) {
            Some(uid) => PlacementOrder::Scattered {
                seed: u128::from_le_bytes(uid.0) as u64,
                has_bands: self.version >= Version::V8,
            },
            None => PlacementOrder::Ring,
        }
    }
}

struct Candidate<'a> {
    node: &'a NodeSpec,
    /// How many replicas this placer has given the node. They count before `held`, so that each collection is
    /// spread evenly by itself.
    given: usize,
    /// How many replicas the node held before.
    held: usize,
    /// How many replicas it has room for, or `None` if it is silent.
    room: Option<usize>,
    /// Its place in the shuffle of its present lap.
    lot: u64,
    band: usize,
}

impl<'a> Placer<'a> {
    pub fn new(state: &'a ClusterState, order: PlacementOrder) -> Self {
        Self::with_enough_nodes(state, order, 0)
    }

    /// Also uses draining nodes, if the others are too few for so many replicas. One that has been drained of all may be
    /// switched off already, so it comes last.
    pub fn with_enough_nodes(state: &'a ClusterState, order: PlacementOrder, replicas: u32) -> Self {
        let held = state.replicas_by_node();
        let candidate = |NodeState { spec: node, .. }: &'a NodeState| {
            let held = held.get(&node.id).copied().unwrap_or(0);
            Candidate { node, given: 0, held, room: Some(usize::MAX), lot: 0, band: 0 }
        };
        let mut candidates =
            Vec::from_iter(state.nodes().filter(|node| node.takes_replicas()).map(candidate));
        let mut draining = Vec::from_iter(
            state.nodes().filter(|node| node.draining && node.may_hold_replicas()).map(candidate),
        );
        draining.sort_by_key(|each| each.held == 0);
        draining.truncate((replicas as usize).saturating_sub(candidates.len()));
        candidates.append(&mut draining);
        Self { order, candidates, peers: Peers::default() }
    }

    /// Makes the placer avoid nodes that are silent, and even more those that have room for no more replicas.
    pub fn within(mut self, room: impl Fn(NodeId) -> Option<usize>) -> Self {
        self.candidates.iter_mut().for_each(|each| each.room = room(each.node.id));
        self
    }

    /// Chooses the nodes for all replicas of so many new shards.
    pub fn place_shards(mut self, shards: u32, replicas: u32) -> Vec<Vec<NodeId>> {
        let (nodes, replicas) = (self.candidates.len(), replicas as usize);
        let bands = self.bands(shards as usize, replicas);
        self.candidates.iter_mut().enumerate().for_each(|(place, each)| each.band = place % bands);
        let mut placements: Vec<Vec<NodeId>> = Vec::new();
        for shard in 0..shards as usize {
            let twin = placements.get(shard % (SHARDS_PER_NODE as usize * nodes)).map_or(&[][..], |it| it);
            // Only the last lap may leave nodes out, so only there does it matter which of them are fuller.
            let is_last_lap = (shards as usize - shard - 1) * replicas < nodes;
            let mut chosen = Vec::new();
            for _ in 0..replicas {
                chosen.push(self.place(&chosen, twin, is_last_lap));
            }
            let ends_lap = self.candidates.windows(2).all(|pair| pair[0].given == pair[1].given);
            if self.order == PlacementOrder::Ring && ends_lap && (2..nodes).contains(&replicas) {
                self.candidates.rotate_left(1);
            }
            placements.push(chosen.iter().map(|node| node.id).collect());
        }
        placements
    }

    /// Into how many *bands* the nodes are dealt. They stand in for zones in a cluster that has only one: a shard gets a replica
    /// in each. So a short search asks only one band, where it would need more than half of all nodes to find every shard.
    fn bands(&self, shards: usize, replicas: usize) -> usize {
        let nodes = self.candidates.len();
        let has_bands = matches!(self.order, PlacementOrder::Scattered { has_bands: true, .. })
            && self.candidates.windows(2).all(|pair| pair[0].node.zone == pair[1].node.zone)
            && nodes.is_multiple_of(replicas)
            && shards * replicas > nodes;
        if has_bands { replicas } else { 1 }
    }

    /// Chooses the best node for one more replica of a shard whose other replicas are on the nodes `beside`.
    fn place(&mut self, beside: &[&NodeSpec], twin: &[NodeId], is_last_lap: bool) -> &'a NodeSpec {
        let ids = Vec::from_iter(beside.iter().map(|node| node.id));
        let rank = |each: &Candidate| {
            let (is_full, is_silent) =
                (each.room.is_some_and(|room| each.given >= room), each.room.is_none());
            (crowding_of(each.node, beside.iter().copied()), is_full, is_silent, each.given)
        };
        let bands =
            Vec::from_iter(self.candidates.iter().filter(|it| ids.contains(&it.node.id)).map(|it| it.band));
        let tiebreak = |each: &Candidate| match self.order {
            PlacementOrder::Scattered { .. } => {
                let held = if is_last_lap { each.held } else { 0 };
                (held, !twin.contains(&each.node.id), self.peers.misfit(each.node.id, &ids), each.lot)
            }
            PlacementOrder::Ring | PlacementOrder::Groups => (each.held, false, 0, 0),
        };
        let free = self.candidates.iter_mut().filter(|each| !ids.contains(&each.node.id));
        let ranked = Vec::from_iter(free.map(|each| (rank(each), each)));
        let least = ranked.iter().map(|it| it.0).min();
        let equals = ranked.into_iter().filter(|it| Some(it.0) == least).map(|it| it.1);
        let best = equals
            .min_by_key(|each| (bands.contains(&each.band), tiebreak(each)))
            .expect("there are at least as many nodes as replicas");
        best.given += 1;
        if let PlacementOrder::Scattered { seed, .. } = self.order {
            best.lot = lot([seed, best.node.id.0.into(), best.given as u64]);
        }
        self.peers.join(best.node.id, &ids);
        best.node
    }
}

/// A number that looks random, and that every node works out alike.
pub(crate) fn lot<const N: usize>(numbers: [u64; N]) -> u64 {
    let digest = Digest::of_fields([numbers.map(u64::to_le_bytes).as_flattened()]);
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// How many nodes, or pairs of them, share a machine, and how many share a zone. Less is better.
pub(crate) type Crowding = (usize, usize);

/// Counts how many of `others` are on the same machine as `node`, and how many are in the same zone.
pub(crate) fn crowding(state: &ClusterState, node: NodeId, others: &[NodeId]) -> Crowding {
    let spec = |id: &NodeId| Some(&state.node(*id)?.spec);
    spec(&node).map_or((0, 0), |node| crowding_of(node, others.iter().filter_map(spec)))
}

pub(crate) fn crowding_of<'a>(node: &NodeSpec, others: impl Iterator<Item = &'a NodeSpec>) -> Crowding {
    others.fold((0, 0), |(machine, zone), other| {
        (machine + usize::from(other.machine == node.machine), zone + usize::from(other.zone == node.zone))
    })
}
