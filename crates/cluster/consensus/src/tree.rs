//! The shape of the tree along which nodes follow the log.
//!
//! The leader's children are the other voters, and all remaining nodes hang below those, in the order of their ids.
//! Every node works out its own place from the cluster state, so no messages are needed to build the tree.

use std::collections::BTreeSet;

use tideline_model::NodeId;

/// Returns a node's parent, its parent's parent and so on up to the leader. `nodes` must be sorted.
///
/// The tree ignores which nodes are alive, so that one failure doesn't give everyone a new parent.
pub fn path_to_leader(
    me: NodeId,
    leader: NodeId,
    voters: &BTreeSet<NodeId>,
    nodes: &[NodeId],
    fan_out: usize,
) -> Vec<NodeId> {
    let mut tree: Vec<NodeId> = voters.iter().copied().filter(|&voter| voter != leader).collect();
    let roots = tree.len().max(1);
    tree.extend(nodes.iter().filter(|node| !voters.contains(node)));
    let mut index = tree.iter().position(|&node| node == me).unwrap_or(tree.len());
    let mut path = Vec::new();
    while index >= roots {
        // The first level below the voters is assigned to them in turn, so that even a small cluster uses every voter.
        let rank = index - roots;
        index = if rank < roots * fan_out { rank % roots } else { rank / fan_out };
        path.push(tree[index]);
    }
    path.push(leader);
    path
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_thousand_nodes_form_a_shallow_tree_that_spares_the_leader() {
        let nodes: Vec<_> = (1..=1000).map(NodeId).collect();
        let leader = NodeId(2);
        let voters = nodes[..5].iter().copied().collect();
        let mut children = BTreeMap::<NodeId, usize>::new();
        for &node in nodes.iter().filter(|&&node| node != leader) {
            let path = path_to_leader(node, leader, &voters, &nodes, 16);
            assert!(path.len() <= 3 && !path.contains(&node), "{node}: {path:?}");
            *children.entry(path[0]).or_default() += 1;
        }
        assert_eq!(children[&leader], 4);
        assert_eq!(children.values().max(), Some(&16));
    }
}
