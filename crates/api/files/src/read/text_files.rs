//! The text files that a load file names, and the encodings that both come in.
//!
//! A load file often comes from the other side of a case. So it can name only `.txt` files within its own
//! volume, and can't make the importer read some other file of this machine into the collection.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};

use super::MAX_DOCUMENT_BYTES;

/// The encoding of a load file is detected from this many of its first bytes.
pub const SAMPLE_BYTES: u64 = 1 << 20;

pub struct TextFiles {
    volume: PathBuf,
    encoding: Option<&'static Encoding>,
}

impl TextFiles {
    /// A production usually has its load file in `VOL001/DATA`, and its texts in `VOL001/TEXT`.
    pub fn beside(
        load_file: &Path,
        root: Option<&Path>,
        encoding: Option<&'static Encoding>,
    ) -> Result<Self> {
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
        let (text, encoding, is_malformed) =
            self.encoding.unwrap_or_else(|| detect_encoding(&bytes)).decode(&bytes);
        ensure!(!is_malformed, "it is not {} throughout", encoding.name());
        Ok(text.into_owned())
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

/// Decides by a byte order mark, or else by the zero bytes of UTF-16, or else by whether most of what is beyond
/// ASCII is well-formed UTF-8.
pub fn detect_encoding(sample: &[u8]) -> &'static Encoding {
    if let Some((encoding, _)) = Encoding::for_bom(sample) {
        return encoding;
    }
    let zeros_from = |first| sample.iter().skip(first).step_by(2).filter(|&&byte| byte == 0).count();
    let well_formed: usize =
        sample.utf8_chunks().map(|it| it.valid().chars().filter(|it| !it.is_ascii()).count()).sum();
    let malformed = sample.utf8_chunks().filter(|chunk| !chunk.invalid().is_empty()).count();
    if zeros_from(1) * 4 > sample.len() {
        UTF_16LE
    } else if zeros_from(0) * 4 > sample.len() {
        UTF_16BE
    } else if malformed > well_formed {
        WINDOWS_1252
    } else {
        UTF_8
    }
}
