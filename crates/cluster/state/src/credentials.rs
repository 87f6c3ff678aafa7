//! What the cluster state records about API keys and about the keys that sign receipts. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Grant, Snapshot};

use crate::root_keys::{ConfiguredKey, SuccessionRecord};

/// A file among a node's marks, with a line for each hash that `cluster add` has copied into its configuration.
pub const COPIED_KEYS_MARK: &str = "copied-keys";

/// A key that lets a client in, and what it allows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ApiKey {
    pub name: String,
    /// The hash of the key's secret, which is itself stored nowhere. The secret has 256 random bits, so a
    /// fast hash is safe.
    pub hash: Digest,
    pub grant: Grant,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ApiKeys {
    /// The keys that have not been revoked, by the hash of their secret.
    pub valid: BTreeMap<Digest, Arc<ApiKey>>,
    /// The name of every key that was ever created, including the revoked ones.
    pub names: BTreeMap<Arc<str>, Digest>,
    /// Every group of the identity provider that has ever had a grant.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<Arc<str>, GroupRecord>,
    /// When a group that had never had a grant was last revoked. It is set from version 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown_group_revoked_at: Option<Snapshot>,
    /// It is set from version 7 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub configured: BTreeMap<ConfiguredKey, SuccessionRecord>,
    /// The snapshot of the newest [`AccessCopy`] that has been taken from each site.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub copied_through: BTreeMap<String, Snapshot>,
    /// The sites whose copies it takes as a follower. This and the fields below are set from version 8 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub followed_sites: BTreeSet<String>,
    /// For each group, a digest of the last change that has been taken from another cluster.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub copied_grants: BTreeMap<Arc<str>, Digest>,
    /// When each valid key was made.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub made_at: BTreeMap<Digest, Snapshot>,
    /// When the cluster took version 8, unless it was founded with that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgraded_at: Option<Snapshot>,
}

/// What another cluster needs to let the same clients in. Archives store it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccessCopy {
    /// Stands for the cluster that it is of.
    pub site: String,
    pub keys: Vec<Arc<ApiKey>>,
    /// The hashes of the revoked keys.
    pub revoked: Vec<Digest>,
    pub groups: Vec<(String, Option<Arc<Grant>>)>,
    /// The names of the revoked keys, in the same order. A copy of release 0.9.0 lacks this and the fields below.
    #[serde(default)]
    pub revoked_names: Vec<String>,
    /// When each group's grant was last set or revoked.
    #[serde(default)]
    pub changed_at: BTreeMap<String, Snapshot>,
    /// The keys and the groups that are newer than some backup beside this copy. That may lack the marks which their filters
    /// were meant to heed.
    #[serde(default)]
    pub early_keys: BTreeSet<Digest>,
    #[serde(default)]
    pub early_groups: BTreeSet<String>,
}

/// What taking an [`AccessCopy`] commits. Revocations of keys are for good, so they are ordinary commands.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccessStep {
    Begin,
    CreateKey(Arc<ApiKey>),
    SetGrant {
        group: String,
        grant: Option<Arc<Grant>>,
        seen: Snapshot,
    },
    /// Sets a grant once for each change in the other cluster, which `stamp` stands for. Later changes in this one therefore
    /// stay. It needs version 8, as those below do.
    TakeGrant {
        group: String,
        grant: Option<Arc<Grant>>,
        stamp: Digest,
    },
    /// Keeps a revoked key's name from being used again.
    ReserveName(String, Digest),
    /// Says whether the cluster takes this site's copies as a follower.
    NoteFollowed(bool),
}

impl AccessStep {
    pub(crate) fn is_of_version_8(&self) -> bool {
        matches!(self, Self::TakeGrant { .. } | Self::ReserveName(..) | Self::NoteFollowed(_))
    }
}

/// The keys and the groups' grants of one cluster state.
#[derive(Clone, Default)]
pub struct KeysAndGrants(pub(crate) Arc<ApiKeys>);

impl KeysAndGrants {
    /// Equal ones may count as different, but never the reverse.
    pub fn are_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// What each key and each group may do.
    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        let of_groups = self.0.groups.values().filter_map(|record| record.grant.as_deref());
        self.0.valid.values().map(|key| &key.grant).chain(of_groups)
    }
}

/// A group's grant, and the position that set or removed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub grant: Option<Arc<Grant>>,
    pub changed_at: Snapshot,
    /// Whether this record has replaced another. It is set from version 7 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_renewed: bool,
    /// Whether a write has been made under `grant`. This and the next field are set from version 8 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_written: bool,
    /// Its earlier grants with a filter under which a write may have been made. Their patches outlast them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub past_writers: Vec<Arc<Grant>>,
}

/// Which node owns a signing key, and the position at which it registered the key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignerRecord {
    pub node: String,
    pub since: Snapshot,
}

/// What a forced recovery may have undone, and an admin must therefore confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Safeguard {
    /// Until the legal holds are confirmed, nothing is purged or dropped.
    Holds,
    /// Until revocations, rotations and purges are confirmed, only the keys of the configuration are let in.
    Access,
}

impl Safeguard {
    pub const ALL: [Self; 2] = [Self::Holds, Self::Access];

    pub fn name(self) -> &'static str {
        match self {
            Self::Holds => "holds",
            Self::Access => "access",
        }
    }
}
