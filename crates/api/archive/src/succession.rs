//! Adds records to a collection's series.

use anyhow::{Context, Result};

use crate::manifest::MANIFEST;
use crate::reader::Reader;
use crate::record::{Record, Standing};
use crate::series::Newest;
use crate::store::Archive;

impl Record<'_> {
    /// Stores this as the record after `base`.
    pub async fn append(&self, archive: &Archive, collection: &str, base: &Newest) -> Result<Newest> {
        archive.append(collection, MANIFEST, base, serde_json::to_vec_pretty(self)?).await
    }
}

impl Reader {
    /// Adds a record with the same backup and this standing. It fails with `Overtaken` unless the reader's is still the newest.
    pub(crate) async fn succeed(&self, standing: Standing) -> Result<Self> {
        let (manifest, name) = (Record::decode(&self.record)?.manifest, &self.seal().collection);
        let record = Record::new(manifest, standing.clone());
        let record = match self.earlier_file_for(&standing).await? {
            None => record.append(&self.archive, name, &self.record).await,
            // The folder is a closed collection's only copy, which the release that closed it must restore after a way back.
            Some(file) => {
                let (record, ending) =
                    (serde_json::to_vec_pretty(&record)?, serde_json::to_vec(&standing.ending)?);
                let added = self.archive.append_beside_first(name, &self.record, record).await;
                if added.is_ok() {
                    self.archive.put(name, &file, ending).await?;
                }
                added
            }
        };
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
