//! The file `followed`, which says which history of the log the data folder has followed, and how far.
//!
//! It is written about once a second, and before each report of a checkpoint. A report lets the log trim writes, and
//! their commit notes then go. From then on it is this file that shows a log which has lost those writes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::disks::{Followed, Settled};
use tideline_model::Snapshot;
use tideline_runtime::Disk;
use tideline_state::Incarnation;
use tokio::time::sleep;

use crate::{PartLog, sealed};

const FILE: &str = "followed";
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// One start of the node, as the log has registered it.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub incarnation: Incarnation,
    pub nonce: u64,
}

/// What the file holds.
#[derive(Default)]
pub(crate) struct FollowedFile {
    content: Mutex<Option<Followed>>,
    /// Its position, once that is known to be of the log's history.
    explained_through: AtomicU64,
    writing: tokio::sync::Mutex<()>,
}

/// Returns `None` if the file is damaged or absent.
pub(crate) fn read(disk: &dyn Disk) -> io::Result<Option<Followed>> {
    sealed::read(disk, FILE)
}

impl FollowedFile {
    pub fn get(&self) -> Option<Followed> {
        self.content.lock().clone()
    }

    pub fn set(&self, followed: Option<Followed>) {
        *self.content.lock() = followed;
    }

    /// Says that the log continues the history in the file.
    pub fn mark_explained(&self) {
        self.explained_through.store(self.content.lock().as_ref().map_or(0, |it| it.position.0), Relaxed);
    }

    /// A log that went back to before this position would be noticed at the next start.
    pub fn explained_through(&self) -> Snapshot {
        Snapshot(self.explained_through.load(Relaxed))
    }
}

impl PartLog {
    /// Brings the file up to date if the disk allows it. No search waits for that, so a full disk stops none.
    pub(crate) async fn record_history(&self, Start { incarnation, nonce }: Start) {
        let _writing = self.followed.writing.lock().await;
        let cluster_state = self.log.cluster_state();
        let followed = Followed {
            cluster: cluster_state.cluster_id(),
            lineage: self.log.lineage(),
            position: cluster_state.position(),
            leader_epoch: cluster_state.moment().leader_epoch,
            leader_epochs: cluster_state.leader_epochs(),
            placed_at: cluster_state.placed_at(),
            version: cluster_state.version(),
            incarnation,
            nonce,
            settled: Settled::default(),
        };
        if self.followed.content.lock().as_ref() == Some(&followed) {
            return;
        }
        let disk = self.env.disk.clone();
        match self.env.blocking(move || sealed::write(&*disk, FILE, &followed).map(|()| followed)).await {
            Ok(followed) => {
                self.followed.set(Some(followed));
                self.followed.mark_explained();
            }
            Err(error) => tracing::debug!(%error, "can't record how far the log was followed"),
        }
    }

    pub(crate) async fn keep_recording_history(self: Arc<Self>, start: Start) {
        loop {
            sleep(RECORD_INTERVAL).await;
            self.record_history(start).await;
            self.record_ends().await;
        }
    }
}
