//! A matrix as `numpy.save` writes it:
//!
//! ```text
//! "\x93NUMPY", major and minor version      8 bytes
//! the header's length                       little-endian; u16 in version 1, u32 after
//! {'descr': '<f4', 'fortran_order': False, 'shape': (1000, 768), }
//! the rows
//! ```

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use serde::Deserialize;
use tideline_model::Schema;

const MAGIC: &[u8] = b"\x93NUMPY";
const MAX_HEADER_BYTES: u32 = 1 << 16;

#[derive(Deserialize)]
struct Header {
    descr: String,
    fortran_order: bool,
    shape: Vec<u64>,
}

pub struct Vectors {
    file: BufReader<File>,
    row: Vec<u8>,
    decode: fn(&[u8]) -> Vec<f32>,
}

impl Vectors {
    /// The file must have exactly one row for each of the `records`. With a row missing, every later
    /// document would silently get its neighbour's vector.
    pub fn open(path: &Path, records: u64) -> Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        let Header { descr, fortran_order, shape } = header(&mut file).context("it is not a .npy file")?;
        let &[rows, dimensions] = &shape[..] else { bail!("its shape is {shape:?}, which is not a matrix") };
        ensure!(rows == records, "it has {rows} rows, but there are {records} records");
        ensure!(dimensions <= Schema::MAX_DIMENSIONS.into(), "its rows have {dimensions} dimensions");
        ensure!(!fortran_order, "it is in Fortran order; save numpy.ascontiguousarray(vectors)");
        let (width, decode): (u64, fn(&[u8]) -> _) = match &*descr {
            "<f2" => (2, |row| floats(row, |bytes| f16::from_le_bytes(bytes).to_f32())),
            "<f4" => (4, |row| floats(row, f32::from_le_bytes)),
            "<f8" => (8, |row| floats(row, |bytes| f64::from_le_bytes(bytes) as f32)),
            _ => bail!("it holds {descr}, not little-endian float16, float32 or float64"),
        };
        let end = file.stream_position()? + rows * dimensions * width;
        ensure!(file.get_ref().metadata()?.len() == end, "its size doesn't fit its shape; is it cut short?");
        Ok(Self { file, row: vec![0; (dimensions * width) as usize], decode })
    }

    pub fn next_row(&mut self) -> Result<Vec<f32>> {
        self.file.read_exact(&mut self.row).context("can't read its row of the .npy file")?;
        Ok((self.decode)(&self.row))
    }
}

fn header(file: &mut impl Read) -> Result<Header> {
    let mut start = [0; 8];
    let mut length = [0; 4];
    file.read_exact(&mut start)?;
    ensure!(start.starts_with(MAGIC), "it starts with other bytes");
    file.read_exact(&mut length[..if start[MAGIC.len()] == 1 { 2 } else { 4 }])?;
    let mut python = String::new();
    file.take(u32::from_le_bytes(length).min(MAX_HEADER_BYTES).into()).read_to_string(&mut python)?;
    let json = python.to_lowercase().replace(' ', "").replace('\'', "\"").replace('(', "[").replace(')', "]");
    Ok(serde_json::from_str(&json.replace(",]", "]").replace(",}", "}"))?)
}

fn floats<const WIDTH: usize>(row: &[u8], float: fn([u8; WIDTH]) -> f32) -> Vec<f32> {
    row.as_chunks().0.iter().copied().map(float).collect()
}
