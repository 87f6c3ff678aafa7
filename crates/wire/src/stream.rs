//! One end of a stream of frames. Both ends send on it, whichever opened it, so that TCP's
//! acknowledgements travel with the replies and need no packets of their own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Status, Streaming};

use crate::Handler;
use crate::pace::Bucket;
use crate::proto::Batch;

/// An end that sends nothing for this long closes the stream, so that an idle cluster sends no pings.
const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// Only the opener pings, so the other end trusts a stream for just this long after it last heard.
const TRUSTED_FOR: Duration = Duration::from_secs(2);
/// Frames are dropped while this much waits for one peer. It holds a page of documents from each
/// of a thousand shards.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const BATCH_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct End {
    queue: Mutex<Queue>,
    has_news: Notify,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Bytes>,
    bytes: usize,
    heard_at: Option<Instant>,
    is_closed: bool,
}

impl End {
    /// Hands the frame back if the stream is closed.
    pub fn push(&self, frame: Bytes) -> Result<(), Bytes> {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return Err(frame);
        }
        if queue.bytes < MAX_QUEUED_BYTES {
            queue.bytes += weight(&frame);
            queue.frames.push_back(frame);
        }
        let is_first = queue.frames.len() == 1;
        drop(queue);
        if is_first {
            self.has_news.notify_one();
        }
        Ok(())
    }

    pub fn is_open(&self) -> bool {
        !self.queue.lock().is_closed
    }

    pub fn is_trusted(&self) -> bool {
        self.queue.lock().heard_at.is_some_and(|at| at.elapsed() < TRUSTED_FOR)
    }

    /// What is queued is still sent, if it can be.
    pub fn close(&self) {
        self.queue.lock().is_closed = true;
        self.has_news.notify_one();
    }

    /// Hands the peer's frames to `handler` until the stream ends.
    pub async fn listen(
        &self,
        peer: NodeId,
        batches: impl Future<Output = Result<Streaming<Batch>, Status>>,
        handler: &dyn Handler,
    ) {
        let heard = async {
            let mut batches = batches.await?;
            while let Some(batch) = batches.message().await? {
                self.queue.lock().heard_at = Some(Instant::now());
                batch.frames.into_iter().for_each(|frame| handler.frame(peer, frame));
            }
            Ok(())
        };
        let ended: Result<(), Status> = heard.await;
        self.close();
        if ended.is_err() {
            handler.link_lost(peer);
        }
    }

    /// All that is waiting when its turn comes goes in one batch, so batches grow with the load.
    pub fn batches(self: Arc<Self>, bucket: Bucket) -> impl Stream<Item = Batch> + Send {
        futures::stream::unfold((self, bucket), |(end, mut bucket)| async move {
            if end.waiting_bytes().await? < BATCH_BYTES
                && let Some(turn) = bucket.reserve(Instant::now())
            {
                sleep_until(turn).await;
            }
            Some((Batch { frames: end.take() }, (end, bucket)))
        })
    }

    /// For a node's frames to itself, which take no packets.
    pub async fn loop_back(&self, me: NodeId, handler: &dyn Handler) {
        while self.waiting_bytes().await.is_some() {
            self.take().into_iter().for_each(|frame| handler.frame(me, frame));
            tokio::task::consume_budget().await;
        }
    }

    /// Waits for a frame. `None`: there will be no more.
    async fn waiting_bytes(&self) -> Option<usize> {
        loop {
            match *self.queue.lock() {
                Queue { bytes: bytes @ 1.., .. } => return Some(bytes),
                Queue { is_closed: true, .. } => return None,
                _ => {}
            }
            if timeout(IDLE_LIMIT, self.has_news.notified()).await.is_err() {
                self.close();
            }
        }
    }

    fn take(&self) -> Vec<Bytes> {
        let mut queue = self.queue.lock();
        let (mut count, mut bytes) = (0, 0);
        while let Some(frame) = queue.frames.get(count).filter(|_| bytes < BATCH_BYTES) {
            (count, bytes) = (count + 1, bytes + weight(frame));
        }
        queue.bytes -= bytes;
        queue.frames.drain(..count).collect()
    }
}

fn weight(frame: &Bytes) -> usize {
    size_of::<Bytes>() + frame.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_takes_nothing_costs_bounded_memory() {
        let (end, frame) = (End::default(), Bytes::from(vec![0; 1 << 20]));
        (0..1000).for_each(|_| end.push(frame.clone()).unwrap());
        assert_eq!(end.queue.lock().frames.len(), MAX_QUEUED_BYTES / frame.len());
        assert_eq!(end.take().len(), 1);
        end.close();
        assert!(end.push(frame).is_err());
    }
}
