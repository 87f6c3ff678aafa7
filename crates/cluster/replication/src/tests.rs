//! Leases and quorums at their exact limits, tested against a cluster state without a running cluster.

use std::time::Duration;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, NodeId, ShardId, Snapshot};
use tideline_state::{
    Backlog, CheckpointProgress, ClusterState, CollectionSpec, Command, Commit, IdempotencyHash, Incarnation,
    NodeSpec, PartCopies, ShardRef,
};
use tokio::time::Instant;

use crate::Settings;
use crate::parts::Lease::{Committed, Until};
use crate::parts::{Uncommitted, worth_expiring};
use crate::write::quorum::QuorumTracker;

const SHARD: ShardRef = ShardRef { collection: CollectionId(10), shard: ShardId(0) };
const PART: Digest = Digest([1; 32]);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn started(node: NodeId) -> Incarnation {
    Incarnation(Snapshot(1 + u64::from(node.0)))
}

/// Three nodes, and from position 10 one shard on them.
fn cluster_state() -> ClusterState {
    let mut cluster_state = ClusterState::default();
    let specs = NODES.map(|id| NodeSpec { id, ..NodeSpec::default() });
    cluster_state.apply(Snapshot(1), &Command::AddNodes(specs.into())).unwrap();
    for node in NODES {
        cluster_state
            .apply(
                started(node).0,
                &Command::Register { node, replaces: None, nonce: 0, supports: Default::default() },
            )
            .unwrap();
    }
    let spec = CollectionSpec { shards: Some(1), ..CollectionSpec::default() };
    cluster_state.apply(Snapshot(10), &Command::CreateCollection { spec, seen: Snapshot(0) }).unwrap();
    cluster_state
}

/// With a purge as write 20, whose part is [`PART`].
fn cluster_state_after_purge() -> ClusterState {
    cluster_state_after_purge_by(PART)
}

pub(crate) fn cluster_state_after_purge_by(name: Digest) -> ClusterState {
    cluster_state_after_purges_by([name])
}

/// With a purge by each of these parts, from write 20 on.
pub(crate) fn cluster_state_after_purges_by(names: impl IntoIterator<Item = Digest>) -> ClusterState {
    let mut cluster_state = cluster_state();
    for (at, name) in (20..).zip(names) {
        let holders = NODES.map(|node| (node, started(node))).into();
        let ids = Default::default();
        let commit = Commit {
            collection: SHARD.collection,
            key: IdempotencyHash::drawn(u128::from(at - 20)),
            digest: PART,
            expires: Snapshot(at),
            parts: vec![PartCopies { shard: SHARD.shard, name, bytes: 1, changes: PART, ids, holders }],
            purges: true,
            ..Commit::default()
        };
        cluster_state.apply(Snapshot(at), &Command::Commit(commit)).unwrap();
    }
    cluster_state
}

/// The second report, at position 22, trims the purge.
fn cluster_state_after_trim() -> ClusterState {
    let mut cluster_state = cluster_state_after_purge();
    for (at, node) in (21..=22).zip(NODES) {
        let progress =
            vec![CheckpointProgress { shard: SHARD, since: Snapshot(10), durable: Snapshot(20), size: None }];
        let report = Command::Report { node, incarnation: started(node), progress, keep: Backlog::default() };
        cluster_state.apply(Snapshot(at), &report).unwrap();
    }
    cluster_state
}

#[test]
fn a_part_without_a_commit_is_kept_until_its_expiry() {
    let cluster_state = cluster_state_after_purge();
    let other = Digest::default();
    let kept = [19, 20, 21].map(|expires| Until(Snapshot(expires)).reviewed(SHARD, other, &cluster_state));
    assert_eq!(kept, [None, None, Some(Until(Snapshot(21)))]);
}

#[test]
fn a_committed_part_is_kept_until_it_is_trimmed() {
    let lease = Committed(Snapshot(20));
    let pending = cluster_state_after_purge();
    let trimmed = cluster_state_after_trim();
    assert_eq!(Until(Snapshot(20)).reviewed(SHARD, PART, &pending), Some(lease));
    assert_eq!(
        [&pending, &trimmed].map(|cluster_state| lease.reviewed(SHARD, PART, cluster_state)),
        [Some(lease), None]
    );
}

#[test]
fn a_part_of_an_unknown_collection_is_kept_only_if_the_cluster_state_is_too_old_to_know_it() {
    let mut cluster_state = cluster_state();
    let lease = Until(Snapshot(0));
    cluster_state.apply(Snapshot(11), &Command::DropCollection(SHARD.collection)).unwrap();
    let review =
        |id| lease.reviewed(ShardRef { collection: CollectionId(id), ..SHARD }, PART, &cluster_state);
    assert_eq!([10, 11, 12].map(review), [None, None, Some(lease)]);
}

#[test]
fn only_parts_that_may_hold_what_was_purged_call_for_another_sweep() {
    let leases = [Until(Snapshot(23)), Committed(Snapshot(20)), Committed(Snapshot(21))];
    assert_eq!(
        leases.map(|lease| lease.may_hold_discarded(SHARD, &cluster_state_after_trim())),
        [true, true, false]
    );
    assert!(!Until(Snapshot(23)).may_hold_discarded(SHARD, &cluster_state()));
}

#[test]
fn an_overdue_part_has_a_grace_unless_the_disk_is_short_or_its_shard_has_had_a_purge() {
    let settings = Settings::small();
    let overdue_at = Instant::now();
    let expiring = |cluster_state, began: u64, free_bytes, now| {
        let expires = Snapshot(began + settings.part_lifetime);
        let parts =
            [Uncommitted { shard: SHARD, expires, stored_after: Snapshot(began), bytes: 100, overdue_at }];
        worth_expiring(&parts, cluster_state, settings.reserve_bytes + free_bytes, now, &settings).is_some()
    };
    let (plain, purged) = (cluster_state(), cluster_state_after_purge());
    assert!(!expiring(&purged, 19, 0, overdue_at - Duration::from_millis(1)));
    assert!(!expiring(&plain, 10, 400, overdue_at));
    assert!(expiring(&plain, 10, 400, overdue_at + settings.abandoned_part_grace));
    assert!(expiring(&plain, 10, 399, overdue_at));
    assert!(expiring(&purged, 19, 400, overdue_at));
    assert!(expiring(&purged, 20, 400, overdue_at), "it may be an old write that was sent again");
    let stored_again = |began| began + settings.part_lifetime;
    assert!(expiring(&purged, stored_again(19), 400, overdue_at));
    assert!(!expiring(&purged, stored_again(20), 400, overdue_at));
    assert!(expiring(&purged, stored_again(20), 400, overdue_at + settings.abandoned_part_grace));
    assert!(expiring(&purged, stored_again(20), 399, overdue_at));
}

#[test]
fn overdue_parts_have_no_grace_if_they_are_so_many_that_memory_is_short() {
    let mut settings = Settings::small();
    settings.fit_memory(256 << 20);
    let now = Instant::now();
    let expires = Snapshot(20 + settings.part_lifetime);
    let expiring = |count| {
        let parts = vec![
            Uncommitted {
                shard: SHARD,
                expires,
                stored_after: Snapshot(20),
                bytes: 100,
                overdue_at: now
            };
            count
        ];
        worth_expiring(&parts, &cluster_state(), u64::MAX, now, &settings).is_some()
    };
    assert_eq!([1000, 100_000].map(expiring), [false, true]);
}

#[test]
fn a_quorum_is_complete_with_a_majority_whatever_the_rest_say() {
    let cluster_state = cluster_state();
    let mut quorum =
        QuorumTracker::new(cluster_state.collection_by_id(SHARD.collection).unwrap(), [SHARD.shard]);
    let [a, b, c] = NODES;
    quorum.record(a, Ok(started(a))).unwrap();
    quorum.record(b, Err(Error::new(ErrorCode::DiskFull, "no"))).unwrap();
    assert!(!quorum.is_complete());
    quorum.record(c, Ok(started(c))).unwrap();
    assert!(quorum.is_complete());
    assert_eq!(quorum.holders(SHARD.shard), [(a, started(a)), (c, started(c))]);
}

#[test]
fn a_failed_quorum_names_the_cause_that_can_be_mended() {
    use ErrorCode::{DiskFull, Overloaded, ShardUnavailable};
    let cluster_state = cluster_state();
    for (worse, other) in
        [(DiskFull, Overloaded), (DiskFull, ShardUnavailable), (Overloaded, ShardUnavailable)]
    {
        for [first, second] in [[worse, other], [other, worse]] {
            let mut quorum =
                QuorumTracker::new(cluster_state.collection_by_id(SHARD.collection).unwrap(), [SHARD.shard]);
            quorum.record(NODES[0], Err(Error::new(first, "no"))).unwrap();
            let error = quorum.record(NODES[1], Err(Error::new(second, "no"))).unwrap_err();
            assert_eq!((error.code, error.shards), (worse, vec![SHARD.shard]));
        }
    }
}
