//! Keeps a node from deleting data on the word of a log that has never heard of it.
//!
//! A replica or a part that the log doesn't name is garbage only if the log continues the history under which
//! it was stored: a drop, a move or an expiry has then made it so. A log that was recovered by force, rolled
//! back or founded anew explains nothing, and may even use the same numbers for other things.
//!
//! So the file `followed` and the commit notes say which history the data folder has followed. If the log doesn't
//! continue it, the node marks all that it has as *unexplained* before it does anything else:
//!
//! ```text
//! shards/12-3/unexplained       a mark, which goes once the replica has matched the log's hash chain
//! shards/12-3/forced            a second mark, if a forced recovery came since: see `replica::rebuild`
//! shards/12-3.4711.kept/        a marked replica that had to make way for another
//! parts/0000000000000007.kept   a file of parts, from which only parts that the log names are read
//! ```
//!
//! Only an operator deletes these. Nothing in them is served, and `kept_purges` erases purged documents from them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Error, Result, Snapshot, Version};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Command, Incarnation, ShardRef};
use tokio::time::sleep;

use crate::kept_purges::{Erasure, Kept};
use crate::parts::{KEPT, kept_files_on};
use crate::{Replication, replica};

const MARK: &str = "unexplained";
/// Says that an operator has given up the writes which the log lacks. Without it they may have been acknowledged,
/// and the shard must not serve without them.
const FORCED: &str = "forced";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Replication {
    /// Marks all replicas and parts as unexplained, unless the log continues the history that they come from.
    /// It must have succeeded, with an up-to-date `cluster_state`, before the node registers.
    pub(crate) async fn compare_disk_with_log(
        &self,
        cluster_state: &ClusterState,
        replicas: &[ShardRef],
    ) -> Result<()> {
        let (followed, lineage) = (self.followed.get(), self.log.lineage());
        let is_continued = self
            .parts()
            .noted()
            .iter()
            .all(|it| (it.cluster, it.lineage) == (cluster_state.cluster_id(), lineage))
            && match &followed {
                Some(followed) => followed.leads_to(lineage, cluster_state, self.me()),
                None => cluster_state.incarnation(self.me()).is_some(),
            };
        let unmarked: Vec<_> =
            replicas.iter().copied().filter(|&shard| !self.is_unexplained(shard)).collect();
        if is_continued
            && unmarked
                .iter()
                .copied()
                .chain(self.parts().shards())
                .all(|shard| cluster_state.may_have_had(shard))
        {
            self.followed.mark_explained();
            return Ok(());
        }
        for shard in unmarked {
            self.mark_unexplained(shard).await?;
        }
        // An earlier force says nothing about the writes that the log has lost since.
        let was_forced = followed.as_ref().is_some_and(|followed| followed.lineage < lineage);
        let (disk, change) = (self.env.disk.clone(), if was_forced { create_mark } else { remove_mark });
        let change_all = move || folders(&*disk)?.try_for_each(|it| change(&*disk, &it, FORCED));
        self.env.blocking(change_all).await.map_err(|error| Error::disk("marking a replica", &error))?;
        let reigns = followed.map(|followed| followed.reigns).unwrap_or_default();
        let kept = self.parts().with_files(move |files| files.keep_all(&reigns)).await;
        kept.map_err(|error| Error::disk("setting parts aside", &error))
    }

    pub(crate) async fn mark_unexplained(&self, shard: ShardRef) -> Result<()> {
        // A crash or an earlier program may have left the second mark on a replica that has served since.
        if !self.is_unexplained(shard) {
            self.change_mark(shard, remove_mark, FORCED).await?;
        }
        self.add_first_mark(shard).await
    }

    async fn add_first_mark(&self, shard: ShardRef) -> Result<()> {
        self.change_mark(shard, create_mark, MARK).await?;
        self.unexplained.send_modify(|marked| _ = marked.insert(shard));
        Ok(())
    }

    /// See [`forced_folders`].
    pub(crate) async fn forced_folders(&self, shard: ShardRef) -> Result<Vec<String>> {
        let disk = self.env.disk.clone();
        let folders = self.env.blocking(move || forced_folders(&*disk, shard)).await;
        folders.map_err(|error| Error::disk("listing unexplained data", &error))
    }

    /// Moves the folder of a closed replica out of the way of a rebuild, and keeps it.
    pub(crate) async fn give_up(&self, shard: ShardRef) -> Result<()> {
        self.change_mark(shard, create_mark, FORCED).await?;
        self.add_first_mark(shard).await?;
        self.set_aside(shard).await
    }

    async fn change_mark(
        &self,
        shard: ShardRef,
        change: fn(&dyn Disk, &str, &str) -> io::Result<()>,
        name: &'static str,
    ) -> Result<()> {
        let disk = self.env.disk.clone();
        let mark = move || change(&*disk, &replica::folder(shard), name);
        self.env.blocking(mark).await.map_err(|error| Error::disk("marking a replica", &error))
    }

    pub(crate) fn is_unexplained(&self, shard: ShardRef) -> bool {
        self.unexplained.borrow().contains(&shard)
    }

    /// Takes the mark off a replica whose content has turned out to be what the log says.
    pub(crate) async fn mark_explained(&self, shard: ShardRef) -> Result<()> {
        let forced = format!("{}/{FORCED}", replica::folder(shard));
        self.unmark_by(shard, move |disk| disk.remove(&forced).and_then(|()| disk.remove(&mark_of(shard))))
            .await
    }

    /// Moves the folder of a closed replica out of the way, if it is unexplained.
    pub(crate) async fn set_aside(&self, shard: ShardRef) -> Result<()> {
        let (folder, tag) = (replica::folder(shard), self.log.cluster_state().position());
        let rename = move |disk: &dyn Disk| {
            match disk.rename(&folder, &format!("{folder}.{tag}{KEPT}")) {
                // An earlier attempt has got this far, or an operator has taken the folder.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                renamed => renamed?,
            }
            disk.sync_folder(replica::FOLDER)
        };
        self.unmark_by(shard, rename).await
    }

    async fn unmark_by(
        &self,
        shard: ShardRef,
        change: impl FnOnce(&dyn Disk) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        if self.is_unexplained(shard) {
            let disk = self.env.disk.clone();
            let changed = self.env.blocking(move || change(&*disk)).await;
            changed.map_err(|error| Error::disk("changing an unexplained replica", &error))?;
            self.unexplained.send_modify(|marked| _ = marked.remove(&shard));
        }
        Ok(())
    }

    /// Tells the operator what is kept, has purges reach it, and tells the log of both, until it has all gone.
    pub(crate) async fn keep_reporting_unexplained(self: Arc<Self>, incarnation: Incarnation) {
        let mut marks = self.unexplained.subscribe();
        let (mut reported, mut erasure) = (Vec::new(), Erasure::default());
        loop {
            marks.mark_unchanged();
            match self.report_unexplained(incarnation, &mut reported, &mut erasure).await {
                Ok(()) if reported.is_empty() => _ = marks.changed().await,
                Ok(()) => {}
                Err(error) => tracing::debug!(%error, "can't report unexplained data"),
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn report_unexplained(
        &self,
        incarnation: Incarnation,
        reported: &mut Vec<String>,
        erasure: &mut Erasure,
    ) -> Result<()> {
        let (disk, marked) = (self.env.disk.clone(), self.unexplained.borrow().clone());
        let list = move || io::Result::Ok((kept_replicas(&*disk, marked)?, kept_files_on(&*disk)?));
        let listed = self.env.blocking(list).await;
        let (mut replicas, (files_of_parts, has_unexplained_parts)) =
            listed.map_err(|error| Error::disk("listing unexplained data", &error))?;
        let paths = Vec::from_iter(replicas.iter().map(|(_, path)| path).chain(&files_of_parts).cloned());
        let has_unexplained = has_unexplained_parts || !replicas.is_empty();
        if has_unexplained && paths != *reported {
            tracing::error!(?paths, "keeping data that the log doesn't explain: see the runbook");
        }
        let keeps = !paths.is_empty();
        *reported = paths;
        // A replica that is still trying to match the log is left to its own task.
        let has_started_all = self.replica_table.borrow().placed_at.is_some();
        let is_in_use = |(shard, path): &mut (ShardRef, String)| {
            !path.ends_with(KEPT) && (!has_started_all || self.replica(*shard).is_some())
        };
        let has_some_in_use = replicas.extract_if(.., is_in_use).count() > 0;
        let (kept, is_below_5) =
            (Kept { replicas, files_of_parts }, self.log.cluster_state().version() < Version::V5);
        if !keeps || is_below_5 && has_unexplained {
            self.tell_log(incarnation, keeps, None).await?;
            self.unreported_purges_after.send_replace(None);
            return Ok(());
        }
        if is_below_5 {
            return self.erase_unconfirmed_below_5(incarnation, kept, erasure).await;
        }
        let is_listed = self.log.cluster_state().node(self.me()).is_some_and(|it| it.keeps_unexplained);
        if !is_listed {
            self.tell_log(incarnation, true, None).await?;
        }
        self.unreported_purges_after.send_replace(None);
        let erased = self.erase_from_kept(kept, erasure).await;
        self.tell_log(incarnation, true, erasure.complete_through().filter(|_| !has_some_in_use)).await?;
        if let Err(error) = erased {
            self.env.failures.report("erase", &error);
            sleep(erasure.next_pause()).await;
        }
        Ok(())
    }

    /// Below version 5 the log can't be told how far the unconfirmed parts are erased. So the replicas report no purge
    /// until it has reached them, and the node says that it keeps something only while that fails.
    async fn erase_unconfirmed_below_5(
        &self,
        incarnation: Incarnation,
        kept: Kept,
        erasure: &mut Erasure,
    ) -> Result<()> {
        self.unreported_purges_after.send_replace(Some(erasure.complete_through().unwrap_or_default()));
        let erased = self.erase_from_kept(kept, erasure).await;
        self.tell_log(incarnation, erased.is_err() || erasure.has_missed_some, None).await?;
        let after = erased.is_ok().then_some(erasure.through);
        self.unreported_purges_after.send_replace(after);
        erased
    }

    async fn tell_log(
        &self,
        incarnation: Incarnation,
        keeps: bool,
        erased_through: Option<Snapshot>,
    ) -> Result<()> {
        let (node, cluster_state) = (self.me(), self.log.cluster_state());
        let known = cluster_state.node(node).map(|it| (it.keeps_unexplained, it.kept_erased_through));
        if known.is_some_and(|known| known != (keeps, erased_through)) {
            self.log.commit(Command::NoteUnexplained { node, incarnation, keeps, erased_through }).await??;
        }
        Ok(())
    }
}

/// The folders of all replicas, also of those that have been set aside.
fn folders(disk: &dyn Disk) -> io::Result<impl Iterator<Item = String> + use<>> {
    let is_replica = |name: &String| {
        let kept = name.split('.').next().filter(|_| name.ends_with(KEPT));
        replica::shard_of(kept.unwrap_or(name)).is_some()
    };
    let names = disk.list(replica::FOLDER)?.into_iter().filter(is_replica);
    Ok(names.map(|name| format!("{}/{name}", replica::FOLDER)))
}

fn create_mark(disk: &dyn Disk, folder: &str, name: &str) -> io::Result<()> {
    disk.create(&format!("{folder}/{name}")).and_then(|_| disk.sync_folder(folder))
}

fn remove_mark(disk: &dyn Disk, folder: &str, name: &str) -> io::Result<()> {
    if !disk.list(folder)?.iter().any(|it| it == name) {
        return Ok(());
    }
    disk.remove(&format!("{folder}/{name}")).and_then(|()| disk.sync_folder(folder))
}

fn mark_of(shard: ShardRef) -> String {
    format!("{}/{MARK}", replica::folder(shard))
}

/// Those of the `replicas` that have the mark.
pub(crate) fn marked(
    disk: &dyn Disk,
    replicas: impl IntoIterator<Item = ShardRef>,
) -> io::Result<BTreeSet<ShardRef>> {
    let with_mark = |shard| match disk.length(&mark_of(shard)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        length => Some(length.map(|_| shard)),
    };
    replicas.into_iter().filter_map(with_mark).collect()
}

/// The shard's folders, in place or set aside, whose later writes an operator has given up.
///
/// There are none if any of its folders has met a log that went back since the last force.
fn forced_folders(disk: &dyn Disk, shard: ShardRef) -> io::Result<Vec<String>> {
    let own = replica::folder(shard);
    let mut forced = Vec::new();
    for folder in folders(disk)?.filter(|folder| folder.split('.').next() == Some(&own)) {
        let names = disk.list(&folder)?;
        let has = |mark| names.iter().any(|name| name == mark);
        match (has(MARK), has(FORCED)) {
            (true, true) => forced.push(folder),
            (true, false) => return Ok(Vec::new()),
            _ => {}
        }
    }
    Ok(forced)
}

/// The folders of the `replicas` that have the mark, and of those that have been set aside.
fn kept_replicas(disk: &dyn Disk, replicas: BTreeSet<ShardRef>) -> io::Result<Vec<(ShardRef, String)>> {
    let mut kept = Vec::from_iter(marked(disk, replicas)?.into_iter().map(|it| (it, replica::folder(it))));
    for name in disk.list(replica::FOLDER)?.into_iter().filter(|name| name.ends_with(KEPT)) {
        let shard = name.split('.').next().and_then(replica::shard_of);
        kept.extend(shard.map(|shard| (shard, format!("{}/{name}", replica::FOLDER))));
    }
    Ok(kept)
}
