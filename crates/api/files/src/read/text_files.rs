//! The text files that a load file names, and the encodings that both come in.
//!
//! A load file often comes from the other side of a case. So it can name only `.txt` files within its own
//! volume, and can't make the importer read some other file of this machine into the collection.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::{MAX_DOCUMENT_BYTES, text};

pub struct TextFiles {
    volume: PathBuf,
    encoding: Option<String>,
}

impl TextFiles {
    /// A production usually has its load file in `VOL001/DATA`, and its texts in `VOL001/TEXT`.
    pub fn beside(load_file: &Path, root: Option<&Path>, encoding: Option<String>) -> Result<Self> {
        let mut volume = root.unwrap_or(load_file).canonicalize().context("--text-root")?;
        if root.is_none() {
            volume.pop();
            if volume.file_name().is_some_and(|name| name.eq_ignore_ascii_case("data")) {
                volume.pop();
            }
        }
        Ok(Self { volume, encoding })
    }

    /// Whether a cell where a text belongs holds a path in its place.
    pub fn is_named_by(cell: &str) -> bool {
        is_text_file(Path::new(cell.trim())) && cell.contains(['\\', '/']) && !cell.contains('\n')
    }

    pub fn read(&self, written: &str) -> Result<String> {
        let mut bytes = Vec::new();
        let limit = MAX_DOCUMENT_BYTES as u64;
        std::fs::File::open(self.find(written)?)?.take(limit + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= limit, "it has over {} MiB", limit >> 20);
        text::decode(&bytes, self.encoding.as_deref())
    }

    /// The path may use either slash, and may begin with the volume's own name.
    fn find(&self, written: &str) -> Result<PathBuf> {
        let relative: PathBuf =
            written.trim().split(['\\', '/']).filter(|name| !["", "."].contains(name)).collect();
        let within = self.volume.file_name().and_then(|name| relative.strip_prefix(name).ok());
        let candidates = [Some(relative.as_path()), within].into_iter().flatten();
        let found = candidates.filter_map(|path| self.volume.join(path).canonicalize().ok()).next();
        let volume = self.volume.display();
        let path = found.with_context(|| {
            format!("there is no such file in {volume}; --text-root names another folder")
        })?;
        ensure!(
            path.starts_with(&self.volume) && is_text_file(&path),
            "it is not a .txt file within {volume}"
        );
        // A pipe would be waited on for ever.
        ensure!(path.is_file(), "it is not a regular file");
        Ok(path)
    }
}

fn is_text_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("txt"))
}
