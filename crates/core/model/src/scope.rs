//! Scopes, which let a search treat one matter as if the collection had never held anything else.

use serde::{Deserialize, Serialize};

use crate::{AttributeKind, Document, Error, Result, Schema, Value};

/// The document versions that have one value of `cluster_by`. Unlike a filter, a scope also narrows
/// the statistics that scores are computed from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope {
    /// The name of the collection's `cluster_by` attribute. A request gives only the value, so this
    /// is empty until validation fills it in.
    pub attribute: String,
    pub value: Value,
}

/// The scope that an erased version was in. A purge keeps this, so that searches of other scopes
/// are not affected by it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasedScope {
    /// The scope was not recorded, as in versions that older releases erased. The version is
    /// assumed to have been in every scope.
    #[default]
    Unknown,
    /// The version's value of `cluster_by`, or `None` if it had no value.
    Known(Option<Value>),
}

impl ErasedScope {
    /// The scope of a document that is being erased. A collection without `cluster_by` has no
    /// scopes, so nothing is recorded for it.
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
    /// A scope as a request gives it, before validation.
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
