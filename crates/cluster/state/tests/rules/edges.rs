//! The rules at their exact limits, where `scripts/mutants` found that a slip would go unseen.

use super::*;

#[test]
fn a_majority_is_more_than_half_of_any_number_of_replicas() {
    for (replicas, majority) in [(1, 1), (2, 2), (3, 2), (4, 3), (5, 3)] {
        let mut story = Story::with_nodes([(0, 0); 5]);
        story.create(Some(1), Some(replicas)).unwrap();
        let nodes = story.replicas();
        assert_eq!(story.write_on(&nodes[..majority - 1]), TOO_FEW);
        story.write_on(&nodes[..majority]).unwrap();
    }
}

#[test]
fn a_commit_names_each_shard_once_and_in_order() {
    let mut story = Story::with_nodes([(0, 0); 3]);
    story.create(Some(2), None).unwrap();
    let mut write_to = |shards: [u32; 2]| {
        let commit = story.commit_on(&[1, 2]);
        let parts = shards.map(|shard| PartCopies { shard: ShardId(shard), ..commit.parts[0].clone() });
        story.commit(&Commit { parts: parts.into(), ..commit })
    };
    for shards in [[1, 0], [0, 0], [0, 2]] {
        assert_eq!(code(write_to(shards)), ErrorCode::InvalidRequest);
    }
    write_to([0, 1]).unwrap();
}

#[test]
fn a_key_lasts_26_hours_from_the_first_write_of_its_hour() {
    let ticks_in_an_hour = 3600 / TICK_INTERVAL.as_secs();
    let mut story = Story::new();
    story.tick(2);
    let commit = story.commit_on(&[1, 2]);
    let number = story.commit(&commit).unwrap();
    story.tick(26 * ticks_in_an_hour - 1);
    assert_eq!(story.commit(&commit), Ok(number));
    story.tick(1);
    assert_eq!(story.commit(&commit), Err(Refusal::Expired));
}

#[test]
fn an_old_key_goes_as_soon_as_a_duplicate_would_be_refused() {
    let mut story = Story::new();
    let commit = Commit { expires: Snapshot(500), ..story.commit_on(&[1, 2]) };
    let number = story.commit(&commit).unwrap();
    story.tick(commit.expires.0 - number.0);
    assert_eq!((story.state.position(), story.commit(&commit)), (commit.expires, Err(Refusal::Expired)));
}

#[test]
fn a_write_is_checked_against_the_queue_if_nothing_newer_has_left_it() {
    let mut story = Story::new();
    let trimmed = story.write_on(&[1, 2]).unwrap();
    (1..=3).for_each(|node| story.report(node, trimmed));
    story.commit(&Commit { checked_at: Some(trimmed), ..story.commit_on(&[1, 2]) }).unwrap();
}

#[test]
fn a_node_that_is_added_again_changes_only_what_is_said_of_it() {
    let mut story = Story::new();
    let known = story.state.node(NodeId(1)).unwrap().clone();
    let position = story.state.position();
    assert_eq!(story.log(&Command::AddNodes(vec![known.spec.clone()])), Ok(position));
    let moved = NodeSpec { address: "elsewhere".into(), ..known.spec };
    story.log(&Command::AddNodes(vec![moved.clone()])).unwrap();
    let node = story.state.node(NodeId(1)).unwrap();
    assert_eq!((&node.spec, node.incarnation), (&moved, known.incarnation));
}

#[test]
fn a_repeated_report_has_no_effect() {
    let mut story = Story::new();
    let number = story.write_on(&[1, 2]).unwrap();
    let report = story.report_of(1, number, KEEP_ALL);
    assert_eq!(story.log(&report), story.log(&report));
}

#[test]
fn only_the_report_that_trims_a_purge_discards() {
    let mut story = Story::new();
    let purge = story.commit(&Commit { purges: true, ..story.commit_on(&[1, 2]) }).unwrap();
    story.report(1, purge);
    assert_eq!(story.state.discarded_at(), Snapshot(0));
    story.report(2, purge);
    let discarded_at = story.state.position();
    story.report(3, purge);
    assert_eq!(story.state.discarded_at(), discarded_at);
}

#[test]
fn stragglers_are_waited_for_up_to_a_number_of_bytes() {
    for (bytes, kept) in [(19, 1), (20, 2), (49, 4), (50, 5)] {
        let mut story = Story::new();
        let numbers = [(); 5].map(|()| story.write_on(&[1, 2]).unwrap());
        story.report(1, numbers[4]);
        story.log(&story.report_of(2, numbers[4], Backlog { bytes, ..KEEP_ALL })).unwrap();
        assert_eq!(story.shard().pending.len(), kept);
    }
}

#[test]
fn a_replica_moves_from_a_node_that_has_it_to_one_that_has_not() {
    let mut story = Story::new();
    let shard = story.shard_ref();
    let placed_at = story.shard().placed_at;
    for [from, to] in [[1, 2], [4, 4]].map(|nodes| nodes.map(NodeId)) {
        let error = Error::from(story.log(&Command::MoveReplica { shard, placed_at, from, to }).unwrap_err());
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.starts_with("shard 0 of collection"), "{error}");
    }
}

#[test]
fn snapshots_go_up_to_the_position_and_back_to_the_last_creation_after_a_drop() {
    let mut story = Story::new();
    let find = |story: &Story, asked| {
        story.state.snapshot_for(story.cases(), Some(Snapshot(asked))).map(drop).map_err(|error| error.code)
    };
    assert_eq!(find(&story, 1), Ok(()));
    story.log(&Command::DropCollection(story.shard_ref().collection)).unwrap();
    let Snapshot(id) = story.create(None, None).unwrap();
    let found = [id - 1, id, id + 1].map(|asked| find(&story, asked));
    assert_eq!(found, [Err(ErrorCode::SnapshotPurged), Ok(()), Err(ErrorCode::InvalidRequest)]);
}

#[test]
fn ids_that_share_a_bit_do_not_cancel_out() {
    let id = "a".into();
    assert_eq!(IdBits::of([&id, &id]), IdBits::of([&id]));
}

#[test]
fn the_state_lists_what_it_has_and_knows_when_its_nodes_change() {
    let mut story = Story::new();
    assert_eq!(story.state.collections().count(), 1);
    assert_eq!(story.state.replicas_by_node(), [1, 2, 3].map(|node| (NodeId(node), 1)).into());
    let before = story.state.clone();
    story.tick(1);
    assert!(story.state.shares_nodes_with(&before));
    story.restart(1);
    assert!(!story.state.shares_nodes_with(&before));
}

#[test]
fn a_chosen_key_names_one_write_to_one_collection() {
    let key = |collection, text| IdempotencyHash::chosen(CollectionId(collection), text);
    assert_eq!(BTreeSet::from([key(1, "a"), key(1, "b"), key(2, "a"), key(1, "a")]).len(), 3);
}
