//! Ties a node's marks to its configuration.
//!
//! A node's `data` and `marks` vouch for each other, so both together pass for its own even if they are another
//! cluster's. Only something outside both can tell. So the marks record two things about the configuration:
//!
//! - Its *setup id*, a line of random text. That is a file of its own, because release 0.6.0 refuses an unknown key in
//!   `node.toml`. Nothing else changes it, so marks with another id are foreign.
//! - Its certificate authority, which even a read-only configuration has. An operator may replace it, so it can show
//!   that the marks are the node's own, but not that they are foreign.
//!
//! Two clusters may be founded from one configuration, so that also records the cluster which its node has joined.
//!
//! Each record has a text, and then a line with its digest. A damaged one counts as absent, like any other mark.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tideline_model::Digest;

use crate::durable::{ANYONE_READS, replace};
use crate::node_file::read;

pub(crate) const SETUP_ID: &str = "setup-id";
const CLUSTER_ID: &str = "cluster-id";
const AUTHORITY: &str = "authority-digest";

pub(crate) fn draw() -> String {
    format!("{:032x}\n", rand::random::<u128>())
}

/// A configuration and its marks, as they were when the node started.
pub struct Setup {
    home: PathBuf,
    marks: PathBuf,
    own_id: Option<String>,
    marked_id: Option<String>,
    own_authority: String,
    marked_authority: Option<String>,
}

impl Setup {
    /// Fails if the marks were surely made under another configuration than the one in `home`. It changes no file.
    pub fn check(home: &Path, marks: &Path, authority_pem: &str) -> Result<Self> {
        let [own_path, copy_path] = [home, marks].map(|folder| folder.join(SETUP_ID));
        let own_id = own_path.exists().then(|| read(&own_path)).transpose()?;
        let own_id = own_id.map(|text| text.trim().to_owned()).filter(|id| !id.is_empty());
        let [marked_id, marked_authority] = [SETUP_ID, AUTHORITY].map(|name| read_record(&marks.join(name)));
        ensure!(
            own_id.as_ref().zip(marked_id.as_ref()).is_none_or(|(own, marked)| own == marked),
            "the marks are of another node or another cluster: {} differs from {}. Give the node its own `data` and \
             `marks`, or empty ones. If they are its own, and only its configuration was made anew, delete the first file",
            copy_path.display(),
            own_path.display()
        );
        let own_authority =
            Digest::of(String::from_iter(authority_pem.split_whitespace()).as_bytes()).to_string();
        Ok(Self {
            home: home.into(),
            marks: marks.into(),
            own_id,
            marked_id,
            own_authority,
            marked_authority,
        })
    }

    /// Whether the marks are known to belong to this configuration. If neither side has any record, both were last
    /// used by release 0.6.0 or an earlier one, and this is their upgrade.
    pub fn vouches_for_marks(&self) -> bool {
        let is_upgrade = self.own_id.is_none() && self.marked_id.is_none() && self.marked_authority.is_none();
        let has_same_id = self.own_id.is_some() && self.own_id == self.marked_id;
        has_same_id || self.has_same_authority() || is_upgrade || self.is_one_folder()
    }

    /// Records that the marks belong to this configuration. One without a setup id gets that of the marks, or a
    /// new one, unless its folder is read-only.
    pub fn record(&self) -> Result<()> {
        if self.is_one_folder() {
            return Ok(());
        }
        // This comes first, since an id that the marks lack would cast doubt on them after a crash.
        if !self.has_same_authority() {
            write_record(&self.marks.join(AUTHORITY), &self.own_authority)?;
        }
        let id = self.own_id.clone().or_else(|| {
            let id = self.marked_id.clone().unwrap_or_else(draw);
            replace(&self.home.join(SETUP_ID), &id, ANYONE_READS).ok().map(|()| id)
        });
        match id.filter(|_| self.marked_id.is_none()) {
            Some(id) => write_record(&self.marks.join(SETUP_ID), id.trim()),
            None => Ok(()),
        }
    }

    fn has_same_authority(&self) -> bool {
        self.marked_authority.as_ref() == Some(&self.own_authority)
    }

    /// Whether the marks lie in the configuration's own folder, where a copy of the id would overwrite it.
    fn is_one_folder(&self) -> bool {
        self.home.join(".").canonicalize().ok() == self.marks.canonicalize().ok()
    }
}

/// The file that names the cluster which a configuration's node has joined.
pub struct ClusterRecord(PathBuf);

impl ClusterRecord {
    /// Several configurations may share a folder, so any but `node.toml` gives its name to the record.
    pub fn beside(config: &Path) -> Self {
        let mut name = config.file_name().unwrap_or_default().to_owned();
        if name == "node.toml" {
            return Self(config.with_file_name(CLUSTER_ID));
        }
        name.push(format!(".{CLUSTER_ID}"));
        Self(config.with_file_name(name))
    }

    /// Whether the node was last in another cluster than this one.
    pub fn was_in_other_than(&self, cluster: u64) -> bool {
        read_record(&self.0).is_some_and(|joined| joined != cluster.to_string())
    }

    pub fn record_cluster(&self, cluster: u64) -> Result<()> {
        let cluster = cluster.to_string();
        if read_record(&self.0).as_ref() == Some(&cluster) { Ok(()) } else { write_record(&self.0, &cluster) }
    }
}

fn record_of(text: &str) -> String {
    format!("{text}\n{}\n", Digest::of(text.as_bytes()))
}

fn write_record(path: &Path, text: &str) -> Result<()> {
    replace(path, &record_of(text), ANYONE_READS)
}

/// The text of an intact record.
fn read_record(path: &Path) -> Option<String> {
    let record = read(path).ok()?;
    let (text, _digest) = record.trim_end().rsplit_once('\n')?;
    (record_of(text) == record).then(|| text.to_owned())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::{TempDir, tempdir};

    use super::*;

    /// A configuration and its marks after their upgrade from a release without setup ids.
    fn upgraded(authority: &str) -> (TempDir, TempDir) {
        let (home, marks) = (tempdir().unwrap(), tempdir().unwrap());
        let setup = Setup::check(home.path(), marks.path(), authority).unwrap();
        assert!(setup.vouches_for_marks());
        setup.record().unwrap();
        (home, marks)
    }

    /// Returns `None` if the marks are refused.
    fn vouches(home: &TempDir, marks: &TempDir, authority: &str) -> Option<bool> {
        Setup::check(home.path(), marks.path(), authority).ok().map(|setup| setup.vouches_for_marks())
    }

    #[test]
    fn the_id_decides_and_without_one_the_authority() {
        let ((home, marks), (_, foreign)) = (upgraded("own\n"), upgraded("foreign\n"));
        assert_eq!(vouches(&home, &marks, "replaced\n"), Some(true));
        assert_eq!(vouches(&home, &foreign, "own\n"), None);
        assert_eq!(vouches(&home, &tempdir().unwrap(), "own\n"), Some(false));

        // The operator's copy of the configuration lacks the file.
        fs::remove_file(home.path().join(SETUP_ID)).unwrap();
        assert_eq!(vouches(&home, &foreign, "own\n"), Some(false));
        assert_eq!(vouches(&home, &marks, "own\r\n"), Some(true));
        Setup::check(home.path(), marks.path(), "own\n").unwrap().record().unwrap();
        assert_eq!(vouches(&home, &marks, "replaced\n"), Some(true));
        assert_eq!(vouches(&home, &foreign, "own\n"), None);
    }

    #[test]
    fn a_configuration_that_cannot_be_written_knows_its_marks() {
        let (marks, (_, foreign)) = (tempdir().unwrap(), upgraded("foreign"));
        let check = |it: &TempDir| Setup::check(&marks.path().join("absent"), it.path(), "own").unwrap();
        check(&marks).record().unwrap();
        assert!(!marks.path().join(SETUP_ID).exists());
        assert!(check(&marks).vouches_for_marks() && !check(&foreign).vouches_for_marks());
    }

    #[test]
    fn an_empty_file_is_no_id_and_no_copy_overwrites_the_file_itself() {
        let (home, marks) = upgraded("own");
        let id = fs::read(home.path().join(SETUP_ID)).unwrap();
        Setup::check(home.path(), &home.path().join("."), "own").unwrap().record().unwrap();
        assert_eq!(fs::read(home.path().join(SETUP_ID)).unwrap(), id);
        assert_eq!(vouches(&home, &home, "own"), Some(true));
        fs::write(home.path().join(SETUP_ID), "").unwrap();
        assert_eq!(vouches(&home, &marks, "own"), Some(true));
    }

    #[test]
    fn a_damaged_copy_is_written_again_and_only_an_intact_foreign_one_is_refused() {
        let (home, marks) = upgraded("own");
        let path = marks.path().join(SETUP_ID);
        let own = fs::read(&path).unwrap();
        for bit in 0..8 * own.len() {
            let mut damaged = own.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            let setup = Setup::check(home.path(), marks.path(), "own").unwrap();
            assert!(setup.vouches_for_marks() && setup.marked_id.is_none(), "bit {bit}");
        }
        Setup::check(home.path(), marks.path(), "own").unwrap().record().unwrap();
        assert_eq!(fs::read(&path).unwrap(), own);
        write_record(&path, "other").unwrap();
        assert_eq!(vouches(&home, &marks, "own"), None);
    }
}
