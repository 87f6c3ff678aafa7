//! One whole node: the log, replication, the searcher and a scan engine, connected to each other.
//!
//! The program, the tests and the simulation all start nodes through [`Node::start`]. They differ only in the
//! [`Env`] and the [`Network`] that they pass. The HTTP server is a layer above this crate, and calls the
//! methods of [`Node`].

mod access_copies;
mod closing;
mod holds;
mod late;
mod load;
mod places;
mod preconditions;
mod retention;
mod scope_chains;
mod scope_purge;
mod signer;
mod splits;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use access_copies::{AccessLeftOut, AccessTaking};
use async_trait::async_trait;
use bytes::Bytes;
use late::{
    KnownProtections, addressee, any_addressee, require_first_life, require_no_regrant, require_undropped,
};
pub use load::{Load, LoadOutcome, LoadPlan, Loaded, Loader, Record, lacks_vector};
use scope_chains::ScopeChainer;
pub use scope_purge::PurgedScope;
pub use signer::ReceiptSigner;
pub use splits::Layout;
pub use tideline_consensus::HAD_API_KEYS_MARK;
pub use tideline_consensus::disks::ClusterRecord;
use tideline_consensus::{Log, LogStatus};
use tideline_model::{
    AttributeKind, CollectionId, Dated, Error, ErrorCode, Grant, Held, NodeId, Result, Schema, Snapshot,
};
use tideline_replication::{EMPTY_REPLICA_BYTES, Replication};
use tideline_runtime::{Disk, Env, Purpose};
use tideline_scan::Engine;
use tideline_search::Searcher;
use tideline_state::{
    ApiKey, ClusterState, Collection, CollectionSpec, Command, NodeSpec, Outcome, Refusal, Stage,
};
use tideline_transport::{Handler, Network, Service};
use tokio::time::{sleep, timeout};
pub use writes::{MAX_PATCHED_DOCUMENTS, WriteTarget};

/// How long a removal waits for the leader to take the node's vote.
const VOTE_TIMEOUT: Duration = Duration::from_secs(20);
const VOTE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How often a request plans its command anew, because others have changed what it saw, before it gives up.
/// Of the grants that are set side by side, one succeeds in each round.
const MAX_PLANS: usize = 128;

/// What a node is started with. The first seven fields are explained in [`tideline_consensus::Config`].
pub struct Config {
    pub me: NodeSpec,
    pub seeds: BTreeMap<NodeId, String>,
    pub peers: BTreeMap<NodeId, String>,
    pub is_asked_to_found: bool,
    pub cluster_record: Option<Arc<dyn ClusterRecord>>,
    pub voters: usize,
    pub bootstrap_disk: Arc<dyn Disk>,
    pub engine: Engine,
    pub settings: Settings,
}

/// The thresholds of the crates that make up a node.
#[derive(Clone, Default)]
pub struct Settings {
    pub log: tideline_consensus::Settings,
    pub replication: tideline_replication::Settings,
    pub search: tideline_search::Settings,
}

impl Settings {
    /// Settings for tests, under which a few dozen small writes cause compaction, merges, copies and moves.
    pub fn small() -> Self {
        Self {
            log: tideline_consensus::Settings::small(),
            replication: tideline_replication::Settings::small(),
            search: tideline_search::Settings::small(),
        }
    }
}

/// A running node. As its network's [`Handler`], it passes each call and frame to the right component.
pub struct Node {
    pub env: Env,
    pub log: Arc<Log>,
    pub replication: Arc<Replication>,
    pub searcher: Arc<Searcher>,
    pub engine: Engine,
    pub signer: Arc<ReceiptSigner>,
    scope_chainer: ScopeChainer,
    protections: Arc<KnownProtections>,
    /// Holds the few files that must survive the loss of the node's data.
    pub bootstrap_disk: Arc<dyn Disk>,
}

impl Node {
    /// Starts a node and returns at once. The caller must then make it the [`Handler`] of its network, after
    /// which it catches up in the background.
    pub fn start(env: Env, network: Arc<dyn Network>, config: Config) -> Arc<Node> {
        let Config {
            me,
            seeds,
            peers,
            is_asked_to_found,
            cluster_record,
            voters,
            bootstrap_disk,
            engine,
            settings,
        } = config;
        let env = env.with_scheduler(engine.scheduler().clone());
        let log_config = tideline_consensus::Config {
            me,
            seeds,
            peers,
            is_asked_to_found,
            cluster_record,
            voters,
            bootstrap_disk: bootstrap_disk.clone(),
            settings: settings.log,
        };
        let log = Log::start(env.clone(), network, log_config);
        // The log finds its own ways round broken links.
        let network = log.router().detours().network();
        let signer = ReceiptSigner::start(env.clone(), bootstrap_disk.clone(), log.clone(), network.me());
        let replication = Replication::start(env.clone(), network.clone(), log.clone(), settings.replication);
        let me = network.me();
        let searcher = Searcher::start(
            env.clone(),
            network,
            log.clone(),
            replication.clone(),
            engine.clone(),
            settings.search,
        );
        let scope_chainer =
            ScopeChainer { env: env.clone(), log: log.clone(), replication: replication.clone() };
        tokio::spawn(scope_chainer.clone().run(me));
        Arc::new(Node {
            env,
            log,
            replication,
            searcher,
            engine,
            signer,
            scope_chainer,
            protections: Arc::default(),
            bootstrap_disk,
        })
    }

    /// Whether every replica on this node is serving, and the node votes if it is a voter.
    pub fn is_ready(&self) -> bool {
        self.log.is_ready() && self.replication.replicas.is_ready()
    }

    /// Creates a collection. It also succeeds if the collection exists already with these settings.
    pub async fn create_collection(&self, spec: impl Into<Dated<CollectionSpec>>) -> Result<Arc<Collection>> {
        let Dated(spec, sent) = spec.into();
        spec.schema.check()?;
        let cluster_state = self.log.read_index().await?;
        require_undropped(&cluster_state, Dated(&spec.name, sent))?;
        if cluster_state.any_collection(&spec.name).is_err() {
            for name in spec.schema.attributes.keys() {
                Schema::check_new_name(name)?;
                Schema::default().check_unreserved(name)?;
            }
            // Every node keeps every collection in its cluster state. So if this node has no memory for
            // another one, the other nodes probably have none either.
            let shards = u64::from(spec.shards.unwrap_or(1).min(Collection::MAX_SHARDS));
            drop(self.env.memory.reserve(shards * EMPTY_REPLICA_BYTES, Purpose::Growth)?);
        }
        let seen = cluster_state.position();
        let creation = |spec| Command::CreateCollection { spec, seen };
        let created = self.commit_creation(spec, creation).await?;
        if created.life.stage == Stage::Closed {
            return Ok(created);
        }
        // It has been made, so no failure from here on may read as a refusal.
        self.scope_chainer.begin(created.id).await.or_else(|error| match error.code {
            ErrorCode::NotFound => Ok(created),
            _ => {
                let message = format!(
                    "{} may still lack its secret, so send this again: {}",
                    created.name, error.message
                );
                Err(Error::new(ErrorCode::OutcomeUnknown, message))
            }
        })
    }

    /// Commits the `creation` of a collection, with the number of replicas that the cluster state gives it. If
    /// the cluster changes meanwhile, as when a drain begins, the command is refused and planned once more.
    async fn commit_creation(
        &self,
        spec: CollectionSpec,
        creation: impl Fn(CollectionSpec) -> Command,
    ) -> Result<Arc<Collection>> {
        let commit_with = |replicas| self.propose(creation(CollectionSpec { replicas, ..spec.clone() }));
        self.log.await_joining_nodes().await;
        let plan = || self.log.cluster_state().replicas_for(&spec, &self.log.configured_nodes());
        let planned = plan()?;
        let mut outcome = commit_with(planned).await?;
        if outcome.is_err() {
            let replanned = plan()?;
            if replanned != planned {
                outcome = commit_with(replanned).await?;
            }
        }
        let (id, cluster_state) = (CollectionId(outcome?.0), self.log.cluster_state());
        let found = cluster_state.any_collection(&spec.name).ok().filter(|it| it.id == id);
        found.map_or_else(|| cluster_state.collection_by_id(id), Ok).cloned()
    }

    /// Returns once the number is recorded. The leader then adds the replicas in the background.
    pub async fn raise_replicas(
        &self,
        name: impl Into<Dated<&str>>,
        replicas: u32,
    ) -> Result<Arc<Collection>> {
        let cluster_state = self.log.read_index().await?;
        let collection = addressee(&cluster_state, name.into())?.id;
        // A request that changes nothing needs no entry of the log.
        if cluster_state.would_raise_replicas(collection, replicas)? {
            self.commit(Command::RaiseReplicas { collection, replicas }).await?;
        }
        self.log.cluster_state().collection_by_id(collection).cloned()
    }

    /// Adds attributes to a collection's schema. Those that exist already with the same type are ignored.
    pub async fn add_attributes(
        &self,
        name: impl Into<Dated<&str>>,
        attributes: BTreeMap<String, AttributeKind>,
    ) -> Result<Arc<Collection>> {
        let collection = self.addressee(name.into()).await?;
        // The rules would refuse a bad request too, but only after up to 64 MiB of names had been written to the log.
        collection.schema.with_attributes(&attributes)?;
        attributes.keys().try_for_each(|name| collection.schema.check_unreserved(name))?;
        self.commit(Command::AddAttributes { collection: collection.id, attributes }).await?;
        self.log.cluster_state().collection_by_id(collection.id).cloned()
    }

    pub async fn collection(&self, name: &str) -> Result<Arc<Collection>> {
        self.log.read_index().await?.collection(name).cloned()
    }

    async fn addressee(&self, name: Dated<&str>) -> Result<Arc<Collection>> {
        addressee(&*self.log.read_index().await?, name).cloned()
    }

    pub async fn collections(&self) -> Result<Vec<Arc<Collection>>> {
        Ok(self.log.read_index().await?.all_collections().cloned().collect())
    }

    pub async fn drop_collection(&self, name: impl Into<Dated<&str>>) -> Result<()> {
        self.drop_collection_if(name, |_| Ok(())).await
    }

    /// `check` sees the collection as of its last purge before the drop.
    pub async fn drop_collection_if(
        &self,
        name: impl Into<Dated<&str>>,
        check: impl Fn(&Collection) -> Result<()>,
    ) -> Result<()> {
        let name @ Dated(_, sent) = name.into();
        let collection = any_addressee(&*self.log.read_index().await?, name)?.id;
        self.commit_planned(|cluster_state| {
            // Checking first keeps a command that would only be refused out of the log.
            if let Some(found) = cluster_state.any_collection(name.0).ok().filter(|it| it.id == collection) {
                found.require_own()?;
                found.require_no_hold()?;
                require_first_life(cluster_state, name)?;
                let kept_at = found.kept_at.unwrap_or(found.made_at());
                sent.require_current(
                    Some(kept_at),
                    false,
                    "a request to create, restore or hold the collection",
                )?;
                check(found)?;
            }
            Ok(Command::DropUnlessKept { collection, seen: cluster_state.position() })
        })
        .await
    }

    /// Voids the drops that are on their way, if there is such a collection. A request that would find the collection
    /// and answer as if it had made it does this first. A late drop would otherwise take what its client then writes.
    pub async fn keep_collection(&self, name: impl Into<Dated<&str>>) -> Result<()> {
        let (name, cluster_state) = (name.into(), self.log.read_index().await?);
        require_undropped(&cluster_state, name)?;
        if let Ok(found) = cluster_state.any_collection(name.0) {
            // It is refused only if a drop has come first.
            _ = self.log.commit(Command::KeepCollection(found.id)).await?;
        }
        Ok(())
    }

    /// Starts or stops draining a node. Its replicas and its vote move to other nodes in the background.
    pub async fn drain_node(&self, name: &str, draining: bool) -> Result<()> {
        self.commit(Command::DrainNode { node: self.node_named(name).await?, draining }).await.map(drop)
    }

    /// Removes a node for good, and returns once it has lost its vote, so that it may be stopped. This is
    /// refused while the node holds a replica or runs with quarantined files, or if the other voters could not go on without it.
    pub async fn remove_node(&self, name: &str) -> Result<()> {
        if self.log.is_dismissed() && name == self.log.name() {
            let me = self.log.router().network().me();
            self.await_leaving(|id| id == me, format!("node {name} is removed, but may still vote")).await?;
            return Err(Error::new(ErrorCode::NotFound, format!("there is no node named {name}")));
        }
        let node = match self.node_named(name).await {
            // This may repeat a removal that has not ended, and a removed node's name is forgotten.
            Err(error) if error.code == ErrorCode::NotFound => {
                let cluster_state = self.log.cluster_state();
                if let Some((node, _)) =
                    self.log.forgotten_nodes(&cluster_state).into_iter().find(|it| it.1 == name)
                {
                    return self.commit(Command::RemoveNode(node)).await.map(drop);
                }
                let doubt = format!("{}, but a removed node may still vote", error.message);
                self.await_leaving(|id| cluster_state.has_removed(id), doubt).await?;
                return Err(error);
            }
            node => node?,
        };
        let cluster_state = self.log.cluster_state();
        cluster_state.require_removable(node)?;
        if cluster_state.node(node).is_some_and(|it| it.keeps_unexplained) && self.log.seems_alive(node) {
            let message = format!(
                "node {name} keeps quarantined files, which no purge would reach any more: salvage what you need and \
                 delete them, as \"Data that the log doesn't explain\" in the runbook says"
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let LogStatus { voters, silent, .. } = self.log.status();
        let others = voters.iter().filter(|&&id| id != node && !silent.contains(&id)).count();
        if voters.contains(&node) && 2 * others < voters.len() {
            let message =
                format!("node {name} votes, and too few other voters are up: add a node, or drain it first");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.commit(Command::RemoveNode(node)).await?;
        self.await_leaving(|id| id == node, format!("node {name} is removed, but still votes")).await
    }

    /// Waits until the voters need none of the removed nodes that `is_leaver` picks.
    async fn await_leaving(&self, is_leaver: impl Fn(NodeId) -> bool, doubt: String) -> Result<()> {
        let have_left = async {
            while !self.log.is_rid_of(&is_leaver).await {
                sleep(VOTE_POLL_INTERVAL).await;
            }
        };
        let message = format!("{doubt}: keep it running for now, and repeat the removal");
        timeout(VOTE_TIMEOUT, have_left).await.map_err(|_| Error::new(ErrorCode::OutcomeUnknown, message))
    }

    /// A node that is down may have been lost with its quarantined files, or not, and only the operator knows.
    pub async fn require_no_silent_quarantine(&self, name: &str) -> Result<()> {
        if self.log.is_dismissed() {
            return Ok(());
        }
        let cluster_state = self.log.read_index().await?;
        let mut keepers =
            cluster_state.nodes().filter(|it| it.keeps_unexplained && !self.log.seems_alive(it.spec.id));
        if !keepers.any(|it| it.spec.name == name) {
            return Ok(());
        }
        let message = format!(
            "node {name} is down, and keeps quarantined files, which no purge would reach any more. Start it and delete \
             them. If its disk is lost or erased, give disk_is_gone, or --disk-is-gone"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Sets what a group of the identity provider may do, or with `None` takes that away.
    pub async fn set_grant(&self, group: impl Into<Dated<String>>, grant: Option<Grant>) -> Result<()> {
        let (Dated(group, sent), cluster_state) = (group.into(), self.log.read_index().await?);
        require_no_regrant(&cluster_state, Dated(&group, sent), grant.as_ref())?;
        let (grant, first_seen) = (grant.map(Arc::new), cluster_state.position());
        let new =
            grant.clone().map(|grant| tideline_model::GroupGrant { group: group.as_str().into(), grant });
        self.commit_planned(|now| {
            let set = |seen| Ok(Command::SetGrant { group: group.clone(), grant: grant.clone(), seen });
            if grant.is_none() && now.require_known_group(&group).is_err() {
                return set(first_seen);
            }
            if now.grant_changed_at(&group) > Some(first_seen) {
                let is_a_copy = now.require_known_group(&group).is_ok()
                    && now.group_grant(&group).map(|it| it.grant) == grant;
                return if is_a_copy { set(first_seen) } else { Err(Refusal::Outdated.into()) };
            }
            let others = Vec::from_iter(now.group_grants().filter(|it| *it.group != *group));
            now.check_hand_overs(&others, new.as_slice())?;
            now.check_hand_overs(new.as_slice(), &others)?;
            let past = Vec::from_iter(now.past_writers(&group));
            now.check_hand_overs(&past, new.as_slice()).map_err(|it| it.within("under an earlier grant"))?;
            set(now.position())
        })
        .await?;
        self.log.cluster_state().require_known_group(&group)
    }

    pub async fn create_key(&self, key: Arc<ApiKey>) -> Result<()> {
        self.commit(Command::CreateKey(key)).await.map(drop)
    }

    pub async fn revoke_key(&self, name: &str) -> Result<()> {
        self.commit(Command::RevokeKey(name.to_owned())).await.map(drop)
    }

    async fn node_named(&self, name: &str) -> Result<NodeId> {
        let cluster_state = self.log.read_index().await?;
        let id = cluster_state.nodes().find(|node| node.spec.name == name).map(|node| node.spec.id);
        id.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("there is no node named {name}")))
    }

    /// Commits the command that `plan` makes of this node's cluster state, and plans again if that was outdated.
    async fn commit_planned(&self, plan: impl Fn(&ClusterState) -> Result<Command>) -> Result<()> {
        for _ in 0..MAX_PLANS {
            match self.propose(plan(&self.log.cluster_state())?).await? {
                Err(Refusal::Outdated) => drop(self.log.read_index().await?),
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        Err(Refusal::Outdated.into())
    }

    async fn commit(&self, command: Command) -> Result<Snapshot> {
        Ok(self.propose(command).await??)
    }

    async fn propose(&self, command: Command) -> Result<Outcome> {
        self.log.require_member()?;
        self.log.commit(command).await
    }
}

#[async_trait]
impl Handler for Node {
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes> {
        match service {
            Service::Log => self.log.handle(from, request).await,
            // It holds no replica, so nothing depends on its calls to these.
            _ if self.log.is_removed_peer(from) => None,
            Service::Replication | Service::Copy => self.replication.handle(from, request).await,
            Service::Search => self.searcher.handle(&request),
            Service::Detour => self.log.router().detours().handle(self.clone(), from, request).await,
        }
    }

    fn room_for_frame(&self, from: NodeId, start: &[u8], bytes: usize) -> Option<Held> {
        self.searcher.room_for_frame(from, start, bytes)
    }

    fn frame(&self, from: NodeId, frame: Bytes) {
        if !self.log.is_removed_peer(from) {
            self.searcher.frame(from, frame);
        }
    }

    fn link_lost(&self, peer: NodeId) {
        if self.log.router().detours().note_lost_stream(peer) {
            self.searcher.link_lost(peer);
        }
    }
}
