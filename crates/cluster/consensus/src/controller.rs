//! The leader's controller. Once a second it proposes the ticks that are due, and the moves of votes and replicas
//! that the planner wants.
//!
//! Each round plans from the current cluster state alone, so a new leader takes over wherever the last one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tideline_model::{Error, ErrorCode, NodeId, Snapshot};
use tideline_state::{
    Absence, AbsenceJudge, ClusterState, Command, Conditions, Health, Incarnation, MoveLimit, plan_moves,
    plan_voters,
};
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::liveness::Announcement;
use crate::room::{Erasures, Room, Target, targets_of_moves};
use crate::spare::keep_last_copies;
use crate::state_machine::{Raft, fit_in};
use crate::store::Store;
use crate::types::{LogId, Proposal, members};

const ROUND: Duration = Duration::from_secs(1);
/// While only writes happen, the moves are planned again after one round for so many shards, since planning reads them all.
const SHARDS_IN_A_ROUND: usize = 2000;
/// A learner may become a voter once it is within this many entries of the end of the log.
const CAUGHT_UP_ENTRIES: u64 = 256;
/// A quiet cluster keeps this much of its idempotency keys beyond their time.
const HARMLESS_KEY_BYTES: u64 = 1 << 20;

/// What the loop remembers from one round to the next. It is lost with the lead, which only costs time.
struct Controller<'a> {
    context: &'a Context,
    raft: &'a Raft,
    /// The cluster state's count of ticks, and when this leader first saw that count.
    ticked: (u64, Instant),
    /// The position of the pause of repairs, and when this leader first saw it.
    paused: (Snapshot, Instant),
    /// What the last plan was made from, if it needed no move, and when that was.
    settled: Option<(Arc<ClusterState>, Conditions, Instant)>,
    /// The targets of the moves under way, and the `placed_at` of the cluster state that they were read from.
    moving: (Snapshot, Vec<Target>),
    absences: AbsenceJudge,
    room: Room,
    erasures: Erasures,
}

/// `opening` gives the commands that must come before any other, once they are known.
pub async fn run<'a>(
    context: &Context,
    raft: &Raft,
    store: &Store,
    opening: impl Fn() -> BoxFuture<'a, Option<Vec<Arc<Command>>>>,
) {
    let mut controller = Controller {
        context,
        raft,
        ticked: (0, Instant::now()),
        settled: None,
        moving: Default::default(),
        paused: (Snapshot(0), Instant::now()),
        absences: AbsenceJudge::new(context.config.settings.majority_wait, context.config.settings.zone_wait),
        room: Room::default(),
        erasures: Erasures::new(),
    };
    loop {
        sleep(ROUND).await;
        if let Some(announcement) =
            context.liveness.recent_announcement(ROUND).filter(|_| store.failure().is_none())
            && context.refusal().is_none()
            && let Some(opening) = opening().await
        {
            controller.round(&announcement, opening).await;
        }
    }
}

impl Controller<'_> {
    async fn round(&mut self, announcement: &Announcement, opening: Vec<Arc<Command>>) {
        let cluster_state = self.context.tail.cluster_state();
        let absent = self.absent(&cluster_state, announcement);
        let mut chores =
            Vec::from_iter(self.tick(&cluster_state).into_iter().chain(self.count_down(&cluster_state)));
        let lineage = self.context.tail.lineage();
        chores.extend(cluster_state.unrecorded_safeguards().map(|it| Command::Confirm(it, lineage)));
        chores.extend(self.expiry_of_old_keys().await);
        let moves = self.moves(&cluster_state, absent.clone()).await;
        let is_needed = !chores.is_empty() || !moves.is_empty();
        self.propose(if is_needed { opening } else { Vec::new() }).await;
        self.propose(chores.into_iter().chain(moves).map(Arc::new).collect()).await;
        let is_final = |node| absent.get(&node) == Some(&Absence::Final);
        let health = |node| if is_final(node) { Health::Dead } else { announcement.health(node) };
        let key_bytes =
            self.raft.with_state_machine(|it| Box::pin(async { it.key_bytes() })).await.unwrap_or(0);
        if let Some(change) = self.next_change_of_members(&cluster_state, health, key_bytes) {
            tracing::info!(?change, "changing the voters");
            if let Err(error) = self.raft.change_membership(change, false).await {
                self.report(error);
            }
        }
    }

    fn report(&self, error: impl ToString) {
        self.context.env.failures.report("controller", &Error::new(ErrorCode::NoQuorum, error.to_string()));
    }

    /// Proposes the commands together, so that they share their syncs.
    async fn propose(&self, commands: Vec<Arc<Command>>) {
        let propose = |command| {
            tracing::info!(?command, "upkeep");
            self.raft.client_write(Proposal::Decoded(command))
        };
        if let Some(error) =
            join_all(commands.into_iter().map(propose)).await.into_iter().find_map(Result::err)
        {
            self.report(error);
        }
    }

    fn absent(
        &mut self,
        cluster_state: &ClusterState,
        announcement: &Announcement,
    ) -> BTreeMap<NodeId, Absence> {
        let Context { liveness, config, tail, .. } = self.context;
        // A node that has registered since this one last stopped has started, whoever has heard of it.
        let stopped_at = tail.disks.mark().map(|mark| Incarnation(mark.moment.position));
        let silence = |(&node, &health)| {
            let has_started = cluster_state.incarnation(node) > stopped_at;
            (
                node,
                liveness.silence(
                    node,
                    health,
                    if has_started { Duration::ZERO } else { config.settings.dead_after },
                ),
            )
        };
        self.absences.inherit(liveness.out_with_zone.lock().clone());
        let absent = self.absences.judge(cluster_state, &announcement.missing.iter().map(silence).collect());
        liveness.out_with_zone.lock().clone_from(self.absences.out_with_zone());
        absent
    }

    async fn moves(
        &mut self,
        cluster_state: &Arc<ClusterState>,
        absent: BTreeMap<NodeId, Absence>,
    ) -> Vec<Command> {
        let (began, settings) = (Instant::now(), &self.context.config.settings);
        if self.moving.0 != cluster_state.placed_at() {
            self.moving = (cluster_state.placed_at(), targets_of_moves(cluster_state));
        }
        self.room
            .inquire(self.context, [self.moving.1.clone(), self.erasures.stalled(cluster_state)].concat())
            .await;
        self.room.forget_old_measures();
        let workloads = self.context.replicas().map(|it| it.workloads()).unwrap_or_default();
        let mut conditions = Conditions {
            absent,
            without_room: self.room.refusals(),
            spare_room: self.room.spare(),
            workloads,
        };
        if self.is_settled(cluster_state, &conditions) {
            return Vec::new();
        }
        let limit = MoveLimit { bytes: settings.moving_bytes, moves: settings.concurrent_moves };
        // Each turn but the last measures another node, so this ends.
        loop {
            let (state, known) = (cluster_state.clone(), conditions.clone());
            let moves = self.context.env.blocking(move || plan_moves(&state, &known, limit)).await;
            if !self.room.measure(self.context, &moves, began).await {
                self.settled = moves.is_empty().then(|| (cluster_state.clone(), conditions, began));
                return keep_last_copies(self.context, cluster_state, moves).await;
            }
            conditions.spare_room = self.room.spare();
        }
    }

    fn is_settled(&self, cluster_state: &ClusterState, conditions: &Conditions) -> bool {
        let Some((before, known, at)) = &self.settled else { return false };
        let shards = || cluster_state.collections().map(|collection| collection.shards.len()).sum::<usize>();
        let is_alike =
            before.placed_at() == cluster_state.placed_at() && before.shares_nodes_with(cluster_state);
        let is_recent = || at.elapsed() < ROUND * (shards() / SHARDS_IN_A_ROUND) as u32;
        known == conditions && (before.position() == cluster_state.position() || is_alike && is_recent())
    }

    fn count_down(&mut self, cluster_state: &ClusterState) -> Option<Command> {
        let pause = cluster_state.repair_pause()?;
        if self.paused.0 != pause.at {
            self.paused = (pause.at, Instant::now());
        }
        pause.count_down(self.paused.1.elapsed())
    }

    /// Keys wait for the log to grow, which it doesn't if they get all writes refused.
    async fn expiry_of_old_keys(&self) -> Option<Command> {
        let is_full = !self.context.full_of_keys.recent().is_empty();
        let expiry = self.raft.with_state_machine(move |it| {
            Box::pin(async move {
                it.expiry_of_old_keys().filter(|_| is_full || it.key_bytes() > HARMLESS_KEY_BYTES)
            })
        });
        expiry.await.ok()?
    }

    fn tick(&mut self, cluster_state: &ClusterState) -> Option<Command> {
        if self.ticked.0 != cluster_state.ticks() {
            self.ticked = (cluster_state.ticks(), Instant::now());
        }
        let is_due = self.ticked.1.elapsed() >= self.context.config.settings.tick_interval;
        is_due.then_some(Command::Tick(cluster_state.ticks() + 1))
    }

    /// Returns the next step towards the planned set of voters. A new voter is first added as a learner, and
    /// gets its vote once it has caught up. A node that could not hold the keys is passed over, like one that is silent.
    fn next_change_of_members(
        &self,
        cluster_state: &ClusterState,
        health: impl Fn(NodeId) -> Health,
        key_bytes: u64,
    ) -> Option<ChangeMembers<NodeId, BasicNode>> {
        let now = self.raft.metrics().borrow_watched().clone();
        let voters = match now.membership_config.get_joint_config().as_slice() {
            [voters] => voters,
            halfway => return Some(ChangeMembers::ReplaceAllVoters(halfway.last()?.clone())),
        };
        let is_too_small =
            |id| cluster_state.node(id).is_some_and(|it| !fit_in(key_bytes, it.memory_limit()));
        let health = |node| match is_too_small(node) && !voters.contains(&node) {
            true => health(node).max(Health::Silent),
            false => health(node),
        };
        let wanted = plan_voters(cluster_state, health, voters, self.context.config.voters);
        let members = members(&now.membership_config);
        let unwanted: BTreeSet<_> = &(&members - voters) - &wanted;
        let with_address = |&id| Some((id, BasicNode::new(&cluster_state.node(id)?.spec.address)));
        let missing: BTreeMap<_, _> = wanted.difference(&members).filter_map(with_address).collect();
        let is_caught_up = |node| {
            let matched = now.replication.as_ref().and_then(|matched| *matched.get(node)?);
            // The learner must hold an entry of this leader, since only such an entry is surely beyond the
            // learner's recovery target.
            let is_recent = |last: LogId| now.last_log_index < Some(last.index + CAUGHT_UP_ENTRIES);
            matched.is_some_and(|last| last.leader_id == now.vote.leader_id && is_recent(last))
        };
        if !unwanted.is_empty() {
            Some(ChangeMembers::RemoveNodes(unwanted))
        } else if !missing.is_empty() {
            Some(ChangeMembers::AddNodes(missing))
        } else {
            let is_due = wanted != *voters && wanted.difference(voters).all(is_caught_up);
            is_due.then(|| ChangeMembers::ReplaceAllVoters(wanted.clone()))
        }
    }
}
