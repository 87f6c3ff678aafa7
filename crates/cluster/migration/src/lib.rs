//! Brings the folders of a stopped cluster from before version 4 up to that version, which gives the cluster an id.
//!
//! 1. **Inspect** each node's folders ([`Inspection`]). This changes nothing.
//! 2. **Plan**, with the inspections of all voters ([`Plan`]). The best log is chosen, and every folder is checked
//!    against it. This changes nothing either.
//! 3. **Apply** the plan to each node ([`Plan::apply`]). Its log becomes a snapshot of the best log, whose cluster
//!    state has the id, and its marks get the id too.
//!
//! No entry is added to the log, so every position stays what it was. No part and no segment is changed. The id is
//! derived from the log, so the same folders always give the same plan, and after a crash all three steps are
//! simply taken again. `journal/migration.md` has the reasons.

mod apply;
mod file;
mod fit;
mod inspection;
mod plan;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use tideline_model::NodeId;
use tideline_runtime::Disk;

pub use apply::Applied;
pub use file::Portable;
pub use inspection::Inspection;
pub use plan::Plan;

/// A node's two folders, which no running node may be using. A node of `tideline serve` has one folder for both.
#[derive(Clone)]
pub struct NodeFolders {
    pub id: NodeId,
    pub name: String,
    pub data: Arc<dyn Disk>,
    pub marks: Arc<dyn Disk>,
}

/// Takes all three steps, for folders that are at hand. Returns `None` if none of them needs the migration.
/// If they don't fit together, it fails before it has changed any.
pub fn migrate(nodes: &[NodeFolders]) -> io::Result<Option<Plan>> {
    let needs: Vec<bool> = nodes.iter().map(NodeFolders::need_migration).collect::<io::Result<_>>()?;
    if !needs.contains(&true) {
        return Ok(None);
    }
    let inspections: Vec<_> = nodes.iter().map(Inspection::of).collect::<io::Result<_>>()?;
    let plan = Plan::new(&inspections)?;
    for (node, inspection) in nodes.iter().zip(&inspections) {
        plan.apply_checked(node, inspection).map_err(|error| node.blame(error))?;
    }
    Ok(Some(plan))
}

impl NodeFolders {
    fn blame(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.name))
    }
}

/// Fails if there is any reason to, and lists them all.
fn refuse_for(reasons: Vec<String>) -> io::Result<()> {
    match reasons.is_empty() {
        true => Ok(()),
        false => Err(io::Error::other(format!("nothing was migrated, because:\n  {}", reasons.join("\n  ")))),
    }
}
