//! Makes the real node a pilot as often as any other, and has its other scans wait as if for pilots.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_corpus::SeededRng;
use tideline_model::RankingKind;

/// The longest of so many pilots' times is about that in which four fifths of all pilots end.
const REMEMBERED: usize = 4;

/// A kind of ranking, and whether it has a filter.
pub type Class = (RankingKind, bool);

pub struct Pilots {
    nodes: u32,
    /// In a closed loop a wait would only leave fewer searches at work.
    are_awaited: bool,
    draws: AtomicU64,
    times: Mutex<BTreeMap<(u8, bool), VecDeque<Duration>>>,
}

impl Pilots {
    pub fn new(nodes: u32, are_awaited: bool) -> Self {
        Self { nodes, are_awaited, draws: AtomicU64::new(0), times: Mutex::default() }
    }

    /// Whether the real node is a pilot of the next scan.
    pub fn draw(&self) -> bool {
        SeededRng::new(&[self.draws.fetch_add(1, Relaxed)]).below(self.nodes.into())
            < self.nodes.isqrt().into()
    }

    pub fn note(&self, (kind, is_filtered): Class, took: Duration) {
        let mut all = self.times.lock();
        let times = all.entry((kind as u8, is_filtered)).or_default();
        times.push_front(took);
        times.truncate(REMEMBERED);
    }

    /// Waits for as long as such pilots have lately taken, and the `delay` of their hits and their cutoff.
    pub async fn wait(&self, (kind, is_filtered): Class, delay: Duration) {
        if self.are_awaited {
            let longest =
                self.times.lock().get(&(kind as u8, is_filtered)).and_then(|it| it.iter().max().copied());
            tokio::time::sleep(longest.unwrap_or_default() + delay).await;
        }
    }
}
