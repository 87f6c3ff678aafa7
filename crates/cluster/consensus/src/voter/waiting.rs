//! Tells operators what a recovery is waiting for. No decision depends on these words.

use std::collections::BTreeSet;

use tideline_model::NodeId;

use super::{NO_VOTER_HAS_A_LOG, Voter};
use crate::absences::absence;
use crate::recovery::{Integrity, Obstacle, Procedure, Recovery};

pub(super) const OTHER_VOTERS: &str = "the other voters";

impl Voter {
    pub(super) fn describe(&self, obstacle: &Obstacle, procedure: &Procedure) -> String {
        let Procedure { recovery, reports, .. } = procedure;
        let reason = match obstacle {
            Obstacle::OtherCluster => OTHER_VOTERS.into(),
            Obstacle::UnprovenFolders => self.unproven_folders(),
            Obstacle::Quorum if recovery.is_founding(reports) => {
                self.obstacles_to_founding(recovery, reports)
            }
            Obstacle::Quorum => self.more_voters(procedure),
            Obstacle::RollCall { absent, has_quorum: true } => absence(absent),
            Obstacle::RollCall { absent, .. } => {
                format!("{}; and for {}", self.more_voters(procedure), absence(absent))
            }
        };
        reason + &self.foreign_disks(&procedure.strangers)
    }

    fn unproven_folders(&self) -> String {
        let record = self.context.config.cluster_record.as_ref().map(ToString::to_string).unwrap_or_default();
        let cluster = self.context.tail.cluster_id().map_or(0, |cluster| cluster.0);
        format!(
            "an operator: it is the only voter, and its configuration doesn't name its cluster, so its folders may be \
             of another cluster. If they are its own, write the line {cluster} into {record}"
        )
    }

    fn more_voters(&self, Procedure { recovery, reports, .. }: &Procedure) -> String {
        let contacts = self.context.contacts();
        let voters = reports.iter().filter(|(node, _)| contacts.contains(node) || **node == self.context.me);
        let empty = voters.clone().filter(|(_, report)| report.integrity == Integrity::Lost).count();
        let answered: Vec<u32> = voters.map(|(node, _)| node.0).collect();
        let mut reason =
            format!("more voters: nodes {answered:?} answer, {empty} of them with an empty or damaged log");
        let silent: Vec<u32> = recovery.fallen_silent(reports).iter().map(|node| node.0).collect();
        if let Some(node) = Recovery::outsider_with_only_log(reports) {
            reason += &format!("; {NO_VOTER_HAS_A_LOG}. Node {node} has one, but is no voter");
        } else if recovery.forced && !silent.is_empty() {
            reason += &format!(
                "; voters {silent:?} have answered before, so the force waits for them. If they are gone for good, \
                 name them to `tideline cluster go-on-without`: see \"A lost majority\" in the runbook"
            );
        } else if recovery.has_gone_back(reports)
            && reports.values().all(|it| it.committed_membership.is_none())
        {
            reason += "; a `cluster-id` says that the cluster has been founded, but none has its log or marks. See \
                       \"A seed that founds no cluster\" in the runbook";
        } else if recovery.has_gone_back(reports) {
            reason += "; none has all the changes that were seen before. Start the voter or put back the disk \
                       that has them, or see \"A log that has gone back\" in the runbook";
        }
        reason
    }

    /// What to add to the reason, if some nodes have answered for another cluster.
    fn foreign_disks(&self, strangers: &BTreeSet<NodeId>) -> String {
        if strangers.is_empty() {
            return String::new();
        }
        let strangers: Vec<u32> = strangers.iter().map(|node| node.0).collect();
        let doubt = if self.context.tail.cluster_id().is_none() {
            " than the other nodes, and this one can't tell which is its own"
        } else {
            ""
        };
        format!("; nodes {strangers:?} have the disks of another cluster{doubt}")
    }
}
