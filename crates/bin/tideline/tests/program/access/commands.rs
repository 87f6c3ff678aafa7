//! Checks the commands for keys, and the conditions under which a node agrees to listen.

use std::process::{Command, Output};

use serde_json::json;
use tideline_client::{Client, Failure};

use super::{SEARCH, SecureCluster};
use crate::support::{PROGRAM, Serve};

fn stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[tokio::test]
async fn keys_are_made_listed_and_revoked_from_the_command_line() {
    let secure = SecureCluster::start(1).await;
    let run = |key: &str, arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.env("TIDELINE_URL", &secure.cluster.nodes()[0].url).env("TIDELINE_KEY", key);
        command.env("TIDELINE_CA", secure.folder.path().join("authority.pem"));
        command.args(arguments.split(' ')).output().unwrap()
    };
    let create = r#"key create ada --role read --collections cases,x --filter {"eq":{"matter":"m2"}}"#;
    let key = stdout(run(&secure.root, create));
    assert_eq!(secure.ok(&key, SEARCH, json!({})).await["hits"][0]["id"], "b");
    assert!(stdout(run(&secure.root, "key list")).contains(r#""name":"ada""#));
    assert!(!run(&key, "cluster status").status.success());
    assert!(!stdout(run(&key, "cluster status --help")).contains(&key));
    stdout(run(&secure.monitor, "cluster status"));
    stdout(run(&secure.root, "key revoke ada"));
    assert_eq!(stdout(run(&secure.root, "key list")), "");
}

#[tokio::test]
async fn the_https_port_speaks_nothing_else_and_is_not_trusted_unasked() {
    let secure = SecureCluster::start(1).await;
    let url = &secure.cluster.nodes()[0].url;
    assert!(matches!(Client::new(url).unwrap().ready().await, Err(Failure::NotSent(_))));
    assert!(Client::new(&url.replace("https:", "http:")).unwrap().ready().await.is_err());
}

#[tokio::test]
async fn a_node_listens_beyond_loopback_only_with_keys_or_when_told_to() {
    let folder = tempfile::tempdir().unwrap();
    // No interface has this address, so a node that agrees to listen fails to bind, and the test
    // opens no port.
    let complaint = |flags: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.args(["serve", "--listen", "192.0.2.1:0", "--data"]).arg(folder.path()).args(flags);
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    assert!(complaint(&[]).contains("--insecure"));
    assert!(complaint(&["--insecure"]).contains("can't listen"));
    let root =
        || Command::new(PROGRAM).args(["key", "root"]).arg(folder.path().join("root.key")).output().unwrap();
    assert!(complaint(&["--root-key-hash", &stdout(root())]).contains("can't listen"));
    assert!(!root().status.success(), "a key is not overwritten");
}

#[tokio::test]
async fn a_node_that_is_started_without_its_root_key_stays_closed() {
    let folder = tempfile::tempdir().unwrap();
    let root = tideline_client::Secret::generate();
    let settings = serde_json::from_value(json!({"role": "read"})).unwrap();
    for (flags, status) in
        [(vec![], 200), (vec!["--root-key-hash", &root.hash().to_string()], 401), (vec![], 401)]
    {
        let serve = Serve::spawn(folder.path(), &flags);
        crate::support::with_retries(|| serve.client.ready()).await.unwrap();
        let made = serve.client.clone().with_key(root.clone()).create_key("k", &settings).await;
        assert_eq!(made.is_ok(), !flags.is_empty());
        assert_eq!(serve.send("GET /v1/collections", "").await.status, status);
    }
}
