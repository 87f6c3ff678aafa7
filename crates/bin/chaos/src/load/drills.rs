//! Drills: short stories about legal holds, purges of live documents and API keys. Each has a
//! collection of its own with one document, so that the checker can follow it without the reference.
//!
//! A drill judges nothing itself, and stops at the first step that it can't get done.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tideline_api::{CollectionBody, CollectionSettings, NewKey, Secret, WriteResponse};
use tideline_corpus::SeededRng;
use tideline_model::Snapshot;
use tokio::sync::watch::Receiver;
use tokio::time::{Instant, sleep, timeout};

use crate::Load;
use crate::record::{ApiCall, ApiReply};

/// All content of a drill's document has this word, and no request that reads it does.
pub(crate) const CONTENT: &str = "zebrafinch";
/// The attribute that hides the document from a drill's key.
pub(crate) const MARK: &str = "privileged";
const DOCUMENT: &str = "memo";
const CLERKS: u64 = 4;
/// Each clerk keeps this many collections, so that a refused request has time to take effect after all.
const KEPT_DRILLS: usize = 4;
const HOLDS_OF_A_DRILL: usize = 12;
const PAUSE: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_HEAD_START_MS: u64 = 6;

impl Load {
    /// Runs drills until the load ends, if it has a root key. Returns those whose collections are left.
    pub(crate) async fn keep_drilling(&self, ended: Receiver<()>) -> Vec<Drill<'_>> {
        let clerks = (0..CLERKS).filter(|_| self.options.root_key.is_some());
        join_all(clerks.map(|clerk| self.clerk(clerk, ended.clone()))).await.into_iter().flatten().collect()
    }

    async fn clerk(&self, clerk: u64, mut ended: Receiver<()>) -> VecDeque<Drill<'_>> {
        let mut kept = VecDeque::new();
        let mut number = 0;
        while timeout(PAUSE, ended.changed()).await.is_err() {
            number += 1;
            let name = format!("{}-drill-{clerk}-{number}", self.collections[0].name);
            let rng = SeededRng::new(&[self.seed, clerk, number]);
            let mut drill = Drill { load: self, name, rng, patience: PATIENCE };
            if let Some(written) = drill.open().await {
                match drill.rng.below(4) {
                    0 => drill.purge_beside_a_patch(written).await,
                    1 => drill.hide_from_a_key(written).await,
                    _ => drill.destroy_under_holds().await,
                };
                kept.push_back(drill);
            }
            if kept.len() > KEPT_DRILLS
                && let Some(oldest) = kept.pop_front()
            {
                oldest.close(PATIENCE).await;
            }
        }
        kept
    }
}

/// One drill. Its collection and its API key bear its name.
pub(crate) struct Drill<'a> {
    load: &'a Load,
    name: String,
    rng: SeededRng,
    /// For how long a step is tried again.
    patience: Duration,
}

impl<'a> Drill<'a> {
    /// Creates the collection, and returns the number of the document's write.
    async fn open(&mut self) -> Option<Snapshot> {
        let settings = body(json!({"shards": 1, "attributes": {MARK: "boolean", "note": "keyword"}}));
        let settings = CollectionSettings { replicas: self.load.options.replicas, ..settings };
        self.insist::<Value>(ApiCall::Create { collection: self.name.clone(), settings }).await?;
        let upsert = json!({"upsert": [{"id": DOCUMENT, "text": CONTENT}], "idempotency_key": "upsert"});
        self.insist(self.write(upsert)).await.map(|WriteResponse { snapshot }| snapshot)
    }

    /// Reads the document and its history once more, and drops the collection.
    pub async fn close(mut self, patience: Duration) -> Option<()> {
        self.patience = patience;
        self.insist::<Value>(self.fetch(None)).await;
        self.read_history().await;
        self.insist::<Value>(ApiCall::Drop { collection: self.name.clone() }).await.map(drop)
    }

    /// Purges the document while it is live and being patched, and then looks for its content.
    async fn purge_beside_a_patch(&mut self, written: Snapshot) -> Option<()> {
        let set = json!({"note": CONTENT});
        let patch = if self.rng.percent(50) {
            self.write(json!({"patch": [{"id": DOCUMENT, "set": set}]}))
        } else {
            let body = body(json!({"filter": {"and": []}, "set": set}));
            ApiCall::Patch { collection: self.name.clone(), body }
        };
        self.race(self.purge(), patch).await;
        self.read(None, written).await;
        self.read_history().await
    }

    /// Again and again places a hold, asks for a purge or a drop, and releases the hold. A copy of
    /// the refused request may still be on its way then.
    async fn destroy_under_holds(&mut self) -> Option<()> {
        for round in 0..HOLDS_OF_A_DRILL {
            let (collection, label) = (self.name.clone(), format!("hold-{round}"));
            let hold = ApiCall::Hold { collection: collection.clone(), label: label.clone() };
            let release = ApiCall::Release { collection: collection.clone(), label };
            let destroy = if self.rng.percent(50) { self.purge() } else { ApiCall::Drop { collection } };
            self.insist::<Value>(hold).await?;
            // A race that the purge or drop wins would hide what an earlier, refused one has done.
            if round + 1 == HOLDS_OF_A_DRILL {
                self.race(destroy, release.clone()).await;
            } else {
                self.send(None, destroy).await;
            }
            self.insist::<Value>(release).await?;
            self.insist::<Value>(self.fetch(None)).await?;
        }
        Some(())
    }

    /// Uses a read key with a filter: at first, once the document is hidden from it, and once it is revoked.
    async fn hide_from_a_key(&mut self, written: Snapshot) -> Option<()> {
        let filter = json!({"not": {"eq": {MARK: true}}});
        let settings = body(json!({"role": "read", "collections": [self.name], "filter": filter}));
        let create = ApiCall::CreateKey { name: self.name.clone(), settings };
        // A second try would find the name taken, and not learn the secret.
        let NewKey { secret, .. } = self.send(None, create).await.success()?;
        self.read(Some(&secret), written).await;
        self.send(Some(&secret), self.write(json!({"delete": [DOCUMENT]}))).await;
        let mark = json!({"patch": [{"id": DOCUMENT, "set": {MARK: true}}], "idempotency_key": "mark"});
        self.insist::<Value>(self.write(mark)).await?;
        self.read(Some(&secret), written).await;
        self.insist::<Value>(ApiCall::RevokeKey { name: self.name.clone() }).await?;
        self.read(Some(&secret), written).await;
        Some(())
    }

    /// Fetches and lists the document, at the newest snapshot and at an old one.
    async fn read(&mut self, key: Option<&Secret>, old: Snapshot) {
        for snapshot in [None, Some(old)] {
            let body = body(json!({"snapshot": snapshot, "include": ["text", "attributes"]}));
            self.send(key, ApiCall::Search { collection: self.name.clone(), body }).await;
            self.send(key, self.fetch(snapshot)).await;
        }
    }

    async fn read_history(&mut self) -> Option<()> {
        let described: CollectionBody =
            self.insist(ApiCall::Describe { collection: self.name.clone() }).await?;
        let history = ApiCall::History { collection: self.name.clone(), through: described.snapshot };
        self.insist::<Value>(history).await.map(drop)
    }

    /// Sends two requests, the second up to a few milliseconds after the first.
    async fn race(&mut self, first: ApiCall, second: ApiCall) {
        let head_start = Duration::from_millis(self.rng.below(MAX_HEAD_START_MS));
        let (first, second) = (self.send(None, first), self.send(None, second));
        tokio::join!(first, async {
            sleep(head_start).await;
            second.await
        });
    }

    /// Tries one node after another until one gives a final answer. Returns that if it is a success.
    async fn insist<T: DeserializeOwned>(&mut self, call: ApiCall) -> Option<T> {
        let deadline = Instant::now() + self.patience;
        loop {
            let reply = self.send(None, call.clone()).await;
            if reply.is_final() || Instant::now() > deadline {
                return reply.success();
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn fetch(&self, snapshot: Option<Snapshot>) -> ApiCall {
        ApiCall::Fetch { collection: self.name.clone(), id: DOCUMENT.into(), snapshot }
    }

    fn purge(&self) -> ApiCall {
        ApiCall::Purge { collection: self.name.clone(), id: DOCUMENT.into() }
    }

    fn write(&self, write: Value) -> ApiCall {
        ApiCall::Write { collection: self.name.clone(), body: body(write) }
    }

    /// Sends a request to a random node. The future doesn't borrow the drill, so that two can race.
    fn send(&mut self, key: Option<&Secret>, call: ApiCall) -> impl Future<Output = ApiReply> + use<'a> {
        let caller = &self.load.caller;
        let node = self.rng.below(caller.nodes() as u64) as usize;
        caller.call(node, ApiCall::InDrill { drill: self.name.clone(), key: key.cloned(), call: call.into() })
    }
}

fn body<T: DeserializeOwned>(json: Value) -> T {
    serde_json::from_value(json).expect("a drill's requests are well-formed")
}
