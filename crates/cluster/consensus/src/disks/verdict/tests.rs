//! The verdict for every kind of record, against a table that is written out by hand.

use tideline_model::{CollectionId, ShardId};
use tideline_state::{Command, Incarnation, LeaderEpoch, LogPlace, Moment, NodeSpec, ShardRef};

use super::DiskVerdict::{Quarantine, Recover, Refuse, Serve};
use super::*;
use crate::disks::Identity;

const ME: NodeId = NodeId(1);
const OWN: Identity = Identity { node: ME, cluster: Some(ClusterId(7)) };
const NONCE: u64 = 99;
const SET_ASIDE: DiskVerdict = Quarantine { was_forced: false };
const GIVEN_UP: DiskVerdict = Quarantine { was_forced: true };

/// A history of five commands in the leader epoch 7. This node has registered with the fourth.
fn history() -> ClusterState {
    let commands = [
        Command::RaiseVersion(Version::V5),
        Command::BeginLeaderEpoch(LeaderEpoch(7)),
        Command::AddNodes(vec![NodeSpec { id: ME, ..NodeSpec::default() }]),
        Command::Register { node: ME, replaces: None, nonce: NONCE, supports: Version::V5 },
        Command::Tick(1),
    ];
    let mut state = ClusterState::default();
    (1..).zip(commands).for_each(|(at, command)| _ = state.apply(Snapshot(at), &command).unwrap());
    state
}

fn leader(lineage: u32, state: &ClusterState) -> Heard<'_> {
    Heard::Leader { lineage: Lineage(lineage), state, head: state.position(), asked_at: state.position() }
}

fn diverged(lineage: u32) -> DiskVerdict {
    Refuse(Refusal::Diverged(Alarm { lineage: Lineage(lineage), node: ME }))
}

fn moment(position: u64, leader_epoch: u64) -> Moment {
    Moment { position: Snapshot(position), leader_epoch: Some(LeaderEpoch(leader_epoch)) }
}

fn log(index: u64, founded_as: u64, implies_commits: bool) -> Option<LogRecord> {
    Some(LogRecord {
        tip: Tip { index, ..Tip::FIRST },
        founded_as: Some(ClusterId(founded_as)),
        implies_commits,
    })
}

#[test]
fn disks_that_are_not_the_node_s_own_are_refused_whatever_it_hears() {
    let (nameless, foreign) =
        (Identity { cluster: None, ..OWN }, Identity { cluster: Some(ClusterId(8)), ..OWN });
    let (other, state) = (Identity { node: NodeId(2), ..OWN }, history());
    for (identity, marked, last_entry, refusal) in [
        (OWN, Some(OWN), 9, None),
        (OWN, Some(nameless), 9, None),
        (OWN, None, 9, None),
        (nameless, None, 2, None),
        (nameless, Some(OWN), 2, None),
        (nameless, None, 3, Some(Refusal::NamelessLog)),
        (nameless, Some(OWN), 3, Some(Refusal::NamelessLog)),
        (foreign, Some(OWN), 9, Some(Refusal::TwoClusters)),
        (other, None, 9, Some(Refusal::DataOf(other.node))),
        (other, Some(other), 9, Some(Refusal::DataOf(other.node))),
        (OWN, Some(other), 9, Some(Refusal::MarksOf(other.node))),
    ] {
        let data = DataRecord { identity, log: log(last_entry, 7, false), replicas: None };
        let mark = marked.map(|identity| Mark { identity, ..Mark::default() });
        assert_eq!(judge(ME, &data, mark.as_ref(), Heard::Nothing), refusal.map_or(Recover, Refuse));
        assert_eq!(judge(ME, &data, mark.as_ref(), leader(0, &state)), refusal.map_or(Serve, Refuse));
    }
}

#[test]
fn a_log_is_quarantined_only_if_raft_could_not_mend_it() {
    // The verdicts are for a target of the log's own lineage, and of the next.
    for (log, verdicts) in [
        (None, [Recover, Recover]),
        (log(2, 7, false), [Recover, Recover]),
        (log(2, 8, false), [SET_ASIDE, GIVEN_UP]),
        (log(9, 7, false), [Recover, Recover]),
        (log(9, 7, true), [Recover, GIVEN_UP]),
    ] {
        let data = DataRecord { identity: OWN, log, replicas: None };
        let voters = |lineage| Heard::Voters(RecoveryTarget(Some(Tip::end_of(Lineage(lineage)))));
        assert_eq!([0, 1].map(|lineage| judge(ME, &data, None, voters(lineage))), verdicts);
    }
}

#[test]
fn a_leader_must_have_all_that_the_node_has_seen_of_its_lineage() {
    let (data, state) = (DataRecord { identity: OWN, ..DataRecord::default() }, history());
    // The verdicts are for a leader of the lineage before the mark's, of the same, and of the next.
    for (moment, verdicts) in [
        (moment(5, 7), [Recover, Serve, Serve]),
        (moment(6, 7), [Recover, diverged(1), Serve]),
        (moment(4, 8), [Recover, diverged(1), Serve]),
    ] {
        let mark = Mark { identity: OWN, lineage: Lineage(1), moment, ..Mark::default() };
        assert_eq!([0, 1, 2].map(|lineage| judge(ME, &data, Some(&mark), leader(lineage, &state))), verdicts);
    }
    let behind =
        Heard::Leader { lineage: Lineage(0), state: &state, head: Snapshot(4), asked_at: Snapshot(5) };
    assert_eq!(judge(ME, &data, None, behind), diverged(0));
    assert_eq!(judge(ME, &data, None, leader(0, &ClusterState::default())), Recover);
}

#[test]
fn replicas_serve_only_under_a_log_that_continues_their_history() {
    let state = history();
    let followed = |cluster, Moment { position, leader_epoch }, nonce| ReplicasRecord {
        followed: Some(Followed {
            cluster: Some(ClusterId(cluster)),
            lineage: Lineage(0),
            position,
            leader_epoch,
            leader_epochs: Vec::new(),
            placed_at: Snapshot(0),
            version: Version::V5,
            incarnation: Incarnation(Snapshot(4)),
            nonce,
            settled: Default::default(),
        }),
        ..ReplicasRecord::default()
    };
    let sound = followed(7, moment(5, 7), NONCE);
    let noted = |cluster, moment| ReplicasRecord {
        noted: vec![LogPlace { cluster: Some(ClusterId(cluster)), lineage: Lineage(0), moment }],
        ..sound.clone()
    };
    let shards = vec![ShardRef { collection: CollectionId(3), shard: ShardId(0) }];
    // The verdicts are for a log of the replicas' own lineage, and for one that has been forced since.
    for (replicas, verdicts) in [
        (ReplicasRecord::default(), [Serve, Serve]),
        (sound.clone(), [Serve, GIVEN_UP]),
        (followed(7, moment(6, 7), NONCE), [diverged(0), GIVEN_UP]),
        (followed(7, moment(5, 8), NONCE), [diverged(0), GIVEN_UP]),
        (followed(7, moment(5, 7), !NONCE), [SET_ASIDE, GIVEN_UP]),
        (followed(8, moment(5, 8), !NONCE), [SET_ASIDE, GIVEN_UP]),
        (noted(7, moment(5, 7)), [Serve, GIVEN_UP]),
        (noted(7, moment(6, 7)), [diverged(0), GIVEN_UP]),
        (noted(8, moment(6, 8)), [SET_ASIDE, GIVEN_UP]),
        (ReplicasRecord { shards, ..ReplicasRecord::default() }, [SET_ASIDE, SET_ASIDE]),
    ] {
        let data = DataRecord { identity: OWN, log: None, replicas: Some(replicas) };
        assert_eq!([0, 1].map(|lineage| judge(ME, &data, None, leader(lineage, &state))), verdicts);
    }
}
