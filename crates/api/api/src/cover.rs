//! A seal's *cover* is a second signature, over what an archive has beside the seal's signed fields: the
//! numbers of shards and replicas, and `key_ends`.
//!
//! The seal must say that it has a cover, or that could be removed. Earlier programs refuse a seal with a new
//! field, and could then restore no new archive. So it says that in the spelling of its time, which is signed.

use tideline_model::{Digest, Error, Result};
use tideline_signature::SecretKey;

use crate::{Seal, SealedKeyEnds};

/// The header that asks for a seal with a cover. Programs up to 0.5.0 would not keep one.
pub const COVER_HEADER: &str = "tideline-cover";

/// RFC 3339 has both for a time in UTC. Programs up to 0.5.0 write only the first.
const ZONE_WITHOUT_COVER: &str = "Z";
const ZONE_WITH_COVER: &str = "+00:00";

impl Seal {
    /// Makes it a seal that is valid only with a cover. This must come before it is signed.
    pub fn demanding_cover(self) -> Self {
        Self { sealed_at: self.sealed_at.replace(ZONE_WITHOUT_COVER, ZONE_WITH_COVER), ..self }
    }

    /// Adds the cover, if the seal demands one. It must be signed, and have its `key_ends`.
    pub fn covered(self, key: &SecretKey) -> Self {
        let cover = self.demands_cover().then(|| key.sign(self.cover_message(self.key_ends.as_ref())));
        Self { cover, ..self }
    }

    /// Checks the cover and the `key_ends` that an archive keeps beside the seal.
    pub fn check_cover(&self, cover: Option<&str>, key_ends: Option<&SealedKeyEnds>) -> Result<()> {
        if !self.demands_cover() {
            return Ok(());
        }
        let cover = cover.ok_or_else(|| Error::invalid("cover: it has been removed"))?;
        let signer = tideline_signature::check(self.cover_message(key_ends), &self.signer, cover);
        signer.map(drop).map_err(|error| error.within("the cover of shards, replicas and key_ends"))
    }

    fn demands_cover(&self) -> bool {
        self.sealed_at.ends_with(ZONE_WITH_COVER)
    }

    fn cover_message(&self, key_ends: Option<&SealedKeyEnds>) -> Digest {
        let key_ends = key_ends.map(|it| &it.signature);
        let values = (&self.signature, self.settings.shards, self.settings.replicas, key_ends);
        Digest::of_fields([&b"tideline cover"[..], &serde_json::to_vec(&values).expect("plain data")])
    }
}
