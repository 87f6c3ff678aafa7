//! Takes a client for a witness: one that has seen a change is not served by a log that lacks it.
//!
//! Anyone can make up a place, so it refuses only its own request, and raises no alarm.

use tideline_model::{Error, ErrorCode, Place, Result, Snapshot};

use crate::Node;

impl Node {
    /// How far this node has come.
    pub fn place(&self) -> Place {
        // A node learns its lineage before its first state, and so that is read second.
        self.log.cluster_state().place(self.log.lineage())
    }

    /// [`tideline_state::ClusterState::locate`] in this node's own state, which may lag.
    pub fn locate(&self, place: Place) -> Option<Snapshot> {
        self.log.cluster_state().locate(self.log.lineage(), place)
    }

    /// Like [`Self::locate`], but a node that lacks the place catches up first. Fails with `conflict` if it still does.
    pub async fn require_place(&self, place: Place) -> Result<Snapshot> {
        if self.locate(place).is_none() {
            self.log.read_index().await?;
        }
        self.locate(place).ok_or_else(|| {
            let message = format!(
                "this client has seen position {} of a history that the cluster lacks or has forgotten, so it may have been \
                 put back from a copy: see \"A client that has seen more\" in the runbook",
                place.position
            );
            Error::new(ErrorCode::Conflict, message)
        })
    }
}
