//! Chooses the voters through which a request is sent to the leader, and the order in which they are tried.

use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::time::Instant;

use crate::context::Context;
use crate::liveness::Leader;
use crate::message::LeaderRequest;

/// How long a node keeps to another route before it tries the usual one again.
pub const DETOUR: Duration = Duration::from_secs(10);
/// What is left of the slowest link if a leader shares it among four followers.
const SLOWEST_BYTES_PER_SECOND: usize = 256 << 10;

/// How much longer than a small call one with so many bytes of commands may take, in whole seconds.
pub fn time_to_carry(bytes: usize) -> Duration {
    Duration::from_secs((bytes / SLOWEST_BYTES_PER_SECOND) as u64)
}

/// Remembers the route that last worked when the usual one did not.
#[derive(Default)]
pub struct LeaderRoutes {
    for_reads: Mutex<Option<Detour>>,
    for_commits: Mutex<Option<Detour>>,
}

/// A route to `leader` that answered before the usual one did.
#[derive(Clone, Copy)]
struct Detour {
    route: NodeId,
    leader: Leader,
    since: Instant,
}

impl LeaderRoutes {
    /// Returns the leader and the other voters, best first.
    ///
    /// Commits, and the reads of voters, go straight to the leader. The reads of other nodes are spread over
    /// the remaining voters by node id.
    pub fn in_order(&self, context: &Context, leader: Leader, request: &LeaderRequest) -> Vec<NodeId> {
        let Context { me, liveness, .. } = context;
        let announcement = liveness.announcement();
        let mut routes =
            Vec::from_iter(announcement.iter().flat_map(|announcement| announcement.membership.voter_ids()));
        let is_direct =
            routes.contains(me) || leader.node == *me || matches!(request, LeaderRequest::Commit(_));
        routes.retain(|route| route != me && *route != leader.node);
        let offset = me.0 as usize % routes.len().max(1);
        routes.rotate_left(offset);
        routes.insert(if is_direct { 0 } else { routes.len() }, leader.node);
        let detour =
            self.detour(request).lock().filter(|it| it.leader == leader && it.since.elapsed() < DETOUR);
        let is_usual = |route| detour.is_none_or(|detour| detour.route != route);
        routes.sort_by_key(|&route| (is_usual(route), route != leader.node && liveness.is_suspect(route)));
        // A candidate hears first that it has won, while the old leader may be too slow even to say that it has lost.
        if let (LeaderRequest::Read, Some(candidate)) = (request, *context.voted_for.lock())
            && candidate > leader
        {
            routes.sort_by_key(|&route| route != candidate.node);
        }
        routes
    }

    /// Makes `route` the first choice for this kind of request, for a while or until the leader changes.
    pub fn prefer(&self, route: NodeId, leader: Leader, request: &LeaderRequest) {
        *self.detour(request).lock() = Some(Detour { route, leader, since: Instant::now() });
    }

    fn detour(&self, request: &LeaderRequest) -> &Mutex<Option<Detour>> {
        match request {
            LeaderRequest::Read => &self.for_reads,
            LeaderRequest::Commit(_) => &self.for_commits,
        }
    }
}
