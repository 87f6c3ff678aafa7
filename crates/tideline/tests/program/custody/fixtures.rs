//! What earlier versions wrote, in `tests/fixtures`. If one of these fails, the change breaks stored
//! data or old receipts: teach the program to read the old format, and leave the fixture alone.

use std::path::{Path, PathBuf};

use tideline_api::SearchResponse;
use tideline_model::ErrorCode;

use super::{copy_folder, require_reruns, tideline};
use crate::support::{Serve, insist};

fn fixtures() -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn replies(file: PathBuf) -> Vec<SearchResponse> {
    std::fs::read_to_string(file).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn require_answers(serve: &Serve, fixture: &Path) {
    require_reruns(std::slice::from_ref(&serve.client), &replies(fixture.join("replies.jsonl"))).await;
    for reply in replies(fixture.join("purged.jsonl")) {
        let refusal = insist(|| serve.client.rerun(&reply.receipt)).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::SnapshotPurged));
    }
    assert_eq!(serve.client.collection("cases").await.unwrap().holds, ["27-cv-1"]);
}

#[tokio::test]
async fn old_data_folders_open_and_rerun() {
    for fixture in fixtures() {
        let data = tempfile::tempdir().unwrap();
        copy_folder(&fixture.join("data"), data.path());
        require_answers(&Serve::spawn(data.path(), &[]), &fixture).await;
    }
}

#[tokio::test]
async fn old_archives_verify_restore_and_rerun() {
    for fixture in fixtures() {
        let (_folder, serve) = Serve::fresh().await;
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&fixture, copy.path());
        let (folder, url) = (copy.path().display(), &serve.url);
        tideline(&format!("verify {folder}/replies.jsonl --archive {folder}/archive")).await.unwrap();
        tideline(&format!("restore --shards 5 --archive {folder}/archive --url {url}")).await.unwrap();
        require_answers(&serve, &fixture).await;
    }
}
