//! Reads the rows of a Parquet file as JSON values. Ignored columns are never read.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{Compression, LogicalType, TimeUnit};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::{Number, Value};
use tideline_model::Date;

use super::{Fields, Record, Records};

const DAY_MS: i64 = 86_400_000;
/// How pandas begins the name of a column that holds an index without a name.
const UNNAMED_INDEX: &str = "__index_level_";

pub struct Rows {
    rows: RowIter<'static>,
    /// The types of the columns that are read. The library gives some timestamps as plain integers.
    columns: Type,
    number: u64,
    total: u64,
}

impl Rows {
    /// An unnamed index is only a row's old number, and is left out unless it is named in `fields`.
    pub fn open(path: &Path, mut fields: Fields) -> Result<(Self, Fields)> {
        let file = SerializedFileReader::new(File::open(path)?)?;
        check_compression(file.metadata())?;
        let metadata = file.metadata().file_metadata();
        check_range_index(metadata, &fields)?;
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
        let wanted =
            Type::group_type_builder(schema.name()).with_fields(wanted.cloned().collect()).build()?;
        check_names(&wanted)?;
        let rows = RowIter::from_file_into(Box::new(file)).project(Some(wanted.clone()))?;
        Ok((Self { rows, columns: wanted, number: 0, total }, fields))
    }
}

/// Of an index of evenly spaced integers, pandas notes only the range. The values can't be rebuilt from that,
/// since other tools keep the note when they sort or filter the rows.
fn check_range_index(metadata: &FileMetaData, fields: &Fields) -> Result<()> {
    let note = metadata.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
    let note: Value = note.and_then(|it| serde_json::from_str(it.value.as_ref()?).ok()).unwrap_or_default();
    let ranges = note["index_columns"].as_array().into_iter().flatten().filter(|it| it["kind"] == "range");
    for name in ranges.map(|range| &range["name"]).filter(|name| !name.is_null()) {
        let name = name.as_str().map_or_else(|| name.to_string(), str::to_owned);
        let is_column = metadata.schema().get_fields().iter().any(|column| column.name() == name);
        ensure!(
            is_column || fields.ignored.contains(&name),
            "it lacks the values of the index {name:?}; write it again with `index=True`, or --ignore that name"
        );
    }
    Ok(())
}

/// Of two columns with one name, the library would read only one.
fn check_names(group: &Type) -> Result<()> {
    let mut names = BTreeSet::new();
    for column in members(group) {
        ensure!(names.insert(column.name()), "two columns are named {:?}", column.name());
        check_names(column)?;
    }
    Ok(())
}

fn members(column: &Type) -> &[TypePtr] {
    if column.is_group() { column.get_fields() } else { &[] }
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
        Ok(self.rows.next().transpose()?.map(|row| Ok(columns(&row, &self.columns)?.into_iter().collect())))
    }

    fn columns(&self) -> Vec<String> {
        members(&self.columns).iter().map(|column| column.name().to_owned()).collect()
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

/// The type of a list's elements lies under groups of one member each.
fn innermost(column: &Type) -> &Type {
    match members(column) {
        [only] => innermost(only),
        _ => column,
    }
}

fn columns(row: &Row, group: &Type) -> Result<serde_json::Map<String, Value>> {
    let column = |(name, field): (&String, &Field)| {
        let column = members(group).iter().find(|it| it.name() == name).map_or(group, |it| it);
        let value = match field {
            // To pandas, NaN is how a column of numbers lacks a value.
            Field::Double(number) if number.is_nan() => Value::Null,
            _ => value(field, column).with_context(|| name.clone())?,
        };
        Ok((name.clone(), value))
    };
    row.get_column_iter().map(column).collect()
}

fn value(field: &Field, column: &Type) -> Result<Value> {
    let finite =
        |x: f64| Number::from_f64(x).map(Value::Number).with_context(|| format!("{x} is not finite"));
    Ok(match field {
        Field::Null => Value::Null,
        Field::Bool(flag) => (*flag).into(),
        Field::Byte(number) => (*number).into(),
        Field::Short(number) => (*number).into(),
        Field::Int(number) => (*number).into(),
        Field::Long(number) => match ticks_per_millisecond(innermost(column)) {
            Some(ticks) => date(number.div_euclid(ticks))?,
            None => (*number).into(),
        },
        Field::UByte(number) => (*number).into(),
        Field::UShort(number) => (*number).into(),
        Field::UInt(number) => (*number).into(),
        Field::ULong(number) => (*number).into(),
        Field::Float16(x) => finite(x.to_f64())?,
        Field::Float(x) => finite((*x).into())?,
        Field::Double(x) => finite(*x)?,
        Field::Str(text) => text.clone().into(),
        Field::Group(row) => Value::Object(columns(row, column)?),
        Field::ListInternal(list) => {
            let elements = list.elements().iter().map(|field| value(field, column));
            Value::Array(elements.collect::<Result<_>>()?)
        }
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
