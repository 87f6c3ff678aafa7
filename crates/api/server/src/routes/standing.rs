//! Tells a command what the log has of the things in an archive, so that it can decide whose they are.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{Closure, Ending, Seal, parse};
use tideline_archive::wire::{
    AccessStanding, EndingRequest, Knowledge, Local, StandingReply, StandingRequest, Tenure, Writes,
};
use tideline_model::{Digest, Error, Result, Snapshot};
use tideline_signature::PublicKey;
use tideline_state::{ClusterState, Collection, Holds, Origin, Promotion, Stage, is_among};

use super::Shared;
use super::seals::holds_of;
use crate::archiving::site_of;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json};

/// Compare a backup with the log
///
/// Only for the command of the same release. It says what this cluster has of the sealed collection.
#[utoipa::path(post, path = "/v1/collections/{name}/backup/standing", params(("name" = String, Path)),
    request_body = Object, responses((status = 200, body = Object)))]
pub async fn of_backup(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (StandingRequest { backup, ending }, _share) = app.other_bodies.read(body, parse).await?;
    caller.confirm(&app).await?;
    let (archived, cluster_state) =
        (Archived::new(&name, &backup, ending.as_ref())?, app.node.log.read_index().await?);
    let (site, dropped_at) = (site_of(&cluster_state), cluster_state.dropped_at(&name));
    let copies = archived.collection(&cluster_state).map(|it| &it.life.archived);
    let copies = copies.or(cluster_state.dropped_copies(&name, backup.seal.created));
    let archives = copies.iter().flat_map(|it| it.iter()).map(|it| it.location.clone()).collect();
    Ok(json(&StandingReply { site, local: archived.local(&cluster_state), dropped_at, archives }))
}

/// Say whose keys and grants the cluster has
///
/// Only for the command of the same release.
#[utoipa::path(post, path = "/v1/backup/standing", responses((status = 200, body = Object)))]
pub async fn of_access(State(app): Shared) -> HandlerResult {
    let cluster_state = app.node.log.read_index().await?;
    let lives = || cluster_state.all_collections().map(|it| &it.life);
    let copied_through = cluster_state.access_copied_through().clone();
    Ok(json(&AccessStanding {
        site: site_of(&cluster_state),
        position: cluster_state.position(),
        given_up: cluster_state.all_given_up().collect(),
        followed: copied_through.keys().filter(|it| cluster_state.follows_access_of(it)).cloned().collect(),
        copied_through,
        has_promoted: lives().any(|it| it.promotion == Some(Promotion::WithArchive)),
        has_drill: lives().any(|it| it.promotion == Some(Promotion::Drill)),
        has_served_before_version_8: cluster_state.has_served_before_version_8(),
    }))
}

/// A record of an archive, whose signatures have been checked.
pub struct Archived<'a> {
    seal: &'a Seal,
    chain: Digest,
    sealed: Signed,
    /// The record of a drop has no snapshot of its own, and gets the seal's.
    ended: Option<Signed>,
    closure: Option<&'a Closure>,
}

/// Who has signed something, and at which snapshot.
#[derive(Clone, Copy)]
struct Signed(PublicKey, Snapshot);

impl<'a> Archived<'a> {
    pub fn new(name: &str, backup: &'a EndingRequest, ending: Option<&'a Ending>) -> Result<Self> {
        let &EndingRequest { ref seal, through } = backup;
        if seal.collection != name {
            return Err(Error::invalid(format!("seal: it must be of {name:?}")));
        }
        let closure = ending.and_then(|it| it.closure.as_ref());
        let ended_by = ending.map(|it| it.check().and_then(|()| it.signer.parse())).transpose()?;
        let ended = ended_by.map(|key| Signed(key, closure.map_or(through, |it| it.through)));
        Ok(Self { seal, chain: seal.chain.parse()?, sealed: Signed(seal.check()?, through), ended, closure })
    }

    /// The cluster's collection, unless that only has the same name. Another cluster may have gone on with it.
    pub fn collection<'b>(&self, cluster_state: &'b ClusterState) -> Option<&'b Collection> {
        let is_own = |key: &String| key.parse().is_ok_and(|key| cluster_state.signer(&key).is_some());
        let found = cluster_state.any_collection(&self.seal.collection).ok()?;
        let is_related = cluster_state.honours(found, &self.sealed.0) || self.seal.signers.iter().any(is_own);
        (found.created() == self.seal.created && is_related).then_some(&**found)
    }

    pub fn local(&self, cluster_state: &ClusterState) -> Local {
        let key = self.ended.and_then(|it| cluster_state.signer(&it.0));
        let has_key_in_use = key.is_some_and(|it| !cluster_state.is_retired(it));
        let local = match self.collection(cluster_state) {
            Some(collection) => self.beside(cluster_state, collection),
            None => self.after_a_drop(cluster_state).unwrap_or_default(),
        };
        Local { has_key_in_use, ..local }
    }

    fn beside(&self, cluster_state: &ClusterState, collection: &Collection) -> Local {
        let (life, lost) = (&collection.life, cluster_state.lost_snapshots(collection));
        let knowledge = |signed @ Signed(_, at)| {
            let was_taken = collection.origin.as_ref().is_some_and(|origin| has_taken(origin, signed));
            match own_knowledge(cluster_state, signed) {
                Knowledge::Signed if is_among(at, &lost) => Knowledge::Lost,
                Knowledge::Lost | Knowledge::Unseen if was_taken && !is_among(at, &lost) => Knowledge::Taken,
                known => known,
            }
        };
        let has_its_holds =
            self.closure.is_some_and(|it| it.through <= cluster_state.holds_known_through(collection));
        let has_own_drop =
            self.ended.is_some_and(|it| cluster_state.signer(&it.0).is_some()) && self.closure.is_none();
        let newest = match knowledge(self.ended.unwrap_or(self.sealed)) {
            // The collection is here because it has been restored since, or else because the log has lost the drop.
            _ if has_own_drop && cluster_state.dropped_at(&collection.name) > Some(self.sealed.1) => {
                Knowledge::Signed
            }
            _ if has_own_drop => Knowledge::Lost,
            Knowledge::Lost | Knowledge::Unseen if has_its_holds => Knowledge::Taken,
            known => known,
        };
        let writes = match knowledge(self.sealed) {
            _ if !cluster_state.honours(collection, &self.sealed.0) => Writes::Other,
            _ if collection.chain == self.chain => Writes::Same,
            Knowledge::Signed | Knowledge::Taken if self.seal.last_write < collection.last_write => {
                Writes::More
            }
            _ => Writes::Other,
        };
        let elsewhere = life.closed_into.as_deref().filter(|_| writes == Writes::More);
        let is_described =
            |it: &Closure| it.holds == holds_of(collection) && it.elsewhere.as_deref() == elsewhere;
        // A force has lost only a later record of its holds. The next one will point to the same archive.
        let has_its_closing = newest == Knowledge::Lost
            && elsewhere.is_some()
            && self.closure.is_some_and(|it| it.elsewhere.as_deref() == elsewhere);
        Local {
            tenure: match life.stage {
                _ if life.follows.is_some() => Tenure::Follower,
                Stage::Open => Tenure::Open,
                Stage::Closing | Stage::Closed | Stage::Opening => Tenure::Closed,
            },
            is_drill: life.promotion == Some(Promotion::Drill),
            newest,
            writes,
            missing_hold: collection.missing_hold(&self.holds()).cloned(),
            is_described: self.closure.is_some_and(is_described),
            has_writes_from_elsewhere: has_its_closing
                || self.closure.is_some_and(|it| it.through == life.holds_through)
                || collection.origin.as_ref().is_some_and(|it| it.last_write > self.seal.last_write),
            has_key_in_use: false,
        }
    }

    /// The dropped collection must have made the backup, or have been restored from one by the same keys.
    fn after_a_drop(&self, cluster_state: &ClusterState) -> Option<Local> {
        let (name, Signed(sealed_by, through)) = (&self.seal.collection, self.sealed);
        let is_own = cluster_state.signer(&sealed_by).is_some() && cluster_state.dropped_at(name)? > through;
        let restored = cluster_state.dropped_restore(name, self.seal.created);
        let restored = restored.filter(|it| it.origin.signers.contains(&sealed_by));
        let is_of_version_7 = cluster_state.dropped_restore_of_version_7(name, self.seal.created)
            == Some((through, self.chain));
        let was_taken = match (self.closure, restored) {
            (Some(closure), Some(it)) if closure.through <= it.holds_through => true,
            (_, Some(it)) => has_taken(&it.origin, self.ended.unwrap_or(self.sealed)),
            (closure, None) => is_of_version_7 && closure.is_none_or(|it| it.elsewhere.is_none()),
        };
        let newest = match own_knowledge(cluster_state, self.ended.unwrap_or(self.sealed)) {
            Knowledge::Lost | Knowledge::Unseen if was_taken => Knowledge::Taken,
            known => known,
        };
        (is_own || restored.is_some() || is_of_version_7).then(|| Local {
            tenure: Tenure::Dropped,
            newest,
            missing_hold: self.holds().into_keys().next(),
            has_writes_from_elsewhere: was_taken
                || restored.is_some_and(|it| it.origin.last_write > self.seal.last_write),
            ..Local::default()
        })
    }

    /// A collection that has been dropped had none.
    fn holds(&self) -> Holds {
        match (self.closure, self.ended) {
            (Some(closure), _) => super::seals::holds_in(closure),
            (None, Some(_)) => Holds::new(),
            (None, None) => super::seals::sealed_holds(self.seal),
        }
    }
}

/// Whether the backup with this origin has all that the key had signed by then.
fn has_taken(origin: &Origin, Signed(key, at): Signed) -> bool {
    at <= origin.through && origin.signers.contains(&key) && !is_among(at, &origin.lost)
}

fn own_knowledge(cluster_state: &ClusterState, Signed(key, at): Signed) -> Knowledge {
    let is_given_up = cluster_state.all_given_up().any(|range| is_among(at, &[range]));
    match cluster_state.signer(&key) {
        None => Knowledge::Unseen,
        Some(_) if at > cluster_state.position() || is_given_up => Knowledge::Lost,
        Some(_) => Knowledge::Signed,
    }
}

/// Whether what this key has signed at this snapshot is of the cluster's own history.
pub fn has_signed(cluster_state: &ClusterState, key: PublicKey, at: Snapshot) -> bool {
    own_knowledge(cluster_state, Signed(key, at)) == Knowledge::Signed
}
