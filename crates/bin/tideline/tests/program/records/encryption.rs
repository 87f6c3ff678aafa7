//! Checks that an encrypted archive shows no content, and needs its secret key only to be read.

use std::path::Path;

use age::secrecy::ExposeSecret;
use serde_json::json;

use super::purges::{fill, leaks};
use super::{files_under, holds_any, tideline};
use crate::support::{Serve, with_retries};

/// Writes a new secret key to `file`, and returns its public key.
fn new_key(file: &Path) -> String {
    let identity = age::pq::Identity::generate();
    std::fs::write(file, identity.to_string().expose_secret()).unwrap();
    identity.to_public().to_string()
}

#[tokio::test]
async fn an_encrypted_archive_is_extended_and_purged_without_its_key_and_read_only_with_it() {
    let (folder, serve) = Serve::in_new_folder().await;
    let (home, archive) = (folder.path().display(), folder.path().join("archive"));
    let [ours, _] = ["ours", "theirs"].map(|name| new_key(&folder.path().join(name)));
    let operate = async |command: &str| tideline(&format!("{command} --archive {home}/archive")).await;
    let backup = format!("backup --url {}", serve.url);
    fill(&serve.client).await;
    operate(&backup).await.unwrap();
    assert!(!leaks(&archive).is_empty(), "the test can see the content");
    operate(&format!("{backup} --recipient {ours}")).await.unwrap();
    let shows_anything = || files_under(&archive).iter().any(|file| holds_any(file, &[b"memo", b"lunch"]));
    assert!(!shows_anything());
    let decrypted_leaks = || {
        let (plain, key) = (
            tempfile::tempdir().unwrap(),
            tideline_archive::Identities::read(&[folder.path().join("ours")]).unwrap(),
        );
        for file in files_under(&archive).into_iter().filter(|file| {
            let name = file.file_name().unwrap().to_string_lossy();
            !name.starts_with("manifest.json") && !name.starts_with(".archive")
        }) {
            let bytes = key.decrypt(&std::fs::read(&file).unwrap()).unwrap();
            std::fs::write(plain.path().join(file.file_name().unwrap()), bytes).unwrap();
        }
        leaks(plain.path()).len()
    };
    assert_eq!(decrypted_leaks(), 1);

    serve.client.purge("cases", &["memo".into()]).await.unwrap();
    assert!(operate(&backup).await.unwrap().contains("replacing 1"));
    assert!(!shows_anything() && decrypted_leaks() == 0);
    assert!(operate("check-archive").await.unwrap().contains("every encrypted file is sound"));
    assert!(
        operate(&format!("check-archive --identity {home}/ours")).await.unwrap().contains("and document")
    );

    // The first node can decrypt the archive itself. The second can't, so the command does.
    let (home, identity) = (home.to_string(), format!("{home}/ours"));
    for flags in [&["--archives", &home, "--archive-identity", &identity][..], &["--archives", &home]] {
        let data = tempfile::tempdir().unwrap();
        let other = Serve::spawn(data.path(), flags);
        with_retries(|| other.client.ready()).await.unwrap();
        let restore = format!("restore --url {}", other.url);
        assert!(operate(&restore).await.unwrap_err().contains("--identity"));
        assert!(
            operate(&format!("{restore} --identity {home}/theirs"))
                .await
                .unwrap_err()
                .contains("another key")
        );
        assert!(other.client.collections().await.unwrap().is_empty());
        let printed = operate(&format!("{restore} --identity {identity}")).await.unwrap();
        assert_eq!(printed.contains("directly"), flags.len() == 4);
        assert_eq!(other.ok("POST /v1/collections/cases/search", json!({"count": true})).await["count"], 32);
    }
}
