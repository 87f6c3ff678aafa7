//! Takes an operator's request to found a cluster, and writes the first entries of its log. `recovery::founding`
//! decides when, and what they say.
//!
//! Seeds that are put back to before their first start can't tell that their cluster exists. So nothing on a disk lets
//! them found one. The request lives only in the first seed's memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::{BasicNode, EntryPayload};
use tideline_model::NodeId;
use tideline_state::{Command, LeaderEpoch};
use tokio::time::Instant;

use super::Voter;
use crate::recovery::{Founding, Recovery, VoterReports};
use crate::store::JournalRecord;
use crate::types::{Entry, LogId, NOBODY, Vote};

/// If a lone seed's cluster exists, its other nodes call the seed within this time of its start.
const LISTENING_IF_NEW: Duration = Duration::from_secs(2);

/// What decides whether this process may found a cluster.
pub(super) struct Founder {
    started: Instant,
    /// An operator has asked this node to found a cluster, and waits for the answer until this time.
    asked_until: Option<Instant>,
    /// The last node that took this one for a voter of a cluster that exists.
    pub caller: Option<NodeId>,
    has_founded: bool,
    /// Whether an operator has been told so. Any later request is a repeat.
    has_said_so: bool,
}

impl Default for Founder {
    fn default() -> Self {
        Self {
            started: Instant::now(),
            asked_until: None,
            caller: None,
            has_founded: false,
            has_said_so: false,
        }
    }
}

impl Voter {
    /// Lets the first seed found its cluster, if it can do so by `deadline`. It fails, with the reason, on any other node.
    pub fn ask_to_found(&self, deadline: Instant) -> Result<(), String> {
        let is_founded = self.context.tail.cluster_id().is_some() || !self.is_new();
        let founder = &mut *self.founder.lock();
        match self.context.config.seeds.keys().next() {
            Some(first) if *first != self.context.me => {
                Err(format!("only node {first}, the first seed, can"))
            }
            _ if is_founded && (founder.has_said_so || !founder.has_founded) => {
                Err("it belongs to a cluster that has been founded already".into())
            }
            _ => {
                founder.asked_until = Some(deadline);
                Ok(())
            }
        }
    }

    /// Whether this process has written the log's first entries.
    pub(super) fn has_founded(&self) -> bool {
        self.founder.lock().has_founded
    }

    /// The same, for the answer to an operator's request.
    pub fn report_founding(&self) -> bool {
        let founder = &mut *self.founder.lock();
        founder.has_said_so = founder.has_founded;
        founder.has_founded
    }

    pub(super) fn is_asked_to_found(&self) -> bool {
        let is_awaited = self.founder.lock().asked_until.is_some_and(|until| Instant::now() < until);
        let is_listening = self.heeds_callers() && self.founder.lock().started.elapsed() < LISTENING_IF_NEW;
        (self.context.config.is_asked_to_found || is_awaited) && !is_listening && self.objector().is_none()
    }

    /// Only a caller can show a lone seed that its cluster exists. Several seeds would hear that from each other.
    fn heeds_callers(&self) -> bool {
        let config = &self.context.config;
        config.seeds.len() == 1 && config.voters > 1 && !self.progress.lock().is_forced
    }

    /// A node that has shown a lone seed that its cluster exists.
    fn objector(&self) -> Option<NodeId> {
        let heeds_callers = self.heeds_callers();
        self.founder.lock().caller.filter(|_| heeds_callers)
    }

    /// Writes the log's first entries in one frame, so that a crash leaves all of them or none.
    pub(super) async fn found(&self, Founding { cluster, version }: Founding) {
        let seeds = self.context.config.seeds.iter().map(|(&id, address)| (id, BasicNode::new(address)));
        let command = |command: Command| EntryPayload::Normal(Arc::new(command).into());
        // The version comes before the id, so that a cluster state with an id always has it.
        let payloads = [
            EntryPayload::Membership(seeds.collect::<BTreeMap<_, _>>().into()),
            command(Command::RaiseVersion(version)),
            command(Command::BeginLeaderEpoch(LeaderEpoch(cluster.0))),
        ];
        let entry =
            |(index, payload)| Entry { log_id: LogId::new(Vote::new(0, NOBODY).leader_id, index), payload };
        let entries = (0..).zip(payloads).map(entry).map(JournalRecord::Entry);
        self.store.write(entries.chain([JournalRecord::Whole]));
        self.founder.lock().has_founded = true;
        self.store.flush().await;
    }

    /// What a node is waiting for while no node that answers knows of a cluster.
    pub(super) fn obstacles_to_founding(&self, recovery: &Recovery, reports: &VoterReports) -> String {
        if let Some(node) = self.objector() {
            return called_by(node);
        }
        let mut reason = String::from("its cluster, which no node that answers knows of");
        if let Some(first) = recovery.seeds.first().filter(|_| !recovery.is_asked) {
            reason += &format!(
                ". If the cluster is new, run `tideline cluster found` on node {first}. If it has run before, start \
                 its other nodes, or see \"A seed that founds no cluster\" in the runbook"
            );
        }
        let absent = Vec::from_iter(recovery.absent_founders(reports).iter().map(|node| node.0));
        if !absent.is_empty() {
            reason +=
                &format!("; no cluster is founded until nodes {absent:?} have said that they know of none");
        }
        reason
    }

    /// Whether the marks show no cluster.
    pub(super) fn is_new(&self) -> bool {
        self.marks().founded().is_none()
    }
}

/// What a node that takes itself for the only voter is waiting for, once `node` has shown that it is not.
pub(super) fn called_by(node: NodeId) -> String {
    format!(
        "its cluster: node {node} takes it for a voter of one that its disk doesn't know. If this lasts, see \
         \"A log that has gone back\" in the runbook"
    )
}
