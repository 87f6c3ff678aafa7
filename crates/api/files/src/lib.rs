//! Reads documents from load files, mail, JSONL and Parquet, and writes search results to files.
//! `docs/guides/import-and-export.md` describes the formats.
//! Both directions stream, so a file may be larger than memory.

mod load_file;
mod read;
mod write;

use std::path::Path;

use anyhow::{Result, bail};
pub use read::{
    BadRecord, DateOrder, Fields, LOCK_EXTENSION, MAIL_ID_PREFIX, MailOrigin, Options, ProposedSchema,
    Reader, Source, parse_boolean, read_text,
};
pub use write::{Columns, SafeCsv, Writer};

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
