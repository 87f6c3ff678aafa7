//! Keeps a node from deleting data on the word of a log that has never heard of it.
//!
//! A replica or a part that the log doesn't name is garbage only if the log continues the history under which
//! it was stored: a drop, a move or an expiry has then made it so. A log that was recovered by force, rolled
//! back or founded anew explains nothing, and may even use the same numbers for other things.
//!
//! So the file `followed` says which history the data folder has followed. If the log doesn't continue it,
//! the node marks all that it has as *unexplained* before it does anything else:
//!
//! ```text
//! shards/12-3/unexplained       a mark, which goes once the replica has matched the log's hash chain
//! shards/12-3/forced            a second mark, if a forced recovery came since: see `replica::rebuild`
//! shards/12-3.4711.kept/        a marked replica that had to make way for another
//! parts/0000000000000007.kept   a file of parts, from which only parts that the log names are read
//! shards/12-3/elder             a mark on a replica that had saved writes before any file of parts was kept
//! ```
//!
//! Only an operator deletes these. Nothing in them is served, and no purge reaches them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_index::ShardStore as Index;
use tideline_model::{Error, Lineage, NodeId, Result, Snapshot, Version};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Command, Incarnation, Reign, ShardRef};
use tokio::time::sleep;

use crate::parts::{KEPT, Settled};
use crate::{Replication, parts, replica, sealed, unclaimed};

const ELDER: &str = "elder";
const FOLLOWED: &str = "followed";
const MARK: &str = "unexplained";
/// Says that an operator has given up the writes which the log lacks. Without it they may have been acknowledged,
/// and the shard must not serve without them.
const FORCED: &str = "forced";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A point in the history of a log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Followed {
    lineage: Lineage,
    position: Snapshot,
    /// The reign at `position`. It shows the history even when the log has long forgotten the node's start.
    reign: Option<Reign>,
    /// A log that was rolled back soon passes `position` again, but this only once a replica is placed anew.
    placed_at: Snapshot,
    version: Version,
    /// The node's start, and the random number that it registered with, which no other history has.
    incarnation: Incarnation,
    nonce: u64,
    /// Which parts that history had decided on by `position`.
    #[serde(default)]
    settled: Settled,
}

impl Followed {
    /// Returns `None` if the file is damaged or absent, as it is in the folder of an earlier program.
    fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        sealed::read(disk, FOLLOWED)
    }

    fn leads_to(&self, lineage: Lineage, cluster_state: &ClusterState, me: NodeId) -> bool {
        let reign = cluster_state.moment_at(self.position).and_then(|moment| moment.reign);
        let is_same_reign = reign.is_some() && reign == self.reign;
        let is_other_reign = reign.zip(self.reign).is_some_and(|(theirs, own)| theirs != own);
        // Only later starts make the log forget one, and before version 4 a single one does. The reign alone is no
        // proof if the state is from release 0.3, where an election may have taken the registration's position.
        let is_forgotten = (self.version < Version::V4 || is_same_reign)
            && cluster_state.incarnation(me) > Some(self.incarnation);
        let knows_start =
            is_forgotten || cluster_state.node(me).is_some_and(|it| it.started_with(self.nonce));
        let is_as_far =
            self.position <= cluster_state.position() && self.placed_at <= cluster_state.placed_at();
        knows_start && is_as_far && !is_other_reign && self.lineage == lineage
    }
}

impl Replication {
    /// Marks all replicas and parts as unexplained, unless the log continues the history that they come from.
    /// It must have succeeded, with an up-to-date `cluster_state`, before the node registers.
    pub(crate) async fn compare_disk_with_log(
        &self,
        cluster_state: &ClusterState,
        replicas: &[ShardRef],
    ) -> Result<()> {
        let disk = self.env.disk.clone();
        let followed = self.env.blocking(move || Followed::read(&*disk)).await;
        let followed = followed.map_err(|error| Error::disk(FOLLOWED, &error))?;
        let is_continued = match followed {
            Some(followed) => followed.leads_to(self.log.lineage(), cluster_state, self.me()),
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
            return Ok(());
        }
        for shard in unmarked {
            self.mark_unexplained(shard).await?;
        }
        // An earlier force says nothing about the writes that the log has lost since.
        let was_forced = followed.is_some_and(|followed| followed.lineage < self.log.lineage());
        let (disk, change) = (self.env.disk.clone(), if was_forced { create_mark } else { remove_mark });
        let change_all = move || folders(&*disk)?.try_for_each(|it| change(&*disk, &it, FORCED));
        self.env.blocking(change_all).await.map_err(|error| Error::disk("marking a replica", &error))?;
        self.parts().keep_all().await.map_err(|error| Error::disk("setting parts aside", &error))
    }

    /// Finds the parts whose writes the log may have lost after `followed` was last written. The cluster state
    /// must include this start's registration, so that it has every commit of them that there will ever be.
    pub(crate) async fn hold_unclaimed(&self) -> io::Result<()> {
        let disk = self.env.disk.clone();
        let read = move || io::Result::Ok((Followed::read(&*disk)?, unclaimed::read(&*disk)?));
        let (followed, earlier) = self.env.blocking(read).await?;
        let cluster_state = self.log.cluster_state();
        // A leader loses none of its own commits.
        let reign = followed.and_then(|followed| followed.reign);
        let may_have_gone_back = reign.is_none() || reign != cluster_state.moment().reign;
        let settled = followed.map(|followed| followed.settled).unwrap_or_default();
        self.parts().hold_unclaimed(earlier, settled, may_have_gone_back, cluster_state).await;
        Ok(())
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
        let mark = move || {
            let folder = replica::folder(shard);
            if name == MARK {
                mark_if_elder(&disk, &folder)?;
            }
            change(&*disk, &folder, name)
        };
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

    /// Keeps `followed` up to date. Nothing waits for that, so that a full disk stops no search. A file that
    /// is out of date after a forced recovery only makes the next start keep more. But a log that goes back no
    /// further than the file goes unnoticed, so every change is recorded at the next check.
    pub(crate) async fn keep_recording_history(self: Arc<Self>, incarnation: Incarnation, nonce: u64) {
        let mut recorded = None;
        loop {
            // This comes first, so that the cluster state is no older than what it rests on.
            let settled = self.parts().settled();
            let cluster_state = self.log.cluster_state();
            let followed = Followed {
                lineage: self.log.lineage(),
                position: cluster_state.position(),
                reign: cluster_state.moment().reign,
                placed_at: cluster_state.placed_at(),
                version: cluster_state.version(),
                incarnation,
                nonce,
                settled,
            };
            // The unclaimed parts count as settled, so their list must be on the disk first.
            if self.list_unclaimed().await && recorded != Some(followed) {
                let disk = self.env.disk.clone();
                match self.env.blocking(move || sealed::write(&*disk, FOLLOWED, &followed)).await {
                    Ok(()) => recorded = Some(followed),
                    Err(error) => tracing::debug!(%error, "can't record how far the log was followed"),
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Tells the operator what is kept, and tells the log whether anything is, until it has all gone.
    pub(crate) async fn keep_reporting_unexplained(self: Arc<Self>, incarnation: Incarnation) {
        let mut marks = self.unexplained.subscribe();
        let mut reported = Vec::new();
        loop {
            marks.mark_unchanged();
            match self.report_unexplained(incarnation, &mut reported).await {
                Ok(()) if reported.is_empty() => _ = marks.changed().await,
                Ok(()) => {}
                Err(error) => tracing::debug!(%error, "can't report unexplained data"),
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn report_unexplained(&self, incarnation: Incarnation, reported: &mut Vec<String>) -> Result<()> {
        let disk = self.env.disk.clone();
        let marked = self.unexplained.borrow().clone();
        let paths = self.env.blocking(move || kept_paths(&*disk, marked)).await;
        let paths = paths.map_err(|error| Error::disk("listing unexplained data", &error))?;
        let keeps = !paths.is_empty();
        if keeps && paths != *reported {
            tracing::error!(?paths, "keeping data that the log doesn't explain: see the runbook");
        }
        *reported = paths;
        let (node, cluster_state) = (self.me(), self.log.cluster_state());
        let is_news = cluster_state.node(node).is_some_and(|it| it.keeps_unexplained != keeps);
        if is_news && cluster_state.version() >= Version::V4 {
            self.log
                .commit(Command::NoteUnexplained { node, incarnation, keeps, erased_through: None })
                .await??;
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

/// Notes that a replica is older than all kept parts, if it is. A part names only a collection's number, which a log
/// that went back may give again. So nothing else tells a salvage that the parts are of the same collection.
fn mark_if_elder(disk: &Arc<dyn Disk>, folder: &str) -> io::Result<()> {
    let keeps_parts = disk.list(parts::FOLDER)?.iter().any(|name| name.ends_with(KEPT));
    // A replica without writes would match any collection's hash chain.
    if !keeps_parts && Index::has_saved_writes(disk.clone(), folder).unwrap_or(false) {
        disk.create(&format!("{folder}/{ELDER}"))?;
    }
    Ok(())
}

/// Whether the replica in this folder had saved writes before its node kept any parts.
pub(crate) fn is_elder(disk: &dyn Disk, folder: &str) -> bool {
    disk.length(&format!("{folder}/{ELDER}")).is_ok()
}

/// The lineage and the reign of the log that the data folder last followed, as far as it says.
pub(crate) fn history_of(disk: &dyn Disk) -> io::Result<(Option<Lineage>, Option<Reign>)> {
    Ok(Followed::read(disk)?.map_or((None, None), |followed| (Some(followed.lineage), followed.reign)))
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

fn kept_paths(disk: &dyn Disk, replicas: BTreeSet<ShardRef>) -> io::Result<Vec<String>> {
    let mut paths: Vec<String> = marked(disk, replicas)?.into_iter().map(replica::folder).collect();
    for folder in [replica::FOLDER, parts::FOLDER] {
        let names = disk.list(folder)?.into_iter().filter(|name| name.ends_with(KEPT));
        paths.extend(names.map(|name| format!("{folder}/{name}")));
    }
    Ok(paths)
}
