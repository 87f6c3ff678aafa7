//! One node of the model, and what it tells a voter that recovers.

use tideline_consensus::recovery::{Ask, Era, Floor, Memory, Report, Reports, Tip};
use tideline_model::NodeId;

use crate::scope::{Nodes, Rule, Scope, Stage, ids};

/// A term and its candidate, ordered as in openraft.
pub type Vote = (u64, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub vote: Vote,
    /// Tells apart two leaders with one vote, whose entries Raft would confuse.
    pub reign: usize,
    pub stage: Stage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub vote: Vote,
    pub reserved: Era,
    pub whole: bool,
    pub log: Vec<Entry>,
}

impl Store {
    pub fn founded() -> Self {
        Self { whole: true, log: vec![Entry::default()], ..Self::default() }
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
    Recovering(Ask, Reports),
    Follower,
    /// With those who have granted their votes.
    Candidate(Nodes),
    /// With those who have acknowledged its last entry.
    Leader(Nodes),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub store: Store,
    /// The least that it can be. A real node also raises it on hearsay, which only refuses more.
    pub mark: Tip,
    pub role: Role,
    pub floor: Option<Floor>,
    /// Used only when [`Rule::ReadLogsAfterFence`] is out.
    pub surveyed_tip: Option<Tip>,
}

impl Node {
    pub fn new(store: Store, mark: Tip, role: Role) -> Self {
        Self { store, mark, role, floor: None, surveyed_tip: None }
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.role, Role::Recovering(..))
    }

    pub fn admits(&self, log: Option<Tip>) -> bool {
        self.floor.is_none_or(|floor| floor.admits(log))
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
        if self.admits(self.store.tip()) {
            (self.floor, self.store.whole) = (None, true);
        }
    }

    /// A change of members is only proposed once the one before it is committed.
    pub fn mark_the_change_before_last(&mut self) {
        let committed = self.store.start_of(self.store.stage().saturating_sub(1));
        self.mark = self.mark.max(self.store.tip_at(committed));
    }

    pub fn memory(&self) -> Memory {
        match (self.is_running() && self.floor.is_none(), self.store.whole) {
            (true, _) => Memory::Sound,
            (false, true) => Memory::Doubtful,
            (false, false) => Memory::Lost,
        }
    }

    pub fn answer(&mut self, ask: Ask, scope: &Scope) -> Report {
        let (mut claimed_reserve, mut claimed_fence) = (Era(0), Era(0));
        match ask {
            Ask::Survey if !scope.keeps(Rule::ReadLogsAfterFence) => self.surveyed_tip = self.store.tip(),
            Ask::Survey => {}
            Ask::Reserve(era) if !scope.keeps(Rule::Reserve) => claimed_reserve = era,
            Ask::Reserve(era) => self.store.reserved = self.store.reserved.max(era),
            Ask::Fence(era) if !scope.keeps(Rule::Fence) => claimed_fence = era,
            Ask::Fence(era) => self.raise_vote((era.first_term(), 0)),
        }
        let groups = match scope.voting_groups(self.store.stage()) {
            [_, incoming] if !scope.keeps(Rule::AskOutgoingVoters) => vec![*incoming],
            [outgoing, _] if !scope.keeps(Rule::AskIncomingVoters) => vec![*outgoing],
            groups => groups.to_vec(),
        };
        Report {
            mark: match scope.without {
                Some(Rule::FoundOnce) => None,
                Some(Rule::MarkChanges) => Some(Tip::FIRST),
                _ => Some(self.mark),
            },
            memory: match self.memory() {
                Memory::Doubtful if !scope.keeps(Rule::DoubtOldDisks) => Memory::Sound,
                Memory::Lost if !scope.keeps(Rule::CountEmptyDisks) => Memory::Doubtful,
                memory => memory,
            },
            reserved: self.store.reserved.max(claimed_reserve),
            fenced: Era::of(self.store.vote.0).max(claimed_fence),
            tip: self.surveyed_tip.or(self.store.tip()),
            learners: ids(groups.iter().fold(scope.members(self.store.stage()), |rest, group| rest & !group)),
            configs: groups.into_iter().map(ids).collect(),
        }
    }
}
