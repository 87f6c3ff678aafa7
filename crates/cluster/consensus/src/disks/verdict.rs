//! The one function that decides what a node may do with its disks. It does no IO.
//!
//! A node asks three times, as it learns more:
//!
//! | it has heard | if | verdict |
//! |---|---|---|
//! | nothing | A disk is another node's, the disks are of two clusters, or the log names none. | refuse |
//! | | Otherwise. | recover |
//! | the voters | Raft would take entries of the log for committed that the voters have given up. | quarantine |
//! | | Otherwise. | recover |
//! | the leader | The log lacks a commit of its own lineage that the node has evidence of. | refuse |
//! | | The log doesn't continue the history that the replicas come from. | quarantine |
//! | | Otherwise. | serve |

use std::fmt;

use tideline_model::{Lineage, NodeId, Snapshot, Version};
use tideline_state::{ClusterId, ClusterState};

use super::data::{DataRecord, Followed, LogRecord, ReplicasRecord};
use super::marks::Mark;
use crate::recovery::{Alarm, RecoveryTarget, Tip};

/// What a node has heard from its cluster.
#[derive(Clone, Copy)]
pub enum Heard<'a> {
    Nothing,
    /// The node's recovery has ended with this target.
    Voters(RecoveryTarget),
    /// A leader that a majority has confirmed, and that therefore has every committed command.
    Leader {
        lineage: Lineage,
        /// The node's cluster state, which has caught up with the leader's.
        state: &'a ClusterState,
        /// The leader's position.
        head: Snapshot,
        /// The node's position before the leader was confirmed.
        asked_at: Snapshot,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskVerdict {
    /// The log continues all that the disks hold.
    Serve,
    /// Nothing speaks against the disks, but the node must hear more before it serves.
    Recover,
    /// The data is of another history. It is set aside and never deleted, and the node goes on without it.
    Quarantine {
        /// Whether an operator has given that history up, by forcing a recovery.
        was_forced: bool,
    },
    /// The node serves nothing, and keeps its data as it is, until an operator steps in.
    Refuse(Refusal),
}

/// Why a node needs an operator. It is shown as what the node is waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    DataOf(NodeId),
    MarksOf(NodeId),
    TwoClusters,
    /// The folders are of `found`, and the [`super::ClusterRecord`] names another cluster.
    NotConfiguredFor {
        found: ClusterId,
    },
    NamelessLog,
    NamelessCluster,
    Diverged(Alarm),
    /// The node has served as the only voter, although `caller` knows it as one of several.
    WentOnAlone {
        caller: NodeId,
    },
}

/// Judges the disks of the node `me`. `mark` is what it had seen before this start.
pub fn judge(me: NodeId, data: &DataRecord, mark: Option<&Mark>, heard: Heard) -> DiskVerdict {
    if let Some(refusal) = mismatch(me, data, mark) {
        return DiskVerdict::Refuse(refusal);
    }
    match heard {
        Heard::Nothing => DiskVerdict::Recover,
        Heard::Voters(target) => {
            data.log.map_or(DiskVerdict::Recover, |log| log.verdict(data.identity.cluster, target))
        }
        Heard::Leader { state, .. } if state.cluster_id().is_none() => DiskVerdict::Recover,
        Heard::Leader { lineage, state, head, asked_at } => {
            let marked = mark.filter(|mark| mark.lineage == lineage).map(|mark| mark.moment);
            let mut noted = data.replicas.iter().flat_map(ReplicasRecord::commits);
            let has_lost_a_commit = head < asked_at
                || marked.is_some_and(|moment| head < moment.position || state.contradicts(moment))
                || noted.any(|commit| state.has_lost(lineage, commit));
            if has_lost_a_commit {
                DiskVerdict::Refuse(Refusal::Diverged(Alarm { lineage, node: me }))
            } else if mark.is_some_and(|mark| lineage < mark.lineage) {
                DiskVerdict::Recover
            } else {
                data.replicas
                    .as_ref()
                    .map_or(DiskVerdict::Serve, |replicas| replicas.verdict(me, lineage, state))
            }
        }
    }
}

fn mismatch(me: NodeId, data: &DataRecord, mark: Option<&Mark>) -> Option<Refusal> {
    let (own, marked) = (data.identity, mark.map_or(data.identity, |mark| mark.identity));
    match (own.cluster, marked.cluster) {
        _ if own.node != me => Some(Refusal::DataOf(own.node)),
        _ if marked.node != me => Some(Refusal::MarksOf(marked.node)),
        (Some(own), Some(marked)) if own != marked => Some(Refusal::TwoClusters),
        (None, _) if data.log.is_some_and(|log| log.tip > Tip::FOUNDED) => Some(Refusal::NamelessLog),
        _ => None,
    }
}

impl LogRecord {
    /// Raft mends any log but two kinds. It never questions a snapshot or a past change of members, although a forced
    /// recovery may have given them up. And it would take the first entries of a founding that the other seeds didn't
    /// go on with for the real ones, since their terms match.
    fn verdict(self, cluster: Option<ClusterId>, target: RecoveryTarget) -> DiskVerdict {
        let was_forced = self.tip.lineage() < target.lineage();
        let is_superseded = self.tip == Tip::FOUNDED && self.founded_as != cluster;
        match was_forced && self.implies_commits || is_superseded {
            true => DiskVerdict::Quarantine { was_forced },
            false => DiskVerdict::Recover,
        }
    }
}

impl ReplicasRecord {
    /// A replica or a part that the log doesn't name is garbage only if the log continues the history under which it
    /// was stored. A drop, a move or an expiry has then made it so. Any other log may even use the same numbers for
    /// other things.
    fn verdict(&self, me: NodeId, lineage: Lineage, state: &ClusterState) -> DiskVerdict {
        let is_followed = match &self.followed {
            Some(followed) => followed.lineage == lineage && followed.leads_to(state, me),
            None => state.incarnation(me).is_some(),
        };
        let is_continued = is_followed
            && self.noted.iter().all(|it| (it.cluster, it.lineage) == (state.cluster_id(), lineage))
            && self.shards.iter().all(|&shard| state.may_have_had(shard));
        let was_forced = self.followed.as_ref().is_some_and(|followed| followed.lineage < lineage);
        if is_continued { DiskVerdict::Serve } else { DiskVerdict::Quarantine { was_forced } }
    }
}

impl Followed {
    fn leads_to(&self, state: &ClusterState, me: NodeId) -> bool {
        let leader_epoch = state.moment_at(self.position).and_then(|moment| moment.leader_epoch);
        let is_same_leader_epoch = leader_epoch.zip(self.leader_epoch).map(|(theirs, own)| theirs == own);
        // Only later starts make the log forget one, and before version 4 a single one did. The leader epoch
        // alone is no proof if the state is from release 0.3, where an election may have taken the registration's
        // position.
        let is_forgotten = (self.version < Version::V4 || is_same_leader_epoch == Some(true))
            && state.incarnation(me) > Some(self.incarnation);
        let knows_start = is_forgotten || state.node(me).is_some_and(|it| it.started_with(self.nonce));
        let is_as_far = self.position <= state.position() && self.placed_at <= state.placed_at();
        knows_start && is_as_far && is_same_leader_epoch != Some(false)
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const REPLACE: &str = "Stop the node, and put its own folder or an empty one in that place";
        const GONE_BACK: &str = "\"A log that has gone back\" in the runbook";
        match self {
            Self::DataOf(node) => write!(f, "its own disk: the data folder is that of node {node}. {REPLACE}"),
            Self::MarksOf(node) => write!(f, "its own marks: the folder is that of node {node}. {REPLACE}"),
            Self::TwoClusters => {
                write!(f, "its own disk: the data folder is of another cluster than the node's marks. {REPLACE}")
            }
            Self::NotConfiguredFor { found } => write!(
                f,
                "its own disk: its folders are of another cluster, {}, than the `cluster-id` beside its configuration \
                 names. Stop the node, and give it its own `data` and `marks`, or empty ones",
                found.0
            ),
            Self::NamelessLog => f.write_str(
                "its own disk: the log names no cluster, so it is from before cluster version 4. Stop the cluster \
                 and run `tideline migrate`, or put the node's own folder or an empty one in its place",
            ),
            Self::NamelessCluster => f.write_str(
                "a cluster with an id, which this one lacks because it is below version 4. If this lasts, stop all \
                 nodes and run `tideline migrate`",
            ),
            Self::Diverged(Alarm { node, .. }) => write!(
                f,
                "an operator: node {node} has seen changes that the log has lost, as when voters come back on old \
                 disks. To go on without them, force a recovery: see {GONE_BACK}"
            ),
            Self::WentOnAlone { caller } => write!(
                f,
                "an operator: it has gone on alone, but node {caller} takes it for one of several voters. See \
                 {GONE_BACK}"
            ),
        }
    }
}

#[cfg(test)]
mod tests;
