//! The file `setup-id`, which ties a node's marks to its configuration.
//!
//! A node's `data` and `marks` vouch for each other, so both together pass for its own even if they are another
//! cluster's. Only something outside both can tell. So each configuration gets a line of random text, which the node
//! copies into its marks. It is a file of its own because release 0.6.0 refuses an unknown key in `node.toml`.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::node_file::read;

pub const SETUP_ID: &str = "setup-id";

pub(crate) fn draw() -> String {
    format!("{:032x}\n", rand::random::<u128>())
}

/// Fails if the marks were made under another configuration than the one in `home`. If they don't say, it returns
/// the id that they are to record. A configuration without the file accepts any marks.
pub fn check_setup_id(home: &Path, marks: &Path) -> Result<Option<String>> {
    let [own_path, recorded_path] = [home, marks].map(|folder| folder.join(SETUP_ID));
    let [own, recorded] =
        [&own_path, &recorded_path].map(|path| path.exists().then(|| read(path)).transpose());
    let (own, recorded) = (own?, recorded?);
    ensure!(
        own.as_ref().zip(recorded.as_ref()).is_none_or(|(own, recorded)| own.trim() == recorded.trim()),
        "the marks are of another node or another cluster: {} differs from {}. Give the node its own `data` and \
         `marks`, or empty ones. If they are its own, and only its configuration was made anew, delete the first file",
        recorded_path.display(),
        own_path.display()
    );
    Ok(own.filter(|_| recorded.is_none()))
}
