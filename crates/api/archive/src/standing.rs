//! What a record says besides its backup.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tideline_api::Ending;

use crate::reader::Reader;

/// What has become of a collection's backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Standing {
    pub ending: Option<Ending>,
}

impl Reader {
    /// Releases up to 0.9.0 kept it in files beside the manifest.
    pub(crate) async fn standing(&self) -> Result<Standing> {
        match self.record.number {
            0 => Ok(Standing { ending: self.sound_ending().await? }),
            _ => Ok(Standing::clone(&self.standing)),
        }
    }
}
