//! The record of the marks, and the handle that writes it. They survive a wiped or old data disk.
//!
//! The record has three files, which are written at different moments and fail one by one. `founded` must be durable
//! before a change of voters is acknowledged, `held` follows every sync of the log, and `seen` may lag by a second.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::Stored;
use tideline_codec::v1;
use tideline_model::{Lineage, NodeId};
use tideline_runtime::{Disk, Env};
use tideline_state::Moment;

use super::data::Identity;
use super::log_end::LogEndFile;
use super::{value_in, write_value};
use crate::recovery::{Alarm, Tip};
use crate::types::Membership;

const FOUNDED: &str = "founded";
const SEEN: &str = "seen";

pub struct MarksRecord {
    /// The last change of members that the node knows to be committed. A node that has one never founds a cluster,
    /// which keeps voters that have all lost their data from starting a second, empty one.
    pub founded: Option<Tip>,
    /// Where the node's own log ended at its last sync.
    pub log_end: Option<Tip>,
    /// One that is damaged counts as absent, and is soon written again.
    pub seen: Option<Mark>,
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
    /// The nodes that have been removed, so that a node turns them away before it has a cluster state.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed: BTreeSet<NodeId>,
    #[serde(rename = "objection")]
    pub alarm: Option<Alarm>,
}

/// The marks of a running node.
pub struct Marks {
    env: Env,
    disk: Arc<dyn Disk>,
    pub at_start: MarksRecord,
    /// What is durable of [`MarksRecord::founded`].
    founded: Mutex<Option<Tip>>,
    writing_founded: Arc<tokio::sync::Mutex<()>>,
    log_end: Mutex<LogEndFile>,
}

impl Stored for Tip {
    type V1 = v1::log::Tip;
}

impl Stored for Mark {
    type V1 = ();
}

impl MarksRecord {
    pub fn read(marks: &dyn Disk) -> io::Result<Self> {
        Ok(Self {
            // If the file is damaged, its existence still shows that the cluster was founded.
            founded: marks.read(FOUNDED)?.map(|file| value_in(&file).unwrap_or(Tip::FIRST)),
            log_end: LogEndFile::read(marks)?,
            seen: marks.read(SEEN)?.and_then(|file| value_in(&file)),
        })
    }
}

impl Mark {
    pub fn write(&self, marks: &dyn Disk) -> io::Result<()> {
        assert!(self.identity.cluster.is_some(), "a mark must name its cluster");
        write_value(marks, SEEN, self)
    }
}

impl Marks {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> io::Result<Arc<Self>> {
        let source = disk.clone();
        let at_start = env.blocking(move || MarksRecord::read(&*source)).await?;
        let (founded, log_end) = (Mutex::new(at_start.founded), Mutex::new(LogEndFile::new(disk.clone())));
        Ok(Arc::new(Self {
            env: env.clone(),
            disk,
            at_start,
            founded,
            writing_founded: Arc::default(),
            log_end,
        }))
    }

    pub fn founded(&self) -> Option<Tip> {
        *self.founded.lock()
    }

    /// Records a committed change of members, and returns once it or a later one is durable.
    pub async fn raise_founded(self: &Arc<Self>, tip: Tip) -> io::Result<()> {
        if self.founded() >= Some(tip) {
            return Ok(());
        }
        // The guard moves into the blocking work. That work may go on after this call is dropped, and must
        // not overwrite the result of a later call.
        let (guard, marks) = (self.writing_founded.clone().lock_owned().await, self.clone());
        let write = move || {
            let _guard = guard;
            let tip = marks.founded().map_or(tip, |saved| saved.max(tip));
            write_value(&*marks.disk, FOUNDED, &tip)?;
            *marks.founded.lock() = Some(tip);
            Ok(())
        };
        self.env.blocking(write).await
    }

    pub async fn save_seen(&self, mark: Mark) -> io::Result<()> {
        let disk = self.disk.clone();
        self.env.blocking(move || mark.write(&*disk)).await
    }

    /// It blocks on the disk. The journal must have been synced up to `tip`.
    pub fn note_log_end(&self, tip: Tip) -> io::Result<()> {
        self.log_end.lock().note(tip)
    }
}
