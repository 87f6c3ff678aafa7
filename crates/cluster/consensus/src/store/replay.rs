//! Applies a log's entries without Raft, whether or not they were committed.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use tideline_state::ClusterState;

use super::raft_snapshot::{self, Contents, open_raft_snapshot};
use crate::types::{Entry, Membership, SnapshotMeta};

/// The result of applying a log up to some entry.
pub struct Replayed {
    pub(super) meta: SnapshotMeta,
    pub(super) contents: Contents,
}

impl Replayed {
    /// Applies the entries after the snapshot, until the cluster state `is_enough`.
    pub(super) fn of(
        snapshot: Option<Bytes>,
        entries: &[Entry],
        is_enough: impl Fn(&ClusterState) -> bool,
    ) -> io::Result<Self> {
        let contents = snapshot.as_deref().map(raft_snapshot::read_contents).transpose()?;
        let Contents { mut cluster_state, mut keys } = contents.unwrap_or_default();
        let mut meta = snapshot.and_then(open_raft_snapshot).map(|it| it.meta).unwrap_or_default();
        let covered = meta.last_log_id;
        for entry in entries.iter().filter(|entry| Some(entry.log_id) > covered) {
            if is_enough(&cluster_state) {
                break;
            }
            meta.last_log_id = Some(entry.log_id);
            let at = cluster_state.position_of(entry.log_id.index);
            match &entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(it) => {
                    meta.last_membership = Membership::new(meta.last_log_id, it.clone())
                }
                EntryPayload::Normal(proposal) => _ = keys.apply(&mut cluster_state, at, &proposal.command()),
            }
        }
        Ok(Self { meta, contents: Contents { cluster_state, keys } })
    }

    pub fn cluster_state(&mut self) -> &mut ClusterState {
        &mut self.contents.cluster_state
    }
}
