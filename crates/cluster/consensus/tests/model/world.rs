//! Runs the production code for recovery over a simplified Raft.
//!
//! Raft is reduced to votes, logs and majorities. Each leader adds one entry, and one more for each step of a
//! change of voters, and gives a follower its whole log in one step. A message takes effect either when it is
//! sent or never. A candidate or a leader counts a reply for good, even after the node that sent it has forgotten it.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tideline_consensus::recovery::{
    Answer, Attendance, Circumstances, Integrity, RecoveryRequest, RecoveryStep, RollCall, Tip, VoterReport,
    VoterReports,
};
use tideline_model::Lineage;
use tideline_state::Roll;

use crate::node::{Entry, Node, Role, Store};
use crate::scope::{Disk, Nodes, Rule, Scope, Stage, each, has, id, ids};

pub const SAFE: &str = "no committed entry is lost";
pub const RECOVERS: &str = "a node that forgot takes part in a commit of the last group of voters";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    restarts: usize,
    campaigns: u8,
    /// Each leader's log when it was elected.
    elected: BTreeSet<Vec<Entry>>,
    committed: BTreeSet<Vec<Entry>>,
    has_recovered: bool,
    /// Whether some node has acknowledged a log that it doesn't hold.
    has_forked: bool,
    /// The last disk that was lost, if the scope may find it again.
    lost_disk: Option<Store>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart,
    /// A recovering node's request reaches these nodes.
    Ask(usize, Nodes),
    Campaign(usize),
    /// A candidate's or leader's request reaches another node.
    Send(usize, usize),
    /// A leader proposes the next stage.
    Change(usize),
}

impl Scope {
    fn restart_together(&self, world: &mut World, witness: usize) -> Option<()> {
        let is_seen = |log: &Vec<Entry>| world.nodes[witness].witnessed >= tip_of(log);
        world.committed.iter().all(is_seen).then_some(())?;
        self.restarts.iter().try_for_each(|_| self.restart(world))
    }

    fn restart(&self, world: &mut World) -> Option<()> {
        let &(node, disk) = self.restarts.get(world.restarts)?;
        // The fault model: while a voter with an old disk is catching up, no other voter may have forgotten
        // anything. Former voters are exempt, since they never catch up.
        let counts = |node, disk| disk != Disk::Same && has(self.members(world.committed_stage()), node);
        let is_behind = |&&(other, disk): &&(usize, Disk)| {
            other != node && counts(other, disk) && world.nodes[other].integrity() != Integrity::Verified
        };
        let mut behind = self.restarts[..world.restarts].iter().filter(is_behind);
        if !self.overlapping
            && counts(node, disk)
            && behind.any(|&(_, earlier)| earlier == Disk::Old || disk == Disk::Old)
        {
            return None;
        }
        if disk == Disk::Found && world.lineage() == Lineage(0) {
            return None;
        }
        let node = &mut world.nodes[node];
        let store = match disk {
            Disk::Foreign => Store::foreign(),
            Disk::Found => world.lost_disk.take()?,
            Disk::Same => node.store.clone(),
            Disk::Old | Disk::OldWithMarks => Store::founded(),
            Disk::Empty | Disk::Replaced => Store::default(),
        };
        if self.forced && disk == Disk::Empty {
            let compacted = if world.committed.contains(&node.store.log) { node.store.log.len() } else { 0 };
            world.lost_disk = Some(Store { compacted, ..node.store.clone() });
        }
        let (membership, held) = match disk {
            Disk::OldWithMarks => (Some(Tip::FIRST), None),
            Disk::Replaced => (None, None),
            _ => (node.committed_membership, node.store.tip().max(node.forgotten)),
        };
        *node = Node::new(store, membership, Role::Recovering(RecoveryRequest::Survey, VoterReports::new()));
        node.forgotten = held.filter(|_| held > node.store.tip());
        world.restarts += 1;
        Some(())
    }

    fn ask(&self, world: &mut World, asker: usize, reached: Nodes) -> Option<()> {
        let Role::Recovering(ask, mut reports) = world.nodes[asker].role.clone() else { return None };
        for node in each(reached) {
            if self.is_ignored(&world.nodes[node], &world.nodes[asker]) {
                continue;
            }
            if reports.insert(id(node), world.nodes[node].answer(ask, self)).is_some() {
                return None;
            }
        }
        if !self.keeps(Rule::CountEveryDoubtfulVoter) {
            let mut doubtful: Vec<_> =
                reports.values_mut().filter(|it| it.integrity != Integrity::Verified).collect();
            doubtful.sort_by_key(|report| report.integrity != Integrity::Lost);
            doubtful.into_iter().skip(1).for_each(|report| report.integrity = Integrity::Verified);
        }
        let mut recovery = world.nodes[asker].recovery(asker, self);
        recovery.forced = self.forced && world.lineage() == Lineage(0);
        // The model keeps no earlier round's change of members, so it believes this round's at once.
        recovery.changed = reports.values().filter_map(|report| report.committed_membership).max();
        let step = recovery.next(ask, &reports).filter(|_| self.passes_roll_call(ask, &reports));
        recovery.remember(ask, &reports);
        let is_open = self.rounds.is_empty() && reports.len() < self.node_count();
        let node = &mut world.nodes[asker];
        node.witnessed = recovery.witnessed;
        node.surveyed =
            recovery.first_surveyed.filter(|_| self.forced).map(|first| (first, recovery.surveyed));
        node.role = match step {
            None if is_open => Role::Recovering(ask, reports),
            // A node that is not a member starts again, as a real one does whenever another node treats it as a member.
            None | Some(RecoveryStep::Outside) => Role::Recovering(ask, VoterReports::new()),
            Some(RecoveryStep::Ask(next)) => Role::Recovering(next, VoterReports::new()),
            Some(RecoveryStep::Draw(_) | RecoveryStep::Found(_)) => {
                node.store = Store::founded();
                Role::Recovering(RecoveryRequest::Survey, VoterReports::new())
            }
            Some(RecoveryStep::Start(target)) => {
                node.committed_membership.get_or_insert(Tip::FIRST);
                node.standing.end_recovery(target, false, BTreeSet::new());
                if self.keeps(Rule::AbandonOldSnapshots) {
                    node.check_log(asker, target);
                }
                node.settle();
                Role::Follower
            }
        };
        Some(())
    }

    fn are_strangers(&self, one: &Node, other: &Node) -> bool {
        one.store.is_foreign != other.store.is_foreign && self.keeps(Rule::NameTheCluster)
    }

    /// A node whose answer to a survey is of another cluster is asked nothing further.
    fn is_ignored(&self, node: &Node, asker: &Node) -> bool {
        let report = node.clone().answer(RecoveryRequest::Survey, self);
        let answer = Answer { cluster: node.store.cluster(), ..answer_with(report) };
        self.keeps(Rule::NameTheCluster) && !answer.may_be_of(asker.store.cluster())
    }

    /// Only a scope with a witness has a roll call. All other nodes are excused, so the other rules must hold
    /// without them.
    fn passes_roll_call(&self, ask: RecoveryRequest, reports: &VoterReports) -> bool {
        let is_due = ask == RecoveryRequest::Survey && self.keeps(Rule::CallTheRoll);
        let Some(witness) = self.witness.filter(|_| is_due) else { return true };
        let mut call = RollCall::default();
        for (&node, report) in reports {
            let mut roll = Roll::default();
            roll.at.0 = 1;
            roll.nodes.extend(each(self.members(0)).map(|node| (id(node), String::new())));
            call.hear(node, &Answer { roll: Some(roll.into()), ..answer_with(report.clone()) });
        }
        let excused = ids(self.members(0) & !(1 << witness));
        let attendance = call.call(reports, &Circumstances { excused, ..Circumstances::default() });
        !matches!(attendance, Attendance::Lacking(_))
    }

    fn campaign(&self, world: &mut World, candidate: usize) -> Option<()> {
        let node = &mut world.nodes[candidate];
        let is_fit = node.is_reached_by(node.store.tip()) || !self.keeps(Rule::CampaignAboveTarget);
        // A node may campaign until it knows that its removal is committed, and after a restart it may not know.
        let stage = node.store.log.last()?.stage;
        let is_voter = has(self.voters(stage) | self.voters(stage.saturating_sub(1)), candidate);
        if !node.is_running() || !is_fit || !is_voter || world.campaigns == self.campaigns {
            return None;
        }
        node.store.vote = (node.store.vote.0 + 1, id(candidate).0 as u8);
        node.role = Role::Candidate(1 << candidate);
        world.campaigns += 1;
        Some(())
    }

    fn send(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let [sender, receiver] = world.nodes.get_disjoint_mut([from, to]).ok()?;
        let vote = sender.store.vote;
        let tip = sender.store.tip();
        let stage = sender.store.stage();
        if !receiver.is_running() || receiver.store.vote > vote || self.are_strangers(sender, receiver) {
            return None;
        }
        receiver.raise_vote(vote);
        let may_vote = tip >= receiver.store.tip()
            && (receiver.is_reached_by(tip) || !self.keeps(Rule::VoteAboveTarget));
        match &mut sender.role {
            Role::Candidate(grants) if may_vote && has(self.voters(stage), to) => {
                *grants |= 1 << to;
                if self.is_majority(*grants, stage) {
                    sender.role = Role::Leader(1 << from);
                    sender.store.log.push(Entry { vote, leader_epoch: world.elected.len(), stage });
                    world.elected.insert(sender.store.log.clone());
                }
            }
            Role::Leader(acks) if has(self.members(stage), to) => {
                *acks |= 1 << to;
                receiver.store.follow(&sender.store);
                world.has_forked |= receiver.store.log != sender.store.log;
                receiver.record_the_change_before_last();
                receiver.settle();
                if self.is_majority(*acks, stage) {
                    world.committed.insert(sender.store.log.clone());
                    if self.witness == Some(to) {
                        receiver.witnessed = tip;
                    }
                    let restarts = &self.restarts[..world.restarts];
                    let forgot = restarts.iter().any(|&(node, disk)| node == to && disk != Disk::Same);
                    world.has_recovered |= forgot && stage == self.last_stage();
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn change(&self, world: &mut World, leader: usize) -> Option<()> {
        let node = &mut world.nodes[leader];
        let last = *node.store.log.last().filter(|last| last.stage < self.last_stage())?;
        let last_change = &node.store.log[..=node.store.start_of(last.stage)];
        world.committed.iter().find(|log| log.starts_with(last_change))?;
        node.store.log.push(Entry { stage: last.stage + 1, ..last });
        node.record_the_change_before_last();
        node.role = Role::Leader(1 << leader);
        Some(())
    }
}

fn answer_with(report: VoterReport) -> Answer {
    Answer { report, cluster: None, roll: None, is_roll_whole: false, newest_note: Some(Default::default()) }
}

fn tip_of(log: &[Entry]) -> Option<Tip> {
    Store { log: log.to_vec(), ..Store::default() }.tip()
}

impl World {
    fn committed_stage(&self) -> Stage {
        self.committed.iter().flatten().map(|entry| entry.stage).max().unwrap_or(0)
    }

    /// The latest lineage in which anything was committed.
    fn lineage(&self) -> Lineage {
        self.committed.iter().flatten().map(|entry| entry.lineage()).max().unwrap_or_default()
    }

    /// Every later leader has what was committed, and no two committed logs disagree. Only if an operator has
    /// `forced` the recoveries may a lineage give up the commits of earlier ones.
    fn is_safe(&self, forced: bool) -> bool {
        let author =
            |log: &[Entry]| log.last().map(|last| (last.vote, last.leader_epoch)).unwrap_or_default();
        let lineage = |log: &[Entry]| log.last().map(|last| last.lineage());
        !self.has_forked
            && self.committed.iter().all(|committed| {
                let is_kin = |log: &&Vec<Entry>| !forced || lineage(log) == lineage(committed);
                let is_earlier =
                    |log| author(log).0 < author(committed).0 || author(log) == author(committed);
                let agrees = |log| is_earlier(log) && committed.starts_with(log);
                self.elected.iter().filter(is_kin).all(|log| log.starts_with(committed) || is_earlier(log))
                    && self
                        .committed
                        .iter()
                        .filter(is_kin)
                        .all(|log| log.starts_with(committed) || agrees(log))
            })
    }
}

impl Model for Scope {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let nodes = vec![Node::new(Store::founded(), Some(Tip::FIRST), Role::Follower); self.node_count()];
        vec![World {
            nodes,
            restarts: 0,
            campaigns: 0,
            elected: Default::default(),
            committed: Default::default(),
            has_recovered: false,
            has_forked: false,
            lost_disk: None,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.push(Action::Restart);
        actions.extend(self.candidates.iter().copied().map(Action::Campaign));
        for (from, node) in world.nodes.iter().enumerate() {
            let everyone = 0..world.nodes.len();
            match node.role {
                Role::Follower => {}
                Role::Recovering(..) if self.rounds.is_empty() => {
                    actions.extend(everyone.map(|to| Action::Ask(from, 1 << to)))
                }
                Role::Recovering(..) => {
                    actions.extend(self.rounds.iter().map(|&reached| Action::Ask(from, reached)))
                }
                Role::Candidate(_) => actions.extend(everyone.map(|to| Action::Send(from, to))),
                Role::Leader(_) => {
                    actions.extend(everyone.map(|to| Action::Send(from, to)).chain([Action::Change(from)]))
                }
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Restart => match self.witness {
                Some(witness) => self.restart_together(&mut world, witness),
                None => self.restart(&mut world),
            },
            Action::Ask(asker, reached) => self.ask(&mut world, asker, reached),
            Action::Campaign(candidate) => self.campaign(&mut world, candidate),
            Action::Send(from, to) => self.send(&mut world, from, to),
            Action::Change(leader) => self.change(&mut world, leader),
        }?;
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |scope: &Scope, world: &World| world.is_safe(scope.forced));
        let recovers = Property::sometimes(RECOVERS, |_, world: &World| world.has_recovered);
        if self.without.is_some() { vec![safe] } else { vec![safe, recovers] }
    }
}
