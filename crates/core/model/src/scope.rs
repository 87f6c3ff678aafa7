//! Scopes, which let a search treat one matter as if the collection had never held anything else.

use serde::{Deserialize, Serialize};

use crate::Value;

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
