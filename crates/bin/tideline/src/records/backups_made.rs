//! Remembers the signature of each backup that this user has made, so that `restore` knows those archives again.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::state_folder::state_folder;

fn path() -> Option<PathBuf> {
    Some(state_folder()?.join("backups"))
}

pub fn note(signature: &str, signed_at: &str) -> Result<()> {
    let path = path().context("there is no home folder")?;
    let append = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let line = format!("{signature} {signed_at}\n");
        fs::File::options().create(true).append(true).open(&path)?.write_all(line.as_bytes())
    };
    append().with_context(|| format!("can't write {}", path.display()))
}

/// A file that can't be read vouches for nothing.
pub fn signatures() -> BTreeSet<String> {
    let lines = path().and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default();
    lines.lines().filter_map(|line| line.split(' ').next()).map(str::to_owned).collect()
}
