//! Limits the memory that all responses take together, from the start of a search until the client
//! has read the last byte.

use std::collections::BTreeMap;

use axum::body::{Bytes, HttpBody, to_bytes};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tideline_model::{Answer, Document, Error, ErrorCode, Result, Search};
use tideline_runtime::{ByteAccount, Charge, Memory};
use tideline_scheduler::{Phase, RequestContext, Scheduler, timed};

use crate::body::{sized, within_limit};
use crate::budget::{Budget, Portion};
use crate::reply::{ErrorResponse, encoded};

/// The limit on a large machine. A smaller node uses a quarter of its memory instead.
const BUDGET_BYTES: usize = 3 << 30;
/// Estimates of how long one hit and one highlight are in JSON.
const HIT_BYTES: usize = 80;
const HIGHLIGHT_BYTES: usize = 50;
/// About how many bytes a number grows by when it is written as JSON.
const NUMBER_BYTES: usize = 16;
/// A response of up to this size is covered by what its connection or its stream has reserved.
const SMALL_BYTES: usize = 16 << 10;
/// One patch by filter may run for so much of the budget. Small ones could otherwise fill it to the last byte.
const BYTES_PER_PATCH: u64 = 1 << 20;
/// A key may have at most this many times as many of those places as are free, so it leaves some for the next key.
const PLACES_PER_FREE_PLACE: u64 = 7;

/// The memory that is set aside for responses. A request that finds too little is refused as
/// `overloaded`.
pub struct ResponseMemory {
    budget: Budget,
    most_bytes: usize,
    /// No response is charged more than this. That way even the largest legal response can be sent,
    /// and it leaves room for ordinary ones.
    max_share_bytes: usize,
    /// The responses that had to be sent although there was no room for them.
    overdraft: ByteAccount,
    max_overdraft_bytes: u64,
    /// By key.
    patches: Mutex<BTreeMap<u64, ByteAccount>>,
    scheduler: Scheduler,
}

/// Marks a response whose bytes have their share already.
#[derive(Clone)]
struct Counted;

/// The bytes of a response, with the memory reserved for them. The reservation ends when the
/// connection drops the bytes.
struct ReservedJson {
    json: Bytes,
    _share: Portion,
    _overdraft: Option<Charge>,
}

impl AsRef<[u8]> for ReservedJson {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl ResponseMemory {
    pub fn new(memory: &Memory, scheduler: Scheduler) -> Self {
        let bytes = within_limit(BUDGET_BYTES, memory);
        Self {
            budget: Budget::new(memory),
            most_bytes: bytes,
            max_share_bytes: bytes / 4 * 3,
            overdraft: ByteAccount::default(),
            patches: Mutex::default(),
            max_overdraft_bytes: memory.least_for_a_budget(),
            scheduler,
        }
    }

    /// Reserves memory for the candidates that a search holds while it runs.
    pub fn reserve(&self, search: &Search) -> Result<Portion> {
        self.charge(search.k.min(Search::MAX_K) as usize * HIT_BYTES)
    }

    /// Takes one of the places for patches by filter.
    pub fn admit_patch(&self) -> Result<Charge> {
        let mut patches = self.patches.lock();
        patches.retain(|_, taken| taken.bytes() > 0);
        let free = (self.most_bytes as u64).saturating_sub(patches.values().map(ByteAccount::bytes).sum());
        let own = patches.entry(RequestContext::current().account.key).or_default();
        let has_room = free >= BYTES_PER_PATCH && own.bytes() < PLACES_PER_FREE_PLACE * free;
        has_room.then(|| own.charge(BYTES_PER_PATCH)).ok_or_else(spent)
    }

    /// Builds a response from the JSON that `make` returns, which should be about `bytes` long.
    /// Twice that is reserved at first, because the answer and its JSON are both in memory while it
    /// is encoded.
    pub async fn send(
        &self,
        bytes: usize,
        make: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Result<Response> {
        let mut share = self.charge(2 * bytes)?;
        let (budget, max_share_bytes) = (self.budget.clone(), self.max_share_bytes);
        let write = move || {
            let json = Bytes::from(make());
            share.shrink_to(json.len() as u64);
            // The estimate can be too low, since it counts only the escapes in documents.
            share.merge(budget.take((json.len().min(max_share_bytes) as u64).saturating_sub(share.bytes())));
            let mut response =
                encoded(Bytes::from_owner(ReservedJson { json, _share: share, _overdraft: None }));
            response.extensions_mut().insert(Counted);
            response
        };
        Ok(timed(Phase::Encode, sized(&self.scheduler, bytes, write)).await)
    }

    /// Counts any response that [`Self::send`] has not built. Without room for it, the request is refused
    /// instead, unless its success `is_owed` to the client, as that of a change is.
    pub async fn count(&self, response: Response, is_owed: bool) -> Response {
        let bytes = response.body().size_hint().lower() as usize;
        if bytes <= SMALL_BYTES || response.extensions().get::<Counted>().is_some() {
            return response;
        }
        let (_share, _overdraft) = match self.charge(bytes) {
            Ok(share) => (share, None),
            Err(_) if is_owed && response.status().is_success() => {
                (self.budget.take(bytes as u64), Some(self.overdraft.charge(bytes as u64)))
            }
            Err(refusal) => return ErrorResponse::from(refusal).into_response(),
        };
        let (head, body) = response.into_parts();
        let json = to_bytes(body, usize::MAX).await.expect("every response is in memory");
        Response::from_parts(head, Bytes::from_owner(ReservedJson { json, _share, _overdraft }).into())
    }

    /// A change whose answer may be large must pass this before it begins, since it can't be refused afterwards.
    pub fn check_overdraft(&self) -> Result<()> {
        if self.overdraft.bytes() > self.max_overdraft_bytes { Err(spent()) } else { Ok(()) }
    }

    fn charge(&self, bytes: usize) -> Result<Portion> {
        self.budget.reserve(bytes.min(self.max_share_bytes) as u64, self.most_bytes as u64).ok_or_else(spent)
    }
}

fn spent() -> Error {
    Error::new(ErrorCode::Overloaded, "this node holds too many large answers")
}

/// Estimates the length of an answer's JSON. `request_bytes` counts because the receipt repeats the
/// request, which can be far larger than the hits.
pub fn answer_bytes(answer: &Answer, request_bytes: usize) -> usize {
    let hits = answer.hits.iter().map(|hit| {
        let content = hit.document.as_deref().map_or(0, document_bytes)
            + hit.passage.as_ref().map_or(0, |best| HIGHLIGHT_BYTES + best.text.len())
            + hit.excerpt.as_ref().map_or(0, |excerpt| HIGHLIGHT_BYTES + excerpt.bytes());
        HIT_BYTES + hit.key.id.as_str().len() + content + HIGHLIGHT_BYTES * hit.highlights.len()
    });
    let buckets = answer.details.facets.values().flatten().map(|bucket| &bucket.value);
    let values = answer.details.sorts.iter().flatten().chain(buckets);
    request_bytes + hits.chain(values.map(|value| 2 * NUMBER_BYTES + value.bytes())).sum::<usize>()
}

/// An estimate of the memory that a document takes as part of a response.
pub fn document_bytes(document: &Document) -> usize {
    let numbers = document.vectors().map(<[f32]>::len).sum::<usize>() + document.attributes.len();
    document.total_bytes() + document.escape_bytes() + NUMBER_BYTES * numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_keeps_its_share_until_its_bytes_are_dropped() {
        let responses = ResponseMemory {
            most_bytes: 2500,
            max_share_bytes: 2500,
            ..ResponseMemory::new(&Memory::default(), Scheduler::new(1))
        };
        let send = || responses.send(1000, || vec![b' '; 1000]);
        let unsent = axum::body::to_bytes(send().await.unwrap().into_body(), usize::MAX).await.unwrap();
        assert_eq!(send().await.unwrap_err().code, ErrorCode::Overloaded);
        drop(unsent);
        send().await.unwrap();
    }

    #[tokio::test]
    async fn a_large_answer_keeps_no_ordinary_ones_out_of_a_full_node() {
        let memory = Memory::new(128 << 20);
        let (_full, responses) = (memory.charge(96 << 20), ResponseMemory::new(&memory, Scheduler::new(1)));
        let _large = responses.charge(8 << 20).unwrap();
        assert!(responses.charge(8 << 20).is_err());
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| responses.charge(100_000).ok())).len(), 21);
    }
}
