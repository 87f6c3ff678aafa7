//! Keeps the damaged files of a lost shard while an archive fills their replica again, as `shards/12-3.damaged.kept`.
//!
//! They may be all that is left of writes that the archive lacks, and a salvage reads them if the fault passes. They are
//! of the log's own history, so they are worthless once the replica has matched the log, and are deleted before it
//! serves. No purge needs to reach them, since the replica reports none until then.

use std::io;

use tideline_model::{Result, Snapshot};
use tideline_runtime::Disk;
use tideline_state::ShardRef;

use super::{Quarantine, folders, unused_kept_path};
use crate::replica;

pub(super) const DAMAGED: &str = ".damaged.kept";

impl Quarantine {
    /// Moves the damaged folder of a closed replica out of the way of a new one.
    pub async fn set_damaged_aside(&self, shard: ShardRef) -> Result<()> {
        if self.holds(shard) {
            return self.give_up(shard).await;
        }
        let set_aside = |disk: &dyn Disk, folder: &str| {
            let aside = format!("{folder}{DAMAGED}");
            if !disk.list(&aside)?.is_empty() {
                // The files of an earlier restore of the shard have been damaged too, before they could serve.
                return replica::delete_folder(disk, folder);
            }
            match disk.rename(folder, &aside) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                renamed => renamed.and_then(|()| disk.sync_folder(replica::FOLDER)),
            }
        };
        self.change(shard, set_aside).await
    }

    /// The replica must have matched the log, or must no longer be wanted here.
    pub async fn delete_damaged(&self, shard: ShardRef) -> Result<()> {
        let delete = |disk: &dyn Disk, folder: &str| {
            let aside = format!("{folder}{DAMAGED}");
            if disk.list(&aside)?.is_empty() { Ok(()) } else { replica::delete_folder(disk, &aside) }
        };
        self.change(shard, delete).await
    }
}

/// Adds the shards of which only damaged files are left to the `replicas`, so that a task sees to them.
pub(crate) fn with_damaged(disk: &dyn Disk, mut replicas: Vec<ShardRef>) -> io::Result<Vec<ShardRef>> {
    for (shard, _) in folders(disk)?.into_iter().filter(|(_, path)| path.ends_with(DAMAGED)) {
        replicas.extend((!replicas.contains(&shard)).then_some(shard));
    }
    Ok(replicas)
}

/// Quarantines all damaged files, since the log that the node has just met may lack some of their writes.
pub(super) fn keep_for_good(disk: &dyn Disk, tag: Snapshot) -> io::Result<()> {
    for (shard, path) in folders(disk)?.into_iter().filter(|(_, path)| path.ends_with(DAMAGED)) {
        disk.rename(&path, &unused_kept_path(disk, &replica::folder(shard), tag)?)?;
        disk.sync_folder(replica::FOLDER)?;
    }
    Ok(())
}
