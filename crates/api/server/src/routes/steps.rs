//! The routes by which the commands close, open, follow and promote collections, and carry keys and grants. Their bodies are
//! those of `tideline_archive::wire`, and may change with each release. Other programs use the routes of `states`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use base64::prelude::{BASE64_STANDARD, Engine};
use tideline_api::{AccessRecord, BeginRestore, CollectionBody, Ending, Seal, parse};
use tideline_archive::wire::{Follower, Followers, FollowersRequest, Step};
use tideline_model::{Dated, Error, ErrorCode, Result, Sent, Version};
use tideline_state::{Backup, ClusterState, Collection, DatedHolds, LifeStep, Stage};
use tideline_transport::{decode, encode};

use super::Shared;
use super::collections::described;
use super::seals::{Unsealed, backup_digest, unseal};
use crate::App;
use crate::archiving::site_of;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json};

/// Take a step in closing, opening or following
///
/// Only for the command of the same release, which reads the archive between the steps.
#[utoipa::path(post, path = "/v1/collections/{name}/restore/step", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, body = CollectionBody)))]
pub async fn take_step(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (step, _share) = app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let (node, dated) = (&app.node, Dated(&*name, sent));
    let collection = match step {
        Step::BeginClosing => node.take_step(dated, LifeStep::BeginClosing).await?,
        Step::Close { seal, archive, ending } => {
            let holds = ending.map(|ending| holds_in(&ending, &seal)).transpose()?;
            let chain = own_chain(&app, &name, &seal).await?;
            let (archive, backup) = (checked(archive)?, Some(backup_digest(&seal)));
            node.take_step(dated, LifeStep::Close { archive, chain, backup, holds }).await?
        }
        Step::InheritHolds { seal, ending } => {
            if seal.collection != name {
                return Err(Error::invalid(format!("seal: it must be of {name:?}")).into());
            }
            return Ok(json(&node.inherit_holds(&name, holds_in(&ending, &seal)?).await?));
        }
        Step::NoteHoldsArchived(through) => {
            node.take_step(dated, LifeStep::NoteHoldsArchived(through)).await?
        }
        Step::Open { seal: None } => node.open_collection(dated, None).await?,
        Step::Open { seal: Some(seal) } => {
            node.open_collection(dated, Some(own_chain(&app, &name, &seal).await?)).await?
        }
        Step::Follow { begin, archive } => follow(&app, dated, *begin, checked(archive)?).await?,
        Step::Promote => node.promote(dated).await?,
        Step::Drop => node.take_step(dated, LifeStep::DropFollower).await?,
    };
    Ok(json(&described(&app, &collection)))
}

/// Every node keeps the location in memory.
fn checked(archive: String) -> Result<Arc<str>> {
    const MAX_BYTES: usize = 4096;
    match archive.len() {
        ..=MAX_BYTES => Ok(archive.into()),
        _ => Err(Error::invalid(format!("archive: must be at most {MAX_BYTES} bytes"))),
    }
}

/// The seal's hash chain, if it is that of a finished backup which the collection's own keys have signed.
async fn own_chain(app: &App, name: &str, seal: &Seal) -> Result<tideline_model::Digest> {
    let (sealed_by, cluster_state) = (seal.check()?, app.node.log.read_index().await?);
    let collection = cluster_state.any_collection(name)?;
    if seal.collection != name || seal.files.is_none() || !cluster_state.honours(collection, &sealed_by) {
        let message = format!(
            "the archive is no backup of this cluster's {name}, or is signed by a key that it doesn't know"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    seal.chain.parse()
}

fn holds_in(ending: &Ending, seal: &Seal) -> Result<DatedHolds> {
    ending.check()?;
    let closure = ending.closure.as_ref().filter(|_| ending.collection == seal.collection);
    let closure =
        closure.ok_or_else(|| Error::invalid("ending: it doesn't say that this collection was closed"))?;
    let holds = closure.holds.iter().map(|(label, scope)| (label.clone(), scope.clone().map(Into::into)));
    Ok(DatedHolds { created: seal.created, through: closure.through, holds: holds.collect() })
}

async fn follow(
    app: &App,
    Dated(name, sent): Dated<&str>,
    begin: BeginRestore,
    archive: Arc<str>,
) -> Result<Arc<Collection>> {
    let gist = begin.seal.gist();
    let Unsealed { spec, origin, key_ends, scope_chains } =
        unseal(&*app.node.log.read_index().await?, name, begin)?;
    let backup = Backup { gist, origin: origin.into(), key_ends, scope_chains: scope_chains.map(Arc::new) };
    app.node.follow(Dated(spec, sent), archive, backup).await
}

/// List an archive's followers
///
/// Only for the command of the same release. It first notes the seals that have been renewed.
#[utoipa::path(post, path = "/v1/restore/followers", request_body = Object, responses((status = 200, body = Object)))]
pub async fn followers(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    let (FollowersRequest { archive, further }, _share) = app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let further = further.into_iter().map(|(name, chain, through)| {
        super::seals::require_restorable(through).and_then(|()| Ok((name, chain.parse()?, through)))
    });
    app.node.follow_further(&further.collect::<Result<Vec<_>>>()?).await?;
    Ok(json(&followers_of(&app.node.log.cluster_state(), &archive)))
}

fn followers_of(cluster_state: &ClusterState, archive: &str) -> Followers {
    let (mut followers, mut in_use, mut retired) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for collection in cluster_state.all_collections() {
        let Some(origin) =
            collection.origin.as_ref().filter(|_| collection.life.follows.as_deref() == Some(archive))
        else {
            continue;
        };
        for (key, end) in collection.inherited_ends() {
            match end.retired_at {
                Some(_) => _ = retired.insert(key),
                None if end.in_use_through == origin.through => _ = in_use.insert(key),
                None => {}
            }
        }
        let gist = collection.life.followed.filter(|_| collection.awaited_end().is_none());
        let follower = Follower {
            gist: gist.map(|it| it.to_string()),
            created: origin.created,
            through: collection.known_through(),
            is_closed: collection.life.stage == Stage::Closed,
            last_write: collection.last_write,
        };
        followers.insert(collection.name.to_string(), follower);
    }
    Followers {
        site: site_of(cluster_state),
        own_keys: cluster_state.signers().map(|(key, _)| key.to_string()).collect(),
        followed_keys: in_use.difference(&retired).map(ToString::to_string).collect(),
        followers,
    }
}

/// Sign a copy of the keys and grants
///
/// Only for the command of the same release. It has no key's secret.
#[utoipa::path(post, path = "/v1/backup/access", responses((status = 200, body = AccessRecord)))]
pub async fn copy_access(State(app): Shared) -> HandlerResult {
    app.node.log.require_version(Version::V7, "a backup of keys and grants").await?;
    let (key, cluster_state) = app.node.key_in_use().await?;
    let record = AccessRecord {
        content: BASE64_STANDARD.encode(encode(&cluster_state.access_copy(site_of(&cluster_state)))),
        through: cluster_state.position(),
        signed_at: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        ..AccessRecord::default()
    };
    Ok(json(&record.signed(&key)))
}

/// Restore keys and grants
///
/// Only for the command of the same release. The answer lists the names that other keys have here.
#[utoipa::path(post, path = "/v1/restore/access", request_body = AccessRecord,
    responses((status = 200, body = Vec<String>)))]
pub async fn restore_access(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    let (record, _share): (AccessRecord, _) = app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    record.check()?;
    let copy = BASE64_STANDARD.decode(&record.content).ok().and_then(|bytes| decode(&bytes));
    let copy = copy.ok_or_else(|| Error::invalid("content: it is from a later version of Tideline"))?;
    if record.is_update && !app.node.is_updated_by(&copy, record.through).await? {
        return Ok(json(&()));
    }
    if let Caller::Anyone = caller {
        let message = "a first key would lock everyone else out; start the nodes with a root key";
        return Err(Error::new(ErrorCode::Conflict, message).into());
    }
    Ok(json(&app.node.restore_access(copy, record.through).await?))
}
