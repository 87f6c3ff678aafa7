//! One JSON object a line. Blank lines and a byte order mark are skipped.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use tideline_api::{MAX_BODY_BYTES, UniqueMap};

use super::{Options, Record, Records, text};

pub struct Lines {
    decoded: BufReader<Box<dyn Read + Send>>,
    line: Vec<u8>,
    number: u64,
    ignored: Vec<String>,
    /// A second handle to the file that is being read. It shares the position, which shows the progress.
    file: File,
    total_bytes: u64,
}

/// The names of the first record's fields.
pub fn first_names(path: &Path, options: &Options) -> Result<Vec<String>> {
    let first = Lines::open(path, options)?.next_record().ok().flatten().and_then(Result::ok);
    Ok(first.unwrap_or_default().into_keys().collect())
}

impl Lines {
    pub fn open(path: &Path, options: &Options) -> Result<Self> {
        let file = File::open(path)?;
        let decoded = text::stream(file.try_clone()?, options.encoding.as_deref())?;
        let mut decoded = BufReader::with_capacity(64 << 10, decoded);
        let start = decoded.fill_buf()?.trim_ascii_start();
        ensure!(
            !start.starts_with(b"["),
            "it is one array; write an object on each line, as `jq -c '.[]'` does"
        );
        text::check_is_decoded(&String::from_utf8_lossy(&start[..start.len().min(4)]), "--encoding")?;
        let (ignored, total_bytes) = (options.fields.ignored.clone(), file.metadata()?.len());
        Ok(Self { decoded, line: Vec::new(), number: 0, ignored, file, total_bytes })
    }

    /// Reads the next line that isn't blank. False at the end of the file.
    fn advance(&mut self) -> Result<bool> {
        loop {
            self.line.clear();
            self.number += 1;
            let bytes = (&mut self.decoded).take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut self.line)?;
            ensure!(bytes < MAX_BODY_BYTES, "it is longer than a write may be, {MAX_BODY_BYTES} bytes");
            if bytes == 0 || !self.line.trim_ascii().is_empty() {
                return Ok(bytes > 0);
            }
        }
    }
}

/// Refuses a name that is given twice, also within `attributes`, where a `Value` would keep only the last.
fn parse(line: &[u8], ignored: &[String]) -> serde_json::Result<Record> {
    #[derive(Deserialize)]
    struct Nested {
        #[serde(rename = "attributes")]
        _attributes: UniqueMap<IgnoredAny>,
    }
    let mut input = serde_json::Deserializer::from_slice(line);
    let record = input.deserialize_map(Without(ignored))?;
    input.end()?;
    if record.get("attributes").is_some_and(Value::is_object) {
        serde_json::from_slice::<Nested>(line)?;
    }
    Ok(record)
}

/// Reads an object but for these fields. Passing over a vector is many times faster than parsing its numbers.
struct Without<'a>(&'a [String]);

impl<'de> Visitor<'de> for Without<'_> {
    type Value = Record;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Record, A::Error> {
        let mut record = Record::new();
        while let Some(name) = fields.next_key::<String>()? {
            match record.entry(name) {
                Entry::Occupied(it) => {
                    return Err(A::Error::custom(format!("duplicate field `{}`", it.key())));
                }
                Entry::Vacant(it) if self.0.contains(it.key()) => _ = fields.next_value::<IgnoredAny>()?,
                Entry::Vacant(it) => _ = it.insert(fields.next_value()?),
            }
        }
        Ok(record)
    }
}

impl Records for Lines {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        if !self.advance()? {
            return Ok(None);
        }
        if str::from_utf8(&self.line).is_err() {
            return Ok(Some(Err(anyhow!(text::not_utf8(&self.line)))));
        }
        // The parser sees one line at a time, so to it each is the first.
        let placed =
            |fault: serde_json::Error| anyhow!(fault.to_string().replace("at line 1 column", "at column"));
        Ok(Some(parse(self.line.trim_ascii_end(), &self.ignored).map_err(placed)))
    }

    fn written_numbers(&self) -> BTreeMap<String, String> {
        let members =
            |object| serde_json::from_slice::<BTreeMap<String, &RawValue>>(object).unwrap_or_default();
        let mut all = members(&self.line);
        all.extend(all.get("attributes").map(|nested| members(nested.get().as_bytes())).unwrap_or_default());
        all.retain(|_, value| value.get().parse::<f64>().is_ok());
        all.into_iter().map(|(name, value)| (name, value.get().to_owned())).collect()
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
        (&self.file).stream_position().unwrap_or(0) as f64 / self.total_bytes.max(1) as f64
    }
}
