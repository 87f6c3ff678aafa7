//! Finds out what became of the writes that were under way when an import was interrupted.
//!
//! Writing a document again would remove the tags that reviewers have given it since. So the progress file
//! lists the records of each write before it is sent, and a resumed run passes over those that are in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_model::{Change, DocId, ErrorCode, Snapshot, Write};

use super::LOOKUPS_AT_ONCE;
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
    /// The ids whose documents an earlier run had written from other records.
    pub corrected: Vec<DocId>,
    /// How many valid records the input has up to the end of this write.
    pub end: u64,
    /// A snapshot from before the write was sent.
    pub before: Snapshot,
    pub sent_at: SystemTime,
}

impl UnsettledWrite {
    /// Returns whether the write is committed. `ahead` is what the input now has in the place of the unsettled
    /// writes. After this the write can no longer take effect unseen.
    ///
    /// The cluster keeps idempotency keys apart by the API key's filter, so with another one they tell nothing.
    pub async fn settle(&self, remote: &Remote, ahead: &[Record], has_same_filter: bool) -> Result<bool> {
        if !has_same_filter || self.sent_at.elapsed().is_ok_and(|age| age >= KEY_LIFETIME) {
            return self.shows_in(remote).await;
        }
        let own: BTreeSet<&Fingerprint> = self.records.iter().collect();
        let unchanged: Vec<Record> =
            ahead.iter().filter(|record| own.contains(&record.fingerprint)).cloned().collect();
        let is_whole = unchanged.iter().map(|record| &record.fingerprint).eq(&self.records);
        if is_whole && self.is_accepted(remote, write_of(unchanged)).await? {
            return Ok(true);
        }
        // The records have moved or changed, or the model gave other vectors. So the key is used up by a write
        // that changes nothing, which is refused only if the real one came first.
        let absent_id = self.key.as_str().into();
        Ok(!self.is_accepted(remote, Write { changes: vec![Change::Delete(absent_id)] }).await?)
    }

    /// It is `false` if another write has this one's key.
    async fn is_accepted(&self, remote: &Remote, write: Write) -> Result<bool> {
        match embed_and_write(remote, write, &self.key).await {
            Ok(_) => Ok(true),
            Err(failure) if is_reused_key(&failure) => Ok(false),
            Err(failure) => Err(failure.into()),
        }
    }

    /// Without the key, only the documents can tell whether the write was committed.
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
            "after more than 24 hours, or with an API key that has another filter, the documents don't tell \
             whether the write that ends at record {} was committed, and repeating it could remove tags; \
             use the same key, or delete the progress file to import it all again",
            self.end
        );
        Ok(is_any_new)
    }
}

/// The progress files of older versions list no writes. So this looks for each record that they can have held,
/// and returns those that the collection has. `known` is the last snapshot that the interrupted run was told.
pub async fn find_unlisted(
    remote: &Remote,
    ahead: &[Record],
    known: Option<Snapshot>,
) -> Result<Vec<Fingerprint>> {
    let lookups = stream::iter(ahead).map(|record| is_in(remote, record, known));
    let found: Vec<bool> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    // A record that a later one with the same id has replaced counts as written too.
    let places = || ahead.iter().enumerate().map(|(place, record)| (&record.document.id, place));
    let last: BTreeMap<&DocId, usize> = places().filter(|&(_, place)| found[place]).collect();
    let written = places().filter(|(id, place)| last.get(id).is_some_and(|last| place <= last));
    Ok(written.map(|(_, place)| ahead[place].fingerprint.clone()).collect())
}

async fn is_in(remote: &Remote, record: &Record, known: Option<Snapshot>) -> Result<bool> {
    // Mail that the collection has is left out in any case.
    if record.mail_origin.is_some() {
        return Ok(false);
    }
    let read = remote.schema.validate_document(record.document.clone())?;
    let Some(held) = remote.document(&read.id, None).await? else { return Ok(false) };
    if held.text != read.text || (read.vector.is_some() && held.vector != read.vector) {
        return Ok(false);
    }
    if read.attributes.iter().all(|(name, value)| held.attributes.get(name) == Some(value)) {
        return Ok(true);
    }
    ensure!(
        known.is_some() && remote.document(&read.id, known).await?.is_none(),
        "an older version began this import, and {} has other attributes than its record. They may be a \
         reviewer's, so finish the import with that version, or delete the progress file to import it all again",
        read.id
    );
    Ok(true)
}

fn is_reused_key(failure: &tideline_client::Failure) -> bool {
    failure.code() == Some(ErrorCode::Conflict) && failure.to_string().contains("idempotency key")
}
