//! Keeps purged mail out while nodes of release 0.9.0 are in the cluster. Those can only list all purged ids, and
//! describe each one's last version.

use std::collections::BTreeSet;

use tideline_model::{Clue, ErasedScope, LastVersion, MailId, PurgedMail, Remainder, Result, Snapshot};
use tideline_state::{ClusterState, Collection};

use super::{LoadOutcome, Loader};
use crate::Node;

const IDS_A_LOOK_UP: usize = 1000;

/// All of the collection's purged mail. An id that has had several versions counts in every scope.
pub(super) async fn purged_mail(
    node: &Node,
    cluster_state: &ClusterState,
    collection: &Collection,
) -> Result<Vec<PurgedMail>> {
    let all = node.replication.history.purged_after(collection, Snapshot(0)).await?;
    let all = Vec::from_iter(all.into_iter().filter(|id| MailId::parse(id.as_str()).is_some()));
    let mut found = Vec::new();
    for ids in all.chunks(IDS_A_LOOK_UP) {
        let (_, versions) = node.searcher.versions(&collection.name, ids).await?;
        let mut pages = node.searcher.last_versions(cluster_state, &collection.name, ids)?;
        while let Some(page) = pages.next().await? {
            for (place, last) in page {
                let scope = match last {
                    LastVersion::Missing => continue,
                    LastVersion::Purged(scope) if versions[place].len() <= 1 => scope,
                    _ => ErasedScope::Unknown,
                };
                let id = &ids[place];
                let remainder = Remainder::of(MailId::parse(id.as_str()).expect("it is mail"), false);
                let listed = |clue| PurgedMail { id: id.clone(), scope: scope.clone(), clue };
                found.extend([Clue::Beginning, Clue::Sample(remainder)].map(listed));
            }
        }
    }
    Ok(found)
}

/// The `places` of the records whose ids have ever been purged, in any scope.
pub(super) async fn purged_among(
    loader: &Loader<'_>,
    cluster_state: &ClusterState,
    mut places: Vec<usize>,
) -> Result<Vec<usize>> {
    let collection = cluster_state.collection_by_id(loader.collection.id)?;
    if places.is_empty() || collection.last_purge().0 == 0 {
        return Ok(Vec::new());
    }
    let purged =
        BTreeSet::from_iter(loader.node.replication.history.purged_after(collection, Snapshot(0)).await?);
    places.retain(|&place| purged.contains(&loader.load.records[place].document.id));
    Ok(places)
}

/// An outcome as any node can read it from the log.
pub(super) fn keepable(outcome: LoadOutcome) -> LoadOutcome {
    if matches!(outcome, LoadOutcome::PurgedMail(..)) { LoadOutcome::Purged } else { outcome }
}
