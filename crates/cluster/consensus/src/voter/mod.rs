//! Runs Raft on this node, for as long as the node is a member of the Raft group.
//!
//! Every node has a [`Voter`], but it stays idle until its own log names it as a member, or another voter
//! treats it as one. It then goes through these steps, and again whenever Raft stops:
//!
//! 1. It recovers (`recover`), which the other nodes `answer`. A seed may have to `found` the cluster first, and one
//!    that votes `alone` has checks of its own.
//! 2. It quarantines its log, if that is the verdict.
//! 3. It runs openraft (`inbound`, `outbound`, `compact`), and catches up with its recovery target.
//! 4. It may be elected (`lead`), or help to replace a late leader (`challenge`, `timing`).

mod alone;
mod answer;
mod challenge;
mod compact;
mod confirmations;
mod found;
mod from_version_6;
mod inbound;
mod lead;
mod members;
mod outbound;
mod proposals;
mod recover;
mod timing;
mod waiting;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tideline_model::{NodeId, Version};
use tideline_state::{ClusterId, Roll};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::disks::{DiskVerdict, Heard, Marks};
use crate::liveness::{ANNOUNCE_INTERVAL, CUT_OFF_AFTER, Leader, ProcessId};
use crate::marking::check_disks;
use crate::message::{LogRequest, RaftRequest};
use crate::recovery::{Alarm, RecoveryTarget, Standing, Tip};
use crate::state_machine::{Raft, StateMachine};
use crate::store::Store;
use crate::types::{LogId, Runtime, Types, members};

/// Heartbeats are most of what an idle leader does, so they are not frequent. Three in a row must be lost
/// before an election starts.
const HEARTBEAT_MS: u64 = 300;
/// openraft waits for the upper end of this range and then for a random time within it, so an election starts
/// after 1.0 to 1.3 s of silence.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 350..650;
/// A survey writes nothing, so it can have a short timeout.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// The rounds after the survey must allow for a few syncs of a slow disk.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest pause between two recoveries.
const LONGEST_STALL: Duration = Duration::from_secs(60);
const HAS_RECOVERED: &str = "it has recovered, and needs no force unless it comes to wait for more voters";
const NOT_RECOVERING: &str =
    "it is not recovering. If it is a voter, force the others, and then this one again";
const NO_VOTER_HAS_A_LOG: &str = "no voter has a log. Put back the disk of one, or make a new cluster: see \"A lost majority\" in the runbook";

/// A node's store, and its instance of Raft while it runs one.
pub struct Voter {
    process: ProcessId,
    context: Arc<Context>,
    store: Store,
    progress: Mutex<Progress>,
    raft: Mutex<Option<Raft>>,
    /// Held while Raft is started or stopped, and while a fence changes the vote. When Raft is running, the
    /// vote may only be changed through it.
    changing: tokio::sync::Mutex<()>,
    /// Signalled when there is reason to think that this node is a member, such as a Raft request from another node.
    should_start: Notify,
    /// Signalled when Raft must stop, so that the node recovers again.
    should_stop: Notify,
    /// The roll at the end of this node's log, and where the log ended when it was replayed.
    replayed_roll: Mutex<Option<(Tip, Arc<Roll>)>>,
    /// The cluster's version at the end of the log that this process found. Only a lone voter works it out.
    version_at_start: OnceCell<Version>,
    founder: Mutex<found::Founder>,
    leadership: lead::Leadership,
    challenges: Mutex<challenge::Challenges>,
    timing: timing::LeaderTiming,
    incoming_snapshot: Mutex<Vec<u8>>,
    /// The other members' processes, as their last replies named them.
    processes: Mutex<BTreeMap<NodeId, ProcessId>>,
}

/// How far this process has got with its recoveries.
#[derive(Clone, Default)]
struct Progress {
    standing: Standing,
    /// What the recovery is waiting for, if one is under way.
    waiting_for: Option<String>,
    /// Whether an operator has forced that recovery, or the one that is about to begin.
    is_forced: bool,
    /// Whether its last round found a log only on a node that doesn't vote.
    has_no_candidate: bool,
}

impl Voter {
    pub async fn open(context: Arc<Context>) -> io::Result<Arc<Self>> {
        let store = Store::open(&context.env, context.config.bootstrap_disk.clone()).await?;
        let process = ProcessId(context.env.random());
        check_disks(&context, &store).await?;
        Ok(Arc::new(Self {
            process,
            context,
            store,
            progress: Default::default(),
            raft: Default::default(),
            changing: Default::default(),
            should_start: Notify::new(),
            should_stop: Notify::new(),
            replayed_roll: Default::default(),
            version_at_start: Default::default(),
            founder: Default::default(),
            leadership: Default::default(),
            challenges: Default::default(),
            timing: Default::default(),
            incoming_snapshot: Default::default(),
            processes: Default::default(),
        }))
    }

    pub fn marks(&self) -> &Arc<Marks> {
        self.store.marks()
    }

    /// Whether the node's disks have been refused, so that it takes no part in its cluster.
    pub fn is_refused(&self) -> bool {
        self.context.tail.disks.refusal().is_some()
    }

    /// Takes up the alarm of another node of its cluster, even while it recovers, so that its mark has the alarm too.
    pub fn hear_alarm(&self, cluster: Option<ClusterId>, alarm: Alarm) {
        let tail = &self.context.tail;
        if cluster.is_some() && cluster == tail.cluster_id() {
            tail.disks.raise(alarm);
        }
    }

    /// Forces the recovery that is under way, or begins a forced one if there is an alarm. It has no effect on a
    /// later one.
    pub fn force(&self) {
        let is_disputed = self.context.tail.alarm().is_some() && self.raft().is_some();
        let mut progress = self.progress.lock();
        progress.is_forced = progress.waiting_for.is_some() || is_disputed;
        if is_disputed {
            self.should_stop.notify_waiters();
        }
    }

    /// Why [`Self::force`] would do nothing at this moment, if that is so.
    pub fn why_force_is_void(&self) -> Option<&'static str> {
        match (self.recovering(), self.raft()) {
            (Some(_), _) => self.progress.lock().has_no_candidate.then_some(NO_VOTER_HAS_A_LOG),
            (None, Some(_)) if self.context.tail.alarm().is_some() => None,
            (None, Some(_)) => Some(HAS_RECOVERED),
            (None, None) => Some(NOT_RECOVERING),
        }
    }

    pub fn recovering(&self) -> Option<String> {
        self.progress.lock().waiting_for.clone()
    }

    /// Whether this node founded the cluster alone and has since lost its log or the end of it, which no peer can give back.
    pub fn has_lost_the_only_log(&self) -> bool {
        !self.is_new()
            && self.context.contacts().iter().eq([&self.context.me])
            && (self.store.forgotten().is_some() || !self.store.read(|image| image.whole))
    }

    pub fn last_entry(&self) -> Option<LogId> {
        self.store.read(|image| image.last())
    }

    /// What keeps this node from voting, if anything does.
    pub fn obstacle(&self) -> Option<String> {
        if let Some(failure) = self.store.failure() {
            return Some(format!("its disk: {failure}"));
        }
        let is_voting = self.raft().is_some() && self.progress.lock().standing.is_verified();
        (!is_voting).then(|| self.recovering().unwrap_or_else(|| "its log to catch up".into()))
    }

    pub fn stuck_for(&self) -> Duration {
        self.store.stuck_for()
    }

    fn raft(&self) -> Option<Raft> {
        self.raft.lock().clone()
    }

    /// Whether this node may help a candidate whose log ends at `log`. The candidate may be the node itself.
    fn may_support(&self, log: Option<LogId>) -> bool {
        self.progress.lock().standing.may_support(log.map(Tip::from)) && self.store.failure().is_none()
    }

    /// Whether this node may stand for election. Holding back its requests for votes is not enough, because an old
    /// log may name it as the only voter, and it would then need none.
    fn may_stand(&self) -> bool {
        let tip = self.store.tip();
        self.progress.lock().standing.may_support(tip)
    }

    /// Recovers and runs Raft whenever this node seems to be a member. It returns only if the node's
    /// disks are refused.
    pub async fn run(self: Arc<Self>) {
        let me = self.context.me;
        let is_member = self.store.read(|image| members(&image.membership()).contains(&me));
        // Only its marks tell a voter with an empty log that it votes, and it can't be forced until it recovers.
        let is_marked = members(&self.latest_membership()).contains(&me);
        if is_member || is_marked || self.context.config.seeds.contains_key(&me) {
            self.should_start.notify_one();
        }
        self.listen_if_it_may_have_grown().await;
        let mut pause = ANNOUNCE_INTERVAL;
        while !self.is_refused() {
            self.should_start.notified().await;
            let Some(recovered) = self.recover().await else { continue };
            self.check_log(recovered.target).await;
            let began = Instant::now();
            if let Some(raft) = self.start_raft().await {
                self.tell(recovered.candidate, RaftRequest::Campaign);
                tokio::select! {
                    biased;
                    () = self.should_stop.notified() => {}
                    _ = self.watch(&raft) => {}
                    () = self.timing.keep_timing(&self.context) => {}
                    () = self.keep_compacting(&raft) => {}
                    () = self.keep_weighing_keys(&raft) => {}
                    () = self.do_voter_duties(&raft) => {}
                }
                self.stop_raft(raft).await;
            }
            // Each recovery deposes the leader, so a Raft that keeps failing must wait longer each time.
            pause = if began.elapsed() > LONGEST_STALL {
                ANNOUNCE_INTERVAL
            } else {
                LONGEST_STALL.min(pause * 2)
            };
            sleep(pause).await;
            // Whatever stopped Raft, the node asks the other voters again. Only their survey can tell that it
            // is no longer a member.
            self.should_start.notify_one();
        }
    }

    /// Quarantines the log if Raft can't be trusted to bring it to `target`.
    async fn check_log(&self, target: RecoveryTarget) {
        match self.context.tail.judge(self.store.record(), None, Heard::Voters(target)) {
            DiskVerdict::Recover => {}
            DiskVerdict::Quarantine { .. } => {
                self.progress.lock().standing.give_up_log();
                tracing::warn!("the log may be of another history; its files are kept as log/*.abandoned");
                self.store.quarantine().await;
            }
            verdict => unreachable!("a node that has recovered has accepted its disks: {verdict:?}"),
        }
    }

    /// The work that goes on beside Raft for as long as it runs.
    async fn do_voter_duties(self: &Arc<Self>, raft: &Raft) {
        tokio::join!(self.reach_target(raft), self.lead_when_elected(raft));
    }

    async fn start_raft(self: &Arc<Self>) -> Option<Raft> {
        let _changing = self.changing.lock().await;
        assert!(self.raft().is_none(), "Raft is running already");
        assert!(!self.is_new(), "Raft may write only once the marks say that the cluster exists");
        let Context { me, env, config, tail, .. } = &*self.context;
        let state_machine = StateMachine::open(env.clone(), self.store.clone(), tail.clone()).await;
        let config = raft_config(config.settings.raft_snapshot_entries, self.may_stand());
        let peers = outbound::Peers(self.clone());
        // Raft assumes that everything it reads from the store is durable.
        self.store.flush().await;
        let start = Raft::new(*me, config, peers, self.store.clone(), state_machine);
        let raft = Runtime::scope(env.random(), start).await;
        let raft = raft.inspect_err(|error| tracing::error!(%error, "can't start Raft")).ok();
        self.raft.lock().clone_from(&raft);
        raft
    }

    async fn stop_raft(&self, raft: Raft) {
        let _changing = self.changing.lock().await;
        *self.raft.lock() = None;
        self.progress.lock().waiting_for = None;
        if let Err(error) = raft.shutdown().await {
            tracing::warn!(%error, "Raft did not stop cleanly");
        }
    }

    /// Tells the rest of the node who leads. It returns when Raft fails, or when this node is no longer a member.
    async fn watch(&self, raft: &Raft) {
        let liveness = &self.context.liveness;
        let mut changes = raft.server_metrics();
        let mut outside_since = None;
        let mut announcements = liveness.announcement.subscribe();
        loop {
            let RaftMetrics { vote, membership_config, .. } = metrics(raft);
            self.context.learn_members(&membership_config);
            let candidate = Leader { term: vote.leader_id.term, node: vote.leader_id.node_id };
            *self.context.voted_for.lock() = Some(candidate);
            if vote.committed {
                liveness.hear_of_leader(candidate);
            }
            // An announcement may date from just before this node was added, so the node stops only if
            // several in a row leave it out.
            let announcement = liveness.recent_announcement(CUT_OFF_AFTER);
            let is_outside = announcement
                .is_some_and(|announcement| !members(&announcement.membership).contains(&self.context.me));
            outside_since = is_outside.then(|| outside_since.unwrap_or_else(Instant::now));
            if outside_since.is_some_and(|since| since.elapsed() > CUT_OFF_AFTER) {
                return tracing::info!("no longer a voter");
            }
            let has_stopped = tokio::select! {
                biased;
                changed = changes.changed() => changed.is_err(),
                _ = timeout(2 * ANNOUNCE_INTERVAL, announcements.changed()) => false,
            };
            if has_stopped {
                return tracing::error!(state = ?metrics(raft).running_state, "Raft has stopped");
            }
        }
    }

    /// Sends a request without waiting for the reply. `node` may be this node itself.
    fn tell(self: &Arc<Self>, node: NodeId, request: RaftRequest) {
        let voter = self.clone();
        tokio::spawn(async move {
            if node == voter.context.me {
                voter.handle(request).await;
            } else {
                _ = voter.context.ask::<()>(node, LogRequest::Raft(request), SURVEY_TIMEOUT).await;
            }
        });
    }
}

fn metrics(raft: &Raft) -> RaftMetrics<Types> {
    raft.metrics().borrow_watched().clone()
}

fn raft_config(raft_snapshot_entries: u64, may_stand: bool) -> Arc<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "tideline".into(),
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        enable_elect: may_stand,
        enable_pre_vote: Some(true),
        // A leader that can send but not receive must fall silent for a while. Otherwise its heartbeats would
        // keep the others from replacing it.
        quorum_loss_probe_interval: Some(3 * ELECTION_TIMEOUT_MS.end),
        // A leader that restarts must reach its recovery target and be elected again, like any other candidate.
        enable_leader_restore: Some(false),
        // A follower's log may become shorter, because its disk may be replaced. The fence makes that safe.
        // Without this setting openraft would panic on such a reply.
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...250ms".into()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(raft_snapshot_entries),
        max_in_snapshot_log_to_keep: raft_snapshot_entries,
        ..Default::default()
    };
    Arc::new(config.validate().expect("the timeouts are consistent"))
}

#[cfg(test)]
mod tests;
