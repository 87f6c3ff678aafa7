//! Reads Concordance DAT and CSV files. An empty cell means that the attribute has no value.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::Value;
use tideline_api::MAX_BODY_BYTES;
use tideline_model::Schema;

use super::text_files::TextFiles;
use super::{Fields, Options, Record, Records, text};
use crate::Format;
use crate::load_file::{NEWLINE, QUOTE, SEPARATOR, TEXT_PATH};

/// What review tools call the columns, as [`normalized`] spells them. The first that a file has is taken.
const ID_COLUMNS: [&str; 8] =
    ["id", "control_number", "docid", "doc_id", "begbates", "beg_bates", "bates_begin", "begdoc"];
const TEXT_COLUMNS: [&str; 8] =
    ["text", TEXT_PATH, "textpath", "text_link", "textlink", "extracted_text", "fulltext", "ocrpath"];

/// The file's characters as UTF-8.
type Decoded = Box<dyn Read + Send>;

enum Table {
    Csv(Box<csv::Reader<Recorded>>),
    Dat { lines: BufReader<Decoded>, lines_read: u64 },
}

/// Keeps the bytes that the CSV library reads. The library accepts any misuse of quotes, so each row is checked
/// as it was written.
struct Recorded {
    decoded: Decoded,
    unchecked: VecDeque<u8>,
}

impl Read for Recorded {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        if self.unchecked.len() >= MAX_BODY_BYTES {
            return Err(std::io::Error::other("it is longer than a write may be; is a quote not closed?"));
        }
        let length = self.decoded.read(buffer)?;
        self.unchecked.extend(&buffer[..length]);
        Ok(length)
    }
}

pub struct Rows {
    table: Table,
    /// Where the last row began.
    line: u64,
    columns: Vec<String>,
    id_column: String,
    last_id: Option<String>,
    text_column: String,
    text_files: TextFiles,
    /// A second handle to the file that is being read. It shares the position, which shows the progress.
    file: File,
    total_bytes: u64,
}

impl Rows {
    pub fn open(path: &Path, format: Format, options: &Options, schema: &Schema) -> Result<(Self, Fields)> {
        let file = File::open(path)?;
        let decoded = text::stream(file.try_clone()?, options.encoding.as_deref())?;
        let table = match format {
            Format::Dat => Table::Dat { lines: BufReader::new(decoded), lines_read: 0 },
            _ => {
                let bytes = Recorded { decoded, unchecked: VecDeque::new() };
                Table::Csv(
                    csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(bytes).into(),
                )
            }
        };
        let mut rows = Self {
            table,
            line: 0,
            columns: options.columns.clone(),
            id_column: String::new(),
            last_id: None,
            text_column: String::new(),
            text_files: TextFiles::beside(path, options.text_root.as_deref(), options.encoding.clone())?,
            total_bytes: file.metadata()?.len(),
            file,
        };
        if rows.columns.is_empty() {
            rows.columns = rows.next_row()?.context("it is empty")?.context("its header")?;
        }
        text::check_is_decoded(&rows.columns.concat())?;
        let fields = resolve_columns(&options.fields, &rows.columns, schema)?;
        ensure!(
            options.has_no_text || has_text_column(&fields, &rows.columns),
            "it has no column of texts, only {}; name one in --text-field, or give --no-text",
            rows.columns.join(", ")
        );
        rows.id_column = fields.id.clone();
        rows.text_column = fields.text.clone();
        Ok((rows, fields))
    }

    fn next_row(&mut self) -> Result<Option<Result<Vec<String>>>> {
        match &mut self.table {
            Table::Csv(csv) => {
                let mut row = csv::ByteRecord::new();
                let start = csv.position().clone();
                self.line = start.line();
                let is_read = csv.read_byte_record(&mut row)?;
                let length = (csv.position().byte() - start.byte()) as usize;
                let written: Vec<u8> = csv.get_mut().unchecked.drain(..length).collect();
                let blank = written.iter().take_while(|byte| b"\r\n".contains(byte)).count();
                self.line += written[..blank].iter().filter(|&&byte| byte == b'\n').count() as u64;
                if let Err(fault) = check_quotes(&written[blank..]) {
                    // If the quote has run on into later lines, nobody can tell where the next row begins.
                    let has_run_on = written.trim_ascii().contains(&b'\n');
                    return if has_run_on { Err(fault) } else { Ok(Some(Err(fault))) };
                }
                Ok(is_read.then(|| row.iter().map(|cell| Ok(utf8(cell)?.to_owned())).collect()))
            }
            Table::Dat { lines, lines_read } => {
                let mut row = Vec::new();
                while row.trim_ascii().is_empty() || ends_within_quotes(&row) {
                    if row.trim_ascii().is_empty() {
                        row.clear();
                        self.line = *lines_read + 1;
                    }
                    *lines_read += 1;
                    if lines.by_ref().take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut row)? == 0 {
                        return Ok((!row.is_empty()).then(|| Err(anyhow!("its last {QUOTE} is missing"))));
                    }
                    ensure!(row.len() < MAX_BODY_BYTES, "it is longer than a write may be");
                }
                Ok(Some(utf8(row.trim_ascii_end()).and_then(dat_cells)))
            }
        }
    }

    /// Where the last row of a DAT file ended, if that is a later line. It may then have swallowed another row.
    fn last_line(&self) -> Option<u64> {
        match self.table {
            Table::Dat { lines_read, .. } if lines_read > self.line => Some(lines_read),
            _ => None,
        }
    }

    fn record(&mut self, cells: Vec<String>) -> Result<Record> {
        let expected = self.columns.len();
        ensure!(
            cells.len() == expected,
            "it has {} fields, but there are {expected} columns{}",
            cells.len(),
            self.last_line().map(|line| format!("; it runs on to line {line}")).unwrap_or_default()
        );
        let id_place = self.columns.iter().position(|column| *column == self.id_column);
        self.last_id = id_place.map(|place| cells[place].clone()).filter(|id| !id.is_empty());
        let mut record = Record::new();
        for (column, mut cell) in self.columns.iter().zip(cells).filter(|(_, cell)| !cell.is_empty()) {
            let is_path_column = || ["path", "link"].iter().any(|end| normalized(column).ends_with(end));
            if *column == self.text_column && (is_path_column() || TextFiles::is_named_by(&cell)) {
                cell = self.text_files.read(&cell).with_context(|| format!("{column}: {cell}"))?;
            }
            record.insert(column.clone(), Value::String(cell));
        }
        Ok(record)
    }
}

impl Records for Rows {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        self.last_id = None;
        Ok(self.next_row()?.map(|cells| self.record(cells?)))
    }

    fn columns(&self) -> Vec<String> {
        self.columns.clone()
    }

    fn last_id(&self) -> Option<String> {
        self.last_id.clone()
    }

    fn place(&self) -> String {
        format!("line {}", self.line)
    }

    fn fraction_read(&self) -> f64 {
        (&self.file).stream_position().unwrap_or(0) as f64 / self.total_bytes.max(1) as f64
    }
}

fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().context("it is not UTF-8; if the whole file isn't, name its --encoding")
}

/// A field that begins with a quote must end with one, and every quote between them must be doubled.
fn check_quotes(row: &[u8]) -> Result<()> {
    let mut bytes = row.iter().copied().peekable();
    while bytes.peek().is_some() {
        if bytes.next_if_eq(&b'"').is_some() {
            loop {
                ensure!(bytes.any(|byte| byte == b'"'), "a field's quotes are not closed");
                if bytes.next_if_eq(&b'"').is_none() {
                    break;
                }
            }
            while bytes.next_if_eq(&b' ').is_some() {}
            if bytes.peek().is_some_and(|byte| !b",\r\n".contains(byte)) {
                bail!("a field's quotes are not closed, or a quote within it is not doubled");
            }
        }
        bytes.find(|&byte| byte == b',');
    }
    Ok(())
}

/// Some tools leave real line breaks within a quoted field.
fn ends_within_quotes(row: &[u8]) -> bool {
    let mut buffer = [0; 4];
    let quote = QUOTE.encode_utf8(&mut buffer).as_bytes();
    let last = row.trim_ascii_end().rsplit(|&byte| byte == SEPARATOR as u8).next().unwrap_or_default();
    last.strip_prefix(quote).is_some_and(|rest| !rest.ends_with(quote))
}

fn dat_cells(row: &str) -> Result<Vec<String>> {
    let unquote = |field: &str| match field.strip_prefix(QUOTE) {
        Some(rest) => {
            Ok(rest.strip_suffix(QUOTE).context("a field's quotes are not closed")?.replace(NEWLINE, "\n"))
        }
        None => Ok(field.replace(NEWLINE, "\n")),
    };
    row.split(SEPARATOR).map(unquote).collect()
}

/// A column's name in lower case, with `_` for all that is neither a letter nor a digit.
fn normalized(name: &str) -> String {
    let words = name.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_").to_lowercase()
}

/// Whether two names differ only in case and punctuation, as `FullText` and `Full Text` do.
fn is_alike(one: &str, other: &str) -> bool {
    normalized(one).replace('_', "") == normalized(other).replace('_', "")
}

/// A column of texts that the user ignores counts too, since the documents are then empty on purpose.
fn has_text_column(fields: &Fields, columns: &[String]) -> bool {
    let is_usual = |column: &String| TEXT_COLUMNS.iter().any(|name| is_alike(name, column));
    columns.contains(&fields.text) || fields.ignored.iter().any(is_usual)
}

/// Finds the column for each field. One whose [`normalized`] name is equal comes before one that is only alike.
fn resolve_columns(fields: &Fields, columns: &[String], schema: &Schema) -> Result<Fields> {
    let mut seen = BTreeSet::new();
    for column in columns {
        ensure!(
            seen.insert(normalized(column)),
            "two columns are named {column:?}; if it has no header, give --columns"
        );
    }
    let equal = |name: &str| columns.iter().find(|column| normalized(column) == normalized(name)).cloned();
    let find = |name: &str| equal(name).or_else(|| columns.iter().find(|it| is_alike(it, name)).cloned());
    let ignored: Vec<String> = fields.ignored.iter().filter_map(|name| find(name)).collect();
    let choose = |given: &str, usual: &[&str]| {
        let names = if usual.first() == Some(&given) { usual } else { &[given] };
        let found = names.iter().filter_map(|name| equal(name));
        found.chain(names.iter().filter_map(|name| find(name))).find(|column| !ignored.contains(column))
    };
    let missing = |name: &str| format!("it has no column {name:?}, only {}", columns.join(", "));
    let id = choose(&fields.id, &ID_COLUMNS);
    let id = id.with_context(|| format!("{}; name the id's in --id-field", missing(&fields.id)))?;
    let text = choose(&fields.text, &TEXT_COLUMNS);
    ensure!(text.is_some() || fields.text == TEXT_COLUMNS[0], missing(&fields.text));
    for name in fields.renamed.keys() {
        find(name).with_context(|| missing(name))?;
    }
    let attribute_of = |column: &String| {
        let given =
            fields.renamed.iter().find(|(name, _)| find(name).as_ref() == Some(column)).map(|(_, new)| new);
        let names = || schema.attributes.keys();
        let known = || {
            let equal = names().find(|name| normalized(name) == normalized(column));
            equal.or_else(|| names().find(|name| find(name).as_ref() == Some(column)))
        };
        (column.clone(), given.or_else(known).cloned().unwrap_or_else(|| normalized(column)))
    };
    Ok(Fields {
        id,
        text: text.unwrap_or_else(|| fields.text.clone()),
        vector: find(&fields.vector).unwrap_or_else(|| fields.vector.clone()),
        ignored,
        renamed: columns.iter().map(attribute_of).collect(),
        constants: fields.constants.clone(),
    })
}
