//! Rows of Parquet, as the JSON that says the same. Ignored columns are never read.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use parquet::basic::{LogicalType, TimeUnit};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::{Number, Value};
use tideline_model::{AttributeKind, Date, Schema};

use super::{Record, Records};

const DAY_MS: i64 = 86_400_000;

pub struct Rows {
    rows: RowIter<'static>,
    number: u64,
    total: u64,
    /// The date attributes whose columns are timestamps in nanoseconds, which the library reads as integers.
    in_nanoseconds: Vec<String>,
}

impl Rows {
    pub fn open(path: &Path, ignored: &[String], collection: &Schema) -> Result<Self> {
        let file = SerializedFileReader::new(File::open(path)?)?;
        let (schema, total) = {
            let about = file.metadata().file_metadata();
            (about.schema(), about.num_rows().try_into()?)
        };
        let is_date =
            |column: &&TypePtr| collection.attributes.get(column.name()) == Some(&AttributeKind::Date);
        let dates = schema.get_fields().iter().filter(is_date);
        let in_nanoseconds =
            dates.filter(|it| counts_nanoseconds(it)).map(|it| it.name().to_owned()).collect();
        let wanted =
            schema.get_fields().iter().filter(|column| !ignored.iter().any(|it| it == column.name()));
        let wanted =
            Type::group_type_builder(schema.name()).with_fields(wanted.cloned().collect()).build()?;
        Ok(Self {
            rows: RowIter::from_file_into(Box::new(file)).project(Some(wanted))?,
            number: 0,
            total,
            in_nanoseconds,
        })
    }
}

impl Records for Rows {
    fn next_record(&mut self) -> Result<Option<Record>> {
        self.number += 1;
        let Some(row) = self.rows.next() else { return Ok(None) };
        let mut record: Record = columns(&row?)?;
        for name in &self.in_nanoseconds {
            if let Some(nanoseconds) = record.get(name).and_then(Value::as_i64) {
                record.insert(name.clone(), date(nanoseconds.div_euclid(1_000_000))?);
            }
        }
        Ok(Some(record))
    }

    fn count(&mut self) -> Result<u64> {
        Ok(self.total.saturating_sub(self.number))
    }

    fn place(&self) -> String {
        format!("row {}", self.number)
    }

    fn share_read(&self) -> f64 {
        (self.number as f64 / self.total.max(1) as f64).min(1.0)
    }
}

fn counts_nanoseconds(column: &Type) -> bool {
    matches!(column.get_basic_info().logical_type_ref(), Some(LogicalType::Timestamp(it)) if it.unit == TimeUnit::NANOS)
}

fn columns<T: FromIterator<(String, Value)>>(row: &Row) -> Result<T> {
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
        // These become strings, which an integer attribute refuses: it could want days, seconds or YYYYMMDD.
        Field::Date(days) => date(i64::from(*days) * DAY_MS)?,
        Field::TimestampMillis(milliseconds) => date(*milliseconds)?,
        Field::TimestampMicros(microseconds) => date(microseconds.div_euclid(1000))?,
        _ => bail!("its type has no counterpart here; make it an integer or a string, or --ignore it"),
    })
}

fn date(milliseconds: i64) -> Result<Value> {
    Ok(Date::try_from(milliseconds)?.to_string().into())
}
