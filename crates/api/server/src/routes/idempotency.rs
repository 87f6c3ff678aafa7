//! The routes by which idempotency keys go into an archive and come back, so that a write which is
//! sent again after a restore takes effect only once, on any cluster.

use std::num::NonZero;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::Deserialize;
use tideline_api::{ArchivedKey, Done, IdempotencyKeys, parse};
use tideline_model::{CollectionId, Dated, Error, Result, Sent};
use tideline_state::{IdempotencyHash, KeptAnswer, KeptKey, TICK_INTERVAL};
use utoipa::IntoParams;

use super::Shared;
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, json};

/// One request becomes one entry of the log, which must stay small.
const MAX_KEYS: usize = 1024;
const MAX_SALTS: usize = 64;
/// No position of the log is higher, since it would not be exact in JSON.
const MAX_NUMBER: u64 = 1 << 53;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    after: Option<String>,
}

/// Read a collection's idempotency keys
///
/// Returns one page of their hashes, for a backup.
#[utoipa::path(get, path = "/v1/collections/{name}/idempotency", operation_id = "idempotency_keys",
    params(("name" = String, Path), PageParameters), responses((status = 200, body = IdempotencyKeys)))]
pub async fn read(
    State(app): Shared,
    Path(name): Path<String>,
    QueryString(page): QueryString<PageParameters>,
) -> HandlerResult {
    let after = page.after.as_deref().map(from_hex).transpose()?.map(IdempotencyHash);
    let (salts, keys) = app.node.idempotency_keys(&name, after).await?;
    let salts = salts.into_iter().map(|salt| salt.0).collect();
    Ok(json(&IdempotencyKeys { salts, keys: keys.into_iter().map(archived).collect() }))
}

/// Restore idempotency keys
///
/// Takes one page of them, before the archive's last writes. Keys that have ended, or whose writes come
/// after the seal, are skipped. The caller must leave out any other whose write the archive lacks.
#[utoipa::path(post, path = "/v1/collections/{name}/idempotency", operation_id = "restore_idempotency_keys",
    params(("name" = String, Path)), request_body = IdempotencyKeys, responses((status = 200, body = Done)))]
pub async fn restore(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (IdempotencyKeys { salts, keys }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    if keys.len() > MAX_KEYS || salts.len() > MAX_SALTS {
        return Err(
            Error::invalid(format!("a page has at most {MAX_KEYS} keys and {MAX_SALTS} salts")).into()
        );
    }
    let mut numbers = keys.iter().flat_map(|key| [key.number.0, key.ends_at]).chain(salts.iter().copied());
    if numbers.any(|number| number > MAX_NUMBER) {
        return Err(Error::invalid(format!("the numbers in a page are at most {MAX_NUMBER}")).into());
    }
    let keys: Vec<_> = keys.iter().map(kept).collect::<Result<_>>()?;
    let most = KeptAnswer::MAX_BYTES;
    if keys.iter().flat_map(|key| &key.answer).map(|answer| answer.0.len()).sum::<usize>() > most {
        return Err(Error::invalid(format!("the answers in a page take at most {most} bytes")).into());
    }
    app.node
        .restore_idempotency_keys(Dated(&*name, sent), salts.into_iter().map(CollectionId).collect(), keys)
        .await?;
    Ok(json(&Done {}))
}

fn archived(KeptKey { hash, digest, number, ticks_left, chain, answer }: KeptKey) -> ArchivedKey {
    let ends_at = now() + ticks_left * TICK_INTERVAL.as_secs();
    let chain = chain.map(|chain| format!("{chain:016x}"));
    let answer = answer.map(|answer| BASE64_STANDARD.encode(&answer.0[..]));
    ArchivedKey { hash: to_hex(hash.0), digest: to_hex(digest), number, ends_at, chain, answer }
}

fn kept(key: &ArchivedKey) -> Result<KeptKey> {
    let chain = key.chain.as_ref().map(|digits| u64::from_str_radix(digits, 16)).transpose();
    let chain = chain.map_err(|_| Error::invalid("the chain of a key is 16 hex digits"))?;
    let answer = key.answer.as_ref().map(|text| BASE64_STANDARD.decode(text)).transpose();
    let answer = answer.map_err(|_| Error::invalid("the answer of a key is in base64"))?;
    Ok(KeptKey {
        answer: answer.map(KeptAnswer::new),
        hash: IdempotencyHash(from_hex(&key.hash)?),
        digest: from_hex(&key.digest)?,
        number: key.number,
        ticks_left: key.ends_at.saturating_sub(now()).div_ceil(TICK_INTERVAL.as_secs()),
        chain: chain.and_then(NonZero::new),
    })
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn to_hex(bytes: [u8; 16]) -> String {
    format!("{:032x}", u128::from_be_bytes(bytes))
}

fn from_hex(digits: &str) -> Result<[u8; 16]> {
    let number = u128::from_str_radix(digits, 16);
    number.map(u128::to_be_bytes).map_err(|_| Error::invalid("a hash or digest of a key is 32 hex digits"))
}
