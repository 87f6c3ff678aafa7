//! Reads documents from load files, mail, JSONL and Parquet, and writes search results to files.
//! `docs/guides/import-and-export.md` describes the formats.
//! Both directions stream, so a file may be larger than memory.

mod load_file;
mod read;
mod write;

use std::path::Path;

use anyhow::{Result, bail};
pub use jiff::tz::TimeZone;
pub use read::{
    AS_WRITTEN, AsExported, Backslashes, BadRecord, ContentLengths, DateNumbers, DateOrder, Doubts, Fields,
    Form, FromLines, Identity, MailFile, MailOrigin, Options, Place, ProposedSchema, Provenance, Reader,
    Source, Spelling, THREAD_LINKS, Texts, Thousands, Topic, UntidyCell, is_message_id,
    parquet_being_decoded, parse_boolean, parse_integer, parse_time_zone, profile, read_text,
};
pub use write::{Columns, ExportedRow, SafeCsv, Writer, Written, read_export, refuse_other_texts};

/// The name of the schema in a Parquet file that we write. Other writers leave it at `schema` or the like.
const EXPORT_SCHEMA: &str = "hits";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Format {
    Csv,
    Dat,
    Jsonl,
    Parquet,
    /// One message, a mailbox of them, or a folder of either.
    Mail,
}

impl Format {
    /// Other programs give their files more names than we do.
    fn of_input(path: &Path) -> Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            _ if path.is_dir() => Ok(Self::Mail),
            Some("tsv" | "tab" | "psv" | "txt") => Ok(Self::Csv),
            Some("json") => Ok(Self::Jsonl),
            Some("pq" | "parq") => Ok(Self::Parquet),
            Some("xlsx" | "xls" | "ods") => bail!("a workbook can't be read; save its sheet as CSV UTF-8"),
            Some("gz" | "zip" | "zst" | "bz2") => bail!("it is compressed; unpack it first"),
            _ => Self::of(path),
        }
    }

    /// Whether every cell is text, with no type of its own.
    fn is_table(self) -> bool {
        matches!(self, Self::Csv | Self::Dat)
    }

    fn of(path: &Path) -> Result<Self> {
        Ok(match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            _ if path.is_dir() => Self::Mail,
            Some("csv") => Self::Csv,
            Some("dat") => Self::Dat,
            Some("jsonl" | "ndjson") => Self::Jsonl,
            Some("parquet") => Self::Parquet,
            Some("eml" | "mbox") => Self::Mail,
            _ => bail!(
                "can't tell the format: the name doesn't end in .dat, .csv, .jsonl, .parquet, .mbox or .eml"
            ),
        })
    }
}
