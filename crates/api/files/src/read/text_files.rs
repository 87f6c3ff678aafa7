//! The text files that a load file names.
//!
//! A load file often comes from the other side of a case. So it can name only `.txt` files within its own
//! volume, and can't make the importer read some other file of this machine into the collection.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::cells::names::squashed;
use super::cells::{keyword, trimmed};
use super::{MAX_DOCUMENT_BYTES, Options, Source, text};

/// No path is longer.
const MAX_PATH_BYTES: usize = 1024;
/// The listings of folders are forgotten when there are more than this.
const MAX_LISTINGS: usize = 64;

/// What the user says the cells of the text's column are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Texts {
    Paths,
    Inline,
}

/// Which cells of the text's column are taken for paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Paths {
    All,
    /// Those that look like one, as most in the column do.
    Likely,
    /// Those that look like one, and have a folder or name a file that is there. A text may end in a file's name.
    Certain,
    None,
}

pub struct TextFiles {
    /// No file outside this folder is read.
    volume: PathBuf,
    /// The load file's own folder.
    folder: PathBuf,
    is_root_named: bool,
    paths: Paths,
    /// Whether the user has chosen `paths`. If not, a column's name may say that it has nothing else.
    is_form_named: bool,
    encoding: Option<String>,
    text_encoding: Option<String>,
    /// The names in some folders, by their [`folded`] form.
    listings: HashMap<PathBuf, HashMap<String, Vec<OsString>>>,
}

/// Whether the cell is one line that ends in the name of a text file, or is a Windows path to any file.
pub fn looks_like_path(cell: &str) -> bool {
    if cell.len() > MAX_PATH_BYTES {
        return false;
    }
    let cell = unquoted(cell);
    let is_link = cell.contains("://") && !cell.starts_with("file://");
    let is_other_file = cell.trim_start_matches('\\').contains('\\') && !cell.contains(char::is_whitespace);
    !cell.contains('\n') && !is_link && (is_text_file(Path::new(cell)) || is_other_file)
}

impl TextFiles {
    /// A production usually has its load file in `VOL001/DATA`, and its texts in `VOL001/TEXT`.
    pub fn beside(source: &Source, is_table: bool, options: &Options) -> Result<Self> {
        let mut folder = source.path.canonicalize()?;
        folder.pop();
        let volume = match &options.text_root {
            Some(root) => root.canonicalize().context("--text-root")?,
            None if folder.file_name().is_some_and(|name| name.eq_ignore_ascii_case("data")) => {
                folder.parent().unwrap_or(&folder).to_owned()
            }
            None => folder.clone(),
        };
        let paths = match options.texts {
            Some(Texts::Paths) => Paths::All,
            Some(Texts::Inline) => Paths::None,
            None if source.has_mostly_paths => Paths::Likely,
            None if is_table => Paths::Certain,
            None => Paths::None,
        };
        let (is_root_named, encoding) = (options.text_root.is_some(), options.encoding.clone());
        Ok(Self {
            volume,
            folder,
            is_root_named,
            paths,
            is_form_named: options.texts.is_some(),
            encoding,
            text_encoding: options.text_encoding.clone(),
            listings: HashMap::new(),
        })
    }

    /// The text of the record `id`, whose cell is either that text or the path of its file.
    pub fn text(&mut self, cell: String, column: &str, id: &str) -> Result<String> {
        let name = squashed(column);
        let is_named_so = || name.ends_with("path") || name.ends_with("link");
        let paths = if !self.is_form_named && is_named_so() { Paths::All } else { self.paths };
        let is_path = match paths {
            Paths::All => !unquoted(&cell).is_empty(),
            Paths::Likely => looks_like_path(&cell),
            Paths::Certain => {
                looks_like_path(&cell)
                    && (cell.contains(['\\', '/']) || self.find(unquoted(&cell), id).is_some())
            }
            Paths::None => false,
        };
        if is_path {
            self.read(unquoted(&cell), id).with_context(|| cell.chars().take(200).collect::<String>())
        } else {
            Ok(cell)
        }
    }

    /// Whether there is a file with this path.
    pub fn has(&mut self, cell: &str, id: &str) -> bool {
        self.find(unquoted(cell), id).is_some()
    }

    fn read(&mut self, written: &str, id: &str) -> Result<String> {
        let found = self.find(written, id);
        let volume = self.volume.display();
        let path = found.with_context(|| {
            format!(
                "there is no such file in {volume}; --text-root names another folder, \
                 and --texts inline says that this is the text itself"
            )
        })?;
        ensure!(
            path.starts_with(&self.volume) && is_text_file(&path),
            "it is not a .txt file within {volume}"
        );
        // A pipe would be waited on for ever.
        ensure!(path.is_file(), "it is not a regular file");
        let mut bytes = Vec::new();
        let limit = MAX_DOCUMENT_BYTES as u64;
        std::fs::File::open(path)?.take(limit + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= limit, "it has over {} MiB", limit >> 20);
        match (&self.text_encoding, &self.encoding) {
            (None, Some(label)) => text::decode_as_its_load_file(&bytes, label),
            (label, _) => text::decode(&bytes, label.as_deref()),
        }
    }

    /// The path may use either slash and any case. It starts from the volume or from the load file's folder,
    /// or from somewhere on the machine where the production was made.
    fn find(&mut self, written: &str, id: &str) -> Option<PathBuf> {
        let names: Vec<&str> = written.split(['\\', '/']).filter(|name| !["", "."].contains(name)).collect();
        let (volume, folder) = (self.volume.clone(), self.folder.clone());
        let within = |path: &PathBuf| path.starts_with(&volume);
        let from_volume = self.follow(&volume, &names);
        if from_volume.as_ref().is_some_and(within) {
            return from_volume;
        }
        // Every volume may have a TEXT/0001.txt. So the first folders of a path are passed over only if they
        // end in the volume's name, if the file is named for the record, or if the user has named the volume.
        let stem = Path::new(names.last()?).file_stem().unwrap_or_default().to_string_lossy();
        let is_absolute = written.starts_with(['\\', '/']) || names[0].ends_with(':');
        let is_trusted = folded(&stem) == folded(id) || (self.is_root_named && is_absolute);
        let volume_name = folded(&volume.file_name().unwrap_or_default().to_string_lossy());
        let mut starts =
            (1..names.len()).filter(|&start| is_trusted || folded(names[start - 1]) == volume_name);
        let found = self.follow(&folder, &names).filter(within);
        found.or_else(|| starts.find_map(|start| self.follow(&volume, &names[start..]))).or(from_volume)
    }

    fn follow(&mut self, start: &Path, names: &[&str]) -> Option<PathBuf> {
        let exact = start.join(PathBuf::from_iter(names)).canonicalize().ok();
        exact.or_else(|| {
            names.iter().try_fold(start.to_owned(), |path, name| self.child(path, name))?.canonicalize().ok()
        })
    }

    /// If two names differ only in case, neither stands in for a third spelling.
    fn child(&mut self, folder: PathBuf, name: &str) -> Option<PathBuf> {
        if folder.join(name).exists() {
            return Some(folder.join(name));
        }
        if self.listings.len() > MAX_LISTINGS {
            self.listings.clear();
        }
        let listing = self.listings.entry(folder.clone()).or_insert_with(|| {
            let mut listing = HashMap::<_, Vec<_>>::new();
            for name in folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name()) {
                listing.entry(folded(&name.to_string_lossy())).or_default().push(name);
            }
            listing
        });
        let [only] = &listing.get(&folded(name))?[..] else { return None };
        Some(folder.join(only))
    }
}

/// A name as Windows and macOS compare it.
fn folded(name: &str) -> String {
    keyword(name).to_lowercase()
}

fn unquoted(cell: &str) -> &str {
    let linked = trimmed(cell).strip_prefix("=HYPERLINK(\"").and_then(|rest| rest.split('"').next());
    linked.unwrap_or(trimmed(cell).trim_matches('"'))
}

fn is_text_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("txt"))
}
