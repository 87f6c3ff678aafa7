//! Gets embeddings from OpenAI-compatible endpoints, such as Ollama's.
//!
//! Only the node's configuration can name an endpoint. If a request could, any API key could make
//! the node send documents to an outsider, or reach hosts behind the firewall.

mod coverage;
mod endpoint;
mod old_vectors;
mod run;
mod sameness;
mod splitter;
mod supply;

use std::collections::BTreeMap;

use tideline_api::{EmbedRequest, TextRole};
use tideline_model::{Error, ErrorCode, Gist, Result, Schema};
use tideline_node::Node;
use tideline_state::Collection;
use tokio::time::Instant;

use self::coverage::Unfinished;
pub use self::endpoint::ModelEndpoint;
use self::endpoint::{Endpoint, Fault};
pub use self::old_vectors::Occasion;
use self::old_vectors::OldVectors;
use self::run::{Embedded, Reading, Run};
use self::sameness::{Probes, Purpose, require_same};
pub use self::supply::VectorSupply;

/// The embedding models that this node is configured for, by name.
pub struct EmbeddingModels {
    endpoints: BTreeMap<String, (Endpoint, Probes)>,
    unfinished: Unfinished,
    old_vectors: OldVectors,
}

impl EmbeddingModels {
    pub fn new(endpoints: Vec<ModelEndpoint>) -> Result<Self> {
        // Proxies and redirects are off, so that texts go only to the address that the operator
        // gave.
        let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build();
        let http = http.map_err(|error| Error::invalid(error.to_string()))?;
        let mut by_model = BTreeMap::new();
        for settings in endpoints {
            let model = settings.model.clone();
            let endpoint = Endpoint::new(settings, http.clone()).ok_or_else(|| {
                Error::invalid(format!("the URL of model {model:?} must begin with http:// or https://"))
            })?;
            if by_model.insert(model.clone(), (endpoint, Probes::default())).is_some() {
                return Err(Error::invalid(format!("model {model:?} is configured twice")));
            }
        }
        Ok(Self {
            endpoints: by_model,
            unfinished: Unfinished::default(),
            old_vectors: OldVectors::default(),
        })
    }

    /// Like [`Self::embed`], for collections that share a model. It fails if their vectors came from another.
    pub async fn embed_for(
        &self,
        node: &Node,
        collections: &[&Collection],
        occasion: Occasion,
        texts: &[String],
        role: TextRole,
    ) -> Result<Vec<Vec<f32>>> {
        let schema = &collections[0].schema;
        let (endpoint, probes) = self.endpoint(schema)?;
        let (vectors, sketch) = probes.beside(endpoint, self.embed(schema, texts, role)).await?;
        let sketch = sketch.map_err(|fault| error_in(schema, fault))?;
        for collection in collections {
            require_same(node, collection, &sketch, Purpose::Ask).await?;
            if matches!(role, TextRole::Query) {
                self.old_vectors.require_none(node, collection, occasion, "a search by meaning").await?;
            }
        }
        Ok(vectors)
    }

    /// A load that replaces a document keeps its vector. An old model's would then pass for the new one's.
    pub async fn check_overlay(&self, node: &Node, collection: &Collection, sees_all: bool) -> Result<()> {
        let refused = "a load with `replace` but without `reembed`";
        self.old_vectors.require_none(node, collection, Occasion { sees_all, snapshot: None }, refused).await
    }

    /// Returns one vector for each text, from the schema's model. It fails unless they have the schema's dimensions.
    pub async fn embed(&self, schema: &Schema, texts: &[String], role: TextRole) -> Result<Vec<Vec<f32>>> {
        let (endpoint, _) = self.endpoint(schema)?;
        if !(1..=EmbedRequest::MAX_TEXTS).contains(&texts.len()) {
            return Err(Error::invalid(format!("texts: there must be 1 to {}", EmbedRequest::MAX_TEXTS)));
        }
        if texts.iter().any(|text| text.trim().is_empty()) {
            return Err(Error::invalid("a text to embed can't be blank"));
        }
        let most = endpoint.settings.max_characters;
        let texts = Vec::from_iter(texts.iter().map(|text| match role {
            TextRole::Query => text.trim().chars().take(most).collect(),
            TextRole::Document => Gist::of(text, most).text().to_owned(),
        }));
        let texts = Vec::from_iter(texts.iter().map(String::as_str));
        let mut run = Run::new(endpoint, role, texts.len());
        let mut vectors = Vec::new();
        while vectors.len() < texts.len() {
            let next = run.embed_next(&texts[vectors.len()..]).await;
            for embedded in checked(next, schema)? {
                let place = vectors.len() + 1;
                let refused = |reason| Error::invalid(format!("the model refuses text {place}: {reason}"));
                vectors.push(embedded.map_err(refused)?.vector);
            }
        }
        Ok(vectors)
    }

    fn endpoint(&self, schema: &Schema) -> Result<&(Endpoint, Probes)> {
        let no_model = || Error::invalid("the collection was made without a `model`, so give a vector");
        let model = schema.model.as_deref().ok_or_else(no_model)?;
        self.endpoints.get(model).ok_or_else(|| {
            let known: Vec<&String> = self.endpoints.keys().collect();
            let message = format!(
                "this node has no endpoint for model {model:?}, only for {known:?}; an operator names one with --embeddings"
            );
            Error::new(ErrorCode::Conflict, message)
        })
    }
}

/// Turns a fault into an error, and fails too if a vector doesn't fit the collection.
fn checked(outcome: Result<Vec<Embedded>, Fault>, schema: &Schema) -> Result<Vec<Embedded>> {
    let model = schema.model.as_deref().unwrap_or_default();
    let embedded = outcome.map_err(|fault| error_in(schema, fault))?;
    for Reading { vector, .. } in embedded.iter().flatten() {
        if let Some(dimensions) = schema.dimensions.filter(|&it| it as usize != vector.len()) {
            let message = format!(
                "model {model:?} gives {} dimensions, but the collection has {dimensions}",
                vector.len()
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
    }
    Ok(embedded)
}

fn error_in(schema: &Schema, fault: Fault) -> Error {
    error_for(fault).within(format_args!("model {:?}", schema.model.as_deref().unwrap_or_default()))
}

fn error_for(fault: Fault) -> Error {
    match fault {
        Fault::Misconfigured(reason) | Fault::Refused { reason, may_be_chance: false } => {
            Error::new(ErrorCode::Conflict, reason)
        }
        Fault::Unavailable(reason) | Fault::Refused { reason, may_be_chance: true } => {
            Error::new(ErrorCode::ModelUnavailable, reason)
        }
        Fault::Paused(pause) => {
            let seconds = pause.until.saturating_duration_since(Instant::now()).as_secs() + 1;
            let message = format!("{}, and is not called for another {seconds} s", pause.reason);
            Error::new(ErrorCode::ModelUnavailable, message)
        }
    }
}
