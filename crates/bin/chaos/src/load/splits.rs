//! Splits the collections again and again while faults are injected. No answer may depend on that, so the checker
//! needs to know nothing of it.

use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_archive::with_retries;
use tideline_corpus::SeededRng;
use tokio::sync::watch::Receiver;
use tokio::time::{Instant, sleep, timeout};

use super::COLLECTIONS;
use crate::Load;

const PAUSE: Duration = Duration::from_secs(3);
const MOST_SHARDS: u32 = 48;
const CANCEL_PERCENT: u64 = 15;
/// How long the splits may take to end once the faults have.
const PATIENCE: Duration = Duration::from_secs(120);

impl Load {
    /// Asks for splits until the load has ended, and then requires that all of them end.
    pub(crate) async fn keep_splitting(&self, mut ended: Receiver<()>) -> Result<()> {
        if !self.options.splits {
            return Ok(());
        }
        let mut rng = SeededRng::new(&[self.seed, MOST_SHARDS.into()]);
        while timeout(PAUSE, ended.changed()).await.is_err() {
            let client = self.caller.client(rng.below(self.caller.nodes() as u64) as usize);
            let name = &rng.pick(&self.collections).name;
            // A fault may refuse any of these requests.
            let Ok(collection) = client.collection(name).await else { continue };
            let shards = collection.shards * *rng.pick(&[2, 2, 3]);
            if rng.percent(CANCEL_PERCENT) {
                _ = client.cancel_split(name).await;
            } else if shards <= MOST_SHARDS {
                _ = client.split(name, shards).await;
            }
        }
        let mut counts = Vec::new();
        for (collection, (_, at_first, _)) in self.collections.iter().zip(COLLECTIONS) {
            counts.push(format!("{at_first} to {}", self.shards_after_split(&collection.name).await?));
        }
        println!("shards went from {}", counts.join(", "));
        Ok(())
    }

    async fn shards_after_split(&self, name: &str) -> Result<u32> {
        let began = Instant::now();
        loop {
            let collection = with_retries(|| self.caller.client(0).collection(name)).await?;
            let Some(split) = collection.split else { return Ok(collection.shards) };
            ensure!(began.elapsed() < PATIENCE, "the split of {name} doesn't end: {split:?}");
            sleep(PAUSE / 10).await;
        }
    }
}
