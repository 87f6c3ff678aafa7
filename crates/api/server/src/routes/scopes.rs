//! The route from which a package of one scope is made.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use tideline_api::{ScopeHistoryRequest, parse};
use tideline_model::{Error, ErrorCode, Scope};
use tideline_replication::ScopeQuestion;
use tideline_scheduler::Demand;

use super::Shared;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::HandlerResult;

/// Read a scope's history
///
/// Returns one page of the histories of the ids that have ever been in a scope, with their versions in other scopes too.
/// The page is in the nodes' own encoding, and is meant for `tideline disclose`.
#[utoipa::path(post, path = "/v1/collections/{name}/history/scope", operation_id = "scope_history",
    params(("name" = String, Path)), request_body = ScopeHistoryRequest,
    responses((status = 200, content_type = "application/octet-stream", body = Vec<u8>)))]
pub async fn history(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse::<ScopeHistoryRequest>).await?;
    caller.confirm(&app).await?;
    let _permit = app.node.searcher.admission.admit(Demand::Read).await?;
    let cluster_state = app.node.log.read_index().await?;
    let collection = cluster_state.collection(&name)?;
    let through = cluster_state.snapshot_for(collection, Some(request.through))?;
    let scope =
        collection.schema.validate_scope(Some(Scope::new(request.scope.into())))?.expect("it was given");
    let shard = collection.shards_with_refs().nth(request.shard as usize);
    let Some((shard, _)) = shard.filter(|_| request.shards == collection.shard_count()) else {
        return Err(Error::new(
            ErrorCode::Conflict,
            format!("{name} has {} shards now", collection.shard_count()),
        )
        .into());
    };
    let question = ScopeQuestion::Page { scope: scope.value, after: request.after_id, erased_with: None };
    let page = app
        .node
        .replication
        .history
        .encoded_answer_about_scopes(collection, (shard, through), question)
        .await?;
    let mut response = app.responses.send(page.len(), move || page.into()).await?;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    Ok(response)
}
