//! Giving a collection more replicas.

use super::*;

impl Story {
    fn raise_replicas(&mut self, replicas: u32) -> Outcome {
        self.log(&Command::RaiseReplicas { collection: self.cases().id, replicas })
    }

    fn addition_of(&self, node: u32) -> Command {
        Command::AddReplica { shard: self.shard_ref(), placed_at: self.shard().placed_at, to: NodeId(node) }
    }
}

/// Five nodes, and one shard on the first `replicas` of them.
fn story_with(replicas: u32) -> Story {
    let mut story = Story::with_nodes([(0, 0); 5]);
    story.create(Some(1), Some(replicas)).unwrap();
    story
}

#[test]
fn the_number_of_replicas_rises_up_to_the_number_of_nodes_and_never_falls() {
    let mut story = story_with(2);
    assert_eq!(code(story.raise_replicas(6)), ErrorCode::InvalidRequest);
    let raised = story.raise_replicas(3);
    assert_eq!(story.raise_replicas(3), raised, "a repeat changes nothing");
    story.raise_replicas(5).unwrap();
    assert_eq!(code(story.raise_replicas(3)), ErrorCode::Conflict);
    assert_eq!(story.cases().replicas, 5);
    for (asked, is_fine) in [(1, false), (2, true), (3, false), (5, true)] {
        assert_eq!(story.create(Some(1), Some(asked)).is_ok(), is_fine, "creating it again with {asked}");
    }
}

#[test]
fn a_replica_is_added_only_to_a_shard_that_lacks_one() {
    let mut story = story_with(1);
    assert_eq!(story.log(&story.addition_of(2)), Err(Refusal::Outdated));
    story.raise_replicas(2).unwrap();
    assert_eq!(code(story.log(&story.addition_of(1))), ErrorCode::InvalidRequest);
    assert_eq!(code(story.log(&story.addition_of(9))), ErrorCode::NotFound);
    let addition = story.addition_of(2);
    story.log(&addition).unwrap();
    assert_eq!(story.log(&addition), Err(Refusal::Outdated));
    story.report(1, Snapshot(0));
    story.report(2, Snapshot(0));
    assert_eq!(story.replicas(), [1, 2]);
    assert_eq!(story.log(&story.addition_of(3)), Err(Refusal::Outdated));
}

#[test]
fn while_a_replica_is_added_a_write_needs_a_majority_of_the_old_set_and_of_the_new() {
    for old in 1..=4 {
        let mut story = story_with(old);
        story.raise_replicas(old + 1).unwrap();
        story.log(&story.addition_of(old + 1)).unwrap();
        for subset in 0..1u32 << (old + 1) {
            let holders: Vec<u32> = (1..=old + 1).filter(|node| subset >> (node - 1) & 1 == 1).collect();
            let of_old = holders.iter().filter(|&&node| node <= old).count() as u32;
            let is_enough = 2 * of_old > old && 2 * holders.len() as u32 > old + 1;
            assert_eq!(story.write_on(&holders).is_ok(), is_enough, "{holders:?} of {old} and one more");
        }
    }
}

#[test]
fn a_replica_counts_as_added_once_it_and_a_majority_of_the_larger_set_have_the_earlier_writes() {
    let mut story = story_with(3);
    let written = story.write_on(&[1, 2]).unwrap();
    story.raise_replicas(4).unwrap();
    story.log(&story.addition_of(4)).unwrap();
    story.report(4, written);
    story.report(1, written);
    assert_eq!(story.replicas(), [1, 2, 3], "two of four are no majority");
    story.report(2, written);
    assert_eq!(story.replicas(), [1, 2, 3, 4]);
    assert_eq!(story.write_on(&[1, 2]), Err(Refusal::TooFewCopies(ShardId(0))));
}

#[test]
fn a_new_collection_is_planned_with_the_replicas_that_it_would_get_without_drains() {
    let plan = |story: &Story, name: &str, replicas| {
        let spec = CollectionSpec { name: name.into(), replicas, ..CollectionSpec::default() };
        story.state.replicas_for(&spec, &[].into()).map_err(|error| error.code)
    };
    assert_eq!(plan(&Story::default(), "new", None), Err(ErrorCode::NoQuorum));
    assert_eq!(plan(&Story::with_nodes([(0, 0); 2]), "new", None), Ok(Some(2)));
    let mut story = Story::new();
    let drain = |story: &mut Story, node| {
        story.log(&Command::DrainNode { node: NodeId(node), draining: true }).unwrap()
    };
    drain(&mut story, 1);
    assert_eq!(plan(&story, "new", None), Ok(Some(3)));
    assert_eq!(plan(&story, "new", Some(4)), Err(ErrorCode::NoQuorum));
    assert_eq!(plan(&story, "new", Some(5)), Ok(Some(5)), "the rule refuses this for good");
    drain(&mut story, 2);
    assert_eq!(plan(&story, "new", None), Err(ErrorCode::NoQuorum));
    assert_eq!(plan(&story, "cases", None), Ok(None), "it exists already");
}

#[test]
fn a_new_collection_gets_no_fewer_replicas_because_nodes_have_yet_to_join() {
    let plan = |story: &Story, configured: u32, replicas| {
        let spec = CollectionSpec { name: "new".into(), replicas, ..CollectionSpec::default() };
        story.state.replicas_for(&spec, &(1..=configured).map(NodeId).collect()).map_err(|error| error.code)
    };
    let mut story = Story::with_nodes([(0, 0); 2]);
    assert_eq!(plan(&story, 2, None), Ok(Some(2)));
    assert_eq!(plan(&story, 3, None), Err(ErrorCode::NoQuorum));
    assert_eq!(plan(&story, 3, Some(2)), Ok(Some(2)));
    assert_eq!(plan(&story, 5, Some(5)), Err(ErrorCode::NoQuorum));
    assert_eq!(plan(&story, 5, Some(6)), Ok(Some(6)), "the rule refuses this for good");
    story.log(&Command::RemoveNode(NodeId(2))).unwrap();
    assert_eq!(plan(&story, 2, None), Ok(Some(1)));
    assert_eq!(plan(&Story::with_nodes([(0, 0); 3]), 5, None), Ok(Some(3)));
}
