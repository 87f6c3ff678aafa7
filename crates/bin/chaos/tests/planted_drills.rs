//! Tests the checks of drills and of recovery under load, as `planted.rs` tests the others: an
//! honest record must pass, and each error planted in it must be reported as the right kind of breach.

use serde_json::{Value, json};
use tideline_api::Secret;
use tideline_chaos::Breach::{self, *};
use tideline_chaos::record::{ApiReply, Exchange, RecordEntry, RecordWriter};

/// The word that a drill's document holds.
const CONTENT: &str = "zebrafinch";

/// A status and a body.
type Reply = (u16, Value);

/// The name, request and reply of each step. The load ends before the step "ready".
fn honest_story() -> Vec<(&'static str, Value, Reply)> {
    let step = |call| json!({"in_drill": {"drill": "d", "call": call}});
    let with_key = |call| json!({"in_drill": {"drill": "d", "key": Secret::generate(), "call": call}});
    let write = |body| json!({"write": {"collection": "d", "body": body}});
    let fetch = |snapshot| json!({"fetch": {"collection": "d", "id": "memo", "snapshot": snapshot}});
    let (newest, old) = (|| fetch(None), || fetch(Some(5)));
    let hold = json!({"collection": "d", "label": "h"});
    let purge = || step(json!({"purge": {"collection": "d", "id": "memo"}}));
    let mark = json!({"patch": [{"id": "memo", "set": {"privileged": true}}]});
    vec![
        ("upsert", step(write(json!({"upsert": [{"id": "memo", "text": CONTENT}]}))), done()),
        ("written", step(newest()), content()),
        ("allowed", with_key(old()), content()),
        ("delete", with_key(write(json!({"delete": ["memo"]}))), error(403, "forbidden")),
        ("mark", step(write(mark)), done()),
        ("hidden", with_key(newest()), error(404, "not_found")),
        ("hidden before", with_key(old()), error(403, "forbidden")),
        ("revoke", step(json!({"revoke_key": {"name": "d"}})), done()),
        ("revoked", with_key(newest()), error(401, "unauthorized")),
        ("hold", step(json!({"hold": hold})), done()),
        ("held purge", purge(), error(409, "conflict")),
        ("held drop", step(json!({"drop": {"collection": "d"}})), error(409, "conflict")),
        ("release", step(json!({"release": hold})), done()),
        ("spared", step(newest()), content()),
        ("purge", purge(), done()),
        ("purged", step(newest()), error(404, "not_found")),
        ("purged before", step(old()), error(410, "snapshot_purged")),
        ("ready under load", json!("ready"), done()),
        ("ready", json!("ready"), done()),
        ("history", step(json!({"history": {"collection": "d", "through": 9}})), done()),
    ]
}

fn done() -> Reply {
    (200, json!({}))
}

fn content() -> Reply {
    (200, json!({"id": "memo", "text": CONTENT}))
}

fn error(status: u16, code: &str) -> Reply {
    (status, json!({"error": {"code": code, "message": "why", "retryable": status > 500}}))
}

/// The breaches that the checker finds if the named steps get these replies instead.
fn breaches(tampered: &[(&str, Reply)]) -> Vec<Breach> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut record = RecordWriter::create(file.path()).unwrap();
    let mut append = |entry| record.append(&entry).unwrap();
    append(RecordEntry::Began { urls: vec!["http://one".into()], collections: Vec::new(), unix_ms: 0 });
    for (sent_us, (step, request, honest)) in (0..).step_by(2).zip(honest_story()) {
        match step {
            "ready under load" => append(RecordEntry::FaultsEnded { at_us: sent_us }),
            "ready" => append(RecordEntry::Healed { at_us: sent_us }),
            _ => {}
        }
        let (status, body) = tampered.iter().find(|(name, _)| *name == step).map_or(&honest, |(_, lie)| lie);
        let reply =
            ApiReply::Answered { status: *status, has_retry_after: *status > 500, body: body.to_string() };
        let request = serde_json::from_value(request).unwrap();
        let exchange =
            Exchange { node: 0, sent_us, ended_us: sent_us + 1, request, expected_error: None, reply };
        append(RecordEntry::Exchange(Box::new(exchange)));
    }
    record.finish().unwrap();
    tideline_chaos::check(file.path()).unwrap().breaches.into_keys().collect()
}

#[test]
fn the_honest_record_passes() {
    assert_eq!(breaches(&[]), []);
}

#[test]
fn a_step_in_doubt_may_take_effect_or_not() {
    let in_doubt = |step| (step, error(503, "outcome_unknown"));
    for step in ["mark", "revoke", "hold", "held purge", "release", "purge"] {
        assert_eq!(breaches(&[in_doubt(step)]), [], "{step}");
    }
    assert_eq!(breaches(&[in_doubt("mark"), ("hidden", content())]), []);
    assert_eq!(breaches(&[in_doubt("revoke"), ("revoked", error(404, "not_found"))]), []);
    assert_eq!(breaches(&[in_doubt("held purge"), ("spared", error(404, "not_found"))]), []);
    assert_eq!(breaches(&[in_doubt("purge"), ("purged", content())]), []);
}

#[test]
fn a_key_that_passes_its_role_its_filter_or_its_revocation() {
    assert_eq!(breaches(&[("delete", done())]), [IgnoredAccess]);
    assert_eq!(breaches(&[("hidden", content())]), [IgnoredAccess]);
    assert_eq!(breaches(&[("hidden before", content())]), [IgnoredAccess]);
    assert_eq!(breaches(&[("revoked", error(404, "not_found"))]), [IgnoredAccess]);
}

#[test]
fn a_key_that_is_refused_for_no_reason() {
    assert_eq!(breaches(&[("allowed", error(401, "unauthorized"))]), [BadRefusal]);
    assert_eq!(breaches(&[("allowed", error(403, "forbidden"))]), [BadRefusal]);
    assert_eq!(breaches(&[("spared", error(403, "forbidden"))]), [BadRefusal]);
}

#[test]
fn a_hold_that_blocks_too_little_or_for_too_long() {
    assert_eq!(breaches(&[("held drop", done())]), [IgnoredHold]);
    assert!(breaches(&[("held purge", done())]).contains(&IgnoredHold));
    assert!(breaches(&[("purge", error(409, "conflict"))]).contains(&BadRefusal));
}

#[test]
fn a_refused_purge_that_took_effect() {
    assert_eq!(breaches(&[("spared", error(404, "not_found"))]), [RefusalTookEffect]);
}

#[test]
fn a_document_that_is_gone_for_no_reason() {
    assert_eq!(breaches(&[("written", error(404, "not_found"))]), [LostWrite]);
    assert_eq!(breaches(&[("written", (200, json!({"id": "memo"})))]), [LostWrite]);
}

#[test]
fn content_that_outlasts_its_purge() {
    let patch = json!({"writes": [{"number": 9, "patch": [{"ids": ["memo"], "set": {"note": CONTENT}}]}]});
    assert_eq!(breaches(&[("history", (200, patch))]), [IgnoredPurge]);
    assert_eq!(breaches(&[("purged", content())]), [IgnoredPurge]);
    assert_eq!(breaches(&[("purged before", content())]), [IgnoredPurge]);
}

#[test]
fn a_drill_that_the_audit_cannot_read() {
    assert_eq!(breaches(&[("history", error(503, "shard_unavailable"))]), [NoRecovery]);
}

#[test]
fn a_node_that_recovers_only_once_the_load_has_stopped() {
    assert_eq!(breaches(&[("ready under load", error(503, "shard_rejoining"))]), [NoRecoveryUnderLoad]);
}
