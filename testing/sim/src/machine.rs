//! One machine: its disks, and the node's process if it runs. A process is a tokio runtime whose
//! clock moves only when it is stepped, so a pause is not stepping it and a crash is dropping it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::NodeId;
use tideline_node::{Config, Node, Settings};
use tideline_runtime::{Env, MemoryDisk, SimulatedCache};
use tideline_scan::Engine;
use tideline_state::NodeSpec;
use tokio::runtime::{Builder, RngSeed, Runtime, UnhandledPanic};

use crate::port::Port;

pub struct Machine {
    pub spec: NodeSpec,
    pub disk: MemoryDisk,
    /// The folder of the node's configuration, which outlives a replaced disk.
    pub bootstrap_disk: MemoryDisk,
    pub process: Option<Process>,
    pub paused: bool,
    /// Whether an operator keeps it switched off. Nothing starts it, and no client or fault picks it.
    pub is_away: bool,
    /// Whether its next start comes with a request to found the cluster.
    pub is_asked_to_found: bool,
    /// How many voters the cluster should grow to, if that is more than it has seeds.
    pub voters: usize,
    /// How fast its clock runs, in percent.
    pub clock_rate: u64,
    /// Time that has passed but is less than the millisecond that timers count in.
    remainder_us: u64,
    pub settings: Settings,
    /// Whether each start may draw another size of cluster from which on nodes delegate and relay.
    pub draws_its_size: bool,
    engine: fn() -> Engine,
    memory_limit_bytes: u64,
}

pub struct Process {
    pub runtime: Runtime,
    pub node: Arc<Node>,
    port: Arc<Port>,
}

impl Machine {
    pub fn new(id: NodeId, settings: Settings, engine: fn() -> Engine) -> Self {
        let name = format!("n{id}");
        let zone = format!("z{}", id.0 % 3);
        let spec =
            NodeSpec { id, address: name.clone(), url: name.clone(), machine: name.clone(), name, zone };
        Self {
            spec,
            disk: MemoryDisk::default(),
            bootstrap_disk: MemoryDisk::default(),
            process: None,
            paused: false,
            is_away: false,
            is_asked_to_found: false,
            voters: 0,
            clock_rate: 100,
            remainder_us: 0,
            settings,
            draws_its_size: true,
            engine,
            memory_limit_bytes: u64::MAX,
        }
    }

    pub fn start(&mut self, port: Port, seeds: BTreeMap<NodeId, String>, seed: u64) {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .build()
            .expect("a runtime without IO needs nothing of the system");
        let mut settings = self.settings.clone();
        // Half the processes delegate searches and write through relays, and half do as a small cluster does.
        if self.draws_its_size && seed.is_multiple_of(2) {
            settings.log.direct_nodes = usize::MAX;
        }
        // A quarter of them count nearly every part as large.
        if (seed >> 16).is_multiple_of(4) {
            (settings.replication.whole_part_bytes, settings.replication.piece_bytes) = (400, 300);
        }
        let config = Config {
            me: self.spec.clone(),
            voters: self.voters.max(seeds.len()),
            seeds,
            peers: Default::default(),
            is_asked_to_found: self.is_asked_to_found,
            cluster_record: None,
            bootstrap_disk: Arc::new(self.bootstrap_disk.clone()),
            engine: (self.engine)(),
            settings,
        };
        let longest_read = Duration::from_millis([0, 3, 40][(seed >> 8) as usize % 3]);
        self.disk.set_cache(SimulatedCache { longest_read, ..SimulatedCache::default() });
        let env = Env::simulated(Arc::new(self.disk.clone()), seed);
        env.memory.set_limit(self.memory_limit_bytes);
        let port = Arc::new(port);
        let node = runtime.block_on(async { Node::start(env, port.clone(), config) });
        self.process = Some(Process { runtime, node, port });
    }

    /// Crashes the process. `surviving` gives what is left on a disk.
    ///
    /// The disks and the network are taken away before the process is dropped, since a real crash runs no destructor.
    pub fn stop(&mut self, surviving: impl Fn(&MemoryDisk) -> MemoryDisk) {
        self.disk = surviving(&self.disk);
        self.bootstrap_disk = surviving(&self.bootstrap_disk);
        self.process.iter().for_each(|process| process.port.disconnect());
        self.process = None;
        self.paused = false;
    }

    /// The limit also applies after a restart.
    pub fn limit_memory(&mut self, bytes: u64) {
        self.memory_limit_bytes = bytes;
        self.process.iter().for_each(|process| process.node.env.memory.set_limit(bytes));
    }

    pub fn run_for(&mut self, ms: u64) {
        let Some(process) = self.process.as_ref().filter(|_| !self.paused) else { return };
        self.remainder_us += ms * 10 * self.clock_rate;
        let whole = Duration::from_millis(self.remainder_us / 1000);
        self.remainder_us %= 1000;
        let _span = tracing::error_span!("node", id = self.spec.id.0).entered();
        process.runtime.block_on(async { tokio::time::sleep(whole).await });
    }

    /// Fires every timer of the next `ms` at once, as after a pause.
    pub fn jump_clock(&self, ms: u64) {
        if let Some(process) = &self.process {
            process.runtime.block_on(tokio::time::advance(Duration::from_millis(ms)));
        }
    }

    /// Looks at the node by its own clock, if it runs. Outside its runtime, whatever depends on the time would
    /// be judged by the real clock, and the outcome of a seed would depend on the speed of this machine.
    pub fn inspect<T>(&self, look: impl FnOnce(&Node) -> T) -> Option<T> {
        let process = self.process.as_ref()?;
        let _clock = process.runtime.enter();
        Some(look(&process.node))
    }

    pub fn is_ready(&self) -> bool {
        self.inspect(Node::is_ready) == Some(true)
    }
}
