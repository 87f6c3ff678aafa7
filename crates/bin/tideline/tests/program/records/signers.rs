//! Checks what `verify` trusts each key for, and that it reads all of a saved answer.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde_json::{Value, json};
use tideline_api::{ArchivedPast, Confirmation, Receipt, Seal, SignerList};
use tideline_model::scope_chain::ChainMask;
use tideline_model::{Change, DocId, Document, Schema, Snapshot, Write};
use tideline_signature::SecretKey;

use super::{edit_manifest, forged_seal, manifest_in, save, small_cluster, tideline};
use crate::support::{Record, Serve, eventually, with_retries};

/// Makes the collection, with one document that has this text, and returns the answer to a search for it.
pub(super) async fn fill(serve: &Serve, collection: &str, text: &str) -> Value {
    let path = format!("/v1/collections/{collection}");
    serve.ok(&format!("PUT {path}"), json!({})).await;
    serve.ok(&format!("POST {path}/write"), json!({"upsert": [{"id": "a", "text": text}]})).await;
    serve.ok(&format!("POST {path}/search"), json!({"text": text})).await
}

pub(super) async fn back_up(serve: &Serve, archive: &Path) {
    tideline(&format!("backup --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
}

pub(super) async fn verify(answer: &Value, archive: &Path, signers: &Value) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    let (answer, signers) = (save(folder.path(), "answer", answer), save(folder.path(), "signers", signers));
    tideline(&format!("verify {answer} --archive {} --signers {signers}", archive.display())).await
}

pub(super) async fn signers(serve: &Serve) -> Value {
    json!(serve.client.signers().await.unwrap())
}

#[tokio::test]
async fn a_key_that_came_with_an_archive_vouches_for_nothing_else() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let (handed_over, invented) = (folder.path().join("handed-over"), folder.path().join("invented"));
    let honest = fill(&other, "production", "lunch").await;
    back_up(&other, &handed_over).await;
    tideline(&format!("restore --archive {} --url {}", handed_over.display(), firm.url)).await.unwrap();
    let mut list = signers(&firm).await;
    assert!(!list.to_string().contains("production"), "the list names a case: {list}");
    verify(&honest, &handed_over, &list).await.unwrap();

    let (elsewhere, later) =
        (fill(&other, "cases", "bribe").await, fill(&other, "production", "bribe").await);
    back_up(&other, &invented).await;
    assert!(verify(&elsewhere, &invented, &list).await.unwrap_err().contains("another collection"));
    assert!(verify(&later, &invented, &list).await.unwrap_err().contains("the cluster doesn't have"));

    // Earlier versions did not say which collection a key came with.
    for signer in list["signers"].as_array_mut().unwrap() {
        signer.as_object_mut().unwrap().remove("came_with");
    }
    assert!(verify(&elsewhere, &invented, &list).await.unwrap_err().contains("a newer list"));
}

#[tokio::test]
async fn a_retired_key_vouches_only_for_what_it_could_have_signed() {
    let ((folder, firm), (_folder, thief)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let (old, invented) = (folder.path().join("old"), folder.path().join("invented"));
    fill(&firm, "cases", "breakfast").await;
    let honest = fill(&firm, "cases", "lunch").await;
    back_up(&firm, &old).await;
    let stolen = std::fs::read(folder.path().join("signing-key")).unwrap();
    let stolen = SecretKey::from_seed(&stolen.try_into().unwrap());
    firm.client.rotate_signers().await.unwrap();
    let list = signers(&firm).await;
    assert!(verify(&honest, &old, &list).await.unwrap().contains("no longer in use"));

    let receipt: Receipt =
        serde_json::from_value(fill(&thief, "cases", "bribe").await["receipt"].take()).unwrap();
    back_up(&thief, &invented).await;
    let seal: Seal = serde_json::from_value(manifest_in(&invented.join("cases"))["seal"].take()).unwrap();
    let rotated_at = list["rotated_at"].as_u64().unwrap();
    for (snapshot, through, reason) in [
        (rotated_at + 1, rotated_at, "receipt's key"),
        (rotated_at, rotated_at + 1, "but was retired"),
        (rotated_at, rotated_at, "the cluster doesn't have"),
    ] {
        let seal =
            Seal { through: Snapshot(through), signers: vec![stolen.public().to_string()], ..seal.clone() };
        edit_manifest(&invented, |manifest| manifest["seal"] = forged_seal(seal, &stolen));
        let receipt = Receipt { snapshot: Snapshot(snapshot), ..receipt.clone() }.signed(&stolen);
        let refusal = verify(&json!(receipt), &invented, &list).await.unwrap_err();
        assert!(refusal.contains("not a trusted one") && refusal.contains(reason), "{refusal}");
    }

    back_up(&firm, &old).await;
    assert!(!verify(&honest, &old, &list).await.unwrap().contains("no longer in use"));
}

#[tokio::test]
async fn a_retired_key_vouches_for_no_invented_backup_that_claims_to_be_old() {
    let ((folder, firm), (_folder, thief)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let answer = fill(&thief, "cases", "bribe").await;
    let invented = folder.path().join("invented");
    back_up(&thief, &invented).await;
    let seal: Seal = serde_json::from_value(manifest_in(&invented.join("cases"))["seal"].take()).unwrap();
    while fill(&firm, "cases", "lunch").await["snapshot"].as_u64() <= Some(seal.through.0) {}
    let stolen = std::fs::read(folder.path().join("signing-key")).unwrap();
    let stolen = SecretKey::from_seed(&stolen.try_into().unwrap());
    firm.client.rotate_signers().await.unwrap();

    let seal = Seal { signers: vec![stolen.public().to_string()], ..seal };
    edit_manifest(&invented, |manifest| manifest["seal"] = forged_seal(seal, &stolen));
    let receipt: Receipt = serde_json::from_value(answer["receipt"].clone()).unwrap();
    let verdict = verify(&json!(receipt.signed(&stolen)), &invented, &signers(&firm).await).await;
    assert!(verdict.is_err(), "an invented backup was verified");
}

pub(super) fn signing_key(folder: &Path) -> SecretKey {
    SecretKey::from_seed(&std::fs::read(folder.join("signing-key")).unwrap().try_into().unwrap())
}

/// Changes the seal of an archive of `cases`, and signs it with `key`.
pub(super) fn reseal(archive: &Path, key: &SecretKey, change: impl FnOnce(&mut Seal)) {
    edit_manifest(archive, |manifest| {
        let mut seal: Seal = serde_json::from_value(manifest["seal"].take()).unwrap();
        seal.signers.push(key.public().to_string());
        change(&mut seal);
        manifest["seal"] = forged_seal(seal, key);
    });
}

pub(super) fn receipt_of(answer: &Value) -> Receipt {
    serde_json::from_value(answer["receipt"].clone()).unwrap()
}

#[tokio::test]
async fn later_writes_and_rotations_let_a_retired_key_invent_nothing() {
    let ((folder, firm), (_folder, thief)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let (old, invented) = (folder.path().join("old"), folder.path().join("invented"));
    let honest = fill(&firm, "cases", "breakfast").await;
    back_up(&firm, &old).await;
    let later = receipt_of(&fill(&firm, "cases", "lunch").await).snapshot;
    let stolen = signing_key(folder.path());
    let forged = json!(receipt_of(&fill(&thief, "cases", "bribe").await).signed(&stolen));
    back_up(&thief, &invented).await;
    reseal(&invented, &stolen, |_| ());
    // This one is true of its archive, but hides the second write.
    let stale = json!(Receipt { snapshot: later, ..receipt_of(&honest) }.signed(&stolen));
    for _ in 0..2 {
        firm.client.rotate_signers().await.unwrap();
        fill(&firm, "cases", "dinner").await;
        firm.ok("PATCH /v1/collections/cases", json!({"attributes": {"pages": "integer"}})).await;
        let list = signers(&firm).await;
        assert!(verify(&honest, &old, &list).await.unwrap().starts_with("VERIFIED: "));
        assert!(verify(&forged, &invented, &list).await.unwrap_err().contains("the cluster doesn't have"));
        assert!(verify(&stale, &old, &list).await.unwrap_err().contains("the cluster doesn't have"));
    }

    let mut list = signers(&firm).await;
    list.as_object_mut().unwrap().remove("histories");
    assert!(verify(&honest, &old, &list).await.unwrap().starts_with("VERIFIED ONLY IF"));

    reseal(&old, &stolen, |seal| seal.settings.dimensions = Some(2));
    assert!(verify(&honest, &old, &signers(&firm).await).await.unwrap_err().contains("settings"));

    firm.ok("DELETE /v1/collections/cases", json!({})).await;
    let refusal = verify(&forged, &invented, &signers(&firm).await).await.unwrap_err();
    assert!(refusal.contains("no such collection"), "{refusal}");
}

#[tokio::test]
async fn a_key_that_came_with_an_archive_invents_no_older_one() {
    let ((folder, firm), (keys, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let (_folder, forger) = Serve::in_new_folder().await;
    let [early, handed_over, invented] =
        ["early", "handed-over", "invented"].map(|it| folder.path().join(it));
    let key = signing_key(keys.path());
    let forged = receipt_of(&fill(&forger, "cases", "bribe").await).signed(&key);
    back_up(&forger, &invented).await;
    reseal(&invented, &key, |seal| seal.through = forged.snapshot);
    let honest = fill(&other, "cases", "breakfast").await;
    back_up(&other, &early).await;
    while receipt_of(&fill(&other, "cases", "lunch").await).snapshot <= forged.snapshot {}
    back_up(&other, &handed_over).await;
    tideline(&format!("restore --archive {} --url {}", handed_over.display(), firm.url)).await.unwrap();
    let list = signers(&firm).await;
    verify(&honest, &early, &list).await.unwrap();
    assert!(verify(&json!(forged), &invented, &list).await.unwrap_err().contains("the cluster doesn't have"));
}

#[tokio::test]
async fn an_honest_backup_of_writes_that_are_gone_verifies_and_a_forged_one_does_not() {
    let ((folder, firm), (_folder, thief)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [early, late, invented] = ["early", "late", "invented"].map(|it| folder.path().join(it));
    fill(&firm, "cases", "breakfast").await;
    fill(&firm, "others", "tea").await;
    let first = firm.ok("POST /v1/collections/cases/search", json!({"text": "breakfast"})).await;
    firm.ok("DELETE /v1/collections/others", json!({})).await;
    back_up(&firm, &early).await;
    let honest = fill(&firm, "cases", "lunch").await;
    back_up(&firm, &late).await;
    fill(&firm, "cases", "dinner").await;
    let stolen = signing_key(folder.path());
    let altered = Receipt { count: Some(7), ..receipt_of(&honest) }.signed(&stolen);
    let forged = receipt_of(&fill(&thief, "cases", "bribe").await).signed(&stolen);
    back_up(&thief, &invented).await;
    reseal(&invented, &stolen, |_| ());
    verify(&json!(forged), &invented, &signers(&firm).await).await.unwrap();
    firm.client.rotate_signers().await.unwrap();
    let before_the_drop = signers(&firm).await;
    let assert_decided = async || {
        let list = signers(&firm).await;
        for (answer, archive) in [(&first, &early), (&first, &late), (&honest, &late)] {
            assert!(verify(answer, archive, &list).await.unwrap().starts_with("VERIFIED: "));
        }
        assert!(!verify(&json!(altered), &late, &list).await.unwrap_err().contains("undecided"));
        let refusal = verify(&json!(forged), &invented, &list).await.unwrap_err();
        assert!(refusal.contains("undecided") || refusal.contains("not a trusted one"), "{refusal}");
    };
    let drop = async || firm.ok("DELETE /v1/collections/cases", json!({})).await;
    let restore = async |archive: &Path| {
        let (archive, signer) = (archive.display(), stolen.public());
        tideline(&format!("restore --archive {archive} --signer {signer} --url {}", firm.url)).await.unwrap()
    };

    // A drop from before cluster version 6 leaves no history.
    let without_drops = async || {
        let mut list = signers(&firm).await;
        list["histories"].as_array_mut().unwrap().retain(|history| history["gap"][0] != 0);
        list
    };
    let assert_undecided_without_drops = async || {
        let list = without_drops().await;
        let refusal = verify(&honest, &late, &list).await.unwrap_err();
        assert!(refusal.contains("undecided") && !refusal.contains("not a trusted one"), "{refusal}");
        assert!(!verify(&json!(altered), &late, &list).await.unwrap_err().contains("undecided"));
    };

    assert_decided().await;
    drop().await;
    assert_decided().await;
    assert_undecided_without_drops().await;
    firm.ok("PUT /v1/collections/cases", json!({"dimensions": 2})).await;
    firm.client.rotate_signers().await.unwrap();
    assert_decided().await;
    assert_undecided_without_drops().await;
    drop().await;
    restore(&early).await;
    assert_decided().await;
    assert_undecided_without_drops().await;

    // These are the two ways out that the refusal names. Neither needs the history of a drop.
    assert!(verify(&honest, &late, &before_the_drop).await.unwrap().starts_with("VERIFIED: "));
    drop().await;
    restore(&late).await;
    assert!(verify(&honest, &late, &without_drops().await).await.unwrap().starts_with("VERIFIED: "));

    // The forgery is restored by mistake, and sealed.
    drop().await;
    restore(&invented).await;
    back_up(&firm, &folder.path().join("nightly")).await;
    drop().await;
    assert_decided().await;
    restore(&late).await;
    firm.client.rotate_signers().await.unwrap();
    assert_decided().await;
}

#[tokio::test]
async fn a_key_that_came_with_an_archive_signs_for_no_snapshot_after_it() {
    let ((folder, firm), (keys, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [handed_over, new] = ["handed-over", "new"].map(|it| folder.path().join(it));
    let honest = fill(&other, "cases", "breakfast").await;
    back_up(&other, &handed_over).await;
    tideline(&format!("restore --archive {} --url {}", handed_over.display(), firm.url)).await.unwrap();
    let later = receipt_of(&fill(&firm, "cases", "lunch").await);
    let forged = Receipt { asked_by: Some("the judge".into()), ..later }.signed(&signing_key(keys.path()));
    for _ in 0..2 {
        back_up(&firm, &new).await;
        let list = signers(&firm).await;
        verify(&honest, &new, &list).await.unwrap();
        assert!(verify(&json!(forged), &new, &list).await.unwrap_err().contains("after that archive"));
        firm.client.rotate_signers().await.unwrap();
    }
}

#[tokio::test]
async fn a_second_rotation_gives_a_retired_key_no_more_snapshots_to_sign_for() {
    let (folder, firm) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    fill(&firm, "cases", "breakfast").await;
    let stolen = signing_key(folder.path());
    firm.client.rotate_signers().await.unwrap();
    let between = receipt_of(&fill(&firm, "cases", "lunch").await);
    let forged = json!(Receipt { asked_by: Some("the judge".into()), ..between }.signed(&stolen));
    back_up(&firm, &archive).await;
    assert!(verify(&forged, &archive, &signers(&firm).await).await.unwrap_err().contains("was retired"));
    firm.client.rotate_signers().await.unwrap();
    let verdict = verify(&forged, &archive, &signers(&firm).await).await;
    assert!(verdict.is_err(), "a key signed for a snapshot after its retirement");
}

#[tokio::test]
async fn a_retired_key_gets_no_more_snapshots_to_sign_for_in_a_cluster_that_restores_the_archive() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    fill(&firm, "cases", "breakfast").await;
    let stolen = signing_key(folder.path());
    firm.client.rotate_signers().await.unwrap();
    let later = receipt_of(&fill(&firm, "cases", "lunch").await);
    let forged = json!(Receipt { asked_by: Some("the judge".into()), ..later.clone() }.signed(&stolen));
    back_up(&firm, &archive).await;
    assert!(verify(&forged, &archive, &signers(&firm).await).await.unwrap_err().contains("was retired"));
    tideline(&format!("restore --archive {} --url {}", archive.display(), other.url)).await.unwrap();
    let list = signers(&other).await;
    verify(&json!(later), &archive, &list).await.unwrap();
    let verdict = verify(&forged, &archive, &list).await;
    assert!(verdict.is_err(), "a key signed for a snapshot after its retirement");
}

/// The new log is behind the archive when it is restored, or else ahead of it.
#[tokio::test]
async fn a_key_that_outlived_its_log_keeps_its_receipts_although_it_is_retired_before_the_restore() {
    let (folder, lost) = Serve::in_new_folder().await;
    let [archive, newer] = ["archive", "newer"].map(|it| folder.path().join(it));
    for _ in 0..30 {
        fill(&lost, "cases", "breakfast").await;
    }
    let honest = fill(&lost, "cases", "lunch").await;
    back_up(&lost, &archive).await;
    for other_writes in [60, 0] {
        let kept = tempfile::tempdir().unwrap();
        std::fs::copy(folder.path().join("signing-key"), kept.path().join("signing-key")).unwrap();
        let firm = Serve::spawn(kept.path(), &[]);
        with_retries(|| firm.client.ready()).await.unwrap();
        assert_eq!(receipt_of(&fill(&firm, "other", "tea").await).signer, receipt_of(&honest).signer);
        firm.client.rotate_signers().await.unwrap();
        if other_writes > 0 {
            for _ in 0..other_writes {
                fill(&firm, "other", "tea").await;
            }
            firm.client.rotate_signers().await.unwrap();
        }
        tideline(&format!("restore --archive {} --url {}", archive.display(), firm.url)).await.unwrap();
        verify(&honest, &archive, &signers(&firm).await).await.unwrap();

        let later = receipt_of(&fill(&firm, "cases", "dinner").await);
        let forged = json!(later.signed(&signing_key(folder.path())));
        let newer = newer.with_extension(other_writes.to_string());
        back_up(&firm, &newer).await;
        assert!(verify(&forged, &newer, &signers(&firm).await).await.unwrap_err().contains("was retired"));
    }
}

#[tokio::test]
async fn each_key_keeps_its_own_snapshots_through_rotations_and_a_restore_in_place() {
    let (folder, firm) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    let mut signed = Vec::new();
    for text in ["breakfast", "lunch", "tea", "dinner"] {
        signed.push((receipt_of(&fill(&firm, "cases", text).await), signing_key(folder.path())));
        firm.client.rotate_signers().await.unwrap();
    }
    back_up(&firm, &archive).await;
    firm.ok("DELETE /v1/collections/cases", json!({})).await;
    tideline(&format!("restore --archive {} --url {}", archive.display(), firm.url)).await.unwrap();
    let list = signers(&firm).await;
    for (place, (receipt, _)) in signed.iter().enumerate() {
        verify(&json!(receipt), &archive, &list).await.unwrap();
        for (_, stolen) in &signed[..place] {
            let forged = json!(receipt.clone().signed(stolen));
            assert!(verify(&forged, &archive, &list).await.unwrap_err().contains("was retired"));
        }
    }
}

#[tokio::test]
async fn an_honest_receipt_is_not_called_false_after_an_earlier_archive_replaced_its_own() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [early, late, own] = ["early", "late", "own"].map(|it| folder.path().join(it));
    let restore = async |archive: &Path| {
        tideline(&format!("restore --archive {} --url {}", archive.display(), firm.url)).await.unwrap()
    };
    let first = fill(&other, "cases", "breakfast").await;
    back_up(&other, &early).await;
    let honest = fill(&other, "cases", "lunch").await;
    back_up(&other, &late).await;
    restore(&late).await;
    back_up(&firm, &own).await;
    verify(&honest, &own, &signers(&firm).await).await.unwrap();

    firm.ok("DELETE /v1/collections/cases", json!({})).await;
    restore(&early).await;
    let list = signers(&firm).await;
    verify(&first, &own, &list).await.unwrap();
    let refusal = verify(&honest, &own, &list).await.unwrap_err();
    assert!(refusal.contains("undecided"), "{refusal}");
    verify(&honest, &late, &signers(&other).await).await.unwrap();
}

#[tokio::test]
async fn the_list_confirms_every_old_write_of_a_cluster() {
    let (_folder, cluster) = small_cluster().await;
    let clients = cluster.clients();
    let mut record = Record::create(&clients[0], "cases", &Schema::default(), 5, 2).await;
    let mut seals = vec![with_retries(|| clients[0].seal("cases")).await.unwrap()];
    for number in 0..90 {
        let id = DocId::from(format!("d{}", number % 7));
        let upsert = |id| Change::Upsert(Document { id, text: number.to_string(), ..Document::default() });
        match number % 10 {
            0..3 => record.write(&clients[0], &Write::new(vec![upsert(id)])).await,
            3 => _ = with_retries(|| clients[0].purge("cases", std::slice::from_ref(&id))).await.unwrap(),
            _ => record.write(&clients[0], &Write::new(vec![Change::Delete(id)])).await,
        }
        seals.push(with_retries(|| clients[0].seal("cases")).await.unwrap());
    }
    assert!(seals.iter().map(|seal| &seal.chain).collect::<BTreeSet<_>>().len() > 30);
    with_retries(|| clients[0].rotate_signers()).await.unwrap();
    let chains_of = |seal: &Seal| [seal.last_write, seal.through].map(|at| (at, seal.chain.parse().unwrap()));
    let chains = &BTreeMap::from_iter(seals.iter().flat_map(chains_of));
    for client in &clients {
        let is_whole = |list: &SignerList| list.histories.iter().flatten().all(|it| it.since == Snapshot(0));
        let list = eventually("a whole list", async || client.signers().await.ok().filter(is_whole)).await;
        for seal in &seals {
            let Seal { signer, chain, through: snapshot, .. } = seal.clone();
            let receipt = Receipt { signer, chain, snapshot, ..Receipt::default() };
            let mask = ChainMask::new(seal.decode_scope_chains().unwrap().map(|it| it.keys.mask_key()));
            let past = ArchivedPast { seal, mask, chains };
            assert_eq!(list.check_history(&receipt, past).unwrap(), Confirmation::Confirmed);
        }
    }
}

#[tokio::test]
async fn the_list_after_a_rotation_has_the_keys_that_will_sign() {
    let (_folder, cluster) = small_cluster().await;
    let clients = cluster.clients();
    let settings = Default::default();
    with_retries(|| clients[0].create_collection("cases", &settings)).await.unwrap();
    with_retries(|| clients[0].rotate_signers()).await.unwrap();
    // Nothing is signed until the list is complete.
    let complete = async || {
        let list = clients[0].signers().await.ok()?;
        (list.signers.iter().filter(|signer| !signer.retired).count() == 3).then_some(list)
    };
    let list = eventually("the new keys", complete).await;
    assert!(list.awaited.is_empty());
    for client in &clients {
        let seal = with_retries(|| client.seal("cases")).await.unwrap();
        assert!(!list.check_seal(&seal).unwrap().retired);
        assert!(list.signers.iter().all(|signer| seal.signers.contains(&signer.key)));
    }
}

#[tokio::test]
async fn a_saved_answer_with_any_content_forged_is_not_verified() {
    let (folder, serve) = Serve::in_new_folder().await;
    let attributes = json!({"custodian": "keyword", "tags": "keywords", "sent": "date", "pages": "integer"});
    serve.ok("PUT /v1/collections/cases", json!({"dimensions": 2, "attributes": attributes})).await;
    let attributes = json!({"custodian": "lay", "tags": ["b", "a"], "sent": "2001-05-14", "pages": 3});
    let document =
        json!({"id": "a", "text": "never fix the price", "vector": [0.1, 0.7], "attributes": attributes});
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": [document]})).await;
    serve.ok("POST /v1/collections/cases/write", json!({"patch": [{"id": "a", "set": {"pages": 4}}]})).await;
    let include = ["text", "attributes", "vector", "highlights"];
    let search = json!({"text": "price", "filter": {"match": "fix"}, "include": include, "profile": true});
    let answer = serve.ok("POST /v1/collections/cases/search", search).await;
    let report = serve.ok("POST /v1/collections/cases/terms", json!({"terms": ["price"]})).await;
    let archive = folder.path().join("archive");
    back_up(&serve, &archive).await;
    let list = signers(&serve).await;
    verify(&answer, &archive, &list).await.unwrap();
    verify(&report, &archive, &list).await.unwrap();

    let mut without_text = answer.clone();
    without_text["hits"][0].as_object_mut().unwrap().remove("text");
    verify(&without_text, &archive, &list).await.unwrap();
    let without_hits = json!({"snapshot": answer["snapshot"], "receipt": answer["receipt"]});
    verify(&without_hits, &archive, &list).await.unwrap();

    let twice = folder.path().join("twice");
    std::fs::write(&twice, answer.to_string().replace(r#""text":"never"#, r#""text":"do","text":"never"#))
        .unwrap();
    let refusal = tideline(&format!("verify {} --archive {}", twice.display(), archive.display())).await;
    assert!(refusal.unwrap_err().contains("a field twice"));

    for (original, object, field, value) in [
        (&answer, "/hits/0", "text", json!("fix the price")),
        (&answer, "/hits/0", "score", json!(99.0)),
        (&answer, "/hits/0", "vector", json!([0.1, 0.8])),
        (&answer, "/hits/0", "attributes", json!({})),
        (&answer, "/hits/0", "highlights", json!([])),
        (&answer, "/hits/0", "summary", json!("a confession")),
        (&answer, "/hits/0", "profile", json!("a confession")),
        (&without_hits, "", "Hits", answer["hits"].clone()),
        (&without_hits, "", "count", json!(99)),
        (&answer, "/hits/0/attributes", "pages", json!(3)),
        (&answer, "/hits/0/highlights/0", "text", json!("rig")),
        (&answer, "", "snapshot", json!(1)),
        (&report, "", "snapshot", json!(1)),
        (&report, "/terms/0", "privileged", json!(0)),
    ] {
        let mut forged = original.clone();
        forged.pointer_mut(object).unwrap()[field] = value;
        let refusal = verify(&forged, &archive, &list).await.expect_err(field);
        let part_of_hit = object.split('/').nth(3).unwrap_or(field);
        assert!(refusal.contains(part_of_hit), "{object}/{field}: {refusal}");
    }
}

/// Such a key is what a node has whose registration of it was lost in a forced recovery.
#[tokio::test]
async fn a_saved_key_that_the_log_lacks_is_taken_into_use_unless_its_node_missed_a_rotation() {
    let (_folder, mut cluster) = small_cluster().await;
    let (client, returning) = (cluster.client(0), cluster.client(2));
    let settings = Default::default();
    with_retries(|| client.create_collection("cases", &settings)).await.unwrap();
    with_retries(|| client.rotate_signers()).await.unwrap();
    for misses_a_rotation in [false, true] {
        with_retries(|| returning.seal("cases")).await.unwrap();
        cluster.kill(2);
        let seed = [misses_a_rotation.into(); 32];
        std::fs::write(cluster.nodes()[2].data.with_file_name("marks").join("signing-key"), seed).unwrap();
        if misses_a_rotation {
            with_retries(|| client.rotate_signers()).await.unwrap();
        }
        cluster.restart(2).unwrap();
        cluster.wait_ready().await.unwrap();
        let seal = with_retries(|| returning.seal("cases")).await.unwrap();
        let saved = SecretKey::from_seed(&seed).public().to_string();
        assert_eq!(seal.signer == saved, !misses_a_rotation);
        assert!(seal.signers.contains(&saved), "its receipts would be refused");
        // As if it had failed to save its new key.
        cluster.kill(2);
        std::fs::write(cluster.nodes()[2].data.with_file_name("marks").join("signing-key"), seed).unwrap();
        cluster.restart(2).unwrap();
        cluster.wait_ready().await.unwrap();
        let seal = with_retries(|| returning.seal("cases")).await.unwrap();
        assert_eq!(seal.signer == saved, !misses_a_rotation);
    }
}
