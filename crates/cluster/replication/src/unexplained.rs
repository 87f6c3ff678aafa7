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
//! shards/12-3.4711.kept/        a marked replica that had to make way for another
//! parts/0000000000000007.kept   a file of parts, from which only parts that the log names are read
//! ```
//!
//! Only an operator deletes these. Nothing in them is served, and no purge reaches them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, Lineage, NodeId, Result, Snapshot, Version};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Command, Incarnation, Reign, ShardRef};
use tokio::time::sleep;

use crate::parts::KEPT;
use crate::{Replication, parts, replica};

const FOLLOWED: &str = "followed";
const MARK: &str = "unexplained";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A point in the history of a log. It is stored after the hash of its encoding.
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
}

impl Followed {
    /// Returns `None` if the file is damaged or absent, as it is in the folder of an earlier program.
    fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let file = match disk.read(FOLLOWED) {
            Err(error) if !tideline_runtime::is_shortage(&error) => None,
            file => file?,
        };
        let decode = |file: &[u8]| {
            let (_, content) = file.split_first_chunk().filter(|(sum, rest)| Digest::of(rest).0 == **sum)?;
            tideline_codec::decode(content).ok()
        };
        Ok(file.and_then(|file| decode(&file)))
    }

    fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let content = tideline_codec::encode(self);
        disk.replace(FOLLOWED, &[&Digest::of(&content).0, &content[..]].concat())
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
        let is_continued = match followed.map_err(|error| Error::disk(FOLLOWED, &error))? {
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
        self.parts().keep_all().await.map_err(|error| Error::disk("setting parts aside", &error))
    }

    pub(crate) async fn mark_unexplained(&self, shard: ShardRef) -> Result<()> {
        let disk = self.env.disk.clone();
        let mark =
            move || disk.create(&mark_of(shard)).and_then(|_| disk.sync_folder(&replica::folder(shard)));
        self.env.blocking(mark).await.map_err(|error| Error::disk("marking a replica", &error))?;
        self.unexplained.send_modify(|marked| _ = marked.insert(shard));
        Ok(())
    }

    pub(crate) fn is_unexplained(&self, shard: ShardRef) -> bool {
        self.unexplained.borrow().contains(&shard)
    }

    /// Takes the mark off a replica whose content has turned out to be what the log says.
    pub(crate) async fn mark_explained(&self, shard: ShardRef) -> Result<()> {
        self.unmark_by(shard, move |disk| disk.remove(&mark_of(shard))).await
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
            let cluster_state = self.log.cluster_state();
            let followed = Followed {
                lineage: self.log.lineage(),
                position: cluster_state.position(),
                reign: cluster_state.moment().reign,
                placed_at: cluster_state.placed_at(),
                version: cluster_state.version(),
                incarnation,
                nonce,
            };
            if recorded != Some(followed) {
                let disk = self.env.disk.clone();
                match self.env.blocking(move || followed.write(&*disk)).await {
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
            self.log.commit(Command::NoteUnexplained { node, incarnation, keeps }).await??;
        }
        Ok(())
    }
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

fn kept_paths(disk: &dyn Disk, replicas: BTreeSet<ShardRef>) -> io::Result<Vec<String>> {
    let mut paths: Vec<String> = marked(disk, replicas)?.into_iter().map(replica::folder).collect();
    for folder in [replica::FOLDER, parts::FOLDER] {
        let names = disk.list(folder)?.into_iter().filter(|name| name.ends_with(KEPT));
        paths.extend(names.map(|name| format!("{folder}/{name}")));
    }
    Ok(paths)
}
