//! Scopes, which let a search treat one matter as if the collection had never held anything else.

use serde::{Deserialize, Serialize};

use crate::{DocId, Snapshot, Value};

/// The document versions that have one value of `cluster_by`. Unlike a filter, a scope also narrows
/// the statistics that scores are computed from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope {
    /// The name of the collection's `cluster_by` attribute. A request gives only the value, so this
    /// is empty until validation fills it in.
    pub attribute: String,
    pub value: Value,
}

/// An id that has a version in some scope, which no purge has erased. The version may have been deleted or replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeMember {
    pub id: DocId,
    /// The write that made its last version in the scope.
    pub last_upsert: Snapshot,
    /// Whether it also has such a version outside the scope.
    pub is_shared: bool,
}

/// What the purge of a scope does with a document that also has a version outside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    /// Erases all its versions.
    Purge,
    /// Erases none of them.
    Keep,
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

/// The salted digests by which a change counts in its scope's hash chains: one for an upsert, or one for each
/// attribute of a patch. A purge keeps them, so that the chains can be computed without the content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces(#[serde(with = "serde_bytes")] Vec<u8>);

impl Traces {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<Vec<u8>> for Traces {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

impl ErasedScope {
    /// The value of `cluster_by`, if the version had one and it was recorded.
    pub fn into_value(self) -> Option<Value> {
        if let Self::Known(value) = self { value } else { None }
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
}
