//! The route by which a command learns whether a location has the archive that the cluster expects there.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::parse;
use tideline_archive::{ArchiveRequest, KnownArchives, normalized};
use tideline_model::{AccessRole, Digest, Error, ErrorCode, Version};
use tideline_state::{Command, KnownArchive};

use super::Shared;
use crate::auth::Caller;
use crate::reply::{HandlerResult, json};

const ID_BYTES: usize = 32;

/// Look up or note an archive's id
///
/// Only for the command of the same release. It needs an admin of any collection.
#[utoipa::path(post, path = "/v1/backup/archive", request_body = Object, responses((status = 200, body = Object)))]
pub async fn know_archive(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    if !caller.has_grant(|grant| grant.role >= AccessRole::Admin) {
        return Err(Error::new(ErrorCode::Forbidden, "a backup needs the role admin").into());
    }
    let (ArchiveRequest { location, id, recipients, is_for_closing }, _share) =
        app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let (mut cluster_state, digest) = (app.node.log.read_index().await?, Digest::of(location.as_bytes()));
    if let Some(id) = id.filter(|_| cluster_state.version() >= Version::V8) {
        if id.len() != ID_BYTES {
            return Err(Error::invalid(format!("id: must be {ID_BYTES} bytes")).into());
        }
        if is_for_closing {
            app.archiving.require_seen_by_all(&location, &id).await?;
        }
        let recipients = recipients.map(|it| it.parse()).transpose()?;
        if !cluster_state
            .archives_at(digest)
            .any(|it| it.id == id && (recipients.is_none() || it.recipients == recipients))
        {
            let noted = KnownArchive { location: digest, id, recipients };
            app.node.log.commit(Command::NoteArchive(noted)).await?.map_err(Error::from)?;
            cluster_state = app.node.log.read_index().await?;
        }
    }
    let ids =
        cluster_state.archives_at(digest).map(|it| (it.id.clone(), it.recipients.map(|it| it.to_string())));
    let mut closed_into = cluster_state.all_collections().filter_map(|it| it.life.closed_into.as_deref());
    Ok(json(&KnownArchives {
        ids: ids.collect(),
        has_closed: closed_into.any(|it| normalized(it) == location),
    }))
}
