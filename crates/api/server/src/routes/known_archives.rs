//! The route by which a command learns whether a location has the archive that the cluster expects there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::parse;
use tideline_archive::{ArchiveRequest, KnownArchives, normalized};
use tideline_model::{AccessRole, Digest, Error, ErrorCode, Result, Version};
use tideline_state::{ClusterState, Collection, Command, KnownArchive};

use super::Shared;
use crate::App;
use crate::archiving::shortened;
use crate::auth::Caller;
use crate::reply::{HandlerResult, json};

const ID_BYTES: usize = 32;
/// Of the folders around an archive, so many are remembered as having one beneath them.
const MOST_FOLDERS: usize = 8;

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
    let (request, _share): (ArchiveRequest, _) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let mut cluster_state = app.node.log.read_index().await?;
    if cluster_state.version() >= Version::V8 && (request.id.is_some() || request.is_read) {
        note(&app, &cluster_state, &request).await?;
        cluster_state = app.node.log.read_index().await?;
    }
    Ok(json(&known_of(&cluster_state, &request, &caller)))
}

async fn note(app: &App, cluster_state: &ClusterState, request: &ArchiveRequest) -> Result<()> {
    let ArchiveRequest { location, id, .. } = request;
    if let Some(id) = id {
        if id.len() != ID_BYTES {
            return Err(Error::invalid(format!("id: must be {ID_BYTES} bytes")));
        }
        if request.is_for_closing {
            app.archiving.require_seen_by_all(location, id).await?;
        }
    }
    let recipients = request.recipients.as_ref().map(|it| it.parse()).transpose()?;
    let id = id.clone().unwrap_or_default();
    let here = request.spellings().map(|it| KnownArchive { location: at(it), id: id.clone(), recipients });
    let real = Path::new(request.real.as_ref().unwrap_or(location));
    let around = real.ancestors().filter(|it| it.is_absolute() && it.parent().is_some()).take(MOST_FOLDERS);
    let around =
        around.skip(1).map(|it| KnownArchive { location: beneath(it), id: String::new(), recipients: None });
    // The id comes last, since a command notes nothing once it finds that.
    for noted in Vec::from_iter(around.chain(here)) {
        let is_same = |it: &KnownArchive| {
            (noted.id.is_empty() || it.id == noted.id)
                && (noted.recipients.is_none() || it.recipients == noted.recipients)
        };
        if !cluster_state.archives_at(noted.location).any(is_same) {
            app.node.log.commit(Command::NoteArchive(noted)).await??;
        }
    }
    Ok(())
}

fn at(location: &str) -> Digest {
    Digest::of(location.as_bytes())
}

/// Stands for whatever is in this folder, at any depth.
fn beneath(folder: &Path) -> Digest {
    Digest::of_fields([b"beneath", folder.as_os_str().as_encoded_bytes()])
}

fn copies_at(
    cluster_state: &ClusterState,
    location: &str,
    caller: &Caller,
) -> BTreeMap<String, BTreeSet<String>> {
    let (location, mut names) = (shortened(location), BTreeMap::<_, BTreeSet<_>>::new());
    for collection in cluster_state.all_collections().filter(|it| caller.administers(&it.name)) {
        let here = collection.life.archived.iter().filter(|it| it.location == location);
        for id in here.filter_map(|it| it.id.clone()) {
            names.entry(id).or_default().insert(collection.name.to_string());
        }
    }
    names
}

/// An entry without an id says only that there is some archive.
fn known_of(cluster_state: &ClusterState, request: &ArchiveRequest, caller: &Caller) -> KnownArchives {
    let ids_at = |location: &String| {
        let here = cluster_state.archives_at(at(location)).filter(|it| !it.id.is_empty());
        here.map(|it| (it.id.clone(), it.recipients.map(|it| it.to_string()))).collect()
    };
    let bare = request.bare_folder.as_deref();
    let of_bare = bare.into_iter().flat_map(|it| [at(it), beneath(it.as_ref())]);
    let mut places = request.spellings().map(|it| at(it)).chain(of_bare);
    let is_here = |used: String| {
        request.spellings().any(|it| *it == used) || bare.is_some_and(|it| Path::new(&used).starts_with(it))
    };
    let closed_into = cluster_state.all_collections().filter_map(|it| it.life.closed_into.as_deref());
    let ids: Vec<Vec<_>> = request.spellings().map(ids_at).collect();
    let home = |it: &Arc<Collection>| {
        let id = it.life.closed_into.as_ref().and(it.life.closed_into_id.as_deref())?;
        let is_here = ids.iter().flatten().any(|(known, _)| known == id);
        (is_here && caller.administers(&it.name)).then(|| (it.name.to_string(), id.to_owned()))
    };
    let around = Path::new(request.real.as_ref().unwrap_or(&request.location)).ancestors();
    let used_folder = around
        .filter(|_| request.is_for_closing)
        .find(|it| cluster_state.archives_at(beneath(it)).next().is_some());
    KnownArchives {
        used_folder: used_folder.map(|it| it.display().to_string()),
        homes: cluster_state.all_collections().filter_map(home).collect(),
        ids,
        copies: (cluster_state.version() >= Version::V8)
            .then(|| copies_at(cluster_state, &request.location, caller)),
        is_of_0_9: false,
        is_used: places.any(|it| cluster_state.archives_at(it).next().is_some())
            || closed_into.map(normalized).any(is_here),
        may_be_used: cluster_state.has_unknown_archives()
            && (request.is_for_closing || cluster_state.knows_no_archive()),
    }
}
