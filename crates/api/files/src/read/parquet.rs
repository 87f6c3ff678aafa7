//! Reads the rows of a Parquet file as JSON values. Ignored columns are never read.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, TimeUnit};
use parquet::data_type::Decimal;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::{Number, Value};
use tideline_model::Date;

use super::parquet_vectors::VectorColumn;
use super::{Fields, Record, Records};

const DAY_MS: i64 = 86_400_000;
const NO_COUNTERPART: &str =
    "its type has no counterpart here; make it an integer or a string, or --ignore it";
/// How pandas begins the name of a column that holds an index without a name.
const UNNAMED_INDEX: &str = "__index_level_";

thread_local! {
    static BEING_DECODED: Cell<Option<Arc<Path>>> = const { Cell::new(None) };
}

/// The Parquet file that this thread is decoding, if any. The library panics at some kinds of damage, and our panics
/// don't unwind, so only a panic hook can refuse such a file by its name.
pub fn parquet_being_decoded() -> Option<Arc<Path>> {
    BEING_DECODED.take().inspect(|path| BEING_DECODED.set(Some(path.clone())))
}

fn decoding<T>(path: &Arc<Path>, decode: impl FnOnce() -> T) -> T {
    BEING_DECODED.set(Some(path.clone()));
    let decoded = decode();
    BEING_DECODED.set(None);
    decoded
}

pub struct Rows {
    path: Arc<Path>,
    rows: RowIter<'static>,
    /// The types of the columns that are read. The library gives some timestamps as plain integers.
    columns: Type,
    /// The vectors, if they are read apart from the other columns.
    vectors: Option<VectorColumn>,
    last_vector: Option<Vec<f32>>,
    number: u64,
    total: u64,
}

impl Rows {
    /// An unnamed index is only a row's old number, and is left out unless it is named in `fields`.
    pub fn open(path: &Path, fields: Fields) -> Result<(Self, Fields)> {
        let path = Arc::from(path);
        decoding(&path, || Self::read_footer(path.clone(), fields))
    }

    fn read_footer(path: Arc<Path>, mut fields: Fields) -> Result<(Self, Fields)> {
        let file = SerializedFileReader::new(File::open(&path)?)?;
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
        let vectors =
            VectorColumn::find(Box::new(SerializedFileReader::new(File::open(&path)?)?), &fields.vector);
        let vectors = vectors.filter(|_| !fields.ignored.contains(&fields.vector));
        let unwanted = || fields.ignored.iter().chain(vectors.as_ref().map(|_| &fields.vector));
        let wanted = schema.get_fields().iter().filter(|column| !unwanted().any(|it| it == column.name()));
        let wanted =
            Type::group_type_builder(schema.name()).with_fields(wanted.cloned().collect()).build()?;
        check_columns(&wanted)?;
        let rows = RowIter::from_file_into(Box::new(file)).project(Some(wanted.clone()))?;
        Ok((Self { path, rows, columns: wanted, vectors, last_vector: None, number: 0, total }, fields))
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

/// Refuses what the library would misread or panic at. Of two columns with one name it would read only one.
fn check_columns(group: &Type) -> Result<()> {
    let mut names = BTreeSet::new();
    for column in members(group) {
        ensure!(names.insert(column.name()), "two columns are named {:?}", column.name());
        let checked = || {
            ensure!(is_readable(column), NO_COUNTERPART);
            check_columns(column)
        };
        checked().with_context(|| column.name().to_owned())?;
    }
    Ok(())
}

fn is_readable(column: &Type) -> bool {
    let is_repeated = |it: &Type| it.get_basic_info().repetition() == Repetition::REPEATED;
    let info = column.get_basic_info();
    let is_opaque = matches!(
        info.logical_type_ref(),
        Some(
            LogicalType::Bson
                | LogicalType::Variant(_)
                | LogicalType::Geometry(_)
                | LogicalType::Geography(_)
        )
    );
    match (info.converted_type(), members(column)) {
        _ if is_opaque => false,
        (ConvertedType::INTERVAL | ConvertedType::BSON, _) => false,
        (ConvertedType::LIST, members) => matches!(members, [element] if is_repeated(element)),
        (ConvertedType::MAP, [entry]) => is_repeated(entry) && (1..=2).contains(&self::members(entry).len()),
        (ConvertedType::MAP, _) => false,
        (_, members) => column.is_primitive() || !members.is_empty(),
    }
}

fn members(column: &Type) -> &[TypePtr] {
    if column.is_group() { column.get_fields() } else { &[] }
}

/// The library would only say that a feature was disabled when it was compiled.
fn check_compression(metadata: &ParquetMetaData) -> Result<()> {
    for column in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        match column.compression() {
            Compression::UNCOMPRESSED | Compression::SNAPPY | Compression::ZSTD(_) => {}
            Compression::GZIP(_) | Compression::LZ4 | Compression::LZ4_RAW => {}
            _ => {
                bail!("its compression is not supported; write it again with snappy, zstd, gzip, lz4 or none")
            }
        }
    }
    Ok(())
}

impl Records for Rows {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        self.number += 1;
        let Some(row) = decoding(&self.path, || self.rows.next()).transpose()? else { return Ok(None) };
        let vector =
            self.vectors.as_mut().map_or(Ok(Ok(None)), |it| decoding(&self.path, || it.next_row()))?;
        Ok(Some(vector.and_then(|vector| {
            self.last_vector = vector;
            Ok(columns(&row, &self.columns)?.into_iter().collect())
        })))
    }

    fn take_vector(&mut self) -> Option<Vec<f32>> {
        self.last_vector.take()
    }

    fn columns(&self) -> Vec<String> {
        members(&self.columns).iter().map(|column| column.name().to_owned()).collect()
    }

    fn is_exact(&self) -> bool {
        self.columns.name() == crate::EXPORT_SCHEMA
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
            Field::Float(number) if number.is_nan() => Value::Null,
            // Widening it would add digits that it never had.
            Field::Float(number) if number.is_finite() && number.fract() != 0.0 => {
                number.to_string().parse::<f64>()?.into()
            }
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
        Field::Int(number) | Field::TimeMillis(number) => ticks((*number).into(), innermost(column))?,
        Field::Long(number) | Field::TimeMicros(number) | Field::TimestampMicros(number) => {
            ticks(*number, innermost(column))?
        }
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
        Field::MapInternal(map) => {
            let entry = |(key, field): &(Field, Field)| match key {
                Field::Str(key) => Ok((
                    key.clone(),
                    value(field, members(innermost(column)).last().map_or(column, |it| it))?,
                )),
                _ => bail!(NO_COUNTERPART),
            };
            Value::Object(map.entries().iter().map(entry).collect::<Result<_>>()?)
        }
        // Dates become strings, so an integer attribute refuses them. We can't know whether it counts days
        // or seconds, or is written as YYYYMMDD.
        Field::Date(days) => {
            Date::try_from(i64::from(*days) * DAY_MS)?.to_string()[.."2001-12-07".len()].into()
        }
        Field::TimestampMillis(milliseconds) => timestamp(*milliseconds, innermost(column))?,
        Field::Decimal(number) => decimal(number)?,
        Field::Bytes(bytes) => match innermost(column).get_basic_info().logical_type_ref() {
            Some(LogicalType::Uuid) => uuid(bytes.data())?,
            // Impala and older writers don't mark their strings as such.
            _ => str::from_utf8(bytes.data()).ok().context(NO_COUNTERPART)?.into(),
        },
    })
}

/// An integer, which may count the ticks of a timestamp or of a time of day.
fn ticks(number: i64, column: &Type) -> Result<Value> {
    let milliseconds = |unit: &TimeUnit| match unit {
        TimeUnit::MILLIS => number,
        TimeUnit::MICROS => number.div_euclid(1_000),
        TimeUnit::NANOS => number.div_euclid(1_000_000),
    };
    let info = column.get_basic_info();
    match (info.logical_type_ref(), info.converted_type()) {
        (Some(LogicalType::Timestamp(it)), _) => timestamp(milliseconds(&it.unit), column),
        (Some(LogicalType::Time(it)), _) => time_of_day(milliseconds(&it.unit)),
        (_, ConvertedType::TIMESTAMP_MICROS) => timestamp(milliseconds(&TimeUnit::MICROS), column),
        (_, ConvertedType::TIME_MICROS) => time_of_day(milliseconds(&TimeUnit::MICROS)),
        (_, ConvertedType::TIME_MILLIS) => time_of_day(number),
        _ => Ok(number.into()),
    }
}

/// One that has no zone is written without, so that it is read as such a time in any other file is.
fn timestamp(milliseconds: i64, column: &Type) -> Result<Value> {
    let logical = column.get_basic_info().logical_type_ref();
    let is_local = matches!(logical, Some(LogicalType::Timestamp(it)) if !it.is_adjusted_to_u_t_c);
    let written = Date::try_from(milliseconds)?.to_string();
    Ok(if is_local { written.trim_end_matches('Z').into() } else { written.into() })
}

/// As `13:14:00`, with milliseconds if it has any.
fn time_of_day(milliseconds: i64) -> Result<Value> {
    ensure!((0..DAY_MS).contains(&milliseconds), "it is not a time of day");
    let written = Date::try_from(milliseconds)?.to_string();
    Ok(written["1970-01-01T".len()..].trim_end_matches('Z').trim_end_matches(".000").into())
}

/// One that is too large for an integer becomes its digits, since it may be an id.
fn decimal(number: &Decimal) -> Result<Value> {
    let sign = if number.data().first().is_some_and(|&byte| byte >= 0x80) { -1 } else { 0 };
    let append = |high: i128, &byte: &u8| high.checked_mul(256)?.checked_add(byte.into());
    let unscaled = number.data().iter().try_fold(sign, append);
    let unit = u32::try_from(number.scale()).ok().and_then(|scale| 10i128.checked_pow(scale));
    let (unscaled, unit) = unscaled.zip(unit).context("it has too many digits")?;
    let whole = unscaled / unit;
    Ok(match (unscaled % unit, i64::try_from(whole)) {
        (0, Ok(whole)) => whole.into(),
        (0, Err(_)) => whole.to_string().into(),
        _ => {
            let fraction: f64 = format!("{unscaled}e-{}", number.scale()).parse()?;
            let digits = unscaled.unsigned_abs().to_string().trim_end_matches('0').len();
            ensure!(
                digits <= f64::DIGITS as usize,
                "it has too many digits; make it a string, or --ignore it"
            );
            fraction.into()
        }
    })
}

fn uuid(bytes: &[u8]) -> Result<Value> {
    let digits = format!("{:032x}", u128::from_be_bytes(bytes.try_into()?));
    Ok([0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-").into())
}
