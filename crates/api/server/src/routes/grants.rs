//! The routes for single sign-on: where to sign in, and what each of the provider's groups may do.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{Done, GrantList, KeyBody, KeySettings, SignIn, check_label};
use tideline_model::{Dated, Error, ErrorCode, Sent};

use super::Shared;
use super::collections::check_no_secret;
use super::keys::{grant_bytes, read_grant};
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json, list_to_json};

/// Say where people sign in
#[utoipa::path(get, path = "/v1/sign-in", responses((status = 200, body = SignIn)))]
pub async fn sign_in(State(app): Shared) -> HandlerResult {
    Ok(json(&SignIn { provider: app.console_sign_in().await }))
}

/// List what groups may do
#[utoipa::path(get, path = "/v1/grants", operation_id = "list_grants", responses((status = 200, body = GrantList)))]
pub async fn list(State(app): Shared) -> HandlerResult {
    let cluster_state = app.node.log.read_index().await?;
    let bytes = cluster_state.group_grants().map(|it| grant_bytes(&it.grant)).sum();
    let list = move || {
        list_to_json(
            "grants",
            cluster_state.group_grants().map(|it| KeyBody::new(Some(&it.group), &it.grant)),
        )
    };
    Ok(app.responses.send(bytes, list).await?)
}

/// Set what a group may do
///
/// The group is one of the identity provider's. This replaces its earlier grant, on every node at once, also for
/// people who have signed in already.
#[utoipa::path(put, path = "/v1/grants/{group}", operation_id = "set_grant", params(("group" = String, Path)),
    request_body = KeySettings, responses((status = 200, body = Done)))]
pub async fn set(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(group): Path<String>,
    body: Body,
) -> HandlerResult {
    let (grant, _share) = app.other_bodies.read(body, read_grant).await?;
    caller.confirm(&app).await?;
    check_label("group", Some(&group))?;
    check_no_secret("group", &group)?;
    if let Caller::Anyone = caller {
        let message = "a first grant would lock everyone else out; start the nodes with a root key";
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    app.node.set_grant(Dated(group, sent), Some(grant)).await?;
    Ok(json(&Done {}))
}

/// Take a group's grant away
#[utoipa::path(delete, path = "/v1/grants/{group}", operation_id = "revoke_grant", params(("group" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn revoke(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Path(group): Path<String>,
) -> HandlerResult {
    check_label("group", Some(&group))?;
    app.node.set_grant(Dated(group, sent), None).await?;
    Ok(json(&Done {}))
}
