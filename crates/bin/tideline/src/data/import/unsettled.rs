//! Finds out what became of the writes that were under way when an import was interrupted.
//!
//! Writing a document again would remove the tags that reviewers have given it since. So the progress file
//! lists the records of each write before it is sent, and a resumed run passes over those that are in.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::{ErrorCode, Snapshot};

use super::batches::{Record, write_of};
use super::embed::embed_and_write;
use super::written::Fingerprint;
use crate::data::Remote;

/// How long the cluster promises to remember an idempotency key.
const KEY_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// A write that may or may not have been committed.
#[derive(Serialize, Deserialize)]
pub struct UnsettledWrite {
    pub key: String,
    pub records: Vec<Fingerprint>,
    /// How many valid records the input has up to the end of this write.
    pub end: u64,
    /// A snapshot from before the write was sent.
    pub before: Snapshot,
    pub sent_at: SystemTime,
}

impl UnsettledWrite {
    /// Returns those of its records that the collection has got. `ahead` is what the input now has in the place
    /// of the unsettled writes. After this the write can no longer take effect unseen.
    pub async fn settle(&self, remote: &Remote, ahead: &[Record]) -> Result<Vec<Fingerprint>> {
        if self.sent_at.elapsed().is_ok_and(|age| age >= KEY_LIFETIME) {
            let is_committed = self.shows_in(remote).await?;
            return Ok(if is_committed { self.records.clone() } else { Vec::new() });
        }
        let own: BTreeSet<&Fingerprint> = self.records.iter().collect();
        let unchanged: Vec<Record> =
            ahead.iter().filter(|record| own.contains(&record.fingerprint)).cloned().collect();
        let resent: Vec<Fingerprint> = unchanged.iter().map(|record| record.fingerprint.clone()).collect();
        if resent.is_empty() {
            return Ok(resent);
        }
        match embed_and_write(remote, write_of(unchanged), &self.key).await {
            Ok(_) => Ok(resent),
            // The first try was committed, with other vectors or with a record that has been corrected since.
            Err(failure) if is_reused_key(&failure) => self.committed_records(remote, &resent).await,
            Err(failure) => Err(failure.into()),
        }
    }

    /// An earlier resume may have used the key for only some of the records, so the others are looked up.
    async fn committed_records(&self, remote: &Remote, resent: &[Fingerprint]) -> Result<Vec<Fingerprint>> {
        let resent: BTreeSet<&Fingerprint> = resent.iter().collect();
        let mut committed = Vec::new();
        for record in &self.records {
            if resent.contains(record) || remote.document(&record.0, None).await?.is_some() {
                committed.push(record.clone());
            }
        }
        Ok(committed)
    }

    /// Once the key may be forgotten, only the documents can tell whether the write was committed.
    async fn shows_in(&self, remote: &Remote) -> Result<bool> {
        let (mut is_any_new, mut is_any_absent) = (false, false);
        for (id, _) in &self.records {
            match remote.document(id, None).await? {
                None => is_any_absent = true,
                Some(_) if is_any_new => {}
                Some(now) => {
                    let before = remote.document(id, Some(self.before)).await?;
                    is_any_new = before.is_none_or(|before| before.text != now.text);
                }
            }
        }
        ensure!(
            is_any_new != is_any_absent,
            "after more than 24 hours, the documents don't tell whether the write that ends at record {} \
             was committed, and repeating it could remove tags; delete the progress file to import it all again",
            self.end
        );
        Ok(is_any_new)
    }
}

fn is_reused_key(failure: &tideline_client::Failure) -> bool {
    failure.code() == Some(ErrorCode::Conflict) && failure.to_string().contains("idempotency key")
}
