//! The record of a data disk: whose it is, and which history its log and its replicas come from.

use std::io;

use serde::{Deserialize, Serialize};
use tideline_codec::stored::Stored;
use tideline_model::{Lineage, NodeId, Snapshot, Version};
use tideline_runtime::Disk;
use tideline_state::{ClusterId, Incarnation, LeaderEpoch, LogPlace, Moment, ShardRef};

use super::{value_in, write_value};
use crate::recovery::Tip;

const IDENTITY: &str = "identity";

/// The log and the replicas are opened by different tasks. Each fills in its own part, and leaves the other out.
#[derive(Default)]
pub struct DataRecord {
    pub identity: Identity,
    pub log: Option<LogRecord>,
    pub replicas: Option<ReplicasRecord>,
}

/// Says whose a folder is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub node: NodeId,
    /// It is `None` only in a folder that is new, or was written below cluster version 4.
    pub cluster: Option<ClusterId>,
}

/// A voter's log that is not empty.
#[derive(Clone, Copy)]
pub struct LogRecord {
    pub tip: Tip,
    /// The id in its first entries, if it still has them.
    pub founded_as: Option<ClusterId>,
    /// Whether Raft, when it starts on this log, takes more than the founding for committed.
    pub implies_commits: bool,
}

/// The replicas and parts that are not quarantined.
#[derive(Clone, Default)]
pub struct ReplicasRecord {
    /// It is `None` if the file is absent or damaged.
    pub followed: Option<Followed>,
    /// The newest commits that the commit notes name.
    pub noted: Vec<LogPlace>,
    /// The shards of which there is a replica or a part.
    pub shards: Vec<ShardRef>,
}

/// How far the replicas have followed one history of the log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    /// Programs up to 0.6.0 left this out.
    pub cluster: Option<ClusterId>,
    pub lineage: Lineage,
    pub position: Snapshot,
    /// The leader epoch at `position`. It shows the history even when the log has long forgotten the node's start.
    #[serde(rename = "reign")]
    pub leader_epoch: Option<LeaderEpoch>,
    /// The leader epochs up to that one, which tell where another history parts from this.
    #[serde(rename = "reigns", default)]
    pub leader_epochs: Vec<LeaderEpoch>,
    /// A log that was rolled back soon passes `position` again, but this only once a replica is placed anew.
    pub placed_at: Snapshot,
    pub version: Version,
    /// The node's start, and the random number that it registered with, which no other history has.
    pub incarnation: Incarnation,
    pub nonce: u64,
    /// Only releases 0.5.0 and 0.6.0 wrote this.
    #[serde(default, skip_serializing)]
    pub settled: Settled,
}

/// Where those releases had seen the commit or the expiry of every part so far.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
pub struct Settled {
    /// The file and the offset from which on the parts may have been waiting.
    pub place: (u64, u64),
}

impl Stored for Identity {
    type V1 = ();
}

impl Identity {
    /// Returns `None` if the file is absent or damaged.
    pub fn read(data: &dyn Disk) -> io::Result<Option<Self>> {
        Ok(data.read(IDENTITY)?.and_then(|file| value_in(&file)))
    }

    pub fn write(&self, data: &dyn Disk) -> io::Result<()> {
        assert!(self.cluster.is_some(), "the node has joined no cluster");
        write_value(data, IDENTITY, self)
    }
}

impl ReplicasRecord {
    /// The newest commits that the disk has evidence of.
    pub fn commits(&self) -> impl Iterator<Item = LogPlace> {
        let followed =
            self.followed.as_ref().map(|&Followed { cluster, lineage, position, leader_epoch, .. }| {
                LogPlace { cluster, lineage, moment: Moment { position, leader_epoch } }
            });
        self.noted.iter().copied().chain(followed)
    }
}
