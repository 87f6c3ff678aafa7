//! A split that began by itself may be given up, and one that was asked for holds.

use tideline_model::Version;

use super::*;

fn growing() -> Story {
    let mut story = Story::with_nodes([(0, 0); 3]);
    for node in (1..=3).map(NodeId) {
        let replaces = story.state.incarnation(node);
        story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V8 }).unwrap();
    }
    story.log(&Command::RaiseVersion(Version::V8)).unwrap();
    story.create(None, None).unwrap();
    let step = story.state.plan_growth(story.cases(), 8, Default::default()).unwrap();
    story.log(&Command::Split(step)).unwrap();
    story
}

fn giving_up(story: &Story) -> Command {
    Command::Split(SplitStep::GiveUp { collection: story.cases().id, seen: story.state.position() })
}

fn begin_closing(story: &mut Story) -> Outcome {
    let (collection, seen) = (story.cases().id, story.state.position());
    story.log(&Command::Life { collection, seen, step: LifeStep::BeginClosing })
}

fn ask_for_it(story: &mut Story) {
    let step = story.state.plan_split(story.cases(), 8, Default::default()).unwrap();
    story.log(&Command::Split(step)).unwrap();
}

#[test]
fn giving_up_keeps_the_growth_and_its_duplicate_spares_the_next_split() {
    let mut story = growing();
    let giving_up = giving_up(&story);
    story.log(&giving_up).unwrap();
    assert!(story.cases().is_automatic && story.cases().splitting_into().is_none());
    let step = story.state.plan_growth(story.cases(), 8, Default::default()).unwrap();
    story.log(&Command::Split(step)).unwrap();
    assert_eq!(story.log(&giving_up), Err(Refusal::Outdated));
}

#[test]
fn a_split_that_has_been_asked_for_is_not_given_up() {
    let mut story = growing();
    ask_for_it(&mut story);
    assert_eq!(story.log(&giving_up(&story)), Err(Refusal::Outdated));
}

#[test]
fn a_closing_is_refused_only_during_a_split_that_has_been_asked_for() {
    begin_closing(&mut growing()).unwrap();
    let mut story = growing();
    ask_for_it(&mut story);
    assert_eq!(code(begin_closing(&mut story)), ErrorCode::Conflict);
}
