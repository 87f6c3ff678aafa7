//! Every order of the commands of two sites that share two archives, for one collection. The decisions are the real ones.
//!
//! A command that is killed is one that stops after some of its steps. All promises must hold, and one must break as soon as
//! any fact is kept from the decisions.

mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};
use world::Action::{BackUp, Close, Drop, Follow, Hold, Promote, Restore, Save, Write};
use world::{Action, Blind, Broken, World};

struct Scenario {
    /// What has happened before.
    past: &'static [Action],
    commands: u8,
    /// A fact that is kept from the decisions, and the only promise that is then checked.
    blind: Option<(Blind, Broken)>,
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let after = |world: World, &action| world.after(action, None).expect("the past is possible");
        let mut world = self.past.iter().fold(World::new(), after);
        world.commands_left = self.commands;
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(Action::all().filter(|_| world.commands_left > 0 && world.broken.is_none()));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.after(action, self.blind.map(|it| it.0))?;
        next.commands_left -= 1;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("every promise holds", |scenario: &Self, world: &World| {
            world.broken.is_none_or(|broken| scenario.blind.is_some_and(|it| it.1 != broken))
        })]
    }
}

const OPEN: &[Action] = &[Hold(0), BackUp(0, 0, false), Save];
const FOLLOWED: &[Action] = &[BackUp(0, 0, false), Follow(1), Save];
const CLOSED: &[Action] = &[Close(0, 0, 3), Save];
const CLOSED_APART: &[Action] = &[BackUp(0, 0, false), Follow(1), Write(0), Hold(0), Close(0, 1, 3), Save];
const RESTORED: &[Action] = &[Close(0, 0, 3), Restore(1, 0, false), Save];
const RESTORED_EARLY: &[Action] = &[BackUp(0, 0, false), Restore(1, 0, true), Write(0), Close(0, 1, 3), Save];
const PROMOTED: &[Action] = &[Close(0, 0, 3), Follow(1), Promote(1, 4), Save];
const PROMOTED_AND_CLOSED_APART: &[Action] = &[
    BackUp(0, 0, false),
    Follow(1),
    Promote(1, 4),
    Write(1),
    Hold(1),
    Close(1, 1, 3),
    BackUp(1, 0, false),
    Save,
];
/// A force takes the log back to when the site had just been promoted.
const FIRST_SITE_PROMOTED: &[Action] =
    &[BackUp(0, 0, false), Restore(1, 0, true), Drop(0), BackUp(1, 0, true), Follow(0), Promote(0, 4), Save];
const PASTS: [&[Action]; 9] = [
    FIRST_SITE_PROMOTED,
    OPEN,
    FOLLOWED,
    CLOSED,
    CLOSED_APART,
    RESTORED,
    RESTORED_EARLY,
    PROMOTED,
    PROMOTED_AND_CLOSED_APART,
];
const COMMANDS: u8 = 5;

#[test]
fn no_order_of_commands_loses_a_hold_a_last_copy_or_a_drop() {
    for past in PASTS {
        let checker =
            Scenario { past, commands: COMMANDS, blind: None }.checker().threads(2).spawn_bfs().join();
        println!("{} states after {past:?}", checker.unique_state_count());
        if let Some(path) = checker.discoveries().into_values().next() {
            panic!("{:?} after {past:?} and {:?}", path.last_state().broken, path.clone().into_actions());
        }
    }
}

#[test]
fn each_fact_is_needed() {
    for (blind, past, promise) in [
        (Blind::Drill, FOLLOWED, Broken::DrillWrote),
        (Blind::Closer, RESTORED, Broken::LastCopyLost),
        (Blind::Owner, PROMOTED, Broken::FenceCrossed),
        (Blind::Holds, CLOSED, Broken::HoldLost),
        (Blind::Writes, CLOSED, Broken::FalseEnding),
        (Blind::LostDrop, FOLLOWED, Broken::DropUndone),
        (Blind::Pointer, RESTORED_EARLY, Broken::PointerLost),
        (Blind::FollowersDrop, CLOSED_APART, Broken::FalseEnding),
        (Blind::Drill, FOLLOWED, Broken::PassedOver),
        (Blind::Turn, PROMOTED_AND_CLOSED_APART, Broken::FenceCrossed),
        (Blind::OwnOwner, FOLLOWED, Broken::DrillWrote),
        (Blind::Replaced, CLOSED_APART, Broken::FenceCrossed),
    ] {
        let scenario = Scenario { past, commands: COMMANDS, blind: Some((blind, promise)) };
        let checker = scenario.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discoveries().into_values().next();
        assert_eq!(path.and_then(|it| it.last_state().broken), Some(promise), "{blind:?}");
    }
}
