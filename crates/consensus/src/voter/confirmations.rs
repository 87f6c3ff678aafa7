//! Lets the reads of all nodes share the leader's rounds of heartbeats.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Mutex;

#[derive(Default)]
pub struct Confirmations {
    begun: AtomicU64,
    /// The number of the last round that ended, and its outcome. Held during a round.
    last: Mutex<(u64, bool)>,
}

impl Confirmations {
    /// The outcome of a round that began after this call did: an earlier one could miss a commit.
    /// `round` is run only if there has been none.
    pub async fn share(&self, round: impl Future<Output = bool>) -> bool {
        let too_early = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if last.0 <= too_early {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            *last = (number, round.await);
        }
        last.1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_share_a_round_but_never_one_that_began_before_them() {
        let (confirmations, start) = (Confirmations::default(), Instant::now());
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
        assert_eq!(tokio::join!(read(0), read(1), read(9), read(11)), (10, 20, 20, 30));
    }
}
