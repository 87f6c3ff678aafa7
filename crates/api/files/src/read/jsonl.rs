//! One JSON object a line. Blank lines and a byte order mark are skipped.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tideline_api::{MAX_BODY_BYTES, UniqueMap};

use super::{Record, Records};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines {
    file: BufReader<File>,
    line: Vec<u8>,
    number: u64,
    read_bytes: u64,
    total_bytes: u64,
}

impl Lines {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path)?;
        let total_bytes = file.metadata()?.len();
        let mut file = BufReader::new(file);
        if file.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
            file.consume(BYTE_ORDER_MARK.len());
        }
        Ok(Self { file, line: Vec::new(), number: 0, read_bytes: 0, total_bytes })
    }

    /// Reads the next line that isn't blank. False at the end of the file.
    fn advance(&mut self) -> Result<bool> {
        loop {
            self.line.clear();
            self.number += 1;
            let bytes = (&mut self.file).take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut self.line)?;
            ensure!(bytes < MAX_BODY_BYTES, "it is longer than a write may be, {MAX_BODY_BYTES} bytes");
            self.read_bytes += bytes as u64;
            if bytes == 0 || !self.line.trim_ascii().is_empty() {
                return Ok(bytes > 0);
            }
        }
    }
}

/// Refuses a name that is given twice, also within `attributes`, where a `Value` would keep only the last.
fn parse(line: &[u8]) -> serde_json::Result<Record> {
    #[derive(Deserialize)]
    struct Nested {
        #[serde(rename = "attributes")]
        _attributes: UniqueMap<IgnoredAny>,
    }
    let UniqueMap(record) = serde_json::from_slice(line)?;
    if record.get("attributes").is_some_and(Value::is_object) {
        serde_json::from_slice::<Nested>(line)?;
    }
    Ok(record)
}

impl Records for Lines {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        if !self.advance()? {
            return Ok(None);
        }
        // The parser sees one line at a time, so to it each is the first.
        let placed =
            |fault: serde_json::Error| anyhow!(fault.to_string().replace("at line 1 column", "at column"));
        Ok(Some(parse(self.line.trim_ascii_end()).map_err(placed)))
    }

    fn count(&mut self) -> Result<u64> {
        let mut records = 0;
        while self.advance()? {
            records += 1;
        }
        Ok(records)
    }

    fn place(&self) -> String {
        format!("line {}", self.number)
    }

    fn fraction_read(&self) -> f64 {
        (self.read_bytes as f64 / self.total_bytes.max(1) as f64).min(1.0)
    }
}
