//! The routes that create, list and revoke API keys.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{Done, Identity, KeyBody, KeyList, KeySettings, NewKey, Secret, parse};
use tideline_model::{Error, ErrorCode, Grant, Result, Value};
use tideline_state::ApiKey;

use super::Shared;
use super::collections::check_name;
use crate::auth::{Caller, now};
use crate::extract::Path;
use crate::filter_copies::copy_bytes;
use crate::reply::{HandlerResult, json, list_to_json};

/// A key's settings are limited because every node keeps every key in memory, and its filter is
/// sent along with each search.
const MAX_SETTINGS_BYTES: usize = 64 << 10;
const PLAIN_GRANT_BYTES: usize = 200;

/// Describe the key or the person that this request comes from
#[utoipa::path(get, path = "/v1/whoami", responses((status = 200, body = Identity)))]
pub async fn whoami(State(app): Shared, Extension(caller): Extension<Caller>) -> HandlerResult {
    let widest = caller.for_any_passing(|_| Ok(()))?;
    let mut identity =
        Identity { key: KeyBody::new(caller.name(), widest.grant()), user: None, grants: Vec::new() };
    let mut held = app.node.env.memory.room_for_searches().held();
    if let Caller::Person(person) = &caller {
        held.add(person.grants.all().iter().flat_map(|it| &it.grant.access_filter).map(copy_bytes).sum())?;
        identity.user.clone_from(&person.token.user);
        identity.grants.extend(person.grants.all().iter().map(|it| KeyBody::new(Some(&it.group), &it.grant)));
    }
    Ok(json(&identity))
}

/// List the keys that are not revoked
#[utoipa::path(get, path = "/v1/keys", operation_id = "list_keys", responses((status = 200, body = KeyList)))]
pub async fn list(State(app): Shared) -> HandlerResult {
    let cluster_state = app.node.log.read_index().await?;
    let bytes = cluster_state.api_keys().map(|key| grant_bytes(&key.grant)).sum();
    let list = move || {
        list_to_json("keys", cluster_state.api_keys().map(|key| KeyBody::new(Some(&key.name), &key.grant)))
    };
    Ok(app.responses.send(bytes, list).await?)
}

/// About how long a key or a group's grant is in JSON.
pub(super) fn grant_bytes(grant: &Grant) -> usize {
    let names = grant
        .collections
        .iter()
        .flatten()
        .chain(&grant.may_patch)
        .chain(&grant.receives_from)
        .map(String::len);
    let scopes = grant.scopes.iter().flatten().map(Value::bytes);
    let filter = grant.access_filter.iter().map(|it| it.filter().value_bytes());
    PLAIN_GRANT_BYTES + names.chain(scopes).chain(filter).sum::<usize>()
}

/// Create a key
///
/// The key's secret appears in this response and nowhere else. A name can be used only once, even
/// after its key is revoked.
#[utoipa::path(put, path = "/v1/keys/{key}", operation_id = "create_key", params(("key" = String, Path)),
    request_body = KeySettings, responses((status = 200, body = NewKey)))]
pub async fn create(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (grant, _share) = app.other_bodies.read(body, read_grant).await?;
    caller.confirm(&app).await?;
    check_name(&name)?;
    if !grant.receives_from.is_empty() {
        return Err(Error::invalid("receives_from: it is only for the grant of a group").into());
    }
    if Caller::RESERVED_NAMES.contains(&&*name) {
        return Err(Error::invalid(format!("name: {name} is taken by a key in the configuration")).into());
    }
    if let Caller::Anyone = caller {
        let message = "a first key would lock everyone else out; start the nodes with a root key \
            (`tideline cluster up --secure`, or `tideline key root`)";
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    let secret = Secret::generate();
    app.node.create_key(Arc::new(ApiKey { name: name.clone(), hash: secret.hash(), grant })).await?;
    Ok(json(&NewKey { name, secret }))
}

/// Revoke a key
///
/// Once this has answered, no node accepts a new request with the key.
#[utoipa::path(delete, path = "/v1/keys/{key}", params(("key" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn revoke(State(app): Shared, Path(name): Path<String>) -> HandlerResult {
    check_name(&name)?;
    app.node.revoke_key(&name).await?;
    Ok(json(&Done {}))
}

pub(super) fn read_grant(json: &[u8]) -> Result<Grant> {
    if json.len() > MAX_SETTINGS_BYTES {
        let message = format!("body: a key's settings may take {} KiB", MAX_SETTINGS_BYTES >> 10);
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    let grant = parse::<KeySettings>(json)?.into_grant()?;
    if grant.has_expired(now()) { Err(Error::invalid("expires_at: that time has passed")) } else { Ok(grant) }
}
