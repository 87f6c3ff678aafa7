//! The actions of the load. Each is a short sequence of requests by one simulated user.

use std::time::Duration;

use futures::future::join_all;
use tideline_api::{
    AddAttributes, CollectionBody, CollectionSettings, PatchRequest, ReportRequest, RerunResponse,
    SearchOptions, SearchRequest, SearchResponse, UniqueMap, WriteResponse,
};
use tideline_corpus::SeededRng;
use tideline_model::{
    Change, DocId, Document, ErrorCode, Filter, Patch, Query, Ranking, Report, Search, Snapshot,
};
use tokio::time::sleep;

use crate::load::{Collection, DEEP_K};
use crate::record::ApiCall;
use crate::recording_client::RecordingClient;

/// If a write's outcome is still unknown after this many attempts, the audit finds it out.
const WRITE_TRIES: usize = 3;
const MAX_KEPT_RECEIPTS: usize = 16;
/// Only a few marker documents are patched, so that patches of the same document often race.
const PATCHABLE_MARKERS: usize = 8;
const WRITES_OF_A_LOAD: usize = 3;
const RECEIPTS_OF_A_PURGE: usize = 4;
/// The delay between the starts of the reruns that race with a purge.
const RERUN_GAP: Duration = Duration::from_millis(2);

/// Carries out one action on one collection, as a user might.
pub struct VirtualUser<'a> {
    pub caller: &'a RecordingClient,
    pub collection: &'a Collection,
    pub rng: SeededRng,
    /// A name for this action that is unique in the run. It serves as its idempotency key.
    pub label: String,
}

impl VirtualUser<'_> {
    pub async fn write(&mut self) {
        let request = self.collection.write(&self.label);
        if self.send(request.clone()).await.is_some() {
            self.offer_marker();
            self.follow_up(request).await;
        }
    }

    fn offer_marker(&self) {
        let mut patchable = self.collection.patchable.lock();
        if patchable.len() < PATCHABLE_MARKERS {
            patchable.push(self.label.as_str().into());
        }
    }

    /// Patches either a document that other users patch too, or one that they replace and delete.
    /// Like every write, it also adds a marker document.
    pub async fn patch(&mut self) {
        let patchable = self.collection.patchable.lock().clone();
        if patchable.is_empty() {
            return;
        }
        let id = match self.rng.percent(70) {
            true => self.rng.pick(&patchable).clone(),
            false => self.collection.adversary.lock().id(),
        };
        let patch = Change::Patch(Patch::new(id.clone(), self.collection.adversary.lock().edit()));
        let request = self.collection.with_marker(vec![patch], &self.label);
        if self.send(request.clone()).await.is_some() {
            self.fetch_newest(id).await;
            self.follow_up(request).await;
        }
    }

    pub async fn patch_by_filter(&mut self) {
        let mut body = {
            let mut adversary = self.collection.adversary.lock();
            // This leaves out the marker documents, whose number grows throughout the run.
            let filter = Filter::And(vec![Filter::Exists("subject".to_owned()), adversary.filter()]);
            let scope = adversary.scope().map(|scope| scope.value.into());
            PatchRequest { scope, ..PatchRequest::new((&filter).into(), &adversary.edit()) }
        };
        let newest = self.collection.snapshots.lock().iter().copied().max();
        body.snapshot = if self.rng.percent(50) { newest } else { Some(self.old_snapshot()) };
        body.idempotency_key = Some(self.label.clone());
        let request = ApiCall::Patch { collection: self.collection.name.clone(), body };
        if self.send(request.clone()).await.is_some() {
            self.caller.call(self.node(), request).await;
            self.search(None, None).await;
        }
    }

    /// Adds attributes and writes straight afterwards, which is when another node is most likely
    /// not to know of them yet.
    pub async fn add_attributes(&mut self) {
        let attributes = self.collection.adversary.lock().attributes_to_add();
        let body = AddAttributes { attributes: UniqueMap(attributes.clone()) };
        let request = ApiCall::AddAttributes { collection: self.collection.name.clone(), body };
        if self.caller.call(self.node(), request).await.is_success() {
            self.collection.adversary.lock().add_attributes(&attributes);
            self.write().await;
        }
    }

    pub async fn load_in_bulk(&mut self) {
        for batch in 0..WRITES_OF_A_LOAD {
            self.send(self.collection.bulk_write(&format!("{}-{batch}", self.label))).await;
        }
    }

    pub async fn send(&mut self, request: ApiCall) -> Option<Snapshot> {
        let node = self.node();
        self.send_first_to(node, request).await
    }

    pub async fn send_first_to(&mut self, mut node: usize, request: ApiCall) -> Option<Snapshot> {
        let mut in_doubt = false;
        for _ in 0..=self.rng.below(WRITE_TRIES as u64) {
            let reply = self.caller.call(node, request.clone()).await;
            if let Some(WriteResponse { snapshot }) = reply.success() {
                self.collection.snapshots.lock().push(snapshot);
                return Some(snapshot);
            }
            in_doubt |= !reply.rules_out_effect();
            node = self.node();
        }
        if in_doubt {
            self.collection.to_repeat.lock().push(request);
        }
        None
    }

    /// Reads or repeats a write right after it was acknowledged, which is when another node is most
    /// likely not to know of it yet.
    async fn follow_up(&mut self, acknowledged: ApiCall) {
        let node = self.node();
        let collection = self.collection.name.clone();
        match self.rng.below(100) {
            0..40 => self.search(None, None).await,
            40..80 => {
                let marker = ApiCall::Fetch { collection, id: self.label.as_str().into(), snapshot: None };
                self.caller.call(node, marker).await;
            }
            80..94 => drop(self.caller.call(node, acknowledged).await),
            94..99 => {
                let other = vec![Change::Delete(self.label.as_str().into())];
                self.caller
                    .call_expecting_error(
                        node,
                        self.collection.keyed(other, &self.label),
                        ErrorCode::Conflict,
                    )
                    .await;
            }
            _ => self.collection.to_repeat.lock().push(acknowledged),
        }
    }

    pub async fn search(&mut self, snapshot: Option<Snapshot>, timeout: Option<Duration>) {
        let search = Search { snapshot, ..self.collection.adversary.lock().any_search() };
        let request = self.collection.search(&search, &SearchOptions { timeout, ..Default::default() });
        let reply = self.caller.call(self.node(), request).await;
        if self.rng.percent(4)
            && let Some(answer) = reply.success::<SearchResponse>()
        {
            let rerun = self.keep_receipt(search, answer);
            self.caller.call(self.node(), rerun).await;
        }
    }

    /// Adds the receipt to the random sample that the audit reruns, and returns the request that
    /// reruns it.
    fn keep_receipt(&mut self, search: Search, answer: SearchResponse) -> ApiCall {
        let search = Search { snapshot: Some(answer.snapshot), ..search };
        let original = SearchRequest::new(&search, &SearchOptions::default());
        let rerun = ApiCall::Rerun { receipt: Box::new(answer.receipt), original };
        let mut kept = self.collection.to_rerun.lock();
        kept.insert(self.rng.next_u64(), rerun.clone());
        if kept.len() > MAX_KEPT_RECEIPTS {
            kept.pop_last();
        }
        rerun
    }

    pub async fn search_deep(&mut self) {
        let mut query = self.collection.adversary.lock().search().query;
        if let Query::Rrf(rrf) = &mut query {
            rrf.window = DEEP_K;
        }
        let search = Search { query, ..Search::top(DEEP_K, Ranking::Listing) };
        self.caller.call(self.node(), self.collection.search(&search, &SearchOptions::default())).await;
    }

    /// Writes and patches a document, collects receipts at a snapshot that shows it, and deletes
    /// it. It then purges the document while those receipts are being rerun.
    pub async fn purge_during_reruns(&mut self) -> Option<()> {
        let caller = self.caller;
        let collection = self.collection;
        let id = DocId::from(format!("{}-secret", self.label));
        let text = collection.adversary.lock().text();
        let scope = collection.adversary.lock().scope();
        let attributes = scope.map(|scope| (scope.attribute, scope.value)).into_iter().collect();
        let secret = Change::Upsert(Document { id: id.clone(), text, attributes, ..Document::default() });
        self.send(collection.keyed(vec![secret], &self.label)).await?;
        let patch = Change::Patch(Patch::new(id.clone(), collection.adversary.lock().edit()));
        let snapshot = Some(self.send(collection.keyed(vec![patch], &format!("{id}-patch"))).await?);
        self.send(collection.keyed(vec![Change::Delete(id.clone())], id.as_str())).await?;
        let mut reads =
            vec![ApiCall::Fetch { collection: collection.name.clone(), id: id.clone(), snapshot }];
        for _ in 0..RECEIPTS_OF_A_PURGE {
            let search = Search { snapshot, ..collection.adversary.lock().any_search() };
            let request = collection.search(&search, &SearchOptions::default());
            if let Some(answer) = caller.call(self.node(), request.clone()).await.success() {
                reads.extend([self.keep_receipt(search, answer), request]);
            }
        }
        let report = Report { snapshot, ..collection.adversary.lock().report() };
        let body = Box::new(ReportRequest::new(&report));
        let request = ApiCall::Report { collection: collection.name.clone(), body };
        if let Some(answer) = caller.call(self.node(), request.clone()).await.success::<RerunResponse>() {
            reads.extend([ApiCall::RerunReport { receipt: Box::new(answer.receipt().clone()) }, request]);
        }
        let purge = caller.call(self.node(), ApiCall::Purge { collection: collection.name.clone(), id });
        tokio::join!(purge, self.stagger(&reads));
        self.stagger(&reads).await;
        Some(())
    }

    async fn stagger(&mut self, requests: &[ApiCall]) {
        let caller = self.caller;
        let calls = requests.iter().zip(0..).map(|(request, turn)| {
            let node = self.node();
            async move {
                sleep(RERUN_GAP * turn).await;
                caller.call(node, request.clone()).await
            }
        });
        join_all(calls).await;
    }

    pub async fn search_and_cancel(&mut self) {
        let request_id = format!("{}-{}", self.collection.name, self.label);
        let options = SearchOptions { request_id: Some(request_id.clone()), ..Default::default() };
        let request = self.collection.search(&self.collection.adversary.lock().search(), &options);
        let asked = self.node();
        let told = self.node();
        let delay = Duration::from_millis(self.rng.below(4));
        tokio::join!(self.caller.call(asked, request), async {
            sleep(delay).await;
            self.caller.call(told, ApiCall::Cancel { request_id }).await
        });
    }

    /// Asks for a report on the newest or an older snapshot, and sometimes reruns it on a random
    /// node.
    pub async fn report(&mut self) {
        let snapshot = self.rng.percent(30).then(|| self.old_snapshot());
        let report = Report { snapshot, ..self.collection.adversary.lock().report() };
        let body = Box::new(ReportRequest::new(&report));
        let reply = self
            .caller
            .call(self.node(), ApiCall::Report { collection: self.collection.name.clone(), body })
            .await;
        if self.rng.percent(20)
            && let Some(answer) = reply.success::<RerunResponse>()
        {
            self.caller
                .call(self.node(), ApiCall::RerunReport { receipt: Box::new(answer.receipt().clone()) })
                .await;
        }
    }

    pub async fn fetch(&mut self) {
        let id: DocId = self.collection.adversary.lock().id();
        let snapshot = self.rng.percent(50).then(|| self.old_snapshot());
        let request = ApiCall::Fetch { collection: self.collection.name.clone(), id, snapshot };
        self.caller.call(self.node(), request).await;
    }

    pub async fn fetch_newest(&mut self, id: DocId) {
        let request = ApiCall::Fetch { collection: self.collection.name.clone(), id, snapshot: None };
        self.caller.call(self.node(), request).await;
    }

    /// Creates a collection, drops it and creates it again. It stops at the first step that fails,
    /// because that step might still take effect later.
    pub async fn drop_and_remake(&mut self) {
        let caller = self.caller;
        let collection = format!("{}-{}", self.collection.name, self.label);
        let settings = CollectionSettings { shards: Some(1), ..Default::default() };
        let create = ApiCall::Create { collection: collection.clone(), settings };
        let describe = ApiCall::Describe { collection: collection.clone() };
        let remove = ApiCall::Drop { collection: collection.clone() };
        if let Some(first) = caller.call(self.node(), create.clone()).await.success::<CollectionBody>() {
            caller.call(self.node(), describe.clone()).await;
            if !caller.call(self.node(), remove.clone()).await.is_success() {
                return;
            }
            caller.call_expecting_error(self.node(), describe, ErrorCode::NotFound).await;
            if caller.call(self.node(), create).await.is_success() {
                let request = listing_at(&collection, first.snapshot);
                caller.call_expecting_error(self.node(), request, ErrorCode::SnapshotPurged).await;
                caller.call(self.node(), remove).await;
            }
        }
    }

    pub fn old_snapshot(&mut self) -> Snapshot {
        *self.rng.pick(&self.collection.snapshots.lock())
    }

    pub fn node(&mut self) -> usize {
        self.rng.below(self.caller.nodes() as u64) as usize
    }
}

/// A cheap search that reads the given snapshot.
pub fn listing_at(collection: &str, snapshot: Snapshot) -> ApiCall {
    let search = Search { snapshot: Some(snapshot), ..Search::top(1, Ranking::Listing) };
    let body = SearchRequest::new(&search, &SearchOptions::default());
    ApiCall::Search { collection: collection.to_owned(), body }
}
