//! The leader's upkeep: ticks, and moving votes and replicas off nodes that are dead or leaving.
//! Each round plans from the present state, so a new leader takes over wherever the last stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, LogIdOptionExt};
use tideline_ledger::{Command, Health, Ledger, plan_moves, plan_voters};
use tideline_model::NodeId;
use tokio::time::{Instant, sleep};

use crate::advice::{CUT_OFF_AFTER, SILENT_AFTER};
use crate::context::Context;
use crate::store::Store;
use crate::types::{Proposal, Raft, members};

const ROUND: Duration = Duration::from_secs(1);
/// A learner this close to the end of the log may be given its vote.
const CAUGHT_UP_ENTRIES: u64 = 256;

struct Repair<'a> {
    context: &'a Context,
    raft: &'a Raft,
    /// Since when this leader could have heard from every live node.
    listening_since: Instant,
    /// A count of ticks, and when it was first seen.
    ticked: (u64, Instant),
}

pub async fn keep_repairing(context: &Context, raft: &Raft, store: &Store) {
    let mut repair = Repair { context, raft, listening_since: Instant::now(), ticked: (0, Instant::now()) };
    loop {
        let began = Instant::now();
        sleep(ROUND).await;
        let was_paused = began.elapsed() > ROUND + SILENT_AFTER;
        if was_paused || context.hearsay.recent_advice(CUT_OFF_AFTER).is_none() {
            repair.listening_since = Instant::now();
        } else if store.failure().is_none() {
            repair.round().await;
        }
    }
}

impl Repair<'_> {
    async fn round(&mut self) {
        let (ledger, settings) = (self.context.feed.ledger(), &self.context.config.settings);
        let tick = self.tick(&ledger);
        let moves = plan_moves(&ledger, |node| self.health(node), settings.concurrent_moves);
        for command in tick.into_iter().chain(moves) {
            tracing::info!(?command, "upkeep");
            _ = self.raft.client_write(Proposal(Arc::new(command))).await;
        }
        if let Some(change) = self.next_change_of_members(&ledger) {
            tracing::info!(?change, "changing the voters");
            _ = self.raft.change_membership(change, false).await;
        }
    }

    fn health(&self, node: NodeId) -> Health {
        let silence = self.context.hearsay.silence_of(node).unwrap_or(Duration::MAX);
        if silence <= SILENT_AFTER {
            Health::Alive
        } else if silence.min(self.listening_since.elapsed()) > self.context.config.settings.dead_after {
            Health::Dead
        } else {
            Health::Silent
        }
    }

    fn tick(&mut self, ledger: &Ledger) -> Option<Command> {
        if self.ticked.0 != ledger.ticks() {
            self.ticked = (ledger.ticks(), Instant::now());
        }
        let is_due = self.ticked.1.elapsed() >= self.context.config.settings.tick_interval;
        is_due.then_some(Command::Tick(ledger.ticks() + 1))
    }

    /// A new voter is first a learner, until it has caught up.
    fn next_change_of_members(&self, ledger: &Ledger) -> Option<ChangeMembers<NodeId, BasicNode>> {
        let now = self.raft.metrics().borrow_watched().clone();
        let voters = match now.membership_config.get_joint_config().as_slice() {
            [voters] => voters,
            halfway => return Some(ChangeMembers::ReplaceAllVoters(halfway.last()?.clone())),
        };
        let wanted = plan_voters(ledger, |node| self.health(node), voters, self.context.config.voters);
        let members = members(&now.membership_config);
        let unwanted: BTreeSet<_> = &(&members - voters) - &wanted;
        let with_address = |&id| Some((id, BasicNode::new(&ledger.node(id)?.spec.address)));
        let missing: BTreeMap<_, _> = wanted.difference(&members).filter_map(with_address).collect();
        let is_caught_up = |node| {
            let matched = now.replication.as_ref().and_then(|matched| *matched.get(node)?);
            matched.is_some() && now.last_log_index < Some(matched.next_index() + CAUGHT_UP_ENTRIES)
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
