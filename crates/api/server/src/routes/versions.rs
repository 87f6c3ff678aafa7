//! The route that tells when documents were deleted or replaced. An export needs that to find the marks that
//! they had then, and an import to leave out mail that was removed on purpose.

use std::collections::BTreeMap;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{SnapshotRange, VersionsRequest, VersionsResponse, parse};
use tideline_model::{DocId, Error, ErrorCode, Pacer, Result, Snapshot};
use tideline_scheduler::Demand;

use super::Shared;
use crate::App;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json, with_audited_snapshot};

/// List the versions of documents
///
/// Names those of the documents that have been deleted or replaced since a snapshot, and the snapshots that
/// show each version. A patch makes no new version. A key with a filter or scopes is told nothing of a
/// document that is hidden from it, was so when it was deleted, or has been purged.
#[utoipa::path(post, path = "/v1/collections/{name}/versions", operation_id = "versions",
    params(("name" = String, Path)), request_body = VersionsRequest,
    responses((status = 200, body = VersionsResponse)))]
pub async fn list(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (VersionsRequest { mut ids, since }, _share) = app.other_bodies.read(body, parse).await?;
    if ids.len() > VersionsRequest::MAX_IDS {
        return Err(Error::invalid(format!("ids: give at most {}", VersionsRequest::MAX_IDS)).into());
    }
    ids.sort_unstable();
    ids.dedup();
    let _permit = app.node.searcher.admission.admit(Demand::Read).await?;
    let (snapshot, stretches) = app.node.searcher.versions(&name, &ids).await?;
    if since > snapshot.max(app.node.log.cluster_state().position()) {
        return Err(Error::invalid(format!("since: snapshot {since} doesn't exist yet")).into());
    }
    let mut versions = BTreeMap::new();
    for (id, stretches) in ids.into_iter().zip(stretches) {
        let ranges = stretches.into_iter().map(SnapshotRange::from);
        let ranges = Vec::from_iter(ranges.filter(|range| range.last.is_none_or(|last| last >= since)));
        if let Some(newest) = ranges.last()
            && ranges[0].last.is_some()
            && may_see(&app, &caller, &name, &id, newest.last.unwrap_or(snapshot)).await?
        {
            versions.insert(id, ranges);
        }
    }
    Ok(with_audited_snapshot(name, snapshot, json(&VersionsResponse { snapshot, versions })))
}

async fn may_see(app: &App, caller: &Caller, name: &str, id: &DocId, snapshot: Snapshot) -> Result<bool> {
    let schema = app.node.log.cluster_state().collection(name)?.schema.clone();
    let Some(access_filter) = caller.grant().access_filter_in(&schema)? else { return Ok(true) };
    let access_filter = access_filter.validate(&schema)?;
    let document = match app.node.searcher.document(name, id.clone(), Some(snapshot)).await {
        Err(error) if error.code == ErrorCode::SnapshotPurged => None,
        found => found?.1,
    };
    let Some(document) = document else { return Ok(false) };
    access_filter.allows(&document, &mut Pacer::within(&app.node.env.memory.room_for_searches())).await
}
