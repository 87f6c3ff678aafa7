//! Tests the checker: a small honest record must pass, and each error planted in it must be
//! reported as the right kind of breach.

use std::time::SystemTime;

use serde_json::{Value, json};
use tideline_api::{Receipt, SearchResponse};
use tideline_chaos::Breach::{self, *};
use tideline_chaos::record::{ApiReply, ArchiveStep, Archiving, Exchange, RecordEntry, RecordWriter};
use tideline_signature::SecretKey;

/// The name, request, status and reply of each step. The vectors have one dimension, so a
/// document's vector is also its score.
fn honest_story() -> Vec<(&'static str, Value, u16, Value)> {
    let upserts = |key, documents: &[(&str, f32)]| {
        let upsert = Vec::from_iter(documents.iter().map(|(id, x)| json!({"id": id, "vector": [x]})));
        json!({"write": {"collection": "c", "body": {"upsert": upsert, "idempotency_key": key}}})
    };
    let first = upserts("first", &[("a", 1.0)]);
    let second = upserts("second", &[("b", 2.0), ("c", 3.0)]);
    let search = |body| json!({"search": {"collection": "c", "body": body}});
    let fetch = json!({"fetch": {"collection": "c", "id": "a"}});
    let settings = json!({"dimensions": 1, "metric": "dot", "attributes": {"hot": "boolean"}});
    let create = json!({"create": {"collection": "c", "settings": settings}});
    let patch =
        json!({"filter": {"and": []}, "snapshot": 5, "set": {"hot": true}, "idempotency_key": "patch"});
    let patch_of = |id, key| {
        let body = json!({"patch": [{"id": id, "set": {"hot": false}}], "idempotency_key": key});
        json!({"write": {"collection": "c", "body": body}})
    };
    let if_unchanged = |since: u64, key| {
        let upsert = [json!({"id": "a", "vector": [1.0]})];
        let body = json!({"upsert": upsert, "delete": ["c", "y"], "if_unchanged_since": since, "idempotency_key": key});
        json!({"write": {"collection": "c", "body": body}})
    };
    let all = [("c", 3.0), ("b", 2.0), ("a", 1.0)];
    let original = json!({"vector": [1], "snapshot": 5});
    let rerun =
        json!({"rerun": {"receipt": receipt(&original, &answer(5, &all[2..])), "original": original}});
    let listed = ["a", "b", "c", "d"].map(|id| (id, 0.0));
    vec![
        ("create", create, 200, json!({})),
        ("first", first.clone(), 200, json!({"snapshot": 5})),
        ("fetch", fetch.clone(), 200, json!({"id": "a", "vector": [1.0]})),
        ("refused", upserts("refused", &[("x", 9.0)]), 503, error("no_quorum")),
        ("in doubt", second.clone(), 503, error("outcome_unknown")),
        ("search", search(json!({"vector": [1], "request_id": "r"})), 200, answer(7, &all)),
        ("cancel", json!({"cancel": {"request_id": "r"}}), 404, error("not_found")),
        ("old", search(json!({"vector": [1], "snapshot": 5})), 200, answer(5, &all[2..])),
        ("rerun", rerun, 200, answer(5, &all[2..])),
        ("hasty", search(json!({"timeout_ms": 1})), 504, error("incomplete")),
        ("ready", json!("ready"), 200, json!({})),
        ("settled", second, 200, json!({"snapshot": 7})),
        ("repeated", first, 200, json!({"snapshot": 5})),
        ("last", upserts("last", &[("d", 0.0)]), 200, json!({"snapshot": 9})),
        ("audit", search(json!({"k": 100_000})), 200, answer(9, &listed)),
        ("restore", Value::Null, 200, json!({"reached": 9})),
        ("restored", search(json!({"k": 100_000})), 200, answer(9, &listed)),
        ("purge", json!({"purge": {"collection": "c", "id": "b"}}), 200, json!({"snapshot": 11})),
        ("purged", search(json!({"vector": [1], "snapshot": 7})), 410, error("snapshot_purged")),
        ("spared", search(json!({"vector": [1], "snapshot": 5})), 200, answer(5, &all[2..])),
        (
            "patch",
            json!({"patch": {"collection": "c", "body": patch}}),
            200,
            json!({"snapshot": 13, "count": 1}),
        ),
        ("patched", fetch, 200, json!({"id": "a", "vector": [1.0], "attributes": {"hot": true}})),
        ("missing", patch_of("x", "missing"), 404, error("not_found")),
        ("by id", patch_of("a", "by id"), 200, json!({"snapshot": 15})),
        ("by id again", patch_of("a", "by id"), 200, json!({"snapshot": 15})),
        ("winner", if_unchanged(15, "winner"), 200, json!({"snapshot": 17})),
        ("loser in doubt", if_unchanged(15, "loser"), 503, error("outcome_unknown")),
        ("loser", if_unchanged(15, "loser"), 409, conflict(&["c", "a"])),
        ("winner again", if_unchanged(15, "winner"), 200, json!({"snapshot": 17})),
        ("unrivalled", if_unchanged(17, "unrivalled"), 200, json!({"snapshot": 19})),
    ]
}

fn answer(snapshot: u64, hits: &[(&str, f32)]) -> Value {
    let hit = |&(id, score): &(&str, f32)| {
        let bits = format!("{:08x}", score.to_bits());
        json!({"id": id, "score": f64::from(score), "score_bits": bits})
    };
    json!({"snapshot": snapshot, "hits": Vec::from_iter(hits.iter().map(hit))})
}

fn receipt(search: &Value, answer: &Value) -> Receipt {
    let mut answer = answer.clone();
    answer["receipt"] = json!(Receipt::default());
    let answer = serde_json::from_value::<SearchResponse>(answer).unwrap().into();
    let search = serde_json::from_value(search.clone()).unwrap();
    Receipt::new("c", &search, &answer, SystemTime::UNIX_EPOCH).signed(&SecretKey::from_seed(&[1; 32]))
}

/// Adds a valid receipt even to a wrong answer, so that the checker has to find the error in the
/// answer itself.
fn signed(request: &Value, mut reply: Value) -> Value {
    if reply.get("snapshot").and(reply.get("hits")).is_some() && reply.get("receipt").is_none() {
        let search = request.pointer("/search/body").unwrap_or(&request["rerun"]["original"]);
        reply["receipt"] = json!(receipt(search, &reply));
    }
    reply
}

fn error(code: &str) -> Value {
    let retryable = !["not_found", "corrupt_data", "snapshot_purged"].contains(&code);
    json!({"error": {"code": code, "message": "why", "retryable": retryable}})
}

fn conflict(ids: &[&str]) -> Value {
    json!({"error": {"code": "conflict", "message": "why", "retryable": false, "ids": ids}})
}

/// The breaches that the checker finds if the step named `tampered` gets this reply instead.
fn breaches(tampered: &str, status: u16, body: Value) -> Vec<Breach> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut record = RecordWriter::create(file.path()).unwrap();
    let urls = vec!["http://one".into()];
    let collections = vec!["c".into()];
    record.append(&RecordEntry::Began { urls, collections, unix_ms: 0 }).unwrap();
    for (sent_us, (step, request, honest_status, honest_body)) in (0..).step_by(2).zip(honest_story()) {
        if step == "ready" {
            record.append(&RecordEntry::Healed { at_us: sent_us }).unwrap();
        }
        let (status, body) = if step == tampered { (status, &body) } else { (honest_status, &honest_body) };
        if step == "restore" {
            let collection = "c".into();
            let outcome = serde_json::from_value(body.clone()).unwrap();
            let restore =
                Archiving { collection, step: ArchiveStep::Restore, sent_us, ended_us: sent_us + 1, outcome };
            record.append(&RecordEntry::Archiving(restore)).unwrap();
            continue;
        }
        let body = signed(&request, body.clone()).to_string();
        let reply = ApiReply::Answered { status, has_retry_after: status > 500, body };
        let request = serde_json::from_value(request).unwrap();
        let exchange =
            Exchange { node: 0, sent_us, ended_us: sent_us + 1, request, expected_error: None, reply };
        record.append(&RecordEntry::Exchange(Box::new(exchange))).unwrap();
    }
    record.finish().unwrap();
    tideline_chaos::check(file.path()).unwrap().breaches.into_keys().collect()
}

#[test]
fn the_honest_record_passes() {
    assert_eq!(breaches("no step", 200, json!({})), []);
}

#[test]
fn a_write_in_doubt_may_be_seen_or_not() {
    assert_eq!(breaches("search", 200, answer(5, &[("a", 1.0)])), []);
}

#[test]
fn a_lost_write() {
    let without_a = ["b", "c", "d"].map(|id| (id, 0.0));
    assert_eq!(breaches("audit", 200, answer(9, &without_a)), [LostWrite]);
}

#[test]
fn a_stale_read() {
    assert_eq!(breaches("search", 200, answer(4, &[])), [StaleRead]);
    assert_eq!(breaches("fetch", 404, error("not_found")), [StaleRead]);
}

#[test]
fn a_short_result() {
    assert_eq!(breaches("search", 200, answer(7, &[("c", 3.0), ("b", 2.0)])), [ShortAnswer]);
}

#[test]
fn a_wrong_bit() {
    let wrong = 1f32.next_up();
    assert_eq!(breaches("search", 200, answer(7, &[("c", 3.0), ("b", 2.0), ("a", wrong)])), [WrongAnswer]);
    assert_eq!(breaches("old", 200, answer(5, &[("a", wrong)])), [WrongAnswer]);
    assert_eq!(breaches("rerun", 200, answer(5, &[("a", wrong)])), [WrongAnswer]);
    assert_eq!(breaches("fetch", 200, json!({"id": "a", "vector": [wrong]})), [WrongAnswer]);
}

#[test]
fn a_receipt_that_does_not_vouch_for_its_answer() {
    let search = json!({"vector": [1], "snapshot": 5});
    let honest = answer(5, &[("a", 1.0)]);
    let receipts = [
        Receipt { asked_by: Some("another".into()), ..receipt(&search, &honest) },
        receipt(&json!({"vector": [2]}), &honest),
        receipt(&search, &answer(5, &[])),
        receipt(&search, &answer(7, &[("a", 1.0)])),
    ];
    for receipt in receipts {
        let mut reply = honest.clone();
        reply["receipt"] = json!(receipt);
        assert_eq!(breaches("old", 200, reply), [WrongAnswer]);
    }
}

#[test]
fn a_highlight_of_nothing() {
    let mut reply = answer(5, &[("a", 1.0)]);
    reply["hits"][0]["highlights"] = json!([{"start": 0, "end": 1, "text": "a"}]);
    assert_eq!(breaches("old", 200, reply), [WrongAnswer]);
}

#[test]
fn a_document_without_its_shape() {
    assert_eq!(breaches("fetch", 200, json!({})), [WrongAnswer]);
}

#[test]
fn half_a_write() {
    assert_eq!(breaches("search", 200, answer(5, &[("b", 2.0), ("a", 1.0)])), [WrongAnswer]);
}

#[test]
fn a_refused_write_that_took_effect() {
    let with_x = ["a", "b", "c", "d", "x"].map(|id| (id, 0.0));
    assert_eq!(breaches("audit", 200, answer(9, &with_x)), [WrongAnswer]);
}

#[test]
fn a_number_that_falls() {
    assert!(breaches("last", 200, json!({"snapshot": 6})).contains(&WrongNumber));
}

#[test]
fn a_key_with_two_numbers() {
    assert_eq!(breaches("repeated", 200, json!({"snapshot": 8})), [RepeatedWrite]);
}

#[test]
fn an_answer_to_a_cancelled_search() {
    assert_eq!(breaches("cancel", 200, json!({})), [IgnoredCancel]);
}

#[test]
fn a_purge_that_withholds_too_little_or_too_much() {
    assert_eq!(breaches("purged", 200, answer(7, &[("c", 3.0), ("b", 2.0), ("a", 1.0)])), [IgnoredPurge]);
    for step in ["spared", "rerun", "search"] {
        assert_eq!(breaches(step, 410, error("snapshot_purged")), [BadRefusal]);
    }
}

#[test]
fn a_patch_that_is_miscounted_or_lost() {
    assert_eq!(breaches("patch", 200, json!({"snapshot": 13, "count": 3})), [WrongAnswer]);
    assert_eq!(breaches("patched", 200, json!({"id": "a", "vector": [1.0]})), [LostWrite]);
}

#[test]
fn a_patch_that_finds_what_is_not_there_or_misses_what_is() {
    assert_eq!(breaches("missing", 200, json!({"snapshot": 14})), [BadRefusal]);
    assert_eq!(breaches("by id", 404, error("not_found")), [LostWrite]);
    assert_eq!(breaches("by id again", 404, error("not_found")), [RepeatedWrite]);
    assert_eq!(breaches("refused", 404, error("not_found")), [BadRefusal]);
}

#[test]
fn a_second_winner_of_a_race() {
    assert!(breaches("loser", 200, json!({"snapshot": 18})).contains(&IgnoredCondition));
}

#[test]
fn a_conflict_that_lists_too_few_ids_or_too_many_or_is_not_due() {
    for ids in [&[][..], &["a"], &["a", "c", "y"], &["a", "a", "c"]] {
        assert_eq!(breaches("loser", 409, conflict(ids)), [BadRefusal]);
    }
    assert_eq!(breaches("unrivalled", 409, conflict(&["a"])), [BadRefusal]);
    assert_eq!(breaches("refused", 409, conflict(&["x"])), [BadRefusal]);
}

#[test]
fn a_write_that_conflicts_with_itself() {
    assert_eq!(breaches("winner again", 409, conflict(&["a", "c"])), [RepeatedWrite]);
}

#[test]
fn a_bad_archive() {
    for outcome in [json!({"reached": 7}), json!("gave_up"), json!({"failed": "why"})] {
        assert_eq!(breaches("restore", 200, outcome), [BadArchive]);
    }
    assert_eq!(breaches("restored", 200, answer(9, &[("a", 0.0)])), [LostWrite]);
}

#[test]
fn bad_refusals() {
    let mut with_hits = error("incomplete");
    with_hits["hits"] = json!([]);
    assert_eq!(breaches("hasty", 504, with_hits), [BadRefusal]);
    assert_eq!(breaches("hasty", 503, error("incomplete")), [BadRefusal]);
    assert_eq!(breaches("hasty", 500, error("corrupt_data")), [BadRefusal]);
}

#[test]
fn a_cluster_that_stays_down() {
    for step in ["ready", "audit"] {
        assert_eq!(breaches(step, 503, error("no_quorum")), [NoRecovery]);
    }
    assert!(breaches("settled", 503, error("no_quorum")).contains(&NoRecovery));
}
