//! The files with which a node checks its disk and the log against what it knew before.
//!
//! `seen` lies outside the data folder and holds a [`Mark`]. `identity` lies inside and holds an [`Identity`].
//! Each is a single [`frame`]. One that is damaged counts as absent, and is soon written again.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use tideline_codec::stored::{Stored, decode, encode};
use tideline_model::{Lineage, NodeId};
use tideline_runtime::Disk;
use tideline_state::{ClusterId, Moment};

use super::frame;
use crate::recovery::Tip;
use crate::types::Membership;

pub const MARK: &str = "seen";
pub const IDENTITY: &str = "identity";

/// Says whose a folder is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub node: NodeId,
    /// It is `None` only in a folder that was written below cluster version 4.
    pub cluster: Option<ClusterId>,
}

/// What a node has seen of its cluster, whether or not it votes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub identity: Identity,
    pub lineage: Lineage,
    /// How far the node's cluster state has got.
    pub moment: Moment,
    /// The last entry of Raft's log that it knows to be committed.
    pub committed: Option<Tip>,
    pub membership: Membership,
    /// Where to find the voters and some of the other nodes.
    pub addresses: BTreeMap<NodeId, String>,
    pub objection: Option<Objection>,
}

/// Says that `node` has seen a committed command that the log of this lineage lacks. Nothing is served until
/// an operator begins a later lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    pub lineage: Lineage,
    pub node: NodeId,
}

impl Stored for Identity {
    type V1 = ();
}

impl Stored for Mark {
    type V1 = ();
}

pub fn read<T: Stored>(disk: &dyn Disk, path: &str) -> io::Result<Option<T>> {
    Ok(disk.read(path)?.and_then(|file| decode(frame::open(0, &file)?.0).ok()))
}

/// The cluster whose data folder this is, if the folder says so.
pub fn cluster_of(data: &dyn Disk) -> io::Result<Option<ClusterId>> {
    Ok(read::<Identity>(data, IDENTITY)?.and_then(|identity| identity.cluster))
}

pub fn write(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    disk.replace(path, &frame::seal(0, &encode(value)))
}
