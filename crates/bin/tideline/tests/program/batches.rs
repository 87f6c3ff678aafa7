//! Checks that a batch gives each search the answer that it gets alone, or fails as a whole and names the search.

use serde_json::json;
use tideline_api::{BatchRequest, SearchOptions, SearchRequest};
use tideline_corpus::Adversary;
use tideline_model::Search;

use crate::support::{Record, Serve, cluster_of, with_retries};

const BATCH: &str = "POST /v1/collections/cases/searches";

#[tokio::test]
async fn every_answer_of_a_batch_is_right_at_its_snapshot_and_reruns() {
    let (_folder, cluster) = cluster_of(3).await;
    let clients = cluster.clients();
    let mut adversary = Adversary::new(51);
    let mut record = Record::create(&clients[0], "cases", adversary.schema(), 5, 2).await;
    for _ in 0..12 {
        record.write(&clients[0], &adversary.write()).await;
    }
    for snapshot in [None, Some(record.snapshots[7])] {
        let searches = Vec::from_iter((0..300).map(|_| adversary.any_search()));
        let requests = searches.iter().map(|search| SearchRequest::new(search, &SearchOptions::default()));
        let batch = BatchRequest { searches: requests.collect(), snapshot, ..BatchRequest::default() };
        let reply = with_retries(|| clients[1].search_all("cases", &batch)).await.unwrap();
        assert_eq!(reply.answers.len(), searches.len());
        for answer in reply.answers.iter().step_by(10) {
            assert_eq!(
                json!(with_retries(|| clients[2].rerun(&answer.receipt)).await.unwrap()),
                json!(answer)
            );
        }
        for (search, answer) in searches.into_iter().zip(reply.answers) {
            assert_eq!(answer.snapshot, reply.snapshot);
            record.check(&Search { snapshot, ..search }, &answer.into(), record.latest());
        }
    }
}

#[tokio::test]
async fn a_batch_is_refused_as_a_whole_and_names_the_search_at_fault() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({"dimensions": 1, "shards": 1})).await;
    let documents = Vec::from_iter((0..1001).map(|id| json!({"id": id.to_string()})));
    let written = serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;
    let empty = serve.ok(BATCH, json!({"searches": [], "snapshot": written["snapshot"]})).await;
    assert_eq!(empty, json!({"snapshot": written["snapshot"], "answers": []}));
    let second = |search| json!({"searches": [{}, search]});
    for (batch, status, message) in [
        (second(json!({"k": 0})), 400, "searches[1]: k must be"),
        (second(json!({"txt": "a"})), 400, "searches[1].txt"),
        (second(json!({"snapshot": 1})), 400, "searches[1]: snapshot"),
        (second(json!({"vector": [1, 2]})), 400, "searches[1]: vector"),
        (second(json!({"timeout_ms": 0})), 400, "searches[1]: timeout_ms"),
        (json!({"searches": [{}], "snapshot": 1_000_000}), 400, "snapshot"),
        (json!({}), 400, "searches"),
        (json!({"searches": vec![json!({}); 1001]}), 400, "searches: there may be up to 1000"),
        (json!({"searches": vec![json!({"k": 1001}); 1000]}), 413, "over 1000000 hits"),
    ] {
        let refusal = serve.send(BATCH, batch.to_string()).await;
        let said = refusal.body["error"]["message"].as_str().unwrap();
        assert!(refusal.status == status && said.contains(message), "{said}, not {message}");
    }
}
