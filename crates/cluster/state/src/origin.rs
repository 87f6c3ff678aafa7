//! What the cluster state records of the archive that a collection comes from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot, Value};
use tideline_signature::PublicKey;

/// What an archive says about its collection, besides the schema and the writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The position that first created the collection, on whichever cluster that was.
    pub created: Snapshot,
    pub last_write: Snapshot,
    /// The newest snapshot that existed when the archive was made. Later writes must be numbered above it.
    pub through: Snapshot,
    pub chain: Digest,
    /// The keys whose receipts the restored collection accepts, besides those of its new cluster.
    pub signers: BTreeSet<PublicKey>,
    pub holds: BTreeSet<String>,
    /// The scopes of some of those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hold_scopes: BTreeMap<String, Value>,
    /// The snapshots up to `through` that the archived collection had lost already.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<SnapshotRange>,
    /// [`crate::Collection::vague_through`] of the archived collection, from version 7 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vague_through: Option<Snapshot>,
    /// Whether the collection splits by itself, although its restore names the shards that it had. This needs version 7.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_automatic: bool,
    /// The position that added each attribute, of those that were added under version 8 or later.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub added_at: BTreeMap<String, Snapshot>,
    /// From this position up to `through`, its cluster dropped, restored, closed and opened nothing. This needs version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub names_changed_at: Option<Snapshot>,
    /// The collections before and after it in the order of names, of those that were not closed. For each it has how many bytes the
    /// names begin with alike, and the position that created it. It has no names, since a backup may be handed over. This needs version 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub neighbours: Vec<(usize, Snapshot)>,
    /// That of the model which its vectors came from. This needs version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_sketch: Option<crate::ModelSketch>,
}

/// What a restored collection had taken from its archive, before it was dropped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DroppedRestore {
    pub origin: Arc<Origin>,
    /// See [`crate::ClusterState::holds_known_through`].
    pub holds_through: Snapshot,
}

pub type KeyEnds = BTreeMap<PublicKey, KeyEnd>;

/// How far a signing key may have signed for a collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyEnd {
    /// The collection's last write in the key's own cluster, and the hash chain after it.
    pub last_write: Snapshot,
    pub chain: Digest,
    /// The key is known not to have been retired before this snapshot. It is 0 if nothing is known.
    pub in_use_through: Snapshot,
    /// The key is known to have been retired by this snapshot.
    pub retired_at: Option<Snapshot>,
}

/// The first and the last of some consecutive snapshots.
pub type SnapshotRange = (Snapshot, Snapshot);

pub fn is_among(number: Snapshot, ranges: &[SnapshotRange]) -> bool {
    ranges.iter().any(|&(first, last)| (first..=last).contains(&number))
}
