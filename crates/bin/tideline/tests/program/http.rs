//! Checks the HTTP behaviour around the answers: cancellation, hang-ups, metrics, the OpenAPI
//! description and shutdown.

use std::time::Duration;

use serde_json::json;
use tideline_api::WriteRequest;
use tideline_client::{Client, Failure, SearchOptions};
use tideline_corpus::Adversary;
use tideline_model::{Change, Document, Error, ErrorCode, Ranking, Search, Write};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Record, Serve, cluster_of, endless, eventually, with_retries};

async fn metric(client: &Client, name: &str) -> Option<f64> {
    let page = client.metrics().await.unwrap();
    page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

async fn await_metric(client: &Client, name: &str, value: f64) {
    eventually(name, || async { (metric(client, name).await == Some(value)).then_some(()) }).await;
}

/// Grows whenever a request ends that had begun a round of questions to shards.
async fn rounds_begun(client: &Client) -> f64 {
    let mut count = 0.0;
    for phase in ["statistics", "scan", "other_rounds"] {
        count += metric(client, &format!("tideline_phase_seconds_count{{phase=\"{phase}\"}}")).await.unwrap();
    }
    count
}

fn missed_deadline<T>(outcome: Result<T, Failure>) -> Error {
    let Err(Failure::Refused(late)) = outcome else { panic!("it was not refused") };
    assert!(late.code == ErrorCode::Incomplete && late.message.contains("deadline"), "{late:?}");
    late
}

#[tokio::test]
async fn a_stuck_search_ends_by_its_deadline_by_cancellation_or_by_a_hang_up() {
    // n4 has no vote, so with it paused a search gets its snapshot and then waits for shards.
    let (_folder, cluster) = cluster_of(4).await;
    let client = cluster.client(0);
    let mut adversary = Adversary::new(1);
    let mut record = Record::create(&client, "cases", adversary.schema(), 4, 1).await;
    record.write(&client, &adversary.write()).await;
    let search = Search::top(10, Ranking::Listing);

    let long = endless::search();
    let settings = serde_json::from_value(endless::settings()).unwrap();
    with_retries(|| client.create_collection("notes", &settings)).await.unwrap();
    let (write, _) = tideline_api::parse::<WriteRequest>(endless::write().to_string().as_bytes())
        .unwrap()
        .into_parts()
        .unwrap();
    with_retries(|| client.write("notes", &write, None)).await.unwrap();
    record.verify(&client, &search).await;

    // A busy machine may use up the short deadline before any shard is asked, but not the long one.
    let hasty = SearchOptions { timeout: Some(Duration::from_millis(500)), ..SearchOptions::default() };
    let before = rounds_begun(&client).await;
    cluster.pause(3);
    let late = missed_deadline(client.search("cases", &search, &hasty).await);
    assert_eq!(!late.shards.is_empty(), rounds_begun(&client).await > before, "{late:?}");
    let patient = SearchOptions { timeout: Some(Duration::from_secs(10)), ..SearchOptions::default() };
    assert_eq!(missed_deadline(client.search("notes", &long, &patient).await).shards.len(), 1);

    let named =
        SearchOptions { timeout: Some(Duration::from_secs(600)), request_id: Some("r/1".into()), ..hasty };
    let mut stuck = Box::pin(client.search("notes", &long, &named));
    tokio::select! {
        outcome = &mut stuck => panic!("{outcome:?}"),
        () = await_metric(&client, "tideline_searches_running", 1.0) => {}
    }
    client.cancel("r/1").await.unwrap();
    let outcome = stuck.await;
    let Err(Failure::Refused(cancelled)) = outcome else { panic!("served") };
    assert!(
        cancelled.code == ErrorCode::Incomplete && cancelled.message.contains("cancelled"),
        "{cancelled:?}"
    );

    tokio::select! {
        outcome = client.search("notes", &long, &named) => panic!("{outcome:?}"),
        () = await_metric(&client, "tideline_searches_running", 1.0) => {}
    }
    await_metric(&client, "tideline_searches_running", 0.0).await;
    cluster.resume(3);
    record.verify(&client, &search).await;
}

#[tokio::test]
async fn a_write_goes_on_to_its_end_when_its_client_hangs_up() {
    let (_folder, cluster) = cluster_of(2).await;
    let client = cluster.client(0);
    let mut adversary = Adversary::new(2);
    let record = Record::create(&client, "cases", adversary.schema(), 1, 2).await;
    record.verify(&client, &Search::top(10, Ranking::Listing)).await;
    cluster.pause(1);
    let hasty = client.clone().with_timeout(Duration::from_secs(1));
    let outcome = hasty.write("cases", &adversary.write(), None).await;
    assert!(matches!(outcome, Err(Failure::NoAnswer(_))), "{outcome:?}");
    cluster.resume(1);
    let has_landed =
        || async { (client.collection("cases").await.ok()?.snapshot > record.latest()).then_some(()) };
    eventually("the write to be committed", has_landed).await;
}

#[tokio::test]
async fn a_purge_goes_on_to_its_end_when_its_client_hangs_up() {
    let (_folder, cluster) = cluster_of(2).await;
    let client = cluster.client(0);
    let record = Record::create(&client, "cases", Adversary::new(2).schema(), 1, 2).await;
    record.verify(&client, &Search::top(10, Ranking::Listing)).await;
    cluster.pause(1);
    // Our client would first ask for the position, and send nothing without an answer.
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let purge = http.post(format!("{}/v1/collections/cases/purge", cluster.nodes()[0].url));
    let outcome = purge.body(r#"{"ids": ["a"]}"#).timeout(Duration::from_secs(1)).send().await;
    assert!(outcome.as_ref().is_err_and(reqwest::Error::is_timeout), "{outcome:?}");
    cluster.resume(1);
    let has_landed =
        || async { (client.collection("cases").await.ok()?.last_purge > record.latest()).then_some(()) };
    eventually("the purge to be committed", has_landed).await;
}

#[tokio::test]
async fn a_retryable_refusal_says_when_to_come_back() {
    let (_folder, mut cluster) = cluster_of(2).await;
    cluster.kill(0);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let response =
        http.get(format!("{}/v1/collections", cluster.nodes()[1].url)).header("x-request-id", "mine");
    let response = response.send().await.unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(response.headers()["x-request-id"], "mine");
    assert_eq!(cluster.client(1).cluster().await.unwrap().nodes.len(), 2, "the status needs no quorum");
}

#[tokio::test]
async fn metrics_count_requests_by_route_and_refusals_by_code() {
    let (_folder, serve) = Serve::in_new_folder().await;
    for name in ["a", "b"] {
        let raw = serve.send(&format!("GET /v1/collections/{name}"), "").await;
        assert!(raw.headers.contains_key("x-request-id"));
    }
    let route = r#"route="/v1/collections/{name}""#;
    let errors = format!(r#"tideline_errors_total{{code="not_found",{route}}}"#);
    let timed = format!(r#"tideline_request_duration_seconds_count{{method="GET",{route}}}"#);
    assert_eq!(metric(&serve.client, &errors).await, Some(2.0));
    assert_eq!(metric(&serve.client, &timed).await, Some(2.0));
    assert!(metric(&serve.client, "process_cpu_seconds_total").await.is_some());
}

#[tokio::test]
async fn the_description_defines_every_schema_that_it_names() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let description = serve.ok("GET /openapi.json", json!({})).await;
    assert!(description["paths"]["/v1/collections/{name}/search"]["post"].is_object());
    for reference in description.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
}

#[tokio::test]
async fn sigterm_closes_the_port_and_lets_a_running_request_finish() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let address = serve.url.trim_start_matches("http://");
    let body = r#"{"delete": ["a"]}"#;
    let mut connection = TcpStream::connect(address).await.unwrap();
    let head = format!("POST /v1/collections/cases/write HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
    connection.write_all(head.as_bytes()).await.unwrap();
    // The two are that request and the one that reads the metric.
    await_metric(&serve.client, "tideline_requests_in_flight", 2.0).await;

    serve.terminate();
    eventually("the port to close", || async { TcpStream::connect(address).await.err() }).await;
    connection.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(serve.wait().success());
}

#[tokio::test]
async fn an_answer_that_is_too_large_is_refused_and_can_be_had_in_pages() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--small-thresholds"]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"shards": 1})).await;
    // With the small thresholds an answer may hold 32 MiB. The last text is small, but its
    // highlights are not.
    for (id, text) in (0..9).map(|id| (id, " ".repeat(4 << 20))).chain([(9, "a ".repeat(600_000))]) {
        let write = Write::new(vec![Change::Upsert(Document {
            id: id.to_string().as_str().into(),
            text,
            ..Document::default()
        })]);
        with_retries(|| serve.client.write("cases", &write, None)).await.unwrap();
    }
    for body in [json!({"include": ["text"]}), json!({"text": "a", "include": ["highlights"]})] {
        let raw = serve.send("POST /v1/collections/cases/search", body.to_string()).await;
        assert_eq!((raw.status, &raw.body["error"]["code"]), (413, &json!("too_large")), "{body}");
    }
    for _ in 0..4 {
        serve.ok("POST /v1/collections/cases/search", json!({"k": 5, "include": ["text"]})).await;
    }
}

/// A filter that finds "z" at once. To highlight a run of "a", each token is compared with that many before it.
fn slow_to_highlight(words: usize) -> serde_json::Value {
    json!({"match": format!("z OR \"b{}\"", " a".repeat(words))})
}

#[tokio::test]
async fn slow_highlights_leave_threads_for_writes_and_for_quick_ones() {
    // This is more than the node has blocking threads.
    const SEARCHES: u32 = 64;
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--latency-goal-ms", "600000"]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"shards": 1})).await;
    let write = |id, text| {
        serve.ok("POST /v1/collections/cases/write", json!({"upsert": [{"id": id, "text": text}]}))
    };
    write("long", "a ".repeat(1 << 20) + "z").await;

    let body = json!({"filter": slow_to_highlight(10_000), "include": ["highlights"], "timeout_ms": 600_000});
    let searches =
        (0..SEARCHES).map(|_| Box::pin(serve.send("POST /v1/collections/cases/search", body.to_string())));
    let meanwhile = async {
        await_metric(&serve.client, "tideline_searches_running", SEARCHES.into()).await;
        await_metric(&serve.client, "tideline_scan_queue_depth", 0.0).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        write("short", "b".into()).await;
        serve.ok("POST /v1/collections/cases/search", json!({"text": "b", "include": ["highlights"]})).await
    };
    tokio::select! {
        (raw, ..) = futures::future::select_all(searches) => panic!("a search ended first: {}", raw.body),
        _ = meanwhile => {}
    }
}

#[tokio::test]
async fn slow_highlights_do_not_keep_another_users_long_text_waiting() {
    const SEARCH: &str = "POST /v1/collections/cases/search";
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--latency-goal-ms", "600000"]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"shards": 1})).await;
    let documents = json!([{"id": "slow", "text": "a ".repeat(1 << 21) + "z"}, {"id": "long", "text": "c ".repeat(1 << 18) + "y"}]);
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;

    let slow = json!({"filter": slow_to_highlight(16_000), "include": ["highlights"], "timeout_ms": 600_000});
    let searches = (0..4).map(|_| Box::pin(serve.send(SEARCH, slow.to_string())));
    let meanwhile = async {
        await_metric(&serve.client, "tideline_searches_running", 4.0).await;
        await_metric(&serve.client, "tideline_scan_queue_depth", 0.0).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.post(format!("{}/v1/collections/cases/search", serve.url));
        let body = json!({"text": "y", "include": ["highlights"]});
        request.header("Tideline-User", "another").body(body.to_string()).send().await.unwrap().status()
    };
    tokio::select! {
        (raw, ..) = futures::future::select_all(searches) => panic!("a search ended first: {}", raw.body),
        status = meanwhile => assert_eq!(status, 200),
    }
}

#[tokio::test]
async fn highlights_that_prove_slow_halfway_are_whole() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let documents = ["x", "y", "z"].map(|id| json!({"id": id, "text": "a ".repeat(6000) + "z"}));
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;
    let body = json!({"filter": slow_to_highlight(1000), "include": ["highlights"]});
    let answer = serve.ok("POST /v1/collections/cases/search", body).await;
    for hit in 0..3 {
        assert_eq!(answer["hits"][hit]["highlights"], json!([{"start": 12_000, "end": 12_001, "text": "z"}]));
    }
}

#[tokio::test]
async fn the_client_fetches_ids_that_a_path_cannot_hold() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    for id in [".", "..", "a/../b", "%2e", "a+b &c=#?"] {
        serve.ok("POST /v1/collections/cases/write", json!({"upsert": [{"id": id}]})).await;
        assert_eq!(serve.client.document("cases", &id.into(), None).await.unwrap().id.as_str(), id);
    }
}
