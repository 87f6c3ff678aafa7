//! Gives all copies of a command one outcome, so that a refusal is final.
//!
//! A sender tries several routes to the leader, and the network may repeat or delay each try. A copy that
//! came after the reason for a refusal had gone, such as a legal hold, would otherwise take effect.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use crate::{Outcome, Refusal, Ticket};

/// How many starts of each node are remembered. No message outlives that many restarts of its sender.
const SESSIONS_KEPT: usize = 16;

/// The outcomes that some sender may still be waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TicketTable(BTreeMap<NodeId, VecDeque<Session>>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Session {
    id: u64,
    /// Tickets before this one are void, whether or not a copy of them has been seen.
    oldest: u64,
    outcomes: BTreeMap<u64, Outcome>,
}

impl TicketTable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The outcome for a copy that must not be applied, or `None` for the first copy of a valid ticket.
    pub fn recall(&self, ticket: &Ticket) -> Option<Outcome> {
        let session = self.0.get(&ticket.sender)?.iter().find(|session| session.id == ticket.session)?;
        if ticket.number < session.oldest {
            return Some(Err(Refusal::Outdated));
        }
        session.outcomes.get(&ticket.number).cloned()
    }

    pub fn remember(&mut self, ticket: &Ticket, outcome: Outcome) {
        let sessions = self.0.entry(ticket.sender).or_default();
        let known = sessions.iter().position(|session| session.id == ticket.session);
        let new = || Session { id: ticket.session, oldest: 0, outcomes: BTreeMap::new() };
        let mut session = known.and_then(|place| sessions.remove(place)).unwrap_or_else(new);
        if session.oldest < ticket.oldest {
            session.oldest = ticket.oldest;
            session.outcomes = session.outcomes.split_off(&ticket.oldest);
        }
        session.outcomes.insert(ticket.number, outcome);
        sessions.push_front(session);
        sessions.truncate(SESSIONS_KEPT);
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::Snapshot;

    use super::*;

    #[test]
    fn outcomes_are_forgotten_once_their_tickets_are_void() {
        let ticket =
            |session, number, oldest| Ticket { sender: NodeId(1), session, number, oldest, digest: None };
        let mut table = TicketTable::default();
        table.remember(&ticket(7, 1, 0), Err(Refusal::Expired));
        table.remember(&ticket(8, 5, 5), Ok(Snapshot(2)));
        assert_eq!(table.recall(&ticket(7, 0, 0)), None, "an earlier ticket may come later");
        assert_eq!(table.recall(&ticket(7, 1, 0)), Some(Err(Refusal::Expired)));
        (2..100).for_each(|number| table.remember(&ticket(7, number, number), Ok(Snapshot(number))));
        assert_eq!(table.recall(&ticket(7, 0, 0)), Some(Err(Refusal::Outdated)));
        assert!(table.0[&NodeId(1)].iter().all(|session| session.outcomes.len() == 1));
    }
}
