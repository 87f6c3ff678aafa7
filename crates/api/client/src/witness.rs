//! The highest place in the log that a client has been given. By it a node can tell that its cluster has gone back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use reqwest::Url;
use tideline_model::Place;

/// Every place is padded to this, so that one write replaces it.
const SAVED_BYTES: usize = 63;

/// At first its place is 0, which is before any change.
#[derive(Debug, Default)]
pub(crate) struct Witness {
    highest: Mutex<Place>,
    /// Where the place outlasts the process, with one file for each node's address.
    files: Vec<PathBuf>,
}

impl Witness {
    /// Goes on from what earlier processes have seen at these addresses.
    pub fn saved_in<'a>(folder: &Path, nodes: impl Iterator<Item = &'a Url>) -> Self {
        let name = |url: &Url| url.as_str().replace(|it: char| !it.is_ascii_alphanumeric() && it != '.', "_");
        let mut files = Vec::from_iter(nodes.map(|url| folder.join(name(url))));
        files.sort_by_cached_key(|file| fs::metadata(file).and_then(|it| it.modified()).ok());
        let saved = files.iter().filter_map(|file| read(file));
        let highest = saved.fold(Place::default(), |held, later| held.after_answer(held, later));
        Self { highest: Mutex::new(highest), files }
    }

    pub fn place(&self) -> Place {
        *self.lock()
    }

    pub fn note_answer(&self, sent: Place, given: Place) {
        let mut highest = self.lock();
        let before = *highest;
        *highest = before.after_answer(sent, given);
        // A bare number names no cluster, and would be held against the next one at this address.
        if *highest != before && highest.history.is_some() {
            for file in &self.files {
                // A user without a home folder is a new client each time.
                _ = save(file, sent, given).inspect_err(|error| tracing::debug!(?file, %error, "not saved"));
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Place> {
        self.highest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn read(file: &Path) -> Option<Place> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

/// Keeps a higher place that another process has saved meanwhile.
fn save(file: &Path, sent: Place, given: Place) -> io::Result<()> {
    let is_same_log = |saved: &Place| saved.history.map(|it| it.log) == given.history.map(|it| it.log);
    let place = read(file).filter(is_same_log).map_or(given, |saved| saved.after_answer(sent, given));
    file.parent().map_or(Ok(()), fs::create_dir_all)?;
    let line = format!("{:SAVED_BYTES$}\n", place.to_string());
    File::options().create(true).write(true).truncate(false).open(file)?.write_all_at(line.as_bytes(), 0)
}
