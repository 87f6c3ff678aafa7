//! The routes by which the commands `backup` and `restore` move an archive's blocks. Their bodies are those of
//! `tideline_archive::wire`, and may change with each release. Other programs use the routes of `history`.

use std::time::SystemTime;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderValue, header};
use tideline_api::{Ending, EndingKind, MAX_RESTORE_BYTES, Seal, parse};
use tideline_model::{AccessRole, Error};

use super::Shared;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json};

/// Plan a backup or a restore
///
/// Only for the command of the same release. It says how to divide the work, and whether the nodes may use the
/// archive themselves.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/plan", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, body = Object)))]
pub async fn plan_backup(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    Ok(json(&app.archiving.plan(&name, &request).await?))
}

/// List the names of dropped collections
///
/// Only for the command of the same release. It lists those that the key may back up. Some may be in use again.
#[utoipa::path(get, path = "/v1/backup/dropped", responses((status = 200, body = Vec<String>)))]
pub async fn dropped_names(State(app): Shared, Extension(caller): Extension<Caller>) -> HandlerResult {
    let cluster_state = app.node.log.read_index().await?;
    let is_admin =
        |name: &&String| caller.for_collection(name).is_ok_and(|it| it.grant().role >= AccessRole::Admin);
    Ok(json(&Vec::from_iter(cluster_state.dropped_names().filter(is_admin))))
}

/// Sign that a backup's collection was dropped
///
/// Only for the command of the same release. The answer is `null` unless this cluster has dropped the sealed collection.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/ending", params(("name" = String, Path)),
    request_body = Seal, responses((status = 200, body = Option<Ending>)))]
pub async fn sign_ending(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (seal, _share): (Seal, _) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let sealed_by = seal.check()?;
    if seal.collection != name {
        return Err(Error::invalid(format!("seal: it must be of {name:?}")).into());
    }
    let (key, cluster_state) = app.node.key_in_use().await?;
    let is_dropped = cluster_state.has_dropped_since_backup(
        &name,
        seal.created,
        (seal.through, seal.chain.parse()?),
        &sealed_by,
    );
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    Ok(json(&is_dropped.then(|| Ending::signed(EndingKind::Dropped, &seal, now, &key))))
}

/// Read blocks for a backup
///
/// Only for the command of the same release. It returns one page of a partition's history, as an archive stores it.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/page", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, content_type = "application/octet-stream")))]
pub async fn read_blocks(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let page = app.archiving.page(&name, request).await?;
    let mut response = app.responses.send(page.len(), move || page.into()).await?;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    Ok(response)
}

/// Write a run of a backup
///
/// Only for the command of the same release. A replica writes the run to an archive that its configuration allows.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/run", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, body = Object)))]
pub async fn write_run(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    Ok(json(&app.archiving.write_run(&name, request).await?))
}

/// Restore blocks
///
/// Only for the command of the same release. It restores the writes in some blocks of an archive.
#[utoipa::path(post, path = "/v1/collections/{name}/restore/blocks", params(("name" = String, Path)),
    request_body(content_type = "application/octet-stream"), responses((status = 200, body = Object)))]
pub async fn restore_blocks(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let bodies = app.write_bodies.for_binary(MAX_RESTORE_BYTES);
    let read = |body| bodies.read(body, |bytes| Ok(Bytes::copy_from_slice(bytes)));
    let ((batch, share), permit) = app.admit_write(body, read).await?;
    caller.confirm(&app).await?;
    Ok(json(&app.archiving.restore(&name, batch, (share, permit)).await?))
}
