//! What a stopped node's folders say about the cluster that they belong to.

use std::io;

use serde::{Deserialize, Serialize};
use tideline_consensus::disks::{Identity, Mark, MarksRecord};
use tideline_consensus::recovery::Tip;
use tideline_consensus::stopped::{StoppedLog, was_damaged};
use tideline_model::NodeId;
use tideline_replication::Inventory;
use tideline_signature::PublicKey;
use tideline_state::{ClusterId, ClusterState};

use crate::NodeFolders;

/// An empty file, which a data folder has while it is being migrated.
pub(crate) const UNFINISHED: &str = "migrating";

/// All that the migration needs to know of one node. It holds no document and no secret key.
#[derive(Serialize, Deserialize)]
pub struct Inspection {
    pub(crate) id: NodeId,
    pub(crate) name: String,
    pub(crate) log: StoppedLog,
    pub(crate) origin: Origin,
    pub(crate) identity: Option<Identity>,
    pub(crate) mark: Option<Mark>,
    pub(crate) inventory: Inventory,
    pub(crate) is_unfinished: bool,
}

/// What tells one cluster's log from another's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub cluster: Option<ClusterId>,
    /// The first key that was registered to sign receipts. Every program has drawn one at random in a cluster's
    /// first moments, and has kept it in the cluster state for good.
    pub first_signer: Option<PublicKey>,
}

impl Origin {
    pub fn of(cluster_state: &ClusterState) -> Self {
        let first = cluster_state.signers().min_by_key(|(_, signer)| signer.since);
        Self { cluster: cluster_state.cluster_id(), first_signer: first.map(|(key, _)| *key) }
    }

    /// A damaged log counts as empty, since what is left of it may not lead up to its entries.
    fn of_log(log: &StoppedLog) -> io::Result<Self> {
        Ok(Self::of(log.replay(|_| log.is_damaged)?.cluster_state()))
    }
}

impl Inspection {
    pub fn of(node: &NodeFolders) -> io::Result<Self> {
        Self::read(node).map_err(|error| node.blame(error))
    }

    fn read(node: &NodeFolders) -> io::Result<Self> {
        let log = StoppedLog::read(&*node.data, &*node.marks)?;
        Ok(Self {
            id: node.id,
            name: node.name.clone(),
            origin: Origin::of_log(&log)?,
            log,
            identity: Identity::read(&*node.data)?,
            mark: MarksRecord::read(&*node.marks)?.seen,
            inventory: Inventory::of(&node.data)?,
            is_unfinished: node.data.read(UNFINISHED)?.is_some(),
        })
    }

    /// Whether the data folder names its cluster, and so opens as it is.
    pub(crate) fn is_migrated(&self) -> bool {
        let cluster = self.identity.and_then(|identity| identity.cluster).or(self.origin.cluster);
        cluster.is_some() && !self.is_unfinished
    }
}

impl NodeFolders {
    /// Whether the folders hold something from before version 4, so that no node may start on them.
    /// It reads the log only if the data folder has no identity.
    pub fn need_migration(&self) -> io::Result<bool> {
        self.hold_something_unnamed().map_err(|error| self.blame(error))
    }

    fn hold_something_unnamed(&self) -> io::Result<bool> {
        if self.data.read(UNFINISHED)?.is_some() {
            return Ok(true);
        }
        if tideline_consensus::cluster_of(&*self.data)?.is_some() {
            return Ok(false);
        }
        let log = StoppedLog::read(&*self.data, &*self.marks)?;
        let is_marked = MarksRecord::read(&*self.marks)?.seen.is_some_and(|it| it.identity.cluster.is_some());
        // An earlier start may have cut a damaged log off before its id.
        let is_remnant = log.is_damaged || is_marked && !log.is_whole && was_damaged(&*self.data);
        if log.tip > Some(Tip::FIRST) && !is_remnant {
            let is_named = |cluster_state: &ClusterState| cluster_state.cluster_id().is_some();
            return Ok(!is_named(log.replay(is_named)?.cluster_state()));
        }
        // Seeds that have gone on with a first entry which has no id will found no cluster again.
        let has_gone_on = log.tip == Some(Tip::FIRST) && log.founded.is_some();
        Ok(!is_marked && (has_gone_on || !Inventory::is_blank(&*self.data)?))
    }
}
