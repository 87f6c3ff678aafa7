//! Works on this node's shards for any coordinator. An attempt is one task and one scan, however
//! many shards it is for.

mod answers;
mod group_tallies;
mod groups;
mod many_shards;
mod pasts;

use std::mem::take;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_index::View;
use tideline_model::{
    CollectionId, Error, ErrorCode, Filter, Held, Pacer, RankKey, Result, Room, ShardId, ShardQuery,
    Snapshot, Statistics, TextQuery,
};
use tideline_protocol::{
    AttemptId, Frame, Guess, NodeRequest, NodeScan, Order, Reply, RunningTask, Scoring, ScoringBasis,
    ShardRequest, Spent, TICK, Task, TaskTable,
};
use tideline_replication::Replication;
use tideline_runtime::Env;
use tideline_scan::Engine;
use tideline_scheduler::{Phase, RequestContext, charged, timed};
use tideline_state::ShardRef;
use tideline_transport::{decode, encode};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use crate::accounting::{context_for, spent_by};
use crate::reply_channel::{ReplyChannel, ScanAdvisor};
use crate::shelves::Shelves;
use crate::terms::bytes_for_terms;
use crate::ticks::{Origin, Replies};
use crate::turns::in_turns;
use crate::{Searcher, Settings, dealing, guessing, tally};

/// Statistics of no more rows and terms than this take less time than a change of threads.
const QUICK_ROWS: u64 = 1 << 18;
const QUICK_TERMS: usize = 32;
const QUICK_AMONG_BYTES: usize = 1 << 10;
/// The statistics of larger shards take a turn, which so many of them share.
const SHARDS_A_TURN: usize = 16;
/// A decoded task takes about this many times its encoded size, unless its values are short.
const DECODING_FACTOR: usize = 2;
/// What a scan takes for each hit that it may return: among its best so far, as a key, and in a frame.
const HIT_BYTES: usize = 128;
const COPIES_OF_TERMS: usize = 4;

pub(crate) struct Worker {
    env: Env,
    /// It coordinates the searches that other nodes delegate.
    searcher: Weak<Searcher>,
    replies: Arc<Replies>,
    log: Arc<Log>,
    replication: Arc<Replication>,
    engine: Engine,
    shelves: Shelves,
    settings: Settings,
    runtime: Handle,
    task_table: Mutex<TaskTable<JobHandle>>,
    has_work: Notify,
    running: AtomicUsize,
    /// How many attempts are delegated searches.
    delegated: AtomicUsize,
}

/// What the task table holds of a job. Dropping it stops the job.
struct JobHandle {
    channel: Arc<ReplyChannel>,
    task: AbortHandle,
}

/// An attempt at work. However its task ends, it leaves the task table, or it would be reported as running.
struct LeafTask {
    worker: Arc<Worker>,
    channel: Arc<ReplyChannel>,
    ask: NodeRequest,
    /// How many shards it works on, which is none for a delegated search.
    shards: usize,
    /// When the node received it.
    began: Instant,
    has_waited: AtomicBool,
    /// Whether the node was at work on many shards when it began.
    is_in_crowd: bool,
    /// Where it reserves the memory that it works in.
    room: Room,
    /// See [`View::keep_history`].
    history: Mutex<Vec<Arc<()>>>,
    /// Each shard's statistics need a copy of the terms. If those are many, only a few shards have one at a time.
    copies_of_terms: Semaphore,
}

/// A shard that is ready to be scanned, with its share of the statistics.
struct Member {
    key: ShardRef,
    view: View,
    share: Statistics,
}

impl Worker {
    pub fn start(
        env: Env,
        searcher: Weak<Searcher>,
        replies: Arc<Replies>,
        log: Arc<Log>,
        replication: Arc<Replication>,
        engine: Engine,
        settings: &Settings,
    ) -> Arc<Self> {
        let worker = Arc::new(Self {
            shelves: Shelves::new(env.clone()),
            env,
            searcher,
            replies,
            log,
            replication,
            engine,
            settings: settings.clone(),
            runtime: Handle::current(),
            task_table: Mutex::new(TaskTable::new(settings.max_attempts)),
            has_work: Notify::new(),
            running: AtomicUsize::new(0),
            delegated: AtomicUsize::new(0),
        });
        tokio::spawn(worker.clone().expire_leases());
        worker
    }

    /// How many shards are at work.
    pub fn running(&self) -> usize {
        self.running.load(Ordering::Relaxed)
    }

    /// One of the collection's shards, if this node holds any.
    pub fn any_shard(&self, collection: CollectionId) -> Option<View> {
        self.replication.replicas.any_shard(collection)
    }

    pub fn handle_order(self: &Arc<Self>, from: Origin, attempt: AttemptId, mut order: Order) {
        if self.settings.loses_cutoffs && matches!(order, Order::Cutoff(_) | Order::LastCutoff(_)) {
            return;
        }
        // A request's vector is decoded before the lock is taken.
        let task = if let Order::Ask(ask) = &mut order {
            let room = self.env.memory.room_for_one_search();
            decode_task(take(&mut ask.task), &room).transpose().map(|task| (task, room))
        } else {
            None
        };
        let start = |ask| Some(self.start_job(from, attempt, ask, task?));
        // Delegated searches have places of their own, or they would crowd out the very scans that they wait for.
        let delegated = self.delegated.load(Ordering::Relaxed).min(self.settings.max_attempts);
        let mut task_table = self.task_table.lock();
        task_table.set_max_attempts(self.settings.max_attempts + delegated);
        let replies = task_table.handle_order(from.node, attempt, order, start);
        drop(task_table);
        replies.into_iter().for_each(|reply| self.replies.send(from, Frame::Reply(attempt, reply)));
    }

    async fn expire_leases(self: Arc<Self>) {
        loop {
            self.has_work.notified().await;
            // Most attempts end within a tick. If this waited for work again at once, each would wake a second thread.
            loop {
                tokio::time::sleep(TICK).await;
                self.replies.release_all();
                let mut task_table = self.task_table.lock();
                task_table.tick();
                if task_table.is_empty() {
                    break;
                }
            }
        }
    }

    fn start_job(
        self: &Arc<Self>,
        coordinator: Origin,
        attempt: AttemptId,
        mut ask: NodeRequest,
        (task, room): (Result<(Task, Held)>, Room),
    ) -> JobHandle {
        if ask.is_early {
            guessing::move_to_latest_writes(&mut ask, &self.log.cluster_state());
        }
        self.has_work.notify_one();
        let k = if let Ok((Task::Scan(query) | Task::ScanWhole(query), _)) = &task { query.limit } else { 0 };
        let scan = NodeScan::new(attempt, &ask, k);
        let channel = Arc::new(ReplyChannel::new(self.replies.clone(), coordinator, attempt, scan));
        let worker = self.clone();
        let task_channel = channel.clone();
        let began = Instant::now();
        let context = context_for(ask.client);
        let time_left = context.time_left().unwrap_or(Duration::MAX);
        let shards = if let Ok((Task::Coordinate(_), _)) = &task { 0 } else { ask.shard_requests.len() };
        let hold = coordinator.is_bundled.then(|| self.replies.hold(coordinator.node));
        // At the deadline the work is dropped without a word, since its coordinator has given up too.
        let job = async move {
            let _hold = hold;
            timeout(
                time_left,
                Box::pin(LeafTask::begin(worker, task_channel, ask, shards, began, room).run(task)),
            )
            .await
        };
        JobHandle { channel, task: self.runtime.spawn(context.scope(job)).abort_handle() }
    }

    /// For views that [need few look-ups](needs_few_look_ups).
    async fn statistics_of_each(
        &self,
        views: Vec<&View>,
        text: &TextQuery,
        room: &Room,
    ) -> Vec<Result<Statistics>> {
        if views.iter().all(|view| is_quick(view, text)) {
            return View::statistics_of_each(&views, text, room);
        }
        let mut shares = Vec::with_capacity(views.len());
        for some in views.chunks(SHARDS_A_TURN) {
            let (some, text, room) =
                (Vec::from_iter(some.iter().copied().cloned()), text.clone(), room.clone());
            shares.extend(
                self.env
                    .compute(0, move || View::statistics_of_each(&Vec::from_iter(&some), &text, &room))
                    .await,
            );
        }
        shares
    }
}

/// The task and its memory, or `None` if it is malformed.
fn decode_task(encoded: Bytes, room: &Room) -> Result<Option<(Task, Held)>> {
    let decoding = room.hold(DECODING_FACTOR * encoded.len())?;
    let Some(task) = decode::<Task>(&encoded) else { return Ok(None) };
    drop((encoded, decoding));
    let held = room.hold(task.value_bytes())?;
    Ok(Some((task, held)))
}

/// Whether the statistics read no file of history, and take little more than a look-up for each term and segment.
fn needs_few_look_ups(view: &View, text: &TextQuery) -> bool {
    let is_plain = |among: &Filter| among.value_bytes() <= QUICK_AMONG_BYTES && among.is_simple();
    text.terms.len() <= QUICK_TERMS && view.is_in_memory() && text.among.as_deref().is_none_or(is_plain)
}

fn is_quick(view: &View, text: &TextQuery) -> bool {
    view.rows() <= QUICK_ROWS && needs_few_look_ups(view, text)
}

impl LeafTask {
    fn begin(
        worker: Arc<Worker>,
        channel: Arc<ReplyChannel>,
        ask: NodeRequest,
        shards: usize,
        began: Instant,
        room: Room,
    ) -> Self {
        let is_in_crowd = worker.running.fetch_add(shards, Ordering::Relaxed) >= many_shards::FEW_SHARDS;
        worker.delegated.fetch_add((shards == 0).into(), Ordering::Relaxed);
        Self {
            worker,
            channel,
            ask,
            shards,
            began,
            has_waited: AtomicBool::new(false),
            is_in_crowd,
            room: if is_in_crowd { room.in_crowd() } else { room },
            history: Mutex::default(),
            copies_of_terms: Semaphore::new(COPIES_OF_TERMS),
        }
    }

    async fn run(&self, task: Result<(Task, Held)>) {
        let take_dealt = |(mut task, mut held): (Task, Held)| {
            dealing::take_dealt(&mut task, &self.ask.shard_requests, &mut held)?;
            held.add(bytes_for_terms(&task, self.ask.shard_requests.len()))?;
            Ok((task, (held, self.hold_for_shards()?)))
        };
        let (task, _held) = match task.and_then(take_dealt) {
            Ok(task) => task,
            Err(error) => {
                return self.ask.shard_requests.iter().for_each(|part| self.refuse_part(part, error.clone()));
            }
        };
        let all_parts = || self.ask.shard_requests.iter().collect();
        match task {
            Task::Scan(query) if self.has_groups() => Box::pin(self.scan_groups(query, false)).await,
            Task::ScanWhole(query) if self.has_groups() => Box::pin(self.scan_groups(query, true)).await,
            Task::Statistics(ref text) if self.has_groups() => Box::pin(self.sum_groups(text)).await,
            Task::Tally(query) if self.has_groups() => Box::pin(self.tally_groups(query)).await,
            Task::Scan(query) => self.scan(self.members(&query).await, query).await,
            Task::ScanWhole(mut query) => {
                let members = self.members(&query).await;
                members.iter().for_each(|member| query.statistics.add(&member.share));
                self.scan(members, query).await;
            }
            Task::Statistics(ref text) => {
                let (members, others) = self.members_at_once(Some(text)).await;
                if others.is_empty() {
                    self.report_times();
                }
                let answers = members.iter().map(|it| Reply::Answer(it.key.shard, encode(&it.share)));
                self.channel.send_all(answers.collect(), self.worker.settings.page_hits);
                Box::pin(self.answer_each(others, &task)).await;
            }
            Task::Tally(query) => {
                let query = Arc::new(query);
                Box::pin(self.send_each(all_parts(), |part| self.tally(part, &query))).await;
            }
            Task::Terms(asked) => {
                let asked = Arc::from(asked);
                Box::pin(self.send_each(all_parts(), |part| self.terms(part, &asked))).await;
            }
            Task::Coordinate(request) => Box::pin(self.coordinate(&request)).await,
            task => Box::pin(self.answer_each(all_parts(), &task)).await,
        }
    }

    async fn statistics(&self, view: &View, text: &TextQuery) -> Result<Statistics> {
        if is_quick(view, text) {
            return charged(|| view.statistics(text, &self.room));
        }
        let _copy =
            if text.terms.len() > QUICK_TERMS { Some(self.copies_of_terms.acquire().await) } else { None };
        let (view, text, mut pace) = (view.clone(), text.clone(), Pacer::within(&self.room));
        if let Some(among) = text.among.clone() {
            let count = async move { view.statistics_among(&text, &among, &mut pace).await };
            return in_turns(&self.worker.env, Box::pin(count)).await;
        }
        self.worker.env.compute(0, move || view.statistics(&text, &pace.room)).await
    }

    async fn answer_each(&self, parts: Vec<&ShardRequest>, task: &Task) {
        self.send_each(parts, |part| self.answer(part, task).map_ok(|answer| (answer, Held::default())))
            .await;
    }

    /// Each answer comes with the memory that is needed until it has been sent.
    async fn send_each<'a, A: Future<Output = Result<(Bytes, Held)>>>(
        &self,
        mut parts: Vec<&'a ShardRequest>,
        work: impl Fn(&'a ShardRequest) -> A,
    ) {
        self.wait_if_many_are_behind(&parts).await;
        let _futures = self.hold_or_refuse(&mut parts);
        let open = AtomicUsize::new(parts.len());
        let answer = async |part: &'a ShardRequest| {
            let answer = work(part).await;
            if open.fetch_sub(1, Ordering::Relaxed) == 1 {
                self.report_times();
            }
            match answer {
                Ok((answer, _held)) => self.channel.send(Reply::Answer(part.shard, answer)),
                Err(error) => self.refuse_part(part, error),
            }
        };
        join_all(parts.into_iter().map(answer)).await;
    }

    /// Tells the coordinator where this attempt's time went. Call it before the last frame, which may end the round.
    fn report_times(&self) {
        let (context, replication) = (RequestContext::current(), &self.worker.replication);
        replication.note_work(self.ask.collection, context.time_in(Phase::Cpu));
        let cores = self.worker.engine.scheduler().cores() * replication.replicas.warmth();
        context.note_idle_share(self.worker.engine.scheduler().idle_share());
        let idle = *self.channel.waited_for_cutoff.lock();
        self.channel.send(Reply::Spent(spent_by(&context, self.began.elapsed(), idle, cores)));
    }

    /// The search's own times are in its outcome.
    async fn coordinate(&self, request: &[u8]) {
        let Some((searcher, part)) = self.worker.searcher.upgrade().zip(self.ask.shard_requests.first())
        else {
            return;
        };
        let outcome = async {
            self.check_lineage()?;
            searcher.coordinate_for_peer(self.channel.coordinator.node, request, &self.room).await
        };
        match outcome.await {
            Ok((outcome, _held)) => {
                let elapsed_us = self.began.elapsed().as_micros() as u64;
                self.channel.send(Reply::Spent(Spent { elapsed_us, ..Spent::default() }));
                self.channel.send(Reply::Answer(part.shard, outcome));
            }
            Err(error) => self.channel.send(Reply::Refused(part.shard, error.for_coordinator())),
        }
    }

    /// The shards that can be scanned. The others are refused at once.
    async fn members(&self, query: &ShardQuery) -> Vec<Member> {
        let with_related =
            query.filter.as_ref().filter(|filter| !filter.all_related().is_empty()).cloned().map(Arc::new);
        let ready = async |part: &ShardRequest| {
            let view = self.view_to_scan(part).await?;
            let mut share = match query.ranking.text() {
                Some(text) => self.statistics(&view, text).await?,
                None => Statistics::default(),
            };
            share.related =
                tally::related_share(&self.worker.env, &self.room, &view, with_related.as_ref()).await?;
            Ok(Member { key: self.key(part), view, share })
        };
        let member = async |part| ready(part).await.map_err(|error| self.refuse(self.key(part), error)).ok();
        let (mut members, mut others) = match &with_related {
            Some(_) => {
                let all = Vec::from_iter(&self.ask.shard_requests);
                self.wait_if_many_are_behind(&all).await;
                (Vec::new(), all)
            }
            None => self.members_at_once(query.ranking.text()).await,
        };
        let _futures = self.hold_or_refuse(&mut others);
        members.extend(join_all(others.into_iter().map(member)).await.into_iter().flatten());
        members
    }

    /// The shards that need no waiting but for one turn, and then the parts that do or that fail.
    /// With hundreds of small shards, a future for each would cost more than their work.
    async fn members_at_once(&self, text: Option<&TextQuery>) -> (Vec<Member>, Vec<&ShardRequest>) {
        let wanted = self.ask.shard_requests.iter().map(|part| (self.key(part), part.needs));
        let views = self.ready_views(wanted).await;
        let mut ready = Vec::with_capacity(views.len());
        let mut others = Vec::new();
        let is_usable = self.check_lineage().is_ok();
        let is_ready = |view: &View| match text {
            Some(text) => needs_few_look_ups(view, text),
            None => view.is_in_memory() || !view.may_load_history(),
        };
        for (part, view) in self.ask.shard_requests.iter().zip(views) {
            let view = view.filter(|_| is_usable).and_then(|view| self.scoped(view).ok());
            self.history.lock().extend(view.iter().flat_map(View::keep_history));
            match view {
                Some(view) if is_ready(&view) => ready.push((part, view)),
                _ => others.push(part),
            }
        }
        let shares = match text {
            Some(text) => {
                self.worker.statistics_of_each(ready.iter().map(|it| &it.1).collect(), text, &self.room).await
            }
            None => vec![Ok(Statistics::default()); ready.len()],
        };
        let mut members = Vec::with_capacity(ready.len());
        for ((part, view), share) in ready.into_iter().zip(shares) {
            match share {
                Ok(share) => members.push(Member { key: self.key(part), view, share }),
                Err(_) => others.push(part),
            }
        }
        (members, others)
    }

    async fn scan(&self, members: Vec<Member>, mut query: ShardQuery) {
        query.limit = self.channel.scan.lock().limit();
        if let Some(scoring) = &self.ask.scoring {
            query.statistics = scoring.statistics(members.iter().map(|it| &it.share));
        }
        query.statistics.related = query.filter.as_ref().map_or(0, Filter::related_fingerprint);
        match self.scan_together(&members, &query).await {
            Ok(()) => {}
            // The error doesn't say whose the damage is, and the others must not be blamed for it.
            Err(error) if error.code == ErrorCode::CorruptData && members.len() > 1 => {
                for member in members {
                    let key = member.key;
                    self.scan_together(&[member], &query)
                        .await
                        .unwrap_or_else(|error| self.refuse(key, error));
                }
            }
            Err(error) => members.iter().for_each(|member| self.refuse(member.key, error.clone())),
        }
    }

    /// The basis and the share are read off what is really scanned, not echoed from the request.
    async fn scan_together(&self, members: &[Member], query: &ShardQuery) -> Result<()> {
        let settings = &self.worker.settings;
        let views: Vec<View> = members.iter().map(|member| member.view.clone()).collect();
        let rows = views.iter().map(View::rows).sum::<u64>();
        let _hits = self.room.hold(HIT_BYTES * rows.min(query.limit.into()) as usize)?;
        let is_guessed = self.ask.scoring.as_ref().is_some_and(Scoring::is_guess);
        let advisor = self.advisor(rows);
        let engine = self.engine();
        let (results, counts) = engine.search_counting(views, query.clone(), advisor, is_guessed).await?;
        let guess = |counts| Guess { statistics: query.statistics.clone(), counts };
        let mut guesses = counts.into_iter().map(guess);
        self.report_times();
        let mut replies = Vec::with_capacity(members.len());
        let mut basis = None::<ScoringBasis>;
        for (Member { key, view, share }, result) in members.iter().zip(results) {
            let is_same = |basis: &ScoringBasis| basis.snapshot == view.snapshot();
            let own = basis
                .filter(is_same)
                .unwrap_or_else(|| ScoringBasis::new(view.snapshot(), &query.statistics));
            replies.extend(self.channel.scan.lock().end(
                key.shard,
                result,
                own,
                share.clone(),
                settings.page_hits,
            ));
            guesses.next().into_iter().for_each(|guess| guess.attach_to(&mut replies));
            basis = Some(own);
        }
        self.channel.send_all(replies, settings.page_hits);
        Ok(())
    }

    fn engine(&self) -> Engine {
        let is_large = !self.worker.log.router().grid().nodes().is_empty();
        self.worker.engine.clone().within(self.room.clone()).in_large_cluster(is_large)
    }

    /// For a scan of so many rows.
    fn advisor(&self, rows: u64) -> Arc<ScanAdvisor> {
        let settings = &self.worker.settings;
        let reports =
            (self.ask.is_watched || rows >= settings.reporting_rows) && self.channel.scan.lock().reports();
        Arc::new(ScanAdvisor {
            channel: self.channel.clone(),
            reports,
            least_work_left: if self.ask.is_watched { Duration::ZERO } else { settings.reporting_work },
            has_reported: AtomicBool::new(false),
            began: self.began,
            context: RequestContext::current(),
        })
    }

    /// A view for work that goes through all of its segments.
    async fn view_to_scan(&self, part: &ShardRequest) -> Result<View> {
        self.with_history(self.view(part).await?).await
    }

    async fn with_history(&self, view: View) -> Result<View> {
        self.history.lock().extend(view.keep_history());
        self.worker.shelves.load_history(&view).await?;
        Ok(view)
    }

    async fn view(&self, part: &ShardRequest) -> Result<View> {
        match part.group.iter().next() {
            Some(only) => {
                Ok(self.view_of(groups::key_of(only), only.needs).await?.qualified(only.qualifier()))
            }
            None => self.view_of(self.key(part), part.needs).await,
        }
    }

    async fn view_of(&self, key: ShardRef, needs: Snapshot) -> Result<View> {
        let coordinator = self.channel.coordinator.node;
        let view = self.worker.replication.replicas.view(key, needs, self.ask.snapshot, coordinator);
        // The shards wait side by side, so the first one's wait stands for all.
        let is_timed = !self.has_waited.swap(true, Ordering::Relaxed);
        let view = if is_timed { timed(Phase::CatchUp, view).await? } else { view.await? };
        self.check_lineage()?;
        self.scoped(view)
    }

    fn check_lineage(&self) -> Result<()> {
        if self.worker.log.lineage() != self.ask.lineage {
            let why = "one of the two nodes has run since before the log was recovered by force";
            return Err(Error::new(ErrorCode::ShardUnavailable, why));
        }
        Ok(())
    }

    /// The coordinator has validated the scope, but it is checked again. Otherwise a wrong attribute would look like damage.
    fn scoped(&self, view: View) -> Result<View> {
        Ok(match view.schema().validate_scope(self.ask.scope.clone())? {
            Some(scope) => view.within(Some(&scope)),
            None => view,
        })
    }

    fn key(&self, part: &ShardRequest) -> ShardRef {
        ShardRef { collection: self.ask.collection, shard: part.shard }
    }

    fn refuse_part(&self, part: &ShardRequest, error: Error) {
        match part.group.iter().next() {
            Some(first) => self.refuse_group(part, (first, error)),
            None => self.refuse(self.key(part), error),
        }
    }

    fn refuse(&self, key: ShardRef, error: Error) {
        self.refuse_as(key.shard, key, error);
    }

    /// `asked` is the number by which the request named the shard.
    fn refuse_as(&self, asked: ShardId, key: ShardRef, error: Error) {
        if error.code == ErrorCode::CorruptData {
            tracing::warn!(%error, "a search found {key} damaged");
            self.worker.replication.replicas.report_damage(key);
        }
        self.channel.send(Reply::Refused(asked, error.for_coordinator()));
    }
}

impl Drop for LeafTask {
    fn drop(&mut self) {
        let Self { worker, channel, shards, .. } = self;
        if !channel.is_cancelled() {
            worker.task_table.lock().finish(channel.coordinator.node, channel.attempt);
        }
        worker.running.fetch_sub(*shards, Ordering::Relaxed);
        worker.delegated.fetch_sub((*shards == 0).into(), Ordering::Relaxed);
    }
}

impl RunningTask for JobHandle {
    fn advise(&mut self, cutoff: &RankKey) {
        self.channel.scan.lock().advise(cutoff);
    }

    fn end_advice(&mut self) {
        self.channel.end_advice();
    }
}

impl Drop for JobHandle {
    fn drop(&mut self) {
        self.channel.cancel();
        self.task.abort();
    }
}
