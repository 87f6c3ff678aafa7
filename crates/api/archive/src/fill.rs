//! Sends an archive's writes to the collection that awaits them.
//!
//! The command reads only the heads. It checks their hash chain and cuts them into batches of whole writes. Many
//! batches are decoded, stored and indexed at once, and only their commits wait for each other.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures::TryStreamExt;
use tideline_client::{Failover, Failure};
use tideline_model::ErrorCode;
use tokio_util::task::AbortOnDropHandle;

use crate::batch::Batch;
use crate::block::ChainHead;
use crate::keys::{KeyCheck, KeyCounts};
use crate::plan::{ATTEMPTS, Progress, note_copy, plan};
use crate::reader::Reader;
use crate::wire::{CopyStage, Intake, Plan};

const LEAST_BATCH_WEIGHT: u64 = 8 << 20;
/// The blocks at a batch's ends are read for its neighbours too, so it should have several of each partition.
const WEIGHT_PER_PARTITION: u64 = 512 << 10;
/// More batches than this would only wait for their commits.
const MOST_IN_FLIGHT: usize = 128;

/// The fields of a [`crate::RestoreSummary`] that come of sending the writes.
#[derive(Default)]
pub(crate) struct Filled {
    pub keys: KeyCounts,
    pub by_nodes: Option<Result<(), String>>,
}

/// The batches that are under way, oldest first.
struct Pipeline {
    nodes: Failover,
    reader: Reader,
    plan: Plan,
    in_flight: VecDeque<(Arc<Batch>, AbortOnDropHandle<Result<()>>)>,
    /// How many may be under way. A failure halves it, and each success adds a little.
    window: f64,
    failure_of_nodes: Option<String>,
    progress: Progress,
    /// How many changes the collection has, and how many the archive.
    changes: (u64, u64),
}

/// Sends the archive's writes that a collection still awaits, and their keys.
pub(crate) async fn fill(
    nodes: &Failover,
    reader: &Reader,
    key_check: Option<KeyCheck>,
    progress: Progress,
) -> Result<Filled> {
    let plan = plan(nodes, &reader.seal().collection, &reader.archive).await?;
    let whole = (CopyStage::Whole, reader.seal().last_write);
    note_copy(nodes, (&reader.seal().collection, &plan), &reader.archive, whole).await?;
    let mut pipeline = Pipeline::new(nodes.clone(), reader.clone(), plan, progress);
    let keys = pipeline.send_all(key_check).await?;
    Ok(Filled {
        keys,
        by_nodes: (pipeline.plan.nodes > 0).then(|| pipeline.failure_of_nodes.map_or(Ok(()), Err)),
    })
}

impl Pipeline {
    fn new(nodes: Failover, reader: Reader, plan: Plan, progress: Progress) -> Self {
        let (changes, in_flight, window) = ((0, reader.changes()), VecDeque::new(), MOST_IN_FLIGHT as f64);
        Self { nodes, reader, plan, in_flight, window, failure_of_nodes: None, progress, changes }
    }

    async fn send_all(&mut self, mut key_check: Option<KeyCheck>) -> Result<KeyCounts> {
        let Intake { served, reached } = self.plan.intake()?;
        key_check.iter_mut().for_each(|check| check.skip_through(served));
        let partitions =
            self.reader.runs().iter().map(|run| run.partition.modulus).fold(self.plan.shards, u32::max);
        let weight = (u64::from(partitions) * WEIGHT_PER_PARTITION)
            .max(LEAST_BATCH_WEIGHT)
            .min(2 * self.plan.run_bytes);
        let (mut writes, mut batch) = (pin!(self.reader.writes_after(served)), Batch::after(served));
        let mut keys = KeyCounts::default();
        while let Some(write) = writes.try_next().await? {
            key_check.iter_mut().for_each(|check| check.note(&write));
            if write.at.number <= reached.number {
                (self.changes.0, batch) = (self.changes.0 + write.changes, Batch::after(write.at));
            } else if let Some(full) = batch.push_within(write, weight) {
                // A follower can be promoted after any batch, and must then know the keys of the writes that it has.
                if let Some(check) = key_check.take_if(|_| served != ChainHead::default()) {
                    keys = self.send_keys_ahead(check, batch.end()).await?;
                }
                self.start(full).await?;
            }
        }
        // The last batch opens the collection. By now every erasure is explained, and the keys must be in place too.
        if let Some(check) = key_check {
            keys = check.send(&self.nodes, self.reader.seal()).await?;
        }
        if !batch.writes.is_empty() {
            self.start(batch).await?;
        }
        while !self.in_flight.is_empty() {
            self.finish_oldest().await?;
        }
        Ok(keys)
    }

    async fn send_keys_ahead(&self, mut check: KeyCheck, noted: ChainHead) -> Result<KeyCounts> {
        let mut writes = pin!(self.reader.writes_after(noted));
        while let Some(write) = writes.try_next().await? {
            check.note(&write);
        }
        check.send(&self.nodes, self.reader.seal()).await
    }

    fn is_read_by_nodes(&self) -> bool {
        self.plan.nodes > 0 && self.failure_of_nodes.is_none()
    }

    /// Makes the first try at a batch, as soon as the window has room for it.
    async fn start(&mut self, batch: Batch) -> Result<()> {
        let by_nodes =
            if self.is_read_by_nodes() { self.plan.nodes * self.plan.streams.div_ceil(2) } else { 0 };
        self.window = self.window.min(by_nodes.max(2 * self.plan.streams) as f64);
        while self.in_flight.len() >= self.window as usize {
            self.finish_oldest().await?;
        }
        let (nodes, reader, batch) = (self.nodes.clone(), self.reader.clone(), Arc::new(batch));
        let (sent, is_read_by_nodes) = (batch.clone(), self.is_read_by_nodes());
        let send = async move {
            let message = sent.message(&reader, is_read_by_nodes, None).await?;
            nodes.ask_one(|node| message.send(node, &reader.seal().collection)).await?;
            Ok(())
        };
        self.in_flight.push_back((batch, AbortOnDropHandle::new(tokio::spawn(send))));
        Ok(())
    }

    async fn finish_oldest(&mut self) -> Result<()> {
        let (batch, first_try) = self.in_flight.pop_front().expect("the window is never empty");
        match first_try.await? {
            Ok(()) => self.window += 0.25,
            Err(error) => {
                let failure = error.downcast::<Failure>()?;
                if !failure.is_retryable() {
                    self.failure_of_nodes.get_or_insert(failure.to_string());
                }
                self.window = (self.window / 2.0).max(1.0);
                self.send_alone(batch.clone()).await?;
            }
        }
        self.changes.0 += batch.writes.iter().map(|write| write.changes).sum::<u64>();
        (self.progress.0)(self.changes.0 as f64 / self.changes.1 as f64, self.changes.0);
        Ok(())
    }

    /// Sends the batch whose turn it is, with its bodies. If a node lacks the memory for it, it is sent in halves.
    async fn send_alone(&self, batch: Arc<Batch>) -> Result<()> {
        let mut batches = vec![batch];
        while let Some(batch) = batches.pop() {
            let message = batch.message(&self.reader, false, None).await?;
            let is_too_much =
                |failure: &Failure| batch.writes.len() > 1 && failure.code() == Some(ErrorCode::MemoryFull);
            let should_retry = |failures, failure: &Failure| failures < ATTEMPTS && !is_too_much(failure);
            let send = |_| self.nodes.ask_each(|node| message.send(node, &self.reader.seal().collection));
            match tideline_client::retry(send, should_retry).await {
                Err(failure) if is_too_much(&failure) => {
                    batches.extend(batch.halves().map(Arc::new).into_iter().rev())
                }
                outcome => _ = outcome?,
            }
        }
        Ok(())
    }
}
