//! Checks that a revoked key stops working on every node at once.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{SEARCH, SecureCluster, WRITE};
use crate::support::{Serve, with_retries};

#[tokio::test]
async fn a_key_works_everywhere_once_made_and_nowhere_once_revoked() {
    let secure = SecureCluster::start(4).await;
    for round in 0..8 {
        let key = secure.key(&format!("k{round}"), json!({"role": "read"})).await;
        let body = json!({});
        let everywhere =
            async || join_all((0..4).map(|node| secure.send_to(node, &key, SEARCH, &body))).await;
        assert!(everywhere().await.iter().all(|raw| raw.status != 401));
        // The node is paused, so it can't have heard of the revocation when the search reaches it.
        secure.cluster.pause(3);
        secure.ok(&secure.root, &format!("DELETE /v1/keys/k{round}"), json!({})).await;
        let wake = async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            secure.cluster.resume(3);
        };
        let (answers, ()) = tokio::join!(everywhere(), wake);
        assert!(answers.iter().all(|raw| [401, 503].contains(&raw.status)));
    }
    let again = secure.send(&secure.root, "PUT /v1/keys/k0", json!({"role": "read"})).await;
    assert_eq!(again.status, 409, "a name is used once");
}

#[tokio::test]
async fn a_node_that_is_cut_off_honours_only_the_keys_in_its_configuration() {
    let secure = SecureCluster::start(3).await;
    let key = secure.key("k", json!({"role": "admin"})).await;
    secure.cluster.pause(1);
    secure.cluster.pause(2);

    let requests = [
        SEARCH,
        WRITE,
        "GET /v1/collections/cases/documents/a?snapshot=1",
        "GET /v1/cluster",
        "GET /metrics",
        "GET /v1/whoami",
    ];
    let body = json!({});
    for (raw, request) in
        join_all(requests.map(|it| secure.send_to(0, &key, it, &body))).await.iter().zip(requests)
    {
        assert_eq!(raw.body["error"]["code"], "no_quorum", "{request}");
    }
    secure.ok(&secure.root, "GET /v1/cluster", json!({})).await;
    secure.ok(&secure.monitor, "GET /metrics", json!({})).await;
}

#[tokio::test]
async fn a_request_that_was_held_open_does_not_outlast_its_key() {
    let folder = tempfile::tempdir().unwrap();
    let root = tideline_client::Secret::generate();
    let serve = Serve::spawn(folder.path(), &["--root-key-hash", &root.hash().to_string()]);
    let client = serve.client.clone().with_key(root);
    let body = r#"{"role": "admin"}"#;
    with_retries(|| client.ready()).await.unwrap();
    let key = client.create_key("leaver", &serde_json::from_str(body).unwrap()).await.unwrap();

    let mut connection = TcpStream::connect(serve.url.trim_start_matches("http://")).await.unwrap();
    let key = key.expose();
    let length = body.len();
    let head = format!(
        "PUT /v1/keys/back-door HTTP/1.1\r\nauthorization: Bearer {key}\r\ncontent-length: {length}\r\n\
         expect: 100-continue\r\nconnection: close\r\n\r\n"
    );
    connection.write_all(head.as_bytes()).await.unwrap();
    // The node asks for the body only after it has authenticated the request.
    connection.read_u8().await.unwrap();
    client.revoke_key("leaver").await.unwrap();
    connection.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("401 Unauthorized"), "{response}");
    assert!(client.keys().await.unwrap().is_empty());
}

#[tokio::test]
async fn an_admin_of_all_collections_revokes_keys_whatever_its_weight() {
    let secure = SecureCluster::start(1).await;
    let admin = secure.key("heavy", json!({"role": "admin", "weight": 4})).await;
    let writer = secure.key("writer", json!({"role": "write", "weight": 4})).await;
    assert_eq!(secure.send(&writer, "DELETE /v1/keys/heavy", json!({})).await.status, 403);
    secure.ok(&admin, "DELETE /v1/keys/writer", json!({})).await;
}
