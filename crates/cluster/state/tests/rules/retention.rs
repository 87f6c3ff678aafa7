//! Purges, holds, restores, and the keys that sign receipts or let clients in.

use std::ops::Range;

use tideline_model::{DocId, Grant, Version};
use tideline_signature::{PublicKey, SecretKey};

use super::*;

fn signing_key(seed: u8) -> PublicKey {
    SecretKey::from_seed(&[seed; 32]).public()
}

fn api_key(name: &str, secret: &str) -> Command {
    let name = name.into();
    let hash = Digest::of(secret.as_bytes());
    Command::CreateKey(ApiKey { name, hash, grant: Grant::EVERYTHING }.into())
}

fn beginning(story: &Story, origin: Origin) -> Command {
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    Command::BeginRestore {
        spec,
        seen: story.state.position(),
        origin,
        sealed_by: None,
        key_ends: Default::default(),
    }
}

/// The origin of an archive whose writes are numbered 101 to 103. The digest of each number stands in for the
/// hash chain.
fn origin() -> Origin {
    let signers = [signing_key(9)].into();
    let holds = BTreeSet::new();
    let ChainLink { number, chain } = link(103);
    Origin {
        created: Snapshot(100),
        last_write: number,
        through: number,
        chain,
        signers,
        hold_scopes: Default::default(),
        holds,
        lost: Vec::new(),
        vague_through: None,
        added_at: Default::default(),
        names_changed_at: None,
        neighbours: Vec::new(),
        model_sketch: None,
        is_automatic: false,
    }
}

fn link(number: u64) -> ChainLink {
    ChainLink { number: Snapshot(number), chain: Digest::of(&number.to_le_bytes()) }
}

#[test]
fn a_purge_in_an_old_log_outlives_no_older_part_and_waits_for_no_straggler() {
    let mut story = Story::new();
    let abandoned =
        Commit { key: IdempotencyHash::drawn(0), expires: Snapshot(1_000), ..story.commit_on(&[1, 2]) };
    story.write_on(&[1, 2]).unwrap();
    assert_eq!(story.cases().erasing(), [].into());
    let purge = Commit { purges: true, expires: Snapshot(1_001), ..story.commit_on(&[1, 2]) };
    let purge = story.commit(&purge).unwrap();
    assert_eq!(story.shard().needed_for(Snapshot(1)), purge);
    story.report(1, purge);
    assert_eq!((story.shard().pending.len(), story.commit(&abandoned)), (2, Err(Refusal::Expired)));
    story.report(2, purge);
    assert_eq!((story.shard().pending.len(), story.state.discarded_at()), (0, story.state.position()));
    assert_eq!(story.cases().erasing(), [NodeId(3)].into());
}

#[test]
fn a_purge_of_today_expires_nothing_and_takes_effect_once() {
    let mut story = Story::new();
    let in_flight =
        Commit { key: IdempotencyHash::drawn(0), expires: Snapshot(1_000), ..story.commit_on(&[1, 2]) };
    let purge =
        Command::commit(Commit { purges: true, expires: Snapshot(1_001), ..story.commit_on(&[1, 2]) });
    let number = story.log(&purge).unwrap();
    assert_eq!((story.log(&purge), story.shard().last_purge), (Ok(number), number));
    assert!(story.commit(&in_flight).unwrap() < Snapshot(1_000));
}

#[test]
fn expiring_refuses_older_commits_for_good_and_leaves_room_for_new_ones() {
    let mut story = Story::new();
    let abandoned = Commit { expires: Snapshot(1_000), ..story.commit_on(&[1, 2]) };
    story.log(&Command::Expire(abandoned.expires)).unwrap();
    story.log(&Command::Expire(Snapshot(500))).unwrap();
    assert_eq!(story.commit(&abandoned), Err(Refusal::Expired));
    let again = Commit { expires: story.state.expiry_after(3), ..abandoned };
    story.commit(&again).unwrap();
}

#[test]
fn a_late_release_does_not_lift_a_newer_hold() {
    let mut story = Story::new();
    let collection = story.shard_ref().collection;
    let label = "27-cv-1".to_owned();
    let place = Command::PlaceHold { collection, label: label.clone() };
    let purge = story.commit_on(&[1, 2]);
    let release = Command::ReleaseHold { collection, label, placed_at: story.log(&place).unwrap() };
    assert_eq!(code(story.commit(&Commit { purges: true, ..purge })), ErrorCode::Conflict);
    story.log(&release).unwrap();
    assert!(story.cases().holds.is_empty());
    [&place, &release].into_iter().for_each(|command| _ = story.log(command).unwrap());
    assert_eq!(code(story.log(&Command::DropCollection(collection))), ErrorCode::Conflict);
}

#[test]
fn a_restore_over_a_dropped_collection_knows_only_the_archives_snapshots() {
    let mut story = Story::new();
    let origin = story.state.origin_for(story.cases());
    let archived = origin.through;
    let lost = story.write_on(&[1, 2]).unwrap();
    let seen = story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
    let spec = CollectionSpec { name: "cases".into(), ..CollectionSpec::default() };
    story
        .log(&Command::BeginRestore { spec, seen, origin, sealed_by: None, key_ends: Default::default() })
        .unwrap();
    let find = |asked| story.state.snapshot_for(story.cases(), Some(asked)).map_err(|error| error.code);
    assert_eq!([archived, lost].map(find), [Ok(archived), Err(ErrorCode::SnapshotPurged)]);
}

#[test]
fn a_restore_takes_its_runs_once_and_in_turn_and_opens_with_the_last() {
    let mut story = Story::with_nodes([(0, 0); 3]);
    let id = story.log(&beginning(&story, origin())).unwrap();
    assert_eq!(story.log(&beginning(&story, origin())), Ok(id));
    let other = Origin { through: Snapshot(104), ..origin() };
    assert_eq!(code(story.log(&beginning(&story, other))), ErrorCode::Conflict);
    assert_eq!(code(story.write_on(&[1, 2])), ErrorCode::Conflict);

    let run = |story: &mut Story, after: ChainLink, head: ChainLink| {
        let commit = story.commit_on(&[1, 2]);
        story.log(&Command::Restore(RestoreBatch {
            commit,
            after: after.chain,
            head,
            shard_heads: vec![head],
            last_purge: None,
        }))
    };
    assert_eq!(run(&mut story, link(101), link(103)), Err(Refusal::Outdated));
    let first = run(&mut story, ChainLink::default(), link(101)).unwrap();
    assert_eq!(run(&mut story, ChainLink::default(), link(101)), Ok(first));
    run(&mut story, link(101), link(103)).unwrap();
    assert_eq!(run(&mut story, link(103), link(104)), Err(Refusal::Outdated));
    assert_eq!((story.cases().last_write, story.shard().pending.len()), (Snapshot(103), 2));
    assert!(story.write_on(&[1, 2]).unwrap() > Snapshot(103));
}

#[test]
fn a_rotation_retires_the_keys_before_it_and_a_late_one_no_others() {
    let mut story = Story::with_nodes([(0, 0); 3]);
    story.log(&beginning(&story, origin())).unwrap();
    let add = |seed| Command::AddSigner { key: signing_key(seed), node: NodeId(1) };
    let rotate = Command::RotateSigners { seen: story.log(&add(1)).unwrap() };
    [&rotate, &add(2), &rotate].into_iter().for_each(|command| _ = story.log(command).unwrap());

    let state = &story.state;
    let is_retired = |seed| state.signer(&signing_key(seed)).map(|signer| state.is_retired(signer));
    assert_eq!(([1, 2, 9].map(is_retired), state.signers().count()), ([Some(true), Some(false), None], 2));
    let is_honoured = |seed| state.honours(story.cases(), &signing_key(seed));
    assert_eq!([1, 2, 9, 3].map(is_honoured), [true, true, true, false]);
}

#[test]
fn a_late_duplicate_does_not_revive_a_revoked_key() {
    let mut story = Story::new();
    let creation = api_key("k", "secret");
    let state = |state: &ClusterState| {
        let is_valid = state.api_key(Digest::of(b"secret")).is_some();
        (is_valid, state.api_keys().count(), state.has_had_api_keys())
    };
    assert_eq!(state(&story.state), (false, 0, false));
    story.log(&creation).unwrap();
    assert_eq!(state(&story.state), (true, 1, true));
    story.log(&Command::RevokeKey("k".into())).unwrap();
    story.log(&creation).unwrap();
    assert_eq!(code(story.log(&api_key("k", "another"))), ErrorCode::Conflict);
    assert_eq!(state(&story.state), (false, 0, true));
}

#[test]
fn a_cluster_makes_100_000_keys_and_no_more() {
    let mut state = ClusterState::default();
    let is_made = |number: &u64| state.apply(Snapshot(*number), &api_key(&number.to_string(), "")).is_ok();
    assert_eq!((1..=100_001).filter(is_made).count(), 100_000);
}

/// Until then the table must be stored as release 0.6.0 stores it, with two values for each key.
#[test]
fn keys_have_their_chains_from_version_5_on_also_when_they_are_restored() {
    let mut story = Story::with_nodes([(0, 0)]);
    let (node, replaces) = (NodeId(1), story.state.incarnation(NodeId(1)));
    story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V5 }).unwrap();
    for version in [Version::V4, Version::V5] {
        story.log(&Command::RaiseVersion(version)).unwrap();
        story.create(Some(1), None).unwrap();
        story.write_on(&[1]).unwrap();
        let chain = std::num::NonZero::new(u64::from_be_bytes(*story.cases().chain.0.first_chunk().unwrap()));
        let page = |story: &Story| story.keys.page(&story.state, story.cases().id, None, 9);
        let [key] = &page(&story)[..] else { panic!("one key") };
        assert_eq!(key.chain, chain.filter(|_| version == Version::V5));

        story.log(&Command::DropCollection(story.cases().id)).unwrap();
        story.log(&beginning(&story, origin())).unwrap();
        let (collection, keys) = (story.cases().id, vec![KeptKey { chain, ..key.clone() }]);
        story.log(&Command::RestoreKeys { collection, salts: Vec::new(), keys }).unwrap();
        assert_eq!(page(&story)[0].chain, key.chain);
        story.log(&Command::DropCollection(collection)).unwrap();

        let stored = tideline_codec::encode(&story.keys);
        assert_eq!(tideline_codec::decode::<IdempotencyTable>(&stored).unwrap(), story.keys);
        // In MessagePack, these begin a list of three whose first item has 16 bytes.
        assert_eq!(stored.windows(3).any(|bytes| bytes == [0x93, 0xc4, 16]), version == Version::V5);
    }
}

/// How much more memory one key with a long answer takes after each of three drops and restores.
fn growth_of_keys() -> [u64; 3] {
    let mut story = Story::with_nodes([(0, 0)]).at_version_8();
    story.create(Some(1), None).unwrap();
    let answer = Some(tideline_state::KeptAnswer::new(vec![7; 10_000]));
    let commit = Commit { answer, ..story.commit_on(&[1]) };
    let number = story.commit(&commit).unwrap();
    let page = |story: &Story| story.keys.page(&story.state, story.cases().id, None, 9);
    let (keys, origin, once) =
        (page(&story), story.state.origin_for(story.cases()), story.keys.rough_bytes());
    [(); 3].map(|()| {
        story.log(&Command::DropCollection(story.cases().id)).unwrap();
        story.log(&beginning(&story, origin.clone())).unwrap();
        let collection = story.cases().id;
        story.log(&Command::RestoreKeys { collection, salts: Vec::new(), keys: keys.clone() }).unwrap();
        assert_eq!((page(&story).len(), &page(&story)[0].answer), (1, &keys[0].answer));
        assert_eq!(story.commit(&commit), Ok(number), "a late copy is still known");
        story.keys.rough_bytes() - once
    })
}

#[test]
fn a_drop_and_a_restore_keep_each_key_once() {
    assert_eq!(growth_of_keys(), [0; 3]);
}

#[test]
fn the_drop_of_an_unfinished_restore_frees_the_keys_of_another_cluster() {
    let [mut first, mut second] = [(); 2].map(|()| Story::with_nodes([(0, 0)]).at_version_8());
    first.create(Some(1), None).unwrap();
    let answer = Some(tideline_state::KeptAnswer::new(vec![7; 10_000]));
    first.commit(&Commit { answer, ..first.commit_on(&[1]) }).unwrap();
    let keys = first.keys.page(&first.state, first.cases().id, None, 9);
    second.log(&beginning(&second, first.state.origin_for(first.cases()))).unwrap();
    let collection = second.cases().id;
    second.log(&Command::RestoreKeys { collection, salts: Vec::new(), keys }).unwrap();
    assert_eq!(second.keys.rough_bytes(), first.keys.rough_bytes());
    second.log(&Command::DropCollection(collection)).unwrap();
    assert_eq!(second.keys.rough_bytes(), 0);
}

#[test]
fn a_purge_must_have_been_checked_against_every_hold_on_a_scope() {
    let mut story = Story::new();
    let (collection, before) = (story.shard_ref().collection, story.state.position());
    let scope = tideline_model::Value::Integer(1);
    let placed_at = story.log(&Command::PlaceHoldOnScope { collection, label: "one".into(), scope }).unwrap();
    let mut purge = |checked_at| {
        story.log(&Command::Purge(Commit { purges: true, checked_at, ..story.commit_on(&[1, 2]) }))
    };
    assert_eq!([None, Some(before)].map(&mut purge), [Err(Refusal::Outdated), Err(Refusal::Outdated)]);
    purge(Some(placed_at)).unwrap();
}

#[test]
fn a_late_command_does_not_give_a_group_its_grant_back() {
    let mut story = Story::new();
    let set = Command::SetGrant {
        group: "m1".into(),
        grant: Some(Grant::EVERYTHING.into()),
        seen: story.state.position(),
    };
    let seen = story.log(&set).unwrap();
    assert!(story.log(&set).is_ok() && story.state.group_grant("m1").is_some());
    story.log(&Command::SetGrant { group: "m1".into(), grant: None, seen }).unwrap();
    assert_eq!((story.log(&set), story.state.group_grant("m1")), (Err(Refusal::Outdated), None));
    assert!(story.state.has_had_api_keys());
}

#[test]
fn a_replica_is_emptied_only_if_a_majority_without_it_have_saved_all_that_its_files_have() {
    let mut story = Story::new();
    let replica = |story: &Story| {
        let (node, shard) = (NodeId(3), story.shard_ref());
        let (incarnation, since) =
            (story.state.incarnation(node).unwrap(), story.shard().holder(node).unwrap().since);
        Emptying { shard, node, incarnation, since }
    };
    let first = story.write_on(&[1, 3]).unwrap();
    let purge = story.log(&Command::Purge(Commit { purges: true, ..story.commit_on(&[1, 3]) })).unwrap();
    let empty = Command::EmptyReplica { replica: replica(&story), through: purge };
    let late_report = story.report_of(3, first, KEEP_ALL);
    [(1, purge), (2, first), (3, first)].into_iter().for_each(|(node, write)| story.report(node, write));
    assert_eq!(story.log(&empty), Err(Refusal::Outdated));
    story.report(2, purge);
    story.restart(2);
    assert_eq!(story.log(&empty), Err(Refusal::Outdated));
    story.report(2, purge);
    story.log(&story.move_from_1_to_4()).unwrap();
    story.report(4, first);
    assert_eq!(story.log(&empty), Err(Refusal::Outdated));
    story.log(&Command::CancelMove { shard: story.shard_ref(), placed_at: story.shard().placed_at }).unwrap();
    story.log(&Command::TrimPurged(vec![story.shard_ref()])).unwrap();

    story.log(&empty).unwrap();
    assert_eq!(story.log(&empty), Err(Refusal::Outdated));
    story.log(&late_report).unwrap();
    assert_eq!(story.shard().holder(NodeId(3)).unwrap().durable, None);
    assert_eq!(story.cases().erasing(), [NodeId(3)].into());
    let emptied = Command::ReportEmptied { replica: replica(&story), through: purge };
    story.log(&emptied).unwrap();
    assert!(story.cases().erasing().is_empty());

    // The node may be back with an old disk.
    story.restart(3);
    assert_eq!(story.log(&emptied), Err(Refusal::Outdated));
    assert_eq!(story.cases().erasing(), [NodeId(3)].into());
}

fn at_version_6(was_upgraded: bool) -> Story {
    let mut story = Story::default();
    if was_upgraded {
        story.log(&Command::BeginLeaderEpoch(LeaderEpoch(1))).unwrap();
    }
    story.log(&Command::RaiseVersion(Version::V6)).unwrap();
    story.log(&Command::AddNodes(vec![NodeSpec { id: NodeId(1), ..NodeSpec::default() }])).unwrap();
    story
}

#[test]
fn a_retired_key_and_the_restore_that_tells_of_it_never_pass_each_other() {
    for first in [0, 1] {
        let (mut story, key) = (at_version_6(false), signing_key(9));
        let mut restore = beginning(&story, origin());
        let Command::BeginRestore { key_ends, seen, .. } = &mut restore else { unreachable!() };
        *key_ends =
            KeyEnds::from([(key, KeyEnd { retired_at: Some(Snapshot(102)), ..origin().unknown_end() })])
                .into();
        let commands =
            [Command::AddSavedSigner { key, node: NodeId(1), seen: *seen, is_retired: false }, restore];
        story.log(&commands[first]).unwrap();
        assert_eq!(story.log(&commands[1 - first]), Err(Refusal::Outdated));
    }
}

#[test]
fn each_force_needs_its_own_confirmations_unless_it_came_before_the_upgrade() {
    use tideline_model::Lineage;
    let awaited = |story: &Story, lineage| {
        Safeguard::ALL.map(|it| story.state.awaits_confirmation(it, Lineage(lineage)))
    };
    let upgraded = at_version_6(true);
    assert_eq!((awaited(&upgraded, 3), upgraded.state.unrecorded_safeguards().count()), ([false; 2], 2));
    let mut story = at_version_6(false);
    assert_eq!([awaited(&story, 0), awaited(&story, 1)], [[false; 2], [true; 2]]);
    for lineage in [2, 1] {
        story.log(&Command::Confirm(Safeguard::Holds, Lineage(lineage))).unwrap();
        assert_eq!([awaited(&story, 2), awaited(&story, 3)], [[false, true], [true; 2]]);
    }
}

fn purge_ids(story: &mut Story, numbers: Range<u32>) {
    let ids = IdHashes::of(Vec::from_iter(numbers.map(|it| DocId::from(it.to_string()))).iter());
    story
        .log(&Command::Purge(Commit { purges: true, ids, parts: Vec::new(), ..story.commit_on(&[]) }))
        .unwrap();
}

/// A restore has undone `count` purges of `size` ids each, which are numbered from 0.
fn with_undone_purges(count: u32, size: u32) -> Story {
    let mut story = at_version_6(false);
    story.create(Some(1), None).unwrap();
    let origin = story.state.origin_for(story.cases());
    (0..count).for_each(|nth| purge_ids(&mut story, nth * size..(nth + 1) * size));
    story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
    story.log(&beginning(&story, origin)).unwrap();
    story
}

#[test]
fn an_undone_purge_is_named_until_each_of_its_ids_has_been_purged_again() {
    for (count, size) in [(1, 10_000), (20, 250), (5000, 1)] {
        let mut story = with_undone_purges(count, size);
        purge_ids(&mut story, 1..count * size);
        assert!(story.state.undone_purge(story.cases()).is_some(), "{count} purges of {size}");
        purge_ids(&mut story, 0..1);
        assert_eq!(story.state.undone_purge(story.cases()), None);
    }
}

#[test]
fn an_undone_purge_whose_ids_are_forgotten_never_counts_as_repeated() {
    let mut story = with_undone_purges(3, 100_000);
    purge_ids(&mut story, 1..300_000);
    assert!(story.state.undone_purge(story.cases()).is_some());
}

/// The seal is the same as if nothing had been written at that number, so a search must ask the shards if it is a write's.
#[test]
fn a_snapshot_that_a_restore_lost_before_version_4_is_vague_in_another_cluster() {
    let mut story = Story::new();
    let origin = story.state.origin_for(story.cases());
    let lost = story.write_on(&[1, 2]).unwrap();
    story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
    story.log(&beginning(&story, origin)).unwrap();
    story.state.snapshot_for(story.cases(), Some(lost)).unwrap_err();
    let mut other = Story::with_nodes([(0, 0); 4]);
    other.log(&beginning(&other, story.state.origin_for(story.cases()))).unwrap();
    assert!(other.cases().last_write < lost && other.cases().vague_through() >= Some(lost));
}

#[test]
fn the_numbers_of_a_lost_history_are_refused_whether_it_drew_lower_ones_or_higher() {
    let mut story = at_version_6(false);
    story.create(Some(1), None).unwrap();
    story.log(&Command::SkipPast(Snapshot(1 << 50))).unwrap();
    story.log(&Command::Tick(1)).unwrap();
    for lost in [1 << 49, 1 << 51].map(Snapshot) {
        let code = story.state.snapshot_for(story.cases(), Some(lost)).map_err(|it| it.code);
        assert_eq!(code, Err(ErrorCode::Conflict));
    }
    let sealed = story.state.origin_for(story.cases()).lost;
    assert!(sealed.iter().any(|&(first, last)| (first..=last).contains(&Snapshot(1 << 49))));
}

/// The lost cluster's numbers lie between those of two restores into this one.
#[test]
fn the_numbers_that_a_later_restore_skips_are_refused() {
    let mut story = at_version_6(false);
    let lost = Some(Snapshot(2000));
    story.log(&Command::SkipPast(Snapshot(1000))).unwrap();
    let created = story.create(Some(1), None).unwrap();
    let skip = story.log(&Command::SkipPast(Snapshot(3000))).unwrap();
    let next = story.log(&Command::Tick(1)).unwrap();
    assert_eq!(story.state.snapshot_for(story.cases(), lost).map_err(|it| it.code), Err(ErrorCode::Conflict));
    for own in [created, skip, Snapshot(next.0 - 1), next] {
        assert_eq!(story.state.snapshot_for(story.cases(), Some(own)), Ok(own));
    }
}

#[test]
fn the_purged_ids_of_dropped_collections_share_one_room_which_the_smallest_keep() {
    let mut story = at_version_6(false);
    let origins = [10, 200_000, 200_001, 1].map(|size| {
        story.create(Some(1), None).unwrap();
        let origin = story.state.origin_for(story.cases());
        purge_ids(&mut story, 0..size);
        story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
        (size, origin)
    });
    let are_known = origins.map(|(size, origin)| {
        let (state, follower) = (story.state.clone(), story.state.clone());
        let mut story = Story { state, follower, length: story.length, ..Story::default() };
        story.log(&beginning(&story, origin)).unwrap();
        assert!(story.state.undone_purge(story.cases()).is_some());
        purge_ids(&mut story, 0..size);
        story.state.undone_purge(story.cases()).is_none()
    });
    assert_eq!(are_known, [true, true, false, true]);
}

#[test]
fn a_small_purge_stays_known_when_a_large_one_of_its_collection_makes_room() {
    let mut story = at_version_6(false);
    let [origin, ..] = [140_000, 130_000, 2].map(|size| {
        story.create(Some(1), None).unwrap();
        purge_ids(&mut story, 1..size);
        let origin = story.state.origin_for(story.cases());
        purge_ids(&mut story, 0..1);
        story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
        origin
    });
    story.log(&beginning(&story, origin)).unwrap();
    assert!(story.state.undone_purge(story.cases()).is_some());
    purge_ids(&mut story, 0..1);
    assert_eq!(story.state.undone_purge(story.cases()), None);
}

/// Releases up to 0.8.0 sealed such a collection anew without `vague_through`, just as if nothing had been written at that number.
#[test]
#[should_panic = "a known issue"]
fn a_snapshot_that_a_restore_lost_before_version_4_stays_lost_in_another_cluster() {
    let mut story = Story::new();
    let origin = story.state.origin_for(story.cases());
    let lost = story.write_on(&[1, 2]).unwrap();
    story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
    story.log(&beginning(&story, origin)).unwrap();
    story.state.snapshot_for(story.cases(), Some(lost)).unwrap_err();
    let mut other = at_version_6(false);
    let resealed = Origin { vague_through: None, ..story.state.origin_for(story.cases()) };
    assert!(resealed.lost.is_empty() && resealed.through > lost);
    other.log(&beginning(&other, resealed)).unwrap();
    assert!(other.state.snapshot_for(other.cases(), Some(lost)).is_err(), "a known issue: see README.md");
}
