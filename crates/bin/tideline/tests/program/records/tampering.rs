//! Checks `verify` against a forger who knows the archive's format and can rewrite all of it.

use std::path::Path;

use serde_json::{Value, json};
use tideline_api::{ArchivedWrite, SearchResponse};
use tideline_model::{Ranking, Search, TextQuery};
use tideline_signature::SecretKey;

use super::rewriting::{rewrite, run_of, sign_files, writes_in};
use super::signers::{reseal, signing_key};
use super::{ask, copy_folder, edit_manifest, restore_trusting, save, tideline, verify};
use crate::support::Serve;

type Edit = fn(&mut Vec<Value>);

/// How much of the rest of the archive the forger adjusts to agree with the edit.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Care {
    None,
    Checksums,
    Chains,
    NewSeal,
}

/// Applies an edit to an archive, which must have exactly one run. The forger may make backups, and so
/// can have any files signed with the node's key, though no other hash chain.
async fn forge(archive: &Path, version: u32, edit: Edit, care: Care, node_key: &SecretKey) {
    let mut writes = writes_in(archive).await;
    let (_, old_chain, old_files) = run_of(&writes, version);
    edit(&mut writes);
    let (mut run, chain, files) = run_of(&writes, version);
    for ((old_name, _), (name, file)) in old_files.into_iter().zip(files) {
        std::fs::write(archive.join("cases").join(if care == Care::None { old_name } else { name }), file)
            .unwrap();
    }
    if version == 2 && care < Care::Chains {
        run["chain"] = json!(old_chain);
    }
    edit_manifest(archive, |manifest| {
        if care >= Care::Checksums {
            manifest["runs"] = json!([run]);
            sign_files(manifest, node_key);
        }
        if care >= Care::Chains {
            manifest["seal"]["chain"] = json!(chain);
        }
        if care >= Care::NewSeal {
            sign_files(manifest, &SecretKey::from_seed(&[7; 32]));
        }
    });
}

fn upserts(write: &mut Value) -> &mut Vec<Value> {
    write["upsert"].as_array_mut().unwrap()
}

/// Replaces a document by its erased form, which leaves the hash chain unchanged.
fn erase_b(writes: &mut [Value], id: &str) {
    let (_, write) =
        serde_json::from_value::<ArchivedWrite>(writes[0].clone()).unwrap().into_parts().unwrap();
    let content = write.changes[1].document().unwrap().content_digest();
    upserts(&mut writes[0]).remove(1);
    writes[0]["salts"].as_array_mut().unwrap().remove(1);
    writes[0]["erased"] = json!([{"id": id, "content": content.to_string()}]);
}

/// None of these edits affects a hit, a term's frequency or a length, so only the hashes can reveal
/// them.
const EDITS: [(&str, Edit); 8] = [
    ("a changed text", |writes| writes[0]["upsert"][1]["text"] = json!("lunck")),
    ("a changed vector", |writes| writes[0]["upsert"][1]["vector"] = json!([1e-30, 1])),
    ("an added document", |writes| upserts(&mut writes[0]).push(json!({"id": "c"}))),
    ("a missing document", |writes| _ = upserts(&mut writes[0]).pop()),
    ("a missing write", |writes| _ = writes.remove(1)),
    ("a renumbered write", |writes| writes[0]["number"] = json!(1)),
    ("content erased without a purge", |writes| erase_b(writes, "b")),
    ("content erased under another's purge", |writes| erase_b(writes, "gone")),
];

async fn archived_search(folder: &Path, serve: &Serve) -> SearchResponse {
    serve.ok("PUT /v1/collections/cases", json!({"dimensions": 2})).await;
    let documents =
        json!([{"id": "a", "text": "bid"}, {"id": "b", "text": "lunch", "vector": [0, 1]}, {"id": "bare"}]);
    for write in [json!({"upsert": documents}), json!({"delete": ["absent"]})] {
        serve.ok("POST /v1/collections/cases/write", write).await;
    }
    let reply = ask(&serve.client, &Search::top(10, Ranking::Text(TextQuery::new("bid")))).await;
    serve.client.purge("cases", &["gone".into()]).await.unwrap();
    tideline(&format!("backup --archive {}/archive --url {}", folder.display(), serve.url)).await.unwrap();
    reply
}

#[tokio::test]
async fn an_archive_with_anything_changed_added_or_missing_fails() {
    tokio::join!(forgeries_fail(2), forgeries_fail(3));
}

async fn forgeries_fail(version: u32) {
    let (folder, serve) = Serve::in_new_folder().await;
    let folder = folder.path();
    let reply = archived_search(folder, &serve).await;
    rewrite(&folder.join("archive"), version, &signing_key(folder)).await;
    let forged = async |edit: Edit, care| {
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&folder.join("archive"), copy.path());
        forge(copy.path(), version, edit, care, &signing_key(folder)).await;
        copy
    };
    verify(folder, &reply, forged(|_| {}, Care::Chains).await.path())
        .await
        .expect("the forger's tools are sound");
    for (what, edit) in EDITS {
        for care in [Care::None, Care::Checksums, Care::Chains, Care::NewSeal] {
            let outcome = verify(folder, &reply, forged(edit, care).await.path()).await;
            assert!(
                outcome.as_ref().is_err_and(|why| why.contains("NOT VERIFIED")),
                "{what}, {care:?}, version {version}: {outcome:?}"
            );
        }
    }
    let (_folder, other) = Serve::in_new_folder().await;
    let unexplained = forged(|writes| erase_b(writes, "b"), Care::Checksums).await;
    let refusal = restore_trusting(unexplained.path(), &format!("--url {}", other.url)).await.unwrap_err();
    assert!(refusal.contains("no purge explains it"), "{refusal}");

    // Only the seal's key can reveal an invented purge. The verdict says both that something was
    // purged and that the key was not checked.
    let invent_purge: Edit = |writes| {
        erase_b(writes, "b");
        writes[2]["purge"] = json!(["b"]);
    };
    let resealed = forged(invent_purge, Care::NewSeal).await;
    let unchecked = format!("verify {}/reply.json --archive {}", folder.display(), resealed.path().display());
    let verdict = tideline(&unchecked).await.unwrap();
    let [first, second, ..] = Vec::from_iter(verdict.lines())[..] else { panic!("{verdict}") };
    assert!(first.starts_with("VERIFIED ONLY IF") && first.contains("--signers"), "{verdict}");
    assert!(second.contains("apart from documents that have since been purged"), "{verdict}");
    let signers = save(folder, "signers.json", &serve.client.signers().await.unwrap());
    let verify_with_keys = async |archive: &Path| {
        let flags = format!("--signers {signers} --ids-in-memory 2 --archive {}", archive.display());
        tideline(&format!("verify {}/reply.json {flags}", folder.display())).await
    };
    assert!(verify_with_keys(resealed.path()).await.unwrap_err().contains("not a trusted one"));
    let verdict = verify_with_keys(&folder.join("archive")).await.unwrap();
    assert!(verdict.contains("each of 3 documents") && !verdict.contains("NOT CHECKED"), "{verdict}");

    let without_hits = SearchResponse { hits: Vec::new(), ..reply };
    verify(folder, &without_hits, &folder.join("archive")).await.unwrap_err();
}

#[tokio::test]
async fn a_restore_takes_an_archive_only_if_something_else_vouches_for_its_signer() {
    let ((folder, serve), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    archived_search(folder.path(), &serve).await;
    let (own_key, forger) = (signing_key(folder.path()), SecretKey::from_seed(&[7; 32]));
    let list =
        format!(" --signers {}", save(folder.path(), "list.json", &serve.client.signers().await.unwrap()));
    let is_restored = async |into: &Serve, flags: &str| {
        _ = into.client.drop_collection("cases").await;
        let outcome =
            tideline(&format!("restore --archive {} --url {}{flags}", archive.display(), into.url)).await;
        assert_eq!(outcome.is_ok(), into.client.collection("cases").await.is_ok());
        outcome.inspect_err(|refusal| assert!(refusal.contains("--signer "), "{refusal}")).is_ok()
    };
    assert!(is_restored(&other, "").await, "this user has made the backup");

    reseal(&archive, &forger, |_| ());
    assert!(
        !is_restored(&other, "").await && !is_restored(&other, &list).await && !is_restored(&serve, "").await
    );
    assert!(is_restored(&other, &format!(" --signer {}", forger.public())).await);

    // This stands for a backup that somebody else has made.
    reseal(&archive, &own_key, |_| ());
    assert!(
        !is_restored(&other, "").await && is_restored(&other, &list).await && is_restored(&serve, "").await
    );
    serve.client.rotate_signers().await.unwrap();
    assert!(!is_restored(&serve, &list).await, "the key may have been stolen");
}
