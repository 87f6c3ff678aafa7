mod fields;
mod jsonl;
mod npy;
mod parquet;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
pub use fields::Fields;
use tideline_model::{Document, Schema};

use crate::Format;

/// A line or a row, by field.
type Record = BTreeMap<String, serde_json::Value>;

trait Records: Send {
    fn next_record(&mut self) -> Result<Option<Record>>;
    /// How many are left, without parsing them.
    fn count(&mut self) -> Result<u64>;
    /// Of the record that was read last, such as `line 12`.
    fn place(&self) -> String;
    /// From 0 to 1.
    fn share_read(&self) -> f64;
}

/// The documents of one file, each known to fit the collection. An error names its file and line.
pub struct Reader {
    path: PathBuf,
    records: Box<dyn Records>,
    vectors: Option<npy::Vectors>,
    fields: Fields,
    schema: Schema,
}

impl Reader {
    /// `vectors` is a .npy file with one row for each record.
    pub fn open(path: &Path, vectors: Option<&Path>, fields: Fields, schema: Schema) -> Result<Self> {
        let open = || -> Result<Box<dyn Records>> {
            Ok(match Format::of(path)? {
                Format::Jsonl => Box::new(jsonl::Lines::open(path)?),
                Format::Parquet => Box::new(parquet::Rows::open(path, &fields.ignored, &schema)?),
                Format::Csv => bail!("CSV has no types, so it can't be imported; use JSONL or Parquet"),
            })
        };
        let records = open().with_context(|| path.display().to_string())?;
        let vectors = vectors.map(|vectors| {
            npy::Vectors::open(vectors, open()?.count()?).with_context(|| vectors.display().to_string())
        });
        Ok(Self { path: path.to_owned(), records, vectors: vectors.transpose()?, fields, schema })
    }

    pub fn next_document(&mut self) -> Result<Option<Document>> {
        self.read().with_context(|| format!("{}, {}", self.path.display(), self.records.place()))
    }

    /// From 0 to 1.
    pub fn share_read(&self) -> f64 {
        self.records.share_read()
    }

    fn read(&mut self) -> Result<Option<Document>> {
        let Some(record) = self.records.next_record()? else { return Ok(None) };
        let mut document = self.fields.document(record, &self.schema)?;
        if let Some(vectors) = &mut self.vectors {
            ensure!(document.vector.is_none(), "it has a vector of its own, beside the .npy file's");
            document.vector = Some(vectors.next_row()?);
        }
        // A copy, since admission scales the vector, and the node will do that again.
        self.schema.admit_document(document.clone())?;
        Ok(Some(document))
    }
}
