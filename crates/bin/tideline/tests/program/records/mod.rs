//! Checks what `docs/guides/reruns.md` promises about reruns, archives and purges.

mod attributes;
mod backups;
mod encryption;
mod fixtures;
mod key_ends;
mod lookalikes;
mod passages;
mod patches;
mod purges;
mod reruns;
mod resends;
mod restores;
mod rewriting;
mod signers;
mod tampering;

use std::io::Read;
use std::path::{Path, PathBuf};

use serde_json::json;
use tempfile::TempDir;
use tideline_api::{Seal, SearchRequest, SearchResponse};
use tideline_client::{Client, SearchOptions};
use tideline_corpus::Adversary;
use tideline_launcher::{LocalCluster, Security};
use tideline_model::Search;
use tideline_signature::SecretKey;
use tokio::process::Command;

use crate::support::{PROGRAM, Record, with_retries};

/// A cluster with small thresholds, so that it merges, checkpoints and pages its history after a
/// few writes.
async fn small_cluster() -> (TempDir, LocalCluster) {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start_with(
        Path::new(PROGRAM),
        folder.path(),
        3,
        Security::Loopback,
        &["--small-thresholds"],
    )
    .await;
    (folder, cluster.unwrap())
}

/// Runs `tideline`, and returns its output or its error. `arguments` is split at spaces.
async fn tideline(arguments: &str) -> Result<String, String> {
    outcome_of(Command::new(PROGRAM).args(arguments.split(' '))).await
}

/// A conditional verdict counts as output. Exactly those must have the exit code 3.
async fn outcome_of(command: &mut Command) -> Result<String, String> {
    command.env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
    let output = command.env("TIDELINE_LOG", "off").kill_on_drop(true).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    let (code, printed) = (output.status.code(), text(output.stdout));
    assert_eq!(code == Some(3), printed.starts_with("VERIFIED ONLY IF"), "exit code {code:?}: {printed}");
    if matches!(code, Some(0 | 3)) { Ok(printed) } else { Err(text(output.stderr)) }
}

async fn ask(client: &Client, search: &Search) -> SearchResponse {
    let request = SearchRequest::new(search, &SearchOptions::default());
    with_retries(|| client.search_with_receipt("cases", &request)).await.unwrap()
}

/// Makes `writes` more writes. After each, it checks a search of the newest snapshot and one of an
/// older snapshot.
async fn work(
    record: &mut Record,
    adversary: &mut Adversary,
    clients: &[Client],
    writes: usize,
) -> Vec<SearchResponse> {
    let mut replies = Vec::new();
    for client in clients.iter().cycle().take(writes) {
        record.write(client, &adversary.write()).await;
        for snapshot in [None, Some(*adversary.rng().pick(&record.snapshots))] {
            let search = Search { snapshot, ..adversary.any_search() };
            let reply = ask(client, &search).await;
            record.check(&search, &reply.clone().into(), record.latest());
            replies.push(reply);
        }
    }
    replies
}

async fn require_reruns(clients: &[Client], replies: &[SearchResponse]) {
    for (reply, client) in replies.iter().zip(clients.iter().cycle()) {
        assert_eq!(json!(with_retries(|| client.rerun(&reply.receipt)).await.unwrap()), json!(reply));
    }
}

fn save(folder: &Path, name: &str, body: &impl serde::Serialize) -> String {
    let path = folder.join(name);
    std::fs::write(&path, serde_json::to_vec(body).unwrap()).unwrap();
    path.display().to_string()
}

/// Verifies a reply with a list of whatever keys the archive names, so that only its content is judged.
async fn verify(folder: &Path, reply: &SearchResponse, archive: &Path) -> Result<String, String> {
    let manifest = manifest_in(&archive.join(&reply.receipt.collection));
    let keys = manifest["seal"]["signers"].as_array().unwrap().iter().chain([&manifest["seal"]["signer"]]);
    let signers: Vec<_> = keys.map(|key| json!({"key": key, "node": "any", "retired": false})).collect();
    let signers = save(folder, "all-keys.json", &json!({"signers": signers}));
    let reply = save(folder, "reply.json", reply);
    tideline(&format!("verify {reply} --archive {} --signers {signers}", archive.display())).await
}

/// Restores an archive of `cases`, whichever key has signed it.
async fn restore_trusting(archive: &Path, arguments: &str) -> Result<String, String> {
    let manifest = manifest_in(&archive.join("cases"));
    let signer = manifest["seal"]["signer"].as_str().unwrap();
    tideline(&format!("restore {arguments} --archive {} --signer {signer}", archive.display())).await
}

fn forged_seal(seal: Seal, key: &SecretKey) -> serde_json::Value {
    json!(seal.signed(key))
}

/// The newest record of a collection's folder, with its content. That of an earlier release is a bare manifest.
fn record_in(folder: &Path) -> (std::path::PathBuf, serde_json::Value) {
    let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let is_claim = |file: &Path| file.extension().is_some_and(|it| it.len() > 16);
    let path = files
        .filter(|it| it.is_file() && !is_claim(it))
        .filter(|it| it.to_string_lossy().contains("/manifest.json"))
        .max()
        .unwrap();
    let record = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    (path, record)
}

fn manifest_in(folder: &Path) -> serde_json::Value {
    let (_, record) = record_in(folder);
    record.get("manifest").unwrap_or(&record).clone()
}

/// A manifest of an earlier version is stored as the releases of that version did.
fn edit_manifest(archive: &Path, edit: impl FnOnce(&mut serde_json::Value)) {
    let folder = archive.join("cases");
    let ((path, mut record), mut manifest) = (record_in(&folder), manifest_in(&folder));
    edit(&mut manifest);
    if manifest["version"] == 4 && record["version"] == 5 {
        record["manifest"] = manifest;
        return std::fs::write(path, record.to_string()).unwrap();
    }
    std::fs::remove_file(path).unwrap();
    std::fs::write(folder.join("manifest.json"), manifest.to_string()).unwrap();
}

/// Whether one of the byte strings is in the file, or in any zstd frame within it.
fn holds_any(file: &Path, sought: &[&[u8]]) -> bool {
    let file = std::fs::read(file).unwrap_or_default();
    let mut plain = file.clone();
    for start in (0..file.len()).filter(|&start| file[start..].starts_with(b"\x28\xb5\x2f\xfd")) {
        _ = zstd::Decoder::new(&file[start..]).unwrap().single_frame().read_to_end(&mut plain);
    }
    sought.iter().any(|sought| plain.windows(sought.len()).any(|window| window == *sought))
}

/// All files below a folder, sorted. It tolerates files that appear or disappear meanwhile.
fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

fn copy_folder(from: &Path, to: &Path) {
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(file, copy).unwrap();
    }
}
