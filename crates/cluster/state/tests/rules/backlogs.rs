//! Trims for the budget of all queues.

use super::*;

#[test]
fn a_trim_drops_only_what_a_majority_have_saved() {
    let mut story = Story::new();
    let numbers = [(); 4].map(|()| story.write_on(&[1, 2]).unwrap());
    let trim = |story: &mut Story, through| {
        story.log(&Command::Trim(vec![(story.shard_ref(), through)])).unwrap();
        story.shard().trimmed.number
    };
    story.report(1, numbers[3]);
    assert_eq!(trim(&mut story, numbers[3]), Snapshot(0));
    story.report(2, numbers[2]);
    assert_eq!(trim(&mut story, numbers[0]), numbers[0]);
    assert_eq!(trim(&mut story, numbers[3]), numbers[2]);
    let position = story.state.position();
    assert_eq!((trim(&mut story, numbers[0]), story.state.position()), (numbers[2], position));
}
