//! What becomes of a write whose scope needs a hash chain for which there is no room.

use std::ops::Range;

use tideline_model::scope_chain::{Chain, ChainId, Link, ScopeChains, ScopeId};
use tideline_model::{Value, Version};

use super::*;

const OLD_LIMIT: usize = ScopeChains::MAX_CHAINS_OF_VERSION_6;

fn story_at(version: Version) -> Story {
    let mut story = Story::new();
    for node in (1..=4).map(NodeId) {
        let replaces = story.state.incarnation(node);
        story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V8 }).unwrap();
    }
    story.log(&Command::BeginLeaderEpoch(LeaderEpoch(1))).unwrap();
    story.log(&Command::RaiseVersion(version)).unwrap();
    change(&mut story, ScopeCommand::Begin { secret: Digest::default() }).unwrap();
    story
}

fn change(story: &mut Story, command: ScopeCommand) -> Outcome {
    story.log(&Command::ScopeChains(story.cases().id, command))
}

fn scope(number: usize) -> ScopeId {
    ScopeId::of(&Value::Integer(number as i64))
}

/// A commit that extends these chains, of which each scope has 250.
fn extending(story: &Story, chains: Range<usize>, has_all_scopes: bool) -> Commit {
    let links =
        chains.map(|it| Link(scope(it / 250), ChainId((it % 250) as u16), Digest::default())).collect();
    let (homes_at, rehomed, homeless) = (story.cases().last_write, None, None);
    let links = ScopeLinks {
        links,
        attributes: 0,
        homes_at,
        rehomed,
        moves: false,
        homeless,
        has_all_scopes,
        has_own_salts: true,
    };
    Commit { scopes: Some(links.into()), ..story.commit_on(&[1, 2]) }
}

fn extend(story: &mut Story, chains: Range<usize>) -> Outcome {
    story.commit(&extending(story, chains, true))
}

fn chains(story: &Story) -> &ScopeChains {
    story.cases().scope_chains.as_ref().unwrap()
}

#[test]
fn a_write_that_needs_a_chain_too_many_is_refused_and_no_scope_is_given_up() {
    let (mut story, most) = (story_at(Version::V7), ScopeChains::MAX_CHAINS);
    extend(&mut story, 0..most - 1).unwrap();
    let refusal = Error::from(extend(&mut story, most - 5..most + 1).unwrap_err());
    assert!(refusal.code == ErrorCode::TooLarge && refusal.message.contains("500000 hash chains"));
    extend(&mut story, most - 5..most).unwrap();
    extend(&mut story, 0..10).unwrap();
    story.log(&Command::commit(Commit { purges: true, ..extending(&story, most..most + 1, true) })).unwrap();
    assert!(!chains(&story).has_overflowed && chains(&story).count() == most + 1);

    let bytes = chains(&story).to_bytes();
    assert!(bytes.len() < 40 * most && ScopeChains::from_bytes(&bytes).unwrap() == *chains(&story));
}

#[test]
fn a_scope_that_version_6_gave_up_is_mended_only_with_all_its_writes() {
    let mut story = story_at(Version::V6);
    let before = extend(&mut story, 0..OLD_LIMIT + 1).unwrap();
    let (given_up, new) = (scope(OLD_LIMIT / 250), scope(1000));
    assert!(!chains(&story).covers(given_up) && chains(&story).count() == OLD_LIMIT / 250 * 250);

    story.log(&Command::RaiseVersion(Version::V7)).unwrap();
    let of_old_program = extending(&story, 0..1, false);
    assert_eq!(story.commit(&of_old_program), Err(Refusal::Rehomed(ShardId(0))));
    let missed = extend(&mut story, OLD_LIMIT..OLD_LIMIT + 1).unwrap();
    let mend =
        |scope, as_of| ScopeCommand::Mend { scope, as_of, chains: vec![(ChainId(0), Chain::default())] };
    assert_eq!(change(&mut story, mend(given_up, before)), Err(Refusal::Outdated));
    change(&mut story, mend(given_up, missed)).unwrap();
    assert!(chains(&story).covers(given_up));

    let first = extend(&mut story, 250_000..250_001).unwrap();
    assert_eq!(change(&mut story, ScopeCommand::FinishMending), Err(Refusal::Outdated));
    change(&mut story, mend(new, first)).unwrap();
    change(&mut story, ScopeCommand::FinishMending).unwrap();
    assert!(chains(&story).covers(scope(2000)));
}

#[test]
fn a_scope_is_mended_while_writes_to_it_never_pause() {
    let mut story = story_at(Version::V6);
    extend(&mut story, 0..OLD_LIMIT + 1).unwrap();
    story.log(&Command::RaiseVersion(Version::V8)).unwrap();
    let (given_up, first) = (scope(OLD_LIMIT / 250), OLD_LIMIT / 250 * 250);
    let mend =
        |as_of| ScopeCommand::Mend { scope: given_up, as_of, chains: vec![(ChainId(0), Chain::default())] };
    let forgotten = extend(&mut story, first..first + 1).unwrap();
    (0..300).for_each(|_| _ = extend(&mut story, first..first + 250).unwrap());
    assert_eq!(change(&mut story, mend(forgotten)), Err(Refusal::Outdated));

    let (as_of, mut expected) = (story.cases().last_write, [Chain::default(); 2]);
    for count in [1, 2, 1] {
        let number = extend(&mut story, first..first + count).unwrap();
        expected[..count].iter_mut().for_each(|chain| chain.extend(number, Digest::default()));
        extend(&mut story, 0..1).unwrap();
    }
    change(&mut story, mend(as_of)).unwrap();
    assert!(chains(&story).of_scope(given_up).map(|it| it.1.head).eq(expected.map(|it| it.head)));
    change(&mut story, ScopeCommand::FinishMending).unwrap();
}
