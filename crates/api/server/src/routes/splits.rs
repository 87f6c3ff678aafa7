//! The routes that begin and cancel the split of a collection's shards.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{CollectionBody, SplitShards, parse};
use tideline_model::{Dated, Sent};
use tideline_node::Layout;

use super::Shared;
use super::collections::described;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json};

/// Split a collection into more shards
///
/// This happens in the background, while searches and writes go on, and changes no answer. The collection has
/// `splitting` until it has ended. The same number again is fine. One that is no multiple of the present number, or
/// another one during a split, is a conflict. If a node lacks the room, this fails with `disk_full` or `memory_full`.
#[utoipa::path(put, path = "/v1/collections/{name}/shards", params(("name" = String, Path)),
    request_body = SplitShards, responses((status = 200, body = CollectionBody)))]
pub async fn split(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (SplitShards { shards, automatic, scatter }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let layout = Layout { shards, is_automatic: automatic, scatters: scatter };
    Ok(json(&described(&app, &*app.node.lay_out(Dated(&*name, sent), layout).await?)))
}

/// Cancel a split
///
/// The collection keeps its old shards, and no longer splits by itself. If no split is under way, this changes nothing.
#[utoipa::path(delete, path = "/v1/collections/{name}/split", params(("name" = String, Path)),
    responses((status = 200, body = CollectionBody)))]
pub async fn cancel_split(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Path(name): Path<String>,
) -> HandlerResult {
    Ok(json(&described(&app, &*app.node.cancel_split(Dated(&*name, sent)).await?)))
}
