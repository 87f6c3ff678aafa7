//! Checks passages, `similar`, `_written` and `collapse` through HTTP: in answers, receipts, archives, purges and loads.

use serde_json::{Value, json};
use tideline_api::SearchResponse;
use tideline_corpus::Adversary;

use super::purges::leaks;
use super::{require_reruns, small_cluster, tideline, verify, work};
use crate::support::{Record, Serve, eventually};

const SEARCH: &str = "POST /v1/collections/cases/search";
const WRITE: &str = "POST /v1/collections/cases/write";
const LOAD: &str = "POST /v1/collections/cases/load";
const FETCH: &str = "GET /v1/collections/cases/documents/long";

fn passage(start: u32, end: u32, vector: [f64; 2]) -> Value {
    json!({"start": start, "end": end, "vector": vector})
}

fn long() -> Value {
    let passages = [passage(0, 5, [0.0, 1.0]), passage(3, 9, [2.0, 0.0]), passage(6, 9, [2.0, 0.5])];
    json!({"id": "long", "text": "Café bid", "passages": passages, "attributes": {}})
}

async fn fill(serve: &Serve) -> Value {
    let attributes = json!({"thread": "keyword", "tags": "keywords"});
    serve
        .ok("PUT /v1/collections/cases", json!({"dimensions": 2, "metric": "dot", "attributes": attributes}))
        .await;
    serve.ok(WRITE, json!({"upsert": [long(), {"id": "short", "vector": [1, 0], "passages": []}]})).await
}

#[tokio::test]
async fn answers_with_passages_groups_and_the_new_filters_rerun_verify_and_are_restored() {
    let (folder, cluster) = small_cluster().await;
    let (clients, mut adversary) = (cluster.clients(), Adversary::new(61).with_passages());
    let mut record = Record::create(&clients[0], "cases", adversary.schema(), 4, 2).await;
    let mut replies = Vec::new();
    for _ in 0..4 {
        replies.extend(work(&mut record, &mut adversary, &clients, 10).await);
        record.patch(&clients[0], adversary.filter(), None, adversary.edit()).await;
    }
    for feature in ["similar", "_written", "collapse"] {
        assert!(
            replies.iter().any(|reply| reply.receipt.request.contains(feature) && !reply.hits.is_empty())
        );
    }
    assert!(replies.iter().flat_map(|reply| &reply.hits).any(|hit| hit.passage.is_some()));
    require_reruns(&clients, &replies).await;
    let archive = folder.path().join("archive");
    tideline(&format!("backup cases --archive {} --url {}", archive.display(), cluster.nodes()[0].url))
        .await
        .unwrap();
    for reply in &replies {
        verify(folder.path(), reply, &archive).await.unwrap();
    }
    let (_other_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore cases --archive {} --url {}", archive.display(), restored.url)).await.unwrap();
    require_reruns(std::slice::from_ref(&restored.client), &replies).await;
}

#[tokio::test]
async fn a_hit_names_its_first_best_passage_only_if_asked_and_verify_checks_it() {
    let (folder, serve) = Serve::in_new_folder().await;
    fill(&serve).await;
    assert_eq!(serve.ok(FETCH, json!({})).await, long());
    let mut hits = json!([
        {"id": "long", "score": 2.0, "score_bits": "40000000"},
        {"id": "short", "score": 1.0, "score_bits": "3f800000"},
    ]);
    assert_eq!(serve.ok(SEARCH, json!({"vector": [1, 0]})).await["hits"], hits);
    hits[0]["passage"] = json!({"index": 1, "start": 3, "end": 9, "text": "é bid"});
    assert_eq!(serve.ok(SEARCH, json!({"vector": [1, 0], "include": ["passage"]})).await["hits"], hits);

    let reply = serve.ok(SEARCH, json!({"vector": [1, 0], "include": ["passage", "vector"]})).await;
    let archive = folder.path().join("archive");
    tideline(&format!("backup cases --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
    for (place, value, is_true) in [
        ("/hits/0/passage/index", json!(1), true),
        ("/hits/0/passage/index", json!(2), false),
        ("/hits/0/passage/text", json!("no bid"), false),
        ("/hits/0/passages/0/end", json!(3), false),
    ] {
        let mut altered = reply.clone();
        *altered.pointer_mut(place).unwrap() = value;
        let altered: SearchResponse = serde_json::from_value(altered).unwrap();
        assert_eq!(verify(folder.path(), &altered, &archive).await.is_ok(), is_true, "{place}");
    }
}

#[tokio::test]
async fn a_purge_erases_every_passage_and_spares_the_receipts_that_did_not_need_them() {
    let (folder, serve) = Serve::in_new_folder().await;
    fill(&serve).await;
    let passages = [passage(0, 0, [0.5, 0.0]), passage(0, 0, [0.0, 1234.567])];
    let (memo, reply) =
        (json!({"id": "memo", "passages": passages}), json!({"id": "reply", "vector": [3, 0]}));
    serve.ok(WRITE, json!({"upsert": [memo, reply]})).await;
    serve
        .ok(WRITE, json!({"patch": (["memo", "reply"].map(|id| json!({"id": id, "set": {"thread": "t"}})))}))
        .await;
    let search = |vector| json!({"vector": vector, "collapse": {"by": "thread"}, "include": ["passage"]});
    let (without, with) = (serve.ok(SEARCH, search([1, 0])).await, serve.ok(SEARCH, search([0, 1])).await);
    assert!(!leaks(folder.path()).is_empty());
    serve.ok("POST /v1/collections/cases/purge", json!({"ids": ["memo"]})).await;
    eventually("the erasure", || async { leaks(folder.path()).is_empty().then_some(()) }).await;
    assert_eq!(serve.ok("POST /v1/rerun", json!({"receipt": without["receipt"]})).await, without);
    assert_eq!(
        serve.send("POST /v1/rerun", json!({"receipt": with["receipt"]}).to_string()).await.status,
        410
    );
}

#[tokio::test]
async fn a_load_compares_passages_and_keeps_none_for_another_text() {
    let (_folder, serve) = Serve::in_new_folder().await;
    fill(&serve).await;
    assert_eq!(serve.ok(LOAD, json!({"documents": [long()]})).await["unchanged"], json!(["long"]));
    let one = json!([passage(0, 3, [1.0, 1.0])]);
    let different =
        serve.ok(LOAD, json!({"documents": [{"id": "long", "text": "Café bid", "passages": one}]})).await;
    assert_eq!(different["different"], json!([{"id": "long", "fields": ["passages"]}]));
    for (record, vector, passages) in [
        (json!({"id": "long", "attributes": {"thread": "t"}}), Value::Null, long()["passages"].take()),
        (json!({"id": "long", "vector": [1, 2]}), json!([1.0, 2.0]), Value::Null),
        (json!({"id": "long", "text": "Café bid", "passages": one}), Value::Null, one.clone()),
        (json!({"id": "long", "text": "Another text"}), Value::Null, Value::Null),
    ] {
        let loaded = serve.ok(LOAD, json!({"documents": [record], "replace": true})).await;
        let stored = serve.ok(FETCH, json!({})).await;
        assert_eq!(
            [&loaded["replaced"], &stored["vector"], &stored["passages"]],
            [&json!(["long"]), &vector, &passages]
        );
    }
}

#[tokio::test]
async fn bad_passages_groups_and_filters_are_refused_by_name_and_nothing_is_written() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let written = fill(&serve).await;
    let good = passage(0, 1, [1.0, 0.0]);
    let write = |passages: Value| {
        (WRITE, json!({"upsert": [{"id": "ok"}, {"id": "bad", "text": "aé", "passages": passages}]}))
    };
    let filter = |filter: Value| (SEARCH, json!({"filter": filter}));
    let similar = json!({"similar": {"vector": [1, 0], "gte": 0.5}});
    let reserved = json!({"attributes": {"_written": "integer"}});
    for ((route, body), status, message) in [
        (write(json!([good, passage(0, 4, [1.0, 0.0])])), 400, "upsert[1].passages[1].end: 4 is beyond"),
        (
            write(json!([passage(2, 3, [1.0, 0.0])])),
            400,
            "upsert[1].passages[0].start: 2 is inside a character",
        ),
        (write(json!([passage(3, 1, [1.0, 0.0])])), 400, "upsert[1].passages[0].start: 3 is after"),
        (write(json!([passage(0, 1, [1.0, 1e13])])), 400, "upsert[1].passages[0].vector[1]"),
        (write(json!([{"start": 0, "end": 1, "vector": [1]}])), 400, "upsert[1].passages[0].vector: has 1"),
        (write(json!([{"start": -1, "end": 1, "vector": [1, 0]}])), 400, "upsert[1].passages[0].start"),
        (write(json!([{"start": 0, "end": 1}])), 400, "upsert[1].passages[0]: missing field `vector`"),
        (write(json!(vec![&good; 4097])), 400, "upsert[1].passages: their number"),
        (
            (WRITE, json!({"upsert": [{"id": "a", "text": "a", "vector": [1, 0], "passages": [good]}]})),
            400,
            "upsert[0].passages: ",
        ),
        (
            (LOAD, json!({"documents": [{"id": "a", "passages": [good]}]})),
            400,
            "documents[0].passages[0].end",
        ),
        ((SEARCH, json!({"text": "bid", "include": ["passage"]})), 400, "include: `passage` needs"),
        ((SEARCH, json!({"collapse": {"by": "tags"}})), 400, "collapse.by: \"tags\" holds lists"),
        ((SEARCH, json!({"collapse": {"by": "tread"}})), 400, "collapse.by: unknown attribute"),
        (
            filter(json!({"not": {"similar": {"vector": [1], "gte": 0}}})),
            400,
            "filter.not.similar.vector: has 1",
        ),
        (filter(json!({"similar": {"vector": [1, 0]}})), 400, "filter.similar: missing field `gte`"),
        (filter(json!({"similar": {"vector": [1, 0], "gte": 1e39}})), 400, "filter.similar.gte"),
        (filter(json!({"similar": {"gte": 0}})), 400, "filter.similar.vector"),
        (
            filter(json!({"similar": {"vector": [1, 0], "sentence": "a", "gte": 0}})),
            400,
            "filter.similar.sentence",
        ),
        (filter(json!({"or": vec![&similar; 17]})), 413, "filter: it may hold `similar` 16 times"),
        (filter(json!({"eq": {"_written": "7"}})), 400, "filter: \"_written\" holds integers"),
        (filter(json!({"exists": "_written"})), 400, "filter: \"_written\" is an integer"),
        (("PATCH /v1/collections/cases", reserved.clone()), 400, "attributes: \"_written\""),
        (("PUT /v1/collections/other", reserved), 400, "attributes: \"_written\""),
    ] {
        let refusal = serve.send(route, body.to_string()).await;
        let said = refusal.body["error"]["message"].as_str().unwrap_or_default();
        assert!(refusal.status == status && said.starts_with(message), "{said}, not {message}");
    }
    assert_eq!(serve.ok("GET /v1/collections/cases", json!({})).await["snapshot"], written["snapshot"]);
}
