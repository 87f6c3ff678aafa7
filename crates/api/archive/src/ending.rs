//! Records in an archive that a collection has been dropped or closed, so that no restore brings it back unasked.
//!
//! The ending is signed, and goes into a new record with the same manifest. The backup itself stays as it is, whatever its
//! version, and still restores and verifies. A later backup's record has no ending.

use anyhow::{Context, Result, ensure};
use tideline_api::{Ending, Seal};
use tideline_client::{CollectionBody, Failover, Failure};
use tideline_model::{Digest, ErrorCode};

use crate::manifest::MANIFEST;
use crate::names::ENDING;
use crate::plan::{ask, repeat, site_of, take_step};
use crate::reader::Reader;
use crate::store::{Archive, is_of_store};
use crate::wire::{EndingRequest, Step};

/// Releases up to 0.9.0 kept an ending in a file of this name.
fn file_name(seal: &Seal) -> String {
    format!("{ENDING}-{:.16}", Digest::of(seal.signature.as_bytes()).to_string())
}

impl Reader {
    /// The record that this backup's collection has ended. Its signature has been checked, but not whose that is.
    pub async fn ending(&self) -> Result<Option<Ending>> {
        let (seal, name) = (self.stored_seal(), file_name(self.stored_seal()));
        let read = async {
            let ending = match self.record.number {
                0 => self
                    .archive
                    .get(&seal.collection, &name)
                    .await?
                    .map(|it| serde_json::from_slice(&it))
                    .transpose()?,
                _ => self.standing.ending.clone(),
            };
            let Some(ending) = ending else { return Ok(None) };
            ending.check()?;
            ensure!(ending.seal == seal.signature, "its ending is of another backup");
            Ok(Some(ending))
        };
        read.await.with_context(|| self.ending_path())
    }

    /// The same, unless it is damaged.
    pub(crate) async fn sound_ending(&self) -> Result<Option<Ending>> {
        self.ending().await.or_else(|error| if is_of_store(&error) { Err(error) } else { Ok(None) })
    }

    pub(crate) fn ending_path(&self) -> String {
        if self.record.number == 0 { self.path(&file_name(self.stored_seal())) } else { self.record_path() }
    }

    pub(crate) async fn put_ending(&self, ending: &Ending) -> Result<Self> {
        let mut standing = self.standing().await?;
        standing.ending = Some(ending.clone());
        self.succeed(standing).await
    }
}

/// The names that have had a drop in the cluster, and that the key may back up. A node of an earlier release tells none.
pub async fn dropped_names(nodes: &Failover) -> Result<Vec<String>> {
    match repeat(nodes, |node| async move { node.dropped_names().await }).await {
        Err(failure) if matches!(failure.code(), Some(ErrorCode::NotFound | ErrorCode::Forbidden)) => {
            Ok(Vec::new())
        }
        names => Ok(names?),
    }
}

/// Stores and returns a record, if the cluster has dropped the very collection that the archive has under this name, and the
/// archive doesn't say so yet. A damaged record is replaced.
pub async fn record_drop(nodes: &Failover, collection: &str, archive: &Archive) -> Result<Option<Ending>> {
    let Some(reader) = sound_backup(archive, collection).await? else { return Ok(None) };
    if reader.sound_ending().await?.is_some_and(|ending| ending.closure.is_none()) {
        return Ok(None);
    }
    store(nodes, &reader, sign_ending(nodes, &reader).await?.filter(|it| it.closure.is_none())).await
}

/// Likewise for a closed collection, whose record also has its holds. It then fails if the backup lacks one of its purges.
/// One whose key `trust` doesn't have in use is signed anew.
pub async fn record_closure(
    nodes: &Failover,
    closed: &CollectionBody,
    archive: &Archive,
    trust: &crate::Trust,
) -> Result<Option<Ending>> {
    let Some(reader) = sound_backup(archive, &closed.name).await? else {
        let is_only_copy = closed.archive.as_ref().is_some_and(|it| archive.is_at(it));
        ensure!(!is_only_copy, "it was closed into this archive, but its manifest is missing or damaged");
        return Ok(None);
    };
    let has_holds = |closure: &tideline_api::Closure| {
        let holds = closed.holds.iter().map(|label| (label, closed.hold_scopes.get(label)));
        holds.eq(closure.holds.iter().map(|(label, scope)| (label, scope.as_ref())))
    };
    let is_behind = reader.seal().last_write < closed.snapshot;
    ensure!(
        !is_behind || !closed.archive.as_ref().is_some_and(|it| archive.is_at(it)),
        "it was closed into this archive, which has only its writes up to {}",
        reader.seal().last_write
    );
    let current = reader.sound_ending().await?.filter(|ending| {
        ending
            .closure
            .as_ref()
            .is_some_and(|it| has_holds(it) && (!is_behind || it.elsewhere == closed.archive))
    });
    let is_current = current.is_some();
    let can_stay = match current {
        Some(Ending { signer, signature, .. }) => trust.is_in_use(nodes, &signer, &signature).await?,
        None => false,
    };
    let stored = match can_stay {
        true => reader.settled().await.map(|_| None)?,
        false => store(nodes, &reader, sign_ending(nodes, &reader).await?).await?,
    };
    let owes_erasure = reader.manifest().is_some_and(|it| it.runs.iter().any(|run| run.owes_erasure));
    ensure!(
        !(is_current || stored.is_some()) || !owes_erasure && closed.last_purge <= reader.seal().last_write,
        "it was closed before its purge at write {} had reached this archive. Open it, back it up and close it again, or \
         move its folder out of the archive",
        closed.last_purge
    );
    Ok(stored)
}

/// Brings a closed collection's holds to `own`, the archive that it is closed into, if they have changed since. The cluster
/// keeps track of that, so an archive that lacks nothing can be out of reach.
pub async fn archive_holds(
    nodes: &Failover,
    closed: &CollectionBody,
    own: impl FnOnce(&str) -> Result<Archive>,
) -> Result<Option<Ending>> {
    let Some((changed_at, location)) = closed.unarchived_holds_at.zip(closed.archive.as_ref()) else {
        return Ok(None);
    };
    let stored = async { record_closure(nodes, closed, &own(location)?, &crate::Trust::default()).await };
    let stored = stored
        .await
        .with_context(|| format!("its holds have changed, and can't be recorded in {location}"))?;
    match take_step(nodes, &closed.name, &Step::NoteHoldsArchived(changed_at)).await {
        // An admin of one collection can't say so, and looks again each time.
        Err(error) if error.downcast_ref().and_then(Failure::code) != Some(ErrorCode::Forbidden) => {
            Err(error)
        }
        _ => Ok(stored),
    }
}

/// No restore can bring back a collection whose manifest is unsound.
async fn sound_backup(archive: &Archive, collection: &str) -> Result<Option<Reader>> {
    let Ok(Some(reader)) = Reader::decode(archive, collection, &archive.newest(collection, MANIFEST).await?)
    else {
        return Ok(None);
    };
    reader.with_renewal().await.map(Some)
}

/// What the cluster says of the backup's collection, if it has dropped that or no longer has it open.
pub(crate) async fn sign_ending(nodes: &Failover, reader: &Reader) -> Result<Option<Ending>> {
    let request = &EndingRequest { seal: reader.stored_seal().clone(), through: reader.seal().through };
    let reply = repeat(nodes, |node| ask(node, &request.seal.collection, "ending", request)).await?;
    Ok(serde_json::from_slice(&reply)?)
}

/// The record of another site's closing stays.
async fn store(nodes: &Failover, reader: &Reader, ending: Option<Ending>) -> Result<Option<Ending>> {
    let Some(ending) = ending else { return Ok(None) };
    let site = site_of(nodes).await?;
    reader.archive.require_site(&ending.collection, &site).await?;
    if reader.is_kept_from(&site).await? {
        return Ok(None);
    }
    reader.put_ending(&ending).await.map(|_| Some(ending))
}
