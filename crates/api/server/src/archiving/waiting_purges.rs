//! Makes a collection's purges wait for a moment, for a backup that they keep overtaking.
//!
//! Nothing but the backup's end depends on this, so a node may miss the request or forget it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// No purge waits for longer, and the request of a backup that has died ends after this time.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// For each collection, until when its purges wait.
#[derive(Default)]
pub struct WaitingPurges(watch::Sender<BTreeMap<String, Instant>>);

impl WaitingPurges {
    pub fn set(&self, collection: &str, must_wait: bool) {
        let now = Instant::now();
        self.0.send_modify(|all| {
            all.retain(|name, end| name != collection && *end > now);
            all.extend(must_wait.then(|| (collection.to_owned(), now + LONGEST_WAIT)));
        });
    }

    /// Returns once a purge may go on.
    pub async fn wait(&self, collection: &str) {
        let (mut changes, latest) = (self.0.subscribe(), Instant::now() + LONGEST_WAIT);
        loop {
            let Some(end) = changes.borrow_and_update().get(collection).copied() else { return };
            if timeout_at(end.min(latest), changes.changed()).await.is_err() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_purge_waits_until_the_backup_ends_and_never_past_the_limit() {
        let second = Duration::from_secs(1);
        for (name, is_renewed, expected) in
            [("cases", false, second), ("cases", true, LONGEST_WAIT), ("other", true, Duration::ZERO)]
        {
            let (purges, began) = (WaitingPurges::default(), Instant::now());
            purges.set("cases", true);
            let backup = async {
                sleep(second).await;
                purges.set("cases", is_renewed);
            };
            let purge = async {
                purges.wait(name).await;
                began.elapsed()
            };
            assert_eq!(tokio::join!(purge, backup).0, expected);
        }
    }
}
