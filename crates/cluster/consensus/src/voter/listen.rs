//! A node that takes itself for the only voter may have forgotten the others, because its machine was replaced or
//! has gone back whole. It can't ask those, so it gives them time to call before it goes on alone.

use std::time::Duration;

use tideline_model::{NodeId, Snapshot};
use tokio::time::{Instant, sleep};

use super::found::{NOT_ASKED, called_by};
use super::{SURVEY_TIMEOUT, Voter};
use crate::context::Context;
use crate::disks::Refusal;
use crate::liveness::CUT_OFF_AFTER;
use crate::message::LogRequest;
use crate::recovery::{Alarm, Tip};
use crate::types::{Membership, members};

/// Other voters call a voter within the time that an election takes, and other nodes call a seed sooner.
const LISTENING_IF_NEW: Duration = Duration::from_secs(2);
/// A node whose vote has been moved is called only when the leader next tells the silent nodes who the members are.
const LISTENING: Duration =
    CUT_OFF_AFTER.saturating_add(SURVEY_TIMEOUT).saturating_add(Duration::from_secs(1));
/// A leader takes up to about ten seconds to tell a silent voter who the members are. A caller that has not done
/// so by this time is a former voter.
const LISTENING_IF_CALLED: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(50);

impl Voter {
    /// Remembers the sender of a request that would not be sent to a node which is alone or new.
    pub fn note_caller(&self, from: NodeId, request: &LogRequest) {
        let is_raft = matches!(request, LogRequest::Raft(_) | LogRequest::RaftFor(..));
        let is_known = match request {
            LogRequest::Follow(follow) => follow.position > Snapshot(0) && self.is_new(),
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

    /// Returns once this node has met another voter, or may take itself for the only one. A new node that has been
    /// called never may, unless it is forced.
    pub(super) async fn listen_if_alone(&self) {
        let began = Instant::now();
        let listening = if self.is_new() { LISTENING_IF_NEW } else { LISTENING };
        let contacts = self.context.contacts();
        while self.is_alone() && self.context.contacts() == contacts && !self.progress.lock().is_forced {
            let caller = self.founder.lock().caller;
            let reason = match caller {
                // The recovery asks this one. A call through a relay seems to come from this node itself.
                Some(node) if node != self.context.me && contacts.contains(&node) => return,
                None if began.elapsed() < listening && self.must_be_asked() => NOT_ASKED.into(),
                None if began.elapsed() < listening => "a moment, in case another node calls".into(),
                Some(node) if began.elapsed() < LISTENING_IF_CALLED || self.is_new() => called_by(node),
                _ => return,
            };
            self.progress.lock().waiting_for = Some(reason);
            sleep(PAUSE).await;
        }
    }

    /// Whether this node could go on without a word from any other, although its cluster is one that can grow.
    /// The nodes that its configuration names may all have left.
    fn is_alone(&self) -> bool {
        let context = &self.context;
        let knows_nobody = context.contacts().iter().eq([&context.me]) && context.bystanders().is_empty();
        let votes_alone = self.store.read(|image| members(&image.membership()).iter().eq([&context.me]));
        context.config.voters > 1 && (knows_nobody || votes_alone && !self.is_new())
    }

    /// Whether the marks show no cluster.
    pub(super) fn is_new(&self) -> bool {
        self.marks().founded().is_none()
    }
}
