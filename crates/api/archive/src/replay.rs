//! Reconstructs a snapshot's documents from its changes, which are read newest first.
//!
//! Apart from patches, the first change that is seen for an id is the one that the snapshot shows.
//! So it is enough to remember a hash of each id that has been seen, and the patches whose
//! documents have not been reached yet.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tideline_model::{Change, Digest, Document, Edit, Scope};

type IdHash = [u8; 16];

/// Works out the documents of a snapshot from an archive's writes, which it reads newest first.
#[derive(Default)]
pub(crate) struct Replay<'a> {
    scope: Option<&'a Scope>,
    settled: HashSet<IdHash>,
    /// The patches of each id that is not settled yet, newest first. `None` stands for a patch that
    /// a purge has erased.
    patches: HashMap<IdHash, Vec<Option<Arc<Edit>>>>,
}

/// What the snapshot has under one id.
pub(crate) enum ReplayedVersion {
    Present(Document),
    Purged,
    /// The document was purged, and the archive says that it was in another scope. That claim can't
    /// be checked.
    PurgedElsewhere,
}

impl<'a> Replay<'a> {
    pub fn new(scope: Option<&'a Scope>) -> Self {
        Self { scope, ..Self::default() }
    }

    /// Takes the next change. If that completes the snapshot's version of its id, and the version
    /// is in scope, this returns it.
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

/// Applies a document's patches. If one of them was erased, the document can't be reconstructed and
/// counts as purged. Otherwise a forger could hide a patch of any document that a later write
/// purges.
fn patched(mut document: Document, newest_first: Vec<Option<Arc<Edit>>>) -> ReplayedVersion {
    for edit in newest_first.into_iter().rev() {
        let Some(edit) = edit else { return ReplayedVersion::Purged };
        edit.apply(&mut document.attributes);
    }
    ReplayedVersion::Present(document)
}
