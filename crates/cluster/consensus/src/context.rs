//! The state that the tasks of one node's log share, whether or not the node votes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tideline_model::{Digest, NodeId, Snapshot, Version};
use tideline_routing::Router;
use tideline_runtime::Env;
use tideline_state::{ConfiguredKey, Succession};
use tideline_transport::{Network, NoReply, Service, decode, encode};
use tokio::sync::{OnceCell, watch};
use tokio::time::timeout;

use crate::Config;
use crate::absences::Absences;
use crate::callers::Callers;
use crate::disks::Refusal;
use crate::export::StateExport;
use crate::liveness::{Leader, Liveness, Sightings};
use crate::local_replicas::LocalReplicas;
use crate::message::LogRequest;
use crate::tail::LogTail;
use crate::types::{Membership, members};

/// Each task of the log holds this. The fields that change have locks of their own.
pub struct Context {
    pub me: NodeId,
    pub env: Env,
    pub config: Config,
    pub tail: Arc<LogTail>,
    /// The last node that was found to be ahead of this one, and its position. The task in `catch_up` watches this.
    pub catch_up_target: watch::Sender<Option<(NodeId, Snapshot)>>,
    /// The cluster states that nodes which are far behind are downloading, with the last one that was asked for first.
    pub exports: tokio::sync::Mutex<Vec<StateExport>>,
    pub liveness: Liveness,
    /// Of voters that have no room for more idempotency keys.
    pub full_of_keys: Sightings,
    /// Held while commands are being pulled, so that requests which need the same commands take turns instead
    /// of all asking at once.
    pub pulling: tokio::sync::Mutex<()>,
    pub router: Arc<Router>,
    pub callers: Callers,
    pub replicas: OnceLock<Weak<dyn LocalReplicas>>,
    /// The last candidate that this node has voted for. Only the choice of routes depends on it.
    pub voted_for: Mutex<Option<Leader>>,
    pub absences: Mutex<Absences>,
    pub configured_keys: Mutex<BTreeSet<Digest>>,
    pub successions: Mutex<BTreeMap<ConfiguredKey, Succession>>,
    /// Set once the data folder's file `identity` names this node and its cluster.
    pub identity_is_recorded: OnceCell<()>,
    /// Whether the node has tried to make its configuration name its cluster.
    pub has_configured_cluster: AtomicBool,
    /// Whether the node has a mark on disk. It is not ready until then.
    pub has_marked: AtomicBool,
    /// Whether another node has answered a poll by saying that this one is removed.
    pub is_dismissed: AtomicBool,
    /// The seeds, and every node that this one has heard of as a voter.
    contacts: Mutex<BTreeSet<NodeId>>,
}

impl Context {
    pub fn new(env: Env, network: Arc<dyn Network>, config: Config) -> Self {
        for (&node, address) in config.peers.iter().chain(&config.seeds) {
            network.introduce(node, address);
        }
        let router = Arc::new(Router::new(env.clone(), network, config.settings.direct_nodes));
        let tail = Arc::new(LogTail::new(router.clone(), &config.settings));
        let contacts = Mutex::new(config.seeds.keys().copied().collect());
        Self {
            me: config.me.id,
            full_of_keys: Sightings::default(),
            env,
            config,
            callers: Callers::new(router.clone(), tail.clone()),
            tail,
            catch_up_target: watch::Sender::default(),
            exports: Default::default(),
            liveness: Liveness::new(router.clone()),
            pulling: Default::default(),
            router,
            contacts,
            replicas: OnceLock::new(),
            voted_for: Mutex::default(),
            absences: Mutex::default(),
            configured_keys: Mutex::default(),
            successions: Mutex::default(),
            identity_is_recorded: OnceCell::new(),
            has_configured_cluster: AtomicBool::new(false),
            has_marked: AtomicBool::new(false),
            is_dismissed: AtomicBool::new(false),
        }
    }

    pub fn replicas(&self) -> Option<Arc<dyn LocalReplicas>> {
        self.replicas.get()?.upgrade()
    }

    pub fn contacts(&self) -> BTreeSet<NodeId> {
        self.contacts.lock().clone()
    }

    /// The nodes that this one can find before it has a cluster state, apart from its contacts.
    pub fn bystanders(&self) -> BTreeSet<NodeId> {
        let marked = self.tail.disks.mark().into_iter().flat_map(|mark| mark.addresses.keys());
        let contacts = self.contacts();
        let known = marked.chain(self.config.peers.keys()).copied();
        known.filter(|node| *node != self.me && !contacts.contains(node)).collect()
    }

    /// Why this node must serve nothing until an operator steps in, if that is so.
    pub fn refusal(&self) -> Option<Refusal> {
        let cluster_state = self.tail.cluster_state();
        let is_nameless = cluster_state.position() > Snapshot(0) && cluster_state.cluster_id().is_none();
        let diverged = self.tail.alarm().map(Refusal::Diverged);
        self.tail.disks.refusal().or(diverged).or(is_nameless.then_some(Refusal::NamelessCluster))
    }

    /// Whether a cluster with these members has one node, and so takes no other. If it grew, an old copy of that
    /// node would serve alone, and nothing could tell it from a restart. `tideline serve` has no port for another.
    pub fn stays_alone(&self, membership: &Membership) -> bool {
        let members = members(membership);
        self.config.voters > 1
            && self.config.settings.versions.newest >= Version::V7
            && members.len() == 1
            && self.tail.cluster_state().nodes().all(|node| members.contains(&node.spec.id))
    }

    /// Adds the members of a Raft configuration to the contacts, and tells the network their addresses.
    pub fn learn_members(&self, membership: &Membership) {
        for (&id, node) in membership.nodes() {
            // If the cluster state has the node, the address there is at least as new as this one.
            if self.contacts.lock().insert(id) && self.tail.cluster_state().node(id).is_none() {
                self.router.network().introduce(id, &node.addr);
            }
        }
    }

    pub async fn ask<Reply: DeserializeOwned>(
        &self,
        to: NodeId,
        request: LogRequest,
        timeout: Duration,
    ) -> Result<Reply, NoReply> {
        self.router.network().ask(to, Service::Log, &request, timeout).await
    }

    /// Calls `to` through the relay `via`, or directly if they are the same node.
    pub async fn ask_via<Reply: DeserializeOwned>(
        &self,
        via: NodeId,
        to: NodeId,
        request: LogRequest,
        timeout: Duration,
    ) -> Result<Reply, NoReply> {
        if via == to {
            return self.ask(to, request, timeout).await;
        }
        let reply = self.router.call_via(via, to, Service::Log, encode(&request), timeout).await;
        reply.and_then(|reply| decode(&reply)).ok_or(NoReply::Lost)
    }

    /// Asks `node` directly, and through every other voter if that is slow or fails. This is for steps that need
    /// this very node's answer, which one broken link would otherwise stop for good.
    pub async fn ask_by_any_route<Reply: DeserializeOwned>(
        &self,
        node: NodeId,
        request: impl Fn() -> LogRequest,
        limit: Duration,
    ) -> Option<Reply> {
        let via = |via| Box::pin(self.ask_via(via, node, request(), limit));
        let mut direct = via(node);
        let direct = match timeout(limit / 3, &mut direct).await {
            Ok(Ok(reply)) => return Some(reply),
            Ok(Err(_)) => None,
            Err(_) => Some(direct),
        };
        let routes: FuturesUnordered<_> =
            self.possible_relays(node).into_iter().map(via).chain(direct).collect();
        routes.filter_map(|reply| ready(reply.ok())).next().await
    }

    /// The contacts that might be able to reach `to` when this node can't.
    pub fn possible_relays(&self, to: NodeId) -> Vec<NodeId> {
        self.contacts().into_iter().filter(|&node| node != to && node != self.me).collect()
    }
}
