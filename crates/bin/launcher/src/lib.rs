//! Sets clusters up. [`ClusterFolder`] writes the files that each node starts from, and
//! [`LocalCluster`] runs the nodes of such a folder as processes on this machine.

mod access;
mod cluster_id;
mod durable;
mod embeddings;
mod folder;
mod founding_request;
mod local;
mod node_file;
mod oidc;
mod peers;
mod ports;

pub use access::Access;
pub use cluster_id::{ClusterIdFile, are_of_one_setup};
pub use durable::sync_name;
pub use embeddings::EmbeddingSettings;
pub use folder::{ClusterFolder, Security, Site, write_new_secret};
pub use founding_request::FoundingRequest;
pub use local::{ClusterListing, LocalCluster, LocalNode, raise_open_file_limit};
pub use node_file::{Member, NodeFile, Seed};
pub use oidc::Oidc;
pub use peers::read_peers;
