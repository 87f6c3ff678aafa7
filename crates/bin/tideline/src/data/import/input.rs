//! The flags that name an import's files, and say how to read them.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tideline_files::{DateOrder, Fields, Options, Source};

#[derive(clap::Args)]
pub struct Input {
    /// Files in .dat, .csv, .jsonl, .parquet, .mbox or .eml format, or a folder of mail such as a
    /// maildir. If two records have the same id, the later one is kept
    #[arg(required = true)]
    pub files: Vec<PathBuf>,
    /// Give every document this value, such as custodian=lay
    #[arg(long, value_name = "ATTRIBUTE=VALUE", value_parser = pair)]
    pub set: Vec<(String, String)>,
    /// Put a field into an attribute of another name, such as BEGATTACH=family
    #[arg(long, value_name = "FIELD=ATTRIBUTE", value_parser = pair)]
    rename: Vec<(String, String)>,
    /// How to read a date like 03/04/2001: `month-first` or `day-first`
    #[arg(long, value_name = "ORDER", value_parser = date_order)]
    dates: Option<DateOrder>,
    /// The encoding of a .dat or .csv file and its text files, such as windows-1252 [default:
    /// detect it]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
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
    // texts. See journal/bug-b9-text-column.md.
    /// Import a .dat or .csv file although it has no column of texts
    #[arg(long, conflicts_with = "text_field")]
    no_text: bool,
    /// The field that holds each document's vector
    #[arg(long, value_name = "NAME", default_value = "vector")]
    vector_field: String,
    /// Fields to leave out. Any other field that is not an attribute is an error
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore: Vec<String>,
}

impl Input {
    pub fn sources(&self) -> Result<Vec<Source>> {
        let files = &self.files;
        let vectors = &self.vectors;
        ensure!(vectors.is_empty() || vectors.len() == files.len(), "give --vectors once for each file");
        let source = |(place, path): (usize, &PathBuf)| Source {
            path: path.clone(),
            vectors: vectors.get(place).cloned(),
        };
        Ok(files.iter().enumerate().map(source).collect())
    }

    pub fn options(&self) -> Options {
        let fields = Fields {
            id: self.id_field.clone(),
            text: self.text_field.clone(),
            vector: self.vector_field.clone(),
            ignored: self.ignore.clone(),
            renamed: self.rename.iter().cloned().collect(),
            constants: self.set.iter().cloned().collect(),
        };
        Options {
            fields,
            date_order: self.dates,
            encoding: self.encoding.clone(),
            columns: self.columns.clone(),
            text_root: self.text_root.clone(),
            has_no_text: self.no_text,
        }
    }
}

fn pair(argument: &str) -> Result<(String, String)> {
    let (name, value) = argument.split_once('=').context("it has no `=`")?;
    Ok((name.to_owned(), value.to_owned()))
}

fn date_order(argument: &str) -> Result<DateOrder> {
    match argument {
        "month-first" => Ok(DateOrder::MonthFirst),
        "day-first" => Ok(DateOrder::DayFirst),
        _ => bail!("it is `month-first` or `day-first`"),
    }
}
