//! The clients. Errands start on a timer, whether or not earlier ones have ended, and each request
//! goes to a node picked blindly: dead, paused and rejoining nodes get their share.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tideline_api::{CollectionBody, CollectionSettings, SearchOptions, SearchRequest, WriteRequest};
use tideline_archive::Archive;
use tideline_corpus::{Adversary, Dice, Limits};
use tideline_model::{Change, DocId, ErrorCode, Search, Snapshot, Write};
use tokio::time::{MissedTickBehavior, interval};

use crate::audit;
use crate::burst::witness;
use crate::caller::Caller;
use crate::client::{Client, listing_at};
use crate::record::{Entry, Request};
use crate::watch::watch;

/// Past this, errands are skipped until some have ended.
const MAX_ERRANDS: usize = 2_000;
pub(crate) const BULK_CHANGES: usize = 600;
pub(crate) const DEEP_K: u32 = 10_000;
const FAR_FUTURE: Snapshot = Snapshot(1 << 50);

/// Each collection's limits, shards and share of the errands: one where writes collide all the
/// time, one spread thin, one with bulk writes and answers of 10,000 hits and more, and one with purges.
const COLLECTIONS: [(Limits, u32, u32); 4] = [
    (Limits::SMALL, 3, 5),
    (Limits { ids: 500, changes_per_write: 24, enormous_words: 2_000 }, 12, 5),
    (Limits { ids: 20_000, changes_per_write: 300, enormous_words: 200 }, 7, 1),
    (Limits { ids: 100, ..Limits::SMALL }, 4, 1),
];
/// Patches by filter go to these. The checker keeps a whole version for each document that one chooses.
const PATCHED: [usize; 3] = [0, 0, 1];
const LARGE: usize = 2;
const PURGED: usize = 3;

#[derive(Clone, Copy)]
enum Errand {
    Write,
    WriteInBurst,
    Patch,
    PatchByFilter,
    Search,
    SearchThePast,
    SearchInHaste,
    SearchAndCancel,
    SearchTheFuture,
    Report,
    Fetch,
    DropAndRemake,
    AddAttributes,
    AskIfReady,
    LoadInBulk,
    SearchDeep,
    PurgeDuringReruns,
}

const ERRANDS: [(Errand, u32); 17] = [
    (Errand::Write, 100),
    (Errand::WriteInBurst, 4),
    (Errand::Patch, 25),
    (Errand::PatchByFilter, 4),
    (Errand::Search, 200),
    (Errand::SearchThePast, 80),
    (Errand::SearchInHaste, 30),
    (Errand::SearchAndCancel, 30),
    (Errand::SearchTheFuture, 4),
    (Errand::Report, 20),
    (Errand::Fetch, 30),
    (Errand::DropAndRemake, 1),
    (Errand::AddAttributes, 2),
    (Errand::AskIfReady, 25),
    (Errand::LoadInBulk, 1),
    (Errand::SearchDeep, 8),
    (Errand::PurgeDuringReruns, 2),
];

pub struct Load {
    pub(crate) caller: Caller,
    pub(crate) collections: Vec<Collection>,
    pub(crate) archive: Archive,
    pub(crate) seed: u64,
}

pub(crate) struct Collection {
    pub name: String,
    pub adversary: Mutex<Adversary>,
    /// Its creation, and its acknowledged writes.
    pub snapshots: Mutex<Vec<Snapshot>>,
    /// The first few witnesses that were acknowledged. Nothing deletes them, so they can always be patched.
    pub patchable: Mutex<Vec<DocId>>,
    /// Writes to send again in the audit: all that are in doubt, and a few that were acknowledged.
    pub to_repeat: Mutex<Vec<Request>>,
    /// A few receipts from all through the run, to rerun in the audit: those that drew the lowest lots.
    pub to_rerun: Mutex<BTreeMap<u64, Request>>,
}

impl Load {
    /// Begins a record and an archive beside it, and makes collections of its own on the cluster.
    pub async fn prepare(urls: &[String], seed: u64, record: &Path) -> Result<Self> {
        let caller = Caller::new(urls, record)?;
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let archive = Archive::create(&record.with_extension("archive").to_string_lossy())?;
        let names: Vec<_> = (0..COLLECTIONS.len()).map(|n| format!("chaos-{seed}-{unix_ms}-{n}")).collect();
        caller.note(Entry::Began { urls: urls.to_vec(), collections: names.clone(), unix_ms }).await;
        let mut collections = Vec::new();
        for (name, (limits, shards, _)) in names.into_iter().zip(COLLECTIONS) {
            let adversary = Adversary::with_limits(Dice::new(&[seed, limits.ids]).roll(), limits);
            let settings = CollectionSettings::new(adversary.schema().clone(), Some(shards), None);
            let reply = caller.call(0, Request::Create { collection: name.clone(), settings }).await;
            let snapshots = Vec::from_iter(reply.success::<CollectionBody>().map(|made| made.snapshot));
            ensure!(!snapshots.is_empty(), "can't create {name}: {reply:?}");
            let (adversary, snapshots) = (Mutex::new(adversary), Mutex::new(snapshots));
            let (patchable, to_repeat, to_rerun) = Default::default();
            collections.push(Collection { name, adversary, snapshots, patchable, to_repeat, to_rerun });
        }
        Ok(Self { caller, collections, archive, seed })
    }

    /// Starts `rate` errands a second until `healed` ends, which must be after the last fault has.
    /// Then it audits the cluster and closes the record.
    pub async fn run(self, rate: u32, healed: impl Future<Output = ()>) -> Result<()> {
        let (load, (end, ended)) = (Arc::new(self), tokio::sync::watch::channel(()));
        let archivist = load.clone();
        // A task of its own, since it compresses.
        let archivist = tokio::spawn(async move { archivist.keep_backing_up(ended).await });
        tokio::select! {
            () = load.run_errands(rate, healed) => drop(end),
            _ = join_all((0..load.caller.nodes()).map(|node| watch(&load.caller, node))) => {}
        }
        archivist.await?;
        audit::run(&load).await;
        Arc::into_inner(load).expect("the archivist has ended").caller.finish().await
    }

    async fn run_errands(&self, rate: u32, healed: impl Future<Output = ()>) {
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
    }

    async fn errand(&self, number: u64) {
        let mut dice = Dice::new(&[self.seed, number]);
        let shares: Vec<_> = self.collections.iter().zip(COLLECTIONS.map(|(_, _, share)| share)).collect();
        let (collection, errand) = (dice.weighted(&shares), dice.weighted(&ERRANDS));
        let collection = match errand {
            Errand::LoadInBulk | Errand::SearchDeep => &self.collections[LARGE],
            Errand::PatchByFilter => &self.collections[*dice.pick(&PATCHED)],
            Errand::PurgeDuringReruns => &self.collections[PURGED],
            _ => collection,
        };
        let mut client = Client { caller: &self.caller, collection, dice, label: format!("e{number}") };
        match errand {
            Errand::Write => client.write().await,
            Errand::WriteInBurst => _ = client.write_in_burst().await,
            Errand::Patch => client.patch().await,
            Errand::PatchByFilter => client.patch_by_filter().await,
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
            Errand::Report => client.report().await,
            Errand::Fetch => client.fetch().await,
            Errand::DropAndRemake => client.drop_and_remake().await,
            Errand::AddAttributes => client.add_attributes().await,
            Errand::AskIfReady => drop(self.caller.call(client.node(), Request::Ready).await),
            Errand::LoadInBulk => client.load_in_bulk().await,
            Errand::SearchDeep => client.search_deep().await,
            Errand::PurgeDuringReruns => _ = client.purge_during_reruns().await,
        }
    }
}

impl Collection {
    /// Besides what the adversary changes, each write adds a [`witness`].
    pub fn write(&self, key: &str) -> Request {
        self.write_at_least(1, key)
    }

    pub fn bulk_write(&self, key: &str) -> Request {
        self.write_at_least(BULK_CHANGES, key)
    }

    fn write_at_least(&self, size: usize, key: &str) -> Request {
        let mut changes = BTreeMap::new();
        while changes.len() < size {
            let more = self.adversary.lock().write().changes;
            changes.extend(more.into_iter().map(|change| (change.id().clone(), change)));
        }
        self.witnessed(changes.into_values().collect(), key)
    }

    pub fn witnessed(&self, mut changes: Vec<Change>, key: &str) -> Request {
        changes.push(witness(key));
        self.keyed(changes, key)
    }

    pub fn search(&self, search: &Search, options: &SearchOptions) -> Request {
        Request::Search { collection: self.name.clone(), body: SearchRequest::new(search, options) }
    }

    pub fn keyed(&self, changes: Vec<Change>, key: &str) -> Request {
        let body = WriteRequest::new(Write { changes }, Some(key.to_owned()));
        Request::Write { collection: self.name.clone(), body }
    }
}
