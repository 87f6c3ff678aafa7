//! Carries a cluster's API keys and grants through its archive, in one file for all collections.

use anyhow::{Context, Result};
use tideline_api::AccessRecord;
use tideline_client::{Failover, Failure};
use tideline_model::ErrorCode;

use crate::backup::BackupOptions;
use crate::encryption::MAGIC;
use crate::plan::{ask_cluster, site_of};
use crate::store::{Archive, ROOT};
use crate::trust::Trust;

const ACCESS: &str = ".access";

/// Stores and returns the record, if it `is_wanted` or the archive has one. An old one would let revoked keys in.
pub async fn back_up_access(
    nodes: &Failover,
    archive: &Archive,
    options: &BackupOptions,
    is_wanted: bool,
) -> Result<Option<AccessRecord>> {
    if !is_wanted && archive.get_shared(ACCESS).await?.is_none() {
        return Ok(None);
    }
    archive.require_site(ROOT, &site_of(nodes).await?).await?;
    let record: AccessRecord = ask_cluster(nodes, ["backup", "access"], &()).await?;
    let recipients = options.recipients_of_all(archive).await?;
    archive.put(ROOT, ACCESS, recipients.encrypt(serde_json::to_vec_pretty(&record)?)?).await?;
    Ok(Some(record))
}

impl Archive {
    /// The record of keys and grants. Its signature has been checked, but not whose that is.
    pub async fn access(&self) -> Result<AccessRecord> {
        let lack = || format!("{} has no keys and grants: back up with --with-access", self.location);
        let mut file = self.get_shared(ACCESS).await?.with_context(lack)?;
        if file.starts_with(MAGIC) {
            file = self.identities.decrypt(&file).context(ACCESS)?;
        }
        let record: AccessRecord = serde_json::from_slice(&file).context(ACCESS)?;
        record.check().context(ACCESS)?;
        Ok(record)
    }
}

/// Like [`restore_access`], if the archive has a record that continues the cluster's keys and grants, and the caller may
/// change those. Returns when that was signed.
pub async fn update_access(nodes: &Failover, archive: &Archive, trust: &Trust) -> Result<Option<String>> {
    match try_to_update_access(nodes, archive, trust).await {
        Err(error) if error.downcast_ref().and_then(Failure::code) == Some(ErrorCode::Forbidden) => Ok(None),
        updated => updated,
    }
}

async fn try_to_update_access(nodes: &Failover, archive: &Archive, trust: &Trust) -> Result<Option<String>> {
    if archive.get_shared(ACCESS).await?.is_none() {
        return Ok(None);
    }
    let record = AccessRecord { is_update: true, ..archive.access().await? };
    trust.require_of_access(nodes, &record).await?;
    let taken: Option<Vec<String>> = ask_cluster(nodes, ["restore", "access"], &record).await?;
    Ok(taken.map(|_| record.signed_at))
}

/// Gives the cluster the record's keys and grants, and revokes those that it has revoked. Returns the names that the
/// cluster has given to other keys, which stay as they are.
pub async fn restore_access(nodes: &Failover, record: &AccessRecord, trust: &Trust) -> Result<Vec<String>> {
    trust.require_of_access(nodes, record).await?;
    Ok(ask_cluster(nodes, ["restore", "access"], record).await?)
}
