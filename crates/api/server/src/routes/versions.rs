//! The route that tells when documents were deleted or replaced. An export needs that to find the marks that
//! they had then, and an import to leave out mail that was removed on purpose.

use std::collections::BTreeMap;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{SnapshotRange, VersionsRequest, VersionsResponse, parse};
use tideline_model::{DocId, Error, ErrorCode, Filter, Pacer, Result, Snapshot};
use tideline_scheduler::Demand;

use super::Shared;
use crate::App;
use crate::auth::{Caller, Grantee};
use crate::extract::Path;
use crate::reply::{HandlerResult, to_json, with_audited_snapshot};

/// The most versions in one answer. For a key with a filter or scopes each takes a fetch.
const MAX_VERSIONS: usize = 10_000;
/// About how long one version is in JSON.
const VERSION_BYTES: usize = 50;

/// List the versions of documents
///
/// Names those of the documents that have been deleted or replaced since a snapshot, and the snapshots that
/// show each version. A patch makes no new version. A key with a filter or scopes is told nothing of a
/// version that is hidden from it, was so when it ended, or has been purged, nor of the versions before that.
#[utoipa::path(post, path = "/v1/collections/{name}/versions", operation_id = "versions",
    params(("name" = String, Path)), request_body = VersionsRequest,
    responses((status = 200, body = VersionsResponse)))]
pub async fn list(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share): (VersionsRequest, _) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    app.in_one_collection(&caller, &name, || look_up(&app, &caller, &name, &request)).await
}

async fn look_up(app: &App, caller: &Caller, name: &str, request: &VersionsRequest) -> HandlerResult {
    let (mut ids, since) = (request.ids.clone(), request.since);
    if ids.len() > VersionsRequest::MAX_IDS {
        return Err(Error::invalid(format!("ids: give at most {}", VersionsRequest::MAX_IDS)).into());
    }
    ids.sort_unstable();
    ids.dedup();
    let _permit = app.node.searcher.admission.admit(Demand::Read).await?;
    let (snapshot, stretches) = app.node.searcher.versions(name, &ids).await?;
    if since > snapshot.max(app.node.log.cluster_state().position()) {
        return Err(Error::invalid(format!("since: snapshot {since} doesn't exist yet")).into());
    }
    let (callers, mut deleted) = (caller.under_each_grant(), None);
    for caller in &callers {
        deleted = deleted.max(may_have_deleted(app, caller, name, request).await?);
    }
    let bytes = stretches.iter().map(|it| size_of_val(&it[..])).sum();
    let _held = app.node.env.memory.room_for_searches().hold(bytes)?;
    let (mut versions, mut count) = (BTreeMap::new(), 0);
    for (id, stretches) in ids.into_iter().zip(stretches) {
        let has_ended = |range: &SnapshotRange| range.last.is_some();
        let newest_first = stretches.into_iter().rev().map(SnapshotRange::from);
        let asked = newest_first.take_while(|range| range.last.is_none_or(|last| last >= since));
        if !asked.clone().any(|range| has_ended(&range)) {
            continue;
        }
        let mut ranges = Vec::new();
        for caller in &callers {
            // A key could write an id itself to learn of its past, so a hidden version hides those before it. They
            // don't count towards the limit either, which would give them away.
            for (place, range) in asked.clone().enumerate() {
                if !may_see(app, caller, name, &id, range.last.unwrap_or(snapshot)).await? {
                    break;
                }
                if count + place >= MAX_VERSIONS && has_ended(&range) {
                    let cause = format!("these ids have over {MAX_VERSIONS} versions; ask for fewer");
                    return Err(Error::new(ErrorCode::TooLarge, cause).into());
                }
                ranges.extend((place == ranges.len()).then_some(range));
            }
        }
        if ranges.iter().any(has_ended) {
            count += ranges.len();
            ranges.reverse();
            versions.insert(id, ranges);
        }
    }
    let bytes = count * VERSION_BYTES + versions.keys().map(|id| id.as_str().len()).sum::<usize>();
    let response =
        app.responses.send(bytes, move || to_json(&VersionsResponse { snapshot, versions, deleted })).await?;
    Ok(with_audited_snapshot(name.to_owned(), snapshot, response))
}

async fn may_have_deleted(
    app: &App,
    caller: &Grantee,
    name: &str,
    request: &VersionsRequest,
) -> Result<Option<bool>> {
    let schema = app.node.log.cluster_state().collection(name)?.schema.clone();
    let Some(sought) = request.sought(&schema)? else { return Ok(None) };
    let access = match caller.grant().access_filter_in(&schema)? {
        Some(access_filter) => access_filter.validated_filter(&schema)?,
        None => Filter::And(Vec::new()),
    };
    app.node.searcher.may_have_deleted(name, sought, access).await.map(Some)
}

async fn may_see(app: &App, caller: &Grantee, name: &str, id: &DocId, snapshot: Snapshot) -> Result<bool> {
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
