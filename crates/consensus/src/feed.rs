//! This node's newest ledger, and the last commands that led to it, for nodes that are behind.
//!
//! Only committed commands ever get here, so it doesn't matter who brings them first: Raft, the
//! node that this one follows, or the leader's reply to a request.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_ledger::{Command, Ledger};
use tideline_model::Snapshot;
use tideline_wire::Network;
use tokio::sync::watch;

/// A command that took effect, and its position.
pub type Effect = (Snapshot, Arc<Command>);

#[derive(Debug, Serialize, Deserialize)]
pub enum Update {
    /// All that came after the position that was asked for.
    Effects(Vec<Effect>),
    Whole(Arc<Ledger>),
}

pub struct Feed {
    network: Arc<dyn Network>,
    capacity: usize,
    /// Changed only while `recent` is locked.
    ledger: watch::Sender<Arc<Ledger>>,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    after: Snapshot,
    effects: VecDeque<Effect>,
}

impl Feed {
    pub fn new(network: Arc<dyn Network>, capacity: usize) -> Self {
        Self { network, capacity, ledger: watch::Sender::default(), recent: Mutex::default() }
    }

    pub fn ledger(&self) -> Arc<Ledger> {
        self.ledger.borrow().clone()
    }

    pub fn position(&self) -> Snapshot {
        self.ledger.borrow().position()
    }

    pub fn changes(&self) -> watch::Receiver<Arc<Ledger>> {
        self.ledger.subscribe()
    }

    pub fn update_from(&self, position: Snapshot) -> Update {
        let recent = self.recent.lock();
        if position < recent.after {
            return Update::Whole(self.ledger());
        }
        let known = recent.effects.partition_point(|(at, _)| *at <= position);
        Update::Effects(recent.effects.range(known..).cloned().collect())
    }

    /// `update` must have been asked for from a position that this feed has had.
    pub fn accept(&self, update: Update) {
        match update {
            Update::Whole(ledger) => self.publish(&ledger, ledger.position(), Vec::new()),
            Update::Effects(mut effects) => {
                let before = self.ledger();
                effects.retain(|(at, _)| *at > before.position());
                if effects.is_empty() {
                    return;
                }
                let mut ledger = Ledger::clone(&before);
                for (at, command) in &effects {
                    assert_eq!(ledger.apply(*at, command), Ok(*at), "this ledger has forked from the log");
                }
                self.publish(&ledger, before.position(), effects);
            }
        }
    }

    /// Takes `ledger` if it is newer. `effects` lead to it from the position `after`.
    pub fn publish(&self, ledger: &Ledger, after: Snapshot, effects: Vec<Effect>) {
        let mut recent = self.recent.lock();
        let before = self.ledger();
        if ledger.position() <= before.position() {
            return;
        }
        if after > before.position() {
            *recent = Recent { after, effects: VecDeque::new() };
        }
        recent.effects.extend(effects.into_iter().filter(|(at, _)| *at > before.position()));
        while recent.effects.len() > self.capacity {
            recent.after = recent.effects.pop_front().expect("the queue is not empty").0;
        }
        self.introduce_nodes(&before, ledger);
        self.ledger.send_replace(Arc::new(ledger.clone()));
    }

    fn introduce_nodes(&self, before: &Ledger, ledger: &Ledger) {
        if ledger.shares_nodes_with(before) {
            return;
        }
        for spec in ledger.nodes().map(|node| &node.spec) {
            if before.node(spec.id).is_none_or(|known| known.spec.address != spec.address) {
                self.network.introduce(spec.id, &spec.address);
            }
        }
    }
}
