//! The archives that the cluster has been backed up into, so that a command can tell a missing one from a new one.

use serde::{Deserialize, Serialize};
use tideline_model::Digest;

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
