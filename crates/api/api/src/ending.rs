//! The signed record that an archived collection has ended. Every later release must be able to check it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Result, Snapshot};
use tideline_signature::SecretKey;
use utoipa::ToSchema;

use crate::Attribute;

/// A cluster's statement of what has become of the collection in one backup. A later backup has another seal, and so
/// outdates it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ending {
    pub kind: EndingKind,
    pub collection: String,
    /// The signature of that backup's seal.
    pub seal: String,
    /// It is there if the kind is `closed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closure: Option<Closure>,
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
    Closed,
}

/// What is known of a closed collection besides its backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Closure {
    /// Stands for the cluster in which it is closed. No other may replace the backup.
    pub site: String,
    /// If this backup lacks some of its writes, the archive that it was closed into.
    pub elsewhere: Option<String>,
    /// Its legal holds, each with its scope or `null`.
    #[schema(value_type = Object)]
    pub holds: BTreeMap<String, Option<Attribute>>,
    /// The cluster's newest snapshot when this was signed.
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// Whether it was closed into this very backup, or the cluster's log confirms the seal. The ending's key then vouches for the seal.
    pub vouches: bool,
}

impl Ending {
    /// Without a `closure`, it says that the collection was dropped.
    pub fn signed(closure: Option<Closure>, seal: &crate::Seal, signed_at: String, key: &SecretKey) -> Self {
        let (collection, seal, signer) =
            (seal.collection.clone(), seal.signature.clone(), key.public().to_string());
        let kind = if closure.is_some() { EndingKind::Closed } else { EndingKind::Dropped };
        let unsigned = Self { kind, collection, seal, closure, signed_at, signer, signature: String::new() };
        Self { signature: key.sign(unsigned.message()), ..unsigned }
    }

    /// The other archive that alone has the collection's last writes, if there is one.
    pub fn elsewhere(&self) -> Option<&str> {
        self.closure.as_ref()?.elsewhere.as_deref()
    }

    /// Verifies the signature. The caller must decide whether to trust its key.
    pub fn check(&self) -> Result<()> {
        tideline_signature::check(self.message(), &self.signer, &self.signature).map(drop)
    }

    fn message(&self) -> Digest {
        let Self { kind, collection, seal, closure, signed_at, signer, signature: _ } = self;
        let values = serde_json::to_vec(&(kind, collection, seal, signed_at, signer));
        let (values, closure) = (values.expect("plain data"), closure.as_ref().map(serde_json::to_vec));
        let closure = closure.map(|json| json.expect("plain data"));
        Digest::of_fields([&b"tideline ending"[..], &values].into_iter().chain(closure.as_deref()))
    }
}
