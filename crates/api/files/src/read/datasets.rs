//! Spark, DuckDB and Arrow write one table as a folder of files. A column by which it is partitioned is then
//! only in the names of the folders, as in `matter=m1/part-0.parquet`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use percent_encoding::percent_decode_str;
use walkdir::WalkDir;

use super::mail;
use crate::Format;

/// What those programs put into a folder's name for a missing value.
const NO_VALUES: [&str; 3] = ["__HIVE_DEFAULT_PARTITION__", "NULL", ""];
/// The folders in which Delta, Hudi and Spark note which of a table's files count.
const BOOKKEEPING: [&str; 4] = ["_delta_log", ".hoodie", "_spark_metadata", "_temporary"];

/// The files of a data set, in the order of their names. Any other path, such as a folder of mail, stands for
/// itself.
pub fn files(path: &Path, skipped: &mut Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let (mut files, mut notes, mut bookkeeping) = (Vec::new(), Vec::new(), None);
    let mut entries = WalkDir::new(path).min_depth(1).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next().transpose()? {
        let name = entry.file_name().to_string_lossy();
        match Format::of(entry.path()) {
            _ if entry.file_type().is_dir() && BOOKKEEPING.contains(&&*name) => {
                entries.skip_current_dir();
                bookkeeping = Some(entry.into_path());
            }
            _ if entry.file_type().is_dir() || is_marker(&name) => {}
            // Spark writes a file even for a part without rows.
            Ok(Format::Csv) if entry.metadata()?.len() == 0 => {}
            Ok(Format::Parquet | Format::Jsonl | Format::Csv) => files.push(entry.into_path()),
            _ if entry.path().extension().is_some_and(|it| it == "json") => files.push(entry.into_path()),
            _ if Format::of_input(entry.path()).is_ok() && !name.ends_with(".txt") => {
                return Ok(vec![path.to_owned()]);
            }
            _ if entry.path().strip_prefix(path).is_ok_and(is_hidden) || name.starts_with('_') => {
                notes.push(entry.into_path())
            }
            _ => return Ok(vec![path.to_owned()]),
        }
    }
    if let Some(folder) = bookkeeping {
        bail!(
            "{}: a table with this folder keeps files of rows that were deleted or never committed, as a Delta table \
             does; write it out as plain Parquet",
            folder.display()
        );
    }
    if let Some(file) = files.iter().find(|file| file.strip_prefix(path).is_ok_and(is_hidden)) {
        bail!(
            "{}: it is hidden, and may be a program's stale copy; rename it or move it away",
            file.display()
        );
    }
    if files.is_empty() {
        return Ok(vec![path.to_owned()]);
    }
    if let Some(file) = notes.iter().find(|file| mail::begins_as_mail(file)) {
        bail!(
            "{}: it is mail in a folder of tables; name the mail and the tables one by one",
            file.display()
        );
    }
    skipped.extend(notes);
    Ok(files)
}

/// Whether a file of this name is a marker or a checksum, and so has no records.
fn is_marker(name: &str) -> bool {
    ["_SUCCESS", "_metadata", "_common_metadata", ".DS_Store", ".gitkeep", ".gitignore"].contains(&name)
        || ["_started_", "_committed_", "._"].iter().any(|start| name.starts_with(start))
        || name.ends_with(".crc")
}

fn is_hidden(path: &Path) -> bool {
    let is_set_aside = |folder: &[u8]| folder.starts_with(b"_") && !folder.contains(&b'=');
    path.iter().any(|name| name.as_encoded_bytes().starts_with(b"."))
        || path.iter().rev().skip(1).any(|folder| is_set_aside(folder.as_encoded_bytes()))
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
