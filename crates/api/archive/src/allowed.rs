//! The archives that a node may read and write itself. Only its operator's configuration names them.

use std::collections::BTreeMap;
use std::path::{Component, Path};
use std::sync::Mutex;

use anyhow::{Result, ensure};

use crate::encryption::Identities;
use crate::store::Archive;

/// So many archives keep their connections.
const MOST_OPEN: usize = 8;

#[derive(Default)]
pub struct AllowedArchives {
    roots: Vec<String>,
    identities: Identities,
    open: Mutex<BTreeMap<String, Archive>>,
}

impl AllowedArchives {
    /// A node has less memory to spare for checking an archive than a command has.
    pub const FILES_AT_ONCE: usize = 2;

    /// Allows the archives at these locations and beneath them.
    pub fn new(roots: Vec<String>, identities: Identities) -> Result<Self> {
        for root in &roots {
            let has_bucket =
                root.strip_prefix("s3://").is_some_and(|rest| !rest.is_empty() && !rest.starts_with('/'));
            ensure!(
                has_bucket || Path::new(root).is_absolute(),
                "{root:?} is neither an absolute path nor s3://bucket/prefix"
            );
        }
        Ok(Self { roots, identities, open: Mutex::default() })
    }

    pub fn allows(&self, location: &str) -> bool {
        let path = Path::new(location);
        let is_beneath = |root: &String| {
            path.starts_with(root) && root.starts_with("s3://") == location.starts_with("s3://")
        };
        !path.components().any(|it| it == Component::ParentDir)
            && !location.starts_with("s3:///")
            && self.roots.iter().any(is_beneath)
    }

    pub fn open(&self, location: &str) -> Result<Archive> {
        ensure!(self.allows(location), "{location} is not among its `archives`");
        let mut open = self.open.lock().expect("a panic ends the process");
        if !open.contains_key(location) {
            if open.len() == MOST_OPEN {
                open.clear();
            }
            open.insert(
                location.to_owned(),
                Archive::open(location)?.with_identities(self.identities.clone()),
            );
        }
        Ok(open[location].afresh())
    }

    /// Whether the location is allowed, and is known not to have the archive with this id.
    pub async fn has_other_at(&self, location: &str, id: &str) -> bool {
        if !self.allows(location) {
            return false;
        }
        match Archive::open(location) {
            Ok(archive) => archive.root().await.is_ok_and(|root| root.is_none_or(|it| it.id != id)),
            Err(_) => Path::new(location).try_exists().is_ok_and(|exists| !exists),
        }
    }

    /// Like [`Archive::create_lasting`].
    pub fn create_lasting(&self, location: &str, collection: &str) -> Result<Archive> {
        ensure!(self.allows(location), "{location} is not among its `archives`");
        let mut archive = Archive::create_lasting(location, collection)?;
        archive.files_at_once = Self::FILES_AT_ONCE;
        Ok(archive.with_identities(self.identities.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_beneath_a_configured_location_is_allowed() {
        let allowed = |roots: &[&str]| {
            AllowedArchives::new(roots.iter().map(|it| it.to_string()).collect(), Identities::default())
        };
        let archives = allowed(&["/mnt/evidence/", "s3://firm/backups"]).unwrap();
        for inside in ["/mnt/evidence", "/mnt/evidence/2027", "s3://firm/backups/", "s3://firm/backups/a"] {
            assert!(archives.allows(inside), "{inside}");
        }
        let folders =
            ["/mnt", "/mnt/evidence2", "/mnt/evidence/../etc", "mnt/evidence", "", "s3:/firm/backups"];
        for outside in folders.into_iter().chain(["s3://firm", "s3://firm2/backups", "s3:///firm/backups"]) {
            assert!(!archives.allows(outside), "{outside}");
        }
        assert!(["", "evidence", "s3://", "s3:///"].iter().all(|root| allowed(&[root]).is_err()));
    }
}
