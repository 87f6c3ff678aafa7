//! The commands that put documents in and get results out.

mod batch;
mod collection;
mod condition;
mod conversation;
mod disclose;
mod explain;
mod export;
mod families;
mod import;
mod kinship;
mod objections;
mod patch;
mod query;
mod search;
mod several;
mod term_list;
mod terms;
mod values;
mod window;

use anyhow::{Context, Result, ensure};
use tideline_api::{
    EmbedRequest, KeyBody, LoadRequest, LoadResponse, SearchRequest, SearchResponse, TextRole, Vector,
    VersionsRequest, VersionsResponse,
};
use tideline_client::{CollectionBody, Failover};
use tideline_model::{ErrorCode, Schema, vocabulary};

use crate::connection::ConnectionArguments;

/// The timeout is long, because many terms on a large matter can take minutes.
const REPORT_TIMEOUT_MS: u32 = 600_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create, list, show and drop collections
    #[command(subcommand)]
    Collection(collection::Command),
    /// Load documents from load files, mail, JSONL or Parquet. If it is interrupted, run it again
    /// to resume
    Import(import::Arguments),
    /// Get the documents out of stopped nodes whose log has lost them, as files to import
    Salvage(import::salvage::Arguments),
    /// Change some attributes of documents, chosen by id or by filter
    Patch(patch::Arguments),
    /// Show the best matches
    Search(search::Arguments),
    /// Write every match to a DAT, CSV, JSONL or Parquet file, from one snapshot
    Export(export::Arguments),
    /// Write a package with which the other side can verify one scope's receipts
    Disclose(disclose::Arguments),
    /// Show how an expression is read, and the words that its patterns stand for
    Explain(explain::Arguments),
    /// Count the exact hits of each term in a list: alone, with their families, and unique to the
    /// term
    Terms(terms::Arguments),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Collection(command) => collection::run(command).await,
        Command::Import(arguments) => import::run(arguments).await,
        Command::Salvage(arguments) => import::salvage::run(arguments),
        Command::Patch(arguments) => patch::run(arguments).await,
        Command::Search(arguments) => search::run(arguments).await,
        Command::Export(arguments) => export::run(arguments).await,
        Command::Disclose(arguments) => disclose::run(arguments).await,
        Command::Explain(arguments) => explain::run(arguments).await,
        Command::Terms(arguments) => terms::run(arguments).await,
    }
}

/// A collection on the cluster, with its schema and the nodes through which it is reached.
struct Remote {
    nodes: Failover,
    name: String,
    schema: Schema,
    /// With this, its searches are of all those collections.
    several: Option<several::Several>,
}

fn schema_of(collection: CollectionBody) -> (String, Schema) {
    let CollectionBody { name, dimensions, metric, attributes, cluster_by, model, token_rule, .. } =
        collection;
    (name, Schema { dimensions, metric, attributes, cluster_by, model, token_rule })
}

impl Remote {
    async fn open(connection: &ConnectionArguments, name: &str) -> Result<Self> {
        ensure!(
            !name.contains([',', '*']),
            "{name} names several collections, and this command takes one at a time"
        );
        let absent =
            || format!("there is no collection named {name}; `tideline collection` has `list` and `create`");
        Self::find(connection, name).await?.with_context(absent)
    }

    async fn find(connection: &ConnectionArguments, name: &str) -> Result<Option<Self>> {
        let nodes = connection.failover()?;
        let found = nodes.with_retries(|node| async move { node.collection(name).await }).await;
        if found.as_ref().is_err_and(|failure| failure.code() == Some(ErrorCode::NotFound)) {
            return Ok(None);
        }
        let (name, schema) = schema_of(found?);
        Ok(Some(Self { nodes, name, schema, several: None }))
    }

    /// The collection as it is now.
    async fn describe(&self) -> tideline_client::Result<CollectionBody> {
        self.nodes.with_retries(|node| async move { node.collection(&self.name).await }).await
    }

    async fn load(&self, request: &LoadRequest) -> tideline_client::Result<LoadResponse> {
        self.nodes.with_retries(|node| async move { node.load(&self.name, request).await }).await
    }

    async fn versions(&self, request: &VersionsRequest) -> tideline_client::Result<VersionsResponse> {
        self.nodes.with_retries(|node| async move { node.versions(&self.name, request).await }).await
    }

    async fn key(&self) -> tideline_client::Result<KeyBody> {
        self.nodes.with_retries(|node| async move { node.whoami().await }).await
    }

    /// Returns one vector for each text, from the collection's model.
    async fn embed(&self, texts: Vec<String>, role: TextRole) -> tideline_client::Result<Vec<Vector>> {
        let request = &EmbedRequest { texts, role };
        Ok(self
            .nodes
            .with_retries(|node| async move { node.embed(&self.name, request).await })
            .await?
            .vectors)
    }

    /// If the request's snapshot shows documents that have been hidden from the key since, they are left out. That is
    /// asked for only after a refusal, so that a receipt depends on a second snapshot only if it must.
    async fn search(&self, request: &SearchRequest) -> tideline_client::Result<SearchResponse> {
        match self.search_as_asked(request).await {
            Err(failure) if failure.code() == Some(ErrorCode::Forbidden) && request.snapshot.is_some() => {
                self.search_as_asked(&SearchRequest { skip_hidden: true, ..request.clone() }).await
            }
            outcome => outcome,
        }
    }

    async fn search_as_asked(&self, request: &SearchRequest) -> tideline_client::Result<SearchResponse> {
        if let Some(request) = &self.several.as_ref().map(|several| several.request(request)) {
            return self.nodes.with_retries(|node| async move { node.search_several(request).await }).await;
        }
        self.nodes
            .with_retries(|node| async move { node.search_with_receipt(&self.name, request).await })
            .await
    }
}
