//! Sets clusters up. [`ClusterFolder`] writes the files that each node starts from, and
//! [`LocalCluster`] runs the nodes of such a folder as processes on this machine.

mod access;
mod durable;
mod embeddings;
mod folder;
mod local;
mod node_file;
mod oidc;
mod peers;
mod permit;
mod ports;
mod setup_id;

pub use access::Access;
pub use durable::sync_name;
pub use embeddings::EmbeddingSettings;
pub use folder::{ClusterFolder, Security, Site, write_new_secret};
pub use local::{ClusterListing, LocalCluster, LocalNode, raise_open_file_limit};
pub use node_file::{Member, NodeFile, Seed};
pub use oidc::Oidc;
pub use peers::read_peers;
pub use permit::{MAY_FOUND, is_permit_old};
use setup_id::SETUP_ID;
pub use setup_id::{ClusterRecord, Setup};
