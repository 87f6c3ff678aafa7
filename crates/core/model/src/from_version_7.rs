//! The question that a node of version 7 asks about deleted documents, for an export during a rolling upgrade.

use serde::{Deserialize, Serialize};

use crate::{Filter, Schema, Scope, Snapshot};

/// Asks for the versions that a write has deleted, or has taken out of `scope`, each with its last attributes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletedQuery {
    pub scope: Option<Scope>,
    /// Later deletes don't count.
    pub through: Snapshot,
    /// What a version must have passed in the end. It has no `related`.
    pub filter: Filter,
    /// A version is left out unless it passes this, and so do all later ones of its id.
    pub access: Option<Filter>,
    /// The attributes that are wanted.
    pub families: Vec<String>,
    /// With this, only versions with a mark of privilege are wanted, and the attributes that hold those marks too.
    pub marks_under: Option<Schema>,
}
