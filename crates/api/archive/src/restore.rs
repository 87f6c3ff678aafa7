//! Restores a collection from an archive into a live cluster.

use anyhow::{Context, Result, bail, ensure};
use tideline_api::{CollectionState, Ending};
use tideline_client::{CollectionBody, Failover, Failure};
use tideline_model::{Error, ErrorCode};

use crate::fill::Filled;
use crate::keys::KeyCounts;
use crate::ownership::{Intent, Local, Record, Tenure, Verdict, Writes, decide};
use crate::plan::{describe, repeat};
use crate::reader::Reader;
use crate::standing::state_of;
use crate::store::Archive;
use crate::take::{RestoreOptions, Taking};
use crate::wire::Step;

#[derive(Clone, Debug)]
pub struct RestoreSummary {
    pub collection: CollectionBody,
    pub keys: KeyCounts,
    /// Whether the archive's signature covers its idempotency keys.
    pub are_keys_signed: bool,
    /// Whether the nodes are configured to read the archive, and if so, why one of them didn't.
    pub by_nodes: Option<Result<(), String>>,
}

/// Restores the collection under its old name and with its old write numbers, on any number of
/// shards. If it is interrupted, the collection stays closed, and calling this again resumes.
pub async fn restore(
    nodes: &Failover,
    collection: &str,
    archive: &Archive,
    mut options: RestoreOptions,
) -> Result<RestoreSummary> {
    let mut reader = archive.reader(collection).await?;
    loop {
        match restore_from(nodes, &reader, &mut options).await {
            Err(error) => reader = reader.successor(error).await?,
            restored => return restored,
        }
    }
}

async fn restore_from(
    nodes: &Failover,
    reader: &Reader,
    options: &mut RestoreOptions,
) -> Result<RestoreSummary> {
    let collection = &reader.seal().collection;
    let ending = match options.allows_outdated {
        true => reader.sound_ending().await?,
        false => {
            reader.ending().await.context("only --allow-outdated restores it, without any later holds")?
        }
    };
    if let Verdict::Refuse(_) = verdict_on(ending.as_ref(), Intent::RestoreNamed, options) {
        let other = ending.as_ref().and_then(Ending::elsewhere).unwrap_or_default();
        let message = format!(
            "its last writes are only in {other}. Restore it from there, or add --allow-outdated if that is lost"
        );
        bail!(Failure::Refused(Error::new(ErrorCode::Conflict, message)));
    }
    options.trust.require(nodes, reader).await?;
    // A backup that ends meanwhile has a new signature, which the list of this user's backups didn't have yet.
    options.trust.keys.push(reader.stored_seal().signer.clone());
    let taking = Taking { nodes, reader, ending: ending.as_ref(), stays_closed: false, options };
    let Filled { keys, by_nodes } = taking.run(begin(&taking)).await?;
    let restored = describe(nodes, collection).await?;
    ensure!(!restored.restoring, "{collection} has all the archive's writes, but not its hash chain");
    Ok(RestoreSummary { collection: restored, keys, are_keys_signed: reader.signs_files(), by_nodes })
}

fn verdict_on(ending: Option<&Ending>, intent: Intent, options: &RestoreOptions) -> Verdict {
    let record = Record { state: state_of(ending), ..Record::default() };
    decide(&record, &Local::default(), intent, options.allows_outdated)
}

/// Does what a restore of the whole archive does with a collection that has ended. It leaves out one that is dropped or closed
/// elsewhere, and restores a closed one as closed. Returns the ending, unless the collection is to be [restored](restore) whole.
pub async fn restore_ending(
    nodes: &Failover,
    name: &str,
    archive: &Archive,
    options: &RestoreOptions,
) -> Result<Option<Ending>> {
    let reader = &archive.reader(name).await?;
    let (seal, Some(ending)) = (reader.seal(), reader.ending().await?) else { return Ok(None) };
    options.trust.require_of_ending(nodes, &ending, seal).await?;
    if ending.closure.as_ref().is_some_and(|it| !it.holds.is_empty()) {
        inherit_holds(nodes, reader, &ending).await?;
    }
    if verdict_on(Some(&ending), Intent::RestoreAll, options) == Verdict::Leave {
        return Ok(Some(ending));
    }
    let taking = Taking { nodes, reader, ending: Some(&ending), stays_closed: true, options };
    match describe(nodes, name).await {
        Ok(found)
            if found.snapshot == seal.created
                && (found.restoring || found.state == CollectionState::Closing) => {}
        Ok(found) if found.state == CollectionState::Closed && found.snapshot == seal.last_write => {
            if found.follows.is_none() {
                taking.take_holds(false).await?;
            }
            return Ok(Some(ending));
        }
        Ok(_) => return Ok(None),
        Err(error) if error.downcast_ref().and_then(Failure::code) == Some(ErrorCode::NotFound) => {}
        Err(error) => return Err(error),
    }
    options.trust.require(nodes, reader).await?;
    taking.run(begin(&taking)).await?;
    Ok(Some(ending))
}

/// Whether the cluster serves the archive's very collection, with all its writes, and lacks no hold that it hasn't released.
pub async fn has_all_of(nodes: &Failover, name: &str, archive: &Archive) -> Result<bool> {
    let reader = archive.reader(name).await?;
    if reader.ending().await?.is_some() {
        return Ok(false);
    }
    let local = reader.compare(nodes, &reader.standing().await?, Intent::RecordEnd).await?.local;
    let has_holds = local.missing_hold.is_none() || local.newest.is_seen();
    Ok(local.tenure == Tenure::Open
        && local.writes != Writes::Other
        && has_holds
        && !describe(nodes, name).await?.restoring)
}

/// Tells the cluster of the holds in an ending, since the collection's documents may come from another archive.
pub(crate) async fn inherit_holds(nodes: &Failover, reader: &Reader, ending: &Ending) -> Result<()> {
    let step = Step::InheritHolds { seal: reader.seal().clone().into(), ending: ending.clone().into() };
    let body = &serde_json::to_vec(&step)?;
    repeat(nodes, |node| async move {
        node.exchange(&ending.collection, ["restore", "step"], body.clone()).await
    })
    .await?;
    Ok(())
}

async fn begin(taking: &Taking<'_>) -> Result<CollectionBody> {
    let begin = &taking.beginning().await?;
    Ok(repeat(taking.nodes, |node| async move { node.begin_restore(begin).await }).await?)
}
