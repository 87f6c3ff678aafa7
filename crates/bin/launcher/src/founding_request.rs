//! The request to found a cluster that `cluster init` leaves for a first seed which runs on the same machine.
//!
//! It is an empty object in shared memory, so no copy of a folder or a disk contains it. The seed withdraws it as it
//! joins a cluster. On any other machine the operator sends the request, with `tideline cluster found`.

use anyhow::Result;
use rustix::fs::{Mode, fstat};
use rustix::process::geteuid;
use rustix::shm::{self, OFlags};
use tideline_model::Digest;

use crate::NodeFile;
use crate::node_file::read;

pub struct FoundingRequest {
    name: String,
}

impl FoundingRequest {
    /// The request that is meant for this node, and for no node of another cluster.
    pub fn to(seed: &NodeFile) -> Result<Self> {
        Ok(Self { name: format!("/tideline-found-{}", Digest::of(read(&seed.certificate)?.as_bytes())) })
    }

    /// If the machine has no shared memory, the seed waits for the operator as it would on another.
    pub fn leave(&self) {
        _ = shm::open(&self.name, OFlags::CREATE | OFlags::EXCL | OFlags::RDONLY, Mode::RUSR);
    }

    /// Whether this process's own user has left the request.
    pub fn is_pending(&self) -> bool {
        let found = shm::open(&self.name, OFlags::RDONLY, Mode::empty()).and_then(fstat);
        found.is_ok_and(|it| it.st_uid == geteuid().as_raw())
    }

    pub fn withdraw(&self) {
        _ = shm::unlink(&self.name);
    }
}
