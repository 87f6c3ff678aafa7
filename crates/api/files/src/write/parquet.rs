//! Nullable columns under zstd, with one row group for each page of hits.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::{ByteArrayType, DataType};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type};
use tideline_api::HitBody;
use tideline_model::{AttributeKind, Date};

use super::{Cell, Columns, parquet_vectors};

pub struct Table(SerializedFileWriter<File>);

impl Table {
    pub fn new(file: File, columns: &Columns) -> Result<Self> {
        let attributes = columns.attributes.iter().map(|&(_, kind)| Some(kind));
        let first = [Some(AttributeKind::Integer), Some(AttributeKind::Keyword), None];
        let kinds =
            first.into_iter().chain(attributes).chain(columns.text.then_some(Some(AttributeKind::Text)));
        let fields = columns.names().into_iter().zip(kinds).map(|(name, kind)| field(&name, kind));
        let vectors = columns.vectors.then(parquet_vectors::fields);
        let schema = Type::group_type_builder(crate::EXPORT_SCHEMA)
            .with_fields(fields.chain(vectors.into_iter().flatten().map(Ok)).collect::<Result<_>>()?)
            .build()?;
        let schema = Arc::new(schema);
        let mut properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        // The components of vectors hardly ever repeat, and nobody filters by them.
        for leaf in SchemaDescriptor::new(schema.clone()).columns() {
            if leaf.physical_type() == Physical::FLOAT && leaf.max_rep_level() > 0 {
                properties = properties
                    .set_column_dictionary_enabled(leaf.path().clone(), false)
                    .set_column_statistics_enabled(leaf.path().clone(), EnabledStatistics::None)
                    .set_column_compression(leaf.path().clone(), Compression::UNCOMPRESSED);
            }
        }
        Ok(Self(SerializedFileWriter::new(file, schema, Arc::new(properties.build()))?))
    }

    /// `with_vectors` has the hits of the rows, if the table has columns for their vectors.
    pub fn append(&mut self, rows: &[Vec<Cell>], with_vectors: Option<&[HitBody]>) -> Result<()> {
        let Some(first) = rows.first() else { return Ok(()) };
        let mut group = self.0.next_row_group()?;
        for index in 0..first.len() {
            let mut column = group.next_column()?.context("each cell has a column")?;
            let cells = rows.iter().map(|row| row[index]);
            match column.untyped() {
                ColumnWriter::ByteArrayColumnWriter(to) if to.get_descriptor().max_rep_level() > 0 => {
                    write_lists(to, cells.map(Cell::list))
                }
                ColumnWriter::ByteArrayColumnWriter(to) => write(to, cells.map(|it| Some(it.text()?.into()))),
                ColumnWriter::Int64ColumnWriter(to) => write(to, cells.map(Cell::integer)),
                ColumnWriter::BoolColumnWriter(to) => write(to, cells.map(Cell::boolean)),
                ColumnWriter::FloatColumnWriter(to) => write(to, cells.map(Cell::score)),
                _ => unreachable!("the schema has no other type"),
            }?;
            column.close()?;
        }
        with_vectors.map(|hits| parquet_vectors::append(&mut group, hits)).transpose()?;
        group.close()?;
        Ok(())
    }

    pub fn finish(self) -> Result<File> {
        Ok(self.0.into_inner()?)
    }
}

/// The column for an attribute of this kind. The score has no kind.
fn field(name: &str, kind: Option<AttributeKind>) -> Result<Arc<Type>> {
    let (physical, logical) = match kind {
        None => (Physical::FLOAT, None),
        Some(AttributeKind::Keyword | AttributeKind::Text) => {
            (Physical::BYTE_ARRAY, Some(LogicalType::String))
        }
        Some(AttributeKind::Integer) => (Physical::INT64, None),
        Some(AttributeKind::Boolean) => (Physical::BOOLEAN, None),
        Some(AttributeKind::Date) => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS))),
        Some(AttributeKind::Keywords) => return list_field(name),
    };
    let field = Type::primitive_type_builder(name, physical).with_logical_type(logical);
    Ok(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?))
}

/// A list of strings, in the three levels that the format prescribes.
fn list_field(name: &str) -> Result<Arc<Type>> {
    let element = field("element", Some(AttributeKind::Keyword))?;
    let list =
        Type::group_type_builder("list").with_repetition(Repetition::REPEATED).with_fields(vec![element]);
    let outer = Type::group_type_builder(name).with_logical_type(Some(LogicalType::List));
    Ok(Arc::new(
        outer.with_repetition(Repetition::OPTIONAL).with_fields(vec![Arc::new(list.build()?)]).build()?,
    ))
}

/// An empty list is written as null.
fn write_lists<'a>(
    to: &mut ColumnWriterImpl<ByteArrayType>,
    lists: impl Iterator<Item = &'a [String]>,
) -> Result<()> {
    let present = to.get_descriptor().max_def_level();
    let mut words = Vec::new();
    let mut definitions = Vec::new();
    let mut repetitions = Vec::new();
    for list in lists {
        words.extend(list.iter().map(|word| word.as_str().into()));
        for place in 0..list.len().max(1) {
            definitions.push(if list.is_empty() { 0 } else { present });
            repetitions.push(i16::from(place > 0));
        }
    }
    to.write_batch(&words, Some(&definitions), Some(&repetitions))?;
    Ok(())
}

fn write<T: DataType>(to: &mut ColumnWriterImpl<T>, cells: impl Iterator<Item = Option<T::T>>) -> Result<()> {
    let cells: Vec<_> = cells.collect();
    let is_present: Vec<i16> = cells.iter().map(|cell| cell.is_some().into()).collect();
    to.write_batch(&cells.into_iter().flatten().collect::<Vec<_>>(), Some(&is_present), None)?;
    Ok(())
}

impl<'a> Cell<'a> {
    fn text(self) -> Option<&'a str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    fn list(self) -> &'a [String] {
        if let Self::List(words) = self { words } else { &[] }
    }

    /// In a column of integers, only a date is a string.
    fn integer(self) -> Option<i64> {
        match self {
            Self::Integer(number) => Some(number),
            Self::Text(date) => Date::parse(date).ok().map(Date::milliseconds),
            _ => None,
        }
    }

    fn boolean(self) -> Option<bool> {
        if let Self::Boolean(flag) = self { Some(flag) } else { None }
    }

    fn score(self) -> Option<f32> {
        if let Self::Score(score) = self { Some(score as f32) } else { None }
    }
}
