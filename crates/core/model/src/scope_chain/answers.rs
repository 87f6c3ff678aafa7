//! What a shard says about scopes.

use serde::{Deserialize, Serialize};

use super::ScopeId;
use crate::{Change, DocId, Error, Result, Snapshot};

/// For each of some ids, the scope of its last version.
#[derive(Debug, Serialize, Deserialize)]
pub struct Homes {
    /// The snapshot at which they were looked up.
    pub at: Snapshot,
    scopes: Vec<ScopeId>,
    /// For each id, an index into `scopes`.
    indexes: Vec<Option<u32>>,
}

impl Homes {
    pub fn new(at: Snapshot) -> Self {
        Self { at, scopes: Vec::new(), indexes: Vec::new() }
    }

    /// Returns the index to [`Self::push`] for ids in this scope.
    pub fn add_scope(&mut self, scope: ScopeId) -> u32 {
        self.scopes.push(scope);
        self.scopes.len() as u32 - 1
    }

    pub fn push(&mut self, index: Option<u32>) {
        self.indexes.push(index);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Option<ScopeId>> {
        self.indexes.iter().map(|index| Some(self.scopes[(*index)? as usize]))
    }
}

/// The histories of some of the ids that have ever been in one scope.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ScopePage {
    /// For each id, all its changes with the numbers of their writes, oldest first.
    pub histories: Vec<Vec<(Snapshot, Change)>>,
    /// The next page begins after this id. It is `None` on the last page.
    pub through_id: Option<DocId>,
}

impl ScopePage {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        tideline_codec::decode(bytes)
            .map_err(|error| Error::corrupt(format!("a page of a scope's history: {error}")))
    }
}
