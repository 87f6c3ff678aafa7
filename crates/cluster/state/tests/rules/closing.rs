//! Closing and opening, above all with commands that come late.

use tideline_model::Version;

use super::*;

/// One shard on three nodes of version 7, with one write.
fn story() -> Story {
    let mut story = Story::with_nodes([(0, 0); 3]);
    for node in (1..=3).map(NodeId) {
        let replaces = story.state.incarnation(node);
        story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V7 }).unwrap();
    }
    story.log(&Command::RaiseVersion(Version::V7)).unwrap();
    story.create(Some(1), None).unwrap();
    story.write_on(&[1, 2]).unwrap();
    story
}

impl Story {
    fn any_cases(&self) -> &Collection {
        self.state.any_collection("cases").unwrap()
    }

    fn step(&self, step: LifeStep) -> Command {
        Command::Life { collection: self.any_cases().id, seen: self.state.position(), step }
    }

    fn closing(&self) -> Command {
        self.step(LifeStep::Close {
            archive: "cold".into(),
            id: None,
            chain: self.any_cases().chain,
            backup: None,
            holds: None,
        })
    }

    fn take(&mut self, step: LifeStep) {
        self.log(&self.step(step)).unwrap();
    }

    fn close(&mut self) {
        self.take(LifeStep::BeginClosing);
        self.log(&self.closing()).unwrap();
    }
}

#[test]
fn replicas_go_only_if_no_write_can_have_come_since_the_archive_was_read() {
    let mut story = story();
    assert_eq!(code(story.log(&story.closing())), ErrorCode::Conflict);
    let (early, chain) = (story.commit_on(&[1, 2]), story.cases().chain);
    story.take(LifeStep::BeginClosing);
    assert_eq!(code(story.commit(&early)), ErrorCode::Closed);
    let late = story.closing();
    story.take(LifeStep::Open);
    story.write_on(&[1, 2]).unwrap();
    story.take(LifeStep::BeginClosing);
    assert_eq!(story.log(&late), Err(Refusal::Outdated));
    let stale =
        story.step(LifeStep::Close { archive: "cold".into(), id: None, chain, backup: None, holds: None });
    assert_eq!(code(story.log(&stale)), ErrorCode::Conflict);
    assert_eq!(story.state.shards().count(), 1);
    story.log(&story.closing()).unwrap();
    assert_eq!((story.state.shards().count(), story.state.erasing(story.any_cases()).len()), (0, 3));
}

#[test]
fn a_closed_collection_keeps_its_name_and_its_holds() {
    let mut story = story();
    story.close();
    let id = story.any_cases().id;
    assert_eq!(story.create(Some(1), None), Ok(Snapshot(id.0)));
    assert_eq!(code(story.create(Some(2), None)), ErrorCode::Conflict);
    let placed_at = story.log(&Command::PlaceHold { collection: id, label: "case".into() }).unwrap();
    assert_eq!(code(story.log(&Command::DropCollection(id))), ErrorCode::Conflict);
    story.log(&Command::ReleaseHold { collection: id, label: "case".into(), placed_at }).unwrap();
    story.log(&Command::DropCollection(id)).unwrap();
    assert_eq!(story.state.all_collections().count(), 0);
}

#[test]
fn nothing_from_before_an_opening_counts_for_the_new_replicas() {
    let mut story = story();
    let (old, origin, commit) =
        (story.shard_ref(), story.state.origin_for(story.cases()), story.commit_on(&[1, 2]));
    story.close();
    let hold = Command::PlaceHold { collection: old.collection, label: "case".into() };
    let late = [story.step(LifeStep::Open), story.closing(), hold, Command::DropCollection(old.collection)];
    story.take(LifeStep::Open);
    assert!(story.state.may_have_had(old) && story.state.shard(old).is_none());
    for command in late {
        assert_eq!(story.log(&command), Err(Refusal::Outdated), "{command:?}");
    }
    assert_eq!(code(story.commit(&commit)), ErrorCode::Closed);
    assert_eq!(code(story.write_on(&[1, 2])), ErrorCode::Closed);
    let now = story.state.origin_for(story.cases());
    assert_eq!(Origin { through: origin.through, ..now }, origin);
}

#[test]
fn a_cluster_that_has_shrunk_opens_a_collection_on_the_nodes_that_it_has() {
    let mut story = story();
    story.close();
    story.log(&Command::RemoveNode(NodeId(3))).unwrap();
    story.take(LifeStep::Open);
    assert_eq!((story.replicas().len(), story.cases().replicas), (2, 3));
}

#[test]
fn drains_cost_a_collection_no_replica_when_it_is_opened() {
    for drained in [&[3][..], &[2, 3], &[1, 2, 3]] {
        let mut story = story();
        story.close();
        for &node in drained {
            story.log(&Command::DrainNode { node: NodeId(node), draining: true }).unwrap();
        }
        story.take(LifeStep::Open);
        assert_eq!(story.replicas().len(), 3, "{drained:?}");
    }
}
