//! Works on this node's shards for any coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tideline_cutoff::{Ask, AttemptId, Basis, Desk, Frame, Job, Order, Part, Reply, ShardScan, TICK, Task};
use tideline_host::Host;
use tideline_index::View;
use tideline_ledger::ShardKey;
use tideline_model::{
    Advisor, ErrorCode, NodeId, RankKey, Result, Score, ShardId, ShardQuery, Snapshot, Statistics,
};
use tideline_replication::Replication;
use tideline_scan::Engine;
use tideline_wire::{Network, decode, encode};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::{Settings, fetch, past};

pub(crate) struct Worker {
    host: Host,
    network: Arc<dyn Network>,
    replication: Arc<Replication>,
    engine: Engine,
    fetch_bytes: usize,
    runtime: Handle,
    desk: Mutex<Desk<Started>>,
    has_work: Notify,
    running: AtomicUsize,
}

/// One shard's work for one attempt, and its line to the coordinator.
struct Line {
    network: Arc<dyn Network>,
    coordinator: NodeId,
    attempt: AttemptId,
    key: ShardKey,
    scan: Mutex<ShardScan>,
    cancelled: AtomicBool,
}

/// The engine's view of a line.
struct Advice {
    line: Arc<Line>,
    basis: Basis,
}

/// What the desk holds of a job. Dropping it stops the job.
struct Started {
    line: Arc<Line>,
    task: AbortHandle,
}

/// Takes a job off the desk however its task ends. One left there would be reported as running.
struct Shift<'a>(&'a Worker, &'a Line);

impl Worker {
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        replication: Arc<Replication>,
        engine: Engine,
        settings: &Settings,
    ) -> Arc<Self> {
        let worker = Arc::new(Self {
            host,
            network,
            replication,
            engine,
            fetch_bytes: settings.fetch_bytes,
            runtime: Handle::current(),
            desk: Mutex::new(Desk::new(settings.max_attempts)),
            has_work: Notify::new(),
            running: AtomicUsize::new(0),
        });
        tokio::spawn(worker.clone().expire_leases());
        worker
    }

    pub fn running(&self) -> usize {
        self.running.load(Ordering::Relaxed)
    }

    pub fn obey(self: &Arc<Self>, from: NodeId, attempt: AttemptId, order: Order) {
        let replies = self.desk.lock().obey(from, attempt, order, |ask| self.start_jobs(from, attempt, ask));
        send(&*self.network, from, attempt, replies);
    }

    async fn expire_leases(self: Arc<Self>) {
        loop {
            self.has_work.notified().await;
            while !self.desk.lock().is_empty() {
                tokio::time::sleep(TICK).await;
                self.desk.lock().tick();
            }
        }
    }

    fn start_jobs(
        self: &Arc<Self>,
        coordinator: NodeId,
        attempt: AttemptId,
        ask: Ask,
    ) -> BTreeMap<ShardId, Started> {
        self.has_work.notify_one();
        let Some(task) = decode::<Task>(&ask.task).map(Arc::new) else { return BTreeMap::new() };
        let limit = if let Task::Scan(query) = &*task { query.limit } else { 0 };
        let start = |part: Part| {
            let shard = part.shard;
            let line = Arc::new(Line {
                network: self.network.clone(),
                coordinator,
                attempt,
                key: ShardKey { collection: ask.collection, shard },
                scan: Mutex::new(ShardScan::new(attempt, shard, limit, ask.pruning.clone())),
                cancelled: AtomicBool::new(false),
            });
            let job = self.clone().run(line.clone(), task.clone(), part, ask.snapshot);
            (shard, Started { line, task: self.runtime.spawn(job).abort_handle() })
        };
        ask.parts.into_iter().map(start).collect()
    }

    async fn run(self: Arc<Self>, line: Arc<Line>, task: Arc<Task>, part: Part, at: Snapshot) {
        let _shift = Shift::begin(&self, &line);
        let replies = self.work(&line, task, part, at).await.unwrap_or_else(|error| {
            if error.code == ErrorCode::CorruptData {
                tracing::warn!(%error, "a search found {} damaged", line.key);
                self.replication.report_damage(line.key);
            }
            vec![Reply::Refused(line.key.shard, error)]
        });
        line.send(replies);
    }

    async fn work(&self, line: &Arc<Line>, task: Arc<Task>, part: Part, at: Snapshot) -> Result<Vec<Reply>> {
        let view = self.replication.view(line.key, part.needs, at).await?;
        let answer = match Arc::unwrap_or_clone(task) {
            Task::Scan(query) => return self.scan(line, view, query).await,
            Task::Statistics(text) => encode(&self.host.blocking(move || view.statistics(&text)).await?),
            Task::Chain => encode(&view.chain()),
            Task::Salvage(query) => encode(&past::scan_remains(&self.host, &self.engine, view, query).await?),
            Task::Fetch(include) => {
                let bytes = self.fetch_bytes;
                encode(&self.host.blocking(move || fetch::page(&view, &part.ids, include, bytes)).await?)
            }
        };
        Ok(vec![Reply::Answer(line.key.shard, answer)])
    }

    /// The basis and the share are read off what is really scanned, not echoed from the request.
    async fn scan(&self, line: &Arc<Line>, view: View, query: ShardQuery) -> Result<Vec<Reply>> {
        let basis = Basis::new(view.snapshot(), &query.statistics);
        let share = match query.ranking.text().map(|text| (view.clone(), text.clone())) {
            Some((view, text)) => self.host.blocking(move || view.statistics(&text)).await?,
            None => Statistics::default(),
        };
        let result = self.engine.search(view, query, Arc::new(Advice { line: line.clone(), basis })).await?;
        Ok(line.scan.lock().end(result, basis, share))
    }
}

impl Line {
    fn is_cancelled(&self) -> bool {
        self.cancelled.load(Ordering::Acquire)
    }

    fn send(&self, replies: Vec<Reply>) {
        // A cancelled scan may have stopped short, so nothing that it found may leave the node.
        if !self.is_cancelled() {
            send(&*self.network, self.coordinator, self.attempt, replies);
        }
    }
}

fn send(network: &dyn Network, to: NodeId, attempt: AttemptId, replies: Vec<Reply>) {
    replies.into_iter().for_each(|reply| network.send(to, encode(&Frame::Reply(attempt, reply))));
}

impl Advisor for Advice {
    fn cutoff(&self) -> Option<RankKey> {
        self.line.scan.lock().cutoff().cloned()
    }

    fn report(&self, found: &mut dyn Iterator<Item = (Score, &str)>, done: f32) {
        let replies = self.line.scan.lock().report(found, done, self.basis);
        self.line.send(replies);
    }

    fn is_cancelled(&self) -> bool {
        self.line.is_cancelled()
    }
}

impl Job for Started {
    fn advise(&mut self, cutoff: &RankKey) {
        self.line.scan.lock().advise(cutoff);
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        self.line.cancelled.store(true, Ordering::Release);
        self.task.abort();
    }
}

impl<'a> Shift<'a> {
    fn begin(worker: &'a Worker, line: &'a Line) -> Self {
        worker.running.fetch_add(1, Ordering::Relaxed);
        Self(worker, line)
    }
}

impl Drop for Shift<'_> {
    fn drop(&mut self) {
        let Self(worker, line) = self;
        if !line.is_cancelled() {
            worker.desk.lock().finish(line.coordinator, line.attempt, line.key.shard);
        }
        worker.running.fetch_sub(1, Ordering::Relaxed);
    }
}
