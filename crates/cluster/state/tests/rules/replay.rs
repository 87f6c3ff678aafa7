//! A log that version 0.1 applied must replay to the same outcomes and states for good. Otherwise a node that
//! starts from an old snapshot and one that replays the entries before it would disagree.
//!
//! The fixture has 600 random commands of every kind, made by that version's own rules. If this test fails,
//! leave the fixture alone, and put the new behaviour behind a new command or field.

use tideline_codec::stored::convert_by_name;
use tideline_codec::v1;
use tideline_state::{ClusterState, Command, IdempotencyTable};

/// Each command with the position that it gave, unless it was refused. Then the state after some numbers of them.
type Fixture = (Vec<(v1::state::Command, Option<u64>)>, Vec<(u64, v1::state::Ledger, v1::state::Keys)>);

const FIXTURE: &[u8] = include_bytes!("../fixtures/log-0.1");

type Converted = (Vec<(Command, Option<u64>)>, Vec<(u64, ClusterState, IdempotencyTable)>);

fn converted() -> Converted {
    convert_by_name(&postcard::from_bytes::<Fixture>(FIXTURE).unwrap()).unwrap()
}

#[test]
fn an_old_log_has_the_outcomes_and_states_that_it_had() {
    let (commands, states) = converted();
    let mut state = ClusterState::default();
    let mut keys = IdempotencyTable::default();
    for (index, (command, old_outcome)) in (1..).zip(commands) {
        let at = state.position_of(index);
        let outcome = keys.apply(&mut state, at, &command);
        assert_eq!(outcome.ok().map(|position| position.0), old_outcome, "entry {index}: {command:?}");
        if let Some((_, old_state, old_keys)) = states.iter().find(|state| state.0 == index) {
            assert_eq!((&state, &keys), (old_state, old_keys), "after entry {index}");
        }
    }
}

/// The decoder skips what it doesn't know, so a field that was renamed or removed would vanish in silence.
#[test]
fn todays_types_keep_every_field_of_the_old_ones() {
    let back: Fixture = convert_by_name(&converted()).unwrap();
    assert!(postcard::to_stdvec(&back).unwrap() == FIXTURE);
}

/// The fixture has the commands that gave a collection of one replica a second and began to add a third, and
/// the state that they made, as the first program of cluster version 3 encoded them.
#[test]
fn a_log_of_version_3_makes_the_state_that_it_made() {
    let (commands, expected): (Vec<Command>, ClusterState) =
        tideline_codec::decode(include_bytes!("../fixtures/log-version-3")).unwrap();
    let mut state = ClusterState::default();
    for (index, command) in (1..).zip(commands) {
        state.apply(state.position_of(index), &command).unwrap();
    }
    assert_eq!(state, expected);
    assert_eq!(expected.collection("cases").unwrap().replicas_at_creation, Some(1));
}
