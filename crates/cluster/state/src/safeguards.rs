//! What stays suspended after a forced recovery. The log may have lost holds, revocations and purges, and can't know
//! which. So an admin makes them again, and then confirms each kind for the new lineage. It may also have given
//! out snapshots, so their numbers are skipped.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tideline_model::{Lineage, NodeId, Snapshot, Version};

use crate::command::NewLineage;
use crate::{ClusterState, Collection, Command, LeaderEpoch, Safeguard, SnapshotRange};

impl ClusterState {
    /// Where a force or a restore draws the position at which the log goes on. Up to release 0.8.0 it took that from
    /// the time of day, which stays below this. An archive may have any number up to the end.
    pub const DRAWN_POSITIONS: Range<Snapshot> = Snapshot(1 << 48)..Snapshot(1 << 50);

    /// Whether this log goes on from a drawn position, so that no other history has its next numbers.
    pub fn has_drawn(&self) -> bool {
        self.position >= Self::DRAWN_POSITIONS.start
    }

    /// Whether a recovery has been forced since the last confirmation. `lineage` is that of this state's log.
    ///
    /// A log from before version 6 doesn't say how old its forces are. So each counts until a leader has recorded it as new, or
    /// the version has risen. Such a cluster serves nothing before that anyway.
    pub fn awaits_confirmation(&self, safeguard: Safeguard, lineage: Lineage) -> bool {
        let unrecorded = (self.version < Version::V6).then_some(Lineage::default());
        self.confirmed.get(&safeguard).copied().or(unrecorded).is_some_and(|confirmed| confirmed < lineage)
    }

    /// A cluster that has just risen to version 6 has no confirmations. Its leader makes the first, since a force from
    /// long ago must not stop an upgrade.
    pub fn unrecorded_safeguards(&self) -> impl Iterator<Item = Safeguard> {
        Safeguard::ALL
            .into_iter()
            .filter(|it| self.version >= Version::V6 && !self.confirmed.contains_key(it))
    }

    /// The command with which a leader of this lineage begins. It tells `beyond` how many lineages may have been lost,
    /// since the lost stretch may have had forces of its own. A log from before version 6 doesn't record its forces, so there one
    /// counts only if the leader's command `is_first` of its lineage.
    pub fn opening(
        &self,
        leader_epoch: LeaderEpoch,
        (lineage, is_first): (Lineage, bool),
        beyond: impl FnOnce(u32) -> Snapshot,
    ) -> Command {
        let is_forced = self.confirmed.get(&Safeguard::Access).map_or(is_first, |&it| it < lineage);
        if !is_forced || lineage <= self.last_begun() {
            return Command::BeginLeaderEpoch(leader_epoch);
        }
        let after = beyond(lineage.0 - self.last_begun().0);
        Command::BeginLineage(leader_epoch, NewLineage { lineage, after })
    }

    pub(crate) fn begin_lineage(
        &mut self,
        at: Snapshot,
        leader_epoch: LeaderEpoch,
        NewLineage { lineage, after }: NewLineage,
    ) -> Snapshot {
        let first = Snapshot(self.position.0 + 1);
        let effective = self.begin_leader_epoch(at, leader_epoch);
        if effective == at && lineage > self.last_begun() {
            Arc::make_mut(&mut self.given_up).insert(lineage, (first, after.max(at)));
            self.skip_past(at, after);
            self.suspect_all_disks(at);
            if !self.confirmed.contains_key(&Safeguard::Access) {
                self.confirmed = Safeguard::ALL.map(|it| (it, Lineage(lineage.0 - 1))).into();
            }
        }
        effective
    }

    /// The lost stretch may have given any node any shard. So each owes the later purges, until it says that it keeps nothing.
    fn suspect_all_disks(&mut self, at: Snapshot) {
        let nodes = Arc::make_mut(&mut self.nodes).values_mut();
        for node in nodes.filter(|it| it.may_hold_replicas() && !it.keeps_unexplained).map(Arc::make_mut) {
            (node.keeps_unexplained, node.kept_erased_through) = (true, Some(at));
        }
    }

    /// The positions that forces have given up.
    pub fn all_given_up(&self) -> impl Iterator<Item = SnapshotRange> {
        self.given_up.values().copied()
    }

    /// The same, but for those which a restore from a lost stretch has brought back.
    pub fn given_up_for(&self, collection: &Collection) -> impl Iterator<Item = SnapshotRange> {
        let restored = collection.origin.as_ref().map(|origin| origin.through);
        let rest = move |&(first, last): &SnapshotRange| match restored {
            Some(through) if (first..=last).contains(&through) => (Snapshot(through.0 + 1), last),
            _ => (first, last),
        };
        self.given_up.values().map(rest).filter(|(first, last)| first <= last)
    }

    /// Where the first lost stretch began. Nodes that the log doesn't know may owe the purges from there on.
    pub fn first_forced_at(&self) -> Option<Snapshot> {
        self.given_up.values().next().map(|&(first, _)| first)
    }

    /// The nodes that some node remembers, and that have neither joined nor been removed in this forced log.
    pub fn forgotten_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.forgotten_nodes.iter().copied().filter(|&id| self.may_have_forgotten(id))
    }

    /// Those of the nodes that [`Command::NoteForgotten`] would add to [`Self::forgotten_nodes`].
    pub fn unreported_among(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
        nodes.filter(|&id| self.may_have_forgotten(id) && !self.forgotten_nodes.contains(&id)).collect()
    }

    pub(crate) fn note_forgotten(&mut self, at: Snapshot, nodes: &BTreeSet<NodeId>) -> Snapshot {
        let unreported = self.unreported_among(nodes.iter().copied());
        if unreported.is_empty() {
            return self.position;
        }
        Arc::make_mut(&mut self.forgotten_nodes).extend(unreported);
        at
    }

    fn may_have_forgotten(&self, id: NodeId) -> bool {
        self.first_forced_at().is_some() && self.node(id).is_none() && !self.has_removed(id)
    }

    fn last_begun(&self) -> Lineage {
        self.given_up.keys().next_back().copied().unwrap_or_default()
    }

    pub(crate) fn confirm(&mut self, at: Snapshot, safeguard: Safeguard, lineage: Lineage) -> Snapshot {
        if self.confirmed.get(&safeguard) >= Some(&lineage) {
            return self.position;
        }
        self.confirmed.insert(safeguard, lineage);
        at
    }
}
