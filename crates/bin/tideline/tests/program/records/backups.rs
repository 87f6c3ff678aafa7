//! Checks backups and restores: under load, after an interruption, and on S3.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use tideline_client::SearchOptions;
use tideline_corpus::Adversary;
use tideline_model::{ErrorCode, Ranking, Search, Write};
use tokio::net::TcpSocket;
use tokio::process::Command;

use super::{
    files_under, outcome_of, record_in, require_reruns, save, small_cluster, tideline, verify, work,
};
use crate::support::{PROGRAM, Record, Serve, Workload, eventually, with_retries};

fn bodies_in(archive: &Path) -> Vec<PathBuf> {
    files_under(archive)
        .into_iter()
        .filter(|file| file.extension().is_some_and(|it| it == "bodies"))
        .collect()
}

#[tokio::test]
async fn a_backup_under_load_is_restored_on_other_shards_and_its_receipts_hold() {
    let (folder, mut cluster) = small_cluster().await;
    let archive = folder.path().join("archive");
    let clients = cluster.clients();
    let operate = async |command: &str, url: &str| {
        tideline(&format!("{command} --archive {} --url {url}", archive.display())).await.unwrap()
    };
    let mut adversary = Adversary::new(32);
    let url = cluster.nodes()[0].url.clone();
    let mut record = Record::create(&clients[0], "cases", adversary.schema(), 5, 3).await;
    let mut replies = work(&mut record, &mut adversary, &clients, 25).await;
    let while_a_node_dies = async {
        tokio::join!(operate("backup", &url), async { cluster.kill(2) });
    };
    Workload { record: &mut record, adversary: &mut adversary, clients: &clients[..2] }
        .during(while_a_node_dies)
        .await;

    // Each backup replaces the record, and the files of idempotency keys and of the scopes' chains, whose names have no ending.
    let mut first_files = files_under(&archive);
    first_files.retain(|file| file.extension().is_some() && *file != record_in(&archive.join("cases")).0);
    replies.extend(work(&mut record, &mut adversary, &clients[..2], 5).await);
    record.write(&clients[0], &Write::default()).await;
    assert!(operate("backup", &url).await.contains("replacing 0"));
    assert!(operate("backup", &url).await.contains("wrote 0 files"));
    assert!(first_files.iter().all(|file| file.exists()), "an increment leaves the earlier files alone");
    drop(cluster);
    for reply in replies.iter().step_by(3) {
        assert!(verify(folder.path(), reply, &archive).await.unwrap().starts_with("VERIFIED:"));
    }

    // Each new cluster's log is shorter than the history that it restores, and each backs up to
    // the same archive.
    for shards in [1, 13] {
        let (_folder, mut cluster) = small_cluster().await;
        let url = cluster.nodes()[1].url.clone();
        operate(&format!("restore --shards {shards}"), &url).await;
        cluster.wipe(0).unwrap();
        (0..2).for_each(|node| cluster.restart(node).unwrap());
        require_reruns(&cluster.clients(), &replies).await;
        replies.extend(work(&mut record, &mut adversary, &cluster.clients(), 3).await);
        operate("backup", &url).await;
    }
    verify(folder.path(), replies.last().unwrap(), &archive).await.unwrap();
}

#[tokio::test]
async fn a_restore_that_is_cut_short_stays_closed_and_can_be_resumed() {
    let (folder, old) = Serve::in_new_folder().await;
    let (_folder, new) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    let mut adversary = Adversary::new(33);
    let mut replies = Vec::new();
    let operate = async |command, url| {
        tideline(&format!("{command} --archive {} --url {url}", archive.display())).await
    };
    let mut record = Record::create(&old.client, "cases", adversary.schema(), 3, 1).await;
    for _ in 0..3 {
        replies.extend(work(&mut record, &mut adversary, std::slice::from_ref(&old.client), 4).await);
        operate("backup", &old.url).await.unwrap();
    }
    // A write of this size has a batch to itself, so all those before it are restored before its damage shows.
    let large = serde_json::json!({"upsert": [{"id": "large", "text": " ".repeat(9 << 20)}]});
    old.ok("POST /v1/collections/cases/write", large).await;
    old.ok("POST /v1/collections/cases/write", serde_json::json!({"delete": ["large"]})).await;
    let earlier = bodies_in(&archive);
    operate("backup", &old.url).await.unwrap();
    let last_run = &bodies_in(&archive).into_iter().find(|file| !earlier.contains(file)).unwrap();
    let sound = std::fs::read(last_run).unwrap();
    std::fs::write(last_run, vec![0; sound.len()]).unwrap();
    let refusal = operate("restore", &new.url).await.unwrap_err();
    assert!(
        refusal.contains(last_run.file_name().unwrap().to_str().unwrap()) && refusal.contains("partly"),
        "{refusal}"
    );

    let half = new.client.collection("cases").await.unwrap();
    assert!(half.restoring && half.snapshot == record.latest());
    let refusals = [
        new.client.search("cases", &Search::top(1, Ranking::Listing), &SearchOptions::default()).await.err(),
        new.client.rerun(&replies[0].receipt).await.err(),
        new.client.write("cases", &adversary.write(), None).await.err(),
        new.client.seal("cases").await.err(),
    ];
    assert_eq!(refusals.map(|refusal| refusal?.code()), [Some(ErrorCode::Conflict); 4]);

    std::fs::write(last_run, sound).unwrap();
    operate("restore", &new.url).await.unwrap();
    require_reruns(std::slice::from_ref(&new.client), &replies).await;
    assert!(operate("restore", &old.url).await.unwrap_err().contains("exists"), "it overwrites nothing");

    // The two clusters now diverge. Neither may be accepted as the other.
    let fork = work(&mut record, &mut adversary, std::slice::from_ref(&new.client), 1).await;
    operate("backup", &new.url).await.unwrap();
    // The old cluster gets past the new one's numbers by a restore of its own.
    new.ok("PUT /v1/collections/other", serde_json::json!({})).await;
    operate("backup other", &new.url).await.unwrap();
    operate("restore other", &old.url).await.unwrap();
    assert!(old.client.write("cases", &adversary.write(), None).await.unwrap() > fork[0].snapshot);
    assert!(operate("backup", &old.url).await.unwrap_err().contains("another history"));
    assert!(with_retries(|| old.client.rerun(&fork[0].receipt)).await.is_err());
}

#[tokio::test]
async fn a_backup_that_is_cut_short_leaves_the_last_one_and_the_next_mends_the_archive() {
    let (folder, serve) = Serve::in_new_folder().await;
    let archive = folder.path().join("archive");
    let clients = std::slice::from_ref(&serve.client);
    let backup = format!("backup --archive {} --url {}", archive.display(), serve.url);
    let mut adversary = Adversary::new(36);
    let mut record = Record::create(&serve.client, "cases", adversary.schema(), 3, 1).await;
    work(&mut record, &mut adversary, clients, 4).await;
    let early = super::ask(&serve.client, &adversary.search()).await;
    tideline(&backup).await.unwrap();
    work(&mut record, &mut adversary, clients, 4).await;
    let first_run = bodies_in(&archive).remove(0);
    let late = super::ask(&serve.client, &adversary.search()).await;

    // A folder with the name of the next record makes the backup fail.
    let (newest, _) = record_in(&archive.join("cases"));
    let number: u64 = newest.extension().unwrap().to_str().unwrap().parse().unwrap();
    let obstacle = newest.with_extension(format!("{:016}", number + 1));
    std::fs::create_dir(&obstacle).unwrap();
    tideline(&backup).await.unwrap_err();
    verify(folder.path(), &early, &archive).await.unwrap();
    assert!(verify(folder.path(), &late, &archive).await.unwrap_err().contains("the archive ends"));

    std::fs::remove_dir(&obstacle).unwrap();
    std::fs::remove_file(first_run).unwrap();
    assert!(tideline(&backup).await.unwrap().contains("replacing 1"));
    verify(folder.path(), &late, &archive).await.unwrap();
}

#[tokio::test]
async fn an_archive_can_live_on_s3() {
    let moto = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../target/venv/bin/moto_server");
    // While this is bound, the kernel gives the port to nobody who asks for any port.
    let holder = TcpSocket::new_v4().unwrap();
    holder.bind(([127, 0, 0, 1], 0).into()).unwrap();
    holder.set_reuseaddr(true).unwrap();
    let port = holder.local_addr().unwrap().port().to_string();
    let mut command = Command::new(moto);
    command
        .args(["-H", "127.0.0.1", "-p", &port])
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .kill_on_drop(true);
    let _s3 = command.spawn().expect("scripts/setup installs moto");
    let endpoint = format!("http://127.0.0.1:{port}");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let create = async || http.put(format!("{endpoint}/evidence")).send().await?.error_for_status();
    eventually("the bucket", || async { create().await.ok() }).await;
    let operate = async |arguments: String| {
        let mut command = Command::new(PROGRAM);
        command.env_clear().envs([("AWS_ENDPOINT", &*endpoint), ("AWS_ALLOW_HTTP", "true")]);
        command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
        outcome_of(command.args(arguments.split(' ')).args(["--archive", "s3://evidence/2027"]))
            .await
            .unwrap()
    };

    let (folder, old) = Serve::in_new_folder().await;
    let (_folder, new) = Serve::in_new_folder().await;
    let mut adversary = Adversary::new(34);
    let mut replies = Vec::new();
    let mut record = Record::create(&old.client, "cases", adversary.schema(), 3, 1).await;
    old.ok("POST /v1/collections/cases/write", serde_json::json!({"upsert": [{"id": "clawed-back"}]})).await;
    operate(format!("backup --url {}", old.url)).await;
    old.client.purge("cases", &["clawed-back".into()]).await.unwrap();
    for _ in 0..4 {
        record.write(&old.client, &adversary.write()).await;
        replies.push(super::ask(&old.client, &adversary.search()).await);
    }
    assert!(operate(format!("backup --url {}", old.url)).await.contains("replacing 1"));
    operate(format!("restore --shards 7 --url {}", new.url)).await;
    require_reruns(std::slice::from_ref(&new.client), &replies).await;
    let signers = save(folder.path(), "signers.json", &old.client.signers().await.unwrap());
    let reply = save(folder.path(), "reply.json", &replies[3]);
    let verdict = operate(format!("verify {reply} --signers {signers}")).await;
    assert!(verdict.starts_with("VERIFIED:"));
}
