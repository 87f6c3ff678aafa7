//! Reading goes in three steps. A format yields *records*, which are named fields. [`Fields`] says which of
//! them are the id, the text and the vector. The collection's schema then gives the rest their types.

mod calendar;
mod cells;
mod charset;
mod delimited;
mod family;
mod fields;
mod headers;
mod html;
mod jsonl;
mod line_ends;
mod mail;
mod mail_date;
mod mailbox;
mod mime;
mod npy;
mod parquet;
mod propose;
mod text;
mod text_files;
mod transfer;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub use cells::{DateOrder, parse_boolean};
pub use fields::Fields;
pub use mail::{LOCK_EXTENSION, MAIL_ID_PREFIX};
pub use propose::ProposedSchema;
use serde::Serialize;
pub use text::read_text;
use tideline_api::MAX_BODY_BYTES;
use tideline_model::{DocId, Document, Schema};

use self::fields::Untyped;
use crate::Format;

/// Leaves room in a write for JSON's escapes, and for the documents that share it.
const MAX_DOCUMENT_BYTES: usize = MAX_BODY_BYTES / 2;
/// For a document's text and attributes. It leaves room in a write for the id and the vector.
const MAX_JSON_BYTES: usize = MAX_BODY_BYTES - (1 << 20);

/// A line, a row or a message, by field.
type Record = BTreeMap<String, serde_json::Value>;

trait Records: Send {
    /// The inner error is about one record, and the next can still be read. The outer error ends the source.
    fn next_record(&mut self) -> Result<Option<Result<Record>>>;
    /// Where the last record was, such as `line 12`.
    fn place(&self) -> String;
    /// How much of the source has been read, from 0 to 1.
    fn fraction_read(&self) -> f64;

    /// The id of the last record, for a format that can know it even if the record is bad.
    fn last_id(&self) -> Option<String> {
        None
    }

    /// Other ids that older versions may have given to the last record, which has this one now.
    fn former_ids(&self, _id: &DocId) -> Vec<DocId> {
        Vec::new()
    }

    /// The `source` that the last record had if its file was once taken for one message.
    fn former_source(&self) -> Option<String> {
        None
    }

    /// The documents in which older versions put the last record's text together with that of other messages.
    fn former_hosts(&self) -> Vec<DocId> {
        Vec::new()
    }

    /// The fields that any record may have. It is empty for a format in which each record names its own.
    fn columns(&self) -> Vec<String> {
        Vec::new()
    }

    /// Counts the records that are left. That may use them up.
    fn count(&mut self) -> Result<u64> {
        let mut records = 0;
        while self.next_record()?.is_some() {
            records += 1;
        }
        Ok(records)
    }
}

/// A file or a folder of mail.
#[derive(Clone, Debug)]
pub struct Source {
    pub path: PathBuf,
    /// A .npy file with one row for each record.
    pub vectors: Option<PathBuf>,
}

impl Source {
    pub fn is_mail(&self) -> bool {
        Format::of(&self.path).is_ok_and(|format| format == Format::Mail)
    }
}

#[derive(Clone, Debug)]
pub struct Options {
    pub fields: Fields,
    pub date_order: Option<DateOrder>,
    /// For DAT, CSV and the text files that they name. It is detected if left out.
    pub encoding: Option<String>,
    /// For a DAT or CSV file that has no header: the names of its columns.
    pub columns: Vec<String>,
    /// The folder that the paths of text files start from, if not the load file's.
    pub text_root: Option<PathBuf>,
    /// Whether a DAT or CSV file may lack a column of texts.
    pub has_no_text: bool,
}

/// A record that can't become a document. The records after it can still be read.
#[derive(Clone, Debug, Serialize)]
pub struct BadRecord {
    pub file: String,
    pub place: String,
    pub id: Option<String>,
    pub reason: String,
}

impl fmt::Display for BadRecord {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {}: {}", self.file, self.place, self.reason)
    }
}

impl std::error::Error for BadRecord {}

/// Where a message or an attachment came from.
#[derive(Clone, Debug)]
pub struct MailOrigin {
    /// Its place, in case it has to be set aside after all. The reason is left empty.
    pub record: BadRecord,
    /// The ids under which a collection may have it, the likeliest first.
    pub ids: Vec<DocId>,
    /// The `source` that its file had if that was once taken for one message.
    pub former_source: Option<String>,
    /// The ids of the documents in which older versions put its text together with that of other messages.
    pub former_hosts: Vec<DocId>,
}

/// The documents of one source, each known to fit the collection.
pub struct Reader {
    path: PathBuf,
    format: Format,
    records: Box<dyn Records>,
    vectors: Option<npy::Vectors>,
    fields: Fields,
    date_order: Option<DateOrder>,
    schema: Schema,
    has_text: bool,
}

impl Reader {
    pub fn open(source: &Source, options: &Options, schema: Schema) -> Result<Self> {
        let path = source.path.clone();
        let named = || path.display().to_string();
        let format = Format::of(&path).with_context(named)?;
        let open = || open_records(source, format, options, &schema).with_context(named);
        let (records, fields) = open()?;
        let vectors = source.vectors.as_ref().map(|vectors| {
            npy::Vectors::open(vectors, open()?.0.count()?).with_context(|| vectors.display().to_string())
        });
        let vectors = vectors.transpose()?;
        Ok(Self {
            path,
            format,
            records,
            vectors,
            fields,
            date_order: options.date_order,
            schema,
            has_text: false,
        })
    }

    /// The outer error is for a source that can't be read any further.
    pub fn next_document(&mut self) -> Result<Option<Result<Document, BadRecord>>> {
        Ok(self.next_untyped()?.map(|untyped| match untyped {
            Ok(untyped) => {
                let id = untyped.id.clone();
                self.admit(untyped).map_err(|reason| self.bad_record(Some(id), format!("{reason:#}")))
            }
            Err(reason) => Err(self.bad_record(self.records.last_id(), format!("{reason:#}"))),
        }))
    }

    /// How much of the source has been read, from 0 to 1.
    pub fn fraction_read(&self) -> f64 {
        self.records.fraction_read()
    }

    /// The attributes that the source has a column for, and those of `--set`. JSONL has no columns.
    pub fn columns(&self) -> Vec<String> {
        let Fields { id, text, vector, ignored, renamed, constants } = &self.fields;
        let mut columns = self.records.columns();
        columns.retain(|name| ![id, text, vector].contains(&name) && !ignored.contains(name));
        let attributes = columns.into_iter().map(|name| renamed.get(&name).cloned().unwrap_or(name));
        attributes.chain(constants.keys().cloned()).collect()
    }

    /// Whether the last record had a field for its text, even an empty one.
    pub fn has_text(&self) -> bool {
        self.has_text
    }

    /// `None` unless the last document, which has this id, is mail.
    pub fn mail_origin(&self, id: &DocId) -> Option<MailOrigin> {
        (self.format == Format::Mail).then(|| MailOrigin {
            record: self.bad_record(Some(id.to_string()), String::new()),
            ids: std::iter::once(id.clone()).chain(self.records.former_ids(id)).collect(),
            former_source: self.records.former_source(),
            former_hosts: self.records.former_hosts(),
        })
    }

    fn next_untyped(&mut self) -> Result<Option<Result<Untyped>>> {
        let record = self.records.next_record();
        let located = || format!("{}, {}", self.path.display(), self.records.place());
        let Some(record) = record.with_context(located)? else { return Ok(None) };
        // A bad record must use up its row of the .npy file too, or every later document would get its neighbour's vector.
        let row = self.vectors.as_mut().map(npy::Vectors::next_row).transpose().with_context(located)?;
        let text = &self.fields.text;
        let is_given = record.as_ref().is_ok_and(|record| record.contains_key(text));
        self.has_text =
            !self.fields.ignored.contains(text) && (is_given || self.records.columns().contains(text));
        let has_cells = matches!(self.format, Format::Csv | Format::Dat);
        Ok(Some(record.and_then(|record| self.fields.split_record(record, has_cells)?.with_vector(row))))
    }

    fn admit(&self, untyped: Untyped) -> Result<Document> {
        let document = self.fields.document(untyped, &self.schema, self.date_order)?;
        ensure!(document.total_bytes() <= MAX_DOCUMENT_BYTES, "it has over {} MiB", MAX_DOCUMENT_BYTES >> 20);
        // In JSON a control character takes six bytes.
        if document.total_bytes() > MAX_JSON_BYTES / 8 {
            let bytes = serde_json::to_vec(&(&document.text, &document.attributes))?.len();
            ensure!(bytes <= MAX_JSON_BYTES, "it has over {} MiB as JSON", MAX_JSON_BYTES >> 20);
        }
        // A copy, since admission scales the vector, and the node will do that again.
        self.schema.validate_document(document.clone())?;
        Ok(document)
    }

    /// Says where the last record was.
    pub fn bad_record(&self, id: Option<String>, reason: String) -> BadRecord {
        let file = self.path.display().to_string();
        BadRecord { file, place: self.records.place(), id, reason }
    }
}

/// Returns the records, and the fields with the names that this source uses for them.
fn open_records(
    source: &Source,
    format: Format,
    options: &Options,
    schema: &Schema,
) -> Result<(Box<dyn Records>, Fields)> {
    let path = &source.path;
    let fields = options.fields.clone();
    Ok(match format {
        Format::Jsonl => (Box::new(jsonl::Lines::open(path)?), fields),
        Format::Mail => (Box::new(mail::Messages::open(path, &fields.constants)?), fields),
        Format::Parquet => {
            let (rows, fields) = parquet::Rows::open(path, fields)?;
            (Box::new(rows), fields)
        }
        Format::Csv | Format::Dat => {
            let (rows, fields) = delimited::Rows::open(path, format, options, schema)?;
            (Box::new(rows), fields)
        }
    })
}
