//! The routes from which backups and restores are made: sealing a collection, reading its history
//! and writing that history back.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use tideline_api::{
    ArchivedWrite, BeginRestore, CollectionBody, Done, HistoryBody, MAX_RESTORE_BYTES, RestoreRequest, Seal,
    SealFiles, parse,
};
use tideline_model::{Dated, Digest, Error, ErrorCode, HistoryPage, Result, Sent, Snapshot};
use tideline_scheduler::Demand;
use utoipa::IntoParams;

use super::Shared;
use super::collections::described;
use super::seals::{Unsealed, unseal};
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, json, to_json};
use crate::responses::document_bytes;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SealParameters {
    /// Also seals a collection that is `closing`. Only the backup that closes it may ask for that.
    closing: Option<bool>,
}

/// Seal a collection
///
/// Returns a signed statement of the collection's current settings and hash chain. Every backup
/// begins with one.
#[utoipa::path(get, path = "/v1/collections/{name}/seal", params(("name" = String, Path), SealParameters),
    responses((status = 200, body = Seal)))]
pub async fn seal(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    QueryString(SealParameters { closing }): QueryString<SealParameters>,
    headers: HeaderMap,
) -> HandlerResult {
    let (key, cluster_state) = app.node.key_in_use().await?;
    let collection = cluster_state.collection(&name)?;
    if closing == Some(true) { collection.require_history() } else { collection.require_whole() }?;
    let pass = app.passes.of(&headers, &cluster_state);
    let (collection, mut seal) = super::passes::seal_in(pass.as_ref(), &cluster_state, collection, &caller);
    app.node.note_seal(collection).await;
    seal = super::passes::from_version_7::for_backup(seal, &headers);
    // Earlier releases refuse a seal with a field that they don't know.
    seal.automatic &= headers.get("Prefer").is_some_and(|it| it == Seal::WITH_SIZING);
    Ok(json(&seal.signed(&key)))
}

/// Seal an archive's files
///
/// Signs a seal of this cluster again, together with the digest of the files that a backup has written
/// for it. Every backup ends with this. If the signing keys have changed since the seal was made, the
/// answer is `conflict`, and the backup needs a newer seal.
#[utoipa::path(post, path = "/v1/collections/{name}/seal/files", params(("name" = String, Path)),
    request_body = SealFiles, responses((status = 200, body = Seal)))]
pub async fn seal_files(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (SealFiles { seal, files }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let files: Digest = files.parse().map_err(|error: Error| error.within("files"))?;
    let sealed_by = seal.check()?;
    if seal.collection != name || seal.version.is_none() {
        return Err(Error::invalid(format!("seal: it must be of {name:?}, and have a version")).into());
    }
    // A retired key may have been stolen, and what it has signed must not gain a better signature.
    let (key, cluster_state) = app.node.key_in_use().await?;
    let is_trusted = cluster_state.signer(&sealed_by).is_some_and(|it| !cluster_state.is_retired(it));
    if !is_trusted || !seal.signers.contains(&key.public().to_string()) {
        let message = "seal: it is not of the keys that this cluster now uses: take a new one";
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    Ok(json(&Seal { files: Some(files.to_string()), ..seal }.signed(&key)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryParameters {
    after: u64,
    through: u64,
    /// The `through_id` of the previous page, if it had one.
    after_id: Option<String>,
}

/// Read a collection's history
///
/// Returns one page of the writes whose numbers are above `after` and at most `through`. With the header
/// `Prefer: pieces`, a large write is divided among several pages. Without it none is, and the request fails with
/// `memory_full` if the node can't hold one.
#[utoipa::path(get, path = "/v1/collections/{name}/history", operation_id = "history",
    params(("name" = String, Path), HistoryParameters), responses((status = 200, body = HistoryBody)))]
pub async fn read(
    State(app): Shared,
    Path(name): Path<String>,
    QueryString(range): QueryString<HistoryParameters>,
    headers: HeaderMap,
) -> HandlerResult {
    let _permit = app.node.searcher.admission.admit(Demand::Read).await?;
    let (after, through, replication) =
        (Snapshot(range.after), Snapshot(range.through), &app.node.replication);
    let takes_pieces =
        range.after_id.is_some() || headers.get("Prefer").is_some_and(|it| it == HistoryBody::IN_PIECES);
    let HistoryPage { writes, through, through_id, purged } = match takes_pieces {
        true => {
            replication
                .history
                .page_in_pieces(&name, (after, range.after_id.map(Into::into)), through)
                .await?
        }
        false => replication.history.page(&name, after, through).await?,
    };
    let changes = writes.iter().flat_map(|(_, write)| &write.changes);
    let bytes =
        changes.clone().map(|it| it.id().as_str().len() + it.document().map_or(0, document_bytes)).sum();
    // The answer's share covers only the content, and the page is held twice over while it is converted.
    let _memory = app.node.env.memory.charge(2 * changes.map(|it| it.overhead_bytes() as u64).sum::<u64>());
    let body = move || {
        let writes = writes.into_iter().map(ArchivedWrite::from).collect();
        to_json(&HistoryBody { writes, through, through_id, purged: purged.into_iter().collect() })
    };
    Ok(app.responses.send(bytes, body).await?)
}

/// Begin a restore
///
/// If the restore has already begun, this resumes it, and the reply's `snapshot` says how far it
/// got.
#[utoipa::path(put, path = "/v1/collections/{name}/restore", params(("name" = String, Path)),
    request_body = BeginRestore, responses((status = 200, body = CollectionBody)))]
pub async fn begin_restore(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (begin, _share) = app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let Unsealed { spec, origin, key_ends, scope_chains } =
        unseal(&*app.node.log.read_index().await?, &name, begin)?;
    Ok(json(&described(
        &app,
        &*app.node.begin_restore(Dated(spec, sent), origin, key_ends, scope_chains).await?,
    )))
}

/// Restore writes
///
/// Writes that the collection already has are skipped. The collection opens for use once its hash
/// chain equals the one in the seal.
#[utoipa::path(post, path = "/v1/collections/{name}/restore", params(("name" = String, Path)),
    request_body = RestoreRequest, responses((status = 200, body = Done)))]
pub async fn restore(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let read = |json: &[u8]| {
        let RestoreRequest { writes, chain } = parse(json)?;
        Ok((writes.into_iter().map(ArchivedWrite::into_parts).collect::<Result<_>>()?, chain.parse()?))
    };
    let bodies = app.write_bodies.allowing(MAX_RESTORE_BYTES);
    let (((writes, chain), _share), _permit) = app.admit_write(body, |body| bodies.read(body, read)).await?;
    caller.confirm(&app).await?;
    app.node.replication.writer.restore(&name, writes, chain).await?;
    Ok(json(&Done {}))
}
