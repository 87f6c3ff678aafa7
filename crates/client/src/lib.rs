//! Talks to one node over HTTP. It never retries: whether and where to is the caller's choice.
//!
//! Writes and searches are sent as their author made them. The node admits them, so a vector that
//! was already scaled for `cosine` would be scaled twice.

mod custody;

use std::time::Duration;

use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
pub use tideline_api::{ClusterBody, CollectionBody, CollectionSettings, Receipt, SearchOptions};
use tideline_api::{
    CollectionList, DocumentBody, Done, ErrorBody, SearchRequest, SearchResponse, WriteRequest, WriteResponse,
};
use tideline_model::{Answer, DocId, Document, Error, ErrorCode, Search, Snapshot, Write};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(120);

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The node answered with an error.
    #[error(transparent)]
    Refused(Error),
    /// No connection was made, so the request had no effect.
    #[error("not sent: {0}")]
    NotSent(String),
    /// No whole answer came. A write may have taken effect, or may still.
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
        self.code().is_none_or(ErrorCode::is_retryable)
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
        let story = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
        if error.is_connect() { Failure::NotSent(story) } else { Failure::NoAnswer(story) }
    }
}

/// Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    node: Url,
    patience: Duration,
}

impl Client {
    /// `url` is a node's, such as `http://127.0.0.1:7700`.
    pub fn new(url: &str) -> Result<Self> {
        let node = Url::parse(url).ok().filter(Url::has_host);
        let node =
            node.ok_or_else(|| Failure::NotSent(format!("{url} is not a URL like http://host:port")))?;
        Ok(Self { http: reqwest::Client::builder().no_proxy().build()?, node, patience: DEFAULT_PATIENCE })
    }

    /// How long to wait for a whole answer before giving up with [`Failure::NoAnswer`].
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub async fn create_collection(
        &self,
        name: &str,
        settings: &CollectionSettings,
    ) -> Result<CollectionBody> {
        read(self.request(Method::PUT, &["v1", "collections", name]).json(settings)).await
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

    /// With a `key`, it is safe to send again after any failure.
    pub async fn write(&self, collection: &str, write: &Write, key: Option<&str>) -> Result<Snapshot> {
        let body = WriteRequest::new(write.clone(), key.map(str::to_owned));
        let request = self.request(Method::POST, &["v1", "collections", collection, "write"]).json(&body);
        Ok(read::<WriteResponse>(request).await?.snapshot)
    }

    /// Dropping the future hangs up, which cancels the search.
    pub async fn search(&self, collection: &str, search: &Search, options: &SearchOptions) -> Result<Answer> {
        Ok(self.search_with_receipt(collection, &SearchRequest::new(search, options)).await?.into())
    }

    pub async fn search_with_receipt(
        &self,
        collection: &str,
        request: &SearchRequest,
    ) -> Result<SearchResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "search"]).json(request)).await
    }

    pub async fn cancel(&self, request_id: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "searches", request_id])).await
    }

    pub async fn document(&self, collection: &str, id: &DocId, at: Option<Snapshot>) -> Result<Document> {
        let request = self.request(Method::GET, &["v1", "collections", collection, "documents", id.as_str()]);
        Ok(read::<DocumentBody>(request.query(&[("snapshot", at)])).await?.into())
    }

    pub async fn cluster(&self) -> Result<ClusterBody> {
        read(self.request(Method::GET, &["v1", "cluster"])).await
    }

    /// Starts or stops moving the node's replicas to others.
    pub async fn set_draining(&self, node: &str, draining: bool) -> Result<()> {
        let method = if draining { Method::PUT } else { Method::DELETE };
        perform(self.request(method, &["v1", "cluster", "nodes", node, "drain"])).await
    }

    /// Refused while the node holds a replica.
    pub async fn remove_node(&self, node: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "cluster", "nodes", node])).await
    }

    /// Succeeds once the node has caught up.
    pub async fn ready(&self) -> Result<()> {
        perform(self.request(Method::GET, &["readyz"])).await
    }

    /// In Prometheus's text format.
    pub async fn metrics(&self) -> Result<String> {
        Ok(send(self.request(Method::GET, &["metrics"])).await?.text().await?)
    }

    fn request(&self, method: Method, segments: &[&str]) -> RequestBuilder {
        let mut url = self.node.clone();
        url.path_segments_mut().expect("a URL with a host has a path").pop_if_empty().extend(segments);
        self.http.request(method, url).timeout(self.patience)
    }
}

async fn send(request: RequestBuilder) -> Result<reqwest::Response> {
    let response = request.send().await?;
    match response.status() {
        StatusCode::OK => Ok(response),
        _ => Err(Failure::Refused(response.json::<ErrorBody>().await?.into())),
    }
}

async fn read<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(send(request).await?.json().await?)
}

async fn perform(request: RequestBuilder) -> Result<()> {
    read::<Done>(request).await.map(drop)
}
