//! Tells whether a resumed import has the collection before it that the interrupted run wrote to. Another one may
//! have the same name and the same ids, such as a copy on a trial cluster.

use std::collections::VecDeque;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::{FilterBody, SearchRequest};
use tideline_model::{DocId, Document, ErrorCode, Snapshot};

use super::batches::Record;
use super::unsettled::has_content_of;
use super::written::Written;
use crate::data::Remote;

/// How many records are kept to stand in for a witness that has been purged.
const SUBSTITUTES: usize = 16;

/// The hash chain of all the collection's writes up to a snapshot that has some of this import.
#[derive(Serialize, Deserialize)]
pub struct Chain {
    snapshot: Snapshot,
    hash: String,
}

impl Chain {
    /// It is `None` if a purge or the API key keeps the snapshot from being searched.
    pub async fn at(remote: &Remote, snapshot: Snapshot) -> Result<Option<Self>> {
        let filter = Some(FilterBody::Or(Vec::new()));
        // A key with scopes must name one. The chain is the same for all.
        let scope = remote.key().await?.scopes.and_then(|scopes| scopes.into_iter().next());
        let request =
            SearchRequest { k: Some(1), filter, scope, snapshot: Some(snapshot), ..Default::default() };
        match remote.search(&request).await {
            Ok(answer) => Ok(Some(Self { snapshot, hash: answer.receipt.chain })),
            Err(failure) => match failure.code() {
                Some(ErrorCode::SnapshotPurged | ErrorCode::Forbidden | ErrorCode::InvalidRequest) => {
                    Ok(None)
                }
                _ => Err(failure.into()),
            },
        }
    }

    pub async fn check(&self, remote: &Remote) -> Result<()> {
        let is_same = Self::at(remote, self.snapshot).await?.is_none_or(|now| now.hash == self.hash);
        ensure!(is_same, "it had other writes up to snapshot {}", self.snapshot);
        Ok(())
    }
}

/// One imported document, which must show as it was read at a snapshot of the interrupted run.
pub struct Witness {
    id: DocId,
    snapshot: Snapshot,
    /// The snapshot of its own write. Someone may have changed it before a slower write made `snapshot`.
    written_at: Option<Snapshot>,
    /// The last skipped record with that id.
    record: Option<Record>,
    /// The last skipped records of all, newest first.
    substitutes: VecDeque<Record>,
}

impl Witness {
    pub fn new(id: DocId, snapshot: Snapshot, written_at: Option<Snapshot>) -> Self {
        Self { id, snapshot, written_at, record: None, substitutes: VecDeque::new() }
    }

    pub fn note_skipped(&mut self, skipped: &[Record]) {
        if let Some(record) = skipped.iter().rfind(|record| record.document.id == self.id) {
            self.record = Some(record.clone());
        }
        for record in &skipped[skipped.len().saturating_sub(SUBSTITUTES)..] {
            self.substitutes.push_front(record.clone());
        }
        self.substitutes.truncate(SUBSTITUTES);
    }

    /// The first document that has not been purged decides.
    pub async fn check(&self, remote: &Remote, written: &Written) -> Result<()> {
        let substitutes = self.substitutes.iter().map(|record| (&record.document.id, Some(record)));
        let others = substitutes.chain(written.ids().map(|id| (id, None)));
        for (id, record) in [(&self.id, self.record.as_ref())].into_iter().chain(others) {
            let held = match remote.document(id, Some(self.snapshot)).await {
                Err(failure) if failure.code() == Some(ErrorCode::SnapshotPurged) => continue,
                Err(failure) if failure.code() == Some(ErrorCode::Forbidden) => {
                    return self.check_now(remote).await;
                }
                held => held?,
            };
            let Some(held) = held else { bail!("it has no {id} at snapshot {}", self.snapshot) };
            let is_same = shows(remote, held, record)?
                || (self.written_at.is_some() && shows_at(remote, id, record, self.written_at).await?);
            ensure!(is_same, "{id} differs from its record at snapshot {}", self.snapshot);
            return Ok(());
        }
        bail!("{} and the documents written with it have been purged", self.id)
    }

    /// A key with a filter or scopes loses a snapshot once a document that it saw there is hidden from it.
    async fn check_now(&self, remote: &Remote) -> Result<()> {
        ensure!(
            shows_at(remote, &self.id, self.record.as_ref(), None).await?,
            "snapshot {} is closed to this key, and {} is hidden or differs from its record now. Keep the \
             progress file, and resume with a key that sees everything",
            self.snapshot,
            self.id
        );
        Ok(())
    }
}

async fn shows_at(
    remote: &Remote,
    id: &DocId,
    record: Option<&Record>,
    at: Option<Snapshot>,
) -> Result<bool> {
    remote.document(id, at).await?.map_or(Ok(false), |held| shows(remote, held, record))
}

/// The id of mail is a hash of its bytes, from which another version may have read other words.
fn shows(remote: &Remote, held: Document, record: Option<&Record>) -> Result<bool> {
    let record = record.filter(|record| record.mail_origin.is_none());
    record.map_or(Ok(true), |record| has_content_of(remote, held, &record.document))
}
