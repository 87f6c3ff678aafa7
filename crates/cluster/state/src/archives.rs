//! The archives that the cluster has been backed up into, so that a command can tell a missing one from a new one, and a
//! drop leaves purged content in none.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};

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
    pub(crate) const MOST: usize = 16;

    /// A copy of an archive has its id too, so that alone says nothing.
    pub fn is_same_as(&self, newer: &Self) -> bool {
        self.location == newer.location && (self.id.is_none() || self.id == newer.id)
    }
}
