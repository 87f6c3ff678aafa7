//! Makes a collection's purges wait for a backup that they keep overtaking.
//!
//! Nothing but the backup's end depends on this, so a node may miss the request or forget it.

use std::collections::BTreeMap;
use std::time::Duration;

use tideline_archive::wire::{PurgesWait, WAIT_FOR_A_BACKUP};
use tideline_model::{Error, ErrorCode, Result};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// No purge waits for longer, and the request of a backup that has died ends after this time.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// For each collection, until when its purges wait, and how.
#[derive(Default)]
pub struct WaitingPurges(watch::Sender<BTreeMap<String, (Instant, PurgesWait)>>);

impl WaitingPurges {
    pub fn set(&self, collection: &str, wait: PurgesWait) {
        let now = Instant::now();
        self.0.send_modify(|all| {
            all.retain(|name, (end, _)| name != collection && *end > now);
            all.extend((wait != PurgesWait::No).then(|| (collection.to_owned(), (now + LONGEST_WAIT, wait))));
        });
    }

    /// Returns once a purge may go on, or must be sent again.
    pub async fn wait(&self, collection: &str) -> Result<()> {
        let (mut changes, latest) = (self.0.subscribe(), Instant::now() + LONGEST_WAIT);
        loop {
            let Some((end, wait)) = changes.borrow_and_update().get(collection).copied() else {
                return Ok(());
            };
            if timeout_at(end.min(latest), changes.changed()).await.is_ok() {
                continue;
            }
            if end <= latest || wait == PurgesWait::Briefly {
                return Ok(());
            }
            let message = format!("purges of {collection} {WAIT_FOR_A_BACKUP}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::PurgesWait::*;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_purge_waits_until_the_backup_ends_and_never_past_the_limit() {
        let second = Duration::from_secs(1);
        for (name, first, next, expected) in [
            ("cases", Briefly, Some(No), (true, second)),
            ("cases", Briefly, Some(Briefly), (true, LONGEST_WAIT)),
            ("other", Briefly, Some(Briefly), (true, Duration::ZERO)),
            ("cases", UntilCaughtUp, Some(No), (true, second)),
            ("cases", UntilCaughtUp, None, (true, LONGEST_WAIT)),
            ("cases", UntilCaughtUp, Some(UntilCaughtUp), (false, LONGEST_WAIT)),
        ] {
            let (purges, began) = (WaitingPurges::default(), Instant::now());
            purges.set("cases", first);
            let backup = async {
                sleep(second).await;
                next.into_iter().for_each(|wait| purges.set("cases", wait));
            };
            let purge = async { (purges.wait(name).await.is_ok(), began.elapsed()) };
            assert_eq!(tokio::join!(purge, backup).0, expected);
        }
    }
}
