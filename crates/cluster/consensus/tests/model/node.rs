//! One node of the model, and what it tells a voter that recovers.

use tideline_consensus::disks::{DataRecord, DiskVerdict, Heard, Identity, LogRecord, judge};
use tideline_consensus::recovery::{
    Era, Founding, Integrity, Recovery, RecoveryRequest, RecoveryTarget, Standing, Tip, VoterReport,
    VoterReports,
};
use tideline_model::{Lineage, NodeId, Version};
use tideline_state::ClusterId;

use crate::scope::{Nodes, Rule, Scope, Stage, id, ids};

/// All foundings are alike here. The model in `founding.rs` tells them apart.
const FOUNDING: Founding = Founding { cluster: ClusterId(1), version: Version::V5 };

/// A term and its candidate, ordered as in openraft.
pub type Vote = (u64, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub vote: Vote,
    /// Tells apart two leaders that had the same vote, whose entries Raft would confuse.
    pub leader_epoch: usize,
    pub stage: Stage,
}

impl Entry {
    pub fn lineage(self) -> Lineage {
        Era::of(self.vote.0).lineage()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub vote: Vote,
    pub reserved: Era,
    pub whole: bool,
    pub log: Vec<Entry>,
    /// How many entries are in a snapshot, which Raft never questions.
    pub compacted: usize,
    pub is_foreign: bool,
}

impl Store {
    pub fn founded() -> Self {
        Self { whole: true, log: vec![Entry::default()], ..Self::default() }
    }

    pub fn foreign() -> Self {
        let vote = (9, 1);
        let log = vec![Entry::default(), Entry { vote, leader_epoch: usize::MAX, stage: 0 }];
        Self { vote, log, is_foreign: true, ..Self::founded() }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        Some(if self.is_foreign { ClusterId(2) } else { FOUNDING.cluster })
    }

    /// Takes a leader's log, except for the entries that are in the snapshot.
    pub fn follow(&mut self, leader: &Store) {
        self.log.truncate(self.compacted);
        self.log.extend(leader.log.iter().skip(self.compacted));
    }

    pub fn tip(&self) -> Option<Tip> {
        Some(self.tip_at(self.log.len().checked_sub(1)?))
    }

    fn tip_at(&self, index: usize) -> Tip {
        let (term, leader) = self.log[index].vote;
        Tip { term, leader: NodeId(leader.into()), index: index as u64 }
    }

    pub fn stage(&self) -> Stage {
        self.log.last().map_or(0, |entry| entry.stage)
    }

    /// The index of the entry that began `stage`.
    pub fn start_of(&self, stage: Stage) -> usize {
        self.log.partition_point(|entry| entry.stage < stage)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Recovering(RecoveryRequest, VoterReports),
    Follower,
    /// Holds the nodes that have granted their votes.
    Candidate(Nodes),
    /// Holds the nodes that have acknowledged its last entry.
    Leader(Nodes),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub store: Store,
    /// The oldest value that the bootstrap state can have. A real node also raises it from announcements,
    /// which can only make recoveries refuse more.
    pub committed_membership: Option<Tip>,
    /// Where the log ended before the disk lost some of it, as the marks show.
    pub forgotten: Option<Tip>,
    pub role: Role,
    pub standing: Standing,
    /// Used only when [`Rule::ReadLogsAfterFence`] is out.
    pub surveyed_tip: Option<Tip>,
    /// The last commit that the scope's witness has seen, or that a recovery has heard of from it.
    pub witnessed: Option<Tip>,
    /// What a forced recovery remembers of its first and its last survey.
    pub surveyed: Option<(Lineage, Lineage)>,
}

impl Node {
    pub fn new(store: Store, committed_membership: Option<Tip>, role: Role) -> Self {
        let mut standing = Standing::default();
        if role == Role::Follower {
            standing.reach_target();
        }
        Self {
            store,
            committed_membership,
            forgotten: None,
            role,
            standing,
            surveyed_tip: None,
            witnessed: None,
            surveyed: None,
        }
    }

    pub fn recovery(&self, me: usize, scope: &Scope) -> Recovery {
        Recovery {
            is_asked: true,
            me: id(me),
            seeds: ids(scope.groups[0]),
            is_vouched_for: scope.is_vouched_for,
            witnessed: self.witnessed,
            first_surveyed: self.surveyed.map(|(first, _)| first),
            surveyed: self.surveyed.map(|(_, last)| last).unwrap_or_default(),
            ..Recovery::default()
        }
    }

    /// Quarantines the log if that is the program's verdict.
    pub fn check_log(&mut self, me: usize, target: RecoveryTarget) {
        let (cluster, implies_commits) = (self.store.cluster(), self.store.compacted > 0);
        let log = self.store.tip().map(|tip| LogRecord { tip, founded_as: cluster, implies_commits });
        let data = DataRecord { identity: Identity { node: id(me), cluster }, log, replicas: None };
        if let DiskVerdict::Quarantine { .. } = judge(id(me), &data, None, Heard::Voters(target)) {
            self.store = Store { vote: self.store.vote, reserved: self.store.reserved, ..Store::default() };
        }
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.role, Role::Recovering(..))
    }

    pub fn is_reached_by(&self, log: Option<Tip>) -> bool {
        self.standing.may_support(log)
    }

    pub fn raise_vote(&mut self, vote: Vote) {
        if vote > self.store.vote {
            self.store.vote = vote;
            if self.is_running() {
                self.role = Role::Follower;
            }
        }
    }

    pub fn settle(&mut self) {
        if self.is_reached_by(self.store.tip()) {
            self.standing.reach_target();
            self.store.whole = true;
            self.forgotten = None;
        }
    }

    /// A change of members is only proposed once the one before it is committed.
    pub fn record_the_change_before_last(&mut self) {
        let committed = self.store.start_of(self.store.stage().saturating_sub(1));
        self.committed_membership = self.committed_membership.max(Some(self.store.tip_at(committed)));
    }

    pub fn integrity(&self) -> Integrity {
        self.standing.integrity(self.store.whole)
    }

    pub fn answer(&mut self, ask: RecoveryRequest, scope: &Scope) -> VoterReport {
        let mut claimed_reserve = Era(0);
        let mut claimed_fence = Era(0);
        match ask {
            RecoveryRequest::Survey if !scope.keeps(Rule::ReadLogsAfterFence) => {
                self.surveyed_tip = self.store.tip()
            }
            RecoveryRequest::Survey => {}
            RecoveryRequest::Reserve(era) if !scope.keeps(Rule::Reserve) => claimed_reserve = era,
            RecoveryRequest::Reserve(era) => self.store.reserved = self.store.reserved.max(era),
            RecoveryRequest::Fence(era) if !scope.keeps(Rule::Fence) => claimed_fence = era,
            RecoveryRequest::Fence(era) => self.raise_vote((era.first_term(), 0)),
        }
        let groups = match scope.voting_groups(self.store.stage()) {
            [_, incoming] if !scope.keeps(Rule::AskOutgoingVoters) => vec![*incoming],
            [outgoing, _] if !scope.keeps(Rule::AskIncomingVoters) => vec![*outgoing],
            groups => groups.to_vec(),
        };
        VoterReport {
            committed_membership: match scope.without {
                Some(Rule::FoundOnce) => None,
                Some(Rule::RecordChanges) => Some(Tip::FIRST),
                _ => self.committed_membership,
            },
            integrity: match self.integrity() {
                Integrity::Unverified if !scope.keeps(Rule::AllowForOldDisks) => Integrity::Verified,
                Integrity::Lost if !scope.keeps(Rule::CountEmptyDisks) => Integrity::Unverified,
                integrity => integrity,
            },
            reserved: self.store.reserved.max(claimed_reserve),
            fenced: Era::of(self.store.vote.0).max(claimed_fence),
            tip: self.surveyed_tip.or(self.store.tip()),
            learners: ids(groups.iter().fold(scope.members(self.store.stage()), |rest, group| rest & !group)),
            configs: groups.into_iter().map(ids).collect(),
            witnessed: self.witnessed,
            forgotten: self.forgotten.filter(|_| scope.keeps_marks()),
            founding: self.store.tip().map(|_| FOUNDING),
            cannot_vote: false,
            supports: FOUNDING.version,
        }
    }
}
