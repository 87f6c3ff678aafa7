//! Where a running node keeps the verdicts on its disks. Every node has this, whether or not it votes.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::watch;

use super::marks::Mark;
use super::verdict::Refusal;
use crate::recovery::Alarm;

#[derive(Default)]
pub struct DiskCheck {
    /// Set once the disks have been read and found to be the node's own. It holds their mark, if they had one.
    accepted: OnceLock<Option<Mark>>,
    is_confirmed: AtomicBool,
    /// It lasts until the process ends.
    refusal: OnceLock<Refusal>,
    /// The alarm of the latest lineage that has had one. It lasts until the next lineage begins.
    pub alarm: watch::Sender<Option<Alarm>>,
}

impl DiskCheck {
    pub fn accept(&self, mark: Option<Mark>) {
        self.alarm.send_replace(mark.as_ref().and_then(|mark| mark.alarm));
        assert!(self.accepted.set(mark).is_ok(), "the disks were read twice");
    }

    /// Until this is so, the node takes no commands, since it would join whichever cluster spoke first.
    pub fn is_accepted(&self) -> bool {
        self.accepted.get().is_some()
    }

    /// What the node had seen before this start.
    pub fn mark(&self) -> Option<&Mark> {
        self.accepted.get()?.as_ref()
    }

    /// Says that a confirmed leader has all that the mark names, so that a newer mark may replace it.
    pub fn confirm(&self) {
        assert!(self.is_accepted(), "a leader was compared with disks that had not been read");
        self.is_confirmed.store(true, SeqCst);
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(SeqCst)
    }

    pub fn refuse(&self, refusal: Refusal) {
        match refusal {
            Refusal::Diverged(alarm) => self.raise(alarm),
            _ => _ = self.refusal.set(refusal),
        }
    }

    /// Why the node takes no part in its cluster at all, if that is so. Under an alarm it still answers recoveries.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal.get().copied()
    }

    pub fn raise(&self, alarm: Alarm) {
        self.alarm.send_if_modified(|known| {
            let is_news = known.is_none_or(|known| known.lineage < alarm.lineage);
            if is_news {
                tracing::error!(node = %alarm.node, "a node has seen changes that the log has lost");
                *known = Some(alarm);
            }
            is_news
        });
    }
}
