//! The routes for a document's history.

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use tideline_api::DocumentHistory;
use tideline_model::{DocId, Error, ErrorCode, RevisionQuery, Snapshot};
use utoipa::IntoParams;

use super::Shared;
use crate::App;
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, to_json, with_audited_snapshot};

const DEFAULT_LIMIT: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// List only the writes that are numbered below this.
    before: Option<u64>,
    /// How many changes to list at most. Defaults to 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
}

/// Read a document's history
///
/// Says who changed which attribute and when, newest first. A caller with a filter or scopes is told only of the
/// states of the document that it may see.
#[utoipa::path(get, path = "/v1/collections/{name}/documents/{id}/history", operation_id = "document_history",
    params(("name" = String, Path), ("id" = String, Path), Page), responses((status = 200, body = DocumentHistory)))]
pub async fn read(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path((name, id)): Path<(String, DocId)>,
    QueryString(page): QueryString<Page>,
) -> HandlerResult {
    look_up(&app, caller, name, id, page).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageOfId {
    #[param(value_type = String)]
    id: DocId,
    before: Option<u64>,
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
}

/// Read the history of a document whose id is in the query string
///
/// Use this for the ids `.` and `..`, which most clients can't put in a path.
#[utoipa::path(get, path = "/v1/collections/{name}/document-history", operation_id = "document_history_by_query",
    params(("name" = String, Path), PageOfId), responses((status = 200, body = DocumentHistory)))]
pub async fn read_by_query(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    QueryString(PageOfId { id, before, limit }): QueryString<PageOfId>,
) -> HandlerResult {
    look_up(&app, caller, name, id, Page { before, limit }).await
}

/// A document that is hidden from the caller gets the same error as one that never existed.
async fn look_up(app: &App, caller: Caller, name: String, id: DocId, page: Page) -> HandlerResult {
    let limit = page.limit.unwrap_or(DEFAULT_LIMIT);
    if !(1..=RevisionQuery::MAX_LIMIT).contains(&limit) {
        return Err(Error::invalid(format!("limit: must be from 1 to {}", RevisionQuery::MAX_LIMIT)).into());
    }
    if page.before.is_some_and(|number| i64::try_from(number).is_err()) {
        return Err(Error::invalid("before: no write has so high a number").into());
    }
    let caller = caller.for_ids(app, &name, std::slice::from_ref(&id)).await?;
    let absent = Error::new(ErrorCode::NotFound, format!("{name} has had no document {:?}", id.as_str()));
    let (snapshot, page) =
        app.node.searcher.revisions(&name, id, caller.grant(), (page.before.map(Snapshot), limit)).await?;
    let page = page.ok_or(absent)?;
    let response =
        app.responses.send(page.bytes, move || to_json(&DocumentHistory::new(snapshot, page))).await?;
    Ok(with_audited_snapshot(name, snapshot, response))
}
