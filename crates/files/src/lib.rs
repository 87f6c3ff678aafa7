//! The files that people bring and take away, as `docs/import-and-export.md` describes them.
//! Both directions stream, so a file may be larger than memory.

mod read;
mod write;

use std::path::Path;

use anyhow::{Result, bail};
pub use read::{Fields, Reader};
pub use write::{Columns, SafeCsv, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Format {
    Csv,
    Jsonl,
    Parquet,
}

impl Format {
    fn of(path: &Path) -> Result<Self> {
        Ok(match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("csv") => Self::Csv,
            Some("jsonl" | "ndjson") => Self::Jsonl,
            Some("parquet") => Self::Parquet,
            _ => bail!("can't tell the format: the name doesn't end in .jsonl, .parquet or .csv"),
        })
    }
}
