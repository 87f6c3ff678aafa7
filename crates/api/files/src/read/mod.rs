//! Reading goes in three steps. A format yields *records*, which are named fields. [`Fields`] says which of
//! them are the id, the text and the vector. The collection's schema then gives the rest their types, and a
//! [`profile`] of the whole file has found out before how it spells them.

mod calendar;
mod cells;
mod charset;
mod datasets;
mod exports;
mod family;
mod fields;
mod headers;
mod html;
mod identity;
mod jsonl;
mod line_ends;
mod mail;
mod mail_date;
mod mailbox;
mod mime;
mod npy;
mod parameters;
mod parquet;
mod parquet_vectors;
mod profile;
mod redlines;
mod table;
mod text;
mod text_files;
mod threads;
mod transfer;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
pub use cells::addresses::AS_WRITTEN;
pub use cells::dates::{DateNumbers, DateOrder, parse_time_zone};
pub use cells::lists::Backslashes;
pub use cells::numbers::{Thousands, parse_integer};
pub use cells::{Spelling, parse_boolean};
pub use exports::Provenance;
pub use family::THREAD_LINKS;
pub use fields::{AsExported, Doubts, Fields, UntidyCell};
pub use identity::{Identity, MailFile, Place};
pub use mailbox::{ContentLengths, FromLines};
pub use profile::{ProposedSchema, profile};
use serde::Serialize;
pub use table::Form;
pub use text::read_text;
pub use text_files::Texts;
pub use threads::{Topic, is_message_id};
use tideline_api::MAX_BODY_BYTES;
use tideline_model::{AttributeKind, Document, Metric, Schema};

use self::cells::Ambiguous;
use self::family::BODY_DIGEST;
use self::fields::Untyped;
pub use self::parquet::parquet_being_decoded;
use self::text_files::{TextFiles, looks_like_path};
use crate::Format;
use crate::load_file::TEXT_PATH;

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

    /// The vector of the last record, for a format that reads it apart from the fields.
    fn take_vector(&mut self) -> Option<Vec<f32>> {
        None
    }

    /// The id of the last record, for a format that can know it even if the record is bad.
    fn last_id(&self) -> Option<String> {
        None
    }

    fn mail_origin(&self) -> Option<MailOrigin> {
        None
    }

    /// The fields that any record may have. It is empty for a format in which each record names its own.
    fn columns(&self) -> Vec<String> {
        Vec::new()
    }

    /// The column that the last record's text came from, if its cell in the text's own column was empty.
    fn other_text_column(&self) -> Option<&str> {
        None
    }

    /// The column and the cell that supply the last record's text if its text file is empty.
    fn take_spare_text(&mut self) -> Option<(String, String)> {
        None
    }

    /// Whether its strings are known to be as a collection should have them, and are not cells to be tidied.
    fn is_exact(&self) -> bool {
        false
    }

    /// The last record as it reads if its table is an export, unless it is known whether that is one.
    fn as_exported(&self) -> Option<Record> {
        None
    }

    /// The last record's numbers, as they are written.
    fn written_numbers(&self) -> BTreeMap<String, String> {
        BTreeMap::new()
    }

    /// What parts the fields, in a table of text.
    fn separator(&self) -> Option<char> {
        None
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
    pub provenance: Provenance,
    /// The kinds that an export has named beside its table, since the cells would mislead.
    pub kinds: BTreeMap<String, tideline_model::AttributeKind>,
    /// How it spells each attribute. [`profile`] fills this in, and the next fields too.
    spellings: BTreeMap<String, Spelling>,
    /// Whether at least half of its texts look like the paths of files.
    has_mostly_paths: bool,
}

impl Source {
    /// The sources that a path stands for. A folder of Parquet files gives one for each. Its hidden files that
    /// are neither tables nor mail are added to `skipped`.
    pub fn all_in(path: &Path, vectors: Option<&Path>, skipped: &mut Vec<PathBuf>) -> Result<Vec<Self>> {
        let is_stream = path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
        ensure!(!is_stream, "{} must be a file or a folder, since it is read twice", path.display());
        let files = datasets::files(path, skipped)?;
        ensure!(
            files.len() == 1 || vectors.is_none(),
            "{}: give --vectors once for each file in it",
            path.display()
        );
        let source = |path| Self {
            path,
            vectors: vectors.map(Path::to_owned),
            provenance: Provenance::Unknown,
            spellings: BTreeMap::new(),
            has_mostly_paths: false,
            kinds: BTreeMap::new(),
        };
        Ok(files.into_iter().map(source).collect())
    }

    pub fn is_table(&self) -> bool {
        Format::of_input(&self.path).is_ok_and(Format::is_table)
    }

    pub fn is_mail(&self) -> bool {
        Format::of(&self.path).is_ok_and(|format| format == Format::Mail)
    }
}

#[derive(Clone, Debug)]
pub struct Options {
    pub fields: Fields,
    /// What holds for every column.
    pub spelling: Spelling,
    /// The kinds of new attributes that are not left to the profile.
    pub kinds: BTreeMap<String, AttributeKind>,
    pub form: Form,
    pub texts: Option<Texts>,
    /// For files that are not Unicode.
    pub encoding: Option<String>,
    /// Likewise for the text files that a load file names.
    pub text_encoding: Option<String>,
    pub content_lengths: Option<ContentLengths>,
    pub from_lines: Option<FromLines>,
    /// For a DAT or CSV file that has no header: the names of its columns.
    pub columns: Vec<String>,
    /// The folder that the paths of text files start from, if not the load file's.
    pub text_root: Option<PathBuf>,
    /// Whether a DAT or CSV file may lack a column of texts.
    pub has_no_text: bool,
    /// Whether the user leaves the kinds of attributes to the [`profile`].
    pub chooses_kinds: bool,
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
    /// That of its family's message.
    pub identity: Arc<Identity>,
    /// A remark on each Date header in its family that gives no date.
    pub unread_dates: Arc<[String]>,
    pub enclosures: Arc<family::Enclosures>,
    /// That of its mailbox as one message, if the file's name doesn't show it to be a mailbox.
    pub whole_file: Option<Arc<Identity>>,
    /// That of its family's message.
    pub message_id: Option<Arc<str>>,
    /// Whether something precedes the message's headers, as in an .emlx file. Its flags are then a part of its stem.
    pub is_wrapped: bool,
    /// Whether its file can also be read so that the message begins or ends elsewhere.
    pub has_uncertain_ends: bool,
}

/// The documents of one source, each known to fit the collection.
pub struct Reader {
    source: Source,
    format: Format,
    records: Box<dyn Records>,
    vectors: Option<npy::Vectors>,
    /// The columns that are in the names of the source's folders.
    partitions: Vec<(String, String)>,
    text_files: TextFiles,
    fields: Fields,
    /// For a column that the profile has not seen.
    spelling: Spelling,
    schema: Schema,
    has_text: bool,
    /// Whether a record of JSONL or Parquet may have its text in any field with a usual name.
    finds_text: bool,
    /// The field that the last record's text came from.
    text_field: String,
    doubts: Doubts,
    /// The attributes of addresses whose names the source has no column for.
    of_addresses: Vec<String>,
}

impl Reader {
    pub fn open(source: &Source, options: &Options, schema: Schema) -> Result<Self> {
        let named = || source.path.display().to_string();
        let format = Format::of_input(&source.path).with_context(named)?;
        let open = || open_records(source, format, options, &schema).with_context(named);
        let (records, fields) = open()?;
        let vectors = source.vectors.as_ref().map(|vectors| {
            npy::Vectors::open(vectors, open()?.0.count()?).with_context(|| vectors.display().to_string())
        });
        let mut reader = Self {
            source: source.clone(),
            format,
            records,
            vectors: vectors.transpose()?,
            partitions: if format == Format::Mail { Vec::new() } else { datasets::partitions(&source.path)? },
            text_files: TextFiles::beside(source, format.is_table(), options)?,
            fields,
            spelling: options.spelling.clone(),
            schema,
            has_text: false,
            finds_text: !format.is_table() && options.fields.text == "text",
            text_field: String::new(),
            doubts: Doubts::default(),
            of_addresses: Vec::new(),
        };
        let columns = reader.columns();
        let keeps_names = |name: &&String| {
            let beside = format!("{name}{AS_WRITTEN}");
            reader.spelling_of(name).has_addresses
                && reader.schema.attributes.contains_key(&beside)
                && !columns.iter().chain(&reader.fields.ignored).any(|it| *it == beside)
        };
        reader.of_addresses = columns.iter().filter(keeps_names).cloned().collect();
        Ok(reader)
    }

    fn open_without_vectors(source: &Source, options: &Options, schema: Schema) -> Result<Self> {
        let mut options = options.clone();
        options.fields.ignored.push(options.fields.vector.clone());
        Self::open(&Source { vectors: None, ..source.clone() }, &options, schema)
    }

    /// The outer error is for a source that can't be read any further, or that can be read in two ways.
    pub fn next_document(&mut self) -> Result<Option<Result<Document, BadRecord>>> {
        let Some(untyped) = self.next_untyped()? else { return Ok(None) };
        let id = untyped.as_ref().map(|untyped| untyped.id.clone()).ok().or_else(|| self.records.last_id());
        match untyped.and_then(|untyped| self.admit(untyped)) {
            Err(fault) if fault.is::<Ambiguous>() => Err(fault.context(self.location())),
            admitted => Ok(Some(admitted.map_err(|reason| self.bad_record(id, format!("{reason:#}"))))),
        }
    }

    /// How much of the source has been read, from 0 to 1.
    pub fn fraction_read(&self) -> f64 {
        self.records.fraction_read()
    }

    /// The attributes that the source has a column for, and those of `--set`. JSONL has no columns.
    pub fn columns(&self) -> Vec<String> {
        let Fields { id, text, vector, ignored, renamed, constants, .. } = &self.fields;
        let mut columns = self.records.columns();
        columns.extend(self.partitions.iter().map(|(name, _)| name.clone()));
        columns.retain(|name| ![id, text, vector].contains(&name) && !ignored.contains(name));
        let attributes = columns.into_iter().map(|name| renamed.get(&name).cloned().unwrap_or(name));
        let mut attributes: Vec<String> = attributes.chain(constants.keys().cloned()).collect();
        attributes.extend(self.of_addresses.iter().map(|name| format!("{name}{AS_WRITTEN}")));
        attributes.retain(|name| self.schema.attributes.contains_key(name));
        attributes
    }

    /// Whether the last record had a field for its text, even an empty one.
    pub fn has_text(&self) -> bool {
        self.has_text
    }

    /// Those about the last document.
    pub fn take_doubts(&mut self) -> Doubts {
        std::mem::take(&mut self.doubts)
    }

    /// `None` unless the last document is mail.
    pub fn mail_origin(&self) -> Option<MailOrigin> {
        self.records.mail_origin()
    }

    fn next_untyped(&mut self) -> Result<Option<Result<Untyped>>> {
        let Some(record) = self.records.next_record().with_context(|| self.location())? else {
            return Ok(None);
        };
        // A bad record must use up its row of the .npy file too, or every later document would get its neighbour's vector.
        let row =
            self.vectors.as_mut().map(npy::Vectors::next_row).transpose().with_context(|| self.location())?;
        Ok(Some(record.and_then(|mut record| {
            for (name, value) in &self.partitions {
                record.entry(name.clone()).or_insert_with(|| value.as_str().into());
            }
            self.find_text(&mut record);
            let text = &self.fields.text;
            // An attachment that can't be read says nothing of its text, which another tool may have supplied.
            let has_column = || self.format != Format::Mail && self.records.columns().contains(text);
            self.has_text =
                !self.fields.ignored.contains(text) && (record.contains_key(text) || has_column());
            // A collection that was made without this attribute still takes mail.
            if self.format == Format::Mail
                && !self.schema.attributes.contains_key(self.fields.attribute_of(BODY_DIGEST))
            {
                record.remove(BODY_DIGEST);
            }
            let mut untyped = self.fields.split_record(record, self.records.is_exact())?;
            if self.format.is_table() {
                untyped.note_exported_cells();
            }
            untyped.with_vector(self.records.take_vector())?.with_vector(row)
        })))
    }

    /// Spark leaves a field out where it is null, so the first record need not show which one holds the texts.
    fn find_text(&mut self, record: &mut Record) {
        let Fields { text, renamed, ignored, .. } = &self.fields;
        self.records.other_text_column().unwrap_or(text).clone_into(&mut self.text_field);
        let is_filled = |name: &String| record.get(name).is_some_and(|it| !it.is_null() && it != "");
        if !self.finds_text || is_filled(text) || ignored.contains(text) || self.records.is_exact() {
            return;
        }
        // An empty text would replace the stored one, so it is filled even once the collection has the attribute.
        let has_empty_text = record.contains_key(text) || self.records.columns().contains(text);
        let is_attribute = |name: &String| {
            let may_be_text =
                self.spelling_of(name).is_kind_proposed || (has_empty_text && record[name].is_string());
            renamed.contains_key(name) || (self.schema.attributes.contains_key(name) && !may_be_text)
        };
        let names = Vec::from_iter(record.keys().filter(|it| is_filled(it) && !is_attribute(it)).cloned());
        let others = table::columns::other_text_columns(&self.fields, &names);
        if let Some((name, value)) = others.first().and_then(|name| record.remove_entry(name)) {
            record.insert(text.clone(), value);
            self.text_field = name;
        }
    }

    fn location(&self) -> String {
        format!("{}, {}", self.source.path.display(), self.records.place())
    }

    fn spelling_of(&self, name: &str) -> &Spelling {
        self.source.spellings.get(name).unwrap_or(&self.spelling)
    }

    fn admit(&mut self, mut untyped: Untyped) -> Result<Document> {
        if !untyped.is_exact
            || (self.format.is_table() && (self.text_field == TEXT_PATH || self.source.has_mostly_paths))
        {
            let column = &self.text_field;
            let text = self.text_files.text(std::mem::take(&mut untyped.text), column, &untyped.id);
            untyped.text = text.with_context(|| column.to_owned())?;
            if let Some((column, cell)) =
                self.records.take_spare_text().filter(|_| untyped.text.trim().is_empty())
            {
                match self.text_files.text(cell.clone(), &column, &untyped.id) {
                    // That file wasn't delivered, but the document may have its text from an earlier volume.
                    Err(_) if !self.text_files.has(&cell, &untyped.id) => self.has_text = false,
                    text => untyped.text = text.context(column)?,
                }
            }
        }
        untyped.keep_digits(&self.schema, || self.records.written_numbers());
        if self.source.provenance != Provenance::UneditedExport {
            self.doubts.untidy_cells = untyped.untidy_cells(&self.schema, |name| self.spelling_of(name));
        }
        let may_be_stored = untyped.is_exact && self.schema.metric == Metric::Cosine;
        let mut document = self.fields.document(untyped, &self.schema, |name| self.spelling_of(name))?;
        if may_be_stored {
            let of_passages = document.passages.iter_mut().map(|passage| &mut passage.vector);
            document.vector.iter_mut().chain(of_passages).for_each(exports::undo_scaling);
        }
        ensure!(document.total_bytes() <= MAX_DOCUMENT_BYTES, "it has over {} MiB", MAX_DOCUMENT_BYTES >> 20);
        // In JSON a control character takes six bytes.
        if document.total_bytes() > MAX_JSON_BYTES / 8 {
            let bytes = serde_json::to_vec(&(&document.text, &document.attributes))?.len();
            ensure!(bytes <= MAX_JSON_BYTES, "it has over {} MiB as JSON", MAX_JSON_BYTES >> 20);
        }
        // A copy, since admission scales the vector, and the node will do that again.
        self.schema.validate_document(document.clone())?;
        self.note_doubts(&document);
        Ok(document)
    }

    fn note_doubts(&mut self, document: &Document) {
        let exported = self.records.as_exported();
        if exported.is_some() || self.records.is_exact() {
            let has = |name: &str| document.attributes.contains_key(name);
            let is_bare = |name: &&String| has(name) && !has(&format!("{name}{AS_WRITTEN}"));
            self.doubts.bare_addresses = self.of_addresses.iter().filter(is_bare).cloned().collect();
        }
        self.doubts.has_text_of_other_column = self.records.other_text_column().is_some();
        self.doubts.as_exported = exported.and_then(|mut record| {
            record.remove(&self.fields.vector);
            let mut untyped = self.fields.split_record(record, true).ok()?;
            untyped.note_exported_cells();
            let is_from_file = self.text_field == "text"
                && looks_like_path(&untyped.text)
                && !looks_like_path(&document.text);
            let is_exported_column = self.fields.text == "text";
            let text_column = if is_exported_column { &self.text_field } else { &self.fields.text };
            untyped.beside(document, &self.schema, is_exported_column && !is_from_file, text_column)
        });
    }

    /// Says where the last record was.
    pub fn bad_record(&self, id: Option<String>, reason: String) -> BadRecord {
        let file = self.source.path.display().to_string();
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
    let (records, fields): (Box<dyn Records>, _) = match format {
        Format::Mail => {
            let messages = mail::Messages::open(path, options)?;
            return Ok((Box::new(messages), fields));
        }
        Format::Csv | Format::Dat => {
            let (rows, fields) = table::Rows::open(source, options, schema)?;
            return Ok((Box::new(rows), fields));
        }
        Format::Jsonl => (Box::new(jsonl::Lines::open(path, options)?), fields),
        Format::Parquet => {
            let (rows, mut fields) = parquet::Rows::open(path, fields)?;
            if rows.is_exact() {
                exports::restore_names(&mut fields, &options.fields, &rows.columns(), schema);
            }
            (Box::new(rows), fields)
        }
    };
    let names = match format {
        Format::Jsonl => jsonl::first_names(path, options)?,
        _ => records.columns(),
    };
    Ok((records, table::columns::resolve_id_and_text(fields, &names, schema)))
}
