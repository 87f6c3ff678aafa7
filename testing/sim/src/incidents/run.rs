//! What the scripts are written in: a cluster with its clients and faults, and the things that an operator can do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_corpus::SeededRng;
use tideline_model::{NodeId, Version, VersionRange};
use tideline_node::{Node, Settings};
use tideline_runtime::MemoryDisk;
use tideline_scan::Engine;

use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::network::SimulatedNetwork;
use crate::splits::Splitter;
use crate::{RECOVERY_MS, Summary};

/// Long enough for every node to hear of the last change, and to write its mark.
pub const MARKING_MS: u64 = 2_500;
/// How often an operator repeats a command that has had no effect yet.
const RETRY_MS: u64 = 2_000;

/// What a seed says while it has no cluster.
pub const ASKS_TO_FOUND: &str = "tideline cluster found";

pub type Outcome<T = ()> = Result<T, String>;

/// A node's two folders. The default is a new machine's.
#[derive(Default)]
pub struct Folders {
    pub data: MemoryDisk,
    pub marks: MemoryDisk,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: u32,
    pub seeds: u32,
    pub replicas: u32,
}

impl Shape {
    fn voters(self) -> usize {
        self.seeds.max(3) as usize
    }

    /// Only a program of version 6 lets a cluster grow from one node. Such a cluster is upgraded once it has.
    fn grows_from_one(self) -> bool {
        self.seeds == 1 && self.nodes > 1
    }

    fn final_voters(self) -> usize {
        if self.nodes >= 10 { 5 } else { self.voters().min(self.nodes as usize) }
    }
}

pub struct Run {
    pub cluster: Cluster,
    pub clients: Clients,
    pub rng: SeededRng,
    pub has_split: bool,
    faults: Faults,
    /// When the ordinary faults end, if they are going on.
    faulty_until_ms: Option<u64>,
}

impl Run {
    /// Founds a cluster, and returns once it has its collection and all its voters.
    pub fn begin(seed: u64, shape: Shape) -> Outcome<Self> {
        let mut run = Self::before_founding(seed, shape);
        run.finish_founding(shape)?;
        run.pass(MARKING_MS)?;
        Ok(run)
    }

    /// Starts the nodes of a new cluster. No time has passed when it returns.
    pub fn before_founding(seed: u64, shape: Shape) -> Self {
        tracing::info!(?shape, "cluster");
        let rng = |purpose| SeededRng::new(&[seed, purpose]);
        let network = SimulatedNetwork::new(rng(7));
        let cluster =
            Cluster::of(shape.nodes, shape.seeds, network, Settings::small(), Engine::inline, rng(8));
        let mut faults = Faults::new(rng(1));
        faults.spare_the_disks();
        faults.spare_the_shape();
        let clients = Clients::new(seed, shape.replicas);
        let mut run = Self { cluster, clients, rng: rng(9), has_split: false, faults, faulty_until_ms: None };
        run.cluster.machines.values_mut().for_each(|machine| machine.voters = shape.voters());
        run.cluster.asks_to_found = false;
        run.restart_all_at(if shape.grows_from_one() { Version::V6 } else { VersionRange::SUPPORTED.newest });
        run
    }

    fn restart_all_at(&mut self, newest: Version) {
        let versions = VersionRange { oldest: newest.min(VersionRange::SUPPORTED.oldest), newest };
        self.cluster.machines.values_mut().for_each(|machine| machine.settings.log.versions = versions);
        self.restart_all();
    }

    /// Sends node 1 the request of `tideline cluster found`, if it is running.
    pub fn ask_to_found(&self) {
        if let Some(process) = &self.cluster.machines[&NodeId(1)].process {
            let log = process.node.log.clone();
            process.runtime.spawn(async move { log.found().await });
        }
    }

    /// Asks the first seed to found the cluster, as often as an operator would have to, and waits for the rest.
    pub fn finish_founding(&mut self, shape: Shape) -> Outcome {
        let mut due_ms = 0;
        self.until("the cluster is not founded", |run| {
            if run.cluster.now_ms >= due_ms && run.says(NodeId(1), ASKS_TO_FOUND) {
                due_ms = run.cluster.now_ms + RETRY_MS;
                run.ask_to_found();
            }
            run.clients.created && run.voters().len() == shape.final_voters()
        })?;
        if shape.grows_from_one() {
            self.settle()?;
            self.restart_all_at(VersionRange::SUPPORTED.newest);
        }
        self.settle()
    }

    /// Requires that the cluster recovers, and checks all that the clients have seen.
    pub fn end(mut self) -> Outcome<Summary> {
        self.audit()?;
        if self.has_split {
            self.await_end_of_split()?;
            self.clients.resume();
            self.audit()?;
        }
        let (faults, trace) = (self.faults.injected, self.cluster.network.trace);
        let split = Splitter::count_split(&self.cluster);
        Ok(Summary { faults, trace, split, ..self.clients.record.summary() })
    }

    pub fn await_end_of_split(&mut self) -> Outcome {
        self.wait(|run| Splitter::unsettled(&run.cluster).or_else(|| run.cluster.unsettled()))
    }

    fn step(&mut self) -> Outcome {
        match self.faulty_until_ms {
            Some(end_ms) if self.cluster.now_ms < end_ms => self.faults.step(&mut self.cluster),
            Some(_) => self.heal(),
            None => {}
        }
        self.clients.step(&self.cluster)?;
        self.cluster.step();
        Ok(())
    }

    pub fn pass(&mut self, ms: u64) -> Outcome {
        let end_ms = self.cluster.now_ms + ms;
        while self.cluster.now_ms < end_ms {
            self.step()?;
        }
        Ok(())
    }

    pub fn pass_up_to(&mut self, longest_ms: u64) -> Outcome {
        let ms = self.rng.below(longest_ms);
        self.pass(ms)
    }

    /// Lets the ordinary faults go on for a while, alongside whatever comes next.
    pub fn stir(&mut self, longest_ms: u64) {
        self.faulty_until_ms = Some(self.cluster.now_ms + self.rng.below(longest_ms));
    }

    pub fn heal(&mut self) {
        self.faulty_until_ms = None;
        self.faults.heal(&mut self.cluster);
    }

    /// Goes on until `obstacle` finds none, and fails with the last one if that takes too long.
    fn wait(&mut self, mut obstacle: impl FnMut(&mut Self) -> Option<String>) -> Outcome {
        let limit_ms = self.faulty_until_ms.unwrap_or(self.cluster.now_ms) + RECOVERY_MS;
        loop {
            self.step()?;
            match obstacle(self) {
                None => return Ok(()),
                Some(why) if self.cluster.now_ms > limit_ms => {
                    return Err(format!("at {limit_ms} ms, {why}"));
                }
                Some(_) => {}
            }
        }
    }

    pub fn until(&mut self, failure: &str, mut is_done: impl FnMut(&mut Self) -> bool) -> Outcome {
        let waited = self.wait(|run| (!is_done(run)).then(|| failure.to_owned()));
        waited.map_err(|why| format!("{why}; {}", self.cluster.unsettled().unwrap_or_default()))
    }

    /// Goes on until the faults have ended, every node is ready, and no replica is moving.
    pub fn settle(&mut self) -> Outcome {
        self.wait(|run| run.faulty_until_ms.map(|_| String::new()).or_else(|| run.cluster.unsettled()))
    }

    /// Ends all writes, has every node serve the whole collection, and checks the record so far.
    pub fn audit(&mut self) -> Outcome {
        self.settle()?;
        self.clients.wind_down();
        self.wait(|run| run.cluster.unsettled().or_else(|| run.clients.unsettled()))?;
        self.clients.record.check()
    }

    /// Sends a command through any node, again and again, until some ready node shows its effect.
    pub fn command<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        failure: &str,
        send: impl Fn(Arc<Node>) -> F,
        has_worked: impl Fn(&Node) -> bool,
    ) -> Outcome {
        let mut due_ms = 0;
        self.until(failure, |run| {
            if run.cluster.now_ms >= due_ms {
                due_ms = run.cluster.now_ms + RETRY_MS;
                let through = &run.cluster.machines[run.rng.pick(&run.cluster.ids())];
                through
                    .process
                    .iter()
                    .for_each(|process| drop(process.runtime.spawn(send(process.node.clone()))));
            }
            run.ask_ready(&has_worked).any(|has_worked| has_worked)
        })
    }

    pub fn ask_ready<T>(&self, look: impl Fn(&Node) -> T) -> impl Iterator<Item = T> {
        let ready = self.cluster.machines.values().filter(|machine| machine.is_ready() && !machine.paused);
        ready.filter_map(move |machine| machine.inspect(&look))
    }

    pub fn voters(&self) -> BTreeSet<NodeId> {
        self.ask_ready(|node| node.log.status().voters).next().unwrap_or_default()
    }

    /// Whether the node runs, and says that it is waiting for something with these words in it.
    pub fn says(&self, id: NodeId, words: &str) -> bool {
        let reason = self.cluster.machines[&id].inspect(|node| node.log.status().waiting_for).flatten();
        reason.is_some_and(|reason| reason.contains(words))
    }

    pub fn shuffled(&mut self, ids: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut ids = Vec::from_iter(ids);
        ids.sort_by_cached_key(|_| self.rng.next_u64());
        ids
    }

    pub fn folders(&self, id: NodeId) -> Folders {
        let machine = &self.cluster.machines[&id];
        Folders { data: machine.disk.copy(), marks: machine.bootstrap_disk.copy() }
    }

    pub fn all_folders(&self) -> BTreeMap<NodeId, Folders> {
        self.cluster.ids().into_iter().map(|id| (id, self.folders(id))).collect()
    }

    /// Stops the node and gives it copies of these folders.
    pub fn put(&mut self, id: NodeId, data: &MemoryDisk, marks: &MemoryDisk) {
        tracing::warn!(ms = self.cluster.now_ms, node = id.0, "changing folders");
        let machine = self.cluster.machine(id);
        machine.stop(MemoryDisk::copy);
        (machine.disk, machine.bootstrap_disk) = (data.copy(), marks.copy());
    }

    /// Cuts the node's power, and keeps it off.
    pub fn take_away(&mut self, id: NodeId) {
        tracing::warn!(ms = self.cluster.now_ms, node = id.0, "taking away");
        let seed = self.rng.next_u64();
        self.cluster.machine(id).stop(|disk| disk.after_power_loss(seed));
        self.cluster.machine(id).is_away = true;
    }

    pub fn bring_back(&mut self, id: NodeId) {
        tracing::warn!(ms = self.cluster.now_ms, node = id.0, "bringing back");
        self.cluster.machine(id).is_away = false;
        self.cluster.start(id);
    }

    /// Cuts the power of every node that is not away, and starts it again.
    pub fn restart_all(&mut self) {
        for id in self.cluster.ids() {
            self.take_away(id);
            self.bring_back(id);
        }
    }
}
