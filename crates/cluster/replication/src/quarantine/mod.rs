//! The quarantine: replicas and parts that the log doesn't explain, and that the node must therefore not delete.
//!
//! A log that was recovered by force, rolled back or founded anew has never heard of some of the node's data, which
//! may be all that is left of acknowledged writes. If that is the [verdict](tideline_consensus::disks::judge) at a
//! start, the node quarantines all that it has before it does anything else:
//!
//! ```text
//! shards/12-3/unexplained       a marker, which goes once the replica has matched the log's hash chain
//!                               and holds the lineage that the replica comes from, in decimal
//! shards/12-3/forced            a second marker, if a forced recovery came since: see `replica::rebuild`
//! shards/12-3.4711.kept/        a quarantined replica that was set aside, to make way for another
//! parts/0000000000000007.kept   a file of parts, from which only parts that the log names are read
//! ```
//!
//! Only an operator deletes these, by hand or by dropping their collection, and nothing in them is served. `purges`
//! erases purged documents from them, and `report` tells the operator and the log. `unconfirmed` adds the doubtful
//! parts from before cluster version 5. `damaged` keeps the files of a lost shard while it is being restored.

mod damaged;
pub(crate) mod erased;
mod purges;
mod report;
mod unconfirmed;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tideline_consensus::Log;
use tideline_model::{Error, Lineage, Result, Snapshot};
use tideline_runtime::{Disk, Env};
use tideline_state::ShardRef;
use tokio::sync::{Mutex, watch};

pub(crate) use self::damaged::with_damaged;
use crate::parts::KEPT;
use crate::{followed, replica};

const UNEXPLAINED: &str = "unexplained";
/// Says that an operator has given up the writes which the log lacks. Without it they may have been acknowledged,
/// and the shard must not serve without them.
const FORCED: &str = "forced";

/// The quarantined folders of replicas. The log of parts looks after its own files.
pub(crate) struct Quarantine {
    env: Env,
    log: Arc<Log>,
    /// The quarantined replicas that have not been set aside. It changes only after the disk has.
    in_place: watch::Sender<BTreeSet<ShardRef>>,
    /// Held while a quarantined replica is opened, or has purged documents erased.
    pub turn: Mutex<()>,
}

impl Quarantine {
    pub fn new(env: Env, log: Arc<Log>) -> Self {
        Self { env, log, in_place: watch::Sender::default(), turn: Mutex::default() }
    }

    /// Takes over what [`marked`] has found at the start.
    pub fn resume(&self, marked: BTreeSet<ShardRef>) {
        self.in_place.send_replace(marked);
    }

    /// Whether the replica's own folder is quarantined.
    pub fn holds(&self, shard: ShardRef) -> bool {
        self.in_place.borrow().contains(&shard)
    }

    pub async fn add(&self, shard: ShardRef) -> Result<()> {
        // A crash or an earlier program may have left the second marker on a replica that has served since.
        if !self.holds(shard) {
            self.change(shard, |disk, folder| remove_marker(disk, folder, FORCED)).await?;
        }
        self.mark(shard).await
    }

    /// Records whether the log that the node has just met began with a forced recovery. This applies to all folders,
    /// since an earlier force says nothing about the writes that the log has lost since.
    pub async fn set_forced(&self, was_forced: bool) -> Result<()> {
        let (disk, change) = (self.env.disk.clone(), if was_forced { create_marker } else { remove_marker });
        let tag = self.log.cluster_state().position();
        let change_all = move || {
            damaged::keep_for_good(&*disk, tag)?;
            folders(&*disk)?.iter().try_for_each(|(_, folder)| change(&*disk, folder, FORCED))
        };
        self.env.blocking(change_all).await.map_err(|error| Error::disk("quarantining replicas", &error))
    }

    /// Releases a replica whose content has turned out to be what the log says.
    pub async fn release(&self, shard: ShardRef) -> Result<()> {
        let remove = |disk: &dyn Disk, folder: &str| {
            [FORCED, UNEXPLAINED]
                .into_iter()
                .try_for_each(|marker| disk.remove(&format!("{folder}/{marker}")))
        };
        self.vacate(shard, remove).await
    }

    /// Moves the folder of a closed replica out of the way, if it is quarantined.
    pub async fn set_aside(&self, shard: ShardRef) -> Result<()> {
        let tag = self.log.cluster_state().position();
        let rename = move |disk: &dyn Disk, folder: &str| {
            match disk.rename(folder, &unused_kept_path(disk, folder, tag)?) {
                // An earlier attempt has got this far, or an operator has taken the folder.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                renamed => renamed?,
            }
            disk.sync_folder(replica::FOLDER)
        };
        self.vacate(shard, rename).await
    }

    /// Moves the folder of a closed replica out of the way of a new one, whether or not it is quarantined yet.
    pub async fn give_up(&self, shard: ShardRef) -> Result<()> {
        self.change(shard, |disk, folder| create_marker(disk, folder, FORCED)).await?;
        self.mark(shard).await?;
        self.set_aside(shard).await
    }

    /// The shard's folders, in place or set aside, whose later writes an operator has given up.
    ///
    /// There are none if any of its folders has met a log that went back since the last force.
    pub async fn forced_folders(&self, shard: ShardRef) -> Result<Vec<String>> {
        let disk = self.env.disk.clone();
        let list = move || {
            let mut forced = Vec::new();
            for (_, folder) in folders(&*disk)?.into_iter().filter(|&(of, _)| of == shard) {
                let names = disk.list(&folder)?;
                match [UNEXPLAINED, FORCED].map(|marker| names.iter().any(|name| name == marker)) {
                    [true, true] => forced.push(folder),
                    [true, false] => return Ok(Vec::new()),
                    [false, _] => {}
                }
            }
            Ok(forced)
        };
        self.env.blocking(list).await.map_err(|error| Error::disk("listing quarantined data", &error))
    }

    /// The shards of which the node has any folder.
    pub async fn shards_on_disk(&self) -> Result<BTreeSet<ShardRef>> {
        let disk = self.env.disk.clone();
        let list = move || Ok(folders(&*disk)?.into_iter().map(|(shard, _)| shard).collect());
        self.env.blocking(list).await.map_err(|error| Error::disk("listing replicas", &error))
    }

    async fn mark(&self, shard: ShardRef) -> Result<()> {
        self.change(shard, mark_unexplained).await?;
        self.in_place.send_modify(|shards| _ = shards.insert(shard));
        Ok(())
    }

    /// If the replica's own folder is quarantined, makes a `change` after which it no longer is.
    async fn vacate(
        &self,
        shard: ShardRef,
        change: impl FnOnce(&dyn Disk, &str) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        if self.holds(shard) {
            self.change(shard, change).await?;
            self.in_place.send_modify(|shards| _ = shards.remove(&shard));
        }
        Ok(())
    }

    async fn change(
        &self,
        shard: ShardRef,
        change: impl FnOnce(&dyn Disk, &str) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let disk = self.env.disk.clone();
        let changed = self.env.blocking(move || change(&*disk, &replica::folder(shard))).await;
        changed.map_err(|error| Error::disk("changing a quarantined replica", &error))
    }
}

/// The folders of all replicas, also of those that have been set aside.
pub(crate) fn folders(disk: &dyn Disk) -> io::Result<Vec<(ShardRef, String)>> {
    let with_shard = |name: String| {
        let own_name = name.split('.').next().filter(|_| name.ends_with(KEPT)).unwrap_or(&name);
        Some((replica::shard_of(own_name)?, format!("{}/{name}", replica::FOLDER)))
    };
    Ok(disk.list(replica::FOLDER)?.into_iter().filter_map(with_shard).collect())
}

/// Those of the `replicas` whose own folders are quarantined.
pub(crate) fn marked(
    disk: &dyn Disk,
    replicas: impl IntoIterator<Item = ShardRef>,
) -> io::Result<BTreeSet<ShardRef>> {
    let with_marker = |shard| match disk.length(&format!("{}/{UNEXPLAINED}", replica::folder(shard))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        length => Some(length.map(|_| shard)),
    };
    replicas.into_iter().filter_map(with_marker).collect()
}

/// Where to set a folder aside. The log may not have moved since the last one of this shard was.
fn unused_kept_path(disk: &dyn Disk, folder: &str, Snapshot(position): Snapshot) -> io::Result<String> {
    let taken = BTreeSet::from_iter(folders(disk)?.into_iter().map(|(_, path)| path));
    let mut paths = (position..).map(|tag| format!("{folder}.{tag}{KEPT}"));
    Ok(paths.find(|path| !taken.contains(path)).expect("there are more numbers than folders"))
}

/// The lineage that the node followed when it quarantined the folder, if the marker says so.
pub(crate) fn lineage_of(disk: &dyn Disk, folder: &str) -> Option<Lineage> {
    let content = disk.read(&format!("{folder}/{UNEXPLAINED}")).ok()??;
    str::from_utf8(&content).ok()?.parse().ok().map(Lineage)
}

/// Only a salvage reads the lineage, so a disk that has no room for it stops no start.
fn mark_unexplained(disk: &dyn Disk, folder: &str) -> io::Result<()> {
    let followed = || Some(followed::read(disk).ok()??.lineage);
    let lineage = lineage_of(disk, folder).or_else(followed);
    let mut marker = disk.create(&format!("{folder}/{UNEXPLAINED}"))?;
    if let Some(Lineage(lineage)) = lineage {
        _ = marker.append(lineage.to_string().as_bytes()).and_then(|()| marker.sync());
    }
    disk.sync_folder(folder)
}

fn create_marker(disk: &dyn Disk, folder: &str, name: &str) -> io::Result<()> {
    disk.create(&format!("{folder}/{name}")).and_then(|_| disk.sync_folder(folder))
}

fn remove_marker(disk: &dyn Disk, folder: &str, name: &str) -> io::Result<()> {
    if !disk.list(folder)?.iter().any(|it| it == name) {
        return Ok(());
    }
    disk.remove(&format!("{folder}/{name}")).and_then(|()| disk.sync_folder(folder))
}
