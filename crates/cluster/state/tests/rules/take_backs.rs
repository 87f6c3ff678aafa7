//! Purges of scopes and affirmed protections, which send a commit back to its guard.

use tideline_model::{DocId, Grant, Value};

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

#[test]
fn a_commit_is_refused_once_its_key_or_grant_has_gone() {
    let mut story = Story::new();
    let key = ApiKey { name: "ada".into(), hash: Digest::of(b"secret"), grant: Grant::EVERYTHING };
    let set_grant = |story: &mut Story, grant: Option<Grant>| {
        let (group, seen) = ("staff".to_owned(), story.state.position());
        story.log(&Command::SetGrant { group, grant: grant.map(Into::into), seen }).unwrap()
    };
    story.log(&Command::CreateKey(key.clone().into())).unwrap();
    let granted_at = set_grant(&mut story, Some(Grant::EVERYTHING));
    let credentials = [Credential::Key(key.hash), Credential::Grant("staff".into(), granted_at)];
    let write = |story: &mut Story, credential| {
        story.commit(&Commit { credential: Some(credential), ..story.commit_on(&[1, 2]) })
    };
    assert!(credentials.clone().into_iter().all(|it| write(&mut story, it).is_ok()));
    story.log(&Command::RevokeKey(key.name)).unwrap();
    set_grant(&mut story, None);
    assert_eq!(
        credentials.map(|it| code(write(&mut story, it))),
        [ErrorCode::Unauthorized, ErrorCode::Overloaded]
    );
}

#[test]
fn any_command_is_refused_once_its_credential_has_gone() {
    let mut story = Story::new();
    let (key, root) = (Digest::of(b"secret"), Digest::of(b"root"));
    let mut succession = Succession::default();
    let mut replace_root = |story: &mut Story, hash| {
        succession.replace_by(hash);
        story
            .log(&Command::Succession(ConfiguredKey::Root, SuccessionStep::Merge(succession.clone())))
            .unwrap()
    };
    let set_grant = |story: &mut Story, grant: Option<Grant>| {
        let (group, seen) = ("staff".to_owned(), story.state.position());
        story.log(&Command::SetGrant { group, grant: grant.map(Into::into), seen }).unwrap()
    };
    replace_root(&mut story, root);
    story
        .log(&Command::CreateKey(ApiKey { name: "ada".into(), hash: key, grant: Grant::EVERYTHING }.into()))
        .unwrap();
    let granted_at = set_grant(&mut story, Some(Grant::EVERYTHING));
    let credentials =
        [Credential::Key(key), Credential::Root(root), Credential::Grant("staff".into(), granted_at)];
    let hold = |story: &mut Story, by| {
        let ticket = Ticket { sender: NodeId(1), session: 1, number: story.length, oldest: 0, digest: None };
        let hold = Command::PlaceHold { collection: story.cases().id, label: story.length.to_string() };
        story.log(&Command::Once { ticket, command: hold.into(), by: vec![by] })
    };
    assert!(credentials.clone().into_iter().all(|it| hold(&mut story, it).is_ok()));
    story.log(&Command::RevokeKey("ada".into())).unwrap();
    replace_root(&mut story, Digest::of(b"next"));
    set_grant(&mut story, None);
    assert_eq!(
        credentials.map(|it| code(hold(&mut story, it))),
        [ErrorCode::Unauthorized, ErrorCode::Unauthorized, ErrorCode::Overloaded]
    );
    assert_eq!(story.cases().holds.len(), 3);
}
