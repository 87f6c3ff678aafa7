//! Writes the first entries of a new cluster's log, if this seed may. `recovery::founding` decides what they say.
//!
//! A seed that is set up again from a copy made before its first start can't tell that its cluster exists. Other
//! seeds would tell it. A lone seed has none, so it waits for an operator's request, which no copy can contain.
//! All seeds may be such copies, so the first of several waits for that too if its permit is old.

use std::collections::BTreeMap;
use std::sync::Arc;

use openraft::{BasicNode, EntryPayload};
use tideline_model::NodeId;
use tideline_state::{Command, LeaderEpoch};
use tokio::time::Instant;

use super::Voter;
use crate::FoundingPermit;
use crate::recovery::{Founding, Recovery, VoterReports};
use crate::store::JournalRecord;
use crate::types::{Entry, LogId, NOBODY, Vote};

const NOT_PERMITTED: &str = "its cluster: it has neither a log nor marks, and no permission to found a new cluster. \
                             See \"A seed that founds no cluster\" in the runbook";
pub(super) const NOT_ASKED: &str = "its cluster: it is the only seed, and has neither a log nor marks. If the cluster \
                                    is new, run `tideline cluster found`. If it exists, start its other nodes";

const OLD_PERMIT: &str = "its cluster: it has neither a log nor marks, and its permission to found one is old. If the \
                          cluster is new, run `tideline cluster found` on this node. If it has run before, see \
                          \"A seed that founds no cluster\" in the runbook";

/// What decides whether this process may found a cluster.
#[derive(Default)]
pub(super) struct Founder {
    /// An operator has asked this node to found a cluster, and waits for the answer until this time.
    asked_until: Option<Instant>,
    /// The last node that took this one for a voter of a cluster that exists.
    pub caller: Option<NodeId>,
    has_founded: bool,
}

impl Voter {
    /// Lets the first seed found its cluster, if it can do so by `deadline`. It fails, with the reason, on any other node.
    pub fn ask_to_found(&self, deadline: Instant) -> Result<(), &'static str> {
        self.why_founding_is_void().map_or(Ok(()), Err)?;
        self.founder.lock().asked_until = Some(deadline);
        Ok(())
    }

    /// Whether this process has written the log's first entries.
    pub fn has_founded(&self) -> bool {
        self.founder.lock().has_founded
    }

    fn why_founding_is_void(&self) -> Option<&'static str> {
        let config = &self.context.config;
        if self.context.tail.cluster_id().is_some() || !self.is_new() {
            Some("it belongs to a cluster that has been founded already")
        } else if !config.seeds.contains_key(&self.context.me) {
            Some("it is not a seed")
        } else if config.founding_permit == FoundingPermit::Absent {
            Some("it has no permission to. See \"A seed that founds no cluster\" in the runbook")
        } else if config.seeds.len() > 1 && config.founding_permit == FoundingPermit::Fresh {
            Some(
                "there are several seeds, which found the cluster by themselves once all of them are running",
            )
        } else {
            (config.seeds.keys().next() != Some(&self.context.me))
                .then_some("only the seed with the lowest number can")
        }
    }

    /// Whether only an operator's request is missing for this node to found a cluster. One that must stay a single
    /// node needs none, since no other node can hold its data.
    pub(super) fn must_be_asked(&self) -> bool {
        let is_asked = self.founder.lock().asked_until.is_some_and(|until| Instant::now() < until);
        self.context.config.voters > 1 && self.why_founding_is_void().is_none() && !is_asked
    }

    /// Writes the log's first entries in one frame, so that a crash leaves all of them or none. If this node may
    /// not, it returns what it is waiting for.
    pub(super) async fn found(&self, Founding { cluster, version }: Founding) -> Result<(), String> {
        self.require_permission()?;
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
        Ok(())
    }

    fn require_permission(&self) -> Result<(), String> {
        let config = &self.context.config;
        let heeds_callers = config.seeds.len() == 1 && config.voters > 1 && !self.progress.lock().is_forced;
        let caller = self.founder.lock().caller.filter(|_| heeds_callers);
        match caller {
            _ if config.founding_permit == FoundingPermit::Absent => Err(NOT_PERMITTED.into()),
            Some(node) => Err(called_by(node)),
            None if self.must_be_asked() && config.seeds.len() > 1 => Err(OLD_PERMIT.into()),
            None if self.must_be_asked() => Err(NOT_ASKED.into()),
            None => Ok(()),
        }
    }

    /// What to add to the reason for a wait, if other nodes keep the cluster from being founded.
    pub(super) fn obstacles_to_founding(&self, recovery: &Recovery, reports: &VoterReports) -> String {
        let numbers = |nodes: Vec<NodeId>| Vec::from_iter(nodes.iter().map(|node| node.0));
        let absent = numbers(recovery.absent_founders(reports));
        let outdated = numbers(recovery.outdated_founders(reports));
        let mut obstacles = String::new();
        if !absent.is_empty() {
            obstacles +=
                &format!("; no cluster is founded until nodes {absent:?} have said that they know of none");
        }
        if !outdated.is_empty() {
            obstacles += &format!("; no cluster is founded until seeds {outdated:?} have been upgraded");
        }
        let config = &self.context.config;
        if config.founding_permit == FoundingPermit::Absent {
            obstacles += &format!("; it is also waiting for {NOT_PERMITTED}");
        } else if config.founding_permit == FoundingPermit::Old && config.seeds.len() > 1 {
            obstacles += "; the permission to found is old, so a new cluster also needs `tideline cluster found` \
                          on the seed with the lowest number";
        } else if self.must_be_asked() {
            obstacles += "; a new cluster with one seed also needs `tideline cluster found`";
        }
        obstacles
    }
}

/// What a node that takes itself for the only voter is waiting for, once `node` has shown that it is not.
pub(super) fn called_by(node: NodeId) -> String {
    format!(
        "its cluster: node {node} takes it for a voter of one that its disk doesn't know. If this lasts, see \
         \"A log that has gone back\" in the runbook"
    )
}
