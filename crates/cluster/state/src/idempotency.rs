//! Remembers the outcomes of recent writes, so that a write that is sent again takes effect only once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use tideline_model::{Error, ErrorCode, Snapshot};

use crate::commit::shorten;
use crate::tickets::TicketTable;
use crate::{ClusterState, Command, Commit, IdempotencyHash, Outcome};

/// The least time between two ticks. If the leader's timer is slow or starts again, keys only last longer.
pub const TICK_INTERVAL: Duration = Duration::from_secs(10 * 60);
const TICKS_IN_GENERATION: u64 = 6;
/// Keys are promised to last 24 hours. They are kept for 25, in case timers run fast.
pub(crate) const TICKS_KEPT: u64 = 25 * TICKS_IN_GENERATION;

/// The idempotency keys of recent writes. Only voters hold this table.
///
/// The keys are grouped in generations of one hour. A clone shares all generations but the newest, and a
/// whole generation expires at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdempotencyTable {
    generations: VecDeque<Arc<Generation>>,
    #[serde(default, skip_serializing_if = "TicketTable::is_empty")]
    tickets: TicketTable,
}

/// The keys that were first used within one hour.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Generation {
    /// All the keys of this generation were committed before this tick.
    ends_at_tick: u64,
    /// The latest expiry of its commits. Before this position a duplicate of one of them would be accepted if
    /// its key were forgotten, so the generation is kept at least until then.
    expires: Snapshot,
    /// For each key, the first half of the write's fingerprint or digest, and the write's number.
    writes: BTreeMap<IdempotencyHash, (ByteArray<16>, Snapshot)>,
}

impl IdempotencyTable {
    /// Like [`ClusterState::apply`], except that a command with a known ticket, or a commit with a known key,
    /// changes nothing and gets its first outcome again.
    pub fn apply(&mut self, state: &mut ClusterState, at: Snapshot, command: &Command) -> Outcome {
        if let Command::Once { ticket, command } = command {
            return self.tickets.recall(ticket).unwrap_or_else(|| {
                let outcome = self.apply(state, at, command);
                self.tickets.remember(ticket, outcome.clone());
                outcome
            });
        }
        if let Command::Commit(commit) | Command::Purge(commit) = command
            && let Some(outcome) = self.recall(commit)
        {
            return outcome;
        }
        let effective = state.apply(at, command)?;
        match command {
            Command::Commit(commit) | Command::Purge(commit) => self.remember(commit, at, state.ticks()),
            Command::Tick(_) => self.generations.retain(|generation| {
                state.ticks() < generation.ends_at_tick + TICKS_KEPT || at < generation.expires
            }),
            _ => {}
        }
        Ok(effective)
    }

    /// About how much memory the table takes.
    pub fn rough_bytes(&self) -> u64 {
        const BYTES_PER_KEY: u64 = 100;
        self.generations.iter().map(|generation| BYTES_PER_KEY * generation.writes.len() as u64).sum()
    }

    /// The outcome for a commit whose key is known. It is a conflict if the key was used for a different write.
    fn recall(&self, commit: &Commit) -> Option<Outcome> {
        let find = |key| self.generations.iter().find_map(|each| each.writes.get(key));
        let mut inherited = commit.inherited_keys.iter();
        let &(digest, number) = find(&commit.key)
            .or_else(|| inherited.find_map(|(key, through)| find(key).filter(|write| write.1 <= *through)))?;
        if *digest != shorten(commit.fingerprint.unwrap_or(commit.digest)) {
            let message = format!("write {number} had this idempotency key and another body");
            return Some(Err(Error::new(ErrorCode::Conflict, message).into()));
        }
        Some(Ok(number))
    }

    fn remember(&mut self, commit: &Commit, number: Snapshot, ticks: u64) {
        if self.generations.back().is_none_or(|newest| newest.ends_at_tick <= ticks) {
            let ends_at_tick = ticks + TICKS_IN_GENERATION;
            self.generations.push_back(Arc::new(Generation { ends_at_tick, ..Generation::default() }));
        }
        let newest = Arc::make_mut(self.generations.back_mut().expect("there is a generation"));
        newest.expires = newest.expires.max(commit.expires);
        newest
            .writes
            .insert(commit.key, (shorten(commit.fingerprint.unwrap_or(commit.digest)).into(), number));
    }
}
