//! What the records of a collection and of the root hold. A collection's has its last complete backup, and what has become of that.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tideline_api::Ending;
use tideline_model::Snapshot;

use crate::encryption::Recipients;
use crate::series::Newest;

pub const VERSION: u32 = 5;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Record<'a> {
    version: u32,
    pub standing: Standing,
    /// It is of whichever version, since a backup can't be sealed again once its collection has gone. A first backup that
    /// has given up leaves none.
    #[serde(borrow, deserialize_with = "Option::deserialize")]
    pub manifest: Option<&'a RawValue>,
}

/// What has become of a collection's backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Standing {
    pub ending: Option<Ending>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
}

/// The site that has been promoted, or has taken over. It only makes others refuse, so it needs no signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub site: String,
    pub promoted_at: String,
    /// What the site had dropped by this position of its log were only outdated copies.
    #[serde(default)]
    pub after: Snapshot,
    /// It rises each time that the whole archive passes to another site. A collection's owner has that of the archive's owner
    /// at the time, and so counts only until the next, unless that is its own site's.
    #[serde(default)]
    pub turn: u64,
}

impl<'a> Record<'a> {
    /// Record 0 is a bare manifest, whose standing is in other files.
    pub fn decode(newest: &'a Newest) -> Result<Self> {
        let Some(json) = &newest.bytes else { return Ok(Self::new(None, Standing::default())) };
        if newest.number == 0 {
            return Ok(Self::new(Some(serde_json::from_slice(json)?), Standing::default()));
        }
        require_version(json)?;
        Ok(serde_json::from_slice(json)?)
    }

    pub fn new(manifest: Option<&'a RawValue>, standing: Standing) -> Self {
        Self { version: VERSION, standing, manifest }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Root {
    pub(crate) version: u32,
    /// It is random. A copy of the archive has the same.
    pub id: String,
    /// Those that a backup of all collections has last named. Nothing signs them, so they count only if the log has them too.
    pub(crate) recipients: Recipients,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) other_disks: Option<OtherDisks>,
}

/// What the operator has said still exists, and takes turns with this archive at its location. Nothing else tells that from a loss.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OtherDisks {
    pub ids: BTreeSet<String>,
    /// The last write of each closed collection on them whose archive's id the log doesn't have.
    pub closed: BTreeMap<String, Snapshot>,
}

/// The archive that a command has found to be the right one.
#[derive(Clone)]
pub(crate) struct Expected {
    pub(crate) root: Root,
    pub(crate) record: Newest,
    /// Whether the root's recipients are those that this cluster has named.
    pub(crate) is_vouched_for: bool,
    /// The ids that the location had before this one.
    pub(crate) earlier_ids: BTreeSet<String>,
    /// The ids that the log has for this location. It has none before cluster version 8.
    pub(crate) logged_ids: BTreeSet<String>,
    /// Which of those has each closed collection, where the log knows that.
    pub(crate) homes: BTreeMap<String, String>,
    /// The collections that the log knows it to have, from cluster version 8 on.
    pub(crate) noted: Option<BTreeSet<String>>,
}

pub(crate) fn version_of(json: &[u8]) -> Result<u32> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    Ok(serde_json::from_slice::<Versioned>(json)?.version)
}

pub(crate) fn require_version(json: &[u8]) -> Result<()> {
    let version = version_of(json)?;
    ensure!(version == VERSION, "it is of version {version}, which this program doesn't know");
    Ok(())
}
