//! The cluster's version, and the commands that wait for it.

use tideline_model::Version;

use super::*;

fn upgrade(story: &mut Story, node: u32) {
    let node = NodeId(node);
    let replaces = story.state.incarnation(node);
    story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V3 }).unwrap();
}

#[test]
fn the_version_rises_once_every_node_supports_it_and_never_falls() {
    let mut story = Story::with_nodes([(0, 0); 10]);
    for node in 1..=10 {
        let refusal = Error::from(story.log(&Command::RaiseVersion(Version::V3)).unwrap_err());
        assert_eq!(refusal.code, ErrorCode::Conflict);
        // It names eight nodes at most.
        let more = refusal.message.split_once(" and ").map(|(_, more)| more);
        assert_eq!(more, ["2 more", "1 more"].get(node as usize - 1).copied());
        upgrade(&mut story, node);
    }
    let raised = story.log(&Command::RaiseVersion(Version::V3));
    assert_eq!(story.log(&Command::RaiseVersion(Version::V3)), raised);
    assert_eq!(story.log(&Command::RaiseVersion(Version::V2)), raised);
    assert_eq!(story.state.version(), Version::V3);
}

#[test]
fn a_node_that_has_not_said_what_it_supports_counts_as_version_2() {
    assert!(Story::new().log(&Command::RaiseVersion(Version::V2)).is_ok());
}

#[test]
fn a_command_of_the_last_release_waits_for_no_version() {
    let schema = tideline_model::Schema { token_rule: tideline_model::TokenRule::V3, ..Default::default() };
    let creation = Command::CreateCollection {
        spec: CollectionSpec { schema, ..Default::default() },
        seen: Snapshot(0),
    };
    assert_eq!((creation.since(), creation.name().as_str()), (None, "CreateCollection"));
}

/// Makes a collection in this leader epoch, before or after the version rises in a later one, and returns its uid.
fn uid_of_collection(
    leader_epoch: u64,
    raising_leader_epoch: u64,
    is_older: bool,
) -> tideline_model::CollectionUid {
    let mut story = Story::with_nodes([(0, 0)]);
    let (node, replaces) = (NodeId(1), story.state.incarnation(NodeId(1)));
    story.log(&Command::Register { node, replaces, nonce: 0, supports: Version::V5 }).unwrap();
    story.log(&Command::RaiseVersion(if is_older { Version::V4 } else { Version::V5 })).unwrap();
    [1, leader_epoch]
        .into_iter()
        .for_each(|leader_epoch| _ = story.log(&Command::BeginLeaderEpoch(LeaderEpoch(leader_epoch))));
    story.create(None, None).unwrap();
    assert_eq!(story.state.collection("cases").unwrap().uid.is_none(), is_older);
    story.log(&Command::BeginLeaderEpoch(LeaderEpoch(raising_leader_epoch))).unwrap();
    story.log(&Command::RaiseVersion(Version::V5)).unwrap();
    story.state.collection("cases").unwrap().uid.unwrap()
}

#[test]
fn two_histories_give_one_uid_to_a_collection_that_they_share_and_two_to_one_number() {
    for is_older in [false, true] {
        assert_eq!(uid_of_collection(2, 3, is_older), uid_of_collection(2, 4, is_older));
        assert_ne!(uid_of_collection(2, 3, is_older), uid_of_collection(5, 3, is_older));
    }
}
