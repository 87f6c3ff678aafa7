//! Gets embeddings from OpenAI-compatible endpoints, such as Ollama's.
//!
//! Only the node's configuration can name an endpoint. If a request could, any API key could make
//! the node send documents to an outsider, or reach hosts behind the firewall.

use std::collections::BTreeMap;
use std::error::Error as _;
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;
use tideline_api::{EmbedRequest, TextRole};
use tideline_model::{Document, Error, ErrorCode, Result, Schema};
use tokio::sync::Semaphore;

/// With this many calls in flight an endpoint is assumed to be stuck, and further calls are refused
/// at once.
const MAX_CALLS: usize = 256;
/// The limit on an endpoint's reply. The largest legal reply is about a third of this.
const MAX_REPLY_BYTES: usize = 16 << 20;

/// Where one embedding model is served, and how to call it.
pub struct ModelEndpoint {
    pub model: String,
    /// The full URL, which usually ends in `/v1/embeddings`.
    pub url: String,
    pub key: Option<String>,
    pub timeout: Duration,
    /// Texts are cut to this length, because some endpoints refuse one that is too long for their
    /// model.
    pub max_characters: usize,
    pub query_prefix: String,
    pub document_prefix: String,
}

/// The embedding models that this node is configured for, by name.
pub struct EmbeddingModels {
    endpoints: BTreeMap<String, (ModelEndpoint, Semaphore)>,
    http: reqwest::Client,
}

#[derive(Deserialize)]
struct Reply {
    data: Vec<Embedding>,
}

#[derive(Deserialize)]
struct Embedding {
    index: usize,
    embedding: Vec<f32>,
}

impl EmbeddingModels {
    pub fn new(endpoints: Vec<ModelEndpoint>) -> Result<Self> {
        let mut by_model = BTreeMap::new();
        for endpoint in endpoints {
            let model = endpoint.model.clone();
            if !reqwest::Url::parse(&endpoint.url).is_ok_and(|url| ["http", "https"].contains(&url.scheme()))
            {
                return Err(Error::invalid(format!(
                    "the URL of model {model:?} must begin with http:// or https://"
                )));
            }
            if by_model.insert(model.clone(), (endpoint, Semaphore::new(MAX_CALLS))).is_some() {
                return Err(Error::invalid(format!("model {model:?} is configured twice")));
            }
        }
        // Proxies and redirects are off, so that texts go only to the address that the operator
        // gave.
        let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build();
        Ok(Self { endpoints: by_model, http: http.map_err(|error| Error::invalid(error.to_string()))? })
    }

    /// Returns one vector for each text, from the collection's model. It fails unless they have the
    /// collection's dimensions.
    pub async fn embed(&self, schema: &Schema, texts: &[String], role: TextRole) -> Result<Vec<Vec<f32>>> {
        let no_model = || Error::invalid("the collection was made without a `model`, so give a vector");
        let model = schema.model.as_deref().ok_or_else(no_model)?;
        if !(1..=EmbedRequest::MAX_TEXTS).contains(&texts.len()) {
            return Err(Error::invalid(format!("texts: there must be 1 to {}", EmbedRequest::MAX_TEXTS)));
        }
        if texts.iter().any(|text| text.trim().is_empty()) {
            return Err(Error::invalid("a text to embed can't be blank"));
        }
        let (endpoint, calls) = self.endpoints.get(model).ok_or_else(|| self.unknown(model))?;
        let unavailable =
            |why: String| Error::new(ErrorCode::ModelUnavailable, format!("model {model:?}: {why}"));
        let _call =
            calls.try_acquire().map_err(|_| unavailable("too many calls are waiting for it".into()))?;
        let vectors = self.ask(endpoint, texts, role).await.map_err(unavailable)?;
        for vector in &vectors {
            if let Some(dimensions) = schema.dimensions.filter(|&it| it as usize != vector.len()) {
                let message = format!(
                    "model {model:?} gives {} dimensions, but the collection has {dimensions}",
                    vector.len()
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            if !Document::can_score(vector) {
                return Err(unavailable("its endpoint gave numbers that are out of range".into()));
            }
        }
        Ok(vectors)
    }

    /// Calls the endpoint. An error quotes neither the URL nor the endpoint's reply, because any
    /// key that can search may see it.
    async fn ask(
        &self,
        endpoint: &ModelEndpoint,
        texts: &[String],
        role: TextRole,
    ) -> Result<Vec<Vec<f32>>, String> {
        let input: Vec<String> = texts.iter().map(|text| endpoint.input(text, role)).collect();
        let body = json!({"model": endpoint.model, "input": input, "encoding_format": "float"});
        let mut request = self.http.post(&endpoint.url).timeout(endpoint.timeout).json(&body);
        if let Some(key) = &endpoint.key {
            request = request.bearer_auth(key);
        }
        let describe = |error| endpoint.describe(&error);
        let mut response = request.send().await.map_err(describe)?;
        if !response.status().is_success() {
            return Err(format!("its endpoint answered {}", response.status()));
        }
        let mut bytes = Vec::new();
        while bytes.len() < MAX_REPLY_BYTES
            && let Some(chunk) = response.chunk().await.map_err(describe)?
        {
            bytes.extend_from_slice(&chunk);
        }
        let reply = serde_json::from_slice::<Reply>(&bytes).ok();
        let vectors = reply.and_then(|reply| reply.in_order(texts.len()));
        vectors.ok_or_else(|| "its endpoint did not answer with one embedding for each text".to_owned())
    }

    fn unknown(&self, model: &str) -> Error {
        let known: Vec<&String> = self.endpoints.keys().collect();
        let message = format!(
            "this node has no endpoint for model {model:?}, only for {known:?}; an operator names one with --embeddings"
        );
        Error::new(ErrorCode::Conflict, message)
    }
}

impl ModelEndpoint {
    fn input(&self, text: &str, role: TextRole) -> String {
        let prefix = match role {
            TextRole::Query => &self.query_prefix,
            TextRole::Document => &self.document_prefix,
        };
        prefix.chars().chain(text.trim().chars().take(self.max_characters)).collect()
    }

    fn describe(&self, error: &reqwest::Error) -> String {
        if error.is_timeout() {
            return format!("its endpoint did not answer within {:?}", self.timeout);
        }
        let deepest = std::iter::successors(error.source(), |&cause| cause.source()).last();
        format!("its endpoint can't be reached: {}", deepest.map_or("no reply".into(), ToString::to_string))
    }
}

impl Reply {
    /// The vectors in the order of the texts, or `None` unless there is exactly one for each. An
    /// endpoint may answer in any order, and a vector stored with the wrong text would never be
    /// noticed.
    fn in_order(mut self, texts: usize) -> Option<Vec<Vec<f32>>> {
        self.data.sort_by_key(|embedding| embedding.index);
        let is_whole = self.data.iter().map(|embedding| embedding.index).eq(0..texts);
        is_whole.then(|| self.data.into_iter().map(|embedding| embedding.embedding).collect())
    }
}
