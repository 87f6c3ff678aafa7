//! The clients. Errands start on a timer, whether or not earlier ones have ended, and each request
//! goes to a node picked blindly: dead, paused and rejoining nodes get their share.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tideline_api::{
    CollectionBody, CollectionSettings, SearchOptions, SearchRequest, SearchResponse, WriteRequest,
    WriteResponse,
};
use tideline_corpus::{Adversary, Dice, Limits};
use tideline_model::{Change, DocId, Document, ErrorCode, Ranking, Search, Snapshot, Write};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::audit;
use crate::caller::Caller;
use crate::record::{Entry, Request};

/// Past this, errands are skipped until some have ended.
const MAX_ERRANDS: usize = 2_000;
/// A write still in doubt after this many tries is left to the audit.
const WRITE_TRIES: usize = 3;
const MAX_KEPT_RECEIPTS: usize = 16;
const FAR_FUTURE: Snapshot = Snapshot(1 << 50);

/// Each collection's limits, shards and share of the errands: one where writes collide all the
/// time, one spread thin, and one with bulk writes and answers of up to 10,000 hits and more.
const COLLECTIONS: [(Limits, u32, u32); 3] = [
    (Limits::SMALL, 3, 5),
    (Limits { ids: 500, changes_per_write: 24, enormous_words: 2_000 }, 12, 5),
    (Limits { ids: 16_000, changes_per_write: 300, enormous_words: 200 }, 7, 1),
];

#[derive(Clone, Copy)]
enum Errand {
    Write,
    Search,
    SearchThePast,
    SearchInHaste,
    SearchAndCancel,
    SearchTheFuture,
    Fetch,
    DropAndRemake,
    AskIfReady,
}

const ERRANDS: [(Errand, u32); 9] = [
    (Errand::Write, 100),
    (Errand::Search, 200),
    (Errand::SearchThePast, 80),
    (Errand::SearchInHaste, 30),
    (Errand::SearchAndCancel, 30),
    (Errand::SearchTheFuture, 4),
    (Errand::Fetch, 30),
    (Errand::DropAndRemake, 1),
    (Errand::AskIfReady, 25),
];

pub struct Load {
    pub(crate) caller: Caller,
    pub(crate) collections: Vec<Collection>,
    seed: u64,
}

pub(crate) struct Collection {
    pub name: String,
    adversary: Mutex<Adversary>,
    /// Its creation, and its acknowledged writes.
    snapshots: Mutex<Vec<Snapshot>>,
    /// Writes to send again in the audit: all that are in doubt, and a few that were acknowledged.
    pub to_repeat: Mutex<Vec<Request>>,
    /// A few receipts from all through the run, to rerun in the audit: those that drew the lowest lots.
    pub to_rerun: Mutex<BTreeMap<u64, Request>>,
}

impl Load {
    /// Begins a record, and makes collections of its own on the cluster.
    pub async fn prepare(urls: &[String], seed: u64, record: &Path) -> Result<Self> {
        let caller = Caller::new(urls, record)?;
        let run = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let names: Vec<_> = (0..COLLECTIONS.len()).map(|n| format!("chaos-{seed}-{run}-{n}")).collect();
        caller.note(Entry::Began { urls: urls.to_vec(), collections: names.clone() }).await;
        let mut collections = Vec::new();
        for (name, (limits, shards, _)) in names.into_iter().zip(COLLECTIONS) {
            let adversary = Adversary::with_limits(Dice::new(&[seed, limits.ids]).roll(), limits);
            let settings = CollectionSettings::new(adversary.schema().clone(), Some(shards), None);
            let reply = caller.call(0, Request::Create { collection: name.clone(), settings }).await;
            let snapshots = Vec::from_iter(reply.success::<CollectionBody>().map(|made| made.snapshot));
            ensure!(!snapshots.is_empty(), "can't create {name}: {reply:?}");
            let (adversary, snapshots) = (Mutex::new(adversary), Mutex::new(snapshots));
            let (to_repeat, to_rerun) = Default::default();
            collections.push(Collection { name, adversary, snapshots, to_repeat, to_rerun });
        }
        Ok(Self { caller, collections, seed })
    }

    /// Starts `rate` errands a second until `healed` ends, which must be after the last fault has.
    /// Then it audits the cluster and closes the record.
    pub async fn run(self, rate: u32, healed: impl Future<Output = ()>) -> Result<()> {
        let mut ticks = interval(Duration::from_secs(1) / rate);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut errands, mut healed) = (FuturesUnordered::new(), std::pin::pin!(healed));
        for number in 0.. {
            tokio::select! {
                () = &mut healed => break,
                _ = ticks.tick(), if errands.len() < MAX_ERRANDS => errands.push(self.errand(number)),
                Some(()) = errands.next() => {}
            }
        }
        errands.count().await;
        audit::run(&self).await;
        self.caller.finish().await
    }

    async fn errand(&self, number: u64) {
        let mut dice = Dice::new(&[self.seed, number]);
        let shares: Vec<_> = self.collections.iter().zip(COLLECTIONS.map(|(_, _, share)| share)).collect();
        let (collection, errand) = (dice.weighted(&shares), dice.weighted(&ERRANDS));
        let mut client = Client { caller: &self.caller, collection, dice, label: format!("e{number}") };
        match errand {
            Errand::Write => client.write().await,
            Errand::Search => client.search(None, None).await,
            Errand::SearchThePast => {
                let snapshot = client.old_snapshot();
                client.search(Some(snapshot), None).await;
            }
            Errand::SearchInHaste => {
                let timeout = Duration::from_millis(1 + client.dice.below(8));
                client.search(None, Some(timeout)).await;
            }
            Errand::SearchAndCancel => client.search_and_cancel().await,
            Errand::SearchTheFuture => {
                let request = listing_at(&collection.name, FAR_FUTURE);
                self.caller.provoke(client.node(), request, ErrorCode::InvalidRequest).await;
            }
            Errand::Fetch => client.fetch().await,
            Errand::DropAndRemake => client.drop_and_remake().await,
            Errand::AskIfReady => drop(self.caller.call(client.node(), Request::Ready).await),
        }
    }
}

impl Collection {
    /// Besides what the adversary changes, each write adds a *witness*: a document named `key`
    /// that nothing overwrites. So a lost write shows for ever, and so does a refused one that
    /// took effect.
    pub fn write(&self, key: &str) -> Request {
        let mut write = self.adversary.lock().write();
        write.changes.push(Change::Upsert(Document { id: key.into(), ..Document::default() }));
        self.keyed(write, key)
    }

    pub fn search(&self, search: &Search, options: &SearchOptions) -> Request {
        Request::Search { collection: self.name.clone(), body: SearchRequest::new(search, options) }
    }

    fn keyed(&self, write: Write, key: &str) -> Request {
        Request::Write { collection: self.name.clone(), body: WriteRequest::new(write, Some(key.to_owned())) }
    }
}

/// The client of one errand.
struct Client<'a> {
    caller: &'a Caller,
    collection: &'a Collection,
    dice: Dice,
    /// Unique in the run.
    label: String,
}

impl Client<'_> {
    async fn write(&mut self) {
        let request = self.collection.write(&self.label);
        let mut in_doubt = false;
        for _ in 0..=self.dice.below(WRITE_TRIES as u64) {
            let reply = self.caller.call(self.node(), request.clone()).await;
            if let Some(WriteResponse { snapshot }) = reply.success() {
                self.collection.snapshots.lock().push(snapshot);
                return self.follow_up(request).await;
            }
            in_doubt |= !reply.rules_out_effect();
        }
        if in_doubt {
            self.collection.to_repeat.lock().push(request);
        }
    }

    /// The moment after an acknowledgement is when another node is likeliest not to know of it.
    async fn follow_up(&mut self, acknowledged: Request) {
        let (node, collection) = (self.node(), self.collection.name.clone());
        match self.dice.below(100) {
            0..40 => self.search(None, None).await,
            40..80 => {
                let witness = Request::Fetch { collection, id: self.label.as_str().into(), snapshot: None };
                self.caller.call(node, witness).await;
            }
            80..94 => drop(self.caller.call(node, acknowledged).await),
            94..99 => {
                let other = Write { changes: vec![Change::Delete(self.label.as_str().into())] };
                self.caller
                    .provoke(node, self.collection.keyed(other, &self.label), ErrorCode::Conflict)
                    .await;
            }
            _ => self.collection.to_repeat.lock().push(acknowledged),
        }
    }

    async fn search(&mut self, snapshot: Option<Snapshot>, timeout: Option<Duration>) {
        let mut search = Search { snapshot, ..self.collection.adversary.lock().search() };
        let request = self.collection.search(&search, &SearchOptions { timeout, ..Default::default() });
        let reply = self.caller.call(self.node(), request).await;
        if self.dice.percent(4)
            && let Some(answer) = reply.success::<SearchResponse>()
        {
            search.snapshot = Some(answer.snapshot);
            let original = SearchRequest::new(&search, &SearchOptions::default());
            let rerun = Request::Rerun { receipt: Box::new(answer.receipt), original };
            self.caller.call(self.node(), rerun.clone()).await;
            let mut kept = self.collection.to_rerun.lock();
            kept.insert(self.dice.roll(), rerun);
            if kept.len() > MAX_KEPT_RECEIPTS {
                kept.pop_last();
            }
        }
    }

    async fn search_and_cancel(&mut self) {
        let request_id = format!("{}-{}", self.collection.name, self.label);
        let options = SearchOptions { request_id: Some(request_id.clone()), ..Default::default() };
        let request = self.collection.search(&self.collection.adversary.lock().search(), &options);
        let (asked, told, delay) = (self.node(), self.node(), Duration::from_millis(self.dice.below(4)));
        tokio::join!(self.caller.call(asked, request), async {
            sleep(delay).await;
            self.caller.call(told, Request::Cancel { request_id }).await
        });
    }

    async fn fetch(&mut self) {
        let id: DocId = self.collection.adversary.lock().id();
        let snapshot = self.dice.percent(50).then(|| self.old_snapshot());
        let request = Request::Fetch { collection: self.collection.name.clone(), id, snapshot };
        self.caller.call(self.node(), request).await;
    }

    /// It stops at the first step that fails, since that step might still take effect later.
    async fn drop_and_remake(&mut self) {
        let (caller, collection) = (self.caller, format!("{}-{}", self.collection.name, self.label));
        let settings = CollectionSettings { shards: Some(1), ..Default::default() };
        let create = Request::Create { collection: collection.clone(), settings };
        let describe = Request::Describe { collection: collection.clone() };
        let remove = Request::Drop { collection: collection.clone() };
        if let Some(first) = caller.call(self.node(), create.clone()).await.success::<CollectionBody>() {
            caller.call(self.node(), describe.clone()).await;
            if !caller.call(self.node(), remove.clone()).await.is_success() {
                return;
            }
            caller.provoke(self.node(), describe, ErrorCode::NotFound).await;
            if caller.call(self.node(), create).await.is_success() {
                let request = listing_at(&collection, first.snapshot);
                caller.provoke(self.node(), request, ErrorCode::SnapshotPurged).await;
                caller.call(self.node(), remove).await;
            }
        }
    }

    fn old_snapshot(&mut self) -> Snapshot {
        *self.dice.pick(&self.collection.snapshots.lock())
    }

    fn node(&mut self) -> usize {
        self.dice.below(self.caller.nodes() as u64) as usize
    }
}

fn listing_at(collection: &str, snapshot: Snapshot) -> Request {
    let search = Search { snapshot: Some(snapshot), ..Search::top(1, Ranking::Listing) };
    let body = SearchRequest::new(&search, &SearchOptions::default());
    Request::Search { collection: collection.to_owned(), body }
}
