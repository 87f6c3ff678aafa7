//! How the seeds of a new cluster agree on its id.
//!
//! 1. Every seed and every peer answers a survey, and none of them has been part of a cluster.
//! 2. While an operator asks it to, the first seed draws the id, and writes the log's first entries, which hold it.
//! 3. The other seeds see those entries in their own surveys, and write the same.
//! 4. A seed goes on with its recovery once it has seen that all seeds have them. Only then is the id final.
//!
//! The first seed may lose its disk at any of these steps. It then takes the id from a seed that has it, and draws
//! again only if none has. A slow seed may still write the earlier id, but no seed can have gone on with that one,
//! so it is overwritten at the next survey.

use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Version};
use tideline_state::ClusterId;

use super::{Recovery, RecoveryStep, Tip, VoterReport, VoterReports};

/// What a log's first entries say, besides who the seeds are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founding {
    pub cluster: ClusterId,
    /// The newest version that all the seeds support.
    pub version: Version,
}

impl Recovery {
    /// Whether no node that answered has ever been part of a cluster, and the seeds have yet to agree on one.
    pub fn is_founding(&self, reports: &VoterReports) -> bool {
        let is_new = |report: &VoterReport| {
            report.committed_membership.is_none()
                && report.witnessed.is_none()
                && report.tip.max(report.forgotten) <= Some(Tip::FOUNDED)
        };
        let mut foundings = self.seeds.iter().map(|seed| reports.get(seed)?.founding);
        let is_agreed = foundings.next().flatten().is_some_and(|first| foundings.all(|it| it == Some(first)));
        reports.values().all(is_new) && !is_agreed
    }

    /// The nodes that must still answer before anything is founded. Seeds on new machines look just like those that
    /// start for the first time, and only their peers know better.
    pub fn absent_founders(&self, reports: &VoterReports) -> Vec<NodeId> {
        let peers = self.peers.iter().filter(|_| !self.forced);
        self.seeds.iter().chain(peers).filter(|node| !reports.contains_key(node)).copied().collect()
    }

    /// What this node must write while the cluster is being founded, or `None` if it must wait for other nodes.
    pub(super) fn founding_step(&self, reports: &VoterReports) -> Option<RecoveryStep> {
        if !self.seeds.contains(&self.me) || !self.absent_founders(reports).is_empty() {
            return None;
        }
        let first = *self.seeds.first()?;
        let seeds = self.seeds.iter().map(|seed| &reports[seed]);
        let wanted = match seeds.clone().find_map(|report| report.founding) {
            None if self.me == first && self.is_asked => {
                return seeds.map(|it| it.supports).min().map(RecoveryStep::Draw);
            }
            found if self.me == first => found,
            _ => reports[&first].founding,
        };
        wanted.filter(|&wanted| reports[&self.me].founding != Some(wanted)).map(RecoveryStep::Found)
    }
}
