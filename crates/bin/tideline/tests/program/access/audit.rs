//! Checks what the audit log records, what happens when it can't be written, and that no secret
//! reaches a log.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tideline_client::Secret;
use tokio::process::Command;

use super::{SEARCH, SecureCluster, WRITE, document};
use crate::support::eventually;

fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    let mut files: Vec<_> = entries.flatten().flat_map(|entry| files_under(&entry.path())).collect();
    files.sort();
    files
}

pub(super) fn audit_of(secure: &SecureCluster) -> String {
    let files = files_under(&secure.folder.path().join("n1/audit"));
    files.iter().map(|file| fs::read_to_string(file).unwrap()).collect()
}

#[tokio::test]
async fn the_audit_log_says_who_did_what_even_after_a_crash() {
    let mut secure = SecureCluster::start(1).await;
    let key = secure.key_for("m1").await;
    let written = secure.ok(&key, WRITE, json!({"upsert": [document("c", "m1")]})).await;
    secure.ok(&key, SEARCH, json!({"text": "privileged"})).await;
    secure.send(&key, "DELETE /v1/collections/cases", json!({})).await;
    secure.cluster.kill(0);

    let audit = audit_of(&secure);
    let lines: Vec<Value> = audit.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let gist =
        |line: &Value| json!(["key", "method", "path", "status", "snapshot"].map(|field| &line[field]));
    let expected = [
        json!(["root", "PUT", "/v1/keys/m1", null, null]),
        json!(["root", "PUT", "/v1/keys/m1", 200, null]),
        json!(["m1", "POST", "/v1/collections/cases/write", null, null]),
        json!(["m1", "POST", "/v1/collections/cases/write", 200, written["snapshot"]]),
        json!(["m1", "POST", "/v1/collections/cases/search", 200, written["snapshot"]]),
        json!(["m1", "DELETE", "/v1/collections/cases", 403, null]),
    ];
    assert_eq!(lines[lines.len() - expected.len()..].iter().map(gist).collect::<Vec<_>>(), expected);
    assert!(lines.iter().all(|line| line["time"].is_string() && line["from"].is_string()));
    assert!(!audit.contains("privileged"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn what_cannot_be_recorded_is_refused_until_there_is_room_again() {
    let mut secure = SecureCluster::start(1).await;
    let key = secure.key_for("m1").await;
    let full = secure.folder.path().join("n1/audit/audit-000002.jsonl");
    std::os::unix::fs::symlink("/dev/full", &full).unwrap();
    secure.cluster.restart(0).unwrap();
    secure.cluster.wait_ready().await.unwrap();

    for (request, body) in [(SEARCH, json!({})), (WRITE, json!({"delete": ["a"]}))] {
        assert_eq!(secure.send_to(0, &key, request, &body).await.body["error"]["code"], "disk_full");
    }
    assert_eq!(secure.send_to(0, &secure.root, SEARCH, &json!({})).await.body["error"]["code"], "disk_full");
    secure.ok(&secure.root, "GET /v1/cluster", json!({})).await;
    fs::remove_file(full).unwrap();
    assert_eq!(secure.ok(&key, SEARCH, json!({})).await["hits"][0]["id"], "a");
}

#[tokio::test]
async fn no_secret_reaches_a_log_or_a_disk_even_at_the_finest_level() {
    let mut secure = SecureCluster::start(1).await;
    secure.cluster.kill(0);
    let node = secure.cluster.nodes()[0].clone();
    let log = secure.folder.path().join("n1/trace.log");
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).env("TIDELINE_LOG", "trace").stderr(fs::File::create(&log).unwrap());
    let mut process = command.kill_on_drop(true).spawn().unwrap();
    eventually("n1", || async { secure.cluster.client(0).ready().await.ok() }).await;

    let key = secure.key_for("m1").await;
    let unknown = Secret::generate().expose().to_owned();
    let secrets = [&key, &unknown, &secure.root, &secure.monitor];
    for secret in secrets {
        // Send the secret where it belongs, and in every other place where a careless client might
        // put it.
        secure.send(secret, SEARCH, json!({"request_id": secret, "text": secret, secret: 1})).await;
        secure
            .send(secret, &format!("GET /v1/collections/{secret}/documents/a?key={secret}"), json!({}))
            .await;
        secure.send(secret, &format!("DELETE /v1/keys/{secret}"), json!({})).await;
        let request = secure.http.get(format!("{}/v1/whoami", node.url)).header("x-request-id", secret);
        request.bearer_auth(secret).send().await.unwrap();
    }
    process.kill().await.unwrap();

    let home = secure.folder.path().join("n1");
    let pem = |name| fs::read_to_string(home.join(name)).unwrap().lines().nth(2).unwrap().to_owned();
    let hidden = secrets.map(|secret| secret[secret.len() - 32..].to_owned());
    let hidden: Vec<_> = hidden.into_iter().chain(["node.key", "https.key"].map(pem)).collect();
    assert!(fs::read_to_string(log).unwrap().contains("refused") && audit_of(&secure).contains("[secret]"));
    for file in files_under(&home).iter().filter(|file| file.extension().is_none_or(|it| it != "key")) {
        let content = String::from_utf8_lossy(&fs::read(file).unwrap()).into_owned();
        assert!(!hidden.iter().any(|secret| content.contains(secret)), "{}", file.display());
    }
}
