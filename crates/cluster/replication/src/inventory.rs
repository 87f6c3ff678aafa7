//! Lists the replicas and the parts in a stopped node's data folder, without changing a file.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_index::ShardStore as Index;
use tideline_model::{Digest, ErrorCode, Snapshot};
use tideline_runtime::Disk;
use tideline_state::{ChainLink, ShardRef};

use crate::parts::{self, records_on};
use crate::{quarantine, replica};

/// What a data folder holds of each shard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The last write and the hash chain of each replica that is intact and has saved a write.
    pub checkpoints: BTreeMap<ShardRef, ChainLink>,
    /// The names of the parts.
    pub parts: BTreeMap<ShardRef, BTreeSet<Digest>>,
    /// The shards of which the node has something in its quarantine.
    pub quarantined: BTreeSet<ShardRef>,
}

impl Inventory {
    /// It reads and checks every replica's files, as the start of a node does.
    pub fn of(disk: &Arc<dyn Disk>) -> io::Result<Self> {
        let replicas = replica::on_disk(&**disk)?;
        let mut inventory =
            Self { quarantined: quarantine::marked(&**disk, replicas.iter().copied())?, ..Self::default() };
        for shard in replicas {
            let last_link =
                |view: tideline_index::View| Ok(ChainLink { number: view.snapshot(), chain: view.digest()? });
            match Index::view_of_files(disk.clone(), &replica::folder(shard)).and_then(last_link) {
                Ok(link) if link.number == Snapshot(0) => {}
                Ok(link) => _ = inventory.checkpoints.insert(shard, link),
                Err(error) if error.code == ErrorCode::CorruptData => {
                    tracing::warn!(%shard, %error, "damaged")
                }
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        for record in records_on(&**disk)?.0 {
            inventory.parts.entry(record.shard()).or_default().insert(record.name());
            inventory.quarantined.extend(record.is_kept().then_some(record.shard()));
        }
        Ok(inventory)
    }

    /// Whether the folder has no replica and no file of parts. It reads no file.
    pub fn is_blank(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list(replica::FOLDER)?.is_empty() && disk.list(parts::FOLDER)?.is_empty())
    }

    /// The shards of which the folder has a checkpoint or a part, apart from the quarantined ones.
    pub fn shards(&self) -> BTreeSet<ShardRef> {
        &self.checkpoints.keys().chain(self.parts.keys()).copied().collect() - &self.quarantined
    }
}
