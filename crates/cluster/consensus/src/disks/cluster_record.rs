//! The part of a node's configuration that names its cluster.
//!
//! The data and the marks vouch for each other, so both together pass for the node's own even if they are another
//! cluster's. Only something outside both can tell.

use std::fmt::Display;
use std::io;

use tideline_state::ClusterId;

/// A node takes part only in the cluster that this names. It is shown as the place where an operator finds it.
pub trait ClusterRecord: Display + Send + Sync {
    /// Returns `None` if the record is absent or unreadable.
    fn read(&self) -> Option<ClusterId>;

    /// It fails if the configuration is read-only.
    fn write(&self, cluster: ClusterId) -> io::Result<()>;

    /// Whether the node's folders were plainly used with another configuration, by a release from before this record.
    fn disowns_old_folders(&self) -> bool {
        false
    }
}
