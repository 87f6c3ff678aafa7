//! Decides which of the archives that have been at one location must have a collection that is closed into it.
//!
//! A new disk that takes turns with the old one looks just like the replacement of a lost one. So it counts as that, and
//! backups fail for the closed collections that it lacks, until the operator has said otherwise.

use anyhow::{Context, Result};
use tideline_client::{CollectionBody, Failover};

use crate::backup::BackupOptions;
use crate::plan::repeat;
use crate::record::Root;
use crate::root::ARCHIVE;
use crate::standing::sound_backup;
use crate::store::{Archive, ROOT};

/// What an archive is to a closed collection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// It is closed into this one. If the log doesn't know which disk has it, each must, since else none would miss it.
    Home,
    /// It is closed into one that this has replaced.
    Replacement,
    Other,
}

impl Archive {
    pub(crate) fn role_for(&self, closed: &CollectionBody) -> Role {
        if !closed.archive.as_ref().is_some_and(|it| self.is_at(it)) {
            return Role::Other;
        }
        let Some(expected) = self.expected.get() else { return Role::Home };
        let others = expected.root.other_disks.as_ref();
        match expected.homes.get(&closed.name) {
            None if others.is_some_and(|it| it.closed.get(&closed.name) == Some(&closed.snapshot)) => {
                Role::Other
            }
            None => Role::Home,
            Some(id) if *id == expected.root.id => Role::Home,
            Some(id) if others.is_some_and(|it| it.ids.contains(id)) => Role::Other,
            Some(id) if expected.earlier_ids.contains(id) => Role::Replacement,
            Some(_) => Role::Other,
        }
    }

    pub(crate) async fn has_last_write_of(&self, closed: &CollectionBody) -> Result<bool> {
        Ok(sound_backup(self, &closed.name).await?.is_some_and(|it| it.seal().last_write == closed.snapshot))
    }
}

/// Records that the archives which were at this location before still exist, with the closed collections that this one lacks.
pub async fn note_other_disks(nodes: &Failover, archive: &Archive, options: &BackupOptions) -> Result<()> {
    let archive = &archive.afresh();
    options.expect(nodes, archive).await?;
    let expected = archive.expected.get().expect("it has just been looked at");
    let mut others = expected.root.other_disks.clone().unwrap_or_default();
    others.ids.extend(expected.earlier_ids.iter().cloned());
    for closed in repeat(nodes, |node| async move { node.collections().await }).await? {
        let is_unplaced =
            archive.role_for(&closed) == Role::Home && !expected.homes.contains_key(&closed.name);
        if is_unplaced && !archive.has_last_write_of(&closed).await? {
            others.closed.insert(closed.name, closed.snapshot);
        }
    }
    let root = serde_json::to_vec_pretty(&Root { other_disks: Some(others), ..expected.root.clone() })?;
    archive.append(ROOT, ARCHIVE, &expected.record, root).await.map(drop).context("the other disks")
}
