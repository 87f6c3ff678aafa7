//! What an API key may do. `docs/guides/access.md` says it for users.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Document, Error, ErrorCode, Filter, Like, Report, Result, Schema, Scope, Search, Subject, Value,
};

/// Each may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessRole {
    Read,
    Write,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub role: AccessRole,
    /// `None` for all, those of the future too.
    pub collections: Option<BTreeSet<String>>,
    #[serde(rename = "wall")]
    pub access_filter: Option<AccessFilter>,
    /// The values of `cluster_by` of which each search must name one. `None` for a key that needs no scope.
    pub scopes: Option<BTreeSet<Value>>,
    /// Its share of a busy cluster's time, against those of other keys. `None` counts as 1.
    pub weight: Option<NonZeroU16>,
}

impl Grant {
    pub const EVERYTHING: Self =
        Self { role: AccessRole::Admin, collections: None, access_filter: None, scopes: None, weight: None };

    pub fn names(&self, collection: &str) -> bool {
        self.collections.as_ref().is_none_or(|names| names.contains(collection))
    }

    /// Whether no document is hidden from it.
    pub fn sees_everything(&self) -> bool {
        self.collections.is_none() && !self.is_confined()
    }

    /// Whether some documents of its own collections may be hidden from it.
    pub fn is_confined(&self) -> bool {
        self.access_filter.is_some() || self.scopes.is_some()
    }

    /// Fails unless the key may search with this scope, or with none.
    pub fn check_scope(&self, scope: Option<&Scope>) -> Result<()> {
        match &self.scopes {
            Some(scopes) if !scope.is_some_and(|scope| scopes.contains(&scope.value)) => {
                Err(Error::new(ErrorCode::Forbidden, "scope: this key must name one of its own scopes"))
            }
            _ => Ok(()),
        }
    }

    /// What a document must pass for the key to fetch or change it: the key's filter, and one of its scopes.
    pub fn access_filter_in(&self, schema: &Schema) -> Result<Option<AccessFilter>> {
        let Some(scopes) = &self.scopes else { return Ok(self.access_filter.clone()) };
        let (attribute, kind) = schema.scoped_by().ok_or_else(|| {
            Error::new(ErrorCode::Forbidden, "this key is confined to scopes, and the collection has none")
        })?;
        let values = scopes.iter().filter(|scope| scope.kind() == kind).cloned().collect();
        let in_scopes = Filter::In { attribute: attribute.to_owned(), values };
        let own = self.access_filter.iter().map(|access_filter| access_filter.0.clone());
        Ok(Some(AccessFilter(Filter::And(own.chain([in_scopes]).collect()))))
    }
}

/// A key's forced filter. It tests attributes only, so a document can be judged without an index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessFilter(Filter);

impl AccessFilter {
    pub fn new(filter: Filter) -> Result<Self> {
        if needs_index(&filter) {
            return Err(Error::invalid(
                "filter: a key's filter may test attributes only, not `match` or `related`",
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

    /// Fails unless it fits the schema: under `not`, an attribute that a collection lacks would let
    /// every document through.
    pub fn validate<'a>(&self, schema: &'a Schema) -> Result<ValidatedAccessFilter<'a>> {
        let filter = schema.validate_filter(self.0.clone()).map_err(|error| {
            Error::new(ErrorCode::Forbidden, format!("this key's filter doesn't fit the collection: {error}"))
        })?;
        Ok(ValidatedAccessFilter { schema, filter })
    }

    /// The filter as a search of the collection would run it.
    pub fn validated_filter(&self, schema: &Schema) -> Result<Filter> {
        Ok(self.validate(schema)?.filter)
    }

    /// Whether the search's filter is this one, or an `and` with this among its parts. The same must hold
    /// within each `related`, or hidden documents could bring in their visible relatives.
    pub fn is_enforced_in(&self, search: &Search) -> bool {
        self.is_enforced_in_filter(search.filter.as_ref())
    }

    /// Whether no document beyond the wall can be in the report's figures, or bear on them.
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

    /// The same for equal walls. Frozen: it is part of the idempotency keys that the log remembers, so a write that
    /// is sent again after an upgrade must find the same. Postcard numbers variants by their place, so new
    /// filters and values go at the end of their enums.
    pub fn digest(&self) -> Digest {
        Digest::of(&postcard::to_stdvec(self).expect("plain data"))
    }
}

fn needs_index(filter: &Filter) -> bool {
    match filter {
        Filter::In { .. } | Filter::Range { .. } | Filter::Between { .. } => false,
        Filter::Exists(_) | Filter::Like { .. } => false,
        Filter::And(parts) | Filter::Or(parts) => parts.iter().any(needs_index),
        Filter::Not(part) => needs_index(part),
        Filter::Match(_) | Filter::Related(_) => true,
    }
}

fn depth_of(filter: &Filter) -> usize {
    1 + match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(depth_of).max().unwrap_or(0),
        Filter::Not(part) => depth_of(part),
        _ => 0,
    }
}

/// A key's filter as it applies to one collection, which decides which of its strings are dates.
pub struct ValidatedAccessFilter<'a> {
    schema: &'a Schema,
    filter: Filter,
}

impl ValidatedAccessFilter<'_> {
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// Those that it tests. A patch of any other attribute moves no document across it.
    pub fn attributes(&self) -> BTreeSet<String> {
        let mut attributes = BTreeSet::new();
        let mut rest = vec![&self.filter];
        while let Some(filter) = rest.pop() {
            match filter {
                Filter::In { attribute, .. }
                | Filter::Range { attribute, .. }
                | Filter::Between { attribute, .. }
                | Filter::Like { attribute, .. }
                | Filter::Exists(attribute) => _ = attributes.insert(attribute.clone()),
                Filter::And(parts) | Filter::Or(parts) => rest.extend(parts),
                Filter::Not(part) => rest.push(part),
                _ => unreachable!("a wall tests only a document's own attributes"),
            }
        }
        attributes
    }

    /// The document need not have been admitted yet.
    pub fn allows(&self, document: &Document) -> bool {
        self.passes(&self.filter, document)
    }

    fn passes(&self, filter: &Filter, document: &Document) -> bool {
        let any = |attribute: &str, fits: &dyn Fn(&Value) -> bool| {
            self.value(attribute, document).is_some_and(|value| value.members().iter().any(fits))
        };
        match filter {
            Filter::In { attribute, values } => any(attribute, &|value| values.contains(value)),
            Filter::Range { attribute, min, max } => {
                any(attribute, &|value| (Value::Integer(*min)..=Value::Integer(*max)).contains(value))
            }
            Filter::Between { attribute, lower, upper } => {
                any(attribute, &|value| (lower.as_ref(), upper.as_ref()).contains(value))
            }
            Filter::Exists(attribute) => any(attribute, &|_| true),
            Filter::Like { attribute, pattern } => {
                let like = Like::new(pattern);
                any(attribute, &|value| matches!(value, Value::Keyword(word) if like.fits(word)))
            }
            Filter::And(parts) => parts.iter().all(|part| self.passes(part, document)),
            Filter::Or(parts) => parts.iter().any(|part| self.passes(part, document)),
            Filter::Not(part) => !self.passes(part, document),
            Filter::Match(_) | Filter::Related(_) => unreachable!("a wall tests attributes only"),
        }
    }

    /// A value that doesn't fit the schema counts as none. Its write will be refused in any case.
    fn value(&self, attribute: &str, document: &Document) -> Option<Value> {
        if attribute == Filter::ID {
            return Some(Value::Keyword(document.id.to_string()));
        }
        self.schema.validate_value(attribute, document.attributes.get(attribute)?.clone()).ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_of_an_access_filter_is_that_of_its_bytes_in_format_1() {
        let values = vec![Value::Keyword("m".into()), Value::Integer(-2), Value::Boolean(true)];
        let one_of = Filter::In { attribute: "a".into(), values };
        let range = Filter::Range { attribute: "b".into(), min: 1, max: 2 };
        let filter = Filter::And(vec![one_of, Filter::Or(vec![Filter::Not(Box::new(range))])]);
        let bytes = [2, 2, 0, 1, b'a', 3, 0, 1, b'm', 1, 3, 2, 1, 3, 1, 4, 1, 1, b'b', 2, 4];
        assert_eq!(AccessFilter::new(filter).unwrap().digest(), Digest::of(&bytes));
    }
}
