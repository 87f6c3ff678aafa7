//! Each rule of the cluster state, told as a short story.

mod backlogs;
mod closing;
mod edges;
mod growth;
mod list_room;
mod patches;
mod recent_ids;
mod replay;
mod replica_count;
mod retention;
mod scope_chains;
mod splits;
mod take_backs;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{CollectionId, Digest, Error, ErrorCode, NodeId, Schema, ShardId, Snapshot};
use tideline_state::*;

const KEEP_ALL: Backlog = Backlog { writes: u64::MAX, bytes: u64::MAX };

/// A voter's state, and that of a follower which is given only the commands that take effect. Each command
/// checks that the two stay equal.
#[derive(Default)]
struct Story {
    state: ClusterState,
    keys: IdempotencyTable,
    follower: ClusterState,
    length: u64,
}

impl Story {
    /// A cluster of nodes that are numbered from 1, each with the given machine and zone.
    fn with_nodes(places: impl IntoIterator<Item = (u32, u32)>) -> Self {
        let mut story = Story::default();
        for (id, (machine, zone)) in (1..).zip(places) {
            let machine = machine.to_string();
            let zone = zone.to_string();
            let spec = NodeSpec { id: NodeId(id), machine, zone, ..NodeSpec::default() };
            story.log(&Command::AddNodes(vec![spec])).unwrap();
            story.restart(id);
        }
        story
    }

    /// Four nodes, and one shard on the first three.
    fn new() -> Self {
        let mut story = Story::with_nodes([(0, 0); 4]);
        story.create(Some(1), None).unwrap();
        story
    }

    fn at_version_8(mut self) -> Self {
        for node in Vec::from_iter(self.state.nodes().map(|it| it.spec.id)) {
            let (replaces, supports) = (self.state.incarnation(node), tideline_model::Version::V8);
            self.log(&Command::Register { node, replaces, nonce: 0, supports }).unwrap();
        }
        self.log(&Command::RaiseVersion(tideline_model::Version::V8)).unwrap();
        self
    }

    fn log(&mut self, command: &Command) -> Outcome {
        self.length += 1;
        let at = self.state.position_of(self.length);
        let outcome = self.keys.apply(&mut self.state, at, command);
        if self.state.position() == at {
            assert_eq!(self.follower.apply(at, command), outcome);
        }
        assert_eq!(self.follower, self.state);
        outcome
    }

    fn creation(&self, shards: Option<u32>, replicas: Option<u32>) -> Command {
        let spec = CollectionSpec { name: "cases".into(), schema: Schema::default(), shards, replicas };
        Command::CreateCollection { spec, seen: self.state.position() }
    }

    fn create(&mut self, shards: Option<u32>, replicas: Option<u32>) -> Outcome {
        self.log(&self.creation(shards, replicas))
    }

    fn registration(&self, node: u32) -> Command {
        let node = NodeId(node);
        Command::Register {
            node,
            replaces: self.state.incarnation(node),
            nonce: self.length,
            supports: Default::default(),
        }
    }

    fn restart(&mut self, node: u32) {
        self.log(&self.registration(node)).unwrap();
    }

    fn commit_on(&self, nodes: &[u32]) -> Commit {
        let holders = nodes.iter().map(|&id| (NodeId(id), self.state.incarnation(NodeId(id)).unwrap()));
        let digest = Digest::of(&self.length.to_le_bytes());
        let holders = holders.collect();
        let parts = vec![PartCopies {
            shard: ShardId(0),
            name: digest,
            bytes: 10,
            changes: digest,
            ids: Default::default(),
            holders,
        }];
        let key = IdempotencyHash::drawn(self.length.into());
        let expires = Snapshot(self.state.position().0 + 3);
        Commit { collection: self.shard_ref().collection, key, digest, expires, parts, ..Commit::default() }
    }

    fn commit(&mut self, commit: &Commit) -> Outcome {
        self.log(&Command::Commit(commit.clone()))
    }

    fn write_on(&mut self, nodes: &[u32]) -> Outcome {
        self.commit(&self.commit_on(nodes))
    }

    fn report_of(&self, node: u32, durable: Snapshot, keep: Backlog) -> Command {
        let node = NodeId(node);
        let shard = self.shard_ref();
        let progress = vec![CheckpointProgress {
            shard,
            since: self.shard().holder(node).unwrap().since,
            durable,
            size: None,
        }];
        Command::Report { node, incarnation: self.state.incarnation(node).unwrap(), progress, keep }
    }

    fn report(&mut self, node: u32, durable: Snapshot) {
        self.log(&self.report_of(node, durable, KEEP_ALL)).unwrap();
    }

    fn move_from_1_to_4(&self) -> Command {
        let placed_at = self.shard().placed_at;
        Command::MoveReplica { shard: self.shard_ref(), placed_at, from: NodeId(1), to: NodeId(4) }
    }

    fn tick(&mut self, times: u64) {
        for _ in 0..times {
            self.log(&Command::Tick(self.state.ticks() + 1)).unwrap();
        }
    }

    fn cases(&self) -> &Collection {
        self.state.collection("cases").unwrap()
    }

    fn shard_ref(&self) -> ShardRef {
        ShardRef { collection: self.cases().id, shard: ShardId(0) }
    }

    fn shard(&self) -> &ShardState {
        &self.cases().shards[0]
    }

    fn replicas(&self) -> Vec<u32> {
        self.shard().replicas.iter().map(|replica| replica.node.0).collect()
    }
}

fn code(outcome: Outcome) -> ErrorCode {
    Error::from(outcome.unwrap_err()).code
}

const TOO_FEW: Outcome = Err(Refusal::TooFewCopies(ShardId(0)));

#[test]
fn a_commit_needs_a_majority_of_the_replicas() {
    let mut story = Story::new();
    assert_eq!(story.write_on(&[1]), TOO_FEW);
    assert_eq!(story.write_on(&[1, 1, 4]), TOO_FEW);
    let commit = story.commit_on(&[1, 3]);
    let number = story.commit(&commit).unwrap();
    assert_eq!((story.cases().last_write, story.shard().last_write()), (number, number));
    assert_eq!(story.cases().chain, Digest::default().then(number, commit.digest));
}

#[test]
fn a_copy_from_before_a_restart_does_not_count() {
    let mut story = Story::new();
    let commit = story.commit_on(&[1, 2]);
    story.restart(2);
    assert_eq!(story.commit(&commit), TOO_FEW);
}

#[test]
fn a_late_registration_does_not_displace_a_newer_one() {
    let mut story = Story::new();
    let first = story.registration(1);
    let incarnation = story.log(&first).unwrap();
    assert_eq!(story.log(&first), Ok(incarnation));
    story.restart(1);
    assert_eq!(story.log(&first), Err(Refusal::Outdated));
}

#[test]
fn parts_expire_by_commands_that_take_effect() {
    let mut story = Story::new();
    let late = story.commit_on(&[1, 2]);
    story.tick(3);
    assert_eq!(story.commit(&late), Err(Refusal::Expired));
    // Refused commands make Raft's log longer, but don't advance the position, which is all that a
    // coordinator can see. So they must not expire its write.
    for _ in 0..10 {
        story.commit(&late).unwrap_err();
    }
    story.write_on(&[1, 2]).unwrap();
}

#[test]
fn a_key_gives_its_first_answer_even_without_copies() {
    let mut story = Story::new();
    let commit = story.commit_on(&[1, 2]);
    let number = story.commit(&commit).unwrap();
    assert_eq!(story.commit(&Commit { parts: vec![], expires: Snapshot(0), ..commit.clone() }), Ok(number));
    assert_eq!(code(story.commit(&Commit { digest: Digest::default(), ..commit })), ErrorCode::Conflict);
    assert_eq!(story.shard().pending.len(), 1);
}

#[test]
fn keys_last_a_day_and_as_long_as_a_duplicate_could_commit() {
    let ticks_in_a_day = 24 * 3600 / TICK_INTERVAL.as_secs();
    let mut story = Story::new();
    let brief = story.commit_on(&[1, 2]);
    let number = story.commit(&brief).unwrap();
    story.tick(ticks_in_a_day + 1);
    assert_eq!(story.commit(&brief), Ok(number));
    let lasting = Commit { expires: Snapshot(10_000), ..story.commit_on(&[1, 2]) };
    let number = story.commit(&lasting).unwrap();
    story.tick(2 * ticks_in_a_day);
    assert_eq!(story.commit(&brief), Err(Refusal::Expired));
    assert_eq!(story.commit(&lasting), Ok(number));
    assert_eq!(story.log(&Command::Tick(story.state.ticks())), Err(Refusal::Outdated));
}

#[test]
fn an_empty_write_gets_a_number() {
    let mut story = Story::new();
    let number = story.commit(&Commit { parts: vec![], ..story.commit_on(&[]) }).unwrap();
    assert_eq!((story.cases().last_write, story.shard().last_write()), (number, Snapshot(0)));
}

#[test]
fn writes_are_trimmed_by_all_or_by_a_majority_once_there_are_many() {
    let mut story = Story::new();
    let numbers: Vec<Snapshot> = (0..5).map(|_| story.write_on(&[1, 2]).unwrap()).collect();
    let head = story.shard().head();
    let keep_two = Backlog { writes: 2, ..KEEP_ALL };
    story.log(&story.report_of(1, numbers[4], keep_two)).unwrap();
    assert_eq!(story.shard().pending.len(), 5);
    story.log(&story.report_of(2, numbers[4], keep_two)).unwrap();
    assert_eq!(story.shard().trimmed.number, numbers[2]);
    story.report(3, numbers[4]);
    assert_eq!((story.shard().trimmed, story.shard().pending.len()), (head, 0));
}

#[test]
fn a_restart_voids_reports() {
    let mut story = Story::new();
    let number = story.write_on(&[1, 2]).unwrap();
    let report = story.report_of(1, number, KEEP_ALL);
    story.log(&report).unwrap();
    story.restart(1);
    assert_eq!(story.log(&report), Err(Refusal::Outdated));
    story.report(2, number);
    story.report(3, number);
    assert_eq!(story.shard().pending.len(), 1);
}

#[test]
fn a_move_needs_both_majorities_and_ends_when_the_new_one_has_the_past() {
    let mut story = Story::new();
    let old = story.write_on(&[1, 2]).unwrap();
    let start = story.move_from_1_to_4();
    story.log(&start).unwrap();
    assert_eq!((story.write_on(&[1, 2]), story.write_on(&[2, 4])), (TOO_FEW, TOO_FEW));
    story.write_on(&[2, 3]).unwrap();
    story.report(1, old);
    story.report(4, old);
    assert_eq!(story.replicas(), [1, 2, 3]);
    assert_eq!(code(story.log(&Command::RemoveNode(NodeId(1)))), ErrorCode::Conflict);
    story.report(2, old);
    assert_eq!((story.replicas(), story.state.placed_at()), (vec![2, 3, 4], story.state.position()));
    assert_eq!(story.log(&start), Err(Refusal::Outdated));
    story.log(&Command::RemoveNode(NodeId(1))).unwrap();
    story.log(&Command::AddNodes(vec![NodeSpec { id: NodeId(1), ..NodeSpec::default() }])).unwrap();
    assert!(story.state.node(NodeId(1)).is_none());
}

#[test]
fn a_report_from_a_cancelled_move_does_not_end_the_next() {
    let mut story = Story::new();
    let number = story.write_on(&[1, 2]).unwrap();
    story.report(2, number);
    story.report(3, number);
    story.log(&story.move_from_1_to_4()).unwrap();
    let late = story.report_of(4, number, KEEP_ALL);
    story.log(&Command::CancelMove { shard: story.shard_ref(), placed_at: story.shard().placed_at }).unwrap();
    story.log(&story.move_from_1_to_4()).unwrap();
    story.log(&late).unwrap();
    assert_eq!(story.replicas(), [1, 2, 3]);
}

#[test]
fn creating_again_is_fine_only_with_the_same_settings() {
    let mut story = Story::new();
    let id = Snapshot(story.cases().id.0);
    assert_eq!((story.create(Some(1), Some(3)), story.create(None, None)), (Ok(id), Ok(id)));
    assert_eq!(code(story.create(Some(2), None)), ErrorCode::Conflict);
}

#[test]
fn a_collection_made_again_is_another() {
    let mut story = Story::new();
    let number = story.write_on(&[1, 2]).unwrap();
    let late_creation = story.creation(None, None);
    let late_commit = story.commit_on(&[1, 2]);
    let drop = Command::DropCollection(story.cases().id);
    story.log(&drop).unwrap();
    assert_eq!(story.log(&late_creation), Err(Refusal::Outdated));
    let created = story.create(Some(1), None).unwrap();
    story.log(&drop).unwrap();
    assert_eq!(story.cases().id, CollectionId(created.0));
    assert_eq!(code(story.commit(&late_commit)), ErrorCode::NotFound);
    let snapshot = |asked| story.state.snapshot_for(story.cases(), asked).map_err(|error| error.code);
    assert_eq!(snapshot(None), Ok(created));
    assert_eq!(snapshot(Some(number)), Err(ErrorCode::SnapshotPurged));
    assert_eq!(snapshot(Some(Snapshot(created.0 + 1))), Err(ErrorCode::InvalidRequest));
}

#[test]
fn replicas_are_at_most_the_nodes_that_are_not_draining() {
    let mut story = Story::with_nodes([(0, 0); 3]);
    story.log(&Command::DrainNode { node: NodeId(1), draining: true }).unwrap();
    for (shards, replicas) in [(None, Some(3)), (None, Some(0)), (Some(0), None), (Some(1 << 20), None)] {
        assert_eq!(code(story.create(shards, replicas)), ErrorCode::InvalidRequest);
    }
    story.create(None, None).unwrap();
    assert_eq!((story.replicas(), story.cases().shard_count()), (vec![2, 3], 4));
}

#[test]
fn replicas_are_placed_apart_and_evenly() {
    let two_a_machine_in_three_zones = (0..12).map(|node| (node / 2, node / 4)).collect();
    for (places, apart) in [(two_a_machine_in_three_zones, 3), (vec![(0, 0); 5], 1)] {
        let mut story = Story::with_nodes(places);
        story.create(Some(64), None).unwrap();
        let mut loads = BTreeMap::<NodeId, u32>::new();
        for shard in &story.cases().shards {
            let nodes: Vec<_> = shard.holders().map(|it| &story.state.node(it.node).unwrap().spec).collect();
            assert_eq!(nodes.iter().map(|node| node.id).collect::<BTreeSet<_>>().len(), 3);
            assert_eq!(nodes.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len(), apart);
            assert_eq!(nodes.iter().map(|node| &node.zone).collect::<BTreeSet<_>>().len(), apart);
            nodes.iter().for_each(|node| *loads.entry(node.id).or_default() += 1);
        }
        assert_eq!(loads.len(), story.state.nodes().len());
        assert!(loads.values().max().unwrap() - loads.values().min().unwrap() <= 1, "{loads:?}");
    }
}

#[test]
fn a_checked_write_is_refused_once_its_ids_may_have_changed() {
    let mut story = Story::new();
    let write = |story: &mut Story, id: &str, checked_at| {
        let mut commit = Commit { checked_at, ..story.commit_on(&[1, 2]) };
        commit.parts[0].ids = Some(IdBits::of([&id.into()]));
        story.commit(&commit)
    };
    let checked_at = Some(story.state.position());
    let rival = write(&mut story, "a", None).unwrap();
    assert_eq!(write(&mut story, "a", checked_at), Err(Refusal::Overtaken(ShardId(0))));
    write(&mut story, "b", checked_at).unwrap();
    write(&mut story, "a", Some(rival)).unwrap();
    // Once the rival has left the queue, nothing says which ids it had.
    (1..=3).for_each(|node| story.report(node, rival));
    assert_eq!(write(&mut story, "c", checked_at), Err(Refusal::Overtaken(ShardId(0))));
}

#[test]
fn a_patch_overtakes_a_checked_write_only_if_it_names_an_attribute_that_was_checked() {
    let mut story = Story::new();
    let mut write = |patched: Option<&str>, checked_at| {
        let mut commit = Commit { checked_at, ..story.commit_on(&[1, 2]) };
        commit.checked_attributes = Some(["matter".to_owned()].into());
        commit.patched = patched.map(|name| AttributeBits::of([name]));
        commit.parts[0].ids = Some(IdBits::of([&"a".into()]));
        story.commit(&commit)
    };
    let checked_at = write(None, None).ok();
    write(Some("tags"), None).unwrap();
    write(Some("tags"), checked_at).unwrap();
    for rival in [Some("matter"), None] {
        let checked_at = write(Some("tags"), None).ok();
        write(rival, None).unwrap();
        assert_eq!(write(Some("tags"), checked_at), Err(Refusal::Overtaken(ShardId(0))));
    }
}

#[test]
fn nine_nodes_are_linked_in_a_ring_but_an_old_log_replays_into_groups() {
    let placed = |creation: fn(Command) -> Command| {
        let mut story = Story::with_nodes((0..9).map(|machine| (machine, machine % 3)));
        story.log(&creation(story.creation(Some(9), None))).unwrap();
        let nodes = |shard: &ShardState| shard.replicas.iter().fold(0, |digits, it| 10 * digits + it.node.0);
        Vec::from_iter(story.state.shards().map(|(_, shard)| nodes(shard)))
    };
    assert_eq!(placed(|command| command), [123, 456, 789, 234, 567, 891, 345, 678, 912]);
    let old = |command| match command {
        Command::CreateCollection { spec, seen } => Command::CreateInGroups { spec, seen },
        other => other,
    };
    assert_eq!(placed(old), [123, 456, 789].repeat(3));
}
