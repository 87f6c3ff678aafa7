//! Purges of scopes and affirmed protections, which send a commit back to its guard.

use tideline_model::{DocId, Value};

use super::*;

const OVERTAKEN: Outcome = Err(Refusal::Overtaken(ShardId(0)));

fn hashes(id: &str) -> Option<IdHashes> {
    IdHashes::of([&DocId::from(id)].into_iter())
}

fn take_back(story: &mut Story, what: TakeBack) -> Outcome {
    story.log(&Command::TakeBack(story.cases().id, what))
}

fn write_guarded(story: &mut Story, id: &str, at: Snapshot) -> Outcome {
    story.commit(&Commit { ids: hashes(id), guarded_at: Some(at), ..story.commit_on(&[1, 2]) })
}

#[test]
fn the_purge_of_a_scope_overtakes_a_guard_and_another_purge() {
    let mut story = Story::new();
    let (scope, seen) = (Value::Keyword("m1".into()), story.state.position());
    let purge = TakeBack::Scope { scope: scope.clone(), seen };
    let at = take_back(&mut story, purge.clone()).unwrap();
    assert_eq!(story.cases().scope_purged_at(&scope), Some(at));
    assert_eq!(take_back(&mut story, purge), Err(Refusal::Outdated));
    assert_eq!(write_guarded(&mut story, "a", seen), OVERTAKEN);
    write_guarded(&mut story, "a", at).unwrap();
}

#[test]
fn an_affirmation_overtakes_the_guards_of_its_ids_and_once_forgotten_all_older_ones() {
    let mut story = Story::new();
    let before = story.state.position();
    let at = take_back(&mut story, TakeBack::Affirm(hashes("a").unwrap())).unwrap();
    assert_eq!(write_guarded(&mut story, "a", before), OVERTAKEN);
    write_guarded(&mut story, "b", before).unwrap();
    story.tick(2);
    assert_eq!(write_guarded(&mut story, "b", before), OVERTAKEN);
    write_guarded(&mut story, "a", at).unwrap();
}
