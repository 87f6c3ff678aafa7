//! Finds the purges that never reached an archive, because their collection was dropped before the next backup.
//!
//! No backup can erase those, since the cluster keeps neither the purged ids nor a history to sign.

use anyhow::{Result, bail};
use tideline_client::{Failover, Failure};
use tideline_model::{ErrorCode, Snapshot};

use crate::names::{add_uploads, last_write_in};
use crate::plan::{ask, plan, repeat};
use crate::reader::Reader;
use crate::store::Archive;
use crate::wire::{Dropped, PlanRequest};

impl Reader {
    pub(crate) fn owes_erasure(&self) -> bool {
        self.manifest().is_some_and(|it| it.runs.iter().any(|run| run.owes_erasure))
    }

    /// The listed files have nothing that a purge up to this write erases.
    pub(crate) fn erased_through(&self) -> Snapshot {
        if self.owes_erasure() { Snapshot(0) } else { self.seal().last_write }
    }
}

/// Fails if the archive may hold content that was purged from a collection which the cluster has since dropped. Returns
/// `false` if the key may not ask about that name.
pub async fn require_purges_of_dropped(
    nodes: &Failover,
    collection: &str,
    archive: &Archive,
) -> Result<bool> {
    let request = PlanRequest {
        dropped: Some(describe(archive, collection).await?),
        ..PlanRequest::new(archive.address()?)
    };
    let Err(failure) = repeat(nodes, |node| ask(node, collection, "plan", &request)).await else {
        return Ok(true);
    };
    match failure.code() {
        Some(ErrorCode::Conflict) => bail!(
            "{failure}. Restore it by its name, purge those documents again, back it up and drop it. Or move its folder out of the archive, \
             as you must if the cluster doesn't know the purged ids: those from before its upgrade, or of another cluster"
        ),
        Some(ErrorCode::NotFound) => Ok(true),
        Some(ErrorCode::Forbidden) => Ok(false),
        _ => Err(failure.into()),
    }
}

/// A purge that a collection's restore has undone, and that nobody has repeated. The collection may be closed.
pub async fn undone_purge(nodes: &Failover, collection: &str, archive: &Archive) -> Result<Option<Snapshot>> {
    match plan(nodes, collection, archive).await {
        // It has been dropped meanwhile, or the node is of release 0.9.0.
        Err(error) if error.downcast_ref().is_some_and(|it: &Failure| !it.is_retryable()) => Ok(None),
        plan => Ok(plan?.undone_purge),
    }
}

async fn describe(archive: &Archive, collection: &str) -> Result<Dropped> {
    let Ok(reader) = archive.reader(collection).await else {
        return Ok(Dropped { created: None, erased_through: Snapshot(0), lost: Vec::new() });
    };
    let mut leftovers = archive.files(collection).await?;
    reader.files().iter().for_each(|(name, _)| _ = leftovers.remove(name));
    add_uploads(&mut leftovers, reader.files().into_iter().map(|it| it.0));
    let listed = reader.erased_through();
    let erased_through = leftovers.keys().filter_map(|name| last_write_in(name)).fold(listed, Snapshot::min);
    Ok(Dropped { created: Some(reader.seal().created), erased_through, lost: reader.seal().lost.clone() })
}
