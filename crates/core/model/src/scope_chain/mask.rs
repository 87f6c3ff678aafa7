//! Masks a collection's digests before they go to someone who may not read all of it.
//!
//! Whoever has the hash chain before a write and after it can confirm a guess at that write. So a list of signers
//! and a scoped receipt have the chain only as it is hashed with a key. The verifier must find that key in the archive,
//! and old archives have no secret. So each value gets the best key that every archive with its write has.

use serde::{Deserialize, Serialize};

use super::ScopeKeys;
use crate::{Digest, Snapshot};

/// A collection's secret, as far as masks need it. A collection without scopes has only this.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MaskKey {
    pub key: Digest,
    /// The key masks only later snapshots, since an archive may reach this one without having the key.
    pub since: Snapshot,
}

impl std::fmt::Debug for MaskKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("MaskKey").field("since", &self.since).finish_non_exhaustive()
    }
}

impl ScopeKeys {
    pub fn mask_key(&self) -> MaskKey {
        MaskKey { key: self.secret, since: self.since }
    }
}

/// The keys with which one collection's digests are masked.
#[derive(Clone, Copy, Default)]
pub struct ChainMask {
    /// The collection's secret, and the snapshot after which that applies.
    secret: Option<(Snapshot, Digest)>,
    /// The first write in a list of signers, and the chain after it.
    anchor: Option<(Snapshot, Digest)>,
}

impl ChainMask {
    pub fn new(secret: Option<MaskKey>) -> Self {
        Self { secret: secret.map(|it| (it.since, it.key)), anchor: None }
    }

    /// For a caller with a filter or scopes, this masks even earlier snapshots with the secret. An archive from before
    /// the secret then can't confirm them, and neither can someone who guesses the writes.
    pub fn for_caller(self, is_confined: bool) -> Self {
        let secret = self.secret.map(|(since, key)| (if is_confined { Snapshot(0) } else { since }, key));
        Self { secret, ..self }
    }

    /// The mask for a list of signers that has these writes, each with the chain after it. They must ascend.
    pub fn anchored(self, listed: impl IntoIterator<Item = (Snapshot, Digest)>) -> Self {
        Self { anchor: listed.into_iter().find(|(_, chain)| *chain != Digest::default()), ..self }
    }

    /// The first listed write that was not empty.
    pub fn anchor(&self) -> Option<Snapshot> {
        self.anchor.map(|(write, _)| write)
    }

    /// Masks a digest so that it can be recognised with any archive that reaches the snapshot `at`.
    pub fn apply(&self, at: Snapshot, digest: Digest) -> Digest {
        let secret = self.secret.filter(|(since, _)| *since < at);
        masked(secret.or(self.anchor.filter(|(write, _)| *write <= at)).map(|it| it.1), digest)
    }

    /// A proof that the cluster has stated this digest, which only the secret can make.
    pub fn vouch_for(&self, digest: Digest) -> Option<Digest> {
        self.secret.map(|(_, key)| Digest::of_fields([&b"tideline voucher"[..], &key.0, &digest.0]))
    }

    /// All that may stand for a digest: itself, and its masks with each key and with none.
    pub fn forms(&self, digest: Digest) -> impl Iterator<Item = Digest> + use<> {
        let keys = self.secret.into_iter().chain(self.anchor).map(|it| Some(it.1)).chain([None]);
        [digest].into_iter().chain(keys.map(move |key| masked(key, digest)))
    }

    /// Whether `hex` is one of the digest's [`Self::forms`].
    pub fn recognises(&self, hex: &str, digest: Digest) -> bool {
        self.forms(digest).any(|form| form.to_string() == hex)
    }
}

fn masked(key: Option<Digest>, digest: Digest) -> Digest {
    Digest::of_fields([&b"tideline mask"[..], key.as_ref().map_or(&[], |key| &key.0), &digest.0])
}
