//! Accounts for every record that is read: each is either imported, or rejected with a reason.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use tideline_files::BadRecord;
use tideline_model::{Digest, DocId};

use crate::table::counted;

/// Counts the records that an import has accepted and rejected.
pub struct Totals {
    pub good: u64,
    pub rejected: u64,
    /// The first half of the hash of each id so far, for counting distinct documents.
    ids: HashSet<[u8; 16]>,
    rejects: Option<(PathBuf, File)>,
}

impl Totals {
    /// The file of `rejects` is truncated, because a resumed run reads every record again.
    pub fn new(rejects: Option<&Path>) -> Result<Self> {
        let create = |path: &Path| {
            let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
            file.map(|file| (path.to_owned(), file))
                .with_context(|| format!("can't write {}", path.display()))
        };
        Ok(Self { good: 0, rejected: 0, ids: HashSet::new(), rejects: rejects.map(create).transpose()? })
    }

    pub fn accept(&mut self, id: &DocId) {
        self.good += 1;
        self.ids.insert(*Digest::of(id.as_str().as_bytes()).0.first_chunk().expect("a digest has 32 bytes"));
    }

    /// Writes a bad record to the file of rejects. If there is no such file, the record is an
    /// error.
    pub fn reject(&mut self, record: &BadRecord) -> Result<()> {
        let stop = || anyhow!("{record}\nMend it, or give --rejects FILE to set bad records aside there");
        let (path, file) = self.rejects.as_mut().ok_or_else(stop)?;
        let line = serde_json::to_string(record)? + "\n";
        file.write_all(line.as_bytes()).with_context(|| format!("can't write {}", path.display()))?;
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
        if let Some((path, _)) = self.rejects.as_ref().filter(|_| self.rejected > 0) {
            shares.push(format!("{} set aside in {}", self.rejected, path.display()));
        }
        format!("{}: {}", counted(self.records(), "record"), shares.join(", "))
    }
}
