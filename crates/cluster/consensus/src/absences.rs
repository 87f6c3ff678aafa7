//! What operators are told of the nodes that a roll call is waiting for, and which of them they have excused.

use std::collections::BTreeSet;

use tideline_model::NodeId;
use tokio::time::Instant;

#[derive(Default)]
pub struct Absences {
    /// The nodes that this node's recovery is waiting to hear from.
    pub here: Vec<NodeId>,
    /// The same, as the last voter that this one polled has said of its own recovery.
    pub elsewhere: Vec<NodeId>,
    /// The nodes that an operator has told the recovery to go on without, and until when that holds.
    excused: Option<(BTreeSet<NodeId>, Instant)>,
}

impl Absences {
    /// Lets the roll call, if one is waiting, end without `nodes`. Returns the nodes that it waits for.
    pub fn excuse(&mut self, nodes: BTreeSet<NodeId>, until: Instant) -> Vec<NodeId> {
        self.excused = (!self.here.is_empty()).then_some((nodes, until));
        self.here.clone()
    }

    pub fn excused(&self) -> BTreeSet<NodeId> {
        self.excused.iter().filter(|(_, until)| Instant::now() < *until).flat_map(|it| it.0.clone()).collect()
    }
}

/// Says that the voters are waiting for these nodes, and what an operator can do about it.
pub fn absence(absent: &[NodeId]) -> String {
    const NAMED: usize = 16;
    if absent.is_empty() {
        return "the commit notes to be compared with the best log".into();
    }
    let named: Vec<u32> = absent.iter().take(NAMED).map(|node| node.0).collect();
    let more =
        if absent.len() > NAMED { format!(" and {} more", absent.len() - NAMED) } else { String::new() };
    format!(
        "nodes {named:?}{more} to answer: most voters have restarted, and can't tell alone whether they have lost \
         writes. Start those nodes, or run `tideline cluster go-on-without`: see \"A node is missing after a restart\" in \
         the runbook"
    )
}
