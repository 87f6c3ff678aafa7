//! What an API key may do: its role, its collections, and the filter and scopes that confine it to
//! some documents. `docs/guides/access.md` explains this to users.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::ops::{Bound, RangeBounds};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    AttributeKind, Change, Date, Digest, Document, Error, ErrorCode, Filter, Like, Pacer, Report, Result,
    Schema, Scope, Search, Subject, Value, Write, Written,
};

/// The least effort of testing a document against one clause, in the units of [`Pacer::spend`].
const CLAUSE_EFFORT: usize = 100;
/// So many values of an `in` are looked up between two chances to pause.
const VALUES_AT_ONCE: usize = 256;

/// Each role may do everything that the ones before it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessRole {
    Read,
    /// May patch the attributes in [`Grant::may_patch`], and change nothing else.
    Review,
    Write,
    Admin,
}

/// All the permissions of one API key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub role: AccessRole,
    /// The collections that the key may use. `None` means all of them, including those that are
    /// created later.
    pub collections: Option<BTreeSet<String>>,
    #[serde(rename = "wall")]
    pub access_filter: Option<AccessFilter>,
    /// If present, each search must name one of these values of `cluster_by` as its scope.
    pub scopes: Option<BTreeSet<Value>>,
    /// The key's share of a busy cluster's time, relative to other keys. `None` counts as 1.
    pub weight: Option<NonZeroU16>,
    /// The attributes that the role `review` may patch. Other roles have none here.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub may_patch: BTreeSet<String>,
    /// From this moment on it allows nothing. Each node goes by its own clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Date>,
    /// The groups that may hand documents over to this one: see [`crate::GroupGrant::check_hand_over_from`]. This needs
    /// version 7.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub receives_from: BTreeSet<String>,
}

impl Grant {
    pub const EVERYTHING: Self = Self {
        role: AccessRole::Admin,
        collections: None,
        access_filter: None,
        scopes: None,
        weight: None,
        may_patch: BTreeSet::new(),
        expires_at: None,
        receives_from: BTreeSet::new(),
    };

    pub fn has_expired(&self, now: Date) -> bool {
        self.expires_at.is_some_and(|end| end <= now)
    }

    /// Fails unless the role allows every change of the write.
    pub fn check_write(&self, write: &Write) -> Result<()> {
        if self.role >= AccessRole::Write {
            return Ok(());
        }
        write.changes.iter().try_for_each(|change| match change {
            Change::Patch(patch) => self.check_patch(patch.edit.operations().map(|(name, _)| name)),
            _ => Err(Error::new(ErrorCode::Forbidden, "to upsert or delete takes the role write")),
        })
    }

    /// Fails unless the role allows a patch of these attributes.
    pub fn check_patch<'a>(&self, mut names: impl Iterator<Item = &'a str>) -> Result<()> {
        let is_barred = |name: &&str| self.role < AccessRole::Write && !self.may_patch.contains(*name);
        let Some(barred) = names.find(is_barred) else { return Ok(()) };
        let (barred, own) = (String::from_iter(barred.chars().take(64)), self.may_patch.iter().join(", "));
        Err(Error::new(ErrorCode::Forbidden, format!("this reviewer may not patch {barred:?}, only: {own}")))
    }

    /// Whether a patch may move a document out of the caller's own sight. A reviewer's may, because an admin has
    /// chosen each attribute that it can change.
    pub fn may_hide(&self) -> bool {
        self.role == AccessRole::Review
    }

    pub fn names(&self, collection: &str) -> bool {
        self.collections.as_ref().is_none_or(|names| names.contains(collection))
    }

    /// Whether it allows nothing that `other` doesn't. Two filters count only if they are the same.
    pub fn is_surely_within(&self, other: &Self) -> bool {
        fn is_within<T>(ours: &Option<T>, theirs: &Option<T>, test: fn(&T, &T) -> bool) -> bool {
            theirs.as_ref().is_none_or(|theirs| ours.as_ref().is_some_and(|ours| test(ours, theirs)))
        }
        self.role <= other.role
            && (other.role != AccessRole::Review || self.may_patch.is_subset(&other.may_patch))
            && (other.role == AccessRole::Review || !self.may_hide() || !other.is_confined())
            && is_within(&self.collections, &other.collections, BTreeSet::is_subset)
            && is_within(&self.scopes, &other.scopes, BTreeSet::is_subset)
            && is_within(&self.access_filter, &other.access_filter, AccessFilter::eq)
            && self.receives_from.is_subset(&other.receives_from)
            && is_within(&self.expires_at, &other.expires_at, Date::le)
    }

    /// Whether the key can see every document of every collection.
    pub fn sees_everything(&self) -> bool {
        self.collections.is_none() && !self.is_confined()
    }

    /// Whether a filter or scopes may hide some documents of the key's own collections from it.
    pub fn is_confined(&self) -> bool {
        self.access_filter.is_some() || self.scopes.is_some()
    }

    /// Fails unless the key may search with this scope. A key that has scopes may not search
    /// without one.
    pub fn check_scope(&self, scope: Option<&Scope>) -> Result<()> {
        match self.has_scope(scope) {
            true => Ok(()),
            false => Err(Error::new(ErrorCode::Forbidden, "scope: this key must name one of its own scopes")),
        }
    }

    pub fn has_scope(&self, scope: Option<&Scope>) -> bool {
        self.scopes.as_ref().is_none_or(|scopes| scope.is_some_and(|scope| scopes.contains(&scope.value)))
    }

    /// Fails with `forbidden` if the collection lacks what the filter or the scopes test.
    pub fn check_fit(&self, schema: &Schema) -> Result<()> {
        if self.scopes.is_some() && schema.scoped_by().is_none() {
            return Err(no_scopes());
        }
        self.access_filter.iter().try_for_each(|access_filter| access_filter.validate(schema).map(drop))
    }

    /// The filter that a document must pass for the key to fetch or change it. It combines the
    /// key's own filter with a test for its scopes.
    pub fn access_filter_in(&self, schema: &Schema) -> Result<Option<AccessFilter>> {
        let Some(scopes) = &self.scopes else { return Ok(self.access_filter.clone()) };
        let (attribute, kind) = schema.scoped_by().ok_or_else(no_scopes)?;
        let values = scopes.iter().filter(|scope| scope.kind() == kind).cloned().collect();
        let in_scopes = Filter::In { attribute: attribute.to_owned(), values };
        let own = self.access_filter.iter().map(|access_filter| access_filter.0.clone());
        Ok(Some(AccessFilter(Filter::And(own.chain([in_scopes]).collect()))))
    }
}

/// Document-level security: a filter that is forced on every request of an API key. It may test
/// only attributes, so that a single document can be checked without an index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessFilter(Filter);

impl AccessFilter {
    pub fn new(filter: Filter) -> Result<Self> {
        if filter.clauses().any(needs_index) {
            return Err(Error::invalid(
                "filter: a key's filter may test attributes only, not `match`, `related`, `similar` or `_written`",
            ));
        }
        if depth_of(&filter) >= Filter::MAX_DEPTH {
            return Err(Error::invalid(format!(
                "filter: must be nested less than {} deep",
                Filter::MAX_DEPTH
            )));
        }
        Ok(Self(filter))
    }

    pub fn filter(&self) -> &Filter {
        &self.0
    }

    /// Validates the filter for one collection. A filter that doesn't fit the schema makes the
    /// request `forbidden`. Ignoring an unknown attribute would be unsafe, because under `not` it
    /// would let every document through.
    pub fn validate<'a>(&self, schema: &'a Schema) -> Result<ValidatedAccessFilter<'a>> {
        let unfit = |error| {
            Error::new(ErrorCode::Forbidden, format!("this key's filter doesn't fit the collection: {error}"))
        };
        let filter = schema.validate_filter(self.0.clone()).map_err(unfit)?;
        // A key can be older than the name `_written`, and then means an attribute by it.
        if filter.clauses().any(|clause| matches!(clause, Filter::Written(_))) {
            return Err(unfit(Error::invalid(format!("unknown attribute {:?}", Written::NAME))));
        }
        Ok(ValidatedAccessFilter { schema, filter })
    }

    /// The filter in the form in which a search of this collection runs it.
    pub fn validated_filter(&self, schema: &Schema) -> Result<Filter> {
        Ok(self.validate(schema)?.filter)
    }

    /// Whether the search is confined by this filter: its own filter is this one, or an `and` that
    /// includes this one. The same must hold inside each `related`, since otherwise a hidden
    /// document could bring in its visible relatives.
    pub fn is_enforced_in(&self, search: &Search) -> bool {
        self.is_enforced_in_filter(search.filter.as_ref())
    }

    /// Whether the report is confined by this filter, so that no hidden document can be counted or
    /// affect a count.
    pub fn is_enforced_in_report(&self, report: &Report) -> bool {
        let filter = if let Subject::Terms(terms) = &report.subject { terms.filter.as_ref() } else { None };
        self.is_enforced_in_filter(report.within.as_ref())
            && (filter.is_none() || self.is_enforced_in_filter(filter))
    }

    fn is_enforced_in_filter(&self, filter: Option<&Filter>) -> bool {
        let is_bound = |filter: &Filter| {
            *filter == self.0 || matches!(filter, Filter::And(parts) if parts.contains(&self.0))
        };
        filter.is_some_and(|filter| {
            is_bound(filter) && filter.all_related().iter().all(|related| is_bound(&related.to))
        })
    }

    /// A digest that is the same for equal filters. It is part of the idempotency keys in the log,
    /// and a write that is retried after an upgrade must get the same one, so it must never change.
    /// Postcard numbers variants by their position, so add new variants of `Filter` and `Value` at
    /// the end.
    pub fn digest(&self) -> Digest {
        Digest::of(&postcard::to_stdvec(self).expect("plain data"))
    }
}

impl Filter {
    /// The attributes that an access filter tests. It must hold neither `match` nor `related`.
    pub fn own_attributes(&self) -> BTreeSet<String> {
        let mut attributes = BTreeSet::new();
        let mut rest = vec![self];
        while let Some(filter) = rest.pop() {
            match filter {
                Filter::In { attribute, .. }
                | Filter::Range { attribute, .. }
                | Filter::Between { attribute, .. }
                | Filter::Like { attribute, .. }
                | Filter::LikeAsWritten { attribute, .. }
                | Filter::Exists(attribute) => _ = attributes.insert(attribute.clone()),
                Filter::And(parts) | Filter::Or(parts) => rest.extend(parts),
                Filter::Not(part) => rest.push(part),
                _ => unreachable!("an access filter tests only a document's own attributes"),
            }
        }
        attributes
    }
}

fn no_scopes() -> Error {
    Error::new(ErrorCode::Forbidden, "this key is confined to scopes, and the collection has none")
}

pub(crate) fn needs_index(clause: &Filter) -> bool {
    match clause {
        Filter::In { attribute, .. }
        | Filter::Range { attribute, .. }
        | Filter::Between { attribute, .. } => attribute == Written::NAME,
        Filter::Exists(_) | Filter::Like { .. } | Filter::LikeAsWritten { .. } => false,
        Filter::And(_) | Filter::Or(_) | Filter::Not(_) => false,
        Filter::Match(_) | Filter::Related(_) | Filter::Similar(_) | Filter::Written(_) => true,
    }
}

fn depth_of(filter: &Filter) -> usize {
    1 + match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(depth_of).max().unwrap_or(0),
        Filter::Not(part) => depth_of(part),
        _ => 0,
    }
}

/// An [`AccessFilter`] that has been validated for one collection, whose schema decides which of
/// the filter's strings are dates.
pub struct ValidatedAccessFilter<'a> {
    schema: &'a Schema,
    filter: Filter,
}

impl ValidatedAccessFilter<'_> {
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// The attributes that the filter tests. Patching any other attribute can't change whether a
    /// document passes.
    pub fn attributes(&self) -> BTreeSet<String> {
        self.filter.own_attributes()
    }

    /// Whether the key may see or write this document. The document need not have been validated
    /// yet. Its values may be long, so the test can pause.
    pub async fn allows(&self, document: &Document, pace: &mut Pacer) -> Result<bool> {
        Trial { schema: self.schema, document, members: BTreeMap::new() }.passes(&self.filter, pace).await
    }
}

/// One document while it is tested against an access filter.
struct Trial<'a> {
    schema: &'a Schema,
    document: &'a Document,
    /// Those of each attribute that a clause has tested so far. They are ordered, so that a long list of values is
    /// not compared with each keyword of a long list.
    members: BTreeMap<&'a str, BTreeSet<Value>>,
}

impl<'a> Trial<'a> {
    async fn passes(&mut self, filter: &'a Filter, pace: &mut Pacer) -> Result<bool> {
        pace.spend(CLAUSE_EFFORT).await;
        Ok(match filter {
            Filter::In { attribute, values } => {
                any_among(self.members(attribute, pace).await, values, pace).await
            }
            Filter::Range { attribute, min, max } => {
                any_within(self.members(attribute, pace).await, Value::Integer(*min)..=Value::Integer(*max))
            }
            Filter::Between { attribute, lower, upper } => {
                any_within(self.members(attribute, pace).await, (lower.as_ref(), upper.as_ref()))
            }
            Filter::Exists(attribute) => !self.members(attribute, pace).await.is_empty(),
            Filter::Like { attribute, pattern } => {
                any_fits(self.members(attribute, pace).await, Like::new(pattern), pace).await?
            }
            Filter::LikeAsWritten { attribute, pattern } => {
                any_fits(self.members(attribute, pace).await, Like::as_written(pattern), pace).await?
            }
            Filter::And(parts) => !self.any_part_is(false, parts, pace).await?,
            Filter::Or(parts) => self.any_part_is(true, parts, pace).await?,
            Filter::Not(part) => !Box::pin(self.passes(part, pace)).await?,
            Filter::Match(_) | Filter::Related(_) | Filter::Similar(_) | Filter::Written(_) => {
                unreachable!("an access filter tests attributes only")
            }
        })
    }

    async fn any_part_is(&mut self, wanted: bool, parts: &'a [Filter], pace: &mut Pacer) -> Result<bool> {
        for part in parts {
            if Box::pin(self.passes(part, pace)).await? == wanted {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn members(&mut self, attribute: &'a str, pace: &mut Pacer) -> &BTreeSet<Value> {
        if !self.members.contains_key(attribute) {
            let members = self.read_members(attribute, pace).await;
            self.members.insert(attribute, members);
        }
        &self.members[attribute]
    }

    /// Each keyword of a list, or else the value with its type. A value that doesn't fit the schema counts as
    /// missing, which is harmless because validation will refuse its write.
    async fn read_members(&self, attribute: &str, pace: &mut Pacer) -> BTreeSet<Value> {
        let mut members = BTreeSet::new();
        match self.document.attributes.get(attribute) {
            _ if attribute == Filter::ID => _ = members.insert(Value::Keyword(self.document.id.to_string())),
            Some(Value::Keywords(words))
                if self.schema.attributes.get(attribute) == Some(&AttributeKind::Keywords) =>
            {
                for word in words {
                    pace.spend(look_up_effort(&members) + word.len()).await;
                    members.insert(Value::Keyword(word.clone()));
                }
            }
            Some(value) => {
                pace.spend(value.bytes()).await;
                members.extend(self.schema.validate_value(attribute, value.clone()).ok().flatten());
            }
            None => {}
        }
        members
    }
}

fn look_up_effort(members: &BTreeSet<Value>) -> usize {
    5 + 20 * members.len().max(1).ilog2() as usize
}

async fn any_among(members: &BTreeSet<Value>, values: &[Value], pace: &mut Pacer) -> bool {
    for some in values.chunks(VALUES_AT_ONCE) {
        pace.spend(some.len() * look_up_effort(members)).await;
        if some.iter().any(|value| members.contains(value)) {
            return true;
        }
    }
    false
}

/// The range may be empty or reversed, which `BTreeSet::range` doesn't allow.
fn any_within(members: &BTreeSet<Value>, range: impl RangeBounds<Value>) -> bool {
    members.range((range.start_bound(), Bound::Unbounded)).next().is_some_and(|least| range.contains(least))
}

async fn any_fits(members: &BTreeSet<Value>, like: Like, pace: &mut Pacer) -> Result<bool> {
    for member in members {
        pace.spend(CLAUSE_EFFORT).await;
        if let Value::Keyword(word) = member
            && like.fits_in_steps(word, pace).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_of_an_access_filter_is_that_of_its_bytes_in_format_1() {
        let values = [Value::Keyword("m".into()), Value::Integer(-2), Value::Boolean(true)].into();
        let one_of = Filter::In { attribute: "a".into(), values };
        let range = Filter::Range { attribute: "b".into(), min: 1, max: 2 };
        let filter = Filter::And(vec![one_of, Filter::Or(vec![Filter::Not(Box::new(range))])]);
        let bytes = [2, 2, 0, 1, b'a', 3, 0, 1, b'm', 1, 3, 2, 1, 3, 1, 4, 1, 1, b'b', 2, 4];
        assert_eq!(AccessFilter::new(filter).unwrap().digest(), Digest::of(&bytes));
    }
}
