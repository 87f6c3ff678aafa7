//! Tells whether a resumed import has the collection before it that the interrupted run wrote to. Another one may
//! have the same name and the same ids, such as a copy on a trial cluster.

use std::collections::VecDeque;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::{FilterBody, SearchRequest};
use tideline_model::{DocId, ErrorCode, Snapshot};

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
        let request = SearchRequest { k: Some(1), filter, snapshot: Some(snapshot), ..Default::default() };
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
    /// The last skipped record with that id.
    record: Option<Record>,
    /// The last skipped records of all, newest first.
    substitutes: VecDeque<Record>,
}

impl Witness {
    pub fn new(id: DocId, snapshot: Snapshot) -> Self {
        Self { id, snapshot, record: None, substitutes: VecDeque::new() }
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
                held => held?,
            };
            let Some(held) = held else { bail!("it has no {id} at snapshot {}", self.snapshot) };
            // The id of mail is a hash of its bytes, from which another version may have read other words.
            if let Some(record) = record.filter(|record| record.mail_origin.is_none()) {
                let is_same = has_content_of(remote, held, &record.document)?;
                ensure!(is_same, "{id} differs from its record at snapshot {}", self.snapshot);
            }
            return Ok(());
        }
        bail!("{} and the documents written with it have been purged", self.id)
    }
}
