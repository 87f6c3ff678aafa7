//! Checks that no foreign web page can use a node without keys, by sending what a browser would.

use serde_json::json;

use crate::support::{Serve, with_retries};

#[tokio::test]
async fn a_node_without_keys_answers_its_console_and_its_proxy_but_no_other_page() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--allowed-hosts", "review.example,other.example:8443"]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (headers, status) in [
        (vec![], 200),
        (vec![("origin", &*serve.url), ("sec-fetch-site", "same-origin")], 200),
        (vec![("host", "localhost:8000"), ("origin", "http://localhost:8000")], 200),
        (vec![("host", "[::1]:7700")], 200),
        (vec![("host", "Review.example"), ("origin", "https://review.example")], 200),
        (vec![("origin", "https://other.example:8443")], 200),
        (vec![("origin", "https://other.example:8444")], 403),
        (vec![("origin", "http://evil.example")], 403),
        (vec![("origin", "http://127.0.0.1:1")], 403),
        (vec![("origin", "null")], 403),
        (vec![("sec-fetch-site", "cross-site")], 403),
        (vec![("host", "evil.example:7700")], 403),
        (vec![("host", "localhost.evil.example"), ("origin", "http://localhost.evil.example")], 403),
    ] {
        let request = http.post(format!("{}/v1/collections/cases/search", serve.url)).body("{}");
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        assert_eq!(request.send().await.unwrap().status(), status, "{headers:?}");
    }
}
