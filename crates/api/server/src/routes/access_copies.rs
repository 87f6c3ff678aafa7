//! The routes by which the commands carry keys and grants through an archive. Their bodies are those of
//! `tideline_archive::wire`, and may change with each release.

use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use base64::prelude::{BASE64_STANDARD, Engine};
use tideline_api::{AccessRecord, parse};
use tideline_archive::wire::{AccessPurpose, AccessReply, AccessRequest, TakeAccess};
use tideline_model::{Error, ErrorCode, Result};
use tideline_node::{AccessLeftOut, AccessTaking};
use tideline_state::AccessCopy;
use tideline_transport::{decode, encode};

use super::Shared;
use crate::App;
use crate::archiving::site_of;
use crate::auth::Caller;
use crate::reply::{HandlerResult, json};

/// Sign a copy of the keys and grants
///
/// Only for the command of the same release. It has no key's secret.
#[utoipa::path(post, path = "/v1/backup/access", request_body = Option<Object>,
    responses((status = 200, body = AccessRecord)))]
pub async fn copy_access(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    let read = |json: &[u8]| if json.is_empty() { Ok(None) } else { parse::<Option<AccessRequest>>(json) };
    let (request, _share) = app.other_bodies.read(body, read).await?;
    caller.confirm(&app).await?;
    let (key, cluster_state) = app.node.key_in_use().await?;
    let backed_up = request.map_or(cluster_state.position(), |it| it.backed_up);
    let record = AccessRecord {
        content: BASE64_STANDARD
            .encode(encode(&cluster_state.access_copy(site_of(&cluster_state), backed_up))),
        through: cluster_state.position(),
        signed_at: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        ..AccessRecord::default()
    };
    Ok(json(&record.signed(&key)))
}

/// Take a copy of keys and grants
///
/// Only for the command of the same release. The answer names what has been left out.
#[utoipa::path(post, path = "/v1/restore/access-copy", request_body = Object, responses((status = 200, body = Option<Object>)))]
pub async fn take_access(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.write_bodies.read(body, parse).await?;
    Ok(json(&take(&app, &caller, request).await?))
}

async fn take(app: &App, caller: &Caller, request: TakeAccess) -> Result<Option<AccessReply>> {
    let TakeAccess { record, purpose, is_behind } = request;
    caller.confirm(app).await?;
    record.check()?;
    let copy = BASE64_STANDARD.decode(&record.content).ok().and_then(|bytes| decode(&bytes));
    let mut copy: AccessCopy =
        copy.ok_or_else(|| Error::invalid("content: it is from a later version of Tideline"))?;
    if purpose == AccessPurpose::Promote && !app.node.is_updated_by(&copy, record.through).await? {
        return Ok(None);
    }
    if let Caller::Anyone = caller {
        let message = "a first key would lock everyone else out; start the nodes with a root key";
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    if purpose == AccessPurpose::RestoreOutdated {
        (copy.early_keys, copy.early_groups) = Default::default();
    }
    let how = AccessTaking {
        through: record.through,
        is_own: copy.site == site_of(&app.node.log.cluster_state()),
        is_behind,
        is_followed: (purpose != AccessPurpose::Promote).then_some(purpose == AccessPurpose::Follow),
    };
    let AccessLeftOut { taken, waiting } = app.node.restore_access(&copy, how).await?;
    Ok(Some(AccessReply { taken, waiting }))
}

/// The command of release 0.9.0 goes on following while the second site's nodes are upgraded.
pub mod from_version_7 {
    use super::*;

    /// Restore keys and grants
    ///
    /// Only for the command of release 0.9.0. The answer lists the names that other keys have here.
    #[utoipa::path(post, path = "/v1/restore/access", request_body = AccessRecord,
        responses((status = 200, body = Vec<String>)))]
    pub async fn restore_access(
        State(app): Shared,
        Extension(caller): Extension<Caller>,
        body: Body,
    ) -> HandlerResult {
        let (record, _share): (AccessRecord, _) = app.write_bodies.read(body, parse).await?;
        let has_followers =
            app.node.log.cluster_state().all_collections().any(|it| it.life.follows.is_some());
        let purpose = match record.is_update {
            true => AccessPurpose::Promote,
            false if has_followers => AccessPurpose::Follow,
            false => AccessPurpose::Restore,
        };
        let reply = take(&app, &caller, TakeAccess { record, purpose, is_behind: false }).await?;
        Ok(json(&reply.map(|it| it.taken)))
    }
}
