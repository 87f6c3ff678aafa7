//! What a shard says about the last version of an id, for the writes that depend on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Document, ErasedScope, Value};

/// Whether an id has changed since some snapshot, as far as a key with some access filter may be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Unchanged,
    Changed,
    /// Its last version fails the filter, or did when it was deleted.
    Hidden,
    /// Its last version has been purged, so the filter can be tried on nothing but the scope. This is only
    /// given if there is a filter.
    Purged {
        has_changed: bool,
        scope: ErasedScope,
    },
}

/// The last version that was upserted under an id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LastVersion {
    /// The id never had a document.
    Missing,
    Kept(Box<KeptVersion>),
    Purged(ErasedScope),
}

/// A version whose content the shard still has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptVersion {
    pub upserted: Document,
    /// Its attributes after all its patches, if it has had any.
    pub patched: Option<BTreeMap<String, Value>>,
    pub is_deleted: bool,
}

impl LastVersion {
    /// About how large it is in a message.
    pub fn bytes(&self) -> usize {
        let Self::Kept(version) = self else { return 1 };
        let patched = version.patched.iter().flatten().map(|(name, value)| name.len() + value.bytes());
        version.upserted.total_bytes() + patched.sum::<usize>()
    }
}
