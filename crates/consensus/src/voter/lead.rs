//! What a voter does while it leads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{LogIdOptionExt, ReadPolicy};
use tideline_ledger::{Command, Outcome};
use tideline_model::{Error, ErrorCode, NodeId};
use tokio::time::{Instant, sleep};

use super::{Voter, metrics};
use crate::advice::{Advice, BEAT, Leader, SILENT_AFTER};
use crate::message::{Errand, Unserved};
use crate::repair;
use crate::types::{Proposal, Raft};

/// Beyond this many entries that a majority has not taken, commits are refused.
const MAX_UNCOMMITTED: u64 = 8192;

impl Voter {
    pub async fn serve(&self, errand: Errand) -> Result<Option<Outcome>, Unserved> {
        let raft = self.raft().filter(Raft::is_leader).ok_or(Unserved::NotLeading)?;
        match errand {
            Errand::Commit(command) => self.propose(&raft, command).await,
            Errand::Read => confirm(&raft).await.then_some(None).ok_or(Unserved::NotLeading),
        }
    }

    async fn propose(&self, raft: &Raft, command: Arc<Command>) -> Result<Option<Outcome>, Unserved> {
        if let Some(failure) = self.store.failure() {
            return Err(Unserved::Refused(failure.within(format!("node {}", self.context.config.me.name))));
        }
        let committed = raft.metrics().borrow_watched().local_committed.next_index();
        let logged = self.store.read(|image| image.last()).next_index();
        // A leader that has just started doesn't know yet how much of its log is committed.
        let is_established =
            self.context.hearsay.advice().is_some_and(|advice| advice.edition.0.node == self.context.me);
        if is_established && logged > committed + MAX_UNCOMMITTED {
            return Err(Unserved::Refused(Error::new(ErrorCode::Overloaded, "the log's voters lag")));
        }
        match raft.client_write(Proposal(command)).await {
            Ok(written) => Ok(written.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Err(Unserved::NotLeading),
            Err(_) => Err(Unserved::Unsure),
        }
    }

    pub(super) async fn lead_when_elected(&self, raft: &Raft) {
        loop {
            let Ok(elected) = raft.wait(None).metrics(|now| now.state.is_leader(), "elected").await else {
                return;
            };
            let leader = Leader { term: elected.current_term, node: self.context.me };
            tracing::info!(leader.term, "leading the log");
            let wait = raft.wait(None);
            tokio::select! {
                biased;
                _ = wait.metrics(|now| now.vote != elected.vote || !now.state.is_leader(), "deposed") => {}
                _ = self.lead(raft, leader) => {}
            }
        }
    }

    async fn lead(&self, raft: &Raft, leader: Leader) {
        tokio::join!(
            self.keep_advising(raft, leader),
            repair::keep_repairing(&self.context, raft, &self.store)
        );
    }

    async fn keep_advising(&self, raft: &Raft, leader: Leader) {
        let (hearsay, began) = (&self.context.hearsay, Instant::now());
        for beat in 0.. {
            if confirm(raft).await {
                hearsay.hear_of_nodes([(leader.node, Duration::ZERO)]);
                let membership = metrics(raft).committed_membership_config;
                let silent = self.silent_nodes(began.elapsed());
                hearsay.take_advice(Arc::new(Advice { edition: (leader, beat), membership, silent }));
            }
            if self.store.failure().is_some() {
                self.hand_over(raft).await;
            }
            sleep(BEAT).await;
        }
    }

    /// A new leader goes by its predecessor's word until signs of life have had time to reach it.
    fn silent_nodes(&self, led_for: Duration) -> BTreeSet<NodeId> {
        let hearsay = &self.context.hearsay;
        let before = hearsay.advice();
        let was_silent = |node| before.as_ref().is_some_and(|advice| advice.silent.contains(&node));
        let is_silent = |&node: &NodeId| {
            hearsay.silence_of(node).is_none_or(|silence| silence > SILENT_AFTER)
                && (led_for > SILENT_AFTER || was_silent(node))
        };
        self.context.feed.ledger().nodes().map(|node| node.spec.id).filter(is_silent).collect()
    }

    /// To a voter that has saved what this one could not, if the others have committed it. If they
    /// can't either, this one stays, so that reads go on.
    async fn hand_over(&self, raft: &Raft) {
        let (now, last) = (metrics(raft), self.store.read(|image| image.last()));
        let has_all =
            |node: &NodeId| now.replication.as_ref().is_some_and(|matched| matched.get(node) == Some(&last));
        let mut others = now.membership_config.voter_ids().filter(|&node| node != self.context.me);
        if let Some(heir) = others.find(has_all).filter(|_| now.local_committed == last) {
            _ = raft.trigger().transfer_leader(heir).await;
        }
    }
}

/// Whether a majority still follows this node, by a new round of heartbeats and not by a lease. If
/// so, all that was committed before the call is in this node's ledger.
async fn confirm(raft: &Raft) -> bool {
    raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
}
