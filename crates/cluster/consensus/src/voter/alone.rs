//! What a cluster's only voter must do that a quorum does for others: take no second node if it is the only one, make
//! sure that its folders are its own, and stop if another node shows that it is not alone.

use std::sync::Arc;

use tideline_model::{Error, ErrorCode, NodeId, Snapshot, Version};
use tideline_state::Command;

use super::Voter;
use crate::context::Context;
use crate::disks::Refusal;
use crate::join::STAYS_ALONE;
use crate::marking::{configure_cluster, configured_cluster};
use crate::message::LogRequest;
use crate::recovery::{Alarm, Tip};
use crate::types::{Membership, members};

impl Voter {
    /// Fails if these commands would add a node to a cluster of one.
    pub(super) fn require_no_second_node(&self, commands: &[Arc<Command>]) -> Result<(), Error> {
        let is_refused = commands.iter().any(|command| adds_other_than(self.context.me, command))
            && self.context.stays_alone(&self.store.read(|image| image.membership()));
        if is_refused {
            Err(Error::new(ErrorCode::Conflict, format!("this node can't get {STAYS_ALONE}")))
        } else {
            Ok(())
        }
    }

    pub(super) fn votes_alone(&self) -> bool {
        self.store.read(|image| image.membership().voter_ids().eq([self.context.me]))
    }

    /// Whether the log names one voter, and has not reached this version. It is false for `tideline serve`.
    pub(super) async fn votes_alone_below(&self, version: Version) -> bool {
        let replayed = async || self.store.replay().await.map(|state| state.version()).unwrap_or_default();
        self.context.config.voters > 1
            && self.votes_alone()
            && *self.version_at_start.get_or_init(replayed).await < version
    }

    /// Whether this node votes alone in a cluster that its configuration doesn't name. It names the cluster itself if the
    /// log has no history yet, or is from before configurations did and may be this one's.
    pub(super) async fn has_unproven_folders(&self) -> bool {
        let context = &*self.context;
        let cluster = context.tail.cluster_id();
        let is_unnamed = async || configured_cluster(context).await != cluster;
        let Some(record) = &context.config.cluster_record else { return false };
        if !self.votes_alone() || !is_unnamed().await {
            return false;
        }
        let is_upgrade = self.votes_alone_below(Version::V6).await && !record.disowns_old_folders();
        if self.store.tip() <= Some(Tip::FOUNDED) || is_upgrade {
            configure_cluster(context).await;
        }
        is_unnamed().await
    }

    /// Remembers the sender of a request that would not be sent to a node which is alone or new.
    pub fn note_caller(&self, from: NodeId, request: &LogRequest) {
        let is_raft = matches!(request, LogRequest::Raft(_) | LogRequest::RaftFor(..));
        let is_known = match request {
            LogRequest::Follow(follow) => follow.position > Snapshot(0) && self.is_new(),
            // A voter without a leader tells all members who they are, even if it is the only one.
            LogRequest::Meet(it) if from == self.context.me && members(it).iter().eq([&from]) => false,
            LogRequest::Meet(_) => self.is_new(),
            _ => is_raft,
        };
        if is_known {
            self.founder.lock().caller = Some(from);
        }
        // Raft would mix the caller's entries with those that this node has committed alone.
        if is_raft && self.has_always_voted_alone()
            || matches!(request, LogRequest::Meet(membership) if self.has_gone_on_without(membership))
        {
            self.context.tail.disks.refuse(Refusal::WentOnAlone { caller: from });
        }
    }

    /// A node of another cluster takes this one for its voter. That usually means that its disk is foreign.
    /// But if this node has only just founded its cluster, or did so alone, and no other has joined, it was a
    /// seed on a new machine, and the cluster is a second one.
    pub fn hear_claim(&self, node: NodeId) {
        let Context { tail, config, .. } = &*self.context;
        let (lineage, cluster_state) = tail.whole();
        // A node that is starting has yet to learn who has joined.
        let is_alone = tail.disks.is_confirmed()
            && cluster_state.nodes().all(|node| config.seeds.contains_key(&node.spec.id));
        let may_be_second = self.has_founded() || config.seeds.len() == 1;
        if may_be_second && is_alone && !config.seeds.contains_key(&node) {
            tail.disks.raise(Alarm { lineage, node });
        }
    }

    /// Whether this node has recovered as the only member, and lacks this later change of members. Nobody else could have
    /// made that change, so the node has forgotten it. One from before a force was given up on purpose.
    fn has_gone_on_without(&self, theirs: &Membership) -> bool {
        let own = self.store.read(|image| image.membership());
        self.progress.lock().standing.is_verified()
            && members(&own).iter().eq([&self.context.me])
            && theirs.log_id() > own.log_id()
            && theirs.log_id().is_some_and(|changed| Tip::from(changed).lineage() >= self.store.lineage())
    }

    /// Whether this node has recovered with a log that has never had another member.
    fn has_always_voted_alone(&self) -> bool {
        let context = &self.context;
        context.config.seeds.keys().eq([&context.me])
            && self.marks().founded() == Some(Tip::FIRST)
            && self.progress.lock().standing.is_verified()
            && self.was_founded_alone()
    }

    /// Whether the log was founded with one member, and has never had another.
    pub(super) fn was_founded_alone(&self) -> bool {
        let membership = self.store.read(|image| image.membership());
        membership.log_id().map(Tip::from) == Some(Tip::FIRST) && members(&membership).len() == 1
    }
}

fn adds_other_than(me: NodeId, command: &Command) -> bool {
    match command {
        Command::Once { command, .. } => adds_other_than(me, command),
        Command::AddNodes(specs) => specs.iter().any(|spec| spec.id != me),
        _ => false,
    }
}
