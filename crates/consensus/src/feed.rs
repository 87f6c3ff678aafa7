//! This node's newest ledger, and the last commands that led to it, for nodes that are behind.
//!
//! Only committed commands ever get here, so it doesn't matter who brings them first: Raft, the
//! node that this one follows, or the leader's reply to a request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_ledger::{Command, Ledger};
use tideline_model::{Lineage, Snapshot};
use tideline_wire::Network;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Grid, Settings};

/// A command that took effect, and its position.
pub type Effect = (Snapshot, Arc<Command>);

#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    lineage: Lineage,
    news: News,
}

#[derive(Debug, Serialize, Deserialize)]
enum News {
    /// All that came after the position that was asked for.
    Effects(Vec<Effect>),
    Whole(Arc<Ledger>),
}

impl Update {
    pub fn is_empty(&self) -> bool {
        matches!(&self.news, News::Effects(effects) if effects.is_empty())
    }
}

pub struct Feed {
    network: Arc<dyn Network>,
    capacity: usize,
    direct_nodes: usize,
    /// Of the ledger's nodes. It is replaced only when it changes.
    grid: watch::Sender<Arc<Grid>>,
    /// Changed only while `recent` is locked.
    ledger: watch::Sender<Arc<Ledger>>,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    /// That of the first ledger that this process took.
    lineage: Option<Lineage>,
    after: Snapshot,
    effects: VecDeque<Effect>,
    grown_at: Option<Instant>,
}

impl Recent {
    /// Whether news of this lineage can go on from what the node has.
    fn admits(&self, lineage: Lineage) -> bool {
        let Some(own) = self.lineage else { return true };
        // Its replicas may have applied writes that the log has lost. Only a rejoin finds those.
        assert!(lineage <= own, "the log was recovered by force while this node ran: start it again");
        lineage == own
    }
}

impl Feed {
    pub fn new(network: Arc<dyn Network>, settings: &Settings) -> Self {
        let (capacity, direct_nodes) = (settings.feed_commands, settings.direct_nodes);
        let (grid, ledger, recent) = Default::default();
        Self { network, capacity, direct_nodes, grid, ledger, recent }
    }

    pub fn grid(&self) -> Arc<Grid> {
        self.grid.borrow().clone()
    }

    pub fn grids(&self) -> watch::Receiver<Arc<Grid>> {
        self.grid.subscribe()
    }

    pub fn ledger(&self) -> Arc<Ledger> {
        self.ledger.borrow().clone()
    }

    pub fn position(&self) -> Snapshot {
        self.ledger.borrow().position()
    }

    pub fn lineage(&self) -> Lineage {
        self.recent.lock().lineage.unwrap_or_default()
    }

    /// Whether the ledger has taken a command that lately.
    pub fn has_grown_within(&self, time: Duration) -> bool {
        self.recent.lock().grown_at.is_some_and(|at| at.elapsed() < time)
    }

    pub fn changes(&self) -> watch::Receiver<Arc<Ledger>> {
        self.ledger.subscribe()
    }

    pub fn update_from(&self, position: Snapshot) -> Update {
        let recent = self.recent.lock();
        let lineage = recent.lineage.unwrap_or_default();
        if position < recent.after {
            return Update { lineage, news: News::Whole(self.ledger()) };
        }
        let known = recent.effects.partition_point(|(at, _)| *at <= position);
        Update { lineage, news: News::Effects(recent.effects.range(known..).cloned().collect()) }
    }

    /// `update` must have been asked for from a position that this feed has had.
    pub fn accept(&self, Update { lineage, news }: Update) {
        match news {
            News::Whole(ledger) => self.publish(lineage, &ledger, ledger.position(), Vec::new()),
            News::Effects(mut effects) => {
                let before = self.ledger();
                effects.retain(|(at, _)| *at > before.position());
                if !self.recent.lock().admits(lineage) || effects.is_empty() {
                    return;
                }
                let mut ledger = Ledger::clone(&before);
                for (at, command) in &effects {
                    assert_eq!(ledger.apply(*at, command), Ok(*at), "this ledger has forked from the log");
                }
                self.publish(lineage, &ledger, before.position(), effects);
            }
        }
    }

    /// Takes `ledger` if it is newer. `effects` lead to it from the position `after`.
    pub fn publish(&self, lineage: Lineage, ledger: &Ledger, after: Snapshot, effects: Vec<Effect>) {
        let mut recent = self.recent.lock();
        let before = self.ledger();
        if !recent.admits(lineage) || ledger.position() <= before.position() {
            return;
        }
        (recent.lineage, recent.grown_at) = (Some(lineage), Some(Instant::now()));
        if after > before.position() {
            (recent.after, recent.effects) = (after, VecDeque::new());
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
        let nodes = ledger.nodes().map(|node| node.spec.id).collect();
        let grid = Grid::new(self.network.me(), nodes, self.direct_nodes);
        if *self.grid() != grid {
            self.grid.send_replace(Arc::new(grid));
        }
    }
}
