//! One end of a stream of frames, with the queue of frames that wait to be sent on it.
//!
//! Both nodes send on the same stream, whichever of them opened it. TCP's acknowledgements then travel with
//! the replies, and need no packets of their own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tonic::{Status, Streaming};

use crate::Handler;
use crate::proto::Batch;

/// An end that has sent nothing for this long closes the stream, so that an idle cluster sends no pings.
const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// Only the node that opened a stream pings it, so the other node would not notice if it broke. That node
/// therefore sends on it only for this long after it last heard from the opener.
const TRUSTED_FOR: Duration = Duration::from_secs(2);
/// The limit on the frames that wait to be sent, for all peers together.
///
/// A queue drops new frames while it holds as many bytes as are still free of this limit. A single peer can
/// therefore get half of it, which is enough for a page of documents from each of a thousand shards. Every
/// queue may hold one batch in any case, so peers that have stopped reading can't starve the others.
const MAX_QUEUED_BYTES: usize = 512 << 20;
/// A batch takes frames until it has at least this many bytes.
const BATCH_BYTES: usize = 256 << 10;

/// The queue of outgoing frames, which is shared by those who send and by the task that drains it.
pub(crate) struct StreamEnd {
    queue: Mutex<Queue>,
    /// Signalled when the queue gets its first frame, or is closed.
    has_news: Notify,
    /// The bytes in all of this node's queues.
    all_bytes: Arc<AtomicUsize>,
}

/// Held by the task that sends an end's frames. When it is dropped, nothing can send them any more, so it
/// closes the queue and frees its bytes.
struct SenderGuard(Arc<StreamEnd>);

#[derive(Default)]
struct Queue {
    frames: VecDeque<Bytes>,
    bytes: usize,
    heard_at: Option<Instant>,
    is_closed: bool,
}

impl StreamEnd {
    pub fn new(all_bytes: Arc<AtomicUsize>) -> Arc<Self> {
        Arc::new(Self { queue: Mutex::default(), has_news: Notify::new(), all_bytes })
    }

    /// Queues a frame, or drops it if the queue is full. If the stream is closed, the frame is handed back.
    pub fn push(&self, frame: Bytes) -> Result<(), Bytes> {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return Err(frame);
        }
        if queue.bytes < MAX_QUEUED_BYTES.saturating_sub(self.all_bytes.load(Relaxed)).max(BATCH_BYTES) {
            self.all_bytes.fetch_add(weight(&frame), Relaxed);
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

    /// Whether the peer has been heard on this stream so recently that it probably still works.
    pub fn is_trusted(&self) -> bool {
        self.queue.lock().heard_at.is_some_and(|at| at.elapsed() < TRUSTED_FOR)
    }

    /// Stops taking frames. Those that are already queued are still sent, if they can be.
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

    /// Returns the batches to send. Each takes the frames that are waiting, so batches grow with the load,
    /// and no timer delays them.
    pub fn batches(self: Arc<Self>) -> impl Stream<Item = Batch> + Send {
        futures::stream::unfold(SenderGuard(self), |outlet| async move {
            if outlet.0.waiting_bytes().await? < BATCH_BYTES {
                // A packet costs far more than the frames in it. Yielding lets this thread first run the tasks that
                // are ready, which may add frames for the same peer. On an idle node it takes no time.
                tokio::task::yield_now().await;
            }
            Some((Batch { frames: outlet.0.take() }, outlet))
        })
    }

    /// Waits until a frame is queued, and returns the size of the queue. Returns `None` if no frame will come any more.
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

    /// Removes the frames of the next batch from the queue.
    fn take(&self) -> Vec<Bytes> {
        let mut queue = self.queue.lock();
        let mut count = 0;
        let mut bytes = 0;
        while let Some(frame) = queue.frames.get(count).filter(|_| bytes < BATCH_BYTES) {
            count += 1;
            bytes += weight(frame);
        }
        queue.bytes -= bytes;
        self.all_bytes.fetch_sub(bytes, Relaxed);
        queue.frames.drain(..count).collect()
    }
}

impl Drop for SenderGuard {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        self.0.all_bytes.fetch_sub(queue.bytes, Relaxed);
        *queue = Queue { is_closed: true, ..Queue::default() };
    }
}

/// The memory that a queued frame takes. It is never zero, so that the number of empty frames is bounded too.
fn weight(frame: &Bytes) -> usize {
    size_of::<Bytes>() + frame.len()
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_frames_of_ready_tasks_share_a_batch_and_no_time_passes() {
        let end = StreamEnd::new(Arc::default());
        let began = Instant::now();
        let mut batches = Box::pin(end.clone().batches());
        for _ in 0..1000 {
            end.push(Bytes::new()).unwrap();
            let same_end = end.clone();
            tokio::spawn(async move { same_end.push(Bytes::new()) });
            assert_eq!(batches.next().await.unwrap().frames.len(), 2);
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[test]
    fn a_peer_that_takes_nothing_costs_bounded_memory() {
        let end = StreamEnd::new(Arc::default());
        let frame = Bytes::from(vec![0; 1 << 20]);
        (0..1000).for_each(|_| end.push(frame.clone()).unwrap());
        assert_eq!(end.queue.lock().frames.len(), MAX_QUEUED_BYTES / 2 / frame.len());
        assert_eq!(end.take().len(), 1);
        end.close();
        assert!(end.push(frame).is_err());
    }

    #[test]
    fn many_such_peers_share_one_bound_leave_room_for_others_and_give_it_back_when_their_streams_break() {
        let all_bytes = Arc::<AtomicUsize>::default();
        let frame = Bytes::from(vec![0; 64 << 10]);
        let mut streams = Vec::new();
        let ends = Vec::from_iter((0..100).map(|_| StreamEnd::new(all_bytes.clone())));
        for end in &ends {
            streams.push(end.clone().batches());
            (0..5000).for_each(|_| end.push(frame.clone()).unwrap());
            assert!(end.queue.lock().bytes >= BATCH_BYTES);
        }
        let held = || ends.iter().map(|end| end.queue.lock().frames.len() * frame.len()).sum::<usize>();
        assert!(held() <= MAX_QUEUED_BYTES + ends.len() * BATCH_BYTES);
        ends[0].take();
        drop(streams);
        assert_eq!((held(), all_bytes.load(Relaxed)), (0, 0));
    }
}
