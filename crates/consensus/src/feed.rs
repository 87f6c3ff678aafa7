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
use tideline_model::{Lineage, Snapshot, Version};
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
    newest_version: Version,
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
        Self {
            network,
            capacity,
            direct_nodes,
            newest_version: settings.versions.newest,
            grid,
            ledger,
            recent,
        }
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
        // The decoder skips fields that it doesn't know, so this node would go on with a part of the truth.
        assert!(
            ledger.version() <= self.newest_version,
            "the cluster is at version {}, but this program supports only up to {}: start a later one",
            ledger.version(),
            self.newest_version
        );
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

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tideline_wire::LocalHub;

    use super::*;

    fn feed() -> Feed {
        Feed::new(LocalHub::default().join(Default::default()), &Settings::small())
    }

    fn ticks(lineage: u32, positions: RangeInclusive<u64>) -> Update {
        let effects = positions.map(|at| (Snapshot(at), Arc::new(Command::Tick(at))));
        Update { lineage: Lineage(lineage), news: News::Effects(effects.collect()) }
    }

    /// The positions of what a follower is sent. `None` for the whole ledger.
    fn sent_after(feed: &Feed, position: u64) -> Option<Vec<u64>> {
        let update = feed.update_from(Snapshot(position));
        assert_eq!(update.is_empty(), Snapshot(position) == feed.position());
        let News::Effects(effects) = update.news else { return None };
        Some(effects.iter().map(|(at, _)| at.0).collect())
    }

    #[tokio::test]
    async fn a_follower_gets_each_command_once_or_else_the_whole_ledger() {
        let (feed, ahead) = (feed(), feed());
        [1..=3, 2..=10, 4..=5].into_iter().for_each(|positions| feed.accept(ticks(0, positions)));
        assert_eq!(sent_after(&feed, 1), None);
        assert_eq!(sent_after(&feed, 2), Some(Vec::from_iter(3..=10)));

        ahead.accept(ticks(0, 1..=11));
        let News::Effects(effects) = ticks(0, 10..=11).news else { unreachable!() };
        feed.publish(Lineage(0), &ahead.ledger(), Snapshot(9), effects);
        assert_eq!(sent_after(&feed, 8), Some(vec![9, 10, 11]));

        let old = feed.update_from(Snapshot(0));
        ahead.accept(ticks(0, 12..=20));
        [ahead.update_from(Snapshot(11)), old].into_iter().for_each(|update| feed.accept(update));
        assert_eq!((sent_after(&feed, 19), sent_after(&feed, 20)), (None, Some(Vec::new())));
    }

    #[tokio::test]
    #[should_panic(expected = "the cluster is at version 99")]
    async fn a_program_that_is_older_than_its_cluster_stops() {
        let effects = vec![(Snapshot(1), Arc::new(Command::RaiseVersion(Version(99))))];
        feed().accept(Update { lineage: Lineage(0), news: News::Effects(effects) });
    }

    #[tokio::test]
    async fn news_from_before_a_forced_recovery_is_ignored() {
        let (feed, stale) = (feed(), feed());
        feed.accept(ticks(1, 1..=2));
        stale.accept(ticks(0, 1..=20));
        [ticks(0, 7..=8), stale.update_from(Snapshot(2))].into_iter().for_each(|update| feed.accept(update));
        assert_eq!((feed.lineage(), feed.position()), (Lineage(1), Snapshot(2)));
    }
}
