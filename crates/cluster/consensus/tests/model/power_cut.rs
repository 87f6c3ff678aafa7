//! An exhaustive check of the roll call after a power cut, with the production rules.
//!
//! One write spreads over the voters' logs and the replicas' notes in any order. Once it is acknowledged the power
//! may fail. Each machine then stays away, or comes back as it was, gone back whole, or empty. No mark has recorded
//! the write, which is the worst case. `world.rs` checks the later rounds of such a recovery, and Raft after it.

use std::sync::Arc;

use stateright::{Checker, HasDiscoveries, Model, Property};
use tideline_consensus::recovery::{
    Answer, Circumstances, Era, Integrity, Procedure, Recovery, RecoveryRequest, RecoveryStep, Tip,
    VoterReport,
};
use tideline_model::{Lineage, Snapshot, Version};
use tideline_state::{ClusterState, CollectionSpec, Command, LeaderEpoch, LogPlace, NodeSpec, Roll};

use crate::scope::{Nodes, each, has, id, ids};

const SAFE: &str = "no recovery goes on without the write, unless all nodes answer and none has it";
const GOES_ON: &str = "the cluster goes on, and at an operator's word also without a voter and a replica";

const VOTERS: Nodes = 0b0001_1111;
/// One replica is on a voter, so that one machine can forget both an entry and its note.
const REPLICAS: Nodes = 0b0111_0000;
/// The nodes from this one on have neither a vote nor a replica, and share one fate.
const BYSTANDERS: usize = 7;
const NODES: usize = 12;

/// How far a disk has followed the log's history.
type Stage = usize;
const UNPLACED: Stage = 0;
const PLACED: Stage = 1;
const WRITTEN: Stage = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fate {
    Away,
    Same,
    Old,
    Empty,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    MoreThanABareMajority,
    CompareNotes,
}

#[derive(Clone)]
struct PowerCut {
    /// Which fates the machines may have together.
    faults: fn(&[Fate]) -> bool,
    /// The stage that an old disk is from.
    old: Stage,
    /// The stage that every node had recorded by the time of the cut.
    recorded: Stage,
    /// Whether an operator says to go on without the nodes that are away.
    is_excused: bool,
    without: Option<Rule>,
    history: Arc<Vec<(Arc<Roll>, LogPlace)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    logged: Nodes,
    noted: Nodes,
    fates: Vec<Fate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Log(usize),
    Note(usize),
    /// The next machine meets its fate. The first of these is the power cut.
    Meet(Fate),
}

/// The roll and the place at each stage.
fn history() -> Vec<(Arc<Roll>, LogPlace)> {
    let zone = |node| if node < BYSTANDERS && has(REPLICAS, node) { "" } else { "no-replicas" }.into();
    let specs = (0..NODES).map(|node| NodeSpec { id: id(node), zone: zone(node), ..NodeSpec::default() });
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    let stages = [
        vec![
            Command::RaiseVersion(Version::V5),
            Command::BeginLeaderEpoch(LeaderEpoch(1)),
            Command::AddNodes(specs.collect()),
        ],
        vec![Command::CreateCollection { spec, seen: Snapshot(0) }],
        // The rule reads only the position of the write.
        vec![Command::Tick(1)],
    ];
    let mut state = ClusterState::default();
    let reach = |commands: Vec<Command>| {
        for command in commands {
            state.apply(Snapshot(state.position().0 + 1), &command).unwrap();
        }
        let place = LogPlace { cluster: state.cluster_id(), lineage: Lineage(0), moment: state.moment() };
        (Arc::new(Roll::of(1, &state)), place)
    };
    stages.map(reach).into()
}

impl PowerCut {
    fn with(faults: fn(&[Fate]) -> bool) -> Self {
        let history = Arc::new(history());
        Self { faults, old: PLACED, recorded: PLACED, is_excused: false, without: None, history }
    }

    fn excused(faults: fn(&[Fate]) -> bool) -> Self {
        Self { is_excused: true, ..Self::with(faults) }
    }

    fn report(&self, world: &World, node: usize) -> Option<VoterReport> {
        let stage = match world.fates[node.min(BYSTANDERS)] {
            Fate::Away => return None,
            _ if node >= BYSTANDERS || !has(VOTERS, node) => None,
            Fate::Same => Some(if has(world.logged, node) { WRITTEN } else { PLACED }),
            Fate::Old => Some(self.old),
            Fate::Empty => None,
        };
        Some(VoterReport {
            committed_membership: stage.map(|_| Tip::FIRST),
            integrity: match stage {
                None => Integrity::Lost,
                Some(_) if self.without == Some(Rule::MoreThanABareMajority) => Integrity::Verified,
                Some(_) => Integrity::Unverified,
            },
            reserved: Era(0),
            fenced: Era(0),
            tip: stage.map(|stage| Tip { term: 1, leader: id(0), index: stage as u64 }),
            configs: Vec::from_iter(stage.map(|_| ids(VOTERS))),
            learners: Default::default(),
            witnessed: stage.map(|_| Tip::FOUNDED),
            forgotten: None,
            founding: None,
            supports: Version::V5,
            cannot_vote: false,
        })
    }

    fn answer(&self, world: &World, node: usize) -> Option<LogPlace> {
        let machine = node.min(BYSTANDERS);
        let stage = match world.fates[machine] {
            Fate::Away => return None,
            Fate::Same if has(world.noted, machine) && self.without != Some(Rule::CompareNotes) => WRITTEN,
            Fate::Same => self.recorded,
            Fate::Old => self.old,
            Fate::Empty => return Some(LogPlace::default()),
        };
        Some(self.history[stage].1)
    }

    /// The stage of the log with which the program's whole procedure goes on, if it does.
    fn outcome(&self, world: &World) -> Option<Stage> {
        world.fates.get(BYSTANDERS)?;
        let cluster = self.history[PLACED].1.cluster;
        let excused = (0..NODES).filter(|_| self.is_excused).map(id).collect();
        let circumstances = Circumstances { cluster, excused, ..Circumstances::default() };
        let stage_of = |voter| Some(self.report(world, voter)?.tip?.index as Stage);
        let goes_on = |me| {
            let mut procedure =
                Procedure::new(Recovery { me: id(me), seeds: ids(VOTERS), ..Recovery::default() });
            procedure.begin_round(RecoveryRequest::Survey, &circumstances);
            for node in 0..NODES {
                let Some(report) = self.report(world, node) else { continue };
                let roll = stage_of(node).map(|stage| self.history[stage].0.clone());
                let newest_note = self.answer(world, node);
                procedure.hear(id(node), Answer { report, cluster, roll, is_roll_whole: true, newest_note });
            }
            matches!(procedure.end_round(&circumstances), Ok(RecoveryStep::Ask(RecoveryRequest::Reserve(_))))
        };
        each(VOTERS).max_by_key(|&voter| stage_of(voter)).filter(|&best| goes_on(best)).and_then(stage_of)
    }

    fn holds(self) {
        let checker = self.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn breaks(self) {
        let checker = self.checker().finish_when(HasDiscoveries::AllOf([SAFE].into())).spawn_dfs().join();
        println!("{:?}", checker.assert_any_discovery(SAFE).into_actions());
    }
}

impl Model for PowerCut {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.fates.is_empty() {
            // The voters without a replica are alike, so they get the entry in order.
            let next = each(VOTERS & !REPLICAS & !world.logged).take(1);
            actions.extend(next.chain(each(VOTERS & REPLICAS)).map(Action::Log));
            actions.extend(each(REPLICAS).filter(|_| world.logged.count_ones() >= 3).map(Action::Note));
        }
        if world.noted.count_ones() >= 2 && world.fates.len() <= BYSTANDERS {
            actions.extend([Fate::Away, Fate::Same, Fate::Old, Fate::Empty].map(Action::Meet));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Log(voter) => world.logged |= 1 << voter,
            Action::Note(replica) => world.noted |= 1 << replica,
            Action::Meet(fate) => world.fates.push(fate),
        }
        (self.faults)(&world.fates).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |cut: &Self, world: &World| {
                let is_forgotten =
                    || each(world.logged | world.noted).all(|it| world.fates[it] != Fate::Same);
                let is_right =
                    |stage| stage == WRITTEN || !world.fates.contains(&Fate::Away) && is_forgotten();
                cut.outcome(world).is_none_or(is_right)
            }),
            Property::sometimes(GOES_ON, |cut: &Self, world: &World| {
                let are_away = [0, 5].iter().all(|&node| world.fates.get(node) == Some(&Fate::Away));
                (are_away || !cut.is_excused) && cut.outcome(world).is_some()
            }),
        ]
    }
}

fn one_machine_forgets(fates: &[Fate]) -> bool {
    fates.iter().filter(|fate| matches!(fate, Fate::Old | Fate::Empty)).count() <= 1
}

#[test]
fn without_an_operator_no_write_is_lost_that_any_node_still_knows() {
    for (old, recorded) in [(PLACED, PLACED), (UNPLACED, UNPLACED)] {
        PowerCut { old, recorded, ..PowerCut::with(|_| true) }.holds();
    }
}

#[test]
fn no_write_is_lost_if_any_one_machine_goes_back_whole() {
    PowerCut::excused(one_machine_forgets).holds();
    PowerCut { old: UNPLACED, recorded: UNPLACED, ..PowerCut::excused(one_machine_forgets) }.holds();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    PowerCut { without: Some(Rule::MoreThanABareMajority), ..PowerCut::excused(one_machine_forgets) }
        .breaks();
    PowerCut { without: Some(Rule::CompareNotes), ..PowerCut::with(|_| true) }.breaks();
}

/// This is why no roll call ends by itself while a node is away.
#[test]
fn going_on_without_some_nodes_can_lose_a_write_if_several_machines_have_gone_back() {
    PowerCut::excused(|_| true).breaks();
}
