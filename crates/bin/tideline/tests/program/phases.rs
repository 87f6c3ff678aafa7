//! Where a request's time went, as the metrics and the log of slow requests show it.

use serde_json::json;

use crate::support::{Serve, with_retries};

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
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = http.get(format!("{}/metrics", serve.url)).send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("tideline_phase_seconds_count{phase=\"write\"} 1"), "{metrics}");
}
