//! A search of one matter, as if the collection had never held anything else.

use serde::{Deserialize, Serialize};

use crate::{AttributeKind, Document, Error, Result, Schema, Value};

/// The versions that have one value of `cluster_by`. Unlike a filter, it narrows the statistics too.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope {
    /// The collection's `cluster_by`. A request doesn't name it, so it is empty until admission.
    pub attribute: String,
    pub value: Value,
}

/// Which scope a version was in. A purge keeps it, so that it takes nothing from any other scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasedScope {
    /// The version was erased before purges kept this, so it counts against every scope.
    #[default]
    Unknown,
    /// Its value of `cluster_by`, if it had one.
    Known(Option<Value>),
}

impl ErasedScope {
    /// A collection without `cluster_by` has no scopes, so nothing needs to be known of its versions.
    pub fn of(document: &Document, cluster_by: Option<&str>) -> Self {
        cluster_by.map_or(Self::Unknown, |name| Self::Known(document.attributes.get(name).cloned()))
    }

    pub fn may_be(&self, scope: &Scope) -> bool {
        match self {
            Self::Unknown => true,
            Self::Known(value) => value.as_ref() == Some(&scope.value),
        }
    }
}

impl Scope {
    /// Not yet admitted.
    pub fn new(value: Value) -> Self {
        Self { attribute: String::new(), value }
    }

    pub fn contains(&self, document: &Document) -> bool {
        document.attributes.get(&self.attribute) == Some(&self.value)
    }
}

impl Schema {
    /// The attribute whose values are the collection's scopes, and its type.
    pub fn scoped_by(&self) -> Option<(&str, AttributeKind)> {
        let name = self.cluster_by.as_deref()?;
        let kind = *self.attributes.get(name)?;
        matches!(kind, AttributeKind::Keyword | AttributeKind::Integer | AttributeKind::Boolean)
            .then_some((name, kind))
    }

    pub fn validate_scope(&self, scope: Option<Scope>) -> Result<Option<Scope>> {
        let Some(Scope { value, .. }) = scope else { return Ok(None) };
        let (attribute, kind) = self.scoped_by().ok_or_else(|| {
            Error::invalid(
                "scope: the collection has no `cluster_by` that is a keyword, an integer or a boolean",
            )
        })?;
        if value.kind() != kind {
            return Err(crate::value::mismatch(attribute, kind, &value).within("scope"));
        }
        Ok(Some(Scope { attribute: attribute.to_owned(), value }))
    }
}
