//! Lets a voter's read count as that voter's answer to a heartbeat, which spares a cluster of three a round trip.
//!
//! A leader may answer a read once a majority has held its vote at some moment after the read began. No later
//! leader can then have been elected before it. A heartbeat asks each voter just that, but one that makes a read can
//! say so unasked. Only the reply to that very request rests on its word, so a late copy does no harm.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::{LinearizerOption, RaftState};

use super::Voter;
use crate::message::Follower;
use crate::recovery::Era;
use crate::state_machine::Raft;
use crate::types::{Types, Vote};

impl Voter {
    /// This node's word for a read that has already begun.
    pub fn as_follower(&self) -> Option<Follower> {
        Some(Follower { node: self.context.me, vote: self.vote_in_force()? })
    }

    /// This node's vote, unless it may have forgotten one or is yet to catch up. The store has a later vote before any
    /// other node hears of it, whereas Raft's metrics may lag.
    fn vote_in_force(&self) -> Option<Vote> {
        let vote = self.store.read(|image| image.vote)?;
        let is_voting = self.obstacle().is_none() && !self.is_refused();
        (is_voting && !self.is_fenced_off(Some(Era::of(vote.leader_id.term)))).then_some(vote)
    }

    /// Whether the follower and this leader are a majority with one vote, while the voters are not being changed. If so, this node's cluster state holds
    /// everything that was committed before the follower's read began.
    pub(super) async fn is_confirmed_by(&self, raft: &Raft, Follower { node, vote }: Follower) -> bool {
        let both = BTreeSet::from([self.context.me, node]);
        let are_a_majority = move |state: &RaftState<Types>| {
            let configs = state.membership_state.effective().membership().get_joint_config();
            matches!(&configs[..], [voters] if 2 * voters.intersection(&both).count() > voters.len())
        };
        // This is openraft's only way to wait for all that is committed without sending heartbeats. It also demands
        // a lease, on which nothing here relies.
        let without_heartbeats = LinearizerOption::new(None, false).with_wait_timeout(Duration::ZERO);
        raft.with_raft_state(are_a_majority).await.unwrap_or(false)
            && raft.ensure_linearizable(without_heartbeats).await.is_ok()
            && self.vote_in_force() == Some(vote)
    }
}
