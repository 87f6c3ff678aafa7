//! The names of a cluster, of a leader epoch and of a moment in its history. `leader_epochs.rs` has their rules.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Lineage, Snapshot};

/// Names the commands that one leader has appended in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaderEpoch(pub u64);

/// Names a cluster, by its first leader epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// A position in one particular history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub position: Snapshot,
    /// It is `None` before the first leader epoch, which comes with version 4.
    #[serde(rename = "reign")]
    pub leader_epoch: Option<LeaderEpoch>,
}

/// A position in one history of one cluster's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogPlace {
    pub cluster: Option<ClusterId>,
    pub lineage: Lineage,
    pub moment: Moment,
}

/// The latest leader epochs, each with the position at which it began.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LeaderEpochs {
    pub cluster: ClusterId,
    pub latest: VecDeque<(Snapshot, LeaderEpoch)>,
    /// For the position at which a leader epoch began, that of the last command before it. No rule reads this, and a
    /// state that has passed through release 0.3 lacks it for the leader epochs until then.
    #[serde(default)]
    pub gaps: BTreeMap<Snapshot, Snapshot>,
}

pub(crate) fn tag_of(words: &[u64]) -> u64 {
    let digest = Digest::of_each(words.iter(), |word, bytes| bytes.extend(word.to_le_bytes()));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"))
}
