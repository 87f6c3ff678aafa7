//! Spark, DuckDB and Arrow write one table as a folder of files. A column by which it is partitioned is then
//! only in the names of the folders, as in `matter=m1/part-0.parquet`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use percent_encoding::percent_decode_str;
use walkdir::{DirEntry, WalkDir};

use crate::Format;

/// What those programs put into a folder's name for a missing value.
const NO_VALUES: [&str; 3] = ["__HIVE_DEFAULT_PARTITION__", "NULL", ""];

/// The files of a data set, in the order of their names. Any other path, such as a folder of mail, stands for
/// itself.
pub fn files(path: &Path) -> Result<Vec<PathBuf>> {
    // Markers and checksums have such names, as `_SUCCESS` does.
    let is_data = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() == 0
            || !name.starts_with(['_', '.'])
            || (entry.file_type().is_dir() && name.contains('='))
    };
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in WalkDir::new(path).sort_by_file_name().into_iter().filter_entry(is_data) {
        let entry = entry?;
        match Format::of(entry.path()) {
            _ if entry.file_type().is_dir() => {}
            // Spark writes a file even for a part without rows.
            Ok(Format::Csv) if entry.metadata()?.len() == 0 => {}
            Ok(Format::Parquet | Format::Jsonl | Format::Csv) => files.push(entry.into_path()),
            _ if entry.path().extension().is_some_and(|it| it == "json") => files.push(entry.into_path()),
            _ => return Ok(vec![path.to_owned()]),
        }
    }
    ensure!(
        !path.join("_delta_log").exists(),
        "{}: a Delta table keeps files of rows that were deleted; write it out as plain Parquet",
        path.display()
    );
    Ok(if files.is_empty() { vec![path.to_owned()] } else { files })
}

/// The columns in the names of the folders right above a file, and of any others in its path as it was given. A missing value is empty.
pub fn partitions(file: &Path) -> Result<Vec<(String, String)>> {
    let decoded = |text: &str| percent_decode_str(text).decode_utf8().map_or(text.to_owned(), Into::into);
    let column = |folder: &Path| {
        let (name, value) = folder.file_name()?.to_str()?.split_once('=')?;
        Some((decoded(name), if NO_VALUES.contains(&value) { String::new() } else { decoded(value) }))
    };
    let given = file.ancestors().skip(1).filter_map(column);
    Ok(std::path::absolute(file)?.ancestors().skip(1).map_while(column).chain(given).collect())
}
