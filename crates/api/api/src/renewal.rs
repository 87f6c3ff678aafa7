//! Renews the seal of a collection that has not changed, so that its backup covers the snapshots since.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};

use crate::Seal;

/// All that tells a renewed seal from the one that is stored. Every later release must be able to read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Renewal {
    pub through: Snapshot,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub names_changed_at: Option<Snapshot>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub neighbours: Vec<(usize, Snapshot)>,
    pub sealed_at: String,
    pub signer: String,
    pub signature: String,
}

impl From<Seal> for Renewal {
    fn from(Seal { through, names_changed_at, neighbours, sealed_at, signer, signature, .. }: Seal) -> Self {
        Self { through, names_changed_at, neighbours, sealed_at, signer, signature }
    }
}

impl Seal {
    /// The requests for seals that have one value in this header are answered as of one snapshot, where the node can.
    pub const PASS_HEADER: &str = "tideline-pass";

    /// The seal that a renewal stands for. Its signature is valid only if the renewal is of this one.
    pub fn renewed(
        &self,
        Renewal { through, names_changed_at, neighbours, sealed_at, signer, signature }: Renewal,
    ) -> Self {
        let mut renewed =
            Self { through, names_changed_at, neighbours, sealed_at, signer, signature, ..self.clone() };
        for end in renewed.ends.iter_mut().flat_map(|ends| ends.values_mut()) {
            if end.in_use_through == self.through && end.retired_at.is_none() {
                end.in_use_through = through;
            }
        }
        renewed
    }

    /// A digest of all that it says of the collection, which a renewal leaves as it is.
    pub fn gist(&self) -> Digest {
        let (names_changed_at, neighbours, sealed_at, signer, signature) = Default::default();
        let timeless = self.renewed(Renewal {
            through: Snapshot(u64::MAX),
            names_changed_at,
            neighbours,
            sealed_at,
            signer,
            signature,
        });
        Digest::of(
            &serde_json::to_vec(&Self { files: None, scope_chains: None, ..timeless }).expect("plain data"),
        )
    }

    /// Whether the key was in use when the seal was made.
    pub fn has_in_use(&self, key: &str) -> bool {
        let end = self.ends.as_ref().and_then(|ends| ends.get(key));
        end.is_some_and(|end| end.in_use_through == self.through && end.retired_at.is_none())
    }
}
