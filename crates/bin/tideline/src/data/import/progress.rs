//! The progress file, from which an interrupted import resumes. It is one JSON object, which is deleted at the end.
//!
//! It only saves time, since a record that is sent again changes nothing. So a file that was saved for another
//! collection or input, or that is damaged, is ignored, and two runs may share one. So is an offset unless the
//! collection is shown to have the writes before it.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};

use super::history::{Chain, History};

/// The JSON is padded to one sector, so that a single write replaces all of it.
const FILE_BYTES: usize = 512;

/// What an import loads, and into what.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// The collection's uid.
    pub collection: Option<String>,
    /// A hash of the input's paths and records, and of the flags that say which records are written.
    pub input: String,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    job: Job,
    /// So many valid records need not be sent again.
    offset: u64,
    /// The chain at a snapshot that has all of them, if it is known.
    chain: Option<Chain>,
}

pub struct Progress {
    path: PathBuf,
    saved: Saved,
    /// The earliest snapshot that is known to have all the records before the offset.
    needed: Snapshot,
    /// Whether an interrupted run had the same job.
    pub is_resumed: bool,
    file: Option<File>,
}

impl Job {
    pub fn new(collection: Option<String>, input: Digest) -> Self {
        Self { collection, input: input.to_string() }
    }
}

impl Progress {
    /// Reads the progress of an earlier run if there is one.
    pub async fn open(path: PathBuf, job: Job, history: Option<&History>) -> Result<Self> {
        let bytes = match std::fs::read(&path) {
            Err(fault) if fault.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes.with_context(|| format!("can't read {}", path.display()))?,
        };
        let earlier = serde_json::from_slice::<Saved>(&bytes).ok();
        let may_overwrite =
            earlier.is_some() || bytes.is_empty() || path.extension().is_some_and(|it| it == "progress");
        ensure!(may_overwrite, "--progress would overwrite {}, which is not a progress file", path.display());
        let earlier = earlier.filter(|earlier| earlier.job == job);
        let is_resumed = earlier.is_some();
        let is_in = match history.zip(earlier.as_ref().and_then(|earlier| earlier.chain.as_ref())) {
            Some((history, chain)) => history.includes(chain).await,
            None => false,
        };
        let saved = earlier.filter(|_| is_in).unwrap_or(Saved { job, offset: 0, chain: None });
        let needed = saved.chain.as_ref().map(|chain| chain.snapshot).unwrap_or_default();
        Ok(Self { path, saved, needed, is_resumed, file: None })
    }

    pub fn offset(&self) -> u64 {
        self.saved.offset
    }

    /// Moves the offset past one more batch, which the collection has from `snapshot` on. Batches may commit in any order.
    pub fn advance(&mut self, offset: u64, snapshot: Snapshot, chain: Option<Chain>) -> Result<()> {
        self.saved.offset = offset;
        if snapshot >= self.needed {
            (self.needed, self.saved.chain) = (snapshot, chain);
        }
        self.save()
    }

    pub fn save(&mut self) -> Result<()> {
        let json = format!("{:width$}\n", serde_json::to_string(&self.saved)?, width = FILE_BYTES - 1);
        let mut save = || {
            let file = match &mut self.file {
                Some(file) => file,
                none => {
                    none.insert(File::options().write(true).create(true).truncate(false).open(&self.path)?)
                }
            };
            file.write_all_at(json.as_bytes(), 0)?;
            file.set_len(FILE_BYTES as u64)
        };
        save().with_context(|| format!("can't write {}; --progress names another place", self.path.display()))
    }

    /// Deletes the file, unless another run has done that.
    pub fn finish(self) -> Result<()> {
        match std::fs::remove_file(&self.path) {
            Err(fault) if fault.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.with_context(|| format!("can't delete {}", self.path.display())),
        }
    }
}
