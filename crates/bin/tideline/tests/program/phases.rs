//! Where a request's time went, as the metrics and the log of slow requests show it.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Serve, with_retries};

async fn metrics_of(serve: &Serve) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(format!("{}/metrics", serve.url)).send().await.unwrap().text().await.unwrap()
}

/// Announces a write so large that it takes all of the node's room for writes, and returns once it is admitted.
async fn fill_the_limit_on_writes(serve: &Serve) -> TcpStream {
    let mut upload = TcpStream::connect(serve.url.trim_start_matches("http://")).await.unwrap();
    let head = "POST /v1/collections/cases/write HTTP/1.1\r\nHost: localhost\r\n\
                Content-Length: 1000000000\r\nExpect: 100-continue\r\n\r\n";
    upload.write_all(head.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    upload.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 100");
    upload
}

#[tokio::test]
async fn a_slow_request_is_logged_and_counted_with_its_phases() {
    let folder = tempfile::tempdir().unwrap();
    let log_path = folder.path().join("log");
    let log = std::fs::File::create(&log_path).unwrap();
    let serve = Serve::spawn_with_log(&folder.path().join("data"), &["--latency-goal-ms", "1"], Some(log));
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    // The log takes at most ten lines a second, and the request above may have been one.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    let documents =
        Vec::from_iter((0..5000).map(|id| json!({"id": id.to_string(), "text": "a secret memo"})));
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;

    let log = std::fs::read_to_string(log_path).unwrap();
    let line = log.lines().rfind(|line| line.contains("slow request")).expect(&log);
    assert!(["/write", "body=", "write="].iter().all(|word| line.contains(word)), "{line}");
    assert!(!log.contains("secret"));
    let metrics = metrics_of(&serve).await;
    assert!(metrics.contains("tideline_phase_seconds_count{phase=\"write\"} 1"), "{metrics}");
}

#[tokio::test]
async fn a_purge_waits_for_admission_behind_other_writes() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    // A stalled upload keeps its place for only a second, which a slow machine may let pass.
    let mut uploads = Vec::new();
    while !metrics_of(&serve).await.contains("tideline_phase_seconds_count{phase=\"admission\"} 1") {
        assert!(uploads.len() < 10, "no purge had to wait");
        uploads.push(fill_the_limit_on_writes(&serve).await);
        serve.ok("POST /v1/collections/cases/purge", json!({"ids": ["a"]})).await;
    }
}
