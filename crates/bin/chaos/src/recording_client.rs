//! The client through which all requests go, so that every one of them is recorded. It speaks HTTP
//! directly, because `tideline-client` hides the statuses, headers and unexpected fields that the
//! checker needs to see.

use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reqwest::header::RETRY_AFTER;
use reqwest::{Method, RequestBuilder, Url};
use serde_json::json;
use tideline_api::{LATE_HEADER, POSITION_HEADER};
use tideline_client::{Client, Secret};
use tideline_model::ErrorCode;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::record::{ApiCall, ApiReply, Exchange, RecordEntry, RecordWriter};

/// The timeout is short, so that a paused node doesn't tie up all the clients. A search's own
/// timeout is added to it.
const TIMEOUT: Duration = Duration::from_secs(10);
/// Nodes divide their time fairly among users, so requests are sent in the names of several.
const USERS: usize = 5;
const MAX_UNWRITTEN_ENTRIES: usize = 1024;

/// Sends requests to the nodes, and writes each one to the record together with its reply.
pub struct RecordingClient {
    /// One client for HTTP/1.1 and one for HTTP/2. Requests alternate between them.
    http: [reqwest::Client; 2],
    requests: AtomicUsize,
    urls: Vec<Url>,
    clients: Vec<Client>,
    root_key: Option<Secret>,
    began: Instant,
    entries: mpsc::Sender<RecordEntry>,
    writer: JoinHandle<Result<()>>,
}

impl RecordingClient {
    pub fn new(urls: &[String], root_key: Option<Secret>, record: &Path) -> Result<Self> {
        let client = |url: &String| {
            let client = Client::new(url)?.with_timeout(TIMEOUT);
            anyhow::Ok(root_key.iter().cloned().fold(client, Client::with_key))
        };
        let clients = urls.iter().map(client).collect::<Result<_>>()?;
        let urls = urls.iter().map(|url| Url::parse(url)).collect::<Result<Vec<_>, _>>()?;
        ensure!(!urls.is_empty() && urls.iter().all(Url::has_host), "give URLs like http://host:port");
        let (entries, mut queue) = mpsc::channel(MAX_UNWRITTEN_ENTRIES);
        let mut file = RecordWriter::create(record)?;
        let writer = tokio::task::spawn_blocking(move || {
            while let Some(entry) = queue.blocking_recv() {
                file.append(&entry)?;
            }
            file.finish()
        });
        let builder = || reqwest::Client::builder().no_proxy().timeout(TIMEOUT);
        // Without pings, a connection to a machine that has lost power would stay in use for ever.
        let http2 = builder().http2_prior_knowledge().http2_keep_alive_interval(TIMEOUT);
        let http = [builder().http1_only().build()?, http2.build()?];
        Ok(Self {
            http,
            requests: AtomicUsize::new(0),
            urls,
            clients,
            root_key,
            began: Instant::now(),
            entries,
            writer,
        })
    }

    pub fn nodes(&self) -> usize {
        self.urls.len()
    }

    /// An ordinary client, for backups and for observing nodes. Those add their own entries to the
    /// record.
    pub fn client(&self, node: usize) -> &Client {
        &self.clients[node]
    }

    pub fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    pub async fn call(&self, node: usize, request: ApiCall) -> ApiReply {
        self.exchange(node, request, None).await
    }

    /// Sends a deliberately invalid request. If it gets any answer, that must be an error with
    /// `code`.
    pub async fn call_expecting_error(&self, node: usize, request: ApiCall, code: ErrorCode) -> ApiReply {
        self.exchange(node, request, Some(code)).await
    }

    pub async fn note(&self, entry: RecordEntry) {
        // If the writer has failed, `finish` reports why.
        self.entries.send(entry).await.ok();
    }

    pub async fn finish(self) -> Result<()> {
        drop(self.entries);
        self.writer.await?
    }

    async fn exchange(&self, node: usize, request: ApiCall, expected_error: Option<ErrorCode>) -> ApiReply {
        let prepared = self.prepare(node, &request, self.root_key.as_ref());
        let sent_us = self.now_us();
        let reply = match send(prepared).await {
            Ok(reply) => reply,
            Err(error) if error.is_connect() => ApiReply::NotSent,
            Err(_) => ApiReply::NoAnswer,
        };
        let ended_us = self.now_us();
        let exchange = Exchange { node, sent_us, ended_us, request, expected_error, reply: reply.clone() };
        self.note(RecordEntry::Exchange(Box::new(exchange))).await;
        reply
    }

    fn prepare(&self, node: usize, request: &ApiCall, key: Option<&Secret>) -> RequestBuilder {
        if let ApiCall::InDrill { key: own_key, call, .. } = request {
            return self.prepare(node, call, own_key.as_ref().or(key));
        }
        let turn = self.requests.fetch_add(1, Relaxed);
        let to = |method, path: &[&str]| {
            let mut url = self.urls[node].clone();
            url.path_segments_mut().expect("a URL with a host has a path").pop_if_empty().extend(path);
            let request = self.http[turn % self.http.len()].request(method, url);
            let request = key.map(Secret::expose).into_iter().fold(request, RequestBuilder::bearer_auth);
            request.header("Tideline-User", turn % USERS)
        };
        let on = |method, collection: &str, rest: &[&str]| {
            to(method, &[&["v1", "collections", collection], rest].concat())
        };
        match request {
            ApiCall::Create { collection, settings } => on(Method::PUT, collection, &[]).json(settings),
            ApiCall::AddAttributes { collection, body } => on(Method::PATCH, collection, &[]).json(body),
            ApiCall::Describe { collection } => on(Method::GET, collection, &[]),
            ApiCall::Drop { collection } => on(Method::DELETE, collection, &[]),
            ApiCall::Write { collection, body } => on(Method::POST, collection, &["write"]).json(body),
            ApiCall::Patch { collection, body } => on(Method::POST, collection, &["patch"]).json(body),
            ApiCall::Search { collection, body } => {
                let deadline = Duration::from_millis(body.timeout_ms.unwrap_or(0).into());
                on(Method::POST, collection, &["search"]).json(body).timeout(TIMEOUT + deadline)
            }
            ApiCall::Fetch { collection, id, snapshot } => {
                on(Method::GET, collection, &["documents", id.as_str()]).query(&[("snapshot", snapshot)])
            }
            ApiCall::Report { collection, body } => {
                on(Method::POST, collection, &[body.kind().name()]).json(body)
            }
            ApiCall::Rerun { receipt, .. } | ApiCall::RerunReport { receipt } => {
                to(Method::POST, &["v1", "rerun"]).json(&json!({"receipt": receipt}))
            }
            ApiCall::Purge { collection, id } => {
                on(Method::POST, collection, &["purge"]).json(&json!({"ids": [id]}))
            }
            ApiCall::Cancel { request_id } => to(Method::DELETE, &["v1", "searches", request_id]),
            ApiCall::Ready => to(Method::GET, &["readyz"]),
            ApiCall::Hold { collection, label } => on(Method::PUT, collection, &["holds", label]),
            ApiCall::Release { collection, label } => on(Method::DELETE, collection, &["holds", label]),
            ApiCall::History { collection, through } => {
                on(Method::GET, collection, &["history"]).query(&[("after", 0), ("through", through.0)])
            }
            ApiCall::CreateKey { name, settings } => to(Method::PUT, &["v1", "keys", name]).json(settings),
            ApiCall::RevokeKey { name } => to(Method::DELETE, &["v1", "keys", name]),
            ApiCall::InDrill { .. } => unreachable!("it was unwrapped above"),
        }
    }
}

/// A request has no date, which would hide a node that lags, unless a node asks for one. That refusal has no effect,
/// so both tries count as one exchange.
async fn send(request: RequestBuilder) -> reqwest::Result<ApiReply> {
    let copy = request.try_clone();
    let mut response = request.send().await?;
    let position = response.headers().get(LATE_HEADER).and(response.headers().get(POSITION_HEADER));
    if let Some((copy, position)) = copy.zip(position.cloned()) {
        response = copy.header(POSITION_HEADER, position).send().await?;
    }
    let status = response.status().as_u16();
    let has_retry_after = response.headers().contains_key(RETRY_AFTER);
    Ok(ApiReply::Answered { status, has_retry_after, body: response.text().await? })
}
