//! The hashes of recent writes' ids, by which a check before a commit is judged from version 5 on.

use std::ops::Range;

use tideline_model::{DocId, Version};
use tideline_state::{Concern, ScopeCommand, ScopeLinks};

use super::*;

const OVERTAKEN: Outcome = Err(Refusal::Overtaken(ShardId(0)));

fn upgrade(story: &mut Story) {
    for node in (1..=4).map(NodeId) {
        let replaces = story.state.incarnation(node);
        story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V5 }).unwrap();
    }
    story.log(&Command::BeginLeaderEpoch(LeaderEpoch(1))).unwrap();
    story.log(&Command::RaiseVersion(Version::V5)).unwrap();
}

/// Also returns the number of its one write, which names the id 0.
fn story_at_version_5() -> (Story, Snapshot) {
    let mut story = Story::new();
    upgrade(&mut story);
    let first = write_and_trim(&mut story, 0..1, false);
    (story, first)
}

fn commit_of(story: &Story, ids: Range<usize>) -> Commit {
    let ids = Vec::from_iter(ids.map(|id| DocId::from(id.to_string())));
    Commit { ids: IdHashes::of(ids.iter()), ..story.commit_on(&[1, 2]) }
}

fn write_and_trim(story: &mut Story, ids: Range<usize>, purges: bool) -> Snapshot {
    let number = story.log(&Command::commit(Commit { purges, ..commit_of(story, ids) })).unwrap();
    (1..=3).for_each(|node| story.report(node, number));
    assert!(story.shard().pending.is_empty());
    number
}

fn commit_checked(story: &mut Story, ids: Range<usize>, since: Snapshot) -> Outcome {
    story.commit(&Commit { checked_at: Some(since), ..commit_of(story, ids) })
}

#[test]
fn loads_of_other_shards_outdate_no_homes_even_if_they_overflow_the_window() {
    let (mut story, _) = story_at_version_5();
    let spec =
        CollectionSpec { name: "wide".to_owned(), shards: Some(2), replicas: Some(4), ..Default::default() };
    let since = story.log(&Command::CreateCollection { spec, seen: story.state.position() }).unwrap();
    let load = |story: &mut Story, ids| {
        let (collection, ids) = (CollectionId(since.0), commit_of(story, ids).ids);
        story.log(&Command::Commit(Commit { collection, ids, ..story.commit_on(&[1, 2, 3]) })).unwrap()
    };
    let keeps = |story: &Story, shard, ids| {
        let (wide, ids) = (story.state.collection("wide").unwrap(), commit_of(story, ids).ids);
        story.state.has_spared_in(wide, [ShardId(shard)].into_iter(), (ids.as_ref(), Concern::Homes), since)
    };
    load(&mut story, 0..10);
    assert!(keeps(&story, 0, 10..20) && !keeps(&story, 0, 9..20));
    load(&mut story, 100..IdHashes::MAX_IDS);
    assert!(keeps(&story, 1, 10..20) && !keeps(&story, 0, 10..20));
}

#[test]
fn the_filters_of_full_blocks_hide_no_rival_and_invent_none() {
    let (mut story, since) = story_at_version_5();
    for load in 1..=100 {
        write_and_trim(&mut story, load * 1000..(load + 1) * 1000, false);
    }
    let spares = |ids| {
        story.state.has_spared(
            story.cases(),
            &commit_of(&story, ids).ids.unwrap(),
            Concern::Everything,
            since,
        )
    };
    assert!((1000..101_000).step_by(7).all(|id| !spares(id..id + 1)));
    assert!(spares(101_000..121_000) && spares(1..1000) && !spares(1..1001));
}

#[test]
fn the_filters_hide_no_move_by_a_write_with_too_many_ids() {
    let (mut story, _) = story_at_version_5();
    story
        .log(&Command::ScopeChains(story.cases().id, ScopeCommand::Begin { secret: Digest::default() }))
        .unwrap();
    let (homes_at, attributes) = (story.cases().last_write, story.cases().schema.attributes.len());
    let rehomed = commit_of(&story, 0..40_000).ids;
    let links = ScopeLinks {
        links: Vec::new(),
        attributes,
        homes_at,
        rehomed,
        moves: true,
        homeless: None,
        has_all_scopes: true,
        has_own_salts: true,
    };
    story
        .commit(&Commit { ids: None, scopes: Some(links.clone().into()), ..story.commit_on(&[1, 2]) })
        .unwrap();
    let links = ScopeLinks { homes_at: story.cases().last_write, rehomed: None, moves: false, ..links };
    story.commit(&Commit { scopes: Some(links.into()), ..commit_of(&story, 50_000..50_001) }).unwrap();
    let spares = |ids| {
        story.state.has_spared(story.cases(), &commit_of(&story, ids).ids.unwrap(), Concern::Homes, homes_at)
    };
    assert!(!spares(5..6) && spares(40_000..40_001));
}

#[test]
fn a_write_with_too_many_ids_is_outdated_only_by_a_move_or_by_a_first_home_for_one_of_its_own() {
    let (mut story, _) = story_at_version_5();
    story
        .log(&Command::ScopeChains(story.cases().id, ScopeCommand::Begin { secret: Digest::default() }))
        .unwrap();
    let (homes_at, attributes) = (story.cases().last_write, story.cases().schema.attributes.len());
    let links = ScopeLinks {
        links: Vec::new(),
        attributes,
        homes_at,
        rehomed: None,
        moves: false,
        homeless: None,
        has_all_scopes: true,
        has_own_salts: true,
    };
    let large_write_stands = |story: &Story, homeless| {
        let scopes = Some(ScopeLinks { homeless: commit_of(story, homeless).ids, ..links.clone() }.into());
        story.state.links_stand(&Commit { scopes, ..story.commit_on(&[1, 2]) }, None)
    };
    story.commit(&Commit { scopes: Some(links.clone().into()), ..commit_of(&story, 10..20) }).unwrap();
    assert!(large_write_stands(&story, 0..10) && !large_write_stands(&story, 0..11));
    let scopes = Some(ScopeLinks { moves: true, ..links.clone() }.into());
    story.commit(&Commit { scopes, ..commit_of(&story, 20..21) }).unwrap();
    assert!(!large_write_stands(&story, 0..0));
}

#[test]
fn only_a_write_to_one_of_its_ids_overtakes_a_check_even_after_trimming() {
    let (mut story, since) = story_at_version_5();
    write_and_trim(&mut story, 10_000..20_000, false);
    assert_eq!(commit_checked(&mut story, 0..10_001, since), OVERTAKEN);
    assert_eq!(commit_checked(&mut story, 19_999..20_000, since), OVERTAKEN);
    commit_checked(&mut story, 0..10_000, since).unwrap();
    assert_eq!(commit_checked(&mut story, 7..8, since), OVERTAKEN);
}

#[test]
fn a_write_that_must_only_be_unpurged_is_overtaken_by_nothing_but_a_purge_of_its_ids() {
    let (mut story, since) = story_at_version_5();
    write_and_trim(&mut story, 0..10, false);
    write_and_trim(&mut story, 10..20, true);
    let mut commit = |ids| story.commit(&Commit { unpurged_at: Some(since), ..commit_of(&story, ids) });
    assert_eq!(commit(0..11), OVERTAKEN);
    commit(0..10).unwrap();
}

#[test]
fn a_write_without_hashes_counts_as_naming_every_id() {
    let mut story = Story::new();
    let before_upgrade = story.write_on(&[1, 2]).unwrap();
    story.write_on(&[1, 2]).unwrap();
    upgrade(&mut story);
    let since = story.commit(&commit_of(&story, 0..1)).unwrap();
    story.commit(&Commit { parts: Vec::new(), ..commit_of(&story, 0..0) }).unwrap();
    assert!(!story.state.knows_writes_after(story.cases(), before_upgrade));
    story.write_on(&[1, 2]).unwrap();
    assert_eq!(commit_checked(&mut story, 1..2, since), OVERTAKEN);
    assert_eq!(commit_of(&story, 0..IdHashes::MAX_IDS + 1).ids, None);
}

#[test]
fn the_window_forgets_its_oldest_writes_when_it_is_full_and_then_refuses_checks_from_before() {
    let (mut story, first) = story_at_version_5();
    let numbers = [1, 2, 3].map(|n| write_and_trim(&mut story, n * 400_000..(n + 1) * 400_000, false));
    assert!(tideline_codec::encode(&story.state).len() < 5 << 20);
    assert_eq!(commit_checked(&mut story, 1..2, first), OVERTAKEN);
    commit_checked(&mut story, 1..2, numbers[0]).unwrap();
}

#[test]
fn the_window_forgets_a_write_at_the_second_tick() {
    let (mut story, since) = story_at_version_5();
    write_and_trim(&mut story, 1..2, false);
    story.tick(1);
    assert!(story.state.knows_writes_after(story.cases(), since));
    story.tick(1);
    assert_eq!(commit_checked(&mut story, 2..3, since), OVERTAKEN);
    let last = story.cases().last_write;
    commit_checked(&mut story, 2..3, last).unwrap();
}

/// Nodes of two releases must give an id the same hash, or one could miss a rival that the other has committed.
#[test]
fn the_hash_of_an_id_never_changes() {
    let hashes = IdHashes::of([DocId::from("abc")].iter()).unwrap();
    // These are the last bytes of BLAKE3's published digest of "abc".
    assert!(tideline_codec::encode(&hashes).ends_with(&[0x6c, 0xd5, 0xbd, 0x9d, 0x85]));
}
