//! A bound on the memory that answers hold together, until their clients have taken the last byte.

use std::sync::Arc;

use axum::body::Bytes;
use axum::response::Response;
use tideline_model::{Answer, Document, Error, ErrorCode, Result, Search};
use tideline_runtime::Memory;
use tideline_scheduler::{Phase, Scheduler, timed};
use tokio::sync::{OwnedSemaphorePermit as Share, Semaphore};

use crate::body::{sized, within_limit};
use crate::reply::encoded;

const BUDGET_BYTES: usize = 3 << 30;
/// In JSON, about.
const HIT_BYTES: usize = 80;
const HIGHLIGHT_BYTES: usize = 50;
/// What spelling a number out adds to it.
const NUMBER_BYTES: usize = 16;

pub struct ResponseMemory {
    free: Arc<Semaphore>,
    /// Every legal answer must get out, and the largest must leave room for ordinary ones.
    max_share_bytes: usize,
    scheduler: Scheduler,
}

/// The bytes of a response. The share is given back when the connection drops them.
struct ReservedJson {
    json: Vec<u8>,
    _share: Share,
}

impl AsRef<[u8]> for ReservedJson {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl ResponseMemory {
    pub fn new(memory: &Memory, scheduler: Scheduler) -> Self {
        let bytes = within_limit(BUDGET_BYTES, memory);
        Self { free: Arc::new(Semaphore::new(bytes)), max_share_bytes: bytes / 4 * 3, scheduler }
    }

    /// For the candidates of a search, while it runs.
    pub fn reserve(&self, search: &Search) -> Result<Share> {
        self.charge(search.k.min(Search::MAX_K) as usize * HIT_BYTES)
    }

    /// `make` gives about `bytes` of JSON. They are in memory twice while they are written.
    pub async fn send(
        &self,
        bytes: usize,
        make: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Result<Response> {
        let mut share = self.charge(2 * bytes)?;
        let write = move || {
            let json = make();
            drop(share.split(share.num_permits().saturating_sub(json.len())));
            encoded(Bytes::from_owner(ReservedJson { json, _share: share }))
        };
        Ok(timed(Phase::Encode, sized(&self.scheduler, bytes, write)).await)
    }

    fn charge(&self, bytes: usize) -> Result<Share> {
        let spent = |_| Error::new(ErrorCode::Overloaded, "this node holds too many large answers");
        self.free.clone().try_acquire_many_owned(bytes.min(self.max_share_bytes) as u32).map_err(spent)
    }
}

/// Its receipt repeats the request, which can be far larger than the hits.
pub fn answer_bytes(answer: &Answer, request_bytes: usize) -> usize {
    let hits = answer.hits.iter().map(|hit| {
        let content = hit.document.as_deref().map_or(0, document_bytes);
        HIT_BYTES + hit.key.id.as_str().len() + content + HIGHLIGHT_BYTES * hit.highlights.len()
    });
    let buckets = answer.details.facets.values().flatten().map(|bucket| &bucket.value);
    let values = answer.details.sorts.iter().flatten().chain(buckets);
    request_bytes + hits.chain(values.map(|value| 2 * NUMBER_BYTES + value.bytes())).sum::<usize>()
}

pub fn document_bytes(document: &Document) -> usize {
    let numbers = document.vector.as_ref().map_or(0, Vec::len) + document.attributes.len();
    document.total_bytes() + NUMBER_BYTES * numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_keeps_its_share_until_its_bytes_are_dropped() {
        let responses = ResponseMemory {
            free: Arc::new(Semaphore::new(2500)),
            max_share_bytes: 2500,
            scheduler: Scheduler::new(1),
        };
        let send = || responses.send(1000, || vec![b' '; 1000]);
        let unsent = axum::body::to_bytes(send().await.unwrap().into_body(), usize::MAX).await.unwrap();
        assert_eq!(send().await.unwrap_err().code, ErrorCode::Overloaded);
        drop(unsent);
        send().await.unwrap();
    }
}
