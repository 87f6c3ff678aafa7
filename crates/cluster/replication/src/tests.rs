//! Leases and tallies at their exact limits, against a ledger and without a cluster.

use std::time::Duration;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, NodeId, ShardId, Snapshot};
use tideline_state::{
    Backlog, CollectionSpec, Command, Commit, Incarnation, Key, Ledger, NodeSpec, PartCopies, Progress,
    ShardKey,
};
use tokio::time::Instant;

use crate::Settings;
use crate::parts::Lease::{Committed, Until};
use crate::parts::{Uncommitted, worth_expiring};
use crate::tally::Tally;

const KEY: ShardKey = ShardKey { collection: CollectionId(10), shard: ShardId(0) };
const PART: Digest = Digest([1; 32]);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn started(node: NodeId) -> Incarnation {
    Incarnation(Snapshot(1 + u64::from(node.0)))
}

/// Three nodes, and from position 10 one shard on them.
fn ledger() -> Ledger {
    let mut ledger = Ledger::default();
    let specs = NODES.map(|id| NodeSpec { id, ..NodeSpec::default() });
    ledger.apply(Snapshot(1), &Command::AddNodes(specs.into())).unwrap();
    for node in NODES {
        ledger
            .apply(
                started(node).0,
                &Command::Register { node, replaces: None, nonce: 0, supports: Default::default() },
            )
            .unwrap();
    }
    let spec = CollectionSpec { shards: Some(1), ..CollectionSpec::default() };
    ledger.apply(Snapshot(10), &Command::CreateCollection { spec, seen: Snapshot(0) }).unwrap();
    ledger
}

/// With a purge as write 20, whose part is [`PART`].
fn ledger_after_purge() -> Ledger {
    let (mut ledger, holders) = (ledger(), NODES.map(|node| (node, started(node))).into());
    let ids = Default::default();
    let commit = Commit {
        collection: KEY.collection,
        key: Key::drawn(0),
        digest: PART,
        expires: Snapshot(20),
        parts: vec![PartCopies { shard: KEY.shard, name: PART, bytes: 1, changes: PART, ids, holders }],
        purges: true,
        ..Commit::default()
    };
    ledger.apply(Snapshot(20), &Command::Commit(commit)).unwrap();
    ledger
}

/// The second report, at position 22, trims the purge.
fn ledger_after_trim() -> Ledger {
    let mut ledger = ledger_after_purge();
    for (at, node) in (21..=22).zip(NODES) {
        let progress = vec![Progress { shard: KEY, since: Snapshot(10), durable: Snapshot(20) }];
        let report = Command::Report { node, incarnation: started(node), progress, keep: Backlog::default() };
        ledger.apply(Snapshot(at), &report).unwrap();
    }
    ledger
}

#[test]
fn a_part_without_a_commit_is_kept_until_its_expiry() {
    let (ledger, other) = (ledger_after_purge(), Digest::default());
    let kept = [19, 20, 21].map(|expires| Until(Snapshot(expires)).reviewed(KEY, other, &ledger));
    assert_eq!(kept, [None, None, Some(Until(Snapshot(21)))]);
}

#[test]
fn a_committed_part_is_kept_until_it_is_trimmed() {
    let (lease, pending, trimmed) = (Committed(Snapshot(20)), ledger_after_purge(), ledger_after_trim());
    assert_eq!(Until(Snapshot(20)).reviewed(KEY, PART, &pending), Some(lease));
    assert_eq!([&pending, &trimmed].map(|ledger| lease.reviewed(KEY, PART, ledger)), [Some(lease), None]);
}

#[test]
fn a_part_of_an_unknown_collection_is_kept_only_if_the_ledger_is_too_old_to_know_it() {
    let (mut ledger, lease) = (ledger(), Until(Snapshot(0)));
    ledger.apply(Snapshot(11), &Command::DropCollection(KEY.collection)).unwrap();
    let review = |id| lease.reviewed(ShardKey { collection: CollectionId(id), ..KEY }, PART, &ledger);
    assert_eq!([10, 11, 12].map(review), [None, None, Some(lease)]);
}

#[test]
fn only_parts_that_may_hold_what_was_purged_call_for_another_sweep() {
    let leases = [Until(Snapshot(23)), Committed(Snapshot(20)), Committed(Snapshot(21))];
    assert_eq!(leases.map(|lease| lease.may_hold_discarded(KEY, &ledger_after_trim())), [true, true, false]);
    assert!(!Until(Snapshot(23)).may_hold_discarded(KEY, &ledger()));
}

#[test]
fn an_overdue_part_has_a_grace_unless_the_disk_is_short_or_it_predates_a_purge() {
    let (settings, overdue_at) = (Settings::small(), Instant::now());
    let expiring = |began: u64, free_bytes, now| {
        let expires = Snapshot(began + settings.part_lifetime);
        let parts = [Uncommitted { shard: KEY, expires, bytes: 100, overdue_at }];
        worth_expiring(&parts, &ledger_after_purge(), settings.reserve_bytes + free_bytes, now, &settings)
            .is_some()
    };
    assert!(!expiring(19, 0, overdue_at - Duration::from_millis(1)));
    assert!(!expiring(20, 400, overdue_at));
    assert!(expiring(20, 400, overdue_at + settings.abandoned_part_grace));
    assert!(expiring(20, 399, overdue_at));
    assert!(expiring(19, 400, overdue_at));
}

#[test]
fn a_tally_is_complete_with_a_majority_whatever_the_rest_say() {
    let ledger = ledger();
    let mut tally = Tally::new(ledger.collection_by_id(KEY.collection).unwrap(), [KEY.shard]);
    let [a, b, c] = NODES;
    tally.record(a, Ok(started(a))).unwrap();
    tally.record(b, Err(Error::new(ErrorCode::DiskFull, "no"))).unwrap();
    assert!(!tally.is_complete());
    tally.record(c, Ok(started(c))).unwrap();
    assert!(tally.is_complete());
    assert_eq!(tally.holders(KEY.shard), [(a, started(a)), (c, started(c))]);
}

#[test]
fn a_hopeless_tally_names_the_cause_that_can_be_mended() {
    use ErrorCode::{DiskFull, Overloaded, ShardUnavailable};
    let ledger = ledger();
    for (worse, other) in
        [(DiskFull, Overloaded), (DiskFull, ShardUnavailable), (Overloaded, ShardUnavailable)]
    {
        for [first, second] in [[worse, other], [other, worse]] {
            let mut tally = Tally::new(ledger.collection_by_id(KEY.collection).unwrap(), [KEY.shard]);
            tally.record(NODES[0], Err(Error::new(first, "no"))).unwrap();
            let error = tally.record(NODES[1], Err(Error::new(second, "no"))).unwrap_err();
            assert_eq!((error.code, error.shards), (worse, vec![KEY.shard]));
        }
    }
}
