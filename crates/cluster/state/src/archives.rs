//! The archives that the cluster has been backed up into, so that a command can tell a missing one from a new one, and a
//! drop leaves purged content in none.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Digest, Snapshot};

use crate::{ClusterState, Collection, Outcome};

/// Some operators begin an archive every day. The one that was noted longest ago is then forgotten.
const MOST_ARCHIVES: usize = 4096;

/// An archive at one of its locations. A location may have several, as disks that take turns do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownArchive {
    pub location: Digest,
    pub id: String,
    /// The digest of the recipients that were last named for all its collections.
    pub recipients: Option<Digest>,
}

impl KnownArchive {
    /// An archive keeps its recipients unless others are named, also at another location.
    pub(crate) fn note_in(&self, archives: &mut Vec<Self>) {
        let earlier = archives.iter().rfind(|it| it.id == self.id).and_then(|it| it.recipients);
        archives.retain(|it| (it.location, &it.id) != (self.location, &self.id));
        archives.push(Self { recipients: self.recipients.or(earlier), ..self.clone() });
        archives.drain(..archives.len().saturating_sub(MOST_ARCHIVES));
    }
}

/// An archive that has some of a collection's content, so that a drop can tell whether its purges have got there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchivedCopy {
    /// An archive that only releases up to 0.9.0 have written has none.
    pub id: Option<String>,
    /// It is empty for a backup from before version 8.
    pub location: String,
    /// It has nothing that a purge up to this write erases.
    pub erased_through: Snapshot,
}

/// What a command has found of an [`ArchivedCopy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyStage {
    /// A first backup is about to write there.
    New,
    /// A further one is.
    Continued,
    /// A backup has ended, or one is being restored.
    Whole,
}

impl ArchivedCopy {
    /// Beyond so many, the earliest two become one that no backup can bring up to date.
    const MOST: usize = 16;

    /// A moved archive keeps its id.
    pub fn is_same_as(&self, newer: &Self) -> bool {
        if self.id.is_some() { self.id == newer.id } else { self.location == newer.location }
    }
}

impl Collection {
    /// The archives that may still hold purged content.
    pub fn archives_lacking_a_purge(&self) -> impl Iterator<Item = &ArchivedCopy> {
        let last_purge = self.last_purge();
        self.life.archived.iter().filter(move |it| it.erased_through < last_purge)
    }
}

impl ClusterState {
    pub(crate) fn note_copy(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        copy: &ArchivedCopy,
        stage: CopyStage,
    ) -> Outcome {
        self.collection_by_id(id)?;
        let all = Arc::make_mut(&mut self.collection_mut(id).life.archived);
        let unnamed = || all.iter().position(|it| it.location.is_empty() && stage != CopyStage::New);
        let known = all.iter().position(|it| it.is_same_as(copy)).or_else(unnamed).map(|it| all.remove(it));
        let erased_through = match known {
            Some(known) if stage == CopyStage::Whole => known.erased_through.max(copy.erased_through),
            Some(known) => known.erased_through,
            None => copy.erased_through,
        };
        all.push(ArchivedCopy { erased_through, ..copy.clone() });
        if all.len() > ArchivedCopy::MOST {
            let erased_through = all.remove(0).erased_through.min(all[0].erased_through);
            all[0] =
                ArchivedCopy { id: Some(String::new()), location: "earlier archives".into(), erased_through };
        }
        Ok(at)
    }

    /// Earlier versions have not recorded where a backup went. The first archive that turns out to have one is taken for it.
    pub(crate) fn note_unnamed_copies(&mut self) {
        let copy = |it: &Collection| {
            let through =
                it.sealed.last().map(|seal| seal.number).or(it.origin.as_ref().map(|it| it.last_write));
            Some((it.id, ArchivedCopy { erased_through: through?, ..ArchivedCopy::default() }))
        };
        for (id, copy) in Vec::from_iter(self.all_collections().filter_map(|it| copy(it))) {
            self.collection_mut(id).life.archived = Arc::new(vec![copy]);
        }
    }
}
