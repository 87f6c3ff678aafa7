//! The log and the marks of a node that is not running, as the migration reads and changes them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Command};

use super::raft_snapshot;
pub use super::replay::Replayed;
use super::{Image, JOURNAL, Journal, JournalRecord, SNAPSHOT, copy_aside};
use crate::disks::MarksRecord;
use crate::recovery::Tip;
use crate::types::{Entry, Membership, Vote, members};

/// A copy of a node's log, which can be encoded and taken to another machine.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoppedLog {
    snapshot: Option<Bytes>,
    entries: Vec<Entry>,
    membership: Membership,
    pub tip: Option<Tip>,
    /// The last entry that has been dropped, because the snapshot covers it.
    pub purged: Option<Tip>,
    /// The last entry that the snapshot covers.
    pub compacted: Option<Tip>,
    /// Where the log ended according to the node's marks.
    pub held: Option<Tip>,
    /// The last change of members that the node's marks know to be committed.
    pub founded: Option<Tip>,
    /// False if the log is new or damaged, and so may lack entries that the node has acknowledged.
    pub is_whole: bool,
    pub is_damaged: bool,
}

impl StoppedLog {
    /// It changes no file, even if the log is damaged.
    pub fn read(data: &dyn Disk, marks: &dyn Disk) -> io::Result<Self> {
        let (image, is_intact) = load(data)?;
        let marks = MarksRecord::read(marks)?;
        Ok(Self {
            entries: image.entries(..),
            membership: image.membership(),
            tip: image.last().map(Tip::from),
            purged: image.purged.map(Tip::from),
            compacted: image.snapshot.as_ref().and_then(|it| it.meta.last_log_id).map(Tip::from),
            held: marks.log_end,
            founded: marks.founded,
            is_whole: image.whole,
            is_damaged: !is_intact,
            snapshot: image.snapshot.map(|it| it.snapshot),
        })
    }

    /// One set of voters, or the old set and the new while they are being changed.
    pub fn voter_sets(&self) -> &[BTreeSet<NodeId>] {
        self.membership.get_joint_config()
    }

    pub fn members(&self) -> BTreeSet<NodeId> {
        members(&self.membership)
    }

    /// The entries that have not been dropped, each with its command if it has one.
    pub fn entries(&self) -> impl Iterator<Item = (Tip, Option<Arc<Command>>)> {
        self.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(proposal) => (entry.log_id.into(), Some(proposal.command())),
            _ => (entry.log_id.into(), None),
        })
    }

    /// Applies the entries after the snapshot, committed or not, until the cluster state `is_enough`.
    pub fn replay(&self, is_enough: impl Fn(&ClusterState) -> bool) -> io::Result<Replayed> {
        Replayed::of(self.snapshot.clone(), &self.entries, is_enough)
    }
}

impl Replayed {
    /// Makes this the snapshot of a node's log, once the log's files have been copied to `log/*.{suffix}`.
    /// [`purge_behind_snapshot`] must follow.
    pub fn install(&self, data: &dyn Disk, suffix: &str) -> io::Result<()> {
        copy_aside(data, suffix)?;
        data.replace(SNAPSHOT, &raft_snapshot::seal(&self.meta, &self.contents))
    }
}

/// Whether some start has found the log damaged. It has then kept only what came before the damage.
pub fn was_damaged(data: &dyn Disk) -> bool {
    data.length(&format!("{JOURNAL}.damaged")).is_ok()
}

/// Drops the entries that the log's snapshot covers. Those that follow it stay.
pub fn purge_behind_snapshot(data: &dyn Disk) -> io::Result<()> {
    let (mut image, _) = load(data)?;
    let Some(last) = image.snapshot.as_ref().and_then(|it| it.meta.last_log_id) else { return Ok(()) };
    image.apply(JournalRecord::Purge(last));
    // Raft expects a vote that is no older than the log's last entry.
    if image.vote.is_none_or(|vote| vote.leader_id < last.leader_id) {
        image.vote = Some(Vote::new(last.leader_id.term, last.leader_id.node_id));
    }
    Journal::replace(data, &image.records()).map(drop)
}

fn load(data: &dyn Disk) -> io::Result<(Image, bool)> {
    Image::load(&data.read(JOURNAL)?.unwrap_or_default(), data.read(SNAPSHOT)?)
        .map_err(|error| io::Error::other(format!("a later version of Tideline wrote the log: {error}")))
}
