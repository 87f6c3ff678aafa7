//! The file that `--rejects` names, which has a line of JSON for each record that was set aside.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tideline_files::BadRecord;

/// How every line of the file begins.
const LINE_START: &[u8] = br#"{"file":""#;

pub struct Rejects {
    /// `None` if the records are named on standard error instead.
    file: Option<(PathBuf, File)>,
}

impl Rejects {
    pub const ON_STANDARD_ERROR: Self = Self { file: None };

    /// The file is truncated, because a resumed run reads every record again. A mere check keeps what an import
    /// has listed there.
    pub fn create(path: &Path, is_check: bool) -> Result<Self> {
        if is_check && has_content(path) {
            return Ok(Self::ON_STANDARD_ERROR);
        }
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        let file = file.with_context(|| format!("can't write {}", path.display()))?;
        Ok(Self { file: Some((path.to_owned(), file)) })
    }

    pub fn add(&self, record: &BadRecord) -> Result<()> {
        let Some((path, mut file)) = self.file.as_ref().map(|(path, file)| (path, file)) else {
            eprintln!("{record}");
            return Ok(());
        };
        let line = serde_json::to_string(record)? + "\n";
        file.write_all(line.as_bytes()).with_context(|| format!("can't write {}", path.display()))
    }

    /// Where the records are named, as the end of a sentence.
    pub fn place(&self) -> String {
        self.file.as_ref().map_or("above".to_owned(), |(path, _)| format!("in {}", path.display()))
    }
}

/// Refuses a path at which the list would destroy something, or would itself be read as input.
pub fn check_path<'a>(path: &Path, inputs: impl Iterator<Item = &'a PathBuf>, is_check: bool) -> Result<()> {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let folder = std::path::absolute(path)?.parent().and_then(|folder| folder.canonicalize().ok());
    let places: Vec<_> =
        folder.iter().flat_map(|it| it.ancestors()).chain([path]).filter_map(identity).collect();
    for input in inputs {
        let is_within = identity(input).is_some_and(|input| places.contains(&input));
        ensure!(!is_within, "--rejects would write into {}, which is an input", input.display());
    }
    ensure!(
        is_check || !has_content(path) || is_list_of_rejects(path)?,
        "--rejects would overwrite {}, which is not a list of bad records",
        path.display()
    );
    Ok(())
}

fn has_content(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
}

fn is_list_of_rejects(path: &Path) -> Result<bool> {
    let mut line = Vec::new();
    BufReader::new(File::open(path)?).take(1 << 20).read_until(b'\n', &mut line)?;
    let has_reason =
        serde_json::from_slice::<serde_json::Value>(&line).is_ok_and(|it| it["reason"].is_string());
    Ok(line.starts_with(LINE_START) && has_reason)
}
