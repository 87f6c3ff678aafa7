//! The calls for reruns, purges and legal holds, and those from which backups and restores are
//! made.

use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tideline_api::{
    BeginRestore, CollectionBody, HistoryBody, IdempotencyKeys, PurgePreview, PurgeRequest, PurgeResponse,
    Receipt, RerunRequest, RerunResponse, RestoreRequest, Seal, SealFiles, SearchResponse, SignerList,
    VersionsRequest, VersionsResponse,
};
use tideline_model::{DocId, Snapshot};

use crate::{Client, Result, perform, read, send};

impl Client {
    /// Reruns a search. The node is allowed as much time as this client's timeout.
    pub async fn rerun(&self, receipt: &Receipt) -> Result<SearchResponse> {
        self.rerun_as(receipt).await
    }

    /// Like [`Self::drop_collection`], even if no backup has followed its last purge.
    pub async fn drop_keeping_purged_in_archives(&self, name: &str) -> Result<()> {
        perform(
            self.request(Method::DELETE, &["v1", "collections", name])
                .query(&[("keep_purged_in_archives", true)]),
        )
        .await
    }

    /// Like [`Self::remove_node`], even if the node is down and has kept quarantined files.
    pub async fn remove_node_whose_disk_is_gone(&self, node: &str) -> Result<()> {
        perform(
            self.request(Method::DELETE, &["v1", "cluster", "nodes", node]).query(&[("disk_is_gone", true)]),
        )
        .await
    }

    /// Reruns a search or a report.
    pub async fn rerun_any(&self, receipt: &Receipt) -> Result<RerunResponse> {
        self.rerun_as(receipt).await
    }

    async fn rerun_as<T: DeserializeOwned>(&self, receipt: &Receipt) -> Result<T> {
        let body =
            RerunRequest { receipt: receipt.clone(), timeout_ms: self.timeout.as_millis().try_into().ok() };
        read(self.request(Method::POST, &["v1", "rerun"]).json(&body)).await
    }

    pub async fn signers(&self) -> Result<SignerList> {
        read(self.request(Method::GET, &["v1", "signers"])).await
    }

    pub async fn rotate_signers(&self) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "signers", "rotate"])).await
    }

    pub async fn purge(&self, collection: &str, ids: &[DocId]) -> Result<Snapshot> {
        Ok(self.purge_with(collection, &PurgeRequest::of_ids(ids)).await?.snapshot)
    }

    pub async fn purge_with(&self, collection: &str, body: &PurgeRequest) -> Result<PurgeResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "purge"]).json(body)).await
    }

    /// Lists the snapshots that a purge of these documents would make unsearchable.
    pub async fn preview_purge(&self, collection: &str, ids: &[DocId]) -> Result<PurgePreview> {
        self.preview_purge_with(collection, &PurgeRequest::of_ids(ids)).await
    }

    pub async fn preview_purge_with(&self, collection: &str, body: &PurgeRequest) -> Result<PurgePreview> {
        read(self.request(Method::POST, &["v1", "collections", collection, "purge", "preview"]).json(body))
            .await
    }

    pub async fn versions(&self, collection: &str, request: &VersionsRequest) -> Result<VersionsResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "versions"]).json(request)).await
    }

    /// Places or releases a legal hold.
    pub async fn set_hold(&self, collection: &str, label: &str, held: bool) -> Result<()> {
        let method = if held { Method::PUT } else { Method::DELETE };
        perform(self.request(method, &["v1", "collections", collection, "holds", label])).await
    }

    pub async fn seal(&self, collection: &str) -> Result<Seal> {
        read(self.request(Method::GET, &["v1", "collections", collection, "seal"])).await
    }

    /// Like [`Self::seal`], with all that a restore takes from it. If it `is_for_closing`, the collection may be closing.
    pub async fn seal_for_backup(&self, collection: &str, is_for_closing: bool) -> Result<Seal> {
        let request = self.request(Method::GET, &["v1", "collections", collection, "seal"]);
        let closing = [("closing", is_for_closing.then_some(true))];
        read(request.header("Prefer", Seal::WITH_SIZING).header("Prefer", "positions").query(&closing)).await
    }

    /// Has a seal signed again, with the digest of its archive's files. This fails with `conflict` if the
    /// cluster's keys have changed since the seal was made.
    pub async fn seal_files(&self, body: &SealFiles) -> Result<Seal> {
        let path = ["v1", "collections", &body.seal.collection, "seal", "files"];
        read(self.request(Method::POST, &path).json(body)).await
    }

    /// One page of whole writes. A large write is read in pieces, so that no node has to hold it.
    pub async fn history(&self, collection: &str, after: Snapshot, through: Snapshot) -> Result<HistoryBody> {
        let request = |after, through| {
            let request = self.request(Method::GET, &["v1", "collections", collection, "history"]);
            request.header("Prefer", HistoryBody::IN_PIECES).query(&[("after", after), ("through", through)])
        };
        let mut page: HistoryBody = read(request(after, through)).await?;
        while let Some(id) = &page.through_id {
            let next = request(page.through, Snapshot(page.through.0 + 1)).query(&[("after_id", id)]);
            page.add_piece(read(next).await?);
        }
        Ok(page)
    }

    pub async fn dropped_names(&self) -> Result<Vec<String>> {
        read(self.request(Method::GET, &["v1", "backup", "dropped"])).await
    }

    /// One of the requests of a backup or a restore, whose bodies `tideline-archive` encodes.
    pub async fn exchange(&self, collection: &str, route: [&str; 2], body: Vec<u8>) -> Result<Vec<u8>> {
        let request = self.request(Method::POST, &["v1", "collections", collection, route[0], route[1]]);
        Ok(send(request.body(body)).await?.bytes().await?.into())
    }

    /// The same for a request that is not about one collection.
    pub async fn exchange_with_cluster<T: DeserializeOwned>(
        &self,
        route: [&str; 2],
        body: &impl Serialize,
    ) -> Result<T> {
        read(self.request(Method::POST, &["v1", route[0], route[1]]).json(body)).await
    }

    pub async fn idempotency_keys(&self, collection: &str, after: Option<&str>) -> Result<IdempotencyKeys> {
        let request = self.request(Method::GET, &["v1", "collections", collection, "idempotency"]);
        read(request.query(&[("after", after)])).await
    }

    pub async fn restore_idempotency_keys(&self, collection: &str, body: &IdempotencyKeys) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "collections", collection, "idempotency"]).json(body))
            .await
    }

    pub async fn begin_restore(&self, body: &BeginRestore) -> Result<CollectionBody> {
        read(self.request(Method::PUT, &["v1", "collections", &body.seal.collection, "restore"]).json(body))
            .await
    }

    pub async fn restore(&self, collection: &str, body: &RestoreRequest) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "collections", collection, "restore"]).json(body)).await
    }
}
