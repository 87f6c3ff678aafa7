//! The signed record that an archived collection has ended. Every later release must be able to check it.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Result};
use tideline_signature::SecretKey;
use utoipa::ToSchema;

/// A cluster's statement of what has become of the collection in one backup. A later backup has another seal, and so
/// outdates it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ending {
    pub kind: EndingKind,
    pub collection: String,
    /// The signature of that backup's seal.
    pub seal: String,
    /// When this was signed, in RFC 3339.
    pub signed_at: String,
    pub signer: String,
    pub signature: String,
}

/// How a collection has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EndingKind {
    Dropped,
}

impl Ending {
    pub fn signed(kind: EndingKind, seal: &crate::Seal, signed_at: String, key: &SecretKey) -> Self {
        let (collection, seal, signer) =
            (seal.collection.clone(), seal.signature.clone(), key.public().to_string());
        let unsigned = Self { kind, collection, seal, signed_at, signer, signature: String::new() };
        Self { signature: key.sign(unsigned.message()), ..unsigned }
    }

    /// Verifies the signature. The caller must decide whether to trust its key.
    pub fn check(&self) -> Result<()> {
        tideline_signature::check(self.message(), &self.signer, &self.signature).map(drop)
    }

    fn message(&self) -> Digest {
        let Self { kind, collection, seal, signed_at, signer, signature: _ } = self;
        let values = serde_json::to_vec(&(kind, collection, seal, signed_at, signer));
        Digest::of_fields([&b"tideline ending"[..], &values.expect("plain data")])
    }
}
