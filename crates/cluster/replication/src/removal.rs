//! A removed node deletes its replicas and parts, since no purge would reach them.
//!
//! The log removes only a node that holds no replica. So the others have every write on this disk, if the log has the
//! commits that the disk has evidence of. If it lacks one, all is kept for a salvage, and so is the quarantine in any case.

use std::io;
use std::time::Duration;

use tideline_model::Error;
use tideline_runtime::Disk;
use tokio::time::sleep;

use crate::parts::PartFiles;
use crate::{Replicas, quarantine, replica};

const INTERVAL: Duration = Duration::from_secs(1);

impl Replicas {
    /// Returns once this node is surely removed, and the cluster needs nothing that it has.
    pub(crate) async fn until_superfluous(&self) {
        loop {
            sleep(INTERVAL).await;
            if self.log.is_dismissed() {
                let commits = Vec::from_iter(self.part_log.evidence().commits());
                if !commits.is_empty() && self.log.is_surely_removed(commits).await {
                    return;
                }
            }
        }
    }

    /// The replicas' tasks must have ended. It goes on looking, since work that they began may yet leave a file.
    pub(crate) async fn keep_disk_empty(&self) {
        tracing::warn!("this node has been removed, and deletes its replicas");
        self.replica_table.send_modify(|table| table.replicas.clear());
        while self.log.is_dismissed() {
            let disk = self.env.disk.clone();
            let delete = move |parts: &PartFiles| delete_replicas(&*disk).and(parts.delete_all());
            if let Err(error) = self.part_log.parts().with_files(delete).await {
                self.env.failures.report("erase", &Error::disk("deleting a removed node's data", &error));
            }
            sleep(INTERVAL).await;
        }
    }
}

fn delete_replicas(disk: &dyn Disk) -> io::Result<()> {
    let all = replica::on_disk(disk)?;
    let quarantined = quarantine::marked(disk, all.clone())?;
    let mut others = all.into_iter().filter(|shard| !quarantined.contains(shard));
    others.try_for_each(|shard| replica::delete_folder(disk, &replica::folder(shard)))
}
