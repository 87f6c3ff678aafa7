//! Closes a collection into an archive, and opens it from there. Each step can be repeated, so either is finished by
//! running it again.
//!
//! The archive becomes the only copy. So the cluster is told to delete the replicas only once the collection takes no more
//! writes, every document has been read back, and an ending keeps other clusters from replacing the backup.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_api::{CollectionState, Ending};
use tideline_client::{CollectionBody, Failover};
use tokio::time::{Instant, sleep};

use crate::backup::{BackupOptions, backup};
use crate::check::Damaged;
use crate::ending::{Endings, sign_ending};
use crate::folder::Locked;
use crate::headroom::require_room_to_open;
use crate::manifest::MANIFEST;
use crate::ownership::Intent;
use crate::plan::{Progress, describe, site_of, take_step};
use crate::reader::Reader;
use crate::record::Standing;
use crate::series::Overtaken;
use crate::standing::Wish;
use crate::store::Archive;
use crate::take::{RestoreOptions, Taking};
use crate::wire::Step;

/// A node that is up has deleted its replicas long before.
const DELETED_WITHIN: Duration = Duration::from_secs(30);
/// For this long a closing waits for another backup into its archive, such as a timer's.
const RIVAL_ENDS_WITHIN: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A collection that has been closed, with the backup that holds it.
pub struct Closed {
    /// Its `erasing` names the nodes that have yet to delete their replicas.
    pub collection: CollectionBody,
    pub reader: Reader,
}

/// The archive must be from [`Archive::create_lasting`], with the secret key if it is encrypted.
pub async fn close(
    nodes: &Failover,
    name: &str,
    archive: &Archive,
    options: BackupOptions,
) -> Result<Closed> {
    let end = Instant::now() + RIVAL_ENDS_WITHIN;
    loop {
        match try_to_close(nodes, name, archive, options.clone()).await {
            Err(error) if (error.is::<Locked>() || error.is::<Overtaken>()) && Instant::now() < end => {
                sleep(LOOK_EVERY).await
            }
            closed => return closed,
        }
    }
}

async fn try_to_close(
    nodes: &Failover,
    name: &str,
    archive: &Archive,
    options: BackupOptions,
) -> Result<Closed> {
    let found = describe(nodes, name).await?;
    let options = BackupOptions { is_for_closing: true, ..options };
    options.expect(nodes, archive).await?;
    if found.state == CollectionState::Open {
        // The collection serves during most of the copying, and goes on serving if the archive is unfit.
        backup(nodes, name, archive, options.clone()).await?;
        let reader = archive.reader(name).await?;
        reader.require_identity().await?;
        reader.require_lasting().await?;
        if !options.closes_without_room {
            require_room_to_open(nodes, &found, &reader).await?;
        }
    }
    if take_step(nodes, name, &Step::BeginClosing).await?.state != CollectionState::Closing {
        return wait_for_deletion(nodes, leave_to_archive(nodes, name, archive, &options.progress).await?)
            .await;
    }
    let attempt = async |mends| {
        backup(nodes, name, archive, BackupOptions { mends, ..options.clone() }).await?;
        leave_to_archive(nodes, name, archive, &options.progress).await
    };
    let closed = match attempt(false).await {
        Err(error) if error.is::<Damaged>() => attempt(true).await,
        closed => closed,
    };
    let unfinished =
        || format!("the closing of {name} has not ended: repeat it, or open {name} to give it up");
    wait_for_deletion(nodes, closed.with_context(unfinished)?).await
}

/// Reads the backup back, and has the cluster delete the replicas. Its record overtakes every backup that is under way.
async fn leave_to_archive(
    nodes: &Failover,
    name: &str,
    archive: &Archive,
    progress: &Progress,
) -> Result<Closed> {
    let _lock = archive.prepare(name).await?;
    let lack = || format!("{} has no backup of {name}", archive.location);
    let reader = Reader::decode(archive, name, &archive.newest(name, MANIFEST).await?)?.with_context(lack)?;
    let wish = Wish { intent: Intent::RecordEnd, is_home: false, takes_over: false };
    let standing = reader.next_standing(nodes, wish).await?;
    let ending = sign_ending(nodes, &reader).await?;
    let is_all_here = |it: &Ending| it.closure.as_ref().is_some_and(|closure| closure.elsewhere.is_none());
    let ending = ending.filter(is_all_here).with_context(|| {
        format!("{name} has been opened meanwhile, or {} doesn't have exactly its writes", archive.location)
    })?;
    reader.read_back(progress).await?;
    let reader = match standing {
        Some(standing) => reader.succeed(Standing { ending: Some(ending), ..standing }).await?,
        None => reader.settled().await?,
    };
    reader.read_record_back().await?;
    let close = Step::Close {
        seal: reader.seal().clone().into(),
        archive: archive.address()?,
        id: archive.logged_id(),
        ending: None,
    };
    let collection = take_step(nodes, name, &close).await?;
    Endings::new(nodes, false).archive_holds(&collection, archive, |_| Ok(archive.afresh())).await?;
    Ok(Closed { collection, reader })
}

async fn wait_for_deletion(nodes: &Failover, mut closed: Closed) -> Result<Closed> {
    let end = Instant::now() + DELETED_WITHIN;
    while !closed.collection.erasing.is_empty() && Instant::now() < end {
        sleep(LOOK_EVERY).await;
        closed.collection = describe(nodes, &closed.collection.name).await?;
    }
    Ok(closed)
}

/// Fills a closed collection from an archive that has exactly its writes. For one that is still closing, this gives that up,
/// and doesn't call `archive`. That is told where the collection was closed into.
pub async fn open(
    nodes: &Failover,
    name: &str,
    archive: impl FnOnce(&str) -> Result<Archive>,
    options: RestoreOptions,
) -> Result<CollectionBody> {
    let Some(closed_into) = describe(nodes, name).await?.archive else {
        return take_step(nodes, name, &Step::Open { seal: None }).await;
    };
    let mut reader = archive(&closed_into)?.reader(name).await?;
    loop {
        match open_from(nodes, &reader, &options).await {
            Err(error) => reader = reader.successor(error).await?,
            opened => return opened,
        }
    }
}

async fn open_from(nodes: &Failover, reader: &Reader, options: &RestoreOptions) -> Result<CollectionBody> {
    let (name, step) = (&reader.seal().collection, Step::Open { seal: Some(reader.seal().clone().into()) });
    // This cluster knows its own holds best, but the one that it has restored the collection from may have placed more.
    let mut ending = reader.sound_ending().await?;
    if let Some(closure) = ending.as_ref().and_then(|it| it.closure.as_ref())
        && (closure.holds.is_empty() || closure.site == site_of(nodes).await?)
    {
        ending = None;
    }
    Taking { nodes, reader, ending: ending.as_ref(), stays_closed: false, options }
        .run(take_step(nodes, name, &step))
        .await?;
    let opened = describe(nodes, name).await?;
    ensure!(opened.state == CollectionState::Open, "{name} is {} again", opened.state);
    Ok(opened)
}
