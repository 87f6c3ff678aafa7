//! The production recovery over an abstract Raft.
//!
//! Raft is cut down to votes, logs and majorities: each leader adds one entry, and gives a follower
//! its whole log in one step. A message takes effect when it is sent or never; but a candidate or
//! leader counts a reply for good, even after its sender has forgotten it. The voters never change.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tideline_consensus::recovery::{Ask, Era, Floor, Memory, Recovery, Report, Reports, Step, Tip};
use tideline_model::NodeId;

pub const SAFE: &str = "no committed entry is lost";
pub const RECOVERS: &str = "a node that forgot takes part in a commit";

/// A rule is taken out by making the nodes around the production code lie or shirk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    DoubtOldDisks,
    CountEmptyDisks,
    FoundOnce,
    Reserve,
    Fence,
    ReadLogsAfterFence,
    VoteAboveFloor,
    CampaignAboveFloor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    Same,
    /// As it was just after the founding.
    Old,
    Empty,
}

/// The bounds of one search.
#[derive(Clone, Copy)]
pub struct Scope {
    pub voters: usize,
    /// Each may happen once, in this order.
    pub restarts: &'static [(usize, Disk)],
    pub candidates: &'static [usize],
    pub campaigns: u8,
    /// The sets of nodes, as bits, that a round of recovery may reach in one step. If there are
    /// none, it reaches one node at a time, and any other step may come between.
    pub rounds: &'static [u8],
    pub without: Option<Rule>,
}

/// A term and its candidate, ordered as in openraft.
type Vote = (u64, u8);
/// Who wrote an entry, and in which campaign, which tells apart two that Raft would confuse.
type Log = Vec<(Vote, u8)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    vote: Vote,
    reserved: Era,
    whole: bool,
    log: Log,
}

impl Store {
    fn founded() -> Self {
        Self { whole: true, log: vec![((0, 0), 0)], ..Self::default() }
    }

    fn tip(&self) -> Option<Tip> {
        let &((term, leader), _) = self.log.last()?;
        Some(Tip { term, leader: NodeId(leader.into()), index: self.log.len() as u64 - 1 })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Recovering(Ask, Reports),
    Follower,
    /// With a bit for each node that has granted its vote.
    Candidate(u8),
    /// With a bit for each node that has acknowledged its entry.
    Leader(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    store: Store,
    role: Role,
    floor: Option<Floor>,
    /// Used only when [`Rule::ReadLogsAfterFence`] is out.
    surveyed_tip: Option<Tip>,
}

impl Node {
    fn is_running(&self) -> bool {
        !matches!(self.role, Role::Recovering(..))
    }

    fn admits(&self, log: Option<Tip>) -> bool {
        self.floor.is_none_or(|floor| floor.admits(log))
    }

    fn raise_vote(&mut self, vote: Vote) {
        if vote > self.store.vote {
            self.store.vote = vote;
            if self.is_running() {
                self.role = Role::Follower;
            }
        }
    }

    fn settle(&mut self) {
        if self.admits(self.store.tip()) {
            (self.floor, self.store.whole) = (None, true);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    restarts: usize,
    campaigns: u8,
    /// Each leader's log, and whether it was committed.
    reigns: BTreeSet<(Vote, Log, bool)>,
    has_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart,
    /// A recovering node's request reaches the nodes whose bits are set.
    Ask(usize, u8),
    Campaign(usize),
    /// A candidate's or leader's request reaches another node.
    Send(usize, usize),
}

fn id(node: usize) -> NodeId {
    NodeId(node as u32 + 1)
}

impl Scope {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_majority(&self, nodes: u8) -> bool {
        nodes.count_ones() as usize > self.voters / 2
    }

    fn restart(&self, world: &mut World) -> Option<()> {
        let &(node, disk) = self.restarts.get(world.restarts)?;
        // The fault model: an old disk is the only one that has forgotten, until it has caught up.
        let is_behind = |&&(other, disk): &&(usize, Disk)| {
            other != node && disk != Disk::Same && self.memory(&world.nodes[other]) != Memory::Sound
        };
        let mut behind = self.restarts[..world.restarts].iter().filter(is_behind);
        if disk != Disk::Same && behind.any(|&(_, earlier)| earlier == Disk::Old || disk == Disk::Old) {
            return None;
        }
        let store = match disk {
            Disk::Same => world.nodes[node].store.clone(),
            Disk::Old => Store::founded(),
            Disk::Empty => Store::default(),
        };
        let role = Role::Recovering(Ask::Survey, Reports::new());
        world.nodes[node] = Node { store, role, floor: None, surveyed_tip: None };
        world.restarts += 1;
        Some(())
    }

    fn memory(&self, node: &Node) -> Memory {
        match (node.is_running() && node.floor.is_none(), node.store.whole) {
            (true, _) => Memory::Sound,
            (false, true) => Memory::Doubtful,
            (false, false) => Memory::Lost,
        }
    }

    fn answer(&self, node: &mut Node, ask: Ask) -> Report {
        let (mut claimed_reserve, mut claimed_fence) = (Era(0), Era(0));
        match ask {
            Ask::Survey if !self.keeps(Rule::ReadLogsAfterFence) => node.surveyed_tip = node.store.tip(),
            Ask::Survey => {}
            Ask::Reserve(era) if !self.keeps(Rule::Reserve) => claimed_reserve = era,
            Ask::Reserve(era) => node.store.reserved = node.store.reserved.max(era),
            Ask::Fence(era) if !self.keeps(Rule::Fence) => claimed_fence = era,
            Ask::Fence(era) => node.raise_vote((era.first_term(), 0)),
        }
        Report {
            mark: self.keeps(Rule::FoundOnce).then_some(Tip::FIRST),
            memory: match self.memory(node) {
                Memory::Doubtful if !self.keeps(Rule::DoubtOldDisks) => Memory::Sound,
                Memory::Lost if !self.keeps(Rule::CountEmptyDisks) => Memory::Doubtful,
                memory => memory,
            },
            reserved: node.store.reserved.max(claimed_reserve),
            fenced: Era::of(node.store.vote.0).max(claimed_fence),
            tip: node.surveyed_tip.or(node.store.tip()),
            configs: vec![(0..self.voters).map(id).collect()],
            learners: BTreeSet::new(),
        }
    }

    fn ask(&self, world: &mut World, asker: usize, reached: u8) -> Option<()> {
        let Role::Recovering(ask, mut reports) = world.nodes[asker].role.clone() else { return None };
        for node in (0..self.voters).filter(|node| reached >> node & 1 == 1) {
            if reports.insert(id(node), self.answer(&mut world.nodes[node], ask)).is_some() {
                return None;
            }
        }
        let recovery = Recovery { me: id(asker), seeds: (0..self.voters).map(id).collect(), forced: false };
        let node = &mut world.nodes[asker];
        node.role = match recovery.next(ask, &reports) {
            None if self.rounds.is_empty() && reports.len() < self.voters => Role::Recovering(ask, reports),
            None => Role::Recovering(ask, Reports::new()),
            Some(Step::Ask(next)) => Role::Recovering(next, Reports::new()),
            Some(Step::Found) => {
                node.store = Store::founded();
                Role::Recovering(Ask::Survey, Reports::new())
            }
            Some(Step::Outside) => unreachable!("every node is a voter"),
            Some(Step::Start(floor)) => {
                node.floor = Some(floor);
                node.settle();
                Role::Follower
            }
        };
        Some(())
    }

    fn campaign(&self, world: &mut World, candidate: usize) -> Option<()> {
        let node = &mut world.nodes[candidate];
        let is_fit = node.admits(node.store.tip()) || !self.keeps(Rule::CampaignAboveFloor);
        if !node.is_running() || !is_fit || node.store.log.is_empty() || world.campaigns == self.campaigns {
            return None;
        }
        node.store.vote = (node.store.vote.0 + 1, id(candidate).0 as u8);
        node.role = Role::Candidate(1 << candidate);
        world.campaigns += 1;
        Some(())
    }

    fn send(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let [sender, receiver] = world.nodes.get_disjoint_mut([from, to]).ok()?;
        let (vote, tip) = (sender.store.vote, sender.store.tip());
        if !receiver.is_running() || receiver.store.vote > vote {
            return None;
        }
        receiver.raise_vote(vote);
        let may_vote =
            tip >= receiver.store.tip() && (receiver.admits(tip) || !self.keeps(Rule::VoteAboveFloor));
        match &mut sender.role {
            Role::Candidate(grants) if may_vote => {
                *grants |= 1 << to;
                if self.is_majority(*grants) {
                    sender.role = Role::Leader(1 << from);
                    sender.store.log.push((vote, world.reigns.len() as u8));
                    world.reigns.insert((vote, sender.store.log.clone(), false));
                }
            }
            Role::Leader(acks) => {
                *acks |= 1 << to;
                receiver.store.log.clone_from(&sender.store.log);
                receiver.settle();
                if self.is_majority(*acks) {
                    world.reigns.insert((vote, sender.store.log.clone(), true));
                    world.has_recovered |= self.restarts[..world.restarts]
                        .iter()
                        .any(|&(node, disk)| node == to && disk != Disk::Same);
                }
            }
            _ => return None,
        }
        Some(())
    }
}

impl World {
    /// Every later leader has what was committed, and no two committed logs disagree.
    fn is_safe(&self) -> bool {
        self.reigns.iter().filter(|(.., is_committed)| *is_committed).all(|(vote, committed, _)| {
            self.reigns.iter().all(|(other_vote, log, is_committed)| {
                log.starts_with(committed)
                    || other_vote < vote && (!is_committed || committed.starts_with(log))
            })
        })
    }
}

impl Model for Scope {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let node = Node { store: Store::founded(), role: Role::Follower, floor: None, surveyed_tip: None };
        let nodes = vec![node; self.voters];
        vec![World { nodes, restarts: 0, campaigns: 0, reigns: BTreeSet::new(), has_recovered: false }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.push(Action::Restart);
        actions.extend(self.candidates.iter().copied().map(Action::Campaign));
        for (from, node) in world.nodes.iter().enumerate() {
            match node.role {
                Role::Follower => {}
                Role::Recovering(..) if self.rounds.is_empty() => {
                    actions.extend((0..self.voters).map(|to| Action::Ask(from, 1 << to)))
                }
                Role::Recovering(..) => {
                    actions.extend(self.rounds.iter().map(|&reached| Action::Ask(from, reached)))
                }
                _ => actions.extend((0..self.voters).map(|to| Action::Send(from, to))),
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Restart => self.restart(&mut world),
            Action::Ask(asker, reached) => self.ask(&mut world, asker, reached),
            Action::Campaign(candidate) => self.campaign(&mut world, candidate),
            Action::Send(from, to) => self.send(&mut world, from, to),
        }?;
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |_, world: &World| world.is_safe());
        let recovers = Property::sometimes(RECOVERS, |_, world: &World| world.has_recovered);
        if self.without.is_some() { vec![safe] } else { vec![safe, recovers] }
    }
}
