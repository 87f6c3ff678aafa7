//! Checks that the data folders, archives and receipts of earlier versions, in `tests/fixtures`,
//! still work. If a test here fails, the change breaks stored data or old receipts. Teach the
//! program to read the old format, and leave the fixture alone.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use tideline_api::{SearchResponse, Secret};
use tideline_model::ErrorCode;

use super::{copy_folder, files_under, require_reruns, restore_trusting, tideline};
use crate::support::{Serve, with_retries};

fn fixtures() -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn replies(file: PathBuf) -> Vec<SearchResponse> {
    std::fs::read_to_string(file).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn serve_with_keys(data: &Path) -> Serve {
    let root = Secret::generate();
    let mut serve = Serve::spawn(data, &["--small-thresholds", "--root-key-hash", &root.hash().to_string()]);
    serve.client = serve.client.clone().with_key(root);
    serve
}

async fn require_answers(serve: &Serve, fixture: &Path) {
    require_reruns(std::slice::from_ref(&serve.client), &replies(fixture.join("replies.jsonl"))).await;
    for reply in replies(fixture.join("purged.jsonl")) {
        let refusal = with_retries(|| serve.client.rerun(&reply.receipt)).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::SnapshotPurged));
    }
    assert_eq!(serve.client.collection("cases").await.unwrap().holds, ["27-cv-1"]);
}

#[tokio::test]
async fn old_data_folders_open_and_rerun() {
    for fixture in fixtures() {
        let data = tempfile::tempdir().unwrap();
        copy_folder(&fixture.join("data"), data.path());
        require_answers(&serve_with_keys(data.path()), &fixture).await;
    }
}

#[tokio::test]
async fn old_closed_collections_open_and_searches_of_several_rerun() {
    let closed = Vec::from_iter(fixtures().into_iter().filter(|it| it.join("cold").exists()));
    assert!(!closed.is_empty());
    for fixture in closed {
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&fixture, copy.path());
        let root = Secret::generate();
        let serve = Serve::spawn(&copy.path().join("data"), &["--root-key-hash", &root.hash().to_string()]);
        with_retries(|| serve.client.ready()).await.unwrap();
        let (folder, url, key) = (copy.path().display(), &serve.url, root.expose());
        let open = format!("collection open bolt --archive {folder}/cold --url {url} --key {key}");
        tideline(&open).await.unwrap();

        let old: Value =
            serde_json::from_slice(&std::fs::read(fixture.join("several.json")).unwrap()).unwrap();
        let same = json!({"hits": old["hits"], "count": old["count"]});
        let rerun = json!(["POST", "/v1/rerun", {"receipt": old["receipt"]}, key, same]);
        require_same_reply(&serve, &rerun.to_string()).await;
    }
}

/// Covers API keys, their filters, and the idempotency keys of their writes, both from a snapshot
/// of the log and from its journal.
#[tokio::test]
async fn old_keys_still_work_and_old_writes_are_not_made_twice() {
    for fixture in fixtures() {
        let Ok(requests) = std::fs::read_to_string(fixture.join("requests.jsonl")) else { continue };
        let data = tempfile::tempdir().unwrap();
        copy_folder(&fixture.join("data"), data.path());
        // The second start reads what the first one has rewritten in the current format.
        for _ in 0..2 {
            let serve = serve_with_keys(data.path());
            with_retries(|| serve.client.ready()).await.unwrap();
            for line in requests.lines() {
                require_same_reply(&serve, line).await;
            }
        }
    }
}

/// Repeats a recorded request and compares the reply, which may have gained fields since.
async fn require_same_reply(serve: &Serve, line: &str) {
    let (method, path, body, key, old): (String, String, Value, String, Value) =
        serde_json::from_str(line).unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.request(method.parse().unwrap(), format!("{}{path}", serve.url));
    let reply: Value = request.bearer_auth(key).json(&body).send().await.unwrap().json().await.unwrap();
    for (field, value) in old.as_object().unwrap() {
        assert_eq!(&reply[field], value, "{method} {path}: {reply}");
    }
}

#[test]
fn what_was_handed_to_the_other_side_still_verifies() {
    // This is the example key of the age format's specification.
    const IDENTITY: &str = "AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX";
    const VERIFIED_WITH_WITHHELD_DOCUMENTS: i32 = 4;
    let folders: Vec<_> =
        fixtures().iter().map(|it| it.join("handed-over")).filter(|it| it.exists()).collect();
    assert!(!folders.is_empty());
    for folder in folders {
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&folder, copy.path());
        std::fs::write(copy.path().join("identity"), IDENTITY).unwrap();
        for (words, code) in [
            ("export.csv", 0),
            ("export.csv.receipts.jsonl --archive encrypted --identity identity", 0),
            ("package --export export.csv", VERIFIED_WITH_WITHHELD_DOCUMENTS),
        ] {
            let mut verify = Command::new(env!("CARGO_BIN_EXE_tideline"));
            verify.current_dir(&copy).args(["verify", "--signers", "signers.json"]).args(words.split(' '));
            let output = verify.output().unwrap();
            assert_eq!(output.status.code(), Some(code), "{words}: {output:?}");
        }
    }
}

#[tokio::test]
async fn old_archives_verify_restore_and_rerun() {
    for fixture in fixtures() {
        let (_folder, serve) = Serve::in_new_folder().await;
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&fixture, copy.path());
        let folder = copy.path().display();
        let url = &serve.url;
        tideline(&format!("verify {folder}/replies.jsonl --archive {folder}/archive")).await.unwrap();
        restore_trusting(&copy.path().join("archive"), &format!("--shards 5 --url {url}")).await.unwrap();
        require_answers(&serve, &fixture).await;

        // A further backup leaves only files of today's version.
        serve.ok("POST /v1/collections/cases/write", json!({"delete": ["absent"]})).await;
        let backup = tideline(&format!("backup --archive {folder}/archive --url {url}")).await.unwrap();
        let is_old = |file: &PathBuf| file.extension().is_some_and(|it| it == "zst");
        assert!(!files_under(&copy.path().join("archive")).iter().any(is_old), "{backup}");
        assert!(!copy.path().join("archive/cases/idempotency-keys").exists());
        tideline(&format!("verify {folder}/replies.jsonl --archive {folder}/archive")).await.unwrap();
    }
}
