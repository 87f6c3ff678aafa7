//! What backups and restores share: how they ask a node, and how they report their progress.

use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tideline_client::{Client, CollectionBody, Failover, Failure};
use tideline_model::Snapshot;

use crate::store::Archive;
use crate::wire::{CopyNote, CopyStage, Plan, PlanRequest, PurgesWait, RenewRequest, Renewed, Step};

pub const ATTEMPTS: usize = 40;

/// Is told how far a backup or a restore has got: the share of its work, from 0 to 1, and how many changes it has copied.
#[derive(Clone)]
pub struct Progress(pub Arc<dyn Fn(f64, u64) + Send + Sync>);

impl Default for Progress {
    fn default() -> Self {
        Self(Arc::new(|_, _| {}))
    }
}

/// Retries a request for about a minute, which is longer than an election or a node's restart
/// takes.
pub async fn with_retries<T, F>(send: impl Fn() -> F) -> tideline_client::Result<T>
where
    F: Future<Output = tideline_client::Result<T>>,
{
    tideline_client::retry(|_| send(), |failures, _| failures < ATTEMPTS).await
}

/// Like [`with_retries`], and each try goes on from node to node.
pub async fn repeat<T, F>(nodes: &Failover, send: impl Fn(Client) -> F) -> tideline_client::Result<T>
where
    F: Future<Output = tideline_client::Result<T>>,
{
    let nodes = nodes.for_one_request();
    with_retries(|| nodes.ask_each(&send)).await
}

/// Sends one of a backup's requests once.
pub async fn ask(
    node: Client,
    collection: &str,
    step: &str,
    request: &impl Serialize,
) -> tideline_client::Result<Vec<u8>> {
    node.exchange(collection, ["backup", step], serde_json::to_vec(request).expect("plain data")).await
}

/// Sends one of a backup's requests until it is answered.
pub async fn ask_with_retries(
    nodes: &Failover,
    collection: &str,
    step: &str,
    request: &impl Serialize,
) -> tideline_client::Result<Vec<u8>> {
    repeat(nodes, |node| ask(node, collection, step, request)).await
}

pub async fn plan(nodes: &Failover, collection: &str, archive: &Archive) -> Result<Plan> {
    let reply = ask_with_retries(nodes, collection, "plan", &PlanRequest::new(archive.address()?)).await?;
    Ok(serde_json::from_slice(&reply)?)
}

/// Tells the log that the archive has the collection, with all purges up to `erased_through`, unless that would be no news.
pub async fn note_copy(
    nodes: &Failover,
    (collection, plan): (&str, &Plan),
    archive: &Archive,
    (stage, erased_through): (CopyStage, Snapshot),
) -> Result<()> {
    let Some(copies) = &plan.copies else { return Ok(()) };
    let id = archive.id().await?;
    if copies
        .iter()
        .any(|(known, lacks_a_purge)| *known == id && !(*lacks_a_purge && stage == CopyStage::Whole))
    {
        return Ok(());
    }
    let mut moved_from = None;
    // Once both are known, the other may only be unplugged.
    if copies.iter().all(|it| it.0 != id) {
        for (id, location) in plan.copies_elsewhere.iter().filter(|it| Some(&it.0) == id.as_ref()) {
            if archive.is_at(location) || has_left(id, location).await {
                moved_from = Some(location.clone());
            }
        }
    }
    let copy = Some(CopyNote { history: plan.history.clone(), id, erased_through, stage, moved_from });
    ask_with_retries(
        nodes,
        collection,
        "plan",
        &PlanRequest { copy, ..PlanRequest::new(archive.address()?) },
    )
    .await?;
    Ok(())
}

/// Whether this machine can see that the archive is no longer in that folder. A bucket's objects can only be copied.
async fn has_left(id: &str, location: &str) -> bool {
    let folder = std::path::Path::new(location);
    let has_another =
        async || anyhow::Ok(Archive::open(location)?.root().await?.is_none_or(|it| it.id != id));
    folder.is_absolute() && (folder.try_exists().is_ok_and(|it| !it) || has_another().await.unwrap_or(false))
}

/// Sends a request that is not about one collection, until it is answered.
pub async fn ask_cluster<T: DeserializeOwned>(
    nodes: &Failover,
    route: [&str; 2],
    request: &impl Serialize,
) -> tideline_client::Result<T> {
    repeat(nodes, |node| async move { node.exchange_with_cluster(route, request).await }).await
}

/// What stands for the cluster in an archive.
pub async fn site_of(nodes: &Failover) -> Result<String> {
    Ok(ask_cluster::<Renewed>(nodes, ["backup", "renew"], &RenewRequest::default()).await?.site)
}

pub async fn describe(nodes: &Failover, collection: &str) -> Result<CollectionBody> {
    Ok(repeat(nodes, |node| async move { node.collection(collection).await }).await?)
}

pub async fn take_step(nodes: &Failover, collection: &str, step: &Step) -> Result<CollectionBody> {
    let body = &serde_json::to_vec(step)?;
    let send = |node: Client| async move {
        let reply = node.exchange(collection, ["restore", "step"], body.clone()).await?;
        serde_json::from_slice(&reply).map_err(|error| Failure::NoAnswer(error.to_string()))
    };
    Ok(repeat(nodes, send).await?)
}

/// Asks once that purges wait, or go on. There is no plan if that fails.
pub async fn make_purges_wait(
    nodes: &Failover,
    collection: &str,
    archive: &Archive,
    wait: PurgesWait,
) -> Option<Plan> {
    let request = PlanRequest { purges_wait: Some(wait), ..PlanRequest::new(archive.address().ok()?) };
    serde_json::from_slice(&nodes.ask_each(|node| ask(node, collection, "plan", &request)).await.ok()?).ok()
}
