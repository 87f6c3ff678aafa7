//! The archives that the cluster has been backed up into, so that a command can tell a missing one from a new one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};

use crate::ClusterState;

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

impl ClusterState {
    pub fn archives_at(&self, location: Digest) -> impl Iterator<Item = &KnownArchive> {
        self.archives.iter().filter(move |it| it.location == location)
    }

    /// An archive keeps its recipients unless others are named, also at another location.
    pub(crate) fn note_archive(&mut self, at: Snapshot, noted: &KnownArchive) -> Snapshot {
        let archives = Arc::make_mut(&mut self.archives);
        let earlier = archives.iter().rfind(|it| it.id == noted.id).and_then(|it| it.recipients);
        archives.retain(|it| (it.location, &it.id) != (noted.location, &noted.id));
        archives.push(KnownArchive { recipients: noted.recipients.or(earlier), ..noted.clone() });
        archives.drain(..archives.len().saturating_sub(MOST_ARCHIVES));
        at
    }
}
