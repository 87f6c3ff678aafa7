//! An async Rust client of Tideline's HTTP API. A [`Client`] talks to one node and never retries.
//! Callers that want retries can use [`retry`] or [`Failover`].
//!
//! Send writes and searches without validating them first. The node validates them, so a vector
//! that has already been scaled for `cosine` would be scaled twice.

mod access;
mod address;
mod disclosure;
mod failover;
mod protocol;
mod request;
mod retention;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tideline_api::{EmbedRequest, EmbedResponse};

use futures::future::BoxFuture;
use reqwest::{Certificate, Method, Url};
use serde::de::DeserializeOwned;
use tideline_api::{
    AddAttributes, CollectionList, DocumentBody, Done, ExplainRequest, ExplainResponse, GROUP_HEADER,
    GoOnWithout, KeyList, NewKey, PauseRepairs, RaiseReplicas, ReplicasBody, SearchRequest, SearchResponse,
    TermsRequest, TermsResponse, USER_HEADER, UniqueMap, UsageBody, WriteRequest, WriteResponse,
};
pub use tideline_api::{
    BatchRequest, BatchResponse, ClusterBody, CollectionBody, CollectionSettings, KeyBody, KeySettings,
    LoadRequest, LoadResponse, PatchRequest, PatchResponse, Receipt, SearchOptions, Secret,
};
use tideline_model::{Answer, AttributeKind, DocId, Document, Error, ErrorCode, Search, Snapshot, Write};

pub use crate::failover::{Failover, retry};
use crate::protocol::Connections;
pub use crate::protocol::Protocol;
use crate::request::{Dates, Dating, InProcess, Request};
use crate::witness::Witness;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

pub type Result<T> = std::result::Result<T, Failure>;

/// Why a request failed. The variants differ in what the caller can know about its effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The node answered with an error.
    #[error(transparent)]
    Refused(Error),
    /// No connection was made, so the request had no effect.
    #[error("not sent: {0}")]
    NotSent(String),
    /// No complete answer arrived. A write may have taken effect, or may still do so.
    #[error("no answer: {0}")]
    NoAnswer(String),
}

impl Failure {
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Failure::Refused(error) => Some(error.code),
            Failure::NotSent(_) | Failure::NoAnswer(_) => None,
        }
    }

    /// Whether the same request may succeed later, or on another node.
    pub fn is_retryable(&self) -> bool {
        self.code().is_none_or(ErrorCode::is_retryable) && !self.is_late()
    }

    /// Whether it is a change that a later one has overtaken for good.
    pub fn is_late(&self) -> bool {
        matches!(self, Failure::Refused(error) if error.late.is_some())
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
        let causes: Vec<_> = causes.map(ToString::to_string).collect();
        match (error.url(), causes.last()) {
            (Some(url), Some(root)) if error.is_connect() => {
                Failure::NotSent(format!("can't reach {}: {root}", url.origin().ascii_serialization()))
            }
            _ if error.is_connect() => Failure::NotSent(causes.join(": ")),
            _ => Failure::NoAnswer(causes.join(": ")),
        }
    }
}

/// A client of one node. Cloning it is cheap, and clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    connections: Arc<Connections>,
    node: Url,
    key: Option<Secret>,
    user: Option<String>,
    group: Option<String>,
    timeout: Duration,
    witness: Arc<Witness>,
    /// Without these, each request is a call of its own.
    dates: Option<Arc<Dates>>,
    /// See [`Failover::with_header`].
    headers: Vec<(&'static str, String)>,
    in_process: Option<InProcess>,
}

impl Client {
    /// A client of the node at `url`, such as `http://127.0.0.1:7700`. It connects when it first
    /// needs to.
    pub fn new(url: &str) -> Result<Self> {
        let node = parse_node(url)?;
        Ok(Self {
            connections: Connections::new(&node, Protocol::default(), None)?,
            node,
            key: None,
            user: None,
            group: None,
            timeout: DEFAULT_TIMEOUT,
            witness: Arc::default(),
            dates: None,
            headers: Vec::new(),
            in_process: None,
        })
    }

    /// A client for a node's own use, whose requests go to this function and not over the network.
    pub fn in_process(
        answer: impl Fn(reqwest::Request) -> BoxFuture<'static, reqwest::Response> + Send + Sync + 'static,
    ) -> Result<Self> {
        let client = Self::new("http://localhost")?.with_protocol(Protocol::Http1)?;
        Ok(Self { in_process: Some(InProcess(Arc::new(answer))), ..client })
    }

    /// A client of another node of the same cluster, with this one's key, user, authorities and
    /// settings. The URL may come from the cluster and not from the user, so a key that has
    /// travelled only over HTTPS is not sent without it.
    pub fn for_node(&self, url: &str) -> Result<Self> {
        let node = parse_node(url)?;
        let Connections { protocol, authorities, .. } = &*self.connections;
        let loses_tls = self.node.scheme() == "https" && node.scheme() != "https";
        Ok(Self {
            connections: Connections::new(&node, *protocol, authorities.clone())?,
            key: self.key.clone().filter(|_| !loses_tls),
            node,
            ..self.clone()
        })
    }

    pub fn with_key(self, key: Secret) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Names the person behind a shared key, for the audit log and for fair scheduling.
    pub fn with_user(self, user: impl Into<String>) -> Self {
        Self { user: Some(user.into()), ..self }
    }

    /// Has a person who has signed in act as just one of their groups.
    pub fn with_group(self, group: impl Into<String>) -> Self {
        Self { group: Some(group.into()), ..self }
    }

    /// For HTTPS, trusts only the certificate authorities in `pem`, instead of the public ones.
    pub fn trusting(self, pem: &[u8]) -> Result<Self> {
        let authorities = Some(Certificate::from_pem_bundle(pem)?);
        Ok(Self {
            connections: Connections::new(&self.node, self.connections.protocol, authorities)?,
            ..self
        })
    }

    pub fn with_protocol(self, protocol: Protocol) -> Result<Self> {
        let authorities = self.connections.authorities.clone();
        Ok(Self { connections: Connections::new(&self.node, protocol, authorities)?, ..self })
    }

    /// Sets how long to wait for a complete answer before failing with [`Failure::NoAnswer`].
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub async fn create_collection(
        &self,
        name: &str,
        settings: &CollectionSettings,
    ) -> Result<CollectionBody> {
        read(self.request(Method::PUT, &["v1", "collections", name]).json(settings)).await
    }

    /// Adds attributes to a collection. It is safe to retry, because adding an existing attribute
    /// with the same type does nothing.
    pub async fn add_attributes(
        &self,
        name: &str,
        attributes: BTreeMap<String, AttributeKind>,
    ) -> Result<CollectionBody> {
        let body = AddAttributes { attributes: UniqueMap(attributes) };
        read(self.request(Method::PATCH, &["v1", "collections", name]).json(&body)).await
    }

    /// Gives each shard more replicas, and returns before they have been copied. It is safe to
    /// retry.
    pub async fn raise_replicas(&self, name: &str, replicas: u32) -> Result<CollectionBody> {
        let request = self.request(Method::PUT, &["v1", "collections", name, "replicas"]);
        read(request.json(&RaiseReplicas { replicas })).await
    }

    /// Begins to split the collection into so many shards, and returns before that has ended. It is safe to retry.
    pub async fn split(&self, name: &str, shards: u32) -> Result<CollectionBody> {
        self.lay_out(name, &tideline_api::SplitShards { shards, ..Default::default() }).await
    }

    /// Like [`Self::split`], with all the fields of the request.
    pub async fn lay_out(&self, name: &str, layout: &tideline_api::SplitShards) -> Result<CollectionBody> {
        read(self.request(Method::PUT, &["v1", "collections", name, "shards"]).json(layout)).await
    }

    /// Gives up the split that is under way, if there is one.
    pub async fn cancel_split(&self, name: &str) -> Result<CollectionBody> {
        read(self.request(Method::DELETE, &["v1", "collections", name, "split"])).await
    }

    pub async fn collection(&self, name: &str) -> Result<CollectionBody> {
        read(self.request(Method::GET, &["v1", "collections", name])).await
    }

    pub async fn collections(&self) -> Result<Vec<CollectionBody>> {
        Ok(read::<CollectionList>(self.request(Method::GET, &["v1", "collections"])).await?.collections)
    }

    pub async fn drop_collection(&self, name: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "collections", name])).await
    }

    /// Commits a write and returns its number. With an idempotency `key`, it is safe to retry after
    /// any failure.
    pub async fn write(&self, collection: &str, write: &Write, key: Option<&str>) -> Result<Snapshot> {
        self.send_write(collection, &WriteRequest::new(write.clone(), key.map(str::to_owned))).await
    }

    /// Like [`Self::write`], but only if none of the write's documents has changed after the snapshot `since`. With
    /// 0, none may ever have existed. Otherwise it fails with `conflict`, and [`Error::ids`] lists them.
    pub async fn write_if_unchanged(
        &self,
        collection: &str,
        write: &Write,
        since: Snapshot,
        key: Option<&str>,
    ) -> Result<Snapshot> {
        let body = WriteRequest::new(write.clone(), key.map(str::to_owned));
        self.send_write(collection, &WriteRequest { if_unchanged_since: Some(since), ..body }).await
    }

    async fn send_write(&self, collection: &str, body: &WriteRequest) -> Result<Snapshot> {
        let request = self.request(Method::POST, &["v1", "collections", collection, "write"]).json(body);
        Ok(read::<WriteResponse>(request).await?.snapshot)
    }

    /// Adds a batch of documents without overwriting any, unless the request says so. It is safe to retry, and
    /// with an idempotency key the answer still names what the first try wrote.
    pub async fn load(&self, collection: &str, request: &LoadRequest) -> Result<LoadResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "load"]).json(request)).await
    }

    /// Patches every document that passes a filter. If the request has an idempotency key, it is
    /// safe to retry after any failure.
    pub async fn patch(&self, collection: &str, request: &PatchRequest) -> Result<PatchResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "patch"]).json(request)).await
    }

    /// Runs a search. Dropping the future closes the request, which cancels the search on the
    /// cluster.
    pub async fn search(&self, collection: &str, search: &Search, options: &SearchOptions) -> Result<Answer> {
        Ok(self.search_with_receipt(collection, &SearchRequest::new(search, options)).await?.into())
    }

    pub async fn search_with_receipt(
        &self,
        collection: &str,
        request: &SearchRequest,
    ) -> Result<SearchResponse> {
        let response =
            send(self.request(Method::POST, &["v1", "collections", collection, "search"]).json(request))
                .await?;
        let fingerprint = response.headers().get(SearchResponse::FINGERPRINT_HEADER);
        let fingerprint = fingerprint.and_then(|it| it.to_str().ok()).map(str::to_owned);
        Ok(SearchResponse { fingerprint, ..response.json().await? })
    }

    /// Searches the request's `collections` as one.
    pub async fn search_several(&self, request: &SearchRequest) -> Result<SearchResponse> {
        read(self.request(Method::POST, &["v1", "search"]).json(request)).await
    }

    /// Runs several searches at one snapshot.
    pub async fn search_all(&self, collection: &str, request: &BatchRequest) -> Result<BatchResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "searches"]).json(request)).await
    }

    pub async fn embed(&self, collection: &str, request: &EmbedRequest) -> Result<EmbedResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "embed"]).json(request)).await
    }

    pub async fn explain(&self, collection: &str, request: &ExplainRequest) -> Result<ExplainResponse> {
        read(self.report_request(collection, "explain", request.timeout_ms).json(request)).await
    }

    pub async fn terms(&self, collection: &str, request: &TermsRequest) -> Result<TermsResponse> {
        read(self.report_request(collection, "terms", request.timeout_ms).json(request)).await
    }

    /// A report can legitimately take minutes, so its own timeout is added to the client's.
    fn report_request(&self, collection: &str, route: &str, timeout_ms: Option<u32>) -> Request {
        let timeout = self.timeout + Duration::from_millis(timeout_ms.unwrap_or(0).into());
        self.request(Method::POST, &["v1", "collections", collection, route]).timeout(timeout)
    }

    pub async fn cancel(&self, request_id: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "searches", request_id])).await
    }

    pub async fn document(&self, collection: &str, id: &DocId, at: Option<Snapshot>) -> Result<Document> {
        let request = self.request(Method::GET, &["v1", "collections", collection, "documents"]);
        Ok(read::<DocumentBody>(request.query(&[("id", id)]).query(&[("snapshot", at)])).await?.into())
    }

    /// Creates an API key and returns its secret. After a failure the key may exist although nobody
    /// has its secret, so revoke it and choose a new name.
    pub async fn create_key(&self, name: &str, settings: &KeySettings) -> Result<Secret> {
        Ok(read::<NewKey>(self.request(Method::PUT, &["v1", "keys", name]).json(settings)).await?.secret)
    }

    /// Describes the key that this client uses.
    pub async fn whoami(&self) -> Result<KeyBody> {
        read(self.request(Method::GET, &["v1", "whoami"])).await
    }

    pub async fn keys(&self) -> Result<Vec<KeyBody>> {
        Ok(read::<KeyList>(self.request(Method::GET, &["v1", "keys"])).await?.keys)
    }

    pub async fn revoke_key(&self, name: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "keys", name])).await
    }

    pub async fn cluster(&self) -> Result<ClusterBody> {
        read(self.request(Method::GET, &["v1", "cluster"])).await
    }

    pub async fn replicas(&self) -> Result<ReplicasBody> {
        read(self.request(Method::GET, &["v1", "cluster", "replicas"])).await
    }

    /// Each node's traffic, latency, memory and disk.
    pub async fn usage(&self) -> Result<UsageBody> {
        read(self.request(Method::GET, &["v1", "cluster", "usage"])).await
    }

    /// Starts or stops moving the node's replicas to other nodes.
    pub async fn set_draining(&self, node: &str, draining: bool) -> Result<()> {
        let method = if draining { Method::PUT } else { Method::DELETE };
        perform(self.request(method, &["v1", "cluster", "nodes", node, "drain"])).await
    }

    /// Removes a node from the cluster. This is refused while it still holds a replica.
    pub async fn remove_node(&self, node: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "cluster", "nodes", node])).await
    }

    /// Has the node that this client talks to, which must be the first seed, found its cluster.
    pub async fn found_cluster(&self) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "cluster", "found"])).await
    }

    /// Lets the node that this client talks to, which must be a voter, resume from the best log
    /// among a bare majority. Acknowledged writes may be lost.
    pub async fn force_recovery(&self) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "cluster", "force-recovery"])).await
    }

    /// Ends what a forced recovery has suspended. `what` is `holds` or `access`.
    pub async fn confirm(&self, what: &str, last_node: Option<tideline_model::NodeId>) -> Result<()> {
        let request = self.request(Method::PUT, &["v1", "cluster", "confirmed", what]);
        perform(request.query(&[("last_node", last_node)])).await
    }

    /// Has voters that have all restarted go on without these absent nodes.
    pub async fn go_on_without(&self, nodes: Vec<u32>) -> Result<()> {
        perform(self.request(Method::POST, &["v1", "cluster", "go-on-without"]).json(&GoOnWithout { nodes }))
            .await
    }

    /// Keeps replicas where they are for so long, or with 0 lets them move again.
    pub async fn pause_repairs(&self, seconds: u64) -> Result<()> {
        perform(self.request(Method::PUT, &["v1", "cluster", "repair-pause"]).json(&PauseRepairs { seconds }))
            .await
    }

    /// Succeeds if the node answers at all.
    pub async fn live(&self) -> Result<()> {
        perform(self.request(Method::GET, &["livez"])).await
    }

    /// Succeeds if the node has caught up and is ready to serve.
    pub async fn ready(&self) -> Result<()> {
        perform(self.request(Method::GET, &["readyz"])).await
    }

    /// The node's metrics, in Prometheus's text format.
    pub async fn metrics(&self) -> Result<String> {
        Ok(send(self.request(Method::GET, &["metrics"])).await?.text().await?)
    }

    fn request(&self, method: Method, segments: &[&str]) -> Request {
        let (url, refusal) = match address::url_of(&self.node, segments) {
            Ok(url) => (url, None),
            Err(refusal) => (self.node.clone(), Some(refusal)),
        };
        let dating = self.dating_of(&method, segments);
        let request =
            self.connections.for_next_request(&self.node).request(method, url).timeout(self.timeout);
        let request =
            self.user.iter().fold(request, |request, user| request.header(USER_HEADER, user.as_bytes()));
        let request =
            self.group.iter().fold(request, |request, group| request.header(GROUP_HEADER, group.as_bytes()));
        let request =
            self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let builder = self.key.iter().fold(request, |request, key| request.bearer_auth(key.expose()));
        Request {
            builder,
            refusal,
            witness: self.witness.clone(),
            in_process: self.in_process.clone(),
            dating,
        }
    }

    fn dating_of(&self, method: &Method, segments: &[&str]) -> Dating {
        let in_doubt_since = self.dates.as_ref().and_then(|it| it.in_doubt_since.get().copied());
        let for_good = || Dating::ForGood(self.clone().into());
        match segments {
            _ if method == Method::GET => Dating::Seen,
            ["v1", "grants", _] => for_good(),
            ["v1", "collections", _, route @ ..] => match route {
                ["write" | "load" | "patch"] => Dating::Renewable(in_doubt_since),
                []
                | ["replicas" | "shards" | "split" | "purge" | "idempotency"]
                | ["holds", _]
                | ["restore", "step"] => for_good(),
                ["restore"] if method == Method::PUT => for_good(),
                _ => Dating::Seen,
            },
            _ => Dating::Seen,
        }
    }
}

fn parse_node(url: &str) -> Result<Url> {
    let node = Url::parse(url).ok().filter(Url::has_host);
    node.ok_or_else(|| Failure::NotSent(format!("{url} is not a URL like http://host:port")))
}

async fn send(request: Request) -> Result<reqwest::Response> {
    request.send().await
}

async fn read<T: DeserializeOwned>(request: Request) -> Result<T> {
    Ok(send(request).await?.json().await?)
}

async fn perform(request: Request) -> Result<()> {
    read::<Done>(request).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_of_another_node_has_the_key_unless_it_would_lose_tls() {
        let has_key = |first: &str, other: &str| {
            let first = Client::new(first).unwrap().with_key(Secret::generate());
            first.for_node(other).unwrap().key.is_some()
        };
        assert!(has_key("https://a:7700", "https://b:7700"));
        assert!(has_key("http://a:7700", "http://b:7700"));
        assert!(!has_key("https://a:7700", "http://b:7700"));
    }
}
