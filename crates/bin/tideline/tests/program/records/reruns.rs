//! Checks that a receipt can be rerun whatever has happened to the cluster since, and that an
//! altered one is refused.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tideline_api::Receipt;
use tideline_corpus::Adversary;
use tideline_signature::SecretKey;

use super::{require_reruns, save, small_cluster, tideline, work};
use crate::support::{Record, Serve, eventually, with_retries};

#[tokio::test]
async fn receipts_outlive_writes_merges_restarts_disks_machines_and_keys() {
    let (folder, mut cluster) = small_cluster().await;
    let mut adversary = Adversary::new(31);
    let mut record = Record::create(&cluster.client(0), "cases", adversary.schema(), 5, 3).await;
    let mut replies = work(&mut record, &mut adversary, &cluster.clients(), 30).await;
    let old_keys: BTreeSet<String> = replies.iter().map(|reply| reply.receipt.signer.clone()).collect();
    assert_eq!(old_keys.len(), 3);

    (0..3).for_each(|node| cluster.restart(node).unwrap());
    cluster.wait_ready().await.unwrap();
    replies.extend(work(&mut record, &mut adversary, &cluster.clients(), 3).await);
    assert!(replies.iter().all(|reply| old_keys.contains(&reply.receipt.signer)), "a restart keeps the key");

    let url = cluster.nodes()[1].url.clone();
    let operate = async |command: &str| tideline(&format!("{command} --url {url}")).await.ok();
    eventually("the rotation", || operate("signers --rotate")).await;
    let later = work(&mut record, &mut adversary, &cluster.clients(), 9).await;
    assert!(later.iter().all(|reply| !old_keys.contains(&reply.receipt.signer)));
    replies.extend(later);

    cluster.wipe(2).unwrap();
    cluster.restart(2).unwrap();
    cluster.add_node().await.unwrap();
    eventually("the drain", || operate("cluster drain n1")).await;
    eventually("the removal", || operate("cluster remove n1")).await;
    cluster.kill(0);
    require_reruns(&cluster.clients()[1..], &replies).await;

    let command = format!("rerun {}", save(folder.path(), "receipt.json", &replies[0].receipt));
    let printed = eventually("the rerun", || operate(&command)).await;
    assert_eq!(serde_json::from_str::<Value>(&printed).unwrap(), json!(replies[0]));
}

/// Every way to change one value in some JSON a little, or to leave one out.
fn alterations(value: &Value) -> Vec<Value> {
    let with = |key: &String, part: Option<Value>| {
        let mut fields = value.as_object().unwrap().clone();
        fields.remove(key);
        fields.extend(part.map(|part| (key.clone(), part)));
        Value::Object(fields)
    };
    match value {
        Value::Number(number) => vec![json!(number.as_u64().expect("a receipt has no floats") + 1)],
        Value::String(text) => {
            let digit = if text.ends_with('0') { '1' } else { '0' };
            let changed =
                [format!("{text} "), text.to_uppercase(), format!("{}{digit}", &text[..text.len() - 1])];
            changed.into_iter().filter(|changed| changed != text).map(Value::from).collect()
        }
        Value::Array(items) => vec![json!(items[1..]), json!(items.iter().rev().collect::<Vec<_>>())],
        Value::Object(fields) => (fields.iter())
            .flat_map(|(key, part)| {
                alterations(part).into_iter().map(Some).chain([None]).map(|it| with(key, it))
            })
            .chain([with(&"asked_by".to_owned(), Some(json!("")))])
            .collect(),
        Value::Null | Value::Bool(_) => unreachable!("a receipt has none"),
    }
}

#[tokio::test]
async fn a_rerun_refuses_a_timeout_of_zero_as_a_search_does() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let reply = serve.ok("POST /v1/collections/cases/search", json!({"text": "bid"})).await;
    let rerun = json!({"receipt": reply["receipt"], "timeout_ms": 0});
    let raw = serve.send("POST /v1/rerun", rerun.to_string()).await;
    assert_eq!((raw.status, &raw.body["error"]["message"]), (400, &json!("timeout_ms: must be at least 1")));
}

#[tokio::test]
async fn an_altered_or_foreign_receipt_is_refused() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({"dimensions": 3, "attributes": {"date": "integer"}})).await;
    let documents = json!([
        {"id": "a", "text": "bid rigging", "vector": [0.1, 0.7, 0.3], "attributes": {"date": i64::MAX - 1}},
        {"id": "b", "text": "bid", "vector": [3, 2, 1], "attributes": {"date": i64::MAX}},
    ]);
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;
    let filter = json!({"eq": {"date": i64::MAX - 1}});
    let search =
        json!({"text": "Rigging, BID", "vector": [0.3, 1e-30, 0.9], "filter": filter, "count": true});
    let reply = serve.ok("POST /v1/collections/cases/search", search).await;
    let receipt = &reply["receipt"];
    assert_eq!(receipt["statistics"], json!({"documents": 2, "tokens": 3, "holding": [2, 1]}));
    assert!(receipt["request"].as_str().unwrap().contains("Rigging, BID"), "it keeps the asker's words");
    // The round trip through `Value` has reordered the keys. The large integer and the floats
    // survive it, because they are inside a string.
    assert_eq!(serve.ok("POST /v1/rerun", json!({"receipt": receipt})).await, reply);

    let genuine: Receipt = serde_json::from_value(receipt.clone()).unwrap();
    let foreign = json!(genuine.clone().signed(&SecretKey::from_seed(&[7; 32])));
    for altered in alterations(receipt).into_iter().chain([foreign]) {
        let raw = serve.send("POST /v1/rerun", json!({"receipt": altered}).to_string()).await;
        assert_eq!((raw.status, &raw.body["error"]["code"]), (400, &json!("invalid_request")), "{altered}");
    }

    serve.ok("DELETE /v1/collections/cases", json!({})).await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let refusal = with_retries(|| serve.client.rerun(&genuine)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(tideline_model::ErrorCode::SnapshotPurged));
}
