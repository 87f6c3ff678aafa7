//! The routes that create, describe, change and drop collections.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use tideline_api::{
    AddAttributes, CollectionBody, CollectionList, CollectionSettings, CollectionState, Done, RaiseReplicas,
    Secret, TextRole, parse,
};
use tideline_model::{Dated, Error, ErrorCode, Result, Schema, Sent};
use tideline_state::{ClusterState, Collection, CollectionSpec, Stage};
use utoipa::IntoParams;

use super::Shared;
use crate::App;
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, json, list_to_json};

const MAX_NAME_BYTES: usize = 128;
/// About how long a collection is in JSON, and what each attribute or hold adds besides its name.
const DESCRIPTION_BYTES: usize = 400;
const ENTRY_BYTES: usize = 16;

/// List the collections that the key may use
#[utoipa::path(get, path = "/v1/collections", responses((status = 200, body = CollectionList)))]
pub async fn list(State(app): Shared, Extension(caller): Extension<Caller>) -> HandlerResult {
    let mut collections = app.node.collections().await?;
    collections.retain(|collection| caller.names(&collection.name));
    let names = collections.iter().flat_map(|it| it.schema.attributes.keys().chain(it.holds.keys()));
    let bytes = collections.len() * DESCRIPTION_BYTES + names.map(|it| it.len() + ENTRY_BYTES).sum::<usize>();
    let shared = app.clone();
    let list =
        move || list_to_json("collections", collections.iter().map(|it| described_to(&caller, &shared, it)));
    Ok(app.responses.send(bytes, list).await?)
}

/// Create a collection
///
/// If the collection exists, this succeeds when it was created with these settings or has them now.
/// Otherwise it fails with `conflict`.
#[utoipa::path(put, path = "/v1/collections/{name}", params(("name" = String, Path)),
    request_body = CollectionSettings, responses((status = 200, body = CollectionBody)))]
pub async fn create(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let read = |json: &[u8]| if json.is_empty() { Ok(CollectionSettings::default()) } else { parse(json) };
    let (settings, _share) = app.other_bodies.read(body, read).await?;
    caller.confirm(&app).await?;
    check_name(&name)?;
    let shards = settings.shards;
    let replicas = settings.replicas;
    let names_rule = settings.token_rule.is_some();
    let mut schema = settings.into_schema();
    if schema.model.is_some() && schema.dimensions.is_none() {
        let trial = app.models.embed(&schema, &["dimensions".to_owned()], TextRole::Document).await?;
        schema.dimensions = Some(trial[0].len() as u32);
    }
    app.node.keep_collection(Dated(&*name, sent)).await?;
    let spec = CollectionSpec { name, schema, shards, replicas };
    let collection = match names_rule {
        true => app.node.create_collection(Dated(spec, sent)).await?,
        false => create_with_any_rule(&app, spec, sent).await?,
    };
    Ok(json(&described(&app, &collection)))
}

/// Creates the collection with the cluster's default token rule, or finds it with either rule.
async fn create_with_any_rule(app: &App, spec: CollectionSpec, sent: Sent) -> Result<Arc<Collection>> {
    let with_rule =
        |token_rule| CollectionSpec { schema: Schema { token_rule, ..spec.schema.clone() }, ..spec.clone() };
    let existing = |cluster_state: &ClusterState| {
        let found = cluster_state.any_collection(&spec.name).ok()?;
        found.satisfies(&with_rule(found.schema.token_rule)).then(|| found.clone())
    };
    spec.schema.check()?;
    let cluster_state = app.node.log.read_index().await?;
    if let Some(found) = existing(&cluster_state) {
        return Ok(found);
    }
    match app.node.create_collection(Dated(with_rule(cluster_state.default_token_rule()), sent)).await {
        // Another request may have created it meanwhile, with the other rule.
        Err(error) if error.code == ErrorCode::Conflict => {
            existing(&app.node.log.cluster_state()).ok_or(error)
        }
        outcome => outcome,
    }
}

/// Add attributes to a collection
///
/// Documents that were written earlier have no value for the new attributes. Naming an existing
/// attribute with its own type changes nothing, and naming it with another type fails with
/// `conflict`.
#[utoipa::path(patch, path = "/v1/collections/{name}", params(("name" = String, Path)),
    request_body = AddAttributes, responses((status = 200, body = CollectionBody)))]
pub async fn add_attributes(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (AddAttributes { attributes }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    Ok(json(&described(&app, &*app.node.add_attributes(Dated(&*name, sent), attributes.0).await?)))
}

/// Give a collection more replicas
///
/// They are copied in the background, and `GET /v1/cluster` shows how far that is. The present number is fine,
/// and a lower one is a conflict. So is a higher one, until every node supports cluster version 3.
#[utoipa::path(put, path = "/v1/collections/{name}/replicas", params(("name" = String, Path)),
    request_body = RaiseReplicas, responses((status = 200, body = CollectionBody)))]
pub async fn raise_replicas(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (RaiseReplicas { replicas }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    Ok(json(&described(&app, &*app.node.raise_replicas(Dated(&*name, sent), replicas).await?)))
}

/// Describe a collection
#[utoipa::path(get, path = "/v1/collections/{name}", params(("name" = String, Path)),
    responses((status = 200, body = CollectionBody)))]
pub async fn describe(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> HandlerResult {
    Ok(json(&described_to(&caller, &app, &*app.node.any_collection(&name).await?)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DropParameters {
    /// Drops it although its last purge has not reached all its archives. Those then keep the purged content.
    keep_purged_in_archives: Option<bool>,
    /// Stands in for the header `Tideline-Position`.
    #[expect(dead_code, reason = "the middleware reads it")]
    position: Option<u64>,
}

/// Drop a collection with all its snapshots
#[utoipa::path(delete, path = "/v1/collections/{name}", params(("name" = String, Path), DropParameters),
    responses((status = 200, body = Done)))]
pub async fn remove(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Path(name): Path<String>,
    QueryString(DropParameters { keep_purged_in_archives, .. }): QueryString<DropParameters>,
) -> HandlerResult {
    let check = |found: &_| {
        if keep_purged_in_archives == Some(true) { Ok(()) } else { require_erased_archives(found) }
    };
    app.node.drop_collection_if(Dated(&*name, sent), check).await?;
    Ok(json(&Done {}))
}

fn require_erased_archives(collection: &tideline_state::Collection) -> Result<()> {
    let lacking = Vec::from_iter(collection.archives_lacking_a_purge().map(|it| it.location.as_str()));
    // A command of release 0.9.0 names no archive.
    if lacking.is_empty() && collection.purge_after_last_seal().is_none() {
        return Ok(());
    }
    let named = Vec::from_iter(lacking.into_iter().filter(|it| !it.is_empty())).join(", ");
    let (name, purge) = (&collection.name, collection.last_purge());
    let message = format!(
        "no backup has taken the purge at write {purge} to {}, and none could once {name} is dropped. Back it up first. \
         If you can't, or have deleted that archive, give keep_purged_in_archives, or --keep-purged-in-archives",
        if named.is_empty() { "its archive" } else { &named }
    );
    Err(Error::new(ErrorCode::Conflict, message))
}

pub fn check_no_secret(field: &str, name: &str) -> Result<()> {
    if Secret::redact(name) == name {
        return Ok(());
    }
    Err(Error::invalid(format!("{field}: this is a key's secret, and names are stored in the clear")))
}

/// Checks the name of a collection or a key. It must be usable without escaping in URLs, shells and
/// metric labels.
pub fn check_name(name: &str) -> Result<()> {
    check_no_secret("name", name)?;
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    if name.len() <= MAX_NAME_BYTES && name.bytes().all(is_plain) && !name.starts_with('.') {
        return Ok(());
    }
    let rule = "ASCII letters, digits, `_`, `-` and `.`, not starting with `.`";
    Err(Error::invalid(format!("name: must be at most {MAX_NAME_BYTES} {rule}")))
}

/// Describes a collection to a caller. A key with a filter or scopes is not shown the legal holds,
/// because a hold's label may name a matter that the key must not know of. Nor does it learn when others purge.
/// It is told only whether there has ever been a purge, which an import needs to keep purged mail out.
fn described_to(caller: &Caller, app: &App, collection: &Collection) -> CollectionBody {
    let mut body = described(app, collection);
    if !caller.administers(&collection.name) {
        (body.archive, body.unarchived_holds_at, body.follows) = (None, None, None);
    }
    if caller.sees_all_of(&collection.name) {
        return body;
    }
    let last_purge = if body.last_purge.0 > 0 { body.snapshot.max(body.last_purge) } else { body.last_purge };
    CollectionBody { holds: Vec::new(), hold_scopes: [].into(), last_purge, erasing: Vec::new(), ..body }
}

/// Describes a collection for a response.
pub fn described(app: &App, collection: &Collection) -> CollectionBody {
    let schema = &collection.schema;
    let cluster_state = app.node.log.cluster_state();
    let name_of = |id| Some(cluster_state.node(id)?.spec.name.clone());
    let mut erasing = cluster_state.erasing(collection);
    // A node that is up deletes a dropped collection at once.
    let silent = cluster_state.nodes().filter(|node| !app.node.log.seems_alive(node.spec.id));
    erasing
        .extend(silent.filter(|node| cluster_state.may_keep_namesake(collection, node)).map(|it| it.spec.id));
    let mut erasing = Vec::from_iter(erasing.into_iter().filter_map(name_of));
    if cluster_state.first_forced_at().is_some_and(|it| it <= collection.last_purge()) {
        erasing.extend(app.node.log.forgotten_nodes(&cluster_state).into_iter().map(|(_, name)| name));
    }
    CollectionBody {
        name: collection.name.to_string(),
        uid: collection.uid.map(|uid| uid.to_string()),
        dimensions: schema.dimensions,
        metric: schema.metric,
        shards: collection.shard_count(),
        automatic: collection.is_automatic,
        replicas: collection.replicas,
        attributes: schema.attributes.clone(),
        cluster_by: schema.cluster_by.clone(),
        model: schema.model.clone(),
        token_rule: schema.token_rule,
        snapshot: collection.last_write,
        holds: collection.holds.keys().cloned().collect(),
        hold_scopes: collection
            .hold_scopes
            .iter()
            .map(|(label, it)| (label.clone(), it.clone().into()))
            .collect(),
        last_purge: collection.last_purge(),
        erasing,
        state: match collection.life.stage {
            Stage::Open if collection.life.follows.is_some() => CollectionState::Following,
            Stage::Open => CollectionState::Open,
            Stage::Closing => CollectionState::Closing,
            Stage::Closed => CollectionState::Closed,
            Stage::Opening => CollectionState::Opening,
        },
        archive: collection.life.closed_into.as_deref().map(str::to_owned),
        unarchived_holds_at: collection.life.unarchived_holds_at,
        follows: collection.life.follows.as_deref().map(str::to_owned),
        restoring: collection.is_restoring,
        splitting: collection.splitting_into().is_some(),
        split: super::cluster::split_progress(&cluster_state, collection),
    }
}
