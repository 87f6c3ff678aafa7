//! Checks `verify` against a forger who knows the archive's format and can rewrite all of it.

use std::path::Path;

use serde_json::{Value, json};
use tideline_api::{ArchivedWrite, Seal, SearchResponse};
use tideline_model::{Digest, Document, Ranking, Search, TextQuery};
use tideline_signature::SecretKey;

use super::signers::signing_key;
use super::{ask, copy_folder, files_under, forged_seal, save, tideline, verify};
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

/// Signs the manifest's files, as `docs/reference/receipts.md` defines their digest.
fn sign_files(manifest: &mut Value, key: &SecretKey) {
    let (run, keys) = (&manifest["runs"][0], &manifest["idempotency_keys"]);
    let run = ["last_write", "chain", "changes", "bytes", "digest"].map(|field| &run[field]);
    let list = json!([2, [run], [keys["bytes"], keys["digest"]]]).to_string();
    let files = Some(Digest::of_fields([b"tideline files", list.as_bytes()]).to_string());
    let seal: Seal = serde_json::from_value(manifest["seal"].take()).unwrap();
    manifest["seal"] = forged_seal(Seal { files, ..seal }, key);
}

/// Applies an edit to an archive, which must have exactly one run. The forger may make backups, and so
/// can have any files signed with the node's key, though no other hash chain.
fn forge(archive: &Path, edit: Edit, care: Care, node_key: &SecretKey) {
    let [run_path, _keys, manifest_path] = &files_under(archive)[..] else { panic!("three files") };
    let lines = zstd::decode_all(&*std::fs::read(run_path).unwrap()).unwrap();
    let mut writes: Vec<Value> = serde_json::Deserializer::from_slice(&lines).into_iter().flatten().collect();
    edit(&mut writes);
    let lines: String = writes.iter().map(|write| format!("{write}\n")).collect();
    let file = zstd::encode_all(lines.as_bytes(), 0).unwrap();
    std::fs::write(run_path, &file).unwrap();

    let mut manifest: Value = serde_json::from_slice(&std::fs::read(manifest_path).unwrap()).unwrap();
    let writes = writes
        .into_iter()
        .map(|it| serde_json::from_value::<ArchivedWrite>(it).unwrap().into_parts().unwrap());
    let (chain, changes) = writes.fold((Digest::default(), 0), |(chain, changes), (number, write)| {
        (chain.then(number, write.digest()), changes + write.changes.len())
    });
    let run = &mut manifest["runs"][0];
    let digest = Digest::of(&file).to_string();
    if care >= Care::Checksums {
        let name = format!("{:016}-{digest:.16}.jsonl.zst", run["last_write"].as_u64().unwrap());
        std::fs::rename(run_path, run_path.with_file_name(name)).unwrap();
        run["digest"] = json!(digest);
        run["bytes"] = json!(file.len());
        run["changes"] = json!(changes);
        sign_files(&mut manifest, node_key);
    }
    if care >= Care::Chains {
        manifest["runs"][0]["chain"] = json!(chain.to_string());
        manifest["seal"]["chain"] = json!(chain.to_string());
    }
    if care >= Care::NewSeal {
        sign_files(&mut manifest, &SecretKey::from_seed(&[7; 32]));
    }
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
}

fn upserts(write: &mut Value) -> &mut Vec<Value> {
    write["upsert"].as_array_mut().unwrap()
}

/// Replaces a document by its erased form, which leaves the hash chain unchanged.
fn erase_b(writes: &mut [Value], id: &str) {
    upserts(&mut writes[0]).remove(1);
    let content = Document { text: "lunch".into(), vector: Some(vec![0.0, 1.0]), ..Document::default() }
        .content_digest();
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
    let (folder, serve) = Serve::in_new_folder().await;
    let folder = folder.path();
    let reply = archived_search(folder, &serve).await;
    let forged = |edit, care| {
        let copy = tempfile::tempdir().unwrap();
        copy_folder(&folder.join("archive"), copy.path());
        forge(copy.path(), edit, care, &signing_key(folder));
        copy
    };
    verify(folder, &reply, forged(|_| {}, Care::Chains).path()).await.expect("the forger's tools are sound");
    for (what, edit) in EDITS {
        for care in [Care::None, Care::Checksums, Care::Chains, Care::NewSeal] {
            let outcome = verify(folder, &reply, forged(edit, care).path()).await;
            assert!(
                outcome.as_ref().is_err_and(|why| why.contains("NOT VERIFIED")),
                "{what}, {care:?}: {outcome:?}"
            );
        }
    }
    let (_folder, other) = Serve::in_new_folder().await;
    let unexplained = forged(|writes| erase_b(writes, "b"), Care::Checksums);
    let restore = format!("restore --archive {} --url {}", unexplained.path().display(), other.url);
    assert!(tideline(&restore).await.unwrap_err().contains("no purge explains it"));

    // Only the seal's key can reveal an invented purge. The verdict says both that something was
    // purged and that the key was not checked.
    let invent_purge: Edit = |writes| {
        erase_b(writes, "b");
        writes[2]["purge"] = json!(["b"]);
    };
    let resealed = forged(invent_purge, Care::NewSeal);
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
