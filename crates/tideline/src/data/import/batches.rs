//! The records of all files as one sequence, cut in the same places on every run.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tideline_files::{Fields, Reader};
use tideline_model::{Change, Digest, Document, Schema, Write};

use crate::table::progress_bar;

/// Well under the 64 MiB of a body, even if JSON spells each byte with six.
const BATCH_BYTES: usize = 4 << 20;
const STEPS_A_FILE: u64 = 1000;

/// A place in the sequence, with a hash of all that came before it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub records: u64,
    pub digest: Digest,
}

pub struct Batch {
    pub write: Write,
    pub end: Mark,
}

pub struct Batches {
    /// Each file, and its .npy if it has one.
    sources: Vec<(PathBuf, Option<PathBuf>)>,
    files_done: usize,
    reader: Option<Reader>,
    fields: Fields,
    schema: Schema,
    batch_size: usize,
    mark: Mark,
    bar: ProgressBar,
}

impl Batches {
    pub fn new(
        sources: Vec<(PathBuf, Option<PathBuf>)>,
        fields: Fields,
        schema: Schema,
        batch_size: usize,
    ) -> Self {
        let bar = progress_bar(sources.len() as u64 * STEPS_A_FILE);
        Self { sources, files_done: 0, reader: None, fields, schema, batch_size, mark: Mark::default(), bar }
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn next(&mut self) -> Result<Option<Batch>> {
        let (mut documents, mut bytes) = (BTreeMap::new(), 0);
        while documents.len() < self.batch_size
            && bytes < BATCH_BYTES
            && let Some(document) = self.next_document()?
        {
            bytes += document.total_bytes();
            documents.insert(document.id.clone(), Change::Upsert(document));
        }
        let write = Write { changes: documents.into_values().collect() };
        Ok((!write.changes.is_empty()).then_some(Batch { write, end: self.mark }))
    }

    /// Stops early if the files do.
    pub fn skip_to(&mut self, records: u64) -> Result<()> {
        while self.mark.records < records && self.next_document()?.is_some() {}
        self.bar.reset_eta();
        Ok(())
    }

    pub fn finish(self) -> Mark {
        self.bar.finish_and_clear();
        self.mark
    }

    fn next_document(&mut self) -> Result<Option<Document>> {
        while let Some((file, vectors)) = self.sources.get(self.files_done) {
            let open = || Reader::open(file, vectors.as_deref(), self.fields.clone(), self.schema.clone());
            let reader = match &mut self.reader {
                Some(reader) => reader,
                none => none.insert(open()?),
            };
            if let Some(document) = reader.next_document()? {
                let digest = Digest::of_fields([&self.mark.digest.0[..], &document.digest().0]);
                self.mark = Mark { records: self.mark.records + 1, digest };
                let step = ((self.files_done as f64 + reader.share_read()) * STEPS_A_FILE as f64) as u64;
                if step != self.bar.position() {
                    self.bar.set_position(step);
                    self.bar.set_message(format!("{} records", self.mark.records));
                }
                return Ok(Some(document));
            }
            (self.files_done, self.reader) = (self.files_done + 1, None);
        }
        Ok(None)
    }
}
