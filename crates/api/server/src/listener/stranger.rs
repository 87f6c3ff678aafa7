//! Bounds the memory of a connection that has shown no valid key yet.
//!
//! HTTP/2 decodes all that it can read before it hands over the first request, and a byte of
//! headers can become a hundred. So a stranger is read in small slices, and only while the node has
//! dealt with the slices before. What it has sent counts against its seat in the lobby, unless it is
//! known to have been freed.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{self, IoSlice};
use std::mem::take;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use axum::http::{Request, Version};
use futures::task::AtomicWaker;
use tideline_transport::Seat;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::buffers::Buffers;
use super::intake::Intake;
use super::trailers::{Found, TrailerFinder};
use crate::budget::Portion;

const SLICE_BYTES: usize = 1 << 10;
/// What an HTTP/2 request and its answer are taken to hold, and how much more for each header.
const REQUEST_BYTES: u64 = 16 << 10;
const HEADER_BYTES: u64 = 128;
/// HTTP/1.1 has one request at a time and buffers of a fixed size, so it is charged no further.
const MOST_HTTP1_BYTES: u64 = 768 << 10;
/// A buffer that grows by doubling can be twice as large as what it holds.
const BUFFERED_FACTOR: u64 = 2;
/// The first bodies stay charged after they have been taken, since the buffer that they came through stays too.
const KEPT_BODY_BYTES: u64 = 384 << 10;
/// Nothing tells when the other bytes of an HTTP/2 connection are freed. Beyond this charge it is
/// closed in good order, so that a health check which keeps its connection is not cut off.
const WORN_OUT_BYTES: u64 = 2 << 20;
/// While a key is being checked, nothing takes the bodies, and the smallest frames hold this many
/// times their size. So reading then stops at the second charge, which a small body stays under.
const PILED_UP_FACTOR: u64 = 32;
const MOST_PILED_UP_BYTES: u64 = 5 << 20;

/// What is known of a connection until one of its requests has had a valid key.
pub(crate) struct Stranger {
    seat: Seat,
    pub(super) buffers: Buffers,
    /// The memory that the connection has in place of its seat, once it has been admitted.
    admitted: OnceLock<Portion>,
    has_shown_key: AtomicBool,
    speaks_http1: AtomicBool,
    pauses: AtomicUsize,
    key_checks: AtomicUsize,
    taken_body_bytes: AtomicU64,
    reader: AtomicWaker,
}

/// Holds back the reading of a stranger's connection while it exists.
pub(crate) struct Pause {
    stranger: Arc<Stranger>,
    count: fn(&Stranger) -> &AtomicUsize,
}

impl Stranger {
    pub(super) fn new(seat: Seat, buffers: Buffers) -> Arc<Self> {
        let reader = AtomicWaker::new();
        Arc::new(Self {
            seat,
            buffers,
            admitted: OnceLock::new(),
            has_shown_key: false.into(),
            speaks_http1: false.into(),
            pauses: 0.into(),
            key_checks: 0.into(),
            taken_body_bytes: 0.into(),
            reader,
        })
    }

    pub(super) fn evicted(&self) -> impl Future<Output = ()> + use<> {
        self.seat.evicted()
    }

    pub(super) fn is_admitted(&self) -> bool {
        self.admitted.get().is_some()
    }

    /// Whether it has been admitted and speaks HTTP/1.1, so that nothing limits what is read from it.
    pub(super) fn flows_freely(&self) -> bool {
        self.is_admitted() && self.speaks_http1.load(SeqCst)
    }

    /// A connection that there is no room for is served from its seat, and tries again with each request.
    pub(super) fn admit(&self) {
        if self.is_admitted() {
            return;
        }
        self.has_shown_key.store(true, SeqCst);
        if self.buffers.reserve_connection().is_some_and(|room| self.admitted.set(room).is_ok()) {
            self.seat.leave();
            self.reader.wake();
        }
    }

    /// Whether it has shown a key, and there is no room for it to stay open after its answer.
    pub(super) fn lacks_room(&self) -> bool {
        self.has_shown_key.load(SeqCst) && !(self.is_admitted() && self.buffers.has_room_for_idle())
    }

    pub(super) fn is_worn_out(&self) -> bool {
        !self.is_admitted() && self.seat.bytes() > WORN_OUT_BYTES
    }

    /// Stops reading altogether.
    pub(super) fn pause(self: &Arc<Self>) -> Option<Pause> {
        self.hold(|stranger| &stranger.pauses)
    }

    /// Lets only a little more be read, since the check of a key may have to wait for the log.
    pub fn await_key_check(self: &Arc<Self>) -> Option<Pause> {
        self.hold(|stranger| &stranger.key_checks)
    }

    fn hold(self: &Arc<Self>, count: fn(&Self) -> &AtomicUsize) -> Option<Pause> {
        (!self.is_admitted()).then(|| {
            count(self).fetch_add(1, SeqCst);
            Pause { stranger: self.clone(), count }
        })
    }

    /// Returns what the request has been charged.
    pub(super) fn note_request<B>(&self, request: &Request<B>) -> u64 {
        self.speaks_http1.store(request.version() != Version::HTTP_2, SeqCst);
        if request.version() != Version::HTTP_2 {
            return 0;
        }
        let bytes = REQUEST_BYTES + HEADER_BYTES * request.headers().len() as u64;
        self.charge(bytes);
        bytes
    }

    /// A route has taken this much of a body. For a stranger it does so to throw it away.
    pub(super) fn note_body_taken(&self, bytes: u64) {
        if !self.is_admitted() && self.taken_body_bytes.fetch_add(bytes, SeqCst) >= KEPT_BODY_BYTES {
            self.refund(BUFFERED_FACTOR * bytes);
        }
    }

    pub(super) fn refund(&self, bytes: u64) {
        if !self.is_admitted() && !self.speaks_http1.load(SeqCst) {
            self.seat.shrink(bytes);
        }
    }

    fn charge(&self, bytes: u64) {
        // A route reserves for the body of a client with a key, so a few uploads must not fill the lobby.
        let most_bytes =
            if self.has_shown_key.load(SeqCst) { self.buffers.connection_bytes() } else { MOST_HTTP1_BYTES };
        let is_free =
            self.is_admitted() || (self.speaks_http1.load(SeqCst) && self.seat.bytes() >= most_bytes);
        if !is_free {
            self.seat.grow(bytes);
        }
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        if (self.count)(&self.stranger).fetch_sub(1, SeqCst) == 1 {
            self.stranger.reader.wake();
        }
    }
}

/// A connection's bytes. Once it has been admitted, HTTP/1.1 flows freely, and HTTP/2 in the turns of its [`Intake`].
pub(super) struct Metered<S> {
    stream: S,
    stranger: Arc<Stranger>,
    intake: Arc<Intake>,
    trailers: TrailerFinder,
    has_read_slice: bool,
    /// Held while the client takes no more of what is written, since refusals would pile up too.
    blocked: Option<Pause>,
}

impl<S> Metered<S> {
    pub fn new(stream: S, stranger: Arc<Stranger>, intake: Arc<Intake>) -> Self {
        Self {
            stream,
            stranger,
            intake,
            trailers: TrailerFinder::new(),
            has_read_slice: false,
            blocked: None,
        }
    }

    /// What an HTTP/2 client has hung up on counts as written in `full`. The error would end the
    /// connection before the requests that it still holds have been read.
    fn note_write<T>(&mut self, written: Poll<io::Result<T>>, full: T) -> Poll<io::Result<T>> {
        self.blocked = if written.is_pending() { self.stranger.pause() } else { None };
        let has_hung_up = |error: &io::Error| matches!(error.kind(), BrokenPipe | ConnectionReset);
        Poll::Ready(match ready!(written) {
            Err(error) if has_hung_up(&error) && !self.stranger.speaks_http1.load(SeqCst) => Ok(full),
            written => written,
        })
    }
}

impl<S: AsyncRead + Unpin> Metered<S> {
    /// Reads up to `most` bytes. Returns how many there were, and what was found in them.
    fn poll_slice(
        &mut self,
        cx: &mut Context,
        buffer: &mut ReadBuf,
        most: usize,
    ) -> Poll<io::Result<(usize, Found)>> {
        let mut slice = ReadBuf::new(buffer.initialize_unfilled_to(most.min(buffer.remaining())));
        let outcome = ready!(Pin::new(&mut self.stream).poll_read(cx, &mut slice));
        // HTTP/2 hands over nothing once it has seen the end, so that waits for a turn of its own.
        if !slice.filled().is_empty() {
            self.intake.note_arrival();
        } else if self.intake.has_arrivals() {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        outcome?;
        let (bytes, found) = (slice.filled().len(), self.trailers.count(slice.filled()));
        buffer.advance(bytes);
        Poll::Ready(Ok((bytes, found)))
    }

    fn poll_admitted(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.stranger.speaks_http1.load(SeqCst) {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        // The intake begins the next turn by itself, so nothing has to be woken.
        let most @ 1.. = self.intake.bytes_left() else { return Poll::Pending };
        let (bytes, found) = ready!(self.poll_slice(cx, buffer, most))?;
        Poll::Ready(self.intake.note_read(bytes, found))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.stranger.is_admitted() {
            self.stranger.reader.register(cx.waker());
        }
        if self.stranger.is_admitted() {
            return self.poll_admitted(cx, buffer);
        }
        let is_piling_up = self.stranger.key_checks.load(SeqCst) > 0;
        let has_piled_up = is_piling_up && self.stranger.seat.bytes() > MOST_PILED_UP_BYTES;
        if has_piled_up || self.stranger.pauses.load(SeqCst) > 0 {
            return Poll::Pending;
        }
        // This lets the requests of the last slice be handed over.
        if take(&mut self.has_read_slice) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let (bytes, _) = ready!(self.poll_slice(cx, buffer, SLICE_BYTES))?;
        self.has_read_slice = true;
        self.stranger.charge(if is_piling_up { PILED_UP_FACTOR } else { BUFFERED_FACTOR } * bytes as u64);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, pieces);
        self.note_write(written, pieces.iter().map(|piece| piece.len()).sum())
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(cx);
        self.note_write(flushed, ())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
