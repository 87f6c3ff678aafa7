//! The leader's controller. Once a second it proposes the ticks that are due, and moves votes and replicas
//! off nodes that are dead or leaving, or too full to erase a purge.
//!
//! Each round plans from the current cluster state alone, so a new leader takes over wherever the last one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tideline_model::{Error, ErrorCode, NodeId, Snapshot};
use tideline_state::{ClusterState, Command, Health, plan_moves, plan_voters};
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::liveness::Announcement;
use crate::room::{Erasures, Refusals, Target, targets_of_moves};
use crate::spare::keep_last_copies;
use crate::state_machine::Raft;
use crate::store::Store;
use crate::types::{LogId, Proposal, members};

const ROUND: Duration = Duration::from_secs(1);
/// A learner may become a voter once it is within this many entries of the end of the log.
const CAUGHT_UP_ENTRIES: u64 = 256;

/// What the loop remembers from one round to the next. It is lost with the lead, which only costs time.
struct Controller<'a> {
    context: &'a Context,
    raft: &'a Raft,
    /// The cluster state's count of ticks, and when this leader first saw that count.
    ticked: (u64, Instant),
    /// The facts with which the last plan needed no move. Planning reads every shard, so it is skipped until
    /// one of them changes.
    settled: Option<Facts>,
    /// The targets of the moves under way, and the `placed_at` of the cluster state that they were read from.
    moving: (Snapshot, BTreeSet<Target>),
    refusals: Refusals,
    erasures: Erasures,
}

/// The cluster state's position, the missing nodes, and the targets without room.
type Facts = (Snapshot, BTreeMap<NodeId, Health>, BTreeSet<Target>);

/// `opening` gives the command that must come before any other, if there is one.
pub async fn run(context: &Context, raft: &Raft, store: &Store, opening: impl Fn() -> Option<Command>) {
    let mut controller = Controller {
        context,
        raft,
        ticked: (0, Instant::now()),
        settled: None,
        moving: Default::default(),
        refusals: Refusals::default(),
        erasures: Erasures::new(),
    };
    loop {
        sleep(ROUND).await;
        if let Some(announcement) =
            context.liveness.recent_announcement(ROUND).filter(|_| store.failure().is_none())
            && context.impasse().is_none()
        {
            controller.round(&announcement, opening()).await;
        }
    }
}

impl Controller<'_> {
    async fn round(&mut self, announcement: &Announcement, opening: Option<Command>) {
        let cluster_state = self.context.tail.cluster_state();
        let tick = self.tick(&cluster_state);
        let moves = self.moves(&cluster_state, announcement).await;
        let is_needed = tick.is_some() || !moves.is_empty();
        for command in opening.filter(|_| is_needed).into_iter().chain(tick).chain(moves) {
            tracing::info!(?command, "upkeep");
            if let Err(error) = self.raft.client_write(Proposal::Decoded(Arc::new(command))).await {
                self.report(error);
            }
        }
        if let Some(change) = self.next_change_of_members(&cluster_state, announcement) {
            tracing::info!(?change, "changing the voters");
            if let Err(error) = self.raft.change_membership(change, false).await {
                self.report(error);
            }
        }
    }

    fn report(&self, error: impl ToString) {
        self.context.env.failures.report("controller", &Error::new(ErrorCode::NoQuorum, error.to_string()));
    }

    async fn moves(&mut self, cluster_state: &ClusterState, announcement: &Announcement) -> Vec<Command> {
        if self.moving.0 != cluster_state.placed_at() {
            self.moving = (cluster_state.placed_at(), targets_of_moves(cluster_state));
        }
        self.refusals.refresh(self.context, &self.moving.1).await;
        self.refusals.inquire(self.context, self.erasures.stalled(cluster_state)).await;
        let facts = (cluster_state.position(), announcement.missing.clone(), self.refusals.targets());
        if self.settled.as_ref() == Some(&facts) {
            return Vec::new();
        }
        let mut moves = plan_moves(
            cluster_state,
            |node| announcement.health(node),
            &facts.2,
            self.context.config.settings.concurrent_moves,
        );
        self.settled = moves.is_empty().then_some(facts);
        self.refusals.confirm(self.context, &mut moves).await;
        keep_last_copies(self.context, cluster_state, moves).await
    }

    fn tick(&mut self, cluster_state: &ClusterState) -> Option<Command> {
        if self.ticked.0 != cluster_state.ticks() {
            self.ticked = (cluster_state.ticks(), Instant::now());
        }
        let is_due = self.ticked.1.elapsed() >= self.context.config.settings.tick_interval;
        is_due.then_some(Command::Tick(cluster_state.ticks() + 1))
    }

    /// Returns the next step towards the planned set of voters. A new voter is first added as a learner, and
    /// gets its vote once it has caught up.
    fn next_change_of_members(
        &self,
        cluster_state: &ClusterState,
        announcement: &Announcement,
    ) -> Option<ChangeMembers<NodeId, BasicNode>> {
        let now = self.raft.metrics().borrow_watched().clone();
        let voters = match now.membership_config.get_joint_config().as_slice() {
            [voters] => voters,
            halfway => return Some(ChangeMembers::ReplaceAllVoters(halfway.last()?.clone())),
        };
        let wanted =
            plan_voters(cluster_state, |node| announcement.health(node), voters, self.context.config.voters);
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
