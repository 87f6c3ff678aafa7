//! Reads the *cover* of an archive that release 0.6.0 has sealed. That is a second signature, over the
//! numbers of shards and replicas and over `key_ends`.

use tideline_model::{Digest, Error, Result};

use crate::Seal;

/// Those seals have no version. One that had a cover says so by this spelling of its time's zone, which
/// is signed. The others have `Z`.
const ZONE_WITH_COVER: &str = "+00:00";

impl Seal {
    /// Fails if a seal without a version was made with a cover, and that is missing or doesn't fit.
    pub fn check_cover(&self) -> Result<()> {
        if !self.sealed_at.ends_with(ZONE_WITH_COVER) {
            return Ok(());
        }
        let cover = self.cover.as_ref().ok_or_else(|| Error::invalid("cover: it has been removed"))?;
        let key_ends = self.key_ends.as_ref().map(|it| &it.signature);
        let values = (&self.signature, self.settings.shards, self.settings.replicas, key_ends);
        let values = serde_json::to_vec(&values).expect("plain data");
        let message = Digest::of_fields([&b"tideline cover"[..], &values]);
        let signer = tideline_signature::check(message, &self.signer, cover);
        signer.map(drop).map_err(|error| error.within("the cover of shards, replicas and key_ends"))
    }
}
