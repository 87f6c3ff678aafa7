//! Checks that a purge removes content from every disk and archive, and what it does to reruns,
//! scopes and holds.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tideline_api::{BeginRestore, RestoreRequest, SearchRequest, SearchResponse, WriteRequest};
use tideline_client::{Client, CollectionSettings};
use tideline_corpus::{Adversary, Limits};
use tideline_model::{DocId, ErrorCode, Query, RankKey, Ranking, Search, Snapshot};

use super::{copy_folder, files_under, holds_any, require_reruns, small_cluster, tideline, verify, work};
use crate::support::{PROGRAM, Record, Serve, eventually, with_retries};

/// Byte strings to look for on disk. Short texts and attributes are stored uncompressed, and so is
/// this component of a vector.
const SECRETS: [&[u8]; 4] = [b"xqzwjk", b"vkjqzx", b"jzqxvw", &1234.567f32.to_le_bytes()];

pub fn leaks(folder: &Path) -> Vec<PathBuf> {
    files_under(folder).into_iter().filter(|file| holds_any(file, &SECRETS)).collect()
}

async fn write(client: &Client, body: Value) {
    let (write, _) = serde_json::from_value::<WriteRequest>(body).unwrap().into_parts().unwrap();
    let key = write.digest().to_string();
    with_retries(|| client.write("cases", &write, Some(&key))).await.unwrap();
}

/// Writes two versions of a privileged memo, among other documents.
pub async fn fill(client: &Client) {
    let settings =
        json!({"dimensions": 2, "metric": "dot", "shards": 2, "attributes": {"matter": "keyword"}});
    let settings: CollectionSettings = serde_json::from_value(settings).unwrap();
    with_retries(|| client.create_collection("cases", &settings)).await.unwrap();
    for round in 0..8 {
        let other = |n| json!({"id": format!("{round}-{n}"), "text": "bid lunch", "vector": [-round, n]});
        let mut documents: Vec<Value> = (0..4).map(other).collect();
        if let Some(text) = [(1, "bid xqzwjk"), (7, "bid bid vkjqzx")].into_iter().find(|it| it.0 == round) {
            documents.push(json!({"id": "memo", "text": text.1, "vector": [1234.567, 0], "attributes": {"matter": "jzqxvw"}}));
        }
        write(client, json!({"upsert": documents})).await;
    }
}

async fn ask_all(client: &Client, searches: Value) -> Vec<SearchResponse> {
    let mut replies = Vec::new();
    for request in serde_json::from_value::<Vec<SearchRequest>>(searches).unwrap() {
        replies.push(with_retries(|| client.search_with_receipt("cases", &request)).await.unwrap());
    }
    replies
}

async fn require_purged(client: &Client, replies: &[SearchResponse]) {
    for SearchResponse { receipt, snapshot, .. } in replies {
        let search = receipt.search().unwrap();
        let memo = "memo".into();
        let options = Default::default();
        let refusals = [
            with_retries(|| client.rerun(receipt)).await.err(),
            with_retries(|| client.search("cases", &search, &options)).await.err(),
            with_retries(|| client.document("cases", &memo, Some(*snapshot))).await.err(),
        ];
        assert_eq!(
            refusals.map(|refusal| refusal?.code()),
            [Some(ErrorCode::SnapshotPurged); 3],
            "{receipt:?}"
        );
    }
}

#[tokio::test]
async fn a_purge_reaches_every_disk_and_the_archive_and_changes_no_rerun() {
    let (folder, mut cluster) = small_cluster().await;
    let archive = folder.path().join("archive");
    let old_disk = folder.path().join("old");
    let client = cluster.client(0);
    let url = cluster.nodes()[0].url.clone();
    let disks: Vec<PathBuf> = cluster.nodes().iter().map(|node| node.data.clone()).collect();
    let backup = format!("backup --archive {} --url {url}", archive.display());
    fill(&client).await;
    let unchanged = json!([{"text": "lunch bid", "include": ["text"]}, {"vector": [-1, 0]}, {"k": 3}]);
    let changed = json!([{"text": "bid"}, {"vector": [1, 0]}, {"k": 3, "count": true}, {"text": "bid", "vector": [-1, 0]}]);
    let unchanged = ask_all(&client, unchanged).await;
    let changed = ask_all(&client, changed).await;
    tideline(&backup).await.unwrap();
    // A write waits for only two of the three disks, and a look may miss a file that is being replaced.
    let has_content = || async { disks.iter().all(|disk| !leaks(disk).is_empty()).then_some(()) };
    eventually("the content to be on every disk", has_content).await;

    cluster.kill(2);
    copy_folder(&disks[2], &old_disk);
    assert!([&old_disk, &archive].iter().all(|it| !leaks(it).is_empty()), "the test can see the content");
    with_retries(|| async { client.purge("cases", &["memo".into()]).await }).await.unwrap();
    require_purged(&cluster.client(1), &changed).await;
    require_reruns(&cluster.clients()[..2], &unchanged).await;
    let only_n3 = || async { (client.collection("cases").await.ok()?.erasing == ["n3"]).then_some(()) };
    eventually("the live nodes to erase it", only_n3).await;
    let are_clean = async |disks: &[PathBuf]| disks.iter().all(|disk| leaks(disk).is_empty()).then_some(());
    eventually("their disks to be clean", || are_clean(&disks[..2])).await;

    // The node restarts twice with the old disk: first as it was left, and then after it has
    // already erased the content once.
    for _ in 0..2 {
        cluster.wipe(2).unwrap();
        copy_folder(&old_disk, &disks[2]);
        cluster.restart(2).unwrap();
        cluster.wait_ready().await.unwrap();
        require_purged(&cluster.client(2), &changed).await;
        eventually("every disk to be clean", || are_clean(&disks)).await;
    }
    require_reruns(&cluster.clients(), &unchanged).await;

    tideline(&backup).await.unwrap();
    assert_eq!(leaks(&archive), [] as [PathBuf; 0]);
    for reply in &unchanged {
        assert!(verify(folder.path(), reply, &archive).await.unwrap().starts_with("VERIFIED, apart from"));
    }
    for reply in &changed {
        assert!(verify(folder.path(), reply, &archive).await.unwrap_err().contains("snapshot_purged"));
    }
    let (_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore --shards 3 --archive {} --url {}", archive.display(), restored.url))
        .await
        .unwrap();
    require_purged(&restored.client, &changed).await;
    require_reruns(std::slice::from_ref(&restored.client), &unchanged).await;
}

/// If a search has no count, facets, relatives or rank fusion, its rerun may fail only when one of
/// its hits was purged.
#[tokio::test]
async fn a_rerun_after_purges_gives_the_same_hits_or_none() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let mut adversary =
        Adversary::with_limits(35, Limits { ids: 300, changes_per_write: 60, enormous_words: 50 });
    let mut record = Record::create(&serve.client, "cases", adversary.schema(), 4, 1).await;
    let replies = work(&mut record, &mut adversary, std::slice::from_ref(&serve.client), 60).await;
    let purged: Vec<DocId> = (0..6).map(|_| adversary.id()).collect();
    let command = format!("purge cases never-there --yes --url {}", serve.url);
    serve.client.purge("cases", &purged).await.unwrap();
    tideline(&command).await.unwrap();

    let mut outcomes = [0, 0];
    for reply in replies {
        let Search { query, count, facets, filter, .. } = reply.receipt.search().unwrap();
        let reads_other_documents =
            count || !facets.is_empty() || filter.is_some_and(|it| !it.all_related().is_empty());
        let keys = tideline_model::Answer::from(reply.clone()).hits.into_iter().map(|hit| hit.key);
        let has_lost_a_hit = keys.into_iter().any(|RankKey { id, .. }| purged.contains(&id));
        let outcome = with_retries(|| serve.client.rerun(&reply.receipt)).await;
        outcomes[usize::from(outcome.is_ok())] += 1;
        match outcome {
            Ok(again) => assert!(json!(again) == json!(reply) && !has_lost_a_hit),
            Err(refusal) => {
                assert_eq!(refusal.code(), Some(ErrorCode::SnapshotPurged));
                assert!(
                    has_lost_a_hit || reads_other_documents || matches!(query, Query::Rrf(_)),
                    "{:?}",
                    reply.receipt
                );
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count >= 5), "both outcomes are tried: {outcomes:?}");
}

#[tokio::test]
async fn the_purge_command_needs_yes_and_names_the_snapshots_that_it_takes() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let client = &serve.client;
    with_retries(|| async { client.create_collection("cases", &CollectionSettings::default()).await })
        .await
        .unwrap();
    let upsert = |id: &str, text: &str| json!({"upsert": [{"id": id, "text": text}]});
    let mut numbers = Vec::new();
    for body in [
        upsert("other", "0"),
        upsert("memo", "1"),
        upsert("memo", "2"),
        json!({"delete": ["memo"]}),
        upsert("other", "4"),
        upsert("note", "5"),
    ] {
        write(client, body).await;
        numbers.push(client.collection("cases").await.unwrap().snapshot.0);
    }
    let command = format!("purge cases memo note never-there --url {}", serve.url);
    assert!(tideline(&command).await.unwrap_err().contains("--yes"));
    client.document("cases", &"note".into(), None).await.unwrap();

    let printed = tideline(&format!("{command} --yes")).await.unwrap();
    let purge = client.collection("cases").await.unwrap().last_purge.0;
    let last_range = match purge - 1 {
        last if last == numbers[5] => last.to_string(),
        last => format!("{} to {last}", numbers[5]),
    };
    let ranges = format!("unsearchable: {} to {}, {last_range}\n", numbers[1], numbers[3] - 1);
    assert!(printed.contains(&ranges) && printed.contains("2 of the 3 ids"), "{printed}");
    for number in numbers[0]..=purge {
        let search = Search { snapshot: Some(Snapshot(number)), ..Search::top(1, Ranking::Listing) };
        let is_named = (numbers[1]..numbers[3]).contains(&number) || (numbers[5]..purge).contains(&number);
        assert_eq!(client.search("cases", &search, &Default::default()).await.is_err(), is_named, "{number}");
    }
}

#[tokio::test]
async fn a_purge_leaves_other_scopes_searchable_also_in_archives_unless_its_scope_is_unknown() {
    let (folder, serve) = Serve::in_new_folder().await;
    let settings = json!({"attributes": {"matter": "keyword"}, "cluster_by": "matter"});
    let settings: CollectionSettings = serde_json::from_value(settings).unwrap();
    with_retries(|| serve.client.create_collection("cases", &settings)).await.unwrap();
    let document = |id, matter| json!({"id": id, "text": "bid", "attributes": {"matter": matter}});
    let documents = json!([document("a", "m1"), document("memo", "m2"), {"id": "loose", "text": "bid"}]);
    write(&serve.client, json!({"upsert": documents})).await;
    let searches = ["m1", "m2"].map(|scope| json!({"text": "bid", "scope": scope, "count": true}));
    let replies = ask_all(&serve.client, json!(searches)).await;
    tideline(&format!("purge cases memo loose --yes --url {}", serve.url)).await.unwrap();
    let is_m1_searchable = async |client: &Client| {
        require_purged(client, &replies[1..]).await;
        let search = replies[0].receipt.search().unwrap();
        let options = Default::default();
        with_retries(|| client.search("cases", &search, &options)).await.is_ok()
    };
    assert!(is_m1_searchable(&serve.client).await);

    let archive = folder.path().join("archive");
    tideline(&format!("backup --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
    let verdict = verify(folder.path(), &replies[0], &archive).await.unwrap();
    assert!(verdict.starts_with("VERIFIED: ") && verdict.contains("had 2 documents that were later purged"));
    assert!(verify(folder.path(), &replies[1], &archive).await.unwrap_err().contains("snapshot_purged"));
    let (_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore --archive {} --url {}", archive.display(), restored.url)).await.unwrap();
    assert!(is_m1_searchable(&restored.client).await);

    // Restore the same history as an older release would have left it, without the scopes of
    // erased versions.
    let seal = serve.client.seal("cases").await.unwrap();
    let mut writes = serve.client.history("cases", Snapshot(0), seal.last_write).await.unwrap().writes;
    writes.iter_mut().flat_map(|write| &mut write.erased).for_each(|erased| erased.scopes = None);
    let (_folder, older) = Serve::in_new_folder().await;
    let run = RestoreRequest { writes, chain: seal.chain.clone() };
    let begin = BeginRestore { seal, shards: None, replicas: None };
    with_retries(|| older.client.begin_restore(&begin)).await.unwrap();
    with_retries(|| older.client.restore("cases", &run)).await.unwrap();
    assert!(!is_m1_searchable(&older.client).await);
}

#[tokio::test]
async fn every_receipt_of_a_file_gets_a_verdict() {
    let (folder, serve) = Serve::in_new_folder().await;
    fill(&serve.client).await;
    let replies = ask_all(&serve.client, json!([{"text": "bid"}, {"text": "lunch"}])).await;
    serve.client.purge("cases", &["memo".into()]).await.unwrap();
    let file = folder.path().join("receipts.jsonl");
    let archive = folder.path().join("archive");
    tideline(&format!("backup --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
    let lines = [json!(replies[0]), json!({"version": "no receipt"}), json!(replies[1].receipt)];
    std::fs::write(&file, lines.map(|line| format!("{line}\n")).concat()).unwrap();

    let mut command = tokio::process::Command::new(PROGRAM);
    let output = command.arg("verify").arg(&file).arg("--archive").arg(&archive).output().await.unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    for verdict in ["1 of 3\nNOT VERIFIED: snapshot_purged", "2 of 3\nNOT VERIFIED", "3 of 3\nVERIFIED"] {
        assert!(printed.contains(verdict), "{printed}");
    }
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("NOT VERIFIED: 2 of 3 receipts"));
}

#[tokio::test]
async fn a_hold_blocks_purging_and_dropping_also_after_a_restore() {
    let (folder, old) = Serve::in_new_folder().await;
    let (_folder, new) = Serve::in_new_folder().await;
    let archive = format!("--archive {}/archive", folder.path().display());
    let operate =
        async |command: &str, serve: &Serve| tideline(&format!("{command} --url {}", serve.url)).await;
    fill(&old.client).await;
    for command in ["hold cases 27-cv-1", "hold cases 27-cv-2", &format!("backup {archive}")] {
        operate(command, &old).await.unwrap();
    }
    operate(&format!("restore {archive}"), &new).await.unwrap();
    for serve in [&old, &new] {
        for label in ["27-cv-1", "27-cv-2"] {
            assert!(operate("purge cases memo --yes", serve).await.unwrap_err().contains(label));
            assert_eq!(
                serve.client.drop_collection("cases").await.unwrap_err().code(),
                Some(ErrorCode::Conflict)
            );
            serve.client.document("cases", &"memo".into(), None).await.unwrap();
            write(&serve.client, json!({"delete": [label]})).await;
            operate(&format!("hold cases {label} --release"), serve).await.unwrap();
        }
        operate("purge cases memo --yes", serve).await.unwrap();
        serve.client.drop_keeping_purged_in_archives("cases").await.unwrap();
    }
}

#[tokio::test]
async fn a_node_that_missed_a_drop_and_a_restore_is_erasing_until_it_returns() {
    let (folder, mut cluster) = small_cluster().await;
    let (client, disk) = (cluster.client(0), cluster.nodes()[2].data.clone());
    let place =
        format!("--archive {} --url {}", folder.path().join("archive").display(), cluster.nodes()[0].url);
    fill(&client).await;
    tideline(&format!("backup {place}")).await.unwrap();
    eventually("the content to be stored", async || leaks(&disk).pop()).await;
    cluster.kill(2);
    with_retries(|| client.set_draining("n3", true)).await.unwrap();
    with_retries(|| client.drop_collection("cases")).await.unwrap();
    tideline(&format!("restore --replicas 2 {place}")).await.unwrap();
    with_retries(|| async { client.purge("cases", &["memo".into()]).await }).await.unwrap();
    let are_erasing =
        async |nodes: &[&str]| (client.collection("cases").await.ok()?.erasing == nodes).then_some(());
    eventually("only the absent node to be named", || are_erasing(&["n3"])).await;

    cluster.restart(2).unwrap();
    eventually("no node to be named", || are_erasing(&[])).await;
    eventually("its disk to be clean", async || leaks(&disk).is_empty().then_some(())).await;
}
