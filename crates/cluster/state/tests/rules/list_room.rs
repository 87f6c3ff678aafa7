//! The room that a patch has found in a list of keywords.

use tideline_model::DocId;

use super::*;

fn add(story: &mut Story, id: &str, growth: Option<usize>, room: Option<&ListRoom>) -> Outcome {
    story.commit(&Commit {
        ids: IdHashes::of([&DocId::from(id)].into_iter()),
        patched: Some(AttributeBits::of(["tags"])),
        list_growth: growth,
        list_room: room.cloned().map(Box::new),
        ..story.commit_on(&[1, 2])
    })
}

#[test]
fn a_patch_is_sent_back_only_if_its_rivals_together_can_have_taken_its_room() {
    let cases: [(&[_], bool); 6] = [
        (&[("a", Some(10))], true),
        (&[("a", Some(11))], false),
        (&[("a", Some(1)); 10], true),
        (&[("a", Some(1)); 11], false),
        (&[("a", None)], false),
        (&[("b", Some(60_000)), ("c", None)], true),
    ];
    for (rivals, is_taken) in cases {
        let mut story = Story::new().at_version_8();
        add(&mut story, "a", Some(100), None).unwrap();
        let room = story.cases().list_room(["tags".into()].into(), 10);
        for &(id, growth) in rivals {
            add(&mut story, id, growth, None).unwrap();
        }
        let refusal = add(&mut story, "a", Some(1), Some(&room)).err();
        assert_eq!(refusal, (!is_taken).then_some(Refusal::Overtaken(ShardId(0))), "{rivals:?}");
    }
}
