//! No voter is sent more idempotency keys than its memory holds, whether it is down, new, or has been given less.

use std::time::Duration;

use tideline_model::{CollectionId, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::{Command, Commit, IdempotencyHash, Incarnation, KeptAnswer};
use tokio::time::sleep;

use crate::A_WHILE;
use crate::harness::Cluster;

const LIMIT_BYTES: u64 = 200_000;
const ANSWER_BYTES: u64 = 2_000;

async fn note_limit(cluster: &Cluster, node: u32) {
    let (log, node) = (cluster.log(cluster.leader()), NodeId(node));
    let (replaces, supports) = (log.cluster_state().incarnation(node), cluster.versions.newest);
    let registered =
        log.commit(Command::Register { node, replaces, nonce: 1, supports }).await.unwrap().unwrap();
    let note = Command::NoteMemoryLimit { node, incarnation: Incarnation(registered), bytes: LIMIT_BYTES };
    log.commit(note).await.unwrap().unwrap();
}

/// Commits keys whose answers take as much as the limit.
async fn add_keys(cluster: &Cluster) -> Result<()> {
    let leader = cluster.leader();
    let collection = CollectionId(cluster.create(leader, "cases").await?.0);
    for key in 0..LIMIT_BYTES / ANSWER_BYTES {
        let (key, answer) =
            (IdempotencyHash::drawn(key.into()), Some(KeptAnswer::new(vec![0; ANSWER_BYTES as usize])));
        let commit = Commit { collection, key, answer, expires: Snapshot(10_000), ..Commit::default() };
        cluster.log(leader).commit(Command::commit(commit)).await?.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_keys_stop_at_what_an_absent_voter_can_take_when_it_returns() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    let small = cluster.leader() % 3 + 1;
    note_limit(&cluster, small).await;
    cluster.crash(small);
    assert_eq!(add_keys(&cluster).await.unwrap_err().code, ErrorCode::MemoryFull);
    cluster.memory_limits.insert(small, LIMIT_BYTES);
    cluster.start(small);
    cluster.wait_ready().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_hold_the_keys_gets_no_vote() {
    let cluster = Cluster::ready(3, 5, 0).await;
    note_limit(&cluster, 4).await;
    add_keys(&cluster).await.unwrap();
    let leaver = NodeId(cluster.leader() % 3 + 1);
    cluster.log(4).commit(Command::DrainNode { node: leaver, draining: true }).await.unwrap().unwrap();
    cluster.wait_for("the vote has moved", |log| !log.status().voters.contains(&leaver)).await;
    assert!(cluster.log(4).status().voters.contains(&NodeId(5)));
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_limit_was_lowered_takes_no_snapshot_that_would_kill_it() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    let small = cluster.leader() % 3 + 1;
    cluster.crash(small);
    add_keys(&cluster).await.unwrap();
    cluster.memory_limits.insert(small, LIMIT_BYTES);
    cluster.start(small);
    sleep(A_WHILE).await;
    let saved_bytes: u64 =
        cluster.disks[&small].files().iter().filter(|it| it.0 == "log/snapshot").map(|it| it.1).sum();
    assert!(saved_bytes < LIMIT_BYTES / 2, "it took a snapshot of {saved_bytes} bytes");
    cluster.memory_limits.clear();
    cluster.crash(small);
    cluster.start(small);
    cluster.wait_ready().await;
}
