//! Runs Raft on this node, for as long as the node is a member of the Raft group.
//!
//! Every node has a [`Voter`], but it stays idle until its own log names it as a member, or another voter
//! treats it as one. It then recovers (`recover`), starts openraft, and stops it again if the node is removed
//! from the group.

mod challenge;
mod compact;
mod confirmations;
mod found;
mod inbound;
mod lead;
mod listen;
mod mark;
mod outbound;
mod recover;
mod roll_call;
mod timing;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_state::{Reign, Roll, TicketTable};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep, timeout};

use self::confirmations::Confirmations;
use crate::context::Context;
use crate::liveness::{ANNOUNCE_INTERVAL, CUT_OFF_AFTER, Leader, ProcessId};
use crate::message::RaftRequest;
use crate::recovery::{RecoveryTarget, Tip};
use crate::state_machine::{Raft, StateMachine};
use crate::store::{JournalRecord, Store};
use crate::types::{LogId, Runtime, Types, members};

/// Heartbeats are most of what an idle leader does, so they are not frequent. Three in a row must be lost
/// before an election starts.
const HEARTBEAT_MS: u64 = 300;
/// openraft waits for the upper end of this range and then for a random time within it, so an election starts
/// after 1.0 to 1.3 s of silence.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 350..650;
/// If there is no leader for this long, the only log that reached the recovery target may be gone, so the
/// node recovers again. The wait doubles each time.
const STALL: Duration = Duration::from_secs(4);
const LONGEST_STALL: Duration = Duration::from_secs(60);
const HAS_RECOVERED: &str = "it has recovered, and needs no force unless it comes to wait for more voters";
const NOT_RECOVERING: &str =
    "it is not recovering. If it is a voter, force the others, and then this one again";

/// A node's store, and its instance of Raft while it runs one.
pub struct Voter {
    process: ProcessId,
    context: Arc<Context>,
    store: Store,
    state: Mutex<State>,
    /// Held while Raft is started or stopped, and while a fence changes the vote. When Raft is running, the
    /// vote may only be changed through it.
    changing: tokio::sync::Mutex<()>,
    /// Signalled when there is reason to think that this node is a member, such as a Raft request from another node.
    should_start: Notify,
    /// Signalled when Raft must stop, so that the node recovers again.
    should_stop: Notify,
    /// Signalled when some voter's read is late, which makes this node time the leader.
    read_is_late: Notify,
    confirmations: Confirmations,
    /// Set once the data folder's file `identity` names this node and its cluster.
    identity_is_recorded: OnceCell<()>,
}

#[derive(Default)]
struct State {
    raft: Option<Raft>,
    /// Set by a recovery, and cleared when the log reaches it.
    target: Option<RecoveryTarget>,
    /// Whether the log has reached a recovery target since this process started.
    is_verified: bool,
    is_forced: bool,
    /// Whether a forced recovery has set a target since this process started.
    was_forced: bool,
    /// The voters that have answered the last recovery. The next one inherits them, unless the target is reached first.
    heard: BTreeSet<NodeId>,
    replayed_roll: Option<(Tip, Arc<Roll>)>,
    /// The last term in which this node led, and the name that it drew for that reign. The term would not do as
    /// a name, since a node on an old disk may lead in it twice.
    reign: Option<(u64, Reign)>,
    /// Whether this process has written the log's first entries.
    has_founded: bool,
    /// An operator has asked this node to found a cluster, and waits for the answer until this time.
    may_found_until: Option<Instant>,
    /// The last node that took this one for a voter of a cluster that exists.
    caller: Option<NodeId>,
    /// What the recovery is waiting for, if one is under way.
    recovering: Option<String>,
    incoming_snapshot: Vec<u8>,
    /// The last leader to which this node named a successor, and how often it did so.
    nominated: Option<(Leader, u32)>,
    append_pause: Option<challenge::AppendPause>,
    slow_leader: Option<timing::SlowLeader>,
    /// The other members' processes, as their last replies named them.
    processes: BTreeMap<NodeId, ProcessId>,
    /// Which requests this process has let into the log, and which it has turned away.
    admissions: TicketTable,
}

impl Voter {
    pub async fn open(context: Arc<Context>) -> io::Result<Arc<Self>> {
        let store = Store::open(&context.env, context.config.bootstrap_disk.clone()).await?;
        let voter = Arc::new(Self {
            process: ProcessId(context.env.random()),
            context,
            store,
            state: Default::default(),
            changing: Default::default(),
            should_start: Notify::new(),
            should_stop: Notify::new(),
            read_is_late: Notify::new(),
            confirmations: Default::default(),
            identity_is_recorded: OnceCell::new(),
        });
        voter.read_marks().await?;
        Ok(voter)
    }

    /// Forces the recovery that is under way, or begins a forced one if a node has objected to the log. It has
    /// no effect on a later one.
    pub fn force(&self) {
        let is_disputed = self.context.tail.objection().is_some() && self.raft().is_some();
        let mut state = self.state.lock();
        state.is_forced = state.recovering.is_some() || is_disputed;
        if is_disputed {
            self.should_stop.notify_waiters();
        }
    }

    /// Why [`Self::force`] would do nothing at this moment, if that is so.
    pub fn why_force_is_void(&self) -> Option<&'static str> {
        match (self.recovering(), self.raft()) {
            (Some(_), _) => None,
            (None, Some(_)) if self.context.tail.objection().is_some() => None,
            (None, Some(_)) => Some(HAS_RECOVERED),
            (None, None) => Some(NOT_RECOVERING),
        }
    }

    pub fn recovering(&self) -> Option<String> {
        self.state.lock().recovering.clone()
    }

    /// Whether this node founded the cluster alone and has since lost its log or the end of it, which no peer can give back.
    pub fn has_lost_the_only_log(&self) -> bool {
        self.store.bootstrap_state().get().is_some()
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
        let is_voting = self.raft().is_some() && self.state.lock().is_verified;
        (!is_voting).then(|| self.recovering().unwrap_or_else(|| "its log to catch up".into()))
    }

    fn raft(&self) -> Option<Raft> {
        self.state.lock().raft.clone()
    }

    /// Whether this node may help a candidate whose log ends at `log`. The candidate may be the node itself.
    fn may_support(&self, log: Option<LogId>) -> bool {
        self.state.lock().target.is_none_or(|target| target.is_reached_by(log.map(Tip::from)))
            && self.store.failure().is_none()
    }

    /// Whether this node may stand for election. Holding back its requests for votes is not enough, because an old
    /// log may name it as the only voter, and it would then need none.
    fn may_stand(&self) -> bool {
        let last = self.store.read(|image| image.last());
        self.state.lock().target.is_none_or(|target| target.is_reached_by(last.map(Tip::from)))
    }

    /// Recovers and runs Raft whenever this node seems to be a member. It returns only if the node's
    /// disk turns out to be another cluster's.
    pub async fn run(self: Arc<Self>) {
        let me = self.context.me;
        let is_member = self.store.read(|image| members(&image.membership()).contains(&me));
        // Only its marks tell a voter with an empty log that it votes, and it can't be forced until it recovers.
        let is_marked = members(&self.latest_membership()).contains(&me);
        if is_member || is_marked || self.context.config.seeds.contains_key(&me) {
            self.should_start.notify_one();
        }
        self.listen_if_alone().await;
        let mut pause = ANNOUNCE_INTERVAL;
        while !self.is_misplaced() {
            self.should_start.notified().await;
            let Some(best) = self.recover().await else { continue };
            self.abandon_other_history().await;
            let began = Instant::now();
            if let Some(raft) = self.start_raft().await {
                self.tell(best, RaftRequest::Campaign);
                tokio::select! {
                    biased;
                    () = self.should_stop.notified() => {}
                    _ = self.watch(&raft) => {}
                    () = self.keep_timing_leader() => {}
                    () = self.keep_compacting(&raft) => {}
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

    /// Sets the log aside if Raft can't be trusted to mend it. Raft takes a snapshot or a past change of members
    /// for committed, although a forced recovery may have abandoned it. It would also take the first entries of a
    /// founding that the other seeds didn't go on with for the real ones, since their terms match.
    async fn abandon_other_history(&self) {
        let (tip, implies_commits, founding) =
            self.store.read(|image| (image.last().map(Tip::from), image.implies_commits(), image.founding()));
        let is_superseded = tip == Some(Tip::FOUNDED)
            && founding.map(|founding| founding.cluster) != self.context.tail.cluster_id();
        {
            let mut state = self.state.lock();
            let is_overruled = implies_commits
                && tip.zip(state.target).is_some_and(|(tip, target)| tip.lineage() < target.lineage());
            if !is_superseded && !is_overruled {
                return;
            }
            state.is_verified = false;
        }
        tracing::warn!("the log may be of another history; its files are kept as log/*.abandoned");
        self.store.abandon().await;
    }

    /// The work that goes on beside Raft for as long as it runs.
    async fn do_voter_duties(self: &Arc<Self>, raft: &Raft) {
        tokio::join!(self.reach_target(raft), self.lead_when_elected(raft));
    }

    async fn start_raft(self: &Arc<Self>) -> Option<Raft> {
        let _changing = self.changing.lock().await;
        let Context { me, env, config, tail, .. } = &*self.context;
        let state_machine = StateMachine::open(env.clone(), self.store.clone(), tail.clone()).await;
        let config = raft_config(config.settings.raft_snapshot_entries, self.may_stand());
        let peers = outbound::Peers(self.clone());
        // Raft assumes that everything it reads from the store is durable.
        self.store.flush().await;
        let start = Raft::new(*me, config, peers, self.store.clone(), state_machine);
        let raft = Runtime::scope(env.random(), start).await;
        let raft = raft.inspect_err(|error| tracing::error!(%error, "can't start Raft")).ok();
        self.state.lock().raft.clone_from(&raft);
        raft
    }

    async fn stop_raft(&self, raft: Raft) {
        let _changing = self.changing.lock().await;
        {
            let mut state = self.state.lock();
            state.raft = None;
            state.recovering = None;
        }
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
            if vote.committed {
                liveness.hear_of_leader(Leader { term: vote.leader_id.term, node: vote.leader_id.node_id });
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

    /// Waits until the log has reached the recovery target, and then records that the store can be trusted.
    async fn reach_target(self: &Arc<Self>, raft: &Raft) {
        let mut changes = raft.data_metrics();
        let mut stall_timeout = STALL;
        let mut led_at = Instant::now();
        while !self.may_support(self.store.read(|image| image.last())) {
            // A recovery deposes the leader, so the node recovers again only when there has been no leader for a while.
            if self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_some()
                || self.store.failure().is_some()
            {
                led_at = Instant::now();
            } else if led_at.elapsed() > stall_timeout {
                self.recover_again(raft).await;
                stall_timeout = LONGEST_STALL.min(stall_timeout * 2);
                led_at = Instant::now();
            }
            _ = timeout(ANNOUNCE_INTERVAL, changes.changed()).await;
        }
        raft.runtime_config().elect(true);
        self.store.write([JournalRecord::Whole]);
        self.store.flush().await;
        let mut state = self.state.lock();
        state.target = None;
        state.is_verified = true;
        state.heard.clear();
    }

    /// Recovers while Raft runs. It gives up if the log reaches the present target after all, since after a
    /// forced recovery the voters may never again be enough for an ordinary one until they have caught up.
    async fn recover_again(self: &Arc<Self>, raft: &Raft) {
        let mut changes = raft.data_metrics();
        let reached = async {
            while !self.may_support(self.store.read(|image| image.last())) {
                _ = timeout(ANNOUNCE_INTERVAL, changes.changed()).await;
            }
        };
        tokio::select! {
            biased;
            best = self.recover() => best.into_iter().for_each(|best| self.tell(best, RaftRequest::Campaign)),
            () = reached => self.end_recovery(),
        }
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
