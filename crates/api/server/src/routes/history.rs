//! The routes from which backups and restores are made: sealing a collection, reading its history
//! and writing that history back.

use std::sync::Arc;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use tideline_api::{
    ArchivedWrite, BeginRestore, CollectionBody, CollectionSettings, Done, HistoryBody, KeyEndBody,
    MAX_RESTORE_BYTES, RestoreRequest, Seal, SealFiles, parse,
};
use tideline_model::{Dated, Digest, Error, ErrorCode, HistoryPage, Result, Sent, Snapshot};
use tideline_scheduler::Demand;
use tideline_state::{CollectionSpec, KeyEnd, KeyEnds, Origin};
use utoipa::IntoParams;

use super::Shared;
use super::collections::{check_name, described};
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, json, to_json};
use crate::responses::document_bytes;

/// Seal a collection
///
/// Returns a signed statement of the collection's current settings and hash chain. Every backup
/// begins with one.
#[utoipa::path(get, path = "/v1/collections/{name}/seal", params(("name" = String, Path)),
    responses((status = 200, body = Seal)))]
pub async fn seal(State(app): Shared, Path(name): Path<String>) -> HandlerResult {
    let (key, cluster_state) = app.node.key_in_use().await?;
    let collection = cluster_state.collection(&name)?;
    collection.require_whole()?;
    let Origin { created, last_write, through, chain, signers, holds, hold_scopes, lost, vague_through } =
        cluster_state.origin_for(collection);
    let shards = Some(collection.shard_count());
    let replicas = Some(collection.replicas);
    let ends = cluster_state.key_ends_for(collection).into_iter();
    let seal = Seal {
        version: Some(Seal::VERSION),
        collection: name,
        settings: CollectionSettings::new((*collection.schema).clone(), shards, replicas),
        created,
        last_write,
        through,
        lost,
        vague_through,
        chain: chain.to_string(),
        holds: holds.into_iter().collect(),
        hold_scopes: hold_scopes.into_iter().map(|(label, scope)| (label, scope.into())).collect(),
        signers: signers.iter().map(ToString::to_string).collect(),
        sealed_at: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        ends: Some(ends.map(|(key, end)| (key.to_string(), end_body(end))).collect()),
        ..Seal::default()
    };
    app.node.note_seal(collection).await;
    Ok(json(&seal.with_scope_chains(collection.chains_to_seal().as_deref()).signed(&key)))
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

fn end_body(KeyEnd { last_write, chain, in_use_through, retired_at }: KeyEnd) -> KeyEndBody {
    KeyEndBody { last_write, chain: chain.to_string(), in_use_through, retired_at }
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
            replication.history_in_pieces(&name, (after, range.after_id.map(Into::into)), through).await?
        }
        false => replication.history(&name, after, through).await?,
    };
    let changes = writes.iter().flat_map(|(_, write)| &write.changes);
    let bytes = changes.map(|it| it.id().as_str().len() + it.document().map_or(0, document_bytes)).sum();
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
    let (BeginRestore { seal, shards, replicas }, _share) = app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    check_name(&name)?;
    if seal.collection != name {
        return Err(Error::invalid(format!(
            "seal: it is of {:?}, the name in its receipts",
            seal.collection
        ))
        .into());
    }
    seal.check()?;
    let (origin, scope_chains) = (origin_of(&seal)?, seal.decode_scope_chains()?);
    let key_ends = Arc::new(key_ends_of(&seal, &origin)?);
    let spec = CollectionSpec { name, schema: seal.settings.into_schema(), shards, replicas };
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
    app.node.replication.restore(&name, writes, chain).await?;
    Ok(json(&Done {}))
}

fn origin_of(seal: &Seal) -> Result<Origin> {
    let &Seal { created, last_write, through, .. } = seal;
    let is_in_order = |&(first, last): &(Snapshot, Snapshot)| {
        [first, last, through].is_sorted() && !(first..=last).contains(&last_write)
    };
    if ![created, last_write, through, max_restored_snapshot()].is_sorted()
        || !seal.lost.iter().all(is_in_order)
    {
        return Err(Error::invalid("seal: its numbers are out of order or too large"));
    }
    let signers = seal.signers.iter().map(|key| key.parse()).collect::<Result<_>>()?;
    let holds = seal.holds.iter().cloned().collect();
    Ok(Origin {
        created,
        last_write,
        through,
        chain: seal.chain.parse()?,
        signers,
        holds,
        hold_scopes: seal
            .holds
            .iter()
            .filter_map(|it| Some((it.clone(), seal.hold_scopes.get(it)?.clone().into())))
            .collect(),
        lost: seal.lost.clone(),
        vague_through: seal.version.map_or(Some(through), |_| seal.vague_through.min(Some(through))),
    })
}

/// The ends of the seal's keys. An older archive shows only that the key which sealed it was in use.
fn key_ends_of(seal: &Seal, origin: &Origin) -> Result<KeyEnds> {
    let Some(sealed) = seal.ends_of_keys() else {
        let end = KeyEnd { in_use_through: origin.through, ..origin.unknown_end() };
        return Ok([(seal.signer.parse()?, end)].into());
    };
    let mut ends = KeyEnds::new();
    for key in &origin.signers {
        let Some(body) = sealed.get(&key.to_string()) else { continue };
        let &KeyEndBody { last_write, in_use_through, retired_at, .. } = body;
        if last_write > origin.last_write || in_use_through > origin.through {
            return Err(Error::invalid("key_ends: a key ends after the archive"));
        }
        ends.insert(*key, KeyEnd { last_write, chain: body.chain.parse()?, in_use_through, retired_at });
    }
    Ok(ends)
}

/// The highest snapshot number that an archive may have. A restore raises the whole cluster's
/// numbers above the archive's, and they must stay below 2^53 to be exact in JSON.
///
/// No fixed limit would do, because a cluster that had restored an archive at the limit would pass
/// it, and its own backups could then never be restored. This one rises by a million a second,
/// which is faster than any log, and reaches 2^53 in the year 2255.
fn max_restored_snapshot() -> Snapshot {
    let microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    Snapshot(microseconds.clamp(1 << 50, 1 << 53) as u64)
}
