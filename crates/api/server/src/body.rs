//! Reads request bodies, and limits the memory that all of them take together.

use std::iter::successors;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{Method, Version};
use futures::StreamExt;
use tideline_api::MAX_BODY_BYTES;
use tideline_model::{Error, ErrorCode, Held, Result};
use tideline_runtime::{BULK_BYTES, ByteAccount, Charge, Memory, Purpose, joined, spawn_sized};
use tideline_scheduler::{Lane, Phase, RequestContext, Scheduler, charged, timed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::budget::ORDINARY_BYTES;
use crate::shares::Shares;
use crate::weighing::{COPIES, SMALL_SHARE_BYTES, most_body_bytes, reserve_for_parsing};

/// The time allowed for a whole body, so that a sender that stalls can't keep its memory for ever.
const RECEIVE_WITHIN: Duration = Duration::from_secs(120);
/// How long the body of a refused request is read and thrown away. Many clients read nothing until
/// they have sent everything, and would otherwise see a broken pipe instead of the error.
pub const DISCARD_WITHIN: Duration = Duration::from_secs(10);
/// JSON up to this size is handled on the async thread, because handing it to another thread would
/// cost more than the work.
const INLINE_BYTES: usize = 32 << 10;
/// JSON up to this size takes a few milliseconds, and so counts as short work for the scheduler.
const SHORT_TURN_BYTES: usize = 1 << 20;
/// Chunks are copied together once there are this many, because even a chunk of one byte can keep a
/// whole buffer of the connection alive.
const MAX_LOOSE_CHUNKS: usize = 16;
/// A chunk below this size is copied at once, since what it keeps alive would be far more than it is charged.
const SMALL_CHUNK_BYTES: usize = 8 << 10;

/// The limit for one API key or person, on a large machine. A smaller node uses a quarter of its memory instead.
const BUDGET_BYTES: usize = 1 << 30;
/// All together may take this fraction more, so that one can't keep the others out.
const SPARE_DIVISOR: usize = 8;
/// The largest share of a search that is not weighed again before it is parsed.
const MOST_INLINE_SHARE_BYTES: usize = 40 * INLINE_BYTES;

/// The memory that is set aside for bodies and for what is parsed from them, which can be 40 times
/// as large as the JSON.
#[derive(Clone)]
pub struct BodyMemory {
    free: Arc<Semaphore>,
    all_bytes: usize,
    by_key: Arc<Shares<u64>>,
    /// The shares that are still of an ordinary size.
    ordinary: ByteAccount,
    /// No body is charged more than this. An estimate can exceed the whole limit, yet every legal
    /// body must be accepted. Two bodies this large don't fit at once, and one leaves room for
    /// ordinary requests.
    max_share_bytes: usize,
    memory: Memory,
    /// Whether these bodies are charged to the node's account, as those of writes are. The others count
    /// among what clients hold, and a large one is weighed again as a whole before it is parsed. Its share
    /// can be less than it takes, so it must find the rest in the node's account.
    is_charged: bool,
    /// Estimates the memory that a chunk of JSON takes once it is parsed. `journal/http-api.md` has
    /// the measurements.
    weigh: fn(&[u8]) -> usize,
    max_body_bytes: usize,
    scheduler: Scheduler,
}

/// The memory reserved for one body. Keep it for as long as anything parsed from the body lives.
pub struct BodyReservation {
    permits: OwnedSemaphorePermit,
    /// As many, of its key's share.
    of_key: OwnedSemaphorePermit,
    ordinary: Charge,
    memory: Charge,
    parsed: Held,
}

impl BodyMemory {
    /// The memory for writes. Long texts and vectors stay about their size when parsed, but each
    /// string and object has an overhead, so the estimate counts those too.
    pub fn for_writes(memory: &Memory, scheduler: Scheduler) -> Self {
        let weigh = |json: &[u8]| {
            // Counting in pieces whose totals fit in a byte lets the compiler vectorize the loop.
            let count_few = |few: &[u8], wanted| few.iter().map(|&byte| u8::from(byte == wanted)).sum::<u8>();
            let count =
                |wanted| json.chunks(192).map(|few| usize::from(count_few(few, wanted))).sum::<usize>();
            2 * json.len() + 64 * count(b'"') + 256 * count(b'{')
        };
        Self { is_charged: true, ..Self::new(memory, scheduler, weigh) }
    }

    /// The memory for all other requests. Their text is parsed into terms and expressions, so the
    /// estimate assumes the worst case for every byte.
    pub fn for_searches_and_settings(memory: &Memory, scheduler: Scheduler) -> Self {
        Self::new(memory, scheduler, |json| 40 * json.len())
    }

    fn new(memory: &Memory, scheduler: Scheduler, weigh: fn(&[u8]) -> usize) -> Self {
        let bytes = within_limit(BUDGET_BYTES, memory);
        let all_bytes = bytes + bytes / SPARE_DIVISOR;
        Self {
            free: Arc::new(Semaphore::new(all_bytes)),
            all_bytes,
            by_key: Arc::new(Shares::new(bytes)),
            ordinary: ByteAccount::default(),
            max_share_bytes: bytes / 4 * 3,
            memory: memory.clone(),
            is_charged: false,
            weigh,
            max_body_bytes: MAX_BODY_BYTES,
            scheduler,
        }
    }

    /// A handle on the same memory that accepts bodies of up to `max_body_bytes`.
    pub fn allowing(&self, max_body_bytes: usize) -> Self {
        Self { max_body_bytes, ..self.clone() }
    }

    /// Like [`Self::allowing`], for bodies that are only copied. Whoever decodes one reserves the memory for that.
    pub fn for_binary(&self, max_body_bytes: usize) -> Self {
        Self { weigh: |bytes| bytes.len(), ..self.allowing(max_body_bytes) }
    }

    /// Like [`Self::allowing`], but a small node takes no more beyond the usual limit than it could hold.
    pub fn allowing_if_room(&self, max_body_bytes: usize) -> Self {
        self.allowing(most_body_bytes(&self.memory).clamp(MAX_BODY_BYTES, max_body_bytes))
    }

    /// Receives a whole body and parses it, on another thread if it is large.
    pub async fn read<T: Send + 'static>(
        &self,
        body: Body,
        parse: impl FnOnce(&[u8]) -> Result<T> + Send + 'static,
    ) -> Result<(T, BodyReservation)> {
        let (bytes, mut share) = timed(Phase::Body, self.receive(body)).await?;
        // The closure owns the reservation, because parsing continues even if the client hangs up.
        let length = bytes.len();
        let memory = (!self.is_charged && length > INLINE_BYTES).then(|| self.memory.clone());
        if memory.is_some() {
            RequestContext::current().memory.set_body_bytes(share.memory.bytes());
        }
        let work = move || {
            if let Some(memory) = memory {
                share.parsed = reserve_for_parsing(&bytes, &memory)?;
            }
            Ok((parse(&bytes)?, share))
        };
        timed(Phase::Body, sized(&self.scheduler, length, work)).await
    }

    /// Memory is reserved as the bytes arrive, so a client can't take it from others merely by
    /// announcing a large body.
    async fn receive(&self, body: Body) -> Result<(Vec<u8>, BodyReservation)> {
        let announced_bytes = body.size_hint().lower();
        let mut chunks = body.into_data_stream();
        let late = |_| Error::invalid(format!("body: not all here after {} s", RECEIVE_WITHIN.as_secs()));
        let received = timeout(RECEIVE_WITHIN, self.collect(&mut chunks)).await.map_err(late)?;
        if received.is_err() {
            discard_rest(&mut chunks).await;
        }
        received.map_err(|error| self.final_if_hopeless(error, announced_bytes))
    }

    /// A search that not even an empty node could hold must not be told to try again.
    fn final_if_hopeless(&self, error: Error, length: u64) -> Error {
        let is_hopeless = length > most_body_bytes(&self.memory) as u64;
        if self.is_charged || error.code != ErrorCode::Overloaded || !is_hopeless {
            return error;
        }
        Error::new(ErrorCode::TooLarge, "body: it would take more memory than this node has for searches")
    }

    async fn collect(&self, chunks: &mut BodyDataStream) -> Result<(Vec<u8>, BodyReservation)> {
        let mut received = Received::default();
        let memory = if self.is_charged { self.memory.charge(0) } else { self.memory.nothing_for_clients() };
        let ordinary = self.ordinary.charge(0);
        let of_key = take_from(&self.by_key.of(RequestContext::current().account.key), 0)?;
        let mut share = BodyReservation {
            permits: take_from(&self.free, 0)?,
            of_key,
            ordinary,
            memory,
            parsed: Held::default(),
        };
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(unreadable)?;
            if received.length + chunk.len() > self.max_body_bytes {
                let message = format!("body: larger than {} MiB", self.max_body_bytes >> 20);
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            self.grow(&mut share, &chunk, received.length + chunk.len())?;
            received.push(chunk).await;
        }
        Ok((received.finish().await, share))
    }

    /// Reserves for a `chunk` that brings its body to `length` bytes.
    fn grow(&self, share: &mut BodyReservation, chunk: &[u8], length: usize) -> Result<()> {
        let bytes = (self.weigh)(chunk);
        let counted = bytes.min(self.max_share_bytes - share.permits.num_permits());
        share.of_key.merge(take_from(share.of_key.semaphore(), counted)?);
        share.permits.merge(take_from(&self.free, counted)?);
        let share_bytes = share.permits.num_permits() as u64;
        share.ordinary.resize(if share_bytes <= ORDINARY_BYTES { share_bytes } else { 0 });
        let more = if self.is_charged { self.charge(share, bytes)? } else { self.hold(share, length)? };
        share.memory.merge(more);
        Ok(())
    }

    fn charge(&self, share: &BodyReservation, bytes: usize) -> Result<Charge> {
        if share.memory.bytes() as usize + bytes > SMALL_SHARE_BYTES {
            return self.memory.reserve(bytes as u64, Purpose::Write).map_err(|it| it.within("body"));
        }
        // The charge counts against clients too, so their room is only tested.
        drop(self.memory.reserve_for_clients(bytes as u64, self.held_beside(share)).ok_or_else(spent)?);
        Ok(self.memory.charge(bytes as u64))
    }

    /// A small body counts as what may be parsed from it, and a large one as its copies.
    fn hold(&self, share: &BodyReservation, length: usize) -> Result<Charge> {
        let bytes = share.permits.num_permits().min(MOST_INLINE_SHARE_BYTES).max(COPIES * length) as u64;
        let held_bytes = self.held_beside(share) + length.saturating_sub(SMALL_SHARE_BYTES) as u64;
        self.memory.check_room_for_search(bytes - share.memory.bytes(), bytes)?;
        self.memory.reserve_for_clients(bytes - share.memory.bytes(), held_bytes).ok_or_else(spent)
    }

    /// What the other bodies hold. A small one that is alone is thus taken however full the node is.
    /// An ordinary one is not held up by large ones either.
    fn held_beside(&self, share: &BodyReservation) -> u64 {
        if share.ordinary.bytes() > 0 {
            return self.ordinary.bytes() - share.ordinary.bytes();
        }
        (self.all_bytes - self.free.available_permits() - share.permits.num_permits()) as u64
    }
}

fn take_from(free: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit> {
    free.clone().try_acquire_many_owned(bytes as u32).map_err(|_| spent())
}

fn spent() -> Error {
    Error::new(ErrorCode::Overloaded, "this node holds too many request bodies")
}

/// The node may have given a body up by itself, and then the error says why.
fn unreadable(fault: axum::Error) -> Error {
    let mut causes = successors(Some(&fault as &dyn std::error::Error), |cause| cause.source());
    causes
        .find_map(|cause| cause.downcast_ref().cloned())
        .unwrap_or_else(|| Error::invalid(format!("body: {fault}")))
}

/// The smaller of `bytes` and a quarter of the node's memory.
pub fn within_limit(bytes: usize, memory: &Memory) -> usize {
    (memory.limit_bytes() / 4).min(bytes as u64) as usize
}

/// The part of a body that has arrived. Copying into newly allocated memory is slow, and every
/// search needs the async threads, so a large body is assembled on low-priority threads.
#[derive(Default)]
struct Received {
    bytes: Vec<u8>,
    /// The chunks that follow `bytes` and have not been copied into it yet.
    chunks: Vec<Bytes>,
    length: usize,
}

impl Received {
    async fn push(&mut self, chunk: Bytes) {
        self.length += chunk.len();
        self.chunks.push(if chunk.len() < SMALL_CHUNK_BYTES {
            Bytes::copy_from_slice(&chunk)
        } else {
            chunk
        });
        if self.length - self.bytes.len() >= BULK_BYTES as usize || self.chunks.len() == MAX_LOOSE_CHUNKS {
            self.gather().await;
        }
    }

    async fn gather(&mut self) {
        let mut bytes = take(&mut self.bytes);
        let chunks = take(&mut self.chunks);
        let length = self.length as u64;
        let append = move || {
            chunks.iter().for_each(|chunk| bytes.extend_from_slice(chunk));
            bytes
        };
        self.bytes = if length < BULK_BYTES { append() } else { joined(spawn_sized(length, append)).await };
    }

    async fn finish(mut self) -> Vec<u8> {
        self.gather().await;
        self.bytes
    }
}

/// Reads a refused body and throws it away. Otherwise a client that was still sending would see a
/// broken connection instead of the error.
pub async fn discard(body: Body) {
    discard_rest(&mut body.into_data_stream()).await;
}

/// Throws away the body of a request whose method takes none. Otherwise an HTTP/1 connection would be closed with bytes
/// unread, and the reset that this causes makes the client lose the end of the answer.
pub async fn discard_unexpected(request: &mut Request) {
    if matches!(*request.method(), Method::GET | Method::HEAD | Method::DELETE)
        && request.version() < Version::HTTP_2
        && !request.body().is_end_stream()
    {
        discard(take(request.body_mut())).await;
    }
}

/// Like [`discard`], for a body that has been read in part.
async fn discard_rest(chunks: &mut BodyDataStream) {
    timeout(DISCARD_WITHIN, async { while let Some(Ok(_)) = chunks.next().await {} }).await.ok();
}

/// Runs `work`, which handles about `bytes` of JSON. Small work runs at once. Larger work goes
/// through the scheduler, which charges it to the current request.
pub async fn sized<T: Send + 'static>(
    scheduler: &Scheduler,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= INLINE_BYTES {
        return charged(work);
    }
    scheduler.run(if bytes <= SHORT_TURN_BYTES { Lane::Short } else { Lane::Long }, work).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_large_body_is_put_together_in_order() {
        let sent: Vec<u8> = (0..3 * BULK_BYTES).map(|place| (place % 251) as u8).collect();
        for chunk_bytes in [1000, 700_000] {
            let chunks: Vec<Result<_>> = sent.chunks(chunk_bytes).map(|chunk| Ok(chunk.to_vec())).collect();
            let body = Body::from_stream(futures::stream::iter(chunks));
            assert!(
                BodyMemory::for_writes(&Memory::default(), Scheduler::new(1)).receive(body).await.unwrap().0
                    == sent
            );
        }
    }

    #[tokio::test]
    async fn a_node_without_memory_takes_only_small_writes_and_any_search() {
        let memory = Memory::new(1 << 30);
        let _full = memory.charge(1 << 30);
        let body = |bytes| Body::from(vec![b' '; bytes]);
        let writes = BodyMemory::for_writes(&memory, Scheduler::new(1));
        assert!(writes.receive(body(1 << 20)).await.is_ok());
        assert_eq!(writes.receive(body(3 << 20)).await.err().unwrap().code, ErrorCode::MemoryFull);
        assert!(
            BodyMemory::for_searches_and_settings(&memory, Scheduler::new(1))
                .receive(body(3 << 20))
                .await
                .is_ok()
        );
    }

    #[tokio::test]
    async fn a_node_without_memory_takes_no_crowd_of_small_bodies() {
        let memory = Memory::new(1 << 30);
        let _full = memory.charge(1 << 30);
        for kind in [BodyMemory::for_writes, BodyMemory::for_searches_and_settings] {
            let (bodies, mut shares) = (kind(&memory, Scheduler::new(1)), Vec::new());
            while let Ok((_, share)) = bodies.receive(Body::from(vec![b' '; 10_000])).await {
                shares.push(share);
            }
            let held_mib = shares.iter().map(|share| share.permits.num_permits()).sum::<usize>() >> 20;
            assert_eq!(held_mib, 16);
        }
    }

    #[tokio::test]
    async fn a_long_body_keeps_no_ordinary_ones_out_of_a_full_node() {
        let memory = Memory::new(128 << 20);
        let _full = memory.charge(96 << 20);
        for kind in [BodyMemory::for_writes, BodyMemory::for_searches_and_settings] {
            let bodies = kind(&memory, Scheduler::new(1));
            let receive = |bytes| bodies.receive(Body::from(vec![b' '; bytes]));
            let _long = receive(1_500_000).await.unwrap();
            assert_eq!(receive(600_000).await.err().unwrap().code, ErrorCode::Overloaded);
            assert!(receive(100).await.is_ok());
        }
    }

    #[tokio::test]
    async fn a_search_that_an_empty_node_could_not_hold_is_too_large() {
        let memory = Memory::new(128 << 20);
        let _documents = memory.charge(50 << 20);
        let bodies = BodyMemory::for_searches_and_settings(&memory, Scheduler::new(1));
        for (mib, code) in [(20, ErrorCode::Overloaded), (30, ErrorCode::TooLarge)] {
            assert_eq!(bodies.receive(Body::from(vec![b' '; mib << 20])).await.err().unwrap().code, code);
        }
    }

    #[tokio::test]
    async fn a_key_that_has_filled_its_room_keeps_no_other_out() {
        for kind in [BodyMemory::for_writes, BodyMemory::for_searches_and_settings] {
            let (bodies, mut held) = (kind(&Memory::new(256 << 20), Scheduler::new(1)), Vec::new());
            let receive = |key, user: usize| {
                let context =
                    RequestContext::new(tideline_scheduler::Account::new(key, &user.to_string(), 1));
                context.scope(bodies.receive(Body::from(vec![b' '; 20_000])))
            };
            while let Ok((_, share)) = receive("greedy", held.len()).await {
                held.push(share);
            }
            assert_eq!(held.iter().map(|share| share.permits.num_permits()).sum::<usize>() >> 20, 63);
            assert!(receive("other", 0).await.is_ok());
        }
    }

    #[tokio::test]
    async fn a_heavy_body_keeps_out_other_heavy_ones_but_not_light_ones() {
        let budget = BodyMemory::new(&Memory::default(), Scheduler::new(1), |json| json.len() << 20);
        let receive = |bytes| budget.receive(Body::from(vec![b' '; bytes]));
        let held = receive(5000).await.unwrap();
        assert_eq!(receive(5000).await.err().unwrap().code, ErrorCode::Overloaded);
        assert_eq!(receive(10).await.unwrap().0.len(), 10);
        drop(held);
        assert_eq!(receive(5000).await.unwrap().0.len(), 5000);
    }
}
