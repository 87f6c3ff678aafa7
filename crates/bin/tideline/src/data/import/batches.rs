//! Reads the records of all files as one sequence, and cuts it into batches. The cuts fall in the
//! same places on every run, so a resumed import repeats the same writes.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tideline_files::{Options, Reader, Source};
use tideline_model::{Change, Digest, Document, Schema, Write};

use super::totals::Totals;
use crate::table::progress_bar;

/// This keeps a batch well below the 64 MiB limit on a body, even if JSON escapes every byte as
/// six.
const BATCH_BYTES: usize = 4 << 20;
const STEPS_A_FILE: u64 = 1000;

/// A position in the sequence of valid records, with a hash of all the records before it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ImportPosition {
    pub records: u64,
    pub digest: Digest,
}

/// One write of an import, and the position in the input at which it ends.
pub struct ImportBatch {
    pub write: Write,
    pub end: ImportPosition,
}

/// Reads an import's files in order, and groups their documents into writes.
pub struct Batches {
    sources: Vec<Source>,
    files_done: usize,
    reader: Option<Reader>,
    options: Options,
    totals: Totals,
    schema: Schema,
    batch_size: usize,
    mark: ImportPosition,
    bar: ProgressBar,
}

impl Batches {
    pub fn new(
        sources: Vec<Source>,
        options: Options,
        totals: Totals,
        schema: Schema,
        batch_size: usize,
    ) -> Self {
        let bar = progress_bar(sources.len() as u64 * STEPS_A_FILE);
        Self {
            sources,
            files_done: 0,
            reader: None,
            options,
            totals,
            schema,
            batch_size,
            mark: ImportPosition::default(),
            bar,
        }
    }

    pub fn mark(&self) -> ImportPosition {
        self.mark
    }

    pub fn next(&mut self) -> Result<Option<ImportBatch>> {
        let mut documents = BTreeMap::new();
        let mut bytes = 0;
        while documents.len() < self.batch_size
            && bytes < BATCH_BYTES
            && let Some(document) = self.next_document()?
        {
            bytes += document.total_bytes();
            documents.insert(document.id.clone(), Change::Upsert(document));
        }
        let write = Write { changes: documents.into_values().collect() };
        Ok((!write.changes.is_empty()).then_some(ImportBatch { write, end: self.mark }))
    }

    /// Skips ahead until `records` records have been read, or the files end.
    pub fn skip_to(&mut self, records: u64) -> Result<()> {
        while self.mark.records < records && self.next_document()?.is_some() {}
        self.bar.reset_eta();
        Ok(())
    }

    pub fn finish(self) -> Totals {
        self.bar.finish_and_clear();
        self.totals
    }

    fn next_document(&mut self) -> Result<Option<Document>> {
        while let Some(source) = self.sources.get(self.files_done) {
            let open = || Reader::open(source, &self.options, self.schema.clone());
            let reader = match &mut self.reader {
                Some(reader) => reader,
                none => none.insert(open()?),
            };
            match reader.next_document()? {
                None => {
                    self.files_done += 1;
                    self.reader = None;
                }
                Some(Err(bad_record)) => self.totals.reject(&bad_record)?,
                Some(Ok(document)) => {
                    let fraction_read = reader.fraction_read();
                    self.advance_past(&document, fraction_read);
                    return Ok(Some(document));
                }
            }
        }
        Ok(None)
    }

    fn advance_past(&mut self, document: &Document, share_of_file: f64) {
        self.totals.accept(&document.id);
        let digest = Digest::of_fields([&self.mark.digest.0[..], &document.digest().0]);
        self.mark = ImportPosition { records: self.mark.records + 1, digest };
        let step = ((self.files_done as f64 + share_of_file) * STEPS_A_FILE as f64) as u64;
        if step != self.bar.position() {
            self.bar.set_position(step);
            self.bar.set_message(format!("{} records", self.mark.records));
        }
    }
}
