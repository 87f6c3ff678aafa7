//! Reads the ids and texts of an export exactly as they were written. An import would tidy them up.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;
use tideline_api::HitBody;
use walkdir::WalkDir;

use super::dat::as_written;
use super::formulas::{unescape_formula, without_first_guard};
use crate::Format;
use crate::load_file::{QUOTE, SEPARATOR, TEXT_PATH};

/// One document of an export.
pub struct ExportedRow {
    id: String,
    format: Format,
    text: Option<String>,
    /// Where a load file has the text, relative to its own folder.
    pub text_file: Option<PathBuf>,
}

impl ExportedRow {
    pub fn has_id(&self, id: &str) -> bool {
        match self.format {
            Format::Dat => self.id == as_written(id),
            _ => self.readings(&self.id).iter().any(|it| it == id),
        }
    }

    /// Fails unless `check` accepts a reading of the text.
    pub fn check_text(&self, check: impl Fn(Option<&str>) -> Result<()>) -> Result<()> {
        let Some([one, other]) = self.text.as_deref().map(|it| self.readings(it)) else { return check(None) };
        check(Some(&one)).or_else(|_| check(Some(&other)))
    }

    /// A CSV file doesn't say which release has guarded its cells.
    fn readings<'a>(&self, cell: &'a str) -> [Cow<'a, str>; 2] {
        match self.format {
            Format::Csv => [unescape_formula(cell), without_first_guard(cell).into()],
            _ => [cell.into(), cell.into()],
        }
    }

    fn new(format: Format, id: Option<String>, text: Option<String>) -> Result<Self> {
        Ok(Self { id: id.context("a row has no id")?, format, text, text_file: None })
    }
}

type Rows<'a> = Box<dyn Iterator<Item = Result<ExportedRow>> + 'a>;

pub fn read_export(path: &Path) -> Result<Rows<'_>> {
    let file = File::open(path)?;
    match Format::of(path)? {
        Format::Csv => csv_rows(file),
        Format::Dat => load_file_rows(file, path.parent().unwrap_or(Path::new("."))),
        Format::Parquet => parquet_rows(file),
        Format::Jsonl => Ok(Box::new(BufReader::new(file).lines().map(|line| {
            let hit: HitBody = serde_json::from_str(&line?)?;
            ExportedRow::new(Format::Jsonl, Some(hit.id.to_string()), hit.text)
        }))),
        Format::Mail => bail!("mail is never exported"),
    }
}

fn csv_rows(file: File) -> Result<Rows<'static>> {
    let mut reader = csv::Reader::from_reader(file);
    let heading = reader.headers()?;
    let columns = ["id", "text"].map(|name| heading.iter().position(|column| column == name));
    Ok(Box::new(reader.into_records().map(move |record| {
        let record = record?;
        let [id, text] = columns.map(|column| record.get(column?).map(str::to_owned));
        ExportedRow::new(Format::Csv, id, text)
    })))
}

fn parquet_rows(file: File) -> Result<Rows<'static>> {
    Ok(Box::new(SerializedFileReader::new(file)?.into_iter().map(|row| {
        let row = row?;
        let [id, text] =
            ["id", "text"].map(|name| match row.get_column_iter().find(|column| column.0 == name) {
                Some((_, Field::Str(text))) => Some(text.clone()),
                _ => None,
            });
        ExportedRow::new(Format::Parquet, id, text)
    })))
}

fn load_file_rows(file: File, folder: &Path) -> Result<Rows<'_>> {
    let unquoted = |field: &str| Some(field.strip_prefix(QUOTE)?.strip_suffix(QUOTE)?.to_owned());
    let mut lines = BufReader::new(file).lines();
    let heading = lines.next().context("it is empty")??;
    let heading = heading.trim_start_matches('\u{feff}').split(SEPARATOR).map(unquoted);
    let columns =
        ["id", TEXT_PATH].map(|name| heading.clone().position(|column| column.as_deref() == Some(name)));
    Ok(Box::new(lines.map(move |line| {
        let line = line?;
        let [id, path] = columns.map(|column| line.split(SEPARATOR).nth(column?).and_then(unquoted));
        let path = path.map(|path| path.replace('\\', "/"));
        let text = path.as_ref().map(|path| read_text(folder, path).context(path.clone())).transpose()?;
        Ok(ExportedRow { text_file: path.map(PathBuf::from), ..ExportedRow::new(Format::Dat, id, text)? })
    })))
}

/// Fails if the folders with the `text_files` of an export's rows have a text that is not among those. Hidden files
/// don't count, since copying a folder may add some.
pub fn refuse_other_texts(export: &Path, text_files: &BTreeSet<PathBuf>) -> Result<()> {
    let base = export.parent().unwrap_or(Path::new("."));
    let folders = BTreeSet::from_iter(text_files.iter().filter_map(|file| file.iter().next()));
    for entry in folders.into_iter().flat_map(|folder| WalkDir::new(base.join(folder)).follow_links(true)) {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        ensure!(
            name.starts_with('.')
                || !name.ends_with(".txt")
                || text_files.contains(entry.path().strip_prefix(base)?),
            "{} is the text of no document in the signed list",
            entry.path().display()
        );
    }
    Ok(())
}

fn read_text(folder: &Path, path: &str) -> Result<String> {
    ensure!(
        Path::new(path).components().all(|it| matches!(it, Component::Normal(_))),
        "it is outside the export"
    );
    let text = std::fs::read_to_string(folder.join(path))?;
    Ok(text.strip_prefix('\u{feff}').context("it has lost its byte order mark")?.to_owned())
}
