//! What an archive says of the time in which each of its keys was in use.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Result, Snapshot};
use utoipa::ToSchema;

/// The ends of a seal's keys, as releases 0.5.0 and 0.6.0 wrote them: with a signature of their own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealedKeyEnds {
    pub ends: BTreeMap<String, KeyEndBody>,
    /// The signature of the seal that they belong to.
    pub seal: String,
    pub signer: String,
    pub signature: String,
}

/// How far a key may have signed for a collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyEndBody {
    /// The collection's last write in the key's own cluster.
    #[schema(value_type = u64)]
    pub last_write: Snapshot,
    /// The hash chain after that write.
    pub chain: String,
    /// The key is known not to have been retired before this snapshot. It is 0 if nothing is known.
    #[schema(value_type = u64)]
    pub in_use_through: Snapshot,
    /// The key is known to have been retired by this snapshot.
    #[schema(value_type = Option<u64>)]
    pub retired_at: Option<Snapshot>,
}

impl SealedKeyEnds {
    pub(crate) fn check(&self) -> Result<()> {
        let signer = tideline_signature::check(self.message(), &self.signer, &self.signature);
        signer.map(drop).map_err(|error| error.within("key_ends"))
    }

    fn message(&self) -> Digest {
        let values = serde_json::to_vec(&(&self.ends, &self.seal, &self.signer)).expect("plain data");
        Digest::of_fields([&b"tideline key ends"[..], &values])
    }
}
