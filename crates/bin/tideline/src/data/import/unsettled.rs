//! Finds out what became of the writes that were under way when an import was interrupted.
//!
//! Writing a document again would remove the tags that reviewers have given it since. So the progress file
//! lists the records of each write before it is sent, and a resumed run passes over those that are in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_model::{Change, DocId, Document, ErrorCode, Snapshot, Write};

use super::LOOKUPS_AT_ONCE;
use super::batches::Record;
use super::embed::embed_and_write;
use super::written::{Fingerprint, Written};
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
            return self.shows_in(remote, ahead).await;
        }
        // The key is used up by a write that changes nothing, which is refused only if the real one came first.
        // Sending the real one again could commit it now, over documents that others have written since.
        let absent_id = self.key.as_str().into();
        match embed_and_write(remote, Write { changes: vec![Change::Delete(absent_id)] }, &self.key).await {
            Ok(_) => Ok(false),
            Err(failure) if is_reused_key(&failure) => Ok(true),
            Err(failure) => Err(failure.into()),
        }
    }

    /// Without the key, only the documents can tell whether the write was committed. A write is atomic, so one
    /// document that has changed proves nothing unless all the others agree.
    async fn shows_in(&self, remote: &Remote, ahead: &[Record]) -> Result<bool> {
        let read: BTreeMap<_, _> = ahead.iter().map(|it| (&it.fingerprint, &it.document)).collect();
        // Of two records with the same id, the write has the later.
        let sent: BTreeMap<_, _> = self.records.iter().map(|it| (&it.0, read.get(it))).collect();
        let (mut is_any_new, mut is_any_absent) = (false, false);
        let (mut is_any_written, mut do_all_agree) = (false, true);
        for (id, record) in sent {
            let Some(now) = remote.document(id, None).await? else {
                is_any_absent = true;
                continue;
            };
            let is_new = is_new_since(remote, &now, self.before).await?;
            is_any_new |= is_new;
            is_any_written |= is_new && record.is_some_and(|record| record.text == now.text);
            do_all_agree &= match record {
                Some(record) if is_new => record.text == now.text,
                Some(record) => has_content_of(remote, now, record)?,
                // The input no longer has the record in this place.
                None => is_new,
            };
        }
        ensure!(
            if is_any_absent { !is_any_new } else { is_any_written && do_all_agree },
            "after more than 24 hours, or with an API key that has another filter, the documents don't tell \
             whether the write that ends at record {} was committed, and repeating it could remove tags; \
             use the same key, or delete the progress file to import it all again",
            self.end
        );
        Ok(!is_any_absent)
    }
}

/// Whether a document has got its text after the snapshot.
async fn is_new_since(remote: &Remote, now: &Document, snapshot: Snapshot) -> Result<bool> {
    Ok(remote.document(&now.id, Some(snapshot)).await?.is_none_or(|before| before.text != now.text))
}

/// Whether a document has the text and the attributes of a record. It may have tags besides.
pub fn has_content_of(remote: &Remote, held: Document, read: &Document) -> Result<bool> {
    let typed = |document| remote.schema.validate_document(Document { vector: None, ..document });
    let (held, read) = (typed(held)?, typed(read.clone())?);
    let has = |(name, value)| held.attributes.get::<String>(name) == Some(value);
    Ok(held.text == read.text && read.attributes.iter().all(has))
}

/// Fails if someone else has imported one of the next records since the interruption, and so perhaps the whole
/// rest. `known` is the last snapshot that the interrupted run was told.
pub async fn refuse_overtaken(
    remote: &Remote,
    ahead: &[Record],
    written: &Written,
    known: Snapshot,
) -> Result<()> {
    // Mail that the collection has is left out in any case.
    let next = ahead.iter().filter(|it| it.mail_origin.is_none() && !written.has(&it.document.id));
    let check = async |Record { document: read, .. }: &Record| {
        let Some(now) = remote.document(&read.id, None).await? else { return Ok(()) };
        ensure!(
            !is_imported_since(remote, now, read, known).await?,
            "it seems that something else has imported {} since the last run, and perhaps the records after it. Writing them \
             again would remove their tags, so take those that are in out of the input",
            read.id
        );
        Ok(())
    };
    stream::iter(next).map(check).buffered(LOOKUPS_AT_ONCE).try_collect().await
}

/// Whether a document has got its record's text, attributes or vector after the snapshot.
async fn is_imported_since(remote: &Remote, now: Document, read: &Document, known: Snapshot) -> Result<bool> {
    if now.text != read.text {
        return Ok(false);
    }
    let has_content = has_content_of(remote, now.clone(), read)?;
    match remote.document(&read.id, Some(known)).await {
        Ok(Some(before)) if before.text == now.text && before.vector == now.vector => {
            Ok(has_content && !has_content_of(remote, before, read)?)
        }
        Ok(_) => Ok(true),
        // The snapshot is closed to this key. Only a document that is untouched and lacks something is cleared.
        Err(failure) if matches!(failure.code(), Some(ErrorCode::Forbidden | ErrorCode::SnapshotPurged)) => {
            let versions = remote.versions(std::slice::from_ref(&read.id), known).await?;
            Ok(has_content || versions.is_none_or(|changed| !changed.is_empty()))
        }
        Err(failure) => Err(failure.into()),
    }
}

/// The progress files of older versions list no writes. So this looks for each record that they can have held,
/// and returns those that the collection has. `known` is the last snapshot that the interrupted run was told.
pub async fn find_unlisted(
    remote: &Remote,
    ahead: &[Record],
    known: Option<Snapshot>,
) -> Result<Vec<Fingerprint>> {
    refuse_removed(remote, ahead, known.unwrap_or_default()).await?;
    let lookups = stream::iter(ahead).map(|record| is_in(remote, record, known));
    let found: Vec<bool> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    // A record that a later one with the same id has replaced counts as written too.
    let places = || ahead.iter().enumerate().map(|(place, record)| (&record.document.id, place));
    let last: BTreeMap<&DocId, usize> = places().filter(|&(_, place)| found[place]).collect();
    let written = places().filter(|(id, place)| last.get(id).is_some_and(|last| place <= last));
    Ok(written.map(|(_, place)| ahead[place].fingerprint.clone()).collect())
}

/// A record that was written and then deleted or purged would pass for one that never arrived.
async fn refuse_removed(remote: &Remote, ahead: &[Record], known: Snapshot) -> Result<()> {
    let next = ahead.iter().filter(|it| it.mail_origin.is_none());
    let ids = Vec::from_iter(BTreeSet::from_iter(next.map(|it| it.document.id.clone())));
    for (id, versions) in remote.versions(&ids, known).await?.unwrap_or_default() {
        ensure!(
            versions.last().is_none_or(|version| version.last.is_none()),
            "an older version began this import, and may have written {id}, which has been deleted or purged. \
             Take it out of the input, so that it doesn't come back. If it was removed before that import began, \
             import it by itself afterwards"
        );
    }
    Ok(())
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
