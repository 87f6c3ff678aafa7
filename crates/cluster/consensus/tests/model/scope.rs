//! The bounds of one model check, and who votes at each stage of it.

use std::collections::BTreeSet;

use tideline_model::NodeId;

/// The rules of recovery. To show that one is needed, the modelled nodes misreport or skip a step, so the
/// production code needs no switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AllowForOldDisks,
    CountEmptyDisks,
    FoundOnce,
    Reserve,
    Fence,
    ReadLogsAfterFence,
    VoteAboveTarget,
    CampaignAboveTarget,
    AskOutgoingVoters,
    AskIncomingVoters,
    RecordChanges,
    CountEveryDoubtfulVoter,
    NoteWhereTheLogEnds,
    NameTheCluster,
    CallTheRoll,
    AbandonOldSnapshots,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    Same,
    /// A copy of the disk from just after the cluster was founded.
    Old,
    Empty,
    /// Like `Old`, but the marks go back too.
    OldWithMarks,
    /// A new machine, which has neither data nor marks.
    Replaced,
    /// The disk of another cluster, whose log has higher terms.
    Foreign,
    /// The disk that the node lost at an earlier restart, with its whole log in a snapshot if that was committed.
    Found,
}

/// A set of nodes, with a bit for each.
pub type Nodes = u8;

/// How many changes of members a log holds. At an even stage one group votes; at an odd one, both
/// that group and the next.
pub type Stage = usize;

#[derive(Clone, Copy)]
pub struct Scope {
    /// The founding voters, and each group that may succeed them. Those yet to vote are learners.
    pub groups: &'static [Nodes],
    /// If this is false, the later groups only supply learners.
    pub changes_voters: bool,
    /// The restarts that may happen, each at most once and in this order.
    pub restarts: &'static [(usize, Disk)],
    /// Whether a voter may forget while another has yet to catch up, whatever their disks.
    pub overlapping: bool,
    pub candidates: &'static [usize],
    pub campaigns: u8,
    /// The sets of nodes that a round of recovery may reach in one step. If there are none, a round reaches
    /// one node at a time, and any other step may come in between.
    pub rounds: &'static [Nodes],
    /// A node that keeps running, and knows of every commit, when all the restarts happen in one step.
    pub witness: Option<usize>,
    /// Whether an operator forces every recovery until the cluster has committed something in a new lineage.
    pub forced: bool,
    /// Whether a roll call has vouched for the voters in every recovery.
    pub is_vouched_for: bool,
    pub without: Option<Rule>,
}

impl Scope {
    pub fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// A note of where a log ended may be missing, and it would make up for three other rules. So only the
    /// scopes in which several voters forget at once may rely on it.
    pub fn keeps_marks(&self) -> bool {
        self.overlapping && self.keeps(Rule::NoteWhereTheLogEnds)
    }

    pub fn node_count(&self) -> usize {
        self.members(0).count_ones() as usize
    }

    pub fn last_stage(&self) -> Stage {
        if self.changes_voters { 2 * (self.groups.len() - 1) } else { 0 }
    }

    pub fn voting_groups(&self, stage: Stage) -> &[Nodes] {
        &self.groups[stage / 2..=stage.div_ceil(2)]
    }

    pub fn voters(&self, stage: Stage) -> Nodes {
        union(self.voting_groups(stage))
    }

    pub fn members(&self, stage: Stage) -> Nodes {
        union(&self.groups[stage / 2..])
    }

    pub fn is_majority(&self, nodes: Nodes, stage: Stage) -> bool {
        self.voting_groups(stage).iter().all(|group| (nodes & group).count_ones() > group.count_ones() / 2)
    }
}

fn union(groups: &[Nodes]) -> Nodes {
    groups.iter().fold(0, |all, group| all | group)
}

pub fn has(nodes: Nodes, node: usize) -> bool {
    nodes >> node & 1 == 1
}

pub fn each(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..Nodes::BITS as usize).filter(move |&node| has(nodes, node))
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u32 + 1)
}

pub fn ids(nodes: Nodes) -> BTreeSet<NodeId> {
    each(nodes).map(id).collect()
}
