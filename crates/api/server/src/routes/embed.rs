//! The route that turns texts into vectors with a collection's embedding model.

use std::time::Instant;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{EmbedRequest, EmbedResponse, Sentence, TextRole, Vector, parse};
use tideline_model::{Result, Snapshot};
use tideline_scheduler::{Phase, timed};
use tideline_state::ClusterState;

use super::Shared;
use crate::App;
use crate::auth::{Caller, Deadline};
use crate::extract::Path;
use crate::models::Occasion;
use crate::reply::{HandlerResult, json};

/// Embed texts
///
/// Returns a vector for each text, from the collection's model. A model may give slightly different
/// numbers for the same text each time.
#[utoipa::path(post, path = "/v1/collections/{name}/embed", params(("name" = String, Path)),
    request_body = EmbedRequest, responses((status = 200, body = EmbedResponse)))]
pub async fn embed(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (EmbedRequest { texts, role }, _share) = app.other_bodies.read(body, parse).await?;
    let cluster_state = app.node.log.read_index().await?;
    let (model, vectors) = embed_for(&app, &caller, &cluster_state, (&[&name], None), &texts, role).await?;
    Ok(json(&EmbedResponse { model, vectors: vectors.into_iter().map(Vector::Packed).collect() }))
}

/// A request as it has been parsed. One that has sentences can be converted only once they have been embedded.
pub enum Parsed<Ready, Request> {
    Ready(Box<Ready>),
    WithSentences(Box<Request>),
}

/// Replaces each sentence by its vector. A model has a timeout of its own, so the deadline is returned
/// without the wait for it.
pub async fn embed_sentences(
    app: &App,
    caller: &Caller,
    collection: &str,
    snapshot: Option<Snapshot>,
    sentences: Vec<Sentence<'_>>,
    deadline: Deadline,
) -> Result<Deadline> {
    embed_sentences_for_all(app, caller, &[collection], snapshot, sentences, deadline).await
}

/// The same, for collections that share a model.
pub async fn embed_sentences_for_all(
    app: &App,
    caller: &Caller,
    collections: &[&str],
    snapshot: Option<Snapshot>,
    mut sentences: Vec<Sentence<'_>>,
    deadline: Deadline,
) -> Result<Deadline> {
    let cluster_state = deadline.cover(app.node.log.read_index()).await?;
    let began = Instant::now();
    while !sentences.is_empty() {
        let next = Vec::from_iter(sentences.drain(..sentences.len().min(EmbedRequest::MAX_TEXTS)));
        let texts = Vec::from_iter(next.iter().map(|sentence| sentence.text().to_owned()));
        let (_, vectors) =
            embed_for(app, caller, &cluster_state, (collections, snapshot), &texts, TextRole::Query).await?;
        next.into_iter().zip(vectors).for_each(|(sentence, vector)| sentence.replace_by(vector));
    }
    Ok(deadline.postponed_by(began.elapsed()))
}

/// Embeds texts for collections. Returns the name of their model, and one vector for each text.
/// `cluster_state` must come from a read of the log.
async fn embed_for(
    app: &App,
    caller: &Caller,
    cluster_state: &ClusterState,
    (collections, snapshot): (&[&str], Option<Snapshot>),
    texts: &[String],
    role: TextRole,
) -> Result<(String, Vec<Vec<f32>>)> {
    caller.is_valid_in(app, cluster_state)?;
    let occasion = Occasion { sees_all: collections.iter().all(|name| caller.sees_all_of(name)), snapshot };
    let collections = collections.iter().map(|name| Ok(&**cluster_state.collection(name)?));
    let collections = collections.collect::<Result<Vec<_>>>()?;
    let vectors =
        timed(Phase::Embed, app.models.embed_for(&app.node, &collections, occasion, texts, role)).await?;
    Ok((collections[0].schema.model.clone().unwrap_or_default(), vectors))
}
