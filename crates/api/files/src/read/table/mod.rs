//! Reads tables of text, such as Concordance DAT and CSV files. An empty cell means that the attribute has no
//! value. See journal/forms-of-tables.md.

pub mod columns;
mod header;
mod rows;

use std::fs::File;
use std::io::{BufReader, Chain, Cursor, Read, Seek};

use anyhow::{Context, Result, ensure};
pub use header::Form;
use serde_json::Value;
use tideline_model::Schema;

use self::rows::Splitter;
use super::cells::lists::Backslashes;
use super::cells::names::{normalized, squashed};
use super::cells::numbers::{self, Number};
use super::cells::{Spelling, boolean_word, is_placeholder, trimmed};
use super::exports::{Guards, Provenance};
use super::text_files::looks_like_path;
use super::{Fields, Options, Record, Records, Source, exports, text};
use crate::load_file::{LIST_SEPARATOR, TEXT_PATH};
use crate::write::unescape_formula;

/// The header is looked for within this many bytes.
const SAMPLE_BYTES: u64 = 1 << 20;
/// What a spreadsheet has in the place of an id in its row of sums, as [`squashed`] spells it.
const SUM_LABELS: [&str; 5] = ["total", "totals", "grandtotal", "subtotal", "sum"];

/// How the cell begins that Relativity writes in the place of a long text.
const LONG_TEXT_MARK: &str = "#KCURA";

type Decoded = BufReader<Chain<Cursor<Vec<u8>>, Box<dyn Read + Send>>>;

pub struct Rows {
    splitter: Splitter<Decoded>,
    header: Vec<String>,
    /// A name for each cell of a row. One that the header leaves blank is `column_N`.
    columns: Vec<String>,
    /// How many cells a row has. It is known once the first one has been read.
    width: Option<usize>,
    id_column: String,
    /// Whether the user has said which line is the header, or that none is.
    is_header_named: bool,
    /// Whether its cells are written as `export` writes them.
    is_export: bool,
    is_unedited: bool,
    may_be_export: bool,
    /// The cells of the last row as they stand, if it is not known whether the table is an export.
    last_cells: Vec<String>,
    /// Those of a file that began as a CSV export. Its cells keep them in a spreadsheet.
    guards: Option<Guards>,
    text_column: String,
    /// The columns that supply the text of a row whose own cell for it is empty.
    other_text_columns: Vec<String>,
    /// The one of those that did so for the last row.
    last_text_column: Option<String>,
    /// The next of those that has a cell in the last row, and that cell, if the row's text is in a file.
    spare_text: Option<(String, String)>,
    last_id: Option<String>,
    /// A second handle to the file that is being read. It shares the position, which shows the progress.
    file: File,
    total_bytes: u64,
}

impl Rows {
    pub fn open(source: &Source, options: &Options, schema: &Schema) -> Result<(Self, Fields)> {
        let file = File::open(&source.path)?;
        let (mut splitter, is_export, guards) = begin(file.try_clone()?, options, source.provenance)?;
        let header = match options.columns.is_empty() {
            true => splitter.next_row()?.context("it is empty")?.context("its header")?,
            false => options.columns.clone(),
        };
        text::check_is_decoded(&header.concat(), "--encoding")?;
        splitter.width = header.len();
        let columns: Vec<String> = header.iter().zip(1..).map(column_name).collect();
        let is_csv = !splitter.dialect.is_load_file();
        let is_saved_anew =
            !is_export && is_csv && exports::is_saved_anew(&columns, source.provenance, options, schema)?;
        let mut fields = columns::resolve(&options.fields, &columns, schema)?;
        let is_text_named = options.fields.text != "text";
        // A load file that was exported without texts shows only by the exact names of its attributes.
        let may_have_new_texts = source.provenance != Provenance::UneditedExport
            && !options.has_no_text
            && !schema.attributes.is_empty()
            && fields.text != normalized(&fields.text);
        let is_attribute = (is_export && !may_have_new_texts) || schema.attributes.contains_key(&fields.text);
        if is_attribute && !is_text_named && fields.text != TEXT_PATH {
            fields.text.clone_from(&options.fields.text);
        }
        let is_users_own = source.provenance == Provenance::Own;
        let is_ranked = !is_users_own && exports::is_ranked_table(&columns);
        if is_export {
            exports::restore_names(&mut fields, &options.fields, &columns, schema);
        } else if is_saved_anew {
            // Its other columns may have been added, and are read as in any table.
            let is_own = |it: &&String| {
                ["rank", "id", "score", "score_bits"].contains(&it.as_str()) || it.starts_with("attributes.")
            };
            let own = Vec::from_iter(columns.iter().filter(is_own).cloned());
            exports::restore_names(&mut fields, &options.fields, &own, schema);
        }
        ensure!(
            options.has_no_text || columns::has_text_column(&fields, &columns),
            "it has no column of texts, only {}; name one in --text-field, or give --no-text",
            columns.join(", ")
        );
        let may_be_export = !is_export && !is_users_own && fits_an_export(&columns, &options.spelling);
        let has_one_text = is_text_named || is_export || is_saved_anew || !columns.contains(&fields.text);
        // An export ends with its texts, so the columns before those are attributes.
        let is_edited = may_be_export && source.provenance == Provenance::Edited && fields.text == "text";
        let sought = Vec::from_iter(columns.iter().skip_while(|it| is_edited && *it != "text").cloned());
        let rows = Self {
            is_export,
            is_unedited: source.provenance == Provenance::UneditedExport,
            may_be_export,
            last_cells: Vec::new(),
            guards: (is_csv && (is_ranked || is_export || is_saved_anew)).then_some(guards),
            splitter,
            header,
            width: None,
            id_column: fields.id.clone(),
            is_header_named: options.form.header_line.is_some() || !options.columns.is_empty(),
            text_column: fields.text.clone(),
            other_text_columns: if has_one_text {
                vec![]
            } else {
                columns::other_text_columns(&fields, &sought)
            },
            columns,
            last_text_column: None,
            spare_text: None,
            last_id: None,
            total_bytes: file.metadata()?.len(),
            file,
        };
        Ok((rows, fields))
    }

    /// Rows may have more or fewer empty cells at their end than the header, but all must have as many. One
    /// more in a single row may come from a separator within a value, which shifts the cells after it.
    fn check_width(&mut self, cells: &[String]) -> Result<()> {
        let named = self.header.iter().rposition(|name| !is_blank(name)).map_or(0, |last| last + 1);
        let fits = cells.len() >= named && cells.iter().skip(self.columns.len()).all(|cell| is_blank(cell));
        if fits
            && (cells.len() <= self.columns.len() || cells.len() == *self.width.get_or_insert(cells.len()))
        {
            self.width.get_or_insert(cells.len());
            return Ok(());
        }
        let Splitter { first_line, last_line, .. } = self.splitter;
        let end =
            if last_line > first_line { format!("; it runs on to line {last_line}") } else { String::new() };
        anyhow::bail!("it has {} fields, but there are {} columns{end}", cells.len(), self.columns.len())
    }

    /// A row may have cells that spell the names of columns, but then it has an id of its own where the id belongs.
    fn is_other_header(&self, cells: &[String]) -> bool {
        let has = |column: &String| cells.iter().any(|cell| cell.eq_ignore_ascii_case(column));
        let id = self.columns.iter().zip(cells).find(|it| *it.0 == self.id_column).map_or("", |it| it.1);
        let named = || self.columns.iter().filter(|column| has(column)).count();
        if !has(&self.id_column) || named() < 2 {
            return false;
        }
        self.columns.iter().any(|column| column.eq_ignore_ascii_case(id))
            || cells.len() != self.width.unwrap_or(self.columns.len())
            || (named() * 2 > self.columns.len() && !self.is_header_named)
    }

    fn record(&mut self, mut cells: Vec<String>) -> Result<Record> {
        self.check_width(&cells)?;
        if self.may_be_export {
            self.last_cells.clone_from(&cells);
        }
        let exact = if self.is_export { &mut cells } else { &mut self.last_cells };
        for (place, whole) in self.splitter.padded.drain(..) {
            if let Some(cell) = exact.get_mut(place) {
                *cell = whole;
            }
        }
        if let Some(guards) = self.guards {
            cells = cells.iter().map(|cell| guards.take_off(cell)).collect::<Result<_>>()?;
        }
        // pandas and R write each row's number into a first column that has no name.
        if is_blank(&self.header[0]) && numbers::is_digits(&cells[0]) {
            cells[0].clear();
        }
        let filled = self
            .columns
            .iter()
            .zip(cells)
            .filter(|(_, cell)| !cell.is_empty() && (self.is_export || !is_blank(cell)));
        let mut record: Record = filled.map(|(column, cell)| (column.clone(), Value::String(cell))).collect();
        self.last_id = record.get(&self.id_column).and_then(Value::as_str).map(|id| trimmed(id).to_owned());
        if let Some(id) = self.last_id.as_ref().filter(|_| !self.is_unedited) {
            let is_rounded = id.contains("E+") && numbers::readings(id).contains(&Some(Number::Rounded));
            ensure!(!is_rounded, "a spreadsheet has dropped digits of its id {id:?}");
        }
        if self.is_export {
            return Ok(record);
        }
        let own = record.get(&self.text_column).and_then(Value::as_str);
        let is_withheld = own.is_some_and(|cell| cell.starts_with(LONG_TEXT_MARK));
        // Beside a column of texts, one that is named `Text` may only say whether there is any.
        let lacks_text = is_withheld || own.is_none_or(|cell| boolean_word(cell).is_some());
        let mut others = self.other_text_columns.iter().filter(|_| lacks_text);
        self.last_text_column = others.find(|column| record.contains_key(*column)).cloned();
        if let Some(text) = self.last_text_column.as_ref().and_then(|column| record.remove(column)) {
            record.insert(self.text_column.clone(), text);
        }
        let cell = |column: &String| record.get(column)?.as_str().filter(|it| boolean_word(it).is_none());
        let is_in_file = cell(&self.text_column).is_some_and(looks_like_path);
        let mut spares = self.other_text_columns.iter().filter(|_| is_in_file);
        let is_text = |it: &&str| !it.starts_with(LONG_TEXT_MARK) && !is_placeholder(trimmed(it));
        self.spare_text =
            spares.find_map(|column| Some((column.clone(), cell(column).filter(is_text)?.to_owned())));
        ensure!(
            !is_withheld || self.last_text_column.is_some(),
            "Relativity left its text out; export the texts as files"
        );
        if let Some(id) = &self.last_id {
            let is_sum =
                !record.contains_key(&self.text_column) && SUM_LABELS.contains(&squashed(id).as_str());
            ensure!(
                !is_sum,
                "{id:?} seems to begin a row of sums; delete it, or set it aside with --rejects"
            );
        }
        Ok(record)
    }
}

/// Opens the file at its header, or at its first row if it has none. Also says whether it is an export, and which guards it would have.
fn begin(file: File, options: &Options, provenance: Provenance) -> Result<(Splitter<Decoded>, bool, Guards)> {
    let mut decoded = text::stream(file, options.encoding.as_deref())?;
    let mut sample = Vec::new();
    decoded.by_ref().take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let start = header::find(&sample, options)?;
    let (is_export, guards) = (exports::is_export(&sample, provenance), Guards::of(&sample, provenance));
    sample.drain(..start.bytes_before);
    let input = BufReader::with_capacity(64 << 10, Cursor::new(sample).chain(decoded));
    Ok((Splitter::new(input, start.dialect, start.lines_before as u64), is_export, guards))
}

fn column_name((cell, number): (&String, u32)) -> String {
    match normalized(cell).is_empty() {
        true => format!("column_{number}"),
        false => trimmed(cell).to_owned(),
    }
}

fn fits_an_export(columns: &[String], spelling: &Spelling) -> bool {
    spelling.list_separator.is_none_or(|it| it == LIST_SEPARATOR)
        && spelling.backslashes != Some(Backslashes::Escapes)
        && exports::may_be_export(columns)
}

/// DOS ended a file with the byte 0x1a.
fn is_blank(cell: &str) -> bool {
    matches!(trimmed(cell), "" | "\x1a")
}

impl Records for Rows {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        self.last_id = None;
        loop {
            let Some(row) = self.splitter.next_row()? else { return Ok(None) };
            // Files that were joined have the header again, perhaps after a byte order mark.
            let is_header = |cells: &[String]| {
                cells.iter().map(|it| trimmed(it)).eq(self.header.iter().map(|it| trimmed(it)))
            };
            match row {
                Ok(cells) if cells.iter().all(|cell| is_blank(cell)) || is_header(&cells) => {}
                Ok(cells) if !self.is_export && self.is_other_header(&cells) => {
                    anyhow::bail!(
                        "it seems to be a header with other columns; import joined files one by one, or give --header-line if it is a row"
                    )
                }
                row => return Ok(Some(row.and_then(|cells| self.record(cells)))),
            }
        }
    }

    fn columns(&self) -> Vec<String> {
        self.columns.clone()
    }

    fn other_text_column(&self) -> Option<&str> {
        self.last_text_column.as_deref()
    }

    fn take_spare_text(&mut self) -> Option<(String, String)> {
        self.spare_text.take()
    }

    fn is_exact(&self) -> bool {
        self.is_export
    }

    fn as_exported(&self) -> Option<Record> {
        let is_guarded = !self.splitter.dialect.is_load_file();
        let value = |cell: &str| if is_guarded { unescape_formula(cell).into() } else { cell.into() };
        // An export ends with its texts, so any later column was added.
        let width =
            self.columns.iter().position(|it| *it == self.text_column).map_or(usize::MAX, |last| last + 1);
        let filled =
            self.columns.iter().zip(&self.last_cells).take(width).filter(|(_, cell)| !cell.is_empty());
        self.may_be_export.then(|| filled.map(|(column, cell)| (column.clone(), value(cell))).collect())
    }

    fn separator(&self) -> Option<char> {
        Some(self.splitter.dialect.separator)
    }

    fn last_id(&self) -> Option<String> {
        self.last_id.clone()
    }

    fn place(&self) -> String {
        format!("line {}", self.splitter.first_line)
    }

    fn fraction_read(&self) -> f64 {
        (&self.file).stream_position().unwrap_or(0) as f64 / self.total_bytes.max(1) as f64
    }
}
