//! Chooses the one grant that a request runs under.

use std::ops::Deref;

use tideline_api::Attribute;
use tideline_model::{
    AccessFilter, Change, CollectionId, DocId, Document, Error, Grant, GroupGrant, GroupGrants, Result,
    Scope, Write,
};
use tideline_state::ClusterState;

use super::caller::Caller;
use super::person::Person;
use crate::App;

/// A caller under exactly one grant. Only the choices in this file make one, so no handler can take a person's first
/// grant for all that they may see.
#[derive(Clone)]
pub struct Grantee(Caller);

impl Caller {
    /// Chooses a person's grant for searches in these scopes. The handler must still check them against it.
    pub fn for_searches<'a>(
        &self,
        scopes: impl IntoIterator<Item = &'a Option<Attribute>>,
    ) -> Result<Grantee> {
        let Some(person) = self.with_choice() else { return Ok(self.under_first_grant()) };
        let scopes = Vec::from_iter(scopes.into_iter().map(|it| it.clone().map(|it| Scope::new(it.into()))));
        Ok(Grantee::of(person, person.grants.for_searches(&scopes)?))
    }

    /// Chooses a person's grant for a request that reads these documents.
    pub async fn for_ids(&self, app: &App, collection: &str, ids: &[DocId]) -> Result<Grantee> {
        let Some(person) = self.with_choice() else { return Ok(self.under_first_grant()) };
        Ok(Grantee::of(person, Box::pin(person.grant_for(&app.node, collection, ids, &[], false)).await?))
    }

    /// Fails unless the caller's role allows the write, and chooses a person's grant for it.
    pub async fn for_write(&self, app: &App, collection: &str, write: &Write) -> Result<Grantee> {
        let changes = || write.changes.iter();
        let touched = || {
            (changes().map(Change::id).cloned().collect(), changes().filter_map(Change::document).collect())
        };
        self.for_change(|grant| grant.check_write(write))?.for_documents(app, collection, touched).await
    }

    /// Chooses a person's grant for a change. `touched` gives the ids that it names, and the new versions that it brings.
    pub async fn for_documents<'a>(
        &self,
        app: &App,
        collection: &str,
        touched: impl FnOnce() -> (Vec<DocId>, Vec<&'a Document>),
    ) -> Result<Grantee> {
        let Some(person) = self.with_choice() else { return Ok(self.under_first_grant()) };
        let (ids, new) = touched();
        Ok(Grantee::of(person, Box::pin(person.grant_for(&app.node, collection, &ids, &new, true)).await?))
    }

    /// Chooses a grant for a request whose whole answer any grant that passes `check` can give.
    pub fn for_any_passing(&self, check: impl Fn(&Grant) -> Result<()>) -> Result<Grantee> {
        Ok(self.narrowed(check)?.under_first_grant())
    }

    /// The caller under each grant that may show what the others don't.
    pub fn under_each_grant(&self) -> Vec<Grantee> {
        let Some(person) = self.with_choice() else { return vec![self.under_first_grant()] };
        (0..person.grants.all().len()).map(|place| Grantee::of(person, person.grants.only(place))).collect()
    }

    /// The person, if another of their grants may show what the first doesn't.
    fn with_choice(&self) -> Option<&Person> {
        let Self::Person(person) = self else { return None };
        (person.grants.all().len() > 1 && person.grants.first().is_confined()).then_some(person)
    }

    fn under_first_grant(&self) -> Grantee {
        match self {
            Self::Person(person) => Grantee::of(person, person.grants.only(0)),
            other => Grantee(other.clone()),
        }
    }
}

impl Grantee {
    fn of(person: &Person, grants: GroupGrants) -> Self {
        Self(Caller::Person(Person { grants, ..person.clone() }))
    }

    pub fn grant(&self) -> &Grant {
        self.0.grants().next().expect("a caller has a grant")
    }

    /// The grant with its group, if the caller is a person.
    pub fn group_grant(&self) -> Option<&GroupGrant> {
        if let Caller::Person(person) = &self.0 { person.grants.all().first() } else { None }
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

    /// Fails if the person's searches of this scope see documents that the chosen grant's filter hides. A `related` would
    /// then find other families under that grant than the person has seen.
    pub fn require_sight_of_searches(
        &self,
        collection: &str,
        scope: Option<&Scope>,
        cluster_state: &ClusterState,
    ) -> Result<()> {
        let (Caller::Person(person), Some(_)) = (&self.0, self.forced_filter()) else { return Ok(()) };
        let sees_more = |it: &GroupGrant| {
            it.grant.access_filter.is_none() && it.grant.names(collection) && it.grant.has_scope(scope)
        };
        let Some(wider) = person.as_of(cluster_state)?.grants.all().iter().find(|it| sees_more(it)).cloned()
        else {
            return Ok(());
        };
        Err(Error::invalid(format!(
            "you search as the group {:?}, which shows more than you may patch, so `related` could choose other \
             documents than it found; patch them by id, or choose the group to act as",
            wider.group
        )))
    }
}

impl Deref for Grantee {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.0
    }
}
