//! The file `followed`, which says which history of the log the data folder has followed, and how far.
//!
//! It is written about once a second, and before each report of a checkpoint. A report lets the log trim writes, and
//! their commit notes then go. From then on it is this file that shows a log which has lost those writes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId, Snapshot, Version};
use tideline_runtime::Disk;
use tideline_state::{ClusterId, ClusterState, Incarnation, Moment, Reign};
use tokio::time::sleep;

use crate::parts::LogPlace;
use crate::unconfirmed::Settled;
use crate::{Replication, sealed};

const FILE: &str = "followed";
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// A point in the history of a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Followed {
    /// Programs up to 0.6.0 left this out.
    cluster: Option<ClusterId>,
    pub lineage: Lineage,
    position: Snapshot,
    /// The reign at `position`. It shows the history even when the log has long forgotten the node's start.
    pub reign: Option<Reign>,
    /// The reigns up to that one, which tell where another history parts from this.
    #[serde(default)]
    pub reigns: Vec<Reign>,
    /// A log that was rolled back soon passes `position` again, but this only once a replica is placed anew.
    placed_at: Snapshot,
    pub version: Version,
    /// The node's start, and the random number that it registered with, which no other history has.
    incarnation: Incarnation,
    nonce: u64,
    /// Only releases 0.5.0 and 0.6.0 wrote this.
    #[serde(default, skip_serializing)]
    pub settled: Settled,
}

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

impl Followed {
    /// Returns `None` if the file is damaged or absent.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        sealed::read(disk, FILE)
    }

    pub fn leads_to(&self, lineage: Lineage, cluster_state: &ClusterState, me: NodeId) -> bool {
        let reign = cluster_state.moment_at(self.position).and_then(|moment| moment.reign);
        let is_same_reign = reign.is_some() && reign == self.reign;
        let is_other_reign = reign.zip(self.reign).is_some_and(|(theirs, own)| theirs != own);
        // Only later starts make the log forget one, and before version 4 a single one did. The reign alone is no
        // proof if the state is from release 0.3, where an election may have taken the registration's position.
        let is_forgotten = (self.version < Version::V4 || is_same_reign)
            && cluster_state.incarnation(me) > Some(self.incarnation);
        let knows_start =
            is_forgotten || cluster_state.node(me).is_some_and(|it| it.started_with(self.nonce));
        let is_as_far =
            self.position <= cluster_state.position() && self.placed_at <= cluster_state.placed_at();
        knows_start && is_as_far && !is_other_reign && self.lineage == lineage
    }
}

impl FollowedFile {
    pub fn get(&self) -> Option<Followed> {
        self.content.lock().clone()
    }

    pub fn set(&self, followed: Option<Followed>) {
        *self.content.lock() = followed;
    }

    pub fn place(&self) -> Option<LogPlace> {
        let &Followed { cluster, lineage, position, reign, .. } = self.content.lock().as_ref()?;
        Some(LogPlace { cluster, lineage, moment: Moment { position, reign } })
    }

    /// Says that the log continues the history in the file.
    pub fn mark_explained(&self) {
        self.explained_through.store(self.place().map_or(0, |it| it.moment.position.0), Relaxed);
    }

    /// A log that went back to before this position would be noticed at the next start.
    pub fn explained_through(&self) -> Snapshot {
        Snapshot(self.explained_through.load(Relaxed))
    }
}

impl Replication {
    /// Brings the file up to date if the disk allows it. No search waits for that, so a full disk stops none.
    pub(crate) async fn record_history(&self, Start { incarnation, nonce }: Start) {
        let _writing = self.followed.writing.lock().await;
        let cluster_state = self.log.cluster_state();
        let followed = Followed {
            cluster: cluster_state.cluster_id(),
            lineage: self.log.lineage(),
            position: cluster_state.position(),
            reign: cluster_state.moment().reign,
            reigns: cluster_state.reigns(),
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
        }
    }
}
