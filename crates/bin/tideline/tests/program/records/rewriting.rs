//! Reads an archive's writes and stores them again in any version, as an earlier release or a forger would.

use std::path::Path;

use futures::TryStreamExt;
use serde_json::{Value, json};
use tideline_api::{ArchivedWrite, Seal};
use tideline_archive::{Archive, ChainHead, EncodedBlocks};
use tideline_model::{Digest, Write};
use tideline_signature::SecretKey;

use super::{edit_manifest, forged_seal};

/// The writes of `cases`, as the JSON of versions 1 and 2.
pub async fn writes_in(archive: &Path) -> Vec<Value> {
    let reader = Archive::open(archive.to_str().unwrap()).unwrap().reader("cases").await.unwrap();
    let mut writes = Vec::new();
    for write in reader.writes().try_collect::<Vec<_>>().await.unwrap() {
        let mut changes = Vec::new();
        for (place, block) in write.blocks {
            let bodies = reader.bodies(place, std::slice::from_ref(&block)).await.unwrap();
            let shares = reader.writes_in(place, &block, &bodies[0]).unwrap().into_iter();
            changes.extend(shares.filter(|(at, _)| *at == write.at).flat_map(|(_, share)| share.changes));
        }
        changes.sort_by(|a, b| a.id().cmp(b.id()));
        writes.push(json!(ArchivedWrite::from((write.at.number, Write::new(changes)))));
    }
    writes
}

/// One run that holds all these writes: its entry in a manifest of this version, its hash chain, and its files.
pub fn run_of(writes: &[Value], version: u32) -> (Value, String, Vec<(String, Vec<u8>)>) {
    let (mut at, mut chained, mut writes) = (ChainHead::default(), Vec::new(), writes.to_vec());
    for write in &mut writes {
        // An edit may have added upserts, or taken the last ones away.
        let upserts = write["upsert"].as_array().map_or(0, Vec::len);
        if let Some(salts) = write.get_mut("salts").and_then(Value::as_array_mut) {
            salts.resize(upserts, json!("A".repeat(22) + "=="));
        }
        let (number, write) =
            serde_json::from_value::<ArchivedWrite>(write.clone()).unwrap().into_parts().unwrap();
        at = ChainHead { number, chain: at.chain.then(number, write.digest()) };
        chained.push((at, write));
    }
    let (last, chain) = (at.number.0, at.chain.to_string());
    let changes: usize = chained.iter().map(|(_, write)| write.changes.len()).sum();
    let digest = |file: &[u8]| Digest::of(file).to_string();
    if version < 3 {
        let lines: String = writes.iter().map(|write| format!("{write}\n")).collect();
        let file = zstd::encode_all(lines.as_bytes(), 0).unwrap();
        let run = json!({"last_write": last, "chain": chain, "changes": changes, "bytes": file.len(), "digest": digest(&file)});
        return (run, chain, vec![(format!("{last:016}-{:.16}.jsonl.zst", digest(&file)), file)]);
    }
    let EncodedBlocks { heads, bodies } = EncodedBlocks::of(chained, None);
    let listed = |file: &[u8]| json!({"bytes": file.len(), "digest": digest(file)});
    let run = json!({
        "partition": [1, 0], "first_write": writes[0]["number"], "last_write": last, "changes": changes,
        "erased_through": last, "owes_erasure": false, "heads": listed(&heads), "bodies": listed(&bodies),
    });
    let named = |(kind, file): (_, Vec<u8>)| (format!("1-0-{last:016}-{:.16}.{kind}", digest(&file)), file);
    (run, chain, [("heads", heads), ("bodies", bodies)].map(named).into())
}

/// Signs the files of a manifest with one run, as `docs/reference/archives.md` defines their digest.
pub fn sign_files(manifest: &mut Value, key: &SecretKey) {
    let (run, version) = (&manifest["runs"][0], &manifest["version"]);
    let listed = |file: &Value| file.is_object().then(|| json!([file["bytes"], file["digest"]]));
    let fields = |names: &str| {
        Vec::from_iter(names.split(' ').map(|name| listed(&run[name]).unwrap_or(run[name].clone())))
    };
    let keys = listed(&manifest["idempotency_keys"]);
    let list = match version.as_u64() {
        Some(2) => json!([2, [fields("last_write chain changes bytes digest")], keys]),
        _ => {
            let run =
                fields("partition first_write last_write changes erased_through owes_erasure heads bodies");
            json!([version, [], [run], keys, listed(&manifest["scope_chains"])])
        }
    };
    let files = Some(Digest::of_fields([b"tideline files", list.to_string().as_bytes()]).to_string());
    let seal: Seal = serde_json::from_value(manifest["seal"].take()).unwrap();
    manifest["seal"] = forged_seal(Seal { files, ..seal }, key);
}

/// Stores the archive's writes again as one run of this version, and seals that with `key`. With version 1 it is what
/// 0.4.0 could have written: it has no ends of signing keys, and nothing signs its files. Only later versions than 2 have a secret.
pub async fn rewrite(archive: &Path, version: u32, key: &SecretKey) {
    rewrite_as(archive, &writes_in(archive).await, version, key);
}

/// Likewise, with other writes under the same numbers.
pub fn rewrite_as(archive: &Path, writes: &[Value], version: u32, key: &SecretKey) {
    let (run, chain, files) = run_of(writes, version);
    for file in super::files_under(&archive.join("cases")) {
        if file.extension().is_some_and(|it| it == "heads" || it == "bodies") {
            std::fs::remove_file(file).unwrap();
        }
    }
    files
        .into_iter()
        .for_each(|(name, file)| std::fs::write(archive.join("cases").join(name), file).unwrap());
    edit_manifest(archive, |manifest| {
        // Earlier releases had no nonces in a folder.
        for (field, prefix) in [("scope_chains", "scope-chains"), ("idempotency_keys", "idempotency-keys")] {
            if let Some(nonce) = manifest.get_mut(field).and_then(|it| it.as_object_mut()?.remove("nonce")) {
                let name = format!("cases/{prefix}-{:.16}", manifest[field]["digest"].as_str().unwrap());
                let with_nonce = format!("{name}{:08x}", nonce.as_u64().unwrap());
                std::fs::rename(archive.join(with_nonce), archive.join(name)).unwrap();
            }
        }
        if let Some(digest) = manifest["scope_chains"]["digest"].as_str().filter(|_| version < 3) {
            std::fs::remove_file(archive.join(format!("cases/scope-chains-{digest:.16}"))).unwrap();
            manifest["seal"]["scopes"].take();
        }
        manifest["seal"]["chain"] = json!(chain);
        let (seal, keys) = (manifest["seal"].clone(), manifest["idempotency_keys"].clone());
        if version == 1 {
            if let Some(digest) = keys["digest"].as_str() {
                let file = archive.join(format!("cases/idempotency-keys-{digest:.16}"));
                std::fs::rename(file, archive.join("cases/idempotency-keys")).unwrap();
            }
            let seal = Seal {
                version: None,
                ends: None,
                files: None,
                automatic: false,
                added_at: Default::default(),
                names_changed_at: None,
                neighbours: Vec::new(),
                ..serde_json::from_value(seal).unwrap()
            };
            *manifest = json!({"version": 1, "seal": seal.signed(key), "runs": [run]});
            return;
        }
        if version == 2 {
            *manifest = json!({"version": 2, "seal": seal, "idempotency_keys": keys});
        }
        manifest["runs"] = json!([run]);
        sign_files(manifest, key);
    });
}
