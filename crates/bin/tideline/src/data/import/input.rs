//! The flags that name an import's files, and say how to read them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tideline_files::{
    Backslashes, ContentLengths, DateNumbers, DateOrder, Fields, Form, FromLines, Options, Provenance,
    Source, Spelling, Texts, Thousands, TimeZone, parse_time_zone,
};
use tideline_model::AttributeKind;

use crate::receipts::{KINDS, SIGNED_LIST, sha256_of_file};

/// The help lists the flags under this heading last, since an error names the one that a file needs.
const SETTLING: &str = "For a file that can be read in two ways";

#[derive(clap::Args)]
pub struct Input {
    /// Files in .dat, .csv, .tsv, .jsonl, .parquet, .mbox or .eml format, a folder of mail such as a
    /// maildir, or a folder of Parquet files. If two records have the same id, the later one is kept
    #[arg(required = true)]
    pub files: Vec<PathBuf>,
    /// Give every document this value, such as custodian=lay
    #[arg(long, value_name = "ATTRIBUTE=VALUE", value_parser = pair)]
    pub set: Vec<(String, String)>,
    /// Put a field into an attribute of another name, such as BEGATTACH=family
    #[arg(long, value_name = "FIELD=ATTRIBUTE", value_parser = pair)]
    rename: Vec<(String, String)>,
    /// The names of the columns of a .dat or .csv file that has no header
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    columns: Vec<String>,
    /// The folder that a load file's paths to text files are relative to [default: the load file's
    /// own]
    #[arg(long, value_name = "FOLDER")]
    text_root: Option<PathBuf>,
    /// A .npy matrix with one row for each record. Give it once for each file
    #[arg(long, value_name = "FILE")]
    pub vectors: Vec<PathBuf>,
    /// The field that holds each document's id
    #[arg(long, value_name = "NAME", default_value = "id")]
    id_field: String,
    /// The field that holds each document's text
    #[arg(long, value_name = "NAME", default_value = "text")]
    text_field: String,
    // Gains: a load file of attributes alone can be imported; there is nothing to measure. Off because a
    // column that wasn't recognised would leave every document empty. Turn it on if the file really has no
    // texts. See journal/bugs/import-and-export/bug-b9-text-column.md.
    /// Import a .dat or .csv file although it has no column of texts
    #[arg(long, conflicts_with = "text_field")]
    no_text: bool,
    /// The field that holds each document's vector
    #[arg(long, value_name = "NAME", default_value = "vector")]
    vector_field: String,
    /// Fields to leave out. Any other field that is not an attribute is an error
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore: Vec<String>,
    /// The kind of a new attribute, such as zip=keyword [default: what its values look like]
    #[arg(long, value_name = "ATTRIBUTE=KIND", value_parser = kind, help_heading = SETTLING)]
    kind: Vec<(String, AttributeKind)>,
    /// What a cell means, such as privileged:Redact=yes. With nothing after the `=`, it is no value
    #[arg(long, value_name = "ATTRIBUTE:CELL=VALUE", value_parser = meaning, help_heading = SETTLING)]
    read_as: Vec<(String, String, String)>,
    /// How to read a date like 03/04/2001: `month-first`, `day-first`, or `year-first` for 01/03/04
    /// [default: what the other dates of its column show]
    #[arg(long, value_name = "ORDER", value_parser = choice::<DateOrder>, help_heading = SETTLING)]
    dates: Option<DateOrder>,
    /// The earliest year that one of two digits may be, such as 1950
    #[arg(long, value_name = "YEAR", value_parser = clap::value_parser!(i16).range(1000..=9000), help_heading = SETTLING)]
    years_from: Option<i16>,
    /// What a date that is a plain number counts: `excel`, `unix-seconds` or `unix-milliseconds`
    #[arg(long, value_name = "UNIT", value_parser = choice::<DateNumbers>, help_heading = SETTLING)]
    date_numbers: Option<DateNumbers>,
    /// The zone of times that name none, such as America/New_York or -05:00 [default: the record's
    /// column `Time Zone`, or else UTC. Such mail gets no date]
    #[arg(long, value_name = "ZONE", value_parser = time_zone, allow_hyphen_values = true, help_heading = SETTLING)]
    time_zone: Option<TimeZone>,
    /// What stands between thousands: `comma` or `point` [default: what the column shows]
    #[arg(long, value_name = "MARK", value_parser = choice::<Thousands>, help_heading = SETTLING)]
    thousands: Option<Thousands>,
    /// What stands between the keywords of a list [default: ;]
    #[arg(long, value_name = "CHARACTER", value_parser = character, help_heading = SETTLING)]
    list_separator: Option<char>,
    /// Whether the backslashes in a list are `plain`, or `escapes` as in an export of 0.6.0 or earlier
    #[arg(long, value_name = "MEANING", value_parser = choice::<Backslashes>, help_heading = SETTLING)]
    backslashes: Option<Backslashes>,
    /// Whether a table is just as it was `exported`, has been `edited` since, or is your `own` and no export
    /// [default: what its signed list and the collection's documents show]
    #[arg(long, value_name = "STATE", value_parser = choice::<Cells>, help_heading = SETTLING)]
    cells: Option<Cells>,
    /// Whether the text's column has `paths` of text files, or the texts `inline`
    #[arg(long, value_name = "FORM", value_parser = choice::<Texts>, help_heading = SETTLING)]
    texts: Option<Texts>,
    /// The encoding of the files that are not Unicode, such as windows-1252 or shift_jis
    #[arg(long, value_name = "NAME", help_heading = SETTLING)]
    encoding: Option<String>,
    /// Likewise for the text files that a load file names [default: --encoding, unless a text shows signs of another]
    #[arg(long, value_name = "NAME", help_heading = SETTLING)]
    text_encoding: Option<String>,
    /// Whether a Content-Length that reaches past a mailbox's next "From " line is `right` or `stale`
    #[arg(long, value_name = "STATE", value_parser = choice::<ContentLengths>, help_heading = SETTLING)]
    content_lengths: Option<ContentLengths>,
    /// Whether each "From " that may or may not begin another message is `text`, or they are `envelopes` and do
    #[arg(long, value_name = "KIND", value_parser = choice::<FromLines>, help_heading = SETTLING)]
    from_lines: Option<FromLines>,
    /// What stands between the fields of a table, such as `|` or `tab` [default: what its header has]
    #[arg(long, value_name = "CHARACTER", value_parser = character, help_heading = SETTLING)]
    separator: Option<char>,
    /// What encloses the fields of a table, or `none` [default: what its header has]
    #[arg(long, value_name = "CHARACTER", value_parser = quote, help_heading = SETTLING)]
    quote: Option<Quote>,
    // Gains: CSV as Spark writes it can be read; there is nothing to measure. Off because a folder such as
    // "C:\" would swallow the next field. Give it if an error asks for it. See journal/forms-of-tables.md.
    /// A quote within a quoted field is written as \" and is not doubled, as by Spark
    #[arg(long, help_heading = SETTLING)]
    escaped_quotes: bool,
    /// The line of a table that names its columns. What is above it is left out
    #[arg(long, value_name = "N", help_heading = SETTLING)]
    header_line: Option<usize>,
}

/// It has a name because clap would take `Option<Option<_>>` for a flag whose value may be left out.
type Quote = Option<char>;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Cells {
    Exported,
    Edited,
    Own,
}

impl Input {
    pub fn sources(&self) -> Result<Vec<Source>> {
        let files = &self.files;
        let vectors = &self.vectors;
        ensure!(vectors.is_empty() || vectors.len() == files.len(), "give --vectors once for each file");
        let (mut sources, mut skipped) = (Vec::new(), Vec::new());
        for (place, path) in files.iter().enumerate() {
            sources.extend(Source::all_in(path, vectors.get(place).map(PathBuf::as_path), &mut skipped)?);
        }
        for source in sources.iter_mut().filter(|source| source.is_table()) {
            source.provenance = match self.cells {
                Some(Cells::Exported) => Provenance::UneditedExport,
                Some(Cells::Edited) => Provenance::Edited,
                Some(Cells::Own) => Provenance::Own,
                None => provenance(&source.path, !self.no_text),
            };
            let kinds = source.path.with_added_extension(KINDS);
            if source.provenance != Provenance::Own && kinds.exists() {
                let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&kinds)?)?);
                source.kinds = read().map_err(|error| error.context(kinds.display().to_string()))?;
            }
        }
        for file in skipped {
            eprintln!("Skipped {file:?}, which is hidden and not known as a table or as mail");
        }
        Ok(sources)
    }

    pub fn options(&self) -> Options {
        let mut read_as = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (name, cell, value) in self.read_as.iter().cloned() {
            read_as.entry(name).or_default().insert(cell, value);
        }
        let fields = Fields {
            read_as,
            id: self.id_field.clone(),
            text: self.text_field.clone(),
            vector: self.vector_field.clone(),
            ignored: self.ignore.clone(),
            renamed: self.rename.iter().cloned().collect(),
            constants: self.set.iter().cloned().collect(),
        };
        Options {
            fields,
            spelling: self.spelling(),
            kinds: self.kind.iter().cloned().collect(),
            form: Form {
                separator: self.separator,
                quote: self.quote,
                has_escapes: self.escaped_quotes,
                header_line: self.header_line,
            },
            texts: self.texts,
            encoding: self.encoding.clone(),
            text_encoding: self.text_encoding.clone(),
            content_lengths: self.content_lengths,
            from_lines: self.from_lines,
            columns: self.columns.clone(),
            text_root: self.text_root.clone(),
            has_no_text: self.no_text,
            chooses_kinds: false,
        }
    }

    fn spelling(&self) -> Spelling {
        Spelling {
            date_order: self.dates,
            first_year: self.years_from,
            date_numbers: self.date_numbers,
            time_zone: self.time_zone.clone(),
            thousands: self.thousands,
            list_separator: self.list_separator,
            backslashes: self.backslashes,
            ..Spelling::default()
        }
    }
}

/// The signed list of an export has its file's digest. The console saves only receipts.
fn provenance(table: &Path, has_text: bool) -> Provenance {
    let Ok(list) = File::open(table.with_added_extension(SIGNED_LIST)) else {
        let has_receipts = table.with_extension("receipts.jsonl").exists();
        return if has_receipts || has_consoles_heading(table, has_text) {
            Provenance::BesideReceipts
        } else {
            Provenance::Unknown
        };
    };
    let last_page = BufReader::new(list).lines().map_while(Result::ok).last().unwrap_or_default();
    let last_page: serde_json::Value = serde_json::from_str(&last_page).unwrap_or_default();
    match sha256_of_file(table) {
        Ok(digest) if last_page["file"] == digest.to_string() => Provenance::UneditedExport,
        _ => Provenance::BesideReceipts,
    }
}

/// The console's load file has neither ranks nor paths. Its heading shows only that it may be an export, as receipts do.
fn has_consoles_heading(table: &Path, has_text: bool) -> bool {
    let (start, mut heading) = ("\u{feff}þidþ\x14", String::new());
    let Some(mut file) = table.is_file().then(|| File::open(table).ok()).flatten().map(BufReader::new) else {
        return false;
    };
    file.fill_buf().is_ok_and(|it| it.starts_with(start.as_bytes()))
        && file.read_line(&mut heading).is_ok()
        && heading.ends_with(if has_text { "\x14þtextþ\r\n" } else { "þ\r\n" })
}

fn pair(argument: &str) -> Result<(String, String)> {
    let (name, value) = argument.split_once('=').context("it has no `=`")?;
    Ok((name.to_owned(), value.to_owned()))
}

/// Reads the name of a variant. The error lists them all.
fn choice<T: DeserializeOwned>(argument: &str) -> Result<T> {
    Ok(serde_json::from_value(argument.into())?)
}

fn kind(argument: &str) -> Result<(String, AttributeKind)> {
    let (name, kind) = argument.rsplit_once(['=', ':']).context("it has no `=`")?;
    Ok((name.to_owned(), choice(kind)?))
}

fn meaning(argument: &str) -> Result<(String, String, String)> {
    let (name, rest) = argument.split_once(':').context("it has no `:`")?;
    let (cell, value) = rest.rsplit_once('=').context("it has no `=`")?;
    Ok((name.to_owned(), cell.to_owned(), value.to_owned()))
}

fn time_zone(argument: &str) -> Result<TimeZone> {
    parse_time_zone(argument)
        .context("it is UTC, an offset such as -05:00, or a place such as America/New_York")
}

fn character(argument: &str) -> Result<char> {
    match (argument, argument.parse()) {
        ("tab" | r"\t", _) => Ok('\t'),
        (_, Ok(character)) => Ok(character),
        _ => bail!("it is one character, or `tab`"),
    }
}

fn quote(argument: &str) -> Result<Quote> {
    (argument != "none").then(|| character(argument)).transpose()
}
