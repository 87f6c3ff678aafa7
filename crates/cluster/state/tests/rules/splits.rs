//! The steps of a split, for one parent and two children on the nodes 1 to 3.

use super::*;

const ALL: [u32; 3] = [1, 2, 3];

fn child(index: u32) -> ShardId {
    ShardId::after_split(index, 2)
}

impl Story {
    fn beginning(&self) -> Command {
        let placements = vec![ALL.map(NodeId).to_vec(); 2];
        Command::Split(SplitStep::Begin {
            collection: self.cases().id,
            seen: self.state.position(),
            placements,
        })
    }

    /// A split that began after one write, which was to the first child.
    fn splitting() -> (Self, Command) {
        let mut story = Self::new();
        story.write_on(&ALL).unwrap();
        let cut = story.shard().head();
        story.log(&story.beginning()).unwrap();
        let history = |shard, head| ChildHistory { shard, head, last_purge: Snapshot(0) };
        let children = vec![history(child(0), cut), history(child(1), ChainLink::default())];
        let chaining = Command::Split(SplitStep::Chain { parent: story.shard_ref(), cut, children });
        (story, chaining)
    }

    /// A write to the first child, whose part is on these nodes. The parent's is on all.
    fn commit_to_both(&self, nodes: &[u32]) -> Commit {
        let mut commit = self.commit_on(&ALL);
        commit.parts.push(PartCopies { shard: child(0), ..self.commit_on(nodes).parts.remove(0) });
        Commit { expires: Snapshot(1000), ..commit }
    }

    fn child(&self, index: u32) -> &ShardState {
        self.cases().shard(child(index)).unwrap()
    }

    fn report_children(&mut self, node: u32, durable: Snapshot) {
        let node = NodeId(node);
        let progress = |(index, durable)| CheckpointProgress {
            shard: ShardRef { shard: child(index), ..self.shard_ref() },
            since: self.child(index).holder(node).unwrap().since,
            durable,
            size: None,
        };
        let progress = [(0, durable), (1, Snapshot(0))].map(progress).to_vec();
        let incarnation = self.state.incarnation(node).unwrap();
        self.log(&Command::Report { node, incarnation, progress, keep: KEEP_ALL }).unwrap();
    }
}

#[test]
fn a_write_needs_a_majority_of_both_generations() {
    let (mut story, _) = Story::splitting();
    assert_eq!(story.write_on(&ALL), Err(Refusal::Outdated));
    assert_eq!(story.commit(&story.commit_to_both(&[1])), Err(Refusal::TooFewCopies(child(0))));
    let number = story.commit(&story.commit_to_both(&[1, 2])).unwrap();
    assert_eq!([story.shard().last_write(), story.child(0).last_write()], [number; 2]);
}

#[test]
fn a_child_gets_the_hash_chain_that_it_would_always_have_had() {
    let (mut story, chaining) = Story::splitting();
    story.commit(&story.commit_to_both(&ALL)).unwrap();
    story.commit(&story.commit_to_both(&ALL)).unwrap();
    let chained_at = story.log(&chaining).unwrap();
    assert!(story.child(0).replicas.iter().all(|it| it.since == chained_at), "a report must imply this step");
    assert_eq!(story.log(&chaining), Err(Refusal::Outdated));
    story.commit(&story.commit_to_both(&ALL)).unwrap();
    assert_eq!(story.child(0).head(), story.shard().head());
}

#[test]
fn the_switch_waits_until_every_replica_has_saved_the_writes_that_have_no_notes() {
    let (mut story, chaining) = Story::splitting();
    let (cut, unnoted) = (story.shard().last_write(), story.commit(&story.commit_to_both(&ALL)).unwrap());
    story.log(&chaining).unwrap();
    ALL.into_iter().for_each(|node| story.report_children(node, cut));
    story.report_children(1, unnoted);
    story.report_children(2, unnoted);
    story.restart(1);
    story.report_children(3, unnoted);
    assert_eq!(story.cases().shard_count(), 1);

    let (in_flight, from_before) = (story.commit_to_both(&ALL), story.commit_on(&ALL));
    story.report_children(1, unnoted);
    assert_eq!((story.cases().shard_count(), story.cases().splitting_into()), (2, None));
    assert_eq!(story.commit(&from_before), Err(Refusal::Outdated));
    let number = story.commit(&in_flight).unwrap();
    assert_eq!(story.child(0).last_write(), number);
    assert_eq!(story.state.shard(story.shard_ref()).unwrap().last_write(), unnoted);
}

#[test]
fn homes_that_were_looked_up_in_the_parent_do_not_outlast_the_switch() {
    let (mut story, chaining) = Story::splitting();
    story.log(&chaining).unwrap();
    let (cut, parent) = (story.shard().last_write(), story.shard_ref().shard);
    let ids = tideline_state::IdHashes::of([&"a".into()].into_iter()).unwrap();
    let stand = |story: &Story| story.state.has_spared_homes(story.cases(), [parent].into_iter(), &ids, cut);
    assert!(stand(&story));
    ALL.into_iter().for_each(|node| story.report_children(node, cut));
    story.commit(&story.commit_to_both(&ALL)).unwrap();
    assert_eq!(story.cases().shard(parent).unwrap().last_write(), cut, "the parent knows of the write");
    assert!(!stand(&story));
}

#[test]
fn a_purge_is_not_erased_while_any_node_has_the_parent() {
    let (mut story, chaining) = Story::splitting();
    story.log(&chaining).unwrap();
    let cut = story.shard().last_write();
    ALL.into_iter().for_each(|node| story.report_children(node, cut));
    let purge = story.log(&Command::Purge(Commit { purges: true, ..story.commit_to_both(&ALL) })).unwrap();
    ALL.into_iter().for_each(|node| story.report_children(node, purge));
    assert_eq!(story.cases().erasing().len(), 3);
    let collection = story.cases().id;
    let seen = story.log(&Command::Split(SplitStep::Retire { collection, seen: purge })).unwrap();
    assert_eq!(story.state.discarded_at(), seen, "the nodes must sweep the parent's parts");
    for node in ALL.map(NodeId) {
        assert!(story.cases().erasing().contains(&node));
        story
            .log(&Command::ReportDeleted { node, seen, shards: story.state.shards_lost_by(node, seen) })
            .unwrap();
    }
    assert!(story.cases().erasing().is_empty());
}

#[test]
fn a_child_that_does_not_catch_up_keeps_no_more_of_its_queue_than_a_straggler_would() {
    let (mut story, chaining) = Story::splitting();
    story.log(&chaining).unwrap();
    let cut = story.shard().last_write();
    let numbers = [(); 4].map(|()| story.commit(&story.commit_to_both(&ALL)).unwrap());
    for node in ALL {
        story.log(&story.report_of(node, numbers[3], Backlog { writes: 1, ..KEEP_ALL })).unwrap();
    }
    assert_eq!(story.child(0).trimmed.number, numbers[2]);
    ALL.into_iter().for_each(|node| story.report_children(node, cut));
    assert_eq!(story.cases().shard_count(), 1, "the replicas lack writes that the queue no longer has");
}

#[test]
fn a_late_copy_of_the_beginning_does_not_undo_a_cancellation() {
    let mut story = Story::new();
    let beginning = story.beginning();
    let (collection, seen) = (story.cases().id, story.log(&beginning).unwrap());
    let in_flight = story.commit_to_both(&[]);
    story.log(&Command::Split(SplitStep::Cancel { collection, seen })).unwrap();
    assert_eq!(story.log(&beginning), Err(Refusal::Outdated));
    story.commit(&in_flight).unwrap();
}

#[test]
fn a_node_that_gets_a_cancelled_child_again_owes_no_deletion() {
    let mut story = Story::new();
    let supports = tideline_model::Version::V5;
    for node in (1..=4).map(NodeId) {
        story
            .log(&Command::Register { node, replaces: story.state.incarnation(node), nonce: 0, supports })
            .unwrap();
    }
    story.log(&Command::RaiseVersion(supports)).unwrap();
    let (collection, seen) = (story.cases().id, story.log(&story.beginning()).unwrap());
    let seen = story.log(&Command::Split(SplitStep::Cancel { collection, seen })).unwrap();
    let placements = vec![[2, 3, 4].map(NodeId).to_vec(); 2];
    let placed_at = story.log(&Command::Split(SplitStep::Begin { collection, seen, placements })).unwrap();
    let [shard, other] = [0, 1].map(|index| ShardRef { collection, shard: child(index) });
    let seen = story.log(&Command::MoveReplica { shard, placed_at, from: NodeId(4), to: NodeId(1) }).unwrap();
    assert_eq!(story.state.shards_lost_by(NodeId(1), seen), [other]);
    assert_eq!(story.state.shards_lost_by(NodeId(2), seen), []);
}

#[test]
fn the_nodes_of_a_cancelled_split_stay_erasing_when_it_begins_again() {
    for nodes in [[1, 2, 3], [2, 3, 4]] {
        let mut story = Story::new();
        let collection = story.cases().id;
        let begin = |seen, nodes: [u32; 3]| {
            Command::Split(SplitStep::Begin {
                collection,
                seen,
                placements: vec![nodes.map(NodeId).to_vec(); 2],
            })
        };
        let seen = story.log(&begin(story.state.position(), [2, 3, 4])).unwrap();
        story.log(&Command::Split(SplitStep::Cancel { collection, seen })).unwrap();
        let purge = story.log(&Command::Purge(Commit { purges: true, ..story.commit_on(&ALL) })).unwrap();
        assert!(story.cases().erasing().contains(&NodeId(4)));
        story.log(&begin(purge, nodes)).unwrap();
        assert!(story.cases().erasing().contains(&NodeId(4)), "{nodes:?}");
    }
}

#[test]
fn children_go_where_there_is_room_or_the_full_node_is_named() {
    let story = Story::new();
    let ample = Size { disk_bytes: 1 << 30, memory_bytes: 1 << 30 };
    let plan =
        |room: [Size; 4]| story.state.plan_split(story.cases(), 4, (1..).map(NodeId).zip(room).collect());
    let full = Size { memory_bytes: 0, ..ample };
    let Ok(SplitStep::Begin { placements, .. }) = plan([full, ample, ample, ample]) else {
        panic!("three have room")
    };
    assert_eq!(BTreeSet::from_iter(placements.concat()), [2, 3, 4].map(NodeId).into());
    assert_eq!(plan([full, full, ample, ample]).unwrap_err().code, ErrorCode::MemoryFull);
    assert_eq!(plan([Size { disk_bytes: 0, ..ample }; 4]).unwrap_err().code, ErrorCode::DiskFull);
}
