//! Bounds what is buffered for clients that have shown a key: the buffers of their connections, and
//! the bodies that HTTP/2 takes in before a route reads them.

use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use tideline_model::{Error, ErrorCode, Result};
use tideline_runtime::{ByteAccount, Charge, Memory};

use crate::budget::{Budget, Portion};

/// How much of one body is read ahead. An upload can send at most this much for each round trip.
pub(super) const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// Every connection has room for a read buffer of this size. That of HTTP/2 grows to its largest frame.
pub(super) const LEAST_BUFFER_BYTES: usize = 16 << 10;
/// The largest read buffer of an HTTP/1.1 connection. It limits the request's headers, and how much of
/// its body is read ahead.
const MOST_BUFFER_BYTES: u64 = 128 << 10;
/// A read buffer gets this fraction of the memory limit, so that those of all connections fit.
const BUFFER_DIVISOR: u64 = 64 << 10;
/// What a connection holds beside its read buffer, of which it can have two.
const CONNECTION_BYTES: u64 = 40 << 10;
/// The connections that may send large frames share this fraction of the memory limit.
const LARGE_FRAMES_DIVISOR: u64 = 8;
/// The bodies that wait share this fraction of the memory limit.
const WAITING_BODIES_DIVISOR: u64 = 8;
/// A quarter of that is kept for bodies up to this size, so that a bulk load doesn't keep tags out.
const SMALL_BODY_BYTES: u64 = 16 << 10;
/// The buffers that small frames keep alive share this fraction of the memory limit.
const SMALL_FRAMES_DIVISOR: u64 = 16;

/// The buffers of all of a node's connections. Clones share them.
#[derive(Clone)]
pub(super) struct Buffers {
    memory: Memory,
    connections: Budget,
    large_frames: Budget,
    waiting_bodies: Budget,
    small_frames: ByteAccount,
}

/// A body that keeps its room until something begins to read it.
struct WaitingBody {
    body: Body,
    room: Option<Portion>,
}

impl Buffers {
    pub fn new(memory: Memory) -> Self {
        Self {
            connections: Budget::new(&memory),
            large_frames: Budget::new(&memory),
            waiting_bodies: Budget::new(&memory),
            small_frames: ByteAccount::default(),
            memory,
        }
    }

    /// How large an HTTP/1.1 connection's read buffer may grow.
    pub fn read_bytes(&self) -> u64 {
        (self.memory.limit_bytes() / BUFFER_DIVISOR).clamp(LEAST_BUFFER_BYTES as u64, MOST_BUFFER_BYTES)
    }

    /// What one connection is taken to hold.
    pub fn connection_bytes(&self) -> u64 {
        CONNECTION_BYTES + 2 * self.read_bytes()
    }

    pub fn reserve_connection(&self) -> Option<Portion> {
        self.connections.reserve(self.connection_bytes(), self.room_for_connections())
    }

    /// Idle connections must leave the last quarter of the room to new ones and to running requests. Documents can
    /// make the room of all clients the smaller one, and of that they must also leave the quarter for large frames.
    pub fn has_room_for_idle(&self) -> bool {
        let share_bytes = (self.memory.room_for_clients() / 8 * 5).max(self.memory.least_for_a_budget() / 2);
        self.connections.bytes() <= share_bytes.min(self.room_for_connections() / 4 * 3)
    }

    /// Reserves for the read buffer of a connection that may send large HTTP/2 frames. That is done before it is
    /// told so, since a frame can't be refused by itself.
    pub fn reserve_large_frames(&self) -> Option<Portion> {
        let bytes = 2 * (u64::from(STREAM_WINDOW_BYTES) - LEAST_BUFFER_BYTES as u64);
        let most_bytes = self.memory.limit_bytes() / LARGE_FRAMES_DIVISOR;
        self.large_frames.reserve(bytes, most_bytes.min(self.memory.room_for_clients() / 4))
    }

    /// Connections may take an eighth of the memory limit, and up to half while a quarter of it is free.
    fn room_for_connections(&self) -> u64 {
        let limit = self.memory.limit_bytes();
        if self.memory.used_bytes() < limit / 4 * 3 { limit / 2 } else { limit / 8 }
    }

    /// Reserves as much of `body` as its client may send while it waits.
    pub fn reserve_read_ahead(&self, body: &Body) -> Result<Portion> {
        self.reserve_for_waiting(body.size_hint().upper().unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into()))
    }

    pub fn reserve_for_waiting(&self, bytes: u64) -> Result<Portion> {
        let all_bytes = self.memory.limit_bytes() / WAITING_BODIES_DIVISOR;
        let most_bytes = if bytes <= SMALL_BODY_BYTES { all_bytes } else { all_bytes / 4 * 3 };
        let full = || Error::new(ErrorCode::Overloaded, "this node holds too many request bodies that wait");
        self.waiting_bodies.reserve(bytes, most_bytes).ok_or_else(full)
    }

    /// An empty charge for the small frames of one connection.
    pub fn no_small_frames(&self) -> Charge {
        self.small_frames.charge(0)
    }

    pub fn has_too_many_small_frames(&self) -> bool {
        self.small_frames.bytes() > self.memory.limit_bytes() / SMALL_FRAMES_DIVISOR
    }
}

/// Makes `body` hold `room` for as long as it waits.
pub(crate) fn keep_until_read(body: &mut Body, room: Portion) {
    *body = Body::new(WaitingBody { body: std::mem::take(body), room: Some(room) });
}

impl HttpBody for WaitingBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.room = None;
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use http_body_util::BodyExt;

    use super::*;

    #[test]
    fn idle_connections_leave_room_for_new_ones_however_full_the_node_is() {
        for (limit_mib, documents_mib) in [(128, 0), (128, 50), (128, 70), (128, 90), (256, 150), (1024, 700)]
        {
            let memory = Memory::new(limit_mib << 20);
            let (_documents, buffers) = (memory.charge(documents_mib << 20), Buffers::new(memory));
            let mut held = Vec::from_iter(from_fn(|| buffers.reserve_large_frames()));
            held.extend(from_fn(|| buffers.reserve_connection().filter(|_| buffers.has_room_for_idle())));
            let new = Vec::from_iter(from_fn(|| buffers.reserve_connection())).len();
            assert!(new >= 10, "{new} fit beside {documents_mib} MiB of documents");
        }
    }

    #[tokio::test]
    async fn large_bodies_that_wait_leave_room_for_small_ones_and_give_theirs_back_when_read() {
        let buffers = Buffers::new(Memory::new(128 << 20));
        let reserve = |bytes| buffers.reserve_read_ahead(&Body::from(vec![0; bytes])).ok();
        let mut large = Vec::from_iter(from_fn(|| reserve(1 << 20)));
        assert_eq!(large.len(), 48);
        assert!(reserve(1000).is_some());
        let mut body = Body::from("{}");
        keep_until_read(&mut body, large.pop().unwrap());
        assert!(reserve(1 << 20).is_none() && body.size_hint().exact() == Some(2));
        body.frame().await;
        assert!(reserve(1 << 20).is_some());
    }
}
