//! Reads a Parquet column of vectors a whole list at a time. The library's reader of rows makes an object of each
//! component, which takes many times longer than all the rest of an import.

use anyhow::{Result, anyhow, ensure};
use parquet::basic::{ConvertedType, Type as Physical};
use parquet::column::reader::ColumnReader;
use parquet::file::reader::FileReader;

pub struct VectorColumn {
    file: Box<dyn FileReader>,
    /// Its place among the file's leaf columns.
    leaf: usize,
    /// The definition level of an empty list. A lower one stands for no list.
    empty_level: i16,
    groups_begun: usize,
    reader: Option<ColumnReader>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
}

impl VectorColumn {
    /// `None` unless the file has a column of this name that is a list of 32-bit or 64-bit floats.
    pub fn find(file: Box<dyn FileReader>, name: &str) -> Option<Self> {
        let schema = file.metadata().file_metadata().schema_descr_ptr();
        let mut leaves =
            (0..schema.num_columns()).filter(|&leaf| schema.get_column_root(leaf).name() == name);
        let leaf = leaves.next().filter(|_| leaves.next().is_none())?;
        let (list, component) = (schema.get_column_root(leaf), schema.column(leaf));
        let fits = list.get_basic_info().converted_type() == ConvertedType::LIST
            && component.max_rep_level() == 1
            && matches!(component.physical_type(), Physical::FLOAT | Physical::DOUBLE);
        let (groups_begun, reader, definitions, repetitions) = Default::default();
        let empty_level = list.is_optional().into();
        fits.then_some(Self { file, leaf, empty_level, groups_begun, reader, definitions, repetitions })
    }

    /// The vector of the next row, if that has one. The inner error is about this row alone.
    pub fn next_row(&mut self) -> Result<Result<Option<Vec<f32>>>> {
        let mut vector = self.read_list()?;
        while self.definitions.is_empty() {
            ensure!(self.groups_begun < self.file.num_row_groups(), "its vectors end before its rows do");
            self.reader = Some(self.file.get_row_group(self.groups_begun)?.get_column_reader(self.leaf)?);
            self.groups_begun += 1;
            vector = self.read_list()?;
        }
        Ok(match self.definitions[0] {
            level if level < self.empty_level => Ok(None),
            level if level == self.empty_level || vector.len() == self.definitions.len() => Ok(Some(vector)),
            _ => Err(anyhow!("a component of its vector is null")),
        })
    }

    /// Reads the components and the levels of one row. There are no levels at the end of a row group.
    fn read_list(&mut self) -> Result<Vec<f32>> {
        self.definitions.clear();
        self.repetitions.clear();
        let (definitions, repetitions) = (Some(&mut self.definitions), Some(&mut self.repetitions));
        let (mut vector, mut wide) = (Vec::new(), Vec::new());
        match &mut self.reader {
            Some(ColumnReader::FloatColumnReader(it)) => {
                it.read_records(1, definitions, repetitions, &mut vector)?
            }
            Some(ColumnReader::DoubleColumnReader(it)) => {
                it.read_records(1, definitions, repetitions, &mut wide)?
            }
            _ => return Ok(vector),
        };
        vector.extend(wide.into_iter().map(|component| component as f32));
        Ok(vector)
    }
}
