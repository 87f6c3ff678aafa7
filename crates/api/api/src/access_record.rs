//! The signed copy of a cluster's API keys and grants that a backup can carry.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Result, Snapshot};
use tideline_signature::SecretKey;
use utoipa::ToSchema;

/// A cluster's API keys, as hashes, and its groups' grants.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessRecord {
    /// They are in base64, in a form that only a node reads.
    pub content: String,
    /// The cluster's newest snapshot when this was signed.
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// When that was, in RFC 3339.
    pub signed_at: String,
    pub signer: String,
    pub signature: String,
    /// In a restore: take it only if the cluster has an earlier copy or one of its keys, and otherwise answer `null`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_update: bool,
}

impl AccessRecord {
    pub fn signed(mut self, key: &SecretKey) -> Self {
        self.signer = key.public().to_string();
        Self { signature: key.sign(self.message()), ..self }
    }

    /// Verifies the signature. The caller must decide whether to trust its key.
    pub fn check(&self) -> Result<()> {
        tideline_signature::check(self.message(), &self.signer, &self.signature).map(drop)
    }

    fn message(&self) -> Digest {
        let Self { content, through, signed_at, signer, signature: _, is_update: _ } = self;
        let values = serde_json::to_vec(&(content, through, signed_at, signer));
        Digest::of_fields([&b"tideline access"[..], &values.expect("plain data")])
    }
}
