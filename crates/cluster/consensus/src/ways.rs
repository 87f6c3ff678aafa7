//! Which nodes to send an errand through, and in what order.

use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::time::Instant;

use crate::advice::Leader;
use crate::context::Context;
use crate::message::Errand;

/// How long a node keeps to another way before it tries the usual one again.
pub const DETOUR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Ways {
    for_reads: Mutex<Option<Detour>>,
    for_commits: Mutex<Option<Detour>>,
}

#[derive(Clone, Copy)]
struct Detour {
    way: NodeId,
    leader: Leader,
    since: Instant,
}

impl Ways {
    /// The leader and the other voters.
    pub fn in_order(&self, context: &Context, leader: Leader, errand: &Errand) -> Vec<NodeId> {
        let Context { me, hearsay, .. } = context;
        let advice = hearsay.advice();
        let mut ways = Vec::from_iter(advice.iter().flat_map(|advice| advice.membership.voter_ids()));
        let is_direct = ways.contains(me) || leader.node == *me || matches!(errand, Errand::Commit(_));
        ways.retain(|way| way != me && *way != leader.node);
        let turn = me.0 as usize % ways.len().max(1);
        ways.rotate_left(turn);
        ways.insert(if is_direct { 0 } else { ways.len() }, leader.node);
        let detour =
            self.detour(errand).lock().filter(|it| it.leader == leader && it.since.elapsed() < DETOUR);
        let is_usual = |way| detour.is_none_or(|detour| detour.way != way);
        ways.sort_by_key(|&way| (is_usual(way), way != leader.node && hearsay.is_suspect(way)));
        ways
    }

    pub fn prefer(&self, way: NodeId, leader: Leader, errand: &Errand) {
        *self.detour(errand).lock() = Some(Detour { way, leader, since: Instant::now() });
    }

    fn detour(&self, errand: &Errand) -> &Mutex<Option<Detour>> {
        match errand {
            Errand::Read => &self.for_reads,
            Errand::Commit(_) => &self.for_commits,
        }
    }
}
