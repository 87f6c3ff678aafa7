//! Requests that are held up on their way to one node, while their client takes them back through another.
//!
//! Each may take effect before that, or be refused. But what took it back must stand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_corpus::SeededRng;
use tideline_model::{
    AttributeKind, Change, Dated, Document, Edit, Operation, Patch, Result, Schema, Sent, Value, Write,
};
use tideline_node::{Node, WriteTarget};
use tideline_state::CollectionSpec;
use tokio::time::sleep;

use crate::cluster::Cluster;

const MEAN_GAP_MS: u64 = 500;
/// Half of the requests wait up to the first time, and so race with what takes them back.
const MOST_DELAYS_MS: [u64; 2] = [100, 2000];
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const HOLD: &str = "matter";
const MARK: &str = "privileged";

#[derive(Clone, Copy, Debug)]
enum Request {
    ClearingPatch,
    UnmarkedUpsert,
    UpsertOfPurged,
    Purge,
    UpsertToDropped,
    Drop,
    Release,
}

const REQUESTS: [Request; 7] = {
    use Request::*;
    [ClearingPatch, UnmarkedUpsert, UpsertOfPurged, Purge, UpsertToDropped, Drop, Release]
};

pub struct LateRequests {
    rng: SeededRng,
    next_ms: u64,
    episodes: Vec<Arc<Episode>>,
}

/// One request, with a collection of its own.
struct Episode {
    request: Request,
    is_dated: bool,
    spec: CollectionSpec,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    sent: Option<Sent>,
    has_ended: bool,
    has_undone: bool,
}

impl LateRequests {
    pub fn new(seed: u64) -> Self {
        Self { rng: SeededRng::new(&[seed, 31]), next_ms: 0, episodes: Vec::new() }
    }

    pub fn step(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms {
            return;
        }
        let rng = &mut self.rng;
        self.next_ms = cluster.now_ms + 1 + rng.below(2 * MEAN_GAP_MS);
        let [Some(prompt), Some(slow)] =
            [(); 2].map(|()| cluster.machines[rng.pick(&cluster.ids())].process.as_ref())
        else {
            return;
        };
        let (request, most_delay_ms) = (*rng.pick(&REQUESTS), *rng.pick(&MOST_DELAYS_MS));
        // Only a date protects a mark.
        let is_dated = rng.percent(50) || matches!(request, Request::ClearingPatch | Request::UnmarkedUpsert);
        let schema =
            Schema { attributes: [(MARK.into(), AttributeKind::Boolean)].into(), ..Schema::default() };
        let (name, replicas) = (format!("late-{}", cluster.now_ms), Some(cluster.usual_replicas()));
        let spec = CollectionSpec { name, schema, shards: Some(1), replicas };
        let episode = Arc::new(Episode { request, is_dated, spec, progress: Mutex::default() });
        let delay = Duration::from_millis(rng.below(most_delay_ms));
        prompt.runtime.spawn(episode.clone().send_and_take_back(prompt.node.clone()));
        slow.runtime.spawn(episode.clone().deliver(slow.node.clone(), delay));
        self.episodes.push(episode);
    }

    pub fn check(&self) -> std::result::Result<(), String> {
        let undone = self.episodes.iter().find(|episode| episode.progress.lock().has_undone);
        undone.map_or(Ok(()), |it| Err(format!("a late {:?} undid a change of {}", it.request, it.spec.name)))
    }
}

impl Episode {
    /// It gives up at any failure, since the request has then not surely been taken back.
    async fn send_and_take_back(self: Arc<Self>, node: Arc<Node>) -> Result<()> {
        let (name, target) = (&*self.spec.name, WriteTarget::new(&self.spec.name));
        node.create_collection(self.spec.clone()).await?;
        node.write(target, upsert(true)).await?;
        if let Request::Release = self.request {
            node.place_hold(name, HOLD.into()).await?;
        }
        let position = node.log.cluster_state().position();
        self.progress.lock().sent = Some(if self.is_dated { Sent::After(position) } else { Sent::Undated });
        self.take_back(&node).await?;
        self.wait_for(|progress| progress.has_ended.then_some(())).await;
        let stands = self.stands(&node).await?;
        self.progress.lock().has_undone = !stands;
        Ok(())
    }

    async fn take_back(&self, node: &Node) -> Result<()> {
        let (name, target) = (&*self.spec.name, WriteTarget::new(&self.spec.name));
        match self.request {
            Request::ClearingPatch | Request::UnmarkedUpsert => {
                return node.write(target, patch(true)).await.map(drop);
            }
            Request::Release => return node.place_hold(name, HOLD.into()).await,
            Request::UpsertOfPurged | Request::Purge => _ = node.purge(name, ["a".into()].into()).await?,
            Request::UpsertToDropped | Request::Drop => {
                node.drop_collection(name).await?;
                node.create_collection(self.spec.clone()).await?;
            }
        }
        node.write(target, upsert(true)).await.map(drop)
    }

    async fn stands(&self, node: &Node) -> Result<bool> {
        let cluster_state = node.log.read_index().await?;
        let Ok(collection) = cluster_state.collection(&self.spec.name) else { return Ok(false) };
        if let Request::Release = self.request {
            return Ok(collection.holds.contains_key(HOLD));
        }
        let (_, document) = node.searcher.document(&self.spec.name, "a".into(), None).await?;
        Ok(document.is_some_and(|it| it.attributes == marked(true)))
    }

    async fn deliver(self: Arc<Self>, node: Arc<Node>, delay: Duration) {
        let sent = self.wait_for(|progress| progress.sent).await;
        sleep(delay).await;
        let name = Dated(&*self.spec.name, sent);
        let target = WriteTarget { sent, ..WriteTarget::new(name.0) };
        _ = match self.request {
            Request::ClearingPatch => node.write(target, patch(false)).await.map(drop),
            Request::UnmarkedUpsert | Request::UpsertOfPurged | Request::UpsertToDropped => {
                node.write(target, upsert(false)).await.map(drop)
            }
            Request::Purge => node.purge_by(None, name, ["a".into()].into()).await.map(drop),
            Request::Drop => node.drop_collection(name).await,
            Request::Release => node.release_hold(name, HOLD.into()).await,
        };
        self.progress.lock().has_ended = true;
    }

    async fn wait_for<T>(&self, probe: impl Fn(&Progress) -> Option<T>) -> T {
        loop {
            if let Some(found) = probe(&self.progress.lock()) {
                return found;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn marked(is_marked: bool) -> BTreeMap<String, Value> {
    [(MARK.into(), Value::Boolean(is_marked))].into()
}

fn upsert(is_marked: bool) -> Write {
    let document = Document { id: "a".into(), attributes: marked(is_marked), ..Document::default() };
    Write::new(vec![Change::Upsert(document)])
}

fn patch(is_marked: bool) -> Write {
    let edit = Edit::new([(MARK.into(), Operation::Set(Value::Boolean(is_marked)))].into());
    Write::new(vec![Change::Patch(Patch::new("a".into(), edit))])
}
