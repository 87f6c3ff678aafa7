//! Checks that crates depend only on their own layer and those below it. Cargo itself rules out
//! cycles between crates. Dependencies of tests and examples are not restricted.

use std::fs;
use std::path::{Path, PathBuf};

use toml::Table;

use crate::{crates_in, workspace_root};

/// From the lowest to the highest. The programs come after `testing`, because the demo and the load
/// generator get their documents from `testing/corpus`.
pub const LAYERS: [&str; 6] =
    ["crates/core", "crates/engine", "crates/cluster", "crates/api", "testing", "crates/bin"];

fn manifest(folder: &Path) -> Table {
    fs::read_to_string(folder.join("Cargo.toml")).unwrap().parse().unwrap()
}

/// The folders of the workspace's crates that the crate in `folder` depends on directly.
fn dependencies(folder: &Path) -> Vec<PathBuf> {
    let workspace = manifest(workspace_root());
    let known = &workspace["workspace"]["dependencies"];
    let manifest = manifest(folder);
    let Some(dependencies) = manifest.get("dependencies").and_then(|table| table.as_table()) else {
        return Vec::new();
    };
    let paths = dependencies.keys().filter_map(|name| known.get(name)?.get("path")?.as_str());
    paths.map(|path| workspace_root().join(path)).collect()
}

#[test]
fn no_crate_depends_on_a_higher_layer() {
    for (level, layer) in LAYERS.iter().enumerate() {
        let higher: Vec<_> = LAYERS[level + 1..].iter().flat_map(|layer| crates_in(layer)).collect();
        for folder in crates_in(layer) {
            for dependency in dependencies(&folder) {
                assert!(!higher.contains(&dependency), "{folder:?} depends on {dependency:?}, above it");
            }
        }
    }
}

#[test]
fn the_server_links_neither_the_load_generator_nor_the_fault_injector() {
    let mut unvisited = vec![workspace_root().join("crates/bin/tideline")];
    let mut linked = Vec::new();
    while let Some(folder) = unvisited.pop() {
        if !linked.contains(&folder) {
            unvisited.extend(dependencies(&folder));
            linked.push(folder);
        }
    }
    let is_linked = |name| linked.iter().any(|folder| folder.ends_with(name));
    assert!(is_linked("server"));
    assert!(!is_linked("bench") && !is_linked("chaos"));
}
