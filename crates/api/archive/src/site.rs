//! Records which cluster may add to an archive, once a second site has been promoted.
//!
//! A record in a collection's folder is for that collection. One beside the folders is for all the others, even new ones.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use crate::reader::Reader;
use crate::store::{Archive, ROOT};

const PROMOTED: &str = ".promoted";

/// It only makes backups refuse, so it needs no signature.
#[derive(Serialize, Deserialize)]
struct Promotion {
    site: String,
    promoted_at: String,
}

impl Archive {
    /// The record that counts for the collection, with its path.
    async fn promotion(&self, collection: &str) -> Result<Option<(Promotion, String)>> {
        let own = if collection == ROOT { None } else { self.get(collection, PROMOTED).await? };
        let (json, path) = match own {
            Some(json) => (json, format!("{collection}/{PROMOTED}")),
            None => match self.get_shared(PROMOTED).await? {
                Some(json) => (json, PROMOTED.to_owned()),
                None => return Ok(None),
            },
        };
        Ok(Some((serde_json::from_slice(&json).with_context(|| path.clone())?, path)))
    }

    /// Whether the collection has been promoted at that site, or is about to be.
    pub(crate) async fn is_promoted(&self, collection: &str, site: &str) -> Result<bool> {
        Ok(self.promotion(collection).await?.is_some_and(|(it, _)| it.site == site))
    }

    pub(crate) async fn record_promotion(&self, collection: &str, site: &str) -> Result<()> {
        if self.is_promoted(collection, site).await? {
            return Ok(());
        }
        let promoted_at = humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string();
        let json = serde_json::to_vec_pretty(&Promotion { site: site.to_owned(), promoted_at })?;
        self.put(collection, PROMOTED, json).await
    }

    /// Fails if another site has been promoted.
    pub(crate) async fn require_site(&self, collection: &str, site: &str) -> Result<()> {
        let Some((other, path)) = self.promotion(collection).await?.filter(|(it, _)| it.site != site) else {
            return Ok(());
        };
        bail!(
            "another site was promoted at {}, and only that one may add to {}. Back up into a new archive, or delete \
             its file {path} if that site is gone for good",
            other.promoted_at,
            self.location
        )
    }
}

impl Reader {
    /// Whether the backup is the only copy of a collection that another site has closed.
    pub(crate) async fn is_kept_from(&self, site: &str) -> Result<bool> {
        let closure = self.sound_ending().await?.and_then(|ending| ending.closure);
        Ok(closure.is_some_and(|it| it.site != site && it.elsewhere.is_none())
            && !self.archive.is_promoted(&self.seal().collection, site).await?)
    }
}
