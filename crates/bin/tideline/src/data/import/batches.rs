//! Reads the records of all files as one sequence, and cuts it into batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tideline_files::{MailOrigin, Options, Reader, Source};
use tideline_model::{Change, Digest, DocId, Document, Schema, Write};

use super::totals::Totals;
use super::written::{Fingerprint, Written};
use crate::table::progress_bar;

/// This keeps a batch well below the 64 MiB limit on a body, even if JSON escapes every byte as
/// six.
const BATCH_BYTES: usize = 4 << 20;
/// How much more a resume reads to see whether something else has imported the rest.
const FURTHER_RECORDS: usize = 1000;
const FURTHER_BYTES: usize = 4 * BATCH_BYTES;
const STEPS_A_FILE: u64 = 1000;

/// A position in the sequence of valid records, with a hash of all the records before it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ImportPosition {
    pub records: u64,
    pub digest: Digest,
}

/// A valid record.
#[derive(Clone)]
pub struct Record {
    pub document: Document,
    pub fingerprint: Fingerprint,
    pub mail_origin: Option<MailOrigin>,
    end: ImportPosition,
}

/// Of two records with the same id, the write has the later.
pub fn write_of(records: Vec<Record>) -> Write {
    let by_id: BTreeMap<_, _> = records.into_iter().map(|it| (it.fingerprint.0, it.document)).collect();
    Write { changes: by_id.into_values().map(Change::Upsert).collect() }
}

/// The records for one write of an import, and the position in the input at which it ends.
pub struct ImportBatch {
    pub records: Vec<Record>,
    pub end: ImportPosition,
    /// The ids whose records have changed since an interrupted run wrote them.
    pub corrected: Vec<DocId>,
    /// What interrupted runs wrote and has not been passed yet.
    pub written: Written,
}

/// Reads an import's files in order, and groups their documents into writes.
pub struct Batches {
    sources: Vec<Source>,
    files_done: usize,
    reader: Option<Reader>,
    options: Options,
    pub totals: Totals,
    /// What an interrupted run wrote, and is therefore passed over.
    pub written: Written,
    schema: Schema,
    batch_size: usize,
    /// The end of the last record that was taken.
    mark: ImportPosition,
    /// The records that have been read beyond that.
    ahead: VecDeque<Record>,
    /// Why no more could be read. It is reported once those records have been taken.
    fault: Option<anyhow::Error>,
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
            written: Written::default(),
            mark: ImportPosition::default(),
            ahead: VecDeque::new(),
            fault: None,
            bar,
        }
    }

    pub fn mark(&self) -> ImportPosition {
        self.mark
    }

    pub fn next(&mut self) -> Result<Option<ImportBatch>> {
        let mut records = Vec::new();
        let mut ids = BTreeSet::new();
        let mut bytes = 0;
        let mut corrected = Vec::new();
        while ids.len() < self.batch_size
            && bytes < BATCH_BYTES
            && (records.is_empty() || !self.is_next_large()?)
            && let Some(record) = self.take()?
        {
            let was_written = self.written.has(&record.document.id);
            if !self.written.take(&record.fingerprint) {
                corrected.extend(was_written.then(|| record.document.id.clone()));
                bytes += record.document.total_bytes();
                ids.insert(record.document.id.clone());
                records.push(record);
            }
        }
        let written = self.written.clone();
        Ok((!records.is_empty()).then_some(ImportBatch { records, end: self.mark, corrected, written }))
    }

    /// Skips up to a batch of records, and returns them. There are none once `records` have been read.
    pub fn skip_towards(&mut self, records: u64) -> Result<Vec<Record>> {
        let (mut skipped, mut bytes) = (Vec::new(), 0);
        while self.mark.records < records
            && skipped.len() < self.batch_size
            && bytes < BATCH_BYTES
            && let Some(record) = self.take()?
        {
            bytes += record.document.total_bytes();
            skipped.push(record);
        }
        self.bar.reset_eta();
        Ok(skipped)
    }

    /// The records that so many batches from here can hold, whatever their size.
    pub fn look_batches_ahead(&mut self, batches: usize) -> Result<&[Record]> {
        for _ in 0..batches {
            let mut bytes = 0;
            while bytes < BATCH_BYTES
                && let Some(record) = self.read()?
            {
                bytes += record.document.total_bytes();
                self.ahead.push_back(record);
            }
        }
        Ok(self.ahead.make_contiguous())
    }

    /// The records from here until `records` have been read. They will still be put into batches.
    pub fn look_ahead(&mut self, records: u64) -> Result<&[Record]> {
        while self.mark.records + (self.ahead.len() as u64) < records
            && let Some(record) = self.read()?
        {
            self.ahead.push_back(record);
        }
        Ok(self.ahead.make_contiguous())
    }

    /// The records that have been looked at and some more, up to the next bad one.
    pub fn look_further(&mut self) -> &[Record] {
        let (end, mut bytes) = (self.ahead.len() + FURTHER_RECORDS, 0);
        while self.ahead.len() < end
            && bytes < FURTHER_BYTES
            && let Ok(Some(record)) = self.read().map_err(|fault| self.fault = Some(fault))
        {
            bytes += record.document.total_bytes();
            self.ahead.push_back(record);
        }
        self.ahead.make_contiguous()
    }

    pub fn finish(self) -> Totals {
        self.bar.finish_and_clear();
        self.totals
    }

    /// Such a record may fill a body alone, so it gets a batch of its own.
    fn is_next_large(&mut self) -> Result<bool> {
        if self.ahead.is_empty()
            && let Some(record) = self.read()?
        {
            self.ahead.push_back(record);
        }
        Ok(self.ahead.front().is_some_and(|record| record.document.total_bytes() > BATCH_BYTES))
    }

    fn take(&mut self) -> Result<Option<Record>> {
        let record = if self.ahead.is_empty() { self.read()? } else { self.ahead.pop_front() };
        Ok(record.inspect(|record| self.mark = record.end))
    }

    fn read(&mut self) -> Result<Option<Record>> {
        if let Some(fault) = self.fault.take() {
            return Err(fault);
        }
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
                    let mail_origin = reader.mail_origin(&document.id);
                    return Ok(Some(self.accept(document, mail_origin, fraction_read)));
                }
            }
        }
        Ok(None)
    }

    fn accept(&mut self, document: Document, mail_origin: Option<MailOrigin>, share_of_file: f64) -> Record {
        self.totals.accept(&document.id);
        let own = document.digest();
        let start = self.ahead.back().map_or(self.mark, |record| record.end);
        let digest = Digest::of_fields([&start.digest.0[..], &own.0]);
        let end = ImportPosition { records: start.records + 1, digest };
        let step = ((self.files_done as f64 + share_of_file) * STEPS_A_FILE as f64) as u64;
        if step != self.bar.position() {
            self.bar.set_position(step);
            self.bar.set_message(format!("{} records", end.records));
        }
        Record { fingerprint: (document.id.clone(), own.to_string()), document, mail_origin, end }
    }
}
