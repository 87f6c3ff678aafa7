//! The one log that orders all of a cluster's changes, and the cluster state that every node derives from it.
//!
//! Up to five nodes are *voters*, and run Raft. All other nodes only follow the committed commands.
//! Any node can commit a command ([`Log::commit`]) or get an up-to-date cluster state ([`Log::read_index`]).
//!
//! - `voter`, `store` and `state_machine` run openraft, and [`recovery`] is what a voter does first, because
//!   its disk may be old or empty.
//! - `follow`, `tail` and `catch_up` bring the committed commands to every node, through a tree of long
//!   polls.
//! - `liveness` is what a node knows about who leads and who is alive. That travels through the same tree.
//! - `leader_requests` and `routes` take commits and reads to the leader.
//! - [`disks`] is what every node records on its disks, and the verdict on those records. So a node notices a
//!   foreign disk, or a log that has gone back. `marking` keeps the records up to date.
//! - `controller` is the leader's loop that moves votes and replicas off failed nodes, and `room` is what
//!   it knows about full disks. `spare` keeps it from letting go of a last copy.
//!
//! `docs/explanation/safety/voters.md` argues why no committed command is lost.

mod absences;
mod callers;
mod catch_up;
mod config;
mod configured_keys;
mod context;
mod controller;
pub mod disks;
mod export;
mod follow;
mod frame;
mod had_api_keys;
mod join;
mod keys;
mod leader_requests;
mod liveness;
mod local_replicas;
mod marking;
pub mod message;
mod operator;
pub mod recovery;
mod removed;
mod room;
mod routes;
mod spare;
mod state_machine;
mod store;
mod tail;
mod tickets;
mod tree;
mod types;
mod unused_positions;
mod version;
mod voter;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use tideline_model::{Error, Lineage, NodeId, Snapshot};
use tideline_routing::Router;
use tideline_runtime::{Disk, Env};
use tideline_state::{ClusterId, ClusterState, ZoneLoss, zone_losses};
use tideline_transport::{Network, decode, encode};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

pub use config::{Config, Settings};
pub use had_api_keys::HAD_API_KEYS_MARK;
pub use local_replicas::LocalReplicas;
pub use store::stopped;
pub use unused_positions::position_beyond;

use context::Context;
use disks::{DiskVerdict, Heard, Identity, Refusal, ReplicasRecord};
use liveness::CUT_OFF_AFTER;
use message::{Binding, LeaderError, LeaderReply, LeaderRequest, LogRequest};
use voter::Voter;

/// No request is worked on for longer than this, so that requests whose senders have given up can't pile up.
const HANDLING_LIMIT: Duration = Duration::from_secs(120);

/// One node's access to the replicated log.
pub struct Log {
    context: Arc<Context>,
    /// Set once the store has been read from disk. Every node has one, since any node may be made a voter.
    voter: OnceLock<Arc<Voter>>,
    /// The callers of [`Self::read_index`] that are waiting for the next read.
    readers: mpsc::Sender<leader_requests::ReadWaiter>,
    routes: routes::LeaderRoutes,
    tickets: tickets::Tickets,
}

/// What a node has heard about the cluster. It may be out of date, so nothing but reports and routing may depend on it.
#[derive(Clone, Debug, Default)]
pub struct LogStatus {
    pub leader: Option<NodeId>,
    pub voters: BTreeSet<NodeId>,
    /// The nodes that the leader has not heard of lately.
    pub silent: BTreeSet<NodeId>,
    /// The nodes that lack the disk space or the memory for writes.
    pub full: BTreeSet<NodeId>,
    /// The nodes whose disks hang or give errors.
    pub failing: BTreeSet<NodeId>,
    /// What this node is waiting for before it is ready, or `None` if it is ready.
    pub waiting_for: Option<String>,
}

/// The cluster whose data folder this is, if the folder says so.
pub fn cluster_of(data: &dyn Disk) -> std::io::Result<Option<ClusterId>> {
    Ok(Identity::read(data)?.and_then(|identity| identity.cluster))
}

impl Log {
    /// Starts the node's background tasks and returns at once. The node then joins the cluster and catches up.
    pub fn start(env: Env, network: Arc<dyn Network>, config: Config) -> Arc<Log> {
        let context = Arc::new(Context::new(env, network, config));
        let (readers, waiting) = mpsc::channel(leader_requests::MAX_WAITING_READS);
        let log = Arc::new(Log {
            context: context.clone(),
            voter: Default::default(),
            readers,
            routes: Default::default(),
            tickets: Default::default(),
        });
        tokio::spawn(log.clone().vote_when_needed());
        tokio::spawn(log.clone().keep_reading(waiting));
        tokio::spawn(log.clone().join());
        tokio::spawn(log.clone().keep_connecting());
        tokio::spawn(catch_up::keep_catching_up(context));
        log
    }

    /// The newest cluster state that this node has. It starts out empty and may be behind, but never goes
    /// back. Use [`Self::read_index`] to get one that is surely up to date.
    pub fn cluster_state(&self) -> Arc<ClusterState> {
        self.context.tail.cluster_state()
    }

    /// The lineage of every cluster state that this process has had. A new lineage begins when an operator
    /// forces a recovery.
    pub fn lineage(&self) -> Lineage {
        self.context.tail.lineage()
    }

    /// Whether an admin has yet to confirm this since a forced recovery, as far as this node knows.
    pub fn awaits_confirmation(&self, safeguard: tideline_state::Safeguard) -> bool {
        let (lineage, cluster_state) = self.context.tail.whole();
        cluster_state.awaits_confirmation(safeguard, lineage)
    }

    /// The position of the last entry in this voter's own log. Its cluster state may be further on.
    pub fn last_entry(&self) -> Option<Snapshot> {
        let last = self.voter.get()?.last_entry()?;
        Some(self.cluster_state().position_of(last.index))
    }

    /// Watches [`Self::cluster_state`].
    pub fn changes(&self) -> watch::Receiver<Arc<ClusterState>> {
        self.context.tail.changes()
    }

    /// Whether this node has joined the cluster, is keeping up with a leader, and votes if it should.
    pub fn is_ready(&self) -> bool {
        self.waiting_for().is_none()
    }

    /// This node's name.
    pub fn name(&self) -> &str {
        &self.context.config.me.name
    }

    pub fn router(&self) -> &Router {
        &self.context.router
    }

    pub fn seems_alive(&self, node: NodeId) -> bool {
        self.context.liveness.seems_alive(node)
    }

    /// Says whom to ask about this node's replicas. Until then the log takes the node to have none.
    pub fn attach(&self, replicas: Weak<dyn LocalReplicas>) {
        _ = self.context.replicas.set(replicas);
    }

    /// The latest leader that this node has heard of.
    pub fn leader(&self) -> Option<NodeId> {
        self.context.liveness.leader().map(|leader| leader.node)
    }

    /// Fetches the commands that `source` has and this node lacks. It may bring nothing, so the caller must check.
    pub async fn pull_from(&self, source: NodeId) {
        let _guard = self.context.pulling.lock().await;
        follow::pull(&self.context, source).await;
    }

    pub fn status(&self) -> LogStatus {
        let liveness = &self.context.liveness;
        let announcement = liveness.announcement();
        LogStatus {
            leader: liveness
                .recent_announcement(CUT_OFF_AFTER)
                .map(|announcement| announcement.edition.0.node),
            voters: announcement
                .iter()
                .flat_map(|announcement| announcement.membership.voter_ids())
                .collect(),
            silent: announcement
                .iter()
                .flat_map(|announcement| announcement.missing.keys().copied())
                .collect(),
            full: announcement.iter().flat_map(|it| &it.full).copied().collect(),
            failing: announcement.iter().flat_map(|it| &it.failing).copied().collect(),
            waiting_for: self.waiting_for(),
        }
    }

    /// Says that this node can't take writes just now. That is forgotten after a few seconds, unless it is said again.
    pub fn note_full(&self) {
        self.context.liveness.full.note([(self.context.me, Duration::ZERO)]);
    }

    /// Says that this node's disk is failing, if its log or its parts have waited too long for it. That is forgotten
    /// like [`Self::note_full`].
    pub fn check_disk(&self, parts_stuck_for: Duration) {
        const FAILING_AFTER: Duration = Duration::from_secs(5);
        let log_stuck_for = self.voter.get().map_or(Duration::ZERO, |voter| voter.stuck_for());
        if log_stuck_for.max(parts_stuck_for) >= FAILING_AFTER {
            self.context.liveness.failing.note([(self.context.me, Duration::ZERO)]);
        }
    }

    /// What the loss of each zone would stop. Without a recent announcement, the log may have stopped already.
    pub fn zone_losses(&self) -> Vec<ZoneLoss> {
        let LogStatus { leader, voters, mut silent, full, failing, .. } = self.status();
        let voters = if leader.is_some() { voters } else { BTreeSet::new() };
        silent.extend(failing);
        zone_losses(&self.cluster_state(), &voters, &silent, &full)
    }

    /// Whether the voters surely need none of the nodes that `is_leaver` picks, so that those may be stopped. They
    /// must have been removed in this node's cluster state, since any other node may yet get a vote.
    pub async fn is_rid_of(&self, is_leaver: impl Fn(NodeId) -> bool) -> bool {
        if self.is_dismissed() {
            return self.is_surely_removed(Vec::new()).await;
        }
        let (Some(voter), Some(announcement)) = (self.voter.get(), self.context.liveness.announcement())
        else {
            return false;
        };
        // A learner counts too, since the change that gives it a vote may be under way.
        !types::members(&announcement.membership).into_iter().any(is_leaver)
            && voter.has_latest_members(&announcement).await
    }

    /// Judges the node's replicas and parts by a cluster state that this process has had. A refusal counts only if
    /// the state came from a [`Self::read_index`] that began after the record was made.
    pub fn judge(&self, replicas: ReplicasRecord, state: &ClusterState) -> DiskVerdict {
        let (lineage, head) = (self.lineage(), state.position());
        self.context.tail.judge(None, Some(replicas), Heard::Leader { lineage, state, head, asked_at: head })
    }

    /// Carries out a refusal that [`Self::judge`] has given. Returns the error that requests get from now on.
    pub fn refuse(&self, refusal: Refusal) -> Error {
        self.context.tail.disks.refuse(refusal);
        self.no_quorum()
    }

    /// Answers a call to `Service::Log`.
    pub async fn handle(&self, from: NodeId, request: Bytes) -> Option<Bytes> {
        let request = decode(&request)?;
        let is_poll = matches!(request, LogRequest::Follow(_));
        let turn_away = || is_poll.then(|| self.dismissal(from)).flatten().map(|it| encode(&it));
        if !self.admits(from, &request) {
            return turn_away();
        }
        self.voter.get().inspect(|voter| voter.note_caller(from, &request));
        let reply = async {
            match request {
                LogRequest::Follow(follow) => {
                    Some(encode(&follow::answer(&self.context, from, follow).await))
                }
                LogRequest::Pull(position) => Some(encode(&self.context.tail.update_from(position))),
                LogRequest::Lead { request, position } => {
                    Some(encode(&(self.serve(request, None, position).await, self.context.liveness.leader())))
                }
                LogRequest::LeadOnce { binding, request, position } => {
                    let reply = self.serve(request, Some(binding), position).await;
                    Some(encode(&(reply, self.context.liveness.leader())))
                }
                LogRequest::Relay { request, position } => {
                    Some(encode(&(self.relay(request, position).await, self.context.liveness.leader())))
                }
                LogRequest::CatchUp(request) => Some(encode(&catch_up::answer(&self.context, request).await)),
                LogRequest::Answer(wanted) => Some(encode(&self.own_answer(wanted).await)),
                LogRequest::Keys(wanted) => Some(encode(&self.own_keys(wanted).await)),
                LogRequest::Forward(call) => self.context.router.handle(from, call).await,
                LogRequest::Meet(membership) => {
                    self.context.learn_members(&membership);
                    Some(encode(&()))
                }
                LogRequest::Alarm(cluster, alarm) => {
                    self.voter.get()?.hear_alarm(cluster, alarm);
                    Some(encode(&()))
                }
                LogRequest::Claim => {
                    self.voter.get()?.hear_claim(from);
                    Some(encode(&()))
                }
                LogRequest::HasRoom(shard) => {
                    Some(encode(&self.context.replicas()?.has_room_for(shard).await))
                }
                LogRequest::SpareRoom => Some(encode(&self.context.replicas()?.spare_room().await)),
                LogRequest::HadApiKeys => Some(encode(&self.knows_of_api_keys().await?)),
                LogRequest::UsesKey(hash) => Some(encode(&self.uses_key(hash)?)),
                LogRequest::HasReplacedKey(hash) => Some(encode(&self.has_replaced_key(hash))),
                LogRequest::Successions => Some(encode(&*self.context.successions.lock())),
                LogRequest::Serves(shard) => Some(encode(&self.context.replicas()?.serves(shard))),
                LogRequest::GoOnWithout(nodes) => Some(encode(&self.excuse(nodes))),
                LogRequest::ConfirmRemoval(commits) => {
                    Some(encode(&self.confirms_removal(from, &commits).await))
                }
                LogRequest::Recover(request) => Some(encode(&self.voter.get()?.answer_peer(request).await?)),
                LogRequest::Raft(request) => self.voter.get()?.handle(request).await,
                LogRequest::RaftFor(process, request) => {
                    Some(encode(&self.voter.get()?.handle_for(process, request).await?))
                }
            }
        };
        let reply = timeout(HANDLING_LIMIT, reply).await.ok()?;
        // The caller may have been removed while its poll waited.
        if is_poll && !self.is_welcome(from) { turn_away() } else { reply }
    }

    /// Carries out a request if this node is the leader, and adds the commands that the asker lacks after
    /// `position`.
    async fn serve(
        &self,
        request: LeaderRequest,
        binding: Option<Binding>,
        position: Snapshot,
    ) -> LeaderReply {
        if self.context.refusal().is_some() {
            return Err(LeaderError::Refused(self.no_quorum()));
        }
        let outcome = self.voter.get().ok_or(LeaderError::NotLeading)?.serve(request, binding).await?;
        Ok((outcome, self.context.tail.update_from(position)))
    }

    /// What keeps this node from being ready, if anything does.
    pub fn waiting_for(&self) -> Option<String> {
        if let Some(refusal) = self.context.refusal() {
            return Some(refusal.to_string());
        }
        if self.is_dismissed() {
            return Some(tideline_state::HAS_BEEN_REMOVED.into());
        }
        let Some(voter) = self.voter.get() else { return Some("its log to be read from disk".into()) };
        let Some(announcement) = self.context.liveness.recent_announcement(CUT_OFF_AFTER) else {
            // If this node's own disk is holding the recovery up, say so. The recovery itself would blame the
            // other voters.
            let recovering = voter.recovering().map(|reason| voter.obstacle().unwrap_or(reason));
            let reason = recovering.unwrap_or_else(|| match &self.context.absences.lock().elsewhere[..] {
                [] => "a leader of the log".into(),
                absent => absences::absence(absent),
            });
            return Some(match *self.context.tail.stranger.lock() {
                Some(node) => {
                    format!("{reason}; node {node} belongs to another cluster than this node's disk")
                }
                None => reason,
            });
        };
        if announcement.membership.voter_ids().any(|id| id == self.context.me)
            && let Some(obstacle) = voter.obstacle()
        {
            return Some(obstacle);
        }
        if !self.has_joined() {
            return Some(self.obstacle_to_joining(&announcement.membership).into());
        }
        (!self.context.has_marked.load(SeqCst)).then(|| "its marks to be written".into())
    }

    /// Reads the store, and from then on runs Raft whenever this node is one of its members.
    async fn vote_when_needed(self: Arc<Self>) {
        let voter = loop {
            match Voter::open(self.context.clone()).await {
                Ok(voter) => break voter,
                Err(error) => tracing::error!(%error, "can't read the log"),
            }
            sleep(store::DISK_RETRY).await;
        };
        if !voter.is_refused() {
            let tasks = [
                tokio::spawn(follow::keep_following(self.context.clone())),
                tokio::spawn(voter.clone().keep_introducing()),
                tokio::spawn(marking::keep_marking(self.context.clone(), voter.marks().clone())),
                tokio::spawn(marking::keep_passing_on_alarm(self.context.clone())),
            ];
            self.voter.get_or_init(|| voter).clone().run().await;
            tasks.iter().for_each(|task| task.abort());
        }
        tracing::error!(
            "waiting for {}",
            self.context.refusal().expect("a voter runs until its disks are refused")
        );
    }
}
