//! A Concordance load file in UTF-8, with each document's text in a file of its own.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tempfile::TempDir;

use super::{Cell, Columns};
use crate::load_file::{NEWLINE, QUOTE, SEPARATOR, TEXT_PATH};

const TEXTS_PER_FOLDER: u64 = 1000;
const RANK_COLUMN: usize = 0;
const ID_COLUMN: usize = 1;
const SCORE_COLUMN: usize = 2;

pub struct Table {
    file: BufWriter<File>,
    pub texts: Option<Texts>,
    is_ranked: bool,
    /// The names of the columns, unless the user accepts that values are changed.
    exact: Vec<String>,
}

/// The folder of text files. It has a temporary name until all of them have been written.
pub struct Texts {
    draft: TempDir,
    path: PathBuf,
    count: u64,
}

impl Table {
    pub fn new(file: File, path: &Path, columns: &Columns) -> Result<Self> {
        let texts = columns.text.then(|| Texts::beside(path)).transpose()?;
        let mut names = columns.names();
        if let Some(last) = names.last_mut().filter(|_| columns.text) {
            *last = TEXT_PATH.to_owned();
        }
        let exact = if columns.may_change { Vec::new() } else { names.clone() };
        let mut table = Self { file: BufWriter::new(file), texts, is_ranked: columns.is_ranked, exact };
        table.check(&names, "the heading")?;
        table.file.write_all("\u{feff}".as_bytes())?;
        table.write_line(names)?;
        Ok(table)
    }

    /// If the table has texts, the last cell is the text.
    pub fn append(&mut self, cells: &[Cell]) -> Result<()> {
        let mut fields: Vec<String> = cells.iter().map(|cell| cell.to_string()).collect();
        if let Some((texts, text)) = self.texts.as_mut().zip(fields.last_mut()) {
            *text = texts.add(text)?;
        }
        self.check(&fields, &format!("{:?}", fields[ID_COLUMN]))?;
        self.write_line(fields)
    }

    fn check(&self, fields: &[String], row: &str) -> Result<()> {
        for (name, field) in self.exact.iter().zip(fields) {
            ensure!(
                !field.contains([NEWLINE, SEPARATOR, '\r']),
                "nothing was exported, because a load file can't hold the {name:?} of {row}: {NEWLINE} is read as a \
                 line break, a carriage return becomes a line feed, and the byte 0x14 becomes a blank.\n\
                 Choose another format, leave the attribute out with --omit, or add --accept-changes"
            );
        }
        Ok(())
    }

    pub fn finish(self) -> Result<File> {
        Ok(self.file.into_inner()?)
    }

    fn write_line(&mut self, mut fields: Vec<String>) -> Result<()> {
        if !self.is_ranked {
            // Review tools expect the id in the first column, and the other side has no use for these.
            fields.remove(SCORE_COLUMN);
            fields.remove(RANK_COLUMN);
        }
        let quote = |field: String| format!("{QUOTE}{}{QUOTE}", as_written(&field));
        let line = fields.into_iter().map(quote).collect::<Vec<_>>().join(&SEPARATOR.to_string());
        Ok(write!(self.file, "{line}\r\n")?)
    }
}

/// The format has no escapes, so a separator within a value becomes a blank.
pub fn as_written(field: &str) -> String {
    field.replace("\r\n", "\n").replace(['\r', '\n'], &NEWLINE.to_string()).replace(SEPARATOR, " ")
}

impl Texts {
    fn beside(load_file: &Path) -> Result<Self> {
        let stem = load_file.file_stem().unwrap_or_default().display();
        let path = std::path::absolute(load_file)?.with_file_name(format!("{stem}_TEXT"));
        ensure!(!path.exists(), "{} is in the way of this export's texts", path.display());
        let draft = tempfile::Builder::new()
            .suffix(".partial")
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(path.parent().unwrap_or(Path::new("/")))?;
        Ok(Self { draft, path, count: 0 })
    }

    /// Returns the file's path as the load file gives it. Files are named by rank, since an id may be any string.
    fn add(&mut self, text: &str) -> Result<String> {
        let folder = format!("{:04}", self.count / TEXTS_PER_FOLDER + 1);
        self.count += 1;
        let name = format!("{:08}.txt", self.count);
        DirBuilder::new().recursive(true).mode(0o700).create(self.draft.path().join(&folder))?;
        let path = self.draft.path().join(&folder).join(&name);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        // The byte order mark tells every reader the encoding, even of a text that is all zero bytes.
        file.write_all(format!("\u{feff}{text}").as_bytes())?;
        Ok(format!(r"{}\{folder}\{name}", self.path.file_name().unwrap_or_default().display()))
    }

    pub fn finish(self) -> Result<()> {
        rustix::fs::syncfs(File::open(self.draft.path())?)?;
        std::fs::rename(self.draft.path(), &self.path)?;
        _ = self.draft.keep();
        Ok(())
    }
}
