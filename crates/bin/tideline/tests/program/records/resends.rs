//! Checks that after the restore of an older archive, whose idempotency keys are not signed, a write that is
//! sent again is neither lost nor made twice.

use std::path::Path;

use serde_json::{Value, json};
use tideline_api::{ArchivedWrite, IdempotencyKeys};
use tideline_signature::SecretKey;

use super::rewriting::{rewrite, rewrite_as, writes_in};
use super::signers::{back_up, fill, signing_key};
use super::{copy_folder, restore_trusting};
use crate::support::{Serve, with_retries};

const WRITE: &str = "POST /v1/collections/cases/write";

fn upsert(id: &str) -> Value {
    json!({"upsert": [{"id": id}], "idempotency_key": id})
}

async fn start(data: &Path) -> Serve {
    let serve = Serve::spawn(data, &[]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve
}

async fn drop_and_restore(serve: &Serve, archive: &Path) {
    serve.ok("DELETE /v1/collections/cases", json!({})).await;
    restore_trusting(archive, &format!("cases --url {}", serve.url)).await.unwrap();
}

/// Makes it what 0.4.0 would have written, if only the first write has upserts. Its key then goes with its plain digest.
async fn rewrite_without_salts(archive: &Path, key: &SecretKey) {
    let mut writes = writes_in(archive).await;
    writes[0].as_object_mut().unwrap().remove("salts");
    rewrite_as(archive, &writes, 1, key);
    let (number, first) =
        serde_json::from_value::<ArchivedWrite>(writes.remove(0)).unwrap().into_parts().unwrap();
    let file = archive.join("cases/idempotency-keys");
    let mut page: IdempotencyKeys =
        serde_json::from_slice(&zstd::decode_all(&std::fs::read(&file).unwrap()[..]).unwrap()).unwrap();
    let key = page.keys.iter_mut().find(|key| key.number == number).unwrap();
    key.digest = first.digest().to_string()[..key.digest.len()].to_owned();
    std::fs::write(file, zstd::encode_all(format!("{}\n", json!(page)).as_bytes(), 0).unwrap()).unwrap();
}

#[tokio::test]
async fn an_unsigned_key_counts_if_the_history_has_its_write_and_is_refused_if_that_is_in_doubt() {
    let (folder, serve) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    serve.ok("PUT /v1/collections/cases", json!({"attributes": {"tag": "keyword"}})).await;
    let tag = |tag| json!({"patch": [{"id": "a", "set": {"tag": tag}}], "idempotency_key": tag});
    let first = serve.ok(WRITE, upsert("a")).await;
    serve.ok(WRITE, tag("hot")).await;
    serve.ok(WRITE, tag("privileged")).await;
    back_up(&serve, &archive).await;
    rewrite_without_salts(&archive, &signing_key(folder.path())).await;
    // The second round shows that a signed backup turns no doubt into trust.
    for _ in 0..2 {
        drop_and_restore(&serve, &archive).await;
        assert_eq!(serve.ok(WRITE, upsert("a")).await, first);
        let refusal = serve.send(WRITE, tag("hot").to_string()).await;
        assert!(refusal.status == 409 && refusal.body.to_string().contains("can't show"), "{}", refusal.body);
        let document = serve.ok("GET /v1/collections/cases/documents/a", json!({})).await;
        assert_eq!(document["attributes"]["tag"], "privileged");
        back_up(&serve, &archive).await;
    }
}

/// The node is put back whole, so it can't know that other writes have had the numbers of its next ones.
#[tokio::test]
async fn keys_of_another_history_swallow_nothing_whether_the_cluster_or_the_archive_has_them() {
    let folder = tempfile::tempdir().unwrap();
    let [data, earlier, archive, other] =
        ["data", "earlier", "archive", "other"].map(|it| folder.path().join(it));
    fill(&start(&data).await, "cases", "shared").await;
    copy_folder(&data, &earlier);
    let serve = start(&data).await;
    for number in 0..20 {
        serve.ok(WRITE, upsert(&format!("lost-{number}"))).await;
    }
    back_up(&serve, &archive).await;
    rewrite(&archive, 1, &signing_key(&data)).await;

    let serve = start(&earlier).await;
    let ids = Vec::from_iter((0..20).map(|number| format!("since-{number}")));
    for id in &ids {
        serve.ok(WRITE, upsert(id)).await;
    }
    back_up(&serve, &other).await;
    rewrite(&other, 1, &signing_key(&earlier)).await;
    std::fs::copy(other.join("cases/idempotency-keys"), archive.join("cases/idempotency-keys")).unwrap();
    drop_and_restore(&serve, &archive).await;
    for id in &ids {
        serve.ok(WRITE, upsert(id)).await;
        serve.ok(&format!("GET /v1/collections/cases/documents/{id}"), json!({})).await;
    }
}
