//! What a node does and says when a recovering voter asks it. That voter may be the node itself.

use std::sync::Arc;

use openraft::raft::VoteRequest;
use tideline_state::Roll;
use tokio::time::timeout;

use super::{ROUND_TIMEOUT, Voter};
use crate::message::RecoveryReply;
use crate::recovery::{Era, RecoveryRequest, Tip, VoterReport};
use crate::store::{JournalRecord, Promises};
use crate::types::{LogId, NOBODY, Vote, members};

impl Voter {
    /// Like [`Self::answer`], but also while the journal can't be written, since the other node may need every voter.
    /// The report then covers entries that are not durable yet, which can only raise the recovery target.
    pub async fn answer_peer(self: &Arc<Self>, request: RecoveryRequest) -> Option<RecoveryReply> {
        let is_failing = self.store.failure().is_some() && !self.is_refused();
        let promises = match request {
            RecoveryRequest::Reserve(era) if is_failing => Promises { reserved: era, fenced: Era(0) },
            RecoveryRequest::Fence(era) if is_failing => Promises { reserved: era, fenced: era },
            _ => return self.answer(request).await,
        };
        if promises.fenced > self.store.promised_fence() {
            let voter = self.clone();
            tokio::spawn(async move {
                voter.store.flush().await;
                voter.fence(promises.fenced).await
            });
        }
        self.store.promise(promises).await.ok()?;
        let mut reply = self.report();
        reply.report.fenced = reply.report.fenced.max(promises.fenced);
        reply.report.cannot_vote = true;
        Some(reply)
    }

    /// Whether a message of this era must not leave the node. Raft hears of a fence only once the journal can be
    /// written, and until then would go on voting, acknowledging and leading in the era before it.
    pub(super) fn is_fenced_off(&self, era: Option<Era>) -> bool {
        era.is_some_and(|era| era < self.store.promised_fence())
    }

    /// Does what a recovering node asks, and reports once that is durable.
    pub async fn answer(&self, request: RecoveryRequest) -> Option<RecoveryReply> {
        match request {
            _ if self.is_refused() => return None,
            RecoveryRequest::Survey if !self.is_new() => {
                return Some(self.report_with_roll());
            }
            // The founders go on as soon as all report the first entries, so those must be durable before this
            // node reports them.
            RecoveryRequest::Survey => {}
            _ if self.store.failure().is_some() => return None,
            RecoveryRequest::Reserve(era) if self.store.read(|image| image.reserved < era) => {
                self.store.write([JournalRecord::Reserve(era)])
            }
            RecoveryRequest::Reserve(_) => {}
            RecoveryRequest::Fence(era) => timeout(ROUND_TIMEOUT, self.fence(era)).await.ok()??,
        }
        let reply = self.report();
        self.store.flush().await;
        Some(reply)
    }

    /// Raises this node's vote to the first term of `era`. The report that follows shows whether that worked.
    async fn fence(&self, era: Era) -> Option<()> {
        let _changing = self.changing.lock().await;
        let vote = Vote::new(era.first_term(), NOBODY);
        if self.store.read(|image| image.vote >= Some(vote)) {
            return Some(());
        }
        let Some(raft) = self.raft() else {
            self.store.write([JournalRecord::Vote(vote)]);
            return Some(());
        };
        // openraft has no call that raises the vote. But it grants its vote, even during a leader's lease, to
        // a candidate that has an unbeatable log and that the leader has chosen as its successor. So this
        // poses as such a candidate.
        let leadership_transfer_from = Some(raft.with_raft_state(|state| *state.vote_ref()).await.ok()?);
        let last_log_id = Some(LogId::new(vote.leader_id, 0));
        raft.vote(VoteRequest { vote, last_log_id, leadership_transfer_from }).await.ok().map(drop)
    }

    pub(super) fn report_with_roll(&self) -> RecoveryReply {
        let (report, (roll, is_roll_whole)) = (self.report(), self.roll());
        RecoveryReply { roll, is_roll_whole, ..report }
    }

    fn report(&self) -> RecoveryReply {
        let newest_note = self.context.replicas().map_or(Some(Default::default()), |it| it.newest_note());
        let (witnessed, forgotten) = (self.context.tail.witnessed(), self.store.forgotten());
        let progress = self.progress.lock();
        let report = self.store.read(|image| {
            let membership = image.membership();
            VoterReport {
                committed_membership: self.marks().founded(),
                integrity: progress.standing.integrity(image.whole),
                reserved: image.reserved,
                fenced: Era::of(image.vote.map_or(0, |vote| vote.leader_id.term)),
                tip: image.last().map(Tip::from),
                configs: membership.get_joint_config().clone(),
                learners: membership.membership().non_write_voter_ids().collect(),
                witnessed,
                forgotten,
                founding: image.founding(),
                supports: self.context.config.settings.versions.newest,
                cannot_vote: false,
            }
        });
        RecoveryReply {
            report,
            membership: self.latest_membership(),
            cluster: self.context.tail.cluster_id(),
            roll: None,
            is_roll_whole: false,
            newest_note: newest_note.unwrap_or_default(),
            is_reading_notes: newest_note.is_none(),
        }
    }

    /// The latest roll that this node has, if it is a member of the Raft group, and whether that is of its whole log.
    fn roll(&self) -> (Option<Arc<Roll>>, bool) {
        if !self.store.read(|image| members(&image.membership()).contains(&self.context.me)) {
            return (None, false);
        }
        let tail = &self.context.tail;
        let applied = Roll::of(tail.committed_since_start().map_or(0, |tip| tip.term), &tail.cluster_state());
        match self.replayed_roll.lock().clone().filter(|(_, roll)| roll.at >= applied.at) {
            Some((tip, roll)) => (Some(roll), Some(tip) == self.store.tip()),
            None => (Some(Arc::new(applied)), false),
        }
    }

    /// Finds the roll at the end of this node's log. Raft applies nothing until the recovery is over, and the
    /// marks name only a few nodes, and may be gone.
    pub(super) async fn replay_roll(&self) {
        let replayed = self.replayed_roll.lock().as_ref().map(|(tip, _)| *tip);
        if let Some(tip) = self.store.tip().filter(|&tip| tip > Tip::FOUNDED && Some(tip) != replayed) {
            // A snapshot that can't be decoded also keeps Raft from starting, which reports it.
            let cluster_state = self.store.replay().await.unwrap_or_default();
            *self.replayed_roll.lock() = Some((tip, Arc::new(Roll::of(tip.term, &cluster_state))));
        }
    }
}
