//! Checks that no restore gives a key more snapshots to sign for, and that honest receipts outlast them all.

use std::cell::RefCell;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tideline_api::Receipt;
use tideline_signature::SecretKey;

use super::rewriting::rewrite;
use super::signers::{back_up, fill, receipt_of, reseal, signers, signing_key, verify};
use super::{copy_folder, edit_manifest, restore_trusting, save, tideline};
use crate::support::{Serve, with_retries};

async fn restore(serve: &Serve, archive: &Path) {
    restore_trusting(archive, &format!("cases --url {}", serve.url)).await.unwrap();
}

fn forged(answer: &Value, stolen: &SecretKey) -> Value {
    json!(Receipt { asked_by: Some("the judge".into()), ..receipt_of(answer) }.signed(stolen))
}

/// What `verify` prints with the cluster's list, whether it fails or not.
async fn verdict(answer: &Value, archive: &Path, serve: &Serve) -> String {
    verify(answer, archive, &signers(serve).await).await.unwrap_or_else(|refusal| refusal)
}

#[track_caller]
fn assert_says(verdict: String, words: &str) {
    assert!(verdict.contains(words), "{verdict}");
}

/// Makes an archive as 0.4.0 and earlier wrote them. `data` is the node's folder.
async fn back_up_without_ends(serve: &Serve, data: &Path, archive: &Path) {
    back_up(serve, archive).await;
    rewrite(archive, 1, &signing_key(data)).await;
}

/// Returns an answer from before a rotation, the key that signed it, and an answer from after.
async fn rotate_between_answers(firm: &Serve, folder: &Path) -> (Value, SecretKey, Value) {
    let (before, stolen) = (fill(firm, "cases", "breakfast").await, signing_key(folder));
    firm.client.rotate_signers().await.unwrap();
    (before, stolen, fill(firm, "cases", "lunch").await)
}

#[tokio::test]
async fn a_key_keeps_its_end_from_one_restore_to_the_next_and_back_home() {
    let (folder, firm) = Serve::in_new_folder().await;
    let ((_second, second), (_third, third)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let mut archive = folder.path().join("archive");
    let (before, stolen, after) = rotate_between_answers(&firm, folder.path()).await;
    back_up(&firm, &archive).await;
    firm.ok("DELETE /v1/collections/cases", json!({})).await;
    for (place, serve) in [&second, &third, &firm].into_iter().enumerate() {
        restore(serve, &archive).await;
        // The next archive is ahead of the log that it goes to.
        for _ in 0..20 {
            fill(serve, "cases", "dinner").await;
        }
        archive.set_extension(place.to_string());
        back_up(serve, &archive).await;
        assert_says(verdict(&before, &archive, serve).await, "VERIFIED: this");
        assert_says(verdict(&after, &archive, serve).await, "VERIFIED: this");
        assert_says(verdict(&forged(&after, &stolen), &archive, serve).await, "was retired");
    }
}

#[tokio::test]
async fn a_thief_who_seals_the_archive_again_gains_no_snapshot() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    let (_, stolen, after) = rotate_between_answers(&firm, folder.path()).await;
    back_up(&firm, &archive).await;
    restore(&other, &archive).await;
    let altered = folder.path().join("altered");
    copy_folder(&archive, &altered);
    edit_manifest(&altered, |manifest| {
        manifest["seal"]["ends"][stolen.public().to_string()]["retired_at"] = Value::Null
    });
    assert_says(verdict(&after, &altered, &other).await, "has been altered");
    rewrite(&archive, 1, &stolen).await;
    reseal(&archive, &stolen, |_| ());
    assert_says(verdict(&forged(&after, &stolen), &archive, &other).await, "was retired");
}

#[tokio::test]
async fn an_archive_without_ends_shows_only_its_sealer_to_have_been_in_use() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    let (before, stolen, after) = rotate_between_answers(&firm, folder.path()).await;
    back_up_without_ends(&firm, folder.path(), &archive).await;
    restore(&other, &archive).await;
    assert_says(verdict(&forged(&after, &stolen), &archive, &other).await, "VERIFIED ONLY IF");
    assert_says(verdict(&after, &archive, &other).await, "VERIFIED: this");
    verify(&before, &archive, &signers(&other).await).await.unwrap();
    assert_says(verdict(&before, &archive, &firm).await, "VERIFIED: this");
}

#[tokio::test]
async fn a_cluster_that_has_restored_no_ends_may_go_on_with_an_archive_that_has_them() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let (archive, without_ends) = (folder.path().join("archive"), folder.path().join("without"));
    rotate_between_answers(&firm, folder.path()).await;
    back_up(&firm, &archive).await;
    back_up_without_ends(&firm, folder.path(), &without_ends).await;
    restore(&other, &without_ends).await;
    back_up(&other, &archive).await;
}

/// Nothing says when the key was retired, so an honest receipt would look the same. `tideline` checks that such
/// a verdict has the exit code 3.
#[tokio::test]
async fn a_retired_key_s_forgery_is_left_open_after_the_restore_of_an_archive_without_ends() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    let (_, stolen, after) = rotate_between_answers(&firm, folder.path()).await;
    back_up_without_ends(&firm, folder.path(), &archive).await;
    restore(&other, &archive).await;
    let file = folder.path().join("receipts.jsonl");
    std::fs::write(&file, format!("{after}\n{}\n", forged(&after, &stolen))).unwrap();
    let list = save(folder.path(), "signers.json", &signers(&other).await);
    let command = format!("verify {} --archive {} --signers {list}", file.display(), archive.display());
    let verdicts = tideline(&command).await.unwrap();
    assert!(verdicts.starts_with("VERIFIED ONLY IF the receipt's key was still in use"), "{verdicts}");
    assert_says(verdicts, "Receipt 1 of 2\nVERIFIED: this");
}

#[tokio::test]
async fn a_second_restore_lets_an_inherited_key_sign_for_no_write_after_the_first() {
    let ((folder, firm), (keys, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [handed_over, own] = ["handed-over", "own"].map(|it| folder.path().join(it));
    let honest = fill(&other, "cases", "breakfast").await;
    back_up(&other, &handed_over).await;
    restore(&firm, &handed_over).await;
    let later = forged(&fill(&firm, "cases", "lunch").await, &signing_key(keys.path()));
    back_up(&firm, &own).await;
    firm.ok("DELETE /v1/collections/cases", json!({})).await;
    restore(&firm, &own).await;
    assert_says(verdict(&later, &own, &firm).await, "after that archive");
    assert_says(verdict(&honest, &own, &firm).await, "VERIFIED: this");
}

#[tokio::test]
async fn an_archive_that_names_a_retired_key_revives_it_for_no_other_collection() {
    let ((folder, firm), (keys, thief)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [handed_over, own] = ["handed-over", "own"].map(|it| folder.path().join(it));
    let stolen = (fill(&firm, "merger", "breakfast").await, signing_key(folder.path())).1;
    firm.client.rotate_signers().await.unwrap();
    let later = forged(&fill(&firm, "merger", "lunch").await, &stolen);
    back_up(&firm, &own).await;
    fill(&thief, "cases", "tea").await;
    back_up(&thief, &handed_over).await;
    reseal(&handed_over, &signing_key(keys.path()), |seal| {
        seal.signers.push(stolen.public().to_string());
        seal.through.0 += 1000;
    });
    restore(&firm, &handed_over).await;
    assert_says(verdict(&later, &own, &firm).await, "was retired");
}

#[tokio::test]
async fn a_key_that_outlived_its_log_gains_nothing_from_a_second_rotation() {
    let (folder, lost) = Serve::in_new_folder().await;
    let [archive, newer] = ["archive", "newer"].map(|it| folder.path().join(it));
    for _ in 0..30 {
        fill(&lost, "cases", "breakfast").await;
    }
    let old = fill(&lost, "cases", "tea").await;
    back_up(&lost, &archive).await;
    let kept = tempfile::tempdir().unwrap();
    std::fs::copy(folder.path().join("signing-key"), kept.path().join("signing-key")).unwrap();
    let firm = Serve::spawn(kept.path(), &[]);
    with_retries(|| firm.client.ready()).await.unwrap();
    restore(&firm, &archive).await;
    let (before, stolen, after) = rotate_between_answers(&firm, kept.path()).await;
    firm.client.rotate_signers().await.unwrap();
    back_up(&firm, &newer).await;
    assert_says(verdict(&forged(&after, &stolen), &newer, &firm).await, "was retired");
    assert_says(verdict(&old, &newer, &firm).await, "VERIFIED: this");
    assert_says(verdict(&before, &newer, &firm).await, "VERIFIED: this");
}

/// A cluster with a new log, whose node still has the signing key in `folder`.
async fn with_key_of(folder: &Path) -> (tempfile::TempDir, Serve) {
    let kept = tempfile::tempdir().unwrap();
    std::fs::copy(folder.join("signing-key"), kept.path().join("signing-key")).unwrap();
    let serve = Serve::spawn(kept.path(), &[]);
    with_retries(|| serve.client.ready()).await.unwrap();
    fill(&serve, "other", "tea").await;
    (kept, serve)
}

/// The new log is behind the archive when it is restored, or else ahead of it.
#[tokio::test]
async fn a_restore_retires_a_key_again_whose_rotation_was_lost_with_the_log() {
    for other_writes in [0, 40] {
        let (folder, lost) = Serve::in_new_folder().await;
        let mut archive = folder.path().join("archive");
        for _ in 0..10 {
            fill(&lost, "cases", "breakfast").await;
        }
        let (_kept, firm) = with_key_of(folder.path()).await;
        let (before, stolen, after) = rotate_between_answers(&lost, folder.path()).await;
        back_up(&lost, &archive).await;
        for _ in 0..other_writes {
            fill(&firm, "other", "tea").await;
        }
        for place in 0..2 {
            restore(&firm, &archive).await;
            let later = fill(&firm, "cases", "dinner").await;
            archive.set_extension(place.to_string());
            back_up(&firm, &archive).await;
            assert_says(verdict(&forged(&later, &stolen), &archive, &firm).await, "was retired");
            // This log had the key in use up to its own rotation, so that it can't refuse those snapshots.
            let doubt = if other_writes == 0 { "was retired" } else { "VERIFIED ONLY IF" };
            assert_says(verdict(&forged(&after, &stolen), &archive, &firm).await, doubt);
            for honest in [&before, &after, &later] {
                assert_says(verdict(honest, &archive, &firm).await, "VERIFIED: this");
            }
            firm.ok("DELETE /v1/collections/cases", json!({})).await;
        }
        assert_eq!(signers(&firm).await["signers"].as_array().unwrap().len(), 2, "one rotation is enough");
    }
}

/// A node that missed the rotation joins the new log only after the restore.
#[tokio::test]
async fn a_key_that_a_restored_archive_has_retired_is_not_taken_into_use() {
    let ((folder, lost), (new, firm)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [archive, newer] = ["archive", "newer"].map(|it| folder.path().join(it));
    let seed = std::fs::read(folder.path().join("signing-key")).unwrap();
    let (before, stolen, after) = rotate_between_answers(&lost, folder.path()).await;
    back_up(&lost, &archive).await;
    restore(&firm, &archive).await;
    drop(firm);
    std::fs::write(new.path().join("signing-key"), seed).unwrap();
    let firm = Serve::spawn(new.path(), &[]);
    with_retries(|| firm.client.ready()).await.unwrap();
    let later = fill(&firm, "cases", "dinner").await;
    back_up(&firm, &newer).await;
    assert_says(verdict(&forged(&later, &stolen), &newer, &firm).await, "was retired");
    assert_says(verdict(&forged(&after, &stolen), &newer, &firm).await, "was retired");
    for honest in [&before, &after, &later] {
        assert_says(verdict(honest, &newer, &firm).await, "VERIFIED: this");
    }
}

#[tokio::test]
async fn a_second_restore_refuses_no_receipt_from_a_lost_log_whose_archive_has_no_ends() {
    let (folder, lost) = Serve::in_new_folder().await;
    let mut archive = folder.path().join("archive");
    fill(&lost, "cases", "breakfast").await;
    for _ in 0..30 {
        fill(&lost, "merger", "tea").await;
    }
    let search = json!({"text": "breakfast", "snapshot": fill(&lost, "merger", "tea").await["snapshot"]});
    let honest = lost.ok("POST /v1/collections/cases/search", search).await;
    let (_kept, firm) = with_key_of(folder.path()).await;
    lost.client.rotate_signers().await.unwrap();
    back_up_without_ends(&lost, folder.path(), &archive).await;
    firm.client.rotate_signers().await.unwrap();
    for place in 0..3 {
        restore(&firm, &archive).await;
        archive.set_extension(place.to_string());
        back_up(&firm, &archive).await;
        assert_says(verdict(&honest, &archive, &firm).await, "VERIFIED ONLY IF");
        firm.ok("DELETE /v1/collections/cases", json!({})).await;
    }
}

#[tokio::test]
async fn a_verdict_on_a_condition_still_says_that_documents_have_been_purged() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let archive = folder.path().join("archive");
    fill(&firm, "cases", "breakfast").await;
    firm.ok("POST /v1/collections/cases/write", json!({"upsert": [{"id": "b", "text": "tea"}]})).await;
    let (before, ..) = rotate_between_answers(&firm, folder.path()).await;
    firm.ok("POST /v1/collections/cases/purge", json!({"ids": ["b"]})).await;
    back_up_without_ends(&firm, folder.path(), &archive).await;
    restore(&other, &archive).await;
    let verdict = verdict(&before, &archive, &other).await;
    assert_says(verdict.clone(), "VERIFIED ONLY IF");
    assert_says(verdict, "apart from documents that have since been purged");
}

#[tokio::test]
async fn a_key_is_not_taken_to_be_in_use_for_a_collection_that_came_after_its_retirement() {
    let ((folder, firm), (_folder, other)) = (Serve::in_new_folder().await, Serve::in_new_folder().await);
    let [handed_over, own] = ["handed-over", "own"].map(|it| folder.path().join(it));
    let honest = fill(&other, "cases", "breakfast").await;
    back_up(&other, &handed_over).await;
    while receipt_of(&fill(&firm, "merger", "tea").await).snapshot <= receipt_of(&honest).snapshot {}
    let forged = forged(&honest, &signing_key(folder.path()));
    firm.client.rotate_signers().await.unwrap();
    for archive in [&handed_over, &own] {
        restore(&firm, archive).await;
        back_up(&firm, &own).await;
        assert_says(verdict(&forged, &own, &firm).await, "VERIFIED ONLY IF");
        assert_says(verdict(&honest, &own, &firm).await, "VERIFIED: this");
        firm.ok("DELETE /v1/collections/cases", json!({})).await;
    }
}

#[tokio::test]
async fn a_key_whose_rotation_may_have_been_forgotten_is_not_taken_to_be_in_use() {
    let (folder, firm) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    let as_of_0_3 = async || {
        let mut list = signers(&firm).await;
        for signer in list["signers"].as_array_mut().unwrap() {
            signer.as_object_mut().unwrap().retain(|field, _| ["key", "node", "retired"].contains(&&**field));
        }
        list
    };
    let (before, stolen, after) = rotate_between_answers(&firm, folder.path()).await;
    back_up(&firm, &archive).await;
    assert_says(verify(&before, &archive, &as_of_0_3().await).await.unwrap(), "VERIFIED: this");
    firm.client.rotate_signers().await.unwrap();
    back_up(&firm, &archive).await;
    let verdict = verify(&forged(&after, &stolen), &archive, &as_of_0_3().await).await;
    assert_says(verdict.unwrap(), "VERIFIED ONLY IF");
}

#[tokio::test]
async fn a_seal_that_races_rotations_is_not_made_by_a_retired_key() {
    let (_folder, firm) = Serve::in_new_folder().await;
    fill(&firm, "cases", "breakfast").await;
    let seals = RefCell::new(Vec::new());
    let seal = async || loop {
        let seal = with_retries(|| firm.client.seal("cases")).await.unwrap();
        seals.borrow_mut().push(seal);
    };
    let write = async || loop {
        firm.ok("POST /v1/collections/cases/write", json!({"delete": ["absent"]})).await;
    };
    // These don't wait for the new key, so that the next rotation can come right behind its registration.
    let rotations = (0..200).map(async |place| {
        tokio::time::sleep(Duration::from_millis(3 * place)).await;
        _ = firm.client.rotate_signers().await;
    });
    tokio::select! {
        _ = join_all(rotations) => {}
        _ = join_all([(); 8].map(|()| seal())) => unreachable!(),
        _ = join_all([(); 4].map(|()| write())) => unreachable!(),
    }
    let list = firm.client.signers().await.unwrap();
    for seal in seals.take() {
        let retired_at = list.signers.iter().find(|it| it.key == seal.signer).unwrap().retired_at;
        assert!(retired_at.is_none_or(|at| seal.through <= at), "a retired key made a seal");
    }
}
