//! The load of a fault test. Actions start on a timer, whether or not earlier ones have finished.
//! Each request goes to a random node, so dead, paused and rejoining nodes get their share.

mod actions;
mod audit;
mod backups;
mod burst;
pub(crate) mod drills;
mod races;
mod splits;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tideline_api::{CollectionBody, CollectionSettings, SearchOptions, SearchRequest, Secret, WriteRequest};
use tideline_archive::Archive;
use tideline_corpus::{Adversary, Limits, SeededRng};
use tideline_model::{Change, DocId, ErrorCode, Search, Snapshot, Write};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::actions::{VirtualUser, listing_at};
use self::burst::marker;
use crate::record::{ApiCall, RecordEntry};
use crate::recording_client::RecordingClient;
use crate::watch::watch;

const CREATION_PATIENCE: Duration = Duration::from_secs(60);

/// With this many actions in progress, new ones are skipped.
const MAX_ACTIONS: usize = 2_000;
pub(crate) const BULK_CHANGES: usize = 600;
pub(crate) const DEEP_K: u32 = 10_000;
const FAR_FUTURE: Snapshot = Snapshot(1 << 50);

/// Each collection's limits, number of shards and share of the actions. In the first, writes
/// collide all the time. The second has few documents on many shards. The third gets bulk writes
/// and searches for 10,000 hits or more, and the fourth gets purges.
const COLLECTIONS: [(Limits, u32, u32); 4] = [
    (Limits::SMALL, 3, 5),
    (Limits { ids: 500, changes_per_write: 24, enormous_words: 2_000 }, 12, 5),
    (Limits { ids: 20_000, changes_per_write: 300, enormous_words: 200 }, 7, 1),
    (Limits { ids: 100, ..Limits::SMALL }, 4, 1),
];
/// The collections that get patches by filter. They are the small ones, because the checker keeps a
/// whole version of each document that such a patch chooses.
const PATCHED: [usize; 3] = [0, 0, 1];
const LARGE: usize = 2;
const PURGED: usize = 3;

#[derive(Clone, Copy)]
enum Action {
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

const ACTIONS: [(Action, u32); 17] = [
    (Action::Write, 100),
    (Action::WriteInBurst, 4),
    (Action::Patch, 25),
    (Action::PatchByFilter, 4),
    (Action::Search, 200),
    (Action::SearchThePast, 80),
    (Action::SearchInHaste, 30),
    (Action::SearchAndCancel, 30),
    (Action::SearchTheFuture, 4),
    (Action::Report, 20),
    (Action::Fetch, 30),
    (Action::DropAndRemake, 1),
    (Action::AddAttributes, 2),
    (Action::AskIfReady, 25),
    (Action::LoadInBulk, 1),
    (Action::SearchDeep, 8),
    (Action::PurgeDuringReruns, 2),
];

/// What a load does beyond the usual. By default that is nothing.
#[derive(Default)]
pub struct LoadOptions {
    /// The root key of a cluster that requires keys. With it, the load includes drills.
    pub root_key: Option<Secret>,
    /// The replicas of each collection that holds documents, instead of the cluster's default.
    pub replicas: Option<u32>,
    /// Whether the load goes on after the faults, until every node serves again.
    pub outlasts_faults: bool,
    /// Whether the load includes races of conditional writes.
    pub races: bool,
    /// Whether the collections are split during the load.
    pub splits: bool,
}

/// The state that all virtual users of a run share.
pub struct Load {
    pub(crate) caller: RecordingClient,
    pub(crate) collections: Vec<Collection>,
    pub(crate) archive: Archive,
    pub(crate) seed: u64,
    pub(crate) options: LoadOptions,
}

/// A collection under test, and what the load remembers about it.
pub(crate) struct Collection {
    pub name: String,
    pub adversary: Mutex<Adversary>,
    /// The snapshots of the collection's creation and of its acknowledged writes.
    pub snapshots: Mutex<Vec<Snapshot>>,
    /// The first few marker documents that were acknowledged. Nothing deletes them, so they can
    /// always be patched.
    pub patchable: Mutex<Vec<DocId>>,
    /// The writes that the audit sends again: all whose outcome is unknown, and a few that were
    /// acknowledged.
    pub to_repeat: Mutex<Vec<ApiCall>>,
    /// A uniform sample of the run's receipts, for the audit to rerun. Each receipt draws a random
    /// key, and those with the lowest keys are kept.
    pub to_rerun: Mutex<BTreeMap<u64, ApiCall>>,
}

impl Load {
    /// Creates the record, an archive beside it, and the run's own collections on the cluster.
    pub async fn prepare(urls: &[String], seed: u64, record: &Path, options: LoadOptions) -> Result<Self> {
        let caller = RecordingClient::new(urls, options.root_key.clone(), record)?;
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let archive = Archive::create(&record.with_extension("archive").to_string_lossy())?;
        let names: Vec<_> = (0..COLLECTIONS.len()).map(|n| format!("chaos-{seed}-{unix_ms}-{n}")).collect();
        caller.note(RecordEntry::Began { urls: urls.to_vec(), collections: names.clone(), unix_ms }).await;
        let mut collections = Vec::new();
        for (name, (limits, shards, _)) in names.into_iter().zip(COLLECTIONS) {
            let adversary = Adversary::with_limits(SeededRng::new(&[seed, limits.ids]).next_u64(), limits);
            let settings =
                CollectionSettings::new(adversary.schema().clone(), Some(shards), options.replicas);
            let (create, began) = (ApiCall::Create { collection: name.clone(), settings }, Instant::now());
            let mut reply = caller.call(0, create.clone()).await;
            // A crowded machine can cost a new cluster its leader before any fault.
            while !reply.is_final() && began.elapsed() < CREATION_PATIENCE {
                sleep(Duration::from_millis(200)).await;
                reply = caller.call(0, create.clone()).await;
            }
            let snapshots = Vec::from_iter(reply.success::<CollectionBody>().map(|made| made.snapshot));
            ensure!(!snapshots.is_empty(), "can't create {name}: {reply:?}");
            let adversary = Mutex::new(adversary);
            let snapshots = Mutex::new(snapshots);
            let (patchable, to_repeat, to_rerun) = Default::default();
            collections.push(Collection { name, adversary, snapshots, patchable, to_repeat, to_rerun });
        }
        Ok(Self { caller, collections, archive, seed, options })
    }

    pub fn collection_names(&self) -> Vec<String> {
        self.collections.iter().map(|collection| collection.name.clone()).collect()
    }

    /// Starts `rate` actions a second until `healed` resolves, which must be after the last fault
    /// has ended. It then audits the cluster and closes the record.
    pub async fn run(self, rate: u32, healed: impl Future<Output = ()>) -> Result<()> {
        let load = Arc::new(self);
        let (end, ended) = tokio::sync::watch::channel(());
        let drills = load.keep_drilling(ended.clone());
        let races = load.keep_racing(ended.clone());
        let splits = load.keep_splitting(ended.clone());
        let backups = load.clone();
        // Backups run in a task of their own, because compressing would hold up the actions.
        let backups = tokio::spawn(async move { backups.keep_backing_up(ended).await });
        let recovered = async {
            healed.await;
            if load.options.outlasts_faults {
                audit::await_recovery(&load).await;
            }
        };
        let actions = async {
            tokio::select! {
                () = load.run_actions(rate, recovered) => drop(end),
                _ = join_all((0..load.caller.nodes()).map(|node| watch(&load.caller, node))) => {}
            }
        };
        let ((), (), drills, splits) = tokio::join!(actions, races, drills, splits);
        backups.await?;
        audit::run(&load, drills).await;
        Arc::into_inner(load).expect("the archivist has ended").caller.finish().await.and(splits)
    }

    async fn run_actions(&self, rate: u32, healed: impl Future<Output = ()>) {
        let mut ticks = interval(Duration::from_secs(1) / rate);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut actions = FuturesUnordered::new();
        let mut healed = std::pin::pin!(healed);
        for number in 0.. {
            tokio::select! {
                () = &mut healed => break,
                _ = ticks.tick(), if actions.len() < MAX_ACTIONS => actions.push(self.action(number)),
                Some(()) = actions.next() => {}
            }
        }
        actions.count().await;
    }

    async fn action(&self, number: u64) {
        let mut rng = SeededRng::new(&[self.seed, number]);
        let shares: Vec<_> = self.collections.iter().zip(COLLECTIONS.map(|(_, _, share)| share)).collect();
        let collection = rng.weighted(&shares);
        let action = rng.weighted(&ACTIONS);
        let collection = match action {
            Action::LoadInBulk | Action::SearchDeep => &self.collections[LARGE],
            Action::PatchByFilter => &self.collections[*rng.pick(&PATCHED)],
            Action::PurgeDuringReruns => &self.collections[PURGED],
            _ => collection,
        };
        let mut client = VirtualUser { caller: &self.caller, collection, rng, label: format!("e{number}") };
        match action {
            Action::Write => client.write().await,
            Action::WriteInBurst => _ = client.write_in_burst().await,
            Action::Patch => client.patch().await,
            Action::PatchByFilter => client.patch_by_filter().await,
            Action::Search => client.search(None, None).await,
            Action::SearchThePast => {
                let snapshot = client.old_snapshot();
                client.search(Some(snapshot), None).await;
            }
            Action::SearchInHaste => {
                let timeout = Duration::from_millis(1 + client.rng.below(8));
                client.search(None, Some(timeout)).await;
            }
            Action::SearchAndCancel => client.search_and_cancel().await,
            Action::SearchTheFuture => {
                let request = listing_at(&collection.name, FAR_FUTURE);
                self.caller.call_expecting_error(client.node(), request, ErrorCode::InvalidRequest).await;
            }
            Action::Report => client.report().await,
            Action::Fetch => client.fetch().await,
            Action::DropAndRemake => client.drop_and_remake().await,
            Action::AddAttributes => client.add_attributes().await,
            Action::AskIfReady => drop(self.caller.call(client.node(), ApiCall::Ready).await),
            Action::LoadInBulk => client.load_in_bulk().await,
            Action::SearchDeep => client.search_deep().await,
            Action::PurgeDuringReruns => _ = client.purge_during_reruns().await,
        }
    }
}

impl Collection {
    /// A random write. It also adds a [`marker`] document.
    pub fn write(&self, key: &str) -> ApiCall {
        self.write_at_least(1, key)
    }

    pub fn bulk_write(&self, key: &str) -> ApiCall {
        self.write_at_least(BULK_CHANGES, key)
    }

    fn write_at_least(&self, size: usize, key: &str) -> ApiCall {
        let mut changes = BTreeMap::new();
        while changes.len() < size {
            let more = self.adversary.lock().write().changes;
            changes.extend(more.into_iter().map(|change| (change.id().clone(), change)));
        }
        self.with_marker(changes.into_values().collect(), key)
    }

    pub fn with_marker(&self, mut changes: Vec<Change>, key: &str) -> ApiCall {
        changes.push(marker(key));
        self.keyed(changes, key)
    }

    pub fn search(&self, search: &Search, options: &SearchOptions) -> ApiCall {
        ApiCall::Search { collection: self.name.clone(), body: SearchRequest::new(search, options) }
    }

    pub fn keyed(&self, changes: Vec<Change>, key: &str) -> ApiCall {
        let body = WriteRequest::new(Write::new(changes), Some(key.to_owned()));
        ApiCall::Write { collection: self.name.clone(), body }
    }
}
