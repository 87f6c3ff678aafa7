//! Bounds the small pieces of HTTP/2 bodies that nothing has begun to read.
//!
//! Each DATA frame keeps the whole buffer alive that it was read into, so a window of scattered bytes
//! could hold gigabytes. Small frames are therefore charged for their buffers. When those of all
//! connections take too much, a connection copies its unread bodies together, which frees the buffers.

use std::mem::take;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tideline_runtime::Charge;

use super::buffers::{Buffers, LEAST_BUFFER_BYTES};
use crate::budget::Portion;

/// The unread bodies of one connection, and the buffers that they came through.
pub(super) struct UnreadBodies {
    buffers: Buffers,
    bodies: Vec<Weak<Mutex<Arrived>>>,
    small_frames: Charge,
    buffer_bytes: usize,
}

/// A body with what has been copied out of it.
#[derive(Default)]
struct Arrived {
    copied: Vec<u8>,
    room: Option<Portion>,
    /// The trailers or the error that followed the copied bytes.
    ending: Option<Result<Frame<Bytes>, axum::Error>>,
    rest: Body,
}

/// A body that its connection can reach until it is first read.
struct SharedBody {
    arrived: Arc<Mutex<Arrived>>,
    is_shared: bool,
}

impl UnreadBodies {
    pub fn new(buffers: Buffers) -> Self {
        Self {
            small_frames: buffers.no_small_frames(),
            buffers,
            bodies: Vec::new(),
            buffer_bytes: LEAST_BUFFER_BYTES,
        }
    }

    pub fn add(&mut self, body: Body) -> Body {
        if self.bodies.len() == self.bodies.capacity() {
            self.bodies.retain(|body| body.strong_count() > 0);
        }
        let arrived = Arc::new(Mutex::new(Arrived { rest: body, ..Arrived::default() }));
        self.bodies.push(Arc::downgrade(&arrived));
        Body::new(SharedBody { arrived, is_shared: true })
    }

    pub fn note_buffer(&mut self, bytes: usize) {
        self.buffer_bytes = bytes;
    }

    /// The most that a small frame keeps alive.
    fn pinned_bytes(&self) -> u64 {
        2 * self.buffer_bytes as u64
    }

    pub fn note_small_frames(&mut self, count: usize) {
        self.small_frames.resize(self.small_frames.bytes() + self.pinned_bytes() * count as u64);
    }

    pub fn note_taken(&mut self, bytes: usize) {
        if (1..self.buffer_bytes / 2).contains(&bytes) {
            self.small_frames.resize(self.small_frames.bytes().saturating_sub(self.pinned_bytes()));
        }
    }

    /// Must be called once the requests that have been read are handed over.
    pub fn end_turn(&mut self) {
        while self.bodies.pop_if(|body| body.strong_count() == 0).is_some() {}
        if self.bodies.is_empty() {
            self.small_frames.resize(0);
        } else if self.small_frames.bytes() > 0 && self.buffers.has_too_many_small_frames() {
            for body in self.bodies.iter().filter_map(Weak::upgrade) {
                body.lock().copy_together(&self.buffers);
            }
            self.small_frames.resize(0);
        }
    }
}

impl Arrived {
    /// Taking from a body lets its client send more, so the copy needs room of its own.
    fn copy_together(&mut self, buffers: &Buffers) {
        // No reader has left a waker that this could replace.
        let mut cx = Context::from_waker(Waker::noop());
        while self.ending.is_none()
            && let Poll::Ready(Some(frame)) = Pin::new(&mut self.rest).poll_frame(&mut cx)
        {
            match frame.as_ref().ok().and_then(Frame::data_ref) {
                Some(chunk) => self.copied.extend_from_slice(chunk),
                None => self.ending = Some(frame),
            }
        }
        let bytes = self.copied.capacity() as u64;
        if bytes > self.room.as_ref().map_or(0, Portion::bytes) {
            self.room = None;
            match buffers.reserve_for_waiting(bytes) {
                Ok(room) => self.room = Some(room),
                Err(refusal) => {
                    *self = Self { ending: Some(Err(axum::Error::new(refusal))), ..Self::default() }
                }
            }
        }
    }
}

impl HttpBody for SharedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if take(&mut self.is_shared) {
            let arrived = Arrived { room: None, ..take(&mut *self.arrived.lock()) };
            self.arrived = Arc::new(Mutex::new(arrived));
        }
        let mut arrived = self.arrived.lock();
        if !arrived.copied.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(take(&mut arrived.copied).into()))));
        }
        match arrived.ending.take() {
            Some(ending) => Poll::Ready(Some(ending)),
            None => Pin::new(&mut arrived.rest).poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        let arrived = self.arrived.lock();
        arrived.copied.is_empty() && arrived.ending.is_none() && arrived.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let arrived = self.arrived.lock();
        let whole = |rest| SizeHint::with_exact(arrived.copied.len() as u64 + rest);
        arrived.rest.size_hint().exact().map(whole).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::mpsc::unbounded;
    use tideline_model::{ErrorCode, Result};
    use tideline_runtime::Memory;
    use tideline_scheduler::Scheduler;

    use super::*;
    use crate::body::BodyMemory;

    /// Sends 3,000 pieces before the body is read, and one after. Returns whether they all came in order.
    async fn is_whole_after_waiting(piece_bytes: usize) -> Result<bool> {
        let mut unread = UnreadBodies::new(Buffers::new(Memory::new(128 << 20)));
        let (sender, pieces) = unbounded::<Result<Vec<u8>>>();
        let body = unread.add(Body::from_stream(pieces));
        let sent = Vec::from_iter((0..3001 * piece_bytes).map(|at| (at % 251) as u8));
        for (number, piece) in sent.chunks(piece_bytes).enumerate() {
            _ = sender.unbounded_send(Ok(piece.to_vec()));
            if number < 3000 {
                unread.note_small_frames(1);
                unread.end_turn();
            }
        }
        drop(sender);
        let bodies = BodyMemory::for_writes(&Memory::default(), Scheduler::new(1));
        Ok(bodies.read(body, move |bytes| Ok(bytes == sent)).await?.0)
    }

    #[tokio::test]
    async fn a_body_that_was_copied_together_is_read_whole_or_is_overloaded() {
        assert!(is_whole_after_waiting(10).await.unwrap());
        assert_eq!(is_whole_after_waiting(8000).await.unwrap_err().code, ErrorCode::Overloaded);
    }
}
