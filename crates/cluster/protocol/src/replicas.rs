//! Decides which of a shard's replicas to ask next, and which error to give when none is left.
//!
//! Each fault earns a replica some *strikes*, more for a worse fault. The replica with the fewest strikes,
//! counted in whole *turns*, is asked next.

use tideline_model::{Error, ErrorCode, NodeId, ShardId};

/// Why an attempt brought no answer for a shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum AttemptFault {
    /// The node answers, but a frame went missing or the proof failed.
    Lost,
    /// The node is taking much longer than the others.
    Slow,
    /// The node answers no probe. It may be paused, cut off or very slow.
    Silent,
    /// The connection broke or could not be made.
    Unreachable,
    Refused(Error),
}

/// Each time that a replica has earned this many strikes, the others are tried before it.
const STRIKES_PER_TURN: u32 = 3;
/// A replica is given up after this many turns, which guarantees that every round ends.
const TURNS: u32 = 4;

impl AttemptFault {
    fn strikes(&self) -> u32 {
        match self {
            AttemptFault::Lost => 1,
            AttemptFault::Slow | AttemptFault::Silent => STRIKES_PER_TURN,
            // The replica is behind the log, and may have caught up by its next turn.
            AttemptFault::Refused(error) if error.code == ErrorCode::ShardUnavailable => STRIKES_PER_TURN,
            // The connection that broke may have been an old one, to a node that has since come back.
            AttemptFault::Unreachable => 2 * STRIKES_PER_TURN,
            AttemptFault::Refused(_) => TURNS * STRIKES_PER_TURN,
        }
    }

    fn code(&self) -> ErrorCode {
        use ErrorCode::*;
        match self {
            AttemptFault::Lost | AttemptFault::Slow | AttemptFault::Silent => Incomplete,
            AttemptFault::Refused(error) if error.outgrows_node => TooLarge,
            AttemptFault::Refused(error)
                if matches!(error.code, Overloaded | ShardRejoining | CorruptData) =>
            {
                error.code
            }
            AttemptFault::Unreachable | AttemptFault::Refused(_) => ShardUnavailable,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    node: NodeId,
    strikes: u32,
    last_fault: ErrorCode,
}

/// One shard's replicas, with the preferred one first, and how each has done in this round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Replicas(Vec<Replica>);

impl Replicas {
    pub fn new(nodes: Vec<NodeId>) -> Self {
        let fresh = |node| Replica { node, strikes: 0, last_fault: ErrorCode::ShardUnavailable };
        Self(nodes.into_iter().map(fresh).collect())
    }

    /// Returns the node to ask and how many turns it has used up, or `None` if all replicas have been given up.
    pub fn next(&self) -> Option<(NodeId, u32)> {
        let turns = self.0.iter().map(|replica| (replica.node, replica.strikes / STRIKES_PER_TURN));
        turns.filter(|&(_, turns)| turns < TURNS).min_by_key(|&(_, turns)| turns)
    }

    /// The second replica, unless some replica has already failed or been hedged.
    pub fn untried_spare(&self) -> Option<NodeId> {
        let is_untried = self.0.iter().all(|replica| replica.strikes == 0);
        self.0.get(1).filter(|_| is_untried).map(|replica| replica.node)
    }

    /// Puts `node` before the others that have used up as many turns.
    pub fn prefer(&mut self, node: NodeId) {
        self.0.sort_by_key(|replica| replica.node != node);
    }

    /// Puts a first replica that has failed behind those that have not.
    pub fn avoid(&mut self, has_failed: impl Fn(NodeId) -> bool) {
        if self.0.first().is_some_and(|first| has_failed(first.node)) {
            self.0.sort_by_key(|replica| has_failed(replica.node));
        }
    }

    pub fn strike(&mut self, node: NodeId, fault: &AttemptFault) {
        if let Some(replica) = self.0.iter_mut().find(|replica| replica.node == node) {
            replica.strikes += fault.strikes();
            replica.last_fault = fault.code();
        }
    }

    /// Of the reasons why the replicas failed, returns the one that tells the client most about when to try again.
    pub fn verdict(&self) -> ErrorCode {
        use ErrorCode::*;
        let given = |code: &ErrorCode| self.0.iter().any(|replica| replica.last_fault == *code);
        if given(&TooLarge) {
            // A replica that failed for another reason may have more memory.
            return if self.0.iter().all(|it| it.last_fault == TooLarge) { TooLarge } else { Overloaded };
        }
        let reasons = [Overloaded, ShardRejoining, Incomplete, ShardUnavailable, CorruptData];
        reasons.into_iter().find(given).unwrap_or(ShardUnavailable)
    }
}

/// Builds the error for `shards` that have no replica left, for the reason `code`.
pub(crate) fn exhausted(code: ErrorCode, shards: Vec<ShardId>) -> Error {
    let reason = match code {
        ErrorCode::Overloaded => "no replica has room for the search on",
        ErrorCode::TooLarge => "the search would take more memory than any replica has for searches on",
        ErrorCode::ShardRejoining => "no replica has caught up yet on",
        ErrorCode::Incomplete => "the search was cut off from every replica of",
        ErrorCode::CorruptData => "every replica is damaged on",
        _ => "there is no live replica of",
    };
    Error::new(code, format!("{reason} {}", name_shards(&shards))).at(shards)
}

/// Names shards in an error message, as in "shard 3" or "shards 0, 1, 2, 3, 4, 5, 6, 7 and 392 more".
pub fn name_shards(shards: &[ShardId]) -> String {
    const NAMED: usize = 8;
    let names = shards.iter().take(NAMED).map(ShardId::to_string).collect::<Vec<_>>().join(", ");
    match shards.len() {
        1 => format!("shard {names}"),
        count if count <= NAMED => format!("shards {names}"),
        count => format!("shards {names} and {} more", count - NAMED),
    }
}
