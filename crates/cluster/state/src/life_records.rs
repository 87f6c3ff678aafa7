//! What the log and the cluster state record about closed and following collections. The modules `closing` and `following`
//! explain them, and have their rules. All of it needs cluster version 7, or 8 where it says so.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::ScopeChains;
use tideline_model::{CollectionId, Digest, Snapshot, Value};

use crate::{ChainLink, KeyEnds, Origin};

/// Whether a collection's documents are on the nodes, or only in an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Open,
    /// It takes no more writes, so that a backup can hold them all.
    Closing,
    Closed,
    /// It has new replicas, which are being filled from an archive.
    Opening,
}

/// What closing and following have added to a collection's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Life {
    pub stage: Stage,
    /// The position that last changed the stage.
    pub changed_at: Snapshot,
    /// Where its documents are, while it is closed or opening.
    pub closed_into: Option<Arc<str>>,
    /// The id of the archive that it was last closed into, if this cluster has done that under version 8 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed_into_id: Option<Arc<str>>,
    /// The archive that it follows, as a second site's copy.
    pub follows: Option<Arc<str>>,
    /// The [`Backup::gist`] of the last backup that it has taken.
    pub followed: Option<Digest>,
    /// The other cluster's snapshot as of which it has its holds, if that cluster has closed it.
    pub holds_through: Snapshot,
    /// When its holds last changed while it was not open, until its archive is known to have them.
    pub unarchived_holds_at: Option<Snapshot>,
    /// Stands for the backup that it was last closed into.
    pub closed_backup: Option<Digest>,
    /// How it has ceased to be a follower, from version 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub promotion: Option<Promotion>,
    /// The archives that have some of it, from version 8 on. The one that was noted last comes last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archived: Arc<Vec<crate::ArchivedCopy>>,
    /// The id that it had before it was first opened again.
    pub(crate) first_id: Option<CollectionId>,
    /// Its last write when it was last closed.
    pub(crate) closed_after: Snapshot,
    /// How far an archive's writes have arrived, while it is opening or is taking a newer backup.
    pub(crate) reached: Option<ChainLink>,
    /// That newer backup.
    pub(crate) next: Option<Arc<Backup>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Promotion {
    /// This site has taken its backup over.
    WithArchive,
    /// The backup is still the first site's.
    Drill,
}

impl Life {
    pub(crate) fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

/// All that a follower takes from a backup, besides the schema and the writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backup {
    /// A digest of all that its seal says, but for how recent that is.
    pub gist: Digest,
    pub origin: Arc<Origin>,
    pub key_ends: Arc<KeyEnds>,
    pub scope_chains: Option<Arc<ScopeChains>>,
}

/// Legal holds by their labels, each with its scope if it has one.
pub type Holds = BTreeMap<String, Option<Value>>;

/// The holds that a closed collection had in another cluster, at that cluster's snapshot `through`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatedHolds {
    /// See [`Origin::created`].
    pub created: Snapshot,
    pub through: Snapshot,
    pub holds: Holds,
}

/// One step in a collection's life.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LifeStep {
    BeginClosing,
    /// Deletes the replicas. The sender has read all writes up to this hash chain back from the archive.
    Close {
        archive: Arc<str>,
        /// See [`Life::closed_into_id`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<Arc<str>>,
        chain: Digest,
        /// See [`Life::closed_backup`].
        backup: Option<Digest>,
        /// It is there if another cluster has closed the collection.
        holds: Option<DatedHolds>,
    },
    /// The archive that it is closed into has its holds as of this position.
    NoteHoldsArchived(Snapshot),
    /// Gives up a closing, or begins to open a closed collection.
    Open,
    /// Ends the backup that a follower is taking with the writes that have arrived, which lead to this hash chain. If
    /// they lack content that a later purge of the backup had erased, `end` is that of one more write, which repeats the purge.
    CutShort {
        reached: Digest,
        end: ChainLink,
    },
    /// Ends the following.
    Promote,
    /// Drops a follower, whatever its holds, because its first site has.
    DropFollower,
    /// Like `Promote`, for a [`Promotion::Drill`]. It needs version 8, as those below do.
    PromoteForDrill,
    /// Gives it the holds with which the backup that it has taken was closed.
    TakeHolds(DatedHolds),
    /// Begins to fill a closed follower, since its first site has opened it.
    OpenFollower,
}

impl LifeStep {
    pub(crate) fn is_of_version_8(&self) -> bool {
        matches!(
            self,
            Self::PromoteForDrill | Self::TakeHolds(_) | Self::OpenFollower | Self::Close { id: Some(_), .. }
        )
    }
}
