//! Works out a snapshot's documents from its changes, which come newest first.
//!
//! The first change that is met for an id, patches aside, is the one that the snapshot shows. So only
//! the hashes of the ids met so far are kept, and the patches that still wait for their documents.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tideline_model::{Change, Digest, Document, Edit, Scope};

type IdHash = [u8; 16];

#[derive(Default)]
pub(crate) struct Replay<'a> {
    scope: Option<&'a Scope>,
    settled: HashSet<IdHash>,
    /// Newest first. `None` is a patch that a purge has erased.
    patches: HashMap<IdHash, Vec<Option<Arc<Edit>>>>,
}

/// What the snapshot has under an id.
pub(crate) enum ReplayedVersion {
    Present(Document),
    Purged,
    /// Purged from another scope, as far as the archive's word goes.
    PurgedElsewhere,
}

impl<'a> Replay<'a> {
    pub fn new(scope: Option<&'a Scope>) -> Self {
        Self { scope, ..Self::default() }
    }

    /// Returns the snapshot's version of the change's id, if this change completes one that is in scope.
    pub fn take(&mut self, change: Change) -> Option<ReplayedVersion> {
        let id: IdHash = Digest::of(change.id().as_str().as_bytes()).0.as_chunks().0[0];
        if self.settled.contains(&id) {
            return None;
        }
        if let Change::Patch(_) | Change::ErasedPatch { .. } = change {
            self.patches.entry(id).or_default().push(change.patch().map(|patch| patch.edit.clone()));
            return None;
        }
        self.settled.insert(id);
        let patches = self.patches.remove(&id).unwrap_or_default();
        match change {
            Change::Upsert(document) if self.scope.is_some_and(|scope| !scope.contains(&document)) => None,
            Change::Upsert(document) => Some(patched(document, patches)),
            Change::Erased { scope: was_in, .. } if self.scope.is_some_and(|scope| !was_in.may_be(scope)) => {
                Some(ReplayedVersion::PurgedElsewhere)
            }
            Change::Erased { .. } => Some(ReplayedVersion::Purged),
            _ => None,
        }
    }
}

/// Without one of its patches a document is not the snapshot's, so it counts as purged too. Otherwise
/// a forger could hide a patch of any document that a later write purges.
fn patched(mut document: Document, newest_first: Vec<Option<Arc<Edit>>>) -> ReplayedVersion {
    for edit in newest_first.into_iter().rev() {
        let Some(edit) = edit else { return ReplayedVersion::Purged };
        edit.apply(&mut document.attributes);
    }
    ReplayedVersion::Present(document)
}
