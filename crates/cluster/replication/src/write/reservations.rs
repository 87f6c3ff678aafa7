//! Lets a write whose checks keep being overtaken hold its rivals off, on every node.
//!
//! It reserves its ids in the log. A write waits for each reservation that is older than its own, so they take turns
//! and none can wait for another in a circle.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{CollectionId, Snapshot, Version};
use tideline_state::{Command, IdHashes};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Replication;

/// No reservation is heeded for longer, since its coordinator may have died.
const LONGEST: Duration = Duration::from_secs(10);

/// A write's own reservation, which ends when this is dropped.
pub struct ReservedIds {
    pub number: Snapshot,
    release: oneshot::Sender<()>,
}

impl ReservedIds {
    pub fn is_over(&self) -> bool {
        self.release.is_closed()
    }
}

/// Until when this node heeds the reservations that its writes have met.
#[derive(Default)]
pub(crate) struct Heeded(Mutex<BTreeMap<Snapshot, Instant>>);

impl Replication {
    /// Returns `None` if the log doesn't take the reservation. The write can go on without.
    pub async fn reserve_ids(&self, collection: CollectionId, ids: Option<IdHashes>) -> Option<ReservedIds> {
        let ids = ids.filter(|_| self.log.cluster_state().version() >= Version::V6)?;
        let (log, (reserved, outcome)) = (self.log.clone(), oneshot::channel());
        tokio::spawn(async move {
            let Ok(Ok(number)) = log.commit(Command::ReserveIds(collection, ids)).await else { return };
            let (release, released) = oneshot::channel();
            drop(reserved.send(ReservedIds { number, release }));
            _ = timeout(LONGEST, released).await;
            _ = log.commit(Command::ReleaseIds(number)).await;
        });
        outcome.await.ok()
    }

    /// Waits for the reservations of any of `ids` that this node knows now, and that are older than the write's `own`.
    pub(crate) async fn give_way(
        &self,
        collection: CollectionId,
        ids: Option<&IdHashes>,
        own: Option<Snapshot>,
    ) {
        let (cluster_state, ids) = (self.log.cluster_state(), ids.cloned());
        let Some(oldest) = cluster_state.reservations().next().map(|it| it.number) else { return };
        self.writer.heeded.0.lock().retain(|&number, _| number >= oldest);
        let bytes = comparing_bytes(ids.as_ref());
        let in_the_way = move || {
            let older = cluster_state.reservations().filter(|it| own.is_none_or(|own| it.number < own));
            Vec::from_iter(older.filter(|it| it.is_in_the_way(collection, ids.as_ref())).map(|it| it.number))
        };
        let (numbers, latest) = (self.transcode(bytes, in_the_way).await, Instant::now() + LONGEST);
        let mut changes = self.log.changes();
        for number in numbers {
            let end = *self.writer.heeded.0.lock().entry(number).or_insert(latest);
            let released = changes.wait_for(|now| now.reservations().all(|it| it.number != number));
            _ = timeout_at(end, released).await;
        }
    }
}

/// Comparing these ids with a whole window takes about as long as encoding so many bytes.
pub(super) fn comparing_bytes(ids: Option<&IdHashes>) -> u64 {
    ids.map_or(0, |ids| 128 * ids.count() as u64)
}
