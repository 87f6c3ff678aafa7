//! Hands a search to one of the [coordinators](crate::coordinators) of a large cluster.
//!
//! That is a round like any other, with one shard whose replicas are the coordinators. So a coordinator is probed,
//! given up for another and told to stop just as a replica is. It reads the log itself, after the search has reached
//! it, so the snapshot has every write that was acknowledged before the client asked.
//!
//! The coordinator admits the search. The node that the client asked keeps its deadline and its name, and coordinates
//! it itself if no other node does.

use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{
    Answer, Digest, Error, ErrorCode, Filter, Held, HitForm, NodeId, Profile, Result, Room, Search, ShardId,
    Snapshot, Value,
};
use tideline_protocol::{Gather, Round, RoundPlan, ShardRequest, ShardTarget, Task};
use tideline_scheduler::{Phase, RequestContext, timed};
use tideline_state::Collection;
use tideline_transport::{decode, encode};
use tokio::time::{Instant, sleep, timeout};

use crate::accounting::{Admitted, admitted, is_refusal};
use crate::coordinator::Coordinator;
use crate::rota::Work;
use crate::several::SeveralIds;
use crate::trace::Trace;
use crate::turns::validate;
use crate::{Asker, Searched, Searcher};

/// A coordinator gives up this long before the deadline, or a sixteenth of the time if that is less. So its error,
/// which names the shards that it waited for, arrives in time.
const LONGEST_MARGIN: Duration = Duration::from_millis(100);
/// The cluster is full if searches usually wait for this share of the latency goal.
const FULL_WAIT_GOALS: f64 = 0.33;
/// A request is held this many times while it is encoded or decoded.
const REQUEST_COPIES: usize = 3;
/// About what a hit, a highlight or a bucket takes in an outcome, beside its texts.
const ITEM_BYTES: usize = 64;
/// An outcome of up to this size is encoded or decoded in less time than a change of threads takes.
const QUICK_BYTES: usize = 256 << 10;
/// A sender that lacks more of the log than this fetches it by itself.
const MAX_NEWS_BYTES: usize = 64 << 10;

/// The content of a [`Task::Coordinate`].
#[derive(Serialize, Deserialize)]
struct Request {
    subject: Subject,
    /// Validated, since only such a search can be encoded whole.
    search: Search,
    form: HitForm,
    /// The position of the sender's cluster state.
    position: Snapshot,
    asker: Asker,
    is_watched: bool,
    tolerates_slow_nodes: bool,
    /// How many coordinators the sender drew from.
    coordinators: usize,
    /// The search is part of a write that has been admitted.
    is_write: bool,
}

#[derive(Serialize, Deserialize)]
enum Subject {
    /// A collection, and the [rules](rules_of) that the search was validated under. The sender's cluster state may have
    /// been out of date.
    One(String, Digest),
    /// The sender has read the log, and chosen the snapshot.
    Several(SeveralIds),
}

#[derive(Serialize, Deserialize)]
struct Outcome {
    coordinator: NodeId,
    /// For which share of the time its async threads were busy.
    busy_share: f32,
    answer: Result<Answer>,
    /// The position of the log that it read.
    position: Snapshot,
    /// The part of the log that the sender lacked. While writes keep coming, each search would have to fetch it.
    news: Option<Bytes>,
    profile: Profile,
    lost_to_faults: Duration,
    /// In the order of [`Phase::ALL`].
    times: Vec<Duration>,
    disk_reads: u64,
}

impl Searcher {
    /// Has the search coordinated, here or elsewhere.
    pub(crate) async fn answer_anywhere(
        &self,
        trace: &Trace,
        searched: Searched<'_>,
        search: Search,
        asker: &Asker,
    ) -> Result<Answer> {
        let (mut coordinators, drawn_from) = self.rounds.coordinators(self.env.random());
        self.tell_admission(coordinators.first().copied(), drawn_from);
        if coordinators.is_empty() {
            return self.answer_here(trace, searched, search, asker, None).await;
        }
        let (began, before, usual_wait) = (Instant::now(), time_on_shards(), self.admission.mean_wait());
        let delegated =
            Box::pin(self.delegate(trace, searched, &search, asker, &coordinators, drawn_from)).await;
        let (first, busy_share, answer) = match delegated {
            Some(outcome) => (outcome.coordinator, outcome.busy_share, outcome.answer),
            None => {
                let answer = self.answer_here(trace, searched, search.clone(), asker, None).await;
                (self.network.me(), self.busy_share(), answer)
            }
        };
        let is_turned_away = is_refusal(&answer) && first != self.network.me();
        // A refusal is quick, and must not draw more searches to its coordinator.
        let wait = match is_turned_away {
            true => self.admission.latency_goal(),
            false => began.elapsed().saturating_sub(time_on_shards() - before),
        };
        self.rounds.rotas.paces.lock().note_wait(coordinators[0], Work::Coordination, wait, Instant::now());
        self.rounds.traffic.note(busy_share, drawn_from);
        let has_time = || RequestContext::current().time_left().is_none_or(|left| left > LONGEST_MARGIN);
        // On a full cluster, a second try of a search that is late already would only make others late too.
        let goal = self.admission.latency_goal();
        let is_too_late = began.elapsed() >= goal && usual_wait > goal.mul_f64(FULL_WAIT_GOALS);
        // One coordinator that refuses may just be slow. Once a second has, this node takes the cluster to be full.
        let may_be_slow = is_turned_away && !self.admission.is_shedding() && !is_too_late;
        let is_own = first == self.network.me();
        let answer = match answer {
            Err(error) if (may_be_slow || may_be_for_a_broken_link(&error, is_own)) && has_time() => {
                coordinators.retain(|&node| node != first);
                trace.abandoned.lock().extend(&error.shards);
                let second =
                    Box::pin(self.delegate(trace, searched, &search, asker, &coordinators, drawn_from)).await;
                second.map_or(Err(error), |outcome| outcome.answer)
            }
            answer => answer,
        };
        if is_turned_away && is_refusal(&answer) {
            self.admission.note_refused();
            if let Some(pause) = self.admission.refusal_pause() {
                let left = RequestContext::current().time_left().unwrap_or(Duration::MAX);
                timed(Phase::Admission, sleep(pause.min(left / 2))).await;
            }
        }
        answer
    }

    /// `first` is the best of so many coordinators, if only some nodes coordinate.
    fn tell_admission(&self, first: Option<NodeId>, drawn_from: usize) {
        let is_large = !self.log.router().grid().nodes().is_empty();
        let count = if first.is_some() { drawn_from } else { self.log.cluster_state().nodes().len() };
        self.admission.set_coordinators(count, is_large, first.is_some_and(|it| it != self.network.me()));
    }

    /// Adds the costs of the outcome to the request's. Returns `None` if this node comes first or no coordinator takes the search.
    async fn delegate(
        &self,
        trace: &Trace,
        searched: Searched<'_>,
        search: &Search,
        asker: &Asker,
        coordinators: &[NodeId],
        drawn_from: usize,
    ) -> Option<Outcome> {
        coordinators.first().filter(|&&first| first != self.network.me())?;
        let room = self.env.memory.room_for_one_search();
        let _request =
            room.hold(REQUEST_COPIES * search.filter.as_ref().map_or(0, Filter::value_bytes)).ok()?;
        let plan = self.plan_delegation(trace, searched, search, asker, coordinators, drawn_from).await?;
        // This round's shard is none of the collection's, so no error may name it.
        let own = Trace { tolerates_slow_nodes: trace.tolerates_slow_nodes, ..Trace::default() };
        trace.is_delegated.store(true, Relaxed);
        let watched = Admitted::new(self.admission.watch(), trace);
        let mut gather = Gather::new(plan);
        gather.dispatch().give_one_turn();
        let round = self.rounds.run(&own, &room, gather, Work::Coordination).await;
        trace.is_delegated.store(false, Relaxed);
        trace.profile().failovers += own.into_profile().failovers;
        let (mut answers, held) = round.ok()?;
        let (_, encoded) = answers.pop_first()?;
        let mut outcome: Outcome = self.quickly_or_in_a_turn(encoded.len(), move || decode(&encoded)).await?;
        trace.held.lock().push(held);
        let failovers = trace.profile().failovers + outcome.profile.failovers;
        *trace.profile() = Profile { failovers, ..take(&mut outcome.profile) };
        *trace.lost_to_faults.lock() += outcome.lost_to_faults;
        let context = RequestContext::current();
        Phase::ALL.into_iter().zip(&outcome.times).for_each(|((phase, _), &time)| context.add(phase, time));
        context.add_disk_reads(outcome.disk_reads);
        outcome.news.take().inspect(|news| self.log.take_news(news));
        let reached = timed(Phase::Snapshot, self.reach(outcome.position, outcome.coordinator)).await;
        Some(Outcome { answer: watched.end_elsewhere(reached.and(outcome.answer)), ..outcome })
    }

    /// `None` if the search is invalid as far as this node knows. Only a read of the log can tell whether it is.
    async fn plan_delegation(
        &self,
        trace: &Trace,
        searched: Searched<'_>,
        search: &Search,
        asker: &Asker,
        coordinators: &[NodeId],
        drawn_from: usize,
    ) -> Option<RoundPlan> {
        let known = self.log.cluster_state();
        let (collection, subject, search) = match searched {
            Searched::One(name) => {
                let collection = known.collection(name).ok()?;
                let search = validate(&self.env, &collection.schema, search.clone()).await.ok()?;
                trace.profile().shards = collection.shard_count();
                (collection, Subject::One(name.to_owned(), rules_of(collection)), search)
            }
            Searched::Several(all) => (&all.collections[0], Subject::Several(all.ids()), search.clone()),
        };
        let request = Request {
            subject,
            form: search.form.clone(),
            search,
            position: known.position(),
            asker: asker.clone(),
            is_watched: trace.is_watched,
            tolerates_slow_nodes: trace.tolerates_slow_nodes,
            coordinators: drawn_from,
            is_write: RequestContext::current().is_write(),
        };
        let encoded = encode(&request);
        debug_assert!(
            decode::<Request>(&encoded)
                .is_none_or(|it| Search { form: it.form, ..it.search } == request.search)
        );
        let only = ShardRequest { shard: ShardId(0), ..ShardRequest::default() };
        Some(RoundPlan {
            round: self.rounds.new_id(),
            lineage: self.log.lineage(),
            is_watched: false,
            collection: collection.id,
            snapshot: collection.last_write,
            scope: None,
            task: encode(&Task::Coordinate(encoded)),
            targets: vec![ShardTarget { request: only, replicas: coordinators.to_vec() }],
        })
    }

    /// Whoever has an answer may rely on this node's cluster state being as new as the one that it came from.
    async fn reach(&self, position: Snapshot, source: NodeId) -> Result<()> {
        let mut changes = self.log.changes();
        let pull = async {
            self.log.pull_from(source).await;
            if self.log.cluster_state().position() < position {
                self.log.read_index().await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|state| state.position() >= position) => Ok(()),
            pulled = pull => pulled,
        }
    }

    /// Coordinates another node's search. Returns its outcome, with the memory that is needed until that has been
    /// sent. An error is a refusal, after which the sender goes elsewhere.
    pub(crate) async fn coordinate_for_peer(
        &self,
        peer: NodeId,
        request: &[u8],
        room: &Room,
    ) -> Result<(Bytes, Held)> {
        let refusal = |why| Error::new(ErrorCode::ShardRejoining, why);
        if !self.log.is_ready() {
            return Err(refusal("the coordinator is not ready"));
        }
        let _request = room.hold(REQUEST_COPIES * request.len())?;
        let Request {
            subject,
            search,
            form,
            position,
            asker,
            is_watched,
            tolerates_slow_nodes,
            coordinators,
            is_write,
        } = decode(request).ok_or_else(|| refusal("the coordinator can't read the search"))?;
        let search = Search { form, ..search };
        let trace = Trace { is_watched, tolerates_slow_nodes, ..Trace::default() };
        let work = async {
            let (collection, validated_under) = match subject {
                Subject::One(collection, rules) => (collection, rules),
                Subject::Several(ids) => {
                    return Box::pin(self.answer_named(&trace, &ids, search, &asker)).await;
                }
            };
            let mut coordinator =
                Coordinator::begin_for(self, &trace, &collection, &search, &asker, None).await?;
            if rules_of(&coordinator.collection) != validated_under {
                return Ok(None);
            }
            Box::pin(coordinator.answer_validated(search)).await.map(Some)
        };
        let context = RequestContext::current();
        context.set_is_write(is_write);
        self.tell_admission(Some(self.network.me()), coordinators);
        let work = admitted(&self.admission, &trace, Box::pin(work));
        let left = context.time_left().unwrap_or(Duration::MAX);
        let answer = timeout(left - (left / 16).min(LONGEST_MARGIN), work).await;
        let answer = answer.unwrap_or_else(|_| Err(self.incomplete("ran past its deadline", &trace)));
        let answer = answer.transpose().ok_or_else(|| refusal("the collection has changed"))?;
        let answer = answer.map_err(|error| trace.explain(error));
        let bytes = answer.as_ref().map_or(0, answer_bytes);
        let held = room.hold(2 * bytes)?;
        self.log.hear_of_position(peer, position);
        let outcome = Outcome {
            news: self.log.news_for(peer, MAX_NEWS_BYTES),
            coordinator: self.network.me(),
            busy_share: self.busy_share(),
            answer,
            position: *trace.position.lock(),
            profile: trace.profile().clone(),
            lost_to_faults: *trace.lost_to_faults.lock(),
            times: Phase::ALL.map(|(phase, _)| context.time_in(phase)).into(),
            disk_reads: context.disk_reads(),
        };
        Ok((self.quickly_or_in_a_turn(bytes, move || encode(&outcome)).await, held))
    }

    fn busy_share(&self) -> f32 {
        self.rounds.traffic.busy_share(|| self.env.async_busy_time())
    }

    async fn quickly_or_in_a_turn<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= QUICK_BYTES { work() } else { self.env.compute(0, work).await }
    }
}

/// How long the rounds of the current request have waited for the work of their last nodes.
fn time_on_shards() -> Duration {
    let context = RequestContext::current();
    [Phase::CatchUp, Phase::Queue, Phase::Disk, Phase::Work].map(|phase| context.time_in(phase)).iter().sum()
}

/// Stands for all that the validation of a search depends on.
fn rules_of(collection: &Collection) -> Digest {
    Digest::of(&encode(&(collection.id, collection.uid, &collection.schema)))
}

/// Whether another coordinator, which has other links, may succeed where one has failed so. A node that can't read
/// the log itself serves nothing.
fn may_be_for_a_broken_link(error: &Error, is_own: bool) -> bool {
    match error.code {
        ErrorCode::Incomplete | ErrorCode::ShardUnavailable => true,
        ErrorCode::NoQuorum => !is_own,
        _ => false,
    }
}

/// About the size of the answer once it is encoded.
fn answer_bytes(answer: &Answer) -> usize {
    let hits = answer.hits.iter().map(|hit| {
        let document = hit.document.as_ref().map_or(0, |document| document.total_bytes());
        let passage = hit.passage.as_ref().map_or(0, |passage| passage.text.len());
        let excerpt = hit.excerpt.as_ref().map_or(0, |excerpt| ITEM_BYTES + excerpt.bytes());
        hit.key.id.as_str().len() + document + passage + excerpt + ITEM_BYTES * hit.highlights.len()
    });
    let buckets = answer.details.facets.values().flatten().map(|bucket| &bucket.value);
    let values = answer.details.sorts.iter().flatten().chain(buckets).map(Value::bytes);
    hits.chain(values).map(|bytes| bytes + ITEM_BYTES).sum::<usize>() + ITEM_BYTES * answer.chains.len()
}
