//! The file `ended`, which says how far closed and dropped collections had got.
//!
//! A node that was down keeps its old replicas, while the others delete every trace of the later writes and purges. Without a log,
//! only this file tells a salvage that those replicas are out of date.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, CollectionUid, Snapshot};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Collection, Stage};

use crate::{PartLog, sealed};

const FILE: &str = "ended";
/// Beyond so many, the collections with the earliest last writes are forgotten.
const MOST: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct End {
    /// The number that it had. An opening gives it a higher one.
    pub id: CollectionId,
    /// It is 0 for a dropped collection, whose last writes nobody misses.
    pub last_write: Snapshot,
    pub last_purge: Snapshot,
}

pub(crate) type Ends = BTreeMap<CollectionUid, End>;

/// What the file holds, and the `placed_at` of the cluster state as of which that is so.
pub(crate) type EndedFile = tokio::sync::Mutex<Option<(Ends, Snapshot)>>;

/// A damaged file has none.
pub(crate) fn read(disk: &dyn Disk) -> io::Result<Ends> {
    Ok(sealed::read::<Vec<_>>(disk, FILE)?.into_iter().flatten().collect())
}

fn updated(mut ends: Ends, now: &ClusterState) -> Ends {
    let with_uid = |it: &Arc<Collection>| Some((it.uid?, it.clone()));
    for (uid, (id, last_purge)) in now.dropped_with_purges() {
        ends.insert(uid, End { id, last_write: Snapshot(0), last_purge });
    }
    for (uid, it) in now.all_collections().filter_map(with_uid) {
        // One that is open under a new number needs none, and nor does one whose closing a force has lost.
        _ = match it.life.stage {
            Stage::Closed => {
                ends.insert(uid, End { id: it.id, last_write: it.last_write, last_purge: it.last_purge() })
            }
            Stage::Opening => None,
            Stage::Open | Stage::Closing => ends.remove(&uid),
        };
    }
    let mut all = Vec::from_iter(ends);
    all.sort_by_key(|(_, end)| std::cmp::Reverse(end.last_write.max(end.last_purge)));
    all.into_iter().take(MOST).collect()
}

impl PartLog {
    /// Brings the file up to date if the disk allows it. A full disk must not keep the replicas from being deleted.
    pub(crate) async fn record_ends(&self) {
        let (mut file, now) = (self.ended.lock().await, self.log.cluster_state());
        if file.as_ref().is_some_and(|(_, placed_at)| *placed_at == now.placed_at()) {
            return;
        }
        let (disk, known) = (self.env.disk.clone(), file.clone());
        let record = move || {
            let old = known.map_or_else(|| read(&*disk), |(ends, _)| Ok(ends))?;
            let ends = updated(old.clone(), &now);
            if ends != old {
                sealed::write(&*disk, FILE, &Vec::from_iter(&ends))?;
            }
            io::Result::Ok((ends, now.placed_at()))
        };
        match self.env.blocking(record).await {
            Ok(recorded) => *file = Some(recorded),
            Err(error) => tracing::debug!(%error, "can't record the closed and dropped collections"),
        }
    }
}
