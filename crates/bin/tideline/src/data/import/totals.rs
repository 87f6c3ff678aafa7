//! Accounts for every record that is read: it is imported, or it is set aside with its reason.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use tideline_files::BadRecord;
use tideline_model::{Digest, DocId};

pub struct Totals {
    pub good: u64,
    pub rejected: u64,
    /// Half of the hash of each id so far.
    ids: HashSet<[u8; 16]>,
    rejects: Option<(PathBuf, File)>,
}

impl Totals {
    /// A run that resumes reads every record again, so it begins the file of `rejects` anew.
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

    /// Without a file to set it aside in, it is an error.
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

    /// The good records that a later one with the same id replaces.
    pub fn replaced(&self) -> u64 {
        self.good - self.documents()
    }

    /// What became of the records, in words.
    pub fn describe(&self) -> String {
        let mut shares = vec![format!("{} documents", self.documents())];
        if self.replaced() > 0 {
            shares.push(format!("{} replaced by a later record with the same id", self.replaced()));
        }
        if let Some((path, _)) = self.rejects.as_ref().filter(|_| self.rejected > 0) {
            shares.push(format!("{} set aside in {}", self.rejected, path.display()));
        }
        format!("{} records: {}", self.records(), shares.join(", "))
    }
}
