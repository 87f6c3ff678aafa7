//! What the cluster state records about API keys and about the keys that sign receipts. It holds no secret.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Grant, Snapshot};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ApiKey {
    pub name: String,
    /// Of the secret, which is stored nowhere. It has 256 random bits, so no slow hash is needed.
    pub hash: Digest,
    pub grant: Grant,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ApiKeys {
    pub valid: BTreeMap<Digest, Arc<ApiKey>>,
    /// The revoked too.
    pub names: BTreeMap<Arc<str>, Digest>,
}

/// The owner of a signing key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignerRecord {
    pub node: String,
    pub since: Snapshot,
}
