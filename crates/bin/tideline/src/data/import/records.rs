//! Reads the records of all files as one sequence.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;
use tideline_api::{DocumentBody, Vector};
use tideline_files::{BadRecord, Doubts, MailOrigin, Options, Reader, Source};
use tideline_model::{DocId, Document, Schema, Value};

use crate::table::progress_bar;

/// This keeps a batch well below the 64 MiB limit on a body, even if JSON escapes every byte as
/// six.
pub const BATCH_BYTES: usize = 4 << 20;
const STEPS_A_FILE: u64 = 1000;

/// The hash of a family's name.
pub type FamilyKey = u64;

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
    pub doubts: Doubts,
    /// Its family in a table or an export, once the survey has completed it.
    pub family_key: Option<FamilyKey>,
}

/// How a collection has or had a message.
pub struct Held {
    pub id: DocId,
    /// The attribute `source` and its value, if the id was made from the number in that. The document keeps it, since
    /// later imports find the id by it.
    pub source: Option<(String, String)>,
}

impl Record {
    pub fn into_body(self) -> (DocumentBody, BadRecord) {
        let mut body = DocumentBody::new(self.document, Vector::Packed);
        body.text.take_if(|_| !self.has_text_field);
        (body, self.place)
    }

    /// The id of the message that a record of mail is, or is attached to.
    pub fn family(&self) -> DocId {
        family_of(&self.document.id).into()
    }

    pub fn origin(&self) -> &MailOrigin {
        self.mail_origin.as_ref().expect("it is asked only of mail")
    }

    /// Gives a record of mail the id, and the attributes, that it has if its message is held so.
    pub fn move_to_family(&mut self, Held { id: family, source }: &Held) {
        if let Some((name, source)) = source
            && let Some(value @ Value::Keyword(_)) = self.document.attributes.get_mut(name)
        {
            *value = Value::Keyword(source.as_str().into());
        }
        let own = self.family();
        let id = format!("{family}{}", &self.document.id.as_str()[own.as_str().len()..]);
        self.document.id = id.as_str().into();
        self.place.id = Some(id);
        let own = Value::Keyword(own.as_str().into());
        for value in self.document.attributes.values_mut().filter(|value| **value == own) {
            *value = Value::Keyword(family.as_str().into());
        }
    }

    /// What is needed to name the record later.
    pub fn without_content(self) -> Self {
        Self { document: Document { id: self.document.id, ..Document::default() }, mail_origin: None, ..self }
    }

    pub fn named(&self, reason: String) -> BadRecord {
        BadRecord { reason, ..self.place.clone() }
    }
}

pub fn family_of(id: &DocId) -> &str {
    id.as_str().split('.').next().unwrap_or_default()
}

/// One pass over the input.
pub struct Records<'a> {
    sources: &'a [Source],
    pub options: &'a Options,
    pub schema: &'a Schema,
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
                mail_origin: reader.mail_origin(),
                doubts: reader.take_doubts(),
                family_key: None,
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
