//! A real node that holds the sample, with a disk in memory and a clock that never waits.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::NodeId;
use tideline_node::{Config, Node, Settings};
use tideline_runtime::{Env, MemoryDisk};
use tideline_scan::Engine;
use tideline_state::{CollectionSpec, NodeSpec};
use tideline_transport::LocalHub;
use tokio::runtime::{Builder, Runtime};

use crate::interceptor::Interceptor;
use crate::sample;

pub const COLLECTION: &str = "cases";
pub const ME: NodeId = NodeId(1);
/// A node is replaced after this many inputs. A new one for each input would be slow, and a single node would fill
/// up with their writes.
const INPUTS_PER_NODE: usize = 500;

thread_local! {
    static LIVE: RefCell<Option<(Runtime, LiveNode, usize)>> = const { RefCell::new(None) };
}

pub struct LiveNode {
    pub node: Arc<Node>,
    pub interceptor: Arc<Interceptor>,
    hub: LocalHub,
}

impl Drop for LiveNode {
    fn drop(&mut self) {
        self.hub.remove_all_nodes();
    }
}

pub fn with_node(work: impl AsyncFnOnce(&LiveNode)) {
    let (runtime, live, inputs) = LIVE.take().filter(|live| live.2 < INPUTS_PER_NODE).unwrap_or_else(|| {
        let runtime = runtime();
        let live = runtime.block_on(start());
        (runtime, live, 0)
    });
    runtime.block_on(work(&live));
    LIVE.set(Some((runtime, live, inputs + 1)));
}

pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().expect("it needs no resource")
}

async fn start() -> LiveNode {
    let mut config = Config {
        me: NodeSpec { id: ME, ..NodeSpec::default() },
        seeds: [(ME, String::new())].into(),
        voters: 1,
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        engine: Engine::inline(),
        settings: Settings::default(),
    };
    config.settings.search.hands_over_own_frames = false;
    let interceptor = Arc::new(Interceptor::default());
    let network_interceptor = interceptor.clone();
    let hub = LocalHub::default();
    let network =
        hub.join(ME).intercepted(move |plain, to, frame| network_interceptor.deliver(plain, to, frame));
    let node = Node::start(Env::simulated(Arc::new(MemoryDisk::default()), 0), network.clone(), config);
    network.serve(node.clone());
    while !node.is_ready() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let spec =
        CollectionSpec { name: COLLECTION.into(), schema: sample::schema(), shards: Some(2), replicas: None };
    node.create_collection(spec).await.expect("nothing fails here");
    for write in sample::writes() {
        node.replication.writer.write(COLLECTION, write, None).await.expect("nothing fails here");
    }
    LiveNode { node, interceptor, hub }
}
