//! Changes one node's folders as a plan says. A crash may come between any two steps, and then all are taken again.
//!
//! | step | why it can be repeated |
//! |---|---|
//! | 1. Create `migrating`, which keeps a node from starting. | |
//! | 2. Copy the log to `log/*.before-migration`, and replace its snapshot. | This is skipped once the log has an id. |
//! | 3. Drop the entries behind the snapshot, which a follower would replay without the id. | Later entries stay. |
//! | 4. Put the id in `seen` and in `identity`. | It is the same id. |
//! | 5. Remove `migrating`. | |

use std::io;

use tideline_consensus::disks::{Identity, Mark};
use tideline_consensus::stopped;

use crate::inspection::UNFINISHED;
use crate::{Inspection, NodeFolders, Plan, refuse_for};

const OLD_LOG: &str = "before-migration";

/// What became of a node's folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    Migrated,
    /// They had the cluster's id already.
    Unchanged,
}

impl Plan {
    /// Migrates a node, which need not have been inspected for the plan. Its folders are inspected anew, and stay
    /// as they are if they don't fit, as happens if the old program has run since the plan was made.
    pub fn apply(&self, node: &NodeFolders) -> io::Result<Applied> {
        let inspection = Inspection::of(node)?;
        let mut end = self.log.replay(|_| false)?;
        let reference = self.reference(end.cluster_state());
        let verdict = match inspection.is_migrated() {
            // The node may have run since, and so be ahead of the plan.
            true => reference.check_names(&inspection).map_err(|reason| format!("{}: {reason}", node.name)),
            false => reference.check(&inspection),
        };
        refuse_for(Vec::from_iter(verdict.err()))?;
        self.apply_checked(node, &inspection).map_err(|error| node.blame(error))
    }

    pub(crate) fn apply_checked(&self, node: &NodeFolders, inspection: &Inspection) -> io::Result<Applied> {
        if inspection.is_migrated() {
            return Ok(Applied::Unchanged);
        }
        let (data, marks) = (&*node.data, &*node.marks);
        data.replace(UNFINISHED, &[])?;
        let has_log = inspection.log.tip.is_some() || self.log.members().contains(&node.id);
        if has_log && inspection.origin.cluster.is_none() {
            self.named_state()?.install(data, OLD_LOG)?;
        }
        stopped::purge_behind_snapshot(data)?;
        let identity = Identity { node: node.id, cluster: Some(self.cluster) };
        if let Some(mark) = inspection.mark.clone() {
            Mark { identity, ..mark }.write(marks)?;
        }
        identity.write(data)?;
        data.remove(UNFINISHED)?;
        data.sync_folder("")?;
        Ok(Applied::Migrated)
    }

    /// The earliest state of the log that has the id. If the log has none, that is the state at its end, which
    /// gets it here. Otherwise other voters keep their logs, and the later entries may not be committed yet.
    fn named_state(&self) -> io::Result<stopped::Replayed> {
        let mut replayed = self.log.replay(|cluster_state| cluster_state.cluster_id().is_some())?;
        if replayed.cluster_state().cluster_id().is_none() {
            replayed.cluster_state().migrate(self.cluster);
        }
        Ok(replayed)
    }
}
