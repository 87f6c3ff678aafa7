//! Flat, nullable columns under zstd, with one row group for each page of hits.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use parquet::basic::{Compression, LogicalType, Repetition, Type as Physical};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::DataType;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use tideline_model::AttributeKind;

use super::{Cell, Columns};

pub struct Table(SerializedFileWriter<File>);

impl Table {
    pub fn new(file: File, columns: &Columns) -> Result<Self> {
        let attributes = columns.attributes.iter().map(|(_, kind)| match kind {
            AttributeKind::Keyword => Physical::BYTE_ARRAY,
            AttributeKind::Integer => Physical::INT64,
            AttributeKind::Boolean => Physical::BOOLEAN,
        });
        let first = [Physical::INT64, Physical::BYTE_ARRAY, Physical::FLOAT];
        let types = first.into_iter().chain(attributes).chain(columns.text.then_some(Physical::BYTE_ARRAY));
        let fields = columns.names().into_iter().zip(types).map(|(name, physical)| {
            let logical = (physical == Physical::BYTE_ARRAY).then_some(LogicalType::String);
            let field = Type::primitive_type_builder(&name, physical).with_logical_type(logical);
            Ok(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?))
        });
        let schema = Type::group_type_builder("hits").with_fields(fields.collect::<Result<_>>()?).build()?;
        let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        Ok(Self(SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties.build()))?))
    }

    pub fn append(&mut self, rows: &[Vec<Cell>]) -> Result<()> {
        let mut group = self.0.next_row_group()?;
        let mut index = 0;
        while let Some(mut column) = group.next_column()? {
            let cells = rows.iter().map(|row| row[index]);
            match column.untyped() {
                ColumnWriter::ByteArrayColumnWriter(to) => write(to, cells.map(|it| Some(it.text()?.into()))),
                ColumnWriter::Int64ColumnWriter(to) => write(to, cells.map(Cell::integer)),
                ColumnWriter::BoolColumnWriter(to) => write(to, cells.map(Cell::boolean)),
                ColumnWriter::FloatColumnWriter(to) => write(to, cells.map(Cell::score)),
                _ => unreachable!("the schema has no other type"),
            }?;
            column.close()?;
            index += 1;
        }
        group.close()?;
        Ok(())
    }

    pub fn finish(self) -> Result<File> {
        Ok(self.0.into_inner()?)
    }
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

    fn integer(self) -> Option<i64> {
        if let Self::Integer(number) = self { Some(number) } else { None }
    }

    fn boolean(self) -> Option<bool> {
        if let Self::Boolean(flag) = self { Some(flag) } else { None }
    }

    fn score(self) -> Option<f32> {
        if let Self::Score(score) = self { Some(score as f32) } else { None }
    }
}
