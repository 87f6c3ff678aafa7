//! Lets many reads share one of the leader's rounds of heartbeats.
//!
//! Before the leader answers a read, a majority must confirm that it still leads. One round confirms all
//! reads that arrived before it began.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Mutex;

/// Runs one round at a time, and hands its result to all the reads that it can confirm.
#[derive(Default)]
pub struct Confirmations {
    /// How many rounds have begun.
    begun: AtomicU64,
    /// The last round that ended. The lock is held during a round.
    last: Mutex<Round>,
}

#[derive(Default)]
struct Round {
    number: u64,
    is_confirmed: bool,
}

impl Confirmations {
    /// Returns the result of a round that began after this call did, since an earlier round could miss a
    /// commit. It runs `round` only if no other caller has run such a round.
    pub async fn share(&self, round: impl Future<Output = bool>) -> bool {
        let too_early = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if last.number <= too_early {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            *last = Round { number, is_confirmed: round.await };
        }
        last.is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_share_a_round_but_never_one_that_began_before_them() {
        let confirmations = Confirmations::default();
        let start = Instant::now();
        let read = async |at_ms| {
            sleep(Duration::from_millis(at_ms)).await;
            confirmations
                .share(async {
                    sleep(Duration::from_millis(10)).await;
                    true
                })
                .await;
            start.elapsed().as_millis()
        };
        assert_eq!(tokio::join!(read(0), read(1), read(9), read(19)), (10, 20, 20, 30));
        assert_eq!((read(0).await, read(0).await), (40, 50));
        assert!(confirmations.share(async { true }).await && !confirmations.share(async { false }).await);
    }
}
