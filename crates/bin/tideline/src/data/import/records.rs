//! Reads the records of all files as one sequence.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;
use tideline_api::{DocumentBody, Vector};
use tideline_files::{BadRecord, MailOrigin, Options, Reader, Source};
use tideline_model::{Document, Schema};

use crate::table::progress_bar;

/// This keeps a batch well below the 64 MiB limit on a body, even if JSON escapes every byte as
/// six.
pub const BATCH_BYTES: usize = 4 << 20;
const STEPS_A_FILE: u64 = 1000;

/// A valid record.
pub struct Record {
    pub document: Document,
    /// Its place among the valid records of all files, counted from 1.
    pub number: u64,
    /// The place of its file among the sources.
    pub source: usize,
    /// Where it is, in case it has to be named. The reason is left empty.
    pub place: BadRecord,
    /// The attributes that its file has a column for.
    pub columns: Arc<[String]>,
    /// A record without a field for the text says nothing about its document's text.
    pub has_text_field: bool,
    pub mail_origin: Option<MailOrigin>,
}

impl Record {
    pub fn into_body(self) -> (DocumentBody, BadRecord) {
        let mut body = DocumentBody::new(self.document, Vector::Packed);
        body.text.take_if(|_| !self.has_text_field);
        (body, self.place)
    }

    pub fn named(&self, reason: String) -> BadRecord {
        BadRecord { reason, ..self.place.clone() }
    }
}

/// One pass over the input.
pub struct Records<'a> {
    sources: &'a [Source],
    options: &'a Options,
    schema: &'a Schema,
    files_done: usize,
    /// The open file, and its columns.
    reader: Option<(Reader, Arc<[String]>)>,
    valid: u64,
    bar: ProgressBar,
    /// What the progress bar says is being done with the records.
    activity: &'static str,
}

impl<'a> Records<'a> {
    pub fn new(
        sources: &'a [Source],
        options: &'a Options,
        schema: &'a Schema,
        activity: &'static str,
    ) -> Self {
        let bar = progress_bar(sources.len() as u64 * STEPS_A_FILE);
        Self { sources, options, schema, files_done: 0, reader: None, valid: 0, bar, activity }
    }

    /// The outer error is for a file that can't be read any further.
    pub fn next(&mut self) -> Result<Option<Result<Record, BadRecord>>> {
        while let Some(source) = self.sources.get(self.files_done) {
            let (reader, columns) = match &mut self.reader {
                Some(open) => open,
                none => none.insert(open(source, self.options, self.schema)?),
            };
            let document = match reader.next_document()? {
                Some(Ok(document)) => document,
                Some(Err(bad_record)) => return Ok(Some(Err(bad_record))),
                None => {
                    self.files_done += 1;
                    self.reader = None;
                    continue;
                }
            };
            self.valid += 1;
            let step = ((self.files_done as f64 + reader.fraction_read()) * STEPS_A_FILE as f64) as u64;
            if step != self.bar.position() {
                self.bar.set_position(step);
                self.bar.set_message(format!("{} {} records", self.activity, self.valid));
            }
            return Ok(Some(Ok(Record {
                number: self.valid,
                source: self.files_done,
                place: reader.bad_record(Some(document.id.to_string()), String::new()),
                columns: columns.clone(),
                has_text_field: reader.has_text(),
                mail_origin: reader.mail_origin(&document.id),
                document,
            })));
        }
        Ok(None)
    }
}

impl Drop for Records<'_> {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn open(source: &Source, options: &Options, schema: &Schema) -> Result<(Reader, Arc<[String]>)> {
    let reader = Reader::open(source, options, schema.clone())?;
    let columns = reader.columns().into();
    Ok((reader, columns))
}
