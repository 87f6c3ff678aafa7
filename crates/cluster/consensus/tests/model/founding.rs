//! An exhaustive check of how seeds agree on their cluster's id, with the production rules.
//!
//! A survey reaches one seed at a time, and what it decides is written in a later step. Between any two steps a
//! seed may go back to a copy from before its first start. An operator asks for the founding until a seed has gone on.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};
use tideline_consensus::recovery::{
    Era, Founding, Integrity, Recovery, RecoveryRequest, RecoveryStep, Tip, VoterReport, VoterReports,
};
use tideline_model::Version;
use tideline_state::ClusterId;

use crate::scope::{id, ids};

const ONE_ID: &str = "all seeds that have gone on have the same id";
const ONE_CLUSTER: &str = "no second cluster is ever founded";
const ALL_GO_ON: &str = "all seeds go on";
/// So no seed may take an id for final as soon as it has written it.
const OVERWRITES: &str = "a seed overwrites an id that the first seed has forgotten";

struct Seeds {
    count: usize,
    /// The seeds that lose both their folders, each at most once and in this order.
    losses: &'static [usize],
    /// Whether the request outlasts the founding, as it would in a file that goes back with the seed.
    keeps_request: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Seed {
    written: Option<Founding>,
    /// The id with which the seed has gone on.
    joined: Option<ClusterId>,
    /// The answers to its survey so far, each with the id that the other seed had joined.
    survey: Vec<(VoterReport, Option<ClusterId>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    seeds: Vec<Seed>,
    losses: usize,
    drawn: u64,
    has_overwritten: bool,
    /// Every id with which any seed has ever gone on.
    founded: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The seed's survey reaches the next seed, or ends if it has reached all.
    Survey(usize),
    Lose,
}

impl Seeds {
    fn all(&self) -> u8 {
        (1 << self.count) - 1
    }

    fn report(&self, seed: &Seed) -> VoterReport {
        VoterReport {
            committed_membership: None,
            integrity: if seed.written.is_some() { Integrity::Unverified } else { Integrity::Lost },
            reserved: Era(0),
            fenced: Era(0),
            tip: seed.written.map(|_| Tip::FOUNDED),
            configs: Vec::from_iter(seed.written.map(|_| ids(self.all()))),
            learners: Default::default(),
            witnessed: seed.joined.map(|_| Tip::FOUNDED),
            forgotten: None,
            founding: seed.written,
            supports: Version::V5,
            cannot_vote: false,
        }
    }

    fn end_survey(&self, world: &mut World, me: usize) {
        let seed = &mut world.seeds[me];
        let (reports, joined): (Vec<_>, Vec<_>) = std::mem::take(&mut seed.survey).into_iter().unzip();
        let reports: VoterReports = (0..).map(id).zip(reports).collect();
        let is_asked = world.founded.is_empty() || self.keeps_request;
        let recovery = Recovery { me: id(me), seeds: ids(self.all()), is_asked, ..Recovery::default() };
        match recovery.next(RecoveryRequest::Survey, &reports) {
            Some(RecoveryStep::Draw(version)) => {
                world.drawn += 1;
                seed.written = Some(Founding { cluster: ClusterId(world.drawn), version });
            }
            Some(RecoveryStep::Found(founding)) => {
                world.has_overwritten |= seed.written.replace(founding).is_some()
            }
            Some(RecoveryStep::Ask(_)) => {
                let cluster = joined.into_iter().flatten().next().or(seed.written.map(|it| it.cluster));
                seed.written = cluster.map(|cluster| Founding { cluster, version: Version::V5 });
                seed.joined = cluster;
                world.founded.extend(cluster.map(|it| it.0));
            }
            _ => {}
        }
    }
}

impl Model for Seeds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { seeds: vec![Seed::default(); self.count], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions
            .extend((0..self.count).filter(|&seed| world.seeds[seed].joined.is_none()).map(Action::Survey));
        actions.extend((world.losses < self.losses.len()).then_some(Action::Lose));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Lose => {
                world.seeds[self.losses[world.losses]] = Seed::default();
                world.losses += 1;
            }
            Action::Survey(me) => match world.seeds.get(world.seeds[me].survey.len()) {
                Some(other) => {
                    let answer = (self.report(other), other.joined);
                    world.seeds[me].survey.push(answer);
                }
                None => self.end_survey(&mut world, me),
            },
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_ID, |_, world: &World| {
                let mut joined = world.seeds.iter().filter_map(|seed| seed.joined);
                joined.next().is_none_or(|first| joined.all(|other| other == first))
            }),
            Property::always(ONE_CLUSTER, |_, world: &World| world.founded.len() <= 1),
            Property::sometimes(ALL_GO_ON, |seeds: &Seeds, world: &World| {
                world.losses == seeds.losses.len() && world.seeds.iter().all(|seed| seed.joined.is_some())
            }),
            Property::sometimes(OVERWRITES, |_, world: &World| world.has_overwritten),
        ]
    }
}

#[test]
fn seeds_go_on_with_one_id_whichever_of_them_forget() {
    for (count, losses) in [(2, &[0, 0][..]), (3, &[0, 0]), (3, &[0, 1]), (3, &[1, 0]), (3, &[2, 0])] {
        let checker = Seeds { count, losses, keeps_request: true }.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn seeds_that_all_go_back_found_a_second_cluster_only_if_the_request_goes_back_with_them() {
    for (count, losses) in [(1, &[0][..]), (2, &[0, 1]), (2, &[1, 0]), (3, &[0, 1, 2]), (3, &[2, 1, 0])] {
        let check = |keeps_request| Seeds { count, losses, keeps_request }.checker().spawn_dfs().join();
        check(false).assert_no_discovery(ONE_CLUSTER);
        check(true).assert_any_discovery(ONE_CLUSTER);
    }
}
