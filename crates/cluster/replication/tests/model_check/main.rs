//! Every order of the steps of writing, noting, collecting, trimming, moving and rejoining, for one shard
//! with three replicas and a spare node. The cluster state, the keys and the leases are the real ones.
//!
//! Each scenario must hold with all rules, and break with any one of its rules taken out.

mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};
use world::Step::{Crash, LoseDisk};
use world::{NODES, Rule, Scenario, Step, World};

const SURVIVES: &str = "every write would survive the loss of a minority";
const EVIDENT: &str = "every acknowledged write would survive the loss of the log and of a minority";
const ONCE: &str = "a write takes effect once";
const REACHED: &str = "the scenario gets as far as it is meant to";

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(world.steps(self));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(self, step).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, world: &World| world.every_write_is_safe()),
            Property::always(EVIDENT, |scenario: &Scenario, world: &World| {
                !scenario.notes || world.every_acknowledged_write_is_evident()
            }),
            Property::always(ONCE, |_, world: &World| world.no_write_is_doubled()),
            Property::sometimes(REACHED, |scenario: &Scenario, world: &World| world.is_finished(scenario)),
        ]
    }
}

fn holds(scenario: Scenario) {
    let checker = scenario.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(scenario: Scenario, rule: Rule, property: &'static str) {
    let scenario = Scenario { without: Some(rule), ..scenario };
    let checker = scenario.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("without {rule:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

const QUIET: Scenario = Scenario {
    writes: 1,
    ticks: 0,
    failures: 0,
    // Nodes 2 and 3 are interchangeable, so it is enough to let one of them fail.
    fails_by: &[Crash(NODES[0]), LoseDisk(NODES[0]), Crash(NODES[1]), LoseDisk(NODES[1])],
    moves: 0,
    adds_replica: false,
    redirects: false,
    saves_at_once: false,
    late_report: false,
    trims_eagerly: true,
    notes: false,
    without: None,
};
const EXPIRY: Scenario = Scenario { ticks: 2, failures: 1, ..QUIET };
const TWO_WRITES: Scenario = Scenario { writes: 2, ..QUIET };
const REJOIN: Scenario = Scenario { failures: 2, late_report: true, ..QUIET };
const MOVE: Scenario = Scenario { moves: 1, trims_eagerly: false, ..QUIET };
const FAILING_MOVE: Scenario =
    Scenario { moves: 1, failures: 1, fails_by: &[LoseDisk(NODES[1])], saves_at_once: true, ..QUIET };
const MOVE_AGAIN: Scenario = Scenario { moves: 2, late_report: true, saves_at_once: true, ..QUIET };
const REDIRECTED_MOVE: Scenario = Scenario { redirects: true, saves_at_once: true, ..MOVE };
const ADDITION: Scenario = Scenario { adds_replica: true, ..MOVE };
const FAILING_ADDITION: Scenario = Scenario { adds_replica: true, ..FAILING_MOVE };
const NOTED_WRITES: Scenario = Scenario { notes: true, saves_at_once: true, ..TWO_WRITES };
const NOTED_REJOIN: Scenario = Scenario { notes: true, failures: 2, ..QUIET };
const NOTED_MOVE: Scenario = Scenario { notes: true, saves_at_once: true, ..MOVE };

/// Checks the cases that the scenarios above leave out in order to be quick.
#[test]
#[ignore = "takes minutes"]
fn wider_moves_are_safe() {
    holds(Scenario { trims_eagerly: true, ..MOVE });
    const FAILURES: [Step; 5] =
        [LoseDisk(NODES[0]), LoseDisk(NODES[3]), Crash(NODES[0]), Crash(NODES[1]), Crash(NODES[3])];
    FAILURES.chunks(1).for_each(|fails_by| holds(Scenario { fails_by, ..FAILING_MOVE }));
    holds(Scenario { saves_at_once: false, ..FAILING_MOVE });
    holds(Scenario { redirects: true, ..FAILING_MOVE });
}

#[test]
#[ignore = "takes minutes"]
fn writes_stay_evident_beside_each_other_and_through_a_move() {
    holds(NOTED_WRITES);
    holds(NOTED_MOVE);
}

macro_rules! checks {
    ($($test:ident: $check:expr;)*) => {
        $(#[test]
        fn $test() {
            $check
        })*
    };
}

checks! {
    expiry_is_safe: holds(EXPIRY);
    two_writes_are_safe: holds(TWO_WRITES);
    rejoining_is_safe: holds(REJOIN);
    a_move_is_safe: holds(MOVE);
    a_move_with_a_lost_disk_is_safe: holds(FAILING_MOVE);
    a_move_begun_again_is_safe: holds(MOVE_AGAIN);
    a_redirected_move_is_safe: holds(REDIRECTED_MOVE);
    adding_a_replica_is_safe: holds(ADDITION);
    adding_a_replica_with_a_lost_disk_is_safe: holds(FAILING_ADDITION);
    a_write_stays_evident: holds(Scenario { notes: true, ..QUIET });
    a_write_stays_evident_through_rejoins: holds(NOTED_REJOIN);

    a_commit_needs_a_majority: breaks(TWO_WRITES, Rule::CommitNeedsMajority, SURVIVES);
    a_commit_needs_its_key_checked: breaks(TWO_WRITES, Rule::KeysAreRemembered, ONCE);
    a_commit_needs_current_incarnations: breaks(REJOIN, Rule::CopiesAreOfCurrentStart, SURVIVES);
    a_commit_needs_unexpired_parts: breaks(EXPIRY, Rule::ExpiredCommitIsRefused, SURVIVES);
    a_commit_needs_the_new_majority_too: breaks(MOVE, Rule::CommitNeedsNewMajority, SURVIVES);
    a_commit_needs_the_larger_majority_too: breaks(ADDITION, Rule::CommitNeedsNewMajority, SURVIVES);
    a_part_must_be_kept_until_it_expires: breaks(EXPIRY, Rule::PartIsKeptUntilExpiry, SURVIVES);
    a_part_must_be_kept_until_it_is_trimmed: breaks(EXPIRY, Rule::PartIsKeptUntilTrimmed, SURVIVES);
    collecting_must_wait_for_registration: breaks(EXPIRY, Rule::CollectAfterRegistering, SURVIVES);
    a_report_must_be_of_a_checkpoint: breaks(TWO_WRITES, Rule::ReportOnlyCheckpoints, SURVIVES);
    a_report_must_be_of_the_current_start: breaks(REJOIN, Rule::ReportIsOfCurrentStart, SURVIVES);
    a_report_must_be_of_the_current_tenure: breaks(MOVE_AGAIN, Rule::ReportIsOfCurrentTenure, SURVIVES);
    trimming_needs_a_majority: breaks(TWO_WRITES, Rule::TrimNeedsMajority, SURVIVES);
    a_move_must_wait_for_the_newcomer: breaks(MOVE, Rule::NewcomerCatchesUp, SURVIVES);
    a_move_must_add_before_it_removes: breaks(FAILING_MOVE, Rule::DeleteOnlyWhenTold, SURVIVES);
    a_rejoin_must_replay: breaks(REJOIN, Rule::ReplayBeforeServing, SURVIVES);
    a_rejoin_must_replay_through_its_registration: breaks(REJOIN, Rule::StateHoldsRegistration, SURVIVES);
    a_rejoin_must_store_what_it_fetches: breaks(REJOIN, Rule::FetchedPartIsStored, SURVIVES);
    an_answer_must_wait_for_notes: breaks(NOTED_WRITES, Rule::AnswerNeedsNotes, EVIDENT);
    an_answer_needs_the_new_majority_too: breaks(NOTED_MOVE, Rule::AnswerNeedsNewMajority, EVIDENT);
    a_note_must_be_beside_its_part: breaks(NOTED_WRITES, Rule::NoteNeedsPart, EVIDENT);
    notes_must_leave_no_gap: breaks(NOTED_WRITES, Rule::NotesHaveNoGap, EVIDENT);
    a_rejoin_must_note_the_queue: breaks(NOTED_REJOIN, Rule::RejoinNotesQueue, EVIDENT);
    a_report_must_be_recorded_first: breaks(NOTED_WRITES, Rule::ReportIsRecorded, EVIDENT);
}
