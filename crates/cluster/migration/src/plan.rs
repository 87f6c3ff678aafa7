//! Chooses the log that a migrated cluster goes on from, and makes sure that it lacks nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tideline_consensus::stopped::StoppedLog;
use tideline_model::{Digest, NodeId, Snapshot};
use tideline_state::{ClusterId, ClusterState, ShardRef, ShardState};

use crate::fit::Reference;
use crate::inspection::Origin;
use crate::{Inspection, refuse_for};

/// The best log of a cluster whose folders have been found to fit together.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub(crate) log: StoppedLog,
    pub(crate) cluster: ClusterId,
    /// The name of the node that has this log.
    pub source: String,
    /// The names of the cluster's nodes that were not inspected. None of them votes.
    pub absent: Vec<String>,
}

type Nodes<'a> = BTreeMap<NodeId, &'a Inspection>;

impl Plan {
    /// Fails, and names the nodes at fault, unless every voter was inspected and all folders fit the best log.
    pub fn new(inspections: &[Inspection]) -> io::Result<Self> {
        refuse_for(repeated(inspections).chain(of_several_clusters(inspections)).collect())?;
        let nodes: Nodes = inspections.iter().map(|node| (node.id, node)).collect();
        // Of two logs that end alike, one may have been migrated before a crash. The others must get the same snapshot.
        let rank = |node: &&Inspection| (node.log.tip, node.origin.cluster.is_some(), Reverse(node.id));
        let intact = inspections.iter().filter(|node| node.log.tip.is_some() && !node.log.is_damaged);
        let best = intact.max_by_key(rank).ok_or_else(|| io::Error::other(NO_LOG))?;
        let end = best.log.replay(|_| false)?.cluster_state().clone();
        let absent = end.nodes().filter(|node| !nodes.contains_key(&node.spec.id));
        let plan = Self {
            log: best.log.clone(),
            cluster: id_of(&end),
            source: best.name.clone(),
            absent: absent.map(|node| node.spec.name.clone()).collect(),
        };
        refuse_for(missing_voters(best, &nodes, &end).collect())?;
        let reference = plan.reference(&end);
        refuse_for(nodes.values().filter_map(|node| reference.check(node).err()).collect())?;
        refuse_for(lost_majority(best, &nodes).into_iter().chain(unconfirmed(best, &nodes)).collect())?;
        refuse_for(end.shards().filter_map(|(at, shard)| lost_write(at, shard, &nodes, &end)).collect())?;
        refuse_for(Vec::from_iter(unborn(best, &end)))?;
        Ok(plan)
    }

    /// `end` is the cluster state after the log's last entry.
    pub(crate) fn reference<'a>(&'a self, end: &'a ClusterState) -> Reference<'a> {
        Reference::new(&self.log, &self.source, self.cluster, end)
    }
}

const NO_LOG: &str =
    "nothing was migrated, because no folder has an intact log. Include the folders of all voters";

/// The id is as random as the first signer, and yet every plan for one cluster arrives at the same.
fn id_of(end: &ClusterState) -> ClusterId {
    let Origin { cluster, first_signer } = Origin::of(end);
    let Digest(hash) = Digest::of(&match first_signer {
        Some(key) => key.to_string().into_bytes(),
        // No node of this cluster has ever become ready.
        None => tideline_codec::stored::encode(end),
    });
    cluster.unwrap_or(ClusterId(u64::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes"))))
}

fn names<'a>(nodes: impl IntoIterator<Item = &'a Inspection>) -> String {
    Vec::from_iter(nodes.into_iter().map(|node| node.name.as_str())).join(", ")
}

fn repeated(inspections: &[Inspection]) -> impl Iterator<Item = String> {
    let mut seen = BTreeSet::new();
    inspections
        .iter()
        .filter(move |node| !seen.insert(node.id))
        .map(|node| format!("{} is given twice", node.name))
}

fn of_several_clusters(inspections: &[Inspection]) -> Option<String> {
    let mut clusters = BTreeMap::<_, Vec<&Inspection>>::new();
    for node in inspections {
        if let Some(signer) = node.origin.first_signer {
            clusters.entry(signer).or_default().push(node);
        }
    }
    let mut groups = Vec::from_iter(clusters.into_values());
    groups.sort_by_key(|group| (Reverse(group.len()), group[0].id));
    let (largest, others) = groups.split_first().filter(|(_, others)| !others.is_empty())?;
    let (others, largest) = (names(others.concat()), names(largest.iter().copied()));
    Some(format!("{others}: the log is of another cluster than that of {largest}"))
}

/// An entry may have been committed without the best log's node, so no voter can be left out.
fn missing_voters(best: &Inspection, nodes: &Nodes, end: &ClusterState) -> impl Iterator<Item = String> {
    let voters: BTreeSet<NodeId> = best.log.voter_sets().iter().flatten().copied().collect();
    voters.into_iter().filter(|id| !nodes.contains_key(id)).map(|id| {
        let name = end.node(id).map_or_else(|| format!("node {id}"), |node| node.spec.name.clone());
        format!("{name} votes, and is missing. If its disk is lost, include it with an empty data folder")
    })
}

/// Every committed entry is in a majority of the logs. So the best log has it, unless all of those have lost it.
fn lost_majority(best: &Inspection, nodes: &Nodes) -> Option<String> {
    let has_lost = |node: &&Inspection| !node.log.is_whole || node.log.held > best.log.tip;
    best.log.voter_sets().iter().find_map(|voters| {
        let lost = Vec::from_iter(voters.iter().map(|id| nodes[id]).filter(has_lost));
        let (is_majority, lost) = (2 * lost.len() > voters.len(), names(lost));
        is_majority.then(|| format!("{lost}: the log is empty, damaged or cut short, so writes may be lost"))
    })
}

/// For the same reason, most voters must have had what the best log has compacted. Otherwise it may come from a
/// copy of the cluster that went its own way, and there are no entries left to compare.
fn unconfirmed(best: &Inspection, nodes: &Nodes) -> Option<String> {
    // The migration's own snapshot may go beyond what was committed.
    let committed = best.log.compacted.filter(|_| best.origin.cluster.is_none());
    let voters = best.log.voter_sets().first()?;
    let lacks = |node: &&Inspection| node.log.is_whole && node.log.tip.max(node.log.held) < committed;
    let behind = Vec::from_iter(voters.iter().map(|id| nodes[id]).filter(lacks));
    let (is_too_many, behind) = (2 * behind.len() >= voters.len(), names(behind));
    is_too_many.then(|| {
        format!("{behind}: the log ends before entries that {} takes for committed, so these are old copies, or it is from a copy of the cluster", best.name)
    })
}

/// The id can't be put in a cluster state at position 0, since nodes take that for no state at all.
fn unborn(best: &Inspection, end: &ClusterState) -> Option<String> {
    let reason = "the cluster was stopped in its first moment. Run the old program until it is ready, and then migrate";
    (end.position() == Snapshot(0)).then(|| format!("{}: {reason}", best.name))
}

/// Looks for a committed write that no folder has. It can't tell while one of the shard's nodes is absent.
fn lost_write(at: ShardRef, shard: &ShardState, nodes: &Nodes, end: &ClusterState) -> Option<String> {
    let holders: Vec<_> =
        shard.holders().map(|holder| nodes.get(&holder.node).copied()).collect::<Option<_>>()?;
    let saved = nodes.values().filter_map(|node| Some(node.inventory.checkpoints.get(&at)?.number)).max();
    let saved = saved.unwrap_or_default();
    let is_stored =
        |part| nodes.values().any(|it| it.inventory.parts.get(&at).is_some_and(|it| it.contains(part)));
    let lost = match saved < shard.trimmed.number {
        true => shard.trimmed.number,
        false => shard.pending_after(saved).find(|write| !is_stored(&write.part))?.link.number,
    };
    let (holders, collection) = (names(holders), &end.collection_by_id(at.collection).ok()?.name);
    Some(format!("{holders}: no folder has write {lost} to shard {} of {collection}", at.shard))
}
