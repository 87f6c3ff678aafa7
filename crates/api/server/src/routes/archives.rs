//! The routes by which the commands `backup` and `restore` move an archive's blocks. Their bodies are those of
//! `tideline_archive::wire`, and may change with each release. Other programs use the routes of `history`.

use std::time::SystemTime;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderValue, header};
use tideline_api::{Closure, Ending, MAX_RESTORE_BYTES, Seal, parse};
use tideline_archive::wire::{EndingRequest, Local, RenewRequest, Renewed, StoredSeal, Tenure, Writes};
use tideline_model::{Digest, Error};
use tideline_scheduler::Lane;

use super::Shared;
use super::seals::{backup_digest, holds_of, is_confirmed_by};
use super::standing::Archived;
use crate::archiving::site_of;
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
    Ok(json(&Vec::from_iter(cluster_state.dropped_names().filter(|name| caller.administers(name)))))
}

/// Sign that a backup's collection was dropped or closed
///
/// Only for the command of the same release. The answer is `null` unless this cluster has dropped the sealed collection,
/// or no longer has it open.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/ending", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, body = Option<Ending>)))]
pub async fn sign_ending(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share): (EndingRequest, _) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let (archived, seal) = (Archived::new(&name, &request, None)?, &request.seal);
    let (key, cluster_state) = app.node.key_in_use().await?;
    let Local { tenure, writes, .. } = archived.local(&cluster_state);
    let closure = archived.collection(&cluster_state).filter(|_| tenure == Tenure::Closed).and_then(|it| {
        let elsewhere = match writes {
            Writes::Same => None,
            Writes::More => Some(it.life.closed_into.as_deref()?.to_owned()),
            Writes::Other => return None,
        };
        let (site, through) = (site_of(&cluster_state), cluster_state.position());
        let vouches = it.life.closed_backup == Some(backup_digest(seal))
            || writes == Writes::Same && is_confirmed_by(seal, &cluster_state, it);
        Some(Closure { site, elsewhere, holds: holds_of(it), through, vouches })
    });
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    Ok(json(
        &(tenure == Tenure::Dropped || closure.is_some()).then(|| Ending::signed(closure, seal, now, &key)),
    ))
}

/// Renew seals
///
/// Only for the command of the same release. It signs those seals anew whose collections have not changed, and that the key
/// may back up.
#[utoipa::path(post, path = "/v1/backup/renew", request_body = Object, responses((status = 200, body = Object)))]
pub async fn renew_seals(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    headers: header::HeaderMap,
    body: Body,
) -> HandlerResult {
    let (RenewRequest { seals }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    if seals.len() > RenewRequest::MAX_SEALS {
        return Err(Error::invalid(format!("seals: name at most {}", RenewRequest::MAX_SEALS)).into());
    }
    let (key, cluster_state) = app.node.key_in_use().await?;
    let site = site_of(&cluster_state);
    let pass = app.passes.of(&headers, &cluster_state);
    let renew = move |StoredSeal { collection: name, gist, through, files }| {
        let collection = cluster_state.collection(&name).ok().filter(|it| {
            caller.administers(&name)
                && it.require_writable().is_ok()
                && cluster_state.undone_purge(it).is_none()
                // A backup may have erased a purge, and ended before it could say so.
                && it.archives_lacking_a_purge().next().is_none()
        })?;
        let seal = Seal {
            files: Some(files.parse::<Digest>().ok()?.to_string()),
            ..super::passes::seal_in(pass.as_ref(), &cluster_state, collection, &caller).1
        };
        let seal = if pass.is_some() { seal } else { super::passes::from_version_7::readable(seal) };
        let is_same = through <= seal.through && seal.gist().to_string() == gist;
        is_same.then(|| (name, seal.signed(&key).into()))
    };
    let renewals =
        app.node.env.compute_in(Lane::Long, move || seals.into_iter().filter_map(renew).collect()).await;
    Ok(json(&Renewed { site, renewals }))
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
