mod csv;
mod dat;
mod formulas;
mod parquet;
mod parquet_vectors;
mod read_back;

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
pub use csv::SafeCsv;
pub(crate) use formulas::{unescape_formula, without_first_guard};
pub use read_back::{ExportedRow, read_export, refuse_other_texts};
use tideline_api::{Attribute, HitBody, Vector};
use tideline_model::AttributeKind;

use crate::Format;
use crate::load_file::{LIST_SEPARATOR, TEXT_PATH, join_list};

const FIXED_COLUMNS: [&str; 4] = ["rank", "id", "score", "text"];
const VECTOR_COLUMNS: [&str; 2] = ["vector", "passages"];

/// What a table has after `rank`, `id` and `score`.
#[derive(Clone, Debug)]
pub struct Columns {
    pub attributes: Vec<(String, AttributeKind)>,
    pub text: bool,
    /// Whether each hit has its vector or its passages.
    pub vectors: bool,
    /// Whether the hits have scores. If not, a load file has no `rank` and no `score`.
    pub is_ranked: bool,
    /// Whether a load file may change the values that it can't hold.
    pub may_change: bool,
}

/// Writes the hits of a search to a file, page by page.
pub struct Writer {
    table: Table,
    columns: Columns,
    rows: u64,
    like_lists: BTreeMap<String, AttributeKind>,
}

enum Table {
    Csv(Box<SafeCsv<File>>),
    Dat(dat::Table),
    Jsonl(BufWriter<File>),
    Parquet(Box<parquet::Table>),
}

/// One value of a table. Only `Text` and `List` can come from a document's author.
#[derive(Clone, Copy)]
enum Cell<'a> {
    Empty,
    Text(&'a str),
    List(&'a [String]),
    Integer(i64),
    Boolean(bool),
    Score(f64),
}

impl fmt::Display for Cell<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cell::Empty => Ok(()),
            Cell::Text(text) => text.fmt(f),
            Cell::List(words) => join_list(words).fmt(f),
            Cell::Integer(number) => number.fmt(f),
            Cell::Boolean(flag) => flag.fmt(f),
            Cell::Score(score) => score.fmt(f),
        }
    }
}

impl Writer {
    /// Writes to `file` in the format that `name` ends in.
    pub fn new(file: File, name: &Path, columns: Columns) -> Result<Self> {
        let format = Format::of(name).with_context(|| name.display().to_string())?;
        ensure!(!(columns.vectors && format.is_table()), "only .jsonl and .parquet files can hold vectors");
        let table = match format {
            Format::Csv => Table::Csv(Box::new(SafeCsv::for_export(file, &columns.names())?)),
            Format::Dat => Table::Dat(dat::Table::new(file, name, &columns)?),
            Format::Mail => {
                bail!("{}: mail can't be exported; use .dat, .csv, .jsonl or .parquet", name.display())
            }
            Format::Jsonl => Table::Jsonl(BufWriter::new(file)),
            Format::Parquet => Table::Parquet(Box::new(parquet::Table::new(file, &columns)?)),
        };
        Ok(Self { table, columns, rows: 0, like_lists: BTreeMap::new() })
    }

    pub fn append(&mut self, hits: &[HitBody]) -> Result<()> {
        let mut rows = hits.iter().zip(self.rows + 1..).map(|(hit, rank)| self.columns.cells(rank, hit));
        match &mut self.table {
            Table::Csv(csv) => rows.try_for_each(|row| csv.cells(&row))?,
            Table::Dat(table) => rows.try_for_each(|row| table.append(&row))?,
            Table::Parquet(table) => {
                table.append(&rows.collect::<Vec<_>>(), self.columns.vectors.then_some(hits))?
            }
            Table::Jsonl(file) => hits.iter().try_for_each(|hit| {
                serde_json::to_writer(&mut *file, &self.columns.narrowed(hit))?;
                file.write_all(b"\n")
            })?,
        }
        self.rows += hits.len() as u64;
        if matches!(self.table, Table::Csv(_) | Table::Dat(_)) {
            let is_like_list = |hit: &HitBody, name| {
                let value = hit.attributes.as_ref().and_then(|all| all.get(name));
                matches!(value, Some(Attribute::Keyword(word)) if word.contains(LIST_SEPARATOR))
            };
            let found = self
                .columns
                .attributes
                .iter()
                .filter(|(name, _)| hits.iter().any(|hit| is_like_list(hit, name)));
            self.like_lists.extend(found.cloned());
        }
        Ok(())
    }

    /// The attributes that are no lists, although a cell of theirs has the same bytes as one of a list.
    pub fn like_lists(&self) -> &BTreeMap<String, AttributeKind> {
        &self.like_lists
    }

    /// Returns once all of it is on the disk.
    pub fn finish(self) -> Result<()> {
        self.close()?.persist()
    }

    /// Like [`Self::finish`], but a load file's texts keep their temporary name for now.
    pub fn close(mut self) -> Result<Written> {
        let texts = if let Table::Dat(table) = &mut self.table { table.texts.take() } else { None };
        let file = match self.table {
            Table::Csv(csv) => csv.finish()?,
            Table::Dat(table) => table.finish()?,
            Table::Jsonl(file) => file.into_inner()?,
            Table::Parquet(table) => table.finish()?,
        };
        file.sync_all()?;
        Ok(Written(texts))
    }
}

/// A finished file. The folder of its texts, if it has one, is deleted unless this is persisted.
pub struct Written(Option<dat::Texts>);

impl Written {
    pub fn persist(self) -> Result<()> {
        self.0.map_or(Ok(()), dat::Texts::finish)
    }
}

impl Columns {
    fn names(&self) -> Vec<String> {
        let [rank, id, score, text] = FIXED_COLUMNS.map(str::to_owned);
        let attributes = self.attributes.iter().map(|(name, _)| {
            let clashes = FIXED_COLUMNS.contains(&name.as_str())
                || (self.vectors && VECTOR_COLUMNS.contains(&name.as_str()))
                || name == TEXT_PATH
                || name.starts_with("attributes.");
            if clashes { format!("attributes.{name}") } else { name.clone() }
        });
        [rank, id, score].into_iter().chain(attributes).chain(self.text.then_some(text)).collect()
    }

    /// The hit with only the attributes that are columns, and with its vectors as numbers, which any tool reads.
    fn narrowed(&self, hit: &HitBody) -> HitBody {
        let mut hit = hit.clone();
        if let Some(attributes) = &mut hit.attributes {
            attributes.retain(|name, _| self.attributes.iter().any(|(column, _)| column == name));
        }
        let of_passages = hit.passages.iter_mut().flatten().map(|passage| &mut passage.vector);
        for vector in hit.vector.iter_mut().chain(of_passages) {
            *vector = Vector::Numbers(vector.clone().into());
        }
        hit
    }

    fn cells<'a>(&self, rank: u64, hit: &'a HitBody) -> Vec<Cell<'a>> {
        let attributes = self.attributes.iter().map(|(name, _)| {
            match hit.attributes.as_ref().and_then(|attributes| attributes.get(name)) {
                None => Cell::Empty,
                Some(Attribute::Keyword(word)) => Cell::Text(word),
                Some(Attribute::Keywords(words)) => Cell::List(words),
                Some(Attribute::Integer(number)) => Cell::Integer(*number),
                Some(Attribute::Boolean(flag)) => Cell::Boolean(*flag),
            }
        });
        let text = self.text.then(|| hit.text.as_deref().map_or(Cell::Empty, Cell::Text));
        let first = [Cell::Integer(rank as i64), Cell::Text(hit.id.as_str()), Cell::Score(hit.score)];
        first.into_iter().chain(attributes).chain(text).collect()
    }
}
