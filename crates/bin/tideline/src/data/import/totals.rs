//! Accounts for every record that is read: each is either imported, or rejected with a reason.

use std::collections::HashSet;

use anyhow::{Result, anyhow};
use tideline_files::BadRecord;
use tideline_model::{Digest, DocId};

use super::rejects::Rejects;
use crate::table::counted;

/// Counts the records that an import has accepted and rejected.
pub struct Totals {
    pub good: u64,
    pub rejected: u64,
    /// How many of the good ones are mail that the collection already had.
    pub known: u64,
    /// The first half of the hash of each id so far, for counting distinct documents.
    ids: HashSet<[u8; 16]>,
    rejects: Option<Rejects>,
}

impl Totals {
    pub fn new(rejects: Option<Rejects>) -> Self {
        Self { good: 0, rejected: 0, known: 0, ids: HashSet::new(), rejects }
    }

    pub fn accept(&mut self, id: &DocId) {
        self.good += 1;
        self.ids.insert(short_hash(id));
    }

    /// Sets aside a record that has been counted as good.
    pub fn reject_accepted(&mut self, id: &DocId, record: &BadRecord) -> Result<()> {
        self.good -= 1;
        self.ids.remove(&short_hash(id));
        self.reject(record)
    }

    /// Writes a bad record to the file of rejects. If there is no such file, the record is an
    /// error.
    pub fn reject(&mut self, record: &BadRecord) -> Result<()> {
        let stop = || anyhow!("{record}\nMend it, or give --rejects FILE to set bad records aside there");
        self.rejects.as_mut().ok_or_else(stop)?.add(record)?;
        self.rejected += 1;
        Ok(())
    }

    pub fn records(&self) -> u64 {
        self.good + self.rejected
    }

    pub fn documents(&self) -> u64 {
        self.ids.len() as u64
    }

    /// How many valid records were replaced by a later one with the same id.
    pub fn replaced(&self) -> u64 {
        self.good - self.documents()
    }

    /// A sentence that says what happened to the records.
    pub fn describe(&self) -> String {
        let mut shares = vec![counted(self.documents(), "document")];
        if self.replaced() > 0 {
            shares.push(format!("{} replaced by a later record with the same id", self.replaced()));
        }
        if self.known > 0 {
            shares.push(format!("of which {} were there already and were left as they are", self.known));
        }
        if let Some(rejects) = self.rejects.as_ref().filter(|_| self.rejected > 0) {
            shares.push(format!("{} set aside {}", self.rejected, rejects.place()));
        }
        format!("{}: {}", counted(self.records(), "record"), shares.join(", "))
    }
}

fn short_hash(id: &DocId) -> [u8; 16] {
    *Digest::of(id.as_str().as_bytes()).0.first_chunk().expect("a digest has 32 bytes")
}
