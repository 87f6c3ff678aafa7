//! Identifies the caller of a request by its API key, and says what that caller may do.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderMap, header};
use tideline_api::{Secret, USER_HEADER};
use tideline_model::{AccessRole, Author, Digest, Error, ErrorCode, Grant, Result};
use tideline_scheduler::Account;
use tideline_state::{ApiKey, ClusterState, ConfiguredKey, Credential};

use super::clock::now;
use super::deadline::{KeyWait, read_log_for_search};
use super::permissions::{Permission, is_search, needs_no_quorum};
use super::person::{Person, grants_changed, group_in};
use crate::App;
use crate::listener::reserve_read_ahead;
use crate::oidc::Token;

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
    receives_from: BTreeSet::new(),
};

/// Who sent a request, judged by the key or the token that came with it. A person may have several grants, so a handler
/// must choose one, and gets a [`Grantee`](super::Grantee), before it reads or changes documents.
#[derive(Clone)]
pub enum Caller {
    /// Any caller, on a node that requires no key.
    Anyone,
    /// Each node keeps the hashes of the root and monitor keys, so they work without a quorum.
    Root(Digest),
    Monitor(Digest),
    Key(Arc<ApiKey>),
    Person(Person),
}

/// The person behind a request, if one is named.
#[derive(Clone)]
pub struct User(pub(super) Option<String>);

/// Why a request has no caller.
pub(super) struct Rejection {
    pub error: Error,
    /// The request's token, if that is valid and only lacks a grant.
    pub token: Option<Arc<Token>>,
}

impl From<Error> for Rejection {
    fn from(error: Error) -> Self {
        Self { error, token: None }
    }
}

impl Caller {
    pub const RESERVED_NAMES: [&str; 2] = ["root", "monitor"];

    fn holding(key: ConfiguredKey, hash: Digest) -> Self {
        match key {
            ConfiguredKey::Root => Self::Root(hash),
            ConfiguredKey::Monitor => Self::Monitor(hash),
        }
    }

    /// Finds the caller by the request's bearer token. It trusts this node's copy of the cluster
    /// state, which may not know yet that the key is revoked. [`Self::confirm`] rules that out.
    pub(super) async fn identify(app: &App, route: &str, request: &mut Request) -> Result<Self, Rejection> {
        request.extensions_mut().insert(KeyWait::default());
        let is_open = || !app.root_keys.has_root_key() && !app.node.log.cluster_state().has_had_api_keys();
        if is_open() {
            app.key_history.catch_up_for(&app.node, request.method(), route).await?;
        }
        if is_open() {
            app.allowed_hosts.check(request.uri(), request.headers())?;
            return Ok(Self::Anyone);
        }
        // Only hashes are compared, so the time that a comparison takes reveals nothing about a
        // secret.
        let secret = bearer(request.headers()).ok_or_else(key_needed)?;
        let hash = secret.hash();
        if (app.root_keys.has_read_log() || needs_no_quorum(route) || is_search(route))
            && let Some(key) = app.root_keys.find(&app.node, hash).await?
        {
            return Ok(Self::holding(key, hash));
        }
        let token = match app.identity_provider.as_ref().filter(|_| secret.is_token()) {
            Some(provider) => Some((provider.check(&secret, hash).await?, group_in(request.headers()))),
            None => None,
        };
        token.iter().try_for_each(|(token, _)| token.check_time(now()))?;
        let find = |cluster_state: &ClusterState| match token.clone() {
            Some((token, group)) => Person::new(token, group, cluster_state).map(Self::Person),
            None => cluster_state.api_key(hash).cloned().map(Self::Key).ok_or_else(key_invalid),
        };
        if let Ok(caller) = find(&app.node.log.cluster_state()) {
            return Ok(caller.check_expiry().map(|()| caller)?);
        }
        let _room = reserve_read_ahead(request)?;
        let cluster_state = if is_search(route) {
            read_log_for_search(app, request).await?
        } else {
            app.node.log.read_index().await?
        };
        if let Some(key) = app.root_keys.find(&app.node, hash).await? {
            return Ok(Self::holding(key, hash));
        }
        find(&cluster_state).and_then(|caller| caller.check_expiry().map(|()| caller)).map_err(|error| {
            let token = token.filter(|_| error.code == ErrorCode::Forbidden).map(|(token, _)| token);
            Rejection { error, token }
        })
    }

    fn check_expiry(&self) -> Result<()> {
        let Self::Key(key) = self else { return Ok(()) };
        match key.grant.expires_at {
            Some(end) if end <= now() => {
                Err(Error::new(ErrorCode::Unauthorized, format!("this API key expired at {end}")))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::confirm`], before a request begins. A person then gets the grants that they have now. On a route that
    /// must work without a quorum, a key of the configuration is judged by what the node knows.
    pub(super) async fn renew(&mut self, app: &App, needs_quorum: bool) -> Result<()> {
        match self {
            Self::Person(person) => *person = person.as_of(&*app.node.log.read_index().await?)?,
            Self::Anyone | Self::Root(_) | Self::Monitor(_) if !needs_quorum => {
                self.is_valid_in(app, &app.node.log.cluster_state())?;
            }
            _ => self.confirm(app).await?,
        }
        Ok(())
    }

    /// Whether the caller may do anything, so that the log can only say whether they are let in at all.
    pub fn is_all_powerful(&self) -> bool {
        matches!(self, Self::Anyone | Self::Root(_))
    }

    /// Fails if a person has other grants than this node knew of, so that a refusal by those may be wrong.
    pub(super) async fn confirm_refusal(&self, app: &App) -> Result<()> {
        let Self::Person(_) = self else { return Ok(()) };
        self.has_same_grants_in(&*app.node.log.read_index().await?)
    }

    /// Fails if a person has gained or lost a grant. The caller must not have been narrowed.
    pub(super) fn has_same_grants_in(&self, cluster_state: &ClusterState) -> Result<()> {
        let Self::Person(person) = self else { return Ok(()) };
        if person.as_of(cluster_state)?.grants == person.grants { Ok(()) } else { Err(grants_changed()) }
    }

    /// Fails if the key was revoked or replaced before this call, or if this node can't find out.
    ///
    /// A handler that changes something calls this again once it has read the body. Otherwise
    /// someone could keep a request open, and finish it after their key was revoked.
    pub async fn confirm(&self, app: &App) -> Result<()> {
        app.node.log.read_index().await?;
        self.is_valid_in(app, &app.node.log.cluster_state())
    }

    /// Like [`Self::confirm`], for a write, which may take long. Returns what the log is to check again at its commit. `group`
    /// is that of a person's grant.
    pub async fn credential(&self, app: &App, group: Option<&Arc<str>>) -> Result<Option<Credential>> {
        let cluster_state = app.node.log.read_index().await?;
        self.is_valid_in(app, &cluster_state)?;
        let is_chosen =
            |it: &Credential| !matches!(it, Credential::Grant(own, _) if group.is_some_and(|it| it != own));
        Ok(self.credentials(&cluster_state).into_iter().find(is_chosen))
    }

    /// What the log is to check again, since a node may pause for any time between its own check and a commit. A person's request
    /// may run under any of the grants.
    pub fn credentials(&self, cluster_state: &ClusterState) -> Vec<Credential> {
        match self {
            _ if cluster_state.version() < tideline_model::Version::V8 => Vec::new(),
            Self::Anyone | Self::Monitor(_) => Vec::new(),
            Self::Root(hash) => vec![Credential::Root(*hash)],
            Self::Key(key) => vec![Credential::Key(key.hash)],
            Self::Person(person) => {
                let groups = person.grants.all().iter().map(|it| it.group.clone());
                groups.map(|it| Credential::Grant(it, cluster_state.position())).collect()
            }
        }
    }

    pub fn is_valid_in(&self, app: &App, cluster_state: &ClusterState) -> Result<()> {
        let is_replaced = |key, hash| app.root_keys.is_replaced(key, hash, cluster_state);
        match self {
            Self::Anyone if cluster_state.has_had_api_keys() => Err(key_needed()),
            &Self::Root(hash) if is_replaced(ConfiguredKey::Root, hash) => Err(key_invalid()),
            &Self::Monitor(hash) if is_replaced(ConfiguredKey::Monitor, hash) => Err(key_invalid()),
            Self::Key(key) if cluster_state.api_key(key.hash).is_none() => Err(key_invalid()),
            Self::Person(person) => person.is_valid_in(cluster_state),
            _ => self.check_expiry(),
        }
    }

    /// Fails with `forbidden` unless the caller has the permission that a route requires. Like the next few
    /// methods, it returns the caller with only those grants that will do.
    pub(super) fn meets(
        &self,
        permission: Permission,
        collection: &str,
        cluster_state: &ClusterState,
    ) -> Result<Self> {
        match permission {
            Permission::Nothing | Permission::AnyKey => Ok(self.clone()),
            Permission::Collection(role) => self.may(role, collection, cluster_state),
            Permission::Overview if matches!(self, Self::Monitor(_)) => Ok(self.clone()),
            Permission::Overview => self.narrowed(|grant| {
                require(
                    grant.sees_everything(),
                    "this takes the monitor key, or a key for all collections with no filter",
                )
            }),
            Permission::ClusterAdmin => self.narrowed(|grant| {
                let is_met = grant.role == AccessRole::Admin && grant.sees_everything();
                require(is_met, "this takes an admin key for all collections")
            }),
        }
    }

    /// Fails unless the caller has `role` in the collection. The error is the same whether or not
    /// the collection exists, so a key can't discover the names of others' collections.
    pub fn may(&self, role: AccessRole, collection: &str, cluster_state: &ClusterState) -> Result<Self> {
        let found = cluster_state.any_collection(collection);
        self.for_collection(collection)?.narrowed(|grant| match &found {
            _ if grant.role < role => {
                require(false, &format!("this takes a key with the role {role:?}").to_lowercase())
            }
            Ok(found) => grant.check_fit(&found.schema),
            Err(_) => Ok(()),
        })
    }

    pub fn for_collection(&self, collection: &str) -> Result<Self> {
        self.narrowed(|grant| require(grant.names(collection), "this key is not for that collection"))
    }

    pub fn narrowed(&self, check: impl Fn(&Grant) -> Result<()>) -> Result<Self> {
        let Self::Person(person) = self else {
            return self.grants().try_for_each(check).map(|()| self.clone());
        };
        Ok(Self::Person(Person { grants: person.grants.passing(check)?, ..person.clone() }))
    }

    /// Like [`Self::narrowed`], for a request that may move documents out of the caller's sight.
    pub fn for_change(&self, check: impl Fn(&Grant) -> Result<()>) -> Result<Self> {
        Ok(match self.narrowed(check)? {
            Self::Person(person) => Self::Person(Person { grants: person.grants.markers_first(), ..person }),
            other => other,
        })
    }

    /// The name of the key or the person, which is unique among all that the cluster has ever had.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Anyone => None,
            Self::Root(_) => Some(Self::RESERVED_NAMES[0]),
            Self::Monitor(_) => Some(Self::RESERVED_NAMES[1]),
            Self::Key(key) => Some(&key.name),
            Self::Person(person) => Some(&person.token.name),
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
        let weight =
            self.grants().filter_map(|grant| grant.weight).max().map_or(1, |weight| weight.get().into());
        let user = user.filter(|_| !matches!(self, Self::Person(_)));
        Account::new(self.name().unwrap_or_default(), user.unwrap_or_default(), weight)
    }

    /// Whether any of the caller's grants is for this collection.
    pub fn names(&self, collection: &str) -> bool {
        self.has_grant(|grant| grant.names(collection))
    }

    pub fn administers(&self, collection: &str) -> bool {
        self.has_grant(|grant| grant.names(collection) && grant.role >= AccessRole::Admin)
    }

    /// Whether some grant for this collection has neither a filter nor scopes.
    pub fn sees_all_of(&self, collection: &str) -> bool {
        self.has_grant(|grant| grant.names(collection) && !grant.is_confined())
    }

    pub fn has_grant(&self, is_wanted: impl Fn(&Grant) -> bool) -> bool {
        self.grants().any(is_wanted)
    }

    /// There is at least one, and those that hide least come first.
    pub(super) fn grants(&self) -> impl Iterator<Item = &Grant> {
        let (own, of_groups) = match self {
            Self::Anyone | Self::Root(_) => (Some(&EVERYTHING), &[][..]),
            Self::Monitor(_) => (Some(&NO_COLLECTION), &[][..]),
            Self::Key(key) => (Some(&key.grant), &[][..]),
            Self::Person(person) => (None, person.grants.all()),
        };
        own.into_iter().chain(of_groups.iter().map(|it| &*it.grant))
    }

    /// Prefixes a request id with the key's name, so that no key can cancel another key's search or
    /// learn that it exists.
    pub fn scoped(&self, request_id: &str) -> String {
        // A key's name has nothing to escape, but a person's may have a slash.
        format!("{}/{request_id}", self.name().unwrap_or_default().replace('%', "%25").replace('/', "%2F"))
    }
}

/// The name in the caller's token, or with a key the one in the request's [`USER_HEADER`].
pub(super) fn user_of(caller: &Caller, headers: &HeaderMap) -> Result<Option<String>> {
    if let Caller::Person(person) = caller {
        return Ok(person.token.user.clone());
    }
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

fn require(is_met: bool, refusal: &str) -> Result<()> {
    if is_met { Ok(()) } else { Err(Error::new(ErrorCode::Forbidden, refusal)) }
}

fn key_needed() -> Error {
    Error::new(ErrorCode::Unauthorized, "send an API key, as `Authorization: Bearer KEY`")
}

fn key_invalid() -> Error {
    Error::new(ErrorCode::Unauthorized, "this API key is unknown or revoked")
}
