//! Request bodies, with a bound on the memory that all of them hold together.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use futures::StreamExt;
use tideline_api::MAX_BODY_BYTES;
use tideline_host::{BULK_BYTES, joined, spawn_sized};
use tideline_model::{Error, ErrorCode, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A sender that stalls must not keep its share for ever.
const RECEIVE_WITHIN: Duration = Duration::from_secs(120);
/// Many clients read nothing until they have sent everything, and would see a broken pipe in the
/// place of a refusal. So a refused body is read on, and thrown away, for this long.
const DISCARD_WITHIN: Duration = Duration::from_secs(10);
/// Up to here, reading or writing JSON takes less than a hand-over to another thread is worth.
const INLINE_BYTES: usize = 32 << 10;
/// A chunk of one byte may keep a whole buffer of the connection alive.
const MAX_LOOSE_CHUNKS: usize = 16;

const BUDGET_BYTES: usize = 1 << 30;
/// A guess may exceed the whole budget, yet every legal body must get in. Two as heavy as this
/// don't fit at once, and one leaves room for ordinary requests.
const MAX_SHARE_BYTES: usize = BUDGET_BYTES / 4 * 3;

/// The memory for bodies, and for what is parsed from them, which can be 40 times as much.
pub struct Budget {
    free: Arc<Semaphore>,
    /// Guesses what a chunk of JSON will come to. `journal/http-api.md` has the measurements.
    weigh: fn(&[u8]) -> usize,
    max_body_bytes: usize,
}

/// A body's part of the budget. Hold it for as long as anything made from the body lives.
pub type Share = OwnedSemaphorePermit;

impl Budget {
    /// Text and vectors stay about their size. Many tiny strings and objects don't.
    pub fn for_writes() -> Self {
        Self::new(|json| {
            // In counts that fit a byte, which the compiler takes many at a time.
            let count_few = |few: &[u8], wanted| few.iter().map(|&byte| u8::from(byte == wanted)).sum::<u8>();
            let count =
                |wanted| json.chunks(192).map(|few| usize::from(count_few(few, wanted))).sum::<usize>();
            2 * json.len() + 64 * count(b'"') + 256 * count(b'{')
        })
    }

    /// Here text too is taken apart, into terms and expressions.
    pub fn for_searches_and_settings() -> Self {
        Self::new(|json| 40 * json.len())
    }

    fn new(weigh: fn(&[u8]) -> usize) -> Self {
        Self { free: Arc::new(Semaphore::new(BUDGET_BYTES)), weigh, max_body_bytes: MAX_BODY_BYTES }
    }

    /// The same memory, for larger bodies.
    pub fn allowing(&self, max_body_bytes: usize) -> Self {
        Self { free: self.free.clone(), weigh: self.weigh, max_body_bytes }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        body: Body,
        parse: impl FnOnce(&[u8]) -> Result<T> + Send + 'static,
    ) -> Result<(T, Share)> {
        let (bytes, share) = self.receive(body).await?;
        // The share goes along, since parsing goes on even if the client hangs up.
        let (length, work) = (bytes.len(), move || Ok((parse(&bytes)?, share)));
        if length <= INLINE_BYTES { work() } else { joined(spawn_sized(length as u64, work)).await }
    }

    /// Bytes are charged as they arrive, so a length that is only claimed costs others nothing.
    async fn receive(&self, body: Body) -> Result<(Vec<u8>, Share)> {
        let mut chunks = body.into_data_stream();
        let late = |_| Error::invalid(format!("body: not all here after {} s", RECEIVE_WITHIN.as_secs()));
        let received = timeout(RECEIVE_WITHIN, self.collect(&mut chunks)).await.map_err(late)?;
        if received.is_err() {
            discard(&mut chunks).await;
        }
        received
    }

    async fn collect(&self, chunks: &mut BodyDataStream) -> Result<(Vec<u8>, Share)> {
        let (mut received, mut share) = (Received::default(), self.charge(0)?);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|fault| Error::invalid(format!("body: {fault}")))?;
            if received.length + chunk.len() > self.max_body_bytes {
                let message = format!("body: larger than {} MiB", self.max_body_bytes >> 20);
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            share.merge(self.charge((self.weigh)(&chunk).min(MAX_SHARE_BYTES - share.num_permits()))?);
            received.push(chunk).await;
        }
        Ok((received.finish().await, share))
    }

    fn charge(&self, bytes: usize) -> Result<Share> {
        let spent = |_| Error::new(ErrorCode::Overloaded, "this node holds too many request bodies");
        self.free.clone().try_acquire_many_owned(bytes as u32).map_err(spent)
    }
}

/// A body as far as it has come. Touching fresh memory is slow, and every search needs the async
/// threads, so a large one is put together on those that give way.
#[derive(Default)]
struct Received {
    bytes: Vec<u8>,
    /// What follows `bytes`.
    chunks: Vec<Bytes>,
    length: usize,
}

impl Received {
    async fn push(&mut self, chunk: Bytes) {
        self.length += chunk.len();
        self.chunks.push(chunk);
        if self.length - self.bytes.len() >= BULK_BYTES as usize || self.chunks.len() == MAX_LOOSE_CHUNKS {
            self.gather().await;
        }
    }

    async fn gather(&mut self) {
        let (mut bytes, chunks, length) = (take(&mut self.bytes), take(&mut self.chunks), self.length as u64);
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

pub async fn discard(chunks: &mut BodyDataStream) {
    timeout(DISCARD_WITHIN, async { while let Some(Ok(_)) = chunks.next().await {} }).await.ok();
}

/// Runs `work` on about `bytes` of JSON, off the async threads unless it is small.
pub async fn sized<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { joined(tokio::task::spawn_blocking(work)).await }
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
            assert!(Budget::for_writes().receive(body).await.unwrap().0 == sent);
        }
    }

    #[tokio::test]
    async fn a_heavy_body_keeps_out_other_heavy_ones_but_not_light_ones() {
        let budget = Budget::new(|json| json.len() << 20);
        let receive = |bytes| budget.receive(Body::from(vec![b' '; bytes]));
        let held = receive(5000).await.unwrap();
        assert_eq!(receive(5000).await.unwrap_err().code, ErrorCode::Overloaded);
        assert_eq!(receive(10).await.unwrap().0.len(), 10);
        drop(held);
        assert_eq!(receive(5000).await.unwrap().0.len(), 5000);
    }
}
