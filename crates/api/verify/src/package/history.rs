//! The history of one id in a scope: all its changes with the numbers of their writes, oldest first.

use anyhow::Result;
use tideline_model::{Change, Snapshot};

use crate::passes::{Source, Version};

pub(super) type History = [(Snapshot, Change)];

/// Takes the histories of some ids.
pub type VisitHistories<'a> = &'a (dyn Fn(&[Vec<(Snapshot, Change)>]) -> Result<()> + Sync);

/// The histories of all ids of a scope. Each reading must give the same.
pub trait Histories {
    /// Gives `visit` every history, in batches, in any order and from any threads.
    fn read(&self, visit: VisitHistories) -> Result<()>;
}

/// Each upsert or removal with the patches that follow it, and the number of the next.
pub(super) fn changes_by_version(history: &History) -> impl Iterator<Item = (&History, Option<Snapshot>)> {
    let versions =
        || history.chunk_by(|_, next| matches!(next.1, Change::Patch(_) | Change::ErasedPatch { .. }));
    versions().zip(versions().skip(1).map(|next| Some(next[0].0)).chain([None]))
}

pub(super) fn versions_of(history: &History) -> Vec<Version> {
    let version = |(changes, ended): (&History, _)| {
        let ((written, upsert), patches) = changes.split_first().expect("a version has a change");
        let patches =
            patches.iter().map(|(number, it)| (*number, it.patch().map(|patch| patch.edit.clone())));
        Version { written: *written, ended, upsert: upsert.clone(), patches: patches.collect() }
    };
    let versions = changes_by_version(history).map(version);
    versions.filter(|it| matches!(it.upsert, Change::Upsert(_) | Change::Erased { .. })).collect()
}

impl Source for &dyn Histories {
    fn read(&self, visit: &(dyn Fn(Vec<Version>) + Sync)) -> Result<()> {
        Histories::read(*self, &|histories| {
            visit(histories.iter().flat_map(|history| versions_of(history)).collect());
            Ok(())
        })
    }
}
