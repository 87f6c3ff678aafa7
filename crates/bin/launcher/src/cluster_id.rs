//! The file `cluster-id` beside a node's configuration, whose first line names the node's cluster in decimal.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tideline_state::ClusterId;

use crate::durable::{ANYONE_READS, replace};
use crate::node_file::read;

const CLUSTER_ID: &str = "cluster-id";
/// Random text that names a configuration from release 0.7.0 on. That release copied it into the node's marks.
const SETUP_ID: &str = "setup-id";

pub struct ClusterIdFile {
    pub path: PathBuf,
}

impl ClusterIdFile {
    /// Several configurations may share a folder, so any but `node.toml` gives its name to the file.
    pub fn beside(config: &Path) -> Self {
        let mut name = config.file_name().unwrap_or_default().to_owned();
        if name == "node.toml" {
            return Self { path: config.with_file_name(CLUSTER_ID) };
        }
        name.push(format!(".{CLUSTER_ID}"));
        Self { path: config.with_file_name(name) }
    }

    /// Returns `None` if the file is absent, or doesn't begin with an id.
    pub fn read(&self) -> Option<ClusterId> {
        read(&self.path)
            .ok()?
            .trim_start_matches('\u{feff}')
            .split_whitespace()
            .next()?
            .parse()
            .ok()
            .map(ClusterId)
    }

    pub fn write(&self, cluster: ClusterId) -> Result<()> {
        replace(&self.path, &format!("{}\n", cluster.0), ANYONE_READS)
    }
}

/// Gives a new configuration an empty setup id, so that it can't pass for the one of folders from before `cluster-id`.
/// Earlier releases take that for none.
pub(crate) fn mark_as_new(home: &Path) -> Result<()> {
    replace(&home.join(SETUP_ID), "", ANYONE_READS)
}

/// Whether a configuration and marks from before `cluster-id` have the same setup id, or are both too old for one.
pub fn are_of_one_setup(home: &Path, marks: &Path) -> bool {
    let id_in = |folder: &Path| {
        Some(read(&folder.join(SETUP_ID)).ok()?.split_whitespace().next().unwrap_or_default().to_owned())
    };
    id_in(home) == id_in(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_is_read_as_an_editor_or_an_earlier_release_saves_it() {
        let folder = tempfile::tempdir().unwrap();
        let file = ClusterIdFile::beside(&folder.path().join("node.toml"));
        for (text, id) in
            [("17", Some(17)), ("\u{feff}17 \r\n", Some(17)), ("17\nc0ffee\n", Some(17)), ("", None)]
        {
            std::fs::write(&file.path, text).unwrap();
            assert_eq!(file.read(), id.map(ClusterId), "{text:?}");
        }
    }
}
