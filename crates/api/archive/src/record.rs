//! A collection's records. Each has its last complete backup, and what has become of that.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::manifest::MANIFEST;
use crate::reader::Reader;
use crate::series::Newest;
use crate::standing::Standing;
use crate::store::Archive;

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

    /// Stores this as the record after `base`.
    pub async fn append(&self, archive: &Archive, collection: &str, base: &Newest) -> Result<Newest> {
        archive.append(collection, MANIFEST, base, serde_json::to_vec_pretty(self)?).await
    }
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

impl Reader {
    /// Adds a record with the same backup and this standing. It fails with `Overtaken` unless the reader's is still the newest.
    pub(crate) async fn succeed(&self, standing: Standing) -> Result<Self> {
        let (manifest, name) = (Record::decode(&self.record)?.manifest, &self.seal().collection);
        let record = Record::new(manifest, standing.clone()).append(&self.archive, name, &self.record).await;
        Ok(self.clone().with_record(record.with_context(|| self.record_path())?, standing))
    }

    /// The same backup and standing, in a record from which all later ones descend.
    pub(crate) async fn settled(&self) -> Result<Self> {
        if self.record.is_settled() { Ok(self.clone()) } else { self.succeed(self.standing().await?).await }
    }

    pub(crate) fn record_path(&self) -> String {
        self.path(&self.record.file_name(MANIFEST))
    }
}
