//! The node of the sweep. It runs in a child process of the test program, whose allocator counts for it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};
use tideline_node::{Config, Node, Settings};
use tideline_runtime::{Env, Memory, process_cpu_time};
use tideline_scan::Engine;
use tideline_server::{EmbeddingModels, HttpOptions, Listener};
use tideline_state::NodeSpec;
use tideline_transport::LocalHub;

pub const FOLDER_VARIABLE: &str = "SWEEP_FOLDER";
/// Begins each line that the child has for the test.
pub const PREFIX: &str = "sweep: ";
pub const ROOT_KEY: &str = "the root key of the sweep";
/// It is high enough that nothing is refused.
const LIMIT_BYTES: u64 = 8 << 30;

/// What the node has done since it was last asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cost {
    /// How far the heap has risen at most, and how far the charges have.
    pub peak_bytes: u64,
    pub reserved_bytes: u64,
    pub allocations: u64,
    pub cpu: Duration,
    /// The most CPU time for which the only async thread has let no timer fire.
    pub stall: Duration,
}

/// A level, and its highest since the start of a measurement.
struct Gauge {
    at_start: AtomicU64,
    highest: AtomicU64,
}

impl Gauge {
    const fn new() -> Self {
        Self { at_start: AtomicU64::new(0), highest: AtomicU64::new(0) }
    }

    fn note(&self, level: u64) {
        self.highest.fetch_max(level, Relaxed);
    }

    /// Returns the rise, and starts the next measurement.
    fn restart(&self, level: u64) -> u64 {
        self.highest.swap(level, Relaxed).saturating_sub(self.at_start.swap(level, Relaxed))
    }
}

static MEMORY: OnceLock<Memory> = OnceLock::new();
static LIVE_BYTES: AtomicU64 = AtomicU64::new(0);
static HEAP: Gauge = Gauge::new();
static CHARGES: Gauge = Gauge::new();
static ALLOCATIONS: AtomicU64 = AtomicU64::new(0);
static STALL_NS: AtomicU64 = AtomicU64::new(0);

fn charged_bytes() -> u64 {
    MEMORY.get().map_or(0, |memory| memory.used_bytes() + memory.client_bytes())
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

#[allow(unsafe_code)]
// SAFETY: it passes every call on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = layout.size() as u64;
        let before = LIVE_BYTES.fetch_add(bytes, Relaxed);
        if ALLOCATIONS.fetch_add(1, Relaxed).is_multiple_of(16) || bytes > 1024 {
            HEAP.note(before + bytes);
            CHARGES.note(charged_bytes());
        }
        // SAFETY: the caller's promises hold for this call too.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size() as u64, Relaxed);
        // SAFETY: likewise.
        unsafe { System.dealloc(address, layout) }
    }
}

/// It prints its address, and then a [`Cost`] for each line of its input. It ends with that input.
#[test]
#[ignore = "the sweep's tests start it"]
fn node() {
    let Some(folder) = std::env::var_os(FOLDER_VARIABLE) else { return };
    std::thread::spawn(report_costs);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    runtime.spawn(watch_for_stalls());
    let env = Env::real(folder).unwrap();
    runtime.block_on(serve(env));
}

fn report_costs() {
    let mut cpu_before = Duration::ZERO;
    for _ in std::io::stdin().lines() {
        CHARGES.note(charged_bytes());
        let cost = Cost {
            peak_bytes: HEAP.restart(LIVE_BYTES.load(Relaxed)),
            reserved_bytes: CHARGES.restart(charged_bytes()),
            allocations: ALLOCATIONS.swap(0, Relaxed),
            cpu: process_cpu_time() - cpu_before,
            stall: Duration::from_nanos(STALL_NS.swap(0, Relaxed)),
        };
        cpu_before += cost.cpu;
        println!("{PREFIX}{}", serde_json::to_string(&cost).unwrap());
    }
    std::process::exit(0);
}

async fn watch_for_stalls() {
    let thread_cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    loop {
        let before = thread_cpu();
        tokio::time::sleep(Duration::from_millis(5)).await;
        STALL_NS.fetch_max((thread_cpu() - before).as_nanos() as u64, Relaxed);
    }
}

async fn serve(env: Env) {
    env.memory.set_limit(LIMIT_BYTES);
    MEMORY.set(env.memory.clone()).unwrap();
    let mut settings = Settings::default();
    settings.replication.checkpoint_age = Duration::from_millis(300);
    // A busy machine must not get requests refused.
    settings.search.latency_goal = Duration::from_secs(600);
    let (id, listener) = (NodeId(1), Listener::bind(([127, 0, 0, 1], 0).into()).await.unwrap());
    println!("\n{PREFIX}{}", listener.url().unwrap());
    let config = Config {
        me: NodeSpec { id, name: "n1".into(), ..NodeSpec::default() },
        seeds: [(id, String::new())].into(),
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        voters: 1,
        bootstrap_disk: env.disk.clone(),
        engine: Engine::with_settings(tideline_scan::Settings { threads: 2, ..Default::default() }),
        settings,
    };
    let network = LocalHub::default().join(id);
    let node = Node::start(env, network.clone(), config);
    network.serve(node.clone());
    let options = HttpOptions {
        listener,
        allowed_hosts: Default::default(),
        root_key_hash: Some(Digest::of(ROOT_KEY.as_bytes())),
        monitor_key_hash: None,
        identity_provider: None,
        audit: None,
        archives: Default::default(),
    };
    let models = EmbeddingModels::new(Vec::new()).unwrap();
    tideline_server::serve(options, "n1".into(), node, models, std::future::pending()).await;
}
