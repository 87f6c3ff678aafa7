//! Backs the collections up while the faults last, and has the archive stand in for them afterwards.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_api::Receipt;
use tideline_archive::{backup, insist, restore, verify};
use tideline_client::Failure;
use tideline_corpus::Dice;
use tideline_model::Snapshot;
use tokio::sync::watch::Receiver;
use tokio::time::timeout;

use crate::Load;
use crate::record::{Archiving, Entry, Outcome, Step};

const PAUSE: Duration = Duration::from_secs(1);
/// No collection of the load has this many.
const RESTORED_SHARDS: u32 = 5;
const DEFAULT_REPLICAS: u32 = 3;
const IDS_IN_MEMORY: NonZero<u64> = NonZero::new(1 << 24).unwrap();

impl Load {
    /// One at a time, each adding to the last, so the final archive is made of what all of them read.
    pub(crate) async fn keep_backing_up(&self, mut ended: Receiver<()>) {
        let mut dice = Dice::new(&[self.seed]);
        while timeout(PAUSE, ended.changed()).await.is_err() {
            let node = dice.below(self.caller.nodes() as u64) as usize;
            self.back_up(node, &dice.pick(&self.collections).name).await;
        }
    }

    pub(crate) async fn back_up(&self, node: usize, collection: &str) {
        let work =
            async { Ok(backup(self.caller.client(node), collection, &self.archive).await?.last_write) };
        self.record(collection, Step::Backup, work).await;
    }

    pub(crate) async fn verify(&self, receipt: &Receipt) {
        let work =
            async { verify(receipt, &self.archive, None, IDS_IN_MEMORY).await.map(|_| receipt.snapshot) };
        self.record(&receipt.collection, Step::Verify(receipt.snapshot), work).await;
    }

    pub(crate) async fn restore(&self, node: usize, collection: &str) {
        let client = self.caller.client(node);
        let work = async {
            // A run may end in a drain that has no node to move to. Then the default is refused.
            let nodes = insist(|| client.cluster()).await?.nodes;
            let free = nodes.iter().filter(|node| !node.draining).count() as u32;
            let asked = (free < DEFAULT_REPLICAS).then_some(free);
            let restored = restore(client, collection, &self.archive, Some(RESTORED_SHARDS), asked).await?;
            ensure!(restored.replicas == free.min(DEFAULT_REPLICAS), "it has {} replicas", restored.replicas);
            Ok(restored.snapshot)
        };
        self.record(collection, Step::Restore, work).await;
    }

    async fn record(&self, collection: &str, step: Step, work: impl Future<Output = Result<Snapshot>>) {
        let sent_us = self.caller.now_us();
        let outcome = match work.await {
            Ok(snapshot) => Outcome::Reached(snapshot),
            Err(error) if error.downcast_ref().is_some_and(Failure::is_retryable) => Outcome::GaveUp,
            Err(error) => Outcome::Failed(format!("{error:#}")),
        };
        let (collection, ended_us) = (collection.to_owned(), self.caller.now_us());
        self.caller.note(Entry::Archiving(Archiving { collection, step, sent_us, ended_us, outcome })).await;
    }
}
