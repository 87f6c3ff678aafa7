//! Checks that restores work at the limits of snapshot numbers and of memory.

use std::time::SystemTime;

use serde_json::{Value, json};
use tideline_api::{BeginRestore, Seal};
use tideline_model::Snapshot;
use tideline_signature::SecretKey;

use super::signers::{back_up, fill};
use super::tideline;
use crate::support::{Serve, with_retries};

async fn move_cases(from: &Serve, to: &Serve) {
    let archive = tempfile::tempdir().unwrap();
    for (command, url) in [("backup", &from.url), ("restore", &to.url)] {
        tideline(&format!("{command} cases --archive {} --url {url}", archive.path().display()))
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn no_seal_raises_the_numbers_so_far_that_later_backups_are_refused() {
    let ((_folder, old), (_other_folder, new)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    old.ok("PUT /v1/collections/cases", json!({})).await;
    let seal = old.client.seal("cases").await.unwrap();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    for through in [1 << 50, now, now + 3_600_000_000, 1 << 53] {
        let seal =
            Seal { collection: format!("forged-{through}"), through: Snapshot(through), ..seal.clone() };
        let begin =
            BeginRestore { seal: seal.signed(&SecretKey::from_seed(&[1; 32])), shards: None, replicas: None };
        let outcome = with_retries(|| old.client.begin_restore(&begin)).await;
        assert!(outcome.is_err() || through <= now);
    }
    let written = old.ok("POST /v1/collections/cases/write", json!({"upsert": [{"id": "a"}]})).await;
    assert!(written["snapshot"].as_u64() > Some(1 << 50));
    move_cases(&old, &new).await;
}

#[tokio::test]
async fn a_node_restores_a_run_that_is_too_much_for_its_memory_at_once() {
    let (_folder, old) = Serve::in_new_folder().await;
    old.ok("PUT /v1/collections/cases", json!({})).await;
    for write in 0..120 {
        let upsert: Vec<Value> = (0..2000).map(|place| json!({"id": format!("{write}-{place}")})).collect();
        old.ok("POST /v1/collections/cases/write", json!({"upsert": upsert})).await;
    }
    let folder = tempfile::tempdir().unwrap();
    let small = Serve::spawn(folder.path(), &["--memory-limit", "256MiB"]);
    with_retries(|| small.client.ready()).await.unwrap();
    move_cases(&old, &small).await;
    assert_eq!(small.ok("POST /v1/collections/cases/search", json!({"count": true})).await["count"], 240_000);
}

#[tokio::test]
async fn a_restore_goes_on_past_a_collection_that_was_restored_and_backed_up_again() {
    let ((folder, old), (_folder, new)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    fill(&old, "cases", "breakfast").await;
    let answer = fill(&old, "merger", "lunch").await;
    back_up(&old, &archive).await;
    let restore = format!("restore --archive {} --url {}", archive.display(), new.url);
    tideline(&format!("{restore} cases")).await.unwrap();
    back_up(&new, &archive).await;
    assert!(tideline(&restore).await.unwrap_err().contains("cases exists"));
    new.ok("POST /v1/rerun", json!({"receipt": answer["receipt"]})).await;
}
