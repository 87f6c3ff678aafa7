//! Identifies the caller of a request by its API key, and says what that caller may do.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderMap, header};
use tideline_api::{Secret, USER_HEADER};
use tideline_model::{AccessFilter, AccessRole, Author, CollectionId, Error, ErrorCode, Grant, Result};
use tideline_scheduler::Account;
use tideline_state::{ApiKey, ClusterState};

use super::clock::now;
use super::deadline::{KeyWait, read_log_for_search};
use super::permissions::{Permission, is_search};
use crate::App;
use crate::listener::reserve_read_ahead;

pub(super) const MAX_USER_BYTES: usize = 256;

static EVERYTHING: Grant = Grant::EVERYTHING;
static NO_COLLECTION: Grant = Grant {
    role: AccessRole::Read,
    collections: Some(BTreeSet::new()),
    access_filter: None,
    scopes: None,
    weight: None,
    may_patch: BTreeSet::new(),
    expires_at: None,
};

/// Who sent a request, judged by the key that came with it.
#[derive(Clone)]
pub enum Caller {
    /// Any caller, on a node that requires no key.
    Anyone,
    /// The root and monitor keys are in the node's configuration, so they work without a quorum.
    Root,
    Monitor,
    Key(Arc<ApiKey>),
}

/// The person behind a request, if one is named.
#[derive(Clone)]
pub struct User(pub(super) Option<String>);

impl Caller {
    pub const RESERVED_NAMES: [&str; 2] = ["root", "monitor"];

    /// Finds the caller by the request's bearer token. It trusts this node's copy of the cluster
    /// state, which may not know yet that the key is revoked. [`Self::confirm`] rules that out.
    pub(super) async fn identify(app: &App, route: &str, request: &mut Request) -> Result<Self> {
        request.extensions_mut().insert(KeyWait::default());
        let is_open = || app.root_key_hash.is_none() && !app.node.log.cluster_state().has_had_api_keys();
        if is_open() {
            app.key_history.catch_up_for(&app.node, route).await?;
        }
        if is_open() {
            app.allowed_hosts.check(request.uri(), request.headers())?;
            return Ok(Self::Anyone);
        }
        let cluster_state = app.node.log.cluster_state();
        // Only hashes are compared, so the time that a comparison takes reveals nothing about a
        // secret.
        let hash = bearer(request.headers()).ok_or_else(key_needed)?.hash();
        if app.root_key_hash == Some(hash) {
            return Ok(Self::Root);
        }
        if app.monitor_key_hash == Some(hash) {
            return Ok(Self::Monitor);
        }
        if let Some(key) = cluster_state.api_key(hash) {
            return Self::unless_expired(key);
        }
        let _room = reserve_read_ahead(request)?;
        let cluster_state = if is_search(route) {
            read_log_for_search(app, request).await?
        } else {
            app.node.log.read_index().await?
        };
        Self::unless_expired(cluster_state.api_key(hash).ok_or_else(key_invalid)?)
    }

    fn unless_expired(key: &Arc<ApiKey>) -> Result<Self> {
        match key.grant.expires_at {
            Some(end) if end <= now() => {
                Err(Error::new(ErrorCode::Unauthorized, format!("this API key expired at {end}")))
            }
            _ => Ok(Self::Key(key.clone())),
        }
    }

    /// Fails if the key was revoked before this call, or if this node can't find out.
    ///
    /// A handler that changes something calls this again once it has read the body. Otherwise
    /// someone could keep a request open, and finish it after their key was revoked.
    pub async fn confirm(&self, app: &App) -> Result<()> {
        if let Self::Key(_) = self {
            app.node.log.read_index().await?;
        }
        self.is_valid_in(&app.node.log.cluster_state())
    }

    pub fn is_valid_in(&self, cluster_state: &ClusterState) -> Result<()> {
        match self {
            Self::Anyone if cluster_state.has_had_api_keys() => Err(key_needed()),
            Self::Key(key) if cluster_state.api_key(key.hash).is_none() => Err(key_invalid()),
            Self::Key(key) => Self::unless_expired(key).map(drop),
            _ => Ok(()),
        }
    }

    /// Fails with `forbidden` unless the caller has the permission that a route requires.
    pub(super) fn meets(
        &self,
        permission: Permission,
        collection: &str,
        cluster_state: &ClusterState,
    ) -> Result<()> {
        let grant = self.grant();
        let (is_met, needed) = match permission {
            Permission::Nothing | Permission::AnyKey => return Ok(()),
            Permission::Collection(role) => return self.may(role, collection, cluster_state),
            Permission::Overview => (
                matches!(self, Self::Monitor) || grant.sees_everything(),
                "the monitor key, or a key for all collections with no filter",
            ),
            Permission::ClusterAdmin => (
                grant.role == AccessRole::Admin && grant.sees_everything(),
                "an admin key for all collections",
            ),
        };
        if is_met { Ok(()) } else { Err(Error::new(ErrorCode::Forbidden, format!("this takes {needed}"))) }
    }

    /// Fails unless the caller has `role` in the collection. The error is the same whether or not
    /// the collection exists, so a key can't discover the names of others' collections.
    pub fn may(&self, role: AccessRole, collection: &str, cluster_state: &ClusterState) -> Result<()> {
        let grant = self.grant();
        if !grant.names(collection) {
            return Err(Error::new(ErrorCode::Forbidden, "this key is not for that collection"));
        }
        if grant.role < role {
            let message = format!("this takes a key with the role {role:?}").to_lowercase();
            return Err(Error::new(ErrorCode::Forbidden, message));
        }
        match cluster_state.collection(collection) {
            Ok(found) if grant.is_confined() => grant
                .access_filter_in(&found.schema)?
                .map_or(Ok(()), |access_filter| access_filter.validate(&found.schema).map(drop)),
            _ => Ok(()),
        }
    }

    /// The key's name, which is unique among all keys that the cluster has ever had.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Anyone => None,
            Self::Root => Some(Self::RESERVED_NAMES[0]),
            Self::Monitor => Some(Self::RESERVED_NAMES[1]),
            Self::Key(key) => Some(&key.name),
        }
    }

    /// What a write records of this caller, whose request has named this `user`.
    pub fn author(&self, User(user): &User) -> Author {
        let user = user.as_deref().map(|user| Secret::redact(user).into());
        Author { at: now(), by: self.name().map(Into::into), user }
    }

    /// The scheduler's account that pays for the request. All requests of a key that name no user
    /// share one account.
    pub(super) fn account(&self, user: Option<&str>) -> Account {
        let weight = self.grant().weight.map_or(1, |weight| weight.get().into());
        Account::new(self.name().unwrap_or_default(), user.unwrap_or_default(), weight)
    }

    pub fn grant(&self) -> &Grant {
        match self {
            Self::Anyone | Self::Root => &EVERYTHING,
            Self::Monitor => &NO_COLLECTION,
            Self::Key(key) => &key.grant,
        }
    }

    /// The filter that a document of the collection must pass for this caller to fetch or change
    /// it. It covers both the key's own filter and its scopes, and is valid only for the collection with this id.
    pub fn access_filter_in(
        &self,
        collection: &str,
        cluster_state: &ClusterState,
    ) -> Result<Option<(AccessFilter, CollectionId)>> {
        match self.grant() {
            grant if grant.is_confined() => {
                let collection = cluster_state.collection(collection)?;
                Ok(grant.access_filter_in(&collection.schema)?.map(|filter| (filter, collection.id)))
            }
            _ => Ok(None),
        }
    }

    /// The key's own filter, without its scopes. To confine a search, add this filter to it and
    /// also call [`Grant::check_scope`].
    pub fn forced_filter(&self) -> Option<&AccessFilter> {
        self.grant().access_filter.as_ref()
    }

    /// The key's grant, if a filter or scopes confine it. Every search and report must be given this.
    pub fn confinement(&self) -> Option<Grant> {
        Some(self.grant()).filter(|grant| grant.is_confined()).cloned()
    }

    /// Prefixes a request id with the key's name, so that no key can cancel another key's search or
    /// learn that it exists.
    pub fn scoped(&self, request_id: &str) -> String {
        format!("{}/{request_id}", self.name().unwrap_or_default())
    }
}

/// The person that the request's [`USER_HEADER`] names, if it has one.
pub(super) fn user_in(headers: &HeaderMap) -> Result<Option<String>> {
    let Some(value) = headers.get(USER_HEADER).filter(|value| !value.is_empty()) else { return Ok(None) };
    match str::from_utf8(value.as_bytes()) {
        Ok(user) if user.len() <= MAX_USER_BYTES => Ok(Some(user.to_owned())),
        _ => Err(Error::invalid(format!("{USER_HEADER}: expected at most {MAX_USER_BYTES} bytes of UTF-8"))),
    }
}

fn bearer(headers: &HeaderMap) -> Option<Secret> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    secret.parse().ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

fn key_needed() -> Error {
    Error::new(ErrorCode::Unauthorized, "send an API key, as `Authorization: Bearer KEY`")
}

fn key_invalid() -> Error {
    Error::new(ErrorCode::Unauthorized, "this API key is unknown or revoked")
}
