//! Runs many searches at one snapshot.
//!
//! They share one place in the admission queue, one read of the log, the check of an old snapshot and the round
//! for its hash chain. Many of them then run at once, so that they share passes over the vectors, and packets.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tideline_model::{Answer, Error, Filter, Held, Result, Search, Snapshot};
use tideline_scheduler::{Demand, Lane, Phase, RequestContext};

use crate::accounting::is_refusal;
use crate::coordinator::Coordinator;
use crate::requests::Registration;
use crate::trace::Trace;
use crate::{Options, Searcher};

/// The most searches of one batch that run at once. That fills the passes, with as many waiting for the next.
const MAX_RUNNING: usize = 256;
/// The most hits that those may want together, since each search reserves memory for its own.
const MAX_RUNNING_HITS: u32 = Search::MAX_K;

/// One search of a batch. Its own snapshot and grant are ignored.
#[derive(Clone)]
pub struct BatchedSearch {
    pub search: Search,
    pub options: Options,
}

impl Searcher {
    /// Gives `take` the exact answer of each search, in any order, after its place and with its times. Returns the
    /// snapshot, or the first failure, which names its search. `options` are for the batch as a whole. If `take` says
    /// `overloaded`, it may get that answer again once fewer searches run.
    pub async fn search_all(
        &self,
        collection: &str,
        snapshot: Option<Snapshot>,
        searches: Vec<BatchedSearch>,
        mut options: Options,
        take: impl FnMut(usize, Answer, &RequestContext) -> Result<()>,
    ) -> Result<Snapshot> {
        let (trace, grant, began) =
            (Trace::default(), options.grant.take(), self.log.cluster_state().position());
        let work = async {
            // A batch is long by nature, so its time says nothing of the load.
            let _permit = self.admission.admit(Demand::Read).await?;
            let mut shared = Coordinator::begin(self, &trace, collection, snapshot).await?;
            let is_unchecked = |it: &BatchedSearch| it.options.left_out.is_none();
            shared.check_snapshot(grant.as_ref().filter(|_| searches.iter().any(is_unchecked))).await?;
            shared.require_known_snapshot().await?;
            shared.is_confined = grant.is_some();
            while shared.known_chain.is_none() {
                match shared.chain().await {
                    Ok(chain) => shared.known_chain = Some(chain),
                    Err(failure) => shared.follow_split(failure).await?,
                }
            }
            let searches = shared.validated(searches).await?;
            shared.answer_all(searches, take).await.map(|()| shared.snapshot)
        };
        let work = work.or_else(|error| self.explain_purged(error, collection, snapshot, began));
        self.supervise(&trace, options, Box::pin(work)).await
    }
}

impl Coordinator<'_> {
    /// All are validated before any is run, so that a bad one costs no work.
    async fn validated(&self, searches: Vec<BatchedSearch>) -> Result<Vec<BatchedSearch>> {
        for (place, BatchedSearch { search, .. }) in searches.iter().enumerate() {
            self.require_own_bounds(search.filter.as_ref()).map_err(|error| error.in_batch_at(place))?;
        }
        let is_quick = searches.iter().all(|it| it.search.is_quick_to_validate());
        let (collection, lane) = (self.collection.clone(), if is_quick { Lane::Short } else { Lane::Long });
        let validate = move |(place, BatchedSearch { search, options })| {
            let search =
                collection.schema.validate_search(search).map_err(|error| error.in_batch_at(place))?;
            Ok::<_, Error>(BatchedSearch { search, options })
        };
        let all = move || searches.into_iter().enumerate().map(validate).collect();
        self.searcher.env.compute_in(lane, all).await
    }

    async fn answer_all(
        &self,
        searches: Vec<BatchedSearch>,
        mut take: impl FnMut(usize, Answer, &RequestContext) -> Result<()>,
    ) -> Result<()> {
        let mut waiting = VecDeque::from_iter(searches.into_iter().enumerate());
        let (mut running, mut hits, mut most_running) = (FuturesUnordered::new(), 0, MAX_RUNNING);
        loop {
            while let Some((_, next)) = waiting.front()
                && (running.is_empty() || running.len() < most_running && self.has_room(hits + next.search.k))
            {
                let spare = if most_running > 1 { self.spare_copy(next) } else { None };
                // A search that can't begin again must have the node to itself.
                most_running = if spare.is_some() { most_running } else { 1 };
                let Some((place, mut next)) = waiting.pop_front_if(|_| running.len() < most_running) else {
                    break;
                };
                let k = next.search.k;
                hits += k;
                // The places are taken at once, so that `has_room` counts them for the next search.
                let registration = self.searcher.requests.admit(next.options.request_id.take());
                let registration = registration.map_err(|error| error.in_batch_at(place))?;
                let in_window = (!running.is_empty()).then(|| self.searcher.admission.begin_in_batch());
                running.push(async move {
                    let outcome = self.answer_one(next, registration).await;
                    in_window.filter(|_| outcome.is_ok()).inspect(|it| it.note_served());
                    (place, k, spare, outcome)
                });
            }
            let Some((place, k, spare, outcome)) = running.next().await else { return Ok(()) };
            hits -= k;
            let outcome = outcome.map_err(|error| error.in_batch_at(place));
            let outcome = outcome.and_then(|(answer, context)| take(place, answer, &context));
            // What a search will take can't be told beforehand, so the others may have left it or its answer no room.
            if let Some((again, _held)) = spare.filter(|_| is_refusal(&outcome)) {
                most_running = running.len().clamp(1, most_running);
                waiting.push_front((place, again));
                continue;
            }
            outcome?;
        }
    }

    /// A copy with which the search can begin again, and its memory, if there is any.
    fn spare_copy(&self, next: &BatchedSearch) -> Option<(BatchedSearch, Held)> {
        let held = self.room.hold(next.search.filter.as_ref().map_or(0, Filter::value_bytes)).ok()?;
        Some((next.clone(), held))
    }

    /// A batch was admitted as one request. So it runs more than one search only while there is room to spare.
    fn has_room(&self, hits: u32) -> bool {
        let Searcher { requests, admission, log, .. } = self.searcher;
        hits <= MAX_RUNNING_HITS
            && requests.has_places_to_spare()
            && admission.has_room_in_batch(log.cluster_state().nodes().len())
    }

    async fn answer_one(
        &self,
        BatchedSearch { search, mut options }: BatchedSearch,
        registration: Registration<'_>,
    ) -> Result<(Answer, Arc<RequestContext>)> {
        // The batch's own searches make the nodes slow, and moving them would only split their passes.
        let trace = Trace { is_watched: options.is_watched, tolerates_slow_nodes: true, ..Trace::default() };
        let of_batch = RequestContext::current();
        let context = RequestContext::new(of_batch.account);
        let left_out = options.left_out.take().unwrap_or_default();
        let work = async {
            let mut coordinator = self.for_search_of_batch(&trace);
            coordinator.left_out = left_out;
            coordinator.answer_validated(search).await
        };
        let answer = context
            .clone()
            .scope(self.searcher.supervise_in_place(registration, &trace, options.timeout, Box::pin(work)))
            .await;
        of_batch.add(Phase::Cpu, context.time_in(Phase::Cpu));
        let profile = trace.into_profile();
        self.searcher.totals.add(&profile);
        Ok((Answer { profile, ..answer? }, context))
    }
}
