//! Reads the rows of a Parquet file as JSON values. Ignored columns are never read.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use parquet::basic::{Compression, LogicalType, TimeUnit};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::Type;
use serde_json::{Number, Value};
use tideline_model::Date;

use super::{Fields, Record, Records};

const DAY_MS: i64 = 86_400_000;
/// How pandas begins the name of a column that holds an index without a name.
const UNNAMED_INDEX: &str = "__index_level_";

pub struct Rows {
    rows: RowIter<'static>,
    /// The columns of timestamps that the library gives as plain integers, each with its ticks in a millisecond.
    timestamps: BTreeMap<String, i64>,
    number: u64,
    total: u64,
}

impl Rows {
    /// An unnamed index is only a row's old number, and is left out unless it is named in `fields`.
    pub fn open(path: &Path, mut fields: Fields) -> Result<(Self, Fields)> {
        let file = SerializedFileReader::new(File::open(path)?)?;
        check_compression(file.metadata())?;
        let metadata = file.metadata().file_metadata();
        let schema = metadata.schema();
        let total = metadata.num_rows().try_into()?;
        let names = schema.get_fields().iter().map(|column| column.name().to_owned());
        let is_unused_index = |name: &String| {
            name.starts_with(UNNAMED_INDEX) && *name != fields.id && !fields.renamed.contains_key(name)
        };
        let indexes: Vec<String> = names.filter(is_unused_index).collect();
        fields.ignored.extend(indexes);
        let wanted =
            schema.get_fields().iter().filter(|column| !fields.ignored.iter().any(|it| it == column.name()));
        let timestamps = wanted
            .clone()
            .filter_map(|column| Some((column.name().to_owned(), ticks_per_millisecond(column)?)))
            .collect();
        let wanted =
            Type::group_type_builder(schema.name()).with_fields(wanted.cloned().collect()).build()?;
        let rows = RowIter::from_file_into(Box::new(file)).project(Some(wanted))?;
        Ok((Self { rows, timestamps, number: 0, total }, fields))
    }

    fn record(&self, row: &Row) -> Result<Record> {
        let column = |(name, field): (&String, &Field)| {
            let value = match (field, self.timestamps.get(name)) {
                (Field::Long(ticks), Some(&ticks_per_millisecond)) => {
                    date(ticks.div_euclid(ticks_per_millisecond))
                }
                // To pandas, NaN is how a column of numbers lacks a value.
                (Field::Double(number), _) if number.is_nan() => Ok(Value::Null),
                _ => value(field),
            };
            Ok((name.clone(), value.with_context(|| name.clone())?))
        };
        row.get_column_iter().map(column).collect()
    }
}

/// The library would only say that a feature was disabled when it was compiled.
fn check_compression(metadata: &ParquetMetaData) -> Result<()> {
    for column in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        match column.compression() {
            Compression::UNCOMPRESSED | Compression::SNAPPY | Compression::ZSTD(_) => {}
            _ => bail!("its compression is not supported; write it again with snappy, zstd or none"),
        }
    }
    Ok(())
}

/// A timestamp without a zone is taken for UTC.
fn ticks_per_millisecond(column: &Type) -> Option<i64> {
    let Some(LogicalType::Timestamp(timestamp)) = column.get_basic_info().logical_type_ref() else {
        return None;
    };
    Some(match timestamp.unit {
        TimeUnit::MILLIS => 1,
        TimeUnit::MICROS => 1_000,
        TimeUnit::NANOS => 1_000_000,
    })
}

impl Records for Rows {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        self.number += 1;
        Ok(self.rows.next().transpose()?.map(|row| self.record(&row)))
    }

    fn count(&mut self) -> Result<u64> {
        Ok(self.total.saturating_sub(self.number))
    }

    fn place(&self) -> String {
        format!("row {}", self.number)
    }

    fn fraction_read(&self) -> f64 {
        (self.number as f64 / self.total.max(1) as f64).min(1.0)
    }
}

fn columns(row: &Row) -> Result<serde_json::Map<String, Value>> {
    let column =
        |(name, field): (&String, _)| Ok((name.clone(), value(field).with_context(|| name.clone())?));
    row.get_column_iter().map(column).collect()
}

fn value(field: &Field) -> Result<Value> {
    let finite =
        |x: f64| Number::from_f64(x).map(Value::Number).with_context(|| format!("{x} is not finite"));
    Ok(match field {
        Field::Null => Value::Null,
        Field::Bool(flag) => (*flag).into(),
        Field::Byte(number) => (*number).into(),
        Field::Short(number) => (*number).into(),
        Field::Int(number) => (*number).into(),
        Field::Long(number) => (*number).into(),
        Field::UByte(number) => (*number).into(),
        Field::UShort(number) => (*number).into(),
        Field::UInt(number) => (*number).into(),
        Field::ULong(number) => (*number).into(),
        Field::Float16(x) => finite(x.to_f64())?,
        Field::Float(x) => finite((*x).into())?,
        Field::Double(x) => finite(*x)?,
        Field::Str(text) => text.clone().into(),
        Field::Group(row) => Value::Object(columns(row)?),
        Field::ListInternal(list) => Value::Array(list.elements().iter().map(value).collect::<Result<_>>()?),
        // Dates become strings, so an integer attribute refuses them. We can't know whether it counts days
        // or seconds, or is written as YYYYMMDD.
        Field::Date(days) => date(i64::from(*days) * DAY_MS)?,
        Field::TimestampMillis(milliseconds) => date(*milliseconds)?,
        Field::TimestampMicros(microseconds) => date(microseconds.div_euclid(1000))?,
        _ => bail!("its type has no counterpart here; make it an integer or a string, or --ignore it"),
    })
}

fn date(milliseconds: i64) -> Result<Value> {
    Ok(Date::try_from(milliseconds)?.to_string().into())
}
