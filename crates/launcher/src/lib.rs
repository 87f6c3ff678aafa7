//! Sets clusters up. [`ClusterFolder`] writes the files that each node starts from, and
//! [`LocalCluster`] runs such a folder as processes on this machine.

mod folder;
mod local;
mod node_file;
mod ports;

pub use folder::{ClusterFolder, Site};
pub use local::{Listing, LocalCluster, LocalNode, raise_open_file_limit};
pub use node_file::{Member, NodeFile, Seed};
