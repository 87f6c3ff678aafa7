//! Lets the reads of all nodes share the leader's rounds of heartbeats.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;

/// After a round that served this many, the next waits for more. Rounds back to back would cost a
/// large cluster's leader as much as all of its writes.
const CROWD: u64 = 3;
const CROWDED_PAUSE: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Confirmations {
    begun: AtomicU64,
    /// Held during a round.
    last: Mutex<Round>,
}

#[derive(Default)]
struct Round {
    number: u64,
    is_confirmed: bool,
    served: u64,
}

impl Confirmations {
    /// The outcome of a round that began after this call did: an earlier one could miss a commit.
    /// `round` is run only if there has been none.
    pub async fn share(&self, round: impl Future<Output = bool>) -> bool {
        let too_early = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if last.number <= too_early {
            if last.served >= CROWD {
                sleep(CROWDED_PAUSE).await;
            }
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            *last = Round { number, is_confirmed: round.await, served: 0 };
        }
        last.served += 1;
        last.is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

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
