//! Checks patches all the way from the request to the archive.

use futures::future::join_all;
use serde_json::{Value, json};
use tideline_api::{SearchResponse, WriteRequest, parse};
use tideline_client::{Client, Failure, PatchRequest, PatchResponse};
use tideline_corpus::Adversary;
use tideline_model::{ErrorCode, Include, Search, Snapshot};

use super::{ask, files_under, holds_any, require_reruns, small_cluster, tideline, verify};
use crate::support::{Record, Serve, cluster_of, eventually, with_retries};

async fn create(client: &Client) {
    let attributes = json!({"matter": "keyword", "tags": "keywords", "hot": "boolean", "subject": "text"});
    let settings = serde_json::from_value(json!({"attributes": attributes, "cluster_by": "matter"})).unwrap();
    with_retries(|| client.create_collection("cases", &settings)).await.unwrap();
    let document =
        |id| json!({"id": id, "text": "bid", "attributes": {"matter": "m1", "tags": ["x", "y", "x"]}});
    write(client, json!({"upsert": (["a", "b", "c"].map(document))})).await.unwrap();
}

async fn write(client: &Client, body: Value) -> Result<Snapshot, ErrorCode> {
    let request = parse::<WriteRequest>(body.to_string().as_bytes()).and_then(WriteRequest::into_parts);
    let (write, key) = request.map_err(|error| error.code)?;
    with_retries(|| client.write("cases", &write, key.as_deref())).await.map_err(code)
}

async fn patch(client: &Client, body: Value) -> Result<PatchResponse, ErrorCode> {
    let request: PatchRequest = serde_json::from_value(body).unwrap();
    with_retries(|| client.patch("cases", &request)).await.map_err(code)
}

fn code(failure: Failure) -> ErrorCode {
    failure.code().unwrap()
}

async fn attributes(client: &Client, id: &str) -> Value {
    let id = id.into();
    let document = with_retries(|| client.document("cases", &id, None)).await.unwrap();
    json!(tideline_api::DocumentBody::new(document, tideline_api::Vector::Numbers).attributes)
}

#[tokio::test]
async fn patched_answers_are_exact_and_outlive_restarts_empty_disks_backups_and_restores() {
    let (folder, mut cluster) = small_cluster().await;
    let mut adversary = Adversary::new(18);
    let mut record = Record::create(&cluster.client(0), "cases", adversary.schema(), 4, 3).await;
    let mut replies: Vec<SearchResponse> = Vec::new();
    for round in 0..60 {
        let client = &cluster.client(round % 3);
        record.write(client, &record.write_with_patches(&mut adversary)).await;
        let at = adversary.rng().percent(50).then(|| *adversary.rng().pick(&record.snapshots));
        record.patch(client, adversary.filter(), at, adversary.edit()).await;
        for snapshot in [None, Some(*adversary.rng().pick(&record.snapshots))] {
            let include = Include { attributes: true, ..Include::default() };
            let search = Search { snapshot, include, filter: Some(adversary.filter()), ..adversary.search() };
            let reply = ask(client, &search).await;
            record.check(&search, &reply.clone().into(), record.latest());
            replies.push(reply);
        }
    }
    cluster.wipe(0).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill(1);
    cluster.restart(1).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill(2);
    require_reruns(&cluster.clients()[..2], &replies).await;

    let archive = format!("--archive {}/archive", folder.path().display());
    tideline(&format!("backup {archive} --url {}", cluster.nodes()[0].url)).await.unwrap();
    let file = format!("{}/replies.jsonl", folder.path().display());
    std::fs::write(&file, replies.iter().map(|reply| format!("{}\n", json!(reply))).collect::<String>())
        .unwrap();
    tideline(&format!("verify {file} {archive} --ids-in-memory 1000")).await.unwrap();
    let (_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore --shards 3 {archive} --url {}", restored.url)).await.unwrap();
    require_reruns(std::slice::from_ref(&restored.client), &replies).await;
}

#[tokio::test]
async fn the_patches_of_reviewers_who_race_all_last() {
    let (_folder, cluster) = small_cluster().await;
    let clients = cluster.clients();
    create(&clients[0]).await;
    let tag = |n: usize| json!({"patch": [{"id": "a", "add": {"tags": [n.to_string()]}}], "idempotency_key": n.to_string()});
    let numbers = join_all((0..12).map(|n| write(&clients[n % 3], tag(n)))).await;
    let mut order: Vec<usize> = (0..12).collect();
    order.sort_by_key(|&n| numbers[n].unwrap());
    let expected = ["x", "y", "x"].map(str::to_owned).into_iter().chain(order.iter().map(usize::to_string));
    assert_eq!(attributes(&clients[1], "a").await["tags"], json!(expected.collect::<Vec<_>>()));
}

/// A replica delays applying small writes, so the node's own replica may still show the old
/// document when the patch arrives.
#[tokio::test]
async fn a_patch_sees_every_upsert_and_delete_that_was_acknowledged_before_it() {
    let (_folder, cluster) = cluster_of(3).await;
    let clients = cluster.clients();
    create(&clients[0]).await;
    let tag = || json!({"patch": [{"id": "a", "add": {"tags": ["hot"]}}]});
    for round in 0..9 {
        let writer = &clients[round % 3];
        let patcher = &clients[round / 3];
        assert!(attributes(patcher, "a").await.is_object());
        write(writer, json!({"delete": ["a"]})).await.unwrap();
        assert_eq!(write(patcher, tag()).await, Err(ErrorCode::NotFound));
        write(writer, json!({"upsert": [{"id": "a"}]})).await.unwrap();
        write(patcher, tag()).await.unwrap();
    }
}

#[tokio::test]
async fn a_patch_by_filter_takes_more_documents_than_one_search_returns_but_not_any_number_of_values() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve.client).await;
    let documents: Vec<Value> = (0..Search::MAX_K).map(|n| json!({"id": n.to_string()})).collect();
    write(&serve.client, json!({"upsert": documents})).await.unwrap();
    let adding = |tags: u32| json!({"filter": {"and": []}, "add": {"tags": Vec::from_iter((0..tags).map(|n| n.to_string()))}});
    assert_eq!(patch(&serve.client, adding(400)).await, Err(ErrorCode::TooLarge));
    assert_eq!(patch(&serve.client, adding(1)).await.unwrap().count, u64::from(Search::MAX_K) + 3);
    let untagged = json!({"filter": {"not": {"eq": {"tags": "0"}}}, "unset": ["tags"]});
    assert_eq!(patch(&serve.client, untagged).await.unwrap().count, 0);
}

#[tokio::test]
async fn a_write_with_a_bad_patch_is_refused_whole() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve.client).await;
    let fine = json!({"id": "a", "set": {"hot": true}});
    for wrong in [
        json!({"id": "b", "set": {"hot": true}, "unset": ["hot"]}),
        json!({"id": "b", "unset": ["hot", "hot"]}),
        json!({"id": "b", "set": {"tags": ["x"]}, "add": {"tags": ["y"]}}),
        json!({"id": "b", "add": {"hot": ["y"]}}),
        json!({"id": "b", "add": {"tags": "y"}}),
        json!({"id": "b", "set": {"hot": 1}}),
        json!({"id": "b", "set": {"subject": "bid"}}),
        json!({"id": "b", "unset": ["matter"]}),
        json!({"id": "absent", "unset": ["nosuch"]}),
        fine.clone(),
    ] {
        let refusal = write(&serve.client, json!({"patch": [fine, wrong]})).await;
        assert_eq!(refusal, Err(ErrorCode::InvalidRequest), "{wrong}");
    }
    let absent = json!({"patch": [fine, {"id": "absent", "set": {"hot": true}}], "delete": ["b"]});
    assert_eq!(write(&serve.client, absent).await, Err(ErrorCode::NotFound));
    for id in ["a", "b"] {
        assert_eq!(attributes(&serve.client, id).await, json!({"matter": "m1", "tags": ["x", "y", "x"]}));
    }
}

#[tokio::test]
async fn a_repeated_patch_gets_its_first_answer_whatever_has_become_of_its_documents() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let client = &serve.client;
    create(client).await;
    let by_id = |hot| json!({"patch": [{"id": "a", "set": {"hot": hot}}], "idempotency_key": "by id"});
    let number = write(client, by_id(true)).await.unwrap();
    let by_filter = |key: &str, at: Option<Snapshot>, tag: &str| json!({"filter": {"eq": {"tags": "x"}}, "snapshot": at, "remove": {"tags": [tag]}, "idempotency_key": key});
    write(client, json!({"delete": ["c"]})).await.unwrap();
    let requests = [by_filter("fresh", None, "x"), by_filter("old", Some(number), "y")];
    let firsts = [patch(client, requests[0].clone()).await, patch(client, requests[1].clone()).await];
    assert_eq!(firsts.clone().map(|reply| reply.unwrap().count), [2, 3]);
    assert_eq!(attributes(client, "b").await, json!({"matter": "m1"}));
    assert_eq!(write(client, by_id(false)).await, Err(ErrorCode::Conflict));

    client.purge("cases", &["a".into()]).await.unwrap();
    assert_eq!(write(client, by_id(true)).await, Ok(number));
    for (request, first) in requests.into_iter().zip(firsts) {
        assert_eq!(patch(client, request).await, first);
    }
    assert_eq!(patch(client, by_filter("fresh", None, "y")).await, Err(ErrorCode::Conflict));
    assert_eq!(patch(client, by_filter("new", Some(number), "y")).await, Err(ErrorCode::SnapshotPurged));
}

#[tokio::test]
async fn a_purge_erases_patches_from_the_disk_and_the_archive() {
    let (folder, serve) = Serve::in_new_folder().await;
    let client = &serve.client;
    let archive = folder.path().join("archive");
    create(client).await;
    let url = format!("--url {}", serve.url);
    tideline(&format!("patch cases a --add tags=qzxwjk --set hot=true {url}")).await.unwrap();
    let printed =
        tideline(&format!("patch cases --where hot!=true --add tags=cold --remove tags=x {url}")).await;
    assert!(printed.unwrap().starts_with("patched 2 documents"));
    assert_eq!(attributes(client, "b").await["tags"], json!(["y", "cold"]));
    let request = serde_json::from_value(json!({"filter": {"eq": {"tags": "cold"}}, "count": true})).unwrap();
    let reply = client.search_with_receipt("cases", &request).await.unwrap();
    let leaks = || files_under(folder.path()).iter().filter(|file| holds_any(file, &[b"qzxwjk"])).count();
    let backup = format!("backup --archive {} {url}", archive.display());
    tideline(&backup).await.unwrap();
    assert!(leaks() >= 2, "the test can see the tag");

    tideline(&format!("purge cases a --yes {url}")).await.unwrap();
    tideline(&backup).await.unwrap();
    eventually("the tag to be gone", || async { (leaks() == 0).then_some(()) }).await;
    assert!(verify(folder.path(), &reply, &archive).await.unwrap().starts_with("VERIFIED, apart from"));
    let (_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore --archive {} --url {}", archive.display(), restored.url)).await.unwrap();
    require_reruns(&[client.clone(), restored.client.clone()], &[reply]).await;
}

#[tokio::test]
async fn keywords_to_remove_count_towards_the_size_of_a_patch_by_filter() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &[]);
    create(&serve.client).await;
    let documents: Vec<Value> = (0..600).map(|id| json!({"id": id.to_string()})).collect();
    write(&serve.client, json!({"upsert": documents})).await.unwrap();
    let words: Vec<String> = (0..65_536).map(|word| word.to_string()).collect();
    let refused = patch(&serve.client, json!({"filter": {"and": []}, "remove": {"tags": words}})).await;
    assert_eq!(refused.err(), Some(ErrorCode::TooLarge));
}
