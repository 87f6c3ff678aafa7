use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use tideline_api::{DocumentBody, Vector, WriteRequest, WriteResponse, parse};
use tideline_model::{DocId, Error, ErrorCode, Snapshot};
use tracing::Instrument;
use utoipa::IntoParams;

use super::Shared;
use crate::body::{joined, sized};
use crate::extract::{Path, Query};
use crate::reply::{Reply, json};

/// Write documents
///
/// Atomic, and durable on a majority of each shard's replicas before it is acknowledged.
#[utoipa::path(post, path = "/v1/collections/{name}/write", params(("name" = String, Path)),
    request_body = WriteRequest, responses((status = 200, body = WriteResponse)))]
pub async fn write(State(app): Shared, Path(name): Path<String>, body: Body) -> Reply {
    let ((write, key), share) =
        app.write_bodies.read(body, |json| parse::<WriteRequest>(json)?.into_parts()).await?;
    let node = app.node.clone();
    let task = async move {
        let _share = share;
        node.replication.write(&name, write, key.as_deref()).await
    };
    let snapshot = joined(app.writes.spawn(task.in_current_span())).await?;
    Ok(json(&WriteResponse { snapshot }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct At {
    /// The newest if left out.
    snapshot: Option<u64>,
}

/// Read a document
#[utoipa::path(get, path = "/v1/collections/{name}/documents/{id}",
    params(("name" = String, Path), ("id" = String, Path), At), responses((status = 200, body = DocumentBody)))]
pub async fn read(
    State(app): Shared,
    Path((name, id)): Path<(String, DocId)>,
    Query(at): Query<At>,
) -> Reply {
    let (snapshot, document) =
        app.node.searcher.document(&name, id.clone(), at.snapshot.map(Snapshot)).await?;
    let absent = || format!("{name} has no document {:?} at snapshot {snapshot}", id.as_str());
    let document = document.ok_or_else(|| Error::new(ErrorCode::NotFound, absent()))?;
    Ok(sized(document.text.len(), || json(&DocumentBody::new(document, Vector::Numbers))).await)
}
