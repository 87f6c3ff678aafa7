//! The routes that decide what is kept: purges, which erase documents, and legal holds, which
//! forbid that.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    Done, HoldSettings, PurgePreview, PurgeRequest, PurgeResponse, PurgeTarget, SnapshotRange, check_label,
    parse,
};
use tideline_model::{Dated, Scope, Sent};
use tideline_node::PurgedScope;
use tideline_runtime::joined;
use tideline_scheduler::{Demand, Phase, inherit, timed};
use tideline_search::Lifetimes;
use tracing::Instrument;

use super::Shared;
use super::collections::check_no_secret;
use crate::auth::{Caller, User};
use crate::extract::Path;
use crate::reply::{HandlerResult, json, with_audited_snapshot};

/// Purge documents
///
/// Deletes some documents, or all of one scope, and erases every version that they ever had. This can't be undone. Once it
/// has answered, no request can read them. The collection's `erasing` field lists the nodes that
/// may still have them on disk.
#[utoipa::path(post, path = "/v1/collections/{name}/purge", params(("name" = String, Path)),
    request_body = PurgeRequest, responses((status = 200, body = PurgeResponse)))]
pub async fn purge(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    app.archiving.waiting_purges.wait(&name).await?;
    let read = |body| app.write_bodies.read(body, parse::<PurgeRequest>);
    let ((request, share), permit) = app.admit_write(body, read).await?;
    let credential = caller.credential(&app, None).await?;
    let (node, target) = (app.node.clone(), request.into_target()?);
    let (collection, author) = (name.clone(), caller.author(&user));
    // Like any write, it has a task of its own, so that it goes on if its client hangs up.
    let task = async move {
        let _held = (share, permit);
        let (author, name) = (Some((author, credential)), Dated(&*collection, sent));
        match target {
            PurgeTarget::Ids(ids) => {
                let purged = node.purge_by(author, name, ids.into_iter().collect()).await;
                purged.map(|snapshot| PurgeResponse { snapshot, documents: None, kept: None })
            }
            PurgeTarget::Scope(scope, shared) => {
                let PurgedScope { snapshot, documents, kept } =
                    Box::pin(node.purge_scope(author, name, scope, shared)).await?;
                Ok(PurgeResponse { snapshot, documents: Some(documents), kept: Some(kept) })
            }
        }
    };
    let purged = joined(app.writes.spawn(inherit(timed(Phase::Write, task)).in_current_span())).await?;
    Ok(with_audited_snapshot(name, purged.snapshot, json(&purged)))
}

/// Preview a purge
///
/// Lists the snapshots that a purge of these documents would make unsearchable. It changes nothing.
#[utoipa::path(post, path = "/v1/collections/{name}/purge/preview", params(("name" = String, Path)),
    request_body = PurgeRequest, responses((status = 200, body = PurgePreview)))]
pub async fn preview_purge(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.write_bodies.read(body, parse::<PurgeRequest>).await?;
    caller.confirm(&app).await?;
    let _permit = app.node.searcher.admission.admit(Demand::Read).await?;
    let (Lifetimes { snapshot, documents, stretches }, shared) = match request.into_target()? {
        PurgeTarget::Ids(mut ids) => {
            ids.sort_unstable();
            ids.dedup();
            (app.node.searcher.lifetimes(&name, &ids).await?, None)
        }
        PurgeTarget::Scope(scope, shared) => {
            let (lifetimes, shared) = Box::pin(app.node.preview_scope_purge(&name, scope, shared)).await?;
            (lifetimes, Some(shared))
        }
    };
    let unsearchable = stretches.into_iter().map(SnapshotRange::from).collect();
    Ok(with_audited_snapshot(
        name,
        snapshot,
        json(&PurgePreview { snapshot, documents, unsearchable, shared }),
    ))
}

/// Place a legal hold
///
/// While a collection has a hold it can't be dropped, and no document that the hold covers can be purged.
#[utoipa::path(put, path = "/v1/collections/{name}/holds/{label}", request_body = Option<HoldSettings>,
    params(("name" = String, Path), ("label" = String, Path)), responses((status = 200, body = Done)))]
pub async fn place_hold(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path((name, label)): Path<(String, String)>,
    body: Body,
) -> HandlerResult {
    let read = |json: &[u8]| if json.is_empty() { Ok(None) } else { parse::<Option<HoldSettings>>(json) };
    let (settings, _share) = app.other_bodies.read(body, read).await?;
    caller.confirm(&app).await?;
    check_label("label", Some(&label))?;
    check_no_secret("label", &label)?;
    let scope = settings.and_then(|it| it.scope).map(|value| Scope::new(value.into()));
    app.node.place_hold_on(Dated(&*name, sent), scope, label).await?;
    Ok(json(&Done {}))
}

/// Release a legal hold
#[utoipa::path(delete, path = "/v1/collections/{name}/holds/{label}",
    params(("name" = String, Path), ("label" = String, Path)), responses((status = 200, body = Done)))]
pub async fn release_hold(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Path((name, label)): Path<(String, String)>,
) -> HandlerResult {
    app.node.release_hold(Dated(&*name, sent), label).await?;
    Ok(json(&Done {}))
}
