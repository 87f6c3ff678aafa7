//! The machines, the network between them, and simulated time.

use std::collections::{BTreeMap, BTreeSet};

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_node::Settings;
use tideline_runtime::Disk;
use tideline_scan::Engine;

use crate::machine::Machine;
use crate::network::SimulatedNetwork;

/// How far simulated time moves in one step. It is also the least time that a message takes.
pub const STEP_MS: u64 = 5;

pub struct Cluster {
    pub now_ms: u64,
    pub machines: BTreeMap<NodeId, Machine>,
    pub network: SimulatedNetwork,
    /// Whether an operator asks node 1 to found the cluster whenever it starts. That ends once a node has a cluster.
    pub asks_to_found: bool,
    seeds: BTreeMap<NodeId, String>,
    settings: Settings,
    engine: fn() -> Engine,
    rng: SeededRng,
}

impl Cluster {
    pub fn new(rng: SeededRng, settings: Settings) -> Self {
        Self::with_engine(rng, settings, Engine::inline)
    }

    pub fn with_engine(mut rng: SeededRng, settings: Settings, engine: fn() -> Engine) -> Self {
        // Numbers of nodes and of voters, each with its weight.
        let shapes = [((1, 1), 1), ((3, 3), 6), ((4, 3), 6), ((5, 3), 2), ((5, 5), 4), ((6, 5), 3)];
        let (nodes, voters) = rng.weighted(&shapes);
        tracing::info!(nodes, voters, "cluster");
        let network = SimulatedNetwork::new(SeededRng::new(&[rng.next_u64()]));
        Self::of(nodes, voters, network, settings, engine, rng)
    }

    pub fn of(
        nodes: u32,
        voters: u32,
        network: SimulatedNetwork,
        settings: Settings,
        engine: fn() -> Engine,
        rng: SeededRng,
    ) -> Self {
        let seeds = (1..=voters).map(|id| (NodeId(id), format!("n{id}"))).collect();
        let mut cluster = Self {
            now_ms: 0,
            machines: BTreeMap::new(),
            network,
            asks_to_found: true,
            seeds,
            settings,
            engine,
            rng,
        };
        (0..nodes).for_each(|_| cluster.add_machine());
        cluster
    }

    pub fn add_machine(&mut self) {
        self.add_machine_with(|_| {});
    }

    /// `set_up` can change the machine before its first start.
    pub fn add_machine_with(&mut self, set_up: impl FnOnce(&mut Machine)) {
        let id = NodeId(self.machines.len() as u32 + 1);
        self.machines.insert(id, Machine::new(id, self.settings.clone(), self.engine));
        set_up(self.machine(id));
        self.start(id);
    }

    /// Three replicas, or one on each machine if there are fewer.
    pub fn usual_replicas(&self) -> u32 {
        self.machines.len().min(3) as u32
    }

    /// The machines that are not away.
    pub fn ids(&self) -> Vec<NodeId> {
        self.machines.iter().filter(|(_, machine)| !machine.is_away).map(|(&id, _)| id).collect()
    }

    pub fn machine(&mut self, id: NodeId) -> &mut Machine {
        self.machines.get_mut(&id).expect("machines are never taken away")
    }

    /// Does nothing if the node is running or away.
    pub fn start(&mut self, id: NodeId) {
        if self.machines[&id].process.is_none() && !self.machines[&id].is_away {
            let port = self.network.port(id);
            let seeds = self.seeds.clone();
            let seed = self.rng.next_u64();
            self.machine(id).is_asked_to_found = self.asks_to_found && id == NodeId(1);
            self.machine(id).start(port, seeds, seed);
        }
    }

    pub fn step(&mut self) {
        let _span = tracing::error_span!("at", ms = self.now_ms).entered();
        self.network.step(self.now_ms, STEP_MS, &self.machines);
        self.machines.values_mut().for_each(|machine| machine.run_for(STEP_MS));
        self.now_ms += STEP_MS;
        let cluster_of = |machine: &Machine| machine.inspect(|node| node.log.cluster_state().cluster_id())?;
        self.asks_to_found = self.asks_to_found && self.machines.values().all(|it| cluster_of(it).is_none());
    }

    /// Describes a node that is not ready or a replica that is still moving, if there is one.
    pub fn unsettled(&self) -> Option<String> {
        self.machines.iter().filter(|(_, machine)| !machine.is_away).find_map(|(id, machine)| {
            if !machine.is_ready() {
                return machine.inspect(|node| format!("node {id} is not ready: {:?}", node.log.status()));
            }
            let cluster_state = machine.inspect(|node| node.log.cluster_state())?;
            let (key, shard) = cluster_state.shards().find(|(_, shard)| shard.moving.is_some())?;
            Some(format!("{key} is still moving: {:?}", shard.moving))
        })
    }

    /// Describes a file that holds one of these notes, which have one length and begin with `prefix`.
    pub fn find_purged(&self, prefix: &str, notes: &BTreeSet<Vec<u8>>) -> Option<String> {
        let length = notes.first()?.len();
        let mut running = self.machines.iter().filter(|(_, machine)| machine.process.is_some());
        running.find_map(|(id, machine)| {
            let holds_note = |path: &String| {
                let bytes = machine.disk.read(path).ok().flatten().unwrap_or_default();
                bytes.windows(length).any(|it| it.starts_with(prefix.as_bytes()) && notes.contains(it))
            };
            let path = machine.disk.files().into_iter().map(|(path, _)| path).find(holds_note)?;
            Some(format!("{path} on node {id} still holds a purged note"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulated time runs ahead of real time here, so by the real clock the leader's last word would seem new.
    #[test]
    fn a_node_is_judged_by_its_simulated_clock() {
        let network = SimulatedNetwork::new(SeededRng::new(&[0]));
        let mut cluster = Cluster::of(3, 3, network, Settings::small(), Engine::inline, SeededRng::new(&[1]));
        let run_until = |cluster: &mut Cluster, end_ms| {
            while cluster.now_ms < end_ms {
                cluster.step();
            }
        };
        run_until(&mut cluster, 60_000);
        assert_eq!(cluster.unsettled(), None);
        cluster.network.cut.extend([2, 3].map(|other| (NodeId(other), NodeId(1))));
        run_until(&mut cluster, 70_000);
        assert!(!cluster.machines[&NodeId(1)].is_ready());
    }
}
