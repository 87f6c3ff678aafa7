//! Checks API keys, their filters and scopes, the audit log and TLS, on clusters that were created
//! with them.

mod access_filter;
mod audit;
mod browsers;
mod commands;
mod conditions;
mod document_history;
mod groups;
mod holds;
mod http2;
mod old_snapshots;
mod patches;
mod peers;
mod relatives;
mod reports;
mod reviewers;
mod revocation;
mod scopes;
mod second_snapshot;
mod starting;
mod table;
mod users;

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tempfile::TempDir;
use tideline_launcher::{LocalCluster, Security};

use crate::support::{PROGRAM, Raw, eventually};

/// A cluster with keys and TLS. Its collections `cases` and `other` each hold the document `a` in
/// matter m1 and `b` in matter m2.
struct SecureCluster {
    cluster: LocalCluster,
    folder: TempDir,
    http: reqwest::Client,
    root: String,
    monitor: String,
}

impl SecureCluster {
    async fn start(nodes: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let cluster =
            LocalCluster::start_with(Path::new(PROGRAM), folder.path(), nodes, Security::KeysAndTls, &[]);
        let cluster = cluster.await.unwrap();
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap().trim().to_owned();
        let authority = reqwest::Certificate::from_pem(read("authority.pem").as_bytes()).unwrap();
        let http = reqwest::Client::builder().no_proxy().add_root_certificate(authority).build().unwrap();
        let secure = Self { root: read("root.key"), monitor: read("monitor.key"), cluster, folder, http };
        for name in ["cases", "other"] {
            let root = &secure.root;
            let path = format!("/v1/collections/{name}");
            secure.ok(root, &format!("PUT {path}"), json!({"attributes": {"matter": "keyword"}})).await;
            let write = json!({"upsert": [document("a", "m1"), document("b", "m2")]});
            secure.ok(root, &format!("POST {path}/write"), write).await;
        }
        secure
    }

    /// Sends one request. `request` is a method and a path, and an empty `key` sends no key.
    async fn send_to(&self, node: usize, key: &str, request: &str, body: &Value) -> Raw {
        let (method, path) = request.split_once(' ').unwrap();
        let url = format!("{}{path}", self.cluster.nodes()[node].url);
        let request = self.http.request(method.parse().unwrap(), url).json(body);
        let request = if key.is_empty() { request } else { request.bearer_auth(key) };
        Raw::answer_to(request).await
    }

    /// Sends a request to the first node, and repeats it while it fails with a retryable error.
    async fn send(&self, key: &str, request: &str, body: Value) -> Raw {
        let settled = || async {
            Some(self.send_to(0, key, request, &body).await)
                .filter(|raw| raw.body["error"]["retryable"] != true)
        };
        eventually(request, settled).await
    }

    async fn ok(&self, key: &str, request: &str, body: Value) -> Value {
        let Raw { status, body, .. } = self.send(key, request, body).await;
        assert_eq!(status, 200, "{request}: {body}");
        body
    }

    async fn key(&self, name: &str, settings: Value) -> String {
        let made = self.ok(&self.root, &format!("PUT /v1/keys/{name}"), settings).await;
        made["secret"].as_str().unwrap().to_owned()
    }

    /// Creates a key that may read and write only one matter, and is named after it.
    async fn key_for(&self, matter: &str) -> String {
        self.key(matter, json!({"role": "write", "filter": {"eq": {"matter": matter}}})).await
    }
}

const SEARCH: &str = "POST /v1/collections/cases/search";
const WRITE: &str = "POST /v1/collections/cases/write";

fn document(id: &str, matter: &str) -> Value {
    json!({"id": id, "text": format!("privileged memo on {matter}"), "attributes": {"matter": matter}})
}
