//! A follower that has a part of a backup is promoted, while a rival sends the other batches.
//!
//! It must end with the first site's writes up to some point, and show no snapshot that lacks a document.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Change, Digest, Document, ErrorCode, Result, Snapshot, Write};
use tideline_node::WriteTarget;
use tideline_state::{Backup, Origin, Promotion};
use tokio::time::sleep;

use super::{Finding, Side, first_origin, require};

const PAUSE: Duration = Duration::from_millis(20);

/// The writes of the first backup, and then those of the second, of which each is a batch.
fn writes() -> Vec<(Snapshot, Write)> {
    let upsert = |id: &str| Change::Upsert(Document { id: id.into(), ..Document::default() });
    let changes =
        [upsert("a"), upsert("b"), upsert("gone").erased(None), Change::Purge("gone".into()), upsert("c")];
    (2..)
        .step_by(2)
        .zip(changes)
        .map(|(number, change)| (Snapshot(number), Write::new(vec![change])))
        .collect()
}

fn chain_after(count: usize) -> Digest {
    writes()[..count]
        .iter()
        .fold(Digest::default(), |chain, (number, write)| chain.then(*number, write.digest()))
}

async fn follow(side: &Side, count: usize) -> Result<()> {
    let (last_write, chain) = (writes()[count - 1].0, chain_after(count));
    let origin = Arc::new(Origin { last_write, through: last_write, chain, ..first_origin() });
    let backup = Backup { gist: chain, origin, key_ends: Arc::default(), scope_chains: None };
    side.node.follow(side.episode.spec.clone(), "archive".into(), backup).await.map(drop)
}

async fn send(side: &Side, index: usize) -> Result<()> {
    side.node
        .replication
        .writer
        .restore(side.name(), vec![writes().swap_remove(index)], chain_after(index + 1))
        .await
}

pub async fn send_the_rest(side: &Side) -> Result<Snapshot> {
    for index in 2..writes().len() {
        send(side, index).await?;
    }
    Ok(side.node.log.cluster_state().position())
}

async fn has(side: &Side, id: &str, at: Option<Snapshot>) -> Result<bool> {
    Ok(side.node.searcher.document(side.name(), id.into(), at).await?.1.is_some())
}

pub async fn promote(side: &Side) -> Result<Finding> {
    follow(side, 1).await?;
    send(side, 0).await?;
    follow(side, writes().len()).await?;
    send(side, 1).await?;
    side.begin_race().await;
    let promoted = loop {
        match side.node.promote(side.name(), Promotion::Drill).await {
            Err(error) if error.code == ErrorCode::ShardRejoining => sleep(PAUSE).await,
            Err(error) if !error.code.is_retryable() => return Ok(Err("the promotion was refused")),
            promoted => break promoted?,
        }
    };
    let own = Write::new(vec![Change::Delete("a".into())]);
    side.node.write(WriteTarget::new(side.name()), own).await?;
    match has(side, "gone", Some(writes()[2].0)).await {
        Err(error) if error.code == ErrorCode::SnapshotPurged => {}
        shown => return shown.map(|_| Err("a snapshot is served without its erased document")),
    }
    let is_whole = promoted.chain == chain_after(writes().len());
    let found = [has(side, "a", None).await?, has(side, "b", None).await?, has(side, "c", None).await?];
    Ok(require(
        found == [false, true, is_whole],
        "it lacks a write that had arrived, or has taken a later one",
    ))
}
