//! Tests that keep the workspace's structure as `ARCHITECTURE.md` describes it. They read the source
//! files and manifests, and build none of the other crates.

#![cfg(test)]

mod cycles;
mod layers;
mod rooms;

use std::fs;
use std::path::{Path, PathBuf};

fn workspace_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in testing/tidy")
}

/// The folders of the crates in one folder of the workspace, such as `crates/core`.
fn crates_in(folder: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(workspace_root().join(folder)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.join("Cargo.toml").exists()).collect()
}
