//! The file `setup-id`, which ties a node's marks to its configuration.
//!
//! A node's `data` and `marks` vouch for each other, so both together pass for its own even if they are another
//! cluster's. Only something outside both can tell. So each configuration gets a line of random text, which the node
//! copies into its marks. It is a file of its own because release 0.6.0 refuses an unknown key in `node.toml`.
//!
//! The copy has the text, and then a line with its digest. A damaged copy counts as absent, like any other mark.

use std::path::Path;

use anyhow::{Result, ensure};
use tideline_model::Digest;

use crate::durable::{ANYONE_READS, replace};
use crate::node_file::read;

pub const SETUP_ID: &str = "setup-id";

pub(crate) fn draw() -> String {
    format!("{:032x}\n", rand::random::<u128>())
}

/// Fails if the marks were made under another configuration than the one in `home`. If they don't say, it returns
/// the copy that they are to get. A configuration without the file is given the marks' text, or a new one. If that
/// fails, it accepts any marks. So does one whose file is empty, or lies among the marks, where a copy would overwrite it.
pub fn check_setup_id(home: &Path, marks: &Path) -> Result<Option<String>> {
    let [own_path, copy_path] = [home, marks].map(|folder| folder.join(SETUP_ID));
    if home.join(".").canonicalize().ok() == marks.canonicalize().ok() {
        return Ok(None);
    }
    let marked = read(&copy_path).ok().and_then(|copy| id_in(&copy));
    if !own_path.exists() && replace(&own_path, &marked.clone().unwrap_or_else(draw), ANYONE_READS).is_err() {
        return Ok(None);
    }
    let own = match read(&own_path)?.trim() {
        "" => return Ok(None),
        id => id.to_owned(),
    };
    let Some(marked) = marked else { return Ok(Some(copy_of(&own))) };
    ensure!(
        marked == own,
        "the marks are of another node or another cluster: {} differs from {}. Give the node its own `data` and \
         `marks`, or empty ones. If they are its own, and only its configuration was made anew, delete the first file",
        copy_path.display(),
        own_path.display()
    );
    Ok(None)
}

fn copy_of(id: &str) -> String {
    format!("{id}\n{}\n", Digest::of(id.as_bytes()))
}

/// The text of an intact copy.
fn id_in(copy: &str) -> Option<String> {
    let (id, _digest) = copy.trim_end().rsplit_once('\n')?;
    (copy_of(id) == copy).then(|| id.to_owned())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn no_copy_is_made_of_an_empty_file_or_over_the_file_itself() {
        let (home, marks) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::write(home.path().join(SETUP_ID), "").unwrap();
        assert_eq!(check_setup_id(home.path(), marks.path()).unwrap(), None);
        fs::write(home.path().join(SETUP_ID), draw()).unwrap();
        assert_eq!(check_setup_id(home.path(), &home.path().join(".")).unwrap(), None);
    }

    #[test]
    fn a_configuration_without_the_file_is_tied_to_its_marks_from_its_first_start() {
        let [own, foreign] = [(); 2].map(|()| {
            let (home, marks) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
            let copy = check_setup_id(home.path(), marks.path()).unwrap().unwrap();
            fs::write(marks.path().join(SETUP_ID), copy).unwrap();
            (home, marks)
        });
        assert!(check_setup_id(own.0.path(), foreign.1.path()).is_err());
        // The operator's copy of the configuration lacks the file.
        fs::remove_file(own.0.path().join(SETUP_ID)).unwrap();
        assert_eq!(check_setup_id(own.0.path(), own.1.path()).unwrap(), None);
        assert!(check_setup_id(own.0.path(), foreign.1.path()).is_err());
    }

    #[test]
    fn a_damaged_copy_is_written_again_and_only_an_intact_foreign_one_is_refused() {
        let (home, marks) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::write(home.path().join(SETUP_ID), draw()).unwrap();
        let own = check_setup_id(home.path(), marks.path()).unwrap().unwrap();
        let check = |copy: &[u8]| {
            fs::write(marks.path().join(SETUP_ID), copy).unwrap();
            check_setup_id(home.path(), marks.path())
        };
        assert_eq!(check(own.as_bytes()).unwrap(), None);
        for bit in 0..8 * own.len() {
            let mut damaged = own.clone().into_bytes();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(check(&damaged).unwrap().as_ref(), Some(&own), "bit {bit}");
        }
        assert!(check(copy_of("other").as_bytes()).is_err());
    }
}
