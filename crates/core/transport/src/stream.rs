//! One end of a stream of frames, with the queue of frames that wait to be sent on it.
//!
//! Both nodes send on the same stream, whichever of them opened it. TCP's acknowledgements then travel with
//! the replies, and need no packets of their own.
//!
//! On a slow link, a large frame holds up all later ones for seconds, and its peer would seem silent. So it
//! travels in pieces, each of which is answered with a receipt, and both ends know that the stream is moving.
//! The first piece says how long the frame is, so that the receiver can reserve its memory or throw it away.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Status, Streaming};

use crate::Handler;
use crate::assembly::Assembly;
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
pub(crate) const BATCH_BYTES: usize = 256 << 10;
/// A frame that is larger than a batch is sent in pieces of this size. One takes 50 ms on the slowest link.
pub(crate) const PIECE_BYTES: usize = 64 << 10;
/// A frame counts as lost if its next piece takes this long. A paused sender would otherwise keep the
/// frame's memory from other searches.
const NEXT_PIECE_WITHIN: Duration = Duration::from_secs(10);
/// A backlog counts as moving for this long after a batch of it has arrived.
const MOVING_FOR: Duration = Duration::from_secs(1);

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
    /// Whether a piece of the first frame has been sent.
    is_mid_frame: bool,
    owes_receipt: bool,
    heard_at: Option<Instant>,
    /// When a backlog last advanced, in either direction.
    moved_at: Option<Instant>,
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

    /// Whether frames are queued behind a backlog that is getting through, in either direction.
    pub fn is_moving_backlog(&self) -> bool {
        let queue = self.queue.lock();
        !queue.is_closed && queue.moved_at.is_some_and(|at| at.elapsed() < MOVING_FOR)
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
        let ended = async { self.receive(peer, batches.await?, handler).await }.await;
        self.close();
        if ended.is_err() {
            handler.link_lost(peer);
        }
    }

    async fn receive(
        &self,
        peer: NodeId,
        mut batches: impl Stream<Item = Result<Batch, Status>> + Unpin,
        handler: &dyn Handler,
    ) -> Result<(), Status> {
        let mut assembly = Assembly::default();
        loop {
            let batch = tokio::select! {
                biased;
                batch = batches.try_next() => batch?,
                () = async { sleep(NEXT_PIECE_WITHIN).await }, if assembly.holds_memory() => {
                    assembly = Assembly::Skipping;
                    continue;
                }
            };
            let Some(batch) = batch else { return Ok(()) };
            self.note_arrival(&batch);
            let reserve = |start: &[u8], bytes| handler.room_for_frame(peer, start, bytes);
            assembly.take(batch, |frame| handler.frame(peer, frame), reserve);
        }
    }

    fn note_arrival(&self, batch: &Batch) {
        let mut queue = self.queue.lock();
        queue.heard_at = Some(Instant::now());
        if batch.has_more || batch.is_receipt {
            queue.moved_at = queue.heard_at;
        }
        if batch.has_more {
            queue.owes_receipt = true;
            self.has_news.notify_one();
        }
    }

    /// Returns the batches to send. Each takes the frames that are waiting, so batches grow with the load,
    /// and no timer delays them. Large frames are split into pieces.
    pub fn batches(self: Arc<Self>) -> impl Stream<Item = Batch> + Send {
        futures::stream::unfold(SenderGuard(self), |outlet| async move {
            if outlet.0.waiting_bytes().await? < BATCH_BYTES {
                // A packet costs far more than the frames in it. Yielding lets this thread first run the tasks that
                // are ready, which may add frames for the same peer. On an idle node it takes no time.
                tokio::task::yield_now().await;
            }
            Some((outlet.0.take(), outlet))
        })
    }

    /// Waits until there is something to send, and returns the size of the queue. Returns `None` if no frame will come any more.
    async fn waiting_bytes(&self) -> Option<usize> {
        loop {
            match *self.queue.lock() {
                Queue { bytes: bytes @ 1.., .. } => return Some(bytes),
                Queue { is_closed: true, .. } => return None,
                Queue { owes_receipt: true, .. } => return Some(0),
                _ => {}
            }
            if timeout(IDLE_LIMIT, self.has_news.notified()).await.is_err() {
                self.close();
            }
        }
    }

    /// Removes the next batch from the queue.
    fn take(&self) -> Batch {
        let mut queue = self.queue.lock();
        let mut batch = Batch { is_receipt: take(&mut queue.owes_receipt), ..Batch::default() };
        let mut bytes = 0;
        while bytes < BATCH_BYTES
            && let Some(mut frame) = queue.frames.pop_front()
        {
            let longest = if queue.is_mid_frame { PIECE_BYTES } else { BATCH_BYTES };
            let was_mid_frame = replace(&mut queue.is_mid_frame, frame.len() > longest);
            if queue.is_mid_frame {
                batch.frame_bytes = if was_mid_frame { 0 } else { frame.len() as u64 };
                batch.piece = frame.split_to(PIECE_BYTES);
                bytes += PIECE_BYTES;
                queue.frames.push_front(frame);
                break;
            }
            bytes += weight(&frame);
            batch.frames.push(frame);
        }
        queue.bytes -= bytes;
        self.all_bytes.fetch_sub(bytes, Relaxed);
        Batch { has_more: !queue.frames.is_empty(), ..batch }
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
    use tideline_model::{Held, Room};

    use super::*;
    use crate::Service;

    /// Has room for frames of up to 1 MiB. It notes the length of each frame that it gets or refuses.
    #[derive(Default)]
    struct Receiver {
        heard: Mutex<Vec<Result<usize, usize>>>,
        /// Each reservation holds a clone.
        reservations: Arc<()>,
    }

    #[async_trait::async_trait]
    impl Handler for Receiver {
        async fn call(self: Arc<Self>, _: NodeId, _: Service, _: Bytes) -> Option<Bytes> {
            None
        }

        fn room_for_frame(&self, _: NodeId, _: &[u8], bytes: usize) -> Option<Held> {
            if bytes > 1 << 20 {
                self.heard.lock().push(Err(bytes));
                return None;
            }
            let reservation = self.reservations.clone();
            Room::new(move |_| Ok(Box::new(reservation.clone()))).hold(bytes).ok()
        }

        fn frame(&self, _: NodeId, frame: Bytes) {
            self.heard.lock().push(Ok(frame.len()));
        }

        fn link_lost(&self, _: NodeId) {}
    }

    fn batches_of(lengths: &[usize]) -> Vec<Batch> {
        let sender = StreamEnd::new(Arc::default());
        lengths.iter().for_each(|&length| sender.push(vec![0; length].into()).unwrap());
        Vec::from_iter(std::iter::from_fn(|| Some(sender.take()).filter(|it| *it != Batch::default())))
    }

    #[tokio::test]
    async fn a_frame_without_room_is_skipped_from_its_first_piece_and_its_neighbours_arrive() {
        let (end, receiver) = (StreamEnd::new(Arc::default()), Receiver::default());
        let batches = batches_of(&[1, 2 << 20, 1 << 20, 3 << 20, 4 << 20, 2]);
        end.receive(NodeId(1), futures::stream::iter(batches).map(Ok), &receiver).await.unwrap();
        assert_eq!(
            *receiver.heard.lock(),
            [Ok(1), Err(2 << 20), Ok(1 << 20), Err(3 << 20), Err(4 << 20), Ok(2)]
        );
    }

    #[tokio::test]
    async fn the_frames_of_a_sender_that_announces_no_lengths_arrive() {
        let (end, receiver) = (StreamEnd::new(Arc::default()), Receiver::default());
        let batches =
            batches_of(&[2 << 20, 1]).into_iter().map(|batch| Ok(Batch { frame_bytes: 0, ..batch }));
        end.receive(NodeId(1), futures::stream::iter(batches), &receiver).await.unwrap();
        assert_eq!(*receiver.heard.lock(), [Ok(2 << 20), Ok(1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_whose_sender_pauses_gives_its_memory_back_and_is_lost_whole() {
        let (end, receiver) = (StreamEnd::new(Arc::default()), Receiver::default());
        let is_reserved = || Arc::strong_count(&receiver.reservations) > 1;
        let numbered = futures::stream::iter(batches_of(&[1 << 20, 1]).into_iter().enumerate());
        let batches = numbered.then(async |(number, batch)| {
            if number == 3 {
                assert!(is_reserved());
                sleep(2 * NEXT_PIECE_WITHIN).await;
                assert!(!is_reserved());
            }
            Ok(batch)
        });
        end.receive(NodeId(1), Box::pin(batches), &receiver).await.unwrap();
        assert_eq!(*receiver.heard.lock(), [Ok(1)]);
    }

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

    #[tokio::test(start_paused = true)]
    async fn both_ends_see_a_large_frame_move_and_it_arrives_whole_and_in_order() {
        let [sender, receiver] = [(); 2].map(|()| StreamEnd::new(Arc::default()));
        let lengths = [1, 5 << 20, BATCH_BYTES + 1, 0, 8 * PIECE_BYTES, BATCH_BYTES, 2];
        let sent = lengths.map(|length| Bytes::from_iter((0..length).map(|at| (at % 251) as u8)));
        sent.iter().for_each(|frame| sender.push(frame.clone()).unwrap());
        let (mut arrived, mut assembly) = (Vec::new(), Assembly::default());
        while arrived.len() < sent.len() {
            let batch = sender.take();
            let bytes = batch.piece.len() + batch.frames.iter().map(Bytes::len).sum::<usize>();
            tokio::time::advance(Duration::from_micros(bytes as u64)).await;
            assert!(Duration::from_micros(bytes as u64) < MOVING_FOR, "no sign of life during {bytes} bytes");
            receiver.note_arrival(&batch);
            sender.note_arrival(&receiver.take());
            assembly.take(batch, |frame| arrived.push(frame), |_, _| Some(Held::default()));
            assert!(sender.is_moving_backlog() && receiver.is_moving_backlog());
        }
        assert!(arrived == sent && sender.all_bytes.load(Relaxed) == 0);
        tokio::time::advance(MOVING_FOR).await;
        assert!(!sender.is_moving_backlog() && !receiver.is_moving_backlog());
    }

    #[test]
    fn a_peer_that_takes_nothing_costs_bounded_memory() {
        let end = StreamEnd::new(Arc::default());
        let frame = Bytes::from(vec![0; 1 << 20]);
        (0..1000).for_each(|_| end.push(frame.clone()).unwrap());
        assert_eq!(end.queue.lock().frames.len(), MAX_QUEUED_BYTES / 2 / frame.len());
        assert_eq!(end.take().piece.len(), PIECE_BYTES);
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
