//! Backs the collections up repeatedly while faults are injected. Afterwards, the audit verifies
//! receipts against those archives and restores the collections from them.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_api::Receipt;
use tideline_archive::{RestoreOptions, backup, restore, verify, with_retries};
use tideline_client::{Failover, Failure};
use tideline_corpus::SeededRng;
use tideline_model::Snapshot;
use tokio::sync::watch::Receiver;
use tokio::time::timeout;

use crate::Load;
use crate::record::{ArchiveOutcome, ArchiveStep, Archiving, RecordEntry};

const PAUSE: Duration = Duration::from_secs(1);
/// None of the load's collections has this many shards, so a restore always changes the layout.
const RESTORED_SHARDS: u32 = 5;
const DEFAULT_REPLICAS: u32 = 3;
const IDS_IN_MEMORY: NonZero<u64> = NonZero::new(1 << 24).unwrap();

impl Load {
    /// Runs one incremental backup after another, so the final archive is made of what all of them
    /// read under faults.
    pub(crate) async fn keep_backing_up(&self, mut ended: Receiver<()>) {
        let mut rng = SeededRng::new(&[self.seed]);
        while timeout(PAUSE, ended.changed()).await.is_err() {
            let node = rng.below(self.caller.nodes() as u64) as usize;
            self.back_up(node, &rng.pick(&self.collections).name).await;
        }
    }

    pub(crate) async fn back_up(&self, node: usize, collection: &str) {
        let work = async {
            Ok(backup(&self.only(node), collection, &self.archive, Default::default()).await?.seal.last_write)
        };
        self.record(collection, ArchiveStep::Backup, work).await;
    }

    pub(crate) async fn verify(&self, receipt: &Receipt) {
        let work = async {
            verify(vec![receipt.clone().into()], &self.archive, None, IDS_IN_MEMORY)
                .await
                .remove(0)
                .map(|_| receipt.snapshot)
        };
        self.record(&receipt.collection, ArchiveStep::Verify(receipt.snapshot), work).await;
    }

    pub(crate) async fn restore(&self, node: usize, collection: &str) {
        let client = self.caller.client(node);
        let work = async {
            // A run may end while a node is draining with nowhere to move to. The default number
            // of replicas would then be refused.
            let nodes = with_retries(|| client.cluster()).await?.nodes;
            let free = nodes.iter().filter(|node| !node.draining).count() as u32;
            let asked = (free < DEFAULT_REPLICAS).then_some(free);
            let options =
                RestoreOptions { shards: Some(RESTORED_SHARDS), replicas: asked, ..Default::default() };
            let restored = restore(&self.only(node), collection, &self.archive, options).await?.collection;
            ensure!(restored.replicas == free.min(DEFAULT_REPLICAS), "it has {} replicas", restored.replicas);
            Ok(restored.snapshot)
        };
        self.record(collection, ArchiveStep::Restore, work).await;
    }

    fn only(&self, node: usize) -> Failover {
        Failover::new(vec![self.caller.client(node).clone()])
    }

    async fn record(
        &self,
        collection: &str,
        step: ArchiveStep,
        work: impl Future<Output = Result<Snapshot>>,
    ) {
        let sent_us = self.caller.now_us();
        let outcome = match work.await {
            Ok(snapshot) => ArchiveOutcome::Reached(snapshot),
            Err(error) if error.downcast_ref().is_some_and(Failure::is_retryable) => ArchiveOutcome::GaveUp,
            Err(error) => ArchiveOutcome::Failed(format!("{error:#}")),
        };
        let collection = collection.to_owned();
        let ended_us = self.caller.now_us();
        self.caller
            .note(RecordEntry::Archiving(Archiving { collection, step, sent_us, ended_us, outcome }))
            .await;
    }
}
