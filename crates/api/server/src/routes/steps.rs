//! The routes by which the commands close, open, follow and promote collections. Their bodies are
//! those of `tideline_archive::wire`, and may change with each release. Other programs use the routes of `states`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{BeginRestore, CollectionBody, Ending, Seal, parse};
use tideline_archive::wire::{Follower, Followers, FollowersRequest, Step};
use tideline_model::{Dated, Error, ErrorCode, Result, Sent, Version};
use tideline_state::{Backup, ClusterState, Collection, DatedHolds, LifeStep, Promotion, Stage};

use super::Shared;
use super::collections::described;
use super::seals::{Unsealed, backup_digest, holds_in, sealed_holds, unseal};
use super::standing::has_signed;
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
        Step::Close { seal, archive, id, ending } => {
            let holds = ending.map(|ending| dated_holds(&ending, &seal)).transpose()?;
            let chain = own_chain(&app, &name, &seal).await?;
            let (archive, backup) = (checked(archive)?, Some(backup_digest(&seal)));
            let id = id.map(checked).transpose()?;
            node.take_step(dated, LifeStep::Close { archive, id, chain, backup, holds }).await?
        }
        Step::TakeHolds { seal, ending, only_adds } => {
            take_holds(&app, dated, &seal, &ending, only_adds).await?
        }
        Step::InheritHolds { seal, ending } => {
            if seal.collection != name {
                return Err(Error::invalid(format!("seal: it must be of {name:?}")).into());
            }
            let (holds, cluster_state) = (dated_holds(&ending, &seal)?, node.log.read_index().await?);
            let found = cluster_state.any_collection(&name).ok();
            if !found.is_some_and(|it| has_had(&cluster_state, it, &ending, &holds)) {
                node.inherit_holds(&name, holds).await?;
            }
            return Ok(json(&()));
        }
        Step::NoteHoldsArchived(through) => {
            node.take_step(dated, LifeStep::NoteHoldsArchived(through)).await?
        }
        Step::Open { seal: None } => node.open_collection(dated, None).await?,
        Step::Open { seal: Some(seal) } => {
            node.open_collection(dated, Some(own_chain(&app, &name, &seal).await?)).await?
        }
        Step::Follow { begin, archive } => follow(&app, dated, *begin, checked(archive)?).await?,
        Step::OpenFollower => node.take_step(dated, LifeStep::OpenFollower).await?,
        Step::Promote => node.promote(dated, Promotion::WithArchive).await?,
        Step::PromoteForDrill => node.promote(dated, Promotion::Drill).await?,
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
    let is_known = cluster_state.honours(collection, &sealed_by) || collection.awaits_signer(&sealed_by);
    if seal.collection != name || seal.files.is_none() || !is_known {
        let message = format!(
            "the archive is no backup of this cluster's {name}, or is signed by a key that it doesn't know"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    seal.chain.parse()
}

fn dated_holds(ending: &Ending, seal: &Seal) -> Result<DatedHolds> {
    ending.check()?;
    let closure = ending.closure.as_ref().filter(|_| ending.collection == seal.collection);
    let closure =
        closure.ok_or_else(|| Error::invalid("ending: it doesn't say that this collection was closed"))?;
    Ok(DatedHolds { created: seal.created, through: closure.through, holds: holds_in(closure) })
}

/// Whether the collection has had these holds in this cluster, which may have released some since.
fn has_had(
    cluster_state: &ClusterState,
    collection: &Collection,
    ending: &Ending,
    dated: &DatedHolds,
) -> bool {
    ending.signer.parse().is_ok_and(|key| has_signed(cluster_state, key, dated.through))
        && dated.through > collection.made_at()
        && collection.life.follows.is_none()
}

async fn take_holds(
    app: &App,
    name: Dated<&str>,
    seal: &Seal,
    ending: &Ending,
    only_adds: bool,
) -> Result<Arc<Collection>> {
    let (mut dated, cluster_state) = (dated_holds(ending, seal)?, app.node.log.read_index().await?);
    let found = cluster_state.any_collection(name.0)?;
    if has_had(&cluster_state, found, ending, &dated) {
        return Ok(found.clone());
    }
    for (label, sealed) in sealed_holds(seal).into_iter().filter(|_| only_adds) {
        let scope = dated.holds.entry(label).or_insert(sealed.clone());
        scope.take_if(|scope| Some(&*scope) != sealed.as_ref());
    }
    app.node.take_step(name, LifeStep::TakeHolds(dated)).await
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
    let (FollowersRequest { archive, further, names_changed_at }, _share) =
        app.write_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let further = further.into_iter().map(|(name, chain, through)| {
        super::seals::require_restorable(through).and_then(|()| Ok((name, chain.parse()?, through)))
    });
    app.node.follow_further(&further.collect::<Result<Vec<_>>>()?, names_changed_at).await?;
    Ok(json(&followers_of(&app.node.log.cluster_state(), &archive)))
}

fn followers_of(cluster_state: &ClusterState, archive: &str) -> Followers {
    let (mut followers, mut in_use, mut retired) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    let mut others = BTreeMap::new();
    for collection in cluster_state.all_collections() {
        let Some((origin, follows)) = collection.origin.as_ref().zip(collection.life.follows.as_deref())
        else {
            continue;
        };
        if follows != archive {
            others.insert(collection.name.to_string(), follows.to_owned());
            continue;
        }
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
            neighbours: origin.neighbours.clone(),
        };
        followers.insert(collection.name.to_string(), follower);
    }
    Followers {
        site: site_of(cluster_state),
        own_keys: cluster_state.signers().map(|(key, _)| key.to_string()).collect(),
        followed_keys: in_use.difference(&retired).map(ToString::to_string).collect(),
        followers,
        others,
        position: cluster_state.position(),
        inherited: cluster_state
            .all_inherited_holds()
            .map(|(name, it)| (name.clone(), (it.created, it.through)))
            .collect(),
        has_no_promotion: cluster_state.version() >= Version::V8
            && cluster_state.all_collections().all(|it| it.life.promotion.is_none()),
        drills: cluster_state
            .all_collections()
            .filter(|it| it.life.promotion == Some(Promotion::Drill) && it.life.archived.is_empty())
            .map(|it| it.name.to_string())
            .collect(),
    }
}
