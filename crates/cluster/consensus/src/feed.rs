//! This node's newest ledger, and the last commands that led to it, for nodes that are behind.
//!
//! Only committed commands ever get here, so it doesn't matter who brings them first: Raft, the
//! node that this one follows, or the leader's reply to a request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, Snapshot};
use tideline_state::{Command, Ledger};
use tideline_transport::Network;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Grid, Settings};

/// A command that took effect, and its position.
pub type Effect = (Snapshot, Arc<Command>);

/// The first of the commands after some position. See `catch_up` for the rest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    lineage: Lineage,
    effects: Vec<Effect>,
    /// The position of the sender's ledger.
    head: Snapshot,
}

impl Update {
    pub fn is_empty(&self) -> bool {
        self.effects.is_empty()
    }
}

pub struct Feed {
    network: Arc<dyn Network>,
    settings: Settings,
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
    bytes: usize,
    /// Until then some node is catching up, and only the bytes of the commands are limited.
    kept_until: Option<Instant>,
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

    /// As many of those after `position` as fit in `max_bytes`. `None` if some are no longer here.
    fn effects_after(&self, position: Snapshot, mut max_bytes: usize) -> Option<Vec<Effect>> {
        let known = self.effects.partition_point(|(at, _)| *at <= position);
        let fits = |(_, command): &&Effect| {
            max_bytes.checked_sub(command.rough_bytes()).map(|left| max_bytes = left).is_some()
        };
        (position >= self.after).then(|| self.effects.range(known..).take_while(fits).cloned().collect())
    }

    fn forget_oldest(&mut self, settings: &Settings) {
        let is_awaited = self.kept_until.is_some_and(|until| Instant::now() < until);
        while self.bytes > settings.feed_bytes || !is_awaited && self.effects.len() > settings.feed_commands {
            let (at, command) = self.effects.pop_front().expect("the queue is not empty");
            self.after = at;
            self.bytes -= command.rough_bytes();
        }
    }
}

impl Feed {
    pub fn new(network: Arc<dyn Network>, settings: &Settings) -> Self {
        let (grid, ledger, recent) = Default::default();
        Self { network, settings: settings.clone(), grid, ledger, recent }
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

    /// Small enough to ride on any reply. It has no commands if the next is large, or is no longer here.
    pub fn update_from(&self, position: Snapshot) -> Update {
        let recent = self.recent.lock();
        let effects = recent.effects_after(position, self.settings.feed_page_bytes).unwrap_or_default();
        Update { lineage: recent.lineage.unwrap_or_default(), effects, head: self.position() }
    }

    /// Larger, and with the next command whatever its size. `None` if only the whole ledger will do.
    pub fn page_from(&self, position: Snapshot) -> Option<Update> {
        let recent = self.recent.lock();
        let next = recent.effects.get(recent.effects.partition_point(|(at, _)| *at <= position));
        let max_bytes = self.settings.snapshot_chunk_bytes.max(next.map_or(0, |next| next.1.rough_bytes()));
        let effects = recent.effects_after(position, max_bytes)?;
        Some(Update { lineage: recent.lineage.unwrap_or_default(), effects, head: self.position() })
    }

    pub fn whole(&self) -> (Lineage, Arc<Ledger>) {
        let recent = self.recent.lock();
        (recent.lineage.unwrap_or_default(), self.ledger())
    }

    pub fn has_commands_after(&self, position: Snapshot) -> bool {
        position >= self.recent.lock().after
    }

    pub fn keep_commands_until(&self, until: Instant) {
        self.recent.lock().kept_until = Some(until);
    }

    /// `update` must have been asked for from a position that this feed has had. Returns the sender's
    /// position, if this feed is still behind it.
    pub fn accept(&self, Update { lineage, mut effects, head }: Update) -> Option<Snapshot> {
        let before = self.ledger();
        if !self.recent.lock().admits(lineage) {
            return None;
        }
        effects.retain(|(at, _)| *at > before.position());
        if !effects.is_empty() {
            let mut ledger = Ledger::clone(&before);
            for (at, command) in &effects {
                assert_eq!(ledger.apply(*at, command), Ok(*at), "this ledger has forked from the log");
            }
            self.publish(lineage, &ledger, before.position(), effects);
        }
        Some(head).filter(|&head| self.position() < head)
    }

    /// Takes `ledger` if it is newer. `effects` lead to it from the position `after`.
    pub fn publish(&self, lineage: Lineage, ledger: &Ledger, after: Snapshot, effects: Vec<Effect>) {
        // The decoder skips fields that it doesn't know, so this node would go on with a part of the truth.
        assert!(
            ledger.version() <= self.settings.versions.newest,
            "the cluster is at version {}, but this program supports only up to {}: start a later one",
            ledger.version(),
            self.settings.versions.newest
        );
        let mut recent = self.recent.lock();
        let before = self.ledger();
        if !recent.admits(lineage) || ledger.position() <= before.position() {
            return;
        }
        (recent.lineage, recent.grown_at) = (Some(lineage), Some(Instant::now()));
        if after > before.position() {
            recent.after = after;
            recent.effects.clear();
            recent.bytes = 0;
        }
        for (at, command) in effects.into_iter().filter(|(at, _)| *at > before.position()) {
            recent.bytes += command.rough_bytes();
            recent.effects.push_back((at, command));
        }
        recent.forget_oldest(&self.settings);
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
        let grid = Grid::new(self.network.me(), nodes, self.settings.direct_nodes);
        if *self.grid() != grid {
            self.grid.send_replace(Arc::new(grid));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tideline_model::Version;
    use tideline_transport::LocalHub;

    use super::*;

    fn feed() -> Feed {
        let settings = Settings { snapshot_chunk_bytes: usize::MAX, ..Settings::small() };
        Feed::new(LocalHub::default().join(Default::default()), &settings)
    }

    fn ticks(lineage: u32, positions: RangeInclusive<u64>) -> Update {
        let head = Snapshot(*positions.end());
        let effects = positions.map(|at| (Snapshot(at), Arc::new(Command::Tick(at))));
        Update { lineage: Lineage(lineage), effects: effects.collect(), head }
    }

    fn take_whole(feed: &Feed, (lineage, ledger): (Lineage, Arc<Ledger>)) {
        feed.publish(lineage, &ledger, ledger.position(), Vec::new());
    }

    /// The positions of what a follower is sent. `None` for the whole ledger.
    fn sent_after(feed: &Feed, position: u64) -> Option<Vec<u64>> {
        Some(feed.page_from(Snapshot(position))?.effects.iter().map(|(at, _)| at.0).collect())
    }

    #[tokio::test]
    async fn a_follower_gets_each_command_once_or_else_the_whole_ledger() {
        let (feed, ahead) = (feed(), feed());
        [1..=3, 2..=10, 4..=5].into_iter().for_each(|positions| _ = feed.accept(ticks(0, positions)));
        assert_eq!(sent_after(&feed, 1), None);
        assert_eq!(sent_after(&feed, 2), Some(Vec::from_iter(3..=10)));

        ahead.accept(ticks(0, 1..=11));
        feed.publish(Lineage(0), &ahead.ledger(), Snapshot(9), ticks(0, 10..=11).effects);
        assert_eq!(sent_after(&feed, 8), Some(vec![9, 10, 11]));

        let old = feed.whole();
        ahead.accept(ticks(0, 12..=20));
        assert_eq!(feed.accept(ahead.update_from(Snapshot(11))), Some(Snapshot(20)));
        [ahead.whole(), old].into_iter().for_each(|whole| take_whole(&feed, whole));
        assert_eq!((sent_after(&feed, 19), sent_after(&feed, 20)), (None, Some(Vec::new())));
    }

    #[tokio::test]
    async fn an_ordinary_reply_has_one_page_and_says_what_is_left() {
        let (feed, ahead) = (feed(), feed());
        ahead.accept(ticks(0, 1..=8));
        assert_eq!(feed.accept(ahead.update_from(Snapshot(0))), Some(Snapshot(8)));
        assert!(feed.position() > Snapshot(0));
        assert_eq!(feed.accept(ahead.page_from(feed.position()).unwrap()), None);
    }

    #[tokio::test]
    #[should_panic(expected = "the cluster is at version 99")]
    async fn a_program_that_is_older_than_its_cluster_stops() {
        let effects = vec![(Snapshot(1), Arc::new(Command::RaiseVersion(Version(99))))];
        feed().accept(Update { lineage: Lineage(0), effects, head: Snapshot(1) });
    }

    #[tokio::test]
    async fn news_from_before_a_forced_recovery_is_ignored() {
        let (feed, stale) = (feed(), feed());
        feed.accept(ticks(1, 1..=2));
        stale.accept(ticks(0, 1..=20));
        assert_eq!(
            [ticks(0, 7..=8), stale.update_from(Snapshot(2))].map(|update| feed.accept(update)),
            [None; 2]
        );
        take_whole(&feed, stale.whole());
        assert_eq!((feed.lineage(), feed.position()), (Lineage(1), Snapshot(2)));
    }
}
